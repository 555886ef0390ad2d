//! The lists of a backup's versions.
//!
//! The newest is `backup.json`. Before it is replaced, it is copied to `versions/`, under the number of its snapshot. It also says
//! which of those are kept and which are pruned, so that neither a listing that lags nor a list that arrives late can change that.

use std::collections::BTreeSet;

use arrow::temporal_conversions::timestamp_s_to_datetime;
use ballpark_cluster::{BackedUpTable, Backup};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::Found;
use ballpark_storage::SegmentId;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::super::digits::thousands;
use super::super::status::section;
use super::place::{Files, Place};

pub(super) const FOLDER: &str = "versions";
/// A field of a list, which covers all its others. Earlier releases did not write it.
const CHECKSUM: &str = "checksum";

pub(super) fn file_name(version: u64) -> String {
    format!("{version}.json")
}

pub(super) fn file_ids(backup: &Backup) -> Result<Vec<SegmentId>> {
    backup.tables.iter().map(BackedUpTable::file_ids).flatten_ok().collect()
}

impl Place {
    /// With the file that it was read from. `None` if it has no backup.
    pub fn newest(&self) -> Result<Option<(Backup, Found)>> {
        let file = self.read(Backup::LIST_FILE)?;
        file.map(|file| Ok((self.parse(Backup::LIST_FILE, &file.bytes)?, file))).transpose()
    }

    /// The newest, unless another is named.
    pub fn version(&self, version: Option<u64>) -> Result<Backup> {
        let newest = self.list(Backup::LIST_FILE);
        let absent = |message| Error::user(Code::BadBackup, message);
        let Some(version) = version else {
            return newest?
                .ok_or_else(|| absent(format!("{self}/{}: there is no backup here", Backup::LIST_FILE)));
        };
        let list = match newest.ok().flatten() {
            Some(newest) if newest.snapshot == version => Some(newest),
            Some(newest) if has_pruned(&newest, version) => None,
            _ => self.list(&format!("{FOLDER}/{}", file_name(version)))?,
        };
        let list = list.filter(|list| list.snapshot == version);
        list.ok_or_else(|| absent(format!("{self} has no version {version}; --list shows those that it has")))
    }

    /// The numbers of the lists in `versions/`, as far as a listing shows them.
    pub fn listed(&self) -> Result<BTreeSet<u64>> {
        let names = self.names_in(FOLDER)?.into_iter();
        Ok(names.filter_map(|name| name.strip_suffix(".json")?.parse().ok()).collect())
    }

    /// The numbers of the versions that are kept beside the `newest`.
    pub fn earlier(&self, newest: Option<&Backup>) -> Result<BTreeSet<u64>> {
        let mut numbers = self.listed()?;
        if let Some(newest) = newest {
            numbers.extend(&newest.kept);
            numbers.retain(|&number| number != newest.snapshot && !has_pruned(newest, number));
        }
        Ok(numbers)
    }

    /// Makes this the newest version. It takes the place of the `newest` one if that is of the same snapshot.
    /// Returns false if another backup has written a list since that one was read.
    pub fn add(&self, files: &Files, backup: &Backup, newest: Option<(&Backup, &Found)>) -> Result<bool> {
        if let Some((newest, file)) = newest.filter(|(newest, _)| newest.snapshot != backup.snapshot) {
            let name = format!("{FOLDER}/{}", file_name(newest.snapshot));
            let found = self.read(&name)?;
            files.require_still_alone()?;
            if !self.replace(&name, found.as_ref(), file.bytes.clone())? {
                return Ok(false);
            }
        }
        let mut fields = serde_json::to_value(backup).map_err(Error::bug)?;
        fields[CHECKSUM] = checksum(&fields).into();
        let list = serde_json::to_vec_pretty(&fields).map_err(Error::bug)?;
        files.require_still_alone()?;
        self.replace(Backup::LIST_FILE, newest.map(|(_, file)| file), list.into())
    }

    /// A table of the versions, the newest first.
    pub fn describe(&self) -> Result<String> {
        let newest = self.version(None);
        let earlier = self.earlier(newest.as_ref().ok())?;
        if earlier.is_empty() {
            newest.as_ref().map_err(Clone::clone)?;
        }
        let row = |backup: Backup| {
            let made = backup.made.and_then(|made| timestamp_s_to_datetime(made.try_into().ok()?));
            let rows = thousands(backup.tables.iter().map(|table| table.rows).sum::<u64>());
            [
                backup.snapshot.to_string(),
                made.map(|it| it.to_string()).unwrap_or_default(),
                thousands(backup.tables.len()),
                rows,
            ]
        };
        let earlier =
            earlier.into_iter().rev().map(|version| self.list(&format!("{FOLDER}/{}", file_name(version))));
        let lists = [newest.map(Some)].into_iter().chain(earlier);
        let rows =
            lists.filter_map(|list| list.inspect_err(|error| eprintln!("warning: {error}")).ok()?).map(row);
        Ok(section(["version", "made (UTC)", "tables", "rows"], 2, rows.collect()).join("\n"))
    }

    fn list(&self, name: &str) -> Result<Option<Backup>> {
        self.read(name)?.map(|file| self.parse(name, &file.bytes)).transpose()
    }

    pub fn parse(&self, name: &str, bytes: &[u8]) -> Result<Backup> {
        let unusable =
            |why: &dyn std::fmt::Display| Error::user(Code::BadBackup, format!("{self}/{name}: {why}"));
        let mut list: serde_json::Value = serde_json::from_slice(bytes).map_err(|error| unusable(&error))?;
        if (Backup::OLDEST_FORMAT..=Backup::FORMAT).all(|format| list["format"] != format) {
            let (theirs, ours) = (&list["format"], Backup::FORMAT);
            return Err(unusable(&format!("it is in format {theirs}, and this Ballpark reads {ours}")));
        }
        let written = list.as_object_mut().and_then(|fields| fields.shift_remove(CHECKSUM));
        if written.is_some_and(|written| written != checksum(&list)) {
            let advice = format!("if it was edited on purpose, remove its `{CHECKSUM}`");
            return Err(unusable(&format!("it is damaged; use another backup, or {advice}")));
        }
        serde_json::from_value(list).map_err(|error| unusable(&error))
    }
}

fn has_pruned(newest: &Backup, version: u64) -> bool {
    Some(version) <= newest.pruned && !newest.kept.contains(&version)
}

fn checksum(list: &serde_json::Value) -> String {
    format!("{:016x}", xxh3_64(list.to_string().as_bytes()))
}

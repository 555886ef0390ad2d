//! The lists of a backup's versions, and which of them are pruned.
//!
//! The newest is `backup.json`, as in a place of an earlier release. Before it is replaced, it is copied to `versions/`, under the
//! number of its snapshot. A version is pruned once the one *after* it is old enough. So a place always reaches that far back,
//! and neither a long pause nor a clock that jumps can leave it with only the version that was just made.

use std::collections::HashSet;
use std::time::UNIX_EPOCH;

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

const FOLDER: &str = "versions";
/// A field of a list, which covers all its others. Earlier releases did not write it.
const CHECKSUM: &str = "checksum";
const DAY_SECONDS: u64 = 86_400;

pub(super) fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn file_name(version: u64) -> String {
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
        if let Some(version) = version
            && self.newest().ok().flatten().is_none_or(|(newest, _)| newest.snapshot != version)
        {
            let absent = || format!("{self} has no version {version}; --list shows those that it has");
            let list = self.list(&format!("{FOLDER}/{}", file_name(version)))?;
            return list.ok_or_else(|| Error::user(Code::BadBackup, absent()));
        }
        let absent =
            || Error::user(Code::BadBackup, format!("{self}/{}: there is no backup here", Backup::LIST_FILE));
        self.list(Backup::LIST_FILE)?.ok_or_else(absent)
    }

    /// The numbers of the versions before the `newest`, in order.
    pub fn earlier(&self, newest: Option<u64>) -> Result<Vec<u64>> {
        let numbers =
            self.names_in(FOLDER)?.into_iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok());
        Ok(numbers.filter(|&number| Some(number) != newest).sorted().collect())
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

    /// Removes the versions that are too old, and then the files that neither another version nor the `coming` one has.
    /// Returns how many versions stay.
    pub fn prune(
        &self,
        files: &Files,
        newest: Option<&Backup>,
        coming: &Backup,
        keep_days: u32,
    ) -> Result<usize> {
        let mut listed = HashSet::new();
        for backup in newest.into_iter().chain([coming]) {
            listed.extend(file_ids(backup)?);
        }
        let is_old = |made: u64| made + u64::from(keep_days) * DAY_SECONDS <= now();
        let (mut next_made, mut pruned, mut are_all_read) = (newest.and_then(|it| it.made), Vec::new(), true);
        let earlier = self.earlier(newest.map(|it| it.snapshot))?;
        for &version in earlier.iter().rev() {
            if next_made.is_some_and(is_old) {
                pruned.push(file_name(version));
                continue;
            }
            match self.list(&format!("{FOLDER}/{}", file_name(version))) {
                Ok(None) => {}
                Ok(Some(backup)) => {
                    listed.extend(file_ids(&backup)?);
                    next_made = backup.made.or(next_made);
                }
                Err(error) if error.code == Code::BadBackup => {
                    eprintln!("warning: no file is removed until this list is mended or deleted: {error}");
                    are_all_read = false;
                }
                Err(error) => return Err(error),
            }
        }
        files.require_still_alone()?;
        self.remove(FOLDER, &pruned)?;
        if are_all_read {
            files.keep_only(&listed)?;
        }
        Ok(1 + earlier.len() - pruned.len())
    }

    /// A table of the versions, the newest first.
    pub fn describe(&self) -> Result<String> {
        let newest = self.version(None);
        let earlier = self.earlier(newest.as_ref().ok().map(|it| it.snapshot))?;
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

    fn parse(&self, name: &str, bytes: &[u8]) -> Result<Backup> {
        let unusable =
            |why: &dyn std::fmt::Display| Error::user(Code::BadBackup, format!("{self}/{name}: {why}"));
        let mut list: serde_json::Value = serde_json::from_slice(bytes).map_err(|error| unusable(&error))?;
        if list["format"] != Backup::FORMAT {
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

fn checksum(list: &serde_json::Value) -> String {
    format!("{:016x}", xxh3_64(list.to_string().as_bytes()))
}

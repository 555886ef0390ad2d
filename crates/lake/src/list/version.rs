//! The version of a file, as a table's record of its files keeps it, and what a later listing makes of that record.
//!
//! | File | Version |
//! |---|---|
//! | Local | `bytes-modified@changed` |
//! | Piped or downloaded | A hash of its bytes |
//! | In a store | `ETag@bytes` |
//! | Of a Delta or Iceberg table | `bytes@fields#stamp^owner` |
//!
//! A record that an earlier release made may lack any part after the first.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::{File, Listing, delta, folder};
use crate::findings::without_findings;

pub(crate) const VERSION_MARK: char = '@';
/// The stamp tells a table's file from an earlier one of its name and size.
pub(super) const STAMP_MARK: char = '#';
/// The owner is a hash of the table's folder. Where a file lies does not say whose it is.
const OWNER_MARK: char = '^';
/// Each costs a reading of the log.
const MOST_VERSIONS_BACK: usize = 200;

impl File {
    /// Whether two recorded versions under one name are of one file. Whatever comes through a pipe has the pipe's name.
    pub fn is_same(name: &str, one: &str, other: &str) -> bool {
        let [one, other] = [one, other].map(without_findings);
        one == other || name.contains("://") || !one.bytes().all(|it| it.is_ascii_hexdigit())
    }
}

impl Listing {
    /// Whether a file that it lacks, and that was loaded at a `recorded` version, was one of this source's.
    pub fn has_lost(&self, name: &str, recorded: &str) -> bool {
        let Some(folder) = &self.table_folder else { return self.would_find(name) };
        let recorded = without_findings(recorded);
        match recorded.split_once(OWNER_MARK) {
            Some((_, owner)) => owner == self.owner(),
            None => {
                let is_a_tables =
                    recorded.split_once(VERSION_MARK).is_some_and(|(_, fields)| fields.contains('-'));
                is_a_tables && name.strip_prefix(folder).is_some_and(|below| below.starts_with('/'))
            }
        }
    }

    /// Whether one of its folders or patterns would have a file of this name, if it were there.
    pub(crate) fn would_find(&self, name: &str) -> bool {
        self.searched.iter().any(|(folder, pattern)| folder::would_match(folder, pattern.as_deref(), name))
    }

    /// Whether one of its files has the rows that it had at a `recorded` version.
    pub fn is_unchanged(&self, version: &str, recorded: &str) -> bool {
        let recorded = without_findings(recorded);
        if !self.is_table() {
            // Azure puts an ETag in quotes, but not in a listing.
            let [version, recorded] = [version, recorded].map(|it| it.replace('"', ""));
            return version == recorded || cut(&version, VERSION_MARK).0 == recorded;
        }
        let [(version, stamp), (recorded, its_stamp)] =
            [version, recorded].map(|it| cut(cut(it, OWNER_MARK).0, STAMP_MARK));
        let (file, fields) = cut(recorded, VERSION_MARK);
        file == cut(version, VERSION_MARK).0
            && (its_stamp.is_none() || its_stamp == stamp)
            && fields.is_none_or(|fields| self.still_has_fields(fields))
    }

    /// The files that its Delta table had when it had just these, at these versions, and the columns that it has now.
    /// `None` if it is no Delta table, or was not so lately.
    pub fn files_when(&self, loaded: &BTreeMap<String, String>) -> Option<Vec<File>> {
        let (place, latest) = self.delta.as_ref()?;
        let earlier = (0..*latest).rev().take(MOST_VERSIONS_BACK).map_while(|version| {
            let mut then = Self::default();
            delta::list(place, Some(version), &mut then).ok()?;
            (then.declared == self.declared).then_some(then.files)
        });
        let is_loaded =
            |file: &File| loaded.get(file.name()).is_some_and(|it| self.is_unchanged(&file.version, it));
        earlier.into_iter().find(|files| files.len() == loaded.len() && files.iter().all(is_loaded))
    }

    /// Differs whenever any of its rows or columns may.
    pub fn version(&self) -> u64 {
        xxh3_64(format!("{:?} {:?}", File::versions(&self.files), self.declared).as_bytes())
    }

    /// Completes versions that have only their bytes and their stamp.
    pub(super) fn mark_as_the_tables(&self, files: &mut [File]) {
        let last = self.fields.keys().next_back().copied().unwrap_or(0);
        let (fields, owner) = (self.version_of_fields(last, self.fields.get(&0)), self.owner());
        for File { version, .. } in files {
            version.insert_str(cut(version, STAMP_MARK).0.len(), &format!("{VERSION_MARK}{fields}"));
            *version += &format!("{OWNER_MARK}{owner}");
        }
    }

    fn owner(&self) -> String {
        format!("{:x}", xxh3_64(self.table_folder.as_deref().unwrap_or_default().as_bytes()))
    }

    /// A Delta table's nameless field 0 speaks only to files that know of no other, so to the rest it may come or go.
    fn still_has_fields(&self, recorded: &str) -> bool {
        let Ok(last) = cut(recorded, '-').0.parse() else { return false };
        let is_with = |zeroth| self.version_of_fields(last, zeroth) == recorded;
        let nameless = String::new();
        is_with(self.fields.get(&0)) || last > 0 && (is_with(None) || is_with(Some(&nameless)))
    }

    /// A field that is renamed or dropped changes what a file's rows are. One that is added later has a higher id, and does not.
    fn version_of_fields(&self, last: i32, zeroth: Option<&String>) -> String {
        let others = self.fields.range(..=last).filter(|(id, _)| **id != 0);
        let fields = Vec::from_iter(zeroth.map(|name| (&0, name)).into_iter().chain(others));
        format!("{last}-{:x}", xxh3_64(format!("{fields:?}").as_bytes()))
    }
}

fn cut(version: &str, mark: char) -> (&str, Option<&str>) {
    version.split_once(mark).map_or((version, None), |(before, after)| (before, Some(after)))
}

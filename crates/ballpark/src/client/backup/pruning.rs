//! Which versions a place gives up, and which files with them.
//!
//! A version is pruned once the one *after* it is old enough, so a place always reaches that far back. A file is removed only if
//! every list that stays has been read, or is proved to be gone, and none names it.
//!
//! No one clock decides what is old. A version was made at the later of two times, the command's and the cluster's, and the present
//! is the earlier of them. Since both may come from one machine, the times of the versions must also bear each other out.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::UNIX_EPOCH;

use ballpark_cluster::Backup;
use ballpark_error::{Code, Result};
use ballpark_storage::SegmentId;

use super::place::{Files, Place};
use super::versions::{FOLDER, file_ids, file_name};

const DAY: u64 = 86_400;
/// A longer time since the last backup may be a clock's jump. It counts once the next backup has confirmed it.
const LONGEST_STEP: u64 = 2 * DAY;

/// Times are in seconds since 1970.
#[derive(Clone, Copy)]
pub(super) struct Ageing {
    /// Of the backup that is being made.
    pub made: u64,
    now: u64,
    keep_days: u32,
}

impl Ageing {
    /// `coming` has just come from the cluster, with the time of that.
    pub fn new(coming: &Backup, last: Option<&Backup>, keep_days: u32) -> Self {
        let own = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let clusters = coming.made.unwrap_or(own);
        let confirmed = last.and_then(|it| it.made).map_or(u64::MAX, |it| it.saturating_add(LONGEST_STEP));
        Self { made: own.max(clusters), now: own.min(clusters).min(confirmed), keep_days }
    }

    /// How many of the versions with these times are pruned. The oldest comes first, and the last always stays.
    fn pruned_of(self, times: &[Option<u64>]) -> usize {
        if self.keep_days == 0 {
            return times.len().saturating_sub(1);
        }
        let (mut latest, mut pruned) = (0, 0);
        for (at, &made) in times.iter().enumerate() {
            // A time that lies before an earlier version's, or in the future, came from a wrong clock.
            let Some(made) = made.filter(|made| (latest..=self.made).contains(made)) else { continue };
            latest = made;
            if made + u64::from(self.keep_days) * DAY <= self.now {
                pruned = at;
            }
        }
        pruned
    }
}

pub(super) struct Pruning {
    /// The versions that stay beside the newest.
    pub kept: BTreeSet<u64>,
    /// The last version that has been pruned, now or before.
    pub pruned: Option<u64>,
    lists_to_remove: BTreeSet<u64>,
    /// Those of the versions that stay, each with the last that has it.
    pub files: HashMap<SegmentId, u64>,
    /// No file is removed while a list that stays is damaged.
    are_all_read: bool,
}

impl Place {
    /// What goes once `newest` has taken the place of `last`, which may be the same one. This removes nothing.
    pub fn pruning(&self, last: Option<&Backup>, newest: &Backup, ageing: Ageing) -> Result<Pruning> {
        // The versions in order, and for each file the place of the last that has it.
        let (mut versions, mut times, mut needed_until) = (Vec::new(), Vec::new(), HashMap::new());
        let (mut lists_to_remove, mut damaged) = (self.listed()?, Vec::new());
        let mut note = |version: u64, list: Result<&Backup>| {
            match list.and_then(|list| Ok((list.made, file_ids(list)?))) {
                Ok((made, ids)) => {
                    needed_until.extend(ids.into_iter().map(|id| (id, versions.len())));
                    times.push(made);
                }
                Err(error) => {
                    damaged.push((versions.len(), error));
                    times.push(None);
                }
            }
            versions.push(version);
        };
        for version in self.earlier(last)?.into_iter().filter(|&it| it != newest.snapshot) {
            let name = format!("{FOLDER}/{}", file_name(version));
            match self.read_surely(&name).and_then(|it| it.map(|it| self.parse(&name, &it.bytes)).transpose())
            {
                Ok(None) => _ = lists_to_remove.insert(version),
                Ok(Some(list)) => note(version, Ok(&list)),
                Err(error) if error.code == Code::BadBackup => note(version, Err(error)),
                Err(error) => return Err(error),
            }
        }
        if let Some(last) = last.filter(|last| last.snapshot != newest.snapshot) {
            note(last.snapshot, Ok(last));
        }
        note(newest.snapshot, Ok(newest));

        let mut count = ageing.pruned_of(&times);
        damaged.retain(|(at, _)| *at >= count);
        for (_, error) in &damaged {
            eprintln!("warning: no file is removed until this list is mended or deleted: {error}");
            count = 0;
        }
        let (pruned, kept) = versions[..versions.len() - 1].split_at(count);
        lists_to_remove.extend(pruned);
        lists_to_remove.retain(|version| *version != newest.snapshot && !kept.contains(version));
        needed_until.retain(|_, until| *until >= count);
        Ok(Pruning {
            kept: kept.iter().copied().collect(),
            pruned: pruned.iter().copied().chain(last.and_then(|it| it.pruned)).max(),
            lists_to_remove,
            files: needed_until.into_iter().map(|(id, until)| (id, versions[until])).collect(),
            are_all_read: damaged.is_empty(),
        })
    }

    /// Removes the lists, and then the files that neither another version nor the `coming` one has.
    pub fn prune(&self, files: &Files, pruning: Pruning, coming: &Backup) -> Result<()> {
        files.require_still_alone()?;
        self.remove(FOLDER, &Vec::from_iter(pruning.lists_to_remove.into_iter().map(file_name)))?;
        let listed: HashSet<_> = pruning.files.into_keys().chain(file_ids(coming)?).collect();
        if pruning.are_all_read { files.keep_only(&listed) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last is the day of the backup that prunes.
    fn pruned(days: &[u64]) -> usize {
        let now = days[days.len() - 1] * DAY;
        let times = Vec::from_iter(days.iter().map(|day| Some(day * DAY)));
        Ageing { made: now, now, keep_days: 30 }.pruned_of(&times)
    }

    #[test]
    fn a_version_goes_once_the_next_is_old() {
        assert_eq!([pruned(&[50, 69, 71, 100]), pruned(&[50, 71, 100])], [1, 0]);
    }

    #[test]
    fn times_that_run_backwards_prune_nothing() {
        assert_eq!(pruned(&[99, 60, 61, 100]), 0);
    }

    #[test]
    fn a_time_in_the_future_holds_nothing_up() {
        assert_eq!(pruned(&[50, 9000, 60, 100]), 2);
    }
}

//! A worker's [log of changed keys](ChangeLog) for each partner, which it keeps up by asking a coordinator.
//!
//! A task that names a mark which the log lacks has it caught up. So does a timer, because the catalog's history is
//! short and nobody may ask anything all night. Each log is also in a file, so that side files outlive a restart. That
//! file is not synced: one that ends early is merely further behind.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_execute::stored::{Change, ChangeLog, Mark};
use ballpark_replication::copies::first_reply;
use ballpark_scheduler::pool::blocking;
use ballpark_transport::{Peers, Request};
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::history::{Changes, ListChanges};

pub(super) const SUFFIX: &str = "changes";
const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// A log that has more steps than this, or lists more than a position for so many bytes of memory, forgets its older half.
const MOST_STEPS: usize = 64 << 10;
const MEMORY_FOR_A_POSITION: usize = 1024;

#[derive(Default)]
pub(super) struct Followers(Mutex<HashMap<u64, Arc<Follower>>>);

pub(super) struct Follower {
    table: String,
    path: PathBuf,
    log: Mutex<Arc<ChangeLog>>,
    /// Held while the log or its file changes. It has the version of the catalog through which the log is whole.
    turn: tokio::sync::Mutex<u64>,
    /// As the last task named them.
    coordinators: Mutex<Arc<[String]>>,
}

impl Followers {
    /// That of a table, given with its [identity](ballpark_sql::Edition::table). A new one begins after `first`.
    pub async fn of(
        &self,
        dir: &Path,
        (table, identity): (&str, u64),
        first: Change,
    ) -> Result<Arc<Follower>> {
        if let Some(known) = self.0.lock().get(&identity) {
            return Ok(known.clone());
        }
        let path = path_of(dir, identity);
        let read = path.clone();
        let log = blocking(move || Ok(replay(&decode(&fs::read(read).unwrap_or_default())))).await?;
        let log = Arc::new(log.unwrap_or_else(|| ChangeLog::after(&first))).into();
        let (turn, coordinators) = Default::default();
        let new = Arc::new(Follower { table: table.into(), path, log, turn, coordinators });
        let follower = self.0.lock().entry(identity).or_insert(new.clone()).clone();
        if Arc::ptr_eq(&follower, &new) {
            follower.forget_before(|_| 0).await;
        }
        Ok(follower)
    }

    pub fn all(&self) -> Vec<Arc<Follower>> {
        self.0.lock().values().cloned().collect()
    }

    pub fn has_file(&self, path: &Path) -> bool {
        self.0.lock().values().any(|follower| follower.path == path)
    }

    pub fn remove(&self, follower: &Arc<Follower>) {
        self.0.lock().retain(|_, other| !Arc::ptr_eq(other, follower));
    }
}

impl Follower {
    pub fn log(&self) -> Arc<ChangeLog> {
        self.log.lock().clone()
    }

    pub fn ask_from_now_on(&self, coordinators: &Arc<[String]>) {
        *self.coordinators.lock() = coordinators.clone();
    }

    /// Takes in every change up to a version of the catalog. With none, it takes in whatever there is.
    pub async fn catch_up(&self, peers: &Peers, version: Option<u64>) -> Result<()> {
        let mut through = self.turn.lock().await;
        if version.is_some_and(|version| version <= *through) {
            return Ok(());
        }
        let (log, coordinators) = (self.log(), self.coordinators.lock().clone());
        let (since, reached) = log.head();
        let request =
            ListChanges { table: self.table.clone(), since, at_least: reached.max(version.unwrap_or(0)) };
        let Changes { changes, through: now } = ask_any(peers, &coordinators, &request).await?;
        if !changes.is_empty() {
            let path = self.path.clone();
            let append = move || {
                let bytes = encode(&changes)?;
                if !changes.into_iter().all(|change| log.append(change)) {
                    return Err(Error::bug("a coordinator listed changes that do not follow each other"));
                }
                _ = OpenOptions::new().append(true).open(path).and_then(|mut file| file.write_all(&bytes));
                Ok(())
            };
            blocking(append).await?;
        }
        *through = now;
        Ok(())
    }

    /// Whether a side file of this mark had better be made again, before the log forgets what it needs.
    pub fn will_soon_forget(log: &ChangeLog, mark: Mark) -> bool {
        fullness(log) > 0.5
            && log.step_of(mark).is_some_and(|step| (step as usize) < log.size().0.div_ceil(2))
    }

    /// Forgets the changes that side files of these marks do not need, or more if there are too many. Returns whether
    /// any of the marks is its own.
    pub async fn trim(&self, marks: &[Mark]) -> bool {
        let oldest = |log: &ChangeLog| marks.iter().filter_map(|&mark| log.step_of(mark)).min();
        let (log, half) = (self.log(), |log: &ChangeLog| log.size().0 as u32 / 2);
        if fullness(&log) > 1.0 {
            self.forget_before(half).await;
        } else if oldest(&log).is_some_and(|step| step > half(&log)) {
            self.forget_before(|log| oldest(log).unwrap_or(0)).await;
        }
        oldest(&log).is_some()
    }

    /// Writes the file afresh, too.
    async fn forget_before(&self, step: impl Fn(&ChangeLog) -> u32) {
        let _turn = self.turn.lock().await;
        let (log, path) = (self.log(), self.path.clone());
        let step = step(&log);
        let shorten = move || {
            let changes = log.changes(step);
            _ = fs::write(path, encode(&changes)?);
            Ok(replay(&changes).filter(|_| step > 0))
        };
        if let Ok(Some(shorter)) = blocking(shorten).await {
            *self.log.lock() = Arc::new(shorter);
        }
    }
}

pub(super) async fn ask_any<R: Request>(
    peers: &Peers,
    coordinators: &[String],
    request: &R,
) -> Result<R::Reply> {
    let mut asked = Vec::from_iter(coordinators.iter().map(String::as_str));
    asked.shuffle(&mut rand::rng());
    asked.sort_by_key(|address| peers.is_silent(address));
    first_reply(peers, &mut asked, request, HEDGE_AFTER).await
}

/// The file of the log of a table with this identity.
pub(super) fn path_of(dir: &Path, identity: u64) -> PathBuf {
    dir.join(format!("{identity:x}.{SUFFIX}"))
}

fn fullness(log: &ChangeLog) -> f64 {
    let (steps, positions) = log.size();
    let memory = (positions * MEMORY_FOR_A_POSITION) as f64 / ballpark_memory::total() as f64;
    memory.max(steps as f64 / MOST_STEPS as f64)
}

/// As far as the changes follow each other.
fn replay(changes: &[Change]) -> Option<ChangeLog> {
    let log = ChangeLog::after(changes.first()?);
    _ = changes[1..].iter().all(|change| log.append(change.clone()));
    Some(log)
}

/// Each change has a checksum of its own.
fn encode(changes: &[Change]) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    for change in changes {
        let bytes = postcard::to_stdvec(change).map_err(Error::bug)?;
        file = postcard::to_extend(&(crc32fast::hash(&bytes), &bytes[..]), file).map_err(Error::bug)?;
    }
    Ok(file)
}

/// Those before the first that is torn or damaged.
fn decode(mut file: &[u8]) -> Vec<Change> {
    let next = || {
        let ((checksum, bytes), rest) = postcard::take_from_bytes::<(u32, &[u8])>(file).ok()?;
        file = rest;
        postcard::from_bytes(Some(bytes).filter(|bytes| crc32fast::hash(bytes) == checksum)?).ok()
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_gives_a_shorter_log_and_never_another() {
        let change = |to: u64| Change { positions: vec![to as u32; 3], ..Change::between(to - 1, to, to) };
        let changes = Vec::from_iter((1..5).map(change));
        let (file, written) = (encode(&changes).unwrap(), format!("{changes:?}"));
        assert_eq!(replay(&decode(&file)).unwrap().head(), (4, 4));
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            for read in [decode(&damaged), decode(&file[..at])] {
                assert!(read.len() < 4 && written.starts_with(format!("{read:?}").trim_end_matches(']')));
            }
        }
    }
}

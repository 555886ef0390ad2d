//! Noticing that a node's disk has failed or stopped answering, while the node itself still answers.
//!
//! Another node cannot tell a stuck disk from a long queue of builds, so it would wait for ever. The node itself can: it knows
//! how long each call to its disk has taken. While one is overdue it fails whatever would wait for the disk, and is then
//! passed over like a node that is down.
//!
//! Libraries use the disk too, with calls that nobody can time. So whenever work takes long, or somebody asks, the node
//! *probes* its disk: it writes and syncs a block, and reads that back, under the same deadlines.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// Opening a segment reads only its footer.
const OPENS_WITHIN: Duration = Duration::from_secs(10);
/// Making a file may wait for the file system's journal.
pub const CREATES_WITHIN: Duration = Duration::from_secs(20);
/// Enough to write or check the largest segments, several at once, on a slow disk.
pub const ENDS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(250);
pub const PROBE_EVERY: Duration = Duration::from_secs(5);
/// A disk that refuses does so at once. One that is slower is not waited for.
const PROBE_TAKES: Duration = Duration::from_millis(100);
const PROBE_BYTES: usize = 4096;
/// A query that spills is ended before something else can fill the last of the disk under it.
pub const LEAST_FREE_BYTES: u64 = 64 << 20;

/// When a call will be overdue, and a number to tell it from others.
type Deadline = (Instant, u64);

struct Call {
    only_reads: bool,
    found_overdue: Option<Instant>,
}

pub struct Disk {
    pub node: String,
    pub dir: PathBuf,
    deadlines: Mutex<BTreeMap<Deadline, Call>>,
    /// When the last probe began. Locked while one is under way.
    probed: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// Of the last probe that ended.
    failure: Mutex<Option<Error>>,
    gives_no_copy: AtomicBool,
    is_full: AtomicBool,
}

/// A call that is under way.
pub struct Timed<'a>(&'a Disk, Deadline);

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        self.0.deadlines.lock().remove(&self.1);
    }
}

impl Disk {
    pub fn new(node: &str, dir: &Path) -> Arc<Self> {
        let (deadlines, probed, failure, gives_no_copy, is_full) = Default::default();
        Arc::new(Self {
            node: node.into(),
            dir: dir.into(),
            deadlines,
            probed,
            failure,
            gives_no_copy,
            is_full,
        })
    }

    /// The disk is stuck if what this returns lives for longer.
    pub fn time(&self, within: Duration) -> Timed<'_> {
        self.begin(within, false)
    }

    fn begin(&self, within: Duration, only_reads: bool) -> Timed<'_> {
        let timed = Timed(self, (Instant::now() + within, rand::random()));
        self.deadlines.lock().insert(timed.1, Call { only_reads, found_overdue: None });
        timed
    }

    pub fn watch<T>(&self, within: Duration, call: impl FnOnce() -> T) -> T {
        let _timed = self.time(within);
        call()
    }

    pub fn watch_opening<T>(&self, open: impl FnOnce() -> T) -> T {
        let _timed = self.begin(OPENS_WITHIN, true);
        open()
    }

    /// For a short read. A disk that takes no writes, as a frozen file system does not, may still give what it has.
    pub async fn unless_reads_stick<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let watching = async {
            for _ in 0..ENDS_WITHIN.as_millis() / LOOK_EVERY.as_millis() {
                sleep(LOOK_EVERY).await;
                self.require_none_overdue(|call| call.only_reads)?;
            }
            Err(self.stuck())
        };
        tokio::select! {
            biased;
            outcome = read => outcome,
            stuck = watching => stuck,
        }
    }

    /// For all other work that may wait for the disk. The waiting must be done on another thread.
    pub async fn unless_stuck<T>(self: &Arc<Self>, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.require_unstuck()?;
        let watching = async {
            let began = Instant::now();
            loop {
                sleep(LOOK_EVERY).await;
                self.require_unstuck()?;
                if began.elapsed() > PROBE_EVERY {
                    self.probe_unless_within(PROBE_EVERY);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            stuck = watching => stuck,
        }
    }

    /// What is wrong with the disk, by a probe of at most this age. A full disk is not at fault.
    pub async fn fault(self: &Arc<Self>, age: Duration) -> Option<Error> {
        self.probe_unless_within(age);
        _ = timeout(PROBE_TAKES, self.probed.lock()).await;
        self.known_fault()
    }

    /// Whether a probe takes longer than this. A busy disk's may too, so that is a reason to try another and no fault.
    pub async fn lags_by(self: &Arc<Self>, lag: Duration) -> bool {
        self.probe_unless_within(PROBE_EVERY);
        timeout(lag, self.probed.lock()).await.is_err()
    }

    /// It waits for a probe only if the last one failed.
    pub async fn require_well(self: &Arc<Self>) -> Result<()> {
        match self.known_fault() {
            Some(_) => self.fault(Duration::ZERO).await.map_or(Ok(()), Err),
            None => Ok(()),
        }
    }

    fn known_fault(&self) -> Option<Error> {
        let unreadable = || {
            Error::transient(
                Code::DiskUnreadable,
                format!("the disk of {} gives back none of its segments", self.node),
            )
        };
        let failure = self.require_unstuck().err().or_else(|| self.failure.lock().clone());
        failure.or_else(|| self.gives_no_copy().then(unreadable))
    }

    /// Whether the last probe found too little room for a query to spill.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    pub fn gives_no_copy(&self) -> bool {
        self.gives_no_copy.load(Relaxed)
    }

    /// A probe's new file may well be read where no segment can.
    pub fn note_whether_it_gives_copies(&self, gives_any: bool) {
        self.gives_no_copy.store(!gives_any, Relaxed);
    }

    pub fn probe_unless_within(self: &Arc<Self>, age: Duration) {
        let Ok(mut probed) = self.probed.clone().try_lock_owned() else { return };
        if probed.is_some_and(|then| then.elapsed() < age) {
            return;
        }
        let disk = self.clone();
        tokio::task::spawn_blocking(move || {
            *probed = Some(Instant::now());
            let failure = disk.probe().err().filter(|error| error.code != Code::DiskFull).map(|error| {
                Error::transient(
                    Code::DiskFailed,
                    format!("the disk of {} cannot be written: {error}", disk.node),
                )
            });
            let before = std::mem::replace(&mut *disk.failure.lock(), failure.clone());
            if let Some(error) = failure.filter(|_| before.is_none()) {
                tracing::error!(%error, "the disk has failed");
            }
        });
    }

    fn probe(&self) -> Result<()> {
        self.is_full.store(!self.watch(CREATES_WITHIN, || has_room_to_spill(&self.dir)), Relaxed);
        let file = self.watch(CREATES_WITHIN, || tempfile::tempfile_in(&self.dir))?;
        let (written, mut read) = (rand::random::<[u8; PROBE_BYTES]>(), [0; PROBE_BYTES]);
        self.watch(ENDS_WITHIN, move || {
            file.write_all_at(&written, 0)?;
            file.sync_all()?;
            file.read_exact_at(&mut read, 0)?;
            if read == written {
                Ok(())
            } else {
                Err(Error::transient(Code::Corrupt, "it damages what it is given"))
            }
        })
    }

    fn require_unstuck(&self) -> Result<()> {
        self.require_none_overdue(|_| true)
    }

    /// It takes two looks, since every call is overdue for a moment when the whole process has been paused.
    fn require_none_overdue(&self, counts: fn(&Call) -> bool) -> Result<()> {
        let (now, mut deadlines) = (Instant::now(), self.deadlines.lock());
        let overdue = deadlines.range_mut(..(now, 0)).map(|(_, call)| call).find(|call| counts(call));
        match overdue.is_some_and(|call| call.found_overdue.get_or_insert(now).elapsed() >= LOOK_EVERY) {
            true => Err(self.stuck()),
            false => Ok(()),
        }
    }

    fn stuck(&self) -> Error {
        Error::transient(Code::DiskStuck, format!("the disk of {} does not answer", self.node))
    }
}

pub fn has_room_to_spill(dir: &Path) -> bool {
    free_bytes(dir) >= LEAST_FREE_BYTES
}

pub fn free_bytes(dir: &Path) -> u64 {
    statvfs(dir).map_or(0, |disk| disk.blocks_available() * disk.fragment_size())
}

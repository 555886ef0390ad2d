//! The versions of a history, in little memory.
//!
//! Snapshots share what they have in common, but each has its own copy of the table that changed, and of the paths to it in
//! several maps. That is some 16 KB, and a feed makes tens of thousands of versions in the time that they are kept. So only the
//! latest are held whole, and one in every few dozen before those. Any other is made again from the entries in between.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use imbl::Vector;
use parking_lot::Mutex;

use crate::history::replayed;
use crate::{Revision, Snapshot, Swap};

const RECENT: usize = 256;
/// A version is held whole after so many entries, or after those that took so long to apply.
const LONGEST_STRETCH: (usize, Duration) = (64, Duration::from_millis(50));
/// Whoever reads one old version mostly goes on to its neighbours.
const REMEMBERED_STRETCHES: usize = 2;
/// Of a longer entry, most is the sketches of its columns, and a small load leaves those nearly empty.
const COMPRESSED_FROM: usize = 4 << 10;
/// What any version takes, with its table's earlier version, and what one takes that is held whole.
const LEAST_BYTES: usize = 2 << 10;
const WHOLE_BYTES: usize = 32 << 10;
/// The statistics of an entry's segments stay in memory too, and are about twice the entry as it is held.
const BYTES_FOR_A_BYTE: usize = 3;

/// What is known of a version without its snapshot.
#[derive(Clone)]
pub(crate) struct Version {
    pub number: u64,
    /// Of the entry that made it. A checkpoint has none.
    pub nonce: Option<u128>,
    pub known_since: Instant,
    /// The version before is older by at least this much.
    pub gap: Duration,
    pub swap: Option<Arc<Swap>>,
    pub revisions: Vec<Arc<Revision>>,
    pub adds_workers: bool,
}

impl Version {
    pub fn new(number: u64) -> Self {
        let (nonce, gap, swap, revisions, adds_workers) = Default::default();
        Self { number, nonce, known_since: Instant::now(), gap, swap, revisions, adds_workers }
    }
}

struct Held {
    version: Version,
    source: Source,
    /// About the memory that it takes, and all that came before it.
    bytes_so_far: u64,
}

enum Source {
    Whole(Arc<Snapshot>),
    Entry(Box<[u8]>),
    Compressed(Box<[u8]>),
}

/// The snapshots from one that is held whole up to the next.
type Stretch = Vec<Arc<Snapshot>>;

#[derive(Clone)]
pub(crate) struct Versions {
    /// Never empty. The first is the oldest that can be read, and is whole.
    all: Vector<Arc<Held>>,
    /// Never empty either. It ends with the latest.
    recent: Vector<Arc<Snapshot>>,
    /// The entries since the last version that is held whole, and how long they took to apply.
    stretch: (usize, Duration),
    replayed: Arc<Mutex<VecDeque<Stretch>>>,
}

impl Versions {
    pub fn starting_at(snapshot: Arc<Snapshot>) -> Self {
        let version = Version::new(snapshot.version);
        let all =
            Vector::unit(Held { version, source: Source::Whole(snapshot.clone()), bytes_so_far: 0 }.into());
        Self { all, recent: Vector::unit(snapshot), stretch: Default::default(), replayed: Arc::default() }
    }

    pub fn latest(&self) -> &Arc<Snapshot> {
        self.recent.back().expect("a history is never empty")
    }

    /// For a copy in which a change is tried out.
    pub fn latest_mut(&mut self) -> &mut Snapshot {
        Arc::make_mut(self.recent.back_mut().expect("a history is never empty"))
    }

    pub fn last(&self) -> &Version {
        &self.all[self.all.len() - 1].version
    }

    pub fn oldest(&self) -> u64 {
        self.all[0].version.number
    }

    /// The oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.all.iter().map(|held| &held.version)
    }

    pub fn get(&self, number: u64) -> Option<&Version> {
        Some(&self.all[self.place(number)?].version)
    }

    fn place(&self, number: u64) -> Option<usize> {
        Some(number.checked_sub(self.oldest())? as usize).filter(|&at| at < self.all.len())
    }

    pub fn snapshot(&self, number: u64) -> Option<Arc<Snapshot>> {
        let at = self.place(number)?;
        if let Some(at) = number.checked_sub(self.recent[0].version) {
            return Some(self.recent[at as usize].clone());
        }
        if let Source::Whole(snapshot) = &self.all[at].source {
            return Some(snapshot.clone());
        }
        let among =
            |stretch: &Stretch| stretch.get(number.checked_sub(stretch[0].version)? as usize).cloned();
        // Those who want the same stretch wait for one replay.
        let mut replayed = self.replayed.lock();
        replayed.iter().find_map(among).or_else(|| {
            replayed.truncate(REMEMBERED_STRETCHES - 1);
            replayed.push_front(self.replay_around(at));
            among(&replayed[0])
        })
    }

    fn replay_around(&self, at: usize) -> Stretch {
        let first = (0..=at).rfind(|&at| matches!(self.all[at].source, Source::Whole(_))).unwrap_or(0);
        let mut stretch = Stretch::new();
        for at in first..self.all.len() {
            let next = match (&self.all[at].source, stretch.last()) {
                (Source::Whole(snapshot), None) => snapshot.clone(),
                (Source::Whole(_), Some(_)) | (_, None) => break,
                (Source::Entry(record), Some(before)) => replayed(before, record).into(),
                (Source::Compressed(frame), Some(before)) => {
                    replayed(before, &zstd::decode_all(&frame[..]).expect("it was compressed here")).into()
                }
            };
            stretch.push(next);
        }
        stretch
    }

    /// `record` is the entry that has made the snapshot, which `took` so long.
    pub fn push(&mut self, version: Version, snapshot: Arc<Snapshot>, record: &[u8], took: Duration) {
        self.stretch = (self.stretch.0 + 1, self.stretch.1 + took);
        let source = if self.stretch.0 >= LONGEST_STRETCH.0 || self.stretch.1 >= LONGEST_STRETCH.1 {
            self.stretch = Default::default();
            Source::Whole(snapshot.clone())
        } else if record.len() >= COMPRESSED_FROM
            && let Ok(frame) = zstd::bulk::compress(record, 1)
        {
            Source::Compressed(frame[..].into())
        } else {
            Source::Entry(record.into())
        };
        let bytes = match &source {
            Source::Whole(_) => WHOLE_BYTES,
            Source::Entry(held) | Source::Compressed(held) => LEAST_BYTES + BYTES_FOR_A_BYTE * held.len(),
        };
        self.all.push_back(Held { version, source, bytes_so_far: self.bytes_so_far() + bytes as u64 }.into());
        self.recent.push_back(snapshot);
        if self.recent.len() > RECENT {
            self.recent.pop_front();
        }
    }

    /// Returns whether there was anything to forget.
    pub fn forget_before(&mut self, number: u64) -> bool {
        let Some(at) = self.place(number).filter(|&at| at > 0) else { return false };
        let Some(snapshot) = self.snapshot(number) else { return false };
        let Held { version, bytes_so_far, .. } = &*self.all[at];
        let first =
            Held { version: version.clone(), source: Source::Whole(snapshot), bytes_so_far: *bytes_so_far };
        // Slicing would keep the forgotten versions that share a chunk with the rest alive.
        self.all = std::iter::once(first.into()).chain(self.all.iter().skip(at + 1).cloned()).collect();
        self.recent = self.recent.iter().filter(|snapshot| snapshot.version >= number).cloned().collect();
        self.replayed = Arc::default();
        true
    }

    /// The oldest version from which on they take no more than about so much memory.
    pub fn oldest_within(&self, bytes: u64) -> u64 {
        let least = self.bytes_so_far().saturating_sub(bytes);
        let (Ok(at) | Err(at)) = self.all.binary_search_by_key(&least, |held| held.bytes_so_far);
        self.oldest() + at as u64
    }

    fn bytes_so_far(&self) -> u64 {
        self.all[self.all.len() - 1].bytes_so_far
    }
}

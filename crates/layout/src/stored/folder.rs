//! What a worker keeps of its stored edges: the side files, what each column of those is, the logs of its partners'
//! changes, and its wishes for more.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::Located;
use ballpark_error::{Error, Result};
use ballpark_execute::stored::{Change, Laid, Mark, Taken};
use ballpark_storage::{PartitionId, Segment, SideFile, SideFiles, SideName, Store};
use ballpark_transport::Peers;
use itertools::Itertools;
use moka::sync::Cache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::arrivals::Arrivals;
use super::claims::Claims;
use super::consent::Consent;
use super::deal::Dealing;
use super::follow::{self, Follower, Followers};
use super::join::Join;
use super::terms::Terms;
use super::wishes::{FORGET_AFTER, Wishes, Work};

const ABOUT: &str = "about";
/// A side file has values that its partner may since have deleted, so an unread one is not kept for longer.
pub(super) const UNUSED_FOR: Duration = Duration::from_secs(24 * 3600);
/// The same where the worker does not keep its segment: one that was replaced, or only fetched to be read.
const ORPHANED_FOR: Duration = Duration::from_secs(30);
/// A file that has been unread for so long gives way to a new one.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(3600);
const RECOUNT_AFTER: Duration = Duration::from_secs(2);
/// A task waits so long to learn what has changed. Then it reads as if it had no side files.
const WAIT_FOR_CHANGES: Duration = Duration::from_millis(400);
const MOST_KNOWN_DISTINCT: u64 = 16 << 10;

pub struct StoredEdges {
    pub(super) files: SideFiles,
    pub(super) followers: Followers,
    pub(super) wishes: Mutex<Wishes>,
    /// Tells of a wish that is due.
    pub(super) wished: Notify,
    pub consent: Consent,
    pub(super) claims: Claims,
    /// Of the segments that it keeps, and of those that it has only cached.
    pub(super) arrivals: [Arrivals; 2],
    /// As the last task that read side files named them.
    pub(super) coordinators: Mutex<Arc<[String]>>,
    /// What side files may take, as a multiple of the worker's segments. It is unknown until a task has said.
    pub(super) budget: Mutex<Option<f64>>,
    /// The partitions of partners that have no key twice, each by the partner's keys and mark.
    pub(super) distinct: Cache<(u128, Mark, PartitionId), ()>,
    /// When the budget was last counted, and the bytes of it that have not been given out since.
    room_left: Mutex<Option<(Instant, u64)>>,
    started: Instant,
}

/// What the side files of one column are.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct About {
    pub join: Join,
    /// Of the partner. With none it is the flag.
    pub column: Option<usize>,
}

/// How much of one column is laid out.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Extent {
    pub rows: u64,
    pub bytes: u64,
    pub reads: u64,
}

impl StoredEdges {
    /// Of the worker that has this folder.
    pub fn open(dir: &Path) -> Result<Self> {
        let (followers, wishes, wished, consent, budget, room_left) = Default::default();
        let (claims, arrivals, coordinators) = Default::default();
        let (files, distinct) = (SideFiles::open(dir.join("side"))?, Cache::new(MOST_KNOWN_DISTINCT));
        Ok(Self {
            files,
            followers,
            wishes,
            wished,
            consent,
            claims,
            arrivals,
            coordinators,
            budget,
            distinct,
            room_left,
            started: Instant::now(),
        })
    }

    /// Has a segment's side files fetched too, in the background.
    pub fn note_arrival(&self, segment: Located, is_cached: bool) {
        self.arrivals[usize::from(is_cached)].note(segment);
    }

    /// Those that tasks have lately read here with side files.
    pub fn widened_tables(&self) -> Vec<String> {
        self.wishes.lock().widened_tables()
    }

    pub fn has_more_to_lay_out(&self) -> bool {
        let wishes = self.wishes.lock();
        wishes.is_due(Work::Making) || wishes.is_due(Work::Renewing) || self.consent.is_needed()
    }

    /// The follower of a join's partner, whose log has a query's mark if that could be had in time.
    pub(super) async fn follow(
        &self,
        peers: &Peers,
        join: &Join,
        (mark, terms): (Mark, &Terms),
    ) -> Result<Arc<Follower>> {
        let ((table, identity), version) = (&join.tables[1], terms.version);
        let first = Change::between(mark, mark, version);
        let follower = self.followers.of(self.files.dir(), (table, *identity), first).await?;
        follower.ask_from_now_on(&terms.coordinators);
        *self.coordinators.lock() = terms.coordinators.clone();
        if follower.log().step_of(mark).is_none() {
            let (follower, peers) = (follower.clone(), peers.clone());
            let catching_up = tokio::spawn(async move { follower.catch_up(&peers, Some(version)).await });
            _ = timeout(WAIT_FOR_CHANGES, catching_up).await;
        }
        Ok(follower)
    }

    /// It may wait for the disk.
    pub(super) fn open_file(&self, join: &Join, segment: &Segment, name: SideName) -> Option<Laid> {
        Some((self.files.get(name, join.id_of(name, segment))?, name.mark))
    }

    /// A dealt segment's file from before it was dealt, read in the dealt order. It may wait for the disk.
    pub(super) fn open_undealt(&self, join: &Join, segment: &Segment, taken: &Taken) -> Option<Laid> {
        let name = self.find_undealt(join, segment, taken)?;
        let (file, mark) = self.open_file(&join.undealt(), segment.undealt()?, name)?;
        Some((segment.gathered_from(&file).into(), mark))
    }

    /// It never blocks.
    pub(super) fn find_undealt(&self, join: &Join, segment: &Segment, taken: &Taken) -> Option<SideName> {
        let earlier = join.is_dealt.then(|| join.undealt().taken(taken.column, &taken.data_type))?;
        Some(self.files.find(segment.file_id(), earlier.identity)?.name)
    }

    pub(super) fn put(&self, about: &About, name: SideName, file: &[u8]) -> Result<()> {
        self.files.put(name, file)?;
        let about = postcard::to_stdvec(about).map_err(Error::bug)?;
        if fs::read(self.about(name.column)).ok().as_ref() != Some(&about) {
            fs::write(self.about(name.column), about)?;
        }
        Ok(())
    }

    /// Of the segments that the worker keeps.
    pub(super) fn extents(&self, store: &Store) -> Vec<(About, Extent)> {
        let mut extents = HashMap::<u128, Extent>::new();
        for SideFile { name, bytes, reads, .. } in self.files.list() {
            let extent = extents.entry(name.column).or_default();
            extent.rows += if store.keeps(name.segment) { name.rows } else { 0 };
            extent.bytes += bytes;
            extent.reads += reads;
        }
        extents.into_iter().filter_map(|(column, extent)| Some((self.read_about(column)?, extent))).collect()
    }

    /// A column of the segments' own, in another order, has none. It waits for the disk.
    pub(super) fn read_about(&self, column: u128) -> Option<About> {
        postcard::from_bytes(&fs::read(self.about(column)).ok()?).ok()
    }

    /// The bytes that side files may take, and those that they do.
    pub(super) fn room(&self, store: &Store) -> Result<(u64, u64)> {
        let kept: u64 = store.list()?.iter().map(|segment| segment.bytes).sum();
        let most = self.budget.lock().map_or(u64::MAX, |budget| (budget * kept as f64) as u64);
        Ok((most, self.files.list().iter().map(|file| file.bytes).sum()))
    }

    /// Whether so many more bytes fit the budget, once files that have long been unread have given way.
    pub(super) fn make_room(&self, store: &Store, bytes: u64) -> Result<bool> {
        // Counting takes a walk through both folders, which is dearer than making a small file.
        if let Some((counted, left)) = &mut *self.room_left.lock()
            && counted.elapsed() < RECOUNT_AFTER
            && *left >= bytes
        {
            *left -= bytes;
            return Ok(true);
        }
        let (most, taken) = self.room(store)?;
        *self.room_left.lock() = Some((Instant::now(), most.saturating_sub(taken + bytes)));
        self.shrink((most, taken), bytes, GIVES_WAY_AFTER)
    }

    fn shrink(&self, (most, mut taken): (u64, u64), coming: u64, if_unused_for: Duration) -> Result<bool> {
        let mut files = self.files.list().into_iter().sorted_by_cached_key(SideFile::unused);
        while taken + coming > most
            && let Some(file) = files.next_back().filter(|file| file.unused() >= if_unused_for)
        {
            self.files.remove(file.name);
            taken = taken.saturating_sub(file.bytes);
        }
        Ok(taken + coming <= most)
    }

    /// Removes the files whose segments have gone, those that nobody reads, and those beyond the budget.
    pub(super) fn sweep(&self, store: &Store, dealing: &Dealing) -> Result<()> {
        let kept: HashSet<_> = store.list()?.into_iter().map(|segment| segment.id).collect();
        let is_kept = |id, unused| unused < if kept.contains(&id) { UNUSED_FOR } else { ORPHANED_FOR };
        self.wishes.lock().forget_idle(is_kept);
        dealing.forget_idle(|id, idle| idle < FORGET_AFTER && is_kept(id, idle));
        let files = self.files.list().into_iter();
        files.filter(|it| !is_kept(it.name.segment, it.unused())).for_each(|it| self.files.remove(it.name));
        self.shrink(self.room(store)?, 0, Duration::ZERO)?;

        let described: HashSet<_> =
            self.files.list().iter().map(|file| self.about(file.name.column)).collect();
        let may_be_followed = !described.is_empty() && self.started.elapsed() < UNUSED_FOR;
        for path in fs::read_dir(self.files.dir())?.flatten().map(|entry| entry.path()) {
            let is_needless = match path.extension().and_then(|it| it.to_str()) {
                Some(ABOUT) => !described.contains(&path),
                Some(follow::SUFFIX) => !may_be_followed && !self.followers.has_file(&path),
                _ => false,
            };
            if is_needless {
                _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    pub(super) fn is_idle(&self) -> bool {
        self.files.list().is_empty() && self.followers.all().is_empty()
    }

    pub(super) fn marks(&self) -> Arc<[Mark]> {
        self.files.list().iter().map(|file| file.name.mark).unique().collect()
    }

    fn about(&self, column: u128) -> PathBuf {
        self.files.dir().join(format!("{column:x}.{ABOUT}"))
    }
}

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
use ballpark_storage::{Kept, PartitionId, Segment, SegmentId, SideFile, SideFiles, SideName, Store};
use ballpark_transport::Peers;
use itertools::Itertools;
use moka::sync::Cache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::arrivals::Arrivals;
use super::budget::{Budget, DescribeHolding};
use super::claims::Claims;
use super::deal::Dealing;
use super::follow::{self, Follower, Followers};
use super::forward::Outbox;
use super::join::Join;
use super::terms::Terms;
use super::wishes::{FORGET_AFTER, Wishes};

const ABOUT: &str = "about";
/// A side file has values that its partner may since have deleted, so an unread one is not kept for longer.
pub(super) const UNUSED_FOR: Duration = Duration::from_secs(24 * 3600);
/// The same where its segment has left its table, or was only fetched to be read.
const ORPHANED_FOR: Duration = Duration::from_secs(30);
/// A file that has been unread for so long gives way to a new one.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(3600);
/// A task waits so long to learn what has changed. Then it reads as if it had no side files.
const WAIT_FOR_CHANGES: Duration = Duration::from_millis(400);
const MOST_KNOWN_DISTINCT: u64 = 16 << 10;

pub struct StoredEdges {
    pub(super) files: SideFiles,
    pub(super) followers: Followers,
    pub(super) wishes: Mutex<Wishes>,
    pub(super) outbox: Outbox,
    pub(super) claims: Claims,
    /// Of the segments that it keeps, and of those that it has only cached.
    pub(super) arrivals: [Arrivals; 2],
    /// As the last task that read side files named them.
    pub(super) coordinators: Mutex<Arc<[String]>>,
    pub(super) budget: Mutex<Budget>,
    /// The partitions of partners that have no key twice, each by the partner's keys and mark.
    pub(super) distinct: Cache<(u128, Mark, PartitionId), ()>,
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
        let (followers, wishes, outbox, budget) = Default::default();
        let (claims, arrivals, coordinators) = Default::default();
        let (files, distinct) = (SideFiles::open(dir.join("side"))?, Cache::new(MOST_KNOWN_DISTINCT));
        Ok(Self {
            files,
            followers,
            wishes,
            outbox,
            claims,
            arrivals,
            coordinators,
            budget,
            distinct,
            started: Instant::now(),
        })
    }

    pub(crate) fn note_arrival(&self, segment: Located, is_cached: bool) {
        self.arrivals[usize::from(is_cached)].note(segment);
    }

    /// Those that tasks have lately read here with side files.
    pub fn widened_tables(&self) -> Vec<String> {
        self.wishes.lock().widened_tables()
    }

    pub(super) fn heed(&self, terms: &Terms) {
        *self.coordinators.lock() = terms.coordinators.clone();
        let mut budget = self.budget.lock();
        (budget.share, budget.version) = (Some(terms.budget), budget.version.max(terms.version));
    }

    /// Asks which segments of the worker with this name are current, unless it has no cause to doubt the last answer.
    pub(super) async fn learn_holding(&self, peers: &Peers, name: &str) -> Result<()> {
        let coordinators = self.coordinators.lock().clone();
        let (version, holding) = {
            let budget = self.budget.lock();
            (budget.version, budget.holding.clone())
        };
        let is_known = holding.is_some_and(|known| {
            known.version >= version
                && self.files.list().iter().all(|it| known.current.contains(&it.name.segment))
        });
        if is_known || coordinators.is_empty() {
            return Ok(());
        }
        let told = follow::ask_any(peers, &coordinators, &DescribeHolding(name.into())).await;
        // An old answer would have the files of all later segments swept.
        self.budget.lock().holding = told.as_ref().ok().cloned().map(Arc::new);
        told.map(drop)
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
        self.heed(terms);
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

    /// Counts anew. Returns the bytes that side files may take, and those that they do.
    fn recount(&self, segments: &[Kept]) -> (u64, u64) {
        let taken = self.files.list().iter().map(|file| file.bytes).sum();
        let mut budget = self.budget.lock();
        budget.counted = Some((segments.iter().map(|segment| segment.bytes).sum(), taken));
        budget.room().unwrap_or_default()
    }

    /// Whether so many more bytes fit within this part of the budget.
    pub(super) fn take_room(&self, store: &Store, bytes: u64, part: f64) -> Result<bool> {
        // Counting takes a walk through both folders, which is dearer than making a small file.
        if self.budget.lock().take(bytes, part) {
            return Ok(true);
        }
        self.recount(&store.list()?);
        Ok(self.budget.lock().take(bytes, part))
    }

    /// Whether they fit the budget, once files that have long been unread have given way.
    pub(super) fn make_room(&self, store: &Store, bytes: u64) -> Result<bool> {
        if self.take_room(store, bytes, 1.0)? {
            return Ok(true);
        }
        let room = self.budget.lock().room().unwrap_or_default();
        self.shrink(room, bytes, GIVES_WAY_AFTER)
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
        let (segments, holding) = (store.list()?, self.budget.lock().holding.clone());
        let is_current = |id: &SegmentId| holding.as_ref().is_none_or(|it| it.current.contains(id));
        let kept: HashSet<_> = segments.iter().map(|segment| segment.id).filter(is_current).collect();
        let is_kept = |id, unused| unused < if kept.contains(&id) { UNUSED_FOR } else { ORPHANED_FOR };
        self.wishes.lock().forget_idle(is_kept);
        dealing.forget_idle(|id, idle| idle < FORGET_AFTER && is_kept(id, idle));
        let files = self.files.list().into_iter();
        files.filter(|it| !is_kept(it.name.segment, it.unused())).for_each(|it| self.files.remove(it.name));
        self.shrink(self.recount(&segments), 0, Duration::ZERO)?;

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

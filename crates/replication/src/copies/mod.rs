//! A worker's copies of segments.
//!
//! Any worker can read any segment: from its own disk, or else by fetching it from a holder into its
//! cache. That one mechanism serves small tables, small loads and a worker that has returned with an old or
//! empty disk, so placement decides only what is durable and what is fast, never what is right.
//!
//! Copies also travel one way only. A coordinator tells a worker to [`Keep`] a segment, and the worker
//! fetches it. Loading, repair and rebalancing all say just that.
//!
//! - `read`: opening segments, wherever they are.
//! - `masks`: the deleted rows that they are opened without.
//! - `fetch`: getting a segment's bytes from whichever holder answers.
//! - `crowd`: sparing the holders when hundreds of workers want one segment at once.
//! - `bundles`: the same when they all want many segments, which lie all over.
//! - `custody`: when a file may be removed.
//! - `scrub`: finding copies that have rotted.
//! - `whereabouts`: finding and keeping the segments that only old snapshots have.
//! - `fleet`: the cluster as the protocols that place copies see it.

mod bundles;
mod crowd;
mod custody;
mod fetch;
mod fleet;
mod masks;
mod read;
mod scrub;
mod whereabouts;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ballpark_catalog::{Holder, Located, LocatedSegment};
use ballpark_error::{Code, Result};
use ballpark_node::disk::{ENDS_WITHIN, PROBE_EVERY};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Kept, SegmentId};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OwnedMutexGuard, Semaphore};
use tokio::task::JoinSet;

pub(crate) use self::custody::{Custody, Stamp};
pub use self::fetch::first_reply;
use self::fetch::{download, download_through};
pub(crate) use self::fleet::probe_zones_of;
pub use self::fleet::{Fleet, home_partition};
pub use self::read::Wanted;
pub use self::whereabouts::PinnedSnapshot;
pub use self::whereabouts::{Find, Whereabouts};
use crate::{LatelyRead, SegmentStore};

/// A segment is whole in memory while it is fetched. Readers and keepers each have this many places, so
/// that a query never waits behind a repair.
const FETCHES_AT_ONCE: usize = 8;
/// A small worker has fewer keepers, since a segment of long texts may take a quarter of this.
const MEMORY_FOR_A_KEEPER: usize = 512 << 20;

/// Have these segments synced on your disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keep {
    pub segments: Vec<Located>,
    pub verify: Verify,
    /// These copies can wait, and so must not use the disk's reserve.
    pub is_optional: bool,
}

/// Of the segments that a worker has already, those of which it is to check every byte.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Verify {
    /// Repeating the request is then cheap.
    Nothing,
    /// All but those that it has just checked and written. Of those it only makes sure that the disk still gives them.
    Stale,
    All,
}

impl Request for Keep {
    const METHOD: &'static str = "keep";
    type Reply = Holder;
}

/// Say which segments you keep.
#[derive(Clone, Serialize, Deserialize)]
pub struct TakeInventory;

#[derive(Clone, Serialize, Deserialize)]
pub struct Inventory {
    pub holder: Holder,
    pub taken: Stamp,
    pub segments: Vec<SegmentId>,
    pub quarantined: Vec<SegmentId>,
    /// Those of them that its disk refuses to give, and that may well be sound.
    pub unreadable: Vec<SegmentId>,
    /// What it has only fetched to read.
    pub cached: Vec<SegmentId>,
    /// The tables that it has lately read whole, as lookups.
    pub looked_up: Vec<String>,
    /// Those that it has lately read with side files.
    pub widened: Vec<String>,
    /// The free bytes beyond the disk's reserve.
    pub room: u64,
}

impl Request for TakeInventory {
    const METHOD: &'static str = "take_inventory";
    type Reply = Inventory;
}

/// Remove these segments.
#[derive(Clone, Serialize, Deserialize)]
pub struct Remove {
    pub segments: Vec<SegmentId>,
    /// Spares those that anyone has asked to keep since. `None` is for segments that only the asker knows of.
    pub unless_kept_since: Option<Stamp>,
}

impl Request for Remove {
    const METHOD: &'static str = "remove";
    type Reply = ();
}

/// Have these segments at hand, since queries will soon look them up.
#[derive(Clone, Serialize, Deserialize)]
pub struct Prefetch(pub Vec<Located>);

impl Request for Prefetch {
    const METHOD: &'static str = "prefetch";
    type Reply = ();
}

/// The same for segments that tasks will read. Their side files follow.
#[derive(Clone, Serialize, Deserialize)]
pub struct PrefetchWithSideFiles(pub Vec<Located>);

impl Request for PrefetchWithSideFiles {
    const METHOD: &'static str = "prefetch_with_side_files";
    type Reply = ();
}

/// Give these new segments the side files that you have for those that they were built from.
#[derive(Serialize, Deserialize)]
pub struct CarrySideFiles {
    pub table: String,
    pub from: Vec<LocatedSegment>,
    pub into: Vec<LocatedSegment>,
}

impl Request for CarrySideFiles {
    const METHOD: &'static str = "carry_side_files";
    /// Whether it had any.
    type Reply = bool;

    fn wants_a_lease(&self) -> bool {
        true
    }
}

/// Drop these segments from your cache. That is always safe, since none of them counts as a copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evict(pub Vec<SegmentId>);

impl Request for Evict {
    const METHOD: &'static str = "evict";
    type Reply = ();
}

/// Say whether your disk takes over a second to sync a block.
#[derive(Serialize, Deserialize)]
struct DiskLags;

impl Request for DiskLags {
    const METHOD: &'static str = "disk_lags";
    type Reply = bool;
}

pub struct Copies {
    custody: Mutex<Custody>,
    /// Whoever fetches, writes or removes a segment holds its turn, so it is fetched once for all who wait.
    turns: Mutex<HashMap<SegmentId, Weak<tokio::sync::Mutex<()>>>>,
    readers: Arc<Semaphore>,
    keepers: Semaphore,
    fetches: Mutex<JoinSet<()>>,
    crowds: crowd::Crowds,
    bundles: bundles::Turns,
    masks: masks::Masks,
    rot_found: Notify,
}

impl Default for Copies {
    fn default() -> Self {
        Self {
            custody: Mutex::new(Custody::new(rand::random())),
            turns: Mutex::default(),
            readers: Arc::new(Semaphore::new(FETCHES_AT_ONCE)),
            keepers: Semaphore::new(
                (ballpark_memory::total() / MEMORY_FOR_A_KEEPER).clamp(2, FETCHES_AT_ONCE),
            ),
            fetches: Mutex::default(),
            crowds: crowd::Crowds::default(),
            bundles: bundles::Turns::default(),
            masks: masks::Masks::default(),
            rot_found: Notify::new(),
        }
    }
}

impl Copies {
    fn adopt(&self, fetch: impl Future<Output = ()> + Send + 'static) {
        let mut fetches = self.fetches.lock();
        while fetches.try_join_next().is_some() {}
        fetches.spawn(fetch);
    }

    async fn turn(&self, id: SegmentId) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.turns.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(id, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}

pub fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    bundles::routes(crowd::routes(fetch::routes(router, node), node), node)
        .call(with(node, |node, request: Keep| async move {
            node.disk.unless_stuck(node.keep_all(request)).await
        }))
        .call(with(
            node,
            |node, TakeInventory| async move { node.disk.unless_stuck(node.take_inventory()).await },
        ))
        .call(with(node, |node, request: Remove| async move {
            node.disk.unless_stuck(node.remove(request)).await
        }))
        .call(with(node, |node, Prefetch(segments)| async move { node.prefetch(&segments).await }))
        .call(with(node, |node, PrefetchWithSideFiles(segments)| async move {
            // They come from slow workers, and must leave places for the small files that this worker's own tasks wait for.
            for some in segments.chunks(FETCHES_AT_ONCE / 4) {
                node.prefetch(some).await?;
                some.iter().for_each(|segment| node.note_arrival(segment.clone(), true));
            }
            Ok(())
        }))
        .call(with(node, |node, Evict(segments)| async move {
            node.disk.unless_stuck(node.evict(segments)).await
        }))
        .call(with(node, |node, DiskLags| async move { Ok(node.disk.lags_by(Duration::from_secs(1)).await) }))
        .call(with(node, |node, Find(ids)| async move {
            let finding =
                node.on_disk(|node| Ok(ids.into_iter().filter(|&id| node.store.keeps(id)).collect()));
            node.disk.unless_reads_stick(finding).await
        }))
}

impl SegmentStore {
    pub fn holder(&self) -> Holder {
        Holder { worker: self.name.clone(), disk: self.store.disk().into() }
    }

    /// Writes a segment that was built here. It counts as a copy only after a [`Keep`], which syncs its name.
    pub(crate) async fn keep_new(
        self: &Arc<Self>,
        id: SegmentId,
        bytes: Bytes,
        is_optional: bool,
    ) -> Result<()> {
        let turn = self.copies.turn(id).await;
        self.copies.custody.lock().promise(id);
        self.in_turn(turn, move |node| node.put(id, &bytes, is_optional)).await
    }

    async fn keep_all(self: &Arc<Self>, Keep { segments, verify, is_optional }: Keep) -> Result<Holder> {
        let keeping = stream::iter(segments).map(|located| self.keep(located, verify, is_optional));
        keeping.buffer_unordered(FETCHES_AT_ONCE / 2).try_collect::<()>().await?;
        self.on_disk(|node| node.store.sync()).await?;
        Ok(self.holder())
    }

    async fn keep(self: &Arc<Self>, located: Located, verify: Verify, is_optional: bool) -> Result<()> {
        let id = located.id;
        let turn = self.copies.turn(id).await;
        self.copies.custody.lock().promise(id);
        let has_it = move |node: &Self| {
            match verify {
                Verify::Nothing => {}
                Verify::Stale if node.store.is_fresh(id) && node.require_readable(id).is_ok() => {}
                Verify::Stale | Verify::All => _ = node.verified_copy(id),
            }
            Ok(node.store.keeps(id))
        };
        if self.in_turn(turn, has_it).await? {
            return Ok(());
        }
        // The place is taken before the turn: a reader of this segment must not wait in the keepers' queue.
        let _place = self.copies.keepers.acquire().await;
        let turn = self.copies.turn(id).await;
        let bytes = match self.on_disk(move |node| Ok(node.verified_copy(id))).await? {
            Some(cached) => blocking(move || cached.bytes()).await?,
            None => download(&self.peers, &located).await?,
        };
        self.in_turn(turn, move |node| node.put(id, &bytes, is_optional)).await?;
        self.note_arrival(located, false);
        Ok(())
    }

    /// What was only fetched makes way for what must be kept.
    fn put(&self, id: SegmentId, bytes: &Bytes, is_optional: bool) -> Result<()> {
        if is_optional {
            return self.store.write_if_room(id, bytes);
        }
        match self.store.write(id, bytes) {
            Err(error) if error.code == Code::DiskFull => {
                self.cache.clear();
                self.store.write(id, bytes)
            }
            outcome => outcome,
        }
    }

    async fn take_inventory(self: &Arc<Self>) -> Result<Inventory> {
        self.disk.probe_unless_within(PROBE_EVERY);
        let taken = self.copies.custody.lock().now();
        self.on_disk(move |node| {
            let ids = |files: Vec<Kept>| files.iter().map(|file| file.id).collect();
            let (segments, quarantined) = (ids(node.spot_checked()?), ids(node.store.list_quarantined()?));
            // Repair takes whatever is listed for a copy.
            node.store.sync()?;
            let (cached, room) = (node.cache.list(), node.store.room()?);
            let (LatelyRead { looked_up, widened }, unreadable) =
                (node.lately_read(), node.store.list_unreadable());
            Ok(Inventory {
                holder: node.holder(),
                taken,
                segments,
                quarantined,
                unreadable,
                cached,
                looked_up,
                widened,
                room,
            })
        })
        .await
    }

    async fn prefetch(self: &Arc<Self>, segments: &[Located]) -> Result<()> {
        let wanted = segments.iter().map(|it| (it.id, &it.holders[..])).collect();
        self.disk.unless_stuck(self.files(wanted)).await.map(drop)
    }

    async fn evict(self: &Arc<Self>, segments: Vec<SegmentId>) -> Result<()> {
        self.on_disk(move |node| {
            segments.into_iter().for_each(|id| node.cache.remove(id));
            Ok(())
        })
        .await
    }

    pub async fn remove(self: &Arc<Self>, Remove { segments, unless_kept_since }: Remove) -> Result<()> {
        let mut outcome = Ok(());
        for id in segments {
            let turn = self.copies.turn(id).await;
            if self.copies.custody.lock().release(id, unless_kept_since) {
                // One file that cannot be removed must not keep the others.
                outcome = outcome.and(self.in_turn(turn, move |node| node.store.remove(id)).await);
            }
        }
        outcome
    }

    /// The turn lasts until the disk is done, even if the caller stops waiting for it.
    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        turn: OwnedMutexGuard<()>,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.on_disk(move |node| {
            let _turn = turn;
            work(node)
        })
        .await
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let node = self.clone();
        let watched = move || node.disk.watch(ENDS_WITHIN, || work(&node));
        blocking(watched).await.map_err(|error| error.during(&self.name))
    }
}

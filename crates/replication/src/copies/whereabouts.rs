//! Where segments are once they have left the catalog.
//!
//! A query or an export may read a snapshot for longer than the history is kept, and the sweep spares its files. But the
//! catalog no longer says where a replaced segment is, and its copies may have moved between the snapshot and its
//! replacement. So a reader that is held up has the workers asked, and only their word shows that a file is gone.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ballpark_catalog::{Located, MaskFiles, Snapshot, Stored, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{Mask, Segment, SegmentId, read_mask_file};
use ballpark_transport::{Peers, Request};
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::download_through;
use super::fetch::is_large;
use crate::Replication;

/// Readers that are held up together share a search for so long.
const ASK_EVERY: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const REMEMBER_FOR: Duration = Duration::from_secs(3600);
/// A silent worker that was never known to have a segment may have it all the same, and is given so long to return.
const WAIT_FOR_OTHERS: Duration = Duration::from_secs(60);
/// The mask files that a coordinator holds take at most so many bytes, and one part in so many of its memory.
const MASK_FILE_BYTES: (usize, usize) = (64 << 20, 16);

/// Say which of these segments you keep.
#[derive(Serialize, Deserialize)]
pub struct Find(pub Vec<SegmentId>);

impl Request for Find {
    const METHOD: &'static str = "find";
    type Reply = Vec<SegmentId>;
}

#[derive(Clone)]
pub struct Whereabouts {
    sightings: Cache<SegmentId, Sighting>,
    sought: Cache<SegmentId, ()>,
    searches: Arc<AtomicU64>,
    /// Those that this coordinator has lately read. A writer asks one file about many segments.
    mask_files: Cache<SegmentId, Arc<Segment>>,
    /// For each snapshot, how many readers other than queries it has.
    pins: Arc<Mutex<BTreeMap<u64, usize>>>,
    /// The same of the queries that read its earlier versions of tables.
    past_pins: Arc<Mutex<BTreeMap<u64, usize>>>,
}

#[derive(Clone)]
struct Sighting {
    /// The workers that have it, and those that had it and have not answered.
    holders: Vec<String>,
    /// Since when there has been none.
    missing_since: Option<Instant>,
    is_gone: bool,
}

/// While it lives, the sweep spares the files of a snapshot.
pub struct PinnedSnapshot {
    pins: Arc<Mutex<BTreeMap<u64, usize>>>,
    version: u64,
}

impl Default for Whereabouts {
    fn default() -> Self {
        Self {
            sightings: Cache::builder().time_to_idle(REMEMBER_FOR).build(),
            sought: Cache::builder().time_to_live(ASK_EVERY).build(),
            searches: Arc::default(),
            mask_files: Cache::builder()
                .eviction_policy(EvictionPolicy::lru())
                .max_capacity(MASK_FILE_BYTES.0.min(ballpark_memory::total() / MASK_FILE_BYTES.1) as u64)
                .weigher(|_, file: &Arc<Segment>| (file.info().bytes as usize + file.memory()) as u32)
                .build(),
            pins: Arc::default(),
            past_pins: Arc::default(),
        }
    }
}

impl Whereabouts {
    /// A segment of any snapshot, with the holders that it and its mask files were last known to have. Its version stays.
    pub fn of(&self, stored: &Arc<Stored>, latest: &Snapshot) -> Arc<Stored> {
        let listed = latest.segment(stored.info.id).map(|listed| listed.holders.clone());
        let holders = listed.or_else(|| Some(self.sightings.get(&stored.info.id)?.holders));
        let holders = holders.filter(|holders| *holders != stored.holders);
        let has_moved = |file: &Arc<Stored>| !Arc::ptr_eq(file, &self.of(file, latest));
        if holders.is_none() && !stored.mask.files().iter().any(|(file, _)| has_moved(file)) {
            return stored.clone();
        }
        let (holders, mask) = (
            holders.unwrap_or_else(|| stored.holders.clone()),
            stored.mask.relisted(|file| self.of(file, latest)),
        );
        Arc::new(Stored { holders, mask, ..Stored::clone(stored) })
    }

    /// It rises whenever there may be news.
    pub fn searches(&self) -> u64 {
        self.searches.load(Relaxed)
    }

    pub fn oldest_pinned(&self) -> Option<u64> {
        self.pins.lock().keys().next().copied()
    }

    pub fn oldest_past_pinned(&self) -> Option<u64> {
        self.past_pins.lock().keys().next().copied()
    }

    /// While it lives, the sweep spares the files of the snapshot's earlier versions, though those may be forgotten.
    pub fn pin_past(&self, snapshot: &Snapshot) -> PinnedSnapshot {
        PinnedSnapshot::new(&self.past_pins, snapshot.version)
    }

    /// Asks the last known holders of each, and then all workers about those which none of them has.
    async fn search(self, peers: Peers, latest: Arc<Snapshot>, segments: Vec<Arc<Stored>>) {
        let segments = segments.iter().map(|stored| self.of(stored, &latest)).collect_vec();
        let held = segments.iter().flat_map(|it| it.holders.iter().map(|name| (name, it.info.id)));
        let answers = ask(&peers, &latest, held.into_group_map()).await;
        let ids = segments.iter().map(|stored| stored.info.id);
        let found: HashSet<_> = answers.values().flatten().copied().collect();
        let unfound = ids.filter(|id| !found.contains(id)).collect_vec();
        let everyone = latest.workers.keys().filter(|_| !unfound.is_empty());
        let widely = ask(&peers, &latest, everyone.map(|name| (name, unfound.clone())).collect()).await;
        let have_all_answered = widely.len() == latest.workers.len();
        let mut keepers = HashMap::<_, Vec<_>>::new();
        for (name, ids) in answers.iter().chain(&widely) {
            ids.iter().for_each(|id| keepers.entry(*id).or_default().push(name.clone()));
        }

        for Stored { info, holders, .. } in segments.iter().map(Arc::as_ref) {
            let is_silent =
                |name: &&String| latest.workers.contains_key(*name) && !answers.contains_key(*name);
            let keepers = keepers.remove(&info.id).unwrap_or_default().into_iter();
            let holders = keepers.chain(holders.iter().filter(is_silent).cloned()).unique().collect_vec();
            let before = self.sightings.get(&info.id).and_then(|seen| seen.missing_since);
            let missing_since = holders.is_empty().then(|| before.unwrap_or_else(Instant::now));
            let is_gone = missing_since.is_some_and(|it| have_all_answered || it.elapsed() > WAIT_FOR_OTHERS);
            self.sightings.insert(info.id, Sighting { holders, missing_since, is_gone });
        }
        self.searches.fetch_add(1, Relaxed);
    }
}

/// What each worker that answers has, of what it is asked about.
async fn ask(
    peers: &Peers,
    latest: &Snapshot,
    questions: HashMap<&String, Vec<SegmentId>>,
) -> HashMap<String, Vec<SegmentId>> {
    let answers = questions.into_iter().map(|(name, ids)| async move {
        let address = &latest.workers.get(name).filter(|it| !peers.is_silent(&it.address))?.address;
        Some((name.clone(), timeout(ANSWER_WITHIN, peers.call(address, &Find(ids))).await.ok()?.ok()?))
    });
    join_all(answers.collect_vec()).await.into_iter().flatten().collect()
}

impl Replication {
    pub async fn pin(&self, snapshot: &Snapshot) -> PinnedSnapshot {
        let pinned = PinnedSnapshot::new(&self.whereabouts.pins, snapshot.version);
        self.leave_note().await;
        pinned
    }

    /// For a reader of a table's files, which cannot be told to move once it has begun.
    pub async fn require_fit_to_read(&self, table: &Table) -> Result<()> {
        if table.segments.iter().any(|stored| is_large(stored.info.bytes as usize)) {
            self.disk_fault().await.map_or(Ok(()), Err)?;
        }
        self.require_not_cut_off_from(table).await
    }

    /// For a query that is held up. It waits out an outage, but files that have been removed will never come back.
    pub async fn require_files(&self, snapshot: u64, segments: &[impl AsRef<[Arc<Stored>]>]) -> Result<()> {
        let (whereabouts, latest) = (&self.whereabouts, self.catalog.known());
        let all = segments.iter().flat_map(AsRef::as_ref).flat_map(Stored::files);
        let departed = all.filter(|stored| latest.segment(stored.info.id).is_none()).collect_vec();
        let is_due = |stored: &&Arc<Stored>| whereabouts.sought.entry(stored.info.id).or_default().is_fresh();
        let due = departed.iter().copied().filter(is_due).cloned().collect_vec();
        if !due.is_empty() {
            // The query has replies to take meanwhile.
            tokio::spawn(whereabouts.clone().search(self.peers.clone(), latest, due));
        }
        let is_gone = |it: &&Arc<Stored>| whereabouts.sightings.get(&it.info.id).is_some_and(|it| it.is_gone);
        let gone = departed.into_iter().filter(is_gone).collect_vec();
        if gone.is_empty() {
            return Ok(());
        }
        self.catalog.require_younger_than(snapshot, self.history)?;
        let read = self.catalog.at(snapshot).await?;
        let past = read.past.files();
        match gone.iter().find_map(|it| past.get(&it.info.id)) {
            Some(ballpark_catalog::KeptFile { table, .. }) => {
                let why = "no worker has some of its files any more; try a later version";
                Err(Error::user(Code::NotFound, format!("that version of {table} cannot be read: {why}")))
            }
            None => Ok(()),
        }
    }

    /// Segments of any snapshot, with the workers that have them now.
    pub async fn locate(&self, segments: Vec<Arc<Stored>>, latest: &Arc<Snapshot>) -> Vec<Arc<Stored>> {
        let departed =
            segments.iter().flat_map(Stored::files).filter(|stored| latest.segment(stored.info.id).is_none());
        self.whereabouts
            .clone()
            .search(self.peers.clone(), latest.clone(), departed.cloned().collect())
            .await;
        segments.iter().map(|stored| self.whereabouts.of(stored, latest)).collect()
    }

    /// The rows that one version of a segment has in mask files which another does not list. That is all the rows which only
    /// the `later` one lacks, and perhaps some that both do.
    pub async fn deleted_since(&self, earlier: &Stored, later: &Stored) -> Result<Vec<u32>> {
        let is_new = |id| earlier.mask.files().iter().all(|(file, _)| file.info.id != id);
        self.rows_in_masks(&later.mask.filtered(is_new), later.info.id).await
    }

    /// A segment of any snapshot, without the rows that were deleted by then.
    pub async fn segment_of(&self, stored: &Arc<Stored>) -> Result<Arc<Segment>> {
        let (segment, mut mask) = (Segment::from_bytes(self.file_of(stored).await?)?, Mask::default());
        mask.add(segment.info(), &self.rows_in_masks(&stored.mask, stored.info.id).await?)?;
        let segment = segment.masked(mask.into());
        if segment.version() != stored.version() {
            return Err(Error::bug(format!(
                "the masks of segment {} are not as the catalog says",
                stored.info.id
            )));
        }
        Arc::new(segment).mapped(stored.info.columns.map().as_ref())
    }

    async fn rows_in_masks(&self, masks: &MaskFiles, segment: SegmentId) -> Result<Vec<u32>> {
        let (known, mut rows) = (&self.whereabouts.mask_files, Vec::new());
        for (file, _) in masks.files() {
            let file = match known.get(&file.info.id) {
                Some(file) => file,
                None => {
                    let fetched = Arc::new(Segment::from_bytes(self.file_of(file).await?)?);
                    known.insert(file.info.id, fetched.clone());
                    fetched
                }
            };
            rows.extend(read_mask_file(&file, segment)?);
        }
        Ok(rows)
    }

    /// The file of a segment of any snapshot.
    pub async fn file_of(&self, stored: &Arc<Stored>) -> Result<Bytes> {
        let fetch = async |latest: &Snapshot| {
            let located = Located::file_of(&self.whereabouts.of(stored, latest), latest);
            download_through(&self.disk, &self.peers, &located).await
        };
        let (fetched, latest) = (fetch(&self.catalog.known()).await, self.catalog.known());
        if fetched.is_ok() || latest.segment(stored.info.id).is_some() {
            return fetched;
        }
        self.whereabouts.clone().search(self.peers.clone(), latest.clone(), vec![stored.clone()]).await;
        fetch(&latest).await
    }
}

impl PinnedSnapshot {
    fn new(pins: &Arc<Mutex<BTreeMap<u64, usize>>>, version: u64) -> Self {
        *pins.lock().entry(version).or_default() += 1;
        Self { pins: pins.clone(), version }
    }
}

impl Drop for PinnedSnapshot {
    fn drop(&mut self) {
        let mut pins = self.pins.lock();
        pins.entry(self.version).and_modify(|readers| *readers -= 1);
        pins.retain(|_, readers| *readers > 0);
    }
}

//! A worker's part in a load or a compaction: turning one partition's rows into segments, and keeping them.
//!
//! A build has all its rows in memory, so builds take turns for a budget of it. The largest needs the
//! whole budget, and makes up for running alone by using several threads. A worker with too little memory for
//! that builds it in parts, which only makes the segments smaller.
//!
//! How large the rows of segments are is known only once they have been decoded and rewritten. So those are read a
//! stretch at a time, and a part ends when it has all that it was charged for.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::{Holder, Located, LocatedSegment};
use ballpark_error::{Code, Error, Result};
use ballpark_memory::{PassingWork, RepeatedWork, shown_bytes};
use ballpark_node::with;
use ballpark_plan::Rewrite;
use ballpark_scheduler::pool::{blocking, give_way};
use ballpark_sql::Scalar;
use ballpark_storage::{Layout, Rows, Segment, SegmentId, SegmentInfo, build_traced};
use ballpark_transport::{Request, Router};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::moves::{Moves, Origin};
use super::spooled::SpooledRows;
use crate::SegmentStore;
use crate::copies::Remove;

/// Or a third of the node's memory, if that is less.
pub(super) const MOST_BUDGET_MIB: u32 = 2048;
/// Each holds a copy of one band of the rows.
const MOST_THREADS: usize = 4;
/// Work that takes no more is not charged to the budget.
const LIGHT_MIB: u64 = 4;
const OPENS_AT_ONCE: usize = 4;
const BUDGET_FOR_A_FETCH_MIB: u32 = 256;
/// What a value takes once decoded, at most, besides its text.
const VALUE_BYTES: u64 = 16;
const STRETCH_BYTES: u64 = 4 << 20;
/// More could be made very large by a rewrite.
const STRETCH_ROWS: u64 = 8192;
/// Reading any of so many texts copies them all.
const PAGE_ROWS: u64 = 256;
const TIDY_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub struct Build {
    pub source: Source,
    pub schema: SchemaRef,
    pub layout: Layout,
    /// The table's other segments that may share keys with these rows. They tell which keys are hot.
    pub earlier: Vec<Located>,
    /// As for [`Keep`](crate::copies::Keep).
    pub is_optional: bool,
    /// What becomes of the source's rows, which have its columns.
    pub rewrite: Option<Rewrite>,
    pub changed: Changed,
}

/// Where the rows go that a rewrite gives new values.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Changed {
    AmongTheRest,
    /// Into segments of their own.
    Apart,
    /// The same, and the rest are not built.
    Alone,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Source {
    Spool(SpooledRows),
    /// The live rows of these segments that lie in the partition being built.
    Segments(Vec<LocatedSegment>),
}

/// The rows, half as much again for the bands being encoded and the finished files, and what sorting takes.
pub(super) fn memory_mib(rows: u64, decoded_bytes: u64) -> u64 {
    (decoded_bytes >> 20) * 3 / 2 + ((rows * 32) >> 20)
}

/// What text takes besides. Its file is no smaller than it, and is copied as it grows.
fn text_mib(rows: u64, decoded_bytes: u64, schema: &SchemaRef) -> u64 {
    (decoded_bytes.saturating_sub(rows * VALUE_BYTES * schema.fields().len() as u64) >> 20) * 3 / 2
}

/// The most that these columns of one of a segment's rows take once decoded.
fn widest_row(info: &SegmentInfo, columns: &[usize]) -> u64 {
    columns.iter().map(|&at| VALUE_BYTES + u64::from(info.columns.of(at).longest_text)).sum()
}

/// In its file.
fn mean_row(info: &SegmentInfo) -> u64 {
    (info.bytes / info.stored_rows.max(1)).max(1)
}

/// So many of a segment's rows that these columns of them take little memory.
pub fn stretch_rows(info: &SegmentInfo, columns: &[usize]) -> u32 {
    // One long text is no reason to read every page many times.
    let least = (STRETCH_BYTES / mean_row(info)).clamp(PAGE_ROWS / 16, PAGE_ROWS);
    (STRETCH_BYTES / widest_row(info, columns).max(1)).clamp(least, STRETCH_ROWS) as u32
}

/// Some rows of a segment, in stretches of that many.
fn stretches(
    info: &SegmentInfo,
    columns: &[usize],
    rows: Range<u32>,
) -> impl Iterator<Item = Range<u32>> + use<> {
    let each = stretch_rows(info, columns);
    rows.clone().step_by(each as usize).map(move |start| start..rows.end.min(start + each))
}

type Stretches = VecDeque<(Arc<Segment>, Range<u32>)>;

/// Rows that have yet to be built.
enum Waiting {
    Spooled(SpooledRows),
    Stored(Stretches),
}

impl Build {
    /// The columns that its source has.
    fn source_schema(&self) -> &SchemaRef {
        self.rewrite.as_ref().map_or(&self.schema, |rewrite| &rewrite.schema)
    }

    fn source_columns(&self) -> Vec<usize> {
        (0..self.source_schema().fields().len()).collect()
    }

    fn memory_mib(&self, rows: u64, decoded_bytes: u64) -> u64 {
        memory_mib(rows, decoded_bytes) + text_mib(rows, decoded_bytes, &self.schema)
    }

    /// The most that building all of these rows may take.
    fn most_mib(&self, waiting: &Waiting) -> u64 {
        let makes_text = |value: &Scalar| {
            value.as_column().is_none()
                && matches!(value.data_type(), DataType::Utf8View | DataType::Utf8 | DataType::LargeUtf8)
        };
        match waiting {
            Waiting::Spooled(spooled) => self.memory_mib(spooled.rows(), spooled.decoded_bytes()),
            _ if self.rewrite.iter().flat_map(|it| &it.columns).flatten().any(makes_text) => u64::MAX,
            Waiting::Stored(stretches) => {
                let columns = self.source_columns();
                let added = VALUE_BYTES * self.schema.fields().len().saturating_sub(columns.len()) as u64;
                let rows = stretches.iter().map(|(_, rows)| rows.len() as u64).sum();
                let bytes = |(segment, rows): &(Arc<Segment>, Range<u32>)| {
                    rows.len() as u64 * (widest_row(segment.info(), &columns) + added)
                };
                self.memory_mib(rows, stretches.iter().map(bytes).sum())
            }
        }
    }

    /// Takes the first stretches, until their rows, once rewritten, are all that so much memory can build.
    /// If the rows are only copied, `origins` gets one entry for each batch.
    fn read(
        &self,
        stretches: &mut Stretches,
        most_mib: u64,
        origins: &mut Vec<Origin>,
    ) -> Result<Vec<RecordBatch>> {
        let size = |batch: &RecordBatch| batch.columns().iter().map(shown_bytes).sum::<usize>() as u64;
        let (columns, mut batches, mut rows, mut bytes) = (self.source_columns(), Vec::new(), 0, 0);
        while self.memory_mib(rows, bytes) <= most_mib
            && let Some((segment, stretch)) = stretches.pop_front()
        {
            ballpark_memory::begin_work();
            let mut stored = Rows::new();
            stored.push(&segment, stretch);
            if self.rewrite.is_none() {
                origins.push(Origin { segment: segment.file_id(), rows: stored.row_numbers() });
            }
            let read = stored.batch(self.source_schema(), &columns)?;
            let made = match &self.rewrite {
                Some(rewrite) if self.changed == Changed::AmongTheRest => {
                    rewrite.apply(&read, &self.schema)?
                }
                Some(rewrite) => {
                    rewrite.apply(&read, &self.schema)?.split_off(rewrite.condition.is_some().into())
                }
                None => vec![read.clone()],
            };
            // The rows that are left hold on to the text of those that are not.
            bytes += size(&read).max(made.iter().map(size).sum());
            rows += made.iter().map(|batch| batch.num_rows() as u64).sum::<u64>();
            batches.extend(made);
        }
        Ok(batches)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Built {
    pub segments: Vec<SegmentInfo>,
    /// Those of them that were kept apart.
    pub apart: Vec<SegmentId>,
    pub holder: Holder,
}

impl Build {
    /// About what its rows take in memory.
    pub(super) fn decoded_bytes(&self, snapshot: &ballpark_catalog::Snapshot) -> u64 {
        match &self.source {
            Source::Spool(spooled) => spooled.decoded_bytes(),
            Source::Segments(segments) => {
                let row_bytes = VALUE_BYTES * self.schema.fields().len() as u64;
                let stored = segments.iter().filter_map(|it| snapshot.segment(it.id()));
                stored.map(|it| it.info.bytes.max(it.info.stored_rows * row_bytes)).sum()
            }
        }
    }

    /// Since the order was made, holders may have moved to other addresses, and copies to other holders. The segments
    /// keep their versions, since whoever made the order goes by those.
    pub(super) fn relocated(&self, snapshot: &ballpark_catalog::Snapshot) -> Self {
        let mut build = self.clone();
        let renew = |file: SegmentId, holders: &mut Vec<String>| {
            if let Some(stored) = snapshot.segment(file) {
                *holders = Located::file_of(stored, snapshot).holders;
            }
        };
        build.earlier.iter_mut().for_each(|file| renew(file.id, &mut file.holders));
        if let Source::Segments(segments) = &mut build.source {
            for segment in segments {
                renew(segment.id(), &mut segment.holders);
                segment.mask_files.iter_mut().for_each(|file| renew(file.id, &mut file.holders));
            }
        }
        build
    }
}

impl Request for Build {
    const METHOD: &'static str = "build";
    type Reply = Built;

    /// A correction computes what its client wrote, which may take any time.
    fn wants_a_lease(&self) -> bool {
        self.rewrite.is_some()
    }
}

pub struct Builds {
    budget: Arc<Semaphore>,
    budget_mib: u32,
    /// What even the smallest build is charged, so that no more run at once than there are threads.
    least_mib: u32,
    /// For work that takes next to no memory, so that a correction of a few rows never waits for a compaction.
    light: Arc<Semaphore>,
    threads: usize,
    /// Of their sources. Each is whole in memory for a moment.
    fetches: Semaphore,
    pub(super) moves: Arc<Moves>,
}

impl Builds {
    /// Frees what earlier builds have left in memory. Runs for as long as the worker does.
    pub async fn tidy(&self) {
        loop {
            tokio::time::sleep(TIDY_EVERY).await;
            self.moves.tidy();
        }
    }

    pub fn new(threads: usize) -> Self {
        let budget_mib = ((ballpark_memory::total() / 3) >> 20).clamp(64, MOST_BUDGET_MIB as usize) as u32;
        let least_mib = budget_mib / threads.clamp(1, 64) as u32;
        let fetches = Semaphore::new((budget_mib / BUDGET_FOR_A_FETCH_MIB).max(1) as usize);
        let (budget, threads) = (Arc::new(Semaphore::new(budget_mib as usize)), threads.clamp(1, 64));
        Self {
            budget,
            budget_mib,
            least_mib,
            light: Arc::new(Semaphore::new(threads)),
            threads,
            fetches,
            moves: Arc::default(),
        }
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    /// A turn for work that reads one stretch at a time of these segments.
    pub async fn place(&self, segments: &[&SegmentInfo]) -> Option<OwnedSemaphorePermit> {
        self.turn(segments.iter().map(|info| (4 * PAGE_ROWS * mean_row(info)) >> 20).max().unwrap_or(0)).await
    }

    pub(super) async fn turn(&self, mib: u64) -> Option<OwnedSemaphorePermit> {
        if mib <= LIGHT_MIB {
            return self.light.clone().acquire_owned().await.ok();
        }
        let charge = mib.clamp(self.least_mib.into(), self.budget_mib.into());
        self.budget.clone().acquire_many_owned(charge as u32).await.ok()
    }
}

pub fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    let router = super::leases::routes(router, &node.spooler, &node.disk);
    let router = super::moves::routes(super::mask::routes(router, node), node);
    let build =
        || with(node, |node, order: Build| async move { node.disk.unless_stuck(node.build(order)).await });
    let leased = build();
    router.call(build()).task(move |order, _| leased(order))
}

/// What a build has written so far. If its request is dropped, as when another builder was quicker, nobody else knows of
/// these segments, so they are removed.
struct Unreported(Arc<SegmentStore>, Vec<SegmentInfo>);

impl Unreported {
    fn removal(&mut self) -> Remove {
        Remove { segments: self.1.drain(..).map(|info| info.id).collect(), unless_kept_since: None }
    }
}

impl Drop for Unreported {
    fn drop(&mut self) {
        let (node, removal) = (self.0.clone(), self.removal());
        if !removal.segments.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move { node.remove(removal).await });
        }
    }
}

impl SegmentStore {
    async fn build(self: &Arc<Self>, order: Build) -> Result<Built> {
        let _repeated = matches!(order.source, Source::Spool(_)).then(RepeatedWork::begin);
        let mut written = Unreported(self.clone(), Vec::new());
        let mut others = 0;
        let building = async {
            let segments = &mut written.1;
            if order.changed == Changed::Apart {
                let rewrite = order.rewrite.as_ref().map(Rewrite::deletion);
                self.build_parts(
                    &Build { rewrite, changed: Changed::AmongTheRest, ..order.clone() },
                    segments,
                )
                .await?;
                others = segments.len();
            }
            self.build_parts(&order, segments).await
        };
        if let Err(error) = building.await {
            if error.code == Code::Corrupt {
                let read = if let Source::Segments(read) = &order.source { &read[..] } else { &[] };
                let files = read.iter().map(LocatedSegment::id).chain(order.earlier.iter().map(|it| it.id));
                self.distrust(&Vec::from_iter(files)).await;
            }
            self.remove(written.removal()).await?;
            return Err(error);
        }
        let segments = std::mem::take(&mut written.1);
        let apart = segments[others..]
            .iter()
            .filter(|_| order.changed != Changed::AmongTheRest)
            .map(|info| info.id)
            .collect();
        Ok(Built { segments, apart, holder: self.holder() })
    }

    /// Adds to `segments` all that it may have written, even if it fails.
    async fn build_parts(self: &Arc<Self>, order: &Build, segments: &mut Vec<SegmentInfo>) -> Result<()> {
        let mut parts = self.parts(order).await?;
        while let Some(part) = parts.pop_front() {
            let mut order = order.clone();
            order.earlier.extend(segments.iter().map(|info| Located { id: info.id, holders: Vec::new() }));
            let rest = self.build_part(order, part, segments).await?;
            parts.extend((!rest.is_empty()).then_some(Waiting::Stored(rest)));
        }
        Ok(())
    }

    async fn parts(self: &Arc<Self>, order: &Build) -> Result<VecDeque<Waiting>> {
        match &order.source {
            Source::Spool(spooled) => {
                let (rows, bytes) = (spooled.rows(), spooled.decoded_bytes());
                let mib = memory_mib(rows, bytes).min(MOST_BUDGET_MIB.into())
                    + text_mib(rows, bytes, &order.schema);
                let parts = mib.div_ceil(self.builds.budget_mib.into()).max(1);
                Ok(spooled.parts(parts as usize).map(Waiting::Spooled).collect())
            }
            Source::Segments(located) => {
                let sources = located.iter().map(|it| self.source(it)).collect::<Vec<_>>();
                let segments: Vec<_> = stream::iter(sources).buffered(OPENS_AT_ONCE).try_collect().await?;
                let (columns, positions) = (order.source_columns(), order.layout.positions());
                let list = move || {
                    let mut all = Stretches::new();
                    for segment in segments {
                        let rows = segment.rows_at(positions.clone())?;
                        all.extend(stretches(segment.info(), &columns, rows).map(|it| (segment.clone(), it)));
                    }
                    Ok([Waiting::Stored(all)].into())
                };
                blocking(list).await
            }
        }
    }

    /// A fetch takes none of the builds' budget. One of a segment that is lost takes seconds, and would hold up every load.
    async fn source(self: &Arc<Self>, located: &LocatedSegment) -> Result<Arc<Segment>> {
        let _place = match self.opened(located.id()) {
            Some(_) => None,
            None => Some(self.builds.fetches.acquire().await),
        };
        self.segment(located).await
    }

    /// Returns the stretches that it had no memory for.
    async fn build_part(
        self: &Arc<Self>,
        order: Build,
        part: Waiting,
        segments: &mut Vec<SegmentInfo>,
    ) -> Result<Stretches> {
        let most_mib = order.most_mib(&part).min(self.builds.budget_mib.into());
        let charge = most_mib.max(self.builds.least_mib.into()) as u32;
        let (earlier, is_optional) = (self.reachable(order.earlier.clone()).await, order.is_optional);
        let memory = self.builds.turn(most_mib).await;
        // An exact query that finds the node short meanwhile is not to blame, and tries again.
        let memory = (memory, PassingWork::of((most_mib as usize) << 20));
        let threads = MOST_THREADS.min((charge / self.builds.least_mib) as usize);

        let (mut rows, mut rest) = match part {
            Waiting::Spooled(rows) => (rows.read(&self.peers, &order.schema).await?, Stretches::new()),
            Waiting::Stored(stretches) => (Vec::new(), stretches),
        };
        let moves = self.builds.moves.clone();
        // The thread holds the charge, since it carries on if this request is dropped.
        let building = blocking(move || {
            // Other threads would not use what the part before has freed.
            if !ballpark_memory::is_plentiful() {
                ballpark_memory::give_back();
            }
            let mut origins = Vec::new();
            rows.extend(order.read(&mut rest, charge.into(), &mut origins)?);
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
            let pool = if is_optional { pool.start_handler(|_| give_way()) } else { pool };
            let pool = pool.build().map_err(Error::bug)?;
            let built = pool.install(|| build_traced(&rows, order.layout, &earlier))?;
            if !origins.is_empty() {
                moves.remember(origins, built.iter().map(|((info, _), places)| (info.id, &places[..])));
            }
            Ok((Vec::from_iter(built.into_iter().map(|(file, _)| file)), rest, memory))
        });
        let (files, rest, _memory) = building.await?;

        segments.extend(files.iter().map(|(info, _)| info.clone()));
        let writes = stream::iter(files).map(|(info, bytes)| self.keep_new(info.id, bytes, is_optional));
        writes.buffer_unordered(OPENS_AT_ONCE).try_collect::<()>().await.map(|()| rest)
    }

    /// New rows are not refused for want of old ones. At worst a key's heat is noticed by a later build.
    async fn reachable(self: &Arc<Self>, segments: Vec<Located>) -> Vec<Arc<Segment>> {
        let opened = stream::iter(segments).map(|located| async move {
            let segment = self.file(&located).await;
            segment.inspect_err(|error| tracing::warn!(%error, "building without an earlier segment")).ok()
        });
        opened.buffer_unordered(OPENS_AT_ONCE).filter_map(std::future::ready).collect().await
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{Field, Schema};
    use ballpark_catalog::{Change, Definition, Placed, PlacedMask, Snapshot, Worker, Write};
    use ballpark_storage::{ColumnStats, Deleted};

    use super::*;

    #[test]
    fn an_order_follows_its_holders_and_keeps_its_masks() {
        let worker = |address: &str| {
            let (name, host, zone, disk, joined, retiring) = Default::default();
            Worker { name, host, zone, address: address.into(), disk, joined, retiring }
        };
        let file = || {
            let columns = [ColumnStats::default()].into_iter().collect();
            let info =
                SegmentInfo { id: SegmentId::random(), partition: None, stored_rows: 9, bytes: 1, columns };
            Placed { info, copies: vec![worker("").holder()] }
        };
        let schema = SchemaRef::new(Schema::new(vec![Field::new("n", DataType::Int64, true)]));
        let table =
            Definition { name: "t".into(), schema: schema.clone(), shard_key: None, time_column: None };
        let (segment, found) =
            (file(), Change::Found { cluster: 0, secret: [0; 32], partitions: 1, copies: 1 });
        let deleting = |now: Snapshot, row, added| {
            let masks = vec![PlacedMask::new(file(), vec![(segment.info.id, Deleted::of(&[row]))])];
            now.after(&Change::Write(Write { masks, added, ..Write::of(&now.tables["t"], 0) }.into()))
        };
        let empty = [found, Change::Join(vec![worker("old")]), Change::CreateTable(table)];
        let empty = empty.iter().fold(Snapshot::default(), |now, change| now.after(change));
        let then = deleting(empty, 1, vec![segment.clone()]);
        let ordered = LocatedSegment::of(then.segment(segment.info.id).unwrap(), &then);
        let order = Build {
            source: Source::Segments(vec![ordered.clone()]),
            schema,
            layout: Layout {
                shard_key: None,
                time_column: None,
                flags: (0, 0),
                partition: None,
                partitions: 1,
            },
            earlier: Vec::new(),
            is_optional: false,
            rewrite: None,
            changed: Changed::AmongTheRest,
        };

        let now = deleting(then, 2, Vec::new()).after(&Change::Join(vec![worker("new")]));
        let Source::Segments(read) = order.relocated(&now).source else { panic!("it has another source") };
        assert_eq!(read[0].spec, ordered.spec);
        assert_eq!(read[0].mask_files.len(), 1);
        assert_eq!([&read[0].holders, &read[0].mask_files[0].holders], [&["new"]; 2]);
    }
}

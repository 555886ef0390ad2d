//! A worker's part in a load or a compaction: turning one partition's rows into segments, and keeping them.
//!
//! A build has all its rows in memory, so builds take turns for a budget of it. The largest needs the
//! whole budget, and makes up for running alone by using several threads. A worker with too little memory for
//! that builds it in parts, which only makes the segments smaller.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::Holder;
use ballpark_error::{Error, Result};
use ballpark_plan::Rewrite;
use ballpark_storage::{Layout, Rows, Segment, SegmentInfo, build_segments};
use ballpark_transport::{Request, Router};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::spool::SpooledRows;
use crate::copies::{Remove, blocking, with};
use crate::pool::give_way;
use crate::{Located, WorkerNode};

/// Or a third of the node's memory, if that is less.
pub(super) const MOST_BUDGET_MIB: u32 = 2048;
/// Each holds a copy of one band of the rows.
const MOST_THREADS: usize = 4;
const OPENS_AT_ONCE: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Build {
    pub source: Source,
    pub schema: SchemaRef,
    pub layout: Layout,
    /// The table's other segments that may share keys with these rows. They tell which keys are hot.
    pub earlier: Vec<Located>,
    /// As for [`Keep`](crate::copies::Keep).
    pub is_optional: bool,
    /// What becomes of the source's rows, which have its columns.
    pub rewrite: Option<Rewrite>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Source {
    Spool(SpooledRows),
    /// The rows of these segments that lie in the partition being built.
    Segments {
        segments: Vec<Located>,
        rows: u64,
    },
}

/// The rows, half as much again for the bands being encoded and the finished files, and what sorting takes.
pub(super) fn memory_mib(rows: u64, decoded_bytes: u64) -> u64 {
    (decoded_bytes >> 20) * 3 / 2 + ((rows * 32) >> 20)
}

impl Build {
    fn memory_mib(&self) -> u64 {
        let (rows, decoded_bytes) = match &self.source {
            Source::Spool(spooled) => (spooled.rows(), spooled.decoded_bytes()),
            Source::Segments { rows, .. } => {
                (*rows, rows.saturating_mul(16 * self.schema.fields().len() as u64))
            }
        };
        memory_mib(rows, decoded_bytes)
    }

    fn parts(&self, budget_mib: u32) -> Vec<Self> {
        let parts = self.memory_mib().min(MOST_BUDGET_MIB.into()).div_ceil(budget_mib.into()).max(1) as usize;
        let sources: Vec<_> = match &self.source {
            Source::Spool(spooled) => spooled.parts(parts).map(Source::Spool).collect(),
            Source::Segments { segments, rows } => {
                // They come in order of size, so they are dealt.
                let parts = parts.min(segments.len());
                let dealt = |first| segments.iter().skip(first).step_by(parts).cloned().collect();
                (0..parts)
                    .map(|first| Source::Segments { segments: dealt(first), rows: rows / parts as u64 })
                    .collect()
            }
        };
        sources.into_iter().map(|source| Self { source, ..self.clone() }).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Built {
    pub segments: Vec<SegmentInfo>,
    pub holder: Holder,
}

impl Request for Build {
    const METHOD: &'static str = "build";
    type Reply = Built;
}

pub(crate) struct Builds {
    budget: Arc<Semaphore>,
    budget_mib: u32,
    /// What even the smallest build is charged, so that no more run at once than there are threads.
    least_mib: u32,
}

impl Builds {
    pub fn new(threads: usize) -> Self {
        let budget_mib = ((ballpark_memory::total() / 3) >> 20).clamp(64, MOST_BUDGET_MIB as usize) as u32;
        let least_mib = budget_mib / threads.clamp(1, 64) as u32;
        Self { budget: Arc::new(Semaphore::new(budget_mib as usize)), budget_mib, least_mib }
    }
}

pub(crate) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let router = super::leases::routes(super::import::routes(router, node), &node.spooler);
    router.call(with(node, |node, order: Build| async move { node.build(order).await }))
}

impl WorkerNode {
    async fn build(self: &Arc<Self>, order: Build) -> Result<Built> {
        let mut segments: Vec<SegmentInfo> = Vec::new();
        for mut part in order.parts(self.builds.budget_mib) {
            part.earlier.extend(segments.iter().map(|info| Located { id: info.id, holders: Vec::new() }));
            if let Err(error) = self.build_part(part, &mut segments).await {
                let segments = segments.iter().map(|info| info.id).collect();
                self.remove(Remove { segments, unless_kept_since: None }).await?;
                return Err(error);
            }
        }
        Ok(Built { segments, holder: self.holder() })
    }

    /// Adds to `segments` all that it may have written, even if it fails.
    async fn build_part(self: &Arc<Self>, order: Build, segments: &mut Vec<SegmentInfo>) -> Result<()> {
        let charge =
            order.memory_mib().clamp(self.builds.least_mib.into(), self.builds.budget_mib.into()) as u32;
        let memory = self.builds.budget.clone().acquire_many_owned(charge).await;
        let threads = MOST_THREADS.min((charge / self.builds.least_mib) as usize);

        let Build { source, schema, layout, earlier, is_optional, rewrite } = order;
        let earlier = self.reachable(earlier).await;
        let rows = match source {
            Source::Spool(rows) => rows.read(&self.peers).await?,
            Source::Segments { segments, .. } => {
                let stored = rewrite.as_ref().map_or(&schema, |rewrite| &rewrite.schema);
                self.read_segments(segments, stored.clone(), layout).await?
            }
        };
        let suspects: Vec<_> = earlier.iter().map(|segment| segment.info().id).collect();
        // The thread holds the charge, since it carries on if this request is dropped.
        let built = blocking(move || {
            let rows = match rewrite {
                Some(rewrite) => {
                    rows.into_iter().map(|rows| rewrite.apply(&rows, &schema)).flatten_ok().try_collect()?
                }
                None => rows,
            };
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
            let pool = if is_optional { pool.start_handler(|_| give_way()) } else { pool };
            let pool = pool.build().map_err(Error::bug)?;
            Ok((pool.install(|| build_segments(&rows, layout, &earlier))?, memory))
        })
        .await;
        if built.as_ref().is_err_and(|error| error.code == "corrupt") {
            self.distrust(&suspects).await;
        }
        let (files, _memory) = built?;

        segments.extend(files.iter().map(|(info, _)| info.clone()));
        let writes = stream::iter(files).map(|(info, bytes)| self.keep_new(info.id, bytes, is_optional));
        writes.buffer_unordered(OPENS_AT_ONCE).try_collect().await
    }

    /// New rows are not refused for want of old ones. At worst a key's heat is noticed by a later build.
    async fn reachable(self: &Arc<Self>, segments: Vec<Located>) -> Vec<Arc<Segment>> {
        let opened = stream::iter(segments).map(|located| async move {
            let segment = self.segment(&located).await;
            segment.inspect_err(|error| tracing::warn!(%error, "building without an earlier segment")).ok()
        });
        opened.buffer_unordered(OPENS_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    async fn read_segments(
        self: &Arc<Self>,
        segments: Vec<Located>,
        schema: SchemaRef,
        layout: Layout,
    ) -> Result<Vec<RecordBatch>> {
        let ids: Vec<_> = segments.iter().map(|located| located.id).collect();
        let segments = self.segments(segments.iter().map(|it| (it.id, &it.holders[..])).collect()).await?;
        let columns: Vec<_> = (0..schema.fields().len()).collect();
        let read = move |segment: &Arc<Segment>| {
            let mut rows = Rows::new();
            rows.push(segment, segment.rows_at(layout.positions())?);
            rows.batch(&schema, &columns)
        };
        let batches = blocking(move || segments.iter().map(read).collect()).await;
        if batches.as_ref().is_err_and(|error: &Error| error.code == "corrupt") {
            self.distrust(&ids).await;
        }
        batches
    }
}

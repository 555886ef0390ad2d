//! Joining a table's rows to their partners where they lie, by a [`lookup`](super::lookup) for each join.
//!
//! Each worker takes some of the segments that it holds, a block at a time, and spools the projection's rows. It needs
//! memory for a few blocks, and no partner's row is read unless it is wanted.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::{Definition, LocatedSegment, ProjectionDefinition, Snapshot, Stored, Table, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_execute::seek::Partners;
use ballpark_node::with;
use ballpark_replication::copies::Fleet;
use ballpark_replication::ingest::{Destination, Shares};
use ballpark_scheduler::pool::Priority;
use ballpark_storage::{Rows, Segment};
use ballpark_transport::{Request, Router};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::lookup::{Lookup, all_valid};
use crate::{LayoutStore, Layouts};

/// A block calls every holder of a partner, so it should be large. This is for a worker with `AMPLE_BYTES` for each thread.
const BLOCK_ROWS: usize = 2 << 20;
const AMPLE_BYTES: usize = 3 << 30;
/// What a row is taken to need besides its long texts.
const ROW_BYTES: usize = 256;
/// So few rows are a load that somebody waits for.
const URGENT_ROWS: u64 = 256 << 10;
/// For each worker. A slow one then does less than its share, and one that fails loses little.
const ORDERS_EACH: u64 = 4;
const ORDERS_AT_ONCE: usize = 2;
const ATTEMPTS: usize = 3;

/// A projection's joins, with columns by number. A column is a source, and its place among what that source gives.
#[derive(Serialize, Deserialize)]
pub(super) struct Joins {
    schema: SchemaRef,
    /// What is read of the table.
    own: Vec<usize>,
    /// Each with its keys.
    lookups: Vec<(Lookup, Vec<(usize, usize)>)>,
    columns: Vec<(usize, usize)>,
    row_bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct JoinSegments {
    joins: Arc<Joins>,
    segments: Vec<LocatedSegment>,
    destination: Destination,
    priority: Priority,
}

impl Request for JoinSegments {
    const METHOD: &'static str = "join_segments";
    type Reply = Shares;
}

impl Joins {
    /// `None` unless every partner can be looked up.
    pub fn new(definition: &ProjectionDefinition, sources: &[&Table], snapshot: &Snapshot) -> Option<Self> {
        let index = |source: usize, name: &str| sources[source].schema.index_of(name).ok();
        let mut given = vec![Vec::new(); sources.len()];
        let mut place = |source: usize, name: &str| {
            let (column, given) = (index(source, name)?, &mut given[source]);
            given.extend(Some(column).filter(|column| !given.contains(column)));
            Some((source, given.iter().position(|&it| it == column)?))
        };
        let columns = definition.columns.iter().map(|(source, name)| place(*source, name));
        let columns = columns.collect::<Option<_>>()?;
        let outer = definition
            .joins
            .iter()
            .map(|join| join.keys.iter().map(|key| place(join.parent, &key.0)).collect());
        let outer: Vec<Vec<_>> = outer.collect::<Option<_>>()?;

        let mut lookups = Vec::new();
        for ((source, join), outer) in (1..).zip(&definition.joins).zip(outer) {
            let type_of =
                |&(of, at): &(usize, usize)| sources[of].schema.field(given[of][at]).data_type().clone();
            let inner = join.keys.iter().map(|key| index(source, &key.1)).collect::<Option<_>>()?;
            let types = outer.iter().map(type_of).collect_vec();
            lookups.push((
                Lookup::new(sources[source], (inner, &types), given[source].clone(), snapshot)?,
                outer,
            ));
        }
        let longest_text = |table: &Table, column: usize| {
            table
                .segments
                .iter()
                .map(|it| it.info.columns.of(column).longest_text as usize)
                .max()
                .unwrap_or(0)
        };
        let texts = sources.iter().zip(&given).flat_map(|(&table, columns)| {
            let is_text = |&&at: &&usize| *table.schema.field(at).data_type() == DataType::Utf8View;
            columns.iter().filter(is_text).map(|&at| longest_text(table, at)).collect_vec()
        });
        let row_bytes = ROW_BYTES + texts.sum::<usize>();
        Some(Self {
            schema: sources[0].schema.clone(),
            own: given.swap_remove(0),
            lookups,
            columns,
            row_bytes,
        })
    }

    /// The projection's stored columns, from those that each source gave, and which rows found a partner in each join.
    fn rows(
        &self,
        given: &[Vec<ArrayRef>],
        found: Vec<BooleanBuffer>,
        table: &Definition,
    ) -> Result<RecordBatch> {
        let pick =
            |columns: &[(usize, usize)]| columns.iter().map(|&(of, at)| given[of][at].clone()).collect_vec();
        let (mut columns, keys) =
            (pick(&self.columns), self.lookups.iter().map(|(_, keys)| pick(keys)).collect_vec());
        let waits = keys.iter().zip(&found).map(|(keys, found)| &all_valid(keys) & &!found);
        if let Some(waits) = waits.reduce(|some, others| &some | &others) {
            for found in found {
                columns.push(cast(&BooleanArray::new(found, None), &DataType::Int8)?);
            }
            let is_settled = BooleanArray::new(!&waits, None);
            for key in keys.iter().flatten() {
                columns.push(nullif(key, &is_settled)?);
            }
        }
        Ok(RecordBatch::try_new(table.schema.clone(), columns)?)
    }
}

impl Layouts {
    /// Has each segment joined by whichever of its holders is free first. One that fails leaves its own to the others.
    pub(super) async fn join_segments(
        &self,
        (joins, segments): (Joins, &[Arc<Stored>]),
        snapshot: &Snapshot,
        destination: &Destination,
    ) -> Result<Shares> {
        let held = (0..).zip(segments).flat_map(|(at, it)| it.holders.iter().map(move |name| (name, at)));
        let held: HashMap<&String, Vec<usize>> = held.into_group_map();
        let rows: u64 = segments.iter().map(|stored| stored.live_rows()).sum();
        let priority = if rows <= URGENT_ROWS { Priority::FIRST } else { Priority::Background };
        let enough = (rows / (ORDERS_EACH * held.len().max(1) as u64)).max(URGENT_ROWS);
        let (joins, is_taken) = (Arc::new(joins), Mutex::new(vec![false; segments.len()]));
        let take = |own: &[usize]| {
            let (mut is_taken, mut taken, mut rows) = (is_taken.lock(), Vec::new(), 0);
            for &at in own {
                if rows < enough && !std::mem::replace(&mut is_taken[at], true) {
                    taken.push(at);
                    rows += segments[at].live_rows();
                }
            }
            Some(taken).filter(|taken| !taken.is_empty())
        };

        let (shares, failed) = (Mutex::new(Shares::new()), Mutex::new(HashSet::new()));
        let failure = Mutex::new(Error::transient(Code::Unreachable, "no holder of a segment answers"));
        let work = async |worker: &Worker| {
            while let Some(taken) = take(&held[&worker.name]) {
                let located = taken.iter().map(|&at| LocatedSegment::of(&segments[at], snapshot)).collect();
                let (joins, destination) = (joins.clone(), destination.clone());
                match self
                    .call(worker, &JoinSegments { joins, segments: located, destination, priority })
                    .await
                {
                    Ok(more) => shares.lock().extend(more),
                    Err(error) if error.is_transient() => {
                        taken.into_iter().for_each(|at| is_taken.lock()[at] = false);
                        failed.lock().insert(worker.name.clone());
                        *failure.lock() = error;
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        for _ in 0..ATTEMPTS {
            let holders = held.keys().filter_map(|&name| snapshot.workers.get(name));
            let holders = holders.filter(|worker| !self.is_silent(worker));
            // One that has failed may be cut off from the partners, and is given only what the others leave.
            let (last, first): (Vec<_>, _) = holders.partition(|worker| failed.lock().contains(&worker.name));
            for holders in [first, last] {
                try_join_all(holders.repeat(ORDERS_AT_ONCE).into_iter().map(&work).collect_vec()).await?;
            }
            if !is_taken.lock().contains(&false) {
                return Ok(shares.into_inner());
            }
        }
        Err(failure.into_inner())
    }
}

pub fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    router.call(with(node, |node, order: JoinSegments| async move {
        node.disk.unless_stuck(node.join_segments(order)).await
    }))
}

impl LayoutStore {
    async fn join_segments(self: &Arc<Self>, order: JoinSegments) -> Result<Shares> {
        let (JoinSegments { joins, segments, destination, priority }, pool) = (order, &self.pool);
        let ids = segments.iter().map(|located| located.id()).collect_vec();
        let segments = self.segments(segments.iter().map(Into::into).collect()).await?;
        let bytes = BLOCK_ROWS * ROW_BYTES / AMPLE_BYTES.div_ceil(ballpark_memory::total() / pool.threads());
        let (spool, destination) = (Arc::new(self.spooler.create_aside().await?), Arc::new(destination));

        let join = |block: Rows| {
            let (joins, spool, destination) = (joins.clone(), spool.clone(), destination.clone());
            async move {
                let reader = joins.clone();
                let own = pool.run(priority, move || block.batch(&reader.schema, &reader.own)).await?;
                let (mut given, mut found) = (vec![own.columns().to_vec()], Vec::new());
                for (lookup, keys) in &joins.lookups {
                    let keys = keys.iter().map(|&(source, at)| given[source][at].clone()).collect();
                    let Partners { is_found, columns, .. } = lookup.join(self, keys, priority).await?;
                    given.push(columns);
                    found.push(is_found);
                }
                let deal = move || destination.deal(&joins.rows(&given, found, &destination.table)?, &spool);
                pool.run(priority, deal).await
            }
        };
        // One block can wait for its partners while others compute.
        let blocks = stream::iter(blocks(&segments, (bytes / joins.row_bytes).max(1))).map(join);
        let joined: Result<()> =
            blocks.buffer_unordered((pool.threads() + 1).div_ceil(ORDERS_AT_ONCE)).try_collect().await;
        if joined.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
            self.distrust(&ids).await;
        }
        joined?;
        let spool = Arc::into_inner(spool).ok_or_else(|| Error::bug("a spool is still being written"))?;
        Ok(self.spooler.lend(spool, destination.lease))
    }
}

/// All the rows, in order, in blocks of at most so many.
fn blocks(segments: &[Arc<Segment>], most: usize) -> Vec<Rows> {
    let mut blocks: Vec<Rows> = Vec::new();
    for segment in segments {
        let (mut start, end) = (0, segment.info().stored_rows as u32);
        while start < end {
            if blocks.last().is_none_or(|block| block.len() == most) {
                blocks.push(Rows::new());
            }
            let block = blocks.last_mut().expect("there is one");
            let rows = start..end.min(start + (most - block.len()) as u32);
            start = rows.end;
            block.push(segment, rows);
        }
    }
    blocks.retain(|block| !block.is_empty());
    blocks
}

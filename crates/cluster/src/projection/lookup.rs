//! An index lookup in a table that is sharded by a key of the join: keys go to the holders of their partitions, and each
//! one's partner comes back.
//!
//! A shuffle would send all the rows of a frequent key to one worker. Here each asker seeks a key once, however many of
//! its rows have it, so skew only makes the join cheaper. A holder keeps nothing between requests, so any other will do.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{cast, concat, take, take_arrays};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::row::{RowConverter, SortField};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_scheduler::pool::Priority;
use ballpark_storage::{
    PartitionId, Position, Rows, Segment, SegmentId, positions, positions_agree, stored_integers,
};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::copies::with;
use crate::load::{from_ipc, own_strings, to_ipc};
use crate::{Located, WorkerNode};

/// Together, how long a lookup waits for some holder of a partition to answer.
const ATTEMPTS: usize = 40;
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(500);

/// A node that is waited for gets pulses, so hundreds of workers must not each wait for all the others.
const ASKED_AT_ONCE: usize = 32;

/// A key's lookup reads all the rows that share its shard key, so a table with more of those is better shuffled.
const MOST_KEY_ROWS: f64 = 64.0;

/// A table in which keys can be sought, and what is wanted of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Lookup {
    wanted: Wanted,
    lots: Vec<Lot>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Wanted {
    schema: SchemaRef,
    /// No two rows have the same values in these columns.
    keys: Vec<usize>,
    /// Which of the `keys` is the shard key.
    shard_key: usize,
    columns: Vec<usize>,
}

/// Segments of one partition that have the same holders.
#[derive(Clone, Serialize, Deserialize)]
struct Lot {
    partition: Option<PartitionId>,
    holders: Vec<String>,
    segments: Vec<SegmentId>,
}

#[derive(Serialize, Deserialize)]
struct Seek {
    wanted: Wanted,
    lots: Vec<Lot>,
    /// In order of position.
    keys: Bytes,
    priority: Priority,
}

#[derive(Serialize, Deserialize)]
struct Found {
    /// For each of the rows, which of the keys it has.
    keys: Vec<u32>,
    rows: Bytes,
}

impl Request for Seek {
    const METHOD: &'static str = "seek";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Found;
}

/// Each row's partner. The columns are NULL where there is none.
pub(super) struct Partners {
    pub is_found: BooleanBuffer,
    pub columns: Vec<ArrayRef>,
}

/// Some rows' keys, each about once, in order of position.
struct Sought {
    keys: Vec<ArrayRef>,
    positions: Vec<Position>,
    /// Where each row's key is among them, unless it has a NULL.
    places: Vec<Option<u32>>,
}

impl Lookup {
    /// `None` unless the table is sharded by one of the `keys`, and each compares as stored with its `outer` one.
    pub fn new(
        table: &Table,
        (keys, outer): (Vec<usize>, &[DataType]),
        columns: Vec<usize>,
        snapshot: &Snapshot,
    ) -> Option<Self> {
        let shard_key = keys.iter().position(|&key| Some(key) == table.shard_key)?;
        let values = table.distinct[keys[shard_key]].count();
        (table.rows() as f64 <= MOST_KEY_ROWS * values).then_some(())?;
        let agrees = |(&key, outer)| positions_agree(table.schema.field(key).data_type(), outer);
        keys.iter().zip(outer).all(agrees).then_some(())?;
        let lots = table.segments.iter().into_group_map_by(|it| (it.info.partition, it.holders.clone()));
        let lots = lots.into_iter().map(|((partition, _), segments)| Lot {
            partition,
            holders: Located::of(segments[0], snapshot).holders,
            segments: segments.iter().map(|stored| stored.info.id).collect(),
        });
        let wanted = Wanted { schema: table.schema.clone(), keys, shard_key, columns };
        Some(Self { wanted, lots: lots.collect() })
    }

    pub async fn join(
        &self,
        node: &Arc<WorkerNode>,
        keys: Vec<ArrayRef>,
        priority: Priority,
    ) -> Result<Partners> {
        let (wanted, pool) = (self.wanted.clone(), &node.tasks.pool);
        let sought = pool.run(priority, move || Sought::new(&keys, &wanted)).await?;
        let replies = self.ask_holders(node, &sought, priority).await?;
        let wanted = self.wanted.clone();
        pool.run(priority, move || sought.partners(replies, &wanted)).await
    }

    /// Each reply comes with the places of the keys that were sent for it.
    async fn ask_holders(
        &self,
        node: &Arc<WorkerNode>,
        sought: &Sought,
        priority: Priority,
    ) -> Result<Vec<(UInt32Array, Found)>> {
        let places = |partition| among(&sought.positions, partition);
        let mut due = self.lots.iter().filter(|lot| !places(lot.partition).is_empty()).collect_vec();
        let (mut replies, mut failed, turn) = (Vec::new(), HashSet::new(), rand::random::<u16>() as usize);
        let mut cause = Error::transient("unreachable", "no holder of a part of a lookup answers");
        for _ in 0..ATTEMPTS {
            // A small load's segments are fetched, since every key would have to go to their few holders.
            let holder_of = |lot: &Lot| {
                let is_well = |holder: &&String| !failed.contains(*holder) && !node.peers.is_silent(holder);
                let well = lot.holders.iter().filter(is_well).collect_vec();
                let chosen = well.get(turn % well.len().max(1)).map(|holder| holder.to_string());
                if lot.partition.is_some() { chosen } else { Some(node.address.clone()) }
            };
            let mut shares = due.drain(..).into_group_map_by(|lot| (holder_of(lot), lot.partition.is_some()));
            due.extend(shares.remove(&(None, true)).unwrap_or_default());
            let ask = async |holder: &str, lots: &[&Lot]| {
                // While partitions are being split, one may lie within another.
                let spans = lots.iter().map(|lot| places(lot.partition)).sorted_by_key(|span| span.start);
                let spans =
                    spans.coalesce(
                        |a, b| if b.start < a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) },
                    );
                let sent = UInt32Array::from_iter_values(spans.flatten().map(|at| at as u32));
                let keys = to_ipc(&batch_of(take_arrays(&sought.keys, &sent, None)?)?, None)?.into();
                let lots = lots.iter().map(|&lot| lot.clone()).collect();
                let seek = Seek { wanted: self.wanted.clone(), lots, keys, priority };
                Ok::<_, Error>((sent, node.peers.run(holder, &seek).await?))
            };
            let shares = shares.into_iter().filter_map(|((to, _), lots)| Some((to?, lots))).collect_vec();
            let asking = (0..).zip(&shares).map(|(at, (to, lots))| ask(to, lots).map(move |it| (at, it)));
            let asking = stream::iter(asking.collect_vec()).buffer_unordered(ASKED_AT_ONCE);
            let outcomes: Vec<(usize, _)> = asking.collect().await;
            if shares.is_empty() && !due.is_empty() {
                failed.clear();
                tokio::time::sleep(BETWEEN_ATTEMPTS).await;
            }
            for (at, outcome) in outcomes {
                let (holder, lots) = &shares[at];
                match outcome {
                    Ok(reply) => replies.push(reply),
                    Err(error) if error.is_transient() => {
                        failed.insert(holder.clone());
                        due.extend(lots);
                        cause = error;
                    }
                    Err(error) => return Err(error),
                }
            }
            if due.is_empty() {
                return Ok(replies);
            }
        }
        Err(cause)
    }
}

impl Sought {
    fn new(outer: &[ArrayRef], wanted: &Wanted) -> Result<Self> {
        // A value that does not fit the table's type becomes NULL, and has no partner.
        let types = wanted.keys.iter().map(|&key| wanted.schema.field(key).data_type());
        let keys: Vec<_> = outer.iter().zip(types).map(|(key, to)| cast(key, to)).try_collect()?;
        let (rows, valid) = (keys[0].len(), all_valid(&keys));
        let all = positions(Some(&keys[wanted.shard_key]), rows, 0);
        let mut order = valid.set_indices().map(|row| u64::from(all[row]) << 32 | row as u64).collect_vec();
        order.sort_unstable();

        // Keys that share a position may lie between each other, and are then sought more than once.
        let sorted =
            take_arrays(&keys, &UInt32Array::from_iter_values(order.iter().map(|&it| it as u32)), None)?;
        let pairs = order.len().saturating_sub(1);
        let mut changes = BooleanBuffer::new_unset(pairs);
        for key in sorted.iter().filter(|_| pairs > 0) {
            changes = &changes | distinct(&key.slice(1, pairs), &key.slice(0, pairs))?.values();
        }
        let (mut firsts, mut places) = (Vec::new(), vec![None; rows]);
        for (at, &entry) in order.iter().enumerate() {
            if at == 0 || changes.value(at - 1) {
                firsts.push(at as u32);
            }
            places[entry as u32 as usize] = Some(firsts.len() as u32 - 1);
        }
        let positions = firsts.iter().map(|&at| (order[at as usize] >> 32) as Position).collect();
        Ok(Self { keys: take_arrays(&sorted, &UInt32Array::from(firsts), None)?, positions, places })
    }

    fn partners(self, replies: Vec<(UInt32Array, Found)>, wanted: &Wanted) -> Result<Partners> {
        let (mut rows_of_keys, mut batches) = (vec![None; self.positions.len()], Vec::new());
        let found =
            replies.iter().flat_map(|(sent, found)| found.keys.iter().map(|&at| sent.value(at as usize)));
        (0_u32..).zip(found).for_each(|(row, key)| rows_of_keys[key as usize] = Some(row));
        for (_, found) in replies.iter().filter(|_| !wanted.columns.is_empty()) {
            batches.extend(from_ipc(&found.rows)?);
        }
        let rows: UInt32Array = self.places.iter().map(|&place| rows_of_keys[place? as usize]).collect();
        let column = |(at, &column): (usize, &usize)| {
            if rows.null_count() == rows.len() {
                return Ok(new_null_array(wanted.schema.field(column).data_type(), rows.len()));
            }
            let parts = batches.iter().map(|batch| batch.column(at).as_ref()).collect_vec();
            take(&concat(&parts)?, &rows, None)
        };
        let columns = wanted.columns.iter().enumerate().map(column).try_collect()?;
        Ok(Partners { is_found: all_valid(&[Arc::new(rows)]), columns })
    }
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let answer = with(node, |node, Seek { wanted, lots, keys, priority }| async move {
        let located = lots.iter().flat_map(|lot| lot.segments.iter().map(|&id| (id, &lot.holders[..])));
        let segments = node.segments(located.collect()).await?;
        let ids = segments.iter().map(|segment| segment.info().id).collect_vec();
        let found = node.tasks.probes().run(priority, move || seek(&segments, &keys, &wanted)).await;
        if found.as_ref().is_err_and(|error| error.code == "corrupt") {
            node.distrust(&ids).await;
        }
        found
    });
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |seek, _| answer(seek))
}

fn seek(segments: &[Arc<Segment>], keys: &[u8], wanted: &Wanted) -> Result<Found> {
    let keys = from_ipc(keys)?.pop().ok_or_else(|| Error::bug("no keys were sent"))?;
    let (shard_key, stored_key) = (keys.column(wanted.shard_key), wanted.keys[wanted.shard_key]);
    let (all, values) = (positions(Some(shard_key), keys.num_rows(), 0), stored_integers(shard_key));
    let mut rows = Rows::new();
    for segment in segments {
        let bounds = values.as_ref().zip(segment.info().columns[stored_key].range);
        let may_have =
            |&at: &usize| bounds.is_none_or(|(values, (low, high))| (low..=high).contains(&values[at]));
        let here = among(&all, segment.info().partition).filter(may_have).map(|at| all[at]).dedup();
        let found = segment.rows_of_each(&here.collect_vec())?;
        let ranges = found.into_iter().flatten().map(|row| (row..row + 1, 0)).collect_vec();
        if !ranges.is_empty() {
            rows.push_labelled(segment, &ranges);
        }
    }

    // Many keys share a position by chance, and any number do if the shard key is only a part of them.
    let types = keys.columns().iter().map(|key| SortField::new(key.data_type().clone()));
    let converter = RowConverter::new(types.collect())?;
    let stored = converter.convert_columns(rows.batch(&wanted.schema, &wanted.keys)?.columns())?;
    let stored: HashMap<_, u32> = stored.iter().zip(0..).collect();
    let sought = converter.convert_columns(keys.columns())?;
    let (matches, keys): (Vec<u32>, Vec<u32>) =
        sought.iter().zip(0..).filter_map(|(key, at)| Some((*stored.get(&key)?, at))).unzip();
    if wanted.columns.is_empty() {
        return Ok(Found { keys, rows: Bytes::new() });
    }
    let columns = rows.batch(&wanted.schema, &wanted.columns)?;
    let columns = take_arrays(columns.columns(), &UInt32Array::from(matches), None)?;
    Ok(Found { keys, rows: to_ipc(&batch_of(columns)?, None)?.into() })
}

/// Which of these ascending positions lie in the partition.
fn among(positions: &[Position], partition: Option<PartitionId>) -> Range<usize> {
    let within = partition.map_or(0..=Position::MAX, PartitionId::positions);
    positions.partition_point(|it| it < within.start())..positions.partition_point(|it| it <= within.end())
}

/// The rows that have no NULL in any of these columns, of which there is at least one.
pub(super) fn all_valid(columns: &[ArrayRef]) -> BooleanBuffer {
    let nulls = columns.iter().fold(None, |all, column| NullBuffer::union(all.as_ref(), column.nulls()));
    nulls.map_or_else(|| BooleanBuffer::new_set(columns[0].len()), NullBuffer::into_inner)
}

fn batch_of(columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", own_strings(column))))?)
}

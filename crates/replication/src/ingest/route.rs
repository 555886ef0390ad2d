//! Sorting a stream of rows into partitions, on many cores.
//!
//! Batches come in any size, so they are first gathered, or cut, into *blocks* large enough that each
//! partition's share is worth writing. A small load ends within its first block. Cutting it up would leave
//! crumbs, so it stays whole and becomes one unpartitioned segment.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use ballpark_catalog::Definition;
use ballpark_error::{Error, Result};
use ballpark_memory::rows_within;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{
    AS_MARKED, LogicalType, PartitionId, conform, mapped, pack_shares, partition_of, positions,
};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::digest::digest;
use super::spool::Spool;
use super::turns::Turn;
use crate::Replication;

const BLOCK_BYTES: usize = 64 << 20;
/// What an array costs besides its values, so that a flood of tiny batches fills a block too.
const ARRAY_OVERHEAD_BYTES: usize = 256;

/// A load passes on a turn that is wanted once it has waited so long for rows during that turn.
const PATIENCE: Duration = Duration::from_secs(1);
/// It keeps up to so much of the block meanwhile, so that a small load stays whole.
const KEPT_BYTES: usize = 1 << 20;

const SMALL_LOAD_ROWS: u64 = 256 << 10;

fn block_rows(partitions: u32) -> u64 {
    (4096 * u64::from(partitions)).max(SMALL_LOAD_ROWS)
}

/// The most rows that stay unpartitioned. One worker samples them all, so a table of events should have few. Every
/// worker fetches a table that is looked up, and the fewer its files the better. Those seldom have a time column.
pub(crate) fn small_load_rows(time_column: Option<usize>, partitions: u32) -> u64 {
    if time_column.is_some() { SMALL_LOAD_ROWS } else { block_rows(partitions) }
}

#[derive(Default)]
pub struct Block {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
    is_whole_load: bool,
}

impl Block {
    pub fn into_rows(self, table: &Definition) -> Result<RecordBatch> {
        let batches = self.batches.into_iter().map(|batch| conform(&batch, &table.schema));
        Ok(concat_batches(&table.schema, &batches.collect::<Result<Vec<_>>>()?)?)
    }

    /// Other rows of its load are being read elsewhere.
    pub fn of_many(self) -> Self {
        Self { is_whole_load: false, ..self }
    }
}

impl Replication {
    /// Routes every row into a spool, and hands on each spool when it is full or the rows end. Returns their digest.
    pub async fn route(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        partitions: u32,
        full: mpsc::Sender<Spool>,
        turn: Option<&mut Turn<'_>>,
    ) -> Result<u128> {
        let (table, mut digest) = (Arc::new(table.clone()), 0);
        let mut blocks = pin!(blocks(batches, partitions, turn).peekable());
        loop {
            // Waiting for room first means that at most two spools exist: one filling, one being built.
            let room = full.reserve().await.map_err(Error::bug)?;
            if blocks.as_mut().peek().await.is_none() {
                return Ok(digest);
            }
            let spool = Arc::new(self.spooler.create_aside().await?);
            let mut routing = JoinSet::new();
            while !spool.is_full()?
                && let Some(block) = blocks.next().await
            {
                let core = self.cores.clone().acquire_owned().await;
                let (block, spool, table) = (block?, spool.clone(), table.clone());
                routing.spawn_blocking(move || {
                    let _core = core;
                    split(block, &table, partitions, &spool)
                });
                while let Some(routed) = routing.try_join_next() {
                    digest += routed.map_err(Error::bug)??;
                }
            }
            while let Some(routed) = routing.join_next().await {
                digest += routed.map_err(Error::bug)??;
            }
            room.send(
                Arc::into_inner(spool).ok_or_else(|| Error::bug("a full spool is still being written"))?,
            );
        }
    }

    /// For a load that needs all its rows in memory, and in their order. They are on the disk while it does without its turn.
    /// `require_room` is asked of their bytes so far.
    pub async fn gather(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        turn: &mut Turn<'_>,
        require_room: fn(usize) -> Result<()>,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let (mut blocks, mut spool, mut bytes) = (pin!(blocks(batches, 1, Some(turn))), None, 0);
        while let Some(block) = blocks.next().await.transpose()? {
            if block.is_whole_load {
                return Ok(stream::iter(block.batches).map(Ok).boxed());
            }
            bytes += block.batches.iter().map(bytes_of).sum::<usize>();
            require_room(bytes)?;
            let spool = match &spool {
                Some(spool) => Arc::clone(spool),
                None => spool.insert(Arc::new(self.spooler.create_aside().await?)).clone(),
            };
            let append = move |batch: &RecordBatch| {
                let own = batch.columns().iter().cloned().map(own_strings).collect();
                spool.append_as_it_is(&RecordBatch::try_new(batch.schema(), own)?)
            };
            self.disk.unless_stuck(blocking(move || block.batches.iter().try_for_each(append))).await?;
        }
        let read = blocking(move || spool.map_or(Ok(Vec::new()), |spool| spool.read_back()));
        Ok(stream::iter(self.disk.unless_stuck(read).await?).map(Ok).boxed())
    }

    /// Of rows that are not to be stored.
    pub async fn digest(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        turn: &mut Turn<'_>,
    ) -> Result<u128> {
        let (mut blocks, mut digest) = (pin!(blocks(batches, 1, Some(turn))), 0);
        while let Some(block) = blocks.next().await {
            let (_core, table) = (self.cores.acquire().await, table.clone());
            digest += blocking(move || digest_of(block?, &table)).await?;
        }
        Ok(digest)
    }
}

pub fn blocks(
    mut batches: BoxStream<'_, Result<RecordBatch>>,
    partitions: u32,
    mut turn: Option<&mut Turn<'_>>,
) -> impl Stream<Item = Result<Block>> {
    let most_rows = block_rows(partitions) as usize;
    async_stream::try_stream! {
        let mut block = Block { is_whole_load: true, ..Block::default() };
        let mut waited = Duration::ZERO;
        loop {
            let batch = if let Some(turn) = &mut turn {
                if waited >= PATIENCE && turn.is_wanted() {
                    if block.bytes > KEPT_BYTES {
                        yield Block { is_whole_load: false, ..mem::take(&mut block) };
                    }
                    turn.pass_on().await;
                    waited = Duration::ZERO;
                }
                let (began, batch) = (Instant::now(), timeout(PATIENCE, batches.next()).await);
                waited += began.elapsed();
                let Ok(batch) = batch else { continue };
                batch
            } else {
                batches.next().await
            };
            let batch = batch.transpose()?;
            let Some(batch) = batch else { break };
            let mut taken = 0;
            while taken < batch.num_rows() {
                if block.rows >= most_rows || block.bytes >= BLOCK_BYTES {
                    yield Block { is_whole_load: false, ..mem::take(&mut block) };
                }
                let rest = batch.slice(taken, (most_rows - block.rows).min(batch.num_rows() - taken));
                let (rows, bytes) = rows_within(rest.columns(), BLOCK_BYTES - block.bytes);
                block.batches.push(rest.slice(0, rows));
                block.rows += rows;
                block.bytes += bytes + ARRAY_OVERHEAD_BYTES * batch.num_columns();
                // The next row did not fit.
                if rows < rest.num_rows() {
                    block.bytes = BLOCK_BYTES;
                }
                taken += rows;
            }
        }
        if block.rows > 0 {
            yield block;
        }
    }
}

/// Counts what the rows use. Arrow's own measure counts a buffer again for each column that shares it.
fn bytes_of(batch: &RecordBatch) -> usize {
    rows_within(batch.columns(), usize::MAX).1 + ARRAY_OVERHEAD_BYTES * batch.num_columns()
}

pub fn digest_of(block: Block, table: &Definition) -> Result<u128> {
    block.batches.iter().map(|batch| digest(&conform(batch, &table.schema)?)).sum()
}

/// Adds the block's rows to the spool, and returns their digest.
pub fn split(block: Block, table: &Definition, partitions: u32, spool: &Spool) -> Result<u128> {
    let is_small = block.is_whole_load && block.rows as u64 <= small_load_rows(table.time_column, partitions);
    // A backup is restored whole, though an earlier release let any text into a JSON column.
    let is_restored = block.batches.iter().any(|batch| batch.schema_ref().metadata().contains_key(AS_MARKED));
    let rows = block.into_rows(table)?;
    if !is_restored {
        require_json_columns(&rows)?;
    }
    deal(&rows, table, Some(partitions).filter(|_| !is_small), spool)?;
    digest(&rows)
}

fn require_json_columns(rows: &RecordBatch) -> Result<()> {
    let columns = rows.schema_ref().fields().iter().zip(rows.columns());
    for (field, values) in columns.filter(|(field, _)| LogicalType::of(field) == Some(LogicalType::Json)) {
        let checked = values.as_string_view().iter().flatten().try_for_each(ballpark_sql::require_json);
        checked.map_err(|error| error.during(format_args!("column {:?}", field.name())))?;
    }
    Ok(())
}

/// Adds rows to the spool, by partition if there are to be any.
pub(super) fn deal(
    rows: &RecordBatch,
    table: &Definition,
    partitions: Option<u32>,
    spool: &Spool,
) -> Result<()> {
    let share_of = match partitions {
        Some(partitions) => {
            let key = table.shard_key.map(|column| rows.column(column));
            mapped(&positions(key, rows.num_rows(), rand::random()), |it| partition_of(it, partitions))
        }
        None => vec![0; rows.num_rows()],
    };
    let rows = RecordBatch::try_new(table.schema.clone(), rows.columns().to_vec())?;
    let shares = (0..).zip(pack_shares(&rows, &share_of, partitions.unwrap_or(1) as usize));
    for (number, share) in shares.filter(|(_, share)| share.rows > 0) {
        spool.append(partitions.map(|of| PartitionId::new(number, of)), &share)?;
    }
    Ok(())
}

/// A part of a string column still points at the text of the whole, all of which would be written.
pub fn own_strings(column: ArrayRef) -> ArrayRef {
    match column.as_string_view_opt() {
        Some(strings) if !strings.data_buffers().is_empty() => Arc::new(strings.gc()),
        _ => column,
    }
}

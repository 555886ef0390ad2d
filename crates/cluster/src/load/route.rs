//! Sorting a stream of rows into partitions, on many cores.
//!
//! Batches come in any size, so they are first gathered, or cut, into *blocks* large enough that each
//! partition's share is worth writing. A small load ends within its first block. Cutting it up would leave
//! crumbs, so it stays whole and becomes one unpartitioned segment.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take};
use ballpark_catalog::Definition;
use ballpark_error::{Error, Result};
use ballpark_memory::rows_within;
use ballpark_storage::{PartitionId, conform, partition_of, positions};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::digest::digest;
use super::spool::{Piece, Spool};
use super::turns::Turn;
use crate::Coordinator;
use crate::copies::blocking;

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

/// The most rows that stay unpartitioned. Every worker that reads any of them fetches them all, which is a
/// waste for a table of events, and just what is wanted for one that is looked up. Those seldom have a time column.
pub(crate) fn small_load_rows(time_column: Option<usize>, partitions: u32) -> u64 {
    if time_column.is_some() { SMALL_LOAD_ROWS } else { block_rows(partitions) }
}

#[derive(Default)]
pub(super) struct Block {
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

impl Coordinator {
    /// Routes every row into a spool, and hands on each spool when it is full or the rows end. Returns their digest.
    pub(super) async fn route(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        partitions: u32,
        full: mpsc::Sender<Spool>,
        turn: &mut Turn<'_>,
    ) -> Result<u128> {
        let (table, mut digest) = (Arc::new(table.clone()), 0);
        let mut blocks = pin!(blocks(batches, partitions, Some(turn)).peekable());
        loop {
            // Waiting for room first means that at most two spools exist: one filling, one being built.
            let room = full.reserve().await.map_err(Error::bug)?;
            if blocks.as_mut().peek().await.is_none() {
                return Ok(digest);
            }
            let spool = Arc::new(self.loads.spooler.create_aside().await?);
            let mut routing = JoinSet::new();
            while !spool.is_full()?
                && let Some(block) = blocks.next().await
            {
                let core = self.loads.cores.clone().acquire_owned().await;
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

    /// Of rows that are not to be stored.
    pub(super) async fn digest(
        &self,
        batches: BoxStream<'_, Result<RecordBatch>>,
        table: &Definition,
        turn: &mut Turn<'_>,
    ) -> Result<u128> {
        let (mut blocks, mut digest) = (pin!(blocks(batches, 1, Some(turn))), 0);
        while let Some(block) = blocks.next().await {
            let (_core, table) = (self.loads.cores.acquire().await, table.clone());
            digest += blocking(move || digest_of(block?, &table)).await?;
        }
        Ok(digest)
    }
}

pub(super) fn blocks(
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

pub(super) fn digest_of(block: Block, table: &Definition) -> Result<u128> {
    block.batches.iter().map(|batch| digest(&conform(batch, &table.schema)?)).sum()
}

/// Adds the block's rows to the spool, and returns their digest.
pub(super) fn split(block: Block, table: &Definition, partitions: u32, spool: &Spool) -> Result<u128> {
    let is_small = block.is_whole_load && block.rows as u64 <= small_load_rows(table.time_column, partitions);
    let rows = block.into_rows(table)?;
    deal(&rows, table, Some(partitions).filter(|_| !is_small), spool)?;
    digest(&rows)
}

/// Adds rows to the spool, by partition if there are to be any.
pub(super) fn deal(
    rows: &RecordBatch,
    table: &Definition,
    partitions: Option<u32>,
    spool: &Spool,
) -> Result<()> {
    let append = |partition, columns: Vec<ArrayRef>| {
        let batch =
            RecordBatch::try_new(table.schema.clone(), columns.into_iter().map(own_strings).collect())?;
        spool.append(&Piece::encode(partition, &batch, bytes_of(&batch))?)
    };
    let Some(partitions) = partitions else { return append(None, rows.columns().to_vec()) };

    let mut shares = vec![Vec::new(); partitions as usize];
    let key = table.shard_key.map(|column| rows.column(column));
    for (row, position) in positions(key, rows.num_rows(), rand::random()).into_iter().enumerate() {
        shares[partition_of(position, partitions) as usize].push(row as u32);
    }
    for (partition, share) in (0..).zip(shares).filter(|(_, share)| !share.is_empty()) {
        let share = UInt32Array::from(share);
        let columns = rows.columns().iter().map(|column| take(column, &share, None));
        append(Some(PartitionId::new(partition, partitions)), columns.collect::<Result<_, _>>()?)?;
    }
    Ok(())
}

/// A share of a string column still points at the text of the whole block, all of which would be written.
pub(crate) fn own_strings(column: ArrayRef) -> ArrayRef {
    match column.as_string_view_opt() {
        Some(strings) if !strings.data_buffers().is_empty() => Arc::new(strings.gc()),
        _ => column,
    }
}

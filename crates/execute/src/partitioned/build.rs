//! From a side's partitions to the indexes of its ranges, and what all workers must know of those.

use std::mem::take;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, UInt32Array};
use ballpark_error::{Error, Result};
use ballpark_finalize::Stop;
use ballpark_sql::Scalar;
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::routing::{route, within_range};
use super::{Found, Partners, Probe, Remote};
use crate::dictionary::{is_integer, key_hashes, key_integers};
use crate::fold::merge_pieces;
use crate::frame::{Frame, concatenate, key_of, take_all};
use crate::join::{Index, rows_by_id};
use crate::lineage::{count_columns, returned_columns};
use crate::perfect::{Format, PerfectTable};
use crate::sample::HeavyKeys;
use crate::shuffle::{KeyFilter, ShuffleBlock, fingerprint};
use crate::{Counts, Prepared, Program, Segments};

/// Every worker is told of a side's heavy keys, but of no more than this. Lighter ones then count as usual.
const MOST_HEAVY_KEYS: usize = 2 << 20;
/// A partition is split whenever there are so many rows for each range, while they are still in the processor's cache.
const PARCEL_ROWS: usize = 2048;
/// Rows are put in the order of their keys if those fill one in so many of the places that they span.
const SPARSEST: u64 = 8;

/// One range of a partitioned lookup, at its owner.
pub struct RangeIndex {
    table: Table,
    filter: OnceLock<KeyFilter>,
    /// A [`Synopsis`], as it travels.
    pub synopsis: Bytes,
}

enum Table {
    Perfect(PerfectTable),
    /// With the keys of each row, as the range knows them.
    Hashed(Box<Index>, Vec<ArrayRef>),
}

/// What a task must know of a range before it samples.
#[derive(Default, Serialize, Deserialize)]
struct Synopsis {
    rows: u64,
    most_rows_of_a_key: u32,
    /// As in [`HeavyKeys`].
    usual: f32,
    excess: Vec<(u64, f32)>,
    counts: Vec<Counts>,
    /// If it can answer with records.
    format: Option<Format>,
}

impl Program {
    /// One partition of a lookup's side, as a piece for each range.
    pub fn split(
        &self,
        lookup: usize,
        partition: u32,
        segments: &Segments,
        stop: Stop,
    ) -> Result<Vec<Bytes>> {
        let (of, partitions) = (&self.worker_plan().lookups[lookup], self.worker_plan().partitions);
        if of.is_of_outliers {
            return Ok(vec![self.gather(lookup, partitions, &[partition], segments, stop)?]);
        }
        let (ranges, types) = (of.ranges(partitions), of.rows.types(self.worker_plan()));
        let mut pieces = vec![Vec::new(); ranges as usize];
        let mut flush = |frames: Vec<Vec<ArrayRef>>, rows: usize| -> Result<()> {
            let columns = concatenate(&frames, &types)?;
            let keys: Vec<_> = of.keys.iter().map(|key| key_of(&columns, rows, key)).try_collect()?;
            let routed = pieces.iter_mut().zip(route(&keys, rows, ranges)?);
            for (piece, rows) in routed.filter(|(_, rows)| !rows.is_empty()) {
                piece.push(ShuffleBlock::of(
                    &Frame::new(take_all(&columns, &rows)?, vec![0; rows.len()]),
                    true,
                )?);
            }
            Ok(())
        };
        let (mut frames, mut rows) = (Vec::new(), 0);
        self.read_partitions(&of.rows, (partitions, &[partition]), (segments, stop), &mut |frame| {
            rows += frame.rows();
            frames.push(frame.columns);
            if rows < PARCEL_ROWS * ranges as usize {
                Ok(())
            } else {
                flush(take(&mut frames), take(&mut rows))
            }
        })?;
        flush(frames, rows)?;
        pieces.iter().map(encode).collect()
    }

    /// Indexes one range, given its piece of every partition in any order.
    pub fn index_range(&self, lookup: usize, pieces: &[Bytes], stop: Stop) -> Result<RangeIndex> {
        let (worker_plan, of) = (self.worker_plan(), &self.worker_plan().lookups[lookup]);
        let ranges = of.ranges(worker_plan.partitions);
        // Every owner must list a key's partners alike, since a shuffle above deals rows by their order.
        let pieces = &pieces.iter().cloned().sorted().collect_vec();
        if of.is_of_outliers {
            let Prepared { heavy, mut counts, index, .. } = self.of_gathered_outliers(pieces)?;
            let (unlisted, excess) = heavy.heaviest(MOST_HEAVY_KEYS);
            counts[of.rows.driver()] += Counts { excess: unlisted, ..Counts::default() };
            let synopsis = Synopsis { usual: heavy.usual, excess, counts, ..Synopsis::default() };
            return RangeIndex::new(Table::Hashed(index.into(), Vec::new()), &synopsis);
        }
        let blocks = pieces.iter().map(|piece| decode::<Vec<ShuffleBlock>>(piece)).flatten_ok();
        let open = |block: Result<ShuffleBlock>| stop().and_then(|()| block?.open());
        let (mut columns, rows) = merge_pieces(worker_plan, &of.rows, blocks.map(open))?;
        let width = columns.len();
        columns.extend(within_range(
            of.keys.iter().map(|key| key_of(&columns, rows, key)).try_collect()?,
            ranges,
        )?);
        if let Some(table) = self.perfect_table(lookup, &columns[width..], &columns, stop)? {
            let (rows, format) = (rows as u64, table.format().cloned());
            let synopsis =
                Synopsis { rows, most_rows_of_a_key: 1, usual: 1.0, format, ..Synopsis::default() };
            return RangeIndex::new(Table::Perfect(table), &synopsis);
        }
        if let Some(order) = key_order(&columns[width..])? {
            columns = take_all(&columns, &order)?;
        }
        let keys = columns[width..].to_vec();
        let scalars = (width..).zip(&keys).map(|(at, key)| Scalar::column(at, key.data_type().clone()));
        let index = Index::new(columns, rows, &scalars.collect_vec(), stop)?;

        let weights = index.weights(&count_columns(worker_plan, &of.rows), |_| 1.0)?;
        let heavy = HeavyKeys::by_rows(&weights, |ids| index.hashes(ids, &of.keys))?;
        let (unlisted, mut excess) = heavy.heaviest(MOST_HEAVY_KEYS / ranges as usize);
        excess.iter_mut().for_each(|(_, excess)| *excess -= unlisted);
        let synopsis = Synopsis {
            rows: rows as u64,
            most_rows_of_a_key: index.most_rows_of_a_key(),
            usual: heavy.usual + unlisted,
            excess,
            ..Synopsis::default()
        };
        RangeIndex::new(
            Table::Hashed(index.project(&returned_columns(worker_plan, lookup)).into(), keys),
            &synopsis,
        )
    }

    /// What a task needs in order to probe, from the synopsis of every range.
    pub fn prepare_partitioned(
        &self,
        lookup: usize,
        identity: u128,
        synopses: &[Bytes],
    ) -> Result<Arc<Prepared>> {
        let synopses: Vec<Synopsis> = synopses.iter().map(|bytes| decode(bytes)).try_collect()?;
        let usual = synopses.iter().map(|it| it.usual).fold(1.0, f32::max);
        let excess = synopses
            .iter()
            .flat_map(|it| it.excess.iter().map(move |&(hash, excess)| (hash, excess - (usual - it.usual))));
        let heavy = HeavyKeys::new(usual, excess.filter(|&(_, excess)| excess > 0.0));
        let formats = synopses.iter().map(|it| it.format.clone());
        let rows = synopses.iter().map(|it| it.rows).sum();
        let remote = Remote::new(
            identity,
            formats.reduce(|a, b| a?.widened(&b?)).flatten(),
            returned_columns(self.worker_plan(), lookup),
            synopses.len(),
            rows,
            synopses.iter().map(|it| it.most_rows_of_a_key).max().unwrap_or(0),
        );
        Ok(Arc::new(Prepared {
            remote: Some(remote),
            rows,
            counts: synopses.into_iter().flat_map(|it| it.counts).collect(),
            ..Prepared::of(Index::new(Vec::new(), 0, &[], &|| Ok(()))?, heavy)
        }))
    }
}

impl RangeIndex {
    fn new(table: Table, synopsis: &Synopsis) -> Result<Self> {
        Ok(Self { table, filter: OnceLock::new(), synopsis: encode(synopsis)? })
    }

    pub fn bytes(&self) -> usize {
        self.synopsis.len()
            + match &self.table {
                Table::Perfect(table) => table.bytes(),
                Table::Hashed(index, keys) => {
                    index.bytes() + keys.iter().map(|key| key.get_array_memory_size()).sum::<usize>()
                }
            }
    }

    pub fn answer(&self, probe: &Probe) -> Result<Partners> {
        let keys = probe.keys.open()?;
        let listed = |(counts, rows): (Vec<u32>, Frame)| -> Result<Found> {
            let counts = ShuffleBlock::of(&Frame::new(Vec::new(), counts), true)?;
            Ok(Found::Rows { counts, rows: ShuffleBlock::of(&rows, true)? })
        };
        let rows = match (&self.table, &probe.format) {
            (Table::Perfect(table), Some(format)) => Found::Records(table.export(&keys.columns[0], format)?),
            (Table::Perfect(table), None) => {
                let (matches, mut counts) = (table.find(&keys.columns[0])?, vec![0; keys.rows()]);
                matches.found.iter().for_each(|&key| counts[key as usize] = 1);
                listed((counts, Frame::new(matches.columns, vec![0; matches.found.len()])))?
            }
            (Table::Hashed(index, _), _) => listed(index.partners(&keys.columns, keys.rows())?)?,
        };
        Ok(Partners { rows, filter: probe.wants_filter.then(|| self.filter()).transpose()? })
    }

    /// Few joins ever want one, so it is made when one does.
    fn filter(&self) -> Result<KeyFilter> {
        if let Some(filter) = self.filter.get() {
            return Ok(filter.clone());
        }
        let keys = match &self.table {
            Table::Perfect(table) => vec![table.keys()],
            Table::Hashed(_, keys) => keys.clone(),
        };
        let hashes = key_hashes(&keys, keys.first().map_or(0, |key| key.len()))?;
        let make = || KeyFilter::of(hashes.into_iter().flatten().map(fingerprint).collect());
        Ok(self.filter.get_or_init(make).clone())
    }
}

/// Keys that count upward mostly do so with time, and a segment's rows are of one time. Their partners then lie
/// close together, in the processor's cache.
fn key_order(keys: &[ArrayRef]) -> Result<Option<UInt32Array>> {
    let [key] = keys else { return Ok(None) };
    if !is_integer(key.data_type()) {
        return Ok(None);
    }
    let values = key_integers(key)?;
    let span = values.iter().minmax().into_option();
    let span = span.filter(|(least, most)| most.abs_diff(**least) < SPARSEST * values.len() as u64);
    Ok(span.map(|(&least, &most)| {
        let places = values.iter().map(|key| key.abs_diff(least) as u32).collect_vec();
        rows_by_id(&places, most.abs_diff(least) as usize + 1).into()
    }))
}

fn encode(value: &impl Serialize) -> Result<Bytes> {
    postcard::to_stdvec(value).map(Bytes::from).map_err(Error::bug)
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(Error::bug)
}

//! A sender's part: slices to blocks.

use std::hash::Hash;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use ballpark_error::Result;
use ballpark_estimate::{Draw, Mark, Sampling};
use ballpark_memory::compact;
use ballpark_plan::{Reach, Side, Step};
use ballpark_sql::widen;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::cell_fold::CellFold;
use super::folding::Folding;
use super::key_filter::fingerprint;
use super::{KeyFilter, KeySample, Routing, Shuffle, ShuffleBlock, Survey};
use crate::dictionary::key_hashes;
use crate::fold::{self, HashFold};
use crate::frame::{FRAME_ROWS, Frame};
use crate::prefetch::each_fetched_batch;
use crate::sample::{Batch, mix};
use crate::steps::{Runner, Sink};
use crate::{Basis, Counts, Extent};

/// Rows wait until there are this many bytes of them for each range, or less if that would be too many in all.
const BLOCK_BYTES: usize = 96 << 10;
const MOST_WAITING: usize = 4 << 20;

/// A fold is emptied at so many keys.
const MOST_FOLDED: usize = 64 << 10;
/// One by cell is emptied straight into blocks, at so many entries for each range.
const BLOCK_ENTRIES: usize = 2 << 10;
const CELL_ENTRIES: RangeInclusive<usize> = 48 << 10..=96 << 10;

/// What is sent of one side at one time: in every partition, what lies between two extents.
#[derive(Clone, Serialize, Deserialize)]
pub struct Consignment {
    pub side: Side,
    pub sampling: Sampling,
    pub from: Extent,
    pub to: Extent,
    pub routing: Arc<Routing>,
    /// Whether an estimate will rest on a sample of this side. If not, rows need not say where they came from.
    pub is_sample: bool,
    pub packing: bool,
}

/// What a sender has seen, over all its partitions.
#[derive(Default)]
pub struct Sent {
    /// For each input, and each partition.
    pub counts: Vec<Vec<Counts>>,
    /// Rows that a filter was asked about, and that it let through.
    pub sifted: [u64; 2],
    /// Of the rows that are in blocks.
    pub keys: KeySample,
    pub basis: Basis,
    folding: Folding,
}

/// Takes some blocks, each with its range.
pub type Ship<'a> = &'a mut dyn FnMut(Vec<(usize, ShuffleBlock)>) -> Result<()>;

impl<'a> Shuffle<'a> {
    /// About the most memory that sending takes, with a frame, a batch's fold and the rows that wait.
    pub const SENDING_BYTES: usize = 4 * MOST_WAITING;

    /// Reads one partition into blocks. A range that has a filter gets only the rows that pass it.
    ///
    /// Returns a digest of the rows whose place depends on their order. Blocks can stand in for each other only if they have the same.
    pub fn send(
        self,
        consignment: &Consignment,
        partition: u32,
        filters: &[Option<Arc<KeyFilter>>],
        sent: &mut Sent,
        ship: Ship,
    ) -> Result<u64> {
        let &Consignment { side, sampling, ref from, ref to, ref routing, is_sample, packing } = consignment;
        let ranges = routing.ranges() as usize;
        let (mut waiting, mut bytes, mut turn) = (Vec::new(), 0, partition);
        let runner = self.runner();
        let mut counts = self.program.partner_counts()?;
        let sample = self.program.sample(
            self.rows(side),
            (sampling, partition),
            (from, to),
            (self.segments, self.stop),
            &mut counts,
        )?;
        let (mut basis, mut dealt) = (self.program.basis(), Xxh3::new());
        sample.note_in(&mut basis, partition);
        sent.basis.merge(&basis)?;
        basis.hash(&mut dealt);
        let mark = |draw| if is_sample { Mark::new(side as usize, partition, Draw(draw)).0 } else { 0 };
        let itinerary = self.program.itinerary((from, to), is_sample)?;
        let mut flush = |waiting: &mut Vec<Frame>| {
            let frame = self.joined_up(side, std::mem::take(waiting))?;
            let hashes = self.hashes(side, &frame)?;
            let mut routed =
                routing.route(side, (&hashes, self.cells().is_some()), self.keeps_unmatched(side), &mut turn);
            let by_order = routing.by_order(&hashes, self.keeps_unmatched(side));
            if !by_order.is_empty() {
                self.note_dealt(side, &frame.take(&by_order.into())?, &mut dealt)?;
            }
            let key = |row: &u32| hashes[*row as usize].map(fingerprint);
            for (rows, filter) in routed.iter_mut().zip(filters) {
                let Some(filter) = filter else { continue };
                sent.sifted[0] += rows.len() as u64;
                rows.retain(|row| key(row).is_some_and(|key| filter.may_hold(key)));
                sent.sifted[1] += rows.len() as u64;
            }
            let order = routed.concat();
            match order.len() == hashes.len() {
                true => hashes.iter().flatten().for_each(|&hash| sent.keys.add(fingerprint(hash), 1)),
                false => order.iter().filter_map(key).for_each(|key| sent.keys.add(key, 1)),
            }
            // One column at a time is put in order of the ranges, so the cost of a row does not grow with their number.
            let (sorted, mut blocks, mut end) = (frame.take(&order.into())?, Vec::new(), 0);
            for (range, rows) in routed.iter().enumerate() {
                for rows in rows.chunks(FRAME_ROWS) {
                    end += rows.len();
                    blocks.push((
                        range,
                        ShuffleBlock::of(&compacted(sorted.slice(end - rows.len()..end)), packing)?,
                    ));
                }
            }
            ship(blocks)
        };
        let mut add = |frame: Frame, is_large: bool| {
            let frame = compacted(frame);
            bytes += frame.bytes();
            waiting.push(frame);
            if !is_large && bytes < MOST_WAITING.min(ranges * BLOCK_BYTES) {
                return Ok(());
            }
            bytes = 0;
            flush(&mut waiting)
        };
        let most_entries = (ranges * BLOCK_ENTRIES).clamp(*CELL_ENTRIES.start(), *CELL_ENTRIES.end());
        let (mut by_cell, mut has_many_labels) = (self.cell_fold(side, is_sample), false);
        each_fetched_batch(self.rows(side), &itinerary, &sample, self.stop, |batch| {
            let Some((input, fold)) = by_cell.as_mut().filter(|_| !has_many_labels) else {
                return self.read(side, (&runner, batch), (&mark, &mut sent.folding), &mut |frame| {
                    add(frame, false)
                });
            };
            runner.run(input, batch, &mut |frame| {
                fold.add(relabelled(frame, &mark))?;
                has_many_labels |= fold.has_many_labels();
                if fold.entries() >= most_entries { add(fold.drain()?, true) } else { Ok(()) }
            })
        })?;
        if let Some((_, fold)) = by_cell.as_mut().filter(|(_, fold)| fold.entries() > 0) {
            add(fold.drain()?, false)?;
        }
        if !waiting.is_empty() {
            flush(&mut waiting)?;
        }
        Counts::add_all(&mut counts, &runner.into_counts());
        sent.counts.push(counts);
        Ok(dealt.digest())
    }

    /// For a folded side whose keys have cells. With it comes the step whose rows it sums.
    fn cell_fold(self, side: Side, is_marked: bool) -> Option<(&'a Step, CellFold<'a>)> {
        let Step::Fold { input, keys, sums, reach: Reach::Hashed, .. } = self.rows(side) else { return None };
        Some((input, CellFold::new((side, self.cells()?), (keys, sums), self.keys(side), is_marked)))
    }

    /// Row by row, since where frames end makes no difference.
    fn note_dealt(self, side: Side, rows: &Frame, dealt: &mut Xxh3) -> Result<()> {
        let mut words = vec![0; rows.rows()];
        for (column, of) in rows.columns.iter().zip(self.rows(side).types(self.program.worker_plan())) {
            let hashes = key_hashes(&[widen(column, &of)?], rows.rows())?;
            words.iter_mut().zip(hashes).for_each(|(word, hash)| *word = mix(*word) ^ hash.unwrap_or(1));
        }
        words.iter().for_each(|word| word.hash(dealt));
        Ok(())
    }

    /// Looks for hot join keys in the first pair of some partitions of one side.
    pub fn survey(self, side: Side, sampling: Sampling, partitions: &[u32]) -> Result<Survey> {
        let (runner, mut survey, mut folding) = (self.runner(), Survey::default(), Folding::default());
        let (first, fraction) = ((&Extent::default(), &Extent::even(1)), 1.0 / f64::from(sampling.pairs()));
        for &partition in partitions {
            let sample = self.program.sample(
                self.rows(side),
                (sampling, partition),
                first,
                (self.segments, self.stop),
                &mut [],
            )?;
            let times = |draw| Draw(draw).class().chance(fraction).recip() as u32;
            self.program.itinerary(first, true)?.each_batch(&sample, |batch| {
                self.read(side, (&runner, batch), (&times, &mut folding), &mut |frame| {
                    survey.add(&self.hashes(side, &frame)?, &frame.draws);
                    Ok(())
                })
            })?;
        }
        Ok(survey)
    }

    /// Runs a side's steps on one batch, and labels each row with what `label` makes of its draw.
    fn read(
        self,
        side: Side,
        (runner, batch): (&Runner, &Batch),
        (label, folding): (&dyn Fn(u32) -> u32, &mut Folding),
        sink: Sink,
    ) -> Result<()> {
        let Step::Fold { input, keys, sums, reach: Reach::Hashed, .. } = self.rows(side) else {
            return runner.run(self.rows(side), batch, &mut |frame| sink(relabelled(frame, label)));
        };
        let (mut fold, mut rows) = (HashFold::new(keys, sums, batch.is_labelled), 0);
        runner.run(input, batch, &mut |frame| {
            let frame = relabelled(frame, label);
            if !folding.pays_for(&frame, keys)? {
                return sink(fold::each_row(frame, keys, sums)?);
            }
            fold.expect(frame.rows());
            fold.add(&frame)?;
            rows += frame.rows();
            if fold.keys() < MOST_FOLDED {
                return Ok(());
            }
            folding.note(std::mem::take(&mut rows), fold.keys());
            sink(fold.drain()?)
        })?;
        folding.note(rows, fold.keys());
        if fold.keys() > 0 { sink(fold.drain()?) } else { Ok(()) }
    }
}

fn relabelled(mut frame: Frame, label: &dyn Fn(u32) -> u32) -> Frame {
    for draws in frame.draws.chunk_by_mut(|a, b| a == b) {
        draws.fill(label(draws[0]));
    }
    frame
}

/// Without the text that its rows do not show.
fn compacted(mut frame: Frame) -> Frame {
    let is_long =
        |column: &&mut ArrayRef| column.as_string_view_opt().is_some_and(|it| !it.data_buffers().is_empty());
    frame.columns.iter_mut().filter(is_long).for_each(|column| *column = compact(column));
    frame
}

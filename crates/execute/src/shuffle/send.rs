//! A sender's part: slices to parcels.

use std::hash::Hash;
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::{Draw, Mark, Sampling};
use ballpark_memory::compact;
use ballpark_plan::{Reach, Side, Step};
use ballpark_sql::{Scalar, widen};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::key_filter::fingerprint;
use super::{KeyFilter, KeySample, Parcel, Routing, Shuffle, Survey};
use crate::dictionary::{Dictionary, key_hashes};
use crate::fold::{self, HashFold};
use crate::frame::{FRAME_ROWS, Frame};
use crate::prefetch::each_fetched_batch;
use crate::sample::{Batch, mix};
use crate::steps::{Runner, Sink};
use crate::{Basis, Counts, Extent};

/// Rows wait until there are this many bytes of them for each range, or less if that would be too many in all.
const PARCEL_BYTES: usize = 256 << 10;
const MOST_WAITING: usize = 4 << 20;

/// A fold is tried on so many runs of so many rows, and is worth it if it merges this share of them. All of a
/// slice then merges far better.
const TRIED_RUNS: usize = 16;
const TRIED_RUN: usize = 64;
const WORTH_FOLDING: f64 = 0.03;
const MOST_FOLDED: usize = 64 << 10;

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
    /// Of the rows that are in parcels.
    pub keys: KeySample,
    pub basis: Basis,
}

/// Takes some parcels, each with its range.
pub type Ship<'a> = &'a mut dyn FnMut(Vec<(usize, Parcel)>) -> Result<()>;

impl Shuffle<'_> {
    /// About the most memory that sending takes, with a frame, a batch's fold and the rows that wait.
    pub const SENDING_BYTES: usize = 4 * MOST_WAITING;

    /// Reads one partition into parcels. A range that has a filter gets only the rows that pass it.
    ///
    /// Returns a digest of the rows whose place depends on their order. Parcels can stand in for each other only if they have the same.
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
        let mut flush = |waiting: &mut [Vec<Frame>]| {
            let mut parcels = Vec::new();
            for (range, frames) in waiting.iter_mut().enumerate() {
                let rows = self.joined_up(side, std::mem::take(frames))?;
                for start in (0..rows.rows()).step_by(FRAME_ROWS) {
                    let frame = rows.slice(start..rows.rows().min(start + FRAME_ROWS));
                    parcels.push((range, Parcel::of(&frame, packing)?));
                }
            }
            ship(parcels)
        };
        let (mut waiting, mut bytes, mut turn) = (vec![Vec::new(); ranges + 1], 0, partition);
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
        each_fetched_batch(self.rows(side), &itinerary, &sample, self.stop, |batch| {
            self.read(side, (&runner, batch), &mark, &mut |frame| {
                let hashes = self.hashes(side, &frame)?;
                let routed = routing.route(side, &hashes, self.keeps_unmatched(side), &mut turn);
                let by_order = routing.by_order(&hashes, self.keeps_unmatched(side));
                if !by_order.is_empty() {
                    self.note_dealt(side, &frame.take(&by_order.into())?, &mut dealt)?;
                }
                for (range, mut rows) in routed.into_iter().enumerate() {
                    let key = |row: &u32| hashes[*row as usize].map(fingerprint);
                    if let Some(Some(filter)) = filters.get(range) {
                        sent.sifted[0] += rows.len() as u64;
                        rows.retain(|row| key(row).is_some_and(|key| filter.may_hold(key)));
                        sent.sifted[1] += rows.len() as u64;
                    }
                    if !rows.is_empty() {
                        rows.iter().filter_map(key).for_each(|key| sent.keys.add(key, 1));
                        let mut taken = frame.take(&rows.into())?;
                        taken.columns = taken.columns.iter().map(compact).collect();
                        bytes += taken.bytes();
                        waiting[range].push(taken);
                    }
                }
                if bytes >= MOST_WAITING.min(ranges * PARCEL_BYTES) {
                    bytes = 0;
                    flush(&mut waiting)?;
                }
                Ok(())
            })
        })?;
        Counts::add_all(&mut counts, &runner.into_counts());
        sent.counts.push(counts);
        flush(&mut waiting)?;
        Ok(dealt.digest())
    }

    /// Row by row, since where frames end makes no difference.
    fn note_dealt(self, side: Side, rows: &Frame, dealt: &mut Xxh3) -> Result<()> {
        let mut words = vec![0; rows.rows()];
        for (column, of) in rows.columns.iter().zip(self.rows(side).types(self.program.recipe())) {
            let hashes = key_hashes(&[widen(column, &of)?], rows.rows())?;
            words.iter_mut().zip(hashes).for_each(|(word, hash)| *word = mix(*word) ^ hash.unwrap_or(1));
        }
        words.iter().for_each(|word| word.hash(dealt));
        Ok(())
    }

    /// Looks for hot join keys in the first pair of some partitions of one side.
    pub fn survey(self, side: Side, sampling: Sampling, partitions: &[u32]) -> Result<Survey> {
        let (runner, mut survey) = (self.runner(), Survey::default());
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
                self.read(side, (&runner, batch), &times, &mut |frame| {
                    survey.add(&self.hashes(side, &frame)?, &frame.draws);
                    Ok(())
                })
            })?;
        }
        Ok(survey)
    }

    /// Runs a side's steps on one batch, and labels each row with what `label` makes of its draw. A fold on top is
    /// passed over wherever it would merge next to nothing, since it then costs more than all the rest of sending.
    fn read(
        self,
        side: Side,
        (runner, batch): (&Runner, &Batch),
        label: &dyn Fn(u32) -> u32,
        sink: Sink,
    ) -> Result<()> {
        let relabelled = |mut frame: Frame| {
            for draws in frame.draws.chunk_by_mut(|a, b| a == b) {
                draws.fill(label(draws[0]));
            }
            frame
        };
        let Step::Fold { input, keys, sums, reach: Reach::Hashed } = self.rows(side) else {
            return runner.run(self.rows(side), batch, &mut |frame| sink(relabelled(frame)));
        };
        let mut fold = HashFold::new(keys, sums, batch.is_labelled);
        runner.run(input, batch, &mut |frame| {
            let frame = relabelled(frame);
            if !has_repeats(&frame, keys)? {
                return sink(fold::each_row(frame, keys, sums)?);
            }
            fold.expect(frame.rows());
            fold.add(&frame)?;
            if fold.keys() >= MOST_FOLDED { sink(fold.drain()?) } else { Ok(()) }
        })?;
        if fold.keys() > 0 { sink(fold.drain()?) } else { Ok(()) }
    }
}

/// Whether enough of a frame's rows share their keys, judging by some runs of them from all over it.
fn has_repeats(frame: &Frame, keys: &[Scalar]) -> Result<bool> {
    if frame.rows() < 2 * TRIED_RUNS * TRIED_RUN {
        return Ok(true);
    }
    let starts = (0..TRIED_RUNS).map(|run| run * frame.rows() / TRIED_RUNS);
    let tried = frame.take(&starts.flat_map(|start| start as u32..(start + TRIED_RUN) as u32).collect())?;
    let mut distinct = Dictionary::new(keys.len(), tried.rows());
    distinct.intern(&tried.keys(keys)?, tried.rows())?;
    Ok((tried.rows() - distinct.len()) as f64 >= WORTH_FOLDING * tried.rows() as f64)
}

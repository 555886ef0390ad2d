//! A sender's part: slices to parcels.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::{Mark, Sampling};
use ballpark_plan::Side;
use serde::{Deserialize, Serialize};

use super::summary::fingerprint;
use super::{KeySample, KeySummary, Parcel, Routing, Shuffle, Survey};
use crate::frame::{FRAME_ROWS, Frame, compact};
use crate::{Counts, Extent};

/// Rows wait until there are this many bytes of them for each range, or less if that would be too many in all.
const PARCEL_BYTES: usize = 256 << 10;
const MOST_WAITING: usize = 4 << 20;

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
    /// Rows that a summary was asked about, and that it let through.
    pub sifted: [u64; 2],
    /// Of the rows that are in parcels.
    pub keys: KeySample,
}

/// Takes some parcels, each with its range.
pub type Ship<'a> = &'a mut dyn FnMut(Vec<(usize, Parcel)>) -> Result<()>;

impl Shuffle<'_> {
    /// About the most memory that sending takes, with a frame, a slice's fold and the rows that wait.
    pub const SENDING_BYTES: usize = 4 * MOST_WAITING;

    /// Reads one partition into parcels. A range that has a summary gets only the rows that pass it.
    pub fn send(
        self,
        consignment: &Consignment,
        partition: u32,
        summaries: &[Option<Arc<KeySummary>>],
        sent: &mut Sent,
        ship: Ship,
    ) -> Result<()> {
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
        let (step, runner) = (self.rows(side), self.runner());
        let itinerary = self.program.itinerary(sampling, from, to)?;
        self.program.each_slice(step, &itinerary, &[partition], self.segments, |slice, _, drawn| {
            runner.run(step, slice, &mut |mut frame| {
                let mark =
                    |at| drawn.filter(|_| is_sample).map(|it| Mark::new(side as usize, at, partition, it));
                frame
                    .origins
                    .iter_mut()
                    .for_each(|origin| *origin = mark(*origin).unwrap_or(Mark::CERTAIN).0);
                let hashes = self.hashes(side, &frame)?;
                let routed = routing.route(side, &hashes, self.keeps_unmatched(side), &mut turn);
                for (range, mut rows) in routed.into_iter().enumerate() {
                    let key = |row: &u32| hashes[*row as usize].map(fingerprint);
                    if let Some(Some(summary)) = summaries.get(range) {
                        sent.sifted[0] += rows.len() as u64;
                        rows.retain(|row| key(row).is_some_and(|key| summary.may_hold(key)));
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
        sent.counts.push(runner.into_counts());
        flush(&mut waiting)
    }

    /// Looks for hot join keys in the first pair of some partitions of one side.
    pub fn survey(self, side: Side, sampling: Sampling, partitions: &[u32]) -> Result<Survey> {
        let (step, runner, mut survey) = (self.rows(side), self.runner(), Survey::default());
        let first = self.program.itinerary(sampling, &Extent::default(), &Extent::even(1))?;
        self.program.each_slice(step, &first, partitions, self.segments, |slice, _, drawn| {
            runner.run(step, slice, &mut |frame| {
                survey.add(&self.hashes(side, &frame)?, drawn.map_or(1, |_| sampling.pairs().into()));
                Ok(())
            })
        })?;
        Ok(survey)
    }
}

//! The shuffled ripple join, for two large sides of which neither is laid out by the join key.
//!
//! Both sides are sampled, in independent orders. A *sender* reads some slices of one side and splits the rows
//! into *parcels*, one for each range of the key's hash. The *owner* of a range collects its parcels, and each
//! round joins only the new border of the rectangle: new left with all right, and old left with new right.
//! Sending and meeting are pure functions, so a lost parcel or a lost owner is simply computed again.

mod routing;
mod summary;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use arrow::datatypes::UInt32Type;
use ballpark_error::{Error, Result};
use ballpark_estimate::{Mark, Sampling};
use ballpark_plan::{Join, JoinKind, Lookup, Polynomial, Scalar, Side, Step, Term};
use bytes::Bytes;

pub use self::routing::{Routing, Survey};
pub use self::summary::KeySummary;
use crate::dictionary::key_hashes;
use crate::fold::HashFold;
use crate::frame::{Frame, concatenate, pack, unpack};
use crate::heavy::{Found, Sightings};
use crate::lineage::Weights;
use crate::steps::Sink;
use crate::{Counts, Index, Part, Partial, Program, Segments, Stop, Totals};

/// Some rows of one side, with their marks, as they travel.
pub type Parcel = Bytes;

/// What an owner joins in one round. Each list is indexed by [`Side`].
#[derive(Default)]
pub struct Border {
    /// Parcels that have all met each other in earlier rounds.
    pub old: [Vec<Parcel>; 2],
    pub new: [Vec<Parcel>; 2],
    /// The index of all right parcels, once that side is whole. It then adds no variance, and has no margins.
    pub whole_right: Option<Arc<Index>>,
}

/// What a sender makes of some slices.
pub struct Sent {
    /// By range.
    pub parcels: Vec<Parcel>,
    pub counts: Vec<Counts>,
    /// Rows that a summary was asked about, and that it let through.
    pub sifted: [u64; 2],
}

impl Program {
    /// Reads some slices of one side into parcels. A range that has a summary gets only the rows that pass it.
    pub fn send(
        &self,
        side: Side,
        (sampling, part): (Sampling, &Part),
        (routing, summaries): (&Routing, &[Option<Arc<KeySummary>>]),
        segments: &Segments,
        stop: Stop,
    ) -> Result<Sent> {
        let (step, keys) = self.shuffle()?.side(side);
        let keeps_unmatched = side == Side::Left && self.shuffle()?.keeps_unmatched();
        let (mut ranges, mut sifted) = (vec![Vec::new(); routing.ranges()], [0; 2]);
        let counts = self.marked_rows(side, (sampling, part), segments, stop, &mut |frame| {
            let hashes = key_hashes(&frame.keys(keys)?, frame.rows())?;
            for (range, mut rows) in
                routing.route(side, &hashes, &frame.origins, keeps_unmatched).into_iter().enumerate()
            {
                if let Some(Some(summary)) = summaries.get(range) {
                    sifted[0] += rows.len() as u64;
                    rows.retain(|&row| hashes[row as usize].is_some_and(|hash| summary.may_hold(hash)));
                    sifted[1] += rows.len() as u64;
                }
                ranges[range].push(frame.take(&rows.into())?);
            }
            Ok(())
        })?;
        let parcel = |frames: Vec<Frame>| wrap(self.joined_up(step, frames)?);
        Ok(Sent { parcels: ranges.into_iter().map(parcel).collect::<Result<_>>()?, counts, sifted })
    }

    /// Looks for hot join keys in the first pair of some partitions of one side.
    pub fn survey(
        &self,
        side: Side,
        sampling: Sampling,
        partitions: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Survey> {
        let (_, keys) = self.shuffle()?.side(side);
        let mut survey = Survey::default();
        for &partition in partitions {
            let part = &Part { partition, pairs: 0..1 };
            self.marked_rows(side, (sampling, part), segments, stop, &mut |frame| {
                survey.add(&key_hashes(&frame.keys(keys)?, frame.rows())?);
                Ok(())
            })?;
        }
        Ok(survey)
    }

    /// The keys in one range's parcels of the whole right side.
    pub fn summarize(&self, right: &[Parcel]) -> Result<KeySummary> {
        let (_, keys) = self.shuffle()?.side(Side::Right);
        let mut hashes = Vec::new();
        for parcel in right {
            let frame = unwrap(parcel)?;
            hashes.extend(key_hashes(&frame.keys(keys)?, frame.rows())?.into_iter().flatten());
        }
        Ok(KeySummary::of(hashes))
    }

    /// For a left parcel that was made before its summary came: the rows that may have a partner, and
    /// how many it had before and after.
    pub fn sift(&self, left: &Parcel, summary: &KeySummary) -> Result<(Parcel, [u64; 2])> {
        let frame = unwrap(left)?;
        let hashes = key_hashes(&frame.keys(self.shuffle()?.side(Side::Left).1)?, frame.rows())?;
        let kept = frame
            .filter(&hashes.iter().map(|hash| hash.is_some_and(|hash| summary.may_hold(hash))).collect())?;
        let rows = [hashes.len() as u64, kept.rows() as u64];
        Ok((wrap(kept)?, rows))
    }

    /// Some right parcels, ready for left rows to be looked up in.
    pub fn index_right(&self, right: &[Parcel], stop: Stop) -> Result<Index> {
        Index::marked(self.opened(Side::Right, right, Side::Left, stop)?, &self.shuffle()?.lookup.keys)
    }

    /// Joins one range's border, and runs the rest of the recipe on the matches.
    pub fn meet(&self, border: &Border, segments: &Segments, stop: Stop) -> Result<Partial> {
        let Border { old: [old_left, old_right], new: [new_left, new_right], whole_right } = border;
        let (shuffle, right_is_whole) = (self.shuffle()?, whole_right.is_some());
        if shuffle.join.kind != JoinKind::Inner && !right_is_whole {
            return Err(Error::bug("only an inner join can do with a sample of its right side"));
        }
        let mut totals = Totals::new(self.recipe())?;
        let all_right = [&old_right[..], new_right].concat();
        for (left, right, index) in [(new_left, &all_right, whole_right), (old_left, new_right, &None)] {
            if left.is_empty() || (right.is_empty() && !shuffle.keeps_unmatched()) {
                continue;
            }
            // Each side's margins take a pass, in which the other side only needs to say if it was sampled.
            let index = index.clone().map_or_else(|| self.index_right(right, stop).map(Arc::new), Ok)?;
            let feed = |sink: Sink| shuffle.unwrap_all(Side::Left, left, Side::Left, sink);
            let mut add = |side, frame: Frame| totals.add_rows(self.recipe(), side, &frame);
            let mut counts =
                self.runner(segments, stop).meet(&feed, &index, &mut |frame| add(Side::Left, frame))?;
            if !right_is_whole {
                let (left, right) = (
                    self.opened(Side::Left, left, Side::Right, stop)?,
                    self.opened(Side::Right, right, Side::Right, stop)?,
                );
                counts[shuffle.join.left.driver()].sightings = self.heavy_left_keys(&left, &right)?;
                let index = Index::marked(right, &shuffle.lookup.keys)?;
                let feed = |sink: Sink| sink(left.clone());
                self.runner(segments, stop).meet(&feed, &index, &mut |frame| add(Side::Right, frame))?;
            }
            totals.count(&counts);
        }
        totals.into_partial()
    }

    /// How often a sample of the right side has met the keys that outweigh the rest of the left.
    fn heavy_left_keys(&self, left: &Frame, right: &Frame) -> Result<Sightings> {
        let Shuffle { join, lookup } = self.shuffle()?;
        let index = Index::marked(left.clone(), &join.left_keys)?;
        let weights = Weights::of(self.recipe(), &self.summed, &join.left);
        Ok(index.sight(
            &weights,
            Found { ids: &index.find(right, &lookup.keys)?, is_outer: false, are_certain: false },
        ))
    }

    /// The rows of some parcels, as one frame.
    fn opened(&self, side: Side, parcels: &[Parcel], marked: Side, stop: Stop) -> Result<Frame> {
        let mut frames = Vec::new();
        self.shuffle()?.unwrap_all(side, parcels, marked, &mut |frame| {
            frames.push(frame);
            stop()
        })?;
        self.joined_up(self.shuffle()?.side(side).0, frames)
    }

    fn shuffle(&self) -> Result<Shuffle<'_>> {
        let (join, lookup) =
            self.recipe().shuffled().ok_or_else(|| Error::bug("the recipe shuffles nothing"))?;
        Ok(Shuffle { join, lookup })
    }

    /// The rows of some slices of one side, each marked with the slice that it came from.
    fn marked_rows(
        &self,
        side: Side,
        (sampling, part): (Sampling, &Part),
        segments: &Segments,
        stop: Stop,
        sink: Sink,
    ) -> Result<Vec<Counts>> {
        let (step, _) = self.shuffle()?.side(side);
        let runner = self.runner(segments, stop);
        self.each_slice(step, sampling, part, segments, |slice, drawn| {
            runner.run(step, &slice, &mut |mut frame| {
                frame
                    .origins
                    .iter_mut()
                    .for_each(|origin| *origin = Mark::new(*origin, part.partition, drawn).0);
                sink(frame)
            })
        })?;
        Ok(runner.into_counts())
    }

    fn joined_up(&self, step: &Step, frames: Vec<Frame>) -> Result<Frame> {
        let origins = frames.iter().flat_map(|frame| &frame.origins).copied().collect();
        let columns: Vec<_> =
            frames.into_iter().filter(|frame| frame.rows() > 0).map(|frame| frame.columns).collect();
        Ok(Frame { columns: concatenate(&columns, &step.types(self.recipe()))?, origins })
    }
}

#[derive(Clone, Copy)]
struct Shuffle<'a> {
    join: &'a Join,
    lookup: &'a Lookup,
}

impl<'a> Shuffle<'a> {
    fn side(self, side: Side) -> (&'a Step, &'a [Scalar]) {
        match side {
            Side::Left => (&self.join.left, &self.join.left_keys),
            Side::Right => (&self.lookup.rows, &self.lookup.keys),
        }
    }

    fn keeps_unmatched(self) -> bool {
        matches!(self.join.kind, JoinKind::Left | JoinKind::Anti)
    }

    /// The rows of some parcels. Those of the side that is not `marked` forget their slices, and so fold
    /// together: a key that was in a thousand slices on both sides makes two thousand pairs, not a million.
    fn unwrap_all(self, side: Side, parcels: &[Parcel], marked: Side, sink: Sink) -> Result<()> {
        let mut frames = parcels.iter().map(|parcel| {
            let mut frame = unwrap(parcel)?;
            if side != marked {
                frame.origins.iter_mut().for_each(|origin| *origin = Mark(*origin).as_partner().0);
            }
            Ok::<_, Error>(frame)
        });
        let (Step::Fold { keys, sums, .. }, false) = (self.side(side).0, side == marked) else {
            return frames.try_for_each(|frame| sink(frame?));
        };
        let column = |(at, key): (usize, &Scalar)| Scalar::column(at, key.data_type().clone());
        let total = |(at, sum): (usize, &Polynomial)| {
            let factors = vec![Scalar::column(keys.len() + at, sum.data_type())];
            Polynomial { terms: vec![Term { coefficient: 1, factors }] }
        };
        let keys: Vec<_> = keys.iter().enumerate().map(column).collect();
        let sums: Vec<_> = sums.iter().enumerate().map(total).collect();
        let mut fold = HashFold::new(&keys, &sums, true);
        for frame in frames {
            fold.add(&frame?)?;
            sink(if fold.is_full() { fold.drain()? } else { Frame::EMPTY })?;
        }
        sink(fold.drain()?)
    }
}

fn wrap(Frame { mut columns, origins }: Frame) -> Result<Parcel> {
    let rows = origins.len();
    columns.push(Arc::new(UInt32Array::from(origins)) as ArrayRef);
    pack(&columns, rows)
}

fn unwrap(parcel: &Parcel) -> Result<Frame> {
    let (mut columns, _) = unpack(parcel)?;
    let marks =
        columns.pop().and_then(|marks| Some(marks.as_primitive_opt::<UInt32Type>()?.values().to_vec()));
    Ok(Frame { columns, origins: marks.ok_or_else(|| Error::bug("a parcel has no marks"))? })
}

//! The shuffled ripple join, for two large sides of which neither is laid out by the join key.
//!
//! Both sides are sampled, in independent orders. A *sender* reads some slices of one side and splits the rows
//! into *blocks* by the range of their key's hash. The *owner* of a range collects its blocks, and each round
//! joins only the new border of the rectangle: new left with all right, and old left with new right.
//!
//! ```text
//! cells      keys as places in an array, where they allow it
//! routing    which range a row goes to, and which keys are too hot for one
//! send       slices to blocks
//! folding    whether a sender sums its rows by key
//! cell_fold  how it sums them where keys have cells
//! block     rows as they travel
//! overlap    a sample of each side's keys, which tells whether a filter would pay
//! key_filter the keys that an owner has
//! sift       the rows of some blocks that pass a filter
//! marking    what rows remember of their slices, once they are opened
//! accumulated the rows of earlier rounds that a small round needs
//! entries    a side's rows, summed by the ids of their keys
//! folded     a side that is summed by key as it is indexed
//! matches    joined rows to totals and margins
//! meet       blocks to totals
//! ```
//!
//! All of it is pure, down to the order of rows, so a lost block or a lost owner is simply computed again.
//! No step holds more rows open at once than its caller allows.

mod accumulated;
mod block;
mod cell_fold;
mod cells;
mod entries;
mod folded;
mod folding;
mod key_filter;
mod marking;
mod matches;
mod meet;
mod overlap;
mod routing;
mod send;
mod sift;

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use ballpark_error::{Error, Result};
use ballpark_plan::{Join, JoinKind, Lookup, Side, Step};
use ballpark_sql::Scalar;
use ballpark_storage::mapped;
use bytes::Bytes;

pub use self::accumulated::Accumulated;
pub use self::block::ShuffleBlock;
use self::cells::{Cells, Deal, hash_of};
pub use self::key_filter::KeyFilter;
pub(crate) use self::key_filter::fingerprint;
pub use self::meet::{Arrivals, Border, Encounter, Partners, Verdicts};
pub use self::overlap::KeySample;
pub use self::routing::{Routing, Survey};
pub use self::send::{Consignment, Sent};
use crate::dictionary::key_hashes;
use crate::frame::{Frame, concatenate};
use crate::sample::{HeavyKeys, OutlierKeys};
use crate::steps::Runner;
use crate::{Program, Segments, Stop};

/// A program's shuffled join, for the length of one job.
#[derive(Clone, Copy)]
pub struct Shuffle<'a> {
    program: &'a Program,
    join: &'a Join,
    lookup: &'a Lookup,
    segments: &'a Segments,
    stop: Stop<'a>,
}

impl<'a> Shuffle<'a> {
    pub fn of(program: &'a Program, segments: &'a Segments, stop: Stop<'a>) -> Result<Self> {
        let shuffled = program.worker_plan().shuffled();
        let (join, lookup) = shuffled.ok_or_else(|| Error::bug("the worker plan shuffles nothing"))?;
        Ok(Self { program, join, lookup, segments, stop })
    }

    fn runner(self) -> Runner<'a> {
        self.program.runner(self.stop)
    }

    fn rows(self, side: Side) -> &'a Step {
        [&self.join.left, &self.lookup.rows][side]
    }

    fn keys(self, side: Side) -> &'a [Scalar] {
        [&self.join.left_keys, &self.lookup.keys][side]
    }

    /// Whether the rows of a side that have no partner are part of the answer.
    fn keeps_unmatched(self, side: Side) -> bool {
        side == Side::Left && matches!(self.join.kind, JoinKind::Left | JoinKind::Anti)
    }

    fn hashes(self, side: Side, frame: &Frame) -> Result<Vec<Option<u64>>> {
        let keys = frame.keys(self.keys(side))?;
        match self.cells() {
            Some(cells) => Ok(mapped(&cells.of(side, &keys, frame.rows())?, hash_of)),
            None => key_hashes(&keys, frame.rows()),
        }
    }

    fn cells(self) -> Option<Cells<'a>> {
        (!self.join.key_ranges.is_empty()).then_some(Cells(&self.join.key_ranges))
    }

    /// What an owner indexes rows by: the places of their cells, if they were dealt so, or else their keys.
    fn indexed_keys(self, side: Side, frame: &Frame, deal: Option<Deal>) -> Result<Vec<ArrayRef>> {
        let keys = frame.keys(self.keys(side))?;
        let Some((cells, deal)) = self.cells().zip(deal) else { return Ok(keys) };
        let places = mapped(&cells.of(side, &keys, frame.rows())?, move |cell| deal.place(cell));
        Ok(vec![Arc::new(UInt32Array::from(places))])
    }

    fn open(self, block: &ShuffleBlock) -> Result<Frame> {
        (self.stop)()?;
        block.open()
    }

    fn joined_up(self, side: Side, frames: Vec<Frame>) -> Result<Frame> {
        let draws = frames.iter().map(|frame| &frame.draws[..]).collect::<Vec<_>>().concat();
        let columns: Vec<_> =
            frames.into_iter().filter(|frame| frame.rows() > 0).map(|frame| frame.columns).collect();
        Ok(Frame::new(concatenate(&columns, &self.rows(side).types(self.program.worker_plan()))?, draws))
    }
}

/// The most that outliers add to the weight of any key, from the pieces of their lookup.
pub fn greatest_excess(pieces: &[Bytes]) -> Result<f32> {
    let pieces = pieces.iter().map(|piece| postcard::from_bytes::<OutlierKeys>(piece).map_err(Error::bug));
    let pieces = pieces.collect::<Result<Vec<_>>>()?;
    Ok(HeavyKeys::new(0.0, pieces.into_iter().flat_map(|piece| piece.excess)).most())
}

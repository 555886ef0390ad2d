//! The shuffled ripple join, for two large sides of which neither is laid out by the join key.
//!
//! Both sides are sampled, in independent orders. A *sender* reads some slices of one side and splits the rows
//! into *parcels* by the range of their key's hash. The *owner* of a range collects its parcels, and each round
//! joins only the new border of the rectangle: new left with all right, and old left with new right.
//!
//! ```text
//! routing    which range a row goes to, and which keys are too hot for one
//! send       slices to parcels
//! parcel     rows as they travel
//! overlap    a sample of each side's keys, which tells whether a filter would pay
//! key_filter the keys that an owner has
//! sift       the rows of some parcels that pass a filter
//! marking    what rows remember of their slices, once they are opened
//! accumulated the rows of earlier rounds that a small round needs
//! meet       parcels to totals
//! ```
//!
//! All of it is pure, down to the order of rows, so a lost parcel or a lost owner is simply computed again.
//! No step holds more rows open at once than its caller allows.

mod accumulated;
mod key_filter;
mod marking;
mod meet;
mod overlap;
mod parcel;
mod routing;
mod send;
mod sift;

use ballpark_error::{Error, Result};
use ballpark_plan::{Join, JoinKind, Lookup, Side, Step};
use ballpark_sql::Scalar;

pub use self::accumulated::Accumulated;
pub use self::key_filter::KeyFilter;
pub(crate) use self::key_filter::fingerprint;
pub use self::meet::{Arrivals, Border, Encounter, Partners, Verdicts};
pub use self::overlap::KeySample;
pub use self::parcel::{DAMAGED_PARCEL, Parcel};
pub use self::routing::{Routing, Survey};
pub use self::send::{Consignment, Sent};
use crate::dictionary::key_hashes;
use crate::frame::{Frame, concatenate};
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
        let shuffled = program.recipe().shuffled();
        let (join, lookup) = shuffled.ok_or_else(|| Error::bug("the recipe shuffles nothing"))?;
        Ok(Self { program, join, lookup, segments, stop })
    }

    fn runner(self) -> Runner<'a> {
        self.program.runner(self.segments, self.stop)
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
        key_hashes(&frame.keys(self.keys(side))?, frame.rows())
    }

    fn open(self, parcel: &Parcel) -> Result<Frame> {
        (self.stop)()?;
        parcel.open()
    }

    fn joined_up(self, side: Side, frames: Vec<Frame>) -> Result<Frame> {
        let draws = frames.iter().map(|frame| &frame.draws[..]).collect::<Vec<_>>().concat();
        let columns: Vec<_> =
            frames.into_iter().filter(|frame| frame.rows() > 0).map(|frame| frame.columns).collect();
        Ok(Frame::new(concatenate(&columns, &self.rows(side).types(self.program.recipe()))?, draws))
    }
}

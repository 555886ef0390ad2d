//! Opening parcels at their owner.
//!
//! A row's *mark* names the slice that it came from, which the margins of a sampled side need. A side that needs
//! none forgets its marks, and then rows of one key from many slices can be folded into one.

use ballpark_error::Result;
use ballpark_estimate::Mark;
use ballpark_plan::{Polynomial, Side};
use ballpark_sql::Scalar;

use super::{Parcel, Shuffle};
use crate::fold::{HashFold, Shape};
use crate::frame::Frame;
use crate::steps::Sink;

/// What a fold takes for each key, at most.
const FOLD_BYTES_PER_KEY: usize = 128;

/// How much of their marks the rows of one side keep in a pass.
#[derive(Clone, Copy, PartialEq)]
pub enum Marking {
    Own,
    /// Only their class.
    Partner,
    /// Nothing, since the side is whole.
    Certain,
}

impl Marking {
    pub fn of(has_margins: bool, is_sampled: bool) -> Self {
        match (has_margins, is_sampled) {
            (true, _) => Self::Own,
            (false, true) => Self::Partner,
            (false, false) => Self::Certain,
        }
    }
}

/// What a row adds to the weight of its key, as a whole number. That weight will be scaled up as if all rows were ordinary,
/// though one that is `n` times as large was up to `n` times as likely to be read. The right side's outliers are known
/// beforehand, and are not counted again.
pub(super) fn weight_of_row(side: Side, mark: u32, left_fraction: f64) -> f64 {
    match side {
        Side::Left => (Mark(mark).class(side as usize).size() * left_fraction).max(1.0).ceil(),
        Side::Right => 1.0,
    }
}

impl Shuffle<'_> {
    /// The rows of some parcels. With their own marks, they come as a frame for each parcel. Without, those of a
    /// folded side are folded again.
    pub(super) fn open_all(
        self,
        side: Side,
        mut parcels: &[Parcel],
        marking: Marking,
        portion: usize,
        sink: Sink,
    ) -> Result<()> {
        let Some((keys, sums)) = self.refold(side).filter(|_| marking != Marking::Own) else {
            return parcels.iter().try_for_each(|parcel| sink(self.open_marked(parcel, marking)?));
        };
        while !parcels.is_empty() {
            let most_keys = portion / FOLD_BYTES_PER_KEY;
            sink(self.fold_some(&mut parcels, marking, (&keys, &sums), most_keys)?)?;
        }
        Ok(())
    }

    /// Takes parcels off the front, and folds them, until there are so many keys.
    pub(super) fn fold_some(
        self,
        parcels: &mut &[Parcel],
        marking: Marking,
        (keys, sums): Shape,
        most_keys: usize,
    ) -> Result<Frame> {
        let mut fold = HashFold::new(keys, sums, marking == Marking::Partner);
        fold.expect((parcels.iter().map(Parcel::rows).sum::<usize>() / 2).min(most_keys));
        while fold.keys() < most_keys.max(1)
            && let Some(parcel) = parcels.split_off_first()
        {
            fold.add(&self.open_marked(parcel, marking)?)?;
        }
        fold.drain()
    }

    fn open_marked(self, parcel: &Parcel, marking: Marking) -> Result<Frame> {
        let mut frame = self.open(parcel)?;
        match marking {
            Marking::Own => {}
            Marking::Partner => frame.draws.iter_mut().for_each(|mark| *mark = Mark(*mark).as_partner().0),
            Marking::Certain => frame.draws.fill(Mark::default().0),
        }
        Ok(frame)
    }

    /// If a side is folded, the keys and sums that fold its rows again.
    pub(super) fn refold(self, side: Side) -> Option<(Vec<Scalar>, Vec<Polynomial>)> {
        crate::fold::refold(self.rows(side))
    }
}

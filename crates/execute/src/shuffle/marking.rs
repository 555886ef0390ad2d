//! Opening parcels at their owner.
//!
//! A row's *mark* names the slice that it came from, which the margins of a sampled side need. A side that needs
//! none forgets its marks, and then rows of one key from many slices can be folded into one.

use ballpark_error::{Error, Result};
use ballpark_estimate::Mark;
use ballpark_plan::{Polynomial, Scalar, Side, Step, Term};

use super::{Parcel, Shuffle};
use crate::fold::HashFold;
use crate::steps::Sink;

/// What a fold takes for each key, at most.
const FOLD_BYTES_PER_KEY: usize = 128;

/// How much of their marks the rows of one side keep in a pass.
#[derive(Clone, Copy, PartialEq)]
pub enum Marking {
    Own,
    /// Only whether they were sampled.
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

impl Shuffle<'_> {
    /// The rows of some parcels. With their own marks, they come as a frame for each parcel. Without, those of a
    /// folded side are folded again.
    pub(super) fn open_all(
        self,
        side: Side,
        parcels: &[Parcel],
        marking: Marking,
        portion: usize,
        sink: Sink,
    ) -> Result<()> {
        let mut frames = parcels.iter().map(|parcel| {
            let mut frame = self.open(parcel)?;
            match marking {
                Marking::Own => {}
                Marking::Partner => {
                    frame.origins.iter_mut().for_each(|mark| *mark = Mark(*mark).as_partner(side as usize).0)
                }
                Marking::Certain => frame.origins.fill(Mark::CERTAIN.0),
            }
            Ok::<_, Error>(frame)
        });
        let (Step::Fold { keys, sums, .. }, false) = (self.rows(side), marking == Marking::Own) else {
            return frames.try_for_each(|frame| sink(frame?));
        };
        let column = |(at, key): (usize, &Scalar)| Scalar::column(at, key.data_type().clone());
        let total = |(at, sum): (usize, &Polynomial)| {
            let factors = vec![Scalar::column(keys.len() + at, sum.data_type())];
            Polynomial { terms: vec![Term { coefficient: 1, factors }] }
        };
        let keys: Vec<_> = keys.iter().enumerate().map(column).collect();
        let sums: Vec<_> = sums.iter().enumerate().map(total).collect();
        let mut fold = HashFold::new(&keys, &sums, marking == Marking::Partner);
        fold.expect((parcels.iter().map(Parcel::rows).sum::<usize>() / 2).min(portion / FOLD_BYTES_PER_KEY));
        for frame in frames {
            fold.add(&frame?)?;
            if fold.keys() * FOLD_BYTES_PER_KEY >= portion {
                sink(fold.drain()?)?;
            }
        }
        if fold.keys() > 0 { sink(fold.drain()?) } else { Ok(()) }
    }
}

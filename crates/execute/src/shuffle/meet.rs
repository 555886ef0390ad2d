//! An owner's part: one range's parcels to totals.
//!
//! The right side is indexed a *portion* at a time, as much as the owner has memory for, and the left side is
//! looked up in each, parcel by parcel. One bit for each left row says whether it has had a partner, and
//! after the last portion that decides its place in a semi, anti or left join. A left row of the common range
//! meets a part of its partners at every owner. So owners return those bits as *verdicts*, and the row is
//! settled once more, by one owner that is given them all.

use arrow::buffer::BooleanBuffer;
use ballpark_error::{Error, Result};
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::{JoinKind, Polynomial, Side, Step};
use ballpark_sql::Scalar;
use itertools::Either;
use serde::{Deserialize, Serialize};

use super::marking::{Marking, weight_of_row};
use super::parcel::portions;
use super::{Parcel, Shuffle};
use crate::frame::Frame;
use crate::join::Index;
use crate::lineage::count_columns;
use crate::steps::{Feed, Sink};
use crate::{Counts, Partial, Totals};

/// One side's parcels.
#[derive(Clone, Default)]
pub struct Arrivals {
    /// These have met the other side's old ones in earlier rounds.
    pub old: Vec<Parcel>,
    pub new: Vec<Parcel>,
}

/// What an owner joins in one round.
#[derive(Default)]
pub struct Border {
    pub left: Arrivals,
    /// In the order of their senders' receipts, which is the same at every owner.
    pub common_left: Arrivals,
    pub right: Arrivals,
    /// For each side whose rows are deferred, all its keys. They tell how much a key can weigh.
    pub keys: [Vec<Parcel>; 2],
    /// For each side, whether some of it is still unread. Only then does it have margins.
    pub sampled: [bool; 2],
    /// The least chance that an ordinary left unit has had of being read.
    pub left_fraction: f64,
}

/// A portion of the right side, ready for left rows to be looked up in.
pub struct Partners {
    /// For each pass, an index and how many of its rows, the first, are old.
    indexes: Vec<(Index, u32)>,
    /// The most rows that it has of any key.
    key_rows: f32,
}

/// For each new left row of the common range, whether it has a partner.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Verdicts(Vec<u64>);

/// A border that is being joined.
pub struct Encounter<'a> {
    shuffle: Shuffle<'a>,
    border: &'a Border,
    /// The most memory for one index or one fold.
    portion: usize,
    totals: Totals,
    /// For each new left parcel, the common ones last.
    matched: Vec<BooleanBuffer>,
    /// The most rows that a key can have in the portions so far.
    key_rows: f32,
}

impl<'a> Encounter<'a> {
    pub fn new(shuffle: Shuffle<'a>, border: &'a Border, portion: usize) -> Result<Self> {
        if shuffle.join.kind != JoinKind::Inner && border.sampled[Right] {
            return Err(Error::bug("only an inner join can do with a sample of its right side"));
        }
        let mut totals = Totals::new(shuffle.program.recipe())?;
        totals.rest_on(&shuffle.program.basis())?;
        if border.sampled == [false; 2] {
            totals.keep_only_sums();
        }
        let matched = border.new_left().map(|parcel| BooleanBuffer::new_unset(parcel.rows())).collect();
        let mut encounter = Self { shuffle, border, portion, totals, matched, key_rows: 0.0 };
        if border.sampled[Right] {
            encounter.weigh_left_keys()?;
        }
        for side in [Left, Right] {
            encounter.note(side, shuffle.heaviest_of(&border.keys[side])?);
        }
        Ok(encounter)
    }

    /// Indexes the right side, one portion each time that it is asked.
    pub fn partners(&self) -> impl Iterator<Item = Result<Partners>> + use<'a> {
        match self.shuffle.refold(Right).filter(|_| !self.border.sampled[Right]) {
            Some(shape) => Either::Left(self.folded_partners(shape)),
            None => Either::Right(self.partners_by_parcels()),
        }
    }

    /// A whole side that is folded may shrink a hundredfold, so its portions are cut by what is left of it. It can
    /// then be kept for the rounds to come, and each left row is looked up once.
    fn folded_partners(
        &self,
        (keys, sums): (Vec<Scalar>, Vec<Polynomial>),
    ) -> impl Iterator<Item = Result<Partners>> + use<'a> {
        let &Self { shuffle, border: Border { right, .. }, portion, .. } = self;
        let (mut old, mut new) = (&right.old[..], &right.new[..]);
        let total = |of: fn(&Parcel) -> usize| old.iter().chain(new).map(of).sum::<usize>().max(1);
        let most_keys = portion / total(Parcel::working_bytes).div_ceil(total(Parcel::rows));
        std::iter::from_fn(move || {
            let fold = |parcels: &mut &[Parcel], most_keys| {
                shuffle.fold_some(parcels, Marking::Certain, (&keys, &sums), most_keys)
            };
            (old.len() + new.len() > 0).then(|| {
                let mut frames = vec![fold(&mut old, most_keys)?];
                let old_rows = frames[0].rows();
                if old.is_empty() {
                    frames.push(fold(&mut new, most_keys.saturating_sub(old_rows))?);
                }
                frames.retain(|frame| frame.rows() > 0);
                let index =
                    Index::marked(shuffle.joined_up(Right, frames)?, &shuffle.lookup.keys, shuffle.stop)?;
                Partners::new(shuffle, vec![(index, old_rows as u32)])
            })
        })
    }

    fn partners_by_parcels(&self) -> impl Iterator<Item = Result<Partners>> + use<'a> {
        let &Self { shuffle, border: Border { right, sampled, .. }, portion, .. } = self;
        let (passes, all) = (self.passes(), [&right.old[..], &right.new].concat());
        let lengths: Vec<_> = portions(&all, portion / passes.len()).map(<[Parcel]>::len).collect();
        let (mut old, mut new) = (&right.old[..], &right.new[..]);
        lengths.into_iter().map(move |length| {
            let old = old.split_off(..length.min(old.len())).unwrap_or_default();
            let new = new.split_off(..length - old.len()).unwrap_or_default();
            let index = |margins: &[bool; 2]| {
                let (mut frames, mut rows) = (Vec::new(), [0; 2]);
                for (parcels, rows) in [old, new].into_iter().zip(&mut rows) {
                    let marking = Marking::of(margins[Right], sampled[Right]);
                    shuffle.open_all(Right, parcels, marking, portion, &mut |frame| {
                        *rows += frame.rows() as u32;
                        frames.push(frame);
                        Ok(())
                    })?;
                }
                Ok((
                    Index::marked(shuffle.joined_up(Right, frames)?, &shuffle.lookup.keys, shuffle.stop)?,
                    rows[0],
                ))
            };
            Partners::new(shuffle, passes.iter().map(index).collect::<Result<_>>()?)
        })
    }

    /// Joins the left side with one portion of the right.
    pub fn meet(&mut self, partners: &Partners) -> Result<()> {
        let Self { shuffle, border, portion, .. } = *self;
        let join = shuffle.join;
        self.key_rows += partners.key_rows;
        self.note(Right, self.key_rows);
        let old_left: Vec<_> = border.old_left().cloned().collect();
        let new_left: Vec<_> = border.new_left().cloned().collect();
        for (margins, (index, old_rows)) in self.passes().into_iter().zip(&partners.indexes) {
            let marking = if margins == [false, true] { Marking::Partner } else { Marking::Own };
            let mut matched = std::mem::take(&mut self.matched);
            let meet = |frame: &Frame, from_row: u32, sink: Sink| {
                shuffle.program.waste.note_shuffled(frame.rows());
                index.pair_up(join, frame, index.find(frame, &join.left_keys)?, from_row, sink)
            };
            self.add(margins, &mut |sink| {
                shuffle.open_all(Left, &old_left, marking, portion, &mut |frame| {
                    meet(&frame, *old_rows, sink).map(drop)
                })?;
                let mut matched = matched.iter_mut().filter(|_| join.kind != JoinKind::Inner);
                shuffle.open_all(Left, &new_left, marking, portion, &mut |frame| {
                    let here = meet(&frame, 0, sink)?;
                    matched.next().into_iter().for_each(|so_far| *so_far = &*so_far | &here);
                    Ok(())
                })
            })?;
            self.matched = matched;
        }
        Ok(())
    }

    /// Once every portion has been met. The left rows of the common range are left unsettled.
    pub fn finish(mut self) -> Result<(Partial, Verdicts)> {
        let mut matched = std::mem::take(&mut self.matched);
        let verdicts = Verdicts::of(&matched.split_off(self.border.left.new.len()));
        self.add_lone_rows(&self.border.left.new, matched)?;
        Ok((self.totals.into_partial()?, verdicts))
    }

    /// Settles the left rows of the common range, by the verdicts of all the owners.
    pub fn settle(mut self, verdicts: &Verdicts) -> Result<Partial> {
        let (parcels, mut rows) = (&self.border.common_left.new, 0..);
        let matched =
            |parcel: &Parcel| rows.by_ref().take(parcel.rows()).map(|row| verdicts.get(row)).collect();
        self.add_lone_rows(parcels, parcels.iter().map(matched).collect())?;
        self.totals.into_partial()
    }

    fn add_lone_rows(&mut self, parcels: &[Parcel], matched: Vec<BooleanBuffer>) -> Result<()> {
        let shuffle = self.shuffle;
        if shuffle.join.kind == JoinKind::Inner {
            return Ok(());
        }
        let nobody =
            Index::marked(shuffle.joined_up(Right, Vec::new())?, &shuffle.lookup.keys, shuffle.stop)?;
        self.add(self.border.sampled, &mut |sink| {
            let mut rows = parcels.iter().zip(&matched);
            rows.try_for_each(|(parcel, matched)| {
                nobody.lone_rows(shuffle.join, &shuffle.open(parcel)?, matched, sink)
            })
        })
    }

    /// For each pass over the border, the sides whose margins it adds to. One pass nearly always does for both.
    /// But where both sides are folded, each has a pass in which the other forgets its slices and folds further:
    /// a key that was in a thousand slices on both sides then makes two thousand pairs, and not a million.
    fn passes(&self) -> Vec<[bool; 2]> {
        let is_folded = |side| matches!(self.shuffle.rows(side), Step::Fold { .. });
        match self.border.sampled {
            [true, true] if is_folded(Left) && is_folded(Right) => {
                vec![[true, false], [false, true]]
            }
            sampled => vec![sampled],
        }
    }

    /// Runs the rest of the recipe on some joined rows, and adds them up.
    fn add(&mut self, margins: [bool; 2], joined: Feed) -> Result<()> {
        let (program, totals) = (self.shuffle.program, &mut self.totals);
        let counts = self.shuffle.runner().meet(joined, &mut |frame| match margins {
            [false, false] => totals.add_rows(program.recipe(), &frame),
            _ => totals.add_matches(program.recipe(), &frame, margins),
        })?;
        if margins[Left] {
            totals.count(&counts);
        }
        Ok(())
    }

    /// A right row adds to a sum as much as its partners weigh, and they may be outliers.
    fn weigh_left_keys(&mut self) -> Result<()> {
        let Self { shuffle, border, portion, .. } = *self;
        let (left, mut heaviest) = (Vec::from_iter(border.old_left().chain(border.new_left()).cloned()), 0.0);
        for parcels in portions(&left, portion) {
            let frames = parcels.iter().map(|parcel| shuffle.open(parcel)).collect::<Result<_>>()?;
            let index =
                Index::marked(shuffle.joined_up(Left, frames)?, &shuffle.join.left_keys, shuffle.stop)?;
            heaviest += heaviest_key(shuffle, Left, &index, border.left_fraction)?;
        }
        self.note(Left, heaviest);
        Ok(())
    }

    /// Semi and anti joins only remove rows, however many partners those have.
    fn note(&mut self, side: Side, key_rows: f32) {
        if matches!(self.shuffle.join.kind, JoinKind::Inner | JoinKind::Left) {
            let input = self.shuffle.rows(side).driver();
            let mut counts = vec![Counts::default(); input + 1];
            counts[input].key_rows = key_rows;
            self.totals.count(&counts);
        }
    }
}

fn heaviest_key(shuffle: Shuffle, side: Side, index: &Index, left_fraction: f64) -> Result<f32> {
    let counts = count_columns(shuffle.program.recipe(), shuffle.rows(side));
    Ok(index
        .weights(&counts, |mark| weight_of_row(side, mark, left_fraction))?
        .into_iter()
        .fold(0.0, f32::max))
}

impl Border {
    /// The memory that it would take to join it in one portion.
    pub fn working_bytes(&self) -> usize {
        let right: usize = [&self.right.old, &self.right.new, &self.keys[Left], &self.keys[Right]]
            .into_iter()
            .flatten()
            .map(Parcel::working_bytes)
            .sum();
        let left: usize = self.old_left().chain(self.new_left()).map(Parcel::working_bytes).sum();
        if self.sampled[Right] { left.max(2 * right) } else { right }
    }

    fn old_left(&self) -> impl Iterator<Item = &Parcel> {
        self.left.old.iter().chain(&self.common_left.old)
    }

    fn new_left(&self) -> impl Iterator<Item = &Parcel> {
        self.left.new.iter().chain(&self.common_left.new)
    }
}

impl Partners {
    fn new(shuffle: Shuffle, indexes: Vec<(Index, u32)>) -> Result<Self> {
        Ok(Self { key_rows: heaviest_key(shuffle, Right, &indexes[0].0, 1.0)?, indexes })
    }

    pub fn bytes(&self) -> usize {
        self.indexes.iter().map(|(index, _)| index.bytes()).sum()
    }
}

impl Verdicts {
    fn of(matched: &[BooleanBuffer]) -> Self {
        let all: BooleanBuffer = matched.iter().flatten().collect();
        Self(all.bit_chunks().iter_padded().collect())
    }

    fn get(&self, row: usize) -> bool {
        self.0.get(row / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    pub fn merge(&mut self, other: Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }
}

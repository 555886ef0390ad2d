//! An owner's part: one range's blocks to totals.
//!
//! The right side is indexed a *portion* at a time, as much as the owner has memory for, and the left side is
//! looked up in each, block by block. One bit for each left row says whether it has had a partner, and
//! after the last portion that decides its place in a semi, anti or left join. A left row of the common range
//! meets a part of its partners at every owner. So owners return those bits as *verdicts*, and the row is
//! settled once more, by one owner that is given them all.

use arrow::buffer::BooleanBuffer;
use ballpark_error::{Error, Result};
use ballpark_estimate::Mark;
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::{JoinKind, Polynomial, Side, Step};
use ballpark_sql::Scalar;
use ballpark_storage::mapped;
use itertools::Either;
use serde::{Deserialize, Serialize};

use super::block::portions;
use super::cells::Deal;
use super::entries::Entries;
use super::folded::FoldedSide;
use super::marking::weight_of_row;
use super::matches::Matches;
use super::{Routing, Shuffle, ShuffleBlock};
use crate::dictionary::ABSENT;
use crate::fold::refold;
use crate::frame::Frame;
use crate::join::Index;
use crate::lineage::count_columns;
use crate::steps::{Feed, Sink};
use crate::{Counts, Partial, Totals};

/// Left rows are summed by key before they are joined if they are so many times the keys. That is given up at so many
/// entries for each key, which bounds its memory.
const ROWS_TO_SUM: usize = 2;
const MOST_ENTRIES_OF_A_KEY: usize = 2;

/// One side's blocks.
#[derive(Clone, Default)]
pub struct Arrivals {
    /// These have met the other side's old ones in earlier rounds.
    pub old: Vec<ShuffleBlock>,
    pub new: Vec<ShuffleBlock>,
}

/// What an owner joins in one round.
#[derive(Default)]
pub struct Border {
    pub left: Arrivals,
    /// In the order of their senders' receipts, which is the same at every owner.
    pub common_left: Arrivals,
    pub right: Arrivals,
    /// For each side whose rows are deferred, all its keys. They tell how much a key can weigh.
    pub keys: [Vec<ShuffleBlock>; 2],
    /// For each side, whether an estimate will rest on a sample of it. Only then does it have margins.
    pub sampled: [bool; 2],
    /// For each side, the least chance that an ordinary unit has had of being read. It is zero for a side whose outliers
    /// are known in another way, and so must not add to the weight of their keys.
    pub fractions: [f64; 2],
}

/// A portion of one side, ready for the other's rows to be looked up in.
pub struct Partners {
    index: Index,
    /// Present if it is by the places of its keys' cells, should they have any.
    deal: Option<Deal>,
    /// Where the other side's old rows find the new ones.
    new: NewRows,
    /// The most rows that it has of any key.
    key_rows: f32,
}

enum NewRows {
    None,
    /// In the same index.
    From(u32),
    /// Old and new rows have been summed together there.
    Apart(Index),
}

/// For each new left row of the common range, whether it has a partner.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Verdicts(Vec<u64>);

/// A border that is being joined.
pub struct Encounter<'a> {
    shuffle: Shuffle<'a>,
    border: &'a Border,
    /// Absent if hot keys bring it cells of other ranges.
    deal: Option<Deal>,
    /// The most memory for one index or one fold.
    portion: usize,
    totals: Totals,
    /// For each new left block, the common ones last.
    matched: Vec<BooleanBuffer>,
    /// The most rows that a key can have in the portions so far.
    key_rows: f32,
}

impl<'a> Encounter<'a> {
    pub fn new(shuffle: Shuffle<'a>, border: &'a Border, routing: &Routing, portion: usize) -> Result<Self> {
        if shuffle.join.kind != JoinKind::Inner && border.sampled[Right] {
            return Err(Error::bug("only an inner join can do with a sample of its right side"));
        }
        let mut totals = Totals::new(shuffle.program.worker_plan())?;
        totals.rest_on(&shuffle.program.basis())?;
        if border.sampled == [false; 2] {
            totals.keep_only_sums();
        }
        let matched = border.new_left().map(|block| BooleanBuffer::new_unset(block.rows())).collect();
        let deal = (routing.hot_keys() == 0).then(|| Deal::new(routing.ranges()));
        let mut encounter = Self { shuffle, border, deal, portion, totals, matched, key_rows: 0.0 };
        if encounter.has_a_pass_for_each_side() {
            encounter.add_right_margins()?;
        } else if border.sampled[Right] {
            encounter.weigh_left_keys()?;
        }
        for side in [Left, Right] {
            encounter.note(side, shuffle.heaviest_of(&border.keys[side])?);
        }
        Ok(encounter)
    }

    /// Indexes the right side, one portion each time that it is asked.
    pub fn partners(&self) -> impl Iterator<Item = Result<Partners>> + use<'a> {
        let needs_no_slices = !self.border.sampled[Right] || self.has_a_pass_for_each_side();
        match refold(self.shuffle.rows(Right)).filter(|_| needs_no_slices) {
            Some(shape) => Either::Left(self.folded_partners(Right, &self.border.right, shape)),
            None => Either::Right(self.partners_by_blocks()),
        }
    }

    /// A side that is folded may shrink a hundredfold, so its portions are cut by what is left of it. A whole one can
    /// then be kept for the rounds to come, and each left row is looked up once.
    fn folded_partners<'b>(
        &self,
        side: Side,
        arrivals: &'b Arrivals,
        shape: (Vec<Scalar>, Vec<Polynomial>),
    ) -> impl Iterator<Item = Result<Partners>> + use<'a, 'b> {
        let &Self { shuffle, border, deal, portion, .. } = self;
        let total = |of: fn(&ShuffleBlock) -> usize| {
            arrivals.old.iter().chain(&arrivals.new).map(of).sum::<usize>().max(1)
        };
        let rows = total(ShuffleBlock::rows);
        let most_entries = (portion / total(ShuffleBlock::working_bytes).div_ceil(rows)).max(1);
        let [mut old, mut new] = [&arrivals.old, &arrivals.new].map(|it| shuffle.frames(side, it).peekable());
        std::iter::from_fn(move || {
            (old.peek().is_some() || new.peek().is_some()).then(|| {
                let expected = rows.min(2 * most_entries);
                let mut folded =
                    FoldedSide::new(shuffle, (side, deal), shape.clone(), border.sampled[side], expected);
                let (mut prefixes, has_new) = (Vec::new(), new.peek().is_some());
                for frames in [&mut new, &mut old] {
                    let mut has_added = false;
                    while let Some(frame) = frames.next_if(|_| folded.entries() < most_entries) {
                        folded.add(&frame?)?;
                        has_added = true;
                    }
                    prefixes.extend(has_added.then(|| folded.prefix()));
                }
                let mut indexes = folded.into_indexes(prefixes)?;
                let index = indexes.pop().ok_or_else(|| Error::bug("a portion has no rows"))?;
                let alone = if has_new { NewRows::From(0) } else { NewRows::None };
                let key_rows = heaviest_key(shuffle, side, &index, border)?;
                Ok(Partners { index, deal, new: indexes.pop().map_or(alone, NewRows::Apart), key_rows })
            })
        })
    }

    fn partners_by_blocks(&self) -> impl Iterator<Item = Result<Partners>> + use<'a> {
        let &Self { shuffle, border, portion, .. } = self;
        let Border { right, sampled, .. } = border;
        let all = [&right.old[..], &right.new].concat();
        let lengths: Vec<_> = portions(&all, portion).map(<[ShuffleBlock]>::len).collect();
        let mut end = 0;
        lengths.into_iter().map(move |length| {
            let first = end;
            end += length;
            let mut rows = shuffle.open_together(Right, &all[first..end])?;
            if !sampled[Right] {
                rows.draws.fill(Mark::default().0);
            }
            let old_rows: usize = right.old.iter().take(end).skip(first).map(ShuffleBlock::rows).sum();
            let index = Index::marked(rows, &shuffle.lookup.keys, shuffle.stop)?;
            let key_rows = heaviest_key(shuffle, Right, &index, border)?;
            Ok(Partners { index, deal: None, new: NewRows::From(old_rows as u32), key_rows })
        })
    }

    /// Joins the left side with one portion of the right.
    pub fn meet(&mut self, partners: &Partners) -> Result<()> {
        self.key_rows += partners.key_rows;
        self.note(Right, self.key_rows);
        let margins = if self.has_a_pass_for_each_side() { [true, false] } else { self.border.sampled };
        self.probe((Left, &self.border.all_left()), partners, margins)
    }

    /// The pass in which the left side is indexed. It finds the heaviest left key too.
    fn add_right_margins(&mut self) -> Result<()> {
        let shape =
            refold(self.shuffle.rows(Left)).ok_or_else(|| Error::bug("the left side is not folded"))?;
        let (border, left, mut heaviest) = (self.border, self.border.all_left(), 0.0);
        for partners in self.folded_partners(Left, &left, shape) {
            let partners = partners?;
            heaviest += partners.key_rows;
            self.probe((Right, &border.right), &partners, [false, true])?;
        }
        self.note(Left, heaviest);
        Ok(())
    }

    /// Joins one side's old rows with the new partners, and its new rows with all.
    fn probe(
        &mut self,
        (side, rows): (Side, &Arrivals),
        partners: &Partners,
        margins: [bool; 2],
    ) -> Result<()> {
        let (shuffle, mut matched) = (self.shuffle, std::mem::take(&mut self.matched));
        let meet = |(index, from_row): (&Index, u32), frame: Frame, sink: Sink| {
            shuffle.program.waste.note_shuffled(frame.rows());
            index.pair_up(shuffle.join, &frame, partners.find(shuffle, side, &frame)?, from_row, sink)
        };
        let all = (&partners.index, 0);
        let new = match &partners.new {
            NewRows::None => None,
            NewRows::From(row) => Some((&partners.index, *row)),
            NewRows::Apart(index) => Some((index, 0)),
        };
        self.add(margins, &mut |sink| {
            if let Some(new) = new {
                shuffle.frames(side, &rows.old).try_for_each(|frame| meet(new, frame?, sink).map(drop))?;
            }
            if shuffle.join.kind == JoinKind::Inner {
                let mut frames = shuffle.frames(side, &rows.new);
                let count: usize = rows.new.iter().map(ShuffleBlock::rows).sum();
                if margins == [false; 2] && count >= ROWS_TO_SUM * partners.index.keys() {
                    sum_and_join(shuffle, &mut frames, partners, sink)?;
                }
                return frames.try_for_each(|frame| meet(all, frame?, sink).map(drop));
            }
            for (block, so_far) in rows.new.iter().zip(&mut matched) {
                *so_far = &*so_far | &meet(all, shuffle.open(block)?, sink)?;
            }
            Ok(())
        })?;
        self.matched = matched;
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
        let (blocks, mut rows) = (&self.border.common_left.new, 0..);
        let matched =
            |block: &ShuffleBlock| rows.by_ref().take(block.rows()).map(|row| verdicts.get(row)).collect();
        self.add_lone_rows(blocks, blocks.iter().map(matched).collect())?;
        self.totals.into_partial()
    }

    fn add_lone_rows(&mut self, blocks: &[ShuffleBlock], matched: Vec<BooleanBuffer>) -> Result<()> {
        let shuffle = self.shuffle;
        if shuffle.join.kind == JoinKind::Inner {
            return Ok(());
        }
        let nobody =
            Index::marked(shuffle.joined_up(Right, Vec::new())?, &shuffle.lookup.keys, shuffle.stop)?;
        self.add(self.border.sampled, &mut |sink| {
            let mut rows = blocks.iter().zip(&matched);
            rows.try_for_each(|(block, matched)| {
                nobody.lone_rows(shuffle.join, &shuffle.open(block)?, matched, sink)
            })
        })
    }

    /// One pass nearly always adds to the margins of both sides. But where both are folded, each has a pass in which the
    /// other forgets its slices and folds further: a key that was in a thousand slices on both sides then makes two
    /// thousand pairs, and not a million.
    fn has_a_pass_for_each_side(&self) -> bool {
        let is_folded = |side| matches!(self.shuffle.rows(side), Step::Fold { .. });
        self.border.sampled == [true; 2] && is_folded(Left) && is_folded(Right)
    }

    /// Runs the rest of the worker plan on some joined rows, and adds them up.
    fn add(&mut self, margins: [bool; 2], joined: Feed) -> Result<()> {
        let mut matches = Matches::new(self.shuffle.program.worker_plan(), &mut self.totals, margins);
        let counts = self.shuffle.runner().meet(joined, &mut |frame| matches.add(frame))?;
        matches.flush()?;
        if margins[Left] {
            self.totals.count(&counts);
        }
        Ok(())
    }

    /// A right row adds to a sum as much as its partners weigh, and they may be outliers.
    fn weigh_left_keys(&mut self) -> Result<()> {
        let Self { shuffle, border, portion, .. } = *self;
        let (left, mut heaviest) = (Vec::from_iter(border.old_left().chain(border.new_left()).cloned()), 0.0);
        for blocks in portions(&left, portion) {
            let index =
                Index::marked(shuffle.open_together(Left, blocks)?, &shuffle.join.left_keys, shuffle.stop)?;
            heaviest += heaviest_key(shuffle, Left, &index, border)?;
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

/// Where no estimate needs to know their slices, the rows of a folded left side are summed by the ids of their keys, and each
/// key then meets its partners once. It leaves the rest of the frames if their labels prove too many.
fn sum_and_join(
    shuffle: Shuffle,
    frames: &mut dyn Iterator<Item = Result<Frame>>,
    partners: &Partners,
    sink: Sink,
) -> Result<()> {
    let (Some(shape), index) = (refold(shuffle.rows(Left)), &partners.index) else { return Ok(()) };
    // The rows with no partner share one more id.
    let (mut entries, unmatched) = (Entries::new(shuffle, Left, shape, false), index.keys() as u32);
    while entries.keys().len() <= MOST_ENTRIES_OF_A_KEY * index.keys()
        && let Some(frame) = frames.next().transpose()?
    {
        shuffle.program.waste.note_shuffled(frame.rows());
        let ids = mapped(&partners.find(shuffle, Left, &frame)?, move |id| id.min(unmatched));
        entries.add(&frame, &ids, index.keys() + 1)?;
    }
    let prefix = entries.prefix();
    let rows = entries.rows(&prefix, Vec::from_iter(0..prefix.entries as u32))?;
    let ids = mapped(entries.keys(), move |id| if id == unmatched { ABSENT } else { id });
    index.pair_up(shuffle.join, &rows, ids, 0, sink).map(drop)
}

/// It is zero where nothing will be estimated.
fn heaviest_key(shuffle: Shuffle, side: Side, index: &Index, border: &Border) -> Result<f32> {
    let &Border { sampled, fractions, .. } = border;
    if sampled == [false; 2] {
        return Ok(0.0);
    }
    let counts = count_columns(shuffle.program.worker_plan(), shuffle.rows(side));
    Ok(index.weights(&counts, |mark| weight_of_row(side, mark, fractions))?.into_iter().fold(0.0, f32::max))
}

impl Border {
    /// The memory that it would take to join it in one portion.
    pub fn working_bytes(&self) -> usize {
        let right: usize = [&self.right.old, &self.right.new, &self.keys[Left], &self.keys[Right]]
            .into_iter()
            .flatten()
            .map(ShuffleBlock::working_bytes)
            .sum();
        let left: usize = self.old_left().chain(self.new_left()).map(ShuffleBlock::working_bytes).sum();
        if self.sampled[Right] { left.max(2 * right) } else { right }
    }

    fn all_left(&self) -> Arrivals {
        Arrivals { old: self.old_left().cloned().collect(), new: self.new_left().cloned().collect() }
    }

    fn old_left(&self) -> impl Iterator<Item = &ShuffleBlock> {
        self.left.old.iter().chain(&self.common_left.old)
    }

    fn new_left(&self) -> impl Iterator<Item = &ShuffleBlock> {
        self.left.new.iter().chain(&self.common_left.new)
    }
}

impl Partners {
    /// The id of each row's key, which is the same in both its indexes.
    fn find(&self, shuffle: Shuffle, side: Side, frame: &Frame) -> Result<Vec<u32>> {
        self.index.find_keys(&shuffle.indexed_keys(side, frame, self.deal)?, frame.rows())
    }

    pub fn bytes(&self) -> usize {
        self.index.bytes() + if let NewRows::Apart(index) = &self.new { index.bytes() } else { 0 }
    }

    /// For later rounds, in which all its rows are old.
    pub fn aged(self) -> Self {
        Self { new: NewRows::None, ..self }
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

//! The rows that an owner has been sent so far, and which of them a small round needs.
//!
//! While both sides are sampled, each round joins the new rows of either side with the old rows of the other. After
//! many small rounds, the old rows are in thousands of tiny blocks, and few of them have a new partner. So blocks
//! are merged as they come, and each round begins with a semi-join reduction of the old rows by the new rows' keys.
//! The rows stay packed, and can spill. An index of them would take about ten times the memory.

use arrow::buffer::BooleanBuffer;
use ballpark_error::Result;
use ballpark_plan::Side;
use ballpark_plan::Side::{Left, Right};
use itertools::Itertools;

use super::block::portions;
use super::marking::weight_of_row;
use super::{Arrivals, Border, Shuffle, ShuffleBlock};
use crate::dictionary::{ABSENT, Dictionary};
use crate::frame::Frame;

/// Blocks are merged until they take about this much memory to index.
const MERGED_BYTES: usize = 2 << 20;
/// Rows that a round needs are packed once they take this much.
const SELECTED_BYTES: usize = 256 << 10;

/// Accounts for a new block's memory, or spills it.
type Keep<'a> = &'a dyn Fn(ShuffleBlock) -> Result<ShuffleBlock>;

/// Both sides of one range of an inner join.
#[derive(Default)]
pub struct Accumulated {
    blocks: [Vec<ShuffleBlock>; 2],
    /// That of the last round.
    fractions: [f64; 2],
}

impl Accumulated {
    /// The memory that it would take to join all its rows in one portion.
    pub fn working_bytes(&self) -> usize {
        2 * self.blocks.iter().flatten().map(ShuffleBlock::working_bytes).sum::<usize>()
    }

    /// Adds a border's rows, none of which may have been added before. Returns a border that adds the same to the
    /// query's totals as one with every old row.
    ///
    /// The totals also record the heaviest key so far. So a key's old rows are needed not only if it has a new
    /// partner, but whenever its weight has grown.
    pub fn advance(
        &mut self,
        shuffle: Shuffle,
        border: &Border,
        portion: usize,
        keep: Keep,
    ) -> Result<Border> {
        let merge = |side, blocks: &[ShuffleBlock]| shuffle.merged(side, blocks, keep);
        let Border { left, common_left, right, .. } = border;
        self.blocks[Left].extend(merge(Left, &[&left.old[..], &common_left.old].concat())?);
        self.blocks[Right].extend(merge(Right, &right.old)?);
        let new = [merge(Left, &[&left.new[..], &common_left.new].concat())?, merge(Right, &right.new)?];

        let keys = self.grown_keys(shuffle, &new, border.fractions, portion)?;
        self.fractions = border.fractions;
        let mut arrivals = |side: Side| -> Result<Arrivals> {
            let old = match &keys {
                Some(keys) => shuffle.with_keys(side, &self.blocks[side], keys, keep)?,
                None => self.blocks[side].clone(),
            };
            self.blocks[side].extend_from_slice(&new[side]);
            Ok(Arrivals { old, new: new[side].clone() })
        };
        Ok(Border {
            left: arrivals(Left)?,
            right: arrivals(Right)?,
            sampled: border.sampled,
            fractions: border.fractions,
            ..Border::default()
        })
    }

    /// The keys of the new rows, and of the old rows that weigh more at this `fractions`, unless they take more
    /// than `most_bytes`.
    fn grown_keys(
        &self,
        shuffle: Shuffle,
        new: &[Vec<ShuffleBlock>; 2],
        fractions: [f64; 2],
        most_bytes: usize,
    ) -> Result<Option<Dictionary>> {
        let grown = |side: Side| {
            let has_grown = move |&mark: &u32| {
                weight_of_row(side, mark, fractions) > weight_of_row(side, mark, self.fractions)
            };
            let uneven = self.blocks[side].iter().filter(|block| block.has_outliers());
            uneven.map(move |block| -> Result<(Side, Frame)> {
                let frame = shuffle.open(block)?;
                let rows: BooleanBuffer = frame.draws.iter().map(has_grown).collect();
                Ok((side, frame.filter(&rows)?))
            })
        };
        let new_rows = |side: Side| new[side].iter().map(move |block| Ok((side, shuffle.open(block)?)));
        let mut keys = Dictionary::new(shuffle.keys(Left).len(), 0);
        for rows in grown(Left).chain(grown(Right)).chain(new_rows(Left)).chain(new_rows(Right)) {
            let (side, frame) = rows?;
            keys.intern(&frame.keys(shuffle.keys(side))?, frame.rows())?;
            if keys.bytes() > most_bytes {
                return Ok(None);
            }
        }
        Ok(Some(keys))
    }
}

impl Shuffle<'_> {
    fn merged(self, side: Side, blocks: &[ShuffleBlock], keep: Keep) -> Result<Vec<ShuffleBlock>> {
        let merge = |blocks: &[ShuffleBlock]| match blocks {
            [only] => Ok(only.clone()),
            _ => keep(self.packed(side, blocks.iter().map(|block| self.open(block)).try_collect()?)?),
        };
        portions(blocks, MERGED_BYTES).map(merge).collect()
    }

    fn with_keys(
        self,
        side: Side,
        blocks: &[ShuffleBlock],
        keys: &Dictionary,
        keep: Keep,
    ) -> Result<Vec<ShuffleBlock>> {
        let (mut selected, mut frames, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (at, block) in blocks.iter().enumerate() {
            let frame = self.open(block)?;
            let ids = keys.find(&frame.keys(self.keys(side))?, frame.rows())?;
            let frame = frame.filter(&BooleanBuffer::collect_bool(ids.len(), |row| ids[row] != ABSENT))?;
            if frame.rows() > 0 {
                bytes += frame.bytes();
                frames.push(frame);
            }
            if bytes >= SELECTED_BYTES || (bytes > 0 && at + 1 == blocks.len()) {
                selected.push(keep(self.packed(side, std::mem::take(&mut frames))?)?);
                bytes = 0;
            }
        }
        Ok(selected)
    }

    fn packed(self, side: Side, frames: Vec<Frame>) -> Result<ShuffleBlock> {
        ShuffleBlock::of(&self.joined_up(side, frames)?, true)
    }
}

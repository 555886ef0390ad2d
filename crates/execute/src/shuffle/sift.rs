//! Filters from blocks, and blocks through filters.
//!
//! A filter of the whole right side rules a left row out for good. A filter of a sample only *defers* a row: it
//! stays in its block, and is sifted again in the next round.
//!
//! An owner that defers rows still needs two things of all of them: their keys, to make a filter of, and the most that any
//! key weighs, since an interval must allow for keys that the other side's sample has not met. So it is sent *keys
//! alone*: sorted fingerprints, as the gaps between them, each with its weight.

use std::sync::Arc;

use arrow::array::Int64Array;
use ballpark_error::{Error, Result};
use ballpark_plan::Side;
use itertools::Itertools;

use super::key_filter::fingerprint;
use super::marking::weight_of_row;
use super::{KeyFilter, Shuffle, ShuffleBlock};
use crate::frame::Frame;
use crate::lineage::count_columns;
use crate::numbers::Numbers;

impl Shuffle<'_> {
    /// For each block, the rows that may have a partner.
    pub fn sift(self, side: Side, blocks: &[ShuffleBlock], filter: &KeyFilter) -> Result<Vec<ShuffleBlock>> {
        let sift = |block| {
            let frame = self.open(block)?;
            let passing = self.fingerprints(side, &frame)?.map(|key| filter.may_hold(key)).collect();
            ShuffleBlock::of(&frame.filter(&passing)?, true)
        };
        blocks.iter().map(sift).collect()
    }

    /// The filter of the keys in some blocks of rows, and in some of keys alone.
    pub fn filter_of(
        self,
        side: Side,
        rows: &[ShuffleBlock],
        keys_alone: &[ShuffleBlock],
    ) -> Result<KeyFilter> {
        self.keys_in(side, rows, keys_alone).map(KeyFilter::of)
    }

    /// The filter of the keys that both sides have. Each brings some blocks of rows, and some of keys alone.
    pub fn filter_of_matches(
        self,
        rows: &[Vec<ShuffleBlock>; 2],
        keys: &[Vec<ShuffleBlock>; 2],
    ) -> Result<KeyFilter> {
        let sorted = |side| self.keys_in(side, &rows[side], &keys[side]).map(|it| it.into_iter().sorted());
        let both = sorted(Side::Left)?.dedup().merge_join_by(sorted(Side::Right)?.dedup(), u32::cmp);
        Ok(KeyFilter::of(both.filter_map(|key| Some(key.both()?.0)).collect()))
    }

    /// Most keys weigh 1, and have a block to themselves in which that takes no bits.
    pub fn keys_alone(
        self,
        side: Side,
        blocks: &[ShuffleBlock],
        fractions: [f64; 2],
    ) -> Result<Vec<ShuffleBlock>> {
        let (counts, mut keys) = (count_columns(self.program.worker_plan(), self.rows(side)), Vec::new());
        for block in blocks {
            let frame = self.open(block)?;
            let mut weights =
                frame.draws.iter().map(|&mark| weight_of_row(side, mark, fractions)).collect_vec();
            for &at in &counts {
                let counts = Numbers::of(&frame.columns[at])?;
                weights.iter_mut().zip(&*counts.floats()).for_each(|(weight, count)| *weight *= count);
            }
            keys.extend(self.fingerprints(side, &frame)?.zip(weights));
        }
        let (light, heavy): (Vec<_>, _) = summed(keys).partition(|&(_, weight)| weight == 1.0);
        let block = |keys: Vec<(u32, f64)>| {
            let mut last = 0;
            let gaps = keys.iter().map(|&(key, _)| key - std::mem::replace(&mut last, key)).collect();
            let weights = Int64Array::from_iter_values(keys.iter().map(|&(_, weight)| weight as i64));
            ShuffleBlock::of(&Frame::new(vec![Arc::new(weights)], gaps), true)
        };
        [light, heavy].into_iter().filter(|keys| !keys.is_empty()).map(block).collect()
    }

    pub(super) fn heaviest_of(self, keys_alone: &[ShuffleBlock]) -> Result<f32> {
        Ok(summed(self.open_keys(keys_alone)?).map(|(_, weight)| weight as f32).fold(0.0, f32::max))
    }

    fn keys_in(self, side: Side, rows: &[ShuffleBlock], keys_alone: &[ShuffleBlock]) -> Result<Vec<u32>> {
        let mut keys = self.open_keys(keys_alone)?.into_iter().map(|(key, _)| key).collect_vec();
        for block in rows {
            keys.extend(self.fingerprints(side, &self.open(block)?)?);
        }
        Ok(keys)
    }

    /// Each with its weight.
    fn open_keys(self, keys_alone: &[ShuffleBlock]) -> Result<Vec<(u32, f64)>> {
        let mut keys = Vec::new();
        for block in keys_alone {
            let (Frame { columns, draws: gaps, .. }, mut key) = (self.open(block)?, 0_u32);
            let weights = Numbers::of(columns.first().ok_or_else(|| Error::bug("keys have no weights"))?)?;
            keys.extend(gaps.into_iter().zip(&*weights.floats()).map(|(gap, &weight)| {
                key = key.wrapping_add(gap);
                (key, weight)
            }));
        }
        Ok(keys)
    }

    /// That of a NULL, which matches nothing, means nothing.
    fn fingerprints(self, side: Side, frame: &Frame) -> Result<impl Iterator<Item = u32> + use<>> {
        Ok(self.hashes(side, frame)?.into_iter().map(|hash| hash.map_or(0, fingerprint)))
    }
}

/// Each key once, in order, with all its weight.
fn summed(mut keys: Vec<(u32, f64)>) -> impl Iterator<Item = (u32, f64)> {
    keys.sort_unstable_by_key(|&(key, _)| key);
    keys.into_iter().coalesce(|a, b| if a.0 == b.0 { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) })
}

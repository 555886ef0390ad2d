//! Cuts one partition into slices that are safe to sample.
//!
//! A slice is a range of positions, so that a key's rows meet their partners in it. Two kinds of rows would
//! make slices so unequal that a sample could miss most of a group and never know:
//!
//! - A **hot key** is *dealt*: its rows are spread evenly over all the partition's slices, and each slice
//!   reads its few partners too.
//! - **Extreme values**, keys with so many partners that they weigh as much, and a few keys that are nearly hot
//!   are *certain*: they belong to no slice, and are read in full before any.
//!
//! Nothing is moved on disk for this. Each segment's footer names its own hot keys and extreme rows, and the
//! cut is a pure function of the partition's segments, so every copy makes the same one, and it is right
//! from the moment a load is acknowledged. All that the joins need of it is that each of the driver's rows is
//! read exactly once, together with at least its own partners.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_plan::{Step, Stop};
use ballpark_storage::{LargeKeys, MOST_PIECE_ROWS, Position, Rows, Segment, positions_of_partition};
use serde::{Deserialize, Serialize};

use crate::Segments;
use crate::chosen::{Choice, Chosen};
use crate::lineage::{Sources, needs_whole_keys};

/// Keys that are long but not hot are dealt only while that leaves a slice no more pieces than this.
const MOST_PIECES: usize = 16 << 10;
/// A dealt key's partners are read with every slice, so they must be this few, or no more than a piece.
const FEW_PARTNERS: u64 = 64;

/// Some rows of each input.
#[derive(Default)]
pub struct Slice {
    pub rows: Vec<(usize, Arc<Segment>, Range<u32>)>,
    /// For each input, the rows that count as read by this slice and by no other.
    covered: Vec<(usize, u64)>,
    /// Its positions, if it is one of a cut.
    home: Option<RangeInclusive<Position>>,
    /// Absent if it is read for all of the driver's rows.
    pub chosen: Option<Chosen>,
    pub is_certain: bool,
    /// Its share of the largest key that is dealt, in rows as they are once joined to their aligned partners.
    pub dealt: u64,
    /// If it is certain: for each input, the largest key that it leaves to sampling.
    pub largest_left: Vec<(usize, LargestKey)>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LargestKey {
    pub rows: u64,
    /// The most that small loads give any key.
    pub loose_rows: u64,
}

impl LargestKey {
    pub fn or(self, other: Self) -> Self {
        Self { rows: self.rows.max(other.rows), loose_rows: self.loose_rows.max(other.loose_rows) }
    }
}

impl Slice {
    /// Every row at these positions, with nothing set aside.
    pub fn plain(step: &Step, segments: &Segments, positions: &RangeInclusive<Position>) -> Result<Self> {
        let mut slice = Self::default();
        for input in step.aligned_inputs() {
            for segment in &segments[input] {
                slice.cover(input, segment, segment.rows_at(positions.clone())?);
            }
        }
        Ok(slice)
    }

    /// Reads it for only some of the driver's rows, which are then counted as they are found.
    pub fn narrow(&mut self, driver: usize, choice: &Arc<Choice>) {
        let has_partners = self.covered.iter().any(|&(input, _)| input != driver);
        self.chosen = Some(Chosen::new(driver, choice.clone(), has_partners));
    }

    /// For each input, the rows that this reading of it has done. The scan counts a chosen driver's.
    pub fn done(&self) -> Result<Vec<(usize, u64)>> {
        let (Some(chosen), Some(home)) = (&self.chosen, &self.home) else { return Ok(self.covered.clone()) };
        let partners = self.rows.chunk_by(|a, b| a.0 == b.0).filter(|pieces| pieces[0].0 != chosen.input);
        let count = |pieces: &[(usize, Arc<Segment>, Range<u32>)]| {
            let mut rows = Rows::new();
            pieces.iter().for_each(|(_, segment, range)| rows.push(segment, range.clone()));
            Ok((pieces[0].0, chosen.count_partners(&rows, home)?))
        };
        partners.map(count).collect()
    }

    pub fn read(&mut self, input: usize, segment: &Arc<Segment>, rows: Range<u32>) {
        if !rows.is_empty() {
            self.rows.push((input, segment.clone(), rows));
        }
    }

    /// One segment's ranges are read together if they are in order.
    fn sort_from(&mut self, first: usize) {
        self.rows[first..].sort_unstable_by_key(|(_, _, rows)| rows.start);
    }

    fn cover(&mut self, input: usize, segment: &Arc<Segment>, rows: Range<u32>) {
        match self.covered.last_mut() {
            Some((last, covered)) if *last == input => *covered += rows.len() as u64,
            _ => self.covered.push((input, rows.len() as u64)),
        }
        self.read(input, segment, rows);
    }
}

/// One partition of the driver and its aligned partners.
pub struct Cut {
    positions: RangeInclusive<Position>,
    grain: u32,
    /// Each slice's [`Slice::dealt`].
    dealt: u64,
    largest_left: Vec<(usize, LargestKey)>,
    driver: Vec<Share>,
    partners: Vec<Share>,
}

/// One segment's part in a cut. All lists of rows are sorted and do not overlap.
struct Share {
    input: usize,
    segment: Arc<Segment>,
    /// The rows of dealt keys.
    dealt: Vec<Range<u32>>,
    certain: Vec<Range<u32>>,
    /// In the driver, the rows that are not at home in their position's slice. In a partner, the rows that
    /// certain rows of the driver need, though they belong to a slice.
    aside: Vec<Range<u32>>,
}

impl Cut {
    pub fn new(
        step: &Step,
        summed: &Sources,
        segments: &Segments,
        (partition, partitions): (u32, u32),
        grain: u32,
        stop: Stop,
    ) -> Result<Self> {
        let shares = |&input: &usize| {
            let here = segments[input]
                .iter()
                .filter(|segment| segment.info().partition.is_none_or(|p| p == partition));
            here.map(move |segment| Share::new(input, segment.clone()))
        };
        let inputs = step.aligned_inputs();
        let mut cut = Self {
            positions: positions_of_partition(partition, partitions),
            grain,
            dealt: 0,
            largest_left: Vec::new(),
            driver: shares(&inputs[0]).collect(),
            partners: inputs[1..].iter().flat_map(shares).collect(),
        };
        let large_in = |shares: &[Share]| {
            LargeKeys::of(&Vec::from_iter(shares.iter().map(|it| &it.segment)), &cut.positions, stop)
        };
        let LargeKeys { hot, mut warm, rows_left, short_rows_left, loose_rows } = large_in(&cut.driver)?;
        let long = cut.driver.iter().flat_map(|share| share.segment.long_keys());
        let long: BTreeSet<_> = long.copied().filter(|key| cut.positions.contains(key)).collect();

        // Heavy keys are those on which one row of the driver can outweigh a great many others.
        let mut heavy = BTreeSet::new();
        for shares in cut.partners.chunk_by(|a, b| a.input == b.input) {
            let large = large_in(shares)?;
            heavy.extend(large.hot);
            warm.extend(large.warm);
            let largest = LargestKey { rows: large.rows_left, loose_rows: large.loose_rows };
            cut.largest_left.push((shares[0].input, largest));
        }
        // Warm keys are too small to be dealt evenly, so they are read in full as heavy ones are.
        heavy.extend(warm.difference(&hot));
        for share in &cut.partners {
            heavy.extend(share.extremes(summed, &cut.positions)?.into_iter().map(|(_, key)| key));
        }
        let mut extremes = Vec::new();
        for share in &cut.driver {
            extremes.push(share.extremes(summed, &cut.positions)?);
        }
        let extreme_keys: BTreeSet<Position> = extremes.iter().flatten().map(|&(_, key)| key).collect();
        let whole_keys = needs_whole_keys(step);
        if whole_keys {
            heavy.extend(&extreme_keys);
        }

        let worth_dealing = if long.len() * cut.driver.len() <= MOST_PIECES { &long } else { &hot };
        let mut is_long_left = !long.is_subset(worth_dealing);
        for &key in &(&(worth_dealing | &hot) | &heavy) {
            is_long_left |= !cut.set_aside(key, hot.contains(&key), heavy.contains(&key), whole_keys)?;
        }
        let piece_rows = rows_left.min(2 * u64::from(MOST_PIECE_ROWS));
        let rows = if is_long_left { rows_left } else { short_rows_left.max(piece_rows) };
        cut.largest_left.push((inputs[0], LargestKey { rows, loose_rows }));
        for (share, extremes) in cut.driver.iter_mut().zip(extremes) {
            share.certain =
                merged(share.certain.iter().cloned().chain(extremes.iter().map(|&(row, _)| row..row + 1)));
            share.aside = merged(share.certain.iter().chain(&share.dealt).cloned());
        }
        for share in &mut cut.partners {
            let needed = extreme_keys.iter().map(|&key| share.segment.rows_of(key));
            share.aside = merged(needed.collect::<Result<Vec<_>>>()?);
        }
        Ok(cut)
    }

    /// Deals a key, or makes it certain, or else leaves it where it is and returns false. Keys come in order.
    fn set_aside(&mut self, key: Position, hot: bool, heavy: bool, whole_keys: bool) -> Result<bool> {
        let shares = self.driver.iter().chain(&self.partners);
        let rows = shares.map(|share| share.segment.rows_of(key)).collect::<Result<Vec<_>>>()?;
        let count = |ranges: &[Range<u32>]| ranges.iter().map(|rows| rows.len() as u64).sum::<u64>();
        let (own, partners) = rows.split_at(self.driver.len());
        let per_slice = count(own) / u64::from(self.grain);
        let reaches_every_slice = per_slice >= 4 * u64::from(MOST_PIECE_ROWS);
        let deal =
            !whole_keys && count(partners) <= per_slice.max(FEW_PARTNERS) && (!heavy || reaches_every_slice);
        if deal {
            self.dealt = self.dealt.max(per_slice * count(partners).max(1));
        }
        let moves = deal || hot || heavy;
        if moves {
            for (share, rows) in self.driver.iter_mut().chain(&mut self.partners).zip(rows) {
                if !rows.is_empty() {
                    if deal { share.dealt.push(rows) } else { share.certain.push(rows) }
                }
            }
        }
        Ok(moves)
    }

    /// The rows that are read in full.
    pub fn certain(&self) -> Slice {
        let mut slice =
            Slice { is_certain: true, largest_left: self.largest_left.clone(), ..Slice::default() };
        for share in self.driver.iter().chain(&self.partners) {
            share.certain.iter().for_each(|rows| slice.cover(share.input, &share.segment, rows.clone()));
        }
        for Share { input, segment, certain, aside, .. } in &self.partners {
            aside
                .iter()
                .for_each(|rows| without(rows.clone(), certain, |rows| slice.read(*input, segment, rows)));
        }
        slice
    }

    pub fn slice(&self, index: u32) -> Result<Slice> {
        let width = (u64::from(self.positions.end() - self.positions.start()) + 1) / u64::from(self.grain);
        let first = u64::from(*self.positions.start()) + width * u64::from(index);
        let positions = first as Position..=(first + width - 1) as Position;
        let mut slice = Slice { home: Some(positions.clone()), dealt: self.dealt, ..Slice::default() };
        for Share { input, segment, dealt, certain, aside } in &self.driver {
            let first = slice.rows.len();
            let mut cover = |rows| slice.cover(*input, segment, rows);
            without(segment.rows_of_slice(&positions)?, aside, &mut cover);
            for rows in dealt {
                let salt = segment.info().id.as_u128() as u32;
                without(piece(rows, segment.piece_rows(), salt, index, self.grain), certain, &mut cover);
            }
            slice.sort_from(first);
        }
        for Share { input, segment, dealt, certain, .. } in &self.partners {
            let (first, home) = (slice.rows.len(), segment.rows_of_slice(&positions)?);
            without(home.clone(), certain, |rows| slice.cover(*input, segment, rows));
            for rows in dealt.iter().filter(|rows| !home.contains(&rows.start)) {
                slice.read(*input, segment, rows.clone());
            }
            slice.sort_from(first);
        }
        Ok(slice)
    }
}

impl Share {
    fn new(input: usize, segment: Arc<Segment>) -> Self {
        Self { input, segment, dealt: Vec::new(), certain: Vec::new(), aside: Vec::new() }
    }

    /// The rows of this partition with an extreme value in a summed column, and their keys.
    fn extremes(
        &self,
        summed: &Sources,
        positions: &RangeInclusive<Position>,
    ) -> Result<Vec<(u32, Position)>> {
        let here = self.segment.rows_of_slice(positions)?;
        let columns = summed.range((self.input, 0)..=(self.input, usize::MAX));
        let rows = columns
            .flat_map(|&(_, column)| self.segment.extreme_rows(column))
            .filter(|row| here.contains(row));
        rows.map(|&row| Ok((row, self.segment.position_of(row)?))).collect()
    }
}

/// The part of a dealt key's rows that falls to one slice. Where there are fewer pieces than slices, they
/// start at a slice of their own, so that the keys do not all crowd into the first.
fn piece(rows: &Range<u32>, least_rows: u32, salt: u32, slice: u32, grain: u32) -> Range<u32> {
    let len = rows.len() as u64;
    let pieces = (len / u64::from(least_rows)).clamp(1, grain.into());
    let first_slice = (rows.start ^ salt).wrapping_mul(0x9e37_79b9) >> 16;
    let index = u64::from(slice.wrapping_sub(first_slice) & (grain - 1));
    let edge = |index: u64| rows.start + (len * index.min(pieces) / pieces) as u32;
    edge(index)..edge(index + 1)
}

/// Gives `each` the parts of `rows` that lie outside the sorted `holes`.
fn without(rows: Range<u32>, holes: &[Range<u32>], mut each: impl FnMut(Range<u32>)) {
    let mut from = rows.start;
    let first = holes.partition_point(|hole| hole.end <= rows.start);
    for hole in holes[first..].iter().take_while(|hole| hole.start < rows.end) {
        if from < hole.start {
            each(from..hole.start);
        }
        from = hole.end;
    }
    if from < rows.end {
        each(from..rows.end);
    }
}

fn merged(ranges: impl IntoIterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|rows| !rows.is_empty()).collect();
    ranges.sort_unstable_by_key(|rows| rows.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn pieces_hold_every_row_once(start in 0..1000_u32, len in 0..5000_u32, salt: u32, bits in 1..9_u32) {
            let rows = start..start + len;
            let mut dealt: Vec<u32> = (0..1 << bits).flat_map(|slice| piece(&rows, 16, salt, slice, 1 << bits)).collect();
            dealt.sort_unstable();
            prop_assert!(dealt.into_iter().eq(rows));
        }

        #[test]
        fn holes_are_left_out(ends in proptest::collection::vec((0..60_u32, 0..8_u32), 0..9), from in 0..70_u32, to in 0..70_u32) {
            let holes: Vec<_> = ends.iter().map(|&(start, len)| start..start + len).collect();
            let mut left = Vec::new();
            without(from..to, &merged(holes.clone()), |rows| left.extend(rows));
            prop_assert!(left.into_iter().eq((from..to).filter(|row| !holes.iter().any(|hole| hole.contains(row)))));
        }
    }
}

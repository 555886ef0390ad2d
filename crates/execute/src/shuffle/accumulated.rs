//! The rows that an owner has been sent so far, indexed by key, as in a symmetric hash join.
//!
//! While both sides are sampled, each round joins the new rows of either side with the old rows of the other. Opening
//! all the old rows for that makes many small rounds cost the square of their number. With these indexes, a round
//! touches only the old rows that share a key with a new one. They can always be built again from the parcels.

use ballpark_error::Result;
use ballpark_plan::Side;
use ballpark_plan::Side::{Left, Right};
use hashbrown::HashMap;
use itertools::Itertools;

use super::marking::weight_of_row;
use super::parcel::portions;
use super::{Arrivals, Border, Parcel, Shuffle};
use crate::dictionary::{ABSENT, Dictionary, nulls_of};
use crate::frame::{FRAME_ROWS, Frame};

/// Small parcels are merged into batches that take about this much memory to index.
const BATCH_BYTES: usize = 4 << 20;

/// Both sides of one range of an inner join.
pub struct Accumulated([GrowingIndex; 2]);

impl Accumulated {
    pub fn new(shuffle: Shuffle) -> Self {
        Self([Left, Right].map(|side| GrowingIndex::new(side, shuffle.keys(side).len())))
    }

    /// Adds a border's rows, none of which may have been added before. Returns a border that has the same matches as
    /// one with every old row.
    pub fn advance(&mut self, shuffle: Shuffle, border: &Border) -> Result<Border> {
        let [left, right] = &mut self.0;
        left.add(shuffle, &border.left.old)?;
        left.add(shuffle, &border.common_left.old)?;
        right.add(shuffle, &border.right.old)?;

        let old_rows = [left.previous.len(), right.previous.len()];
        let new_left = [&border.left.new[..], &border.common_left.new].concat();
        let new = [left.add(shuffle, &new_left)?, right.add(shuffle, &border.right.new)?];
        let arrivals = |side: Side, other: Side| -> Result<Arrivals> {
            let mut keys = Vec::new();
            for frame in &new[other] {
                keys.extend(self.0[side].dictionary.find(&frame.keys(shuffle.keys(other))?, frame.rows())?);
            }
            Ok(Arrivals {
                old: self.0[side].rows_of(shuffle, keys, old_rows[side])?,
                new: new[side].iter().map(|frame| Parcel::of(frame, true)).try_collect()?,
            })
        };
        Ok(Border {
            left: arrivals(Left, Right)?,
            right: arrivals(Right, Left)?,
            heaviest_keys: Some(self.0.each_ref().map(|index| index.heaviest_key(border.left_fraction))),
            sampled: border.sampled,
            left_fraction: border.left_fraction,
            ..Border::default()
        })
    }
}

/// One side's rows, numbered as they came. Those of one key form a chain, from the latest back.
struct GrowingIndex {
    side: Side,
    dictionary: Dictionary,
    /// Each with the number of its first row.
    batches: Vec<(usize, Frame)>,
    /// For each row, the one before it in its chain, or [`ABSENT`].
    previous: Vec<u32>,
    /// For each key, its latest row.
    latest: Vec<u32>,
    /// For each key, what its rows weigh, apart from the `large` ones.
    weights: Vec<f64>,
    heaviest: f64,
    /// The rows of large units, whose weight grows with the sample: the key, the mark and the rows folded into each.
    large: Vec<(u32, u32, f64)>,
}

impl GrowingIndex {
    fn new(side: Side, key_columns: usize) -> Self {
        let (batches, previous, latest, weights, heaviest, large) = Default::default();
        let dictionary = Dictionary::new(key_columns, 0);
        Self { side, dictionary, batches, previous, latest, weights, heaviest, large }
    }

    /// Returns the rows that were added.
    fn add(&mut self, shuffle: Shuffle, parcels: &[Parcel]) -> Result<Vec<Frame>> {
        let add = |parcels: &[Parcel]| {
            let frames = parcels.iter().map(|parcel| shuffle.open(parcel)).try_collect()?;
            let frame = shuffle.joined_up(self.side, frames)?;
            self.add_batch(shuffle, &frame).map(|()| frame)
        };
        portions(parcels, BATCH_BYTES).map(add).collect()
    }

    fn add_batch(&mut self, shuffle: Shuffle, frame: &Frame) -> Result<()> {
        let keys = frame.keys(shuffle.keys(self.side))?;
        let (ids, nulls) = (self.dictionary.intern(&keys, frame.rows())?, nulls_of(&keys));
        let (first, counts) = (self.previous.len(), shuffle.folded_rows(self.side, frame)?);
        self.batches.push((first, frame.clone()));
        self.previous.resize(first + frame.rows(), ABSENT);
        self.latest.resize(self.dictionary.len(), ABSENT);
        self.weights.resize(self.dictionary.len(), 0.0);
        for row in (0..frame.rows()).filter(|&row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))) {
            let (key, mark) = (ids[row] as usize, frame.draws[row]);
            self.previous[first + row] = std::mem::replace(&mut self.latest[key], (first + row) as u32);
            if weight_of_row(self.side, mark, 1.0) > 1.0 {
                self.large.push((ids[row], mark, counts[row]));
            } else {
                self.weights[key] += counts[row];
                self.heaviest = self.heaviest.max(self.weights[key]);
            }
        }
        Ok(())
    }

    /// The rows numbered below `end` that have one of these keys, in order.
    fn rows_of(&self, shuffle: Shuffle, keys: Vec<u32>, end: usize) -> Result<Vec<Parcel>> {
        let present = |number: u32| (number != ABSENT).then_some(number as usize);
        let chain =
            |key: usize| std::iter::successors(present(self.latest[key]), |&row| present(self.previous[row]));
        let keys = keys.into_iter().filter_map(present).sorted_unstable().dedup();
        let rows = keys.flat_map(chain).filter(|&row| row < end).sorted_unstable().collect_vec();
        rows.chunks(FRAME_ROWS).map(|rows| Parcel::of(&self.take(shuffle, rows)?, true)).collect()
    }

    fn take(&self, shuffle: Shuffle, mut rows: &[usize]) -> Result<Frame> {
        (shuffle.stop)()?;
        let mut frames = Vec::new();
        for (first, batch) in &self.batches {
            let (here, later) = rows.split_at(rows.partition_point(|&row| row < first + batch.rows()));
            if !here.is_empty() {
                frames.push(batch.take(&here.iter().map(|row| (row - first) as u32).collect())?);
            }
            rows = later;
        }
        shuffle.joined_up(self.side, frames)
    }

    fn heaviest_key(&self, left_fraction: f64) -> f32 {
        let mut weights: HashMap<u32, f64> = HashMap::new();
        for &(key, mark, count) in &self.large {
            let weight = weights.entry(key).or_insert(self.weights[key as usize]);
            *weight += count * weight_of_row(self.side, mark, left_fraction);
        }
        weights.into_values().fold(self.heaviest, f64::max) as f32
    }
}

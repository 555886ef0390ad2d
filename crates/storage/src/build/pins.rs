//! Which rows get [pinned](crate::format) copies of their values: those that every sample reads alone, wherever its
//! slices fall.

use std::collections::BTreeSet;
use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use itertools::Itertools;

use super::order::Band;
use crate::format::MOST_READ_TOGETHER;
use crate::{Bulk, Outlier, Position};

/// Every column has a copy of each, so a table with many columns of numbers cannot pin all their outliers.
const ROWS_PER_PINNED: usize = 64;
/// A hot key with more rows than this fills enough of the block that it lies in.
const LONGEST_HOT_KEY: usize = 256;

/// In order. The shortest hot keys have the first claim, and then the outliers that lie furthest out. Values near zero
/// have none, since they matter only to the few queries that divide by them.
pub(super) fn choose<'a>(
    band: &Band,
    hot: &[Position],
    columns: impl Iterator<Item = &'a (Bulk, Vec<Outlier>)>,
) -> Vec<u32> {
    let keys = band.key_starts.set_indices().zip(&band.keys).filter(|_| !hot.is_empty());
    let hot = keys
        .filter(|(_, key)| key.rows as usize <= LONGEST_HOT_KEY && hot.binary_search(&key.position()).is_ok())
        .map(|(start, key)| start..start + key.rows as usize);
    let outliers = furthest_first(columns).map(|row| unit_of(row as usize, &band.key_starts));

    let (mut pinned, most) = (BTreeSet::new(), band.rows.len() / ROWS_PER_PINNED);
    let mut pin = |claims: &mut dyn Iterator<Item = Range<usize>>, most: usize| {
        while let Some(rows) = claims.next().filter(|_| pinned.len() < most) {
            pinned.extend(rows.map(|row| row as u32));
        }
    };
    pin(&mut hot.sorted_by_key(Range::len), most / 2);
    pin(&mut { outliers }, most);
    pinned.into_iter().collect()
}

/// The same for a segment of so many rows, each of which is read alone. They are in no order.
pub(crate) fn pins_of_outliers(columns: &[(Bulk, Vec<Outlier>)], rows: u32) -> impl Iterator<Item = u32> {
    furthest_first(columns.iter()).unique().take(rows as usize / ROWS_PER_PINNED)
}

fn furthest_first<'a>(columns: impl Iterator<Item = &'a (Bulk, Vec<Outlier>)>) -> impl Iterator<Item = u32> {
    let outliers = columns.flat_map(|(Bulk { centre, ordinary, .. }, outliers)| {
        let spread = f64::max(ordinary.high - centre, centre - ordinary.low);
        let far = outliers.iter().filter(|(_, value)| !(ordinary.low..=ordinary.high).contains(value));
        far.map(move |&(row, value)| (row, (value - centre).abs() / spread))
    });
    outliers.sorted_by(|a, b| b.1.total_cmp(&a.1)).map(|(row, _)| row)
}

/// All the rows of its key, if those are few enough to be drawn as one.
fn unit_of(row: usize, key_starts: &BooleanBuffer) -> Range<usize> {
    let is_start = |&row: &usize| row == key_starts.len() || key_starts.value(row);
    let start = (0..=row).rev().take(MOST_READ_TOGETHER).find(is_start);
    let key = start.and_then(|start| Some(start..(row + 1..=start + MOST_READ_TOGETHER).find(is_start)?));
    key.unwrap_or(row..row + 1)
}

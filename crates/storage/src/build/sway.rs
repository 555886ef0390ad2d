//! How far all the rows of one key can lie from the middle of a column, together.
//!
//! Without this, an interval must fear a key whose every row is at the column's very end. Hardly any table has one.
//! With prices around 7 and up to 50, a key of 90 rows might be out by 90 × 43. But if it lies in 15 segments, and in
//! none of them do any key's distances add up to more than 45, then it is out by 15 × 45 at most. That needs no load
//! to have seen another. And as distances never cancel, it holds for whichever rows a query keeps.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;
use arrow::util::bit_iterator::BitIndexIterator;
use itertools::Itertools;

use super::MOST_PIECE_ROWS;
use crate::Sway;

/// No piece of a dealt key has this many rows, unless every slice has one.
const PIECE_ROWS: usize = 2 * MOST_PIECE_ROWS as usize;

/// `value` is absent for a row that is NULL or listed. `hot` are the rows of each hot key, and `ordinary` the rest.
pub(super) fn measure(
    value: impl Fn(usize) -> Option<f64>,
    centre: f64,
    key_starts: &BooleanBuffer,
    ordinary: &[Range<usize>],
    hot: &[Range<usize>],
) -> Sway {
    let distance = |row: usize| value(row).map_or(0.0, |value| (value - centre).abs());
    let of_key = |rows: Range<usize>| rows.map(distance).sum::<f64>();
    let of_piece = |rows: &Range<usize>| {
        let slide = |sum: &mut f64, row: usize| {
            *sum +=
                distance(row) - if row >= rows.start + PIECE_ROWS { distance(row - PIECE_ROWS) } else { 0.0 };
            Some(*sum)
        };
        rows.clone().scan(0.0, slide).fold(0.0, f64::max)
    };
    Sway {
        centre,
        of_key: ordinary.iter().flat_map(|rows| keys_in(rows, key_starts)).map(of_key).fold(0.0, f64::max),
        of_piece: hot.iter().map(of_piece).fold(0.0, f64::max),
    }
}

/// The rows of each key among these.
pub(super) fn keys_in<'a>(
    rows: &Range<usize>,
    key_starts: &'a BooleanBuffer,
) -> impl Iterator<Item = Range<usize>> + use<'a> {
    let starts = BitIndexIterator::new(key_starts.values(), key_starts.offset() + rows.start, rows.len());
    let Range { start, end } = *rows;
    starts.map(move |at| start + at).chain([end]).tuple_windows().map(|(start, end)| start..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_counts_whole_and_a_hot_one_by_its_worst_piece() {
        let ordinary = [Some(10.0), Some(4.0), None, Some(12.0), Some(16.0)];
        let hot = (0..100).map(|row| Some(if (50..70).contains(&row) { 10.0 } else { 8.0 }));
        let values: Vec<_> = ordinary.into_iter().chain(hot).collect();
        let key_starts = BooleanBuffer::collect_bool(values.len(), |row| [0, 4, 5].contains(&row));
        let [ordinary, hot] = [0..5, 5..values.len()].map(|rows| vec![rows]);
        let sway = measure(|row| values[row], 7.0, &key_starts, &ordinary, &hot);
        assert_eq!(sway, Sway { centre: 7.0, of_key: 3.0 + 3.0 + 5.0, of_piece: 20.0 * 3.0 + 12.0 });
    }
}

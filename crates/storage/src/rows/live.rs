//! Leaving a segment's deleted rows out of some ranges of it.

use std::ops::Range;

use crate::format::Selection;
use crate::offsets::set_bits;
use crate::{Mask, Segment};

/// Ranges that are shorter than this on average are quicker to read as a list of rows.
const SHORT_RANGE: usize = 12;
/// The same for the stretches between deleted rows. A list of nearly all of a page's rows is picked from it in bulk.
const SHORT_BETWEEN_DELETED: usize = 64;
/// A shorter range is not worth the buffers that listing it without branches takes.
const LISTED_IN_BULK: usize = 128;

/// The rows of some ascending ranges that are not deleted, in the form that is quicker to read.
pub(super) fn live_among<'a>(
    segment: &Segment,
    ranges: impl Iterator<Item = &'a Range<u32>> + Clone,
) -> Selection {
    let (count, stored) =
        ranges.clone().fold((0, 0), |(count, stored), rows| (count + 1, stored + rows.len()));
    let deleted = segment.mask().map_or(0, |mask| ranges.clone().map(|rows| mask.count_in(rows)).sum());
    let are_short = stored - deleted < SHORT_RANGE * count + SHORT_BETWEEN_DELETED * deleted;
    match segment.mask().filter(|_| deleted > 0) {
        None if stored == count && ranges.clone().all(|rows| !rows.is_empty()) => {
            Selection::List(ranges.map(|rows| rows.start).collect())
        }
        None if are_short => Selection::List(ranges.cloned().flatten().collect()),
        None => Selection::Ranges(ranges.cloned().collect()),
        Some(mask) if are_short => {
            let mut live = Vec::with_capacity(stored - deleted);
            ranges.for_each(|rows| list_rows(mask, rows, &mut live));
            Selection::List(live)
        }
        Some(mask) => {
            let mut live = Vec::with_capacity(count + deleted);
            ranges.for_each(|rows| list_stretches(mask, rows, &mut live));
            Selection::Ranges(live)
        }
    }
}

fn list_rows(mask: &Mask, rows: &Range<u32>, out: &mut Vec<u32>) {
    if rows.len() < LISTED_IN_BULK {
        return out.extend(rows.clone().filter(|&row| !mask.contains(row)));
    }
    let (first, live) = mask.live_bits(rows);
    out.extend(set_bits(&live).into_iter().map(|offset| first + offset));
}

fn list_stretches(mask: &Mask, rows: &Range<u32>, out: &mut Vec<Range<u32>>) {
    let mut start = rows.start;
    for end in mask.rows_in(rows.clone()).chain([rows.end]) {
        out.extend((start < end).then_some(start..end));
        start = end + 1;
    }
}

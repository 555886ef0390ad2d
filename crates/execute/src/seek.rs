//! A lookup that is too large to index: its rows are sought where they lie.
//!
//! The table is sharded by the join key, so a key's position says which page of which segment holds its rows.
//! The keys of a whole slice are sorted and sought together, and only what they find is decoded and indexed. A
//! worker needs the table's segments on its disk, and no memory for them.

use std::collections::BTreeSet;

use arrow::array::{Array, ArrayRef};
use ballpark_error::Result;
use ballpark_plan::{Lookup, Recipe};
use ballpark_storage::{Position, positions};

use crate::Segments;
use crate::dictionary::{is_integer, key_integers};
use crate::lineage::{Sources, stored_column};
use crate::slices::Slice;

/// The witness has about this many ordinary rows, or this many for each remarkable key.
const WITNESS_ROWS: u64 = 64 << 10;
const ROWS_FOR_EACH_REMARKABLE: u64 = 400;
const MOST_WITNESS_ROWS: u64 = 2 << 20;

/// The rows of a lookup's inputs that these values of its shard key may join.
pub fn partners(recipe: &Recipe, lookup: &Lookup, keys: &[ArrayRef], segments: &Segments) -> Result<Slice> {
    let mut sought = Vec::new();
    for keys in keys {
        let values = is_integer(keys.data_type()).then(|| key_integers(keys)).transpose()?;
        let each = positions(Some(keys), keys.len(), 0).into_iter().enumerate();
        let each = each.filter(|&(row, _)| keys.is_valid(row));
        sought.extend(each.map(|(row, position)| (position, values.as_ref().map(|values| values[row]))));
    }
    sought.sort_unstable_by_key(|&(position, _)| position);
    sought.dedup();

    let shard_key = stored_column(recipe, &lookup.rows, &lookup.keys[0]);
    let mut slice = Slice::default();
    for input in lookup.rows.aligned_inputs() {
        for segment in &segments[input] {
            // Where keys grow with time, a key can be in only one of a partition's segments.
            let column = shard_key.filter(|_| input == lookup.rows.driver());
            let range = column.and_then(|column| segment.info().columns[column].range);
            let may_hold = |value: Option<i64>| {
                value.zip(range).is_none_or(|(value, (least, greatest))| (least..=greatest).contains(&value))
            };
            let span = segment.span()?;
            let here = &sought[sought.partition_point(|(position, _)| position < span.start())..];
            let here = here.iter().take_while(|(position, _)| position <= span.end());
            let mut here: Vec<_> = here.filter(|(_, value)| may_hold(*value)).map(|&(at, _)| at).collect();
            here.dedup();
            segment.rows_of_each(&here)?.into_iter().for_each(|rows| slice.read(input, segment, rows));
        }
    }
    Ok(slice)
}

/// No index shows which of a sought table's keys are [heavy](crate::heavy), so a *witness* stands in for it:
/// the keys that its footers remark on, among a fair sample of the rest.
pub fn witness(lookup: &Lookup, summed: &Sources, segments: &Segments) -> Result<Slice> {
    let inputs = lookup.rows.aligned_inputs();
    let mut remarkable = BTreeSet::new();
    for &input in &inputs {
        for segment in &segments[input] {
            remarkable.extend(segment.hot_keys().iter().copied().chain(segment.largest_key()));
            for &(_, column) in summed.range((input, 0)..=(input, usize::MAX)) {
                for &row in segment.extreme_rows(column) {
                    remarkable.insert(segment.position_of(row)?);
                }
            }
        }
    }
    let rows: u64 = segments[inputs[0]].iter().map(|segment| segment.info().rows).sum();
    let wanted = (ROWS_FOR_EACH_REMARKABLE * remarkable.len() as u64).clamp(WITNESS_ROWS, MOST_WITNESS_ROWS);
    let last = (u64::from(Position::MAX) * wanted / rows.max(wanted)) as Position;
    let remarkable: Vec<_> = remarkable.into_iter().filter(|&position| position > last).collect();

    let mut slice = Slice::plain(&lookup.rows, segments, &(0..=last))?;
    for input in inputs {
        for segment in &segments[input] {
            segment.rows_of_each(&remarkable)?.into_iter().for_each(|rows| slice.read(input, segment, rows));
        }
    }
    Ok(slice)
}

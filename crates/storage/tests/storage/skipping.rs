//! Skipping segments by the filters of their values.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use ballpark_storage::{Segment, SoughtValues};

use crate::tables::{KEYED, all_rows, build, ids, integers, table};

const ROWS: i64 = 6_000;
const SEGMENTS: i64 = 20;
const NUMBER: usize = 2;
const TEXT: usize = 3;

fn texts(numbers: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter_values(numbers.map(|number| format!("LK{number}"))))
}

/// Each has the numbers of one remainder, so their ranges overlap.
fn interleaved(rows_per_value: i64) -> Vec<Arc<Segment>> {
    let segment = |remainder: i64| {
        let numbers = || (0..ROWS).map(move |row| row / rows_per_value * SEGMENTS + remainder);
        build(&table(vec![integers(0..ROWS), integers(numbers()), texts(numbers())]), KEYED, &[])
    };
    (0..SEGMENTS).flat_map(segment).collect()
}

#[test]
fn the_segment_with_a_value_is_kept_and_nearly_all_others_are_skipped() {
    // Texts that repeat are coded.
    for rows_per_value in [1, 10] {
        let rows = all_rows(&interleaved(rows_per_value));
        for (column, values) in [(NUMBER, integers as fn(_) -> _), (TEXT, texts)] {
            let mut kept_in_vain = 0;
            for number in 1000..1200 {
                let sought = SoughtValues::of(&values(number..number + 1)).unwrap();
                let kept = rows.skip_to(column, &sought).unwrap();
                let found = ids(&kept.between(NUMBER, number, number).unwrap());
                assert_eq!(found.len() as i64, rows_per_value);
                kept_in_vain += kept.len() as i64 / ROWS - 1;
            }
            assert!(kept_in_vain < 20, "{kept_in_vain} of 3,800");
        }
    }
}

#[test]
fn a_sample_does_not_wait_for_a_filter() {
    let (segments, absent) = (interleaved(1), SoughtValues::integer(-1));
    let mut sample = ballpark_storage::Rows::new();
    sample.push(&segments[0], 0..1000);
    assert_eq!(sample.skip_to(NUMBER, &absent).unwrap().len(), 1000);
    assert!(all_rows(&segments[..1]).skip_to(NUMBER, &absent).unwrap().is_empty());
    assert!(sample.skip_to(NUMBER, &absent).unwrap().is_empty());
}

//! Reads give the same before and after their rows have been indexed and copied.
//!
//! These tests have a process of their own with a small limit, so that memory is plentiful whatever else the host runs.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "storage/tables.rs"]
mod tables;

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_storage::*;
use rand::prelude::*;
use tempfile::NamedTempFile;

use crate::tables::*;

const ROWS: u32 = 30_001;
const SKEWED: usize = 2;
const TEXT: usize = 3;
const PRICE: usize = 4;
const EXTREME: usize = 5;
/// An index is made within two whole searches, and a copy within one more.
const PASSES: usize = 8;

fn segment(random: &mut StdRng) -> Arc<Segment> {
    ballpark_memory::limit_to(1 << 30);
    let mut column = |value: &dyn Fn(f64) -> i64| -> Int64Array {
        (0..ROWS).map(|_| random.random_bool(0.9).then(|| value(random.random()))).collect()
    };
    let skewed = |uniform: f64| (uniform.powi(3) * 3000.0) as i64 - 2;
    let texts: StringViewArray = column(&skewed).iter().map(|it| Some(format!("lane {}", it?))).collect();
    let columns: Vec<ArrayRef> = vec![
        integers(0..ROWS.into()),
        Arc::new(column(&skewed)),
        Arc::new(texts),
        Arc::new(column(&|uniform| (uniform * 1e6) as i64)),
        Arc::new(column(&|uniform| ((uniform - 0.5) * 2e19) as i64)),
    ];
    build(&table(columns), KEYED, &[]).remove(0)
}

/// With so many rows at most in each range, and between two of them.
fn ranges(random: &mut StdRng, longest: u32, widest_gap: u32) -> Vec<(std::ops::Range<u32>, u32)> {
    let mut end = 0;
    let next = || {
        let start = end + random.random_range(0..=widest_gap);
        end = ROWS.min(start + random.random_range(1..=longest));
        (start < end).then(|| (start..end, random.random()))
    };
    std::iter::from_fn(next).collect()
}

fn assert_alike(found: &Rows, expected: &Rows) {
    let cheap = |rows: &Rows| rows.between(PRICE, 0, 400_000).unwrap();
    for (found, expected) in [(found, expected), (&cheap(found), &cheap(expected))] {
        assert_eq!((found.row_numbers(), found.labels()), (expected.row_numbers(), expected.labels()));
        for column in SKEWED..=EXTREME {
            let of = if column == TEXT { DataType::Utf8View } else { DataType::Int64 };
            assert_eq!(&found.read(column, &of).unwrap(), &expected.read(column, &of).unwrap());
        }
    }
}

#[test]
fn searches_for_busy_rare_and_absent_values_find_what_a_test_of_each_row_does() {
    let random = &mut StdRng::seed_from_u64(1);
    let segment = segment(random);
    for (longest, widest_gap) in [(ROWS, 0), (300, 1), (9, 2), (5000, 5000)].repeat(PASSES) {
        let mut rows = Rows::new();
        rows.push_labelled(&segment, &ranges(random, longest, widest_gap));
        for values in [&[0][..], &[-2, -1, 1, 9], &[3, 2900], &[-7, 5, 1 << 16], &[-9]] {
            let expected = rows.passing(SKEWED, |value| values.contains(&value), false).unwrap();
            assert_alike(&rows.among(SKEWED, &FewIntegers::new(values).unwrap(), false).unwrap(), &expected);
            if let &[value] = values {
                assert_alike(&rows.between(SKEWED, value, value).unwrap(), &expected);
            }
        }
        let test = |texts: ArrayRef| -> BooleanBuffer {
            texts.as_string_view().iter().map(|it| matches!(it, Some("lane 0" | "lane 4"))).collect()
        };
        let expected = rows.filter(&test(rows.read(TEXT, &DataType::Utf8View).unwrap()));
        assert_alike(&rows.matching(TEXT, |texts| Ok(test(texts))).unwrap(), &expected);
    }
}

#[test]
fn scattered_rows_read_the_same_whether_or_not_an_excerpt_has_them() {
    let random = &mut StdRng::seed_from_u64(2);
    let (segment, listed) = (segment(random), ranges(random, 2, 150));
    let excerpt = Excerpt::of_scattered(&Vec::from_iter(listed.iter().map(|(rows, _)| rows.clone())));
    let excerpt = Arc::new(excerpt.unwrap());
    for _ in 0..PASSES {
        let some = Vec::from_iter(listed.iter().filter(|_| random.random()).cloned());
        for wanted in [some, ranges(random, 2, 150)] {
            let [mut found, mut expected] = Default::default();
            Rows::push_excerpted(&mut found, &segment, &wanted, Some(&excerpt));
            Rows::push_labelled(&mut expected, &segment, &wanted);
            assert_alike(&found, &expected);
        }
    }
}

#[test]
fn rows_that_are_often_read_need_no_page_and_all_others_are_still_checked() {
    let (bytes, file) =
        (segment(&mut StdRng::seed_from_u64(3)).bytes().unwrap(), NamedTempFile::new().unwrap());
    file.as_file().write_all_at(&bytes, 0).unwrap();
    let segment = Arc::new(Segment::open(file.path()).unwrap());
    let (all, mut outliers) = (all_rows(std::slice::from_ref(&segment)), Rows::new());
    let excerpt = Excerpt::of_scattered(&[70..71, 9000..9001]).map(Arc::new);
    outliers.push_excerpted(&segment, &[(9000..9001, 0)], excerpt.as_ref());
    let prices = |rows: &Rows| rows.read(PRICE, &DataType::Int64);
    let read = || [&all.between(SKEWED, 0, 0).unwrap(), &outliers].map(|rows| prices(rows).unwrap());
    let first = read();
    assert!((0..PASSES).all(|_| read() == first));

    file.as_file().write_all_at(&vec![0; bytes.len()], 0).unwrap();
    assert_eq!(read(), first);
    assert_eq!(prices(&all).unwrap_err().code.as_str(), "corrupt");
}

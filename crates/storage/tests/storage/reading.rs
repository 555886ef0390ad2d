//! Whatever is built reads back as Arrow's own kernels say it should.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, concat_batches, filter, filter_record_batch, take, take_record_batch};
use arrow::datatypes::*;
use ballpark_error::Error;
use ballpark_storage::*;
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::tables::*;

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_row_comes_back_once(seed in any::<u64>(), rows in 1..3000usize) {
        let table = random_table(&mut StdRng::seed_from_u64(seed), rows);
        let segment = &build(&table, KEYED, &[])[0];
        let batches: Vec<_> = segment.batches(table.schema_ref()).map(Result::unwrap).collect();
        let stored = concat_batches(table.schema_ref(), &batches).unwrap();
        let order = arrow::compute::sort_to_indices(stored.column(ID), None, None).unwrap();
        assert_eq!(take_record_batch(&stored, &order).unwrap(), table);

        for (values, stats) in table.columns().iter().zip(segment.info().columns.each()) {
            assert_eq!(stats.nulls, values.null_count() as u64);
            let range = |values: Int64Array| values.iter().flatten().min().zip(values.iter().flatten().max());
            assert_eq!(stats.range, stored_integers(values).and_then(range));
        }
    }

    #[test]
    fn a_seek_finds_exactly_the_rows_at_those_positions(seed in any::<u64>(), rows in 1..5000usize) {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random, rows);
        let segments = build(&table, KEYED, &[]);
        let (segment, rows) = (&segments[0], all_rows(&segments));
        let stored = rows.positions().unwrap();
        assert!(stored.is_sorted());
        let keys = take(table.column(KEY), &ids(&rows), None).unwrap();
        for (row, hashed) in positions(Some(&keys), keys.len(), 0).into_iter().enumerate() {
            assert!(keys.is_null(row) || stored[row] == hashed);
        }
        for _ in 0..50 {
            let mut edge = || {
                let near = stored.choose(random).unwrap().wrapping_add_signed(random.random_range(-1..=1));
                *[near, near, near, 0, u32::MAX].choose(random).unwrap()
            };
            let (a, b) = (edge(), edge());
            let (low, high) = (a.min(b), a.max(b));
            let expected = stored.partition_point(|&at| at < low)..stored.partition_point(|&at| at <= high);
            assert_eq!(segment.rows_at(low..=high).unwrap(), expected.start as u32..expected.end as u32);
        }
    }

    #[test]
    fn ranges_filters_and_runs_agree_with_arrow(seed in any::<u64>(), rows in 2..5000usize) {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random, rows);
        let cut = random.random_range(1..rows);
        let segments = [table.slice(0, cut), table.slice(cut, rows - cut)].map(|half| build(&half, KEYED, &[]));
        let (mut rows, mut wanted) = (Rows::new(), Vec::new());
        for _ in 0..random.random_range(0..8) {
            let segment = segments.choose(random).unwrap();
            let all = ids(&all_rows(segment));
            let start = random.random_range(0..all.len());
            let end = all.len().min(start + [0, 1, 16, 300, 5000].choose(random).unwrap());
            rows.push(&segment[0], start as u32..end as u32);
            wanted.extend(&all.values()[start..end]);
        }
        let mut expected = take_record_batch(&table, &Int64Array::from_iter_values(wanted)).unwrap();
        let mut at = UInt32Array::from(rows.positions().unwrap());
        let columns: Vec<usize> = (0..table.num_columns()).collect();
        for _ in 0..5 {
            assert_eq!(rows.batch(table.schema_ref(), &columns).unwrap(), expected);
            assert_eq!(at.values(), &rows.positions().unwrap());
            let keep;
            (rows, keep) = narrow(random, &rows, &expected);
            expected = filter_record_batch(&expected, &keep).unwrap();
            at = filter(&at, &keep).unwrap().as_primitive().clone();
        }
    }

    #[test]
    fn with_no_columns_a_run_is_a_whole_key(seed in any::<u64>(), rows in 1..5000usize) {
        let random = &mut StdRng::seed_from_u64(seed);
        let table = random_table(random, rows);
        let rows = all_rows(&build(&table, KEYED, &[]));
        let some = rows.filter(&BooleanBuffer::collect_bool(rows.len(), |_| random.random_bool(0.3)));
        for rows in [rows, some] {
            let keys = take(table.column(KEY), &ids(&rows), None).unwrap();
            let (at, mut starts) = (positions(Some(&keys), keys.len(), 0), Vec::from_iter(0..keys.len()));
            starts.retain(|&row| row == 0 || keys.is_null(row) || at[row] != at[row - 1]);
            let found = rows.key_runs(&[]).unwrap().starts;
            // Two keys may share a position, and then there is a start that the positions do not show.
            let differs = |&row: &usize| starts.contains(&row) || *keys.slice(row - 1, 1) == *keys.slice(row, 1);
            assert_eq!(found.iter().map(|&row| row as usize).filter(differs).collect::<Vec<_>>(), starts);
        }
    }
}

/// Takes one random step from `rows`, and says by plain Arrow which of them it should have kept.
fn narrow(random: &mut StdRng, rows: &Rows, expected: &RecordBatch) -> (Rows, BooleanArray) {
    let column = random.random_range(0..expected.num_columns());
    match (random.random_range(0..4), stored_integers(expected.column(column))) {
        (0, Some(values)) if !values.is_empty() => {
            let mut edge = |open: i64| match random.random_bool(0.4) {
                true => open,
                false => *values.values().choose(random).unwrap(),
            };
            let (low, high) = (edge(i64::MIN), edge(i64::MAX));
            let keep = BooleanArray::from_unary(&values, |value| low <= value && value <= high);
            (rows.between(column, low, high).unwrap(), keep)
        }
        (2, _) => {
            let (column, salt) = (expected.num_columns() - 1, random.random_range(0..3));
            let test = |values: &ArrayRef| -> BooleanBuffer {
                let sum = |text: &str| text.bytes().map(usize::from).sum::<usize>();
                values.as_string_view().iter().map(|text| text.map_or(1, sum) % 3 != salt).collect()
            };
            (rows.matching(column, |values| Ok(test(&values))).unwrap(), test(expected.column(column)).into())
        }
        (1, _) => {
            let KeyRuns { starts, firsts } = rows.key_runs(&[column]).unwrap();
            assert!(starts.is_sorted_by(|a, b| a < b));
            let is_start = |row: usize| starts.binary_search(&(row as u32)).is_ok();
            let values = expected.column(column);
            for row in (0..rows.len()).filter(|&row| !is_start(row)) {
                assert_eq!(*values.slice(row, 1), *values.slice(row - 1, 1));
            }
            (firsts, BooleanBuffer::collect_bool(rows.len(), is_start).into())
        }
        _ => {
            let share = *[0.02, 0.5, 0.98, 1.0].choose(random).unwrap();
            let keep = BooleanBuffer::collect_bool(rows.len(), |_| random.random_bool(share));
            (rows.filter(&keep), keep.into())
        }
    }
}

fn stored_integers(values: &ArrayRef) -> Option<Int64Array> {
    match values.data_type() {
        DataType::Decimal128(18, _) => Some(values.as_primitive::<Decimal128Type>().unary(|v| v as i64)),
        whole if whole.is_integer() || whole.is_temporal() => {
            Some(cast(values, &DataType::Int64).unwrap().as_primitive().clone())
        }
        _ => None,
    }
}

#[test]
fn positions_are_pinned_and_ignore_the_width_of_a_key() {
    let keys = integers([0, 1, -1, 100]);
    let wide = positions(Some(&keys), 4, 1);
    // The first two are the top halves of SplitMix64's published first outputs for the seed 0.
    assert_eq!(wide[..2], [0xe220_a839, 0x6e78_9e6a]);
    for narrow in [DataType::Int8, DataType::Int32, DataType::Decimal128(30, 0)] {
        assert!(positions_agree(&narrow, &DataType::Int64));
        assert_eq!(positions(Some(&cast(&keys, &narrow).unwrap()), 4, 2), wide);
    }
    assert!(!positions_agree(&DataType::Decimal128(10, 2), &DataType::Int64));
    let floats: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
    let at = positions(Some(&floats), 4, 0);
    assert_eq!((at[0], at[2]), (at[1], at[3]));
}

#[test]
fn keys_that_share_a_position_stay_apart() {
    let at = positions(Some(&integers(0..400_000)), 400_000, 0);
    let mut seen = HashSet::new();
    let second = at.iter().position(|position| !seen.insert(position)).unwrap();
    let first = at.iter().position(|&position| position == at[second]).unwrap();
    let table = table(vec![integers((0..100).map(|row| [first, second][row % 2] as i64))]);
    assert_eq!(all_rows(&build(&table, KEYED, &[])).key_runs(&[]).unwrap().starts, [0, 50]);
}

#[test]
fn a_column_that_nearly_follows_the_key_is_read_once_a_run() {
    let lanes = (0..20_000).map(|row| if row == 777 { -1 } else { row / 20 * 7 });
    let table = table(vec![integers((0..20_000).map(|row| row / 20)), integers(lanes)]);
    let rows = all_rows(&build(&table, KEYED, &[]));
    assert!((1001..=1002).contains(&rows.key_runs(&[KEY, 2]).unwrap().starts.len()));
    assert_eq!(rows.key_runs(&[]).unwrap().starts.len(), 1000);
}

#[test]
fn a_string_that_was_filtered_out_cannot_fail_a_test() {
    let strings = StringViewArray::from_iter_values((0..900).map(|row| ["1", "2", "x"][row % 3]));
    let table = table(vec![integers((0..900).map(|row| row % 3)), Arc::new(strings)]);
    let is_two = |strings: ArrayRef| {
        let parse = |text: Option<&str>| text.map(str::parse::<u8>).transpose().map_err(Error::bug);
        strings.as_string_view().iter().map(|text| Ok(parse(text)? == Some(2))).collect()
    };
    let rows = all_rows(&build(&table, KEYED, &[]));
    assert_eq!(rows.between(KEY, 0, 1).unwrap().matching(2, is_two).unwrap().len(), 300);
    assert!(rows.matching(2, is_two).is_err());
}

#[test]
fn bands_follow_time_and_shuffle_each_key() {
    const ROWS: i64 = 650_000;
    let table = table(vec![integers((0..ROWS).map(|row| row % 5)), integers((0..ROWS).rev())]);
    let segments = build(&table, Layout { time_column: Some(2), ..KEYED }, &[]);
    let ranges: Vec<_> = segments.iter().map(|segment| segment.info().columns[2].range.unwrap()).collect();
    assert_eq!(ranges, [(0, 216_665), (216_666, 433_332), (433_333, ROWS - 1)]);
    let distinct = |column: usize| segments[0].info().columns[column].distinct;
    assert!(distinct(KEY) == 5 && distinct(2).abs_diff(216_666) < 4000);

    let mut stretch = Rows::new();
    stretch.push(&segments[0], 0..2000);
    let times = stretch.read(2, &DataType::Int64).unwrap();
    let early = times.as_primitive::<Int64Type>().values().iter().filter(|&&time| time < 108_333).count();
    assert!((850..1150).contains(&early), "{early} of 2000 are in the band's first half");
}

/// The size of a projection is estimated from this, and one that looks too large is never built.
#[test]
fn a_key_with_few_values_is_not_taken_for_a_wide_one() {
    let table = table(vec![integers((0..8000).map(|row| (row % 7) * (row % 7)))]);
    let bytes = build(&table, KEYED, &[])[0].info().columns[KEY].value_bytes;
    assert!(bytes < 2.0, "{bytes} bytes for a value of 6 bits");
}

#[test]
fn rows_with_no_key_are_dealt_over_their_own_partition() {
    let table = table(vec![Arc::new(Int64Array::new_null(8000))]);
    for shard_key in [Some(KEY), None] {
        let segments = build(&table, Layout { shard_key, partition: Some(5), ..KEYED }, &[]);
        assert!(segments[0].hot_keys().is_empty());
        let half = |half| segments[0].rows_at(positions_of_partition(half, 64)).unwrap().len();
        assert_eq!(half(10) + half(11), 8000);
        assert!(half(10).abs_diff(4000) < 300);
    }
    let strays = crate::tables::table(vec![integers(0..100)]);
    assert!(build_segments(&[strays], Layout { partition: Some(5), ..KEYED }, &[]).is_err());
}

#[test]
fn a_page_of_texts_that_is_too_large_to_copy_at_once_reads_back_in_ranges_and_in_single_rows() {
    let text = |row: usize| match row % 5 {
        0 => None,
        1 => Some(String::new()),
        2 => Some(format!("short {row}")),
        3 => Some(format!("{row} é").repeat(9000)),
        _ => Some(format!("{row} e").repeat(if row == 704 { 2_000_000 } else { 9000 })),
    };
    let texts = StringViewArray::from_iter((0..1100).map(text));
    let segment = build(&table(vec![integers([0; 1100]), Arc::new(texts)]), KEYED, &[]).remove(0);
    for (step, length) in [(1100, 1100), (100, 30), (7, 1)] {
        let mut rows = Rows::new();
        let starts = (0..1100).step_by(step);
        rows.push_labelled(&segment, &Vec::from_iter(starts.map(|start| (start..start + length, 0))));
        let wanted = StringViewArray::from_iter(ids(&rows).values().iter().map(|&id| text(id as usize)));
        assert!(rows.read(2, &DataType::Utf8View).unwrap().as_string_view() == &wanted);
    }
}

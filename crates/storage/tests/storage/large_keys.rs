//! Which keys a load names as large.

use std::cell::Cell;
use std::iter::repeat_n;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use arrow::array::*;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::*;
use rand::prelude::*;

use crate::tables::*;

fn position(key: i64) -> Position {
    positions(Some(&integers([key])), 1, 0)[0]
}

/// A thousand keys from `first` on, each with `rows` rows.
fn ordinary(first: i64, rows: usize) -> impl Iterator<Item = i64> {
    (first..first + 1000).flat_map(move |key| repeat_n(key, rows))
}

#[test]
fn hot_is_measured_against_the_median_key() {
    let keys = |typical| ordinary(0, typical).chain(repeat_n(-1, 201)).chain(repeat_n(-2, 200));
    let segment = &build(&table(vec![integers(keys(10))]), KEYED, &[])[0];
    assert_eq!(segment.hot_keys(), [position(-1)]);
    let segment = &build(&table(vec![integers(keys(300))]), KEYED, &[])[0];
    assert!(segment.hot_keys().is_empty());
}

#[test]
fn null_keys_do_not_lower_the_median() {
    let keys = |first| ordinary(first, 100).map(Some).chain(repeat_n(None, 5000));
    let load = |first| table(vec![Arc::new(keys(first).collect::<Int64Array>())]);
    let earlier = build(&load(0), KEYED, &[]);
    assert!(earlier[0].hot_keys().is_empty() && build(&load(1000), KEYED, &earlier)[0].hot_keys().is_empty());
}

#[test]
fn a_key_is_counted_over_all_bands() {
    let keys = (0..600_000).map(|row| if row % 10_000 == 0 { -1 } else { row });
    let segments = build(&table(vec![integers(keys)]), Layout { time_column: Some(ID), ..KEYED }, &[]);
    assert_eq!(segments.len(), 3);
    assert!(segments.iter().all(|segment| segment.hot_keys() == [position(-1)]));
}

#[test]
fn a_key_that_grows_over_many_loads_becomes_hot() {
    let mut segments = Vec::new();
    for load in 1..=12 {
        let keys = ordinary(load * 1000, 5).chain(repeat_n(-1, 10));
        let built = build(&table(vec![integers(keys)]), KEYED, &segments);
        assert_eq!(built[0].hot_keys(), &[position(-1)][..usize::from(load > 10)], "load {load}");
        segments.extend(built);
    }
    let alone = build(&table(vec![integers([-1])]), KEYED, &segments);
    assert_eq!(alone[0].hot_keys(), [position(-1)]);
}

#[test]
fn a_key_is_hot_over_loads_that_did_not_see_each_other() {
    let load = |load: i64| table(vec![integers(ordinary(load * 1000, 5).chain(repeat_n(-1, 20)))]);
    let segments: Vec<_> = (0..6).flat_map(|at| build(&load(at), KEYED, &[])).collect();
    let hot_in = |loads: usize| Vec::from_iter(large_keys(&segments[..loads]).hot);
    assert_eq!((hot_in(5), hot_in(6)), (vec![], vec![position(-1)]));
}

fn large_keys(segments: &[Arc<Segment>]) -> LargeKeys {
    large_keys_unless(segments, &|| Ok(())).unwrap()
}

fn large_keys_unless(segments: &[Arc<Segment>], stop: &dyn Fn() -> Result<()>) -> Result<LargeKeys> {
    LargeKeys::of(&Vec::from_iter(segments), &(0..=u32::MAX), stop)
}

#[test]
fn only_the_largest_keys_are_warm() {
    let warm = (1..=200).flat_map(|key| repeat_n(-key, if key <= 128 { 30 } else { 20 }));
    let segments = build(&table(vec![integers((0..16_000).chain(warm))]), KEYED, &[]);
    let LargeKeys { warm, rows_left, .. } = large_keys(&segments);
    assert_eq!((warm, rows_left), ((1..=128).map(|key| position(-key)).collect(), 20));
}

#[test]
fn keys_that_all_grow_together_are_not_hot() {
    let mut segments = Vec::new();
    for _ in 0..40 {
        segments.extend(build(&table(vec![integers(ordinary(0, 1))]), KEYED, &segments));
    }
    assert!(segments.iter().all(|segment| segment.hot_keys().is_empty()));
}

/// Loads run in waves of so many, and see only the waves before.
fn in_waves(loads: impl Iterator<Item = RecordBatch>, at_once: usize, layout: Layout) -> Vec<Arc<Segment>> {
    let mut segments = Vec::new();
    for (at, load) in loads.enumerate() {
        segments.extend(build(&load, layout, &segments[..at - at % at_once]));
    }
    segments
}

#[test]
fn a_key_with_one_row_in_each_load_is_found_however_they_ran() {
    for (loads, at_once) in [(10, 10), (10, 1), (100, 100), (100, 7), (300, 300)] {
        let load = |load: i64| table(vec![integers(ordinary(load * 1000, 1).chain([-1]))]);
        let LargeKeys { hot, warm, rows_left, .. } =
            large_keys(&in_waves((0..loads).map(load), at_once, KEYED));
        let (found, other) = if loads > 32 { (hot, warm) } else { (warm, hot) };
        assert_eq!((found, other.len(), rows_left), ([position(-1)].into(), 0, 1), "{loads} by {at_once}");
    }
}

#[test]
fn keys_that_are_in_every_load_are_large_but_not_hot_though_most_rows_have_none() {
    let keys = ordinary(0, 1).map(Some).chain(repeat_n(None, 2000));
    let load = table(vec![Arc::new(keys.collect::<Int64Array>())]);
    let LargeKeys { hot, warm, rows_left, .. } = large_keys(&in_waves(repeat_n(load, 40), 40, KEYED));
    assert_eq!((hot.len(), warm.len(), rows_left), (0, 0, 40));
}

#[test]
fn keys_that_share_a_position_are_not_one_key() {
    let load = |load: i64| table(vec![integers(load * 300_000..(load + 1) * 300_000)]);
    for at_once in [1, 2] {
        assert_eq!(large_keys(&in_waves((0..2).map(load), at_once, KEYED)).rows_left, 1);
    }
}

const WHOLE: Layout = Layout { partition: Some(0), partitions: 1, ..KEYED };

#[test]
fn a_small_load_makes_keys_larger_only_if_it_has_some_that_were_there() {
    let earlier = build(&table(vec![integers((0..9000).map(|key| 2 * key))]), WHOLE, &[]);
    for (keys, rows_left) in [([20_000, 20_001], 1), ([7, 9], 1), ([7, 10], 2)] {
        let small = build(&table(vec![integers(keys)]), KEYED, &[]);
        assert_eq!(large_keys(&[earlier.clone(), small].concat()).rows_left, rows_left, "{keys:?}");
    }
}

#[test]
fn only_loads_that_ran_at_once_are_read_to_find_large_keys() {
    let is_read = |at_once| {
        let segments = in_waves(repeat_n(table(vec![integers(ordinary(0, 1))]), 4), at_once, WHOLE);
        let mut file = segments[0].bytes().unwrap().to_vec();
        let trailer = file.len() - 24;
        let footer = trailer - u32::from_le_bytes(file[trailer..trailer + 4].try_into().unwrap()) as usize;
        file[..footer].fill(0xa5);
        let damaged = Arc::new(Segment::from_bytes(file.into()).unwrap());
        large_keys_unless(&[&segments[1..], &[damaged]].concat(), &|| Ok(())).is_err()
    };
    assert_eq!((is_read(1), is_read(2)), (false, true));
}

/// Three loads at once, whose census takes some fifty windows. Key `-n` has `n` rows in each.
fn raced() -> Vec<Arc<Segment>> {
    let large = (1..=15).flat_map(|rows| repeat_n(-rows, rows as usize));
    let load = |load: i64| table(vec![integers((load * 100_000..(load + 1) * 100_000).chain(large.clone()))]);
    in_waves((0..3).map(load), 3, WHOLE)
}

fn assert_is_of_raced(LargeKeys { hot, warm, rows_left, .. }: LargeKeys) {
    let keys = |sizes: std::ops::RangeInclusive<i64>| sizes.map(|rows| position(-rows)).collect();
    assert_eq!((hot, warm, rows_left), (keys(11..=15), keys(2..=10), 3));
}

#[test]
fn a_census_stops_with_its_task_and_later_tasks_carry_it_on() {
    let segments = raced();
    let brief_task = |_| {
        let steps = Cell::new(0);
        let stop = || match steps.replace(steps.get() + 1) {
            ..8 => Ok(()),
            _ => Err(Error::transient(Code::Cancelled, "")),
        };
        large_keys_unless(&segments, &stop)
    };
    let mut tasks: Vec<_> = (0..50).map(brief_task).collect();
    assert!(
        tasks[..10].iter().all(|task| task.as_ref().is_err_and(|error| error.code.as_str() == "cancelled"))
    );
    assert_is_of_raced(tasks.pop().unwrap().unwrap());
}

#[test]
fn no_task_waits_for_another_that_is_in_the_midst_of_a_census() {
    let (segments, is_first_step) = (raced(), Cell::new(true));
    let let_another_run = || {
        if is_first_step.replace(false) {
            let (segments, (done, result)) = (segments.clone(), mpsc::channel());
            std::thread::spawn(move || done.send(large_keys(&segments)).is_ok());
            assert_is_of_raced(result.recv_timeout(Duration::from_secs(60)).expect("it had to wait"));
        }
        Ok(())
    };
    assert_is_of_raced(large_keys_unless(&segments, &let_another_run).unwrap());
    assert!(!is_first_step.get());
}

#[test]
fn no_key_that_is_left_to_sampling_is_larger_than_is_said() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..30 {
        let (mut segments, mut read, mut sizes) = (Vec::new(), Vec::new(), [0; 5000]);
        let (skew, share_seen) =
            (random.random_range(1.0..3.0), *[0.0, 0.7, 1.0].choose(&mut random).unwrap());
        for _ in 0..12 {
            let keys = Vec::from_iter((0..3000).map(|_| (5000.0 * random.random::<f64>().powf(skew)) as i64));
            let seen = Vec::from_iter(segments.iter().filter(|_| random.random_bool(share_seen)).cloned());
            let layout = Layout { partition: random.random_bool(0.8).then_some(0), ..WHOLE };
            let built = build(&table(vec![integers(keys.clone())]), layout, &seen);
            // The others are ruled out by a predicate.
            if random.random_bool(0.8) {
                keys.iter().for_each(|&key| sizes[key as usize] += 1);
                read.extend(built.clone());
            }
            segments.extend(built);
        }
        let LargeKeys { hot, warm, rows_left, .. } = large_keys(&read);
        let is_left = |key: &i64| !hot.contains(&position(*key)) && !warm.contains(&position(*key));
        assert!((0..5000).filter(is_left).all(|key| sizes[key as usize] <= rows_left));
    }
}

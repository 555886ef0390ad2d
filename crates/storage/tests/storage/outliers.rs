//! A column's outlier index.

use std::sync::Arc;

use arrow::array::*;
use ballpark_storage::*;
use rand::prelude::*;

use crate::tables::*;

const VALUE: usize = 2;

/// The ids of the listed rows, in order, and where the column's numbers lie.
fn outliers(values: ArrayRef) -> (Vec<i64>, Bulk) {
    let segments = build(&table(vec![integers(0..values.len() as i64), values]), KEYED, &[]);
    let (ids, listed) = (ids(&all_rows(&segments)), segments[0].outliers(VALUE).unwrap());
    let mut listed: Vec<i64> = listed.iter().map(|&(row, _)| ids.value(row as usize)).collect();
    listed.sort_unstable();
    (listed, segments[0].info().columns[VALUE].bulk.unwrap())
}

#[test]
fn every_value_is_listed_or_ordinary_and_few_are_listed() {
    let random = &mut StdRng::seed_from_u64(1);
    let price = |row: i64| {
        let noise: f64 = (0..12).map(|_| random.random::<f64>() - 0.5).sum();
        let price = (150.0 + 1800.0 * random.random::<f64>().powi(2)) * (0.3 * noise).exp();
        (if row % 100_000 == 0 { price * 200.0 } else { price }) as i64
    };
    let prices: Vec<i64> = (0..2_000_000).map(price).collect();
    let (listed, Bulk { ordinary, all, .. }) = outliers(integers(prices.clone()));
    for (row, &price) in (0..).zip(&prices) {
        assert!(
            all.holds(price as f64) && ordinary.holds(price as f64) != listed.binary_search(&row).is_ok()
        );
    }
    assert!(listed.len() < prices.len() / 200 && ordinary.high < 4000.0, "{} {ordinary:?}", listed.len());
}

#[test]
fn uniform_values_list_nothing_and_a_constant_lists_every_exception() {
    assert!(outliers(integers(500_000..600_000)).0.is_empty());
    let value = |row| [(5, 8), (70_000, 6)].iter().find(|(at, _)| *at == row).map_or(7, |(_, value)| *value);
    assert_eq!(outliers(integers((0..100_000).map(value))).0, [5, 70_000]);
}

#[test]
fn what_is_not_finite_is_listed_and_so_is_a_tiny_divisor_but_not_a_zero() {
    let value = |row| match row {
        4 => Some(f64::INFINITY),
        5 => Some(f64::NAN),
        6 => Some(1e-9),
        7 => None,
        _ => Some(f64::from(row % 3)),
    };
    let (listed, Bulk { ordinary, all, .. }) =
        outliers(Arc::new(Float64Array::from_iter((0..2000).map(value))));
    assert_eq!((listed, ordinary), (vec![4, 5, 6], Span { low: 0.0, high: 2.0, nearest_zero: 1.0 }));
    assert_eq!(all, Span { low: f64::NEG_INFINITY, high: f64::INFINITY, nearest_zero: 1e-9 });
}

//! Rows that are packed for their builders.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, StringViewArray, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use ballpark_storage::*;
use rand::prelude::*;

use crate::tables::*;

/// Returns the bytes of all the shares.
fn require_round_trip(rows: &RecordBatch, count: u32, random: &mut StdRng) -> usize {
    let share_of: Vec<u32> = (0..rows.num_rows()).map(|_| random.random_range(0..count)).collect();
    let shares = pack_shares(rows, &share_of, count as usize);
    let with_rows: Vec<_> = (0..).zip(&shares).filter(|(_, share)| share.rows > 0).collect();
    for some in with_rows.chunks(3) {
        let own = |&(number, _): &(u32, _)| {
            let own = (0..).zip(&share_of).filter(|(_, share)| **share == number).map(|(row, _)| row);
            take_record_batch(rows, &UInt32Array::from_iter_values(own)).unwrap()
        };
        let expected = concat_batches(rows.schema_ref(), &Vec::from_iter(some.iter().map(own))).unwrap();
        let packed: Vec<_> = some.iter().map(|(_, share)| &share.bytes).collect();
        assert_eq!(unpack_shares(&packed, rows.schema_ref()).unwrap(), expected);
    }
    shares.iter().map(|share| share.bytes.len()).sum()
}

#[test]
fn shares_of_any_types_give_back_their_rows_in_order() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let rows = random_table(&mut random, [1, 31, 33, 700, 5000][seed as usize % 5]);
        require_round_trip(&rows.slice(0, rows.num_rows()), [1, 2, 64][seed as usize % 3], &mut random);
        require_round_trip(&rows.slice(rows.num_rows() / 2, rows.num_rows().div_ceil(2)), 4, &mut random);
    }
}

#[test]
fn a_step_that_only_the_first_values_have_loses_nothing() {
    let mut random = StdRng::seed_from_u64(1);
    for step in [2, 3, 1_000_000, 1 << 40, i64::MAX / 50] {
        for last in [0, 1, -1, step / 2, -step, i64::MIN, i64::MAX] {
            require_round_trip(
                &table(vec![integers((0..40).map(|it| it * step).chain([last]))]),
                1,
                &mut random,
            );
        }
    }
}

#[test]
fn whole_seconds_nulls_and_a_few_texts_take_only_the_bits_that_they_need() {
    let (rows, mut random) = (0..1 << 16, StdRng::seed_from_u64(2));
    let table = table(vec![
        integers(rows.clone().map(|row| (1_700_000_000 + row * 7 % 1024) * 1_000_000)),
        Arc::new(Int64Array::from_iter(
            rows.clone().map(|row| (row % 9 > 0).then_some((1 << 40) + row % 256)),
        )),
        Arc::new(StringViewArray::from_iter_values(rows.map(|row| format!("a kind of event, {}", row % 4)))),
    ]);
    let bits = require_round_trip(&table, 16, &mut random) * 8 / table.num_rows();
    assert!(bits <= 16 + 10 + 9 + 2 + 1, "{bits} bits for each row");
}

#[test]
fn shares_of_another_table_are_refused() {
    let share = pack_shares(&table(vec![integers(0..100)]), &[0; 100], 1).remove(0);
    let wider = table(vec![integers(0..100), integers(0..100)]);
    assert!(unpack_shares(&[&share.bytes], wider.schema_ref()).is_err());
    assert!(unpack_shares(&[&share.bytes], &Arc::new(wider.schema().project(&[0]).unwrap())).is_err());
}

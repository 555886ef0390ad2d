//! Tables to test with.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::*;
use ballpark_storage::{Layout, Rows, Segment, build_segments, normalize};
use rand::prelude::*;

/// Columns that every [`random_table`] starts with. The first holds each row's index.
pub const ID: usize = 0;
pub const KEY: usize = 1;

pub const KEYED: Layout =
    Layout { shard_key: Some(KEY), time_column: None, flags: (0, 0), partition: None, partitions: 32 };

pub fn table(columns: Vec<ArrayRef>) -> RecordBatch {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..columns[0].len() as i64));
    let named =
        [ids].into_iter().chain(columns).enumerate().map(|(index, values)| (format!("c{index}"), values));
    normalize(&RecordBatch::try_from_iter(named).unwrap()).unwrap()
}

pub fn integers(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

pub fn build(rows: &RecordBatch, layout: Layout, earlier: &[Arc<Segment>]) -> Vec<Arc<Segment>> {
    let starts = (0..rows.num_rows()).step_by(999);
    let batches: Vec<_> = starts.map(|start| rows.slice(start, 999.min(rows.num_rows() - start))).collect();
    let built = build_segments(&batches, layout, earlier).unwrap();
    let open = |(info, bytes)| {
        let segment = Segment::from_bytes(bytes).unwrap();
        assert_eq!(segment.info(), &info);
        Arc::new(segment)
    };
    built.into_iter().map(open).collect()
}

pub fn all_rows(segments: &[Arc<Segment>]) -> Rows {
    let mut rows = Rows::new();
    segments.iter().for_each(|segment| rows.push(segment, 0..segment.info().stored_rows as u32));
    rows
}

pub fn ids(rows: &Rows) -> Int64Array {
    rows.read(ID, &DataType::Int64).unwrap().as_primitive().clone()
}

/// A key of any type, then a column of each type. Any of them may follow the key, always or nearly.
pub fn random_table(random: &mut StdRng, rows: usize) -> RecordBatch {
    let keys = 1 + rows as u64 / [1, 3, 15, 400].choose(random).unwrap();
    let key_of_row: Vec<u64> = (0..rows).map(|_| random.random_range(0..keys)).collect();
    let key_type = random.random_range(0..TYPES);
    let mut columns = vec![random_column(random, key_type, &key_of_row)];
    for data_type in 0..TYPES {
        let exceptions = *[0.0, 0.0, 0.0005, 1.0].choose(random).unwrap();
        let cause = |&key: &u64| if random.random_bool(exceptions) { random.random() } else { key };
        let causes: Vec<u64> = key_of_row.iter().map(cause).collect();
        columns.push(random_column(random, data_type, &causes));
    }
    table(columns)
}

const TYPES: usize = 12;

/// Rows with the same cause get the same value.
fn random_column(random: &mut StdRng, data_type: usize, causes: &[u64]) -> ArrayRef {
    let nulls = *[0.0, 0.0, 0.0, 0.002, 0.3, 1.0].choose(random).unwrap();
    let step = *[1, 1, -1, 100, 1_000_000].choose(random).unwrap();
    let base = *[0, -7, i64::MIN, i64::MAX, 1 << 40].choose(random).unwrap();
    let bits = *[0, 1, 3, 9, 20, 31, 32, 33, 50, 63, 64].choose(random).unwrap();
    let salt: u64 = random.random();
    let values = causes.iter().map(|cause| {
        let mut random = SmallRng::seed_from_u64(cause ^ salt);
        let spread = random.random::<u64>().unbounded_shr(64 - bits) as i64;
        (!random.random_bool(nulls)).then_some(base.wrapping_add(spread.wrapping_mul(step)))
    });
    let values: Int64Array = values.collect();
    let decimals = |digits: u8, value: fn(i64) -> i128| {
        let values = values.unary::<_, Decimal128Type>(|v| value(v) % 10i128.pow(digits.into()));
        Arc::new(values.with_precision_and_scale(digits, 2).unwrap())
    };
    match data_type {
        0 => Arc::new(BooleanArray::from_unary(&values, |v| v % 2 == 0)),
        1 => Arc::new(values.unary::<_, Int8Type>(|v| v as i8)),
        2 => Arc::new(values.unary::<_, Int16Type>(|v| v as i16)),
        3 => Arc::new(values.unary::<_, Int32Type>(|v| v as i32)),
        4 => Arc::new(values),
        5 => Arc::new(values.unary::<_, Float32Type>(|v| f32::from_bits(v as u32))),
        6 => Arc::new(values.unary::<_, Float64Type>(|v| f64::from_bits(v as u64))),
        7 => Arc::new(values.unary::<_, Date32Type>(|v| v as i32)),
        8 => Arc::new(values.reinterpret_cast::<TimestampMicrosecondType>()),
        9 => decimals(18, i128::from),
        10 => decimals(38, |v| i128::from(v) * i128::from(v).abs()),
        _ => {
            let text = |v: i64| format!("é{v}").repeat(v.rem_euclid(4) as usize);
            Arc::new(values.iter().map(|v| v.map(text)).collect::<StringViewArray>())
        }
    }
}

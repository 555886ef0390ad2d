//! Telling a load that is sent again from other rows under the same id.
//!
//! A digest is the sum of a hash of each row, taken in the table's own types. So it is the same however the rows are
//! ordered, batched or filed, and that of a load in parts is the sum of its parts'. A column's default, or else NULL,
//! adds nothing to its row, so a column that was added in between changes nothing. Names do count,
//! so a repeat is read as its table then was. It guards against mistakes, not against an adversary.

use arrow::array::{Array, AsArray, RecordBatch, downcast_primitive_array};
use arrow::datatypes::{DataType, ToByteSlice};
use ballpark_error::{Error, Result};
use ballpark_storage::omitted_values;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// In the metadata of a column whose values are to count as if it had this name.
pub const FORMER_NAME: &str = "ballpark.former_name";

pub fn digest(batch: &RecordBatch) -> Result<u128> {
    let mut rows = vec![1; batch.num_rows()];
    for (field, values) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let seed = xxh3_64(field.metadata().get(FORMER_NAME).unwrap_or(field.name()).as_bytes());
        add_column(&mut rows, values, seed)?;
        let mut default = [0];
        add_column(&mut default, &omitted_values(field, 1)?, seed)?;
        rows.iter_mut().for_each(|row| *row = row.wrapping_sub(default[0]));
    }
    // Without hashing each row's sum again, two rows could swap the values of one column unnoticed.
    Ok(rows.iter().map(|row: &u64| u128::from(xxh3_64(&row.to_le_bytes()))).sum())
}

fn add_column(rows: &mut [u64], values: &dyn Array, seed: u64) -> Result<()> {
    let hash = |bytes: &[u8]| xxh3_64_with_seed(bytes, seed);
    downcast_primitive_array!(
        values => add(rows, values.iter(), |value| hash(value.to_byte_slice())),
        DataType::Boolean => add(rows, values.as_boolean().iter(), |value| hash(&[value.into()])),
        DataType::Utf8View => add(rows, values.as_string_view().iter(), |value| hash(value.as_bytes())),
        other => return Err(Error::bug(format!("{other} is not a stored type")))
    );
    Ok(())
}

fn add<T>(rows: &mut [u64], values: impl Iterator<Item = Option<T>>, hash: impl Fn(T) -> u64) {
    for (row, value) in rows.iter_mut().zip(values) {
        *row = row.wrapping_add(value.map_or(0, &hash));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, RecordBatch};

    use super::digest;

    #[test]
    fn the_order_of_rows_does_not_count_and_all_else_does() {
        let of = |a: Vec<Option<i64>>, b: Vec<Option<i64>>| {
            let columns = [("a", a), ("b", b)].map(|(name, it)| (name, Arc::new(Int64Array::from(it)) as _));
            digest(&RecordBatch::try_from_iter(columns).unwrap()).unwrap()
        };
        let (one, two) = (Some(1), Some(2));
        let rows = of(vec![one, two], vec![None, one]);
        assert_eq!(rows, of(vec![two, one], vec![one, None]));
        assert_eq!(rows, of(vec![two], vec![one]) + of(vec![one], vec![None]));
        assert_ne!(rows, of(vec![one, two], vec![one, None]));
        assert_ne!(rows, of(vec![None, one], vec![one, two]));
        assert_ne!(rows, of(vec![one, two], vec![Some(0), one]));
        assert_ne!(rows, of(vec![one, two, None], vec![None, one, None]));
    }
}

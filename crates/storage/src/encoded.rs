//! Columns on their way to another worker, in the encodings that segments have.
//!
//! Keys and their partners' values take about a quarter of the bytes that they do as Arrow arrays. Where the network costs
//! a core for every few hundred MiB a second, that saves several times what the encoding takes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::build::write_without_stats;
use crate::format::MAX_ROWS;
use crate::{Rows, Segment};

#[derive(Clone, Serialize, Deserialize)]
pub struct EncodedColumns {
    /// Each is some side files, end to end.
    columns: Vec<Vec<Bytes>>,
    rows: usize,
    decoded_bytes: usize,
}

impl EncodedColumns {
    /// They are of stored types, or as [`Rows::read`] gives those, and have so many rows.
    pub fn new(columns: &[ArrayRef], rows: usize) -> Result<Self> {
        let decoded_bytes = columns.iter().map(ballpark_memory::shown_bytes).sum();
        ballpark_memory::afford(decoded_bytes)?;
        let files = |column: &ArrayRef| {
            let file = |start: usize| write_without_stats(&column.slice(start, MAX_ROWS.min(rows - start)));
            (0..rows).step_by(MAX_ROWS).map(file).try_collect()
        };
        Ok(Self { columns: columns.iter().map(files).try_collect()?, rows, decoded_bytes })
    }

    /// As [`Rows::read`] gives them.
    pub fn decode(&self, types: &[DataType]) -> Result<Vec<ArrayRef>> {
        if types.len() != self.columns.len() {
            return Err(Error::bug("other columns were sent than were expected"));
        }
        let read = |(files, data_type): (&Vec<Bytes>, &DataType)| {
            let mut rows = Rows::new();
            for file in files {
                let file = Arc::new(Segment::from_bytes(file.clone())?);
                rows.push(&file, 0..file.info().stored_rows as u32);
            }
            rows.read(0, data_type)
        };
        self.columns.iter().zip(types).map(read).collect()
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.columns.iter().flatten().map(Bytes::len).sum()
    }

    pub fn decoded_bytes(&self) -> usize {
        self.decoded_bytes
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::compute::cast;

    use super::*;
    use crate::convert;

    #[test]
    fn columns_of_every_kind_come_back_as_they_were_and_can_be_sent_on() {
        use DataType::*;
        let types = [Boolean, Int16, Int64, Float32, Float64, Decimal128(12, 2), Decimal128(38, 4), Utf8View];
        for (rows, values) in [0, 1, 700].into_iter().cartesian_product([1, 5, 9973]) {
            let numbers =
                (0..1000).map(|row| Some(row * 7919 % values).filter(|_| row % 11 > 0 && values > 1));
            let numbers = Int64Array::from_iter(numbers);
            let sent = types.iter().map(|to| cast(&numbers, to).unwrap().slice(3, rows)).collect_vec();
            let pass_on = |all: &[ArrayRef]| EncodedColumns::new(all, rows).unwrap().decode(&types).unwrap();
            for (got, sent) in pass_on(&pass_on(&sent)).iter().zip_eq(&sent) {
                assert_eq!(&convert(got, sent.data_type()).unwrap(), sent);
            }
        }
    }

    #[test]
    fn there_may_be_more_rows_than_a_segment_has_and_they_take_only_their_bits() {
        let keys = Int64Array::from_iter_values((0..2_500_000).map(|row| (1 << 40) + row * 7919 % 65_521));
        let keys = [Arc::new(keys) as ArrayRef];
        let encoded = EncodedColumns::new(&keys, keys[0].len()).unwrap();
        assert!(3 * encoded.bytes() < encoded.decoded_bytes());
        assert_eq!(encoded.decode(&[DataType::Int64]).unwrap(), keys);
    }
}

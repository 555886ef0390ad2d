//! The rows by which two versions of a table differ.
//!
//! A table's format replaces whole files, most of whose rows stay as they were. So only the files that differ are read, and
//! the rows that are in both versions cancel out. Only a hash of each is held meanwhile.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use ballpark_error::{Code, Error, Result};
use ballpark_memory::compact;
use xxhash_rust::xxh3::xxh3_128;

use crate::{File, Reading};

const MOST_HASHES: usize = 32 << 20;
const MOST_BYTES: usize = 256 << 20;

pub struct Difference {
    pub gone: Vec<RecordBatch>,
    pub come: Vec<RecordBatch>,
}

impl Difference {
    /// No two rows of the `old` files may be alike. It fails with `too_large` if the difference is.
    pub fn between(old: &[File], new: &[File], reading: &Arc<Reading>) -> Result<Self> {
        let (left, arrived) = (only_in(old, new), only_in(new, old));
        let (mut hashes, mut bytes) = (HashSet::new(), 0);
        for rows in reading.batches(left.clone(), |_, _| ()) {
            hashes.extend(hashes_of(&rows?)?);
            within(hashes.len(), MOST_HASHES)?;
        }
        let mut choose = |files, is_chosen: &mut dyn FnMut(u128) -> bool| {
            let chosen = reading.batches(files, |_, _| ()).map(|rows| {
                let rows = rows?;
                let chosen =
                    BooleanArray::from(Vec::from_iter(hashes_of(&rows)?.into_iter().map(&mut *is_chosen)));
                let columns = filter_record_batch(&rows, &chosen)?.columns().iter().map(compact).collect();
                let rows = RecordBatch::try_new(rows.schema(), columns)?;
                bytes += ballpark_memory::rows_within(rows.columns(), usize::MAX).1;
                within(bytes, MOST_BYTES).map(|()| rows)
            });
            chosen
                .filter(|rows| !rows.as_ref().is_ok_and(|rows| rows.num_rows() == 0))
                .collect::<Result<Vec<_>>>()
        };
        let come = choose(arrived, &mut |hash| !hashes.remove(&hash))?;
        let gone =
            if hashes.is_empty() { Vec::new() } else { choose(left, &mut |hash| hashes.contains(&hash))? };
        Ok(Self { gone, come })
    }
}

fn only_in(these: &[File], others: &[File]) -> Vec<File> {
    let others: HashMap<_, _> = others.iter().map(|file| (file.name(), &file.version)).collect();
    these.iter().filter(|file| others.get(file.name()) != Some(&&file.version)).cloned().collect()
}

fn hashes_of(rows: &RecordBatch) -> Result<Vec<u128>> {
    let types = rows.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let encoded = RowConverter::new(types.collect())?.convert_columns(rows.columns())?;
    Ok(encoded.iter().map(|row| xxh3_128(row.data())).collect())
}

fn within(amount: usize, most: usize) -> Result<()> {
    if amount <= most { Ok(()) } else { Err(Error::user(Code::TooLarge, "too many rows have changed")) }
}

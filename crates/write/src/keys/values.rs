//! The primary keys of rows that are in the coordinator's memory.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use arrow::row::{RowConverter, SortField};
use ballpark_catalog::Definition;
use ballpark_error::Result;
use ballpark_memory::rows_within;
use ballpark_storage::{conform, find_column, primary_key};
use itertools::Itertools;

use super::violations::{key_twice, null_key};

/// Beyond either of these, a join finds a load's keys for less than a search does.
const FEW_KEYS: usize = 256 << 10;
const FEW_BYTES: usize = 32 << 20;

/// The key's columns of rows that have all the table's. It fails if one is NULL.
pub fn keys_of(rows: &RecordBatch, table: &Definition) -> Result<RecordBatch> {
    require_no_nulls(rows.project(&primary_key(&table.schema))?, &table.name)
}

fn require_no_nulls(keys: RecordBatch, table: &str) -> Result<RecordBatch> {
    match keys.columns().iter().position(|column| column.null_count() > 0) {
        Some(column) => Err(null_key(table, keys.schema_ref().field(column).name())),
        None => Ok(keys),
    }
}

/// One row for each key. `replaces` is asked of each later row with that key, and of the row that has been chosen so far.
pub fn one_for_each(
    keys: &RecordBatch,
    mut replaces: impl FnMut(usize, usize) -> Result<bool>,
) -> Result<UInt32Array> {
    let types = keys.columns().iter().map(|column| SortField::new(column.data_type().clone()));
    let encoded = RowConverter::new(types.collect())?.convert_columns(keys.columns())?;
    let (mut places, mut chosen) = (HashMap::with_capacity(keys.num_rows()), Vec::<u32>::new());
    for (row, key) in encoded.iter().enumerate() {
        match places.entry(key) {
            Entry::Vacant(place) => {
                place.insert(chosen.len());
                chosen.push(row as u32);
            }
            Entry::Occupied(place) if replaces(row, chosen[*place.get()] as usize)? => {
                chosen[*place.get()] = row as u32
            }
            Entry::Occupied(_) => {}
        }
    }
    Ok(chosen.into())
}

pub fn require_distinct(keys: &RecordBatch, table: &str) -> Result<()> {
    one_for_each(keys, |row, _| Err(key_twice(table, keys, row))).map(drop)
}

/// The keys of a load, which are noted as its rows pass, for as long as they are few.
pub struct FewKeys {
    schema: SchemaRef,
    batches: Option<Vec<RecordBatch>>,
    rows: usize,
    bytes: usize,
}

impl FewKeys {
    pub fn new(table: &Definition) -> Result<Self> {
        let key = primary_key(&table.schema);
        Ok(Self {
            schema: table.schema.project(&key)?.into(),
            batches: (!key.is_empty()).then(Vec::new),
            rows: 0,
            bytes: 0,
        })
    }

    /// For rows that do not pass through the coordinator.
    pub fn give_up(&mut self) {
        self.batches = None;
    }

    pub fn note(&mut self, rows: &RecordBatch) {
        let Some(batches) = &mut self.batches else { return };
        // A key may share its buffer with the rest of its row.
        self.bytes += rows_within(rows.columns(), usize::MAX).1;
        self.rows += rows.num_rows();
        let columns: Option<Vec<_>> =
            self.schema.fields().iter().map(|it| find_column(rows.schema_ref(), it.name())).collect();
        match columns.and_then(|columns| rows.project(&columns).ok()) {
            Some(keys) if self.rows <= FEW_KEYS && self.bytes <= FEW_BYTES && batches.len() < FEW_KEYS => {
                batches.push(keys)
            }
            _ => self.give_up(),
        }
    }

    /// `None` if they were many. It fails if they break the key by themselves.
    pub(super) fn finish(self, table: &str) -> Result<Option<RecordBatch>> {
        let Some(batches) = self.batches else { return Ok(None) };
        let batches: Vec<_> = batches.iter().map(|keys| conform(keys, &self.schema)).try_collect()?;
        let keys = require_no_nulls(concat_batches(&self.schema, &batches)?, table)?;
        require_distinct(&keys, table).map(|()| Some(keys))
    }
}

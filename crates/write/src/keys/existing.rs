//! What a search by keys has found, in the order of those keys.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
use arrow::compute::{concat_batches, take};
use ballpark_catalog::Table;
use ballpark_error::Result;
use ballpark_storage::SegmentId;
use itertools::Itertools;

use crate::amend::Search;

/// What a table has under each of some keys.
pub(super) struct Existing {
    pub places: Vec<Option<(SegmentId, u32)>>,
    /// The columns that were asked for, with NULLs where there is no row.
    pub columns: Vec<ArrayRef>,
}

impl Existing {
    /// `wanted` are the columns that the search tells.
    pub fn found_by(search: &Search, keys: usize, table: &Table, wanted: &[usize]) -> Result<Self> {
        let (mut places, mut found_at, mut count) = (vec![None; keys], vec![None; keys], 0u32..);
        for (&segment, found) in search.found() {
            for (&key, &row) in found.keys.iter().zip(&found.rows) {
                (places[key as usize], found_at[key as usize]) = (Some((segment, row)), count.next());
            }
        }
        let (schema, found_at) = (Arc::new(table.schema.project(wanted)?), UInt32Array::from(found_at));
        let values = concat_batches(&schema, search.found().values().map(|found| &found.values))?;
        Ok(Self {
            places,
            columns: values.columns().iter().map(|it| take(it, &found_at, None)).try_collect()?,
        })
    }

    pub fn is_there(&self) -> BooleanArray {
        self.places.iter().map(Option::is_some).collect_vec().into()
    }
}

//! Writes whose rows depend on a join with their table.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use ballpark_catalog::{Privilege, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::Scalar;
use ballpark_storage::convert;
use datafusion::logical_expr::LogicalPlanBuilder;

use crate::ExactPlan;

/// So many take no time to list.
const FEW_CHANGES: u64 = 1 << 20;

/// MERGE, and each UPDATE or DELETE that reads more than the row that it changes.
#[derive(Clone, Debug)]
pub struct MergePlan {
    pub table: Arc<Table>,
    /// One row for each change. It has the low bits of the segment and the number of the row that leaves, or NULLs; whether a row
    /// is stored; and that row's columns, unless the statement can store none.
    pub changes: ExactPlan,
    pub kind: MergeKind,
    pub privileges: Vec<Privilege>,
    /// Whether a stored row can have a primary key that the row which it replaces has not.
    pub brings_keys: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MergeKind {
    Merge,
    Update,
    /// A row may be matched any number of times, since the outcome is the same.
    Delete,
}

impl MergePlan {
    /// The columns that its query adds to the table. A scan gives them, but cannot test them.
    pub const PLACE_COLUMNS: [&str; 2] = ["(segment)", "(row)"];
    /// How many columns of [`Self::changes`] come before the table's.
    pub const LEADING_COLUMNS: usize = 3;

    /// A number of changes that it is unlikely to reach unless a row is matched twice, as by each pair of a hot key. `None` if that
    /// cannot fail it.
    pub fn unlikely_changes(&self) -> Option<usize> {
        let inserted = match self.privileges.contains(&Privilege::Insert) {
            true => self.changes.segments.iter().flatten().map(|stored| stored.live_rows()).sum(),
            false => 0,
        };
        let most = (self.table.rows() + inserted).max(FEW_CHANGES) as usize;
        (self.kind != MergeKind::Delete).then_some(most + 1)
    }

    /// Any so many of its changes, or all if there are fewer.
    pub fn changes_up_to(&self, most: usize) -> Result<ExactPlan> {
        let limited = LogicalPlanBuilder::from(self.changes.logical.clone()).limit(0, Some(most));
        let logical = limited.and_then(LogicalPlanBuilder::build).map_err(Error::bug)?;
        Ok(ExactPlan { logical, ..self.changes.clone() })
    }
}

/// INSERT .. ON CONFLICT.
#[derive(Clone, Debug)]
pub struct UpsertPlan {
    pub table: Arc<Table>,
    /// It gives every column of the table.
    pub rows: ExactPlan,
    /// `None` for DO NOTHING.
    pub update: Option<ConflictUpdate>,
}

/// DO UPDATE. It reads the columns of the table's row, and after them those of the row that was to be inserted.
#[derive(Clone, Debug)]
pub struct ConflictUpdate {
    pub(crate) condition: Option<Scalar>,
    pub(crate) columns: Vec<Scalar>,
}

impl ConflictUpdate {
    /// Which of the table's rows are updated, and what those become.
    pub fn apply(
        &self,
        existing: &RecordBatch,
        excluded: &RecordBatch,
    ) -> Result<(BooleanArray, RecordBatch)> {
        let evaluate = |scalar: &Scalar,
                        existing: &RecordBatch,
                        excluded: &RecordBatch|
         -> Result<ArrayRef> {
            let both = [existing.columns(), excluded.columns()].concat();
            scalar
                .evaluate(scalar.columns().iter().map(|&at| both[at].clone()).collect(), existing.num_rows())
        };
        let chosen = match &self.condition {
            Some(condition) if existing.num_rows() > 0 => {
                evaluate(condition, existing, excluded)?.as_boolean().clone()
            }
            _ => vec![true; existing.num_rows()].into(),
        };
        let (existing, excluded) =
            (filter_record_batch(existing, &chosen)?, filter_record_batch(excluded, &chosen)?);
        if existing.num_rows() == 0 {
            return Ok((chosen, excluded));
        }
        let columns = self.columns.iter().zip(excluded.schema_ref().fields());
        let columns =
            columns.map(|(value, field)| convert(&evaluate(value, &existing, &excluded)?, field.data_type()));
        Ok((chosen, RecordBatch::try_new(excluded.schema(), columns.collect::<Result<_>>()?)?))
    }
}

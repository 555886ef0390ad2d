//! What a statement that changes a table or a view comes to.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{filter_record_batch, not};
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{AccessChange, Change, Definition, Privilege, Revert, Table, TableReplacement};
use ballpark_error::Result;
use ballpark_sql::Scalar;
use ballpark_storage::{SegmentId, convert};
use datafusion::logical_expr::Expr;
use serde::{Deserialize, Serialize};

use crate::{ExactPlan, MergePlan, UpsertPlan};

#[derive(Clone, Debug)]
pub enum Write {
    /// DELETE and UPDATE.
    Correct(CorrectionPlan),
    /// INSERT and CREATE TABLE AS. The query gives every column of the table. A copy of something closed is `closing`
    /// its name first.
    Append {
        table: Definition,
        rows: ExactPlan,
        creates: bool,
        if_not_exists: bool,
        closing: Vec<AccessChange>,
        /// Present if the table that it creates takes another's place.
        replacement: Option<Box<TableReplacement>>,
    },
    Merge(MergePlan),
    Upsert(UpsertPlan),
    /// ALTER TABLE, to give the table this primary key. With no columns it has none.
    PrimaryKey {
        table: Arc<Table>,
        key: Vec<usize>,
    },
    /// What the catalog alone can do, and a few words on what that was.
    Define {
        change: Change,
        outcome: String,
    },
    /// RESTORE TABLE and UNDROP TABLE.
    Revert {
        revert: Box<Revert>,
        outcome: String,
    },
    /// IF EXISTS or IF NOT EXISTS has found nothing to do.
    Nothing {
        outcome: String,
    },
    /// The same for a projection.
    SameLayout {
        outcome: String,
    },
}

impl Write {
    /// If it changes only the rows of a table: that table's name, and the privileges that it takes.
    pub fn privileges(&self) -> Option<(&str, Vec<Privilege>)> {
        match self {
            Self::Append { table, creates: false, .. } => Some((&table.name, vec![Privilege::Insert])),
            Self::Merge(plan) => Some((&plan.table.name, plan.privileges.clone())),
            Self::Upsert(UpsertPlan { table, update: None, .. }) => {
                Some((&table.name, vec![Privilege::Insert]))
            }
            Self::Upsert(UpsertPlan { table, .. }) => {
                Some((&table.name, vec![Privilege::Insert, Privilege::Update]))
            }
            Self::Correct(CorrectionPlan { table, rewrite, .. }) => Some((
                &table.name,
                vec![if rewrite.deletes() { Privilege::Delete } else { Privilege::Update }],
            )),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct CorrectionPlan {
    pub table: Arc<Table>,
    pub rewrite: Rewrite,
    pub filter: RowFilter,
    /// It is a TRUNCATE, after which no file counts as loaded into the table.
    pub forgets_files: bool,
    pub(crate) condition: Option<Expr>,
}

/// The condition of a rewrite, as tests that a row must all pass. Columns are numbered as in the table.
#[derive(Clone, Debug, Default)]
pub struct RowFilter {
    /// A column, and the values of which it must have one.
    pub among: Option<(usize, ArrayRef)>,
    /// Columns, each with the stored integers that it must lie between.
    pub ranges: Vec<(usize, (i64, i64))>,
    /// Each is asked only of the rows that have passed all that comes before it.
    pub predicates: Vec<Scalar>,
    /// Of the segments that the table had when it was planned, only these can have such a row.
    pub candidates: Option<Vec<SegmentId>>,
}

/// What becomes of a table's rows. It travels to the workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewrite {
    /// The columns before.
    pub schema: SchemaRef,
    /// Which rows it applies to. It is never NULL.
    pub condition: Option<Scalar>,
    /// Each column of those rows afterwards, where `None` is NULL. Without any, the rows are deleted.
    pub columns: Vec<Option<Scalar>>,
}

pub(crate) fn unchanged(table: &Table) -> Vec<Option<Scalar>> {
    let fields = table.schema.fields().iter().enumerate();
    fields.map(|(at, field)| Some(Scalar::column(at, field.data_type().clone()))).collect()
}

impl Rewrite {
    pub fn deletes(&self) -> bool {
        self.columns.is_empty()
    }

    /// Whether it would give the same values another time.
    pub fn is_repeatable(&self) -> bool {
        !self.columns.iter().flatten().any(Scalar::is_volatile)
    }

    /// A deletion of the rows that it applies to.
    pub fn deletion(&self) -> Self {
        Self { columns: Vec::new(), ..self.clone() }
    }

    /// Whether it adds or drops any, as those do that catalogs before format 18 record for ALTER TABLE.
    pub fn alters_columns(&self) -> bool {
        let adds = self.columns.iter().any(Option::is_none);
        adds || !self.deletes() && self.columns.len() != self.schema.fields().len()
    }

    /// The same rows afterwards, in the columns of `table`: those that do not match, if there is a condition, and then those that do. New values are computed only for the rows that match.
    pub fn apply(&self, rows: &RecordBatch, table: &SchemaRef) -> Result<Vec<RecordBatch>> {
        let evaluate = |scalar: &Scalar, rows: &RecordBatch| -> Result<ArrayRef> {
            scalar.evaluate(
                scalar.columns().iter().map(|&at| rows.column(at).clone()).collect(),
                rows.num_rows(),
            )
        };
        let (mut batches, mut matching) = (Vec::new(), rows.clone());
        if let Some(condition) = &self.condition {
            let matches: BooleanArray = evaluate(condition, rows)?.as_boolean().clone();
            let (_, mut others, count) = filter_record_batch(rows, &not(&matches)?)?.into_parts();
            let added = table.fields().iter().skip(others.len());
            others.extend(added.map(|field| new_null_array(field.data_type(), count)));
            batches.push(RecordBatch::try_new(table.clone(), others)?);
            matching = filter_record_batch(rows, &matches)?;
        }
        if !self.deletes() && matching.num_rows() > 0 {
            let columns = self.columns.iter().zip(table.fields()).map(|(value, field)| match value {
                Some(value) => convert(&evaluate(value, &matching)?, field.data_type()),
                None => Ok(new_null_array(field.data_type(), matching.num_rows())),
            });
            batches.push(RecordBatch::try_new(table.clone(), columns.collect::<Result<_>>()?)?);
        }
        Ok(batches)
    }
}

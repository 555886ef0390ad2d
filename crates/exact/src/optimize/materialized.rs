//! The rows of a part of the plan that has been run, standing in its place as a table.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DFSchemaRef, Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableType};
use datafusion::physical_plan::ExecutionPlan;
use xxhash_rust::xxh3::xxh3_64;

use super::estimate::{BaseTable, Below, Column, Estimate};
use crate::physical::{Batches, BatchesExec};
use crate::scan::{KeyFilter, compacted};

/// Fewer rows cost too little to be worth a key filter, and so does one that keeps more of them.
const LEAST_FILTERED_ROWS: f64 = 2000.0;
const MOST_PASSING: f64 = 0.5;
const BATCH_ROWS: usize = 8 << 10;
const BATCH_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub struct Materialized {
    /// Tells it from the query's other results.
    id: u64,
    pub rows: Arc<Batches>,
    keys: Vec<OnceLock<Option<Arc<KeyFilter>>>>,
    /// The key filters that all its rows have passed, by column and id.
    passed: Vec<(usize, u64)>,
    pub estimate: Estimate,
}

impl Materialized {
    /// What was `expected` of the rows is kept wherever they cannot cheaply say better.
    pub fn new(rows: Batches, expected: Estimate) -> Self {
        Self::named(rand::random(), rows, expected)
    }

    /// Rows that came with the plan. Each step may hold `row_bytes` for each.
    pub fn given(rows: &RecordBatch, row_bytes: usize) -> Result<Self> {
        let (count, step) = (rows.num_rows(), (BATCH_BYTES / row_bytes.max(1)).clamp(1, BATCH_ROWS));
        let batches =
            (0..count).step_by(step).map(|first| compacted(&rows.slice(first, step.min(count - first))));
        let columns = rows.columns().iter().map(|values| Column::unknown(values.data_type(), count as f64));
        let expected = Estimate { columns: columns.collect(), ..Estimate::default() };
        Ok(Self::new(Batches::new(rows.schema(), batches.collect::<Result<_, _>>()?), expected))
    }

    fn named(id: u64, rows: Batches, expected: Estimate) -> Self {
        let (count, keys) = (rows.count().max(1) as f64, vec![OnceLock::new(); expected.columns.len()]);
        let estimate = Estimate { rows: count, columns: Vec::new(), below: Below::default() };
        let mut result = Self { id, rows: Arc::new(rows), keys, passed: Vec::new(), estimate };
        for (at, mut column) in expected.columns.into_iter().enumerate() {
            if !result.rows.schema.field(at).data_type().is_string()
                && let Some(keys) = result.keys(at)
            {
                (column.domain, column.range) = (keys.count().max(1) as f64, Some(keys.range()));
            }
            result.estimate.columns.push(Column {
                is_shard_key: false,
                source: BaseTable { id, rows: count },
                ..column
            });
        }
        result
    }

    pub fn keys(&self, column: usize) -> Option<Arc<KeyFilter>> {
        if self.rows.is_on_disk {
            return None;
        }
        self.keys[column].get_or_init(|| KeyFilter::of(&self.rows.column(column)).ok()?.map(Arc::new)).clone()
    }

    /// Just the rows that pass a key filter, if that is worth while. Their own keys then filter others in turn.
    pub fn among(&self, column: usize, keys: &KeyFilter) -> Result<Option<Self>> {
        let (Column { domain, range, .. }, filter) =
            (self.estimate.columns[column].clone(), (column, keys.id()));
        let kept = keys.count_within(range);
        if self.estimate.rows < LEAST_FILTERED_ROWS
            || self.rows.is_on_disk
            || kept > MOST_PASSING * domain
            || self.passed.contains(&filter)
        {
            return Ok(None);
        }
        let mut passing = BatchCoalescer::new(self.rows.schema.clone(), self.rows.batches[0].num_rows());
        for batch in &self.rows.batches {
            passing.push_batch_with_filter(batch.clone(), &keys.test(batch.column(column))?.into())?;
        }
        passing.finish_buffered_batch()?;
        let batches = std::iter::from_fn(|| passing.next_completed_batch()).map(|batch| compacted(&batch));
        let rows = Batches::new(self.rows.schema.clone(), batches.collect::<Result<_, _>>()?);
        let mut expected = self.estimate.clone();
        expected.columns[column].domain = kept.max(1.0);
        let id = xxh3_64(&[self.id, column as u64, keys.id()].map(u64::to_le_bytes).concat());
        Ok(Some(Self { passed: [&self.passed[..], &[filter]].concat(), ..Self::named(id, rows, expected) }))
    }

    /// `schema` is that of the plan that gave these rows.
    pub fn into_plan(self: Arc<Self>, schema: &DFSchemaRef) -> LogicalPlan {
        LogicalPlan::TableScan(TableScan {
            table_name: TableReference::partial("materialized", format!("{:x}", self.id)),
            projection: None,
            projected_schema: schema.clone(),
            filters: Vec::new(),
            fetch: None,
            statistics_requests: BTreeSet::new(),
            source: provider_as_source(self),
        })
    }

    /// Whether a column has a row, and no NULL.
    pub fn has_values_only(&self, column: usize) -> bool {
        self.rows.count() > 0 && self.rows.column(column).iter().all(|part| part.logical_null_count() == 0)
    }
}

#[async_trait]
impl TableProvider for Materialized {
    fn schema(&self) -> SchemaRef {
        self.rows.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(BatchesExec::of(self.rows.clone()))
    }
}

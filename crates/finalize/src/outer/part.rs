//! What an outer query reads.

use std::any::Any;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::logical_expr::{TableScan, TableSource};
use itertools::Itertools;

use crate::Sampled;

/// What is known of a block so far.
#[derive(Clone, Debug)]
pub enum Found {
    Sampled(Arc<Sampled>),
    Exact(RecordBatch),
}

/// A block or a small part of the outer query, as a table.
#[derive(Debug)]
pub struct Part {
    pub number: usize,
    pub schema: SchemaRef,
}

impl TableSource for Part {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl Part {
    pub fn of(scan: &TableScan) -> Option<usize> {
        (scan.source.as_ref() as &dyn Any).downcast_ref().map(|part: &Self| part.number)
    }

    /// The columns are named by their places, since their own names may be alike but for their tables.
    pub fn schema(of: &Schema) -> SchemaRef {
        let field =
            |(at, field): (usize, &Arc<Field>)| Field::new(format!("#{at}"), field.data_type().clone(), true);
        Arc::new(Schema::new(of.fields().iter().enumerate().map(field).collect_vec()))
    }
}

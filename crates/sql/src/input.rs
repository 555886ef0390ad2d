//! The tables that a query reads.

use std::any::Any;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use ballpark_catalog::Table;
use ballpark_error::Result;
use ballpark_storage::without_logical_types;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableScan, TableSource};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    /// The name under which updates report its fraction. Unique within the query.
    pub alias: String,
    pub table: String,
    pub edition: Edition,
    /// The type of each of the table's columns, and then of any that it is widened by.
    pub types: Vec<DataType>,
}

impl Input {
    pub fn new(alias: String, table: &Table) -> Self {
        let types = table.schema.fields().iter().map(|field| field.data_type().clone()).collect();
        Self { alias, table: table.name.clone(), edition: Edition::of(table), types }
    }
}

/// Which rows a table holds, however they are cut into segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edition {
    /// A table and its projections may have the same marks, and the same number of rows.
    pub table: u64,
    /// As in [`ballpark_catalog::Table::last_loads`].
    pub last_loads: [u64; 32],
    pub rows: u64,
}

impl Edition {
    pub fn of(table: &Table) -> Self {
        let identity = BuildHasherDefault::<DefaultHasher>::new().hash_one((table.id, &table.name));
        Self { table: identity, last_loads: table.last_loads, rows: table.rows() }
    }

    /// Rows are only ever added. It says no of an edition that is too many loads back to tell.
    pub fn includes(&self, other: &Self) -> bool {
        self.table == other.table && self.last_loads.contains(&other.last_loads[0])
    }
}

/// One use of a table in a query.
#[derive(Debug)]
pub struct Reference {
    pub input: usize,
    pub table: Arc<Table>,
}

impl Reference {
    /// `None` for the rows that a recursive CTE feeds back to itself.
    pub fn of(scan: &TableScan) -> Option<&Self> {
        (scan.source.as_ref() as &dyn Any).downcast_ref()
    }
}

impl TableSource for Reference {
    fn schema(&self) -> SchemaRef {
        without_logical_types(&self.table.schema)
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Planned<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }
}

pub fn largest_table(plan: &LogicalPlan) -> Result<u64> {
    let mut rows = 0;
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            rows = rows.max(Reference::of(scan).map_or(0, |reference| reference.table.rows()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(rows)
}

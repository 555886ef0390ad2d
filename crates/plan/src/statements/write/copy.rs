//! COPY .. FROM STDIN gives each value as a text, which means just what it would in an INSERT.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::Result;
use ballpark_sql::Scalar;
use ballpark_storage::convert;
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use itertools::Itertools;

use super::formulas::over_row;
use super::rows::{cast_for, column_of, omitted, require_distinct, writable};

/// Makes a table's rows of texts.
pub struct TextColumns {
    pub table: Arc<Table>,
    /// The table's column for each text.
    pub given: Vec<usize>,
    /// For each of the table's columns.
    values: Vec<Scalar>,
}

impl TextColumns {
    /// With no `columns`, there is a text for each.
    pub fn new(table: &ObjectName, columns: &[Ident], snapshot: &Snapshot) -> Result<Self> {
        let table = writable(table, snapshot)?.clone();
        let mut given: Vec<_> =
            columns.iter().map(|name| column_of(&table, &vec![name.clone()].into())).try_collect()?;
        require_distinct(given.iter().copied(), &table)?;
        if given.is_empty() {
            given.extend(0..table.schema.fields().len());
        }
        let texts = given.iter().map(|at| Field::new(format!("given_{at}"), DataType::Utf8View, true));
        let values = table.schema.fields().iter().enumerate().map(|(at, field)| {
            cast_for(&if given.contains(&at) { format!("given_{at}") } else { omitted(field) }, field)
        });
        let (values, _) =
            over_row(&values.collect_vec(), None, "t", Schema::new(texts.collect_vec()).into(), snapshot)?;
        Ok(Self { table, given, values })
    }

    pub fn rows(&self, texts: &[ArrayRef], rows: usize) -> Result<RecordBatch> {
        let columns = self.values.iter().zip(self.table.schema.fields()).map(|(value, field)| {
            let values = value.evaluate(value.columns().iter().map(|&at| texts[at].clone()).collect(), rows);
            let values = values.and_then(|values| convert(&values, field.data_type()));
            values.map_err(|error| error.during(format_args!("column {:?}", field.name())))
        });
        Ok(RecordBatch::try_new(self.table.schema.clone(), columns.try_collect()?)?)
    }
}

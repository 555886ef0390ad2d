//! Questions about a load's rows that are settled before any is sent.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Field, Schema};
use arrow::util::display::array_value_to_string;
use ballpark_error::Result;
use ballpark_sql::{column_type_name, quoted};
use itertools::Itertools;

use crate::reading::find;
use crate::{File, Reading};

/// The words by which a feed's record stores its row.
pub const STORING_OPERATIONS: [&str; 10] =
    ["c", "r", "u", "i", "create", "insert", "update", "upsert", "update_postimage", "false"];

/// A row is known well enough by so many values of up to so many bytes.
const COMPARED_VALUES: usize = 32;
const COMPARED_BYTES: usize = 200;

/// Whether a file's rows and a table's are told apart by this column. One with no value may be the table's alone, and bytes
/// are not shown as SQL spells them.
fn is_compared(column: &Field, values: &ArrayRef, table: &Schema) -> bool {
    table.index_of(column.name()).is_ok()
        && values.null_count() < values.len()
        && !column.data_type().is_binary()
}

impl Reading {
    pub fn filters_out_any(&self, file: File) -> Result<bool> {
        let mut others = self.clone();
        let Some(filter) = &mut others.options.filter else { return Ok(false) };
        *filter = format!("({filter}\n) IS NOT TRUE");
        Arc::new(others).takes_any(file)
    }

    pub fn takes_any(self: &Arc<Self>, file: File) -> Result<bool> {
        Ok(self.first_rows(vec![file])?.is_some())
    }

    /// Whether any row that the load would take meets this condition too.
    pub fn takes_any_where(&self, files: Vec<File>, condition: &str) -> Result<bool> {
        Ok(self.narrowed(condition).first_rows(files)?.is_some())
    }

    /// A feed's other records have only a key, or a row that the table is meant to have.
    pub fn of_stored_rows(self: &Arc<Self>) -> Arc<Self> {
        let names = || self.columns.iter().map(|column| &column.name);
        let Some(at) = self.options.operation_column.as_ref().and_then(|name| find(names(), name)) else {
            return self.clone();
        };
        let (column, words) = (quoted(&self.columns[at].name), STORING_OPERATIONS.join("', '"));
        self.narrowed(&format!("lower(CAST({column} AS VARCHAR)) IN ('{words}')"))
    }

    fn narrowed(&self, condition: &str) -> Arc<Self> {
        let mut some = self.clone();
        some.options.filter =
            Some(format!("({}\n) AND {condition}", self.options.filter.as_deref().unwrap_or("TRUE")));
        Arc::new(some)
    }

    /// Those by which these files' rows can be sought in the table.
    pub fn compared_columns(self: &Arc<Self>, files: Vec<File>, table: &Schema) -> Result<Vec<Field>> {
        let Some(rows) = self.first_rows(files)? else { return Ok(Vec::new()) };
        let columns = rows.schema_ref().fields().iter().zip(rows.columns());
        Ok(columns
            .filter(|(it, values)| is_compared(it, values, table))
            .map(|(it, _)| Field::clone(it))
            .collect())
    }

    /// For a few early rows of the first, the middle and the last file, SQL conditions that only their like meet.
    pub fn sample_conditions(self: &Arc<Self>, files: Vec<File>, table: &Schema) -> Result<Vec<String>> {
        let from = |at: usize| self.conditions_of_first_rows(files[at..].to_vec(), table);
        spread_over(files.len()).map(from).flatten_ok().collect()
    }

    fn conditions_of_first_rows(self: &Arc<Self>, files: Vec<File>, table: &Schema) -> Result<Vec<String>> {
        let Some(rows) = self.first_rows(files)? else { return Ok(Vec::new()) };
        let condition = |row| {
            let terms = rows
                .schema_ref()
                .fields()
                .iter()
                .zip(rows.columns())
                .filter(|(field, values)| is_compared(field, values, table))
                .filter_map(|(field, values)| {
                    if values.is_null(row) {
                        return Some(format!("{} IS NULL", quoted(field.name())));
                    }
                    let text =
                        array_value_to_string(values, row).ok().filter(|it| it.len() <= COMPARED_BYTES)?;
                    let has_usual_year =
                        text.get(..4).is_some_and(|year| year.bytes().all(|it| it.is_ascii_digit()));
                    (has_usual_year || !field.data_type().is_temporal()).then_some(())?;
                    let (name, text) = (quoted(field.name()), text.replace('\'', "''"));
                    match column_type_name(field) {
                        // JSON cannot be compared.
                        json if json == "JSON" => Some(format!("CAST({name} AS VARCHAR) = '{text}'")),
                        other => Some(format!("{name} = CAST('{text}' AS {other})")),
                    }
                });
            terms.take(COMPARED_VALUES).join(" AND ")
        };
        Ok(spread_over(rows.num_rows()).map(condition).filter(|it| !it.is_empty()).collect())
    }

    fn first_rows(self: &Arc<Self>, files: Vec<File>) -> Result<Option<RecordBatch>> {
        self.batches(files, |_, _| {}).filter_ok(|rows| rows.num_rows() > 0).next().transpose()
    }
}

/// The first, the middle and the last of so many.
fn spread_over(count: usize) -> impl Iterator<Item = usize> {
    count.checked_sub(1).into_iter().flat_map(move |last| [0, count / 2, last]).dedup()
}

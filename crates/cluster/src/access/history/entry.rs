//! A row of `query_history`: as a line of a file, and in the table's columns.

use std::io::{self, BufRead};
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use ballpark_catalog::{Change, QUERY_HISTORY};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Statement, Write};
use ballpark_storage::stored_schema;
use serde::{Deserialize, Serialize};

const MOST_STATEMENT_BYTES: usize = 16 << 10;
/// An error may quote a whole statement, or a value.
const MOST_ERROR_BYTES: usize = 2 << 10;

/// A row of the table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// Microseconds after 1970.
    pub began: i64,
    pub user_name: String,
    /// The address that it came from.
    pub client: Option<String>,
    pub coordinator: String,
    pub action: String,
    pub statement: String,
    pub query_id: Option<String>,
    pub outcome: String,
    pub error: Option<String>,
    pub elapsed_ms: u64,
    pub usable_ms: Option<u64>,
    pub rows_read: Option<u64>,
    pub bytes_moved: Option<u64>,
    /// Pairs an action's end with its beginning. It is not a column.
    #[serde(default)]
    pub mark: u64,
}

impl HistoryEntry {
    /// Of something that begins now.
    pub fn new(user_name: &str, action: &str, statement: &str) -> Self {
        Self {
            began: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64,
            user_name: user_name.into(),
            action: action.into(),
            statement: statement[..statement.floor_char_boundary(MOST_STATEMENT_BYTES)].into(),
            mark: rand::random(),
            ..Self::default()
        }
    }

    /// What is known of an action whose end was never written.
    pub(super) fn interrupted(self) -> Self {
        let message = "its coordinator stopped before its end was recorded, so it may have succeeded";
        Self { outcome: "failed".into(), error: Some(message.into()), ..self }
    }

    /// Each line begins with its own break, so one that a crash or a full disk tore spoils no other.
    pub(super) fn line(&self) -> io::Result<String> {
        let json = serde_json::to_string(self)?;
        Ok(format!("\n{json}\t{:08x}", crc32fast::hash(json.as_bytes())))
    }

    pub(super) fn shortened(mut self) -> Self {
        if let Some(error) = &mut self.error {
            *error = error[..error.floor_char_boundary(MOST_ERROR_BYTES)].into();
        }
        self
    }

    pub(super) fn schema() -> SchemaRef {
        let of = |kind: DataType| move |name: &str| Field::new(name, kind.clone(), true);
        let texts =
            ["user_name", "client", "coordinator", "action", "statement", "query_id", "outcome", "error"];
        let fields = [
            &["began"].map(of(DataType::Timestamp(TimeUnit::Microsecond, None)))[..],
            &texts.map(of(DataType::Utf8)),
            &["elapsed_ms", "usable_ms", "rows_read", "bytes_moved"].map(of(DataType::Int64)),
        ];
        Schema::new(fields.concat()).into()
    }
}

/// The coordinators fill the table by its columns' names, so it must have them all, and be a table.
pub(crate) fn require_intact(statement: &Statement) -> Result<()> {
    let (name, columns) = match statement {
        Statement::CreateTable { name, schema, .. } => (name, Some(schema)),
        Statement::Write(write) => match write.as_ref() {
            Write::Correct(CorrectionPlan { table, becomes, .. }) if table.definition() != *becomes => {
                (&becomes.name, Some(&becomes.schema))
            }
            Write::Append { table, creates: true, .. } => (&table.name, Some(&table.schema)),
            Write::Define { change: Change::CreateView { name, .. }, .. } => (name, None),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    require_history_columns(name, columns)
}

/// Of whatever is to bear this name. A view has no `columns`.
pub fn require_history_columns(name: &str, columns: Option<&SchemaRef>) -> Result<()> {
    if name != QUERY_HISTORY {
        return Ok(());
    }
    let needed = stored_schema(&HistoryEntry::schema())?;
    let is_kept = |needed: &FieldRef| {
        let kept = columns.and_then(|columns| columns.field_with_name(needed.name()).ok());
        kept.is_some_and(|kept| kept.data_type() == needed.data_type())
    };
    if needed.fields().iter().all(is_kept) {
        return Ok(());
    }
    let advice = "you can add columns to it, empty one with UPDATE, or drop the table";
    Err(Error::user(
        "unsupported",
        format!("{QUERY_HISTORY} must keep the columns that are recorded in it; {advice}"),
    ))
}

/// In the columns of `table`. Those that an entry has nothing for are NULL.
pub(super) fn batch(entries: &[HistoryEntry], table: &SchemaRef) -> Result<RecordBatch> {
    let mut decoder = arrow::json::ReaderBuilder::new(HistoryEntry::schema())
        .with_batch_size(entries.len())
        .build_decoder()?;
    decoder.serialize(entries)?;
    let rows = decoder.flush()?.unwrap_or_else(|| RecordBatch::new_empty(HistoryEntry::schema()));
    let column = |field: &FieldRef| {
        let own = rows.column_by_name(field.name()).and_then(|own| cast(own, field.data_type()).ok());
        own.unwrap_or_else(|| new_null_array(field.data_type(), rows.num_rows()))
    };
    Ok(RecordBatch::try_new(table.clone(), table.fields().iter().map(column).collect())?)
}

/// Those of a file's sound lines.
pub(super) fn entries(file: impl BufRead) -> impl Iterator<Item = io::Result<HistoryEntry>> {
    let lines = file.split(b'\n').filter(|line| !line.as_ref().is_ok_and(Vec::is_empty));
    lines.filter_map(|line| line.map(|line| entry_of(&line).map(HistoryEntry::shortened)).transpose())
}

/// `None` if the line is torn or damaged. Those of earlier releases have no checksum.
fn entry_of(line: &[u8]) -> Option<HistoryEntry> {
    let json = match line.iter().position(|byte| *byte == b'\t').map(|at| line.split_at(at)) {
        Some((json, sum)) => (sum == format!("\t{:08x}", crc32fast::hash(json)).as_bytes()).then_some(json),
        None => Some(line),
    };
    let entry = json.and_then(|json| serde_json::from_slice(json).ok());
    if entry.is_none() {
        tracing::error!("a torn or damaged line is left out of the history");
    }
    entry
}

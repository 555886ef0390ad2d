//! A row of `query_history`: as a line of a file, and in the table's columns.

use std::io::{self, BufRead};
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use ballpark_catalog::{Alteration, Change, Definition, QUERY_HISTORY, SchemaChange, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::{Statement, Write};
use ballpark_storage::{ColumnDefault, added_column, omitted_values, stored_schema};
use serde::{Deserialize, Serialize};

const MOST_STATEMENT_BYTES: usize = 16 << 10;
/// An error may quote a whole statement, or a value.
const MOST_ERROR_BYTES: usize = 2 << 10;
/// The table has always had so many columns. One that lacks the later ones, as from an old backup, is given them.
const FIRST_COLUMNS: usize = 13;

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
    pub cpu_ms: Option<u64>,
    pub waiting_ms: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub slowest_node: Option<String>,
    pub steps: Option<String>,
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
            &["cpu_ms", "waiting_ms", "memory_bytes"].map(of(DataType::Int64)),
            &["slowest_node", "steps"].map(of(DataType::Utf8)),
        ];
        Schema::new(fields.concat()).into()
    }
}

pub(super) fn adding_later_columns(table: &Table) -> Result<Option<Change>> {
    let (wanted, mut fields) = (stored_schema(&HistoryEntry::schema())?, table.schema.fields().to_vec());
    let lacking = wanted.fields().iter().filter(|field| table.schema.field_with_name(field.name()).is_err());
    fields.extend(lacking.map(|field| added_column(Field::clone(field), &ColumnDefault::NULL).into()));
    let has_more = fields.len() > table.schema.fields().len();
    let schema = Schema::new_with_metadata(fields, table.schema.metadata().clone()).into();
    Ok(has_more
        .then(|| Change::Alter(Alteration::new(table, Definition { schema, ..table.definition() }).into())))
}

/// The coordinators fill the table by its columns' names, so it must have them all, and be a table.
pub(crate) fn require_intact(statement: &Statement) -> Result<()> {
    let (name, columns) = match statement {
        Statement::CreateTable { name, schema, .. } => (name, Some(schema)),
        Statement::Write(write) => match write.as_ref() {
            Write::Define { change: Change::Alter(it), .. } => (&it.becomes.name, Some(&it.becomes.schema)),
            Write::Define { change: Change::ReplaceTable(it), .. } => {
                (&it.table.name, Some(&it.table.schema))
            }
            Write::Define { change: Change::Schema(SchemaChange::RenameView { to, .. }), .. } => (to, None),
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
    if needed.fields().iter().take(FIRST_COLUMNS).all(is_kept) {
        return Ok(());
    }
    let advice = "you can add columns to it, empty one with UPDATE, or drop the table";
    Err(Error::user(
        Code::Unsupported,
        format!("{QUERY_HISTORY} must keep the columns that are recorded in it; {advice}"),
    ))
}

/// In the columns of `table`. Those that an entry has nothing for take their defaults.
pub(super) fn batch(entries: &[HistoryEntry], table: &SchemaRef) -> Result<RecordBatch> {
    let mut decoder = arrow::json::ReaderBuilder::new(HistoryEntry::schema())
        .with_batch_size(entries.len())
        .build_decoder()?;
    decoder.serialize(entries)?;
    let rows = decoder.flush()?.unwrap_or_else(|| RecordBatch::new_empty(HistoryEntry::schema()));
    let column = |field: &FieldRef| {
        let own = rows.column_by_name(field.name()).and_then(|own| cast(own, field.data_type()).ok());
        own.map_or_else(|| omitted_values(field, rows.num_rows()), Ok)
    };
    Ok(RecordBatch::try_new(table.clone(), table.fields().iter().map(column).collect::<Result<_>>()?)?)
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

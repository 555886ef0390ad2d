//! The first `sync` into a table that has rows. A copy of a synced table has the files' rows, but not the record of the files.

use std::sync::Arc;

use arrow_schema::{Field, SchemaRef};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::Reading;
use ballpark_sql::quoted;
use futures::TryStreamExt;
use itertools::Itertools;
use serde_json::Value;
use tokio::task::spawn_blocking;

use super::Job;
use crate::client::update::{Cell, Query};

/// So many of the table's rows are sought in the files, each by so many of its columns.
const SOUGHT_ROWS: usize = 1000;
const COMPARED_COLUMNS: usize = 64;

/// The column's values, with NULL for a time that may be too far away to be written.
fn spellable(column: &Field) -> String {
    match quoted(column.name()) {
        name if column.data_type().is_temporal() => {
            format!("CASE WHEN {name} > '0002-01-01' AND {name} < '9999-01-01' THEN {name} END")
        }
        name => name,
    }
}

impl Job<'_> {
    /// The copy may have left most rows out, or have many others, so each side is sought in the other. An upsert would not double them,
    /// but would take back every change that has been made since.
    pub(super) async fn require_unseen_rows(&self, reading: &Arc<Reading>) -> Result<()> {
        let table = &self.target.table;
        if !self.may_be_copy {
            return Ok(());
        }
        let Some(columns) = self.client.schema(table).await? else { return Ok(()) };
        let reading = &reading.of_stored_rows();
        let seeking = async {
            Ok(self.has_early_rows(reading, &columns).await? || self.is_in_files(reading, &columns).await?)
        };
        if !seeking
            .await
            .map_err(|error: Error| error.during(format_args!("seeking these files' rows in {table}")))?
        {
            return Ok(());
        }
        let advice = match self.target.upsert() {
            Some(_) => "to apply them to its rows, first run `ballpark load` with the same flags",
            None => "first run `ballpark load` on them, with --replace if they are in already",
        };
        let message = format!(
            "{table} has rows like those of these files, but no record of any file, so nothing was loaded; {advice}"
        );
        Err(Error::user(Code::OtherSource, message))
    }

    async fn has_early_rows(&self, reading: &Arc<Reading>, table: &SchemaRef) -> Result<bool> {
        let (reading, files, table) = (reading.clone(), self.files.clone(), table.clone());
        let conditions =
            spawn_blocking(move || reading.sample_conditions(files, &table)).await.map_err(Error::bug)??;
        for condition in conditions {
            if self.has_row_where(&condition).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any file has one of a sample of the table's rows. That may take reading them all.
    async fn is_in_files(&self, reading: &Arc<Reading>, table: &SchemaRef) -> Result<bool> {
        let (sent, files, table) = (reading.clone(), self.files.clone(), table.clone());
        let compared =
            spawn_blocking(move || sent.compared_columns(files, &table)).await.map_err(Error::bug)??;
        let compared = compared.iter().take(COMPARED_COLUMNS).collect_vec();
        if compared.is_empty() {
            return Ok(false);
        }
        let values =
            compared.iter().map(|it| format!("COALESCE(md5(CAST({} AS VARCHAR)), '')", spellable(it)));
        let digest = format!("md5(concat_ws(' ', {}))", values.format(", "));
        let (columns, name) = (
            compared.iter().map(|it| quoted(it.name())).join(", "),
            quoted(&self.client.stored_name(&self.target.table).await?),
        );
        let sql = format!(
            "SELECT {digest} FROM (SELECT {columns} FROM {name} ORDER BY random() LIMIT {SOUGHT_ROWS})"
        );
        let rows =
            self.client.query(Query::new(sql)).try_fold(Vec::new(), async |_, last| Ok(last.rows)).await?;
        let digests = rows.iter().flatten().filter_map(|cell| match cell {
            Cell::Plain(Value::String(digest)) => Some(format!("'{digest}'")),
            _ => None,
        });
        let condition = format!("{digest} IN ({})", digests.format(", "));
        let (reading, files) = (reading.clone(), self.files.clone());
        Ok(!rows.is_empty()
            && spawn_blocking(move || reading.takes_any_where(files, &condition))
                .await
                .map_err(Error::bug)??)
    }
}

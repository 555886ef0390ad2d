//! What Tab offers in the shell: the names of tables and of their columns.

use std::sync::Arc;
use std::time::Duration;

use ballpark_server::TableStatus;
use parking_lot::Mutex;
use rustyline::completion::Completer;
use rustyline::{Context, Helper};

use super::connection::Client;

/// The prompt waits no longer than this for the names. If they come later, they are still used.
const PATIENCE: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<Vec<TableStatus>>>);

impl Names {
    pub async fn refresh(&self, client: &Client) {
        let (names, client) = (self.clone(), client.without_hold());
        let asking = tokio::spawn(async move {
            if let Ok(status) = client.status().await {
                *names.0.lock() = status.tables;
            }
        });
        let _ = tokio::time::timeout(PATIENCE, asking).await;
    }
}

impl Completer for Names {
    type Candidate = String;

    /// Where a table belongs, tables. Elsewhere the columns of the tables that the line names, or of all.
    fn complete(&self, line: &str, cursor: usize, _: &Context) -> rustyline::Result<(usize, Vec<String>)> {
        let in_name = |c: char| c.is_alphanumeric() || c == '_';
        let before = line[..cursor].trim_end_matches(in_name);
        let begun = line[before.len()..cursor].to_lowercase();
        let previous = before.split_whitespace().next_back().unwrap_or_default().to_lowercase();

        let tables = self.0.lock();
        let names: Vec<_> = if ["from", "join", "describe", "table", r"\d"].contains(&previous.as_str()) {
            tables.iter().map(|table| &table.name).collect()
        } else {
            let is_named = |table: &TableStatus| line.split(|c| !in_name(c)).any(|word| word == table.name);
            let any_named = tables.iter().any(is_named);
            let tables = tables.iter().filter(|table| !any_named || is_named(table));
            tables.flat_map(|table| &table.columns).map(|column| &column.name).collect()
        };
        let fitting = names.into_iter().filter(|name| name.to_lowercase().starts_with(&begun));
        let mut fitting: Vec<_> = fitting.map(|name| quoted(name)).collect();
        fitting.sort();
        fitting.dedup();
        Ok((before.len(), fitting))
    }
}

fn quoted(name: &str) -> String {
    let is_plain = name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_');
    if is_plain {
        name.into()
    } else {
        format!("\"{}\"", name.escape_debug().to_string().replace("\\\"", "\"\""))
    }
}

impl Helper for Names {}
impl rustyline::highlight::Highlighter for Names {}
impl rustyline::validate::Validator for Names {}
impl rustyline::hint::Hinter for Names {
    type Hint = String;
}

//! The statements about a table's earlier versions, of which the parser knows none.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, TimestampMicrosecondArray};
use ballpark_catalog::{Event, Moment, Revert, Snapshot, tombstones_owner};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::views::require_same_bindings;
use ballpark_sql::{moment, parse, resolve};
use datafusion::sql::sqlparser::ast::{self, ObjectName, SelectItem, TableFactor};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use itertools::Itertools;

use super::definitions::{listing, new_target, target, texts};
use crate::{Statement, Write};

const FORMS: &str = "the forms are DESCRIBE HISTORY name, UNDROP TABLE name, RESTORE TABLE name TO VERSION AS OF 42, and \
                     RESTORE TABLE name TO TIMESTAMP AS OF now() - INTERVAL '1 hour'";
/// Every statement is looked at, and none of these is long.
const LONGEST: usize = 16 << 10;

/// `None` for any other statement.
pub fn plan(sql: &str, snapshot: &Snapshot) -> Option<Result<Statement>> {
    let dialect = PostgreSqlDialect {};
    let tokens =
        (sql.len() <= LONGEST).then(|| Tokenizer::new(&dialect, sql).with_unescape(false).tokenize())?;
    let mut tokens = tokens.ok()?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    tokens.pop_if(|last| *last == Token::SemiColon);
    let word = |token: &Token| match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_lowercase(),
        _ => String::new(),
    };
    let words = tokens.iter().map(word).collect_vec();
    let words = words.iter().map(String::as_str).collect_vec();
    Some(match words[..] {
        ["describe" | "desc", "history", _, ..] if tokens[2] != Token::Period => {
            name_in(&tokens[2..]).and_then(|name| history(&name, snapshot))
        }
        ["undrop", "table", ..] => name_in(&tokens[2..]).and_then(|name| undrop(&name, snapshot)),
        ["restore", "table", ..]
            if let Some(to) =
                words.windows(4).position(|it| matches!(it, ["to", "version" | "timestamp", "as", "of"])) =>
        {
            let asked = (words[to + 1] == "timestamp", &tokens[to + 4..]);
            name_in(&tokens[2..to]).and_then(|name| restore(&name, asked, snapshot))
        }
        ["undrop" | "restore", ..] => Err(misspelt()),
        _ => return None,
    })
}

fn misspelt() -> Error {
    Error::user(Code::BadSql, FORMS)
}

/// The SELECT that has these tokens after these words. They so pass the limits that all SQL must.
fn select_of(start: &str, tokens: &[Token]) -> Result<ast::Select> {
    let sql = format!("{start} {}", tokens.iter().join(" "));
    let query = parse::query_as_written(&sql).map_err(|_| misspelt())?;
    let select = query.body.as_select().filter(|select| select.to_string() == query.to_string());
    select.cloned().ok_or_else(misspelt)
}

fn name_in(tokens: &[Token]) -> Result<ObjectName> {
    let select = select_of("SELECT 1 FROM", tokens)?;
    match select.from.first().map(|from| &from.relation) {
        Some(TableFactor::Table { name, .. }) if select.to_string() == format!("SELECT 1 FROM {name}") => {
            Ok(name.clone())
        }
        _ => Err(misspelt()),
    }
}

fn history(name: &ObjectName, snapshot: &Snapshot) -> Result<Statement> {
    let events = snapshot.history_of(&resolve(name, snapshot)?)?;
    let numbers = |of: fn(&Event) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(events.iter().map(|event| of(event) as i64)))
    };
    let times = events.iter().map(|event| event.stamp.time.as_micros() as i64);
    listing(vec![
        ("version", numbers(|event| event.version)),
        ("made", Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_timezone_utc())),
        ("user_name", texts(events.iter().map(|event| event.stamp.user.as_deref().map(String::from)))),
        ("action", texts(events.iter().map(|event| Some(event.action.name())))),
        ("rows", numbers(|event| event.rows)),
        ("removed_rows", numbers(|event| event.removed_rows)),
    ])
}

fn undrop(name: &ObjectName, snapshot: &Snapshot) -> Result<Statement> {
    let name = new_target(name, false, snapshot)?;
    // This may repeat the statement that brought it back, which only its id can tell. Any other is refused by the catalog.
    if snapshot.tables.contains_key(&name)
        && let Ok(present) = snapshot.version_at(&name, Moment::Version(snapshot.version))
    {
        let mut revert = Revert::new(&name, present, snapshot);
        (revert.replaces, revert.tombstones) = (None, None);
        let outcome = format!("undropped {}", snapshot.shown_name(&name));
        return Ok(Statement::Write(Write::Revert { revert: revert.into(), outcome }.into()));
    }
    snapshot.require_unused(&name)?;
    reverting(Revert::new(&name, snapshot.last_dropped(&name)?, snapshot), "undropped", snapshot)
}

fn restore(name: &ObjectName, (is_time, value): (bool, &[Token]), snapshot: &Snapshot) -> Result<Statement> {
    let (name, select) = (target(name, snapshot)?, select_of("SELECT", value)?);
    let value = match &select.projection[..] {
        [SelectItem::UnnamedExpr(value)] if select.to_string() == format!("SELECT {value}") => value,
        _ => return Err(misspelt()),
    };
    reverting(Revert::as_of(&name, moment(is_time, value, snapshot)?, snapshot)?, "restored", snapshot)
}

fn reverting(revert: Revert, verb: &str, snapshot: &Snapshot) -> Result<Statement> {
    if let Some(owner) = tombstones_owner(&revert.name) {
        return Err(Error::user(
            Code::Unsupported,
            format!("the deleted keys of {owner} come back with that table"),
        ));
    }
    let name = snapshot.shown_name(&revert.name);
    if let Some(other) =
        snapshot.tables.values().find(|it| it.id == revert.to.table_id && it.name != revert.name)
    {
        let other = snapshot.shown_name(&other.name);
        let advice = format!(
            "rename that back, or copy it with CREATE OR REPLACE TABLE {name} AS SELECT * FROM {name} AT (...)"
        );
        let message =
            format!("{name} then meant the table that is now {other}, so nothing was restored; {advice}");
        return Err(Error::user(Code::Unsupported, message));
    }
    let table = revert.tables(snapshot, 0)?.swap_remove(0).table;
    let present = snapshot.tables.get(&revert.name);
    if let Some(present) = present.filter(|present| present.schema != table.schema) {
        require_same_bindings(present, &table.schema, snapshot)?;
    }
    let (rows, version) = (table.rows(), revert.to.version);
    let mut outcome = format!(
        "{verb} {name} as of version {version}, with {rows} {}",
        if rows == 1 { "row" } else { "rows" }
    );
    if let Some(retention) = snapshot.belongings_after(&revert, revert.to, &table).retention {
        outcome += &format!("; its retention of {} still holds", retention.interval);
    } else if let Some(replaced) = snapshot.past.of(revert.replaces.unwrap_or(revert.to.table_id))
        && let Some(retention) = replaced.retention()
    {
        outcome += &format!(
            "; the retention of {} has ended, since it may not be meant for these rows",
            retention.interval
        );
    }
    Ok(Statement::Write(Write::Revert { revert: revert.into(), outcome }.into()))
}

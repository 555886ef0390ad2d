//! Errors that point at the place in the SQL, and suggest what was meant.

use ballpark_error::{Error, Kind};
use datafusion::common::{Column, SchemaError};
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;

/// How DataFusion begins to refuse some sound SQL, and what to say instead.
const REWORDED: [(&str, &str); 4] = [
    ("Correlated scalar subquery can only be used in", crate::correlated::REFUSAL),
    (
        "Correlated scalar subquery must be aggregated",
        "a correlated subquery that is a value must aggregate; select MIN(..) or ANY_VALUE(..) in it, or write a LEFT JOIN",
    ),
    (
        "Too many columns!",
        "this subquery may select only one column; to match several, write EXISTS or NOT EXISTS",
    ),
    ("Could not plan array literal", "lists are not supported; write IN (..) or VALUES"),
];

pub fn of_parser(error: &ParserError, sql: &str) -> Error {
    let message = match error {
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => message,
        ParserError::RecursionLimitExceeded => "the query is nested too deeply",
    };
    let place = message.rsplit_once(" at Line: ").and_then(|(what, place)| {
        let (line, column) = place.split_once(", Column: ")?;
        Some((what, line.parse().ok()?, column.parse().ok()?))
    });
    let message = match place {
        Some((what, line, column)) => point(what, sql, line, column),
        None if message.ends_with("EOF") => {
            let last = sql.lines().last().unwrap_or_default();
            point(message, sql, sql.lines().count(), last.chars().count() + 1)
        }
        None => message.into(),
    };
    Error::user("bad_sql", message)
}

pub fn of_planner(error: DataFusionError, sql: &str) -> Error {
    let first = error.iter().next().unwrap_or(&error);
    let start = first.diagnostic().and_then(|diagnostic| diagnostic.span).map(|span| span.start);
    let mut ours = match first.find_root() {
        DataFusionError::SchemaError(inner, _) => match inner.as_ref() {
            SchemaError::FieldNotFound { field, valid_fields } => unknown_column(field, valid_fields),
            other => Error::user("bad_sql", other),
        },
        DataFusionError::Plan(what) if let Some(column) = ungrouped_column(what) => Error::user(
            "bad_sql",
            format!(
                "{column} must appear in the GROUP BY, or be inside an aggregate such as MIN or ANY_VALUE"
            ),
        ),
        DataFusionError::Plan(what) | DataFusionError::NotImplemented(what)
            if let Some((_, ours)) = REWORDED.iter().find(|(theirs, _)| what.starts_with(theirs)) =>
        {
            Error::user("unsupported", ours)
        }
        DataFusionError::Plan(what) => Error::user("bad_sql", what),
        _ => Error::from(error),
    };
    // DataFusion reports many a mistake of typing as its own bug.
    if ours.kind == Kind::Bug {
        ours = Error::user("bad_sql", ours.message.lines().next().unwrap_or_default());
    }
    if let Some(start) = start {
        ours.message = point(&ours.message, sql, start.line as usize, start.column as usize);
    }
    ours
}

/// The rest of DataFusion's message lists the aggregates as they have been rewritten.
fn ungrouped_column(message: &str) -> Option<&str> {
    let (_, rest) = message.split_once("While expanding wildcard, column \"")?;
    Some(rest.split_once("\" must appear in the GROUP BY")?.0)
}

fn unknown_column(wanted: &Column, known: &[Column]) -> Error {
    let likeness = |column: &Column| {
        let same_table = if column.relation == wanted.relation { 0.01 } else { 0.0 };
        strsim::jaro_winkler(&column.name.to_lowercase(), &wanted.name.to_lowercase()) + same_table
    };
    let hint = match known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b))) {
        Some(best) if likeness(best) > 0.75 => format!("; did you mean {}?", best.quoted_flat_name()),
        _ => "; DESCRIBE lists a table's columns".into(),
    };
    Error::user("unknown_column", format!("there is no column {}{hint}", wanted.flat_name()))
}

/// Adds the line of SQL, cut to a screen's width, with a caret under the place. Both count from 1.
fn point(what: &str, sql: &str, line: usize, column: usize) -> String {
    let Some(text) = line.checked_sub(1).and_then(|line| sql.lines().nth(line)) else { return what.into() };
    let before = column.saturating_sub(1);
    let hidden = before.saturating_sub(50);
    let shown: String = text.chars().skip(hidden).take(100).collect();
    format!("{what} (line {line}, column {column})\n  {shown}\n  {}^", " ".repeat(before - hidden))
}

//! Errors that point at the place in the SQL, and suggest what was meant.

use std::sync::LazyLock;

use ballpark_error::{Code, Error, Kind};
use datafusion::common::{Column, SchemaError};
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use regex::Regex;

/// How DataFusion begins to refuse some sound SQL, and what to say instead.
const REFUSALS: [(&str, &str); 4] = [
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
    Error::user(Code::BadSql, message)
}

pub fn of_planner(error: DataFusionError, sql: &str) -> Error {
    let first = error.iter().next().unwrap_or(&error);
    let start = first.diagnostic().and_then(|diagnostic| diagnostic.span).map(|span| span.start);
    let mut ours = match first.find_root() {
        DataFusionError::SchemaError(inner, _) => match inner.as_ref() {
            SchemaError::FieldNotFound { field, valid_fields } => {
                unknown_column(&crate::outer_tables::as_written(field), valid_fields)
            }
            other => Error::user(Code::BadSql, other),
        },
        DataFusionError::Plan(what) | DataFusionError::NotImplemented(what)
            if let Some((_, ours)) = REFUSALS.iter().find(|(theirs, _)| what.starts_with(theirs)) =>
        {
            Error::user(Code::Unsupported, ours)
        }
        DataFusionError::Plan(what) => Error::user(Code::BadSql, with_types_of_sql(what)),
        _ => Error::from(error),
    };
    // DataFusion reports many a mistake of typing as its own bug.
    if ours.kind == Kind::Bug {
        ours = Error::user(Code::BadSql, ours.message.lines().next().unwrap_or_default());
    }
    ours.message = reworded(ours.message);
    if let Some(start) = start {
        ours.message = point(&ours.message, sql, start.line as usize, start.column as usize);
    }
    ours
}

/// Those of DataFusion's messages that speak of its own workings, each as a pattern and what replaces it.
const REWORDINGS: [(&str, &str); 10] = [
    (
        r".*Cannot run range queries on datatype: Struct.*",
        "a window is ordered by a tuple only with a ROWS frame; order it by the fields",
    ),
    (
        r#"(?i)Invalid input syntax for type interval: ("[^"]*quarter[^"]*")"#,
        "$1 is no interval; a quarter is 3 months",
    ),
    (
        "(?i).*Ambiguous reference to unqualified field (.*)",
        "several tables here have a column $1; write it with its table's name, even after USING",
    ),
    (
        r#"Column in (.*) must be in GROUP BY .* column "(.*?)" must appear.*"#,
        "$2 in the $1 must be in GROUP BY, or under an aggregate such as ANY_VALUE",
    ),
    (
        "Aggregate function calls cannot be nested.*",
        "aggregates cannot be nested; take the inner one in a subquery",
    ),
    (r"\nThis issue was likely caused by a bug in DataFusion.*?/issues\.?", ""),
    ("this use of RAW FIELD ACCESS.*", "lists and subscripts are not supported"),
    (
        "In/Exist/SetComparison subquery can only be used.*",
        "a subquery cannot be tested here; select it first",
    ),
    (
        r"(?s)Invalid function '(lag|lead|rank|dense_rank|row_number|ntile)'.*",
        "$1 is a window function, and needs OVER",
    ),
    (r"Cannot get result type for temporal operation ([^:]*):.*", "there is no operator $1"),
];

fn reworded(message: String) -> String {
    static PATTERNS: LazyLock<[(Regex, &str); REWORDINGS.len()]> = LazyLock::new(|| {
        REWORDINGS.map(|(theirs, ours)| (Regex::new(theirs).expect("the patterns are valid"), ours))
    });
    PATTERNS.iter().fold(message, |message, (theirs, ours)| theirs.replace(&message, *ours).into())
}

/// DataFusion names types as Arrow does, and lists a function's signatures as its own code has them.
fn with_types_of_sql(message: &str) -> String {
    const NAMES: [(&str, &str); 12] = [
        ("Utf8View", "VARCHAR"),
        ("Utf8", "VARCHAR"),
        ("Int64", "BIGINT"),
        ("Int32", "INTEGER"),
        ("Int16", "SMALLINT"),
        ("Int8", "TINYINT"),
        ("Float64", "DOUBLE"),
        ("Float32", "FLOAT"),
        ("Decimal128", "DECIMAL"),
        ("Date32", "DATE"),
        ("Timestamp(µs)", "TIMESTAMP"),
        ("Interval(MonthDayNano)", "INTERVAL"),
    ];
    let message = message.split("\n\tCandidate functions").next().unwrap_or(message);
    let message = message.rsplit("Error during planning: ").next().unwrap_or(message);
    NAMES.iter().fold(message.into(), |message, (theirs, ours)| message.replace(theirs, ours))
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
    Error::user(Code::UnknownColumn, format!("there is no column {}{hint}", wanted.flat_name()))
}

/// Adds the line of SQL, cut to a screen's width, with a caret under the place. Both count from 1.
fn point(what: &str, sql: &str, line: usize, column: usize) -> String {
    let Some(text) = line.checked_sub(1).and_then(|line| sql.lines().nth(line)) else { return what.into() };
    let before = column.saturating_sub(1);
    let hidden = before.saturating_sub(50);
    let shown: String = text.chars().skip(hidden).take(100).collect();
    format!("{what} (line {line}, column {column})\n  {shown}\n  {}^", " ".repeat(before - hidden))
}

//! Functions that analysts bring from DuckDB, spelled out in what DataFusion has.

use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::logical_expr::ScalarUDFImpl;
use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, ObjectName, TableAlias, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::instants::BOUNDARIES;
use super::library::LIBRARY;
use crate::dialect::Series;
use crate::visit::visit_expressions_mut;

const RENAMED: [(&str, &str); 10] = [
    ("grouping_id", "grouping"),
    ("variance", "var_samp"),
    ("ceiling", "ceil"),
    ("count_if", "sum"),
    ("countif", "sum"),
    ("mean", "avg"),
    ("ifnull", "coalesce"),
    ("nvl", "coalesce"),
    ("len", "length"),
    ("regexp_matches", "regexp_like"),
];

/// PostgreSQL's patterns for `to_char`, the longer first, and `strftime`'s.
const PATTERNS: [(&str, &str); 19] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("YY", "%y"),
    ("Q", "%q"),
    ("FMMonth", "%B"),
    ("Mon", "%b"),
    ("MM", "%m"),
    ("IW", "%V"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("FMDay", "%A"),
    ("Dy", "%a"),
    ("ID", "%u"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("AM", "%p"),
    ("PM", "%p"),
];
/// These are not two of those.
const LONGER_PATTERNS: [&str; 2] = ["SSSS", "IDDD"];

/// Those of PostgreSQL's patterns by which a cast reads too, and the shapes of their texts. Superset writes its times so.
const ISO_PATTERNS: [(&str, &str); 3] = [
    ("YYYY-MM-DD", "0000-00-00"),
    ("YYYY-MM-DD HH24:MI:SS", "0000-00-00 00:00:00"),
    ("YYYY-MM-DD HH24:MI:SS.US", "0000-00-00 00:00:00.000000"),
];

const DATE_PARTS: [(&str, &str); 16] = [
    ("year", "year"),
    ("quarter", "quarter"),
    ("month", "month"),
    ("week", "week"),
    ("day", "day"),
    ("dayofmonth", "day"),
    ("dayofweek", "dow"),
    ("dayofyear", "doy"),
    ("weekday", "dow"),
    ("weekofyear", "week"),
    ("isodow", "isodow"),
    ("isoyear", "isoyear"),
    ("hour", "hour"),
    ("minute", "minute"),
    ("second", "second"),
    ("epoch", "epoch"),
];

/// Leaves alone whatever it does not know.
pub fn spell_out(expr: &mut Expr) -> Result<()> {
    keep_start_of_right(expr);
    let Expr::Function(call) = expr else { return Ok(()) };
    let name = call.name.to_string().to_lowercase();
    let known = RENAMED.iter().find(|(theirs, _)| *theirs == name).map(|(_, known)| known);
    let is_scalar = || {
        LIBRARY.is_scalar(known.copied().unwrap_or(name.trim_matches('"')))
            || ["strftime", "width_bucket"].contains(&name.as_str())
            || arguments(call).is_some_and(|args| template(&name, &args).is_some())
    };
    // They would be ignored.
    if has_clauses(call) && is_scalar() {
        let clauses = "OVER, FILTER, DISTINCT, ORDER BY or IGNORE NULLS";
        let message = format!("{name} is no aggregate or window function, and takes no {clauses}");
        return Err(Error::user(Code::BadSql, message));
    }
    if let Some(known) = known {
        call.name = ObjectName::from(vec![Ident::new(*known)]);
    } else if let Some(order) = order_of_pick(&name) {
        let usage =
            format!("{name} takes a value and an order, as in {name}(price, day), and no clause but FILTER");
        *expr = first_in_order(call, order).ok_or_else(|| Error::user(Code::BadSql, usage))?;
    } else if name == "width_bucket" {
        let usage = "width_bucket takes a number, two bounds that differ, and a positive constant for the number of buckets";
        *expr = width_bucket(call).ok_or_else(|| Error::user(Code::BadSql, usage))?;
    } else if ["strftime", "to_char", "date_format"].contains(&name.as_str())
        && let Some([time, pattern]) = arguments(call).as_deref()
    {
        // PostgreSQL pads these names to the length of the longest. JDBC writes `{fn dayname}` and `{fn monthname}` so.
        let is_padded = name == "to_char" && text_of(pattern).is_some_and(|it| it == "Day" || it == "Month");
        let template = if is_padded { "rpad(to_char($1, $2), 9, ' ')" } else { "to_char($1, $2)" };
        let pattern = match text_of(pattern) {
            Some(pattern) if is_padded => translated(&format!("FM{pattern}"))?,
            Some(pattern) if name == "to_char" && is_postgresqls(&pattern) => translated(&pattern)?,
            Some(pattern) => in_chrono(&pattern)?,
            None => {
                return Err(Error::user(
                    Code::Unsupported,
                    format!("{name} takes a time, and then a format in quotes"),
                ));
            }
        };
        let pattern = Expr::value(Value::SingleQuotedString(pattern).with_empty_span());
        *expr = fill(template, &[time, &pattern]).ok_or_else(|| Error::bug("a template is wrong"))?;
    } else if let Some(spelled) = arguments(call).and_then(|args| fill(&template(&name, &args)?, &args)) {
        *expr = spelled;
    } else if name == "to_date"
        && let Some([text, pattern]) = arguments(call).as_deref()
        && let Some(pattern) = text_of(pattern).filter(|it| !it.contains('%'))
    {
        let usage = |_| {
            Error::user(
                Code::Unsupported,
                "to_date takes YYYY, MM, DD and Mon, or the patterns of strftime, such as '%m/%d/%Y'",
            )
        };
        let pattern = Expr::value(Value::SingleQuotedString(translated(&pattern).map_err(usage)?));
        *expr =
            fill("to_date($1, $2)", &[text, &pattern]).ok_or_else(|| Error::bug("a template is wrong"))?;
    }
    Ok(())
}

/// JDBC writes `{fn right(s, n)}` as `substring(s from (length(s)+1-n))`. If `s` is short, that start would count from its end.
fn keep_start_of_right(expr: &mut Expr) {
    if let Expr::Substring {
        expr: text,
        substring_from: Some(start),
        substring_for: None,
        special: false,
        ..
    } = expr
        && start.to_string().starts_with(&format!("(length({text}) + 1 - "))
    {
        call_on(start, "greatest", Some(Expr::value(Value::Number("1".into(), false))));
    }
}

/// The order in which `arg_max` or one of its kind takes the first row.
pub fn order_of_pick(function: &str) -> Option<&'static str> {
    match function {
        "arg_max" | "argmax" | "max_by" => Some("DESC"),
        "arg_min" | "argmin" | "min_by" => Some("ASC"),
        _ => None,
    }
}

/// As in DuckDB, it passes over a row in which either argument is NULL.
fn first_in_order(call: &mut Function, order: &str) -> Option<Expr> {
    let filter = call.filter.take().map_or(Expr::value(Value::Boolean(true)), |filter| *filter);
    let [value, key] =
        arguments(call).filter(|_| !has_clauses(call) && call.within_group.is_empty())?.try_into().ok()?;
    let rows = "FILTER (WHERE (($1) IS NOT NULL) AND (($2) IS NOT NULL) AND ($3))";
    fill(&format!("first_value($1 ORDER BY ($2) {order}) {rows}"), &[value, key, &filter])
}

/// As in PostgreSQL. The remainder is taken off before dividing, so that a decimal on a boundary is not rounded below it.
fn width_bucket(call: &Function) -> Option<Expr> {
    let [value, low, high, count] = arguments(call)?.try_into().ok()?;
    let count = text_of(count).unwrap_or_else(|| count.to_string()).parse::<i32>().ok();
    let count = count.filter(|count| (1..i32::MAX).contains(count) && low != high)?;
    let (offset, width) = ("(($1) - ($2))", "NULLIF(($3) - ($2), 0)");
    let scaled = format!("({offset} * CAST({count} AS BIGINT))");
    let bucket = format!(
        "CAST(CASE WHEN {offset} / {width} < 0 THEN 0 WHEN {offset} / {width} >= 1 THEN {count} + 1 \
         ELSE ({scaled} - {scaled} % {width}) / {width} + 1 END AS INTEGER)"
    );
    fill(&bucket, &[value, low, high])
}

/// `generate_series(..)` or `range(..)` in a FROM, as a subquery.
pub fn spell_out_series(table: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, alias, args: Some(args), .. } = table else { return Ok(()) };
    let name = name.to_string().to_lowercase();
    let Some(series) = Series::of_table_function(&name) else { return Ok(()) };
    let rows = unnamed(&args.args).and_then(|args| {
        let all = ["0, $1, 1", "$1, $2, 1", "$1, $2, $3"].get(args.len().checked_sub(1)?)?;
        fill(&format!("(SELECT unnest({}({all})) AS \"{name}\")", series.name()), &args)
    });
    let Some(Expr::Subquery(subquery)) = rows else {
        return Err(Error::user(Code::BadSql, format!("{name} takes a start, an end and a step")));
    };
    let own = TableAlias { explicit: true, name: Ident::new(name), columns: Vec::new(), at: None };
    *table =
        TableFactor::Derived { lateral: false, subquery, alias: alias.take().or(Some(own)), sample: None };
    Ok(())
}

fn has_clauses(call: &Function) -> bool {
    let has_inner = matches!(&call.args, FunctionArguments::List(list)
        if list.duplicate_treatment.is_some() || !list.clauses.is_empty());
    has_inner || call.over.is_some() || call.filter.is_some() || call.null_treatment.is_some()
}

/// What a literal has between its quotes.
pub fn text_of(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Value(value) => value.value.clone().into_string(),
        // So a parameter is bound.
        Expr::Nested(inner) => text_of(inner),
        _ => None,
    }
}

/// A format of DuckDB's `strftime`. DataFusion's is `chrono`'s, in which a few letters mean something else.
fn in_chrono(pattern: &str) -> Result<String> {
    let (mut ours, mut letters) = (String::new(), pattern.chars());
    while let Some(next) = letters.next() {
        ours.push(next);
        if next != '%' {
            continue;
        }
        match letters.next() {
            Some('f') => ours += "6f",
            Some('g') => ours += "3f",
            Some('n') => ours += "9f",
            Some('c') => ours += "Y-%m-%d %T",
            Some('x') => ours += "Y-%m-%d",
            Some('-') if letters.as_str().starts_with(|it| "dmyHIMSj".contains(it)) => ours.push('-'),
            Some(same) if "aAwudbhBmyYGHIpMSjUWVXT%".contains(same) => ours.push(same),
            other => {
                let message = format!("%{} is not supported in a format", other.unwrap_or(' '));
                return Err(Error::user(Code::Unsupported, message));
            }
        }
    }
    Ok(ours)
}

/// Of what follows a `%`: a letter, which a `-` may come before. Zero if there is none.
fn directive_length(rest: &str) -> usize {
    let sign = usize::from(rest.starts_with('-'));
    if rest[sign..].starts_with(|it: char| it.is_ascii_alphabetic()) { sign + 1 } else { 0 }
}

/// `to_char` takes a format of `strftime` too, if that has none of PostgreSQL's patterns between its directives.
fn is_postgresqls(format: &str) -> bool {
    let has_pattern = |text: &str| {
        ["yy", "hh"].iter().any(|it| text.to_lowercase().contains(it))
            || PATTERNS.iter().any(|(theirs, _)| theirs.len() > 1 && text.contains(theirs))
    };
    let Some((first, rest)) = format.split_once('%') else { return true };
    has_pattern(first)
        || rest.split('%').all(|it| directive_length(it) == 0)
        || rest.split('%').any(|it| has_pattern(&it[directive_length(it)..]))
}

/// DataFusion's `to_char` would give PostgreSQL's patterns back as they are, and so put all rows in one group.
fn translated(mut pattern: &str) -> Result<String> {
    let mut ours = String::new();
    while let Some(next) = pattern.chars().next() {
        let is_next = |theirs: &str| match theirs.chars().all(|it| !it.is_lowercase()) {
            true => pattern.get(..theirs.len()).is_some_and(|it| it.eq_ignore_ascii_case(theirs)),
            false => pattern.starts_with(theirs),
        };
        if let Some((theirs, same)) = PATTERNS.into_iter().find(|(theirs, _)| is_next(theirs))
            && !LONGER_PATTERNS.into_iter().any(is_next)
        {
            ours += if pattern.starts_with("am") || pattern.starts_with("pm") { "%P" } else { same };
            pattern = &pattern[theirs.len()..];
        } else if let Some((quoted, rest)) = pattern.strip_prefix('"').and_then(|it| it.split_once('"')) {
            ours += &quoted.replace('%', "%%");
            pattern = rest;
        } else if let Some(rest) = pattern.strip_prefix('%') {
            // Ibis leaves some of strftime's among them.
            let length = directive_length(rest);
            ours += &if length == 0 { "%%".into() } else { in_chrono(&pattern[..=length])? };
            pattern = &rest[length..];
        } else if next.is_ascii_punctuation() || next == ' ' {
            ours.push(next);
            pattern = &pattern[1..];
        } else {
            return Err(Error::user(
                Code::Unsupported,
                format!("to_char has no pattern {pattern}; try strftime"),
            ));
        }
    }
    Ok(ours)
}

/// Each argument appears once, so that nested calls do not multiply.
fn template(name: &str, args: &[&Expr]) -> Option<String> {
    Some(match (name, args) {
        ("if", [_, _, _]) => "CASE WHEN $1 THEN $2 ELSE $3 END".into(),
        ("mod", [_, _]) => "($1 % $2)".into(),
        ("date", [_]) => "CAST($1 AS DATE)".into(),
        ("to_date", [text, pattern]) if is_in_iso(text, pattern, &ISO_PATTERNS[..1]) => {
            "CAST($1 AS DATE)".into()
        }
        ("to_timestamp", [text, pattern]) if is_in_iso(text, pattern, &ISO_PATTERNS) => {
            "CAST($1 AS TIMESTAMP)".into()
        }
        ("date_add", [_, _]) => "($1 + $2)".into(),
        ("dayname", [_]) => "to_char($1, '%A')".into(),
        ("monthname", [_]) => "to_char($1, '%B')".into(),
        ("last_day", [_]) => {
            "CAST(date_trunc('month', $1) + INTERVAL '1 month' - INTERVAL '1 day' AS DATE)".into()
        }
        ("sign", [_]) => "CAST(signum(nanvl(CAST($1 AS DOUBLE), 0)) AS TINYINT)".into(),
        ("date_diff" | "datediff", [Expr::Value(unit), _, _]) => {
            let unit = unit.value.clone().into_string()?.to_lowercase();
            let unit = unit.trim_end_matches('s');
            let units =
                [("second", 1), ("minute", 60), ("hour", 3_600), ("day", 86_400), ("month", 2_629_746)];
            let seconds = match unit {
                "quarter" => 3 * 2_629_746,
                "year" => 12 * 2_629_746,
                _ => units.iter().find(|(known, _)| *known == unit)?.1,
            };
            // It counts the boundaries crossed. No month begins half a month from where the mean would put it.
            let start = |at| format!("date_part('epoch', date_trunc('{unit}', {at}))");
            format!("CAST(labelled({} - {}, '{BOUNDARIES}') / {seconds} AS BIGINT)", start("$3"), start("$2"))
        }
        (_, [_]) => format!("date_part('{}', $1)", DATE_PARTS.iter().find(|(theirs, _)| *theirs == name)?.1),
        _ => return None,
    })
}

fn is_in_iso(text: &Expr, pattern: &Expr, known: &[(&str, &str)]) -> bool {
    let (Some(text), Some(pattern)) = (text_of(text), text_of(pattern)) else { return false };
    known.contains(&(&pattern.to_uppercase(), &text.replace(|it: char| it.is_ascii_digit(), "0")))
}

pub fn arguments(call: &Function) -> Option<Vec<&Expr>> {
    let FunctionArguments::List(list) = &call.args else { return None };
    unnamed(&list.args)
}

fn unnamed(args: &[FunctionArg]) -> Option<Vec<&Expr>> {
    let each = args.iter().map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    each.collect()
}

/// The template, with each `$n` replaced by an argument.
pub fn fill(template: &str, args: &[&Expr]) -> Option<Expr> {
    let mut filled = Parser::new(&PostgreSqlDialect {}).try_with_sql(template).ok()?.parse_expr().ok()?;
    let _ = visit_expressions_mut(&mut filled, |expr| {
        if let Expr::Value(value) = expr
            && let Value::Placeholder(name) = &value.value
            && let Ok(number) = name[1..].parse::<usize>()
        {
            *expr = args[number - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    Some(filled)
}

/// DataFusion leaves casts out of the names that it gives to expressions, and so takes `SUM(x)` and
/// `SUM(CAST(x AS INTEGER))` for one column. A call that names the type tells them apart, and is then dropped.
pub fn label_cast(expr: &mut Expr, of_constants: bool) {
    if let Expr::TypedString(it) = expr
        && (is_hugeint(&it.data_type) || it.data_type == DataType::Uuid)
    {
        let (value, data_type) = (Expr::Value(it.value.clone()).into(), it.data_type.clone());
        *expr = Expr::Cast { kind: CastKind::Cast, expr: value, data_type, array: false, format: None };
    }
    // DataFusion has no such type.
    if let Expr::Cast {
        kind: CastKind::Cast | CastKind::DoubleColon,
        expr: value,
        data_type: DataType::Uuid,
        ..
    } = expr
    {
        call_on(value, "text_for_uuid", None);
        *expr = std::mem::replace(value, Expr::value(Value::Null));
    }
    let is_labelled = |value: &Expr| match value {
        Expr::Value(it) => of_constants && !matches!(it.value, Value::Placeholder(_)),
        _ => true,
    };
    if let Expr::Cast { expr: value, data_type, .. } = expr
        // Only its label tells a HUGEINT from a decimal.
        && (is_labelled(value) || is_hugeint(data_type))
    {
        label(value, data_type.to_string());
    }
}

fn is_hugeint(of: &DataType) -> bool {
    of.to_string().eq_ignore_ascii_case("hugeint")
}

pub fn label(value: &mut Expr, label: String) {
    call_on(value, "labelled", Some(Expr::value(Value::SingleQuotedString(label).with_empty_span())));
}

/// Makes a value the first argument of a function. Unlike [`fill`], it copies nothing.
pub fn call_on(value: &mut Expr, function: &str, second: Option<Expr>) {
    let first = std::mem::replace(value, Expr::value(Value::Null.with_empty_span()));
    let args = [first].into_iter().chain(second).map(|it| FunctionArg::Unnamed(FunctionArgExpr::Expr(it)));
    let args = FunctionArgumentList { duplicate_treatment: None, args: args.collect(), clauses: Vec::new() };
    *value = Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(function)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(args),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    });
}

//! `FROM t AT (VERSION => 7)` and `FROM t AT (TIMESTAMP => ...)`, which read an earlier version of a table.
//!
//! Neither of the parser's grammars has the clause, so it is respelled as a table hint, which every later step leaves alone.
//! The table so stays a table of that name to all that checks grants. [`settle`] turns a time into a version, once, and
//! [`name_version`] hands that to the planner as a part of the table's name.

use std::time::{Duration, SystemTime};

use ballpark_catalog::{Moment, PUBLIC_SCHEMA, Snapshot, agreed_time};
use ballpark_error::{Code, Error, Result};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{self, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Expr, FromTable, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, ObjectNamePart, Statement,
    TableAlias, TableFactor, Value,
};
use datafusion::sql::sqlparser::dialect::Dialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use crate::parse::{self, is, words};
use crate::{Typed, parts_of, resolve};

const VERSION: &str = "at_version";
const TIMESTAMP: &str = "at_timestamp";
/// Begins what stands for the database in the name that the planner gets.
const IN_NAME: &str = "version ";
/// A query cannot have more tables, and each clause costs a pass over the tokens.
const MOST_CLAUSES: usize = 128;
const LONGEST_ALIAS: usize = 4096;

/// Writes `AT (VERSION => 7)` as `WITH (at_version(7))`, after the table's alias.
pub(crate) fn respell(mut tokens: Vec<TokenWithSpan>, dialect: &dyn Dialect) -> Vec<TokenWithSpan> {
    let clause = |((at, word), (_, open), (_, kind), (arrow, sign)): (_, (_, &Token), _, (_, &Token))| {
        let hint = [("version", VERSION), ("timestamp", TIMESTAMP)].into_iter().find(|it| is(kind, it.0));
        let is_one = is(word, "at") && *open == Token::LParen && *sign == Token::RArrow;
        Some((at, arrow, hint.filter(|_| is_one)?.1))
    };
    let clauses: Vec<(usize, usize, _)> =
        words(&tokens).tuple_windows().filter_map(clause).take(MOST_CLAUSES).collect();
    for (at, arrow, hint) in clauses.into_iter().rev() {
        let mut depth = 1;
        let closes = |it: &TokenWithSpan| {
            depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
            depth == 0
        };
        let Some(end) = tokens[arrow..].iter().position(closes).map(|close| arrow + close + 1) else {
            continue;
        };
        let after = tokens[end..].iter().take(LONGEST_ALIAS).cloned().collect_vec();
        let (most, mut parser) = (after.len(), Parser::new(dialect).with_tokens_with_locations(after));
        let alias = if matches!(parser.maybe_parse_table_alias(), Ok(Some(_))) {
            parser.index().min(most)
        } else {
            0
        };
        let spanned = |token| TokenWithSpan::new(token, tokens[at].span);
        let opening =
            [Token::make_keyword("WITH"), Token::LParen, Token::make_word(hint, None), Token::LParen];
        let respelled = [
            &tokens[end..end + alias],
            &opening.map(spanned),
            &tokens[arrow + 1..end],
            &[spanned(Token::RParen)],
        ]
        .concat();
        tokens.splice(at..end + alias, respelled);
    }
    tokens
}

/// The kind of its clause, and the value.
fn clause_of(table: &mut TableFactor) -> Option<(&mut Ident, &mut Expr)> {
    let TableFactor::Table { with_hints, .. } = table else { return None };
    let [Expr::Function(call)] = &mut with_hints[..] else { return None };
    let ([kind], FunctionArguments::List(list)) = (&mut call.name.0[..], &mut call.args) else { return None };
    let ObjectNamePart::Identifier(kind) = kind else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))] = &mut list.args[..] else { return None };
    [VERSION, TIMESTAMP].contains(&&*kind.value).then_some((kind, value))
}

pub(crate) fn has_clause(table: &mut TableFactor) -> bool {
    clause_of(table).is_some()
}

/// Whether the table that a statement changes has a clause.
pub(crate) fn is_in_target(statement: &mut Statement) -> bool {
    match statement {
        Statement::Update(update) => has_clause(&mut update.table.relation),
        Statement::Merge(merge) => has_clause(&mut merge.table),
        Statement::Delete(delete) => {
            let (FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables)) = &mut delete.from;
            tables.iter_mut().any(|table| has_clause(&mut table.relation))
        }
        _ => false,
    }
}

/// Has a table's clause name its version by a bare number.
pub(crate) fn settle(table: &mut TableFactor, snapshot: &Snapshot) -> Result<()> {
    let TableFactor::Table { name, alias, .. } = table else { return Ok(()) };
    let stored = resolve(name, snapshot)?;
    if alias.is_none() {
        let name = Ident::with_quote('"', parts_of(name)?.1);
        *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
    }
    let Some((kind, value)) = clause_of(table) else { return Ok(()) };
    let version = snapshot.version_at(&stored, moment(kind.value == TIMESTAMP, value, snapshot)?)?.version;
    (*kind, *value) = (Ident::new(VERSION), Expr::value(Value::Number(version.to_string(), false)));
    Ok(())
}

/// What a constant expression stands for.
pub fn moment(is_time: bool, value: &Expr, snapshot: &Snapshot) -> Result<Moment> {
    let (clock, mut value) = (snapshot.clock(), value.clone());
    let now = agreed_time(clock.now.or(clock.asked).unwrap_or_else(SystemTime::now));
    parse::make_printable(&mut value);
    let sql = match is_time {
        true => format!("SELECT CAST(({value}) AS TIMESTAMPTZ)"),
        false => format!("SELECT CAST(({value}) AS BIGINT)"),
    };
    let no_tables = Snapshot { viewpoint: snapshot.viewpoint.clone(), ..Snapshot::default() };
    let Statement::Query(query) = parse::parse(&sql)? else {
        return Err(Error::bug("a SELECT was parsed as something else"));
    };
    let constant = match Typed::new(query, &sql, &no_tables).and_then(|typed| typed.at(now).simplified()) {
        Ok(LogicalPlan::Projection(it)) => it.expr.into_iter().next().map(logical_expr::Expr::unalias),
        Err(error) if ![Code::UnknownTable, Code::UnknownColumn].contains(&error.code) => return Err(error),
        _ => None,
    };
    let refusal = |what: &str| Err(Error::user(Code::BadSql, format!("{value} {what}")));
    match constant.as_ref().and_then(logical_expr::Expr::as_literal) {
        Some(&ScalarValue::Int64(Some(version @ 0..))) => Ok(Moment::Version(version.unsigned_abs())),
        Some(&ScalarValue::TimestampMicrosecond(Some(time), _)) => {
            match Duration::from_micros(time.max(0).unsigned_abs()) {
                time if time > now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default() => {
                    refusal("lies in the future")
                }
                time => Ok(Moment::Time(time)),
            }
        }
        _ => refusal(
            "names no version; write a constant, such as VERSION => 42 or TIMESTAMP => now() - INTERVAL '1 hour'",
        ),
    }
}

/// Just before the table is planned.
pub(crate) fn name_version(table: &mut TableFactor) -> Result<()> {
    let version = match clause_of(table) {
        None => return Ok(()),
        Some((kind, Expr::Value(number))) if kind.value == VERSION => number.to_string(),
        Some(_) => return Err(Error::user(Code::Unsupported, "AT cannot be used here")),
    };
    if let TableFactor::Table { name, with_hints, .. } = table {
        let (schema, table) = parts_of(name)?;
        let parts = [format!("{IN_NAME}{version}"), schema.unwrap_or(PUBLIC_SCHEMA.into()), table];
        *name = Vec::from(parts.map(|part| Ident::with_quote('"', part))).into();
        with_hints.clear();
    }
    Ok(())
}

/// Of what stands for the database in a table's name.
pub(crate) fn version_in(database: &str) -> Option<u64> {
    database.strip_prefix(IN_NAME)?.parse().ok()
}

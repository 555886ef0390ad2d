//! DuckDB's spelling of an ASOF JOIN, for a parser that knows only Snowflake's.
//!
//! `ASOF LEFT JOIN r ON c` is parsed as `ASOF JOIN r MATCH_CONDITION ('LEFT') ON c`, which keeps its meaning if it is printed and
//! parsed again. Just before planning it becomes `LEFT JOIN r ON asof_join(c)`.

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, Ident, Join, JoinConstraint, JoinOperator, ObjectName, OrderBy,
    OrderByKind, Select, SelectItem, TableWithJoins,
};
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use super::{MARKER, misused};
use crate::parse::{is, words};
use crate::shorthand::{call_on, text_of};
use crate::using;

const CLAUSE: &str = "MATCH_CONDITION";
const INNER: &str = "INNER";
const LEFT: &str = "LEFT";
const KINDS: [&str; 7] = [INNER, LEFT, "OUTER", "RIGHT", "FULL", "SEMI", "ANTI"];

pub fn respell(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, ParserError> {
    let place = |((_, before), (at, word))| (is(word, "asof") && !precedes_a_name(before)).then_some(at);
    let places: Vec<usize> = words(&tokens).tuple_windows().filter_map(place).collect();
    for first in places.into_iter().rev().map(|at| at + 1) {
        let mut rest = words(&tokens[first..]).peekable();
        let kind = rest.peeking_take_while(|(_, word)| KINDS.iter().any(|kind| is(word, kind)));
        let kind = kind.map(|(_, word)| word).join(" ").to_uppercase();
        let Some((join, _)) = rest.next().filter(|(_, word)| is(word, "join")) else { continue };
        let kind = match kind.as_str() {
            "" | INNER => INNER,
            LEFT | "LEFT OUTER" => LEFT,
            _ => {
                return refused(format!(
                    "ASOF {kind} JOIN is not supported; write ASOF JOIN or ASOF LEFT JOIN"
                ));
            }
        };
        let condition = match after_table(rest) {
            Some((_, word)) if is(word, CLAUSE) => continue,
            Some((at, word)) if is(word, "on") || is(word, "using") => first + at,
            _ => return refused("an ASOF JOIN needs ON or USING".into()),
        };
        let span = tokens[condition].span;
        let clause = [
            Token::make_keyword(CLAUSE),
            Token::LParen,
            Token::SingleQuotedString(kind.into()),
            Token::RParen,
        ];
        tokens.splice(condition..condition, clause.map(|token| TokenWithSpan::new(token, span)));
        tokens.drain(first..first + join);
    }
    Ok(tokens)
}

/// A column or a table may be named `asof`, and stand just before a join.
fn precedes_a_name(token: &Token) -> bool {
    use Token::{Comma, Eq, Gt, GtEq, Lt, LtEq, Minus, Neq, Period, Plus};
    matches!(token, Period | Comma | Eq | Neq | Gt | GtEq | Lt | LtEq | Plus | Minus)
        || ["from", "join", "as", "and"].iter().any(|word| is(token, word))
}

fn refused<T>(message: String) -> Result<T, ParserError> {
    Err(ParserError::ParserError(message))
}

/// The word that begins a join's condition, or that shows it to have none.
fn after_table<'a>(mut words: impl Iterator<Item = (usize, &'a Token)>) -> Option<(usize, &'a Token)> {
    let mut depth = 0;
    words.find(|(_, word)| {
        depth += i32::from(**word == Token::LParen) - i32::from(**word == Token::RParen);
        depth < 0 || depth == 0 && ["on", "using", "join", CLAUSE].iter().any(|it| is(word, it))
    })
}

/// One with a USING is left for [`spell_out_using`], since its columns are first merged as those of any other join are.
pub fn mark_in_select(select: &mut Select) -> Result<()> {
    let joins = select.from.iter_mut().flat_map(|from| &mut from.joins);
    joins.filter(|join| merged_by(join).is_none()).try_for_each(mark)
}

pub fn mark_in_joins(from: &mut TableWithJoins) -> Result<()> {
    from.joins.iter_mut().try_for_each(mark)
}

fn mark(join: &mut Join) -> Result<()> {
    let JoinOperator::AsOf { match_condition, constraint } = &mut join.join_operator else { return Ok(()) };
    let kind = match text_of(match_condition).as_deref() {
        Some(INNER) => JoinOperator::Inner,
        Some(LEFT) => JoinOperator::Left,
        _ => return Err(misused()),
    };
    let JoinConstraint::On(mut condition) = std::mem::replace(constraint, JoinConstraint::None) else {
        return Err(Error::user(
            Code::Unsupported,
            "this ASOF JOIN cannot merge its columns; write ON for USING",
        ));
    };
    call_on(&mut condition, MARKER, None);
    join.join_operator = kind(JoinConstraint::On(condition));
    Ok(())
}

/// The columns of its USING, if it is an ASOF JOIN with one.
fn merged_by(join: &Join) -> Option<&[ObjectName]> {
    match &join.join_operator {
        JoinOperator::AsOf { constraint: JoinConstraint::Using(columns), .. } => Some(columns),
        _ => None,
    }
}

pub fn spell_out_using(select: &mut Select, order: Option<&mut OrderBy>) -> Result<()> {
    write_on_for_using(select, order);
    select.from.iter_mut().try_for_each(mark_in_joins)
}

/// Only in the first join of a FROM is it plain which table the left columns are of. DataFusion will not know that they are merged,
/// so later joins by them get an ON too.
fn write_on_for_using(select: &mut Select, order: Option<&mut OrderBy>) -> Option<()> {
    use JoinOperator::{AsOf, Inner, Join, Left, LeftOuter};
    let [TableWithJoins { relation, joins }] = &mut select.from[..] else { return None };
    let (table, merged) = (using::name_of(relation)?.clone(), names(merged_by(joins.first()?)?)?);
    if select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
        return None;
    }
    let is_merged = |name: &Ident| merged.iter().any(|it| it.value.eq_ignore_ascii_case(&name.value));
    for join in joins {
        let (by, last) = match &mut join.join_operator {
            AsOf { constraint, .. } => (constraint, BinaryOperator::GtEq),
            Join(by) | Inner(by) | Left(by) | LeftOuter(by) => (by, BinaryOperator::Eq),
            _ => return None,
        };
        if let JoinConstraint::Using(columns) = by
            && let Some(columns) = names(columns).filter(|names| names.iter().all(is_merged))
        {
            *by = JoinConstraint::On(compared([&table, using::name_of(&join.relation)?], &columns, last)?);
        }
    }
    let mut keys = Vec::new();
    if let Some(OrderByKind::Expressions(order)) = order.map(|by| &mut by.kind) {
        keys.extend(order.iter_mut().map(|by| &mut by.expr));
    }
    if let Some(Distinct::On(distinct)) = &mut select.distinct {
        keys.extend(distinct);
    }
    for key in keys {
        if let Expr::Identifier(name) = key
            && is_merged(name)
            && !select.projection.iter().any(|item| may_be_named(item, name))
        {
            *key = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
        }
    }
    Some(())
}

fn may_be_named(item: &SelectItem, name: &Ident) -> bool {
    let own = match item {
        SelectItem::ExprWithAlias { alias: own, .. } | SelectItem::UnnamedExpr(Expr::Identifier(own)) => {
            Some(own)
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last(),
        _ => None,
    };
    own.is_none_or(|own| own.value.eq_ignore_ascii_case(&name.value))
}

fn names(columns: &[ObjectName]) -> Option<Vec<Ident>> {
    columns.iter().map(|column| column.0.iter().exactly_one().ok()?.as_ident().cloned()).collect()
}

/// All columns but the last are to be equal.
fn compared(tables: [&Ident; 2], columns: &[Ident], last: BinaryOperator) -> Option<Expr> {
    let compare = |name: &Ident, op| {
        let [left, right] =
            tables.map(|table| Expr::CompoundIdentifier(vec![table.clone(), name.clone()]).into());
        Expr::BinaryOp { left, op, right }
    };
    let (time, keys) = columns.split_last()?;
    Some(keys.iter().fold(compare(time, last), |all, key| {
        let right = compare(key, BinaryOperator::Eq).into();
        Expr::BinaryOp { left: all.into(), op: BinaryOperator::And, right }
    }))
}

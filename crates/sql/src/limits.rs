//! How large and deep a statement may be. Whatever copies, compares or prints a syntax tree recurses, and a stack that
//! overflows ends the process. So the text is measured before it is cut into tokens, the tokens before they are parsed, and the
//! tree before anything else is given it. What a plan may grow to from there is bounded in `bulk`.

use std::collections::HashMap;
use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, NamedWindowExpr, OrderBy,
    OrderByKind, Query, Select, SelectItem, SetExpr, Statement, TableFactor, UnaryOperator, Value, Visit,
    Visitor, WindowSpec, WindowType,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use crate::visit::visit_expressions;

/// For every thread that plans, or decodes or runs a plan: several times what the deepest statement needs. Only the pages
/// that are used take memory.
pub const STACK_BYTES: usize = 32 << 20;

/// A client may send half of it. A statement that changes rows grows as it is put as a query.
pub const MOST_BYTES: usize = 2 << 20;
/// Words and operators. Values and commas are not counted, so IN lists may be long.
const MOST_TOKENS: usize = 5_000;
const MOST_VALUES: usize = 200_000;
/// The parser does not count these among its own levels: `INT[][]`, `ARRAY<ARRAY<..`, `INTERVAL INTERVAL ..`.
const MOST_UNCOUNTED_LEVELS: usize = 16;
const MOST_PARENTHESES: usize = 64;
/// Tokens that the parser may have to read over again.
const MOST_REREADINGS: f64 = 1e6;
pub const MOST_DEPTH: usize = 200;
pub const MOST_SELECTS: usize = 100;
pub const MOST_NESTED_QUERIES: usize = 16;
/// Of a list other than IN's or the rows of VALUES. DataFusion compares each with all the others.
pub const MOST_ITEMS: usize = 2_500;
/// Of the ORDER BYs in all of a statement's aggregates. Each key is kept for each row, and counted only a batch at a time.
const MOST_AGGREGATE_KEYS: usize = 256;

pub fn check_text(sql: &str) -> Result<()> {
    within(sql.len(), MOST_BYTES, "bytes").break_value().map_or(Ok(()), Err)
}

/// Tokens take a hundred times the room of their text, and are made before any limit on them can be checked.
pub fn afford_tokens(sql: &str) -> Result<()> {
    // Words and numbers are set apart by the other characters, each of which may be a token.
    let pairs = sql.bytes().tuple_windows();
    let tokens = pairs
        .filter(|(a, b): &(u8, u8)| {
            a.is_ascii() && !a.is_ascii_alphanumeric() || b.is_ascii() && !b.is_ascii_alphanumeric()
        })
        .count();
    if tokens < MOST_TOKENS {
        return Ok(());
    }
    ballpark_memory::Watch::default().check(tokens * size_of::<TokenWithSpan>()).map_err(|error| {
        let message =
            "this coordinator has too little memory left for so long a statement; shorten it, or try again";
        Error { message: message.into(), ..error }
    })
}

pub fn check_tokens(tokens: &[TokenWithSpan]) -> Result<(), ParserError> {
    let refuse = |message: String| Err(ParserError::ParserError(message));
    let all = || tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
    let words = all().filter(is_word).count();
    if words > MOST_TOKENS && words - words_of_parameters(&all().collect_vec()) > MOST_TOKENS {
        return refuse(format!("the query has over {MOST_TOKENS} words and operators"));
    }
    if all().filter(is_value).count() > MOST_VALUES {
        return refuse(format!("the query has over {MOST_VALUES} values; load them into a table"));
    }
    let is = |token: &Token, keyword| matches!(token, Token::Word(word) if word.keyword == keyword);
    let nests = |&(first, second): &(&Token, &Token)| match second {
        Token::LBracket => *first == Token::RBracket,
        Token::Lt => is(first, Keyword::ARRAY) || is(first, Keyword::STRUCT),
        _ => is(first, Keyword::INTERVAL) && is(second, Keyword::INTERVAL),
    };
    let mut open = 0usize;
    let is_too_deep = |token: &Token| {
        open += usize::from(*token == Token::LParen);
        open = open.saturating_sub(usize::from(*token == Token::RParen));
        open > MOST_PARENTHESES
    };
    if all().tuple_windows().filter(nests).count() > MOST_UNCOUNTED_LEVELS || all().any(is_too_deep) {
        return Err(ParserError::RecursionLimitExceeded);
    }
    if readings(all()) > MOST_REREADINGS + 16.0 * tokens.len() as f64 {
        return refuse("calls, CASEs and subqueries are nested too deeply".into());
    }
    Ok(())
}

fn is_value(token: &&Token) -> bool {
    matches!(token, Token::Number(..) | Token::SingleQuotedString(_))
}

fn is_word(token: &&Token) -> bool {
    !is_value(token) && **token != Token::Comma
}

/// A parameter is bound as `('a')` or `(CAST('1' AS INTEGER))`. After a comma, all of that counts as one value.
fn words_of_parameters(tokens: &[&Token]) -> usize {
    use Token::{Comma, LParen, Number, RParen, SingleQuotedString as Text, Word};
    let length = |rest: &[&Token]| match rest {
        [Comma, LParen, Text(_), RParen, ..] => 4,
        [Comma, LParen, Word(cast), LParen, Text(_), Word(_), Word(_), rest @ ..]
            if cast.keyword == Keyword::CAST =>
        {
            match rest {
                [RParen, RParen, ..] => 9,
                [LParen, Number(..), Comma, Number(..), RParen, RParen, RParen, ..] => 14,
                _ => 0,
            }
        }
        _ => 0,
    };
    (0..tokens.len()).flat_map(|at| &tokens[at..at + length(&tokens[at..])]).copied().filter(is_word).count()
}

/// About how many tokens the parser reads at worst. It backtracks, so each call, CASE or subquery multiplies
/// the cost of all that is inside it, and nothing can interrupt it: forty nested calls would take weeks.
fn readings<'a>(tokens: impl Iterator<Item = &'a Token>) -> f64 {
    use Keyword::*;
    let keyword = |token: &Token| if let Token::Word(word) = token { Some(word.keyword) } else { None };
    let (mut open, mut total, mut before) = (vec![(&Token::EOF, 1.0)], 0.0, None);
    for token in tokens {
        let (innermost, times) = open[open.len() - 1];
        total += times;
        match (token, keyword(token), before) {
            (
                Token::LParen,
                _,
                None | Some(AND | OR | ON | FROM | JOIN | SELECT | WHERE | WHEN | THEN | ELSE | AS | IN),
            ) => open.push((token, times)),
            // These are tried in their own syntax first, and then as calls.
            (
                Token::LParen,
                _,
                Some(CAST | TRY_CAST | SAFE_CAST | CONVERT | EXTRACT | CEIL | FLOOR | POSITION),
            )
            | (
                Token::LParen,
                _,
                Some(SUBSTRING | SUBSTR | OVERLAY | TRIM | NOT | EXISTS | INTERVAL | ARRAY),
            ) => open.push((token, 3.0 * times)),
            (Token::LParen, ..) | (_, Some(CASE), _) => open.push((token, 2.0 * times)),
            (_, Some(SELECT), None) if *innermost == Token::LParen => {
                open.last_mut().into_iter().for_each(|(_, times)| *times *= 2.0)
            }
            (Token::RParen, ..) if *innermost == Token::LParen => drop(open.pop()),
            (_, Some(END), _) if keyword(innermost) == Some(CASE) => drop(open.pop()),
            _ => {}
        }
        before = keyword(token);
    }
    total
}

/// It changes and copies nothing, and goes no deeper than the limits.
pub fn check_tree(statement: &Statement) -> Result<()> {
    statement.visit(&mut Measure::default()).break_value().map_or(Ok(()), Err)
}

#[derive(Default)]
struct Measure {
    depth: usize,
    nested_queries: usize,
    selects: usize,
    aggregate_keys: usize,
}

impl Measure {
    fn descend(&mut self) -> ControlFlow<Error> {
        self.depth += 1;
        within(self.depth, MOST_DEPTH, "levels of operators in one expression")
    }

    fn ascend(&mut self) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }
}

impl Visitor for Measure {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Error> {
        match expr {
            Expr::Tuple(fields) => list_of(fields.len())?,
            // Keys that are not values are bounded as words.
            Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => {
                list_of(sets.iter().flatten().filter(|key| matches!(key, Expr::Value(_))).count())?
            }
            Expr::Function(call) => {
                // With these a query could name a type of any size, or a zone by Arrow's stale rules.
                if let Some(name) = call.name.0.last().and_then(|part| part.as_ident())
                    && name.value.to_lowercase().starts_with("arrow_")
                {
                    let message = format!("{name} is not supported; use CAST");
                    return ControlFlow::Break(Error::user(Code::Unsupported, message));
                }
                if let FunctionArguments::List(list) = &call.args {
                    list_of(list.args.len())?;
                    for clause in &list.clauses {
                        if let FunctionArgumentClause::OrderBy(keys) = clause {
                            self.aggregate_keys += keys.len();
                        }
                    }
                }
                self.aggregate_keys += call.within_group.len();
                within(self.aggregate_keys, MOST_AGGREGATE_KEYS, "keys in the ORDER BYs of aggregates")?;
                if let Some(WindowType::WindowSpec(window)) = &call.over {
                    keys_of(window)?;
                }
            }
            _ => {}
        }
        self.descend()
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Error> {
        self.ascend()
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<Error> {
        self.descend()
    }

    fn post_visit_table_factor(&mut self, _: &TableFactor) -> ControlFlow<Error> {
        self.ascend()
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            list_of(keys.len())?;
        }
        for named in &select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = &named.1 {
                keys_of(window)?;
            }
        }
        list_of(select.projection.len())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        self.nested_queries += 1;
        within(self.nested_queries, MOST_NESTED_QUERIES, "levels of subqueries")?;
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|by| &by.kind) {
            list_of(keys.len())?;
        }
        let mut bodies = vec![&*query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, right]),
                other => {
                    self.selects += 1;
                    within(self.selects, MOST_SELECTS, "SELECTs")?;
                    if let SetExpr::Values(values) = other {
                        values.rows.iter().try_for_each(|row| list_of(row.content.len()))?;
                    }
                }
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Error> {
        self.nested_queries -= 1;
        ControlFlow::Continue(())
    }
}

/// About how many bytes of SQL DataFusion will copy. It writes a selected expression out wherever GROUP BY, HAVING, QUALIFY or
/// ORDER BY names it by its place or its alias, and a named window wherever it is used.
pub fn copied_bytes(select: &Select, order: Option<&OrderBy>) -> usize {
    let groups = if let GroupByExpr::Expressions(keys, _) = &select.group_by { &keys[..] } else { &[] };
    let distinct = if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
    if groups.is_empty()
        && distinct.is_empty()
        && order.is_none()
        && select.having.is_none()
        && select.qualify.is_none()
        && select.named_window.is_empty()
    {
        return 0;
    }
    let mut sizes = HashMap::new();
    for (place, item) in (1..).zip(&select.projection) {
        let (expr, alias) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(alias.value.to_lowercase())),
            SelectItem::UnnamedExpr(expr) => (expr, None),
            _ => continue,
        };
        let size = expr.to_string().len();
        for name in alias.into_iter().chain([format!("#{place}")]) {
            let largest: &mut usize = sizes.entry(name).or_default();
            *largest = size.max(*largest);
        }
    }
    // After a `*`, no item is at the place where it is written.
    let is_star =
        |item: &SelectItem| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
    let after_star =
        select.projection.iter().any(is_star).then(|| sizes.values().copied().max().unwrap_or(0));
    let of_place = |key: &Expr| match bare(key) {
        Expr::Value(it) if let Value::Number(digits, _) = &it.value => {
            after_star.or_else(|| sizes.get(&format!("#{}", digits.parse::<usize>().ok()?)).copied())
        }
        _ => None,
    };
    let sorted =
        if let Some(OrderByKind::Expressions(keys)) = order.map(|by| &by.kind) { &keys[..] } else { &[] };
    let keys = || groups.iter().chain(distinct).chain(sorted.iter().map(|key| &key.expr));
    let mut bytes: usize = keys().filter_map(of_place).sum();
    for clause in keys().chain(&select.having).chain(&select.qualify) {
        _ = visit_expressions(clause, |expr| {
            bytes += match expr {
                Expr::Identifier(name) => sizes.get(&name.value.to_lowercase()).copied().unwrap_or(0),
                Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => {
                    sets.iter().flatten().filter_map(of_place).sum()
                }
                _ => 0,
            };
            ControlFlow::<()>::Continue(())
        });
    }
    // Each use makes several copies.
    let window = 8 * select.named_window.iter().map(|it| it.to_string().len()).max().unwrap_or(0);
    let mut count_use = |expr: &Expr| {
        bytes += if matches!(expr, Expr::Function(call) if call.over.is_some()) { window } else { 0 };
        ControlFlow::<()>::Continue(())
    };
    _ = visit_expressions(select, &mut count_use);
    sorted.iter().for_each(|key| _ = visit_expressions(key, &mut count_use));
    bytes
}

/// DataFusion takes `(1)` and `+1` for places too.
fn bare(key: &Expr) -> &Expr {
    match key {
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus, expr: inner } => bare(inner),
        other => other,
    }
}

fn keys_of(window: &WindowSpec) -> ControlFlow<Error> {
    list_of(window.partition_by.len() + window.order_by.len())
}

fn list_of(items: usize) -> ControlFlow<Error> {
    within(items, MOST_ITEMS, "columns, keys or arguments in one list")
}

pub fn flow(checked: Result<()>) -> ControlFlow<Error> {
    checked.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

pub fn within(count: usize, most: usize, what: &str) -> ControlFlow<Error> {
    if count <= most {
        return ControlFlow::Continue(());
    }
    ControlFlow::Break(Error::user(Code::TooLarge, format!("the query has over {most} {what}; simplify it")))
}

//! Text to a syntax tree that is within the `limits`, and that is spelled as DataFusion plans well.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, Query, SelectItem, SetExpr, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};
use itertools::Itertools;

use super::grammar::DuckDb;
use super::limits::{self, MOST_DEPTH, MOST_NESTED_QUERIES, MOST_SELECTS, flow, within};
use super::{
    asof, clauses, distinct_on, draws, errors, grouping, lookalikes, marks, pivot, recursion, scopes,
    shorthand, times, unheeded, unions, unsupported, using, versions,
};
use crate::dialect::{CELL, within_limit};
use crate::literals;
use crate::visit::{visit_expressions, visit_expressions_mut};

const MOST_DOUBLINGS: usize = 10;
/// More casts of constants than this are rows or a list, which need no labels and would be slower with them.
const MOST_LABELLED_CONSTANTS: usize = 500;
const MOST_TABLES: usize = 64;
/// One tuple may hold another, from a subquery, so their widths multiply.
const MOST_TUPLE_FIELDS: usize = 4096;

pub fn parse(sql: &str) -> Result<ast::Statement> {
    prepared(as_written(sql)?)
}

/// `outer` is a SELECT from one subquery, whose place `inner` takes. Were they joined as text and parsed again, the
/// other grammar might read the whole, and end a string elsewhere.
pub fn around(outer: &str, inner: Box<Query>) -> Result<ast::Statement> {
    prepared(ast::Statement::Query(joined(outer, inner)?))
}

pub fn view(sql: &str) -> Result<ast::Statement> {
    prepare(ast::Statement::Query(joined("SELECT * FROM (SELECT 1) AS v", query_as_written(sql)?)?), true)
}

pub fn joined(outer: &str, inner: Box<Query>) -> Result<Box<Query>> {
    let mut outer = query_as_written(outer)?;
    if let SetExpr::Select(select) = &mut *outer.body
        && let [ast::TableWithJoins { relation, .. }] = &mut select.from[..]
        && let ast::TableFactor::Derived { subquery, .. } = relation
    {
        *subquery = inner;
        return Ok(outer);
    }
    Err(Error::bug("a query has no place for a subquery"))
}

pub fn query_as_written(sql: &str) -> Result<Box<Query>> {
    match as_written(sql)? {
        ast::Statement::Query(query) => Ok(query),
        _ => Err(Error::user(Code::BadSql, "this must be a SELECT")),
    }
}

pub fn prepared(statement: ast::Statement) -> Result<ast::Statement> {
    prepare(statement, false)
}

fn prepare(mut statement: ast::Statement, is_stored: bool) -> Result<ast::Statement> {
    let mut casts = 0;
    let has_few_casts = visit_expressions(&statement, |expr| {
        casts += usize::from(matches!(expr, Expr::Cast { expr, .. } if matches!(**expr, Expr::Value(_))));
        if casts > MOST_LABELLED_CONSTANTS { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    match statement.visit(&mut Prepare {
        is_stored,
        labels_constants: has_few_casts.is_continue(),
        ..Prepare::default()
    }) {
        ControlFlow::Continue(()) => Ok(statement),
        ControlFlow::Break(error) => Err(error),
    }
}

/// With nothing spelled out. All SQL that comes from outside is parsed here, and so is safe to walk.
pub fn as_written(sql: &str) -> Result<ast::Statement> {
    limits::check_text(sql)?;
    // DuckDB's grammar adds what its numbers make necessary, such as `//` to divide integers.
    let mut statements = parse_as(&PostgreSqlDialect {}, sql)
        .or_else(|error| match error {
            // What a text means must not depend on how deep it is.
            ParserError::RecursionLimitExceeded => Err(error),
            _ => parse_as(&DuckDb, sql).map_err(|_| error),
        })
        .map_err(|error| errors::of_parser(&error, sql))?;
    let (Some(statement), None) = (statements.pop(), statements.pop()) else {
        return Err(Error::user(Code::BadSql, "send exactly one statement"));
    };
    limits::check_tree(&statement)?;
    Ok(statement)
}

/// Left to itself, sqlparser prints two apostrophes as one, and one after a backslash as the end of its text.
pub fn make_printable(tree: &mut impl VisitMut) {
    let _ = visit_expressions_mut(tree, |expr| {
        if let Expr::Value(literal) = expr
            && let Value::SingleQuotedString(text) = &literal.value
            && (text.contains("''") || text.contains(r"\'"))
        {
            literal.value = Value::EscapedStringLiteral(text.clone())
        }
        ControlFlow::<()>::Continue(())
    });
}

fn parse_as(dialect: &dyn Dialect, sql: &str) -> Result<Vec<ast::Statement>, ParserError> {
    let tokens = Tokenizer::new(dialect, sql).tokenize_with_location()?;
    limits::check_tokens(&tokens)?;
    // Only PostgreSQL's tokenizer ends a comment at a lone carriage return. What is code must not depend on the grammar.
    let hides_code = |token: &TokenWithSpan| match &token.token {
        Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) => comment.trim_end().contains('\r'),
        _ => false,
    };
    if tokens.iter().any(hides_code) {
        return Err(ParserError::ParserError("a comment has a carriage return in it".into()));
    }
    if tokens.iter().any(|it| matches!(it.token, Token::HexStringLiteral(_))) {
        return Err(ParserError::ParserError("hexadecimal constants are not supported".into()));
    }
    if words(&tokens).next().is_some_and(|(_, first)| is(first, "pivot")) {
        return Err(ParserError::ParserError(pivot::USAGE.into()));
    }
    if continues_a_text(&tokens) {
        return Err(ParserError::ParserError("a text goes on in the next line; join the two with ||".into()));
    }
    let tokens = versions::respell(asof::respell(tokens)?, dialect);
    let tokens = enclose_keys(part_isnull(trim_spaces(fetch_as_limit(tokens))))
        .into_iter()
        .flat_map(part_sign)
        .collect();
    Parser::new(dialect).with_tokens_with_locations(tokens).parse_statements()
}

/// All but spaces and comments, each with its place.
pub(crate) fn words(tokens: &[TokenWithSpan]) -> impl Iterator<Item = (usize, &Token)> {
    tokens.iter().map(|it| &it.token).enumerate().filter(|(_, it)| !matches!(it, Token::Whitespace(_)))
}

pub(crate) fn is(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

/// Two texts with a line break between them are one. The parser would take the second for an alias.
fn continues_a_text(tokens: &[TokenWithSpan]) -> bool {
    words(tokens).tuple_windows().any(|((first, before), (second, after))| {
        matches!(
            before,
            Token::SingleQuotedString(_)
                | Token::EscapedStringLiteral(_)
                | Token::NationalStringLiteral(_)
                | Token::UnicodeStringLiteral(_)
        ) && matches!(after, Token::SingleQuotedString(_))
            && tokens[first..second].iter().any(|it| {
                matches!(
                    it.token,
                    Token::Whitespace(Whitespace::Newline | Whitespace::SingleLineComment { .. })
                )
            })
    })
}

/// In a ROLLUP or the like, the parser takes any `(` that begins a key for that of a list of keys. So `(n // 5) * 5` is given another.
fn enclose_keys(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    /// What has been seen of the key so far.
    #[derive(Clone, Copy, PartialEq)]
    enum Key {
        Nothing,
        Parentheses(usize),
        ParenthesesAndMore(usize),
        Other,
    }
    // One for each bracket that is open. `None` unless it holds keys.
    let (mut open, mut added, mut before) = (Vec::new(), HashMap::new(), [&Token::EOF; 2]);
    for (at, token) in words(&tokens) {
        let closes = matches!(token, Token::RParen | Token::RBracket | Token::RBrace);
        if let Some(Some(key)) = open.last_mut() {
            let ends = closes || *token == Token::Comma;
            *key = match *key {
                Key::ParenthesesAndMore(first) if ends => {
                    added.extend([(first, Token::LParen), (at, Token::RParen)]);
                    Key::Nothing
                }
                _ if ends => Key::Nothing,
                Key::Nothing if *token == Token::LParen => Key::Parentheses(at),
                Key::Parentheses(first) | Key::ParenthesesAndMore(first) => Key::ParenthesesAndMore(first),
                _ => Key::Other,
            };
        }
        if closes {
            open.pop();
        } else if matches!(token, Token::LParen | Token::LBracket | Token::LBrace) {
            let [earlier, last] = before;
            let has_keys =
                is(last, "rollup") || is(last, "cube") || is(earlier, "grouping") && is(last, "sets");
            open.push((has_keys && *token == Token::LParen).then_some(Key::Nothing));
        }
        before = [before[1], token];
    }
    let with_added = |(at, token): (usize, TokenWithSpan)| {
        added.remove(&at).map(|it| TokenWithSpan::new(it, token.span)).into_iter().chain([token])
    };
    tokens.into_iter().enumerate().flat_map(with_added).collect()
}

/// The parser wants to be told what `TRIM(LEADING FROM x)` takes off.
fn trim_spaces(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let gaps = words(&tokens).tuple_windows().filter(|((_, call), _, (_, side), (_, from))| {
        is(call, "trim") && ["leading", "trailing", "both"].iter().any(|it| is(side, it)) && is(from, "from")
    });
    for at in gaps.map(|(.., (at, _))| at).collect_vec().into_iter().rev() {
        tokens.insert(at, TokenWithSpan::new(Token::SingleQuotedString(" ".into()), tokens[at].span));
    }
    tokens
}

/// The parser takes only a bare number in `FETCH FIRST (..) ROWS ONLY`, and a parameter is bound in parentheses.
fn fetch_as_limit(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let words = words(&tokens).collect_vec();
    let is_at =
        |at: usize, any: &[&str]| words.get(at).is_some_and(|(_, it)| any.iter().any(|word| is(it, word)));
    let (mut open, mut clauses) = (Vec::new(), Vec::new());
    for (at, (_, token)) in words.iter().enumerate() {
        if **token == Token::LParen {
            open.push(at);
        } else if **token == Token::RParen
            && let Some(start @ 2..) = open.pop()
            && is_at(start - 2, &["fetch"])
            && is_at(start - 1, &["first", "next"])
            && is_at(at + 1, &["row", "rows"])
            && is_at(at + 2, &["only"])
        {
            clauses.push([start - 2, start - 1, at + 1, at + 2].map(|at| words[at].0));
        }
    }
    for [fetch, others @ ..] in clauses {
        tokens[fetch].token = Token::make_keyword("LIMIT");
        others.into_iter().for_each(|at| tokens[at].token = Token::Whitespace(Whitespace::Space));
    }
    tokens
}

/// The parser takes the `ISNULL` of `x ISNULL` for an alias.
fn part_isnull(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let tests = words(&tokens).chain([(0, &Token::EOF)]).tuple_windows().filter(
        |((_, before), (_, word), (_, after))| {
            is(word, "isnull") && !is(before, "as") && **before != Token::Period && **after != Token::LParen
        },
    );
    for at in tests.map(|(_, (at, _), _)| at).collect_vec().into_iter().rev() {
        let span = tokens[at].span;
        tokens
            .splice(at..=at, ["IS", "NULL"].map(|word| TokenWithSpan::new(Token::make_keyword(word), span)));
    }
    tokens
}

/// The tokenizer takes the `>-` of `x>-1` for an operator of its own.
fn part_sign(TokenWithSpan { token, span }: TokenWithSpan) -> impl Iterator<Item = TokenWithSpan> {
    let (first, second) = match &token {
        Token::CustomBinaryOperator(both) => match both.as_str() {
            ">-" => (Token::Gt, Some(Token::Minus)),
            ">=-" => (Token::GtEq, Some(Token::Minus)),
            "<>-" => (Token::Neq, Some(Token::Minus)),
            _ => (token, None),
        },
        _ => (token, None),
    };
    [Some(first), second].into_iter().flatten().map(move |token| TokenWithSpan { token, span })
}

#[derive(Default)]
struct Prepare {
    /// A view keeps the meaning that it had when it was made.
    is_stored: bool,
    labels_constants: bool,
    depth: usize,
    doublings: usize,
    tables: usize,
    nested_queries: usize,
    /// For each query that the visit is in, how many levels of queries it has been seen to hold.
    heights: Vec<usize>,
    selects: usize,
    /// The names of the tables that USING or NATURAL has joined so far, in the subqueries of expressions.
    merging: HashSet<String>,
    tuple_fields: usize,
    copied_bytes: usize,
}

impl VisitorMut for Prepare {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(ballpark_memory::carry_on())?;
        literals::in_expr(expr);
        if let Some(spelled) = clauses::of_comparison(expr) {
            *expr = spelled;
        }
        if !self.is_stored {
            flow(unsupported::in_bare_decimal(expr))?;
        }
        clauses::lift_null_treatment(expr);
        flow(times::spell_out(expr))?;
        self.depth += 1;
        self.doublings += doublings(expr);
        within(self.doublings, MOST_DOUBLINGS, "levels of COALESCE, BETWEEN or IN, one inside another")?;
        within(self.depth, MOST_DEPTH, "levels of operators in one expression")
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(ballpark_memory::carry_on())?;
        self.depth -= 1;
        self.doublings -= doublings(expr);
        clauses::regroup(expr);
        clauses::negate_base(expr);
        clauses::spell_out_no_escape(expr);
        if !self.is_stored {
            unsupported::label_bare_decimals(expr);
        }
        shorthand::label_cast(expr, self.labels_constants);
        flow(unsupported::in_expr(expr))?;
        flow(draws::without_copies(expr, shorthand::spell_out))?;
        match expr {
            Expr::Tuple(fields) => {
                let computed = fields.iter().filter(|field| !is_constant(field)).count();
                self.tuple_fields = self.tuple_fields.max(1).saturating_mul(computed.max(1));
                within(self.tuple_fields, MOST_TUPLE_FIELDS, "fields in tuples, were they nested")?;
                // DataFusion makes a struct of a tuple only if that begins with a bare name or value.
                if fields.first().is_some_and(|it| is_constant(it) && !matches!(it, Expr::Value(_))) {
                    *expr = Expr::Struct { values: std::mem::take(fields), fields: Vec::new() };
                }
            }
            Expr::Struct { .. } | Expr::Dictionary(_) => {
                return ControlFlow::Break(Error::user(Code::Unsupported, "structs are not supported"));
            }
            _ => {}
        }
        if let Expr::BinaryOp { op: ast::BinaryOperator::BitwiseXor, .. } = expr {
            return ControlFlow::Break(Error::user(
                Code::Unsupported,
                "beside DuckDB's own syntax, write ^ as POWER(a, b)",
            ));
        }
        // `0.1` is a decimal, but `1e-1` is a double.
        if let Expr::Value(literal) = expr
            && let Value::Number(digits, _) = &literal.value
            && has_exponent(literal)
        {
            *expr = Expr::TypedString(ast::TypedString {
                data_type: ast::DataType::DoublePrecision,
                value: Value::SingleQuotedString(digits.clone()).with_span(literal.span),
                uses_odbc_syntax: false,
            });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_value(&mut self, value: &mut ast::ValueWithSpan) -> ControlFlow<Error> {
        let bytes = value.value.clone().into_string().map_or(0, |text| text.len());
        flow(within_limit(bytes))
    }

    fn pre_visit_relation(&mut self, _: &mut ast::ObjectName) -> ControlFlow<Error> {
        self.tables += 1;
        within(self.tables, MOST_TABLES, "table references")
    }

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.nested_queries += 1;
        self.heights.push(0);
        within(self.nested_queries, MOST_NESTED_QUERIES, "levels of subqueries")?;
        if !self.is_stored {
            flow(unheeded::in_query(query))?;
        }
        literals::in_query(query);
        if let SetExpr::Select(select) = &mut *query.body
            && using::joins_by_names(&select.from)
        {
            name_columns(select);
            using::coalesce_merged(select, query.order_by.as_mut());
        }
        clauses::of_query(query);
        if self.nested_queries > 1 {
            clauses::limit_offset(query);
        }
        let mut bodies = vec![&mut *query.body];
        while let Some(body) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => bodies.extend([&mut **left, right]),
                SetExpr::Select(select) if select.projection.is_empty() => {
                    return ControlFlow::Break(Error::user(
                        Code::BadSql,
                        "a SELECT needs at least one column",
                    ));
                }
                other => {
                    self.selects += 1;
                    within(self.selects, MOST_SELECTS, "SELECTs")?;
                    if let SetExpr::Select(select) = other {
                        if !self.is_stored {
                            flow(unheeded::in_select(select))?;
                        }
                        name_columns(select);
                        distinct_on::name_positions(select);
                        flow(asof::mark_in_select(select))?;
                        using::open_wildcard(select);
                        clauses::of_select(select);
                    } else if let SetExpr::Values(values) = other {
                        label_cells(values);
                    }
                }
            }
        }
        flow(unsupported::in_query(query))
    }

    fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<Error> {
        if let ast::TableFactor::NestedJoin { table_with_joins, .. } = table {
            flow(asof::mark_in_joins(table_with_joins))?;
        }
        if !self.is_stored {
            flow(unheeded::in_table(table))?;
        }
        flow(unsupported::in_table(table))?;
        pivot::name_columns(table);
        flow(shorthand::spell_out_series(table))
    }

    /// Only now is it known to be shallow enough to walk.
    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        flow(draws::require_no_tested_alias(select))?;
        flow(grouping::spell_out(select))?;
        flow(unsupported::in_select(select))
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.nested_queries -= 1;
        let height = self.heights.pop().unwrap_or(0);
        if let Some(outer) = self.heights.last_mut() {
            *outer = (height + 1).max(*outer);
        }
        let mut bodies = vec![(&mut *query.body, query.order_by.as_mut())];
        while let Some((body, mut order)) = bodies.pop() {
            match body {
                SetExpr::SetOperation { left, right, .. } => {
                    bodies.extend([(&mut **left, None), (right, None)])
                }
                SetExpr::Select(select) => {
                    self.copied_bytes += limits::copied_bytes(select, order.as_deref());
                    let what = "bytes once its aliases and named windows are written out";
                    within(self.copied_bytes, limits::MOST_BYTES, what)?;
                    scopes::name_subqueries(select, height);
                    scopes::write_out_windows(select);
                    scopes::group_by_no_constants(select);
                    flow(scopes::write_out_aliases(select))?;
                    using::qualify_merged(select, order.as_deref_mut());
                    using::mark_merged(select);
                    flow(using::require_plain_merged(select, order.as_deref()))?;
                    flow(asof::spell_out_using(select, order.as_deref_mut()))?;
                    flow(using::keep_all_columns(select, &mut self.merging, self.depth > 0))?;
                    marks::tell_apart(select, order.as_deref_mut());
                    flow(lookalikes::tell_apart(select, order.as_deref()))?;
                    scopes::aggregate_no_aliases(select, order);
                }
                _ => {}
            }
        }
        flow(recursion::admit(query))?;
        unions::mark(query);
        ControlFlow::Continue(())
    }
}

fn label_cells(values: &mut ast::Values) {
    let is_text = |cell: &Expr| shorthand::text_of(times::unnested(cell)).is_some();
    let mut typed = HashSet::new();
    for row in &values.rows {
        let has_type = |cell: &Expr| {
            !is_text(cell) && !matches!(times::unnested(cell), Expr::Value(it) if it.value == Value::Null)
        };
        typed.extend(row.content.iter().positions(has_type));
    }
    for (at, cell) in values.rows.iter_mut().flat_map(|row| row.content.iter_mut().enumerate()) {
        // DataFusion finds no one type for a text and a date.
        if is_text(cell) && typed.contains(&at) {
            shorthand::call_on(cell, "untyped", None);
        } else if !matches!(cell, Expr::Value(it) if !has_exponent(it)) {
            shorthand::label(cell, CELL.into());
        }
    }
}

fn has_exponent(literal: &ast::ValueWithSpan) -> bool {
    matches!(&literal.value, Value::Number(digits, _) if digits.contains(['e', 'E']))
}

/// How often its operands are doubled once it is rewritten.
fn doublings(expr: &Expr) -> usize {
    match expr {
        Expr::Function(call) => match call.name.to_string().to_lowercase().as_str() {
            "coalesce" | "ifnull" | "nvl" => 1,
            "width_bucket" => 4,
            other => shorthand::order_of_pick(other).is_some().into(),
        },
        other => matches!(other, Expr::Between { .. } | Expr::InList { .. }).into(),
    }
}

pub fn is_constant(expr: &Expr) -> bool {
    match expr {
        Expr::UnaryOp { expr, .. } | Expr::Cast { expr, .. } | Expr::Nested(expr) => is_constant(expr),
        // A cast is spelled out with these.
        Expr::Function(call)
            if ["labelled", "text_for_instant", "text_for_uuid"].contains(&&*call.name.to_string()) =>
        {
            shorthand::arguments(call).is_some_and(|values| values.into_iter().all(is_constant))
        }
        other => matches!(other, Expr::Value(_) | Expr::TypedString(_)),
    }
}

/// Names each computed column as it was written. DataFusion would name it by what it is rewritten to, and
/// refuses two columns of one name.
fn name_columns(select: &mut ast::Select) {
    const MOST_UNDERSCORES: usize = 8;
    let mut taken = HashSet::new();
    for item in &mut select.projection {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let is_column = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let mut name = expr.to_string();
        if is_column && taken.insert(name.clone()) {
            continue;
        }
        let length = name.len();
        while !taken.insert(name.clone()) {
            name.push('_');
            if name.len() > length + MOST_UNDERSCORES {
                name += &taken.len().to_string();
            }
        }
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
    }
}

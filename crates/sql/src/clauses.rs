//! Clauses that analysts and their tools write, spelled out in what DataFusion plans, and plans well.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Ident,
    JoinOperator, LimitClause, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor,
    UnaryOperator, Value,
};
use itertools::Itertools;

use super::parse::is_constant;
use super::shorthand::{fill, label};
use super::times::unnested;
use crate::dialect::SOUGHT;

/// Each field of a tuple adds a level to an expression.
const MOST_KEYS: usize = 16;
/// More than any query has.
const ALL_ROWS: usize = 1 << 48;

/// `FETCH FIRST n ROWS ONLY`, `ORDER BY ALL`, and ordering by what is selected.
pub fn of_query(query: &mut Query) {
    let offset = match &query.limit_clause {
        None => Some(None),
        Some(LimitClause::LimitOffset { limit: None, offset, .. }) => Some(offset.clone()),
        Some(_) => None,
    };
    if let Some(offset) = offset
        && let Some(fetch) = query.fetch.take_if(|fetch| !fetch.with_ties && !fetch.percent)
    {
        let limit = fetch.quantity.or(Some(number(1)));
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
    }

    // As in DuckDB and PostgreSQL, a place or a name is still one in parentheses.
    if let Some(OrderByKind::Expressions(order)) = query.order_by.as_mut().map(|by| &mut by.kind) {
        for by in order {
            if let bare @ (Expr::Value(_) | Expr::Identifier(_)) = unnested(&by.expr) {
                by.expr = bare.clone();
            }
        }
    }
    order_union(query);
    let (Some(OrderByKind::Expressions(order)), SetExpr::Select(select)) =
        (query.order_by.as_mut().map(|by| &mut by.kind), &*query.body)
    else {
        return;
    };
    let Some(columns) = select.projection.iter().map(one_column).collect::<Option<Vec<_>>>() else { return };
    if let [all @ OrderByExpr { expr: Expr::Identifier(word), .. }] = &order[..]
        && word.quote_style.is_none()
        && word.value.eq_ignore_ascii_case("all")
    {
        *order = (1..=columns.len()).map(|at| OrderByExpr { expr: number(at), ..all.clone() }).collect();
    }
    // In `SELECT SUM(a) AS a .. ORDER BY SUM(a)`, DataFusion would take the last `a` for the sum.
    for by in order.iter_mut().filter(|by| !matches!(by.expr, Expr::Identifier(_) | Expr::Value(_))) {
        if let Some(at) = columns.iter().position(|&column| *column == by.expr) {
            by.expr = number(at + 1);
        }
    }
}

/// As in DuckDB, a column of a UNION may be ordered by the name that it has in any branch.
fn order_union(query: &mut Query) {
    let (Some(OrderByKind::Expressions(order)), SetExpr::SetOperation { .. }) =
        (query.order_by.as_mut().map(|by| &mut by.kind), &*query.body)
    else {
        return;
    };
    let (mut rest, mut branches) = (vec![&*query.body], Vec::new());
    while let Some(body) = rest.pop() {
        match body {
            SetExpr::SetOperation { left, right, set_quantifier, .. }
                if !set_quantifier.to_string().contains("NAME") =>
            {
                rest.extend([&**right, left])
            }
            SetExpr::Query(inner) => rest.push(&inner.body),
            SetExpr::Select(it) if it.projection.iter().all(|item| one_column(item).is_some()) => {
                branches.push(&it.projection)
            }
            _ => break,
        }
    }
    let meant = |name: &Ident| {
        if name.quote_style.is_some() { name.value.clone() } else { name.value.to_lowercase() }
    };
    let name_of = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias: name, .. } | SelectItem::UnnamedExpr(Expr::Identifier(name)) => {
            Some(meant(name))
        }
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => parts.last().map(meant),
        _ => None,
    };
    for by in order {
        let Expr::Identifier(name) = &by.expr else { continue };
        let name = Some(meant(name));
        if let Some(at) =
            branches.iter().find_map(|items| items.iter().position(|item| name_of(item) == name))
        {
            by.expr = number(at + 1);
        }
    }
}

/// DataFusion drops a subquery's sort, even under an OFFSET, unless there is a LIMIT too.
pub fn limit_offset(subquery: &mut Query) {
    if let Some(LimitClause::LimitOffset { limit, offset: Some(_), .. }) = &mut subquery.limit_clause {
        limit.take_if(|limit| matches!(limit, Expr::Value(it) if it.value == Value::Null));
        limit.get_or_insert(number(ALL_ROWS));
    }
}

pub fn one_column(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// `SEMI JOIN`, `ANTI JOIN`, `GROUP BY ()`, and `(a, b) IN (SELECT ..)`.
pub fn of_select(select: &mut Select) {
    for join in select.from.iter_mut().flat_map(|table| &mut table.joins) {
        match &join.join_operator {
            JoinOperator::Semi(on) => join.join_operator = JoinOperator::LeftSemi(on.clone()),
            JoinOperator::Anti(on) => join.join_operator = JoinOperator::LeftAnti(on.clone()),
            _ => {}
        }
    }
    open_key_lists(select);
    // Only where NULL counts as false is IN the same as EXISTS.
    let mut required: Vec<&mut Expr> = select.selection.iter_mut().collect();
    while let Some(condition) = required.pop() {
        match condition {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => required.extend([&mut **left, right]),
            Expr::Nested(inner) => required.push(inner),
            other => {
                if let Some(exists) = as_exists(other) {
                    *other = exists;
                }
            }
        }
    }
}

/// `GROUP BY (a, b)` is `GROUP BY a, b`. And `GROUP BY ()` makes one group, even if nothing is aggregated.
fn open_key_lists(select: &mut Select) {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return };
    if keys.is_empty() {
        return;
    }
    let open = |key| match key {
        Expr::Tuple(fields) => fields,
        Expr::GroupingSets(sets) if sets == [[]] => Vec::new(),
        key => vec![key],
    };
    *keys = keys.drain(..).flat_map(open).collect();
    if keys.is_empty() {
        select.having = match &select.having {
            Some(having) => fill("COUNT(*) >= 0 AND ($1)", &[having]),
            None => fill("COUNT(*) >= 0", &[]),
        };
    }
}

fn as_exists(condition: &Expr) -> Option<Expr> {
    let Expr::InSubquery { expr, subquery: rows, negated: false } = condition else { return None };
    let Expr::Tuple(fields) = &**expr else { return None };
    if fields.len() > MOST_KEYS {
        return None;
    }
    let names: Vec<_> = (1..=fields.len()).map(|at| format!("\"#{at}\"")).collect();
    let equalities: Vec<_> =
        (1..).zip(&names).map(|(at, name)| format!("{name} = labelled(${at}, '{SOUGHT}')")).collect();
    let (names, equalities) = (names.join(", "), equalities.join(" AND "));
    let template = format!("EXISTS (SELECT 1 FROM (SELECT 1) AS among ({names}) WHERE {equalities})");
    let mut exists = fill(&template, &fields.iter().collect::<Vec<_>>())?;
    let Expr::Exists { subquery, .. } = &mut exists else { return None };
    let SetExpr::Select(select) = &mut *subquery.body else { return None };
    let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else { return None };
    subquery.clone_from(rows);
    Some(exists)
}

/// `= ANY`, `<> ALL`, and the equality of tuples, which then make joins as `IN` and `AND` do. And the order of tuples.
pub fn of_comparison(expr: &Expr) -> Option<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::AnyOp { left, compare_op: Eq, right, .. } => among(left, right, false),
        Expr::AllOp { left, compare_op: NotEq, right } => among(left, right, true),
        Expr::BinaryOp { left, op: Eq, right } => {
            let (Expr::Tuple(left), Expr::Tuple(right)) = (&**left, &**right) else { return None };
            if left.len() != right.len() || left.len() > MOST_KEYS {
                return None;
            }
            // As in DuckDB, a NULL in a tuple equals another.
            let apart = |field: &Expr| Box::new(Expr::Nested(field.clone().into()));
            let same = |(a, b): (&Expr, &Expr)| Expr::IsNotDistinctFrom(apart(a), apart(b));
            let equalities = left.iter().zip(right).map(same);
            equalities
                .reduce(|a, b| Expr::BinaryOp { left: a.into(), op: And, right: b.into() })
                .map(|all| Expr::Nested(all.into()))
        }
        Expr::BinaryOp { left, op: op @ (Lt | LtEq), right } => precedes(left, right, *op == LtEq),
        Expr::BinaryOp { left, op: op @ (Gt | GtEq), right } => precedes(right, left, *op == GtEq),
        _ => None,
    }
}

/// As in DuckDB, a NULL in a tuple comes last. Each field is repeated, so only names and constants are taken.
fn precedes(first: &Expr, second: &Expr, if_equal: bool) -> Option<Expr> {
    let (Expr::Tuple(first), Expr::Tuple(second)) = (first, second) else { return None };
    let fields: Vec<_> = first.iter().interleave(second).collect();
    let is_plain = |field: &&Expr| {
        is_constant(field) || matches!(field, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
    };
    if first.len() != second.len() || first.len() > MOST_KEYS || !fields.iter().all(is_plain) {
        return None;
    }
    let branch =
        |(a, b)| format!("WHEN (${a} IS DISTINCT FROM ${b}) THEN COALESCE(${a} < ${b}, ${b} IS NULL)");
    fill(&format!("CASE {} ELSE {if_equal} END", (1..=fields.len()).tuples().map(branch).join(" ")), &fields)
}

/// The parser takes all that follows `IS DISTINCT FROM` for its operand, and so reads `NOT a IS DISTINCT FROM b AND
/// c` as `NOT (a IS DISTINCT FROM (b AND c))`. Called from the leaves up, this lifts each AND, OR and IS to its place.
/// Parentheses are nodes of the tree, so what the query itself groups is left alone.
pub fn regroup(expr: &mut Expr) {
    use BinaryOperator::{And, Or};
    let is_distinction = matches!(expr, Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..));
    let binds_tighter_than_and = !matches!(expr, Expr::BinaryOp { .. });
    let (Expr::IsDistinctFrom(_, last)
    | Expr::IsNotDistinctFrom(_, last)
    | Expr::UnaryOp { op: UnaryOperator::Not, expr: last }
    | Expr::BinaryOp { op: And, right: last, .. }) = expr
    else {
        return;
    };
    if is_distinction && tested(last).is_some() {
        let mut test = (**last).clone();
        if let Some(operand) = tested(&mut test) {
            *last = operand.clone();
            regroup(expr);
            **operand = expr.clone();
        }
        *expr = test;
    } else if let Expr::BinaryOp { left, op, right } = &**last
        && (*op == Or || *op == And && binds_tighter_than_and)
    {
        let (op, right) = (op.clone(), right.clone());
        *last = left.clone();
        regroup(expr);
        *expr = Expr::BinaryOp { left: expr.clone().into(), op, right };
    }
}

/// What stands before the IS of a test, or the test that a comparison begins with.
fn tested(test: &mut Expr) -> Option<&mut Box<Expr>> {
    use Expr::{
        IsDistinctFrom, IsFalse, IsNotDistinctFrom, IsNotFalse, IsNotNull, IsNotTrue, IsNotUnknown, IsNull,
        IsTrue, IsUnknown,
    };
    match test {
        IsNull(it) | IsNotNull(it) | IsTrue(it) | IsNotTrue(it) | IsFalse(it) | IsNotFalse(it)
        | IsUnknown(it) | IsNotUnknown(it) => Some(it),
        IsDistinctFrom(it, _) | IsNotDistinctFrom(it, _) => Some(it),
        Expr::BinaryOp { op: BinaryOperator::And | BinaryOperator::Or, .. } => None,
        Expr::BinaryOp { left, .. } => tested(left).is_some().then_some(left),
        _ => None,
    }
}

/// In `LAG(NULLIF(x, 0) IGNORE NULLS)`, the parser gives the clause to the inner call.
pub fn lift_null_treatment(expr: &mut Expr) {
    if let Expr::Function(Function {
        args: FunctionArguments::List(list), null_treatment: outer @ None, ..
    }) = expr
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Function(last)))) = list.args.last_mut()
        && last.over.is_none()
    {
        *outer = last.null_treatment.take();
    }
}

/// The parser reads `-a ^ b` as `-(a ^ b)`. In PostgreSQL and DuckDB it is `(-a) ^ b`, and `c ^ -a ^ b` is `(c ^ -a) ^ b`.
pub fn negate_base(expr: &mut Expr) {
    if let Expr::BinaryOp { left: first, op: BinaryOperator::PGExp, right: rest } = expr
        && let Expr::BinaryOp { left, op: BinaryOperator::PGExp, right } = &**rest
    {
        let mut base = Expr::BinaryOp { left: first.clone(), op: BinaryOperator::PGExp, right: left.clone() };
        negate_base(&mut base);
        *expr = Expr::BinaryOp { left: base.into(), op: BinaryOperator::PGExp, right: right.clone() };
    }
    if let Expr::UnaryOp { op: sign @ (UnaryOperator::Minus | UnaryOperator::Plus), expr: power } = expr
        && let Expr::BinaryOp { left, op: BinaryOperator::PGExp, right } = &**power
    {
        let mut base = Expr::UnaryOp { op: *sign, expr: left.clone() };
        negate_base(&mut base);
        *expr = Expr::BinaryOp { left: base.into(), op: BinaryOperator::PGExp, right: right.clone() };
    }
}

/// DataFusion's LIKE always has the backslash as its escape. So under `ESCAPE ''` each backslash is escaped, and a constant
/// with another escape is respelled.
pub fn spell_out_no_escape(expr: &mut Expr) {
    if let Expr::Like { pattern, escape_char: Some(escape), .. }
    | Expr::ILike { pattern, escape_char: Some(escape), .. } = expr
        && let Value::SingleQuotedString(theirs) = &escape.value
        && let Some(escaped) = match theirs.parse::<char>() {
            _ if theirs.is_empty() => fill(r"replace($1, '\', '\\')", &[pattern]),
            Ok(theirs) => crate::shorthand::text_of(pattern)
                .and_then(|it| with_backslashes(&it, theirs))
                .map(|it| Expr::value(Value::SingleQuotedString(it))),
            Err(_) => None,
        }
    {
        (**pattern, escape.value) = (escaped, Value::SingleQuotedString(r"\".into()));
    }
}

/// The same pattern with a backslash as its escape. `None` if it ends in its own.
fn with_backslashes(pattern: &str, escape: char) -> Option<String> {
    let (mut ours, mut letters) = (String::new(), pattern.chars());
    while let Some(next) = letters.next() {
        match next {
            _ if next == escape => ours.extend(['\\', letters.next()?]),
            '\\' => ours += r"\\",
            _ => ours.push(next),
        }
    }
    Some(ours)
}

fn among(value: &Expr, values: &Expr, negated: bool) -> Option<Expr> {
    let mut expr = Box::new(value.clone());
    match values {
        Expr::Subquery(subquery) => Some(Expr::InSubquery { expr, subquery: subquery.clone(), negated }),
        Expr::Array(array) if !array.elem.is_empty() => {
            label(&mut expr, SOUGHT.into());
            Some(Expr::InList { expr, list: array.elem.clone(), negated })
        }
        _ => None,
    }
}

fn number(value: usize) -> Expr {
    Expr::value(Value::Number(value.to_string(), false).with_empty_span())
}

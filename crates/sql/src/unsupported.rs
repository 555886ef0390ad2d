//! What DataFusion would accept, and answer wrongly.

use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, DuplicateTreatment, ExactNumberInfo, Expr, Function, FunctionArg,
    FunctionArgExpr, FunctionArgumentClause, FunctionArguments, GroupByExpr, Ident, JoinConstraint,
    JoinOperator, NamedWindowExpr, Query, Select, SelectItem, SetExpr, SetOperator, SetQuantifier, Statement,
    TableFactor, TableWithJoins, Visit, WindowSpec, WindowType,
};

use super::limits::flow;
use super::shorthand::{arguments, label, text_of};
use super::times::unnested;
use super::using::{Merged, joined_by, merged_by, tables_of};
use crate::dialect::{ALL_PLACES, BARE_PLACES, lost_places};
use crate::normalize;
use crate::visit::visit_expressions;

/// Of one query, but not of those inside it.
pub fn in_query(query: &Query) -> Result<()> {
    let mut bodies = vec![&*query.body];
    while let Some(body) = bodies.pop() {
        match body {
            // It keeps or drops all the copies of a row, where SQL counts them.
            SetExpr::SetOperation { op, set_quantifier: SetQuantifier::All, .. }
                if *op != SetOperator::Union =>
            {
                return Err(Error::user(Code::Unsupported, format!("{op} ALL is not supported")));
            }
            SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, right]),
            SetExpr::Select(select)
                if select.from.iter().any(|from| merges_columns(from, &[], select, query)) =>
            {
                let advice = "join with ON, and name the column as COALESCE(a.key, b.key)";
                let message = format!("this join cannot merge the columns that it joins by; {advice}");
                return Err(Error::user(Code::Unsupported, message));
            }
            SetExpr::Select(select) => {
                select.from.iter().try_for_each(in_joins)?;
                for window in &select.named_window {
                    if let NamedWindowExpr::WindowSpec(window) = &window.1 {
                        in_window(window)?;
                    }
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// It would list all pairs. That is also how it reads `a POSITIONAL JOIN b`, with an alias for `a`.
fn in_joins(from: &TableWithJoins) -> Result<()> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &from.joins {
        if let Join(by) | Inner(by) | Left(by) | LeftOuter(by) | Right(by) | RightOuter(by) | FullOuter(by) =
            &join.join_operator
            && *by == JoinConstraint::None
        {
            return Err(Error::user(
                Code::Unsupported,
                "a JOIN needs ON or USING; for all pairs, write CROSS JOIN",
            ));
        }
    }
    Ok(())
}

/// It would ignore the clauses of the window that this one builds on.
fn in_window(window: &WindowSpec) -> Result<()> {
    let Some(name) = &window.window_name else { return Ok(()) };
    let message = format!("a window cannot build on another; write OVER {name}, or repeat its clauses");
    Err(Error::user(Code::Unsupported, message))
}

/// Of one expression, but not of those inside it.
pub fn in_expr(expr: &Expr) -> Result<()> {
    use BinaryOperator::{Gt, GtEq, Lt, LtEq};
    // It would take a NULL for less than any value.
    if let Expr::BinaryOp { left: value, op: Lt | LtEq | Gt | GtEq, .. } | Expr::Between { expr: value, .. } =
        expr
        && matches!(**value, Expr::Tuple(_) | Expr::Struct { .. })
    {
        return Err(Error::user(
            Code::Unsupported,
            "only tuples of columns and constants have an order, and no BETWEEN",
        ));
    }
    let Expr::Function(call) = expr else { return Ok(()) };
    // It would count the distinct values of a constant.
    if let FunctionArguments::List(list) = &call.args
        && list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        && arguments(call).is_none()
    {
        let message = "DISTINCT takes no *; count the rows of a SELECT DISTINCT instead";
        return Err(Error::user(Code::Unsupported, message));
    }
    // It would keep the state of one kind of aggregate in the columns of another.
    if call.name.to_string().eq_ignore_ascii_case("bit_xor")
        && matches!(&call.args, FunctionArguments::List(list) if list.duplicate_treatment == Some(DuplicateTreatment::Distinct))
    {
        return Err(Error::user(
            Code::Unsupported,
            "BIT_XOR takes no DISTINCT; select the distinct values in a subquery",
        ));
    }
    // It would ignore the order.
    if let FunctionArguments::List(list) = &call.args
        && list.clauses.iter().any(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)))
    {
        let name = call.name.to_string().to_lowercase().replace('"', "");
        if name == "any_value" {
            let message = "ANY_VALUE takes no ORDER BY; filter on ROW_NUMBER() instead";
            return Err(Error::user(Code::Unsupported, message));
        }
        // It would take the order for the value.
        if ["quantile", "percentile", "median"].iter().any(|family| name.starts_with(family)) {
            let message =
                "a percentile takes its order as in PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY price)";
            return Err(Error::user(Code::Unsupported, message));
        }
    }
    match &call.over {
        Some(WindowType::WindowSpec(window)) => in_window(window),
        _ => Ok(()),
    }
}

/// A DECIMAL with no precision has three places, as in DuckDB. In PostgreSQL it has any number, and its drivers count on
/// that when they cast a parameter. Of one expression, before those inside it are spelled out.
pub fn in_bare_decimal(expr: &Expr) -> Result<()> {
    cast_to_bare(expr).and_then(parameter_text).map_or(Ok(()), |text| require_bare_places(&text))
}

/// Some drivers write a parameter as a plain number. A statement that changes a table must not round that either.
pub fn require_unrounded_constants(statement: &Statement) -> Result<()> {
    let outcome = visit_expressions(statement, |expr| match cast_to_bare(expr).map(unnested) {
        Some(number @ (Expr::Value(_) | Expr::UnaryOp { .. }))
            if number.to_string().parse::<f64>().is_ok() =>
        {
            flow(require_bare_places(&number.to_string()))
        }
        _ => ControlFlow::Continue(()),
    });
    outcome.break_value().map_or(Ok(()), Err)
}

/// A parameter is bound as a text in parentheses, with a cast if it has a type.
fn parameter_text(value: &Expr) -> Option<String> {
    match (value, unnested(value)) {
        (Expr::Nested(_), Expr::Cast { expr: text, .. }) => text_of(text),
        _ => text_of(value),
    }
}

fn require_bare_places(text: &str) -> Result<()> {
    let places = text.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches('0').len());
    if places > BARE_PLACES || text.to_uppercase().contains("E-") { Err(lost_places()) } else { Ok(()) }
}

/// Labels the other ways in which they count on it, to be judged by the types of what is cast. The label is around the whole
/// computation, so that its operands still match the keys of a GROUP BY.
pub fn label_bare_decimals(expr: &mut Expr) {
    let are_bare = |operands: &[&Expr]| operands.iter().all(|it| cast_to_bare(it).is_some());
    match expr {
        Expr::BinaryOp { left, op: BinaryOperator::Modulo, right } if are_bare(&[left, right]) => {
            label(expr, ALL_PLACES.into())
        }
        // As SQLAlchemy spells every division by what it does not know to have places.
        Expr::BinaryOp { op: BinaryOperator::Divide, right, .. }
            if matches!(
                **right,
                Expr::Cast { kind: CastKind::Cast, data_type: DataType::Numeric(ExactNumberInfo::None), .. }
            ) =>
        {
            label(expr, ALL_PLACES.into())
        }
        // As Ibis spells every rounding for PostgreSQL. It would round twice, so that 0.1246 became 0.13.
        Expr::Cast { kind: CastKind::Cast, expr: rounded, .. }
            if rounded_bare(rounded).is_some()
                && matches!(
                    operands_of("round", rounded),
                    Some([Expr::Cast { kind: CastKind::Cast, .. }, _])
                ) =>
        {
            label(rounded, ALL_PLACES.into())
        }
        Expr::Function(_)
            if operands_of("log", expr).is_some_and(|it| are_bare(&it))
                || rounded_bare(expr).is_some_and(|kept| kept > BARE_PLACES as i64) =>
        {
            label(expr, ALL_PLACES.into())
        }
        _ => {}
    }
}

/// Of a ROUND of a cast to a DECIMAL with no precision: the places that are kept.
fn rounded_bare(expr: &Expr) -> Option<i64> {
    let [value, kept] = operands_of("round", expr)?;
    cast_to_bare(value)?;
    unnested(kept).to_string().parse().ok()
}

fn operands_of<'a>(function: &str, expr: &'a Expr) -> Option<[&'a Expr; 2]> {
    let Expr::Function(call) = expr else { return None };
    call.name.to_string().eq_ignore_ascii_case(function).then(|| arguments(call)?.try_into().ok())?
}

/// What it casts to a DECIMAL with no precision.
fn cast_to_bare(expr: &Expr) -> Option<&Expr> {
    match unnested(expr) {
        Expr::Cast {
            expr: value,
            data_type: DataType::Decimal(ExactNumberInfo::None) | DataType::Numeric(ExactNumberInfo::None),
            ..
        } => Some(value),
        _ => None,
    }
}

pub fn in_select(select: &Select) -> Result<()> {
    use JoinOperator::{CrossJoin, Inner, Join};
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &select.group_by;
    let ignored = [
        (!modifiers.is_empty(), "a clause after the keys of a GROUP BY"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (select.prewhere.is_some(), "PREWHERE"),
    ];
    if let Some((_, clause)) = ignored.iter().find(|(is_there, _)| *is_there) {
        return Err(Error::user(Code::Unsupported, format!("{clause} is not supported")));
    }
    // It would count the rows that have no partner too.
    let is_of_table =
        |arg: &FunctionArg| matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)));
    let counts_table = |expr: &Expr| match expr {
        Expr::Function(Function { args: FunctionArguments::List(list), .. })
            if list.args.iter().any(is_of_table) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    let mut joins = select.from.iter().flat_map(|from| &from.joins);
    if joins.any(|join| !matches!(join.join_operator, Join(_) | Inner(_) | CrossJoin(_)))
        && visit_expressions(select, counts_table).is_break()
    {
        return Err(Error::user(
            Code::Unsupported,
            "over an outer join, count the key, as in COUNT(b.id), and not b.*",
        ));
    }
    // It would not fold the name, and so replace nothing.
    for item in &select.projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            && let Some(replaced) = &options.opt_replace
            && replaced.items.iter().any(|it| {
                it.column_name.quote_style.is_none() && it.column_name.value.contains(char::is_uppercase)
            })
        {
            return Err(Error::user(
                Code::Unsupported,
                "write the names in REPLACE in lower case, or in double quotes",
            ));
        }
    }
    Ok(())
}

pub fn in_table(table: &TableFactor) -> Result<()> {
    match table {
        // It would give both sides' columns, and the left one under the merged name.
        TableFactor::NestedJoin { table_with_joins, alias: Some(_) }
            if !merged_by(std::slice::from_ref(table_with_joins)).is_empty() =>
        {
            Err(Error::user(
                Code::Unsupported,
                "a USING or NATURAL join cannot be given a name; select from it",
            ))
        }
        TableFactor::NestedJoin { table_with_joins, .. } => in_joins(table_with_joins),
        // It would ignore them.
        TableFactor::Table { with_ordinality, version, partitions, .. }
            if *with_ordinality || version.is_some() || !partitions.is_empty() =>
        {
            Err(Error::user(Code::Unsupported, "a table takes no WITH ORDINALITY, version or PARTITION"))
        }
        // It would read the whole table.
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            Err(Error::user(
                Code::Unsupported,
                "TABLESAMPLE is not supported; ask about all rows, and stop early",
            ))
        }
        _ => Ok(()),
    }
}

/// The bare name of a USING column is taken for the left side's, even where only the right side has a row. And `*`
/// takes that of the table whose name sorts first. `around` has what the joins that enclose this one are joined by.
fn merges_columns(from: &TableWithJoins, around: &[Merged], select: &Select, query: &Query) -> bool {
    let is_named = |column: &Ident| {
        // A subquery in the FROM has its own columns.
        let subqueries = tables_of(&select.from).into_iter().map(|(table, _)| table);
        let subqueries = subqueries.filter(|it| matches!(it, TableFactor::Derived { lateral: false, .. }));
        uses_of(column, select) + uses_of(column, &query.order_by)
            > subqueries.map(|it| uses_of(column, it)).sum()
    };
    let names_all = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    // A join outside its parentheses would take the left side's too.
    let is_joined_by =
        |column: &Ident| around.iter().any(|it| it.as_ref().is_none_or(|it| *it == normalize(column)));
    let merges = |operator: &JoinOperator| match operator {
        JoinOperator::FullOuter(by) | JoinOperator::Right(by) | JoinOperator::RightOuter(by) => match by {
            JoinConstraint::Using(columns) => {
                let mut columns = columns.iter().filter_map(|name| name.0.last()?.as_ident());
                names_all || from.joins.len() > 1 || columns.any(|it| is_named(it) || is_joined_by(it))
            }
            other => *other == JoinConstraint::Natural,
        },
        JoinOperator::Left(by)
        | JoinOperator::LeftOuter(by)
        | JoinOperator::Join(by)
        | JoinOperator::Inner(by) => {
            names_all && matches!(by, JoinConstraint::Using(_) | JoinConstraint::Natural)
        }
        _ => false,
    };
    let mut tables = from.joins.iter().map(|join| &join.relation).enumerate().chain([(0, &from.relation)]);
    from.joins.iter().any(|join| merges(&join.join_operator))
        || tables.any(|(first, table)| {
            let TableFactor::NestedJoin { table_with_joins: inner, .. } = table else { return false };
            let around: Vec<_> =
                from.joins[first..].iter().flat_map(joined_by).chain(around.to_vec()).collect();
            merges_columns(inner, &around, select, query)
        })
}

fn uses_of(column: &Ident, tree: &impl Visit) -> usize {
    let mut uses = 0;
    _ = visit_expressions(tree, |expr| {
        uses +=
            usize::from(matches!(expr, Expr::Identifier(it) if it.value.eq_ignore_ascii_case(&column.value)));
        ControlFlow::<()>::Continue(())
    });
    uses
}

//! The column that an inner or left join merges by USING is the left side's. DataFusion must be told so.

use std::collections::HashSet;
use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, plan_err};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, Join, JoinConstraint, JoinOperator, ObjectName, OrderBy, OrderByKind, Select,
    SelectItem, SelectItemQualifiedWildcardKind, TableFactor, TableWithJoins,
};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;

use crate::normalize;
use crate::shorthand::fill;
use crate::visit::{Turn, visit_expressions, visit_own_expressions};

/// `*`.
pub fn open_wildcard(select: &mut Select) {
    if let Some(at) = select
        .projection
        .iter()
        .position(|item| matches!(item, SelectItem::Wildcard(_)) && item.to_string() == "*")
        && let Some(items) = each_table(&select.from)
    {
        select.projection.splice(at..=at, items);
    }
}

/// `*` over tables that are joined with USING, table by table, so that such a column is the left side's.
fn each_table(from: &[TableWithJoins]) -> Option<Vec<SelectItem>> {
    let [TableWithJoins { relation, joins }] = from else { return None };
    let (mut items, mut is_needed) = (vec![all_but(relation, &[])?], false);
    for join in joins {
        let merged = match keeping_left(join)? {
            JoinConstraint::Using(columns) => &columns[..],
            JoinConstraint::Natural => return None,
            _ => &[],
        };
        is_needed |= !merged.is_empty();
        items.push(all_but(&join.relation, merged)?);
    }
    is_needed.then_some(items)
}

fn all_but(table: &TableFactor, merged: &[ObjectName]) -> Option<SelectItem> {
    let name = name_of(table)?;
    let but =
        if merged.is_empty() { String::new() } else { format!("EXCLUDE ({})", merged.iter().join(", ")) };
    Parser::new(&DuckDbDialect {}).try_with_sql(&format!("{name}.* {but}")).ok()?.parse_select_item().ok()
}

/// DataFusion finds the bare name of a USING column ambiguous, and may then take a selected column or an alias for it. It is the
/// first table's, if that is joined by it.
pub fn qualify_merged(select: &mut Select, order: Option<&mut OrderBy>) {
    let [TableWithJoins { relation, joins }] = &mut select.from[..] else { return };
    if !joins.iter().all(|join| keeping_left(join).is_some()) {
        return;
    }
    let (Some(table), Some((first, later))) = (name_of(relation), joins.split_first_mut()) else { return };
    let Some(JoinConstraint::Using(merged)) = keeping_left(first) else { return };
    let merged = merged.iter().filter_map(|name| name.0.last()?.as_ident()).collect_vec();
    let qualify = |expr: &mut Expr, turn| {
        if let (Turn::After, Expr::Identifier(name)) = (turn, &*expr)
            && merged.iter().any(|it| it.value.eq_ignore_ascii_case(&name.value))
        {
            *expr = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
        }
    };
    later.iter_mut().for_each(|join| visit_own_expressions(join, qualify));
    visit_own_expressions(&mut select.projection, qualify);
    visit_own_expressions(&mut select.group_by, qualify);
    for condition in [&mut select.selection, &mut select.having, &mut select.qualify] {
        visit_own_expressions(condition, qualify);
    }
    if let Some(OrderByKind::Expressions(keys)) = order.map(|by| &mut by.kind) {
        // A name by itself is that of a selected column.
        let computed = keys.iter_mut().filter(|by| !matches!(by.expr, Expr::Identifier(_)));
        computed.for_each(|by| visit_own_expressions(by, qualify));
    }
}

/// The same in a WHERE, for the columns of later joins. Only the planner knows which table before such a join has the column.
pub fn mark_merged(select: &mut Select) {
    let [TableWithJoins { relation: _, joins }] = &select.from[..] else { return };
    let is_plain = |join: &Join| {
        keeping_left(join).is_some() && !matches!(join.join_operator, JoinOperator::AsOf { .. })
    };
    if !joins_of(&select.from).into_iter().all(is_plain) {
        return;
    }
    let merged = joins.iter().flat_map(joined_by).flatten().counts();
    visit_own_expressions(&mut select.selection, |expr, turn| {
        if let (Turn::After, Expr::Identifier(name)) = (turn, &*expr)
            && let Some(merges) = merged.get(&normalize(name))
        {
            let right = Expr::value(ast::Value::SingleQuotedString(normalize(name))).into();
            let left = Expr::value(ast::Value::Number((merges + 1).to_string(), false)).into();
            *expr = Expr::BinaryOp { left, op: ast::BinaryOperator::Custom(FIRST_OF.into()), right };
        }
    });
}

/// An operator that no text can spell, between a number of columns and their name.
const FIRST_OF: &str = "first of";

/// Takes the first of the columns that [`mark_merged`] has named, unless there is another that is not merged.
#[derive(Debug)]
pub struct FirstOfMerged;

impl ExprPlanner for FirstOfMerged {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Planned<PlannerResult<RawBinaryExpr>> {
        let name = raw.right.as_literal().and_then(|it| it.try_as_str()?);
        let Some(name) =
            name.filter(|_| matches!(&raw.op, ast::BinaryOperator::Custom(it) if it == FIRST_OF))
        else {
            return Ok(PlannerResult::Original(raw));
        };
        match &schema.columns_with_unqualified_name(name)[..] {
            all @ [first, ..] if raw.left == logical::lit(all.len() as i64) => {
                Ok(PlannerResult::Planned(first.clone().into()))
            }
            _ => plan_err!("several tables here have a column {name}; write it with its table's name"),
        }
    }
}

/// The bare name of a column that a lone FULL or RIGHT JOIN merges is whichever side has a value.
pub fn coalesce_merged(select: &mut Select, order: Option<&mut OrderBy>) {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return };
    let [join] = &joins[..] else { return };
    let Some(JoinConstraint::Using(merged)) = keeping_both(join).filter(|_| keeping_left(join).is_none())
    else {
        return;
    };
    let Some(sides) = name_of(relation).zip(name_of(&join.relation)).map(|(a, b)| [a.clone(), b.clone()])
    else {
        return;
    };
    let mut merged = merged.iter().filter_map(|name| name.0.last()?.as_ident()).map(normalize).collect_vec();
    // A name that another selected column has too is left to be refused.
    merged.retain(|name| {
        !select.projection.iter().any(|item| match item {
            SelectItem::ExprWithAlias { alias: other, .. } => normalize(other) == *name,
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) => {
                parts.last().map(normalize).as_ref() == Some(name)
            }
            SelectItem::UnnamedExpr(_) => false,
            _ => true,
        })
    });
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr @ Expr::Identifier(_)) = item
            && let Expr::Identifier(alias) = expr.clone()
            && merged.contains(&normalize(&alias))
        {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
    let mut coalesce = |expr: &mut Expr, turn| {
        if let (Turn::After, Expr::Identifier(name)) = (turn, &*expr)
            && merged.contains(&normalize(name))
            && let [left, right] =
                sides.clone().map(|side| Expr::CompoundIdentifier(vec![side, name.clone()]))
            && let Some(either) = fill("COALESCE($1, $2)", &[&left, &right])
        {
            *expr = either;
        }
    };
    visit_own_expressions(select, &mut coalesce);
    order.into_iter().for_each(|order| visit_own_expressions(order, &mut coalesce));
}

/// Refuses the bare names of other merged columns, where DataFusion would take an alias for one, or the selected column of a
/// table that may have no row.
pub fn require_plain_merged(select: &Select, order: Option<&OrderBy>) -> Result<()> {
    let merged = merged_by(&select.from);
    if merged.is_empty() {
        return Ok(());
    }
    let is_merged = |name: &String| merged.iter().any(|it| it.as_ref() == Some(name));
    let is_natural = merged.contains(&None);
    // The aliases that a HAVING means have been written out.
    let having = bare_names(&select.having);
    let conditions = [having.clone(), bare_names(&select.qualify)].concat();
    let mut named = [conditions.clone(), bare_names(&select.group_by)].concat();
    if let Some(OrderByKind::Expressions(keys)) = order.map(|by| &by.kind) {
        named.extend(keys.iter().filter(|by| !matches!(by.expr, Expr::Identifier(_))).flat_map(bare_names));
    }
    named.retain(|name| is_natural || is_merged(name));
    let is_left = |by: &JoinOperator| matches!(by, JoinOperator::Left(_) | JoinOperator::LeftOuter(_));
    let optional = tables_of(&select.from).into_iter().filter(|(_, by)| by.is_some_and(is_left));
    let optional = optional.filter_map(|(table, _)| name_of(table).map(normalize)).collect_vec();
    let in_doubt = select.projection.iter().find_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some(normalize(alias)).filter(|name| {
            let is_itself = matches!(expr, Expr::Identifier(it) if normalize(it) == *name);
            conditions.contains(name)
                && !is_itself
                && (is_merged(name)
                    || is_natural && (having.contains(name) || bare_names(expr).contains(name)))
        }),
        SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)) if let [.., table, name] = &parts[..] => {
            Some(normalize(name)).filter(|name| optional.contains(&normalize(table)) && named.contains(name))
        }
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options)
            if options.opt_exclude.is_none()
                && optional.contains(&normalize(table.0.last()?.as_ident()?)) =>
        {
            named.first().cloned()
        }
        _ => None,
    });
    let Some(name) = in_doubt else { return Ok(()) };
    let message =
        format!("{name} may be a column that is joined by, or one that is selected; name its table");
    Err(Error::user(Code::Unsupported, message))
}

fn bare_names(part: &impl ast::Visit) -> Vec<String> {
    let mut names = Vec::new();
    _ = visit_expressions(part, |expr| {
        if let Expr::Identifier(name) = expr {
            names.push(normalize(name));
        }
        ControlFlow::<()>::Continue(())
    });
    names
}

/// DataFusion's `*` leaves out what any join below has merged, even in a subquery, if that has tables of the same names.
/// Those in an item of a FROM are [hidden](hide_merges) from it. `merging` has the tables of all the others so far.
pub fn keep_all_columns(select: &mut Select, merging: &mut HashSet<String>, is_in_expr: bool) -> Result<()> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let mut tables = tables_of(&select.from);
    tables.retain(|(_, by)| !matches!(by, Some(JoinOperator::LeftSemi(_) | JoinOperator::LeftAnti(_))));
    let names = tables.iter().filter_map(|(table, _)| name_of(table).map(normalize));
    let namesakes = names.filter(|name| merging.contains(name)).count();
    if is_in_expr && joins_by_names(&select.from) {
        merging.extend(tables_of(&select.from).iter().filter_map(|(table, _)| name_of(table).map(normalize)));
    }
    if namesakes < 2 || !merged_by(&select.from).is_empty() {
        return Ok(());
    }
    let all_of = |(table, by): &(&TableFactor, Option<&JoinOperator>)| match by {
        None
        | Some(
            Join(_) | Inner(_) | Left(_) | LeftOuter(_) | Right(_) | RightOuter(_) | FullOuter(_)
            | CrossJoin(_),
        ) => all_but(table, &[]),
        _ => None,
    };
    let opened = |item: SelectItem| match item {
        SelectItem::Wildcard(_) if item.to_string() == "*" => tables.iter().map(all_of).collect(),
        SelectItem::Wildcard(_) => None,
        other => Some(vec![other]),
    };
    let items: Option<Vec<Vec<_>>> = select.projection.drain(..).map(opened).collect();
    let message =
        "the tables of this * have the names of others that are joined with USING; name the columns";
    select.projection = items.ok_or_else(|| Error::user(Code::Unsupported, message))?.concat();
    Ok(())
}

/// A table or a subquery that has been planned, with an ON for each USING. What it merges is nothing to the query around it.
pub fn hide_merges(item: LogicalPlan) -> Planned<LogicalPlan> {
    super::bulk::check(&item)?;
    item.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Join(mut join) if join.join_constraint == logical::JoinConstraint::Using => {
            join.join_constraint = logical::JoinConstraint::On;
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// In their order, each with the join whose right side it is in.
pub fn tables_of(from: &[TableWithJoins]) -> Vec<(&TableFactor, Option<&JoinOperator>)> {
    let mut tables = Vec::new();
    for TableWithJoins { relation, joins } in from {
        let joined = joins.iter().map(|join| (&join.relation, Some(&join.join_operator)));
        for (table, by) in [(relation, None)].into_iter().chain(joined) {
            match table {
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    let inner = tables_of(std::slice::from_ref(table_with_joins));
                    tables.extend(inner.into_iter().map(|(table, own)| (table, own.or(by))));
                }
                _ => tables.push((table, by)),
            }
        }
    }
    tables
}

pub fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(&alias.name)
        }
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// The name of a column that a join merges. Those of a NATURAL JOIN are not known.
pub type Merged = Option<String>;

pub fn merged_by(from: &[TableWithJoins]) -> Vec<Merged> {
    joins_of(from).into_iter().filter_map(keeping_both).flat_map(names_in).collect()
}

/// Those of a semi or an anti join count too, though it merges nothing.
pub fn joined_by(join: &Join) -> Vec<Merged> {
    use JoinOperator::{Anti, LeftAnti, LeftSemi, RightAnti, RightSemi, Semi};
    match &join.join_operator {
        Semi(by) | LeftSemi(by) | RightSemi(by) | Anti(by) | LeftAnti(by) | RightAnti(by) => names_in(by),
        _ => keeping_both(join).map(names_in).unwrap_or_default(),
    }
}

pub fn joins_by_names(from: &[TableWithJoins]) -> bool {
    joins_of(from).into_iter().any(|join| !joined_by(join).is_empty())
}

/// With those in parentheses.
fn joins_of(from: &[TableWithJoins]) -> Vec<&Join> {
    let mut all = Vec::new();
    for TableWithJoins { relation, joins } in from {
        for table in joins.iter().map(|join| &join.relation).chain([relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                all.extend(joins_of(std::slice::from_ref(table_with_joins)));
            }
        }
        all.extend(joins);
    }
    all
}

fn names_in(by: &JoinConstraint) -> Vec<Merged> {
    match by {
        JoinConstraint::Using(columns) => {
            columns.iter().map(|name| Some(normalize(name.0.last()?.as_ident()?))).collect()
        }
        JoinConstraint::Natural => vec![None],
        _ => Vec::new(),
    }
}

fn keeping_both(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{FullOuter, Right, RightOuter};
    match &join.join_operator {
        FullOuter(by) | Right(by) | RightOuter(by) => Some(by),
        _ => keeping_left(join),
    }
}

fn keeping_left(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{AsOf, Inner, Join, Left, LeftOuter};
    match &join.join_operator {
        Left(by) | LeftOuter(by) | Join(by) | Inner(by) | AsOf { constraint: by, .. } => Some(by),
        _ => None,
    }
}

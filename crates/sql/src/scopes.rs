//! Names that DataFusion would take for something else than was meant.
//!
//! It lets the tables of a subquery with no name be seen from outside, and takes a column of no table for any alias that is
//! spelled alike. It looks in the outer query for a name that is ambiguous in the inner one, and gives the windows of an
//! outer query to the inner one.

use std::collections::HashSet;
use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, TableReference, plan_err};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::utils::find_out_reference_exprs;
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, GroupByExpr, Ident, NamedWindowExpr, OrderBy, Query, Select, SelectItem, Statement,
    TableAlias, TableFactor, TableWithJoins, Value, Visit, Visitor, WindowType,
};
use itertools::Itertools;

use super::clauses::one_column;
use super::grouping::at_position;
use super::library::LIBRARY;
use super::times::unnested;
use super::using::merged_by;
use crate::normalize;
use crate::visit::{Turn, visit_expressions_mut, visit_own_expressions};

/// What the names of [`name_subqueries`] begin with.
const UNNAMED: &str = "unnamed_subquery_";
/// An operator that no text can spell. DataFusion shows a planner of operators what columns there are.
const AS_COLUMN: &str = "as a column";

/// `height` is how many levels of queries the SELECT holds. So the same text gets the same names, and none hides an outer one.
pub fn name_subqueries(select: &mut Select, height: usize) {
    let (mut rest, mut count): (Vec<&mut TableWithJoins>, _) = (select.from.iter_mut().collect(), 0);
    while let Some(TableWithJoins { relation, joins }) = rest.pop() {
        for table in [relation].into_iter().chain(joins.iter_mut().map(|join| &mut join.relation)) {
            match table {
                TableFactor::Derived { alias: alias @ None, .. } => {
                    count += 1;
                    let name = Ident::new(format!("{UNNAMED}{height}_{count}"));
                    *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
                }
                TableFactor::NestedJoin { table_with_joins, .. } => rest.push(table_with_joins),
                _ => {}
            }
        }
    }
}

pub fn was_unnamed(table: &TableReference) -> bool {
    table.table().starts_with(UNNAMED)
}

/// Of a SELECT whose subqueries have had theirs written out.
pub fn write_out_windows(select: &mut Select) {
    let Select { projection, named_window: windows, .. } = select;
    if windows.is_empty() {
        return;
    }
    _ = visit_expressions_mut(projection, |expr| {
        if let Expr::Function(call) = expr
            && let Some(WindowType::NamedWindow(name)) = &call.over
            && let Some(window) = windows.iter().find(|it| normalize(&it.0) == normalize(name))
            && let NamedWindowExpr::WindowSpec(spec) = &window.1
        {
            call.over = Some(WindowType::WindowSpec(spec.clone()));
        }
        ControlFlow::<()>::Continue(())
    });
}

/// As in DuckDB, a name in a HAVING is an alias before it is a column, unless it is a key or is aggregated.
pub fn write_out_aliases(select: &mut Select) -> Result<()> {
    let Some(having) = &mut select.having else { return Ok(()) };
    let Some(keys) = keys_of(&select.group_by, &select.projection) else { return Ok(()) };
    let aliased = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((normalize(alias), expr)),
        _ => None,
    });
    let aliases = aliased.filter(|(name, _)| !keys.iter().any(|key| is_column(key, name))).collect_vec();
    // One place for each expression that the visit is in.
    let (mut places, mut ambiguous) = (Vec::new(), None);
    visit_own_expressions(having, |expr, turn| {
        if turn == Turn::Before {
            places.push(match places.last().copied().unwrap_or(Place::Alias) {
                _ if is_aggregate(expr) => Place::Column,
                Place::Alias if keys.contains(&&*expr) => Place::Ambiguous,
                outer => outer,
            });
        } else if let (Some(place), Expr::Identifier(name)) = (places.pop(), &*expr) {
            match (place, aliases.iter().find(|it| it.0 == normalize(name))) {
                (Place::Alias, Some((_, meant))) => *expr = Expr::Nested(Box::new((*meant).clone())),
                (Place::Ambiguous, Some(_)) => _ = ambiguous.get_or_insert(name.clone()),
                _ => {}
            }
        }
    });
    let Some(name) = ambiguous else { return Ok(()) };
    let advice = "write the alias by itself, or choose another";
    Err(Error::user(
        Code::Unsupported,
        format!("in this HAVING, {name} is both a column and an alias; {advice}"),
    ))
}

/// With what each place or alias among them may stand for.
fn keys_of<'a>(group_by: &'a GroupByExpr, selected: &'a [SelectItem]) -> Option<Vec<&'a Expr>> {
    let columns: Vec<_> = selected.iter().map(one_column).collect::<Option<_>>()?;
    let GroupByExpr::Expressions(items, _) = group_by else {
        return Some(columns.into_iter().filter(|it| !has_own(it, is_aggregate)).map(unnested).collect());
    };
    let written = items.iter().flat_map(|item| match item {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.iter().flatten().collect(),
        key => vec![key],
    });
    let meant = |key: &'a Expr| {
        let by_alias = selected.iter().find_map(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } if is_column(key, &normalize(alias)) => Some(expr),
            _ => None,
        });
        [key].into_iter().chain(at_position(key, selected).ok().flatten()).chain(by_alias)
    };
    Some(written.flat_map(meant).map(unnested).collect())
}

/// What a name that is both an alias and a column means in a part of a HAVING.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Alias,
    Column,
    /// In a copy of a key of the GROUP BY, DuckDB takes it for the alias and PostgreSQL for the column.
    Ambiguous,
}

/// What an ORDER BY aggregates is a column before it is an alias, as in `SUM(w) AS w .. ORDER BY MAX(w)`. Only the planner knows
/// which table has it, so each such name is marked for [`ColumnsFirst`].
pub fn aggregate_no_aliases(select: &Select, order: Option<&mut OrderBy>) {
    let Some(order) = order else { return };
    let (aliases, mut aggregates) = (aliases_of(select), 0);
    visit_own_expressions(order, |expr, turn| match (turn, &*expr) {
        (Turn::Before, _) => aggregates += usize::from(is_aggregate(expr)),
        (Turn::After, Expr::Identifier(name)) if aggregates > 0 && aliases.contains(&normalize(name)) => {
            let (op, right) = (BinaryOperator::Custom(AS_COLUMN.into()), Expr::value(Value::Null).into());
            *expr = Expr::BinaryOp { left: expr.clone().into(), op, right };
        }
        (Turn::After, _) => aggregates -= usize::from(is_aggregate(expr)),
    });
}

pub fn aliases_of(select: &Select) -> HashSet<String> {
    let aliases = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(normalize(alias)),
        _ => None,
    });
    aliases.collect()
}

/// Gives a name that is marked with [`AS_COLUMN`] its table, if just one has such a column.
#[derive(Debug)]
pub struct ColumnsFirst;

impl ExprPlanner for ColumnsFirst {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Planned<PlannerResult<RawBinaryExpr>> {
        if !matches!(&raw.op, BinaryOperator::Custom(it) if it == AS_COLUMN) {
            return Ok(PlannerResult::Original(raw));
        }
        let namesakes = raw.left.try_as_col().map(|it| schema.columns_with_unqualified_name(&it.name));
        let of_tables = namesakes.into_iter().flatten().filter(|it| it.relation.is_some()).unique();
        Ok(PlannerResult::Planned(of_tables.exactly_one().map_or(raw.left, logical::Expr::Column)))
    }
}

pub fn is_aggregate(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(call) if call.over.is_none()
        && LIBRARY.is_aggregate(call.name.to_string().to_lowercase().trim_matches('"')))
}

fn is_column(expr: &Expr, name: &str) -> bool {
    match unnested(expr) {
        Expr::Identifier(it) => normalize(it) == name,
        Expr::CompoundIdentifier(parts) => parts.last().is_some_and(|it| normalize(it) == name),
        _ => false,
    }
}

/// Whether any part of it is so, outside its subqueries.
pub fn has_own(expr: &Expr, is_so: impl FnMut(&Expr) -> bool) -> bool {
    struct Finder<F>(F, usize);
    impl<F: FnMut(&Expr) -> bool> Visitor for Finder<F> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.1 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            self.1 -= 1;
            ControlFlow::Continue(())
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            if self.1 == 0 && self.0(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
    expr.visit(&mut Finder(is_so, 0)).is_break()
}

/// DataFusion's `GROUP BY ALL` groups by constants too, and then has no total where there are no rows.
pub fn group_by_no_constants(select: &mut Select) {
    let may_vary =
        |part: &Expr| matches!(part, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_));
    let is_no_key = |it: &Expr| has_own(it, is_aggregate) || !has_own(it, may_vary);
    if matches!(select.group_by, GroupByExpr::All(_))
        && select.projection.iter().all(|item| one_column(item).is_some_and(is_no_key))
    {
        select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
    }
}

/// What only a plan can tell of a statement's names, and only its syntax can tell to be a mistake.
#[derive(Default)]
pub struct Doubts {
    /// The names that have no table, in the subqueries of expressions.
    bare: HashSet<String>,
    /// Those of them that are in a SELECT from several tables.
    beside_a_join: HashSet<String>,
    /// Those of them that are in a WHERE, and are also aliases of its SELECT.
    aliases: HashSet<String>,
    has_natural_join: bool,
    groups_by_all: bool,
    /// How many expressions the visit is in, and for each SELECT that it is in, whether that is so and has several tables.
    expressions: usize,
    selects: Vec<(bool, bool)>,
}

impl Doubts {
    pub fn of(statement: &Statement) -> Self {
        let mut doubts = Self::default();
        _ = statement.visit(&mut doubts);
        doubts
    }

    pub fn settle(&self, plan: &LogicalPlan) -> Planned<()> {
        if self.bare.is_empty() && !self.has_natural_join && !self.groups_by_all {
            return Ok(());
        }
        super::bulk::check(plan)?;
        plan.apply_with_subqueries(|step| self.of_step(step).map(|()| TreeNodeRecursion::Continue)).map(drop)
    }

    fn of_step(&self, step: &LogicalPlan) -> Planned<()> {
        let differ_in_case = |a: &str, b: &str| a != b && a.eq_ignore_ascii_case(b);
        let given = || step.inputs().into_iter().flat_map(|it| it.schema().fields()).map(|it| it.name());
        let mut outer = Vec::new();
        step.apply_expressions(|expr| {
            outer.extend(find_out_reference_exprs(expr));
            Ok(TreeNodeRecursion::Continue)
        })?;
        for reference in &outer {
            let logical::Expr::OuterReferenceColumn(_, column) = reference else { continue };
            let name = &column.name;
            if self.beside_a_join.contains(name) && given().filter(|it| *it == name).count() > 1 {
                return plan_err!("in a subquery, several tables have a column {name}; name its table");
            }
            // DuckDB would take it for the alias, and PostgreSQL for the outer column.
            if self.aliases.contains(name)
                && matches!(step, LogicalPlan::Filter(_))
                && !given().contains(name)
            {
                return plan_err!(
                    "in a subquery's WHERE, {name} is both an alias and {column}; write that, or choose another alias"
                );
            }
            if self.bare.contains(name)
                && !given().contains(name)
                && let Some(inner) = given().find(|it| differ_in_case(it, name))
            {
                return plan_err!(
                    "in a subquery, {name} would be {column}; write that, or \"{inner}\" in quotes"
                );
            }
        }
        match step {
            LogicalPlan::Join(join) if self.has_natural_join && join.filter.is_none() => {
                let [left, right] =
                    [&join.left, &join.right].map(|it| it.schema().fields().iter().map(|it| it.name()));
                let left = left.into_group_map_by(|it| it.to_ascii_lowercase());
                for b in right {
                    if let Some(a) = left.get(&b.to_ascii_lowercase()).filter(|it| !it.contains(&b)) {
                        return plan_err!("a NATURAL JOIN would not join \"{}\" to \"{b}\"; write ON", a[0]);
                    }
                }
            }
            LogicalPlan::Aggregate(it)
                if self.groups_by_all
                    && !it.group_expr.is_empty()
                    && it.group_expr.iter().all(is_constant) =>
            {
                return plan_err!("there is nothing but a subquery to group by; leave out the GROUP BY");
            }
            _ => {}
        }
        Ok(())
    }
}

/// Whether it is the same for every row.
fn is_constant(key: &logical::Expr) -> bool {
    let is_correlated = |part: &logical::Expr| {
        Ok(matches!(part, logical::Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty()))
    };
    !key.any_column_refs() && matches!(key.exists(is_correlated), Ok(false))
}

impl Visitor for Doubts {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let has_one_table = match &select.from[..] {
            [only] => only.joins.is_empty() && !matches!(only.relation, TableFactor::NestedJoin { .. }),
            others => others.is_empty(),
        };
        self.selects.push((self.expressions > 0, !has_one_table));
        if let Some(condition) = select.selection.as_ref().filter(|_| self.expressions > 0) {
            let aliases = aliases_of(select);
            has_own(condition, |part| {
                if let Expr::Identifier(name) = part {
                    self.aliases.extend(aliases.get(&normalize(name)).cloned());
                }
                false
            });
        }
        self.has_natural_join |= merged_by(&select.from).contains(&None);
        self.groups_by_all |= matches!(select.group_by, GroupByExpr::All(_))
            && select
                .projection
                .iter()
                .filter_map(one_column)
                .any(|it| has_own(it, |it| matches!(it, Expr::Subquery(_))));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<()> {
        self.selects.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.expressions += 1;
        if let (Expr::Identifier(name), Some(&(true, is_joined))) = (expr, self.selects.last()) {
            self.bare.insert(normalize(name));
            self.beside_a_join.extend(is_joined.then(|| normalize(name)));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.expressions -= 1;
        ControlFlow::Continue(())
    }
}

//! Answers an EXISTS that makes one or two comparisons by a sort, for a query that has been found to try very many pairs for it.
//!
//! The rows of both sides are sorted together, by their keys and then by one comparison. Each outer row then comes after just those
//! rows of the subquery that pass that one, and their least or greatest value settles the other:
//!
//! ```sql
//! a WHERE EXISTS (FROM b WHERE b.k = a.k AND b.x < a.x AND b.y > a.y)
//! -- keeps, of a UNION ALL b, the rows of a for which
//! MAX(b.y) OVER (PARTITION BY k ORDER BY x, is_of_b ROWS UNBOUNDED PRECEDING) > a.y
//! ```
//!
//! A running sum likewise counts each row's partners in a join.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, NullEquality, Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, Operator, Projection, Union,
    Window, WindowFrame, WindowFrameBound, WindowFrameUnits, binary_expr, ident, lit,
};
use itertools::{Itertools, chain};

use super::duplicates::{Comparison, EXTREME, is_ordered};
use super::once::has;
use super::sieves::{Moved, is_fixed, may_fail};

const IS_OUTER: &str = "#is outer";

/// The conditions of an EXISTS, other than its keys.
pub struct Sweep<'a> {
    /// The one that an extreme settles, and then any that the order does.
    comparisons: Vec<Comparison<'a>>,
    of_outer_row: Vec<&'a Expr>,
}

impl<'a> Sweep<'a> {
    pub fn of(
        tests: impl IntoIterator<Item = &'a Expr>,
        is_theirs: impl Fn(&Column) -> bool,
    ) -> Option<Self> {
        let tests = tests.into_iter().flat_map(split_conjunction).map(|it| (!is_fixed(it)).then_some(it));
        let (compared, of_outer_row): (Vec<_>, _) = (tests.collect::<Option<Vec<_>>>()?.into_iter())
            .partition(|test| test.column_refs().into_iter().any(&is_theirs));
        let mut comparisons: Vec<_> =
            compared.into_iter().map(|test| Comparison::of(test, &is_theirs)).collect::<Option<_>>()?;
        comparisons.sort_by_key(|it| it.op != Operator::NotEq);
        let fits = match &comparisons[..] {
            [only] => !only.theirs.column_refs().iter().any(|it| it.name.starts_with(EXTREME)),
            [_, ordered] => ordered.op != Operator::NotEq,
            _ => false,
        };
        fits.then_some(Self { comparisons, of_outer_row })
    }

    /// With its subquery on either side.
    pub fn of_join(join: &'a Join) -> Option<Self> {
        use JoinType::*;
        let sides: [&LogicalPlan; 2] = match join.join_type {
            LeftSemi | LeftAnti | LeftMark if !join.null_aware => [&join.left, &join.right],
            RightSemi | RightAnti | RightMark => [&join.right, &join.left],
            _ => return None,
        };
        let sweep = Self::of(&join.filter, |column| sides[1].schema().has_column(column))?;
        can_be_sorted(join, sides, &sweep.comparisons).then_some(sweep)
    }
}

pub fn may_be_swept(plan: &LogicalPlan) -> bool {
    has(plan, |step| matches!(step, LogicalPlan::Join(it) if Sweep::of_join(it).is_some()))
}

/// The same rows. With [`Moved::All`], what is compared may be computed for a row that has no partner.
pub fn swept(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match &step {
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
                && (moved == Moved::All || !join.filter.iter().any(may_fail))
                && let Some(sweep) = Sweep::of_join(join) =>
        {
            by_sorting(join, sweep).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

fn by_sorting(join: &Join, Sweep { comparisons, of_outer_row }: Sweep) -> Result<LogicalPlan> {
    let mut both = Both::of(join);
    let mut results = both.outer_columns()?;
    let passes = conjunction(of_outer_row.into_iter().cloned()).map(|it| both.ours(it)).transpose()?;
    let settled = &comparisons[0];
    let (bound, value) = (both.ours(settled.ours.clone())?, both.theirs(settled.theirs.clone())?);
    let (rows, extremes) = both.so_far(comparisons.get(1), settled.extremes(), value)?;
    let tests = extremes.into_iter().map(|extreme| binary_expr(extreme, settled.op, bound.clone()));
    let exists = conjunction(chain(disjunction(tests), passes)).unwrap_or_default();
    let kept = match join.join_type {
        JoinType::LeftSemi => ident(IS_OUTER).and(exists),
        JoinType::LeftAnti => ident(IS_OUTER).and(exists.is_not_true()),
        _ => {
            results.push(exists.is_true());
            ident(IS_OUTER)
        }
    };
    named(results, join.schema.columns(), Filter::try_new(kept, rows.into())?)
}

/// Whether all that it asks of a pair, but for its keys, is one comparison by which its sides can be sorted together.
pub fn has_one_inequality(join: &Join) -> bool {
    sole_inequality(join).is_some()
}

fn sole_inequality(join: &Join) -> Option<Comparison<'_>> {
    let test = join.filter.as_ref().filter(|it| !is_fixed(it))?;
    let test = Comparison::of(test, |column| join.right.schema().has_column(column))?;
    (test.op != Operator::NotEq && can_be_sorted(join, [&join.left, &join.right], &[test])).then_some(test)
}

/// The left rows of a join that [has one inequality](has_one_inequality), each with the sum of a value over its partners.
pub fn with_partners_summed(join: &Join, value: Expr, name: &str) -> Result<LogicalPlan> {
    let Some(test) = sole_inequality(join) else { return internal_err!("no sort can sum these partners") };
    let mut both = Both::of(join);
    let (results, value) = (both.outer_columns()?, both.theirs(value)?);
    let (rows, sum) = both.so_far(Some(&test), vec![sum_udaf()], value)?;
    let names = chain(join.left.schema().columns(), [Column::from_name(name)]).collect();
    named([results, sum].concat(), names, Filter::try_new(ident(IS_OUTER), rows.into())?)
}

fn can_be_sorted(join: &Join, [ours, theirs]: [&LogicalPlan; 2], comparisons: &[Comparison]) -> bool {
    let keys = join.on.iter().map(|(a, b)| (a.get_type(join.left.schema()), b.get_type(join.right.schema())));
    let values =
        comparisons.iter().map(|it| (it.ours.get_type(ours.schema()), it.theirs.get_type(theirs.schema())));
    let agree =
        |types| matches!(types, (Ok(a), Ok(b)) if a == b && (is_ordered(&a) || a == DataType::Boolean));
    chain(keys, values).all(agree)
}

fn named(values: Vec<Expr>, names: Vec<Column>, rows: Filter) -> Result<LogicalPlan> {
    let named = values.into_iter().zip(names).map(|(it, name)| it.alias_qualified(name.relation, name.name));
    Projection::try_new(named.collect(), LogicalPlan::Filter(rows).into()).map(LogicalPlan::Projection)
}

/// The union of a join's sides, of which the left has the outer rows.
struct Both<'a> {
    join: &'a Join,
    /// Each column, as the outer rows and as the others have it.
    columns: Vec<(Expr, Expr)>,
}

impl<'a> Both<'a> {
    fn of(join: &'a Join) -> Self {
        Self { join, columns: vec![(lit(true).alias(IS_OUTER), lit(false).alias(IS_OUTER))] }
    }

    fn column(&mut self, our: Expr, their: Expr) -> Expr {
        let name = format!("#swept {}", self.columns.len());
        self.columns.push((our.unalias().alias(&name), their.unalias().alias(&name)));
        ident(name)
    }

    fn ours(&mut self, value: Expr) -> Result<Expr> {
        let null = ScalarValue::try_from(value.get_type(self.join.left.schema())?)?;
        Ok(self.column(value, lit(null)))
    }

    fn theirs(&mut self, value: Expr) -> Result<Expr> {
        let null = ScalarValue::try_from(value.get_type(self.join.right.schema())?)?;
        Ok(self.column(lit(null), value))
    }

    fn outer_columns(&mut self) -> Result<Vec<Expr>> {
        self.join.left.schema().columns().into_iter().map(|it| self.ours(it.into())).try_collect()
    }

    /// Gives each outer row these aggregates of `value`, over the rows of its key that pass the test.
    fn so_far(
        mut self,
        test: Option<&Comparison>,
        functions: Vec<Arc<AggregateUDF>>,
        value: Expr,
    ) -> Result<(LogicalPlan, Vec<Expr>)> {
        let join = self.join;
        let keys = join.on.iter().map(|(our, their)| self.column(our.clone(), their.clone())).collect_vec();
        let mut needed =
            if join.null_equality == NullEquality::NullEqualsNull { Vec::new() } else { keys.clone() };
        let mut order = vec![ident(IS_OUTER).sort(true, true)];
        if let Some(&Comparison { theirs, op, ours }) = test {
            let place = self.column(ours.clone(), theirs.clone());
            let (ascends, passes_ties) =
                (matches!(op, Operator::Lt | Operator::LtEq), matches!(op, Operator::LtEq | Operator::GtEq));
            order = vec![place.clone().sort(ascends, true), ident(IS_OUTER).sort(passes_ties, true)];
            needed.push(place);
        }
        let (ours, theirs) = self.columns.into_iter().unzip();
        let sides = [(ours, &join.left), (theirs, &join.right)].into_iter();
        let sides = sides.map(|(items, rows)| Projection::try_new(items, rows.clone()));
        let sides = sides.map_ok(LogicalPlan::Projection).map_ok(Arc::new).try_collect()?;
        let mut rows = LogicalPlan::Union(Union::try_new_with_loose_types(sides)?);
        if let Some(can_match) = conjunction(needed.into_iter().map(Expr::is_not_null)) {
            rows = LogicalPlan::Filter(Filter::try_new(ident(IS_OUTER).or(can_match), rows.into())?);
        }

        let (mut calls, mut results) = (Vec::new(), Vec::new());
        for function in functions {
            let (mut call, name) =
                (WindowFunction::new(function, vec![value.clone()]), format!("#so far {}", calls.len()));
            let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
            call.params.window_frame =
                WindowFrame::new_bounds(WindowFrameUnits::Rows, start, WindowFrameBound::CurrentRow);
            (call.params.partition_by, call.params.order_by) = (keys.clone(), order.clone());
            calls.push(Expr::from(call).alias(&name));
            results.push(ident(name));
        }
        Ok((LogicalPlan::Window(Window::try_new(calls, rows.into())?), results))
    }
}

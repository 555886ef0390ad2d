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

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, Operator, Projection, Union, Window,
    WindowFrame, WindowFrameBound, WindowFrameUnits, binary_expr, ident, lit,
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
        let (ours, theirs) = match join.join_type {
            LeftSemi | LeftAnti | LeftMark if !join.null_aware => (join.left.schema(), join.right.schema()),
            RightSemi | RightAnti | RightMark => (join.right.schema(), join.left.schema()),
            _ => return None,
        };
        let sweep = Self::of(&join.filter, |column| theirs.has_column(column))?;
        let keys =
            join.on.iter().map(|(a, b)| (a.get_type(join.left.schema()), b.get_type(join.right.schema())));
        let values = sweep.comparisons.iter().map(|it| (it.ours.get_type(ours), it.theirs.get_type(theirs)));
        let agree =
            |types| matches!(types, (Ok(a), Ok(b)) if a == b && (is_ordered(&a) || a == DataType::Boolean));
        chain(keys, values).all(agree).then_some(sweep)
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
    // Each column of the union, as the outer rows and as the subquery's have it.
    let (mut ours, mut theirs) = (vec![lit(true).alias(IS_OUTER)], vec![lit(false).alias(IS_OUTER)]);
    let mut column = |our: Expr, their: Expr| {
        let name = format!("#swept {}", ours.len());
        ours.push(our.unalias().alias(&name));
        theirs.push(their.unalias().alias(&name));
        ident(name)
    };
    let null_for =
        |value: &Expr, rows: &LogicalPlan| ScalarValue::try_from(value.get_type(rows.schema())?).map(lit);
    let mut carried = |value: Expr| null_for(&value, &join.left).map(|null| column(value, null));
    let mut results: Vec<_> =
        join.left.schema().columns().into_iter().map(|it| carried(it.into())).try_collect()?;
    let passes = conjunction(of_outer_row.into_iter().cloned()).map(&mut carried).transpose()?;
    let settled = &comparisons[0];
    let bound = carried(settled.ours.clone())?;
    let value = column(null_for(settled.theirs, &join.right)?, settled.theirs.clone());
    let keys = join.on.iter().map(|(our, their)| column(our.clone(), their.clone())).collect_vec();

    let mut needed =
        if join.null_equality == NullEquality::NullEqualsNull { Vec::new() } else { keys.clone() };
    let mut order = vec![ident(IS_OUTER).sort(true, true)];
    if let Some(&Comparison { theirs, op, ours }) = comparisons.get(1) {
        let place = column(ours.clone(), theirs.clone());
        let (ascends, passes_ties) =
            (matches!(op, Operator::Lt | Operator::LtEq), matches!(op, Operator::LtEq | Operator::GtEq));
        order = vec![place.clone().sort(ascends, true), ident(IS_OUTER).sort(passes_ties, true)];
        needed.push(place);
    }
    let sides = [(ours, &join.left), (theirs, &join.right)].into_iter();
    let sides = sides.map(|(items, rows)| Projection::try_new(items, rows.clone()));
    let sides = sides.map_ok(LogicalPlan::Projection).map_ok(Arc::new).try_collect()?;
    let mut rows = LogicalPlan::Union(Union::try_new_with_loose_types(sides)?);
    if let Some(can_match) = conjunction(needed.into_iter().map(Expr::is_not_null)) {
        rows = LogicalPlan::Filter(Filter::try_new(ident(IS_OUTER).or(can_match), rows.into())?);
    }

    let (mut calls, mut tests) = (Vec::new(), Vec::new());
    for function in settled.extremes() {
        let (mut call, name) =
            (WindowFunction::new(function, vec![value.clone()]), format!("#so far {}", calls.len()));
        let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
        call.params.window_frame =
            WindowFrame::new_bounds(WindowFrameUnits::Rows, start, WindowFrameBound::CurrentRow);
        (call.params.partition_by, call.params.order_by) = (keys.clone(), order.clone());
        calls.push(Expr::from(call).alias(&name));
        tests.push(binary_expr(ident(name), settled.op, bound.clone()));
    }
    let exists = conjunction(chain(disjunction(tests), passes)).unwrap_or_default();
    let kept = match join.join_type {
        JoinType::LeftSemi => ident(IS_OUTER).and(exists),
        JoinType::LeftAnti => ident(IS_OUTER).and(exists.is_not_true()),
        _ => {
            results.push(exists.is_true());
            ident(IS_OUTER)
        }
    };
    let rows = LogicalPlan::Window(Window::try_new(calls, rows.into())?);
    let rows = LogicalPlan::Filter(Filter::try_new(kept, rows.into())?);
    let named = results
        .into_iter()
        .zip(join.schema.columns())
        .map(|(it, name)| it.alias_qualified(name.relation, name.name));
    Projection::try_new(named.collect(), rows.into()).map(LogicalPlan::Projection)
}

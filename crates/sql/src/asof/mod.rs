//! `ASOF JOIN` gives each left row the one right row with its keys that is nearest in time, on one side of it.
//!
//! DataFusion has no such join. So in a logical plan it is a left join whose inequality is wrapped in a [`Marker`], and an inner one
//! is that with a filter above. What may be done to any left join may be done to this one, with one exception: it must not
//! be made an inner join, since conditions would then reach its right side, and change which row is nearest.
//!
//! `syntax` reads it. The online path searches each key's sorted times, and the exact-only path has it spelled out by `merge`.

mod merge;
mod syntax;

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use ballpark_error::{Code, Error};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, ident, lit,
};
use itertools::Itertools;

pub use merge::Carried;
pub(crate) use merge::spell_out;
pub(crate) use syntax::{mark_in_joins, mark_in_select, respell, spell_out_using};

use crate::{filters, once};

const MARKER: &str = "asof_join";
const MATCHED: &str = "#matched";

/// The inequality of an ASOF JOIN, if this condition is that. Its left operand is of the join's left side.
pub fn inequality(condition: &Expr) -> Option<&BinaryExpr> {
    if let Expr::BinaryExpr(compared) = marked(condition)? { Some(compared) } else { None }
}

pub(crate) fn marked(condition: &Expr) -> Option<&Expr> {
    match condition {
        Expr::ScalarFunction(call) if call.name() == MARKER => call.args.first(),
        _ => None,
    }
}

pub fn is_one(join: &Join) -> bool {
    join.filter.iter().flat_map(split_conjunction).any(|condition| marked(condition).is_some())
}

pub fn is_in(plan: &LogicalPlan) -> bool {
    once::has(plan, |step| matches!(step, LogicalPlan::Join(join) if is_one(join)))
}

/// Checks each join whose whole condition `syntax` has marked, and gives it the form that the rest of planning expects.
pub(crate) fn settle(plan: LogicalPlan) -> Result<LogicalPlan> {
    replace_each(plan, settled)
}

fn replace_each(plan: LogicalPlan, with: fn(Join) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    if !is_in(&plan) {
        return Ok(plan);
    }
    plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Join(join) if is_one(&join) => with(join).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn settled(join: Join) -> Result<LogicalPlan> {
    let (keys, time) = comparisons(&join)?;
    // The optimiser may yet make a constant of an operand, but one that is written so makes a mere filter.
    if !keys.iter().chain([&time]).all(|it| it.left.any_column_refs() && it.right.any_column_refs()) {
        return Err(misused().into());
    }
    let nearest = ScalarUDF::from(Marker).call(vec![Expr::BinaryExpr(time)]);
    let on = conjunction(keys.into_iter().map(Expr::BinaryExpr).chain([nearest]));
    let left = LogicalPlanBuilder::from(join.left);
    match join.join_type {
        JoinType::Left => left.join_on(LogicalPlan::clone(&join.right), JoinType::Left, on)?.build(),
        JoinType::Inner => {
            let flagged = columns(&join.right).into_iter().chain([lit(true).alias(MATCHED)]);
            let right = LogicalPlanBuilder::from(join.right).project(flagged)?.build()?;
            let matched = left.join_on(right, JoinType::Left, on)?.filter(ident(MATCHED))?;
            matched.project(join.schema.columns().into_iter().map(Expr::Column))?.build()
        }
        _ => Err(misused().into()),
    }
}

fn columns(rows: &LogicalPlan) -> Vec<Expr> {
    rows.schema().columns().into_iter().map(Expr::Column).collect()
}

/// The equalities and the inequality, each with the left side's operand first.
fn comparisons(join: &Join) -> Result<(Vec<BinaryExpr>, BinaryExpr)> {
    use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
    let is_of = |operand: &Expr, side: &LogicalPlan| {
        operand.column_refs().iter().all(|column| side.schema().has_column(column))
            && !(operand.is_volatile() || operand.contains_outer())
            && filters::subqueries(operand).is_empty()
    };
    let in_order = |condition: &Expr| {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        [(left, *op, right), (right, op.swap()?, left)]
            .into_iter()
            .find(|(ours, _, theirs)| is_of(ours, &join.left) && is_of(theirs, &join.right))
            .map(|(ours, op, theirs)| BinaryExpr::new(ours.clone(), op, theirs.clone()))
    };
    let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone())).collect_vec();
    let stated = join.filter.iter().flat_map(split_conjunction);
    let stated = stated.flat_map(|condition| split_conjunction(marked(condition).unwrap_or(condition)));
    let all: Vec<_> = keys.iter().chain(stated).map(in_order).collect::<Option<_>>().ok_or_else(misused)?;
    let (keys, others): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|compared| matches!(compared.op, Eq | IsNotDistinctFrom));
    match others.into_iter().exactly_one() {
        Ok(time) if matches!(time.op, Gt | GtEq | Lt | LtEq) => Ok((keys, time)),
        _ => Err(misused().into()),
    }
}

fn misused() -> Error {
    let message = "an ASOF JOIN compares its two sides by any equalities and one inequality, as in \
                   ON e.lane = r.lane AND e.day >= r.valid_from; put other conditions in a subquery or the WHERE";
    Error::user(Code::Unsupported, message)
}

/// No value can be given for it one pair at a time, so a plan that has overlooked it fails.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Marker;

impl ScalarUDFImpl for Marker {
    fn name(&self) -> &str {
        MARKER
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        plan_err!("an ASOF JOIN is not supported here")
    }
}

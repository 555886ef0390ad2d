//! A condition of an outer join that reads only a side whose rows stay, as in `a FULL JOIN b ON a.k = b.k AND b.is_open`.
//!
//! It cannot be a filter of that side, so the join asks it of every pair of a hot key. As one more key, it is asked once a row.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, lit, when};

use crate::sieves::{Moved, is_fixed, may_fail};

/// Whether it is an outer join with keys and such a condition.
pub fn has_one_sided_test(join: &Join) -> bool {
    let mut tests = join.filter.iter().flat_map(split_conjunction);
    join.join_type.is_outer() && !join.on.is_empty() && tests.any(|test| side_of(test, join).is_some())
}

/// The same rows. With [`Moved::All`], a condition may be asked of a row that has no partner.
pub fn with_tests_as_keys(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Join(mut join) if has_one_sided_test(&join) => {
            let (mut own, mut rest) = ([Vec::new(), Vec::new()], Vec::new());
            for test in join.filter.iter().flat_map(split_conjunction) {
                match side_of(test, &join).filter(|_| moved == Moved::All || !may_fail(test)) {
                    Some(side) => own[side].push(test.clone()),
                    None => rest.push(test.clone()),
                }
            }
            // Rows that fail get a key that the other side never has.
            let key = |tests: Vec<Expr>, failed: i32| {
                conjunction(tests).map_or(Ok(lit(0)), |test| when(test, lit(0)).otherwise(lit(failed)))
            };
            let [left, right] = own;
            join.on.push((key(left, 1)?, key(right, 2)?));
            join.filter = conjunction(rest);
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn side_of(test: &Expr, join: &Join) -> Option<usize> {
    let reads_only = |side: &DFSchema| test.column_refs().iter().all(|it| side.has_column(it));
    let side = [&join.left, &join.right].iter().position(|side| reads_only(side.schema()));
    side.filter(|_| test.any_column_refs() && !is_fixed(test))
}

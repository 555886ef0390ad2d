//! Gives a semi or anti join each row of its subquery only once.
//!
//! DataFusion's hash join lists every matching pair even where one would settle the matter, so `a.k IN (SELECT
//! b.k ..)` costs the product of a key's rows on the two sides. With a hot key, that is billions.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{Aggregate, Expr, JoinType, Limit, LogicalPlan, lit};

pub fn drop_in_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        let asks_only_whether =
            matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
        let columns = join.right.schema().columns();
        if asks_only_whether && !join.on.is_empty() && join.filter.is_none() && !columns.is_empty() {
            let keys = columns.into_iter().map(Expr::Column).collect();
            join.right = Arc::new(LogicalPlan::Aggregate(Aggregate::try_new(join.right, keys, Vec::new())?));
        }
        // With nothing to match, one row says all. Every NOT IN under an OR asks so whether its subquery has any.
        let ignores_them = |test: &Expr| {
            !test.is_volatile() && !test.column_refs().iter().any(|it| join.right.schema().has_column(it))
        };
        if asks_only_whether && join.on.is_empty() && join.filter.as_ref().is_none_or(ignores_them) {
            let first = Limit { skip: None, fetch: Some(lit(1i64).into()), input: join.right };
            join.right = Arc::new(LogicalPlan::Limit(first));
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    })
    .data()
}

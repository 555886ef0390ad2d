//! Joins on `IS NOT DISTINCT FROM`, as joins on plain equalities.
//!
//! DataFusion makes such a join one in which NULL matches NULL. When it then reorders joins, it gives that
//! setting to all of them, or to none. So it is never shown one.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{ExprSchema, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction_owned};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, lit, when};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Two equalities that both hold just when `a` and `b` are equal or both NULL.
pub fn equalities(a: &Expr, b: &Expr, schema: &dyn ExprSchema) -> Option<Vec<Expr>> {
    let of = a.get_type(schema).ok().filter(|of| b.get_type(schema).is_ok_and(|other| other == *of))?;
    let filler = ScalarValue::new_default(&of).ok().filter(|filler| !filler.is_null())?;
    let filled = |key: &Expr| when(key.clone().is_null(), lit(filler.clone())).otherwise(key.clone()).ok();
    Some(vec![filled(a)?.eq(filled(b)?), is_null(a).eq(is_null(b))])
}

/// With no cast. DataFusion leaves casts out of a key's name, and fails on two keys of one name.
fn is_null(key: &Expr) -> Expr {
    if let Expr::Cast(cast) = key { is_null(&cast.expr) } else { key.clone().is_null() }
}

/// It must run just before DataFusion looks for keys.
#[derive(Debug)]
pub struct NullKeys;

impl OptimizerRule for NullKeys {
    fn name(&self) -> &str {
        "null_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Join(mut join) = plan else { return Ok(Transformed::no(plan)) };
        let schema = merge_schema(&[&join.left, &join.right]);
        let spelled = |condition: Expr| match &condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right }) => {
                equalities(left, right, &schema).unwrap_or_else(|| vec![condition.is_true()])
            }
            _ => vec![condition],
        };
        // A key may since have been simplified to a constant. Reordering the joins would lose it.
        let is_plain = join.null_equality == NullEquality::NullEqualsNothing && !join.null_aware;
        let constant =
            join.on.extract_if(.., |(a, b)| is_plain && !(a.any_column_refs() && b.any_column_refs()));
        let conditions = join.filter.into_iter().flat_map(split_conjunction_owned).flat_map(spelled);
        join.filter = conjunction(conditions.chain(constant.map(|(a, b)| a.eq(b))));
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    }
}

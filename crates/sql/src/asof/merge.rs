//! An ASOF JOIN of any size, as one sort of both sides together.
//!
//! Within each key the rows of both sides are put in the order of time, and each left row takes the columns of the last right row
//! before it. So no pairs are listed, however many versions a key has, and the sort can be spread over workers and spill.

use std::ops::Range;
use std::sync::LazyLock;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, Join, LogicalPlan, LogicalPlanBuilder, Operator, PartitionEvaluator, Signature,
    Volatility, WindowFrame, WindowUDF, WindowUDFImpl, ident, lit,
};
use itertools::{Itertools, chain};

use super::{columns, comparisons};

pub fn spell_out(plan: LogicalPlan) -> Result<LogicalPlan> {
    super::replace_each(plan, merged)
}

fn merged(join: Join) -> Result<LogicalPlan> {
    let (keys, time) = comparisons(&join)?;
    let name = |at: usize| format!("#asof {at}");
    let named = |places: Range<usize>| places.map(|at| ident(name(at))).collect_vec();
    let (left_width, width) = (join.left.schema().fields().len(), join.schema.fields().len());
    // A merged row has the join's columns, whether it is of the right side, its time, and its keys.
    let (is_right, at_time) = (ident(name(width)), ident(name(width + 1)));
    let laid_out = |rows: LogicalPlanBuilder, values: Vec<Expr>| {
        rows.project(values.into_iter().enumerate().map(|(at, value)| value.alias(name(at))))
    };
    let compared = || chain([&time], &keys);

    let ours = compared().map(|it| Expr::clone(&it.left));
    let ours = chain!(columns(&join.left), nulls(&join.right)?, [lit(false)], ours).collect();
    let left = laid_out(join.left.clone().into(), ours)?;
    let theirs = compared().map(|it| Expr::clone(&it.right));
    let theirs = chain!(nulls(&join.left)?, columns(&join.right), [lit(true)], theirs).collect();
    let required =
        keys.iter().filter(|key| key.op == Operator::Eq).map(|key| key.right.clone().is_not_null());
    let can_match = required.fold(time.right.clone().is_not_null(), Expr::and);
    let right = laid_out(LogicalPlanBuilder::from(join.right.clone()).filter(can_match)?, theirs)?;

    // A left row with no time comes before all, and so has no partner.
    let by_time = at_time.sort(matches!(time.op, Operator::Gt | Operator::GtEq), true);
    let by_side = is_right.clone().sort(matches!(time.op, Operator::Gt | Operator::Lt), true);
    // Of several right rows with one time, the same is taken in whichever order they come.
    let by_values = named(left_width..width).into_iter().map(|column| column.sort(true, true));
    let order = chain([by_time, by_side], by_values).collect_vec();
    let carried_name = |at: usize| format!("#carried {at}");
    let carry = |at: usize| -> Result<Expr> {
        let call = WindowUDF::from(Carried).call(vec![ident(name(at)), is_right.clone()]);
        let over = call.partition_by(named(width + 2..width + 2 + keys.len())).order_by(order.clone());
        Ok(over.window_frame(WindowFrame::new(Some(true))).build()?.alias(carried_name(at)))
    };
    let carried: Vec<_> = (left_width..width).map(carry).try_collect()?;
    if carried.is_empty() {
        return Ok(LogicalPlan::clone(&join.left));
    }
    let joined = chain(named(0..left_width), (left_width..width).map(|at| ident(carried_name(at))));
    let joined = joined
        .zip(join.schema.iter())
        .map(|(value, (table, field))| value.alias_qualified(table.cloned(), field.name()));
    left.union(right.build()?)?.window(carried)?.filter(!is_right.clone())?.project(joined)?.build()
}

fn nulls(rows: &LogicalPlan) -> Result<Vec<Expr>> {
    rows.schema().fields().iter().map(|field| ScalarValue::try_new_null(field.data_type()).map(lit)).collect()
}

/// `carried(value, flag)` is the value of the last row so far that has the flag. Unlike LAST_VALUE with IGNORE NULLS, it
/// carries a NULL too, and keeps no rows.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Carried;

impl WindowUDFImpl for Carried {
    fn name(&self) -> &str {
        "carried"
    }

    fn signature(&self) -> &Signature {
        static TWO: LazyLock<Signature> = LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &TWO
    }

    fn field(&self, call: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(call.name(), call.input_fields()[0].data_type().clone(), true).into())
    }

    fn partition_evaluator(&self, call: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Last(ScalarValue::try_new_null(call.input_fields()[0].data_type())?)))
    }
}

#[derive(Debug)]
struct Last(ScalarValue);

impl PartitionEvaluator for Last {
    /// Each row is asked for once, in order, as a range of its own.
    fn evaluate(&mut self, values: &[ArrayRef], row: &Range<usize>) -> Result<ScalarValue> {
        if values[1].as_boolean().value(row.start) {
            self.0 = ScalarValue::try_from_array(&values[0], row.start)?;
        }
        Ok(self.0.clone())
    }

    fn supports_bounded_execution(&self) -> bool {
        true
    }

    fn is_causal(&self) -> bool {
        true
    }
}

//! The order of tuples, in which a NULL field is greater than every value.
//!
//! Arrow puts NULL fields where a sort puts NULLs, or first in a comparison, and DataFusion's MIN and MAX pass over them.
//! So whatever orders tuples is given bytes that order as they should.

use std::sync::LazyLock;

use arrow::compute::{SortOptions, is_null, nullif};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility,
};

const NO_ORDER: &str = "tuples cannot be compared here; use their fields, or ORDER BY the tuple";

/// Of a plan whose types are settled, since only tuples of one type have bytes that compare.
pub fn order_tuples(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let (schema, names) = (merge_schema(&step.inputs()), NamePreserver::new(&step));
        let sorts = matches!(step, LogicalPlan::Sort(_));
        step.map_expressions(|expr| {
            let name = names.save(&expr);
            let mut expr = expr.transform_up(|part| in_order(part, &schema))?;
            expr.transformed |= sorts && as_bytes(&mut expr.data, &schema);
            Ok(if expr.transformed { Transformed::yes(name.restore(expr.data)) } else { expr })
        })
    })
    .data()
}

fn in_order(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let picks = |name: &str, args: &[Expr]| {
        ["min", "max", "greatest", "least", "quantile_disc"].contains(&name)
            && args.first().is_some_and(|it| is_tuple(it, schema))
    };
    let ordered: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right }) => vec![left, right],
        Expr::Between(it) => vec![&mut it.expr, &mut it.low, &mut it.high],
        Expr::AggregateFunction(call) => {
            if picks(call.func.name(), &call.params.args) {
                let [tuple] = &call.params.args[..] else { return not_impl_err!("{NO_ORDER}") };
                call.params.order_by = vec![tuple.clone().sort(call.func.name() == "min", false)];
                (call.func, call.params.distinct) = (first_value_udaf(), false);
            }
            call.params.order_by.iter_mut().map(|by| &mut by.expr).collect()
        }
        Expr::WindowFunction(call) if picks(call.fun.name(), &call.params.args) => {
            return not_impl_err!("{NO_ORDER}");
        }
        Expr::WindowFunction(call) => call.params.order_by.iter_mut().map(|by| &mut by.expr).collect(),
        Expr::ScalarFunction(call) if picks(call.name(), &call.args) => return not_impl_err!("{NO_ORDER}"),
        Expr::SetComparison(it) if is_tuple(&it.expr, schema) => return not_impl_err!("{NO_ORDER}"),
        _ => Vec::new(),
    };
    let tuples = ordered.into_iter().map(|operand| usize::from(as_bytes(operand, schema))).sum::<usize>();
    Ok(Transformed::new_transformed(expr, tuples > 0))
}

/// Returns whether it was a tuple.
fn as_bytes(expr: &mut Expr, schema: &DFSchema) -> bool {
    let is_tuple = is_tuple(expr, schema);
    if is_tuple {
        *expr = ScalarUDF::from(TupleOrder).call(vec![std::mem::take(expr)]);
    }
    is_tuple
}

fn is_tuple(expr: &Expr, schema: &DFSchema) -> bool {
    // Most operands are no tuples, and their types can be dear to work out.
    !matches!(expr, Expr::BinaryExpr(_)) && matches!(expr.get_type(schema), Ok(DataType::Struct(_)))
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct TupleOrder;

impl ScalarUDFImpl for TupleOrder {
    fn name(&self) -> &str {
        "tuple_order"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let tuples = call.args[0].to_array(call.number_rows)?;
        let nulls_last = SortOptions { descending: false, nulls_first: false };
        let converter =
            RowConverter::new(vec![SortField::new_with_options(tuples.data_type().clone(), nulls_last)])?;
        let bytes = converter.convert_columns(std::slice::from_ref(&tuples))?.try_into_binary()?;
        Ok(ColumnarValue::Array(nullif(&bytes, &is_null(&tuples)?)?))
    }
}

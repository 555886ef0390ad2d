//! Lets joins and windows be stopped.
//!
//! A closed sandbox ends a task only once it has yielded, and DataFusion yields only where rows come in. A
//! join can work for hours on one batch of them. If it gives rows, it is made to yield as it gives them.
//! If its condition rejects them all, the condition itself fails once the sandbox has closed.
//! A window can take as long over one batch, if each row's frame is large, so its aggregate fails likewise.
//! So does a dear function of text, which is given a few rows at a time.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, Join, LogicalPlan, ScalarUDF,
    Signature, Volatility, Window, WindowFunctionDefinition, create_udf,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec};

use super::first_seen::FirstSeen;
use super::groups::with_groups_hashed;
use super::ignore_nulls::IgnoringNulls;
use crate::node::Sandbox;

pub fn require_open() -> Result<()> {
    if Sandbox::is_closed_here() { exec_err!("the attempt is over") } else { Ok(()) }
}

/// Returns its argument, while the sandbox is open.
pub fn while_open() -> ScalarUDF {
    let pass = |arguments: &[ColumnarValue]| require_open().map(|()| arguments[0].clone());
    create_udf(
        "while_open",
        vec![DataType::Boolean],
        DataType::Boolean,
        Volatility::Immutable,
        Arc::new(pass),
    )
}

/// Lets each join, window and dear function be stopped.
pub fn stoppable(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        let in_steps = |expr: Expr| {
            let name = names.save(&expr);
            Ok(ballpark_sql::in_steps(expr)?.update_data(|expr| name.restore(expr)))
        };
        Ok(Transformed::yes(match node.map_expressions(in_steps)?.data {
            LogicalPlan::Join(join) => LogicalPlan::Join(Join {
                filter: join.filter.map(|condition| while_open().call(vec![condition])),
                ..join
            }),
            LogicalPlan::Window(window) => LogicalPlan::Window(with_stoppable_aggregates(window)?),
            other => other,
        }))
    })
    .data()
}

fn with_stoppable_aggregates(window: Window) -> Result<Window> {
    let names = NamePreserver::new_for_projection();
    let stoppable = |expr: Expr| {
        let name = names.save(&expr);
        let mut expr = expr.unalias();
        if let Expr::WindowFunction(call) = &mut expr
            && let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun
        {
            *function = Stoppable::of(function);
        }
        // Such a window is never sent to a worker, which would not know this function.
        if let Expr::WindowFunction(call) = &mut expr
            && call.params.null_treatment == Some(NullTreatment::IgnoreNulls)
            && (["lag", "lead"].contains(&call.fun.name()) || call.fun.name().ends_with("_value"))
            && let WindowFunctionDefinition::WindowUDF(function) = &mut call.fun
        {
            *function = Arc::new(IgnoringNulls(function.clone()).into());
        }
        name.restore(expr)
    };
    Window::try_new_with_schema(
        window.window_expr.into_iter().map(stoppable).collect(),
        window.input,
        window.schema,
    )
}

/// An aggregate that gives no more values once the sandbox has closed.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Stoppable {
    name: String,
    function: Arc<AggregateUDF>,
}

impl Stoppable {
    pub fn of(function: &Arc<AggregateUDF>) -> Arc<AggregateUDF> {
        Arc::new(Self { name: format!("stoppable_{}", function.name()), function: function.clone() }.into())
    }
}

impl AggregateUDFImpl for Stoppable {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.function.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.function.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(types)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.function.return_field(arguments)
    }

    fn is_nullable(&self) -> bool {
        self.function.is_nullable()
    }

    fn default_value(&self, of: &DataType) -> Result<ScalarValue> {
        self.function.default_value(of)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(WhileOpen(match arguments.is_distinct && self.function.name() != "count" {
            true => FirstSeen::of(&self.function, arguments)?,
            false => self.function.accumulator(arguments)?,
        })))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(WhileOpen(self.function.create_sliding_accumulator(arguments)?)))
    }
}

#[derive(Debug)]
struct WhileOpen(Box<dyn Accumulator>);

impl Accumulator for WhileOpen {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        require_open()?;
        self.0.evaluate()
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

/// Has each join yield as it gives rows, and each aggregate spill [in steps](super::groups).
#[derive(Debug)]
pub struct MakeStoppable;

impl PhysicalOptimizerRule for MakeStoppable {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        with_groups_hashed(plan)?
            .transform_up(|node| {
                let is_join = node.is::<HashJoinExec>()
                    || node.is::<SortMergeJoinExec>()
                    || node.is::<NestedLoopJoinExec>()
                    || node.is::<CrossJoinExec>();
                Ok(if is_join {
                    Transformed::yes(Arc::new(CooperativeExec::new(node)) as _)
                } else {
                    Transformed::no(node)
                })
            })
            .data()
    }

    fn name(&self) -> &str {
        "make_stoppable"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

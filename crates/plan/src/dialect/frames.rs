//! Calls over a window that DataFusion gets wrong for some rows, which then take their value from a second call.

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::{Sort, WindowFunction};
use datafusion::logical_expr::{
    Expr, LogicalPlan, Projection, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, cast, ident, lit, when,
};
use itertools::Itertools;

use super::type_of;

pub fn mend_frames(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Window(window) = &step else { return Ok(Transformed::no(step)) };
        let written = window.window_expr.iter().filter_map(|call| match call.clone().unalias() {
            Expr::WindowFunction(call) => Some(*call),
            _ => None,
        });
        let written = written.collect_vec();
        if written.len() != window.window_expr.len() || !written.iter().any(|it| ends_early(it) || is_xor(it))
        {
            return Ok(Transformed::no(step));
        }
        let (mut items, mut calls) =
            (window.input.schema().columns().into_iter().map(Expr::Column).collect_vec(), Calls::default());
        for (call, name) in written.into_iter().zip(window.schema.columns().split_off(items.len())) {
            items
                .push(calls.value_of(call, window.input.schema())?.alias_qualified(name.relation, name.name));
        }
        let rows = LogicalPlan::Window(Window::try_new(calls.0, window.input.clone())?);
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(items, rows.into())?)))
    })
    .data()
}

#[derive(Default)]
struct Calls(Vec<Expr>);

impl Calls {
    /// Once a value has passed through its frame, a BIT_XOR of none is 0 and not NULL.
    fn value_of(&mut self, call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        if !is_xor(&call) {
            return self.over_all_peers(call, rows);
        }
        let count =
            WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(count_udaf()), ..call.clone() };
        when(self.over_all_peers(count, rows)?.gt(lit(0i64)), self.over_all_peers(call, rows)?).end()
    }

    /// Such a frame ends, for a row whose key the offset does not move, with the last of its peers. But DataFusion takes it to need no
    /// later row, and so gives its value without waiting for the next batch.
    fn over_all_peers(&mut self, call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        if !ends_early(&call) {
            return Ok(self.column(call));
        }
        let mut to_peers = call.clone();
        let start = call.params.window_frame.start_bound.clone();
        to_peers.params.window_frame =
            WindowFrame::new_bounds(WindowFrameUnits::Range, start, WindowFrameBound::CurrentRow);
        when(is_unmoved(&call, rows), self.column(to_peers)).otherwise(self.column(call))
    }

    fn column(&mut self, call: WindowFunction) -> Expr {
        let name = format!("#frame {}", self.0.len());
        self.0.push(Expr::from(call).alias(&name));
        ident(name)
    }
}

/// Whether the row's key is NULL, or a float that is too large for the offset to matter.
fn is_unmoved(call: &WindowFunction, rows: &DFSchema) -> Expr {
    let Sort { expr: key, asc, .. } = &call.params.order_by[0];
    match (&call.params.window_frame.end_bound, type_of(key, rows)) {
        (WindowFrameBound::Preceding(offset), of) if of.is_floating() => {
            let offset = cast(lit(offset.clone()), of);
            let moved = if *asc { key.clone() - offset } else { key.clone() + offset };
            key.clone().is_null().or(moved.eq(key.clone()))
        }
        _ => key.clone().is_null(),
    }
}

fn is_xor(call: &WindowFunction) -> bool {
    call.fun.name() == "bit_xor" && call.params.args.len() == 1
}

/// Whether it is a RANGE that ends so much before the row's own key.
fn ends_early(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    frame.units == WindowFrameUnits::Range
        && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
        && call.params.order_by.len() == 1
}

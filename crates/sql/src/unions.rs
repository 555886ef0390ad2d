//! Which branches of unions share a type.
//!
//! DuckDB finds one for a whole chain of like unions, but a union in parentheses has its own. So `0.5 UNION ALL 1 UNION
//! ALL 'x'` has the text `1`, and with parentheses around the numbers `1.0`. DataFusion plans both as a pair in a pair.
//! What it would forget is marked in the syntax with a `LIMIT NULL`, which limits nothing, and is taken off the plan.
//! Unions are alike if they agree in ALL and in BY NAME.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result, ScalarValue};
use datafusion::logical_expr::{Distinct, Expr, Limit, LogicalPlan, Union};
use datafusion::sql::sqlparser::ast::{self, LimitClause, Query, SetExpr, SetOperator, Value, Values};

/// Of one query, but not of those inside it.
pub fn mark(query: &mut Query) {
    let mut bodies = vec![&mut *query.body];
    while let Some(body) = bodies.pop() {
        if let SetExpr::SetOperation { left, right, .. } = body {
            if is_in_parentheses(left) {
                limit_to_all(left);
            }
            bodies.extend([&mut **left, right]);
        }
    }
    // DataFusion casts the later turns to what it takes for the types of the first. The mark keeps its casts from ours.
    for cte in query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables) {
        if let SetExpr::SetOperation { op: SetOperator::Union, right, .. } = &mut *cte.query.body {
            limit_to_all(right);
        }
    }
}

fn is_in_parentheses(union: &SetExpr) -> bool {
    let SetExpr::Query(inner) = union else { return false };
    matches!(*inner.body, SetExpr::SetOperation { op: SetOperator::Union, .. })
        || is_in_parentheses(&inner.body)
}

fn limit_to_all(rows: &mut SetExpr) {
    in_parentheses(rows);
    if let SetExpr::Query(nested) = rows {
        let limit = Some(ast::Expr::value(Value::Null.with_empty_span()));
        nested.limit_clause = Some(LimitClause::LimitOffset { limit, offset: None, limit_by: Vec::new() });
    }
}

pub fn in_parentheses(rows: &mut SetExpr) {
    let none = SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows: Vec::new() });
    *rows = SetExpr::Query(Box::new(Query {
        with: None,
        body: std::mem::replace(rows, none).into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }));
}

/// Makes each chain one union. The later turns of a recursive CTE are left with their own types, for `adapt` to cast.
pub fn gather(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down_with_subqueries(|mut step| {
        while let Some(rows) = marked(&step) {
            step = LogicalPlan::clone(rows);
        }
        match &mut step {
            LogicalPlan::Union(union) => take_in_chain(union, false)?,
            LogicalPlan::Distinct(Distinct::All(rows)) => {
                if let LogicalPlan::Union(union) = Arc::make_mut(rows) {
                    take_in_chain(union, true)?;
                    // A UNION ALL before it is another chain, so this must not be visited as one.
                    *rows = LogicalPlan::clone(rows).map_children(gather)?.data.into();
                    return Ok(Transformed::new(step, true, TreeNodeRecursion::Jump));
                }
            }
            // EXCEPT and INTERSECT find their columns by name, and take two that a USING has merged for the first.
            LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull => {
                let [left, right] =
                    [&it.left, &it.right].map(|rows| rows.schema().columns().into_iter().map(Expr::Column));
                it.on = left.zip(right).collect();
            }
            LogicalPlan::RecursiveQuery(it) => {
                if let LogicalPlan::Projection(casts) = &*it.recursive_term
                    && let Some(rows) = marked(&casts.input)
                {
                    it.recursive_term = rows.clone();
                }
            }
            _ => {}
        }
        Ok(Transformed::yes(step))
    })
}

fn marked(step: &LogicalPlan) -> Option<&Arc<LogicalPlan>> {
    let LogicalPlan::Limit(Limit { skip: None, fetch: Some(fetch), input }) = step else { return None };
    matches!(**fetch, Expr::Literal(ScalarValue::Null, _)).then_some(input)
}

fn take_in_chain(union: &mut Union, is_distinct: bool) -> Result<()> {
    let (by_name, mut branches) = branches_of(union);
    let written = branches.len();
    loop {
        let earlier = match &*branches[0] {
            LogicalPlan::Distinct(Distinct::All(rows)) if is_distinct => &**rows,
            other if !is_distinct => other,
            _ => break,
        };
        let LogicalPlan::Union(earlier) = earlier else { break };
        let (also_by_name, earlier) = branches_of(earlier);
        if also_by_name != by_name {
            break;
        }
        branches.splice(..1, earlier);
    }
    if !by_name {
        union.inputs = branches;
    } else if branches.len() > written {
        *union = Union::try_new_by_name(branches)?;
    }
    Ok(())
}

/// Whether it is BY NAME, and its branches as they were written. All that DataFusion keeps of those words is a projection
/// around each branch, which shares the union's own schema.
fn branches_of(union: &Union) -> (bool, Vec<Arc<LogicalPlan>>) {
    let unwrapped = union.inputs.iter().map(|branch| match &**branch {
        LogicalPlan::Projection(it) if Arc::ptr_eq(&it.schema, &union.schema) => Some(it.input.clone()),
        _ => None,
    });
    match unwrapped.collect() {
        Some(branches) => (true, branches),
        None => (false, union.inputs.clone()),
    }
}

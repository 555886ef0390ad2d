//! Values that are computed in a step of their own, ahead of the one that uses them.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Window, ident};
use itertools::Itertools;

use crate::dialect::Kernel;

/// The operands that later rewrites would copy or move, and that do not bear it.
///
/// `x BETWEEN a AND b` becomes two comparisons, and `COALESCE(x, y)` a CASE, so a `random()` in `x` would be drawn twice.
/// And what an IN seeks goes into a join, where no correlated subquery can be.
pub fn operands(plan: LogicalPlan) -> Result<LogicalPlan> {
    compute(plan, |_, expr, ahead| {
        let take = |mut node: Expr| {
            let is_sought = matches!(node, Expr::InSubquery(_));
            for operand in copied(&mut node) {
                let take = |mut part: Expr| {
                    let is_correlated =
                        matches!(&part, Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty());
                    if part.is_volatile_node() || is_sought && is_correlated {
                        ahead.take(&mut part);
                    }
                    Ok(Transformed::yes(part))
                };
                *operand = std::mem::take(operand).transform_down(take).data()?;
            }
            Ok(Transformed::yes(node))
        };
        expr.transform_up(take).data()
    })
}

fn copied(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::Between(it) => vec![&mut it.expr],
        Expr::InList(it) => vec![&mut it.expr],
        Expr::InSubquery(it) => vec![&mut it.expr],
        Expr::SetComparison(it) => vec![&mut it.expr],
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            call.args.iter_mut().dropping_back(1).collect()
        }
        _ => Vec::new(),
    }
}

/// Whatever rows are sorted by. DataFusion works out the range of a computed key to see whether rows are in its order.
/// It cannot for the likes of `abs(x) < 1`, and then takes even those that it has just sorted for unsorted.
/// Nor can it sort rows that have no column, as for `ROW_NUMBER() OVER (ORDER BY 1)`.
pub fn sort_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    compute(plan, |is_sort, mut expr, ahead| {
        if is_sort {
            ahead.take_key(&mut expr);
            return Ok(expr);
        }
        let take = |mut node: Expr| {
            match &mut node {
                Expr::WindowFunction(call) => {
                    let params = &mut call.params;
                    let keys = params.order_by.iter_mut().map(|by| &mut by.expr);
                    keys.chain(&mut params.partition_by).for_each(|key| ahead.take_key(key));
                }
                Expr::AggregateFunction(call) => {
                    let params = &mut call.params;
                    for by in &mut params.order_by {
                        // Under DISTINCT the key must stay the same as the argument.
                        let same = params.args.first_mut().filter(|it| **it == by.expr);
                        same.into_iter().chain([&mut by.expr]).for_each(|key| ahead.take_key(key));
                    }
                }
                _ => {}
            }
            Ok(Transformed::yes(node))
        };
        expr.transform_up(take).data()
    })
}

/// What one step has had computed ahead of it.
#[derive(Default)]
struct Ahead(Vec<Expr>);

impl Ahead {
    fn name(at: usize) -> String {
        format!("#ahead {at}")
    }

    fn take(&mut self, value: &mut Expr) {
        self.0.push(std::mem::replace(value, ident(Self::name(self.0.len()))));
    }

    /// The windows of one step must keep the same keys.
    fn take_key(&mut self, key: &mut Expr) {
        let mut bare = key.clone().unalias();
        let is_plain = match Kernel::called_by(&bare) {
            Some((Kernel::Comparable, [float])) => float.try_as_col().is_some(),
            _ => bare.try_as_col().is_some(),
        };
        match self.0.iter().position(|it| *it == bare) {
            _ if is_plain => return,
            Some(at) => bare = ident(Self::name(at)),
            None => self.take(&mut bare),
        }
        *key = bare;
    }
}

/// `rewrite` is given each expression, and whether it is a key of a sort. Every step keeps its columns.
fn compute(plan: LogicalPlan, rewrite: fn(bool, Expr, &mut Ahead) -> Result<Expr>) -> Result<LogicalPlan> {
    use LogicalPlan::{Aggregate, Filter, Sort};
    let project =
        |items, rows: LogicalPlan| Projection::try_new(items, rows.into()).map(LogicalPlan::Projection);
    let columns = |rows: &LogicalPlan| rows.schema().columns().into_iter().map(Expr::Column).collect_vec();
    plan.transform_up_with_subqueries(|step| {
        if !matches!(
            step,
            LogicalPlan::Projection(_) | LogicalPlan::Window(_) | Aggregate(_) | Filter(_) | Sort(_)
        ) {
            return Ok(Transformed::no(step));
        }
        let (is_sort, names, mut ahead) =
            (matches!(step, Sort(_)), NamePreserver::new(&step), Ahead::default());
        let step = step
            .map_expressions(|expr| {
                let name = (!is_sort).then(|| names.save(&expr));
                let expr = rewrite(is_sort, expr, &mut ahead)?;
                Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
            })?
            .data;
        if ahead.0.is_empty() {
            return Ok(Transformed::yes(step));
        }
        let given = columns(&step);
        let mut values = ahead.0.into_iter().enumerate().map(|(at, value)| value.alias(Ahead::name(at)));
        let wider = |rows| {
            project(columns(&rows).into_iter().chain(&mut values).collect(), rows).map(Transformed::yes)
        };
        Ok(Transformed::yes(match step.map_children(wider)?.data {
            LogicalPlan::Window(it) => {
                project(given, LogicalPlan::Window(Window::try_new(it.window_expr, it.input)?))?
            }
            step @ (Filter(_) | Sort(_)) => project(given, step)?,
            step => step,
        }))
    })
    .data()
}

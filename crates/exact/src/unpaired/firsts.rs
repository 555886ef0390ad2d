//! The first pairs in some order, from the first rows of each kind.
//!
//! If ten rows of its own kind come before a row, by those keys of the order that read only its relation, then so do ten pairs before each
//! of its pairs. So it is in none of the first ten, and `arg_max` needs only one row of each kind.

use ballpark_sql::{Moved, is_fixed, may_fail};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, Projection, SortExpr, Window, WindowFrame, ident, lit,
};
use itertools::{Itertools, chain};

use super::{can_be_kinds, columns, lists_pairs, passed_on};

const PLACE: &str = "#place in its kind";

/// What the steps above one ask of its rows.
#[derive(Clone)]
struct Wanted {
    kinds: Vec<Expr>,
    order: Vec<SortExpr>,
    rows: usize,
}

pub fn applies(step: &LogicalPlan) -> bool {
    wanted_by(step).is_some()
}

fn wanted_by(step: &LogicalPlan) -> Option<Wanted> {
    let wanted = match step {
        LogicalPlan::Sort(sort) => Wanted { kinds: Vec::new(), order: sort.expr.clone(), rows: sort.fetch? },
        LogicalPlan::Aggregate(it) => {
            let first = |expr: &Expr| match expr.clone().unalias_nested().data {
                Expr::AggregateFunction(call) if call.func.name() == "first_value" => {
                    Some(call.params).filter(|it| it.null_treatment.is_none())
                }
                _ => None,
            };
            let calls: Vec<_> = it.aggr_expr.iter().map(first).collect::<Option<_>>()?;
            let order = calls.iter().map(|call| &call.order_by).all_equal_value().ok()?.clone();
            let tests = calls.iter().flat_map(|call| &call.filter).flat_map(|test| split_conjunction(test));
            let keys = it.group_expr.iter().flat_map(Expr::column_refs).cloned().map(Expr::Column);
            Wanted { kinds: chain(keys, tests.cloned()).collect(), order, rows: 1 }
        }
        _ => return None,
    };
    (lists_pairs(step.inputs()[0]) && !step.expressions().iter().any(is_fixed)).then_some(wanted)
}

pub fn rewrite(step: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    let Some(wanted) = wanted_by(&step) else { return Ok(step) };
    step.map_children(|input| thinned(input, wanted.clone(), moved).map(Transformed::yes)).data()
}

/// The same columns, and every row that can matter.
fn thinned(step: LogicalPlan, mut wanted: Wanted, moved: Moved) -> Result<LogicalPlan> {
    if !lists_pairs(&step) {
        return first_rows(step, wanted);
    }
    match &step {
        LogicalPlan::Filter(it) => wanted.kinds.extend(split_conjunction(&it.predicate).into_iter().cloned()),
        LogicalPlan::Projection(it) => wanted.write_out(&step, &it.expr)?,
        LogicalPlan::SubqueryAlias(it) => wanted.write_out(&step, &columns(&it.input))?,
        LogicalPlan::Join(it) => {
            wanted.kinds.extend(it.on.iter().flat_map(|(left, right)| [left.clone(), right.clone()]));
            wanted.kinds.extend(it.filter.iter().flat_map(split_conjunction).cloned());
        }
        _ => {}
    }
    let mut inputs = 0..passed_on(&step).len();
    step.map_children(|input| match inputs.next() {
        Some(_) => thinned(input.clone(), wanted.of(&input, moved), moved).map(Transformed::yes),
        None => Ok(Transformed::no(input)),
    })
    .data()
}

impl Wanted {
    /// In the terms of a step's input, from which it makes its columns as these `values`.
    fn write_out(&mut self, step: &LogicalPlan, values: &[Expr]) -> Result<()> {
        for expr in chain(&mut self.kinds, self.order.iter_mut().map(|by| &mut by.expr)) {
            let source = |part: Expr| match part.try_as_col() {
                Some(it) => {
                    Ok(Transformed::yes(values[step.schema().index_of_column(it)?].clone().unalias()))
                }
                None => Ok(Transformed::no(part)),
            };
            *expr = std::mem::take(expr).transform_up(source).data()?;
        }
        Ok(())
    }

    /// Of a value that this input cannot compute by itself, each column that it has tells kinds apart.
    fn of(&self, input: &LogicalPlan, moved: Moved) -> Self {
        let has = |column: &&_| input.schema().has_column(column);
        let is_own =
            |expr: &Expr| expr.column_refs().iter().all(has) && (moved == Moved::All || !may_fail(expr));
        let all = chain(&self.kinds, self.order.iter().map(|by| &by.expr));
        let parts =
            all.filter(|it| !is_own(it)).flat_map(|it| it.column_refs().into_iter().filter(has).sorted());
        let kinds =
            chain(self.kinds.iter().filter(|it| is_own(it)).cloned(), parts.cloned().map(Expr::Column));
        let order = self.order.iter().filter(|by| is_own(&by.expr) && by.expr.any_column_refs()).cloned();
        Self {
            kinds: kinds.filter(Expr::any_column_refs).unique().collect(),
            order: order.collect(),
            rows: self.rows,
        }
    }
}

fn first_rows(relation: LogicalPlan, Wanted { kinds, order, rows }: Wanted) -> Result<LogicalPlan> {
    if !can_be_kinds(&kinds, relation.schema()) {
        return Ok(relation);
    }
    // DataFusion does not always see that rows are sorted by a value that it computes twice.
    let (own, mut values) = (columns(&relation), columns(&relation));
    let mut computed = |value: Expr| {
        let name = format!("{PLACE} {}", values.len());
        values.push(value.alias(&name));
        ident(name)
    };
    let mut place = WindowFunction::new(row_number_udwf(), Vec::new());
    let order = order.into_iter().filter(|by| !kinds.contains(&by.expr)).unique_by(|by| by.expr.clone());
    place.params.order_by = order.map(|by| SortExpr { expr: computed(by.expr), ..by }).collect();
    place.params.partition_by = kinds.into_iter().map(computed).collect();
    place.params.window_frame = WindowFrame::new(Some(true));
    let keyed = LogicalPlan::Projection(Projection::try_new(values, relation.into())?);
    let numbered = Window::try_new(vec![Expr::from(place).alias(PLACE)], keyed.into())?;
    let firsts = Filter::try_new(ident(PLACE).lt_eq(lit(rows as u64)), LogicalPlan::Window(numbered).into())?;
    Projection::try_new(own, LogicalPlan::Filter(firsts).into()).map(LogicalPlan::Projection)
}

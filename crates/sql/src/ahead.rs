//! Values that are computed in a step of their own, ahead of the one that uses them.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, JoinType, Result, not_impl_err};
use datafusion::functions::math::expr_fn::random;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Projection, Sort, Window, ident, lit};
use itertools::Itertools;

use super::filters::outer_columns;
use super::marks::needs_a_mark;
use super::once;
use super::totals::is_correlated_value;
use super::unknowns::tests_of;
use crate::dialect::Kernel;

/// What their names begin with.
const AHEAD: &str = "#ahead ";

/// The operands that later rewrites would copy or move, and that do not bear it.
///
/// `x BETWEEN a AND b` becomes two comparisons, `COALESCE(x, y)` a CASE, and `AVG(x)` a sum and a count, so a `random()` in `x`
/// would be drawn twice. And a correlated subquery can be a value only in a filter or a select list, and not where an IN seeks it.
pub fn operands(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        Ok(Transformed::yes(match step {
            LogicalPlan::Join(join) => of_join(join)?,
            LogicalPlan::Sort(sort) => of_sort(sort)?,
            LogicalPlan::Values(mut it) => {
                for cell in it.values.iter_mut().flatten().filter(|cell| cell.is_volatile()) {
                    each_copied(cell, &mut |_| drawn_twice())?;
                }
                LogicalPlan::Values(it)
            }
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
                compute(step, |_, it, ahead| ahead.take_copied(it))?
            }
            _ => compute(step, |_, it, ahead| ahead.take_all(it))?,
        }))
    })
    .data()
}

fn drawn_twice() -> Result<()> {
    not_impl_err!(
        "here a random value under BETWEEN, IN or COALESCE would be drawn twice; select it in a subquery first"
    )
}

/// An uncorrelated subquery is answered once, however often it is copied.
fn is_drawn(part: &Expr) -> bool {
    match part {
        Expr::ScalarSubquery(it) => is_correlated_value(part) && once::has(&it.subquery, once::is_volatile),
        _ => part.is_volatile_node(),
    }
}

type Visit<'a> = &'a mut dyn FnMut(&mut Expr) -> Result<()>;

/// From the top down.
fn each(expr: &mut Expr, visit: Visit) -> Result<()> {
    let visited =
        std::mem::take(expr).transform_down(|mut part| visit(&mut part).map(|()| Transformed::yes(part)));
    *expr = visited.data()?;
    Ok(())
}

fn each_such(expr: &mut Expr, is_so: impl Fn(&Expr) -> bool, visit: Visit) -> Result<()> {
    each(expr, &mut |part| if is_so(part) { visit(part) } else { Ok(()) })
}

/// Each part that would be copied or moved, and does not bear it.
fn each_copied(expr: &mut Expr, visit: Visit) -> Result<()> {
    each(expr, &mut |node| {
        let is_sought = matches!(node, Expr::InSubquery(_));
        let is_harmed = |part: &Expr| is_drawn(part) || is_sought && is_correlated_value(part);
        copied(node).into_iter().try_for_each(|operand| each_such(operand, is_harmed, visit))
    })
}

/// No step can come ahead of a pair of rows. So a value is computed on the side whose row it names, and a random number is
/// mixed from one of each side.
fn of_join(mut join: Join) -> Result<LogicalPlan> {
    let Some(condition) = join.filter.take() else { return Ok(LogicalPlan::Join(join)) };
    let schemas = [join.left.schema().clone(), join.right.schema().clone()];
    let side_of = |value: &Expr| {
        schemas.iter().position(|side| outer_columns(value).iter().all(|it| side.has_column(it)))
    };
    let (mut values, mut between, mut above) = ([Vec::new(), Vec::new()], Vec::new(), Vec::new());
    let mut take = |side: usize, value: Expr| {
        let name = format!("{AHEAD}{} of {side}", values[side].len());
        values[side].push(value.alias(&name));
        ident(name)
    };
    for mut condition in split_conjunction_owned(condition.clone()) {
        if join.join_type == JoinType::Inner
            && condition.exists(|it| Ok(is_correlated_value(it) && side_of(it).is_none()))?
        {
            above.push(condition);
            continue;
        }
        each_such(&mut condition, is_correlated_value, &mut |value| match side_of(value) {
            Some(side) => {
                *value = take(side, std::mem::take(value));
                Ok(())
            }
            None => not_impl_err!(
                "in the ON of this join, a subquery that is a value may name only one of the two sides"
            ),
        })?;
        each_copied(&mut condition, &mut |draw| {
            if *draw != random() {
                return drawn_twice();
            }
            let [a, b] = [0, 1].map(|side| take(side, random()));
            *draw = (a.clone() * b.clone() * lit(f64::from(1 << 20)) + a + b) % lit(1.0);
            Ok(())
        })?;
        between.push(condition);
    }
    if values.iter().all(Vec::is_empty) && above.is_empty() {
        return Ok(LogicalPlan::Join(Join { filter: Some(condition), ..join }));
    }
    let given = join.schema.columns().into_iter().map(Expr::Column).collect_vec();
    let [left, right] = values;
    let (left, right) =
        (wider((*join.left).clone(), left)?.into(), wider((*join.right).clone(), right)?.into());
    let mut rows =
        LogicalPlan::Join(Join { left, right, filter: conjunction(between), ..join }).recompute_schema()?;
    if columns(&rows) != given {
        rows = project(given, rows)?;
    }
    match conjunction(above) {
        Some(test) => compute(LogicalPlan::Filter(Filter::try_new(test, rows.into())?), |_, it, ahead| {
            ahead.take_copied(it)
        }),
        None => Ok(rows),
    }
}

/// DataFusion selects the columns that an ORDER BY names, but not those that a subquery in it does.
fn of_sort(mut sort: Sort) -> Result<LogicalPlan> {
    let given = columns(&sort.input);
    let named = sort.expr.iter().flat_map(|by| outer_columns(&by.expr));
    let missing: Vec<Column> =
        named.filter(|it| !sort.input.schema().has_column(it)).unique().cloned().collect();
    let take = |_, key, ahead: &mut Ahead| ahead.take_all(key);
    match &*sort.input {
        _ if missing.is_empty() => compute(LogicalPlan::Sort(sort), take),
        LogicalPlan::Projection(it) => {
            let items = it.expr.iter().cloned().chain(missing.into_iter().map(Expr::Column));
            sort.input = project(items.collect(), (*it.input).clone())?.into();
            project(given, compute(LogicalPlan::Sort(sort), take)?)
        }
        _ => not_impl_err!("a subquery in this ORDER BY may name only the columns that are selected"),
    }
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
    plan.transform_up_with_subqueries(|step| keys_of_step(step).map(Transformed::yes)).data()
}

fn keys_of_step(step: LogicalPlan) -> Result<LogicalPlan> {
    compute(step, |is_sort, mut expr, ahead| {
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
struct Ahead {
    /// The number of the first. Its rows may have values of an earlier rewrite.
    first: usize,
    values: Vec<Expr>,
    /// The value and the FILTER of each sum or count that has a random number, as they were written and as they are now.
    summed: Vec<(Summed, Summed)>,
}

type Summed = (Expr, Option<Box<Expr>>);

impl Ahead {
    fn of(step: &LogicalPlan) -> Self {
        let fields = step.inputs().into_iter().flat_map(|rows| rows.schema().fields().iter());
        let taken = fields.filter_map(|it| it.name().strip_prefix(AHEAD)?.parse::<u32>().ok());
        Self { first: taken.max().map_or(0, |last| last as usize + 1), ..Self::default() }
    }

    fn name(&self, at: usize) -> String {
        format!("{AHEAD}{}", self.first + at)
    }

    fn take(&mut self, value: &mut Expr) {
        let name = self.name(self.values.len());
        self.values.push(std::mem::replace(value, ident(name)));
    }

    fn take_copied(&mut self, mut expr: Expr) -> Result<Expr> {
        each_copied(&mut expr, &mut |part| {
            self.take(part);
            Ok(())
        })?;
        Ok(expr)
    }

    /// For a step in which no subquery that becomes a join can be a value.
    fn take_all(&mut self, mut expr: Expr) -> Result<Expr> {
        let is_in = |it: &Expr| matches!(it, Expr::InSubquery(among) if !among.negated);
        each(&mut expr, &mut |part| {
            // Once it has been taken, nothing else would show that an IN is only tested.
            let is_tested = matches!(part, Expr::IsTrue(it) if is_in(it));
            for test in tests_of(part).into_iter().filter(|it| !is_tested && is_in(it)) {
                *test = std::mem::take(test).is_true();
            }
            match part {
                // What is taken has no step ahead of its own.
                _ if is_tested || needs_a_mark(part) => {
                    each_copied(part, &mut |_| {
                        not_impl_err!(
                            "here a random value or a correlated subquery cannot be sought; select it in a subquery first"
                        )
                    })?;
                    self.take_key(part)
                }
                Expr::AggregateFunction(it) => {
                    self.take_summed(it.func.name(), &mut it.params.args, &mut it.params.filter)?
                }
                Expr::WindowFunction(it) => {
                    self.take_summed(it.fun.name(), &mut it.params.args, &mut it.params.filter)?
                }
                _ if is_correlated_value(part) => self.take_key(part),
                _ => {}
            }
            Ok(())
        })?;
        self.take_copied(expr)
    }

    /// The sum and the count that an AVG has become must see the same numbers. So must a BIT_XOR and its count.
    fn take_summed(&mut self, name: &str, args: &mut [Expr], filter: &mut Option<Box<Expr>>) -> Result<()> {
        let value = match (name, args) {
            ("sum", [Expr::ScalarFunction(summand)]) if summand.args.len() == 1 => &mut summand.args[0],
            ("count" | "bit_xor", [value]) => value,
            _ => return Ok(()),
        };
        if !value.is_volatile() && !filter.as_deref().is_some_and(Expr::is_volatile) {
            return Ok(());
        }
        let written = (value.clone(), filter.clone());
        if let Some((_, taken)) = self.summed.iter().find(|it| it.0 == written) {
            (*value, *filter) = taken.clone();
            return Ok(());
        }
        for operand in filter.as_deref_mut().into_iter().chain([&mut *value]) {
            each_such(operand, Expr::is_volatile_node, &mut |draw| {
                self.take(draw);
                Ok(())
            })?;
        }
        self.summed.push((written, (value.clone(), filter.clone())));
        Ok(())
    }

    /// The windows of one step must keep the same keys.
    fn take_key(&mut self, key: &mut Expr) {
        let mut bare = key.clone().unalias();
        let is_plain = match Kernel::called_by(&bare) {
            Some((Kernel::Comparable, [float])) => float.try_as_col().is_some(),
            _ => bare.try_as_col().is_some(),
        };
        match self.values.iter().position(|it| *it == bare) {
            _ if is_plain => return,
            Some(at) => bare = ident(self.name(at)),
            None => self.take(&mut bare),
        }
        *key = bare;
    }
}

/// `rewrite` is given each expression, and whether it is a key of a sort. The step keeps its columns.
fn compute(step: LogicalPlan, rewrite: fn(bool, Expr, &mut Ahead) -> Result<Expr>) -> Result<LogicalPlan> {
    use LogicalPlan::{Aggregate, Filter, Sort};
    if !matches!(
        step,
        LogicalPlan::Projection(_) | LogicalPlan::Window(_) | Aggregate(_) | Filter(_) | Sort(_)
    ) {
        return Ok(step);
    }
    let (is_sort, names, mut ahead) = (matches!(step, Sort(_)), NamePreserver::new(&step), Ahead::of(&step));
    let step = step
        .map_expressions(|expr| {
            let name = (!is_sort).then(|| names.save(&expr));
            let expr = rewrite(is_sort, expr, &mut ahead)?;
            Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
        })?
        .data;
    if ahead.values.is_empty() {
        return Ok(step);
    }
    let given = columns(&step);
    let mut values = std::mem::take(&mut ahead.values)
        .into_iter()
        .enumerate()
        .map(|(at, value)| value.alias(ahead.name(at)));
    match step.map_children(|rows| wider(rows, values.by_ref().collect()).map(Transformed::yes))?.data {
        LogicalPlan::Window(it) => {
            project(given, LogicalPlan::Window(Window::try_new(it.window_expr, it.input)?))
        }
        step @ (Filter(_) | Sort(_)) => project(given, step),
        step => Ok(step),
    }
}

fn wider(rows: LogicalPlan, values: Vec<Expr>) -> Result<LogicalPlan> {
    if values.is_empty() { Ok(rows) } else { project([columns(&rows), values].concat(), rows) }
}

fn project(items: Vec<Expr>, rows: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(items, rows.into()).map(LogicalPlan::Projection)
}

fn columns(rows: &LogicalPlan) -> Vec<Expr> {
    rows.schema().columns().into_iter().map(Expr::Column).collect()
}

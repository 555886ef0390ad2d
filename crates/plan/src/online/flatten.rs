//! A logical plan as the few lists that sampling cares about.
//!
//! Projections and aliases vanish, because each expression is rewritten in terms of the stored columns. So
//! subqueries and CTEs that only filter, compute and join are the same as a flat query from here on.

use arrow::datatypes::{DataType, FieldRef};
use ballpark_finalize::Outline;
use ballpark_sql::columns::{Inputs, is_strict};
use ballpark_sql::{Input, NESTED, Planned, obstacle, reason_against, substitute};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, FetchType, LogicalPlan, Operator, SkipType, cast,
};
use itertools::Itertools;

use super::asof;
use super::by_key::{ByKey, is_grouped};
use super::scope::Scope;
use super::{naming, regression};
use crate::JoinKind;

#[derive(Clone)]
pub struct Query {
    pub block: Block,
    pub groups: Vec<Expr>,
    pub aggregates: Vec<AggregateFunction>,
    pub outline: Outline,
    /// Present if what it aggregates are the groups of another aggregation.
    pub by_key: Option<ByKey>,
    pub has_regression: bool,
}

/// Every combination of rows of `tables`, joined to each of `attached`, where all `predicates` hold.
#[derive(Clone, Default)]
pub struct Block {
    pub tables: Vec<usize>,
    pub attached: Vec<Attached>,
    pub predicates: Vec<Expr>,
}

/// The right side of a left, semi or anti join, or of any join if it is aggregated first.
#[derive(Clone)]
pub struct Attached {
    pub kind: JoinKind,
    pub block: Block,
    pub on: Vec<Expr>,
    pub summary: Option<ByKey>,
}

impl Block {
    pub fn inputs(&self) -> Inputs {
        let own = self.tables.iter().map(|input| 1 << input);
        own.chain(self.attached.iter().map(|attached| attached.block.inputs())).fold(0, |a, b| a | b)
    }

    /// Makes an inner join of each left join whose unmatched rows a predicate would drop anyway. Otherwise,
    /// in `a LEFT JOIN b .. JOIN c ON c.k = b.k`, c could not reach a by way of b, and would meet all of it.
    pub fn tighten(&mut self, scope: &Scope) {
        let is_needed = |attached: &Attached, predicates: &[Expr]| {
            let mut compared = predicates.iter().filter_map(equality).flat_map(|(a, b)| [a, b]);
            attached.kind == JoinKind::Left
                && !asof::is_among(&attached.on)
                && compared
                    .any(|side| is_strict(side) && scope.inputs_of(side) & attached.block.inputs() != 0)
        };
        while let Some(at) = self.attached.iter().position(|it| is_needed(it, &self.predicates)) {
            self.make_inner(at);
        }
        self.attached.iter_mut().for_each(|attached| attached.block.tighten(scope));
    }

    pub fn make_inner(&mut self, at: usize) {
        if self.attached[at].summary.is_some() {
            return self.attached[at].kind = JoinKind::Inner;
        }
        let Attached { block, on, .. } = self.attached.remove(at);
        self.tables.extend(block.tables);
        self.attached.splice(at..at, block.attached);
        self.predicates.extend(block.predicates.into_iter().chain(on));
    }

    fn largest_rows(&self, scope: &Scope) -> f64 {
        self.tables.iter().map(|&input| scope.facts(input).table_rows()).fold(0.0, f64::max)
    }

    /// The most joined rows that there can be in which the `absent` inputs have no partner.
    pub fn most_rows_without(&self, absent: Inputs, scope: &Scope) -> f64 {
        let is_null = |side: &Expr| is_strict(side) && scope.inputs_of(side) & absent != 0;
        let may_multiply = |Attached { kind, block, on, .. }: &&Attached| {
            matches!(kind, JoinKind::Left | JoinKind::Inner)
                && block.inputs() & absent == 0
                && !on.iter().filter_map(equality).any(|(a, b)| is_null(a) || is_null(b))
        };
        let partners =
            self.attached.iter().filter(may_multiply).map(|it| it.block.most_rows_without(0, scope));
        let own = self.tables.iter().map(|&input| scope.facts(input).table_rows());
        own.chain(partners.map(|rows| rows.max(1.0))).product()
    }
}

impl Query {
    /// What is computed from the joined rows.
    pub fn read_from_rows(&self) -> Vec<Expr> {
        let calls = self.aggregates.iter().cloned().map(Expr::AggregateFunction);
        match &self.by_key {
            Some(by_key) => by_key.reads().cloned().collect(),
            None => self.groups.iter().cloned().chain(calls).collect(),
        }
    }

    /// A key's first row comes with all its columns.
    fn drop_unread_firsts(&mut self) {
        let calls = self.aggregates.iter().cloned().map(Expr::AggregateFunction).collect_vec();
        let inner = self.by_key.iter().flat_map(ByKey::reads);
        let exprs = calls.iter().chain(&self.groups).chain(inner).chain(naming::expressions(&self.block));
        let read = exprs.flat_map(Expr::column_refs).cloned().collect();
        let summaries = self.block.attached.iter_mut().filter_map(|it| it.summary.as_mut());
        summaries.chain(&mut self.by_key).for_each(|it| it.drop_unread(&read));
    }

    /// In `days LEFT JOIN sales`, the days would be sampled and all the sales read before any estimate. But if
    /// only sales are aggregated, a day with none adds nothing. So the inner join has the same estimates, and its
    /// sales can be sampled. It lacks only the empty groups. Returns the right side of the join that was made inner.
    pub fn leave_out_unmatched(&mut self, scope: &Scope) -> Option<Inputs> {
        const WORTH_SAMPLING: f64 = 300e3;
        let is_shard_key =
            |key: &Expr| scope.inputs.values().any(|it| it.shard_key() == Some(scope.uncast(key)));
        let should = |Attached { kind, block, on, summary }: &Attached| {
            let is_null_if_unmatched = |call: &AggregateFunction| {
                call.params
                    .args
                    .first()
                    .is_some_and(|it| is_strict(it) && scope.inputs_of(it) & block.inputs() != 0)
            };
            let is_aligned = on.iter().filter_map(equality).any(|(a, b)| is_shard_key(a) && is_shard_key(b));
            *kind == JoinKind::Left
                && !asof::is_among(on)
                && self.by_key.is_none()
                && summary.is_none()
                && !is_aligned
                && block.largest_rows(scope) > WORTH_SAMPLING.max(4.0 * self.block.largest_rows(scope))
                && self.aggregates.iter().all(is_null_if_unmatched)
        };
        let at = self.block.attached.iter().position(should)?;
        let partners = self.block.attached[at].block.inputs();
        self.block.make_inner(at);
        self.block.tighten(scope);
        Some(partners)
    }
}

pub fn equality(predicate: &Expr) -> Option<(&Expr, &Expr)> {
    match predicate {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((left, right)),
        _ => None,
    }
}

pub fn flatten(plan: &LogicalPlan, inputs: &[Input], scope: &mut Scope) -> Planned<Query> {
    if inputs.len() > Inputs::BITS as usize {
        return obstacle("it reads too many tables");
    }
    let mut query = Flattener { inputs, scope }.groups(plan)?;
    query.block.tighten(scope);
    query.drop_unread_firsts();
    if scope.inputs.len() < inputs.len() {
        return obstacle("its answer does not depend on one of its tables");
    }
    Ok(query)
}

pub struct Flattener<'a> {
    pub inputs: &'a [Input],
    pub scope: &'a mut Scope,
}

impl Flattener<'_> {
    /// The part of the plan from the aggregation up.
    pub fn groups(&mut self, plan: &LogicalPlan) -> Planned<Query> {
        use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias};
        let input = match plan {
            LogicalPlan::Aggregate(aggregate) => return self.aggregate(aggregate),
            Projection(_) | Filter(_) | Sort(_) | Limit(_) | SubqueryAlias(_) => plan.inputs()[0],
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let query = self.groups(input).ok();
                let is_distinct =
                    |it: &Query| it.outline.keys.iter().all(|key| it.outline.outputs.contains(key));
                return query.filter(is_distinct).map_or_else(|| obstacle(reason_against(plan)), Ok);
            }
            LogicalPlan::Join(_) | LogicalPlan::TableScan(_) => {
                let aggregates = plan.exists(|node| Ok(matches!(node, LogicalPlan::Aggregate(_))))?;
                return obstacle(if aggregates {
                    NESTED
                } else {
                    "it lists rows rather than aggregating them"
                });
            }
            other => return obstacle(reason_against(other)),
        };
        let mut query = self.groups(input)?;
        let outline = &mut query.outline;
        let outputs = outline.outputs.clone();
        let rewrite = |expr: &Expr| substitute(expr, input.schema(), &outputs);
        match plan {
            Filter(_) | Sort(_) if outline.fetch.is_some() || outline.skip > 0 => {
                return obstacle("it goes on to filter or sort after a LIMIT");
            }
            Projection(projection) => {
                outline.outputs = projection.expr.iter().map(rewrite).collect::<Planned<_>>()?
            }
            Filter(filter) => outline.having.push(rewrite(&filter.predicate)?),
            Sort(sort) => {
                let order = sort.expr.iter().map(|by| Ok(by.with_expr(rewrite(&by.expr)?)));
                (outline.order, outline.fetch) = (order.collect::<Planned<_>>()?, sort.fetch);
            }
            Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => {
                    let left = outline.fetch.map(|before| before.saturating_sub(skip));
                    outline.fetch = left.into_iter().chain(fetch).min();
                    outline.skip = outline.skip.saturating_add(skip);
                }
                _ => return obstacle("its LIMIT is not a constant"),
            },
            _ => {}
        }
        Ok(query)
    }

    fn aggregate(&mut self, node: &datafusion::logical_expr::Aggregate) -> Planned<Query> {
        let (block, columns, by_key) = if is_grouped(&node.input) {
            let Query { block, groups, aggregates, outline, by_key: None, has_regression: false } =
                self.groups(&node.input)?
            else {
                return obstacle(NESTED);
            };
            (block, outline.outputs.clone(), Some(ByKey { groups, aggregates, outline }))
        } else {
            let (block, columns) = self.rows(&node.input)?;
            (block, columns, None)
        };
        let rewrite = |expr: &Expr| substitute(expr, node.input.schema(), &columns);
        // A key that is named twice has only one column in the schema.
        let groups = node.group_expr.iter().unique().map(rewrite).collect::<Planned<Vec<_>>>()?;
        let (of_keys, of_calls) = node.schema.fields().split_at(groups.len());
        let key = |(at, field): (usize, &FieldRef)| {
            self.scope.define(format!("#{at}"), field.data_type().clone(), 0)
        };
        let keys = of_keys.iter().enumerate().map(key).collect_vec();
        let mut outline = Outline { outputs: keys.clone(), keys, ..Outline::default() };
        let (mut aggregates, mut has_regression) = (Vec::new(), false);
        for (expr, field) in node.aggr_expr.iter().zip(of_calls) {
            let Expr::AggregateFunction(call) = rewrite(expr)? else { return obstacle(NESTED) };
            let mut column = |call: AggregateFunction, of: DataType, scope: &mut Scope| {
                let at = aggregates.iter().position(|known| *known == call).unwrap_or_else(|| {
                    outline.aggregates.push(scope.define(
                        format!("#{}", groups.len() + aggregates.len()),
                        of,
                        0,
                    ));
                    aggregates.push(call);
                    aggregates.len() - 1
                });
                outline.aggregates[at].clone()
            };
            let of = field.data_type().clone();
            let expanded = regression::expand(&call, self.scope, &mut column).map(|it| cast(it, of.clone()));
            has_regression |= expanded.is_some();
            let output = expanded.unwrap_or_else(|| column(call, of, self.scope));
            outline.outputs.push(output);
        }
        Ok(Query { block, groups, aggregates, outline, by_key, has_regression })
    }
}

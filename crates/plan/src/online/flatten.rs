//! A logical plan as the few lists that sampling cares about.
//!
//! Projections and aliases vanish, because each expression is rewritten in terms of the stored columns. So
//! subqueries and CTEs that only filter, compute and join are the same as a flat query from here on.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, NullEquality};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    BinaryExpr, Expr, FetchType, Join, JoinType, LogicalPlan, Operator, SkipType, SortExpr,
};
use itertools::Itertools;

use super::scope::{Inputs, Scope, is_strict};
use super::{Planned, obstacle};
use crate::sql::Reference;
use crate::{Input, JoinKind};

pub struct Query {
    pub block: Block,
    pub groups: Vec<Expr>,
    pub aggregates: Vec<AggregateFunction>,
    pub outline: Outline,
}

/// Every combination of rows of `tables`, joined to each of `attached`, where all `predicates` hold.
#[derive(Default)]
pub struct Block {
    pub tables: Vec<usize>,
    pub attached: Vec<Attached>,
    pub predicates: Vec<Expr>,
}

/// The right side of a left, semi or anti join.
pub struct Attached {
    pub kind: JoinKind,
    pub block: Block,
    pub on: Vec<Expr>,
}

/// What is done with the groups. Its expressions read `keys` and `aggregates`.
#[derive(Default)]
pub struct Outline {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Expr>,
    pub having: Vec<Expr>,
    pub order: Vec<SortExpr>,
    pub skip: usize,
    pub fetch: Option<usize>,
    pub outputs: Vec<Expr>,
}

impl Block {
    pub fn inputs(&self) -> Inputs {
        let own = self.tables.iter().map(|input| 1 << input);
        own.chain(self.attached.iter().map(|attached| attached.block.inputs())).fold(0, |a, b| a | b)
    }

    /// Makes an inner join of each left join whose unmatched rows a predicate would drop anyway. Otherwise,
    /// in `a LEFT JOIN b .. JOIN c ON c.k = b.k`, c could not reach a by way of b, and would meet all of it.
    fn tighten(&mut self, scope: &Scope) {
        let is_needed = |attached: &Attached, predicates: &[Expr]| {
            let mut compared = predicates.iter().filter_map(equality).flat_map(|(a, b)| [a, b]);
            attached.kind == JoinKind::Left
                && compared
                    .any(|side| is_strict(side) && scope.inputs_of(side) & attached.block.inputs() != 0)
        };
        while let Some(at) = self.attached.iter().position(|it| is_needed(it, &self.predicates)) {
            let Attached { block, on, .. } = self.attached.remove(at);
            self.tables.extend(block.tables);
            self.attached.splice(at..at, block.attached);
            self.predicates.extend(block.predicates.into_iter().chain(on));
        }
        self.attached.iter_mut().for_each(|attached| attached.block.tighten(scope));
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
    if scope.inputs.len() < inputs.len() {
        return obstacle("its answer does not depend on one of its tables");
    }
    Ok(query)
}

struct Flattener<'a> {
    inputs: &'a [Input],
    scope: &'a mut Scope,
}

impl Flattener<'_> {
    /// The part of the plan from the aggregation up.
    fn groups(&mut self, plan: &LogicalPlan) -> Planned<Query> {
        use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias};
        let input = match plan {
            LogicalPlan::Aggregate(aggregate) => return self.aggregate(aggregate),
            Projection(_) | Filter(_) | Sort(_) | Limit(_) | SubqueryAlias(_) => plan.inputs()[0],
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
            Filter(_) | Sort(_) | Limit(_) if outline.fetch.is_some() || outline.skip > 0 => {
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
                    (outline.skip, outline.fetch) = (skip, fetch)
                }
                _ => return obstacle("its LIMIT is not a constant"),
            },
            _ => {}
        }
        Ok(query)
    }

    fn aggregate(&mut self, node: &datafusion::logical_expr::Aggregate) -> Planned<Query> {
        let (block, columns) = self.rows(&node.input)?;
        let rewrite = |expr: &Expr| substitute(expr, node.input.schema(), &columns);
        // A key that is named twice has only one column in the schema.
        let groups = node.group_expr.iter().unique().map(rewrite).collect::<Planned<Vec<_>>>()?;
        let mut aggregates = Vec::new();
        for expr in &node.aggr_expr {
            let Expr::AggregateFunction(call) = rewrite(expr)? else { return obstacle(NESTED) };
            aggregates.push(call);
        }
        let fields = node.schema.fields().iter().enumerate();
        let outputs: Vec<_> = fields
            .map(|(at, field)| self.scope.define(format!("#{at}"), field.data_type().clone(), 0))
            .collect();
        let (keys, values) = outputs.split_at(groups.len());
        let outline = Outline { keys: keys.into(), aggregates: values.into(), outputs, ..Outline::default() };
        Ok(Query { block, groups, aggregates, outline })
    }

    /// The part below the aggregation, and what each of its columns holds.
    fn rows(&mut self, plan: &LogicalPlan) -> Planned<(Block, Vec<Expr>)> {
        match plan {
            LogicalPlan::TableScan(scan) => {
                let first_use = Reference::of(scan).filter(|it| !self.scope.inputs.contains_key(&it.input));
                let Some(Reference { input, table }) = first_use else { return obstacle(SUBQUERY) };
                let columns = self.scope.add_input(*input, &self.inputs[*input].alias, table);
                Ok((Block { tables: vec![*input], ..Block::default() }, columns))
            }
            LogicalPlan::SubqueryAlias(alias) => self.rows(&alias.input),
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => self.rows(&sort.input),
            LogicalPlan::Projection(projection) => {
                let (block, columns) = self.rows(&projection.input)?;
                let rewrite = |expr| substitute(expr, projection.input.schema(), &columns);
                Ok((block, projection.expr.iter().map(rewrite).collect::<Planned<_>>()?))
            }
            LogicalPlan::Filter(filter) => {
                let (mut block, columns) = self.rows(&filter.input)?;
                let predicate = substitute(&filter.predicate, filter.input.schema(), &columns)?;
                block.predicates.extend(split_conjunction_owned(predicate));
                Ok((block, columns))
            }
            LogicalPlan::Join(join) => self.join(join),
            other => obstacle(reason_against(other)),
        }
    }

    fn join(&mut self, join: &Join) -> Planned<(Block, Vec<Expr>)> {
        let (left, right) = (self.rows(&join.left)?, self.rows(&join.right)?);
        if join.null_equality == NullEquality::NullEqualsNull && !join.on.is_empty() {
            return obstacle("it uses INTERSECT or EXCEPT");
        }
        let both = [left.1.as_slice(), &right.1].concat();
        let schema = join.left.schema().join(join.right.schema())?;
        let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let mut on = Vec::new();
        for condition in keys.chain(join.filter.clone()) {
            on.extend(split_conjunction_owned(substitute(&condition, &schema, &both)?));
        }
        let never_null = |(a, b)| !self.scope.may_be_null(a) && !self.scope.may_be_null(b);
        if join.null_aware && !on.iter().all(|condition| equality(condition).is_some_and(never_null)) {
            return obstacle("one unread NULL could empty its NOT IN; NOT EXISTS has no such rule");
        }

        let (kind, (mut block, kept), (mut other, filled)) = match join.join_type {
            JoinType::Inner => (JoinKind::Inner, left, right),
            JoinType::Left => (JoinKind::Left, left, right),
            JoinType::Right => (JoinKind::Left, right, left),
            JoinType::LeftSemi => (JoinKind::Semi, left, right),
            JoinType::RightSemi => (JoinKind::Semi, right, left),
            JoinType::LeftAnti => (JoinKind::Anti, left, right),
            JoinType::RightAnti => (JoinKind::Anti, right, left),
            JoinType::Full => return obstacle("it uses a FULL JOIN"),
            JoinType::LeftMark | JoinType::RightMark => return obstacle(SUBQUERY),
        };
        if kind == JoinKind::Inner {
            block.tables.extend(other.tables);
            block.attached.extend(other.attached);
            block.predicates.extend(other.predicates.into_iter().chain(on));
            return Ok((block, both));
        }
        let inside = other.inputs();
        if kind == JoinKind::Left {
            // Computed after the join, `SELECT 1` would no longer be NULL where there is no partner.
            if !filled.iter().all(is_strict) {
                return obstacle("it computes a column on the optional side of an outer join");
            }
            self.scope
                .inputs
                .iter_mut()
                .for_each(|(input, facts)| facts.optional |= inside >> input & 1 == 1);
        }
        let (own, on): (Vec<_>, _) = on.into_iter().partition(|it| self.scope.inputs_of(it) & !inside == 0);
        other.predicates.extend(own);
        block.attached.push(Attached { kind, block: other, on });
        Ok((block, if kind == JoinKind::Left { both } else { kept }))
    }
}

const NESTED: &str = "it aggregates inside a subquery, and a sample of sums is not a sample of rows";
const SUBQUERY: &str = "one of its subqueries cannot be turned into a plain join";

fn reason_against(plan: &LogicalPlan) -> &'static str {
    match plan {
        LogicalPlan::Aggregate(_) => NESTED,
        LogicalPlan::Window(_) => "it uses a window function",
        LogicalPlan::Distinct(_) => "it uses DISTINCT or UNION, and no sample tells which values it missed",
        LogicalPlan::RecursiveQuery(_) => "it is recursive",
        LogicalPlan::Union(_) => "it uses UNION",
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => "it has a LIMIT inside a subquery",
        LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => "some of its rows come from no table",
        _ => SUBQUERY,
    }
}

/// Replaces each column of `schema` by what it holds.
fn substitute(expr: &Expr, schema: &DFSchema, columns: &[Expr]) -> Planned<Expr> {
    // The walks that follow recurse.
    const MOST_NODES: usize = 500;
    let rewritten = expr.clone().transform_up(|node| match node {
        Expr::Column(column) => Ok(Transformed::yes(columns[schema.index_of_column(&column)?].clone())),
        Expr::Alias(alias) => Ok(Transformed::yes(*alias.expr)),
        other => Ok(Transformed::no(other)),
    });
    let rewritten = rewritten.data()?;
    let (mut nodes, mut reason) = (0, None);
    rewritten.apply(|node| {
        nodes += usize::from(node.as_literal().is_none());
        reason = match node {
            Expr::ScalarSubquery(_) => {
                Some("it uses the value of a subquery, which only all the data can give")
            }
            Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => Some(SUBQUERY),
            Expr::OuterReferenceColumn(..) => Some(SUBQUERY),
            Expr::GroupingSet(_) => Some("it uses ROLLUP, CUBE or GROUPING SETS"),
            _ if node.is_volatile_node() => Some("it calls a function that gives a new value each time"),
            _ => (nodes > MOST_NODES).then_some("one of its expressions is too large"),
        };
        Ok(if reason.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    reason.map_or(Ok(rewritten), obstacle)
}

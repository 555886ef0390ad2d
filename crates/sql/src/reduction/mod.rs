//! Full semi-join reduction, for a query whose joins have been found to list far more pairs than they take rows.
//!
//! No statistic says which join will drop a hot key, and so no order of joins is safe. But every order is, once each relation
//! has lost the rows that any join would drop (Yannakakis, 1981):
//!
//! ```sql
//! a JOIN b ON a.k = b.k JOIN c ON c.b = b.id
//! -- reads, in the place of a,
//! a WHERE k IN (SELECT k FROM b WHERE id IN (SELECT b FROM c))
//! ```
//!
//! and likewise for `b` and `c`. Each such test takes linear time. The joins themselves stay, so a test may keep any row, and must
//! drop only those that can make no difference. Every relation is read once for each of the others, which is why no query begins so.

mod full_joins;
mod one_sided;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Extension, Filter, Join, LogicalPlan, Operator, Projection, binary_expr,
};
use itertools::Itertools;

pub use self::one_sided::has_one_sided_test;
use self::one_sided::with_tests_as_keys;
use super::columns::is_strict;
use super::duplicates::Comparison;
use super::once::{Once, has, is_unsteady};
use super::sieves::{Moved, is_fixed, may_fail};
use super::sweep::Sweep;

/// A region that would grow to more steps is left as it is.
const MOST_STEPS: usize = 4096;
/// A column that is computed in more parts is not followed, since each layer of a query could double them.
const MOST_PARTS: usize = 64;

/// The same rows. With [`Moved::All`], a key may be computed for a row that the plan would have dropped before that.
pub fn fully_reduced(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    Reducer { moved, names: 0 }.reduce(with_tests_as_keys(plan, moved)?)
}

/// Whether it has a join whose pairs something else could drop, or that it could drop itself before it tries them.
pub fn may_drop_pairs(plan: &LogicalPlan) -> bool {
    let is_outer = |step: &LogicalPlan| matches!(step, LogicalPlan::Join(it) if it.join_type.is_outer());
    count(plan, is_join) > 1
        || has(plan, |step| matches!(step, LogicalPlan::Join(it) if has_one_sided_test(it)))
        || count(plan, |step| matches!(step, LogicalPlan::Filter(_)) && has(step, is_outer)) > 0
}

fn count(plan: &LogicalPlan, counts: impl Fn(&LogicalPlan) -> bool) -> usize {
    let mut steps = 0;
    _ = plan.apply_with_subqueries(|step| {
        steps += usize::from(counts(step));
        Ok(TreeNodeRecursion::Continue)
    });
    steps
}

/// A tree of joins, filters and projections, taken apart. What lies beneath it are its relations.
#[derive(Default)]
struct Region {
    relations: Vec<LogicalPlan>,
    /// The rows of `target` that have no partner in `source` make no difference.
    needs: Vec<Link>,
    /// Nor do those that have partners, none of which passes the condition. With no condition, none does.
    exclusions: Vec<(Link, Option<Expr>)>,
    /// The outer joins that pad the rows of `target` which have no partner in `source`.
    paddings: Vec<Link>,
    /// The joins that only say whether a row of `target` has one, as for an EXISTS under an OR.
    marks: Vec<Link>,
    /// Conditions on one relation and its marks.
    tests: Vec<Origin>,
    /// Conditions on one relation alone.
    filters: Vec<Origin>,
}

/// Keys of two relations, the target's first.
#[derive(Clone)]
struct Link {
    target: usize,
    source: usize,
    on: Vec<(Expr, Expr)>,
    /// Comparisons that a partner must pass too, if [a sort](super::sweep) can answer them.
    compared: Vec<(Expr, Operator, Expr)>,
    nulls: NullEquality,
}

/// A value, as one of the row of a single relation.
#[derive(Clone)]
struct Origin {
    relation: usize,
    expr: Expr,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Plain,
    /// It also reads the relation's marks.
    Marked,
    /// It is so only in the rows that an outer join has found a partner for. Such a relation has no marks.
    Padded,
}

/// For each column of a step.
type Origins = Vec<Option<Origin>>;

/// Whether a step belongs to a region, and if so, which of its inputs must be a relation whatever it is.
fn in_region(step: &LogicalPlan) -> Option<Option<usize>> {
    use JoinType::*;
    match step {
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => Some(None),
        LogicalPlan::Join(join) => match join.join_type {
            Inner | LeftSemi | RightSemi => Some(None),
            Left | LeftAnti | LeftMark => Some(Some(1)),
            Right | RightAnti | RightMark => Some(Some(0)),
            Full => None,
        },
        _ => None,
    }
}

impl Region {
    fn add(&mut self, step: &LogicalPlan, is_relation: bool) -> Origins {
        let Some(optional) = in_region(step).filter(|_| !is_relation) else {
            let relation = self.relations.len();
            self.relations.push(step.clone());
            let own = |column| Some(Origin { relation, expr: Expr::Column(column), kind: Kind::Plain });
            return step.schema().columns().into_iter().map(own).collect();
        };
        let inputs = step.inputs().into_iter().enumerate();
        let mut inputs = inputs.map(|(at, input)| self.add(input, optional == Some(at))).collect_vec();
        match step {
            LogicalPlan::Join(join) => self.add_join(join, inputs, optional),
            LogicalPlan::Projection(it) => {
                it.expr.iter().map(|expr| origin(expr, it.input.schema(), &inputs[0])).collect()
            }
            LogicalPlan::Filter(it) => {
                let tests = split_conjunction(&it.predicate).into_iter();
                let tests =
                    tests.filter_map(|test| origin(test, it.input.schema(), &inputs[0])).collect_vec();
                for link in &self.paddings {
                    let own = tests.iter().filter(|it| it.relation == link.source).map(|it| it.expr.clone());
                    self.exclusions.extend(conjunction(own).map(|test| (link.clone(), Some(test))));
                }
                self.filters.extend(tests.iter().filter(|it| it.kind == Kind::Plain).cloned());
                self.tests.extend(tests.into_iter().filter(|it| it.kind == Kind::Marked));
                inputs.remove(0)
            }
            _ => inputs.remove(0),
        }
    }

    /// The rows of the side that is not `optional` stay without a partner.
    fn add_join(&mut self, join: &Join, mut sides: Vec<Origins>, optional: Option<usize>) -> Origins {
        use JoinType::*;
        // If a row loses its partners in an outer join below, its key is NULL, and such a join drops it all the same.
        let drops_padded = optional.is_none() && join.null_equality == NullEquality::NullEqualsNothing;
        let counts = |it: &Origin| {
            it.kind == Kind::Plain || it.kind == Kind::Padded && drops_padded && is_strict(&it.expr)
        };
        let key =
            |expr, rows: &LogicalPlan, side: usize| origin(expr, rows.schema(), &sides[side]).filter(counts);
        let keys = join.on.iter().filter_map(|(a, b)| key(a, &join.left, 0).zip(key(b, &join.right, 1)));
        let mut links: Vec<Link> = Vec::new();
        for (a, b) in keys.map(|(a, b)| if optional == Some(0) { (b, a) } else { (a, b) }) {
            let (target, source, on) = (a.relation, b.relation, (a.expr, b.expr));
            match links.iter_mut().find(|it| (it.target, it.source) == (target, source)) {
                Some(link) => link.on.push(on),
                None => links.push(Link {
                    target,
                    source,
                    on: vec![on],
                    compared: Vec::new(),
                    nulls: join.null_equality,
                }),
            }
        }
        for test in join.filter.iter().flat_map(split_conjunction) {
            let Some(Comparison { theirs, op, ours }) =
                Comparison::of(test, |it| join.left.schema().has_column(it))
            else {
                continue;
            };
            let Some((a, b)) = key(theirs, &join.left, 0).zip(key(ours, &join.right, 1)) else { continue };
            let (target, source, compared) = (a.relation, b.relation, vec![(a.expr, op, b.expr)]);
            let link = Link { target, source, on: Vec::new(), compared, nulls: join.null_equality };
            let link = if optional == Some(0) { link.reversed() } else { link };
            match links.iter_mut().find(|it| it.pair() == link.pair()) {
                Some(known) if known.compared.len() < 2 => known.compared.extend(link.compared),
                Some(_) => {}
                None => links.push(link),
            }
        }
        let mut mark = None;
        for link in links {
            // A NULL in the subquery of a NOT IN has no partner, and yet drops every row.
            self.needs.extend((!join.null_aware).then(|| link.reversed()));
            let is_whole_condition = link.on.len() == join.on.len() && join.filter.is_none();
            match join.join_type {
                Inner | LeftSemi | RightSemi => self.needs.push(link),
                LeftAnti | RightAnti if is_whole_condition => self.exclusions.push((link, None)),
                Left | Right if is_whole_condition => self.paddings.push(link),
                LeftMark if is_whole_condition && !join.null_aware => {
                    let column = join.schema.columns().pop().map(Expr::Column);
                    mark = column.map(|expr| Origin { relation: link.target, expr, kind: Kind::Marked });
                    self.marks.push(link);
                }
                _ => {}
            }
        }
        if let Some(side) = optional {
            sides[side].iter_mut().flatten().for_each(|it| it.kind = Kind::Padded);
        }
        let mut columns = match join.join_type {
            Inner | Left | Right | Full => sides.concat(),
            LeftSemi | LeftAnti | LeftMark => sides.remove(0),
            RightSemi | RightAnti | RightMark => sides.remove(1),
        };
        columns.resize(join.schema.fields().len(), mark);
        columns
    }

    fn keep_what_cannot_fail(&mut self) {
        let is_safe_key = |key: &Expr, relation: usize| match key {
            Expr::Cast(cast) if *cast.field.data_type() == DataType::Int64 => {
                let from = cast.expr.get_type(self.relations[relation].schema());
                from.is_ok_and(|it| it.is_signed_integer()) && !may_fail(&cast.expr)
            }
            _ => !may_fail(key),
        };
        let is_safe =
            |it: &Link| it.on.iter().all(|(a, b)| is_safe_key(a, it.target) && is_safe_key(b, it.source));
        self.needs.iter_mut().for_each(|it| it.compared.clear());
        self.needs.retain(|it| !it.on.is_empty() && is_safe(it));
        self.exclusions.retain(|(link, test)| is_safe(link) && !test.iter().any(may_fail));
        self.tests.retain(|test| !may_fail(&test.expr) && self.marks.iter().all(is_safe));
    }

    /// Pairs of relations that have links, the lesser first, but for those that would close a cycle.
    fn spanning_forest(&self) -> Vec<[usize; 2]> {
        let mut trees = Vec::from_iter(0..self.relations.len());
        let joins_two_trees = |pair: &[usize; 2]| {
            let [ours, theirs] = pair.map(|relation| trees[relation]);
            trees.iter_mut().filter(|tree| **tree == theirs).for_each(|tree| *tree = ours);
            ours != theirs
        };
        self.needs
            .iter()
            .sorted_by_key(|it| it.on.is_empty())
            .map(Link::pair)
            .filter(joins_two_trees)
            .collect()
    }
}

impl Link {
    fn reversed(&self) -> Self {
        let on = self.on.iter().map(|(a, b)| (b.clone(), a.clone())).collect();
        let turned = |(a, op, b): &(Expr, Operator, Expr)| Some((b.clone(), op.swap()?, a.clone()));
        let compared = self.compared.iter().filter_map(turned).collect();
        Self { target: self.source, source: self.target, on, compared, nulls: self.nulls }
    }

    fn pair(&self) -> [usize; 2] {
        [self.target.min(self.source), self.target.max(self.source)]
    }
}

fn origin(expr: &Expr, schema: &DFSchema, columns: &Origins) -> Option<Origin> {
    let of = |column: &_| columns[schema.maybe_index_of_column(column)?].as_ref();
    let used: Vec<&Origin> = expr.column_refs().into_iter().map(of).collect::<Option<_>>()?;
    let relation = used.iter().map(|it| it.relation).all_equal_value().ok().filter(|_| !is_fixed(expr))?;
    let written_out = expr.clone().unalias_nested().data.transform_up(|part| {
        Ok(part
            .try_as_col()
            .and_then(of)
            .map_or(Transformed::no(part), |it| Transformed::yes(it.expr.clone())))
    });
    let (expr, mut parts) = (written_out.data().ok()?, 0..MOST_PARTS);
    let is_long = expr.exists(|_| Ok(parts.next().is_none())).ok()?;
    (!is_long).then_some(Origin { relation, expr, kind: used.iter().map(|it| it.kind).max()? })
}

struct Reducer {
    moved: Moved,
    /// How many columns and parts it has named.
    names: usize,
}

impl Reducer {
    fn reduce(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if matches!(plan, LogicalPlan::RecursiveQuery(_)) {
            // Its relations differ from turn to turn.
            return Ok(plan);
        }
        if in_region(&plan).is_none() {
            let mut each = |input| self.reduce(input).map(Transformed::yes);
            return plan.map_subqueries(&mut each)?.data.map_children(each).data();
        }
        let mut region = Region::default();
        region.add(&plan, false);
        if self.moved == Moved::Safe {
            region.keep_what_cannot_fail();
        }
        let relations = (0..region.relations.len()).map(|at| self.reduced_within(&region, at));
        region.relations = relations.try_collect()?;
        if self.moved == Moved::All {
            let relations = (0..region.relations.len()).map(|at| self.without_vain_keys(&region, at));
            region.relations = relations.try_collect()?;
        }
        let steps: usize = region.relations.iter().map(|it| count(it, |_| true)).sum();
        if steps * region.relations.len() > MOST_STEPS {
            return self.with_relations(plan, false, &mut region.relations.into_iter());
        }
        let links =
            region.needs.iter().chain(&region.marks).chain(region.exclusions.iter().map(|(link, _)| link));
        for source in links.map(|link| link.source).unique() {
            let rows = &mut region.relations[source];
            // All its copies must have the same rows. The query's own parts are numbered from zero.
            if has(rows, is_unsteady) {
                let once = Once { number: usize::MAX - self.next_name(), input: std::mem::take(rows) };
                *rows = LogicalPlan::Extension(Extension { node: Arc::new(once) });
            }
        }
        let forest = region.spanning_forest();
        let reduced = (0..region.relations.len()).map(|at| self.reduced(&region, &forest, at, None));
        let reduced: Vec<_> = reduced.try_collect()?;
        self.with_relations(plan, false, &mut reduced.into_iter())
    }

    /// A relation whose own joins, if it has any, are reduced by each other and by its plain neighbours.
    fn reduced_within(&mut self, region: &Region, relation: usize) -> Result<LogicalPlan> {
        let mut rows = region.relations[relation].clone();
        for link in region.needs.iter().filter(|it| it.target == relation && !it.on.is_empty()) {
            let (source, link) =
                (&region.relations[link.source], &Link { compared: Vec::new(), ..link.clone() });
            if !has(source, is_join) && !has(source, is_unsteady) {
                rows = with_joins_tested(rows, link, &self.keys(source.clone(), link)?)?;
            }
        }
        self.reduce(rows)
    }

    /// A relation, reduced by all the others that it reaches without passing through the one that is `asking`.
    fn reduced(
        &mut self,
        region: &Region,
        forest: &[[usize; 2]],
        relation: usize,
        asking: Option<usize>,
    ) -> Result<LogicalPlan> {
        self.reduced_from(region.relations[relation].clone(), region, forest, (relation, asking))
    }

    /// The same of other `rows` in the relation's place.
    fn reduced_from(
        &mut self,
        mut rows: LogicalPlan,
        region: &Region,
        forest: &[[usize; 2]],
        (relation, asking): (usize, Option<usize>),
    ) -> Result<LogicalPlan> {
        for link in region.needs.iter().filter(|it| it.target == relation && Some(it.source) != asking) {
            let source = match forest.contains(&link.pair()) {
                true => self.reduced(region, forest, link.source, Some(relation))?,
                false => region.relations[link.source].clone(),
            };
            rows = tested(rows, link, JoinType::LeftSemi, self.keys(source, link)?)?;
        }
        for (link, test) in region.exclusions.iter().filter(|(link, _)| link.target == relation) {
            let source = &region.relations[link.source];
            let mut keys = self.keys(source.clone(), link)?;
            if let Some(test) = test {
                let passing = LogicalPlan::Filter(Filter::try_new(test.clone(), source.clone().into())?);
                let on = columns(&keys).into_iter().map(|key| (key.clone(), key)).collect();
                keys = tested(
                    keys,
                    &Link { on, ..link.clone() },
                    JoinType::LeftAnti,
                    self.keys(passing, link)?,
                )?;
            }
            rows = tested(rows, link, JoinType::LeftAnti, keys)?;
        }
        let tests = region.tests.iter().filter(|it| it.relation == relation).map(|it| it.expr.clone());
        let Some(test) = conjunction(tests) else { return Ok(rows) };
        let own = columns(&rows);
        for Link { source, on, nulls, .. } in region.marks.iter().filter(|it| it.target == relation).cloned()
        {
            let (source, kind) = (region.relations[source].clone().into(), JoinType::LeftMark);
            let marked =
                Join::try_new(rows.into(), source, on, None, kind, JoinConstraint::On, nulls, false)?;
            rows = LogicalPlan::Join(marked);
        }
        let rows = LogicalPlan::Filter(Filter::try_new(test, rows.into())?);
        Projection::try_new(own, rows.into()).map(LogicalPlan::Projection)
    }

    /// Each of the source's keys, once for each of the values that are compared.
    fn keys(&mut self, source: LogicalPlan, link: &Link) -> Result<LogicalPlan> {
        let values = link.on.iter().map(|(_, key)| key).chain(link.compared.iter().map(|(.., value)| value));
        let named = values.map(|key| key.clone().alias(format!("#partner {}", self.next_name())));
        let keys = LogicalPlan::Projection(Projection::try_new(named.collect(), source.into())?);
        let by = columns(&keys);
        Aggregate::try_new(keys.into(), by, Vec::new()).map(LogicalPlan::Aggregate)
    }

    /// The region's own steps, over other relations. It meets them in the order in which [`Region::add`] does.
    fn with_relations(
        &mut self,
        step: LogicalPlan,
        is_relation: bool,
        relations: &mut std::vec::IntoIter<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let Some(optional) = in_region(&step).filter(|_| !is_relation) else {
            return Ok(relations.next().expect("each relation was listed"));
        };
        let mut places = 0..;
        let step = step.map_subqueries(|subquery| self.reduce(subquery).map(Transformed::yes))?.data;
        let each =
            |input| self.with_relations(input, places.next() == optional, relations).map(Transformed::yes);
        step.map_children(each).data()
    }

    fn next_name(&mut self) -> usize {
        self.names += 1;
        self.names
    }
}

/// The rows of a link's target that have, or that lack, one of these keys.
fn tested(rows: LogicalPlan, link: &Link, kind: JoinType, keys: LogicalPlan) -> Result<LogicalPlan> {
    let on = link.on.iter().map(|(key, _)| key.clone()).zip(columns(&keys)).collect();
    let compared = link.compared.iter().zip(columns(&keys).split_off(link.on.len()));
    let filter = conjunction(compared.map(|((ours, op, _), theirs)| binary_expr(ours.clone(), *op, theirs)));
    let mut join =
        Join::try_new(rows.into(), keys.into(), on, filter, kind, JoinConstraint::On, link.nulls, false)?;
    if join.filter.is_some() && Sweep::of_join(&join).is_none() {
        if join.on.is_empty() {
            return Ok(Arc::unwrap_or_clone(join.left));
        }
        let by = join.on.iter().map(|(_, key)| key.clone()).collect();
        join.right = LogicalPlan::Aggregate(Aggregate::try_new(join.right, by, Vec::new())?).into();
        join.filter = None;
    }
    Ok(LogicalPlan::Join(join))
}

/// The same test, just above the target's own joins. It is left out if a step on the way there would mix the rows of its keys.
fn with_joins_tested(rows: LogicalPlan, link: &Link, keys: &LogicalPlan) -> Result<LogicalPlan> {
    let values = match &rows {
        LogicalPlan::Join(_) if in_region(&rows).is_some() => {
            return tested(rows, link, JoinType::LeftSemi, keys.clone());
        }
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => columns(rows.inputs()[0]),
        LogicalPlan::Projection(it) => it.expr.clone(),
        LogicalPlan::Aggregate(it) => {
            // One group has both zeros, which a key might tell apart.
            let is_plain = |key: &Expr| {
                !matches!(key, Expr::GroupingSet(_))
                    && key.get_type(it.input.schema()).is_ok_and(|of| !of.is_floating() && !of.is_nested())
            };
            if it.group_expr.iter().all(is_plain) { it.group_expr.clone() } else { Vec::new() }
        }
        _ => return Ok(rows),
    };
    let own = |expr: Expr| {
        (!is_fixed(&expr)).then(|| Origin {
            relation: 0,
            expr: expr.unalias_nested().data,
            kind: Kind::Plain,
        })
    };
    let mut origins = values.into_iter().map(own).collect_vec();
    origins.resize(rows.schema().fields().len(), None);
    let on = link.on.iter().map(|(a, b)| Some((origin(a, rows.schema(), &origins)?.expr, b.clone())));
    let Some(on) = on.collect() else { return Ok(rows) };
    let link = Link { on, ..link.clone() };
    rows.map_children(|input| with_joins_tested(input, &link, keys).map(Transformed::yes)).data()
}

fn is_join(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Join(_))
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

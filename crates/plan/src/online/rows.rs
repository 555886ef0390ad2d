//! Flattens the part of a plan below its aggregation: scans, filters and joins.

use ballpark_finalize::Outline;
use ballpark_sql::asof::inequality;
use ballpark_sql::columns::{Inputs, is_strict};
use ballpark_sql::{
    NESTED, Planned, Reference, SUBQUERY, constants, null_keys, obstacle, reason_against, substitute,
};
use datafusion::common::NullEquality;
use datafusion::logical_expr::utils::{split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, Join, JoinType, LogicalPlan, Operator, try_cast, when,
};
use itertools::Itertools;

use super::asof;
use super::by_key::{ByKey, is_grouped};
use super::flatten::{Attached, Block, Flattener, equality};
use crate::JoinKind;

/// Some rows, and what each of their columns holds.
type Rows = (Block, Vec<Expr>);

impl Flattener<'_> {
    pub fn rows(&mut self, plan: &LogicalPlan) -> Planned<Rows> {
        self.rows_of(plan, false)
    }

    /// With `as_set`, it is all one how often a row comes, so a DISTINCT can be left out.
    fn rows_of(&mut self, plan: &LogicalPlan, as_set: bool) -> Planned<Rows> {
        match plan {
            LogicalPlan::Distinct(Distinct::All(input)) if as_set => self.rows_of(input, as_set),
            LogicalPlan::Aggregate(groups) if as_set && is_distinct(plan) => self.computed(
                &groups.group_expr.iter().unique().cloned().collect_vec(),
                &groups.input,
                as_set,
            ),
            LogicalPlan::TableScan(scan) => {
                let first_use = Reference::of(scan).filter(|it| !self.scope.inputs.contains_key(&it.input));
                let Some(Reference { input, table }) = first_use else { return obstacle(SUBQUERY) };
                let columns = self.scope.add_input(*input, &self.inputs[*input].alias, table);
                self.scope.facts_mut(*input).name = scan.table_name.table().into();
                let picked =
                    scan.projection.as_ref().map(|it| it.iter().map(|&at| columns[at].clone()).collect());
                Ok((Block { tables: vec![*input], ..Block::default() }, picked.unwrap_or(columns)))
            }
            LogicalPlan::SubqueryAlias(alias) => self.rows_of(&alias.input, as_set),
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => self.rows_of(&sort.input, as_set),
            LogicalPlan::Projection(projection) => self.computed(&projection.expr, &projection.input, as_set),
            LogicalPlan::Filter(filter) => {
                let (mut block, columns) = self.rows_of(&filter.input, as_set)?;
                let flatten = |expr: &Expr| substitute(expr, filter.input.schema(), &columns);
                for condition in split_conjunction(&filter.predicate) {
                    match self.compared(condition, &flatten) {
                        Some(attached) => block.attached.push(attached?),
                        None => block.predicates.extend(self.conditions(flatten(condition)?)),
                    }
                }
                Ok((block, columns))
            }
            LogicalPlan::Join(join) => self.join(join),
            other => obstacle(reason_against(other)),
        }
    }

    fn computed(&mut self, exprs: &[Expr], input: &LogicalPlan, as_set: bool) -> Planned<Rows> {
        let (block, columns) = self.rows_of(input, as_set)?;
        Ok((
            block,
            exprs.iter().map(|expr| substitute(expr, input.schema(), &columns)).collect::<Planned<_>>()?,
        ))
    }

    /// The parts that must all hold, as equalities wherever they can be, since only those make keys.
    fn conditions(&self, predicate: Expr) -> Vec<Expr> {
        let as_keys = |condition: &Expr| {
            let (a, b) = equal_or_both_null(condition)?;
            if !self.scope.may_be_null(a) || !self.scope.may_be_null(b) {
                return Some(vec![a.clone().eq(b.clone())]);
            }
            null_keys::equalities(a, b, &self.scope.columns)
        };
        split_conjunction_owned(predicate)
            .into_iter()
            .flat_map(|it| as_keys(&it).unwrap_or_else(|| vec![it]))
            .collect()
    }

    fn side(&mut self, join: &Join, plan: &LogicalPlan, as_set: bool) -> Planned<Rows> {
        match constants(plan).filter(|_| join.join_type == JoinType::Inner) {
            Some(values) => Ok((Block::default(), values)),
            None => self.rows_of(plan, as_set),
        }
    }

    /// A join to the groups of a subquery, which are on this side.
    fn join_to_groups(&mut self, join: &Join, is_left: bool) -> Planned<Rows> {
        let kind = match (join.join_type, is_left) {
            _ if ballpark_sql::asof::is_one(join) => return obstacle(NESTED),
            _ if join.null_aware || join.null_equality == NullEquality::NullEqualsNull => {
                return obstacle(NESTED);
            }
            (JoinType::Inner, _) => JoinKind::Inner,
            (JoinType::Left, false) => JoinKind::Left,
            (JoinType::LeftSemi, false) => JoinKind::Semi,
            (JoinType::LeftAnti, false) => JoinKind::Anti,
            _ => return obstacle(NESTED),
        };
        let (rows, groups) = if is_left { (&join.right, &join.left) } else { (&join.left, &join.right) };
        let ((mut block, kept), (inner, summary, filled)) = (self.rows(rows)?, self.summarised(groups)?);
        let both = if is_left { [&filled[..], &kept] } else { [&kept[..], &filled] }.concat();
        let schema = join.left.schema().join(join.right.schema())?;
        let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let mut on = Vec::new();
        for condition in keys.chain(join.filter.clone()) {
            on.extend(self.conditions(substitute(&condition, &schema, &both)?));
        }
        let inside = inner.inputs();
        let columns = match kind {
            JoinKind::Inner => both,
            JoinKind::Left => {
                let keys = self.keys_of(&on, inside);
                let filled = filled.into_iter().map(|it| null_if_unmatched(it, &keys));
                kept.into_iter().map(Ok).chain(filled).try_collect()?
            }
            JoinKind::Semi | JoinKind::Anti => kept,
        };
        self.note_optional(kind, inside);
        block.attached.push(Attached { kind, block: inner, on, summary: Some(summary) });
        Ok((block, columns))
    }

    /// Those outside these inputs, and those inside.
    fn keys_of<'a>(&self, on: &'a [Expr], inside: Inputs) -> Vec<(&'a Expr, &'a Expr)> {
        let keys = on.iter().filter_map(equality).flat_map(|(a, b)| [(a, b), (b, a)]);
        let keys = keys.filter(|(outer, inner)| {
            self.scope.inputs_of(outer) & inside == 0 && self.scope.inputs_of(inner) & !inside == 0
        });
        keys.collect()
    }

    fn note_optional(&mut self, kind: JoinKind, inside: Inputs) {
        for (input, facts) in &mut self.scope.inputs {
            facts.optional |= kind == JoinKind::Left && inside >> input & 1 == 1;
        }
    }

    /// An EXISTS or an IN that is a value, as a left join to the distinct keys of its subquery.
    fn marked(&mut self, join: &Join) -> Planned<Rows> {
        let ((mut block, mut columns), (mut inner, filled)) =
            (self.rows(&join.left)?, self.rows_of(&join.right, true)?);
        let (schema, inside) = (join.left.schema().join(join.right.schema())?, inner.inputs());
        let (both, mut on) = ([&columns[..], &filled].concat(), Vec::new());
        for condition in join.on.iter().map(|(a, b)| a.clone().eq(b.clone())).chain(join.filter.clone()) {
            on.extend(self.conditions(substitute(&condition, &schema, &both)?));
        }
        inner.predicates.extend(on.extract_if(.., |it| self.scope.inputs_of(it) & !inside == 0));
        let keys = self.keys_of(&on, inside).into_iter().map(|(_, key)| self.scope.uncast(key).clone());
        let keys = keys.collect_vec();
        let is_plain =
            |key: &Expr| self.scope.stored(key).is_some() && !self.scope.type_of(key).is_floating();
        let minds_nulls = join.null_aware || join.null_equality == NullEquality::NullEqualsNull;
        if keys.is_empty() || keys.len() < on.len() || minds_nulls || !keys.iter().all(is_plain) {
            return obstacle(SUBQUERY);
        }
        columns.push(keys[0].clone().is_not_null());
        self.note_optional(JoinKind::Left, inside);
        let outline = Outline { keys: keys.clone(), ..Outline::default() };
        let summary = Some(ByKey { groups: keys, aggregates: Vec::new(), outline });
        block.attached.push(Attached { kind: JoinKind::Left, block: inner, on, summary });
        Ok((block, columns))
    }

    fn join(&mut self, join: &Join) -> Planned<Rows> {
        if join.join_type == JoinType::LeftMark {
            return self.marked(join);
        }
        if is_grouped(&join.left) || is_grouped(&join.right) {
            return self.join_to_groups(join, !is_grouped(&join.right));
        }
        let lists_keys = join.join_type == JoinType::Inner && is_distinct(&join.right);
        let as_set = lists_keys || matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti);
        let (left, right) = (self.side(join, &join.left, false)?, self.side(join, &join.right, as_set)?);
        if left.0.tables.is_empty() && (lists_keys || right.0.tables.is_empty()) {
            return obstacle("some of its rows come from no table");
        }
        if join.null_equality == NullEquality::NullEqualsNull && !join.on.is_empty() {
            return obstacle("it uses INTERSECT or EXCEPT");
        }
        let both = [left.1.as_slice(), &right.1].concat();
        let schema = join.left.schema().join(join.right.schema())?;
        let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
        let mut on = Vec::new();
        for condition in keys.chain(join.filter.clone()) {
            on.extend(self.conditions(substitute(&condition, &schema, &both)?));
        }
        asof::require_two_sides(&on, self.scope)?;
        let never_null = |(a, b)| [a, b].into_iter().all(|key| self.is_never_null(key, [&left.0, &right.0]));
        if join.null_aware && !on.iter().all(|condition| equality(condition).is_some_and(never_null)) {
            return obstacle("one unread NULL could empty its NOT IN; NOT EXISTS has no such rule");
        }

        let (kind, (mut block, kept), (other, filled)) = match join.join_type {
            JoinType::Inner if lists_keys => (JoinKind::Semi, left, right),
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
        let filled = match (kind, self.keys_of(&on, other.inputs())) {
            (JoinKind::Left, mut keys) => {
                keys.extend(on.iter().filter_map(inequality).map(|time| (&*time.left, &*time.right)));
                filled.into_iter().map(|it| null_if_unmatched(it, &keys)).try_collect()?
            }
            (_, keys) if lists_keys => filled.iter().map(|it| self.own_key(it, &keys)).try_collect()?,
            _ => Vec::new(),
        };
        block.attached.push(self.attached(kind, other, on));
        Ok((block, if join.join_type == JoinType::Right { [filled, kept] } else { [kept, filled] }.concat()))
    }

    fn is_never_null(&self, key: &Expr, blocks: [&Block; 2]) -> bool {
        let stated = self.scope.uncast(key).clone().is_not_null();
        !self.scope.may_be_null(key) || blocks.iter().any(|block| block.predicates.contains(&stated))
    }

    fn attached(&mut self, kind: JoinKind, mut block: Block, on: Vec<Expr>) -> Attached {
        let inside = block.inputs();
        self.note_optional(kind, inside);
        let (own, on): (Vec<_>, _) = on.into_iter().partition(|it| self.scope.inputs_of(it) & !inside == 0);
        block.predicates.extend(own);
        Attached { kind, block, on, summary: None }
    }

    /// A row that meets a list of distinct keys has at most one partner, whose columns equal its own keys.
    fn own_key(&self, column: &Expr, keys: &[(&Expr, &Expr)]) -> Planned<Expr> {
        let of = self.scope.type_of(column);
        match keys.iter().find(|(_, inner)| self.scope.uncast(inner) == column && !of.is_floating()) {
            Some((outer, _)) => Ok(try_cast((*outer).clone(), of)),
            None => obstacle("it joins a list of distinct rows on only some of their columns"),
        }
    }
}

/// Computed after a left join, `SELECT 1` would no longer be NULL where there is no partner.
fn null_if_unmatched(column: Expr, keys: &[(&Expr, &Expr)]) -> Planned<Expr> {
    match keys.iter().find(|(_, inner)| is_strict(inner)) {
        _ if is_strict(&column) => Ok(column),
        Some((_, inner)) => Ok(when((*inner).clone().is_not_null(), column).end()?),
        None => obstacle("it computes a column on the optional side of an outer join that has no key"),
    }
}

/// Whether it is a DISTINCT, or a GROUP BY that does no more.
fn is_distinct(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_distinct(&alias.input),
        LogicalPlan::Distinct(Distinct::All(_)) => true,
        LogicalPlan::Aggregate(groups) => groups.aggr_expr.is_empty() && !groups.group_expr.is_empty(),
        LogicalPlan::Projection(all) => {
            let kept = all.expr.iter().map(|it| it.clone().unalias()).collect_vec();
            is_distinct(&all.input)
                && kept == all.input.schema().columns().into_iter().map(Expr::Column).collect_vec()
        }
        _ => false,
    }
}

/// `a IS NOT DISTINCT FROM b`, or `a = b OR a IS NULL AND b IS NULL`, as BI tools write their joins.
fn equal_or_both_null(condition: &Expr) -> Option<(&Expr, &Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
    let sides = match op {
        Operator::IsNotDistinctFrom => Some((&**left, &**right)),
        Operator::Or => [(left, right), (right, left)].into_iter().find_map(|(equal, nulls)| {
            let (a, b) = equality(equal)?;
            let both_null = |a: &Expr, b: &Expr| a.clone().is_null().and(b.clone().is_null()) == **nulls;
            (both_null(a, b) || both_null(b, a)).then_some((a, b))
        }),
        _ => None,
    };
    sides.filter(|(a, b)| a.any_column_refs() && b.any_column_refs())
}

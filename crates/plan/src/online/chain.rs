//! The order of the joins, and the shape of each.
//!
//! The largest table drives: it is the one that is sampled. The others are linked on one at a time, always the
//! one that is likely to leave the fewest rows. A link is aligned if both sides are sharded by its key.
//! Otherwise it is a lookup, and `source` says where its right side comes from.

use arrow::datatypes::DataType;
use ballpark_sql::columns::Inputs;
use ballpark_sql::{NESTED, Planned, SUBQUERY, obstacle};
use ballpark_storage::positions_agree;
use datafusion::logical_expr::{Expr, cast};

use super::asof;
use super::flatten::{Attached, Block, equality};
use super::fold::Fold;
use super::monotone::Monotone;
use super::ranges::expected_rows;
use super::scope::Scope;
use super::sizes::{are_unique_in, as_key, keys_of, largest, partners, satellites_of, sieves};
use super::source::{CACHED_ROWS, GATHERED_ROWS};
use super::summary::Summary;
use crate::{JoinKind, KeyOfAGroup, KeyRange, Source};

#[derive(Clone)]
pub struct Chain {
    pub driver: usize,
    /// Of the driver's rows, before any link.
    pub fold: Option<Fold>,
    pub links: Vec<Link>,
    /// Of the rows that all its links have made, if it is a lookup's.
    pub last_fold: Option<Fold>,
    /// How many rows it is likely to yield, folds aside.
    pub rows: f64,
    /// Columns that, in every joined row, are NULL or equal to the driver's shard key.
    pub shard_keys: Vec<Expr>,
}

#[derive(Clone)]
pub struct Link {
    pub kind: JoinKind,
    /// Of the rows that come to it.
    pub left_fold: Option<Fold>,
    pub right: Chain,
    /// Of the rows that its right side gives.
    pub summary: Option<Summary>,
    pub shape: Shape,
    /// Left, then right.
    pub keys: Vec<(Expr, Expr)>,
    pub conditions: Vec<Expr>,
    /// Applied to the joined rows.
    pub filters: Vec<Expr>,
    /// Whether a key is likely to have more than one row on the right.
    pub fans_out: bool,
    pub right_rows: f64,
    /// As in a [`Join`](crate::Join), whatever its shape.
    pub key_ranges: Vec<KeyRange>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shape {
    Aligned,
    Lookup(Source),
}

impl Chain {
    pub fn of(block: Block, scope: &mut Scope) -> Planned<Self> {
        let driver = largest(&block, scope);
        Self::driven_by(driver, block, scope)
    }

    fn driven_by(driver: usize, block: Block, scope: &mut Scope) -> Planned<Self> {
        let Block { mut tables, mut attached, mut predicates } = block;
        tables.retain(|&input| input != driver);
        let shard_keys = scope.facts(driver).shard_key().cloned().into_iter().collect();
        let rows = expected_rows(driver, scope);
        let mut chain = Self { driver, fold: None, links: Vec::new(), last_fold: None, rows, shard_keys };
        chain.learn_shard_keys(&[&predicates[..], &scope.absorbed_equalities].concat(), scope);
        predicates.extend(
            tables
                .iter()
                .filter_map(|&input| chain.implied_key(input, &predicates, scope))
                .collect::<Vec<_>>(),
        );

        let mut joined: Inputs = 1 << driver;
        loop {
            let reads = |exprs: &[Expr]| exprs.iter().fold(0, |inputs, expr| inputs | scope.inputs_of(expr));
            let ready = attached.iter().position(|it| reads(&it.on) & !(joined | it.block.inputs()) == 0);
            let candidates =
                tables.iter().map(|&input| (chain.cost(input, joined, (&tables, &predicates), scope), input));
            let best = candidates.min_by(|a, b| a.0.total_cmp(&b.0));
            // An attached block leaves about as many rows as it finds, so it waits for links that leave fewer.
            // But a summary must be aligned, and so come before any lookup that is partitioned.
            let is_due = ready.is_some_and(|at| attached[at].summary.is_some());
            let Attached { kind, block: right, mut on, summary } = match (best, ready) {
                (Some((cost, input)), _) if ready.is_none() || cost < 1.5 && !is_due => {
                    let mut right = Block::default();
                    if let Some((versions, both)) = behind_versions(&attached, joined, &predicates, scope)
                        && (keys_of(input, joined, &predicates, scope).is_empty()
                            || both & (1 << input) != 0 && partners(input, joined, &predicates, scope) >= 1.5)
                    {
                        right.tables.extend(tables.iter().filter(|&&table| both & (1 << table) != 0));
                        right.attached.extend(attached.extract_if(.., |it| it.block.inputs() & both != 0));
                        let of_a_version = expected_rows(largest(&right, scope), scope)
                            / expected_rows(versions, scope).max(1.0);
                        chain.rows *= partners(versions, joined, &predicates, scope) * of_a_version;
                    } else {
                        let satellites = satellites_of(input, joined, &tables, &predicates, scope);
                        right.tables = [vec![input], satellites].concat();
                        let is_sieve = |it: &mut Attached| sieves(it, input, joined, &predicates, scope);
                        right.attached.extend(attached.extract_if(.., is_sieve));
                        chain.rows *= partners(input, joined, &predicates, scope);
                    }
                    tables.retain(|other| !right.tables.contains(other));
                    let inside = right.inputs();
                    let on = predicates.extract_if(.., |it| scope.inputs_of(it) & !(joined | inside) == 0);
                    let (own, on) = on.partition(|it| scope.inputs_of(it) & !inside == 0);
                    right.predicates = own;
                    Attached { kind: JoinKind::Inner, block: right, on, summary: None }
                }
                (_, Some(at)) => attached.remove(at),
                _ if attached.is_empty() && predicates.is_empty() => return Ok(chain),
                _ => return obstacle("its joins cannot be put in a line"),
            };
            joined |= right.inputs();
            if summary.is_some() && kind == JoinKind::Inner {
                on.extend(predicates.extract_if(.., |it| scope.inputs_of(it) & !joined == 0));
            }
            let mut link = chain.link(kind, right, on, scope)?;
            if link.right.has_summary() || summary.is_some() && link.shape != Shape::Aligned {
                return obstacle(if summary.is_some_and(|it| it.aggregates.is_empty()) {
                    SUBQUERY
                } else {
                    NESTED
                });
            }
            link.summary = summary.map(|of| Summary::new(of, &link.right, scope)).transpose()?;
            link.filters.extend(predicates.extract_if(.., |it| scope.inputs_of(it) & !joined == 0));
            chain.links.push(link);
        }
    }

    fn link(&mut self, kind: JoinKind, block: Block, on: Vec<Expr>, scope: &mut Scope) -> Planned<Link> {
        let inside = block.inputs();
        let (mut keys, mut conditions) = (Vec::new(), Vec::new());
        for condition in on {
            match as_key(&condition, inside, scope) {
                Some((left, right)) => keys.push((left.clone(), right.clone())),
                None => conditions.push(condition),
            }
        }
        let is_asof = asof::is_among(&conditions);
        let aligned = block.tables.iter().copied().filter(|_| !is_asof).find(|&input| {
            keys.iter().any(|(left, right)| {
                self.is_shard_key(left, scope)
                    && agree(left, right, scope)
                    && scope.facts(input).shard_key() == Some(scope.uncast(right))
            })
        });
        let right = Self::driven_by(aligned.unwrap_or_else(|| largest(&block, scope)), block, scope)?;
        let fans_out = right.links.iter().any(|link| link.fans_out)
            || !are_unique_in(right.driver, &keys.iter().map(|(_, key)| key).collect::<Vec<_>>(), scope);
        if aligned.is_some() && kind == JoinKind::Left {
            self.shard_keys.extend(right.shard_keys.iter().cloned());
        }
        let right_rows = right.rows;
        let mut link = Link {
            kind,
            left_fold: None,
            right,
            summary: None,
            shape: Shape::Aligned,
            keys,
            conditions,
            filters: Vec::new(),
            fans_out,
            right_rows,
            key_ranges: Vec::new(),
        };
        if is_asof {
            link.fans_out = false;
            link.shape = Shape::Lookup(link.choose_source_of_versions(scope)?);
        } else if aligned.is_none() {
            link.shape = Shape::Lookup(link.choose_source(scope));
            link.key_ranges = key_ranges(&link.keys, scope).unwrap_or_default();
        }
        Ok(link)
    }

    /// Its [`partners`], with penalties for joins that should wait.
    fn cost(
        &self,
        input: usize,
        joined: Inputs,
        (tables, predicates): (&[usize], &[Expr]),
        scope: &Scope,
    ) -> f64 {
        let (facts, rows) = (scope.facts(input), expected_rows(input, scope));
        let partners = partners(input, joined, predicates, scope);
        let is_cached = facts.table_rows() <= CACHED_ROWS && partners < 1.5;
        let is_its_planet = |&other: &usize| {
            other != input
                && !keys_of(other, joined, predicates, scope).is_empty()
                && satellites_of(other, joined, tables, predicates, scope).contains(&input)
        };
        if keys_of(input, joined, predicates, scope).is_empty() {
            1e18 * (1.0 + partners)
        } else if partners >= 1.5 && tables.iter().any(is_its_planet) {
            // It multiplies the rows now, and will not if it comes with that table.
            1e12 * partners
        } else if rows > GATHERED_ROWS
            && !is_cached
            && !facts.shard_key().is_some_and(|key| self.is_shard_key(key, scope))
        {
            // It may be shuffled, and no join after that can be aligned.
            1e9 * (1.0 + partners)
        } else {
            partners
        }
    }

    pub fn inputs(&self) -> Inputs {
        self.links.iter().fold(1 << self.driver, |inputs, link| inputs | link.right.inputs())
    }

    pub fn has_summary(&self) -> bool {
        self.links.iter().any(|link| link.summary.is_some())
    }

    pub fn is_shard_key(&self, expr: &Expr, scope: &Scope) -> bool {
        self.shard_keys.contains(scope.uncast(expr))
    }

    /// Whether a filter or a group's own keys pick out one value of the driver's shard key.
    pub fn key_of_a_group(&self, groups: &[Expr], scope: &Scope) -> Option<KeyOfAGroup> {
        let facts = scope.facts(self.driver);
        match facts.ranges.get(&facts.table.shard_key?) {
            Some((low, high)) if low == high => Some(KeyOfAGroup::Filtered),
            _ => groups.iter().position(|group| self.is_shard_key(group, scope)).map(KeyOfAGroup::Grouped),
        }
    }

    fn learn_shard_keys(&mut self, predicates: &[Expr], scope: &Scope) {
        let equalities = || predicates.iter().filter_map(equality).flat_map(|(a, b)| [(a, b), (b, a)]);
        while let Some((_, new)) = equalities().find(|(known, new)| {
            self.is_shard_key(known, scope) && !self.is_shard_key(new, scope) && agree(known, new, scope)
        }) {
            self.shard_keys.push(scope.uncast(new).clone());
        }
    }

    /// `driver.key = input.key`, where the predicates say so only by way of other tables.
    fn implied_key(&self, input: usize, predicates: &[Expr], scope: &Scope) -> Option<Expr> {
        let (ours, theirs) = (self.shard_keys.first()?, scope.facts(input).shard_key()?);
        let mut stated =
            predicates.iter().filter_map(equality).map(|(a, b)| [scope.uncast(a), scope.uncast(b)]);
        if !self.shard_keys.contains(theirs)
            || stated.any(|pair| pair.contains(&ours) && pair.contains(&theirs))
        {
            return None;
        }
        let wide = |key: &Expr| cast(key.clone(), DataType::Int64);
        match (scope.type_of(ours), scope.type_of(theirs)) {
            (a, b) if a == b => Some(ours.clone().eq(theirs.clone())),
            (a, b) => (a.is_integer() && b.is_integer()).then(|| wide(ours).eq(wide(theirs))),
        }
    }
}

/// In `a ASOF JOIN b .. JOIN c ON c.k = b.k`, c reaches a only by way of b, which needs a first. Unless those two come as one
/// right side, c meets all of a, or all that has some weaker key. Returns such a b, and the inputs that must come together.
fn behind_versions(
    attached: &[Attached],
    joined: Inputs,
    predicates: &[Expr],
    scope: &Scope,
) -> Option<(usize, Inputs)> {
    attached.iter().filter(|it| asof::is_among(&it.on)).find_map(|Attached { block, .. }| {
        let is_reached = |&input: &usize| {
            block.inputs() & (1 << input) != 0 && !keys_of(input, joined, predicates, scope).is_empty()
        };
        let versions = (0..Inputs::BITS as usize).find(is_reached)?;
        let mut needed = block.inputs();
        for Attached { block, on, .. } in attached.iter().rev() {
            if block.inputs() & needed != 0 {
                needed = on.iter().fold(needed | block.inputs(), |inputs, it| inputs | scope.inputs_of(it));
            }
        }
        let of_tables = attached.iter().fold(needed, |inputs, it| inputs & !it.block.inputs());
        (needed & joined == 0 && of_tables != 0).then_some((versions, needed))
    })
}

/// Of the right keys, if the statistics bound them all closely enough.
fn key_ranges(keys: &[(Expr, Expr)], scope: &Scope) -> Option<Vec<KeyRange>> {
    let range = |(_, key): &(Expr, Expr)| {
        let data_type = scope.type_of(key);
        let of = Monotone::of(key, scope)
            .filter(|_| data_type.is_signed_integer() || data_type == DataType::Date32)?;
        let (low, high) = of.image(scope.facts(of.input).range(of.column)?)?;
        let values = u32::try_from(high - low + 1).ok().filter(|&values| values > 0)?;
        Some(KeyRange { least: low.try_into().ok()?, values })
    };
    let ranges: Vec<_> = keys.iter().map(range).collect::<Option<_>>()?;
    let cells = ranges.iter().try_fold(1_u32, |cells, range| cells.checked_mul(range.values))?;
    (cells <= KeyRange::MOST_CELLS).then_some(ranges)
}

/// Whether both are stored columns that would have the same position wherever they are equal.
fn agree(a: &Expr, b: &Expr, scope: &Scope) -> bool {
    let (a, b) = (scope.uncast(a), scope.uncast(b));
    scope.stored(a).and(scope.stored(b)).is_some() && positions_agree(&scope.type_of(a), &scope.type_of(b))
}

pub fn is_unique_in(input: usize, key: &Expr, scope: &Scope) -> bool {
    scope
        .stored(scope.uncast(key))
        .is_some_and(|(of, at)| of == input && scope.facts(of).is_nearly_unique(at))
}

//! The order of the joins, and the shape of each.
//!
//! The largest table drives: it is the one that is sampled. The others are linked on one at a time, always the
//! one that is likely to leave the fewest rows. A link is aligned if both sides are sharded by its key.
//! Otherwise its right side is read whole, by each worker or by all of them together. If it is large, it is sought
//! by key where that is its shard key; or else it is sampled too, and both sides are shuffled.

use arrow::datatypes::DataType;
use ballpark_storage::positions_agree;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, cast, lit};

use super::flatten::{Block, equality};
use super::fold::Fold;
use super::ranges::expected_rows;
use super::scope::{Inputs, Scope};
use super::sizes::{as_key, keys_of, largest, partners, sieve_of};
use super::{Planned, obstacle};
use crate::{JoinKind, Source};

/// The most that each worker keeps of one table, across queries.
const CACHED_ROWS: f64 = 8e6;
const CACHED_BYTES: u64 = 256 << 20;
/// The most that each worker keeps of one table that it does not index.
const SOUGHT_BYTES: u64 = 2 << 30;
/// So few that each worker may as well index them afresh for each query.
pub const TRIFLING_ROWS: f64 = 30e3;
/// With more than this, it is better to sample a side than to send all of it to every worker.
const GATHERED_ROWS: f64 = 300e3;
/// A lookup drops a row only after it has been read and looked up, where a side that is filtered first drops it
/// unread or unsent. So a side that could be cached is gathered if its filters leave no more than the first of
/// these shares, and one that could be sought is shuffled if they leave no more than the second.
const GATHERED_SHARE: f64 = 0.02;
const SHUFFLED_SHARE: f64 = 0.25;
/// The most rows that are shuffled for that reason. A shuffle's cost grows with them, and seeking's does not.
const SHUFFLED_ROWS: f64 = 4e6;
/// Enough for a sample of one key to mean something.
const LARGE_KEY_ROWS: f64 = 100.0;

#[derive(Clone)]
pub struct Chain {
    pub driver: usize,
    /// Of the driver's rows, before any link.
    pub fold: Option<Fold>,
    pub links: Vec<Link>,
    /// Columns that, in every joined row, are NULL or equal to the driver's shard key.
    pub shard_keys: Vec<Expr>,
}

#[derive(Clone)]
pub struct Link {
    pub kind: JoinKind,
    /// Of the rows that come to it.
    pub left_fold: Option<Fold>,
    pub right: Chain,
    pub shape: Shape,
    /// Left, then right.
    pub keys: Vec<(Expr, Expr)>,
    pub conditions: Vec<Expr>,
    /// Applied to the joined rows.
    pub filters: Vec<Expr>,
    /// Whether a key is likely to have more than one row on the right.
    pub fans_out: bool,
    pub right_rows: f64,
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
        let mut chain = Self { driver, fold: None, links: Vec::new(), shard_keys };
        chain.learn_shard_keys(&predicates, scope);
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
                tables.iter().map(|&input| (chain.cost(input, joined, &predicates, scope), input));
            let best = candidates.min_by(|a, b| a.0.total_cmp(&b.0));
            // An attached block leaves about as many rows as it finds, so it waits for links that leave fewer.
            let (kind, right, on) = match (best, ready) {
                (Some((cost, input)), _) if ready.is_none() || cost < 1.5 => {
                    let sieve = sieve_of(input, joined, &tables, &predicates, scope);
                    let mut right =
                        Block { tables: [input].into_iter().chain(sieve).collect(), ..Block::default() };
                    tables.retain(|other| !right.tables.contains(other));
                    let inside = right.inputs();
                    let on = predicates.extract_if(.., |it| scope.inputs_of(it) & !(joined | inside) == 0);
                    let (own, on) =
                        on.partition(|it| sieve.is_some_and(|sieve| scope.inputs_of(it) >> sieve & 1 == 1));
                    right.predicates = own;
                    (JoinKind::Inner, right, on)
                }
                (_, Some(at)) => {
                    let next = attached.remove(at);
                    (next.kind, next.block, next.on)
                }
                _ if attached.is_empty() && predicates.is_empty() => return Ok(chain),
                _ => return obstacle("its joins cannot be put in a line"),
            };
            joined |= right.inputs();
            let mut link = chain.link(kind, right, on, scope)?;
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
        let aligned = block.tables.iter().copied().find(|&input| {
            keys.iter().any(|(left, right)| {
                self.is_shard_key(left, scope)
                    && agree(left, right, scope)
                    && scope.facts(input).shard_key() == Some(scope.uncast(right))
            })
        });
        let right = Self::driven_by(aligned.unwrap_or_else(|| largest(&block, scope)), block, scope)?;
        let fans_out = right.links.iter().any(|link| link.fans_out)
            || !keys.iter().any(|(_, key)| is_unique_in(right.driver, key, scope));
        if aligned.is_some() && kind == JoinKind::Left {
            self.shard_keys.extend(right.shard_keys.iter().cloned());
        }
        let right_rows = expected_rows(right.driver, scope);
        let mut link = Link {
            kind,
            left_fold: None,
            right,
            shape: Shape::Aligned,
            keys,
            conditions,
            filters: Vec::new(),
            fans_out,
            right_rows,
        };
        if aligned.is_none() {
            let mut source = link.choose_source(inside, scope);
            if source == Source::Gathered && link.seek_by_shard_key(scope) {
                source = Source::Sought;
                // A table with no literal in it may be held in memory, for all queries.
                if !link.fans_out && !link.is_mostly_filtered_out(scope) {
                    link.filter_after_joining(scope);
                }
            }
            link.shape = Shape::Lookup(source);
        }
        Ok(link)
    }

    /// Its [`partners`], with penalties for joins that should wait.
    fn cost(&self, input: usize, joined: Inputs, predicates: &[Expr], scope: &Scope) -> f64 {
        let (facts, rows) = (scope.facts(input), expected_rows(input, scope));
        let partners = partners(input, joined, predicates, scope);
        let is_cached = facts.table_rows() <= CACHED_ROWS && partners < 1.5;
        if keys_of(input, joined, predicates, scope).is_empty() {
            1e18 * (1.0 + partners)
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

    /// Samples the largest side that would otherwise be gathered, if it is large; or else one that would mostly be
    /// sought in vain.
    pub fn shuffle_largest(&mut self, scope: &Scope) {
        let after_aligned = self.links.iter_mut().rev().take_while(|link| link.shape != Shape::Aligned);
        let large = after_aligned.filter(|link| match link.shape {
            Shape::Lookup(Source::Gathered) => {
                !link.keys.is_empty()
                    && (link.right_rows > GATHERED_ROWS || scope.avoided.contains(&Source::Gathered))
            }
            Shape::Lookup(Source::Sought) => link.is_mostly_filtered_out(scope),
            _ => false,
        });
        let need = |link: &Link| (link.shape == Shape::Lookup(Source::Gathered), link.right_rows as u64);
        if let Some(link) = large.max_by_key(|link| need(link)) {
            link.shape = Shape::Lookup(Source::Shuffled);
        }
    }

    pub fn inputs(&self) -> Inputs {
        self.links.iter().fold(1 << self.driver, |inputs, link| inputs | link.right.inputs())
    }

    pub fn is_shard_key(&self, expr: &Expr, scope: &Scope) -> bool {
        self.shard_keys.contains(scope.uncast(expr))
    }

    /// Whether a group, or a filter, picks out one value of a shard key whose values have many rows each.
    pub fn singles_out_large_keys(&self, groups: &[Expr], scope: &Scope) -> bool {
        let facts = scope.facts(self.driver);
        facts.table.shard_key.is_some_and(|key| {
            let is_filtered = facts.ranges.get(&key).is_some_and(|(low, high)| low == high);
            let is_large = facts.table_rows() >= LARGE_KEY_ROWS * facts.distinct(key);
            is_large && (is_filtered || groups.iter().any(|group| self.is_shard_key(group, scope)))
        })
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

impl Link {
    fn choose_source(&mut self, inside: Inputs, scope: &mut Scope) -> Source {
        let tables = || scope.facts_of(inside);
        let (rows, bytes) =
            (tables().map(|facts| facts.table_rows()).sum::<f64>(), stored_bytes(inside, scope));
        if self.gathers()
            || rows > CACHED_ROWS
            || bytes > CACHED_BYTES
            || scope.avoided.contains(&Source::Cached)
        {
            return Source::Gathered;
        }
        // An index is kept across queries only if their literals are not in it.
        let unfiltered = tables().all(|facts| facts.ranges.is_empty() && facts.predicates.is_empty());
        let is_selective = self.right_rows <= TRIFLING_ROWS.min(GATHERED_SHARE * rows)
            && !scope.avoided.contains(&Source::Gathered);
        if rows <= TRIFLING_ROWS
            || !self.fans_out && (unfiltered || !is_selective && self.filter_after_joining(scope))
        {
            Source::Cached
        } else {
            Source::Gathered
        }
    }

    /// Puts the right side's shard key first, if its rows are better sought by that than sent. Its tables are
    /// copied to every worker, once for all queries.
    fn seek_by_shard_key(&mut self, scope: &Scope) -> bool {
        let Some(shard_key) = scope.facts(self.right.driver).shard_key() else { return false };
        let by = self.keys.iter().position(|(left, right)| {
            scope.uncast(right) == shard_key
                && positions_agree(&scope.type_of(left), &scope.type_of(shard_key))
        });
        let bytes = stored_bytes(self.right.inputs(), scope);
        let avoids = |source| scope.avoided.contains(&source);
        let is_cheap = bytes <= scope.copied_bytes || bytes <= CACHED_BYTES && !avoids(Source::Cached);
        let pays = is_cheap && self.right_rows > GATHERED_ROWS && !self.fans_out;
        let is_last_resort = avoids(Source::Gathered) && avoids(Source::Shuffled);
        let fits = bytes <= SOUGHT_BYTES && !self.gathers() && !avoids(Source::Sought);
        by.filter(|_| fits && (pays || is_last_resort)).map(|by| self.keys.swap(0, by)).is_some()
    }

    fn is_mostly_filtered_out(&self, scope: &Scope) -> bool {
        self.right_rows <= SHUFFLED_ROWS.min(SHUFFLED_SHARE * scope.facts(self.right.driver).table_rows())
    }

    fn gathers(&self) -> bool {
        self.right.links.iter().any(|link| link.shape == Shape::Lookup(Source::Gathered))
    }

    /// Moves the right table's predicates to the joined rows, if they are cheap enough to ask of each.
    fn filter_after_joining(&mut self, scope: &mut Scope) -> bool {
        let facts = scope.facts(self.right.driver);
        let is_costly = |predicate: &Expr| {
            let calls = predicate.exists(|node| Ok(matches!(node, Expr::ScalarFunction(_) | Expr::Like(_))));
            calls.unwrap_or(true) || scope.may_fail(predicate)
        };
        // The join would then meet rows that the predicates were there to keep from it.
        let right_keys = self.keys.iter().map(|(_, right)| right);
        let needs_guard = right_keys.chain(&self.conditions).any(|expr| scope.may_fail(expr));
        if self.kind != JoinKind::Inner || needs_guard || facts.predicates.iter().any(is_costly) {
            return false;
        }
        let facts = scope.facts_mut(self.right.driver);
        for (column, (low, high)) in std::mem::take(&mut facts.stated) {
            let of = facts.table.schema.field(column).data_type();
            let value = |stored: i64| match *of {
                DataType::Decimal128(precision, scale) => {
                    lit(ScalarValue::Decimal128(Some(stored.into()), precision, scale))
                }
                _ => cast(lit(stored), of.clone()),
            };
            self.filters.push(facts.columns[column].clone().between(value(low), value(high)));
        }
        self.filters.append(&mut facts.predicates);
        facts.ranges.clear();
        facts.segments = facts.table.segments.clone();
        self.right_rows = facts.table_rows();
        true
    }
}

fn stored_bytes(inputs: Inputs, scope: &Scope) -> u64 {
    scope.facts_of(inputs).map(|facts| facts.table.bytes()).sum()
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

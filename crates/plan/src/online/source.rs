//! How the right side of a join that is not aligned reaches the workers.
//!
//! Only a small one goes to every worker: a small table is cached there, and the few rows that a filter leaves of a
//! large one are broadcast. Any other is partitioned among the workers by key. Where rows have many partners, a sample
//! of the right side will do, and so one such join may be shuffled instead. A broadcast is paid for by every reader, so on a
//! large cluster it gives way to those two sooner.

use arrow::datatypes::DataType;
use ballpark_sql::columns::Inputs;
use ballpark_sql::{Planned, obstacle};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, cast, lit};

use super::asof;
use super::chain::{Chain, Link, Shape};
use super::ranges::expected_rows;
use super::scope::Scope;
use crate::{JoinKind, Source};

/// The most that each worker keeps of one table, across queries.
pub const CACHED_ROWS: f64 = 8e6;
const CACHED_BYTES: u64 = 256 << 20;
/// So few that each worker may as well index them afresh for each query.
pub const TRIFLING_ROWS: f64 = 30e3;
/// The most that are sent to every worker, where there is another way.
pub const GATHERED_ROWS: f64 = 300e3;
/// A side that is filtered first must be read again for each query, but drops the left rows that have no partner
/// sooner. So one that could be cached is filtered first if no more than the first of these shares is left, and one that
/// is partitioned, if no more than the second.
const GATHERED_SHARE: f64 = 0.02;
const PARTITIONED_SHARE: f64 = 0.25;
/// A side with several rows for each key is dear to index for one query, if it has so many and this share of the driver's.
const DEAR_ROWS: (f64, f64) = (2e6, 1.0 / 16.0);
/// The most rows that a worker is asked to index. A shuffle can spill them.
const OWNED_ROWS: f64 = 64e6;
/// With so few readers, a broadcast's plain intervals and key filters are worth whatever it moves.
const FEW_READERS: u64 = 8;
/// About what a row takes as it is broadcast, and as it is packed for one owner.
const BROADCAST_ROW_BYTES: f64 = 36.0;
const PACKED_ROW_BYTES: f64 = 8.0;
/// The further stages and calls of a join at owners cost as much as broadcasting so many bytes, and so many for each reader.
const OWNERS_BYTES: (f64, f64) = (64e6, 1e6);

impl Chain {
    /// Once the folds are known: broadcasts the sides that they have made small, unless the readers are too many for that,
    /// and shuffles the largest of those that are better sampled.
    pub fn settle_sources(&mut self, can_be_shuffled: bool, scope: &Scope) {
        for link in &mut self.links {
            if link.shape == Shape::Lookup(Source::Partitioned) && link.is_better_gathered(scope) {
                link.shape = Shape::Lookup(Source::Gathered);
            }
        }
        let left_rows = expected_rows(self.driver, scope);
        let first = self.links.iter().rposition(|link| link.shape == Shape::Aligned).map_or(0, |at| at + 1);
        for link in &mut self.links[first..] {
            if link.is_dear_to_broadcast(left_rows, scope) {
                link.shape = Shape::Lookup(Source::Partitioned);
            }
        }
        let after_aligned = self.links[first..].iter_mut().rev();
        let candidates = after_aligned.filter(|link| can_be_shuffled && link.is_better_shuffled(scope));
        if let Some(link) = candidates.max_by_key(|link| link.right_rows as u64) {
            link.shape = Shape::Lookup(Source::Shuffled);
        }
    }

    /// Whether most of the work comes before its first round. The exact-only path would index only the rows that have partners.
    pub fn is_dear_to_begin(&self, scope: &Scope) -> bool {
        let dear = DEAR_ROWS.0.max(DEAR_ROWS.1 * scope.facts(self.driver).scanned_rows());
        self.links.iter().any(|link| {
            link.shape == Shape::Lookup(Source::Partitioned) && link.fans_out && link.right_rows > dear
        })
    }
}

impl Link {
    /// May move the right side's predicates to the joined rows.
    pub fn choose_source(&mut self, scope: &mut Scope) -> Source {
        if self.can_be_cached(scope) {
            return Source::Cached;
        }
        if self.is_better_gathered(scope) || scope.avoids(Source::Partitioned) {
            return Source::Gathered;
        }
        // A table with no literal in it may be held in memory, for all queries.
        if !self.fans_out && !self.is_mostly_filtered_out(scope) && !self.prefers_a_shuffle(scope) {
            self.filter_after_joining(scope);
        }
        Source::Partitioned
    }

    /// The right side of an ASOF JOIN must reach every worker whole.
    pub fn choose_source_of_versions(&mut self, scope: &mut Scope) -> Planned<Source> {
        let is_small = self.right_rows <= GATHERED_ROWS && !scope.avoids(Source::Gathered);
        if is_small && !self.can_be_cached(scope) {
            Ok(Source::Gathered)
        } else if self.fits_every_worker(scope) {
            Ok(Source::Cached)
        } else {
            obstacle("the right side of its ASOF JOIN is too large for every worker to hold")
        }
    }

    fn is_better_gathered(&self, scope: &Scope) -> bool {
        self.keys.is_empty() || self.right_rows <= GATHERED_ROWS && !scope.avoids(Source::Gathered)
    }

    /// Whether it is to be broadcast, though it could go to owners, and moving both sides there once costs less.
    fn is_dear_to_broadcast(&self, left_rows: f64, scope: &Scope) -> bool {
        let may_move = self.shape == Shape::Lookup(Source::Gathered)
            && !self.keys.is_empty()
            && !asof::is_among(&self.conditions)
            && !scope.avoids(Source::Partitioned);
        // Each partition is folded by itself, and only the readers merge what is left of them.
        let rows = self.right.rows.min(self.right_rows * f64::from(scope.partitions));
        let readers = scope.readers as f64;
        let to_owners = PACKED_ROW_BYTES * (left_rows + rows) + OWNERS_BYTES.0 + OWNERS_BYTES.1 * readers;
        may_move && scope.readers > FEW_READERS && BROADCAST_ROW_BYTES * rows * readers > to_owners
    }

    fn is_better_shuffled(&self, scope: &Scope) -> bool {
        match self.shape {
            Shape::Lookup(Source::Partitioned) => self.prefers_a_shuffle(scope),
            Shape::Lookup(Source::Gathered) => {
                !self.is_better_gathered(scope) && !scope.avoids(Source::Shuffled)
            }
            _ => false,
        }
    }

    fn prefers_a_shuffle(&self, scope: &Scope) -> bool {
        let is_too_large = self.right_rows > OWNED_ROWS * scope.readers as f64;
        !scope.avoids(Source::Shuffled) && (self.fans_out || is_too_large || scope.avoids(Source::Gathered))
    }

    fn fits_every_worker(&self, scope: &Scope) -> bool {
        let inside = self.right.inputs();
        scope.facts_of(inside).map(|facts| facts.table_rows()).sum::<f64>() <= CACHED_ROWS
            && stored_bytes(inside, scope) <= CACHED_BYTES
            && !(self.gathers() || scope.avoids(Source::Cached))
    }

    fn can_be_cached(&mut self, scope: &mut Scope) -> bool {
        let inside = self.right.inputs();
        let tables = || scope.facts_of(inside);
        let rows = tables().map(|facts| facts.table_rows()).sum::<f64>();
        if !self.fits_every_worker(scope) {
            return false;
        }
        // An index is kept across queries only if their literals are not in it.
        let unfiltered = tables().all(|facts| facts.ranges.is_empty() && facts.predicates.is_empty());
        let is_selective =
            self.right_rows <= TRIFLING_ROWS.min(GATHERED_SHARE * rows) && !scope.avoids(Source::Gathered);
        rows <= TRIFLING_ROWS
            || !self.fans_out && (unfiltered || !is_selective && self.filter_after_joining(scope))
    }

    fn is_mostly_filtered_out(&self, scope: &Scope) -> bool {
        self.right_rows <= PARTITIONED_SHARE * scope.facts(self.right.driver).table_rows()
    }

    /// Whether the right side needs rows that other workers have.
    fn gathers(&self) -> bool {
        let is_remote =
            |link: &Link| matches!(link.shape, Shape::Lookup(Source::Gathered | Source::Partitioned));
        self.right.links.iter().any(|link| is_remote(link) || link.gathers())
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
            let of = facts.data_type(column);
            let value = |stored: i64| match *of {
                DataType::Decimal128(precision, scale) => {
                    lit(ScalarValue::Decimal128(Some(stored.into()), precision, scale))
                }
                _ => cast(lit(stored), of.clone()),
            };
            self.filters.push(facts.columns[column].clone().between(value(low), value(high)));
        }
        self.filters.append(&mut facts.predicates);
        facts.clear_ranges();
        self.right_rows = facts.table_rows();
        true
    }
}

fn stored_bytes(inputs: Inputs, scope: &Scope) -> u64 {
    scope.facts_of(inputs).map(|facts| facts.table.bytes()).sum()
}

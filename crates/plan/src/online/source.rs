//! How the right side of a join that is not aligned reaches the workers.
//!
//! A small one is read whole, by each worker or by all of them together. A large one is sought by key where that
//! is its shard key; or else it is sampled too, and both sides are shuffled.

use arrow::datatypes::DataType;
use ballpark_storage::positions_agree;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, cast, lit};
use itertools::Itertools;

use super::chain::{Chain, Link, Shape};
use super::ranges::distinct;
use super::scope::{Inputs, Scope};
use crate::{JoinKind, Source};

/// The most that each worker keeps of one table, across queries.
pub const CACHED_ROWS: f64 = 8e6;
const CACHED_BYTES: u64 = 256 << 20;
/// The most that each worker keeps of one table that it does not index.
const SOUGHT_BYTES: u64 = 2 << 30;
/// So few that each worker may as well index them afresh for each query.
pub const TRIFLING_ROWS: f64 = 30e3;
/// With more than this, it is better to sample a side than to send all of it to every worker.
pub const GATHERED_ROWS: f64 = 300e3;
/// A lookup drops a row only after it has been read and looked up, where a side that is filtered first drops it
/// unread or unsent. So a side that could be cached is gathered if its filters leave no more than the first of
/// these shares, and one that could be sought is shuffled if they leave no more than the second.
const GATHERED_SHARE: f64 = 0.02;
const SHUFFLED_SHARE: f64 = 0.25;
/// The most rows that are shuffled for that reason. A shuffle's cost grows with them, and seeking's does not.
const SHUFFLED_ROWS: f64 = 4e6;

/// Gathering a row costs each worker many times what the exact-only path spends on one that it scans. Up to so many,
/// that hardly matters.
const FREELY_GATHERED_ROWS: f64 = 1e6;
/// A gathered row that shares its key with others also multiplies the rows that meet it.
const MOST_FAN_OUT_WEIGHT: f64 = 4.0;

impl Chain {
    /// Whether the exact answer would come before the first estimate, which waits for all that is gathered.
    pub fn gathers_too_much(&self, readers: u64, scope: &Scope) -> bool {
        let is_gathered = |link: &&Link| link.shape == Shape::Lookup(Source::Gathered);
        let gathered = || self.links.iter().filter(is_gathered);
        let weight = |link: &Link| {
            let keys: f64 =
                link.keys.iter().map(|(_, key)| key).unique().map(|key| distinct(key, scope)).product();
            link.right_rows * (link.right_rows / keys).clamp(1.0, MOST_FAN_OUT_WEIGHT)
        };
        let scanned: f64 = scope.facts_of(self.inputs()).map(|facts| facts.scanned_rows()).sum();
        gathered().any(|link| link.right_rows > FREELY_GATHERED_ROWS)
            && gathered().map(weight).sum::<f64>() * readers as f64 > scanned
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
}

impl Link {
    /// May move the right side's predicates to the joined rows.
    pub fn choose_source(&mut self, scope: &mut Scope) -> Source {
        if self.can_be_cached(scope) {
            return Source::Cached;
        } else if !self.seek_by_shard_key(scope) {
            return Source::Gathered;
        }
        // A table with no literal in it may be held in memory, for all queries.
        if !self.fans_out && !self.is_mostly_filtered_out(scope) {
            self.filter_after_joining(scope);
        }
        Source::Sought
    }

    fn can_be_cached(&mut self, scope: &mut Scope) -> bool {
        let inside = self.right.inputs();
        let tables = || scope.facts_of(inside);
        let (rows, bytes) =
            (tables().map(|facts| facts.table_rows()).sum::<f64>(), stored_bytes(inside, scope));
        if self.gathers()
            || rows > CACHED_ROWS
            || bytes > CACHED_BYTES
            || scope.avoided.contains(&Source::Cached)
        {
            return false;
        }
        // An index is kept across queries only if their literals are not in it.
        let unfiltered = tables().all(|facts| facts.ranges.is_empty() && facts.predicates.is_empty());
        let is_selective = self.right_rows <= TRIFLING_ROWS.min(GATHERED_SHARE * rows)
            && !scope.avoided.contains(&Source::Gathered);
        rows <= TRIFLING_ROWS
            || !self.fans_out && (unfiltered || !is_selective && self.filter_after_joining(scope))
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
        facts.clear_ranges();
        self.right_rows = facts.table_rows();
        true
    }
}

fn stored_bytes(inputs: Inputs, scope: &Scope) -> u64 {
    scope.facts_of(inputs).map(|facts| facts.table.bytes()).sum()
}

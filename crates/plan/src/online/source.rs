//! How the right side of a join that is not aligned reaches the workers.
//!
//! Only a small one goes to every worker: a small table is cached there, and the few rows that a filter leaves of a
//! large one are broadcast. Any other is partitioned among the workers by key. Where rows have many partners, a sample
//! of the right side will do, and so one such join may be shuffled instead.

use arrow::datatypes::DataType;
use ballpark_sql::Scalar;
use ballpark_sql::columns::Inputs;
use ballpark_storage::positions_agree;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, cast, lit};

use super::chain::{Chain, Link, Shape};
use super::scope::Scope;
use crate::{DIRECTORY_SPARSEST, JoinKind, Source, Step};

/// The most that each worker keeps of one table, across queries.
pub const CACHED_ROWS: f64 = 8e6;
const CACHED_BYTES: u64 = 256 << 20;
/// The most that each worker keeps of a table that it holds as a directory.
const SOUGHT_BYTES: u64 = 1 << 30;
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

impl Chain {
    /// Once the folds are known: broadcasts the sides that they have made small, and shuffles the largest of those that
    /// are better sampled.
    pub fn settle_sources(&mut self, can_be_shuffled: bool, scope: &Scope) {
        for link in &mut self.links {
            if link.shape == Shape::Lookup(Source::Partitioned) && link.is_better_gathered(scope) {
                link.shape = Shape::Lookup(Source::Gathered);
            }
        }
        let after_aligned = self.links.iter_mut().rev().take_while(|link| link.shape != Shape::Aligned);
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
        let is_sought = self.seek_by_shard_key(scope);
        if !is_sought && (self.is_better_gathered(scope) || scope.avoids(Source::Partitioned)) {
            return Source::Gathered;
        }
        // A table with no literal in it may be held in memory, for all queries.
        if !self.fans_out
            && !self.is_mostly_filtered_out(scope)
            && (is_sought || !self.prefers_a_shuffle(scope))
        {
            self.filter_after_joining(scope);
        }
        if is_sought { Source::Sought } else { Source::Partitioned }
    }

    fn is_better_gathered(&self, scope: &Scope) -> bool {
        self.keys.is_empty() || self.right_rows <= GATHERED_ROWS && !scope.avoids(Source::Gathered)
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

    fn can_be_cached(&mut self, scope: &mut Scope) -> bool {
        let inside = self.right.inputs();
        let tables = || scope.facts_of(inside);
        let (rows, bytes) =
            (tables().map(|facts| facts.table_rows()).sum::<f64>(), stored_bytes(inside, scope));
        if self.gathers() || rows > CACHED_ROWS || bytes > CACHED_BYTES || scope.avoids(Source::Cached) {
            return false;
        }
        // An index is kept across queries only if their literals are not in it.
        let unfiltered = tables().all(|facts| facts.ranges.is_empty() && facts.predicates.is_empty());
        let is_selective =
            self.right_rows <= TRIFLING_ROWS.min(GATHERED_SHARE * rows) && !scope.avoids(Source::Gathered);
        rows <= TRIFLING_ROWS
            || !self.fans_out && (unfiltered || !is_selective && self.filter_after_joining(scope))
    }

    /// Puts the right side's shard key first, if the table may be small as a directory. It is copied to every
    /// worker, once for all queries.
    fn seek_by_shard_key(&mut self, scope: &Scope) -> bool {
        let Some(shard_key) = scope.facts(self.right.driver).shard_key() else { return false };
        let by = self.keys.iter().position(|(left, right)| {
            scope.uncast(right) == shard_key
                && positions_agree(&scope.type_of(left), &scope.type_of(shard_key))
        });
        let bytes = stored_bytes(self.right.inputs(), scope);
        let is_cheap = bytes <= scope.copied_bytes || bytes <= CACHED_BYTES && !scope.avoids(Source::Cached);
        let pays = is_cheap
            && self.right_rows > GATHERED_ROWS
            && !self.fans_out
            && !self.is_mostly_filtered_out(scope);
        let fits = bytes <= SOUGHT_BYTES && !self.gathers() && !scope.avoids(Source::Sought);
        by.filter(|_| fits && (pays || must_seek(scope))).map(|by| self.keys.swap(0, by)).is_some()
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

/// Seeking costs ten times what a partitioned lookup does. So a side stays sought only if the statistics say that what
/// is read of it will make a directory: one dense integer key, and columns with few values.
pub fn is_worth_seeking(rows: &Step, keys: &[Scalar], scope: &Scope) -> bool {
    let (Step::Scan { input, filters, columns }, [_]) = (rows, keys) else { return must_seek(scope) };
    let facts = scope.facts(*input);
    let suits = |&column: &usize| match facts.table.schema.field(column).data_type() {
        of if facts.table.shard_key == Some(column) => {
            let places = facts.stored_range(column).map_or(u64::MAX, |(low, high)| high.abs_diff(low));
            of.is_signed_integer() && places < DIRECTORY_SPARSEST * facts.table.rows()
        }
        of => !of.is_floating() && facts.distinct(column) < f64::from(u16::MAX) / 2.0,
    };
    filters.is_empty() && columns.iter().all(suits) || must_seek(scope)
}

fn must_seek(scope: &Scope) -> bool {
    scope.avoids(Source::Gathered) && (scope.avoids(Source::Shuffled) || scope.avoids(Source::Partitioned))
}

fn stored_bytes(inputs: Inputs, scope: &Scope) -> u64 {
    scope.facts_of(inputs).map(|facts| facts.table.bytes()).sum()
}

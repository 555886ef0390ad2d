//! How many rows a join is likely to give, which decides the order of a chain.

use ballpark_catalog::{Nulls, Repeats};
use ballpark_sql::columns::Inputs;
use ballpark_sql::repeats_as;
use datafusion::logical_expr::Expr;

use itertools::Itertools;

use super::chain::is_unique_in;
use super::flatten::{Attached, Block, equality};
use super::ranges::{distinct, expected_rows};
use super::scope::Scope;
use super::source::{CACHED_ROWS, GATHERED_ROWS, TRIFLING_ROWS};
use crate::JoinKind;

/// Several keys are taken to be unique if they have so many values for each row.
const VALUES_TO_SPARE: f64 = 4.0;
/// A table that leaves no more than this share of another's rows is worth joining to it first.
const SELECTIVE: f64 = 0.5;
/// A fold by a column with fewer values than this leaves few rows of a hot key.
const FEW_VALUES: f64 = 1000.0;

/// The keys by which `input` could be joined to the inputs so far.
pub fn keys_of<'a>(
    input: usize,
    joined: Inputs,
    predicates: &'a [Expr],
    scope: &Scope,
) -> Vec<(&'a Expr, &'a Expr)> {
    let usable = predicates.iter().filter(|it| scope.inputs_of(it) & !(joined | 1 << input) == 0);
    usable.filter_map(|it| as_key(it, 1 << input, scope)).collect()
}

/// How many rows of `input` each joined row is likely to meet.
pub fn partners(input: usize, joined: Inputs, predicates: &[Expr], scope: &Scope) -> f64 {
    let values = keys_of(input, joined, predicates, scope)
        .iter()
        .map(|(_, key)| distinct(key, scope))
        .product::<f64>();
    expected_rows(input, scope) / values.min(scope.facts(input).table_rows().max(1.0))
}

/// Whether some keys together are likely to tell a table's rows apart. Columns are seldom independent, so each counts
/// for the square root of what the one before it does: the *exponential backoff* of SQL Server.
pub fn are_unique_in(input: usize, keys: &[&Expr], scope: &Scope) -> bool {
    let own = keys.iter().filter(|key| scope.inputs_of(key) == 1 << input).unique();
    let each = own.map(|key| distinct(key, scope)).sorted_by(|a, b| b.total_cmp(a)).zip(0..);
    let values: f64 = each.map(|(values, place)| values.powf(0.5f64.powi(place))).product();
    keys.iter().any(|key| is_unique_in(input, key, scope))
        || keys.len() > 1 && values >= VALUES_TO_SPARE * scope.facts(input).table_rows()
}

/// The tables that are better joined to `input` before it is joined to the rest, which makes the plan bushy.
pub fn satellites_of(
    input: usize,
    joined: Inputs,
    tables: &[usize],
    predicates: &[Expr],
    scope: &Scope,
) -> Vec<usize> {
    let keys = keys_of(input, joined, predicates, scope);
    // Such a side is read, and moved, by every query. So it pays to make it smaller, or to give it another key.
    let is_costly = expected_rows(input, scope) > GATHERED_ROWS
        && !keys.iter().any(|key| are_shard_keys(key, scope))
        && !are_unique_in(input, &keys.iter().map(|(_, key)| *key).collect_vec(), scope);
    let helps = |&other: &usize| {
        let (facts, partners) = (scope.facts(other), |of| partners(other, of, predicates, scope));
        let gives_a_key = !keys_of(other, joined, predicates, scope).is_empty() && partners(joined) >= 1.5;
        is_costly
            && facts.table_rows() <= CACHED_ROWS.min(scope.facts(input).scanned_rows())
            && keys_of(other, 1 << input, predicates, scope)
                .iter()
                .any(|(_, key)| is_unique_in(other, key, scope))
            && (partners(1 << input) <= SELECTIVE || gives_a_key)
    };
    let helpers = tables.iter().copied().filter(|&other| other != input).filter(helps);
    helpers.chain(sieve_of(input, joined, tables, predicates, scope)).unique().collect()
}

/// A table that hangs on `input` alone, and without which every pair that `input` makes would be listed, most of
/// them only to be dropped.
///
/// That is so where a small table would undo a large fan-out, or where it asks for a column that leaves nothing to
/// fold. A small average then says little, since one key may be hot. A larger one must be likely to drop most rows,
/// unless one key could make so many pairs that no chance is taken.
fn sieve_of(
    input: usize,
    joined: Inputs,
    tables: &[usize],
    predicates: &[Expr],
    scope: &Scope,
) -> Option<usize> {
    let is_unique = |expr: &Expr| is_unique_in(input, expr, scope);
    let fan_out = partners(input, joined, predicates, scope);
    let may_fan_out = !keys_of(input, joined, predicates, scope).iter().any(|(_, key)| is_unique(key));
    let may_be_hot = most_pairs_of_a_key(input, joined, predicates, scope) >= Repeats::TOO_MANY_PAIRS;
    let is_sieve = |&other: &usize| {
        let mut between = predicates.iter().filter(|it| scope.inputs_of(it) >> other & 1 == 1);
        let keys = keys_of(other, 1 << input, predicates, scope);
        let Some(values) = keys.iter().map(|(key, _)| distinct(key, scope)).reduce(f64::max) else {
            return false;
        };
        let undoes_it = fan_out >= 10.0 && fan_out * expected_rows(other, scope) / values <= 2.0;
        let spoils_fold =
            |it: &Expr| matches!(it, Expr::BinaryExpr(it) if is_unique(&it.left) || is_unique(&it.right));
        let adds_no_rows = partners(other, 1 << input, predicates, scope) < 1.5;
        let (rows, left) = (scope.facts(other).table_rows(), expected_rows(other, scope));
        let in_range =
            keys.iter().map(|(ours, theirs)| share_in_range(theirs, ours, scope)).fold(1.0, f64::min);
        let (is_at_hand, drops_most) =
            (rows <= CACHED_ROWS || left <= GATHERED_ROWS, left * in_range <= SELECTIVE * values);
        let is_small = rows <= TRIFLING_ROWS;
        let pays = is_at_hand && may_be_hot || if is_small { adds_no_rows } else { is_at_hand && drops_most };
        between.clone().all(|it| scope.inputs_of(it) == 1 << input | 1 << other)
            && (is_small && undoes_it || may_fan_out && pays && between.any(spoils_fold))
    };
    tables.iter().copied().filter(|&other| other != input).find(is_sieve)
}

/// The same of a join that only drops rows of `input`, where one key could make that many pairs: a semi or an anti join, or
/// a left join whose rows are then tested.
pub fn sieves(it: &Attached, input: usize, joined: Inputs, predicates: &[Expr], scope: &Scope) -> bool {
    let inside = it.block.inputs();
    let reads_only_those = |condition: &Expr| scope.inputs_of(condition) & !(inside | 1 << input) == 0;
    let keys = it.on.iter().filter_map(|condition| as_key(condition, inside, scope)).collect_vec();
    let drops_rows = match it.kind {
        JoinKind::Left => {
            predicates.iter().any(|it| scope.inputs_of(it) & inside != 0 && reads_only_those(it))
        }
        kind => matches!(kind, JoinKind::Semi | JoinKind::Anti),
    };
    // An aligned side that has joins of its own is not folded, which by a column of few values is the better way.
    let has_many_values = |(ours, _): &(&Expr, &Expr)| {
        let mut columns = ours.column_refs().into_iter().cloned().map(Expr::Column);
        columns.any(|column| distinct(&column, scope) >= FEW_VALUES)
    };
    let is_aligned =
        || keys_of(input, joined, predicates, scope).iter().any(|key| are_shard_keys(key, scope));
    // A left join lists pairs itself, and so does one that tests more than its keys. The other join may be what drops its hot key.
    let most = |key: &Expr| {
        key.column_refs().into_iter().map(|it| repeats(&Expr::Column(it.clone()), scope)).fold(0.0, f64::max)
    };
    let nulls = |column: &Expr| {
        let (of, at) = scope.stored(column)?;
        let facts = scope.facts(of);
        (!facts.optional && at < facts.own_columns()).then(|| facts.table.segments.summary::<Nulls>(at).0)
    };
    let worst = |key: &Expr| match repeats_as(key) {
        Some((_, false)) => most(key),
        Some((column, true)) if let Some(nulls) = nulls(column) => most(key) + nulls,
        _ => {
            let inputs = (0..Inputs::BITS as usize).filter(|input| scope.inputs_of(key) >> input & 1 == 1);
            inputs.map(|input| scope.facts(input).table_rows()).fold(0.0, f64::max)
        }
    };
    let pairs =
        |(ours, theirs): &(&Expr, &Expr)| (most(ours) * worst(theirs)).max(worst(ours) * most(theirs));
    let may_pair_too_many = (matches!(it.kind, JoinKind::Left) || it.on.len() > keys.len())
        && keys.iter().all(|key| pairs(key) >= Repeats::TOO_MANY_PAIRS);
    drops_rows
        && !may_pair_too_many
        && it.summary.is_none()
        && stands_alone(&it.block, scope)
        && it.on.iter().all(reads_only_those)
        && most_pairs_of_a_key(input, joined, predicates, scope) >= Repeats::TOO_MANY_PAIRS
        && (keys.iter().any(|(ours, _)| is_unique_in(input, ours, scope))
            || keys.iter().any(has_many_values)
            || !keys.is_empty() && !is_aligned())
}

/// Whether its tables are few enough rows to be looked up, and its own joins read nothing else.
fn stands_alone(block: &Block, scope: &Scope) -> bool {
    let is_own = |it: &Attached| {
        it.summary.is_none()
            && stands_alone(&it.block, scope)
            && it.on.iter().all(|condition| scope.inputs_of(condition) & !block.inputs() == 0)
    };
    block.tables.iter().all(|&input| scope.facts(input).table_rows() <= CACHED_ROWS)
        && block.attached.iter().all(is_own)
}

fn are_shard_keys((left, right): &(&Expr, &Expr), scope: &Scope) -> bool {
    [left, right].iter().all(|key| scope.inputs.values().any(|it| it.shard_key() == Some(scope.uncast(key))))
}

/// The pairs that joining `input` would make of one key, if all the repeated values of each side were that one.
fn most_pairs_of_a_key(input: usize, joined: Inputs, predicates: &[Expr], scope: &Scope) -> f64 {
    let keys = keys_of(input, joined, predicates, scope);
    keys.iter()
        .map(|(left, right)| repeats(left, scope) * repeats(right, scope))
        .reduce(f64::min)
        .unwrap_or(0.0)
}

/// How many rows one value of a stored column can have. Zero for anything else.
fn repeats(key: &Expr, scope: &Scope) -> f64 {
    match scope.stored(scope.uncast(key)).map(|(of, at)| (scope.facts(of), at)) {
        Some((facts, at)) if at < facts.own_columns() => facts.table.segments.summary::<Repeats>(at).0,
        Some((facts, at)) => facts.table_rows() - facts.distinct(at),
        None => 0.0,
    }
}

/// Of the range of a stored key, the share that lies within that of another.
fn share_in_range(key: &Expr, other: &Expr, scope: &Scope) -> f64 {
    let span = |key| scope.stored(scope.uncast(key)).and_then(|(input, at)| scope.facts(input).span(at));
    match span(key).zip(span(other)) {
        Some(((low, high), (least, most))) if low < high => {
            ((high.min(most) - low.max(least)) / (high - low)).max(0.0)
        }
        _ => 1.0,
    }
}

/// The largest table's rows, thinned by the filters of all.
pub fn joined_rows(block: &Block, scope: &Scope) -> f64 {
    let rows = |&input: &usize| scope.facts(input).table_rows().max(1.0);
    let passing = block.tables.iter().map(|input| expected_rows(*input, scope) / rows(input));
    block.tables.iter().map(rows).fold(0.0, f64::max) * passing.product::<f64>()
}

/// The first of them, if several are as large.
pub fn largest(block: &Block, scope: &Scope) -> usize {
    let by_rows =
        |a: &usize, b: &usize| scope.facts(*a).scanned_rows().total_cmp(&scope.facts(*b).scanned_rows());
    block.tables.iter().copied().rev().max_by(by_rows).expect("a block has a table")
}

/// An equality between something outside the given inputs and something inside, in that order.
pub fn as_key<'a>(condition: &'a Expr, inside: Inputs, scope: &Scope) -> Option<(&'a Expr, &'a Expr)> {
    let (a, b) = equality(condition)?;
    [(a, b), (b, a)].into_iter().find(|(left, right)| {
        let (outer, inner) = (scope.inputs_of(left), scope.inputs_of(right));
        let sides = outer != 0 && outer & inside == 0 && inner != 0 && inner & !inside == 0;
        sides && scope.type_of(left) == scope.type_of(right)
    })
}

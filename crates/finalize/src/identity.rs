//! Whether the rows that a LIMIT, a rank or a test has picked can be told from those that it has dropped.
//!
//! An interval is about one group. Until the end another group may take its place, and the analyst sees that by its keys.
//! But `SELECT AVG(price) .. GROUP BY lane ORDER BY COUNT(*) DESC LIMIT 1` shows no key. Its one row stands for whichever lane
//! is the busiest, and the interval of the lane that leads for now says nothing of that. The same holds where many groups
//! share the keys that are shown. Such a row has no bounds. One that a test has let in keeps them if it has passed clearly, since it
//! will stay whatever the others do.

use std::hash::{BuildHasher, RandomState};

use arrow::array::ArrayRef;
use arrow::row::{RowConverter, SortField};
use ballpark_error::Result;
use ballpark_sql::dialect::as_keys;
use itertools::Itertools;

use super::GROUPS_IN_A_STEP;

/// A row keeps its bounds if an answer of other rows would be no likelier than this to have one with its keys. So a few
/// customers of one name cost the others nothing.
const MOST_RISK: f64 = 0.02;

/// An even share of very many candidates says as much as all of them.
pub fn some_of(candidates: &[u32]) -> Vec<u32> {
    candidates.iter().copied().step_by(candidates.len().div_ceil(GROUPS_IN_A_STEP).max(1)).collect()
}

/// Whether a row may have been picked by luck, and so has had more than the confidence that was `asked`.
pub fn is_doubted(confidence: f64, asked: f64) -> bool {
    1.0 - confidence < 0.999 * (1.0 - asked)
}

/// For each of `rows`, whether it `may_go` and be taken for another. Both they and the `candidates` are given by the keys that are
/// shown, and so many of the candidates have been `picked`.
pub fn ambiguous(
    (rows, may_go): (&[ArrayRef], Vec<bool>),
    candidates: &[ArrayRef],
    picked: usize,
) -> Result<Vec<bool>> {
    let Some(all) = candidates.first().map(|key| key.len()) else { return Ok(may_go) };
    let converter =
        RowConverter::new(candidates.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
    let hasher = RandomState::new();
    let hashes = |keys: &[ArrayRef]| -> Result<Vec<u64>> {
        let keys = keys.iter().map(as_keys).collect_vec();
        Ok(converter.convert_columns(&keys)?.iter().map(|row| hasher.hash_one(row)).collect())
    };
    let counts = hashes(candidates)?.into_iter().counts();
    let others = (all as f64 - 1.0).max(1.0);
    let share = |count: usize| count.saturating_sub(1) as f64 / others;
    // A row's own namesakes may not have been met.
    let usual = counts.values().map(|&count| count as f64 * share(count)).sum::<f64>() / (others + 1.0);
    let is_ambiguous =
        |hash| picked as f64 * share(counts.get(&hash).copied().unwrap_or(0)).max(usual) > MOST_RISK;
    Ok(hashes(rows)?.into_iter().zip(may_go).map(|(hash, may_go)| may_go && is_ambiguous(hash)).collect())
}

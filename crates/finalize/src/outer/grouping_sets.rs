//! ROLLUP, CUBE and GROUPING SETS as lists of keys.

use ballpark_sql::{Planned, obstacle};
use datafusion::logical_expr::{Expr, GroupingSet};
use itertools::Itertools;

/// Each as the places of its keys among all.
pub fn sets(group_by: &[Expr], keys: &[&Expr]) -> Planned<Vec<Vec<usize>>> {
    let places = |set: &[Expr]| keys.iter().positions(|key| set.contains(key)).collect_vec();
    Ok(match group_by {
        [Expr::GroupingSet(GroupingSet::Rollup(all))] => {
            (0..=all.len()).map(|kept| places(&all[..kept])).collect()
        }
        [Expr::GroupingSet(GroupingSet::Cube(all))] if all.len() <= 10 => {
            all.iter().cloned().powerset().map(|set| places(&set)).collect()
        }
        [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => sets.iter().map(|set| places(set)).collect(),
        [Expr::GroupingSet(_)] => return obstacle("its CUBE has too many sets"),
        plain => vec![places(plain)],
    })
}

/// It has a bit for each of so many keys, which is set if the key is left out.
pub fn grouping_id(set: &[usize], keys: usize) -> u64 {
    (0..keys).fold(0, |id, at| id << 1 | u64::from(!set.contains(&at)))
}

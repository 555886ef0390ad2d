//! What happens between the queries of a *changing* world: rows are deleted, updated and loaded, the partitions grow, and a projection
//! comes and goes. Its columns lie where its table's do, so whatever mistakes the one for the other finds numbers there.

use anyhow::Result;
use ballpark_referee::Oracle;
use itertools::Itertools;

use super::{Dice, projections};
use crate::harness::Harness;
use crate::projections::until_built;

const MOST_PARTITIONS: usize = 64;
/// The columns of `mid` that the projection may take from its partner instead.
const NUMBERS: [&str; 4] = ["k", "n", "price", "x"];

pub struct Changes {
    partitions: usize,
    /// For each of [`NUMBERS`], whose it is in the projection, if there is one.
    sources: Option<[&'static str; 4]>,
}

impl Changes {
    pub fn new(harness: &Harness, dice: &Dice, partitions: usize) -> Result<Self> {
        let mut changes = Self { partitions, sources: None };
        changes.build_or_drop(harness, dice)?;
        Ok(changes)
    }

    pub fn make_one(&mut self, harness: &Harness, dice: &Dice) -> Result<()> {
        match dice.below(8) {
            0 if self.partitions < MOST_PARTITIONS => {
                self.partitions *= 2;
                println!("the partitions grow to {}", self.partitions);
                harness.cluster.run(&["grow", &self.partitions.to_string()]).map(drop)
            }
            1 => self.build_or_drop(harness, dice),
            2 if self.sources.is_none() => self.build_or_drop(harness, dice),
            2 => projections::change(harness, dice),
            _ => {
                let (table, id) = (dice.pick(&["mid", "mid", "big"]), dice.below(300));
                let condition = match dice.below(3) {
                    0 => format!("id = {id} OR NOT n IN (1, 2) AND id % 997 = {id}"),
                    1 => format!("id IN ({})", (0..20).map(|nth| id + 41 * nth).join(", ")),
                    _ => format!("k IN ({id}, {}) AND id >= {id} AND n > 0", id + 1),
                };
                let sql = match dice.below(4) {
                    0 => format!("DELETE FROM {table} WHERE {condition}"),
                    1 | 2 => joined_change(table, id, dice),
                    _ => format!("UPDATE {table} SET n = j % 5, flag = NOT flag WHERE {condition}"),
                };
                println!("{sql}");
                harness.client().answer(&sql)?;
                harness.duckdb.execute(&sql)?;
                until_built(harness)
            }
        }
    }

    fn build_or_drop(&mut self, harness: &Harness, dice: &Dice) -> Result<()> {
        let sql = if self.sources.take().is_some() {
            "DROP PROJECTION twin".into()
        } else {
            let [k, n, price, x] = *self.sources.insert(NUMBERS.map(|_| dice.pick(&["b", "c", "c"])));
            format!(
                "CREATE PROJECTION twin WITH (shard_key = id) AS SELECT b.id, {k}.k, b.j, b.name, b.kind, b.flag, {n}.n, \
                 {price}.price, {x}.x FROM mid b LEFT JOIN tiny c ON c.id = b.j"
            )
        };
        println!("{sql}");
        harness.client().answer(&sql)?;
        until_built(harness)
    }

    /// Two joins that look up the same columns, one of `mid` and one of its projection.
    pub fn lookups(&self, dice: &Dice) -> [String; 2] {
        let wanted =
            [dice.below(NUMBERS.len()), dice.below(NUMBERS.len())].into_iter().unique().collect_vec();
        let sums = |sources: [&str; 4]| {
            wanted.iter().map(|&at| format!("SUM({}.{})", sources[at], NUMBERS[at])).join(", ")
        };
        let joined = "FROM big a JOIN mid b ON b.id = a.k";
        [
            format!("SELECT {} {joined}", sums(["b"; 4])),
            format!(
                "SELECT {} {joined} LEFT JOIN tiny c ON c.id = b.j",
                sums(self.sources.unwrap_or(["c"; 4]))
            ),
        ]
    }
}

/// A change to some rows of a table that depends on another. Each row of the first matches at most one of the source's.
fn joined_change(table: &str, id: usize, dice: &Dice) -> String {
    let (other, key) = (dice.pick(&["tiny", "mid", "big"]), dice.pick(&["id", "k", "j"]));
    let source = format!(
        "(SELECT {key} AS key, max(n) AS n, min(name) AS name FROM {other} WHERE id % 300 = {id} GROUP BY 1) s"
    );
    let (on, set) = (
        format!("t.{} = s.key", dice.pick(&["id", "k"])),
        dice.pick(&["n = s.n", "name = s.name", "k = t.j"]),
    );
    dice.pick(&[
        format!("UPDATE {table} t SET {set} FROM {source} WHERE {on}"),
        format!("DELETE FROM {table} t USING {source} WHERE {on} AND t.id % 7 = 0"),
        format!("DELETE FROM {table} t WHERE t.id % 7 = 0 AND EXISTS (SELECT 1 FROM {source} WHERE {on})"),
        format!(
            "MERGE INTO {table} t USING {source} ON t.id = s.key WHEN MATCHED AND t.flag THEN DELETE WHEN MATCHED THEN UPDATE SET {set} \
             WHEN NOT MATCHED AND s.key IS NOT NULL THEN INSERT (id, n, name) VALUES (s.key, s.n, s.name)"
        ),
    ])
}

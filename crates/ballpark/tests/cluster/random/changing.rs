//! What happens between the queries of a *changing* world: rows are deleted and loaded, the partitions grow, and a projection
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
        match dice.below(6) {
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
                let sql =
                    format!("DELETE FROM {table} WHERE id = {id} OR NOT n IN (1, 2) AND id % 997 = {id}");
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

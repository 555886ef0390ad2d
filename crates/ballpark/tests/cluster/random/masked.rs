//! What happens between the queries of a *masked* world: rows of any table are deleted or given new values, and workers are lost.

use anyhow::Result;
use ballpark_referee::Oracle;

use super::data::TABLES;
use super::{Dice, projections};
use crate::harness::Harness;

const NUMBERS: [&str; 5] = ["k", "j", "n", "price", "x"];

/// Some worlds keep all their masks, and some purge a segment at once, and so while it is being read and corrected.
pub fn flags(seed: u64) -> String {
    let purge = ["--purge-percent=100", "--purge-seconds=2", "--purge-percent=20"][seed as usize % 3];
    println!("{purge}");
    format!("--coordinator-flag={purge}")
}

pub fn change(harness: &Harness, dice: &Dice) -> Result<()> {
    match dice.below(12) {
        0 => {
            let worker = format!("worker-{}", dice.below(2));
            println!("{worker} is killed");
            harness.cluster.kill(&worker)?;
            harness.cluster.start(&worker)
        }
        1 => projections::change(harness, dice),
        _ => (0..dice.pick(&[1, 1, 2, 9])).try_for_each(|_| correct(harness, dice)),
    }
}

pub fn correct(harness: &Harness, dice: &Dice) -> Result<()> {
    let (table, number) = (dice.pick(&TABLES), dice.pick(&NUMBERS));
    let (step, first) = (dice.pick(&[7, 23, 50, 1000]), dice.below(300));
    let some = format!("id % {step} = {}", dice.below(step));
    let extreme = format!("SELECT {}({number})::VARCHAR FROM {table}", dice.pick(&["MIN", "MAX"]));
    let extreme = harness.duckdb.answer(&extreme)?.rows[0][0].as_str().unwrap_or("0").to_owned();
    let condition = match dice.below(6) {
        0 => format!("id = {first}"),
        1 => format!("{number} IS NULL AND id % 3 <> 0"),
        2 => format!("{number} = {extreme} AND id % 11 <> {}", dice.below(22)),
        3 => format!("{some} AND kind = 'red'"),
        _ => some,
    };
    let sql = match dice.below(8) {
        0 => format!("UPDATE {table} SET {number} = NULL"),
        1 => format!("UPDATE {table} SET {number} = {}", dice.pick(&[1, 3, 30_000])),
        2 => format!("UPDATE {table} SET n = n + 1, kind = 'green', name = name || 'x'"),
        3 => format!("UPDATE {table} SET k = j, flag = NOT flag"),
        _ => format!("DELETE FROM {table}"),
    };
    let sql = format!("{sql} WHERE {condition}");
    println!("{sql}");
    // The column that is set may happen to be the shard key.
    let is_of_shard_key = |error: &anyhow::Error| error.root_cause().to_string().contains("the shard key");
    harness.change(&sql).or_else(|error| if is_of_shard_key(&error) { Ok(()) } else { Err(error) })
}

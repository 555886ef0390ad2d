//! Unique keys of every kind for the three tables, and changes that a join index must follow.

use std::fs;

use anyhow::Result;
use ballpark_referee::Oracle;

use super::Dice;
use crate::harness::Harness;

/// The columns that [`with_keys`] adds.
pub const KEYS: &str = "id_text, id_far, id_high, id_low, k_text, k_far, k_high, k_low";

/// Says `id` and `k` again as a text, as a number of a sparse range, and as two columns.
pub fn with_keys(rows: &str) -> String {
    let keys = |of: &str| {
        format!(
            "'key ' || {of} AS {of}_text, {of} * 1000000007::BIGINT - 5000000000 AS {of}_far, \
             ({of} // 100)::INTEGER AS {of}_high, 'low ' || {of} % 100 AS {of}_low"
        )
    };
    format!("SELECT *, {}, {} FROM ({rows})", keys("id"), keys("k"))
}

/// A table, and a condition under which a row of `parent` has one of its rows at most.
pub fn reference(dice: &Dice, parent: &str, alias: &str) -> (&'static str, String) {
    let equal = |kind: &str| format!("{parent}.k{kind} = {alias}.id{kind}");
    let keys = match dice.below(7) {
        0 => return ("tiny", format!("{parent}.j = {alias}.id")),
        1 => equal("_text"),
        2 => equal("_far"),
        3 => format!("{} AND {}", equal("_low"), equal("_high")),
        _ => equal(""),
    };
    (dice.pick(&["mid", "mid", "mid", "big", "tiny"]), keys)
}

/// A small budget leaves some segments without their side files for good.
pub fn side_file_flags(dice: &Dice) -> String {
    let (rows, budget) = (dice.pick(&[20, 250]), dice.pick(&[5, 20, 300]));
    format!(
        "--layout auto --coordinator-flag=--replicated-rows={rows} --coordinator-flag=--projection-budget={budget}"
    )
}

/// Now and then changes a table, or restarts a worker without some of its side files and logs of changes.
pub fn disturb(harness: &Harness, dice: &Dice) -> Result<()> {
    if dice.one_in(8) {
        change(harness, dice)?;
    }
    if dice.one_in(50) {
        let name = format!("worker-{}", dice.below(2));
        harness.cluster.kill(&name)?;
        // How many files there are depends on timing, and must not move the world's own dice.
        let losses = Dice::new(dice.below(1 << 30) as u64, dice.theme);
        for file in fs::read_dir(harness.cluster.node(&name)?.data_dir.join("side"))? {
            if losses.one_in(3) {
                fs::remove_file(file?.path())?;
            }
        }
        harness.cluster.start(&name)?;
    }
    Ok(())
}

pub fn change(harness: &Harness, dice: &Dice) -> Result<()> {
    let (table, step, id) =
        (dice.pick(&["mid", "mid", "tiny", "big"]), dice.pick(&[7, 50, 1000]), dice.below(40));
    let load = |why: &str, id: &str, condition: String| {
        println!("{table} gains {why}: {condition}");
        let rows = format!("SELECT * EXCLUDE ({KEYS}) REPLACE ({id} AS id) FROM {table} WHERE {condition}");
        harness.load(table, &with_keys(&rows), "")
    };
    let sql = match dice.below(6) {
        0 => return load("a repeated key", "id", format!("id = {id}")),
        1 => {
            let id = format!("cast_to_type(id // {step} + (SELECT MAX(id) + 1 FROM {table}), id)");
            return load("partners that come late", &id, format!("id % {step} = 0"));
        }
        2 => format!("UPDATE {table} SET price = 900000, n = NULL WHERE id % 1000 = {id}"),
        3 => format!("UPDATE {table} SET n = n + 1, kind = 'altered', j = j + 1 WHERE id % {step} = 3"),
        _ => {
            let repeated =
                harness.duckdb.answer(&format!("SELECT id FROM {table} GROUP BY 1 HAVING COUNT(*) > 1"))?;
            let repeated: String = repeated.rows.iter().map(|row| format!(" OR id = {}", row[0])).collect();
            format!("DELETE FROM {table} WHERE id % {step} = 5{repeated}")
        }
    };
    println!("{sql}");
    harness.client().answer(&sql)?;
    harness.duckdb.execute(&sql)
}

//! Three tables with the same columns, so that anything can be joined to anything, and with everything
//! else left to chance: sizes, skew, NULLs, key widths, the shard key, and how the rows arrive.
//!
//! `k` refers loosely to `mid.id` and `j` to `tiny.id`: both also hold values that are in no table.

use anyhow::Result;

use super::{Dice, Theme, partners};
use crate::harness::Harness;

pub const TABLES: [&str; 3] = ["big", "mid", "tiny"];

/// For each table. The largest are enough for a load to be partitioned, and for a join to be shuffled.
pub const ANY_SIZES: [&[usize]; 3] =
    [&[2000, 30_000, 270_000, 360_000], &[300, 5000, 40_000, 320_000], &[1, 40, 400]];
/// Enough for a plan to have several streams, on several workers.
pub const LARGE_SIZES: [&[usize]; 3] = [&[70_000, 270_000], &[5000, 60_000], &[40, 400]];
/// The names of `big` repeat often enough to be stored as codes.
pub const REPEATING_SIZES: [&[usize]; 3] = [&[300_000], &[5000], &[40, 400]];
pub const SMALL_SIZES: [&[usize]; 3] = [&[500, 3000], &[300, 1000], &[1, 40]];

pub fn load(harness: &Harness, dice: &Dice, sizes: &[&[usize]; 3]) -> Result<()> {
    let sizes = sizes.map(|choices| dice.pick(choices));
    for (table, rows) in TABLES.into_iter().zip(sizes) {
        let columns = Columns { dice, rows };
        let select = columns.select(sizes[1], sizes[2]);
        let select = if dice.has_partners() { partners::with_keys(&select) } else { select };
        harness.duckdb.execute(&format!("CREATE OR REPLACE TABLE made AS {select}"))?;
        let key = match dice.theme {
            // Only a join on its shard key can be stored.
            Theme::SideFiles if table != "big" => {
                dice.pick(&["id", "id", "id", "id_text", "id_far", "id_high"])
            }
            Theme::Dealt if table == "big" => dice.pick(&["k", "k", "j", "kind"]),
            _ => dice.pick(&["id", "id", "k", "k", "k", "j", "name", ""]),
        };
        let time = dice.pick(&["moment", "day", ""]);
        let flag =
            |flag, column: &str| if column.is_empty() { String::new() } else { format!("{flag} {column}") };
        let flags = format!("{} {}", flag("--shard-key", key), flag("--time-column", time));
        let loads = dice.pick::<&[&str]>(&[
            &["true"],
            &["true"],
            &["id % 100 = 0", "id % 100 <> 0"],
            &["id % 50 > 1", "id % 50 = 1", "false", "id % 50 = 0"],
            &["day < '2026-03-01'", "day >= '2026-03-01'", "day IS NULL"],
        ]);
        let order = dice.pick(&["id", "k, id", "hash(id)"]);
        println!("{table}: {rows} rows, {flags}, loads {loads:?}");
        for load in loads {
            harness.load(table, &format!("FROM made WHERE {load} ORDER BY {order}"), &flags)?;
        }
    }
    Ok(())
}

struct Columns<'a> {
    dice: &'a Dice,
    rows: usize,
}

impl Columns<'_> {
    fn select(&self, mid_rows: usize, tiny_rows: usize) -> String {
        let (dice, rows) = (self.dice, self.rows);
        let integer = || dice.pick(&["INTEGER", "BIGINT"]);
        let price = dice.pick(&[
            format!("least(5 / pow({}, 0.8), 1e7)", self.uniform()),
            format!("200 * {} - 100", self.uniform()),
            format!("CASE WHEN {} < 0.001 THEN 500000 ELSE 19.99 END", self.uniform()),
            format!("i * 100 / {rows}"),
        ]);
        let seconds = dice.pick(&[format!("i / {rows}"), self.uniform()]) + " * 200 * 86400";
        let moment = format!("TIMESTAMP '2025-12-20' + to_seconds(floor({seconds})::BIGINT)");
        let columns = [
            ("k", format!("{}::{}", self.key(mid_rows + mid_rows / 5), integer())),
            ("j", format!("{}::{}", self.key(tiny_rows + 3), dice.pick(&["SMALLINT", "INTEGER"]))),
            ("name", format!("'{}' || {}", self.name_prefix(), self.key(mid_rows))),
            ("kind", format!("['red', 'green', '', 'a rather long kind', 'Blue'][1 + {}]", self.key(5))),
            ("flag", format!("{} < 0.3", self.uniform())),
            ("n", format!("({} - 20)::{}", self.key(120), integer())),
            ("price", format!("({price})::DECIMAL({})", dice.pick(&["10, 2", "12, 2", "12, 4", "20, 3"]))),
            // Eighths add exactly in any order, so a sum near zero still agrees to one part in 10^9.
            ("x", format!("(floor(8000 * {}) / 8 - 300)::DOUBLE", self.uniform())),
            ("day", format!("({moment})::DATE")),
            ("moment", moment),
        ];
        let columns = columns.map(|(name, value)| {
            let nulls = dice.pick(&[0.0, 0.0, 0.0, 0.001, 0.05, 0.05, 0.5]);
            format!("CASE WHEN {} >= {nulls} THEN {value} END AS {name}", self.uniform())
        });
        format!("SELECT i::{} AS id, {} FROM range({rows}) r(i)", integer(), columns.join(", "))
    }

    fn name_prefix(&self) -> String {
        const LONG: &str = "a long name, nº ";
        if self.dice.theme == Theme::Texts {
            LONG.repeat(8)
        } else {
            self.dice.pick(&["n", "n", "n", LONG]).into()
        }
    }

    /// Whole numbers below `n`: even, Zipf, with one hot value, or in runs.
    fn key(&self, n: usize) -> String {
        let value = match self.dice.below(5) {
            0 | 1 => format!("{n} * {}", self.uniform()),
            2 => format!("pow({n} + 1, {}) - 1", self.uniform()),
            3 => {
                format!("CASE WHEN {} < 0.3 THEN {} ELSE {n} * {} END", self.uniform(), n / 2, self.uniform())
            }
            _ => format!("{n} * i / {}", self.rows),
        };
        format!("floor({value})::BIGINT")
    }

    fn uniform(&self) -> String {
        format!("((hash(xor(hash(i), {})) % 1000003 + 0.5) / 1000003)", self.dice.below(1 << 40))
    }
}

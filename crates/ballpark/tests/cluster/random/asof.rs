//! ASOF JOINs by any keys, time and inequality.
//!
//! Either engine may take any of several right rows with one time. So all that a query reads of the right side is a function of
//! the keys and the time, unless the time is the unique `id`.

use anyhow::Result;
use itertools::Itertools;

use super::{Dice, Tally, Theme, ask, data, masked, start};
use crate::exact_only::must_be_exact_only;

const QUERIES: usize = 30;
const SIZES: [&[usize]; 3] = [&[30_000, 270_000], &[5000, 40_000], &[1, 40, 400]];

pub fn explore(seed: u64, tally: &mut Tally) -> Result<()> {
    let dice = Dice::new(seed, Theme::Anything);
    let harness = start(dice.pick(&[2, 3]), 8)?;
    data::load(&harness, &dice, &SIZES)?;
    for _ in 0..QUERIES {
        let sql = draw(&dice);
        ask(&harness, &dice, &sql, false, tally)?;
        must_be_exact_only(&harness, &sql)?;
        if dice.one_in(10) {
            masked::correct(&harness, &dice)?;
            ask(&harness, &dice, &sql, true, tally)?;
        }
    }
    Ok(())
}

fn draw(dice: &Dice) -> String {
    let (from, left) = dice.pick(&[
        ("big l", "l"),
        ("big l", "l"),
        ("mid l", "l"),
        ("big l JOIN mid m ON m.id = l.k", "m"),
        ("big l LEFT JOIN tiny m ON m.id = l.j", "m"),
    ]);
    let (mut joins, mut read) = join(dice, left, "r");
    if dice.one_in(5) {
        let (second, its_columns) = join(dice, "l", "s");
        joins = format!("{joins} {second}");
        read.extend(its_columns);
    }
    let number = || as_number(&dice.pick(&read));
    let filter = dice.pick(&[
        "TRUE".into(),
        "l.k < 900 AND l.day > DATE '2026-02-01'".into(),
        format!("{} IS NULL", dice.pick(&read)),
        format!("{} IS NOT NULL", dice.pick(&read)),
        format!("{} > 12", number()),
        format!("{} = l.n", number()),
    ]);
    let key = dice.pick(&[String::new(), "l.kind,".into(), format!("{} > 20,", number())]);
    format!(
        "SELECT {key} COUNT(*) AS a, COUNT({}) AS b, SUM(l.n * {}) AS c, MAX({}) AS d \
         FROM {from} {joins} WHERE {filter} GROUP BY ALL",
        dice.pick(&read),
        number(),
        dice.pick(&read)
    )
}

/// A join to `left`, and the columns of its right side that may be read.
fn join(dice: &Dice, left: &str, alias: &str) -> (String, Vec<String>) {
    let table = dice.pick(&[
        "tiny",
        "mid",
        "mid",
        "big",
        "(SELECT * FROM mid WHERE flag)",
        "(SELECT * FROM big WHERE n = 3)",
    ]);
    let keys = dice.pick::<&[&str]>(&[&[], &["k"], &["j"], &["kind"], &["name"], &["j", "kind"]]);
    let (ours, theirs) = dice.pick(&[
        ("moment", "moment"),
        ("moment", "day"),
        ("day", "day"),
        ("n", "n"),
        ("x", "x"),
        ("price", "price"),
        ("name", "name"),
        ("k", "id"),
        ("id", "id"),
    ]);
    let (times, op) =
        ([format!("l.{ours}"), format!("{alias}.{theirs}")], dice.pick(&[">=", ">", "<=", "<"]));
    let first = dice.below(2);
    let equal =
        |key| format!("{left}.{key} {} {alias}.{key}", dice.pick(&["=", "=", "=", "IS NOT DISTINCT FROM"]));
    let on =
        keys.iter().map(equal).chain([format!("{} {op} {}", times[first], times[1 - first])]).join(") AND (");
    let others = if theirs == "id" { &["price", "n", "name", "day"][..] } else { &[] };
    let read = keys.iter().chain(others).chain([&theirs]).map(|column| format!("{alias}.{column}"));
    (format!("ASOF {} JOIN {table} {alias} ON ({on})", dice.pick(&["", "LEFT"])), read.collect())
}

fn as_number(column: &str) -> String {
    match column.rsplit('.').next() {
        Some("day" | "moment") => format!("EXTRACT(doy FROM {column})"),
        Some("kind" | "name") => format!("(length({column}) + ascii(right({column}, 1)))"),
        _ => column.into(),
    }
}

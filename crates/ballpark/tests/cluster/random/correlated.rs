//! Random correlated subqueries, with NULLs, rows that have no partner, and constants where a template would put them.
//!
//! The outer row is `o`, and the inner ones are `i`.

use super::Dice;

pub fn draw(dice: &Dice) -> String {
    let outer = dice.pick(&["mid", "tiny", "big"]);
    match dice.below(6) {
        0 | 1 => format!("SELECT o.id, {} FROM {outer} o", value(dice)),
        2 => format!("SELECT COUNT(*), SUM(o.n) FROM {outer} o WHERE {}", test(dice)),
        3 => format!("SELECT o.id FROM {outer} o WHERE o.flag OR {}", test(dice)),
        _ => format!("SELECT o.id FROM {outer} o WHERE {}", test(dice)),
    }
}

fn test(dice: &Dice) -> String {
    let not = dice.pick(&["", "NOT "]);
    let any_rows = || match dice.below(4) {
        0 => format!("SELECT i.n {}", partners(dice)),
        1 => format!("SELECT {} {} GROUP BY i.flag HAVING {}", total(dice), partners(dice), having(dice)),
        _ => one_row(dice),
    };
    match dice.below(7) {
        0 | 1 => format!("{not}EXISTS ({})", any_rows()),
        2 | 3 => format!("{} {not}IN ({})", dice.pick(&["o.n", "o.n % 3", "0"]), any_rows()),
        4 => format!(
            "o.id IN (SELECT id FROM (SELECT id, COALESCE(n, 0) AS n FROM mid) WHERE {} {not}IN ({}))",
            dice.pick(&["NULLIF(n % 3, 0)", "TRY_CAST(n * 9 AS TINYINT)"]),
            dice.pick(&["SELECT COUNT(*) FROM tiny GROUP BY j", "SELECT * FROM (VALUES (1), (9)) v(n)"]),
        ),
        _ => format!("{} {} {}", dice.pick(&["o.n", "1"]), dice.pick(&["<", ">=", "="]), value(dice)),
    }
}

fn value(dice: &Dice) -> String {
    format!("({})", one_row(dice))
}

/// At most one.
fn one_row(dice: &Dice) -> String {
    let row = format!("SELECT {} AS v {}", total(dice), partners(dice));
    match dice.below(5) {
        0 | 1 => row,
        2 | 3 => format!("{row} HAVING {}", having(dice)),
        _ => format!(
            "SELECT {} FROM ({row}) WHERE v {}",
            dice.pick(&["v", "COALESCE(v, 7)", "1"]),
            bound(dice)
        ),
    }
}

fn partners(dice: &Dice) -> String {
    let key =
        dice.pick(&["i.k = o.id", "i.j = o.j", "i.id = o.k", "i.k % 700 = o.id", "i.k = o.k AND i.j = o.j"]);
    let more =
        dice.pick(&["true", "true", "i.n > 20", "o.n = o.n", "o.kind = COALESCE(NULL, o.kind)", "o.flag"]);
    format!("FROM {} i WHERE {key} AND {more}", dice.pick(&["mid", "tiny"]))
}

fn total(dice: &Dice) -> String {
    let aggregate = || dice.pick(&["COUNT(*)", "COUNT(i.n)", "SUM(i.n)", "MAX(i.n)", "COUNT(DISTINCT i.j)"]);
    match dice.below(9) {
        0 => format!("COALESCE({}, 0)", aggregate()),
        // DuckDB fails on a distinct count that a constant makes needless.
        1 => "COALESCE(5, MAX(i.n))".into(),
        2 => format!("CASE WHEN 'a' = '{}' THEN SUM(i.n) ELSE 0 END", dice.pick(&["a", "b"])),
        3 => format!("CASE WHEN {} IS NULL THEN -1 ELSE {} END", aggregate(), aggregate()),
        4 => format!("{} + {}", aggregate(), aggregate()),
        5 => format!("100 * {} // NULLIF(COUNT(*), 0)", aggregate()),
        _ => aggregate().into(),
    }
}

fn having(dice: &Dice) -> String {
    let test = || format!("{} {}", total(dice), bound(dice));
    if dice.one_in(3) { format!("{} {} {}", test(), dice.pick(&["AND", "OR"]), test()) } else { test() }
}

fn bound(dice: &Dice) -> &'static str {
    dice.pick(&["> 1", "< 15", "= 0", "IS NULL", "IS NOT NULL", "> o.n", "<= o.n"])
}

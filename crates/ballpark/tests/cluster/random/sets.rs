//! Measures that keep each group's values. Only a table of over a million rows has its distinct counts kept so.

use anyhow::{Result, ensure};
use ballpark_referee::Oracle;
use serde_json::json;

use super::{Dice, Theme};
use crate::harness::Harness;

const SALES: &str = "SELECT i AS id, IF(i % 31 = 0, NULL, (hash(i) % 90000)::INTEGER - 500) AS customer, \
    (hash(i, 1) % (1 + hash(i, 2) % 3000))::INTEGER AS lane, (1e10 + hash(i, 3) % 70000)::BIGINT AS carrier, \
    ['a', 'b', NULL][1 + i % 3] AS kind, (i % 1000 / 8)::DECIMAL(9, 2) AS price FROM range(1100000) r(i)";
/// Its texts are references, short ones of any shape, and long ones.
const PARCELS: &str = "SELECT i AS id, i // 3 AS bundle, (hash(i // 3) % (1 + hash(i // 3, 2) % 3000))::INTEGER AS lane, \
    IF(i % 29 = 0, NULL, 'R-' || (99900000 + hash(i) % 200000)) AS reference, \
    ['', '0', 'é', 'a stem that fits no word '][1 + i % 4] || hash(i, 4) % 30000 || ['', 'x'][1 + i % 7 // 6] AS label, \
    (hash(hash(i, 5) % 90000) >> 1)::BIGINT - 4e18::BIGINT AS token, IF(i % 5 = 0, NULL, hash(i, 6) % 300)::INTEGER - 20 AS minutes, \
    (hash(i, 7) % 9000000 / 100)::DECIMAL(9, 2) AS price, 1e9 + hash(i, 8) % 100000 / 1024 AS reading FROM range(1100000) r(i)";
const LANES: &str = "SELECT i::INTEGER AS lane, (i % 40)::SMALLINT AS region FROM range(10, 3100) r(i)";

#[test]
fn distinct_counts_from_sets_equal_duckdb_and_always_lie_within_their_bounds() -> Result<()> {
    let (harness, dice) =
        (Harness::start("--workers 3 --partitions 4 --layout fixed")?, Dice::new(1, Theme::Anything));
    harness.load("sales", SALES, "--shard-key id")?;
    harness.load("lanes", LANES, "")?;
    let mut bounded = 0;
    for _ in 0..30 {
        let from = dice.pick(&[
            "sales s",
            "sales s JOIN lanes USING (lane)",
            "sales s LEFT JOIN lanes USING (lane)",
            "sales s JOIN lanes l ON l.region = s.lane",
        ]);
        let key = dice.pick(&["s.lane", "kind", "s.lane % 7", "price > 100"]);
        let count = |value: &str| {
            format!(
                "COUNT(DISTINCT {value}){}",
                dice.pick(&["", "", " FILTER (WHERE price < 60)", " FILTER (WHERE s.lane > 2990)"])
            )
        };
        let other = dice.pick(&[
            count("carrier"),
            "SUM(price)".into(),
            "MAX(carrier)".into(),
            format!("COUNT(*) - {}", count("customer")),
        ]);
        let filter = dice.pick(&["TRUE", "customer > 20000", "kind = 'a'", "customer IS NULL OR price > 9"]);
        let having = dice.pick(&["", "", "HAVING COUNT(DISTINCT customer) > 300"]);
        let sql = format!(
            "SELECT {key} AS k, {} AS n, {other} AS m FROM {from} WHERE {filter} GROUP BY 1 {having}",
            count("customer")
        );
        let updates: Vec<_> = harness
            .client()
            .query(json!({"sql": sql, "max_step": 0.3, "max_rows": 50}))?
            .collect::<Result<_>>()?;
        let exact = &updates[updates.len() - 1].table;
        exact.must_answer(&sql, &harness.duckdb)?;
        let plan = format!("{:?}", harness.client().answer(&format!("EXPLAIN {sql}"))?);
        for row in
            updates.iter().flat_map(|update| &update.table.rows).filter(|_| !plan.contains("outer query"))
        {
            let truth = exact.rows.iter().find(|it| it[0] == row[0]).and_then(|it| it[1].as_f64());
            if let (Some(low), Some(truth), Some(high)) =
                (row[1]["low"].as_f64(), truth, row[1]["high"].as_f64())
            {
                ensure!(low <= truth && truth <= high, "{sql}: {truth} is outside {row:?}");
                bounded += 1;
            }
        }
    }
    ensure!(bounded > 100, "only {bounded} counts came from sets");
    Ok(())
}

#[test]
fn distinct_texts_percentiles_and_variances_take_one_pass_and_equal_duckdb() -> Result<()> {
    let (harness, dice) =
        (Harness::start("--workers 3 --partitions 4 --layout fixed")?, Dice::new(2, Theme::Anything));
    harness.load("parcels", PARCELS, "--shard-key bundle")?;
    harness.load("lanes", LANES, "")?;
    for _ in 0..30 {
        let from = dice.pick(&[
            "parcels",
            "parcels JOIN lanes USING (lane)",
            "parcels LEFT JOIN lanes USING (lane)",
        ]);
        let measure = || {
            let ranked = dice.pick(&["minutes", "minutes DESC", "price", "price * 1.5 - minutes", "reading"]);
            let call = dice.pick(&[
                format!("COUNT(DISTINCT {})", dice.pick(&["reference", "label", "token"])),
                format!("COUNT(DISTINCT {})", dice.pick(&["reference", "label"])),
                format!("percentile_cont({}) WITHIN GROUP (ORDER BY {ranked})", dice.pick(&[0.25, 0.5, 1.0])),
                format!("percentile_disc({}) WITHIN GROUP (ORDER BY {ranked})", dice.pick(&[0.125, 0.5])),
                dice.pick(&["STDDEV(price / (1 + lane))", "VAR_POP(reading - 1e9)"]).into(),
            ]);
            call + dice.pick(&["", "", " FILTER (WHERE price < 60000)", " FILTER (WHERE lane > 2900)"])
        };
        let key = dice.pick(&["lane AS k,", "lane % 3 AS k,", "minutes AS k,", ""]);
        let filter = dice.pick(&["TRUE", "TRUE", "id > 500000", "minutes IS NULL OR price > 9000"]);
        let sql = format!(
            "SELECT {key} {} AS a, {} AS b, SUM(price) AS c FROM {from} WHERE {filter} GROUP BY ALL",
            measure(),
            measure()
        );
        let request = json!({"sql": sql, "max_step": dice.pick(&[None, Some(0.3)]), "max_rows": 50});
        let updates: Vec<_> = harness.client().query(request)?.collect::<Result<_>>()?;
        updates[updates.len() - 1].table.must_answer(&sql, &harness.duckdb)?;
        let plan = format!("{:?}", harness.client().answer(&format!("EXPLAIN {sql}"))?);
        ensure!(
            !["no estimates", "outer query", "again"].iter().any(|it| plan.contains(it)),
            "{sql}: {plan}"
        );
    }
    Ok(())
}

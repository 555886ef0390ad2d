//! The exact-only planner's choices: each must give DuckDB's answer, and some are the only way to get one at all.

use anyhow::{Result, ensure};

use crate::exact_only::must_be_exact_only;
use crate::harness::Harness;

/// `sales` and `returns` are sharded by the key that joins them, which is of two widths and sometimes NULL. Each also
/// has a small load, whose file holds rows of every partition.
fn cluster() -> Result<Harness> {
    let harness = Harness::start("--workers 3")?;
    let sales = |rows: &str| {
        format!(
            "SELECT NULLIF(i // 3, 77) AS ticket, NULLIF(hash(i) % 5000, 9)::INTEGER AS item, \
             (hash(i % 9000) % 1000000000000)::BIGINT AS card, DATE '2026-01-01' + (i % 300)::INT AS day, \
             (hash(i, 1) % 10000 / 100)::DECIMAL(9, 2) AS price, i % 7 AS a, i % 7 AS b, i % 7 AS c FROM range({rows}) r(i)"
        )
    };
    let returns = |rows: &str| {
        format!(
            "SELECT (i * 2 // 3)::INTEGER AS ticket, (i % 5000)::INTEGER AS item, i % 11 AS reason FROM range({rows}) r(i)"
        )
    };
    harness.load("sales", &sales("600000"), "--shard-key ticket --time-column day")?;
    harness.load("sales", &sales("599000, 603000"), "")?;
    harness.load("returns", &returns("150000, 450000"), "--shard-key ticket")?;
    harness.load("returns", &returns("2000"), "")?;
    harness.load(
        "items",
        "SELECT i AS item, 'kind ' || i % 40 AS kind, NULLIF(i % 9, 0) AS size FROM range(5200) r(i)",
        "",
    )?;
    harness.load(
        "cards",
        "SELECT (hash(i) % 1000000000000)::BIGINT AS card, i AS owner FROM range(9500) r(i)",
        "",
    )?;
    harness.load(
        "days",
        "SELECT DATE '2025-06-01' + i::INT AS day, i // 7 AS week FROM range(900) r(i)",
        "",
    )?;
    Ok(harness)
}

fn check_all(harness: &Harness, queries: impl IntoIterator<Item = String>) -> Result<()> {
    let check = |sql: String| must_be_exact_only(harness, &sql);
    let failures: Vec<_> =
        queries.into_iter().filter_map(|sql| check(sql).err()).map(|it| format!("{it:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[test]
fn every_way_to_join_equals_duckdb() -> Result<()> {
    let harness = cluster()?;
    // Aligned, shuffled, and against materialized rows whose keys are dense, scattered, dates, few and none.
    let pairs = [
        ("sales", "returns", "l.ticket = r.ticket"),
        ("sales", "returns", "l.ticket = r.ticket AND l.item > r.item"),
        ("sales", "returns", "l.ticket + 1 = r.ticket"),
        ("sales", "(SELECT * FROM returns WHERE item = 5)", "l.ticket = r.ticket AND l.a = r.reason"),
        ("sales", "(SELECT * FROM items WHERE kind = 'kind 9')", "l.item = r.item"),
        ("sales", "(SELECT * FROM items WHERE kind = 'none')", "l.item = r.item"),
        ("sales", "(SELECT * FROM cards WHERE owner % 50 = 0)", "l.card = r.card"),
        (
            "(SELECT kind, price FROM sales JOIN items USING (item))",
            "(SELECT kind FROM items WHERE item < 3)",
            "l.kind = r.kind",
        ),
        ("sales", "(SELECT * FROM days WHERE week BETWEEN 28 AND 33)", "l.day = r.day"),
        (
            "(SELECT item, COUNT(*) AS sold FROM sales GROUP BY ROLLUP (item))",
            "(SELECT * FROM items WHERE size = 2)",
            "l.item = r.item",
        ),
        (
            "(SELECT item, price FROM sales ORDER BY price, item LIMIT 900)",
            "(SELECT * FROM items WHERE size = 2)",
            "l.item = r.item",
        ),
        (
            "(SELECT item FROM sales UNION ALL SELECT item FROM returns UNION ALL SELECT 9)",
            "(SELECT * FROM items WHERE size IS NULL)",
            "l.item = r.item",
        ),
    ];
    let mut queries = Vec::new();
    for (large, small, on) in pairs {
        let [l, r] =
            ["l.", "r."].map(|side| on.split(' ').find(|word| word.starts_with(side)).unwrap_or_default());
        let totals =
            format!("COUNT(*) AS pairs, COUNT({l}) AS l, COUNT({r}) AS r, MIN({l}) AS low, MAX({r}) AS high");
        for kind in ["INNER", "LEFT", "RIGHT", "FULL"] {
            queries.push(format!("SELECT {totals} FROM {large} l {kind} JOIN {small} r ON {on}"));
        }
        let (large, small) = (format!("{large} l"), format!("{small} r"));
        for (outer, key, inner) in [(&large, l, &small), (&small, r, &large)] {
            for test in ["EXISTS", "NOT EXISTS", &format!("{key} IS NULL OR EXISTS")] {
                queries.push(format!(
                    "SELECT COUNT(*) AS found FROM {outer} WHERE {test} (SELECT 1 FROM {inner} WHERE {on})"
                ));
            }
        }
    }
    check_all(&harness, queries)
}

#[test]
fn parts_that_run_first_and_groups_that_stay_in_place_equal_duckdb() -> Result<()> {
    let queries = [
        // One NULL key's rows are in every partition.
        "SELECT sold, COUNT(*) AS tickets FROM (SELECT ticket, COUNT(*) AS sold FROM sales GROUP BY ticket) AS t GROUP BY 1",
        "SELECT back, COUNT(*) AS tickets FROM (SELECT ticket, COUNT(*) AS back FROM returns GROUP BY ticket) AS t GROUP BY 1",
        "SELECT MAX(sold) AS most FROM (SELECT r.ticket, COUNT(*) AS sold FROM sales s LEFT JOIN returns r USING (ticket) GROUP BY 1) AS t",
        "SELECT COUNT(*) AS others FROM sales WHERE item NOT IN (SELECT item FROM items WHERE size = 3)",
        "SELECT COUNT(*) AS others FROM sales WHERE item NOT IN (SELECT size FROM items)",
        "SELECT COUNT(*) AS others FROM sales WHERE item NOT IN (SELECT item FROM items WHERE kind = 'none')",
        "WITH w AS (SELECT week, SUM(price) AS total FROM sales JOIN days USING (day) GROUP BY week) \
         SELECT a.week, a.total - b.total AS rise FROM w a JOIN w b ON a.week = b.week + 1 WHERE a.total > (SELECT MIN(total) FROM w)",
        "SELECT COUNT(*) AS dear FROM sales s JOIN items i USING (item) WHERE kind = 'kind 3' AND price > (SELECT AVG(price) FROM sales WHERE item = i.item)",
        "SELECT COUNT(*) AS found FROM sales s, items i, items j, returns r WHERE s.a = i.item AND s.b = i.item AND s.c = j.size \
         AND j.item = i.item AND r.ticket = s.ticket AND r.reason + i.size = j.item + s.a",
        "SELECT COUNT(*) AS found, SUM(price) AS total FROM sales WHERE price <> 0 AND 100 // CAST(price * 100 AS INTEGER) > 3 AND day < DATE '2026-02-01'",
        // In the order of its FROM list, this would make billions of pairs.
        "SELECT COUNT(*) AS found FROM sales x, sales y, items i, days d, cards c WHERE x.a = y.a AND x.item = i.item AND i.kind = 'kind 1' \
         AND i.size = 4 AND y.day = d.day AND d.week = 40 AND y.card = c.card AND c.owner < 500",
    ];
    check_all(&cluster()?, queries.map(String::from))
}

/// Six predicates that look independent pass as many rows as one does, so the side that was to be broadcast is far
/// over what a small coordinator may hold.
#[test]
fn a_side_that_outgrows_its_estimate_is_shuffled() -> Result<()> {
    let harness = Harness::start("--workers 2 --coordinator-flag=--memory=600")?;
    let rows = "SELECT i AS id, i % 2 AS a, i % 2 AS b, i % 2 AS c, i % 2 AS d, i % 2 AS e, i % 2 AS f, \
        'a text that is too long to inline ' || i AS name FROM range(700000) r(i)";
    harness.load("t", rows, "")?;
    let sql = "SELECT COUNT(*) AS pairs, MAX(y.name) AS last FROM t x JOIN t y ON x.id = y.id + 1 \
        WHERE y.a = 1 AND y.b = 1 AND y.c = 1 AND y.d = 1 AND y.e = 1 AND y.f = 1";
    check_all(&harness, [sql.into()])
}

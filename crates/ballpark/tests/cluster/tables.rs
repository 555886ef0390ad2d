//! Creating, listing, describing and dropping tables.

use anyhow::Result;
use ballpark_referee::Oracle;
use serde_json::Value;

use crate::harness::Harness;

#[test]
fn a_table_lives_from_create_to_drop() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let names = |sql| -> Result<Vec<Value>> {
        Ok(harness.client().answer(sql)?.rows.into_iter().map(|row| row[0].clone()).collect())
    };
    let create = "CREATE TABLE trips (id BIGINT, day DATE, fare DECIMAL(9, 2), city VARCHAR)";
    let layout = "WITH (shard_key = 'id', time_column = 'day')";
    let totals = "SELECT city, COUNT(*), SUM(fare) FROM trips WHERE day >= DATE '2026-02-01' GROUP BY city";
    harness.client().answer(&format!("{create} {layout}"))?;
    harness.duckdb.execute(create)?;
    assert_eq!(names("SHOW TABLES")?, ["trips"]);
    assert_eq!(names("DESCRIBE trips")?, ["id", "day", "fare", "city"]);
    assert!(harness.client().refusal(create)?.message.contains("trips"));
    harness.check(totals)?;

    // A CSV file has no types of its own, so it takes the table's.
    let rows = "SELECT i AS id, DATE '2026-01-01' + (i % 90)::INTEGER AS day, i % 997 * 0.25 AS fare, \
                ['Oslo', 'Rome, \"the\" city', NULL][1 + i % 3] AS city FROM range(100000) r(i)";
    harness.load_files("trips", &[harness.export("trips.csv", rows)?], "")?;
    harness.check(totals)?;

    harness.client().answer("DROP TABLE trips")?;
    assert!(names("SHOW TABLES")?.is_empty());
    assert!(harness.client().refusal(totals)?.message.contains("trips"));
    assert!(harness.client().refusal("DROP TABLE trips")?.message.contains("trips"));
    harness.client().answer("DROP TABLE IF EXISTS trips")?;

    // The name can be used again, and the old rows do not come back with it.
    harness.duckdb.execute("DROP TABLE trips")?;
    harness.load("trips", "SELECT i::VARCHAR AS note FROM range(10) r(i)", "")?;
    harness.check("SELECT COUNT(*), MAX(note) FROM trips")
}

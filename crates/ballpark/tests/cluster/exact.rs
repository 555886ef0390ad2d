//! A result marked exact is DuckDB's, whatever has happened to the cluster since the rows were loaded.

use anyhow::Result;
use ballpark_larkspur::{DataSet, MIX};
use ballpark_referee::Oracle;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::harness::Harness;

fn check_mix(harness: &Harness, random: &mut StdRng) -> Result<()> {
    for query in &MIX {
        let question = query.draw(random).ask(&harness.duckdb)?;
        for request in [json!({"sql": question.sql}), json!({"sql": question.sql, "max_step": 0.1})] {
            question.must_be_exact(&harness.client().query(request)?.finish()?)?;
        }
    }
    Ok(())
}

#[test]
fn the_mix_is_exact_after_appends_and_after_a_stop_and_start() -> Result<()> {
    let harness = Harness::start("--workers 4")?;
    let (data, mut random) = (DataSet::new(3_000_000, 1), StdRng::seed_from_u64(1));
    // Out of order, so that events arrive both before and after their quotes.
    for part in ["2/3", "0/3", "1/3"] {
        harness.load_larkspur(data, part.parse()?)?;
        check_mix(&harness, &mut random)?;
    }
    harness.cluster.down()?;
    harness.cluster.up_again()?;
    check_mix(&harness, &mut random)
}

#[test]
fn verify_accepts_the_generated_rows_and_no_others() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    let run = |command: &str| harness.cluster.run(&command.split(' ').collect::<Vec<_>>());
    run("generate --events 1e6 --seed 5")?;
    run("verify --events 1e6 --seed 5")?;
    run("verify --events 1e6 --seed 5 --since 2026-11-17")?;
    for query in &MIX[..5] {
        let error = run(&format!("verify --events 1e6 --seed 6 --only {}", query.name)).unwrap_err();
        assert!(format!("{error:#}").contains("1 of 1 answers differ"), "{error:#}");
    }
    Ok(())
}

#[test]
fn the_smallest_cluster_answers_from_a_batch_with_nulls() -> Result<()> {
    let harness = Harness::start("--workers 1 --copies 1")?;
    let batch = arrow::array::record_batch!(
        ("k", Int64, [Some(1), None, Some(1), Some(2), None]),
        ("v", Float64, [Some(0.5), Some(1.5), None, None, Some(2.0)])
    )?;
    harness.load_batch("t", &batch, "--shard-key k")?;
    harness.check("SELECT k, SUM(v), AVG(v), COUNT(v), COUNT(*) FROM t GROUP BY k")?;
    harness.check("SELECT COUNT(*), SUM(a.v * b.v) FROM t a JOIN t b ON a.k = b.k")?;
    harness.check("SELECT COUNT(*), SUM(v), AVG(v) FROM t WHERE k > 2")?;
    assert!(harness.client().answer("SELECT k, SUM(v) FROM t WHERE k > 2 GROUP BY k")?.rows.is_empty());
    Ok(())
}

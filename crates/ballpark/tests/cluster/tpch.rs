//! The 22 TPC-H queries give DuckDB's answers, by whichever path the planner picks and by the exact-only
//! path. Run with `--nocapture` to see which are estimated, and set `TPCH_SCALE` for more data.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tpchgen::csv::*;
use tpchgen::generators::*;

use crate::exact_only::{must_be_exact_only, why_exact_only};
use crate::harness::Harness;

/// The specification's values for validating an implementation.
const PARAMETERS: [&str; 22] = [
    "90",
    "15,BRASS,EUROPE",
    "BUILDING,1995-03-15",
    "1993-07-01",
    "ASIA,1994-01-01",
    "1994-01-01,0.06,24",
    "FRANCE,GERMANY",
    "BRAZIL,AMERICA,ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY,0.0001",
    "MAIL,SHIP,1994-01-01",
    "special,requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45,MEDIUM POLISHED,49,14,23,45,19,3,36,9",
    "Brand#23,MED BOX",
    "300",
    "Brand#12,Brand#23,Brand#34,1,10,20",
    "forest,1994-01-01,CANADA",
    "SAUDI ARABIA",
    "13,31,23,29,30,18,17",
];

fn query(number: usize) -> Result<String> {
    let mut sql = tpchgen::q_and_a::queries::query(number as i32).context("no such query")?.to_owned();
    let parameters: Vec<&str> = PARAMETERS[number - 1].split(',').collect();
    for (place, value) in parameters.iter().enumerate().rev() {
        sql = sql.replace(&format!(":{}", place + 1), value);
    }
    // Query 15 makes a view, uses it and drops it.
    if let [view, select, _, _] = sql.split(';').collect::<Vec<_>>()[..] {
        let view = view.replacen("create view", "with", 1).replacen(") as", ") as (", 1);
        sql = format!("{view}) {select}").replace("revenue:s", "revenue");
    }
    Ok(sql.replace("day (3)", "day").replace(';', ""))
}

fn load(
    harness: &Harness,
    table: &str,
    flags: &str,
    header: &str,
    rows: impl Iterator<Item: Display>,
) -> Result<()> {
    const MONEY: [&str; 6] = ["price", "acctbal", "supplycost", "quantity", "discount", "tax"];
    let path = harness.path("rows.csv");
    let mut file = BufWriter::new(File::create(&path)?);
    writeln!(file, "{header}")?;
    rows.into_iter().try_for_each(|row| writeln!(file, "{row}"))?;
    file.flush()?;
    let typed = |column: &str| match MONEY.iter().any(|money| column.ends_with(money)) {
        true => format!("{column}::DECIMAL(15, 2) AS {column}"),
        false => column.to_owned(),
    };
    let columns: Vec<String> = header.split(',').map(typed).collect();
    harness.load(table, &format!("SELECT {} FROM '{}'", columns.join(", "), path.display()), flags)
}

#[test]
fn all_22_queries_equal_duckdb_on_both_paths() -> Result<()> {
    let scale = std::env::var("TPCH_SCALE").map_or(Ok(0.1), |scale| scale.parse())?;
    let harness = Harness::start("--workers 4")?;
    macro_rules! load {
        ($table:literal, $generator:ident, $csv:ident, $flags:literal) => {
            load(
                &harness,
                $table,
                $flags,
                $csv::header(),
                $generator::new(scale, 1, 1).iter().map($csv::new),
            )?
        };
    }
    load!("region", RegionGenerator, RegionCsv, "");
    load!("nation", NationGenerator, NationCsv, "");
    load!("supplier", SupplierGenerator, SupplierCsv, "--shard-key s_suppkey");
    load!("customer", CustomerGenerator, CustomerCsv, "--shard-key c_custkey");
    load!("part", PartGenerator, PartCsv, "--shard-key p_partkey");
    load!("partsupp", PartSuppGenerator, PartSuppCsv, "--shard-key ps_partkey");
    load!("orders", OrderGenerator, OrderCsv, "--shard-key o_orderkey --time-column o_orderdate");
    load!("lineitem", LineItemGenerator, LineItemCsv, "--shard-key l_orderkey --time-column l_shipdate");

    let check = |number| -> Result<String> {
        let (sql, start) = (query(number)?, Instant::now());
        let last = harness.client().query(json!({"sql": sql}))?.finish()?;
        let (path, time) = (why_exact_only(&last).unwrap_or("online"), start.elapsed());
        last.table.must_answer(&sql, &harness.duckdb)?;
        must_be_exact_only(&harness, &sql)?;
        Ok(format!("{time:.2?}, {path}"))
    };
    let mut failed = Vec::new();
    for number in 1..=22 {
        let outcome = check(number).inspect_err(|_| failed.push(number));
        println!("Q{number}: {}", outcome.unwrap_or_else(|error| format!("FAILED: {}", error.root_cause())));
    }
    ensure!(failed.is_empty(), "queries {failed:?} failed");
    Ok(())
}

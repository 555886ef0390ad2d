//! What a shuffled join promises: DuckDB's answer for every kind of join and skew, within its memory, whichever
//! sender or owner is lost on the way. The tables are small, so the requests rule the cheaper shapes out.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{State, Update, Updates};
use serde_json::{Value, json};

use crate::harness::Harness;

/// Neither is sharded by a join key. In `k`, some values are NULL and some have no partner. In `hot`, half of the
/// rows have one value, which one row has as its `id`. In `few`, a few values fill both tables.
const TRIPS: &str = "SELECT i AS id, CASE WHEN i % 17 > 0 THEN (hash(i, 1) % 90000)::BIGINT END AS k,
    CASE WHEN i % 2 = 0 THEN 7 ELSE 10 + i END AS hot, CASE WHEN i % 4 = 0 THEN i % 3 ELSE 10 + i END AS few,
    'k' || hash(i, 1) % 90000 AS name, i % 3 AS g, (hash(i, 2) % 1000)::INTEGER AS v FROM range(400000) r(i)";
const BIDS: &str = "SELECT i AS id, CASE WHEN i % 13 > 0 THEN (hash(i, 3) % 120000)::BIGINT END AS k,
    CASE WHEN i % 2 = 0 THEN 7 ELSE 10 + i END AS hot, CASE WHEN i % 500 = 0 THEN i % 3 ELSE 10 + i END AS few,
    'k' || hash(i, 3) % 120000 AS name, i % 2 AS g, (hash(i, 4) % 1000)::INTEGER AS v FROM range(200000) r(i)";

/// The comparison keeps both sides from being folded, so that rows travel.
const SQL: &str = "SELECT t.g, COUNT(*) AS n, SUM(t.v - b.v) AS gap \
                   FROM trips t JOIN bids b ON b.k = t.k AND t.v > b.v GROUP BY t.g";

fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    harness.load("trips", TRIPS, "--shard-key id")?;
    harness.load("bids", BIDS, "--shard-key id")?;
    Ok(harness)
}

fn request(sql: &str, without: &[&str]) -> Value {
    json!({"sql": sql, "max_step": 0.1, "without": ([without, &["cached_lookups", "gathered_lookups", "sought_lookups"]].concat())})
}

/// Requires DuckDB's answer from a shuffle, and returns what EXPLAIN ANALYZE says of it.
fn check(harness: &Harness, mut request: Value) -> Result<String> {
    let sql = &request["sql"].as_str().context("no SQL")?.to_owned();
    let mut answer = |sql: &str| {
        request["sql"] = json!(sql);
        anyhow::Ok(harness.client().query(request.clone())?.finish()?.table)
    };
    answer(sql)?.must_answer(sql, &harness.duckdb)?;
    let lines = answer(&format!("EXPLAIN ANALYZE {sql}"))?.rows;
    let analysis = lines.iter().filter_map(|row| row[0].as_str()).collect::<Vec<_>>().join("\n");
    ensure!(analysis.contains("shuffle: "), "{sql} was not shuffled: {analysis}");
    Ok(analysis)
}

fn number_after(words: &str, analysis: &str) -> Result<f64> {
    let rest = analysis.split_once(words).with_context(|| format!("no \"{words}\" in: {analysis}"))?.1;
    Ok(rest.split_whitespace().next().context("no number")?.parse()?)
}

fn read_until(updates: &mut Updates, wanted: impl Fn(&Update) -> bool) -> Result<Update> {
    updates.find(|update| update.as_ref().map_or(true, &wanted)).context("the stream ended too soon")?
}

#[test]
fn every_kind_of_join_is_exact_under_every_skew() -> Result<()> {
    check_every_kind("--workers 3")
}

/// Everything spills, and each range's right side is joined in several portions.
#[test]
fn every_kind_of_join_is_exact_with_no_memory() -> Result<()> {
    check_every_kind("--workers 2 --worker-flag=--shuffle-memory=0")
}

fn check_every_kind(flags: &str) -> Result<()> {
    let harness = start(flags)?;
    let conditions = [
        "b.k = t.k",
        "b.k = t.k AND b.v < t.v",
        "b.name = t.name AND b.g = t.g",
        "b.id = t.hot AND b.v < t.v",
        "b.hot = t.id AND b.v < t.v",
        "b.few = t.few AND b.v < t.v",
        "b.hot = t.hot AND b.id % 2 + t.g < 9 AND b.id < 40",
        // No right row passes its filter; and no right segment is even read.
        "b.k = t.k AND b.v % 2 = 3",
        "b.k = t.k AND b.id < 0",
    ];
    for sql in conditions.into_iter().flat_map(every_kind) {
        harness.client().query(request(&sql, &[]))?.finish()?.table.must_answer(&sql, &harness.duckdb)?;
        let plan = harness.client().query(request(&format!("EXPLAIN {sql}"), &[]))?.finish()?.table.rows;
        ensure!(json!(plan).to_string().contains("shuffled ripple"), "{sql} was not shuffled");
    }
    Ok(())
}

/// Both sides are summed by key at their owners, under labels of texts and NULLs that are few or many.
#[test]
fn sides_that_are_summed_by_key_are_exact() -> Result<()> {
    let groups = [
        "t.g, b.g",
        "b.k % 7, CASE WHEN b.v % 3 > 0 THEN 'a text of some length ' || b.v % 3 END",
        "NULLIF(LEFT(t.name, 2), 'k1'), NULLIF(RIGHT(b.name, 2), '11')",
        "t.g, b.g + 1",
    ];
    for flags in ["--workers 3", "--workers 2 --worker-flag=--shuffle-memory=0"] {
        let harness = start(flags)?;
        for (groups, condition) in groups.into_iter().zip(["", "AND b.g <= t.g", "", "AND b.g = t.g"]) {
            let sql = format!(
                "SELECT {groups}, COUNT(*), SUM(t.v * b.v), AVG(t.v / 3 - b.v) \
                 FROM trips t JOIN bids b ON b.k = t.k {condition} GROUP BY 1, 2"
            );
            check(&harness, request(&sql, &[]))?;
        }
    }
    Ok(())
}

/// Left to pace itself, a join samples both sides, and then reads them again with the right side whole.
#[test]
fn a_join_that_restarts_counts_each_pair_once() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 2")?;
    for (table, rows) in [("trips", 1_500_000), ("bids", 1_400_000)] {
        let rows = format!(
            "SELECT i AS id, (hash(i, {rows}) % 20000)::BIGINT AS k, i % 100 * IF(i % 9973 = 0, 50, 1) AS v \
             FROM range({rows}) r(i)"
        );
        harness.load(table, &rows, "--shard-key id")?;
    }
    let sql = "SELECT COUNT(*), SUM(t.v), SUM(b.v) FROM trips t JOIN bids b ON b.k = t.k";
    let mut request = request(sql, &["outlier_search"]);
    request["max_step"] = Value::Null;
    let first = read_until(&mut harness.client().query(request.clone())?, Update::states_an_interval)?;
    ensure!(first.inputs.values().all(|&read| read < 1.0), "at {:?}", first.inputs);
    ensure!(!check(&harness, request)?.contains("gathering"), "outliers were searched for");
    Ok(())
}

/// The two sides' keys have different ranges, so some left rows lie outside every cell. Some sums outgrow 32 bits.
#[test]
fn keys_that_are_summed_and_indexed_by_cell_are_exact() -> Result<()> {
    for flags in ["--workers 3", "--workers 2 --worker-flag=--shuffle-memory=0"] {
        let harness = Harness::start(flags)?;
        for (table, rows, first) in [("trips", 120_000, -25), ("bids", 40_000, -20)] {
            let rows = format!(
                "SELECT i AS id, NULLIF({first} + (hash(i, {rows}) % 90)::INTEGER, 7) AS lane, i % 3 AS g,
                    TIMESTAMP '1970-01-01' + to_hours(24 * {first} + i * 7 % 1000) AS sent, ['spot', 'contract'][1 + i % 2] AS kind,
                    i % 1000 * IF(i % 5000 = 0 OR i % 1000 = 999, 10000000, 1) AS v FROM range({rows}) r(i)"
            );
            harness.load(table, &rows, "--shard-key id")?;
        }
        let on = "b.lane = t.lane AND CAST(b.sent AS DATE) = CAST(t.sent AS DATE)";
        let by = |groups: &str, join: &str| {
            format!(
                "SELECT {groups}, COUNT(*), SUM(t.v - b.v), AVG(t.g / 3) FROM trips t {join} bids b ON {on} \
                 WHERE t.sent >= DATE '1969-12-10' GROUP BY 1, 2"
            )
        };
        let folded =
            [by("b.kind, t.kind", "JOIN"), by("t.lane, b.g", "JOIN"), by("t.lane, t.g", "LEFT JOIN")];
        for sql in folded.iter().chain(&every_kind(on)[2..]) {
            for (step, without) in
                [(json!(0.1), &[][..]), (Value::Null, &[]), (json!(0.5), &["parcel_packing"])]
            {
                let mut request = request(sql, without);
                request["max_step"] = step;
                harness.client().query(request)?.finish()?.table.must_answer(sql, &harness.duckdb)?;
            }
            let plan = harness.client().query(request(&format!("EXPLAIN {sql}"), &[]))?.finish()?.table.rows;
            ensure!(json!(plan).to_string().contains("shuffled ripple"), "{sql} was not shuffled");
        }
    }
    Ok(())
}

/// Once it is usable, its left side is read again in one scan. The owners keep the right side.
#[test]
fn a_join_that_ends_with_a_plain_scan_sends_its_right_side_once() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let (trips, bids) = (3_000_000, 700_000);
    for (table, rows) in [("trips", trips), ("bids", bids)] {
        let rows = format!(
            "SELECT i AS id, (hash(i, {rows}) % 20000)::BIGINT AS k, 100 + i % 10 AS v FROM range({rows}) r(i)"
        );
        harness.load(table, &rows, "--shard-key id")?;
    }
    let sql = "SELECT AVG(t.v + b.v) FROM trips t JOIN bids b ON b.k = t.k";
    let mut request = request(sql, &[]);
    (request["max_step"], request["seed"]) = (Value::Null, json!(1));
    let mut updates = harness.client().query(request)?;
    let sampled = read_until(&mut updates, Update::states_an_interval)?;
    let exact = updates.finish()?;
    exact.table.must_answer(sql, &harness.duckdb)?;
    let read = |update: &Update| update.extra["rows_read"].as_u64().context("no rows");
    ensure!(sampled.inputs["b"] == 1.0 && read(&sampled)? > bids, "at {:?}", sampled.inputs);
    ensure!(read(&exact)? == read(&sampled)? + trips, "{} rows, then {}", read(&sampled)?, read(&exact)?);
    Ok(())
}

#[test]
fn a_side_is_broadcast_only_while_that_costs_less_than_a_shuffle() -> Result<()> {
    for (workers, bids, shape) in
        [(3, "true", "broadcast"), (16, "true", "shuffled"), (16, "b.v < 20", "broadcast")]
    {
        let harness = start(&format!("--workers {workers} --partitions 32"))?;
        let sql = SQL.replace("GROUP BY", &format!("WHERE {bids} GROUP BY"));
        let plan =
            json!(harness.client().query(json!({"sql": format!("EXPLAIN {sql}")}))?.finish()?.table.rows);
        ensure!(plan.to_string().contains(shape), "on {workers} workers: {plan}");
        harness.client().query(json!({"sql": sql}))?.finish()?.table.must_answer(&sql, &harness.duckdb)?;
    }
    Ok(())
}

/// An inner, a left, a semi and an anti join.
fn every_kind(on: &str) -> [String; 4] {
    let measures = "t.g, COUNT(*), SUM(t.v)";
    let [inner, left] = ["JOIN", "LEFT JOIN"].map(|join| {
        format!("SELECT {measures}, SUM(b.v), MAX(b.v) FROM trips t {join} bids b ON {on} GROUP BY 1")
    });
    let [semi, anti] = ["EXISTS", "NOT EXISTS"].map(|test| {
        format!("SELECT {measures} FROM trips t WHERE {test} (SELECT 1 FROM bids b WHERE {on}) GROUP BY 1")
    });
    [inner, left, semi, anti]
}

#[test]
fn a_hot_key_on_either_side_floods_no_owner() -> Result<()> {
    let harness = start("--workers 8")?;
    // In the second, the filter leaves the left side little to send, so that the right side's hot key is what
    // counts. Of the left rows with that key, some have a partner at every owner, some at one, and some at none.
    let on_the_right = "b.hot = t.id % 4000 AND t.id % 8 = 7 AND b.id < (t.v - 500) * (t.v % 7)";
    for sql in ["b.id = t.hot AND b.v < t.v", on_the_right].into_iter().flat_map(every_kind) {
        // The fullest range's share of the rows, and how many times the mean the busiest worker has. A worker that
        // has lately been slow owns nothing, so there may be fewer than eight ranges.
        let imbalance = |without: &[&str]| {
            let analysis =
                check(&harness, request(&sql, &[without, &["key_filters", "parcel_packing"]].concat()))?;
            let number = |words| number_after(words, &analysis);
            let of_a_range = number("fullest joined")? / number("a range averages")? / number("shuffle:")?;
            // A worker that is slow for a moment loses its range to a neighbour, which then has two.
            let of_a_worker = number("busiest received")? / number("the mean is")?;
            anyhow::Ok((of_a_range, of_a_worker, number("ranges moved")?))
        };
        let (range, worker, moves) = imbalance(&[])?;
        ensure!(
            range < 0.25 && worker < 2.0 + moves.min(1.0),
            "{sql}: {range} and {worker}, with {moves} moves"
        );
        let (range, ..) = imbalance(&["hot_key_splitting"])?;
        ensure!(range >= 0.25, "{sql} floods nobody even unsplit: {range}");
    }
    Ok(())
}

#[test]
fn rows_without_a_partner_stay_at_home() -> Result<()> {
    let harness = start("--workers 3")?;
    // Right rows are deferred only while the rounds are few, and once that side is whole.
    let cases = [
        ("JOIN", "b.id < 1000", 0.1, "key filters:"),
        ("JOIN", "b.id % 200 = 0", 0.1, "key filters:"),
        ("LEFT JOIN", "t.id % 1000 = 0", 0.25, "filters of the sample:"),
    ];
    for (join, filter, step, filters) in cases {
        let sql = format!(
            "SELECT SUM(t.v - b.v) FROM trips t {join} bids b ON b.k = t.k AND b.name < t.name WHERE {filter}"
        );
        let analysis = |without| {
            let mut request = request(&sql, without);
            request["max_step"] = json!(step);
            check(&harness, request)
        };
        let (sifted, plain) = (analysis(&[])?, analysis(&["key_filters"])?);
        let passed = number_after(filters, &sifted)?;
        let asked = number_after(&format!("{passed} of"), &sifted)?;
        ensure!(asked > 100_000.0 && passed < 0.03 * asked, "{sifted}");
        ensure!(!plain.contains("key filters") && !plain.contains("filters of the sample"), "{plain}");
        ensure!(
            2.0 * number_after("the mean is", &sifted)? < number_after("the mean is", &plain)?,
            "{sifted}\n{plain}"
        );
    }
    Ok(())
}

/// The heaviest left keys have no partner, so their rows are deferred. An interval must allow for them all the same.
/// `ABS` hides the range of the right keys, by which their senders would know that and drop them.
#[test]
fn rows_stay_at_home_while_both_sides_are_sampled_and_no_estimate_changes() -> Result<()> {
    let harness = start("--workers 3")?;
    let sql = "SELECT SUM(t.v - b.v) FROM trips t JOIN bids b ON ABS(b.k) + 3 = t.few AND b.name <> t.name";
    let first = |without| {
        let mut request = request(sql, without);
        (request["max_step"], request["seed"]) = (json!(0.02), json!(7));
        let mut updates = harness.client().query(request)?;
        let first = read_until(&mut updates, Update::states_an_interval)?;
        ensure!(first.inputs.values().all(|&read| read < 0.1), "at {:?}", first.inputs);
        updates.finish()?.table.must_answer(sql, &harness.duckdb)?;
        let cell = |part: &str| first.table.rows[0][0][part].as_f64().context("no interval");
        let moved = first.extra["bytes_moved"].as_f64().context("no bytes")?;
        anyhow::Ok((cell("value")?, cell("high")? - cell("value")?, moved))
    };
    let (sifted, plain) = (first(&[])?, first(&["key_filters"])?);
    let is_the_same = |a: f64, b: f64| (a - b).abs() <= 1e-6 * b.abs();
    ensure!(is_the_same(sifted.0, plain.0) && is_the_same(sifted.1, plain.1), "{sifted:?} and {plain:?}");
    ensure!(2.0 * sifted.2 < plain.2, "{sifted:?} and {plain:?}");
    Ok(())
}

#[test]
fn a_join_that_spills_goes_on_estimating_and_ends_exact() -> Result<()> {
    let harness = start("--workers 3 --worker-flag=--shuffle-memory=0")?;
    let updates: Vec<Update> = harness.client().query(request(SQL, &[]))?.collect::<Result<_>>()?;
    let mut estimated: Vec<_> =
        updates.iter().filter(|it| it.states_an_interval()).map(|it| &it.inputs).collect();
    estimated.dedup();
    ensure!(estimated.len() >= 3, "estimates came only at {estimated:?}");
    harness.question("gaps", SQL)?.must_be_exact(updates.last().context("no update")?)?;
    ensure!(number_after("hot keys split,", &check(&harness, request(SQL, &[]))?)? > 0.0, "nothing spilled");
    Ok(())
}

/// Every worker both sends and owns. An inner join loses one while both sides are partly read and blocks are
/// everywhere, and another once the right side is whole and its filters are out.
fn survive(harm: impl Fn(&Harness, &str) -> Result<()>) -> Result<()> {
    let harness = start("--workers 4 --copies 3")?;
    let sql = SQL.replace("GROUP BY", "WHERE b.id % 5 = 0 GROUP BY");
    let mut updates = harness.client().query(in_small_rounds(&sql))?;
    let early = read_until(&mut updates, |update| update.inputs["t"] >= 0.05)?;
    harm(&harness, "worker-0")?;
    let late = read_until(&mut updates, |update| update.inputs["b"] == 1.0)?;
    harm(&harness, "worker-1")?;
    ensure!(early.inputs["b"] < 0.5 && late.inputs["t"] < 0.9, "at {:?} and {:?}", early.inputs, late.inputs);
    harness.question("gaps", &sql)?.must_be_exact(&updates.finish()?)?;
    let analysis = harness.client().query(in_small_rounds(&format!("EXPLAIN ANALYZE {sql}")))?.finish()?;
    ensure!(json!(analysis.table.rows).to_string().contains("key filters"), "it used no filters");

    // An outer join, whose hot key on the right is split, so that its owners' verdicts must survive too.
    let harness = start("--workers 4 --copies 3")?;
    let hot = "(b.hot = t.id % 40000 AND b.id < t.v - 500)";
    for (worker, on) in [("worker-0", "b.k = t.k"), ("worker-1", hot)] {
        let sql = SQL.replace("JOIN", "LEFT JOIN").replace("b.k = t.k", on);
        let mut updates = harness.client().query(in_small_rounds(&sql))?;
        let reached = read_until(&mut updates, |update| update.inputs["t"] >= 0.05)?;
        harm(&harness, worker)?;
        ensure!(reached.inputs["b"] == 1.0 && reached.state != State::Exact, "at {:?}", reached.inputs);
        harness.question("gaps", &sql)?.must_be_exact(&updates.finish()?)?;
    }
    Ok(())
}

/// With a target that is never met, so that the right side is not hurried.
fn in_small_rounds(sql: &str) -> Value {
    let mut request = request(sql, &[]);
    (request["max_step"], request["until"]) = (json!(0.004), json!(1e-12));
    request
}

/// Merging nodes then take over their children's blocks, and are lost with them.
#[test]
fn a_join_under_a_merge_tree_is_exact_whoever_is_lost() -> Result<()> {
    let harness = start("--workers 40 --partitions 64")?;
    for sql in ["b.k = t.k AND b.v < t.v", "b.hot = t.id AND b.v < t.v"].into_iter().flat_map(every_kind) {
        harness.client().query(request(&sql, &[]))?.finish()?.table.must_answer(&sql, &harness.duckdb)?;
    }
    let question = harness.question("gaps", SQL)?;
    for first in (0..40).step_by(2) {
        let mut updates = harness.client().query(request(SQL, &[]))?;
        read_until(&mut updates, |update| update.inputs["t"] > 0.0)?;
        let workers = [first, first + 1].map(|number| format!("worker-{number}"));
        workers.iter().try_for_each(|worker| harness.cluster.kill(worker))?;
        question.must_be_exact(&updates.finish()?)?;
        workers.iter().try_for_each(|worker| harness.cluster.start(worker))?;
    }
    Ok(())
}

#[test]
fn killed_workers_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker))
}

#[test]
fn paused_workers_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.pause(worker))
}

#[test]
fn a_worker_that_comes_back_has_lost_its_blocks_and_nothing_else() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker).and_then(|()| harness.cluster.start(worker)))
}

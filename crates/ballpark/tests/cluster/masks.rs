//! Deleted rows stay deleted, whatever happens to the files that list them, and leave the disks in the end.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Oracle, State};
use serde_json::{Value, json};

use crate::exact_only::must_be_exact_only;
use crate::files::{LAYOUT, TOTALS, each_is_on, files_of, hosts, rot, rows};
use crate::harness::Harness;
use crate::waits::eventually;

const HASTY: &str = "--coordinator-flag=--history-seconds=1 --coordinator-flag=--away-seconds=2";
const NEVER_PURGED: &str = "--coordinator-flag=--purge-percent=100";
const EXACT_ONLY: &str = "SELECT COUNT(DISTINCT i), MIN(note), SUM(i) FROM t";

fn check(harness: &Harness) -> Result<()> {
    harness.check(TOTALS)?;
    must_be_exact_only(harness, EXACT_ONLY)
}

fn segments(harness: &Harness) -> Result<usize> {
    let status: Value = serde_json::from_str(&harness.client().get("/v1/status")?)?;
    Ok(status["tables"][0]["segments"].as_u64().context("there is no table")? as usize)
}

/// Those on the disks that are not the table's segments. They are its mask files, once the rest has been swept.
fn other_files(harness: &Harness) -> Result<usize> {
    Ok(hosts(harness, &[])?.len().saturating_sub(segments(harness)?))
}

#[test]
fn masks_are_merged_repaired_and_kept_through_a_restart_and_growth() -> Result<()> {
    let harness = Harness::start(&format!("--workers 3 --partitions 4 {HASTY} {NEVER_PURGED}"))?;
    harness.load("t", &rows(0..900_000), LAYOUT)?;
    harness.load("t", &rows(900_000..901_000), "")?;
    // Together they are enough for the masks to be folded into the partitions.
    for remainder in 0..40 {
        harness.change(&format!("DELETE FROM t WHERE i % 101 = {remainder}"))?;
        harness.check_both_paths(TOTALS)?;
    }
    eventually("few mask files are left", || Ok((1..30).contains(&other_files(&harness)?)))?;
    check(&harness)?;

    harness.cluster.down()?;
    harness.cluster.wipe("worker-0")?;
    files_of(&harness, "worker-1")?.iter().try_for_each(|file| rot(file))?;
    harness.cluster.up_again()?;
    check(&harness)?;
    let is_sound = |file: &std::path::PathBuf| {
        let other = file.display().to_string().replace("worker-1", "worker-2");
        fs::read(file).ok() == fs::read(other).ok()
    };
    eventually("every file has its copies", || {
        Ok(each_is_on(3, &harness, &[])? && files_of(&harness, "worker-1")?.iter().all(is_sound))
    })?;
    ["worker-0", "worker-1", "worker-2"].iter().try_for_each(|name| harness.cluster.kill(name))?;
    harness.cluster.start("worker-0")?;
    check(&harness)?;

    ["worker-1", "worker-2"].iter().try_for_each(|name| harness.cluster.start(name))?;
    harness.cluster.run(&["grow", "8"])?;
    eventually("the split has left only the small load's masks", || {
        check(&harness)?;
        Ok(segments(&harness)? == 9 && other_files(&harness)? < 10)
    })
}

#[test]
fn deleted_rows_and_dropped_columns_leave_the_disks() -> Result<()> {
    let harness = Harness::start(&format!("--workers 3 {HASTY} --coordinator-flag=--purge-seconds=5"))?;
    let secret = "what nobody may ever find again";
    let note = format!("CASE WHEN i % 100000 = 17 THEN '{secret}' ELSE note END");
    harness.load("t", &format!("SELECT * REPLACE ({note} AS note) FROM ({})", rows(0..400_000)), LAYOUT)?;
    let is_on_disk = || -> Result<bool> {
        let files = (0..3).map(|worker| files_of(&harness, &format!("worker-{worker}")));
        let has_it = |bytes: Vec<u8>| bytes.windows(secret.len()).any(|it| it == secret.as_bytes());
        Ok(files.collect::<Result<Vec<_>>>()?.concat().iter().flat_map(fs::read).any(has_it))
    };
    harness.change(&format!("DELETE FROM t WHERE note = '{secret}'"))?;
    assert!(is_on_disk()? && other_files(&harness)? > 0);
    check(&harness)?;
    eventually("neither the rows nor their masks are left", || {
        Ok(!is_on_disk()? && other_files(&harness)? == 0)
    })?;
    check(&harness)?;

    harness.change(&format!("UPDATE t SET note = '{secret}' WHERE i % 1000 = 1"))?;
    eventually("the old rows are purged", || Ok(other_files(&harness)? == 0))?;
    harness.change("ALTER TABLE t DROP COLUMN note")?;
    assert!(is_on_disk()?);
    // The checkpoint must remember what is to be purged.
    thread::sleep(Duration::from_secs(2));
    harness.cluster.down()?;
    harness.cluster.up_again()?;
    eventually("the column is gone", || Ok(!is_on_disk()?))?;
    harness.check("SELECT v, COUNT(*), SUM(i) FROM t GROUP BY v")
}

/// Each statement moves an amount within the table, so every snapshot has the same totals. The writers' rows are disjoint.
#[test]
fn compaction_keeps_up_with_steady_writers_and_loses_no_change() -> Result<()> {
    const ROWS: u64 = 400_000;
    const WRITERS: u64 = 3;
    const STATEMENTS: u64 = 60;
    let flags = "--coordinator-flag=--purge-seconds=1 --coordinator-flag=--history-seconds=10";
    let harness = Harness::start(&format!("--workers 4 --coordinators 2 --partitions 4 {flags}"))?;
    harness.load("t", &rows(0..ROWS), LAYOUT)?;
    harness.change("ALTER TABLE t ADD COLUMN amount BIGINT DEFAULT 0")?;
    let statement = |writer: u64, number: u64| {
        // Every other one is of rows that the last ones have just written.
        let pairs = if number.is_multiple_of(2) { number } else { 0 } * WRITERS + writer;
        format!("UPDATE t SET amount = amount + (i % 2 * 2 - 1) * {number} WHERE i // 2 % 997 = {pairs}")
    };
    let (client, is_done) = (harness.client(), AtomicBool::new(false));
    let logs = [0, 1].map(|at| harness.cluster.dir().join(format!("logs/coordinator-{at}.log")));
    let has_raced =
        || logs.iter().flat_map(fs::read_to_string).any(|log| log.contains("carried late deletions over"));
    // A fast machine may be through them before the first purge is due. Returns how many the writer has made.
    let write = |writer| -> Result<u64> {
        let mut made = 0;
        while made < STATEMENTS || !has_raced() {
            ensure!(made < 20 * STATEMENTS, "no compaction has raced with a writer and won");
            client.answer(&statement(writer, made % STATEMENTS))?;
            made += 1;
        }
        Ok(made)
    };
    let read = || {
        while !is_done.load(Relaxed) {
            for count in ["COUNT(*)", "COUNT(DISTINCT i)"] {
                let sql = format!("SELECT ({count} = {ROWS} AND SUM(amount) = 0)::INTEGER FROM t");
                ensure!(client.answer(&sql)?.rows == [[json!(1)]], "{sql} is not true");
            }
        }
        Ok(())
    };
    let made = thread::scope(|scope| {
        let (reader, write) = (scope.spawn(read), &write);
        let writers = Vec::from_iter((0..WRITERS).map(|writer| scope.spawn(move || write(writer))));
        let faults = ["worker-0", "worker-2"].iter().try_for_each(|name| {
            thread::sleep(Duration::from_secs(2));
            harness.cluster.kill(name).and_then(|()| harness.cluster.start(name))
        });
        let written =
            Vec::from_iter(writers.into_iter().map(|writer| writer.join().expect("a writer panicked")));
        is_done.store(true, Relaxed);
        faults.and(reader.join().expect("the reader panicked"))?;
        written.into_iter().collect::<Result<Vec<_>>>()
    })?;

    for (writer, made) in (0..).zip(made) {
        (0..made).try_for_each(|number| harness.duckdb.execute(&statement(writer, number % STATEMENTS)))?;
    }
    let changed = "SELECT i, amount, note FROM t WHERE amount <> 0";
    harness.check(changed)?;
    eventually("only a few segments are left", || {
        Ok(segments(&harness)? < 20 && other_files(&harness)? == 0)
    })?;
    harness.check(changed)?;
    check(&harness)
}

#[test]
fn backups_and_exports_leave_deleted_rows_out() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let dir = folder.path().to_str().expect("a UTF-8 path");
    let harness = Harness::start(&format!("--workers 2 {NEVER_PURGED}"))?;
    harness.load("t", &rows(0..400_000), LAYOUT)?;
    harness.change("DELETE FROM t WHERE i % 7 = 0")?;
    harness.cluster.run(&["backup", dir])?;
    harness.change("UPDATE t SET v = 9 WHERE i % 1000 = 1")?;
    harness.change("DELETE FROM t WHERE v = 9 AND i < 5000")?;
    harness.cluster.run(&["backup", dir])?;

    let file = harness.path("t.parquet").display().to_string();
    harness.cluster.run(&["export", "t", &file])?;
    let differing = format!(
        "SELECT COUNT(*) FROM ((FROM t EXCEPT ALL FROM '{file}') UNION ALL (FROM '{file}' EXCEPT ALL FROM t))"
    );
    assert_eq!(harness.duckdb.answer(&differing)?.rows, [[json!(0)]]);

    harness.client().answer("DROP TABLE t")?;
    harness.cluster.run(&["restore", dir])?;
    check(&harness)
}

/// As many rows are left as the column had NULLs, and the planner must not take it for one that has nothing else.
#[test]
fn statistics_of_deleted_rows_decide_no_answer_and_show_in_no_bound() -> Result<()> {
    let harness = Harness::start(&format!("--workers 2 {NEVER_PURGED}"))?;
    let amount = "CASE WHEN i = 1 THEN 987654321 WHEN i = 3 THEN -987654321 WHEN i % 5 >= 3 OR i % 5 = 1 THEN i % 1000 END";
    harness.load("t", &format!("SELECT i, {amount} AS amount, i % 3 AS v FROM range(2000000) r(i)"), "")?;
    for remainder in [1, 3, 0] {
        harness.change(&format!("DELETE FROM t WHERE i % 5 = {remainder}"))?;
    }
    for sql in [
        "SELECT MIN(amount), MAX(amount), MAX(amount + v), COUNT(amount), COUNT(*) FROM t",
        "SELECT v, AVG(amount), SUM(amount), COUNT(amount), MAX(amount) FROM t GROUP BY v",
    ] {
        harness.check(sql)?;
        let updates =
            harness.client().query(json!({"sql": sql, "max_step": 0.05}))?.collect::<Result<Vec<_>>>()?;
        assert!(updates.iter().any(|update| update.state != State::Exact && !update.table.rows.is_empty()));
        let shows = |cell: &Value| {
            let ends = ["low", "high"].map(|end| cell[end].as_f64().unwrap_or(0.0).abs());
            ends.iter().any(|end| (end - 987_654_321.0).abs() < 10.0)
        };
        assert!(!updates.iter().flat_map(|update| update.table.rows.iter().flatten()).any(shows), "{sql}");
    }
    Ok(())
}

/// The rows that are left are few, and unlike those that the design was made for.
#[test]
fn intervals_cover_after_heavy_deletes() -> Result<()> {
    const RUNS: u64 = 150;
    let harness = Harness::start(&format!("--workers 3 {NEVER_PURGED}"))?;
    let uniform = |salt: u64| format!("((hash(xor(hash(i), {salt})) % 1000003 + 0.5) / 1000003)");
    let columns =
        format!("i, i // 4 AS k, i % 6 AS v, (10 / pow({}, 0.6))::DECIMAL(14, 2) AS amount", uniform(1));
    let lot = format!("floor(100 * {})::INTEGER AS lot", uniform(2));
    harness.load("t", &format!("SELECT {columns}, {lot} FROM range(2000000) r(i)"), "--shard-key k")?;
    harness.load(
        "d",
        "SELECT i AS k, i % 4 AS kind, 1 + i % 7 AS rate FROM range(500000) r(i)",
        "--shard-key k",
    )?;
    // None takes half of a segment, which would have that built again at once.
    let deletions = [
        &["t WHERE amount > 200 AND lot < 90", "t WHERE lot >= 60", "d WHERE k % 5 = 0"][..],
        &[
            "t WHERE lot >= 35",
            "t WHERE lot >= 20",
            "t WHERE lot >= 11",
            "t WHERE lot >= 6",
            "t WHERE v = 0 AND lot > 0",
        ],
    ];
    let mut faults = Vec::new();
    for deletions in deletions {
        deletions.iter().try_for_each(|rows| harness.change(&format!("DELETE FROM {rows}")))?;
        for sql in [
            "SELECT v, COUNT(*), SUM(amount), AVG(amount) FROM t GROUP BY v",
            "SELECT kind, SUM(amount * rate), COUNT(*) FROM t JOIN d ON d.k = t.k GROUP BY kind",
        ] {
            faults.extend(harness.coverage(&harness.question(sql, sql)?, RUNS)?.must_be_honest().err());
        }
    }
    ensure!(faults.is_empty(), "{faults:#?}");
    Ok(())
}

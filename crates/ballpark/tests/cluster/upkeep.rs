//! Repair, rebalancing, compaction, sweeping and backups, judged by the files on disk and by exact answers.

use std::fs;

use anyhow::Result;
use ballpark_referee::Oracle;
use serde_json::{Value, json};

use crate::files::{LAYOUT, TOTALS, each_is_on, files_in, files_of, hosts, rot, rows};
use crate::harness::Harness;
use crate::waits::eventually;

const HASTY: &str = "--coordinator-flag=--history-seconds=1 --coordinator-flag=--away-seconds=2";

fn loaded(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    harness.load("t", &rows(0..400_000), LAYOUT)?;
    harness.load("t", &rows(400_000..401_000), "")?;
    Ok(harness)
}

fn status(harness: &Harness) -> Result<Value> {
    Ok(serde_json::from_str(&harness.client().get("/v1/status")?)?)
}

fn is_repaired(harness: &Harness) -> Result<bool> {
    let status = status(harness)?;
    Ok(status["upkeep"]["short_segments"] == 0 && status["tables"][0]["short_of_copies"] == 0)
}

#[test]
fn wiped_and_rolled_back_disks_are_filled_again() -> Result<()> {
    let harness = loaded("--workers 3")?;
    let old = files_of(&harness, "worker-1")?;
    harness.load("t", &rows(401_000..800_000), "")?;
    harness.cluster.kill("worker-0")?;
    harness.cluster.kill("worker-1")?;
    harness.cluster.wipe("worker-0")?;
    files_of(&harness, "worker-1")?
        .iter()
        .filter(|file| !old.contains(file))
        .try_for_each(fs::remove_file)?;
    harness.cluster.start("worker-0")?;
    harness.cluster.start("worker-1")?;
    harness.check_both_paths(TOTALS)?;

    eventually("all copies are back", || Ok(each_is_on(3, &harness, &[])? && is_repaired(&harness)?))?;
    harness.cluster.kill("worker-2")?;
    harness.cluster.kill("worker-1")?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn corrupt_copies_are_never_read_and_are_replaced() -> Result<()> {
    let harness = loaded("--workers 3")?;
    let files = [files_of(&harness, "worker-0")?, files_of(&harness, "worker-1")?].concat();
    let sound = files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    files.iter().try_for_each(|file| rot(file))?;
    harness.check_both_paths(TOTALS)?;

    // Which copies a query reads is up to it. The scrub finds the others.
    let is_sound = |(file, sound)| fs::read(file).is_ok_and(|bytes| &bytes == sound);
    eventually("the copies are sound", || Ok(files.iter().zip(&sound).all(is_sound)))
}

#[test]
fn a_worker_outlives_the_truncation_of_files_that_it_has_open() -> Result<()> {
    let harness = loaded("--workers 2")?;
    harness.cluster.kill("worker-1")?;
    harness.check_both_paths(TOTALS)?;
    let files = files_of(&harness, "worker-0")?;
    let sound = files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    files.iter().try_for_each(|file| fs::write(file, "cut"))?;
    harness.cluster.start("worker-1")?;
    harness.check_both_paths(TOTALS)?;

    let is_sound = |(file, sound)| fs::read(file).is_ok_and(|bytes| &bytes == sound);
    eventually("the copies are whole", || Ok(files.iter().zip(&sound).all(is_sound)))?;
    harness.cluster.kill("worker-1")?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn copies_that_all_look_corrupt_are_not_destroyed() -> Result<()> {
    let harness = Harness::start(&format!("--workers 2 {HASTY}"))?;
    harness.load("t", &rows(0..100_000), LAYOUT)?;
    let files = [files_of(&harness, "worker-0")?, files_of(&harness, "worker-1")?].concat();
    let sound = fs::read(&files[0])?;
    files.iter().try_for_each(|file| rot(file))?;
    let query = harness.client().query(json!({"sql": TOTALS, "without": ["estimates"]}))?;
    eventually("no copy is left in use", || Ok(status(&harness)?["upkeep"]["unreachable_segments"] == 1))?;
    drop(query);

    // A whole sweep passes, and then the fault turns out not to have been the disks'.
    harness.load("dropped", &rows(0..10), "")?;
    harness.client().answer("DROP TABLE dropped")?;
    eventually("the dropped table is swept", || Ok(hosts(&harness, &[])?.is_empty()))?;
    harness.cluster.down()?;
    let quarantined = files_in(&harness.cluster.node("worker-0")?.data_dir, "quarantine")?;
    assert_eq!(quarantined.len(), 1);
    fs::write(&quarantined[0], sound)?;
    harness.cluster.up_again()?;
    eventually("both copies are back", || each_is_on(2, &harness, &[]))?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn copies_leave_a_host_that_stays_away_even_if_the_leader_is_paused() -> Result<()> {
    let harness = loaded(&format!("--workers 5 --coordinators 2 {HASTY}"))?;
    harness.cluster.pause("coordinator-0")?;
    harness.cluster.kill("worker-0")?;
    eventually("the copies are made again", || each_is_on(3, &harness, &["worker-0"]))?;

    harness.cluster.resume("coordinator-0")?;
    harness.cluster.kill("worker-1")?;
    harness.cluster.kill("worker-2")?;
    harness.check_both_paths(TOTALS)?;
    ["worker-0", "worker-1", "worker-2"].iter().try_for_each(|name| harness.cluster.start(name))?;
    eventually("the spare copies are gone", || Ok(each_is_on(3, &harness, &[])? && is_repaired(&harness)?))?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn a_copy_that_rotted_while_its_worker_was_away_does_not_displace_a_sound_one() -> Result<()> {
    let harness = Harness::start(&format!("--workers 3 --copies 2 {HASTY}"))?;
    harness.load("t", &rows(0..100_000), LAYOUT)?;
    let has_it = |name: &&str| files_of(&harness, name).is_ok_and(|files| !files.is_empty());
    let away = ["worker-0", "worker-1"].into_iter().find(has_it).expect("two of the three have it");
    let file = files_of(&harness, away)?.remove(0);
    let sound = fs::read(&file)?;
    harness.cluster.kill(away)?;
    eventually("the copy is made again", || each_is_on(2, &harness, &[away]))?;
    rot(&file)?;
    harness.cluster.start(away)?;
    // In this order, since there are also two just after the rotten file has been taken away.
    eventually("the stand-in's copy is gone", || Ok(each_is_on(2, &harness, &[])? && file.exists()))?;
    assert!(fs::read(&file)? == sound);
    Ok(())
}

#[test]
fn a_new_worker_takes_its_share_and_a_retired_one_gives_it_up() -> Result<()> {
    let harness = loaded(&format!("--workers 3 {HASTY}"))?;
    harness.cluster.run(&["cluster", "add", "--dir", &harness.cluster.dir().display().to_string()])?;
    eventually("the new worker has a quarter", || {
        harness.check_both_paths(TOTALS)?;
        Ok(files_of(&harness, "worker-3")?.len() >= 24 && each_is_on(3, &harness, &[])?)
    })?;

    harness.cluster.run(&["retire", "worker-0"])?;
    eventually("it has left", || {
        harness.check_both_paths(TOTALS)?;
        Ok(!status(&harness)?["workers"].to_string().contains("worker-0"))
    })?;
    assert!(each_is_on(3, &harness, &["worker-0"])?);
    harness.cluster.kill("worker-0")?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn many_small_loads_are_merged_and_folded_under_a_running_query() -> Result<()> {
    let harness = Harness::start(&format!("--workers 3 {HASTY}"))?;
    let segments =
        || Ok::<_, anyhow::Error>(status(&harness)?["tables"][0]["segments"].as_u64().unwrap_or(0));
    (0..3).try_for_each(|load| harness.load("t", &rows(load * 30_000..(load + 1) * 30_000), LAYOUT))?;
    let question = harness.question("early", TOTALS)?;
    let mut early =
        harness.client().query(json!({"sql": TOTALS, "max_step": 0.01, "without": ["estimates"]}))?;
    early.next().transpose()?;

    harness.load("t", &rows(90_000..120_000), "")?;
    eventually("the four are one", || Ok(segments()? == 1))?;
    for load in 4..50 {
        harness.load("t", &rows(load * 30_000..(load + 1) * 30_000), "")?;
        harness.check_both_paths(TOTALS)?;
    }
    question.must_be_exact(&early.finish()?)?;
    eventually("few segments are left, and no other files", || {
        let segments = segments()?;
        Ok((32..=3 * 32 + 6).contains(&segments) && hosts(&harness, &[])?.len() as u64 == segments)
    })?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn dropped_and_orphaned_files_are_swept() -> Result<()> {
    let harness = loaded(&format!("--workers 3 {HASTY}"))?;
    let kept = hosts(&harness, &[])?;
    harness.load("dropped", &rows(0..300_000), "")?;
    harness.client().answer("DROP TABLE dropped")?;

    // What a coordinator leaves if it is lost in mid-load: a file that the catalog never heard of.
    let file = &files_of(&harness, "worker-0")?[0];
    fs::write(file.with_file_name(format!("{:032x}.segment", 1)), "rows")?;
    eventually("only the table's files are left", || Ok(hosts(&harness, &[])? == kept))?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn a_dropped_table_leaves_the_caches_too() -> Result<()> {
    let harness = Harness::start(&format!("--workers 3 --copies 1 {HASTY}"))?;
    harness.load("t", &rows(0..400_000), LAYOUT)?;
    let cached = || -> Result<usize> {
        let folder = |worker| harness.cluster.dir().join(format!("data/worker-{worker}/cache"));
        (0..3).map(|worker| Ok(fs::read_dir(folder(worker))?.count())).sum()
    };
    harness.load("dropped", "SELECT i AS k FROM range(10) r(i)", "")?;
    harness.check("SELECT COUNT(*) FROM t JOIN dropped d ON d.k = t.k % 10")?;
    assert!(cached()? > 0, "nobody fetched it");
    harness.client().answer("DROP TABLE dropped")?;
    eventually("those that had only fetched it have let it go", || Ok(cached()? == 0))
}

#[test]
fn a_backup_outlives_its_cluster() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let dir = folder.path().to_str().expect("a UTF-8 path");
    let old = loaded("--workers 3")?;
    old.load("dropped", &rows(0..10), "")?;
    old.client().answer("CREATE TABLE empty (x DECIMAL(20, 3))")?;
    old.cluster.run(&["backup", dir])?;

    // The second backup mends the first, adds the new rows and forgets the dropped ones.
    files_in(folder.path(), "segments")?.iter().take(3).try_for_each(|file| rot(file))?;
    old.client().answer("DROP TABLE dropped")?;
    old.load("t", &rows(401_000..402_000), "")?;
    old.cluster.kill("worker-0")?;
    old.cluster.run(&["backup", dir, "--keep-days", "0"])?;
    assert_eq!(files_in(folder.path(), "segments")?.len(), 34);
    drop(old);

    let new = Harness::start("--workers 2 --partitions 8")?;
    new.duckdb
        .execute(&format!("CREATE TABLE t AS {}; CREATE TABLE empty (x DECIMAL(20, 3))", rows(0..402_000)))?;
    assert!(new.cluster.run(&["backup", dir]).unwrap_err().to_string().contains("another cluster"));
    new.cluster.run(&["restore", dir])?;
    new.check_both_paths(TOTALS)?;
    new.check("SELECT COUNT(x) FROM empty")?;
    let restored = &status(&new)?["tables"][1];
    assert_eq!((&restored["shard_key"], &restored["time_column"]), (&json!("k"), &json!("day")));
    assert!(new.cluster.run(&["restore", dir]).unwrap_err().to_string().contains("already exists"));

    new.client().answer("DROP TABLE t")?;
    rot(&files_in(folder.path(), "segments")?[0])?;
    assert!(new.cluster.run(&["restore", dir, "t"]).is_err());
    assert!(new.client().refusal(TOTALS)?.message.contains("no table"));
    Ok(())
}

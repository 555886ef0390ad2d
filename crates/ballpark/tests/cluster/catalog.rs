//! The catalog on real etcd members that are paused, killed, wiped and rolled back.

use std::collections::BTreeSet;
use std::fs;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ballpark::node::{answers_with_quorum, catalog_access};
use ballpark_catalog::{Backend, Catalog, Change, Etcd, EtcdAccess, Log, Settings};
use ballpark_referee::Oracle;
use etcd_client::{AlarmAction, AlarmOptions, AlarmType, DeleteOptions, GetOptions};
use futures::FutureExt;
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::files::copy;
use crate::harness::Harness;

const FLAGS: &str = "--workers 2 --coordinators 2 --catalog etcd";
const MEMBERS: [&str; 3] = ["catalog-0", "catalog-1", "catalog-2"];
const ROWS: &str = "SELECT i AS k FROM range(1000) r(i)";
const COUNT: &str = "SELECT COUNT(*), SUM(k) FROM t";

fn manifest(harness: &Harness) -> Result<Value> {
    Ok(serde_json::from_slice(&fs::read(harness.cluster.dir().join("cluster.json"))?)?)
}

fn access(harness: &Harness) -> Result<EtcdAccess> {
    let manifest = manifest(harness)?;
    let members = (0..3).map(|member| format!("127.0.0.1:{}", manifest["nodes"][member]["port"])).collect();
    Ok(catalog_access(&harness.cluster.dir().join("credentials"), members)?)
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Runtime::new()?.block_on(work)
}

fn identities(harness: &Harness) -> Result<BTreeSet<u64>> {
    let access = access(harness)?;
    block_on(async {
        let listed = access.client(&access.members[0]).await?.member_list().await?;
        Ok(listed.members().iter().map(|member| member.id()).collect())
    })
}

/// Leaves every member stopped, with the second of two loads only on the disk of `catalog-2`: `catalog-0`
/// missed it, and `catalog-1` acknowledged it and was then rolled back.
fn lose_a_load_from_two_disks(harness: &Harness) -> Result<()> {
    let cluster = &harness.cluster;
    harness.load("t", ROWS, "")?;
    let (disk, old_disk) = (cluster.node("catalog-1")?.data_dir, harness.path("old-disk"));
    cluster.pause("catalog-1")?;
    copy(&disk, &old_disk)?;
    cluster.resume("catalog-1")?;
    cluster.kill("catalog-0")?;
    harness.load("t", ROWS, "")?;
    cluster.kill("catalog-1")?;
    cluster.kill("catalog-2")?;
    fs::remove_dir_all(&disk)?;
    copy(&old_disk, &disk)
}

#[test]
fn any_one_member_can_pause_and_every_coordinator_still_sees_every_load() -> Result<()> {
    let harness = Harness::start(FLAGS)?;
    for member in MEMBERS {
        harness.cluster.pause(member)?;
        harness.load("t", ROWS, "")?;
        for url in harness.cluster.urls()? {
            let client = ballpark_referee::Client::new(vec![url], &harness.cluster.token()?)?;
            client.answer(COUNT)?.must_answer(COUNT, &harness.duckdb)?;
        }
        harness.cluster.resume(member)?;
    }
    Ok(())
}

#[test]
fn without_a_quorum_a_query_fails_clearly_and_with_one_it_works_again() -> Result<()> {
    let harness = Harness::start(FLAGS)?;
    harness.load("t", ROWS, "")?;
    MEMBERS[1..].iter().try_for_each(|member| harness.cluster.kill(member))?;
    let refusal = harness.client().answer(COUNT).err().context("answered without a quorum")?;
    assert!(format!("{refusal:#}").contains("quorum"), "{refusal:#}");
    MEMBERS[1..].iter().try_for_each(|member| harness.cluster.start(member))?;
    harness.check(COUNT)
}

#[test]
fn each_member_in_turn_is_wiped_and_returns_as_a_stranger() -> Result<()> {
    let harness = Harness::start(FLAGS)?;
    let before = identities(&harness)?;
    for member in MEMBERS {
        harness.cluster.kill(member)?;
        harness.cluster.wipe(member)?;
        harness.load("t", ROWS, "")?;
        harness.cluster.start(member)?;
    }
    let after = identities(&harness)?;
    assert!(after.len() == 3 && after.is_disjoint(&before));
    harness.cluster.down()?;
    harness.cluster.up_again()?;
    harness.check(COUNT)
}

#[test]
fn a_rolled_back_member_cannot_vote_a_load_away() -> Result<()> {
    let harness = Harness::start(FLAGS)?;
    lose_a_load_from_two_disks(&harness)?;
    MEMBERS[..2].iter().try_for_each(|member| harness.cluster.start(member))?;
    assert!(harness.client().answer(COUNT).is_err(), "two disks without the load made a quorum");
    harness.cluster.start("catalog-2")?;
    harness.check(COUNT)?;
    // Coordinators that never saw the load find it too.
    harness.cluster.down()?;
    harness.cluster.up_again()?;
    harness.check(COUNT)
}

/// What plain etcd does with the same disks, when no other node knows better, and so the proof that the test above can fail.
#[test]
fn disks_that_an_operator_trusts_do_lose_the_load() -> Result<()> {
    let harness = Harness::start(FLAGS)?;
    lose_a_load_from_two_disks(&harness)?;
    harness.cluster.down()?;
    for worker in ["worker-0", "worker-1"] {
        fs::remove_dir_all(harness.cluster.node(worker)?.data_dir.join("catalog"))?;
    }
    for node in harness.cluster.nodes()?.iter().filter(|node| node.role != "catalog") {
        let _ = fs::remove_file(node.data_dir.join("catalog-marks"));
    }
    let mut manifest = manifest(&harness)?;
    manifest["nodes"][0]["flags"] = json!(["--trust-disk"]);
    manifest["nodes"][1]["flags"] = json!(["--trust-disk"]);
    fs::write(harness.cluster.dir().join("cluster.json"), manifest.to_string())?;
    for node in ["catalog-0", "catalog-1", "coordinator-0"] {
        harness.cluster.start(node)?;
    }
    harness.cluster.up_again()?;
    harness.duckdb.execute(&format!("CREATE OR REPLACE TABLE t AS {ROWS}"))?;
    harness.check(COUNT)
}

#[test]
fn records_too_large_for_etcd_survive_races_and_checkpoints_and_leave_no_chunks() -> Result<()> {
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    harness.cluster.kill("coordinator-0")?;
    let access = access(&harness)?;
    let backend = Backend::Etcd(access.clone());
    let open = || Catalog::open(&backend, Settings { partitions: 32, copies: 3 });
    let large = |name: &str| Change::Coordinator { name: name.into(), address: name.repeat(2 << 20) };
    block_on(async {
        let (one, other) = (open().await?, open().await?);
        let (a, b) = tokio::try_join!(one.commit(large("a")), other.commit(large("b")))?;
        assert_eq!(a.version.abs_diff(b.version), 1);
        for checkpoint in [false, true] {
            if checkpoint {
                one.forget_older_than(Duration::ZERO).await?;
            }
            let read = open().await?.latest().await?;
            assert!(["a", "b"].iter().all(|name| read.coordinators[*name] == name.repeat(2 << 20)));
        }

        for name in ["a", "b"] {
            other.commit(Change::Coordinator { name: name.into(), address: String::new() }).await?;
        }
        other.forget_older_than(Duration::ZERO).await?;
        let everything = GetOptions::new().with_all_keys();
        let left = access.client(&access.members[0]).await?.get("", Some(everything)).await?;
        let left: Vec<_> = left.kvs().iter().map(|found| found.key_str()).collect::<Result<_, _>>()?;
        assert_eq!(left, ["ballpark/checkpoint", "ballpark/end", "ballpark/oldest"]);
        Ok(())
    })
}

#[test]
fn writers_that_race_store_each_record_once() -> Result<()> {
    const RECORD_BYTES: usize = 1 << 20;
    let writers: usize = std::env::var("CATALOG_WRITERS").map_or(Ok(12), |writers| writers.parse())?;
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    harness.cluster.kill("coordinator-0")?;
    let access = access(&harness)?;
    let backend = Backend::Etcd(access.clone());
    let open = |_| Catalog::open(&backend, Settings { partitions: 32, copies: 3 });
    let large = |n: usize| Change::Coordinator { name: n.to_string(), address: "a".repeat(RECORD_BYTES) };
    block_on(async {
        let catalogs = try_join_all((0..writers).map(open)).await?;
        try_join_all(catalogs.iter().enumerate().map(|(n, catalog)| catalog.commit(large(n)))).await?;
        let stored = access.client(&access.members[0]).await?.status().await?.db_size() as usize;
        println!("{writers} records of 1 MiB take {} MiB", stored >> 20);
        assert!(stored < 2 * writers * RECORD_BYTES);
        Ok(())
    })
}

/// A writer stores its chunks, and loses races while checkpoints pass the versions that it lost.
#[test]
fn no_checkpoint_takes_the_chunks_of_a_record_that_goes_in_later() -> Result<()> {
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    harness.cluster.kill("coordinator-0")?;
    let access = access(&harness)?;
    block_on(async {
        let (slow, quick) = (Etcd::connect(&access).await?, Etcd::connect(&access).await?);
        let mut end = quick.read(0).await?.end;
        for races in [1, 95, 96, 97] {
            let record = vec![races; 600_000];
            for _ in 0..races {
                end += 1;
                quick.append(end, b"small").await?;
                slow.append(end, &record).await?;
            }
            quick.checkpoint(end, b"before").await?;
            quick.append(end + 1, b"small").await?;
            slow.append(end + 2, &record).await?;
            quick.checkpoint(end + 1, b"after").await?;
            end += 2;
            assert!(quick.read(end - 1).await?.entries == [(end, record)], "after {races} races");
        }
        Ok(())
    })
}

/// Runs a write, and takes away its first few chunks once they are stored. That is all that a writer sees of
/// members that were rolled back while it waited between two chunks.
async fn rolled_back_midway(
    access: &EtcdAccess,
    write: impl Future<Output = ballpark_error::Result<()>>,
) -> Result<()> {
    const CHUNKS: &str = "ballpark/chunk/";
    let (mut member, mut write) = (access.client(&access.members[0]).await?, pin!(write));
    let count = GetOptions::new().with_prefix().with_count_only();
    let before = member.get(CHUNKS, Some(count.clone())).await?.count();
    while member.get(CHUNKS, Some(count.clone())).await?.count() < before + 2 {
        assert!((&mut write).now_or_never().is_none(), "the write ended too soon");
    }
    member.delete(CHUNKS, Some(DeleteOptions::new().with_prefix())).await?;
    Ok(write.await?)
}

#[test]
fn a_record_that_lost_its_first_chunks_does_not_go_in_until_it_is_stored_again() -> Result<()> {
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    harness.cluster.kill("coordinator-0")?;
    let (access, record) = (access(&harness)?, vec![7; 5 << 20]);
    block_on(async {
        let log = Etcd::connect(&access).await?;
        let end = log.read(0).await?.end;
        rolled_back_midway(&access, log.checkpoint(end, &record)).await?;
        assert_eq!(log.read(0).await.context("after the checkpoint")?.oldest, 0);

        rolled_back_midway(&access, log.append(end + 1, &record)).await?;
        assert_eq!(log.read(end).await.context("after the entry")?.end, end);
        log.append(end + 1, &record).await?;
        assert!(log.read(end).await?.entries == [(end + 1, record)]);
        Ok(())
    })
}

#[test]
fn a_full_catalog_says_so_and_can_still_be_read() -> Result<()> {
    let harness = Harness::start("--workers 2 --catalog etcd")?;
    let access = access(&harness)?;
    let alarm = |action| {
        block_on(async {
            let (mut member, mut options) = (access.client(&access.members[0]).await?, AlarmOptions::new());
            options.with_member(member.member_list().await?.members()[0].id());
            Ok(member.alarm(action, AlarmType::Nospace, Some(options)).await?)
        })
    };
    harness.load("t", ROWS, "")?;
    alarm(AlarmAction::Activate)?;
    let refusal = harness.load("t", ROWS, "--load-id second").err().context("it was taken")?.to_string();
    assert!(refusal.contains("catalog is full") && !refusal.contains("quorum"), "{refusal}");
    harness.check(COUNT)?;
    alarm(AlarmAction::Deactivate)?;
    harness.load("t", ROWS, "--load-id second")?;
    harness.check(COUNT)
}

/// Strikes one member at a time, in each way in turn.
fn torment(harness: &Harness, faults: usize) -> Result<()> {
    let cluster = &harness.cluster;
    for fault in 0..faults {
        let (member, way) = (MEMBERS[fault % 3], fault / 3 % 4);
        if way % 2 == 0 {
            cluster.pause(member)?
        } else {
            cluster.kill(member)?
        }
        thread::sleep(Duration::from_millis(1500));
        match way {
            1 => cluster.start(member)?,
            3 => cluster.wipe(member).and_then(|()| cluster.start(member))?,
            _ => cluster.resume(member)?,
        }
        // The next fault must be the only one.
        let access = access(harness)?;
        block_on(async {
            let serves = async { while !answers_with_quorum(&access, &access.members[fault % 3]).await {} };
            tokio::time::timeout(Duration::from_secs(60), serves).await.context("a member did not come back")
        })?;
    }
    Ok(())
}

#[test]
fn no_read_is_stale_and_no_commit_lost_or_doubled_while_members_fail() -> Result<()> {
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    let access = access(&harness)?;
    let (acknowledged, over) = (AtomicU64::new(0), AtomicBool::new(false));
    let open = async |first: usize| {
        let mut access = access.clone();
        access.members.rotate_left(first);
        Catalog::open(&Backend::Etcd(access), Settings { partitions: 32, copies: 3 }).await
    };
    let write = async |writer: usize| -> Result<u64> {
        let (catalog, mut commits) = (open(writer).await?, 0);
        while !over.load(SeqCst) {
            let (name, address) = (writer.to_string(), commits.to_string());
            let made =
                catalog.commit(Change::Coordinator { name: name.clone(), address: address.clone() }).await?;
            assert_eq!(made.coordinators[&name], address);
            acknowledged.fetch_max(made.version, SeqCst);
            commits += 1;
        }
        Ok(commits)
    };
    let read = async |reader: usize| -> Result<Vec<Duration>> {
        let (catalog, mut waits) = (open(reader).await?, Vec::new());
        while !over.load(SeqCst) {
            let (due, sent) = (acknowledged.load(SeqCst), Instant::now());
            assert!(catalog.latest().await?.version >= due, "a stale read");
            waits.push(sent.elapsed());
        }
        Ok(waits)
    };
    let clients = async {
        let before = open(0).await?.known().version;
        let (commits, waits) =
            tokio::try_join!(try_join_all((0..2).map(write)), try_join_all((0..3).map(read)))?;
        let (commits, mut waits) = (commits.iter().sum::<u64>(), waits.concat());
        assert_eq!(open(0).await?.known().version, before + commits);
        waits.sort();
        let (reads, median, worst) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("{commits} commits and {reads} reads; a read took {median:.1?}, and at worst {worst:.1?}");
        Ok(())
    };
    let faults = std::env::var("CATALOG_FAULTS").map_or(Ok(12), |faults| faults.parse())?;
    thread::scope(|scope| {
        let tormentor = scope.spawn(|| {
            let outcome = torment(&harness, faults);
            over.store(true, SeqCst);
            outcome
        });
        block_on(clients).and(tormentor.join().expect("a fault panicked"))
    })
}

#[test]
fn a_cluster_of_machines_takes_no_load_until_a_second_host_has_joined() -> Result<()> {
    let harness = Harness::start("--workers 2 --catalog etcd")?;
    let cluster = &harness.cluster;
    cluster.down()?;
    cluster.nodes()?.iter().try_for_each(|node| cluster.wipe(&node.name))?;
    thread::scope(|scope| {
        let starts = MEMBERS.map(|member| scope.spawn(move || cluster.start(member)));
        starts.into_iter().try_for_each(|start| start.join().expect("a start panicked"))
    })?;
    ["coordinator-0", "worker-0"].iter().try_for_each(|node| cluster.start(node))?;
    let refusal = harness.load("t", ROWS, "").err().context("it was acknowledged on one host")?;
    assert!(refusal.to_string().contains("--allow-one-host"), "{refusal}");
    cluster.start("worker-1")?;
    harness.load("t", ROWS, "")?;
    harness.check(COUNT)
}

#[test]
fn a_workers_key_does_not_open_the_catalog() -> Result<()> {
    let harness = Harness::start("--workers 1 --catalog etcd")?;
    let honest = access(&harness)?;
    let read = |file| fs::read_to_string(harness.cluster.dir().join("credentials").join(file));
    let worker = EtcdAccess { certificate: read("node.pem")?, key: read("node.key")?, ..honest.clone() };
    block_on(async {
        assert!(honest.client(&honest.members[0]).await?.get("ballpark/end", None).await.is_ok());
        assert!(worker.client(&honest.members[0]).await?.get("ballpark/end", None).await.is_err());
        Ok(())
    })
}

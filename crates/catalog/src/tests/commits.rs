//! The rules, and commits that race, hear no reply or come late.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow_schema::{DataType, Field, Schema};
use async_trait::async_trait;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, SegmentInfo, SegmentVersion};
use futures::FutureExt;
use futures::future::join_all;
use tempfile::TempDir;
use tokio::sync::{Mutex, mpsc};
use xxhash_rust::xxh3::xxh3_128;

use super::worker;
use crate::log::embedded::Embedded;
use crate::log::{Log, Tail};
use crate::{
    Backend, Catalog, Change, Correction, Definition, HolderChange, Placed, ProjectionChange,
    ProjectionDefinition, Publication, Replacement, RestoredReceipt, Settings, Worker, staging_name,
};

/// Workers 0 and 1 share a host. Workers 2 and 3 have their own.
pub(super) async fn cluster() -> (TempDir, Catalog) {
    let dir = TempDir::new().unwrap();
    let catalog = open(&dir).await.unwrap();
    catalog.commit(Change::Join(vec![worker(0, 0), worker(1, 0), worker(2, 2), worker(3, 3)])).await.unwrap();
    (dir, catalog)
}

pub(super) async fn open(dir: &TempDir) -> Result<Catalog> {
    Catalog::open(&Backend::Embedded(dir.path().join("log")), Settings { partitions: 32, copies: 3 }).await
}

fn table(data_type: DataType) -> Definition {
    let schema = Arc::new(Schema::new(vec![Field::new("k", data_type, true)]));
    Definition { name: "t".into(), schema, shard_key: Some(0), time_column: None }
}

pub(super) fn segment(rows: u64, workers: &[usize]) -> Placed {
    let info = SegmentInfo {
        id: SegmentId::random(),
        partition: None,
        stored_rows: rows,
        bytes: 1,
        columns: Default::default(),
    };
    Placed { info, copies: workers.iter().map(|&number| worker(number, 0).holder()).collect() }
}

pub(super) fn load(catalog: &Catalog, id: Option<&str>, segment: &Placed) -> Change {
    let now = catalog.known();
    Change::Load {
        refreshes: Vec::new(),
        table: table(DataType::Int64),
        table_id: now.tables.get("t").map(|table| table.id),
        load_id: id.map(String::from),
        begun: now.version,
        segments: vec![segment.clone()],
        provenance: Default::default(),
        new_files_only: false,
        files_seen: None,
        keys_checked_at: None,
    }
}

fn replace(catalog: &Catalog, old: &Placed, new: &Placed) -> Change {
    let now = catalog.known();
    let (table_id, begun) = (now.tables["t"].id, now.version);
    let (removed, added) = (vec![SegmentVersion::whole(old.info.id)], vec![new.clone()]);
    Change::Replace(Replacement { table_id, schema: None, begun, removed, added, masks: Vec::new() })
}

pub(super) async fn refusal(catalog: &Catalog, change: Change) -> String {
    catalog.commit(change).await.unwrap_err().code.to_string()
}

pub(super) async fn rows(catalog: &Catalog) -> u64 {
    catalog.latest().await.unwrap().tables["t"].rows()
}

/// Whoever lays the tables out takes every projection's sources to be there.
#[tokio::test]
async fn a_projection_of_a_staging_table_goes_with_it() {
    let (_dir, catalog) = cluster().await;
    let (table, staging) = (table(DataType::Int64), staging_name("t", "long"));
    let (provenance, segments, refreshes) = Default::default();
    let part = Change::Load {
        table: Definition { name: staging.clone(), ..table.clone() },
        table_id: None,
        load_id: None,
        begun: 0,
        segments,
        provenance,
        new_files_only: true,
        files_seen: None,
        keys_checked_at: None,
        refreshes,
    };
    catalog.commit(part).await.unwrap();
    let definition = ProjectionDefinition {
        table: staging.clone(),
        joins: Vec::new(),
        columns: vec![(0, "k".into())],
        shard_key: None,
        cluster_by: None,
    };
    let create = ProjectionChange::Create { name: "p".into(), definition, reason: None };
    catalog.commit(Change::Projection(create)).await.unwrap();
    let (load_id, new_files_only, confirmed) = ("long".into(), false, Default::default());
    let publication = Publication {
        staging,
        digest: 0,
        identity: 0,
        table,
        table_id: None,
        load_id,
        new_files_only,
        files_seen: None,
        keys_checked_at: None,
        confirmed,
    };
    catalog.commit(Change::Publish(publication)).await.unwrap();
    assert!(catalog.known().projections.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_coordinators_commit_each_load_once() {
    let (dir, first) = cluster().await;
    let catalogs = [first, open(&dir).await.unwrap(), open(&dir).await.unwrap()];
    let attempts = (0..300).map(async |n: usize| {
        let catalog = &catalogs[n % 3];
        catalog.commit(load(catalog, Some(&format!("load-{}", n / 3)), &segment(1, &[0, 2]))).await
    });
    let refusals: Vec<_> = join_all(attempts).await.into_iter().filter_map(Result::err).collect();
    assert_eq!(refusals.iter().map(|error| error.code.as_str()).collect::<Vec<_>>(), ["repeated_load"; 200]);
    for catalog in &catalogs {
        assert_eq!(rows(catalog).await, 100);
        assert_eq!(catalog.secret(), catalogs[0].secret());
    }
}

/// Writers race each other and the checkpoints, so some offer a version that has just been cleared away.
#[tokio::test(flavor = "multi_thread")]
async fn every_reader_of_the_embedded_log_sees_the_same_winners() {
    let dir = TempDir::new().unwrap();
    let winners = Arc::new(parking_lot::Mutex::new(HashMap::new()));
    let writers = (0..4u8).map(|writer| {
        let (log, winners) = (Embedded::open(dir.path()).unwrap(), winners.clone());
        tokio::spawn(async move {
            let mut known = 0;
            while known < 1000 {
                log.append(known + 1, &[writer]).await.unwrap_or_default();
                let Tail { oldest, end, entries, .. } = log.read(known).await.unwrap();
                assert!(end > known && entries.first().is_none_or(|first| first.0 == known.max(oldest) + 1));
                for (version, record) in entries {
                    assert_eq!(*winners.lock().entry(version).or_insert(record[0]), record[0]);
                }
                known = end;
                if known % 3 == 0 {
                    log.checkpoint(known, &[]).await.unwrap_or_default();
                }
            }
        })
    });
    join_all(writers).await.into_iter().for_each(|writer| writer.unwrap());
}

#[tokio::test]
async fn a_commit_that_waits_out_a_doubt_does_not_hold_up_the_entries_that_end_it() {
    let (_dir, catalog) = cluster().await;
    catalog.standing().doubt();
    let ending = async {
        // Long enough for the commit to have taken its turn.
        tokio::time::sleep(Duration::from_millis(300)).await;
        catalog.skip_past(catalog.known().version).await.unwrap();
        catalog.standing().confirm(catalog.standing().lapse().await);
    };
    let both = async { tokio::join!(catalog.commit(Change::Sweep { horizon: 0 }), ending) };
    tokio::time::timeout(Duration::from_secs(60), both).await.expect("each waits for the other").0.unwrap();
}

#[tokio::test]
async fn the_columns_that_a_load_had_outlast_a_checkpoint() {
    let (dir, catalog) = cluster().await;
    for (id, name) in [("first", "a"), ("second", "b")] {
        let mut change = load(&catalog, Some(id), &segment(5, &[0, 2]));
        if let (Change::Load { table, .. }, Some(now)) = (&mut change, catalog.known().tables.get("t")) {
            *table = now.definition();
        }
        let now = catalog.commit(change).await.unwrap().tables["t"].clone();
        let schema = Arc::new(Schema::new(vec![Field::new(name, DataType::Int64, true)]));
        let correction =
            Correction { table: Definition { schema, ..now.definition() }, ..Correction::of(&now) }.into();
        let (begun, added, remembered_files) = (catalog.known().version, Vec::new(), Default::default());
        catalog
            .commit(Change::Correct { correction, begun, added, remembered_files, rewrite: None })
            .await
            .unwrap();
    }
    catalog.forget_older_than(Duration::ZERO).await.unwrap();
    let catalog = open(&dir).await.unwrap();
    let name = |id| catalog.referenced().as_loaded("t", id).unwrap().schema.field(0).name().clone();
    assert_eq!([name("first"), name("second")], ["k", "a"]);
}

#[tokio::test]
async fn restored_receipts_outlast_a_checkpoint_from_the_middle_of_their_restore() {
    let (dir, catalog) = cluster().await;
    catalog
        .commit(Change::CreateTable(Definition { name: "other".into(), ..table(DataType::Int64) }))
        .await
        .unwrap();
    let receipts = vec![RestoredReceipt { id: xxh3_128(b"monday"), rows: 5, digest: 0, is_taken_out: false }];
    let middle = catalog
        .commit(Change::Receipts {
            load_id: "restore".into(),
            receipts,
            former: Some(table(DataType::Int32)),
        })
        .await
        .unwrap()
        .version;
    catalog.commit(Change::DropTable { name: "other".into() }).await.unwrap();
    catalog.commit(load(&catalog, Some("restore"), &segment(5, &[0, 2]))).await.unwrap();
    catalog.forget_unread(Duration::ZERO, Some(middle)).await.unwrap();
    let catalog = open(&dir).await.unwrap();
    assert_eq!((catalog.oldest(), catalog.receipt("t", "monday").map(|it| it.rows)), (middle, Some(5)));
    assert_eq!(catalog.referenced().as_loaded("t", "monday"), Some(table(DataType::Int32)));
    assert_eq!(catalog.referenced().as_loaded("t", "restore"), None);
}

#[tokio::test]
async fn changes_that_come_together_make_one_version_or_none() {
    let (dir, catalog) = cluster().await;
    let mut parts = Vec::new();
    for name in ["t", "other"] {
        let id = catalog.commit(Change::Sweep { horizon: 0 }).await.unwrap().version;
        parts.push(Change::CreateReserved {
            id,
            table: Definition { name: name.into(), ..table(DataType::Int64) },
        });
    }
    parts.push(load(&catalog, Some("ours"), &segment(5, &[0, 2])));
    let before = catalog.known().version;
    let spoilt = parts.iter().cloned().chain([Change::DropTable { name: "absent".into() }]).collect();
    assert_eq!(catalog.commit(Change::Together(spoilt)).await.unwrap_err().code.as_str(), "unknown_table");
    assert!(catalog.latest().await.unwrap().tables.is_empty());

    catalog.commit(Change::Together(parts)).await.unwrap();
    let catalog = open(&dir).await.unwrap();
    let now = catalog.known();
    assert_eq!((now.version, now.tables["t"].id, now.tables["other"].id), (before + 1, before - 1, before));
    assert_eq!((now.tables["t"].rows(), catalog.receipt("t", "ours").map(|it| it.rows)), (5, Some(5)));
    assert_eq!(catalog.commit(Change::Together(Vec::new())).await.unwrap().version, before + 2);
}

#[tokio::test]
async fn history_is_kept_from_before_an_undone_load_while_one_that_came_after_it_can_be_undone() {
    let (_dir, catalog) = cluster().await;
    let first = catalog.commit(load(&catalog, Some("first"), &segment(5, &[0, 2]))).await.unwrap().version;
    let second = catalog.commit(load(&catalog, Some("second"), &segment(5, &[0, 2]))).await.unwrap();
    let correction =
        Correction { undone_load: Some("first".into()), ..Correction::of(&second.tables["t"]) }.into();
    let (begun, added, remembered_files) = (second.version, Vec::new(), Default::default());
    catalog
        .commit(Change::Correct { correction, begun, added, remembered_files, rewrite: None })
        .await
        .unwrap();
    let needed = [first, second.version].map(|old| catalog.referenced().needed_to_undo(old));
    assert_eq!(needed, [first - 1, second.version]);
}

#[tokio::test]
async fn an_undo_is_refused_if_its_load_leaves_the_history_before_its_commit() {
    let (_dir, catalog) = cluster().await;
    let now = catalog.commit(load(&catalog, Some("first"), &segment(5, &[0, 2]))).await.unwrap();
    let correction =
        Correction { undone_load: Some("first".into()), ..Correction::of(&now.tables["t"]) }.into();
    let (begun, added, remembered_files) = (now.version, Vec::new(), Default::default());
    catalog.forget_older_than(Duration::ZERO).await.unwrap();
    let undo = Change::Correct { correction, begun, added, remembered_files, rewrite: None };
    assert_eq!(refusal(&catalog, undo).await, "conflict");
}

/// A refusal would have the files of a committed load cleared away.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_checkpoints_overtake_is_never_refused() {
    let (dir, catalog) = cluster().await;
    let other = open(&dir).await.unwrap();
    let committing = async {
        for _ in 0..200 {
            let outcome = catalog.commit(Change::Sweep { horizon: 0 }).await;
            assert!(outcome.as_ref().err().is_none_or(Error::is_transient), "{:?}", outcome.err());
        }
    };
    let overtaking = async {
        loop {
            _ = other.commit(Change::Sweep { horizon: 0 }).await;
            _ = tokio::join!(
                other.forget_older_than(Duration::ZERO),
                catalog.forget_older_than(Duration::ZERO)
            );
        }
    };
    tokio::select! { () = committing => {}, () = overtaking => {} }
}

/// Its members name a leader, which answers nobody.
struct Deaf;

#[async_trait]
impl Log for Deaf {
    async fn read(&self, _: u64) -> Result<Tail> {
        std::future::pending().await
    }

    async fn append(&self, _: u64, _: &[u8]) -> Result<()> {
        std::future::pending().await
    }

    async fn checkpoint(&self, _: u64, _: &[u8]) -> Result<()> {
        std::future::pending().await
    }

    async fn is_in_sight(&self, _: Duration) -> bool {
        std::future::pending().await
    }

    async fn has_a_silent_leader(&self, _: Duration) -> bool {
        true
    }
}

#[tokio::test]
async fn a_client_that_may_leave_does_not_wait_for_a_leader_that_hears_nothing() {
    let catalog = Catalog::over(Box::new(Deaf));
    catalog.standing().watch();
    let reading = tokio::time::timeout(Duration::from_secs(60), catalog.latest_in_a_hurry(false));
    assert_eq!(reading.await.expect("it waits").unwrap_err().code.as_str(), "catalog_unavailable");
}

/// Its members come back into sight just after they are first looked for. It counts the looks.
struct Healing(Arc<AtomicUsize>);

#[async_trait]
impl Log for Healing {
    async fn read(&self, _: u64) -> Result<Tail> {
        std::future::pending().await
    }

    async fn append(&self, _: u64, _: &[u8]) -> Result<()> {
        std::future::pending().await
    }

    async fn checkpoint(&self, _: u64, _: &[u8]) -> Result<()> {
        std::future::pending().await
    }

    async fn is_in_sight(&self, _: Duration) -> bool {
        self.0.fetch_add(1, Ordering::Relaxed) > 0
    }
}

#[tokio::test]
async fn a_client_is_refused_in_time_though_a_cut_heals_at_the_last_moment() {
    let looks = Arc::<AtomicUsize>::default();
    let catalog = Catalog::over(Box::new(Healing(looks.clone())));
    catalog.standing().watch();
    // The promised 1.5 s, in two waits as the refusal's are, so that a stalled host delays both alike.
    let limit = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        tokio::time::sleep(Duration::from_millis(1300)).await
    };
    tokio::select! {
        biased;
        read = catalog.latest_in_a_hurry(false) => assert_eq!(read.unwrap_err().code.as_str(), "catalog_unavailable"),
        () = limit => panic!("the refusal is late"),
    }
    // A later look found them. A third falls due with the refusal, and a wait for them would have made more.
    assert!((2..=3).contains(&looks.load(Ordering::Relaxed)));
}

/// Loses, in turn, a request and a reply.
struct Lossy(Embedded, AtomicUsize);

#[async_trait]
impl Log for Lossy {
    async fn read(&self, after: u64) -> Result<Tail> {
        self.0.read(after).await
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        if self.1.fetch_add(1, Ordering::Relaxed) % 2 == 1 {
            self.0.append(version, record).await?;
        }
        Err(Error::transient(Code::CatalogUnavailable, "lost"))
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        self.0.checkpoint(version, record).await
    }
}

#[tokio::test]
async fn a_commit_that_hears_no_reply_finds_out_and_counts_once() {
    let (dir, catalog) = cluster().await;
    let lossy = Catalog::over(Box::new(Lossy(Embedded::open(&dir.path().join("log")).unwrap(), 0.into())));
    for _ in 0..3 {
        lossy.commit(load(&catalog, None, &segment(5, &[0, 2]))).await.unwrap();
    }
    assert_eq!(rows(&catalog).await, 15);
}

#[tokio::test]
async fn no_old_snapshot_has_to_be_made_again() {
    let (_dir, catalog) = cluster().await;
    let mut made = Vec::new();
    for _ in 0..100 {
        made.push(catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap());
    }
    for (snapshot, loads) in made.iter().zip(1..) {
        assert!(Arc::ptr_eq(snapshot, &catalog.at(snapshot.version).await.unwrap()));
        assert_eq!(snapshot.tables["t"].rows(), loads);
    }
}

#[tokio::test]
async fn a_coordinator_that_has_just_started_knows_from_the_log_what_is_old() {
    let (dir, catalog) = cluster().await;
    let age = Duration::from_secs(1);
    let old = catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    tokio::time::sleep(age).await;
    catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    let restarted = open(&dir).await.unwrap();
    restarted.forget_older_than(age).await.unwrap();
    assert!(restarted.oldest() >= old.version);
}

/// Answers each read with the next tail that it is sent.
struct Scripted(Mutex<mpsc::UnboundedReceiver<Tail>>);

#[async_trait]
impl Log for Scripted {
    async fn read(&self, _: u64) -> Result<Tail> {
        Ok(self.0.lock().await.recv().await.expect("one read too many"))
    }

    async fn append(&self, _: u64, _: &[u8]) -> Result<()> {
        unreachable!()
    }

    async fn checkpoint(&self, _: u64, _: &[u8]) -> Result<()> {
        unreachable!()
    }
}

#[tokio::test]
async fn a_crowd_shares_one_read_but_not_one_that_began_before_it_came() {
    let (dir, writer) = cluster().await;
    let log = Embedded::open(&dir.path().join("log")).unwrap();
    let before = log.read(0).await.unwrap();
    let made = writer.commit(load(&writer, None, &segment(1, &[0, 2]))).await.unwrap();
    let after = log.read(0).await.unwrap();

    let (replies, script) = mpsc::unbounded_channel();
    let reader = Catalog::over(Box::new(Scripted(script.into())));
    let mut readers = join_all((0..20).map(|_| reader.latest()));
    assert!((&mut readers).now_or_never().is_none());
    [before, after].into_iter().for_each(move |tail| assert!(replies.send(tail).is_ok()));
    assert!(readers.await.into_iter().skip(1).all(|seen| seen.unwrap().version == made.version));
}

#[tokio::test]
async fn a_slow_read_is_not_joined_by_more_and_outlives_those_who_gave_up() {
    let (dir, writer) = cluster().await;
    let log = Embedded::open(&dir.path().join("log")).unwrap();
    let (replies, script) = mpsc::unbounded_channel();
    let reader = Catalog::over(Box::new(Scripted(script.into())));
    assert!(reader.latest().now_or_never().is_none());
    let mut readers = join_all((0..20).map(|_| reader.latest()));
    assert!(tokio::time::timeout(Duration::from_millis(1500), &mut readers).await.is_err());
    for after in [0, writer.known().version] {
        assert!(replies.send(log.read(after).await.unwrap()).is_ok());
    }
    drop(replies);
    assert!(readers.await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_load_needs_two_hosts_with_the_disks_that_it_wrote_to() {
    let (_dir, catalog) = cluster().await;
    assert_eq!(refusal(&catalog, load(&catalog, None, &segment(1, &[0, 1]))).await, "too_few_copies");
    assert!(catalog.known().tables.is_empty(), "a refused load makes no table");
    catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();

    let under_way = load(&catalog, None, &segment(1, &[0, 2]));
    let wiped =
        catalog.commit(Change::Join(vec![Worker { disk: "new".into(), ..worker(2, 2) }])).await.unwrap();
    assert_eq!(wiped.tables["t"].segments.of_partition(None).next().unwrap().holders, ["worker-0"]);
    assert_eq!(refusal(&catalog, under_way).await, "too_few_copies");
    let three = catalog.commit(load(&catalog, None, &segment(1, &[0, 2, 3]))).await.unwrap();
    assert_eq!(
        three.tables["t"].segments.of_partition(None).nth(1).unwrap().holders,
        ["worker-0", "worker-3"]
    );
}

#[tokio::test]
async fn a_load_does_not_land_in_another_table_of_the_same_name() {
    let (_dir, catalog) = cluster().await;
    let creating = load(&catalog, None, &segment(1, &[0, 2]));
    catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    let appending = load(&catalog, None, &segment(1, &[0, 2]));
    for (data_type, stale) in [(DataType::Int64, appending), (DataType::Float64, creating)] {
        catalog.commit(Change::DropTable { name: "t".into() }).await.unwrap();
        catalog.commit(Change::CreateTable(table(data_type))).await.unwrap();
        assert_eq!(refusal(&catalog, stale).await, "table_changed");
    }
}

#[tokio::test]
async fn a_coordinator_that_slept_can_neither_replace_twice_nor_commit_swept_files() {
    let (dir, leader) = cluster().await;
    let (old, new) = (segment(7, &[0, 2]), segment(7, &[0, 3]));
    leader.commit(load(&leader, None, &old)).await.unwrap();
    let sleeper = open(&dir).await.unwrap();
    let late_replace = replace(&sleeper, &old, &segment(7, &[2, 3]));
    let late_load = load(&sleeper, None, &segment(1, &[2, 3]));

    assert_eq!(refusal(&leader, replace(&leader, &old, &segment(6, &[0, 3]))).await, "internal");
    let replaced = leader.commit(replace(&leader, &old, &new)).await.unwrap();
    assert_eq!(refusal(&sleeper, late_replace).await, "conflict");
    leader.commit(Change::Sweep { horizon: replaced.version + 1 }).await.unwrap();
    assert_eq!(refusal(&sleeper, late_load).await, "swept");
    sleeper.commit(load(&sleeper, None, &segment(1, &[2, 3]))).await.unwrap();
    assert_eq!(rows(&leader).await, 8);
}

#[tokio::test]
async fn a_worker_leaves_only_once_its_copies_have_moved() {
    let (_dir, catalog) = cluster().await;
    let stored = segment(1, &[0, 2]);
    catalog.commit(load(&catalog, None, &stored)).await.unwrap();
    catalog.commit(Change::Retire { worker: "worker-2".into() }).await.unwrap();
    assert_eq!(refusal(&catalog, Change::Retire { worker: "worker-3".into() }).await, "too_few_hosts");
    assert_eq!(refusal(&catalog, Change::Remove { worker: "worker-2".into() }).await, "conflict");

    let move_to = |number| {
        let (gained, lost) = (vec![worker(number, 0).holder()], vec!["worker-2".into()]);
        Change::Holders { begun: 0, changes: vec![HolderChange { segment: stored.info.id, gained, lost }] }
    };
    assert_eq!(refusal(&catalog, move_to(1)).await, "conflict");
    catalog.commit(move_to(3)).await.unwrap();
    let after = catalog.commit(Change::Remove { worker: "worker-2".into() }).await.unwrap();
    assert_eq!(
        after.tables["t"].segments.of_partition(None).next().unwrap().holders,
        ["worker-0", "worker-3"]
    );
    assert_eq!(after.homes_among(0, |_| true).len(), 2);
}

#[tokio::test]
async fn old_snapshots_and_their_files_last_until_the_checkpoint_and_load_ids_beyond() {
    let (dir, catalog) = cluster().await;
    let (behind, start) = (open(&dir).await.unwrap(), catalog.known().version);
    let (old, new) = (segment(1, &[0, 2]), segment(1, &[0, 2]));
    catalog.commit(load(&catalog, Some("first"), &old)).await.unwrap();
    for _ in 1..600 {
        catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    }
    catalog.commit(replace(&catalog, &old, &new)).await.unwrap();

    catalog.forget_older_than(Duration::from_secs(3600)).await.unwrap();
    let fresh = open(&dir).await.unwrap();
    for loads in 1..=600 {
        assert_eq!(fresh.at(start + loads).await.unwrap().tables["t"].rows(), loads);
    }
    assert!(fresh.referenced().contains(&old.info.id));

    catalog.forget_older_than(Duration::ZERO).await.unwrap();
    for reader in [&catalog, &behind, &fresh, &open(&dir).await.unwrap()] {
        assert_eq!(rows(reader).await, 600);
        assert_eq!(reader.at(start + 600).await.unwrap_err().code.as_str(), "snapshot_gone");
        assert!(!reader.referenced().contains(&old.info.id) && reader.referenced().contains(&new.info.id));
        assert_eq!(refusal(reader, load(reader, Some("first"), &old)).await, "repeated_load");
        assert_eq!(
            (reader.cluster(), reader.known().homes_among(5, |_| true)),
            (catalog.cluster(), catalog.known().homes_among(5, |_| true))
        );
    }
}

#[tokio::test]
async fn a_damaged_record_or_one_from_another_release_is_a_clear_error() {
    for (byte, code) in [(0, "format_mismatch"), (20, "corrupt_catalog")] {
        let (dir, catalog) = cluster().await;
        let log = Embedded::open(&dir.path().join("log")).unwrap();
        let mut record = log.read(0).await.unwrap().entries.remove(0).1;
        record[byte] ^= 0x40;
        log.append(catalog.known().version + 1, &record).await.unwrap();
        assert_eq!(catalog.latest().await.unwrap_err().code.as_str(), code);
        assert_eq!(open(&dir).await.err().unwrap().code.as_str(), code);
    }
}

#[tokio::test]
async fn a_coordinator_that_saw_the_log_go_back_never_follows_it_again() {
    let (dir, catalog) = cluster().await;
    catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    std::fs::remove_file(dir.path().join("log/entries/3")).unwrap();
    let restarted = open(&dir).await.unwrap();
    for _ in 0..3 {
        assert_eq!(catalog.latest().await.unwrap_err().code.as_str(), "catalog_rolled_back");
        restarted.commit(load(&restarted, None, &segment(2, &[0, 2]))).await.unwrap();
    }
}

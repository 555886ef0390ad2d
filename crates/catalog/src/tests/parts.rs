//! Entries of several parts, and what masks, keys and schemas mean for the history, for claims and for a full disk.

use std::time::Duration;

use super::commits::{cluster, load, open, rows, segment};
use super::masks::{delete, mask, two_segments, write};
use crate::{
    Alteration, Catalog, Change, Correction, Definition, ONLY_ADDS, Reckoning, RestoredTombstones,
    SchemaChange, Table, Write, tombstones_name,
};

fn renaming(table: &Table, name: &str) -> Change {
    Change::Alter(Alteration::new(table, Definition { name: name.into(), ..table.definition() }).into())
}

fn reckon(catalog: &Catalog, table: &str) -> Change {
    let reckoning = Reckoning::starting_on(7);
    Change::Reckon { table_id: catalog.known().tables[table].id, reckoning }
}

fn names(catalog: &Catalog) -> Vec<String> {
    catalog.known().tables.keys().cloned().collect()
}

#[tokio::test]
async fn the_kinds_of_change_keep_the_numbers_that_logs_have() {
    let (_dir, catalog) = cluster().await;
    two_segments(&catalog).await;
    let changes = [
        Change::DropStashedHistory { id: 0 },
        Change::Together(Vec::new()),
        reckon(&catalog, "t"),
        Change::Precedence { table_id: 1, mark: 1, lasts: Duration::ZERO },
        Change::Write(Write::of(&catalog.known().tables["t"], 0).into()),
        Change::SetCopies { copies: 3 },
    ];
    assert_eq!(changes.map(|it| postcard::to_stdvec(&it).unwrap()[0]), [25, 26, 28, 29, 31, 37]);
}

#[tokio::test]
async fn the_parts_after_an_undo_are_read_and_tombstones_follow_their_table_in_each_part() {
    let (dir, catalog) = cluster().await;
    two_segments(&catalog).await;
    let now = catalog.commit(Change::SetPrimaryKey { table: "t".into(), key: vec![0] }).await.unwrap();
    let (table, begun) = (&now.tables["t"], now.version);
    let correction = Box::new(Correction::of(table));
    let (mark, (added, remembered_files, rewrite)) = (correction.mark, Default::default());
    let kept = segment(1, &[0, 2]);
    let tombstones = RestoredTombstones {
        table_id: 1,
        table: Definition { name: tombstones_name("t"), ..table.definition() },
        segments: vec![kept.clone()],
    };
    let undo = vec![
        Change::Correct { correction, begun, added, remembered_files, rewrite },
        reckon(&catalog, "t"),
        Change::RestoreTombstones { tombstones: tombstones.into(), mark },
    ];
    catalog.commit(Change::Together(undo)).await.unwrap();
    catalog.commit(Change::Together(vec![renaming(table, "u")])).await.unwrap();

    let again = open(&dir).await.unwrap();
    assert_eq!(names(&again), ["u", "u (deleted keys)"]);
    assert_eq!(again.known().reckonings[&table.id].day, 7);
    again.commit(Change::Together(vec![Change::DropTable { name: "u".into() }])).await.unwrap();
    assert!(names(&again).is_empty() && again.known().reckonings.is_empty());
    assert!(again.referenced().contains(&kept.info.id));
}

#[tokio::test]
async fn a_dropped_schema_leaves_no_reckoning_and_its_files_stay_for_older_snapshots() {
    let (_dir, catalog) = cluster().await;
    let [a, _] = two_segments(&catalog).await;
    let file = delete(&catalog, &[(&a, &[0])]).await.file.info.id;
    let create = Change::Schema(SchemaChange::Create { name: "s".into(), creator: None });
    let parts = vec![create, reckon(&catalog, "t"), renaming(&catalog.known().tables["t"], "s.t")];
    catalog.commit(Change::Together(parts)).await.unwrap();
    let drop = Change::Schema(SchemaChange::Drop { name: "s".into(), cascade: true });
    assert!(drop.spare_room_to_leave() == 0.0);
    assert!(catalog.commit(drop).await.unwrap().reckonings.is_empty());
    assert!([a.info.id, file].iter().all(|id| catalog.referenced().contains(id)));
}

#[tokio::test]
async fn a_mask_file_that_has_left_is_among_those_that_an_undo_may_need() {
    let (_dir, catalog) = cluster().await;
    let [a, _] = two_segments(&catalog).await;
    let file = delete(&catalog, &[(&a, &[0, 1])]).await.file.info.id;
    delete(&catalog, &[(&a, &[2, 3])]).await;
    let history = catalog.referenced();
    assert_eq!(history.departed(|id| *id == file).count(), 1);
}

#[tokio::test]
async fn a_load_that_its_own_entry_deletes_is_remembered_with_all_its_rows() {
    let (_dir, catalog) = cluster().await;
    two_segments(&catalog).await;
    let (new, now) = (segment(3, &[0, 2]), catalog.known());
    let loading = load(&catalog, Some("new"), &new);
    let expected = vec![now.after(&loading).segment(new.info.id).unwrap().version()];
    let write = Write { expected, dropped: vec![new.info.id], ..Write::of(&now.tables["t"], now.version) };
    catalog.commit(Change::Together(vec![loading, Change::Write(write.into())])).await.unwrap();
    assert_eq!(rows(&catalog).await, 10);
    assert_eq!(catalog.referenced().last_seen(new.info.id).unwrap().live_rows(), 3);
}

#[tokio::test]
async fn a_claim_holds_back_writes_and_alterations_and_ends_with_its_own_write() {
    let (_dir, catalog) = cluster().await;
    let [a, b] = two_segments(&catalog).await;
    let (own, other) = (write(&catalog, &mask(&[(&a, &[0])])), write(&catalog, &mask(&[(&b, &[0])])));
    let claim =
        Change::Precedence { table_id: own.table_id, mark: own.mark, lasts: Duration::from_secs(3600) };
    let now = catalog.commit(claim).await.unwrap();
    let others = [Change::Write(other.into()), renaming(&now.tables["t"], "u")];
    let is_held = |change| catalog.referenced().precedence.holds_back(change, &catalog.known());
    assert!(others.iter().all(is_held));
    catalog.commit(Change::Write(own.into())).await.unwrap();
    assert!(!others.iter().any(is_held));
}

#[tokio::test]
async fn on_a_full_disk_a_deletion_outlasts_a_load_and_an_upsert_does_not() {
    let (_dir, catalog) = cluster().await;
    let [a, _] = two_segments(&catalog).await;
    let deletion = write(&catalog, &mask(&[(&a, &[0])]));
    let upsert = Write { added: vec![segment(1, &[0, 2])], ..deletion.clone() };
    let [deletion, upsert] = [deletion, upsert].map(|it| Change::Write(it.into()).spare_room_to_leave());
    assert!(deletion < ONLY_ADDS && upsert == ONLY_ADDS);
}

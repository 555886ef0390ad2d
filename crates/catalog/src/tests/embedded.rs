//! What crashes, pauses and damage leave in the embedded catalog's folder.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::Result;

use super::commits::{cluster, load, open, refusal, rows, segment};
use crate::log::embedded::Embedded;
use crate::log::{Log, Tail};
use crate::{Catalog, Change};

#[tokio::test]
async fn a_crash_in_the_middle_of_a_commit_or_a_checkpoint_leaves_nothing_that_counts() {
    let (dir, catalog) = cluster().await;
    let log = dir.path().join("log");
    catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
    let records = [1, 2, 3].map(|version| fs::read(log.join(format!("entries/{version}"))).unwrap());
    catalog.forget_older_than(Duration::ZERO).await.unwrap();

    // Removals that were never synced, in any order, and drafts: torn, and whole but never linked.
    fs::write(log.join("entries/1"), &records[0]).unwrap();
    fs::write(log.join("entries/3"), &records[2]).unwrap();
    fs::write(log.join("entries/4.torn"), &records[2][..20]).unwrap();
    fs::write(log.join("entries/4.whole"), &records[2]).unwrap();
    fs::write(log.join("checkpoints/4.torn"), "").unwrap();

    let restarted = open(&dir).await.unwrap();
    assert_eq!(rows(&restarted).await, 1);
    restarted.commit(load(&restarted, None, &segment(2, &[0, 2]))).await.unwrap();
    restarted.commit(load(&restarted, None, &segment(4, &[0, 2]))).await.unwrap();
    restarted.forget_older_than(Duration::ZERO).await.unwrap();
    assert_eq!(rows(&open(&dir).await.unwrap()).await, 7);
    let files = ["entries", "checkpoints"].map(|folder| fs::read_dir(log.join(folder)).unwrap().count());
    assert_eq!(files, [0, 1]);
}

#[tokio::test]
async fn a_record_that_is_torn_or_missing_is_never_taken_for_the_end_of_the_log() {
    let damage =
        [("entries/5", Some(0)), ("entries/5", Some(30)), ("entries/4", None), ("checkpoints/3", None)];
    for (file, bytes_left) in damage {
        let (dir, catalog) = cluster().await;
        for loads in 1..=3 {
            catalog.commit(load(&catalog, None, &segment(1, &[0, 2]))).await.unwrap();
            if loads == 1 {
                catalog.forget_older_than(Duration::ZERO).await.unwrap();
            }
        }
        let path = dir.path().join("log").join(file);
        match bytes_left {
            Some(bytes) => fs::write(&path, &fs::read(&path).unwrap()[..bytes]).unwrap(),
            None => fs::remove_file(path).unwrap(),
        }
        assert_eq!(
            open(&dir).await.err().map(|error| error.code.as_str()),
            Some("corrupt_catalog"),
            "{file}"
        );
    }
}

/// The release that wrote `format-13` did the same to two tables: a load, a DELETE, a replacement, a load that it undid, an
/// ADD COLUMN, a view, a grant and a projection. What it did to `early` is in the checkpoint, and to `late` in the entries.
fn of_format_13() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    for folder in ["checkpoints", "entries"] {
        let copy = dir.path().join("log").join(folder);
        fs::create_dir_all(&copy).unwrap();
        let records = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("src/tests/format-13").join(folder);
        for record in fs::read_dir(records).unwrap().map(Result::unwrap) {
            assert!(fs::read(record.path()).unwrap().starts_with(&13u32.to_le_bytes()));
            fs::copy(record.path(), copy.join(record.file_name())).unwrap();
        }
    }
    dir
}

#[tokio::test]
async fn a_view_with_no_author_lends_nothing_that_was_closed_and_never_comes_to() {
    let dir = of_format_13();
    let catalog = open(&dir).await.unwrap();
    let before = catalog.latest().await.unwrap();
    assert!(!before.views["early_view"].lends("early", &before));
    catalog.commit(Change::DropTable { name: "early".into() }).await.unwrap();
    catalog.commit(Change::CreateTable(before.tables["early"].definition())).await.unwrap();
    let now = open(&dir).await.unwrap().latest().await.unwrap();
    assert!(!now.views["early_view"].lends("early", &now) && !now.views["late_view"].lends("late", &now));
    assert_eq!(now.views, before.views);
}

#[tokio::test]
async fn a_view_with_no_origin_is_given_its_tables_columns_before_they_can_change() {
    let dir = of_format_13();
    let catalog = open(&dir).await.unwrap();
    let before = catalog.latest().await.unwrap();
    catalog.commit(Change::DropTable { name: "early".into() }).await.unwrap();
    let now = open(&dir).await.unwrap().latest().await.unwrap();
    let origin = now.views["early_view"].origin.as_ref().unwrap();
    assert!(
        origin.columns["early"].iter().eq(before.tables["early"].schema.fields().iter().map(|it| it.name()))
    );
}

#[tokio::test]
async fn a_catalog_of_format_13_is_read_and_can_be_added_to() {
    let dir = of_format_13();
    // As it was written, then with an entry of today's format, and then as a checkpoint of that.
    for round in 0..3 {
        let catalog = open(&dir).await.unwrap();
        let now = catalog.latest().await.unwrap();
        for name in ["early", "late"] {
            let table = &now.tables[name];
            assert_eq!((table.rows(), table.schema.fields().len(), table.provenance.files.len()), (13, 3, 2));
            let receipts =
                ["first", "replacing", "wrong"].map(|id| catalog.receipt(name, id).map(|it| it.rows));
            assert_eq!(receipts, [Some(10), Some(5), None]);
            assert_eq!(now.views[&format!("{name}_view")].sql, format!("SELECT id FROM {name}"));
            assert_eq!(Vec::from_iter(now.access.readers_of(name)), ["ada"]);
            assert_eq!(now.projections[&format!("{name}_joined")].stored.rows(), 13);
        }
        catalog.commit(Change::Sweep { horizon: 0 }).await.unwrap();
        if round == 1 {
            catalog.forget_older_than(Duration::ZERO).await.unwrap();
        }
    }
}

/// A writer that is paused just before it links its record, while another commits and clears that version away.
struct Sleeper {
    log: Embedded,
    entries: PathBuf,
    other: Catalog,
}

#[async_trait]
impl Log for Sleeper {
    async fn read(&self, after: u64) -> Result<Tail> {
        self.log.read(after).await
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        self.other.commit(load(&self.other, Some("awake"), &segment(1, &[0, 2]))).await?;
        self.other.forget_older_than(Duration::ZERO).await?;
        Ok(fs::write(self.entries.join(version.to_string()), record)?)
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        self.log.checkpoint(version, record).await
    }
}

#[tokio::test]
async fn a_writer_that_slept_through_a_checkpoint_neither_wins_nor_misleads_a_reader() {
    let (dir, behind) = cluster().await;
    let log = dir.path().join("log");
    let other = open(&dir).await.unwrap();
    let sleeper = Sleeper { log: Embedded::open(&log).unwrap(), entries: log.join("entries"), other };
    let sleeper = Catalog::over(Box::new(sleeper));
    assert_eq!(
        refusal(&sleeper, load(&behind, Some("asleep"), &segment(100, &[0, 2]))).await,
        "outcome_unknown"
    );
    for reader in [&sleeper, &behind, &open(&dir).await.unwrap()] {
        assert_eq!(rows(reader).await, 1);
        assert!(reader.receipt("t", "asleep").is_none());
    }
}

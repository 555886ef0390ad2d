//! Writes, compactions and merges of masks that race.

use std::time::Duration;

use ballpark_storage::{Deleted, SegmentId};

use super::commits::{cluster, load, open, refusal, rows, segment};
use super::worker;
use crate::{Catalog, Change, HolderChange, MaskMerge, Placed, PlacedMask, Replacement, Write};

pub(super) fn mask(rows: &[(&Placed, &[u32])]) -> PlacedMask {
    let segments = rows.iter().map(|(of, rows)| (of.info.id, Deleted::of(rows))).collect();
    PlacedMask::new(segment(1, &[0, 2]), segments)
}

/// It goes by the versions that the catalog has now.
pub(super) fn write(catalog: &Catalog, mask: &PlacedMask) -> Write {
    let now = catalog.known();
    let table = &now.tables["t"];
    let expected = mask.segments.iter().map(|(id, _)| table.segments.get(*id).unwrap().version()).collect();
    Write { expected, masks: vec![mask.clone()], ..Write::of(table, now.version) }
}

pub(super) async fn delete(catalog: &Catalog, rows: &[(&Placed, &[u32])]) -> PlacedMask {
    let mask = mask(rows);
    catalog.commit(Change::Write(write(catalog, &mask).into())).await.unwrap();
    mask
}

pub(super) async fn two_segments(catalog: &Catalog) -> [Placed; 2] {
    let segments = [segment(4, &[0, 2]), segment(6, &[0, 2])];
    for segment in &segments {
        catalog.commit(load(catalog, None, segment)).await.unwrap();
    }
    segments
}

fn mask_files(catalog: &Catalog) -> Vec<SegmentId> {
    catalog.known().tables["t"].segments.mask_files().map(|file| file.info.id).collect()
}

#[tokio::test]
async fn a_write_lands_only_on_the_versions_that_it_has_seen_and_counts_once() {
    let (_dir, catalog) = cluster().await;
    let [a, b] = two_segments(&catalog).await;
    let (of_a, of_b) = (mask(&[(&a, &[1])]), mask(&[(&b, &[0, 5])]));
    let stale = write(&catalog, &of_a);
    let update = Write { id: Some("u".into()), added: vec![segment(2, &[0, 3])], ..write(&catalog, &of_b) };
    delete(&catalog, &[(&a, &[0])]).await;
    assert_eq!(refusal(&catalog, Change::Write(stale.into())).await, "conflict");
    catalog.commit(Change::Write(update.clone().into())).await.unwrap();
    assert_eq!(refusal(&catalog, Change::Write(update.into())).await, "repeated_load");
    catalog.commit(Change::Write(write(&catalog, &of_a).into())).await.unwrap();
    assert_eq!(rows(&catalog).await, 8);

    let on_one_host = PlacedMask::new(segment(1, &[0, 1]), mask(&[(&b, &[1])]).segments);
    assert_eq!(
        refusal(&catalog, Change::Write(write(&catalog, &on_one_host).into())).await,
        "too_few_copies"
    );
}

#[tokio::test]
async fn a_segment_leaves_with_its_last_row_and_a_mask_file_with_its_last_segment() {
    let (_dir, catalog) = cluster().await;
    let [a, b] = two_segments(&catalog).await;
    let of_a = delete(&catalog, &[(&a, &[0, 1])]).await.file.info.id;
    let of_both = delete(&catalog, &[(&a, &[2, 3]), (&b, &[0])]).await.file.info.id;
    assert_eq!((rows(&catalog).await, catalog.known().tables["t"].segments.len()), (5, 1));
    assert_eq!(mask_files(&catalog), [of_both]);
    // Older snapshots need both, so the sweep must spare them for as long as history is kept.
    assert!([a.info.id, of_a].iter().all(|id| catalog.referenced().contains(id)));
    catalog.forget_older_than(Duration::ZERO).await.unwrap();
    assert!(![a.info.id, of_a].iter().any(|id| catalog.referenced().contains(id)));
}

#[tokio::test]
async fn a_compaction_must_carry_over_the_masks_that_it_has_not_seen() {
    let (_dir, catalog) = cluster().await;
    let [a, _] = two_segments(&catalog).await;
    delete(&catalog, &[(&a, &[0])]).await;
    let new = segment(3, &[0, 2]);
    let replacement = |masks| {
        let now = catalog.known();
        let table = &now.tables["t"];
        let (removed, added) = (vec![table.segments.get(a.info.id).unwrap().version()], vec![new.clone()]);
        Change::Replace(Replacement {
            table_id: table.id,
            schema: None,
            begun: now.version,
            removed,
            added,
            masks,
        })
    };
    let stale = replacement(Vec::new());
    delete(&catalog, &[(&a, &[3])]).await;
    assert_eq!(refusal(&catalog, stale).await, "conflict");
    assert!(catalog.commit(replacement(Vec::new())).await.is_err());
    let late = mask(&[(&new, &[1])]);
    catalog.commit(replacement(vec![late.clone()])).await.unwrap();
    assert_eq!((rows(&catalog).await, mask_files(&catalog)), (8, vec![late.file.info.id]));
}

#[tokio::test]
async fn merging_masks_changes_no_version_and_a_checkpoint_keeps_them() {
    let (dir, catalog) = cluster().await;
    let [a, b] = two_segments(&catalog).await;
    let old = [delete(&catalog, &[(&a, &[0]), (&b, &[4])]).await, delete(&catalog, &[(&b, &[1, 2])]).await];
    let merge = |merged: &PlacedMask| {
        let (now, removed) = (catalog.known(), old.iter().map(|mask| mask.file.info.id).collect());
        let (table_id, added) = (now.tables["t"].id, vec![merged.clone()]);
        Change::MergeMasks(MaskMerge { table_id, begun: now.version, removed, added })
    };
    let merged = mask(&[(&a, &[0]), (&b, &[1, 2, 4])]);
    let (right, wrong) = (merge(&merged), merge(&mask(&[(&a, &[0]), (&b, &[1, 2, 3])])));
    delete(&catalog, &[(&b, &[0])]).await;
    let versions =
        |of: &Catalog| Vec::from_iter(of.known().tables["t"].segments.iter().map(|stored| stored.version()));
    let before = versions(&catalog);
    assert_eq!(refusal(&catalog, wrong).await, "conflict");
    catalog.commit(right).await.unwrap();
    assert_eq!((versions(&catalog), mask_files(&catalog).len()), (before.clone(), 2));

    let (segment, gained) = (merged.file.info.id, vec![worker(3, 3).holder()]);
    let changes = vec![HolderChange { segment, gained, lost: Vec::new() }];
    catalog.commit(Change::Holders { begun: catalog.known().version, changes }).await.unwrap();
    catalog.forget_older_than(Duration::ZERO).await.unwrap();
    let again = open(&dir).await.unwrap();
    assert_eq!((versions(&again), mask_files(&again), rows(&again).await), (before, mask_files(&catalog), 5));
    let now = again.known();
    assert_eq!(now.segment(a.info.id).unwrap().mask.files()[0].0.holders.len(), 3);
    assert_eq!(now.tables["t"].bytes(), 4);
}

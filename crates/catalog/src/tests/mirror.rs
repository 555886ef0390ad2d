//! What it costs to keep a mirror, however long the log is.

use std::cell::Cell;

use ballpark_error::Code;

use crate::history::{encode, record_of};
use crate::log::embedded::last_from;
use crate::mirror::Lineage;
use crate::{Excerpt, Mirror, Tail};

fn excerpt(oldest: u64, versions: impl Iterator<Item = u64>, end: u64) -> Excerpt {
    let entries = versions.map(|version| (version, encode(&version).unwrap())).collect();
    let checkpoint = (oldest > 0).then(|| encode(&oldest).unwrap());
    Excerpt { lineage: Lineage(vec![(1, 1)]), tail: Tail { oldest, end, checkpoint, entries } }
}

#[tokio::test]
async fn a_checkpoint_does_not_make_a_mirror_seem_to_lack_what_it_was_sent() {
    let dir = tempfile::tempdir().unwrap();
    let mirror = Mirror::new(dir.path().join("mirror"));
    let whole = mirror.keep(&excerpt(0, 1..=9, 9)).await.unwrap().added_to(None);
    let kept = mirror.keep(&excerpt(2, 3..=4, 9)).await.unwrap();
    assert_eq!((kept.added_to(Some(whole)).oldest, kept.added_to(Some(whole)).end), (2, 9));
    // Another coordinator has not compared the rest, and a mirror that was begun again has lost it.
    assert_eq!(kept.added_to(None).end, 4);
    mirror.discard().await.unwrap();
    assert_eq!(mirror.keep(&excerpt(2, 3..=4, 9)).await.unwrap().added_to(Some(whole)).end, 4);
}

#[tokio::test]
async fn long_entries_are_read_a_few_at_a_time_and_all_compared() {
    let dir = tempfile::tempdir().unwrap();
    let mirror = Mirror::new(dir.path().join("mirror"));
    let mut long = excerpt(0, 1..=12, 12);
    long.tail.entries.iter_mut().for_each(|(_, record)| *record = record_of(&vec![1; 1 << 20]));
    mirror.keep(&long).await.unwrap();
    let page = mirror.excerpt(0).await.unwrap();
    assert_eq!((page.last(), page.end()), (Some(4), 12));
    assert_eq!(mirror.keep(&long).await.unwrap().added_to(None).end, 12);
    long.tail.entries[11].1 = record_of(&[2]);
    assert_eq!(mirror.keep(&long).await.err().map(|error| error.code), Some(Code::CatalogForked));
}

#[test]
fn the_end_of_a_long_log_is_found_in_a_few_looks() {
    for end in (300..600).chain([1_000_000]) {
        let looks = Cell::new(0);
        let has = |version| {
            looks.set(looks.get() + 1);
            Ok(version <= end)
        };
        assert_eq!(last_from(300, has).unwrap(), end);
        assert!(looks.get() <= 40);
    }
}

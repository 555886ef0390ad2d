//! What is remembered of a table's segments, as they change.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use ballpark_storage::{ColumnStats, PartitionId, SegmentInfo};

use super::commits::segment;
use crate::{Segments, Stored, Summary};

thread_local! {
    static LOOKED_AT: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default)]
struct Rows(u64);

impl Summary for Rows {
    fn of(segment: &SegmentInfo, _: usize) -> Self {
        LOOKED_AT.set(LOOKED_AT.get() + 1);
        Self(segment.stored_rows)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

fn stored(partition: Option<u32>, day: i64) -> Arc<Stored> {
    let columns =
        [ColumnStats { range: Some((day, day + 1)), ..ColumnStats::default() }].into_iter().collect();
    let partition = partition.map(|number| PartitionId::new(number, 16));
    Arc::new(Stored::new(SegmentInfo { partition, columns, ..segment(1, &[]).info }, Vec::new()))
}

/// A hundred days in each of ten partitions.
fn table() -> Segments {
    (0..1000).map(|n| stored(Some(n % 10), (n / 10).into())).collect()
}

#[test]
fn a_summary_looks_again_only_at_lists_that_have_changed() {
    let rows_and_looks = |segments: &Segments| (segments.summary::<Rows>(0).0, LOOKED_AT.take());
    let before = table();
    assert_eq!(rows_and_looks(&before), (1000, 1000));
    let mut after = before.clone();
    after.extend([stored(None, 0)]);
    assert_eq!(rows_and_looks(&after), (1001, 1));
    let id = |at| before.of_partition(Some(PartitionId::new(3, 16))).nth(at).unwrap().info.id;
    after.remove(id(99));
    assert_eq!(rows_and_looks(&after), (1000, 19));
    after.remove(id(0));
    assert_eq!(rows_and_looks(&after), (999, 79));
    assert_eq!(rows_and_looks(&before), (1000, 0));
}

#[test]
fn pruning_follows_changes() {
    let (mut segments, days) = (table(), BTreeMap::from([(0, (98, 500))]));
    let kept = segments.within(&days);
    assert_eq!(kept.len(), 30);
    segments.remove(kept.iter().next().unwrap().info.id);
    segments.extend([stored(Some(0), 0), stored(Some(0), 500), stored(Some(0), 501)]);
    let kept = segments.within(&days);
    let days_kept = kept.iter().filter_map(|it| Some(it.info.columns[0].range?.0));
    assert_eq!(Vec::from_iter(days_kept.take(4)), [98, 99, 500, 97]);
}

#[test]
fn pruning_keeps_just_what_a_fresh_look_would() {
    let random_range = || {
        let start = rand::random_range(-2..12);
        (start, start + rand::random_range(-1..5))
    };
    let segment = |_| {
        let column = || Some(random_range()).filter(|(start, end)| start <= end);
        let columns = [column(), column()]
            .map(|range| ColumnStats { range, ..ColumnStats::default() })
            .into_iter()
            .collect();
        Arc::new(Stored {
            mask: Default::default(),
            info: SegmentInfo { columns, ..stored(None, 0).info.clone() },
            holders: Vec::new(),
        })
    };
    for _ in 0..200 {
        let segments: Segments = (0..rand::random_range(0..60)).map(segment).collect();
        for _ in 0..100 {
            let ranges = BTreeMap::from_iter((0..rand::random_range(0..3)).map(|at| (at, random_range())));
            let meets = |stored: &&Arc<Stored>| {
                ranges.iter().all(|(&at, wanted)| {
                    stored.info.columns[at]
                        .range
                        .is_some_and(|held| held.0.max(wanted.0) <= held.1.min(wanted.1))
                })
            };
            let ids = |stored: &Arc<Stored>| stored.info.id;
            assert!(segments.within(&ranges).iter().map(ids).eq(segments.iter().filter(meets).map(ids)));
            assert_eq!(segments.within(&ranges).rows(), segments.iter().filter(meets).count() as u64);
        }
    }
}

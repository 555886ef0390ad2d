//! It limits its process's memory, and so shares that with no other test.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use ballpark_memory::{Allocator, PeakGrowth};
use ballpark_storage::{Cache, Layout, Store, build_segments, normalize};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[test]
fn the_open_segments_of_a_wide_table_keep_to_their_share_of_memory() {
    const MEMORY: usize = 64 << 20;
    ballpark_memory::limit_to(MEMORY);
    let column = |at: i64| (format!("c{at}"), Arc::new(Int64Array::from(vec![at * at, 7])) as ArrayRef);
    let rows = [normalize(&RecordBatch::try_from_iter((0..1000).map(column)).unwrap()).unwrap()];
    let layout = Layout { shard_key: None, time_column: None, flags: (0, 0), partition: None, partitions: 1 };
    let dir = tempfile::tempdir().unwrap();
    let (store, cache) =
        (Store::open(dir.path()).unwrap(), Cache::open(dir.path().join("c"), 1 << 40).unwrap());
    let segments = Vec::from_iter((0..40).map(|_| build_segments(&rows, layout, &[]).unwrap().remove(0)));

    let growth = PeakGrowth::from_now();
    for (info, bytes) in &segments {
        store.write(info.id, bytes).unwrap();
        assert_eq!(store.get(info.id).unwrap().unwrap().width(), 1000);
        assert_eq!(cache.add(info.id, bytes).unwrap().width(), 1000);
    }
    assert!(growth.bytes() < MEMORY as u64 / 3, "they took {} MiB", growth.bytes() >> 20);
    let [first, last] = [0, 39].map(|at| segments[at].0.id);
    assert!(store.opened(last).is_some() && cache.opened(last).is_some());
    assert!(store.opened(first).is_none() && store.get(first).unwrap().is_some());
}

//! It uses up its process's mappings, and so shares that with no other test.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use ballpark_storage::{Layout, Segment, build_segments, normalize};

#[test]
fn more_segments_can_be_open_than_linux_allows_mappings() {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..10));
    let rows = normalize(&RecordBatch::try_from_iter([("id", ids)]).unwrap()).unwrap();
    let layout = Layout { shard_key: None, time_column: None, flags: (0, 0), partition: None, partitions: 1 };
    let (_, bytes) = build_segments(&[rows], layout, &[]).unwrap().remove(0);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, &bytes).unwrap();

    let open: Vec<_> = (0..70_000).map(|_| Segment::open(&file).unwrap()).collect();
    // A thread needs mappings too.
    let ends = std::thread::spawn(move || [0, 69_999].map(|at| open[at].bytes().unwrap()));
    assert_eq!(ends.join().unwrap(), [bytes.clone(), bytes]);
}

//! Codes by row that outgrow their memory, and that outlast corrections.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_partners::{Partners, Pinned};
use ballpark_plan::{Edge, JoinedColumn, Way, Widening};
use ballpark_sql::{Edition, Input};
use ballpark_storage::{Layout, Mask, Page, Rows, Segment, build_segments, page_slots};
use itertools::Itertools;

const KEYS: i64 = 120_000;
const ROWS: u32 = 70_000;
/// The codes take 2.8 MB.
const SCARCE_BYTES: usize = 1 << 20;
/// The arrays always have this. A full cache evicts at moments of its own, and the codes of an evicted array are made anew.
const AMPLE_BYTES: usize = 1 << 30;

type Values = [Option<i64>; 2];

/// The partner's two columns, whose codes are the narrowest and the widest that are likely.
fn values_of(key: i64) -> Values {
    [Some(key % 100).filter(|_| key % 7 != 0), Some(key.wrapping_mul(0x1e37_79b9_7f4a_7c15))]
}

fn open(path: &Path, keys: Vec<i64>, values: impl Fn(i64) -> Values) -> Arc<Segment> {
    let column =
        |at: usize| Arc::new(Int64Array::from_iter(keys.iter().map(|&key| values(key)[at]))) as ArrayRef;
    let columns =
        [("key", Arc::new(Int64Array::from(keys.clone())) as _), ("a", column(0)), ("b", column(1))];
    let layout = Layout { shard_key: None, time_column: None, flags: (0, 0), partition: None, partitions: 1 };
    let mut built = build_segments(&[RecordBatch::try_from_iter(columns).unwrap()], layout, &[]).unwrap();
    fs::write(path, built.remove(0).1).unwrap();
    Arc::new(Segment::open(path).unwrap())
}

/// The driver's segments, whose files are named by their numbers, and the partner's. One row in twelve has no partner.
fn tables(folder: &Path) -> Vec<Vec<Arc<Segment>>> {
    let keys = |at: i64| (0..i64::from(ROWS)).map(|row| (row * 7919 + at) % 130_000).collect();
    let driver = (0..4).map(|at| open(&folder.join(at.to_string()), keys(at), values_of));
    vec![driver.collect(), vec![open(&folder.join("partner"), (0..KEYS).collect(), values_of)]]
}

/// The driver's segments with both columns and the flag, and for how many of them codes were then made.
fn ask(partners: &Partners, segments: &Vec<Vec<Arc<Segment>>>) -> (Vec<Arc<Segment>>, usize) {
    let inputs = [0, 1].map(|table: u64| Input {
        alias: table.to_string(),
        table: table.to_string(),
        edition: Edition { table, last_loads: [0; 32], rows: 0 },
        types: vec![DataType::Int64; 3],
    });
    let edge =
        Edge { parent: None, parent_keys: vec![0], partner: 1, partner_keys: vec![0], way: Way::Replicated };
    let columns = [Some(1), Some(2), None].map(|column| JoinedColumn { edge: 0, column, bulk: None });
    let widening = Widening { input: 0, edges: vec![edge], columns: columns.into() };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (pinned, wishes_last) = (Pinned::default(), Duration::from_secs(3600));
    let widened = runtime.block_on(partners.widen(&inputs, &widening, segments, &pinned, wishes_last));
    (widened.unwrap(), std::iter::from_fn(|| partners.next_wish()).map(|grant| grant().unwrap()).count())
}

/// All of a segment's rows and most of them, each with its keys.
fn selections(segment: &Arc<Segment>) -> [(Rows, Vec<i64>); 2] {
    let mut all = Rows::new();
    all.push(segment, 0..ROWS);
    let most = all.filter(&BooleanBuffer::collect_bool(all.len(), |row| row % 5 != 3));
    [all, most].map(|rows| (rows.clone(), rows.integers(0, |key| key).unwrap().0))
}

fn by_pages(mut rows: Rows, column: usize) -> Int64Array {
    let (mut values, mut page) = (Vec::new(), Page::EMPTY);
    for run in rows.take_page_runs(|segment| segment.has_pages(column)) {
        let source = run.source(column).unwrap();
        let mut reader = run.reader(column, source.as_ref()).unwrap();
        for (first, wanted) in &run.pages {
            reader.read(*first, &mut page).unwrap();
            let value =
                |slot: usize| (page.valid[slot / 64] >> (slot % 64) & 1 == 1).then(|| page.values[slot]);
            assert!(page_slots(wanted).filter_map(value).all(|it| it.unsigned_abs() <= page.largest));
            values.extend(page_slots(wanted).map(value));
        }
    }
    values.into()
}

fn check((rows, keys): &(Rows, Vec<i64>), partner: impl Fn(i64) -> Option<Values>) {
    for at in 0..2 {
        let wanted = Int64Array::from_iter(keys.iter().map(|&key| partner(key)?[at]));
        assert_eq!(*rows.read(3 + at, &DataType::Int64).unwrap(), wanted);
        assert_eq!(by_pages(rows.clone(), 3 + at), wanted);
    }
    assert_eq!(rows.between(5, 1, 1).unwrap().len(), keys.iter().filter_map(|&key| partner(key)).count());
}

#[test]
fn codes_beyond_their_memory_are_read_from_files_with_no_key() {
    let folder = tempfile::tempdir().unwrap();
    let partners = Partners::with_codes_within(AMPLE_BYTES, SCARCE_BYTES, folder.path());
    let segments = tables(folder.path());
    let (widened, _) = std::iter::repeat_with(|| ask(&partners, &segments)).nth(5).unwrap();
    for (name, segment) in widened.iter().enumerate() {
        let selections = selections(segment);
        File::create(folder.path().join(name.to_string())).unwrap();
        assert!(selections[0].0.integers(0, |key| key).is_err());
        selections.iter().for_each(|it| check(it, |key| (key < KEYS).then(|| values_of(key))));
    }
}

/// Each correction changes 20 keys, deletes 5 and adds 5.
#[test]
fn codes_serve_the_versions_before_and_after_small_corrections_and_are_made_again_after_a_large_one() {
    let step_of = |key: i64| if key < KEYS { key % 4801 } else { (key - KEYS) / 5 };
    let partner_at = |done: i64, key: i64| match step_of(key) < done {
        true if key < KEYS / 5 => None,
        true => Some([Some(key % 31).filter(|_| key % 3 != 0), Some(-key)]),
        false => (key < KEYS).then(|| values_of(key)),
    };
    for bytes in [SCARCE_BYTES, AMPLE_BYTES] {
        let folder = tempfile::tempdir().unwrap();
        let partners = Partners::with_codes_within(AMPLE_BYTES, bytes, folder.path());
        let first = tables(folder.path());
        let version = |done: i64| {
            let (stored, mut all, mut mask) = (&first[1][0], Rows::new(), Mask::default());
            all.push(stored, 0..KEYS as u32);
            let gone = all.integers(0, |key| step_of(key) < done).unwrap().0.into_iter().positions(|it| it);
            mask.add(stored.info(), &gone.map(|row| row as u32).collect_vec()).unwrap();
            let keys = (KEYS / 5..130_000).filter(|&key| step_of(key) < done).collect();
            let new =
                open(&folder.path().join(format!("new {done}")), keys, |key| partner_at(done, key).unwrap());
            vec![first[0].clone(), vec![Arc::new(stored.masked(mask.into())), new]]
        };
        let checked = |done: i64, widened: &[Arc<Segment>]| {
            widened.iter().flat_map(selections).for_each(|it| check(&it, |key| partner_at(done, key)));
        };
        let versions = [1, 2, 3, 4, 100].map(version);
        assert_eq!((0..6).map(|_| ask(&partners, &versions[1]).1).sum::<usize>(), 4);
        let (running, _) = ask(&partners, &versions[1]);
        for (done, segments) in [3, 1, 4, 3].map(|done| (done, &versions[done as usize - 1])) {
            for _ in 0..2 {
                let (widened, made) = ask(&partners, segments);
                assert_eq!(made, 0, "after {done} corrections");
                checked(done, &widened);
            }
        }
        checked(2, &running);

        let mut made = 0;
        for _ in 0..5 {
            let (widened, more) = ask(&partners, &versions[4]);
            checked(100, &widened);
            partners.tidy();
            made += more;
        }
        assert_eq!(made, 4);
        checked(100, &ask(&partners, &versions[4]).0);
        checked(2, &running);
    }
}

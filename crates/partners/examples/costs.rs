//! What a partner costs: its first asking, a change to it, and a row that joins it, beside a stored column.
//!
//! `cargo run --release --example costs -- [PARTNER_ROWS]`. The driver's rows join a band of the partner's keys in each
//! segment, as they do where both tables grow with time, or else any of its keys.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_partners::{Partners, Pinned};
use ballpark_plan::{Edge, JoinedColumn, Way, Widening};
use ballpark_sql::{Edition, Input};
use ballpark_storage::{Bulk, Layout, Mask, Rows, Segment, Span, build_segments};
use itertools::Itertools;
use rand::prelude::*;

const SEGMENT_ROWS: usize = 250_000;
const DRIVER_SEGMENTS: usize = 30;
const BAND_KEYS: usize = 500_000;
const FRAME_ROWS: u32 = 4096;
/// Both tables have a key and two numbers. The partner's two follow the driver's columns.
const STORED: [usize; 2] = [1, 2];
const JOINED: [usize; 2] = [3, 4];

type Keys = fn(&[usize]) -> ArrayRef;

fn main() -> Result<()> {
    let rows: usize = std::env::args().nth(1).and_then(|rows| rows.parse().ok()).unwrap_or(7_500_000);
    let dense: Keys = |keys| Arc::new(Int64Array::from_iter_values(keys.iter().map(|&key| key as i64)));
    let sparse: Keys =
        |keys| Arc::new(Int64Array::from_iter_values(keys.iter().map(|&key| key as i64 * 1009)));
    let text: Keys =
        |keys| Arc::new(StringViewArray::from_iter_values(keys.iter().map(|key| format!("LK{key:012}"))));
    let band = BAND_KEYS.min(rows);
    for (name, keys, band) in
        [("dense", dense, band), ("dense", dense, rows), ("sparse", sparse, band), ("text", text, band)]
    {
        println!("{rows} {name} keys, in bands of {band}");
        measure(rows, keys, band)?;
    }
    Ok(())
}

fn measure(rows: usize, keys: Keys, band: usize) -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    let all = (0..rows).collect_vec();
    let mut partner: Vec<_> = all.chunks(SEGMENT_ROWS).map(|some| segment(keys(some))).try_collect()?;
    let joining = |at: usize| {
        let first = at % (rows / band) * band;
        segment(keys(&(0..SEGMENT_ROWS).map(|_| first + random.random_range(0..band)).collect_vec()))
    };
    let driver: Vec<_> = (0..DRIVER_SEGMENTS).map(joining).try_collect()?;

    let (partners, runtime) = (
        Partners::within(8 << 30, &std::env::temp_dir()),
        tokio::runtime::Builder::new_current_thread().build()?,
    );
    let input = |table: u64| Input {
        alias: table.to_string(),
        table: table.to_string(),
        edition: Edition { table, last_loads: [0; 32], rows: 0 },
        types: vec![keys(&[]).data_type().clone(), DataType::Int64, DataType::Int64],
    };
    // One value in 512 of the first column is an outlier.
    let all = Span { low: 0.0, high: f64::from(1 << 24), nearest_zero: 0.0 };
    let ordinary = Span { high: all.high * 511.0 / 512.0, ..all };
    let bulk = |column: usize| (column == STORED[0]).then_some(Bulk { centre: 0.0, ordinary, all });
    let widen = |what: &str, partner: &[Arc<Segment>], columns: &[usize]| {
        let edge = Edge {
            parent: None,
            parent_keys: vec![0],
            partner: 1,
            partner_keys: vec![0],
            way: Way::Replicated,
        };
        let columns =
            columns.iter().map(|&at| JoinedColumn { edge: 0, column: Some(at), bulk: bulk(at) }).collect();
        let (widening, segments) =
            (Widening { input: 0, edges: vec![edge], columns }, vec![driver.clone(), partner.to_vec()]);
        let began = Instant::now();
        let widened = runtime.block_on(partners.widen(
            &[0, 1].map(input),
            &widening,
            &segments,
            &Pinned::default(),
            Duration::ZERO,
        ));
        println!("  {what:<28}{:>8.2} ms", began.elapsed().as_secs_f64() * 1e3);
        widened
    };
    widen("keys and a column", &partner, &STORED[..1])?;
    widen("a further column", &partner, &STORED)?;
    let mut widened = widen("both again", &partner, &STORED)?;
    for changed in [1, 1000] {
        let at = changed % partner.len();
        let (mut hit, mut mask) = (Rows::new(), Mask::default());
        hit.push(&partner[at], 0..changed as u32);
        mask.add(partner[at].info(), &hit.row_numbers())?;
        partner.push(segment(hit.read(0, keys(&[]).data_type())?)?);
        partner[at] = Arc::new(partner[at].masked(Arc::new(mask)));
        widened = widen(&format!("both after {changed} updates"), &partner, &STORED)?;
    }

    let began = Instant::now();
    let outliers: Vec<_> = widened.iter().map(|segment| segment.outliers(JOINED[0])).try_collect()?;
    let (each, found) = (per_row(began, &widened), outliers.iter().map(Vec::len).sum::<usize>());
    println!("  {:<28}{each:>8.2} ns a row, for {found}", "the search for outliers");

    let (one, two) = (&JOINED[..1], &JOINED[..]);
    scan("a joined column, at first", &widened, one, 1)?;
    scan("a stored column", &widened, &STORED[..1], 5)?;
    scan("a joined column", &widened, one, 5)?;
    scan("two joined columns", &widened, two, 5)
}

fn scan(what: &str, segments: &[Arc<Segment>], columns: &[usize], times: usize) -> Result<()> {
    let once = |_| -> Result<f64> {
        let began = Instant::now();
        for (segment, first) in
            segments.iter().cartesian_product((0..SEGMENT_ROWS as u32).step_by(FRAME_ROWS as usize))
        {
            let mut rows = Rows::new();
            rows.push(segment, first..(first + FRAME_ROWS).min(SEGMENT_ROWS as u32));
            for &column in columns {
                black_box(rows.read(column, &DataType::Int64)?);
            }
        }
        Ok(per_row(began, segments))
    };
    let costs: Vec<f64> = (0..times).map(once).try_collect()?;
    let (least, most) = costs.into_iter().minmax().into_option().unwrap_or_default();
    println!("  {what:<28}{least:>8.2} to {most:.2} ns a row");
    Ok(())
}

/// In nanoseconds.
fn per_row(began: Instant, segments: &[Arc<Segment>]) -> f64 {
    began.elapsed().as_secs_f64() * 1e9 / (segments.len() * SEGMENT_ROWS) as f64
}

/// With these keys, and numbers of 24 bits, in a random order.
fn segment(keys: ArrayRef) -> Result<Arc<Segment>> {
    let numbers = || {
        Arc::new(Int64Array::from_iter_values((0..keys.len()).map(|_| rand::random_range(0..1 << 24))))
            as ArrayRef
    };
    let rows = RecordBatch::try_from_iter([("key", keys.clone()), ("a", numbers()), ("b", numbers())])?;
    let layout = Layout { shard_key: None, time_column: None, flags: (0, 0), partition: None, partitions: 1 };
    let (_, bytes) = build_segments(&[rows], layout, &[])?.remove(0);
    Segment::from_bytes(bytes).map(Arc::new)
}

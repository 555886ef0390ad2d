//! What it costs to build segments and to read slices of them, with no cluster in the way.
//!
//! `cargo run --release --example slices` takes 4 of the 64 partitions of 400 million events,
//! and reads every slice of their later half, in random order. Times are the CPU time of one thread.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{BooleanArray, RecordBatch, StringViewArray};
use arrow::compute::{filter_record_batch, kernels::cmp::eq};
use arrow::datatypes::SchemaRef;
use ballpark_larkspur::{DataSet, Table};
use ballpark_storage::*;
use nix::time::{ClockId, clock_gettime};
use rand::seq::SliceRandom;
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENTS: u64 = 400_000_000;
const BATCH_ROWS: u64 = 1 << 16;
const PARTITIONS: u32 = 64;
const PARTITIONS_READ: u32 = 4;

const QUOTE: usize = 1;
const LANE: usize = 2;
const TIME: usize = 4;
const EVENT_TYPE: usize = 5;
const REVENUE: usize = 7;

type Slice = Vec<(Arc<Segment>, Range<u32>)>;

fn main() -> Result<()> {
    let loads = generate();
    let schema = loads[0][0].schema();
    let rows = loads.iter().flatten().map(RecordBatch::num_rows).sum::<usize>() as f64;

    let dir = tempfile::tempdir()?;
    let store = Store::open(dir.path())?;
    let (mut partitions, mut nanos, mut bytes) = (Vec::new(), 0.0, 0);
    for (partition, load) in (0..).zip(loads) {
        let (shard_key, time_column) = (Some(QUOTE), Some(TIME));
        let layout = Layout {
            shard_key,
            time_column,
            flags: (0, 0),
            partition: Some(partition),
            partitions: PARTITIONS,
        };
        let started = cpu_nanos();
        let built = build_segments(&load, layout, &[])?;
        nanos += cpu_nanos() - started;
        let mut segments = Vec::new();
        for (info, file) in built {
            bytes += info.bytes;
            store.put(info.id, &file)?;
            segments.extend(store.get(info.id)?);
        }
        partitions.push(segments.split_off(segments.len() / 2));
    }
    println!("build: {:.0} ns and {:.2} bytes a row", nanos / rows, bytes as f64 / rows);

    for grain in [32, 256] {
        let slices = cut(&partitions, grain)?;
        let mean = |of: fn(&Slice) -> usize| slices.iter().map(of).sum::<usize>() / slices.len();
        println!("\nslices of {} rows in {} ranges", mean(rows_in), mean(Vec::len));
        read(&slices, &schema)?;
    }
    Ok(())
}

fn read(slices: &[Slice], schema: &SchemaRef) -> Result<()> {
    let column =
        |rows: &Rows, column: usize| rows.read(column, schema.field(column).data_type()).map(black_box);
    let report = |what: &str, work: &dyn Fn(Rows) -> Result<_>| -> Result<()> {
        let nanos = nanos_a_row(slices, |slice| {
            let mut rows = Rows::new();
            slice.iter().for_each(|(segment, range)| rows.push(segment, range.clone()));
            work(rows).map(drop)
        })?;
        println!("{nanos:6.2} ns a row: {what}");
        Ok(())
    };
    let by_key = |rows: Rows| {
        let runs = rows.key_runs(&[QUOTE, LANE])?;
        black_box(runs.firsts.positions()?);
        column(&runs.firsts, QUOTE)?;
        column(&runs.firsts, LANE)?;
        Ok(column(&rows, REVENUE)?)
    };
    report("revenue", &|rows| Ok(column(&rows, REVENUE)?))?;
    report("time", &|rows| Ok(column(&rows, TIME)?))?;
    report("lane, for every row", &|rows| Ok(column(&rows, LANE)?))?;
    report("position, quote and lane for each run, and revenue", &by_key)?;
    report("the same, of one lane", &|rows| by_key(rows.between(LANE, 20, 20)?))?;
    report("time and revenue of one event type", &|rows| {
        let wanted = StringViewArray::new_scalar("delivered");
        let rows = rows.matching(EVENT_TYPE, |types| Ok(eq(&types, &wanted)?.values().clone()))?;
        column(&rows, TIME)?;
        Ok(column(&rows, REVENUE)?)
    })
}

/// The best of five passes.
fn nanos_a_row(slices: &[Slice], work: impl Fn(&Slice) -> Result<()>) -> Result<f64> {
    let mut best = f64::MAX;
    for _ in 0..5 {
        let started = cpu_nanos();
        slices.iter().try_for_each(&work)?;
        best = best.min(cpu_nanos() - started);
    }
    Ok(best / slices.iter().map(rows_in).sum::<usize>() as f64)
}

fn rows_in(slice: &Slice) -> usize {
    slice.iter().map(|(_, range)| range.len()).sum()
}

/// Each slice is its own range of positions without the hot keys, and a share of every hot key.
fn cut(partitions: &[Vec<Arc<Segment>>], grain: u32) -> Result<Vec<Slice>> {
    let mut slices = Vec::new();
    for (partition, segments) in (0..).zip(partitions) {
        for index in 0..grain {
            let mut slice = Slice::new();
            for segment in segments {
                let positions = positions_of_partition(partition * grain + index, PARTITIONS * grain);
                let mut home = segment.rows_at(positions.clone())?;
                for &key in segment.hot_keys() {
                    let hot = segment.rows_at(key..=key)?;
                    let share = |index: u32| hot.start + hot.len() as u32 * index / grain;
                    if positions.contains(&key) {
                        slice.push((segment.clone(), home.start..hot.start));
                        home.start = hot.end;
                    }
                    slice.push((segment.clone(), share(index)..share(index + 1)));
                }
                slice.push((segment.clone(), home));
            }
            slice.retain(|(_, range)| !range.is_empty());
            slice.sort_by_key(|(segment, range)| (segment.info().id, range.start));
            slices.push(slice);
        }
    }
    slices.shuffle(&mut rand::rng());
    Ok(slices)
}

/// The rows of each partition that is read.
fn generate() -> Vec<Vec<RecordBatch>> {
    let data = DataSet::new(EVENTS, 1);
    let split = |range: Range<u64>| -> Vec<RecordBatch> {
        let batch = normalize(&data.batch(Table::Events, range.clone())).expect("events are of stored types");
        let at = positions(Some(batch.column(QUOTE)), batch.num_rows(), range.start);
        let of_partition = |partition| {
            let keep: Vec<bool> = at.iter().map(|&at| partition_of(at, PARTITIONS) == partition).collect();
            filter_record_batch(&batch, &BooleanArray::from(keep)).expect("one flag a row")
        };
        (0..PARTITIONS_READ).map(of_partition).collect()
    };
    let ranges: Vec<_> =
        (0..EVENTS).step_by(BATCH_ROWS as usize).map(|at| at..EVENTS.min(at + BATCH_ROWS)).collect();
    let batches: Vec<_> = ranges.into_par_iter().map(split).collect();
    (0..PARTITIONS_READ as usize)
        .map(|partition| batches.iter().map(|of| of[partition].clone()).collect())
        .collect()
}

fn cpu_nanos() -> f64 {
    let spent = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("a thread has a CPU clock");
    std::time::Duration::from(spent).as_nanos() as f64
}

//! Trying a table's filters on some of its rows, for the planner.

use arrow::array::{Array, AsArray};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Int64Type};
use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_plan::{Observation, PilotScan, Step};

use crate::frame::Frame;
use crate::sample::Batch;
use crate::{Program, Segments};

/// A segment's share is read in so many evenly spaced blocks, since the rows of a large key lie together.
const BLOCKS: u64 = 8;

impl Program {
    pub fn observe(
        &self,
        scan: &PilotScan,
        partitions: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Observation> {
        let width = if let Step::Scan { columns, .. } = &scan.rows { columns.len() } else { 0 };
        let (mut found, mut batch) =
            (Observation { keys: vec![(None, false); width], ..Observation::default() }, Batch::default());
        for segment in &segments[scan.rows.driver()] {
            let partition = PilotScan::reader_of(segment.info().partition, self.worker_plan().partitions);
            let rows = segment.info().stored_rows;
            if partitions.contains(&partition) && scan.partitions.contains(&partition) {
                let block = |at: u64| {
                    let (start, end) = (rows * at / BLOCKS, rows * (at + 1) / BLOCKS);
                    start as u32..start as u32 + ((end - start) as f64 * scan.share).ceil() as u32
                };
                let blocks = (0..BLOCKS).map(block).filter(|rows| !rows.is_empty());
                found.read += blocks.clone().map(|rows| segment.live_rows_in(&rows)).sum::<u64>();
                batch.rows.push((segment.clone(), blocks.map(|rows| (rows, 0)).collect()));
            }
        }
        self.runner(stop).run(&scan.rows, &batch, &mut |frame| {
            found.merge(of_passing(&frame)?);
            Ok(())
        })?;
        Ok(found)
    }
}

fn of_passing(frame: &Frame) -> Result<Observation> {
    let of_key = |key| {
        let key = cast(key, &DataType::Int64)?;
        let key = key.as_primitive::<Int64Type>();
        Ok((min(key).zip(max(key)), key.null_count() > 0))
    };
    let keys = frame.columns.iter().map(|key| of_key(key)).collect::<Result<_>>()?;
    Ok(Observation { read: 0, passed: frame.rows() as u64, keys })
}

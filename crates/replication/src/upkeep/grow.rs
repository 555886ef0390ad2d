//! Keeping the number of partitions in step with the data.
//!
//! Every round visits every partition, and a visit costs as much as reading 100,000 rows. So partitions should be no
//! smaller than one worker can well read, however many workers there are. They are split when the data has outgrown
//! them, and only while that gives more workers a share. Some workers of a large cluster with little data hold none.

use ballpark_catalog::{Change, Snapshot, Table};
use ballpark_error::Result;

use super::Steward;
use crate::copies::Fleet;

/// Of any one table.
const PARTITION_BYTES: u64 = 1 << 30;

impl<F: Fleet> Steward<'_, F> {
    /// Only once the last growth's segments have been split.
    pub async fn grow(&self) -> Result<()> {
        let Some(partition_rows) = self.options.partition_rows else { return Ok(()) };
        let snapshot = self.fleet.catalog().known();
        let workers = snapshot.workers.values().filter(|worker| !worker.retiring).count();
        let sizes = snapshot.stored_tables().map(|table| (table.rows(), table.bytes()));
        let partitions = wanted(sizes, partition_rows, workers);
        let is_split = |table: &Table| table.segments.wider_than(snapshot.partitions).next().is_none();
        if partitions > snapshot.partitions && snapshot.stored_tables().all(|table| is_split(table)) {
            tracing::info!(
                from = snapshot.partitions,
                to = partitions,
                "the data has outgrown its partitions"
            );
            self.fleet.commit(Change::Grow { partitions }).await?;
        }
        Ok(())
    }
}

/// For tables of so many rows and bytes.
fn wanted(tables: impl Iterator<Item = (u64, u64)>, partition_rows: u64, workers: usize) -> u32 {
    let filled =
        tables.map(|(rows, bytes)| rows.div_ceil(partition_rows).max(bytes.div_ceil(PARTITION_BYTES)));
    let useful = (2 * workers as u64).min(Snapshot::MOST_PARTITIONS.into());
    filled.max().unwrap_or(0).min(useful).next_power_of_two() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_follow_the_largest_table_as_far_as_there_are_workers_for_them() {
        let wanted = |rows: u64, width: u64, workers| {
            wanted([(9, 9), (rows, rows * width)].into_iter(), 16 << 20, workers)
        };
        assert_eq!([10, 1000].map(|workers| wanted(400_000_000, 13, workers)), [32, 32]);
        assert_eq!([4, 400, 9000].map(|workers| wanted(40_000_000_000, 13, workers)), [8, 1024, 4096]);
        assert_eq!(wanted(100_000_000, 1400, 400), 256);
    }
}

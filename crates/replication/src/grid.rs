//! Who stands between a worker and all the others, so that n workers have about n√n links where they would have n².
//!
//! The workers stand in rows, and what they all want is cut into a *range* for each column. An asker turns to the worker in
//! its own row and the range's column. This *relay* asks the range's few holders once for the whole row.
//!
//! ```text
//! range        0   1   2   3
//! row 0        a   b   c   d       f asks e, g and h
//! row 1        e   f   g   h       f asks the holders of range 1, once for all four
//! ```
//!
//! Any worker can relay any range, so workers need not agree on the grid. The one below takes a lost relay's place.

use ballpark_storage::PartitionId;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

/// With no more holders or partitions than this, the second hop costs more than the calls that it saves.
pub(crate) const MOST_ASKED_DIRECTLY: usize = 32;
/// So many relays are tried for a range.
const RELAYS: usize = 2;

pub struct Grid<'a> {
    /// Row by row.
    workers: Vec<&'a str>,
    /// A power of two.
    pub ranges: u32,
}

impl<'a> Grid<'a> {
    /// For a table with these holders, whose widest segments are each of one of so many partitions.
    pub fn of(holders: impl Iterator<Item = &'a str>, partitions: u32) -> Option<Self> {
        let workers = holders.sorted_unstable().dedup().collect_vec();
        let asked = workers.len().min(partitions as usize);
        (asked > MOST_ASKED_DIRECTLY)
            .then(|| Self { workers, ranges: 1 << asked.next_power_of_two().ilog2().div_ceil(2) })
    }

    pub fn range_of(&self, partition: PartitionId) -> u32 {
        partition.among(self.ranges).start
    }

    /// In the order in which to ask them, each with the length of the row that it serves.
    pub fn relays(&self, asker: &str, range: u32) -> Vec<(&'a str, usize)> {
        let (all, width) = (self.workers.len(), self.ranges as usize);
        let place = self.workers.binary_search(&asker).unwrap_or(xxh3_64(asker.as_bytes()) as usize % all);
        let rows = (place / width..).map(|row| row % all.div_ceil(width)).take(RELAYS);
        // The first row fills the gaps of the last.
        rows.map(|row| (self.workers[(row * width + range as usize) % all], width.min(all - row * width)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_asks_and_serves_about_the_root_of_their_number() {
        for (workers, partitions, most) in [(33, 64, 8), (128, 128, 16), (400, 1024, 32), (1000, 512, 32)] {
            let names = (0..workers).map(|number| number.to_string()).collect_vec();
            let grid = Grid::of(names.iter().map(String::as_str), partitions).unwrap();
            let ranges = (0..partitions).map(|it| grid.range_of(PartitionId::new(it, partitions))).dedup();
            let ranges = ranges.collect_vec();
            assert_eq!(ranges.len(), most);
            let links = names.iter().cartesian_product(&ranges).map(|(it, &range)| grid.relays(it, range));
            let served = links.inspect(|relays| assert_ne!(relays[0].0, relays[1].0)).counts_by(|it| it[0].0);
            assert!(served.len() == workers && served.values().all(|&askers| askers < 2 * most));
            assert_eq!(grid.relays("one that holds nothing", 0).len(), RELAYS);
        }
        assert!(Grid::of(["a", "b"].into_iter(), 1024).is_none());
    }
}

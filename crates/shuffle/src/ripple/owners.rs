//! Which worker owns each range of keys.

use ballpark_scheduler::scatter::Address;

/// Who owns each range, and what each has been sent so far.
pub struct Owners {
    pub workers: Vec<Address>,
    /// For each range, an index into `workers`.
    pub of_range: Vec<usize>,
    received: Vec<u64>,
    /// By range, whoever owned it.
    joined: Vec<u64>,
    /// How often a range has gone to another worker.
    pub moves: usize,
}

impl Owners {
    /// `first` spreads the queries that have fewer ranges than there are workers.
    pub fn new(workers: Vec<Address>, ranges: usize, first: usize) -> Self {
        let of_range = (0..ranges).map(|range| (first + range) % workers.len().max(1)).collect();
        Self { received: vec![0; workers.len()], joined: vec![0; ranges], workers, of_range, moves: 0 }
    }

    /// The most bytes that one owner has fetched, and the mean.
    pub fn received(&self) -> (u64, u64) {
        let owners = self.workers.len().min(self.of_range.len()).max(1);
        (self.received.iter().copied().max().unwrap_or(0), self.received.iter().sum::<u64>() / owners as u64)
    }

    /// The most rows that one range has joined, and the mean.
    pub fn joined(&self) -> (u64, u64) {
        (
            self.joined.iter().copied().max().unwrap_or(0),
            self.joined.iter().sum::<u64>() / self.joined.len() as u64,
        )
    }

    /// One of `workers` has met a range, and owns it from now on.
    pub fn note_met(&mut self, range: u32, worker: usize, received_bytes: u64, joined_rows: u64) {
        self.moves += usize::from(std::mem::replace(&mut self.of_range[range as usize], worker) != worker);
        self.received[worker] += received_bytes;
        self.joined[range as usize] += joined_rows;
    }

    pub fn pass_on(&mut self, range: u32) {
        let owner = &mut self.of_range[range as usize];
        *owner = (*owner + 1) % self.workers.len();
        self.moves += 1;
    }
}

//! What a shuffled join needs of the query that it serves.

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::Extent;
use ballpark_scheduler::scatter::Address;
use uuid::Uuid;

use crate::protocol::{Findings, ShuffleTask};

/// What the query's request allows.
#[derive(Clone, Copy)]
pub struct Options {
    pub max_step: Option<f64>,
    pub key_filters: bool,
    pub packing: bool,
    pub hot_key_splitting: bool,
}

/// A cost is in seconds for each row that a partition holds.
pub trait Query {
    /// The name under which the workers know it.
    fn run(&self) -> Uuid;
    /// Forgets the totals, and takes another such name.
    fn begin_another_run(&mut self) -> Result<()>;

    /// The left side's order, and how much of it is in the totals.
    fn sampling(&self) -> Sampling;
    fn done(&self) -> &Extent;
    /// Whether nobody is waiting for its next estimate.
    fn is_in_background(&self) -> bool;
    /// The seconds that a row has taken to read.
    fn row_cost(&self) -> f64;
    /// How many pairs of a table of so many rows one stage may read.
    fn affordable_pairs(&self, rows: u64, sampling: Sampling) -> u32;

    fn workers(&self) -> usize;
    /// Those that may own so many ranges.
    fn owning_workers(&self, ranges: u32) -> Vec<Address>;

    /// Has every partition do its part of a task, once.
    fn run_everywhere(
        &mut self,
        task: ShuffleTask,
        cost: f64,
    ) -> impl Future<Output = Result<Findings>> + Send;
    /// The same for some partitions, each on another worker than the one named if it can be. Their rows are not counted.
    fn run_again(
        &mut self,
        task: ShuffleTask,
        cost: f64,
        partitions: Vec<(u32, Address)>,
    ) -> impl Future<Output = Result<Findings>> + Send;
    /// Reads a lookup of outliers, and returns the most that they add to any key.
    fn greatest_excess(&mut self, lookup: usize) -> impl Future<Output = Result<f32>> + Send;
}

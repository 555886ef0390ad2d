//! What a worker does with a task: draw a sample, scan, join, and add up. No network, no async, no clocks.
//!
//! A [`Program`] runs a recipe on some slices and gives a [`Partial`]. [`Totals`] merges partials, in any
//! order, and turns them into an answer.

mod basis;
mod dictionary;
mod directory;
mod fold;
mod frame;
mod join;
mod lineage;
mod lookup;
mod numbers;
pub mod partitioned;
mod perfect;
mod pilot;
mod prefetch;
mod program;
mod sample;
mod scan;
pub mod shuffle;
mod sieve;
mod steps;
mod sums;
mod tally;
mod texts;
mod totals;
mod waste;

pub use ballpark_estimate::Sampling;
pub use ballpark_finalize::Stop;
pub use basis::{Basis, DISAGREEMENT, disagreement};
pub use lookup::Prepared;
pub use program::{Program, Segments};
pub use sample::{Extent, Focus, Remembered};
pub use totals::{Blame, Contender, Counts, Partial, Rectangle, Totals};
pub use waste::WASTED_PAIRS;

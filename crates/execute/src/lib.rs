//! What a worker does with a task: draw a sample, scan, join, and add up. No network, no async, no clocks.
//!
//! A [`Program`] runs a worker plan on some slices and gives a [`Partial`]. [`Totals`] merges partials, in any
//! order, and turns them into an answer.

mod basis;
mod dictionary;
mod first_rows;
mod fold;
mod frame;
mod fused;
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
pub mod seek;
pub mod shuffle;
mod sieve;
pub mod small_loads;
mod steps;
pub mod stored;
mod sums;
mod tally;
mod texts;
mod totals;
mod versions;
mod waste;

pub use ballpark_estimate::Sampling;
pub use ballpark_finalize::Stop;
pub use basis::{Basis, disagreement};
pub use dictionary::{ABSENT, key_hashes};
pub use lookup::Prepared;
pub use program::{Program, Segments};
pub use sample::{Extent, Focus, Remembered, digest};
pub use totals::{Blame, Contender, Counts, Partial, Rectangle, Totals};

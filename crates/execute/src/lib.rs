//! What a worker does with a task: cut slices, scan, join, and add up. No network, no async, no clocks.
//!
//! A [`Program`] runs a recipe on some slices and gives a [`Partial`]. [`Totals`] merges partials, in any
//! order, and turns them into an answer.

mod chosen;
mod dictionary;
mod directory;
mod focus;
mod fold;
mod frame;
mod heavy;
mod join;
mod lineage;
mod lookup;
mod numbers;
mod program;
mod scan;
mod seek;
pub mod shuffle;
mod sieve;
mod slices;
mod steps;
mod tally;
mod totals;
mod warnings;

pub use ballpark_estimate::Sampling;
pub use ballpark_plan::Stop;
pub use focus::Extent;
pub use lookup::Prepared;
pub use program::{Program, Segments};
pub use totals::{Blame, Contender, Counts, Partial, Totals};

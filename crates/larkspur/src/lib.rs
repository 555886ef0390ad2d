//! Larkspur Logistics, the made-up freight broker that Ballpark is measured on: its data, the questions
//! that its analysts ask, and the commands that measure and verify a cluster. The engine never depends on this crate, so it cannot
//! be tuned to it.

mod analysts;
mod bench;
mod data;
mod draw;
mod exploring;
mod faults;
mod files;
mod mix;
mod verify;
mod wide;

pub use analysts::{Record, Report, Truth, Workload};
pub use bench::Bench;
pub use data::{DataSet, Table, parse_count};
pub use faults::under_faults;
pub use files::{Part, write_parquet};
pub use mix::{Draft, HEADLINE, MIX, Query};
pub use verify::Verify;

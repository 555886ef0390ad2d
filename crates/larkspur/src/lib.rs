//! Larkspur Logistics, the made-up freight broker that Ballpark is measured on: its data and the
//! questions that its analysts ask. The engine never depends on this crate, so it cannot be tuned to it.

mod data;
mod draw;
mod files;
mod mix;

pub use data::{DataSet, Table};
pub use files::{Part, write_parquet};
pub use mix::{Draft, HEADLINE, MIX, Query};

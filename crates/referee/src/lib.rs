//! Judges a running cluster from outside. Tests, the benchmark and the analyst load all need the same
//! things: real processes to start and harm, a stream to read, the true answer, and one meaning for
//! "exact", "usable" and "covers".
//!
//! A judge that shared code with the engine would share its bugs, so this crate uses none of it. It knows
//! the binary's commands, the HTTP contract and DuckDB. Everything here blocks.

mod client;
mod cluster;
mod coverage;
mod duckdb;
mod question;
mod table;
mod update;

pub use client::{Client, Refusal, Updates};
pub use cluster::{Cluster, Node};
pub use coverage::{Coverage, Verdict};
pub use duckdb::{Cost, DuckDb, DuckDbError};
pub use question::Question;
pub use table::{Column, Oracle, Row, Table};
pub use update::{Interval, State, Update};

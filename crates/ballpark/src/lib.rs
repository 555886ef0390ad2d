//! Distributed online aggregation: estimates with honest bounds, until the exact answer lands.
//!
//! This crate is the one binary's commands: `node` runs a node, `local` a whole cluster on one machine,
//! `client` talks to a cluster, and `larkspur` makes the sample data and measures a cluster on it.

// The future of a coordinator nests more deeply than the compiler expects.
#![recursion_limit = "256"]

pub mod client;
pub mod larkspur;
pub mod local;
pub mod node;

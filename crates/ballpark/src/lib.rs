//! Distributed online aggregation: estimates with honest bounds, until the exact answer lands.
//!
//! This crate is the one binary's commands: `node` runs a node, `local` a whole cluster on one machine,
//! `client` talks to a cluster, and `larkspur` makes the sample data and measures a cluster on it.

pub mod client;
pub mod larkspur;
pub mod local;
pub mod node;

//! Distributed online aggregation: estimates with honest bounds, until the exact answer lands.
//!
//! This crate is the one binary's commands: `node` runs a node, `local` a whole cluster on one machine,
//! and `client` talks to a cluster.

pub mod client;
pub mod local;
pub mod node;

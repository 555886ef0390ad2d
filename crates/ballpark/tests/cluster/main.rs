//! Tests against clusters of real processes. They are modules of one binary, so that it is linked once.

mod bad_input;
mod caching;
mod catalog;
mod coverage;
mod exact;
mod exact_only;
mod exact_planning;
mod files;
mod focus;
mod full_disk;
mod greedy;
mod harness;
mod loading;
mod node_protocol;
mod operating;
mod power;
mod random;
mod rollback;
mod rounds;
mod seek;
mod shuffle;
mod sql;
mod stopping;
mod tables;
mod tpch;
mod upkeep;

//! Tests against clusters of real processes. They are modules of one binary, so that it is linked once.

mod bad_input;
mod coverage;
mod exact;
mod harness;
mod random;
mod rounds;
mod stopping;
mod tables;

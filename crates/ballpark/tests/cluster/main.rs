//! Tests against clusters of real processes. They are modules of one binary, so that it is linked once.

mod coverage;
mod exact;
mod harness;

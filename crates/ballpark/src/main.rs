//! Distributed online aggregation: estimates with honest bounds, until the exact answer lands.

fn main() {}

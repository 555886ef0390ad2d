//! Storage through its public interface, against plain Arrow and real files.

mod codes;
#[cfg(target_os = "linux")]
mod cold;
mod damage;
mod large_keys;
mod masks;
mod outliers;
mod reading;
mod shares;
mod skipping;
mod store;
mod tables;

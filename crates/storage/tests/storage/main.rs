//! Storage through its public interface, against plain Arrow and real files.

mod codes;
#[cfg(target_os = "linux")]
mod cold;
mod damage;
mod large_keys;
mod outliers;
mod reading;
mod store;
mod tables;

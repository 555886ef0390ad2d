//! Storage through its public interface, against plain Arrow and real files.

mod damage;
mod reading;
mod set_aside;
mod store;
mod tables;

//! All that changes a table, and who may do it. Nothing here samples.
//!
//! [`Writes`] is a coordinator's side of that. A worker only finds rows for it, and reads files as its [`Importer`].

pub mod access;
pub mod amend;
pub mod backup;
pub mod bucket;
mod commit;
pub mod correct;
pub mod deadline;
pub mod keys;
pub mod load;
mod lost;
mod service;
pub mod transaction;

pub use self::service::{Importer, WriteOptions, Writes};

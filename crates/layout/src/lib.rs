//! How rows lie for the queries that are asked: dealt orders, side files and projections. Nothing here changes an answer.
//!
//! [`Layouts`] is a coordinator's side of that, and [`LayoutStore`] a worker's.

mod cache;
pub mod projection;
pub mod seek;
mod service;
pub mod stored;

pub use self::service::{LayoutStore, Layouts};

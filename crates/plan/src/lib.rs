//! SQL to an online plan.

mod recipe;
mod scalar;

pub use recipe::*;
pub use scalar::{Scalar, widen};

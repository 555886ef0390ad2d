//! SQL to an online plan.

mod finish;
mod recipe;
mod scalar;
mod sql;
mod statement;

pub use finish::{Answer, Bounds, Finish, Groups};
pub use recipe::*;
pub use scalar::{Scalar, widen};
pub use statement::{ExactPlan, OnlinePlan, Statement};

pub fn plan(_sql: &str, _snapshot: &ballpark_catalog::Snapshot) -> ballpark_error::Result<Statement> {
    Err(ballpark_error::Error::bug("not written yet"))
}

pub fn scalar_functions() -> Vec<datafusion::logical_expr::ScalarUDF> {
    Vec::new()
}
pub fn aggregate_functions() -> Vec<datafusion::logical_expr::AggregateUDF> {
    Vec::new()
}

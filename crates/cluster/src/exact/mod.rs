//! The exact-only path, for queries that cannot be estimated.

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use ballpark_plan::ExactPlan;
use tokio::sync::watch;

use crate::Coordinator;

#[derive(Clone, Default)]
pub struct Progress {
    pub fractions: Vec<f64>,
    pub unreachable: Vec<u32>,
}

pub async fn run(
    _: &Arc<Coordinator>,
    plan: &ExactPlan,
    _: &Snapshot,
    _: &watch::Sender<Progress>,
) -> Result<RecordBatch> {
    Err(Error::user("unsupported", format!("this query cannot run yet, because {}", plan.reason)))
}

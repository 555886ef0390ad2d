//! What a coordinator tells the workers of a query that reads side files.

use std::sync::Arc;

use ballpark_catalog::Snapshot;
use ballpark_plan::{Widening, WorkerPlan};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Terms {
    /// What side files may take, as a multiple of the segments.
    pub budget: f64,
    /// Whether workers may go on laying out once the query has ended.
    pub is_layout_auto: bool,
    /// A version of the catalog that is not older than the query's.
    pub version: u64,
    pub coordinators: Arc<[String]>,
}

impl Terms {
    /// `budget` is for projections and side files together, and projections come first.
    pub fn of(worker_plan: &WorkerPlan, budget: f64, newest: &Snapshot) -> Self {
        if !worker_plan.widenings.iter().any(Widening::has_stored_edge) && !worker_plan.is_dealt {
            return Self { is_layout_auto: budget > 0.0, ..Self::default() };
        }
        let tables: u64 = newest.tables.values().map(|table| table.bytes()).sum();
        let projections: u64 = newest.projections.values().map(|it| it.stored.bytes()).sum();
        Self {
            budget: (budget - projections as f64 / tables.max(1) as f64).max(0.0),
            is_layout_auto: budget > 0.0,
            version: newest.version,
            coordinators: newest.coordinators.values().cloned().collect(),
        }
    }
}

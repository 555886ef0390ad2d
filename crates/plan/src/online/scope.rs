//! What the planner knows as it plans one query: its columns, the cluster, and what its pilots have measured.

use std::ops::{Deref, DerefMut};

use ballpark_sql::columns::Columns;
use datafusion::logical_expr::Expr;

use super::pilot::Measured;
use crate::Source;

#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub columns: Columns,
    /// Where the right sides of joins should not come from.
    pub avoided: Vec<Source>,
    /// The largest table that is cheaper to copy to every worker than the cluster's largest is to shuffle once.
    pub copied_bytes: u64,
    /// What its pilots have found.
    pub measured: Vec<Measured>,
    /// Tests of several tables, which every joined row passes.
    pub joint_predicates: Vec<Expr>,
    /// How many workers can share a table.
    pub readers: u64,
    /// Of the cluster.
    pub partitions: u32,
}

impl Scope {
    pub fn avoids(&self, source: Source) -> bool {
        self.avoided.contains(&source)
    }
}

impl Deref for Scope {
    type Target = Columns;

    fn deref(&self) -> &Columns {
        &self.columns
    }
}

impl DerefMut for Scope {
    fn deref_mut(&mut self) -> &mut Columns {
        &mut self.columns
    }
}

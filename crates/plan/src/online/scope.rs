//! What the planner knows as it plans one query: its columns, the cluster, and what its pilots have measured.

use std::ops::{Deref, DerefMut, Range};

use ballpark_catalog::Snapshot;
use ballpark_sql::Edition;
use ballpark_sql::columns::Columns;
use datafusion::logical_expr::Expr;

use super::edges::Edge;
use super::pilot::Measured;
use crate::{Avoided, Source, Widening};

#[derive(Clone, Debug, Default)]
pub struct Scope {
    pub columns: Columns,
    pub avoided: Avoided,
    /// The inputs that have absorbed their partners.
    pub widened: Vec<Widened>,
    /// The keys of those inner joins, which are equal in every row though no step tests them.
    pub absorbed_equalities: Vec<Expr>,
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

#[derive(Clone, Debug)]
pub struct Widened {
    pub widening: Widening,
    /// The numbers of the flags that a row must have. They follow all the columns that have names.
    pub flags: Range<usize>,
    /// For each of the widening's edges, the join as the query states it.
    pub edges: Vec<Edge>,
}

impl Scope {
    pub fn on(snapshot: &Snapshot, avoided: &Avoided) -> Self {
        let readers = u64::from(snapshot.partitions).min(snapshot.workers.len() as u64).max(1);
        let copied_bytes = snapshot.tables.values().map(|table| table.bytes()).max().unwrap_or(0) / readers;
        let (avoided, partitions) = (avoided.clone(), snapshot.partitions);
        Self { avoided, copied_bytes, readers, partitions, ..Self::default() }
    }

    pub fn widened(&self, input: usize) -> Option<&Widened> {
        self.widened.iter().find(|it| it.widening.input == input)
    }

    pub fn is_known_to_repeat(&self, edition: &Edition, columns: &[usize]) -> bool {
        self.avoided.repeated_keys.iter().any(|key| key.applies_to(edition, columns))
    }

    pub fn avoids(&self, source: Source) -> bool {
        self.avoided.sources.contains(&source)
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

//! A change to what others can see, from when its query has run until it is committed.

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{AccessChange, Change, Revert, Snapshot, Table, TableReplacement};
use ballpark_error::Result;
use ballpark_exact::checked_pieces;
use ballpark_plan::{CorrectionPlan, UpsertPlan};
use futures::{StreamExt, stream};

use crate::Writes;
use crate::access::Writer;
use crate::amend::{Amendment, Terms, rows_have_changed};
use crate::correct::{Besides, correct, count_unmatched};
use crate::keys::{
    Merge, count_upserted, insert_on_conflict, reads_its_table, set_primary_key, upsert_as_read,
};
use crate::load::replace_table;

pub enum Lasting {
    Define(Change),
    Correct(CorrectionPlan),
    /// With the version that its query has read.
    Merge(Merge, u64),
    Upsert(UpsertPlan, RecordBatch),
    PrimaryKey(Arc<Table>, Vec<usize>),
    Revert(Box<Revert>),
    /// With the grants that close its name.
    Replace(TableReplacement, RecordBatch, Vec<AccessChange>),
}

/// One whose client waits for its reply before it says whether to commit.
pub(super) struct Deferred {
    pub change: Lasting,
    pub writer: Writer,
    /// The number that its client has been told.
    pub rows: u64,
}

impl Lasting {
    /// How many rows it would change in the snapshot that it was planned on. Nothing is changed.
    pub async fn count(&self, writes: &Writes, planned_on: &Snapshot) -> Result<u64> {
        Ok(match self {
            Self::Define(_) | Self::PrimaryKey(..) | Self::Revert(_) => 0,
            Self::Correct(plan) => plan.table.rows() - count_unmatched(writes, plan).await?,
            Self::Merge(merge, _) => merge.rows(),
            Self::Upsert(plan, rows) => count_upserted(writes, plan, rows, planned_on).await?,
            Self::Replace(_, rows, _) => rows.num_rows() as u64,
        })
    }

    /// Commits it, in one entry with its writer's draft. Returns how many rows it has changed.
    pub async fn make(&self, writes: &Writes, writer: &Writer, terms: Terms) -> Result<u64> {
        let cancellation = &terms.cancellation.clone();
        match self {
            Self::Define(change) => {
                writes.define_for(writer, change, cancellation).await?;
                writes.begin_count(change).await;
                Ok(0)
            }
            Self::Correct(plan) => correct(writes, plan, Besides { terms, ..Besides::default() }).await,
            Self::Merge(merge, read_at) => {
                let terms = Terms { bars_earlier_rows: true, ..terms };
                let mut amendment = Amendment::new(writes, merge.table(), terms);
                let outcome = merge.commit(&mut amendment, *read_at).await;
                amendment.clear_away().await;
                outcome?.ok_or_else(rows_have_changed)
            }
            Self::Upsert(plan, rows) if reads_its_table(plan) => {
                let mut amendment = Amendment::new(writes, &plan.table, terms);
                let outcome = upsert_as_read(plan, rows, &mut amendment).await;
                amendment.clear_away().await;
                outcome?.ok_or_else(rows_have_changed)
            }
            Self::Upsert(plan, rows) => insert_on_conflict(writes, plan, rows, terms).await,
            Self::PrimaryKey(table, key) => {
                set_primary_key(writes, table, key, writer, cancellation).await.map(|()| 0)
            }
            Self::Revert(revert) => Box::pin(writes.revert(revert, writer, cancellation)).await.map(|()| 0),
            Self::Replace(replacement, rows, closing) => {
                let pieces = stream::iter(checked_pieces(rows.clone(), usize::MAX)).boxed();
                replace_table(writes, replacement, pieces, closing, writer, cancellation).await?;
                Ok(rows.num_rows() as u64)
            }
        }
    }
}

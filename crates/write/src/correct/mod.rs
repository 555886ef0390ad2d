//! Corrections: DELETE, UPDATE, replacing rows with a load, undoing a load, and retention.
//!
//! A correction is an [`Amendment`] whose rows are found by a condition. What it does to a segment depends on how much of it changes:
//!
//! | The rows that match | They are | Their new values are |
//! |---|---|---|
//! | few | masked | sent to the coordinator, and become one small load |
//! | more than a coordinator should hold | masked | built by the segment's holders |
//! | most of the segment | left out of a new segment | in that segment |
//! | all, of a DELETE | dropped with their segment | |
//!
//! While only one zone answers, most of a segment is masked like a few rows.
//!
//! A DELETE is made of the table's projections too, in the same entry, if they can tell which rows it is of.

mod attempts;
mod files;
mod jumps;
mod recount;
mod replay;
mod retain;
mod retention;
mod revert;
mod rewriting;
mod undo;

use std::sync::Arc;

use arrow::compute::concat_batches;
use arrow::datatypes::{Schema, SchemaRef};
use ballpark_catalog::{Deletion, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_node::until;
use ballpark_plan::{CorrectionPlan, Rewrite};
use ballpark_replication::Replication;
use ballpark_replication::ingest::Delivery;
use ballpark_storage::AS_MARKED;
use futures::{StreamExt, stream};

use self::attempts::Attempts;
pub(crate) use self::files::after_altering;
pub(crate) use self::jumps::Rule;
pub use self::retention::NewestDays;
use self::rewriting::rewrite_segments;
use crate::Writes;
use crate::amend::{Amendment, Basis, Detail, Found, Search, Terms, may_get_rows_back, same_table};
use crate::keys::KeyCheck;

/// What else the same change does.
#[derive(Default)]
pub struct Besides<'a> {
    pub terms: Terms,
    /// Of the rows that the terms publish.
    pub keys: Option<KeyCheck<'a>>,
    /// What a retention went by. The rows are deleted only if that still holds.
    pub expired: Option<retention::Grounds>,
    /// Whether the client that asked is in reach. Nothing is examined or built while it is not.
    pub has_client: Option<HasClient>,
}

pub type HasClient = Arc<dyn Fn() -> bool + Send + Sync>;

/// Returns how many rows matched, once the change is as safe as an acknowledged load.
pub async fn correct<'a>(writes: &'a Writes, plan: &'a CorrectionPlan, besides: Besides<'a>) -> Result<u64> {
    let Besides { mut terms, keys, expired, has_client } = besides;
    terms.forgets_files |= plan.forgets_files;
    // A TRUNCATE or a whole replacement begins the table afresh. A DELETE of all its rows does not.
    terms.drops_tombstones = terms.forgets_files;
    let has_client = || has_client.as_ref().is_none_or(|has_client| has_client());
    let (known, keeps_columns) = (writes.catalog.known(), terms.alteration.is_none());
    let projections = known.projections.iter().filter(|(_, it)| it.has_all_rows() && keeps_columns);
    let projections = projections.filter_map(|(name, it)| Some((name, plan.for_projection(it)?)));
    let mut correcting = Correcting {
        rewrite: &plan.rewrite,
        amendment: Amendment::new(writes, &plan.table, terms).checking(keys),
        search: Search::by_condition(plan)?,
        is_built: false,
        projections: projections
            .map(|(name, plan)| FromProjection::new(writes, name, plan))
            .collect::<Result<_>>()?,
        expired,
    };
    correcting.amendment.mind(correcting.search.minds());
    let outcome = correcting.run(has_client).await;
    correcting.amendment.clear_away().await;
    outcome
}

/// How many rows of its table a correction would leave as they are. Nothing is changed.
pub(crate) async fn count_unmatched(writes: &Writes, plan: &CorrectionPlan) -> Result<u64> {
    let mut search = Search::by_condition(plan)?.only_counting();
    search.look(&plan.table, &writes.catalog.known(), &writes.delivery(plan.table.definition())).await?;
    Ok(plan.table.rows() - search.count())
}

/// Drops the work whenever the client is out of reach, and begins it again once the client is back.
macro_rules! while_in_reach {
    ($has_client:expr, $work:expr) => {
        loop {
            tokio::select! {
                outcome = $work => break outcome,
                () = until(|| !$has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&$has_client).await;
        }
    };
}

/// A DELETE or an UPDATE, and what its attempts so far have done.
struct Correcting<'a> {
    rewrite: &'a Rewrite,
    amendment: Amendment<'a>,
    search: Search,
    /// Whether the amendment has all the files for what the search has found.
    is_built: bool,
    projections: Vec<FromProjection<'a>>,
    expired: Option<retention::Grounds>,
}

impl Correcting<'_> {
    async fn run(&mut self, has_client: impl Fn() -> bool) -> Result<u64> {
        loop {
            let basis = self.amendment.basis().await?;
            if self.expired.as_ref().is_some_and(|grounds| !grounds.is_retention_of(&basis.table)) {
                return Ok(0);
            }
            if !while_in_reach!(has_client, self.prepare(&basis))? {
                continue;
            }
            // Building is how a coordinator finds out that a zone is down.
            if self.amendment.delivery().fleet().is_down_to_one_zone() && self.spare_other_rows()? {
                continue;
            }
            let rows = self.search.count();
            if let Some(grounds) = &mut self.expired
                && (rows == 0 || !grounds.catch_up(&basis, &self.amendment).await?)
            {
                return Ok(0);
            }
            // It is recorded though it matches nothing, if it may be of rows that an undo brings back.
            let may_get_rows_back = may_get_rows_back(&basis.history, &basis.table);
            let is_recorded = rows > 0 || self.amendment.publishes() || may_get_rows_back;
            let record = || {
                let apart = self.amendment.delivery().with_only_changed_rows();
                let counted_from = self.expired.as_ref().map(|grounds| grounds.counted_from);
                replay::record(self.rewrite, apart, counted_from, may_get_rows_back)
            };
            (self.amendment.rows, self.amendment.record) = (rows, is_recorded.then(record));
            self.amendment.deletions =
                if is_recorded { self.delete_from_projections(&basis).await } else { Vec::new() };
            let Self { search, projections, expired, .. } = self;
            let is_current = |now: &Snapshot, table: &Table| {
                search.is_current(table)
                    && (!is_recorded || projections.iter().all(|projection| projection.is_current(now)))
                    && expired.as_ref().is_none_or(|grounds| grounds.hold_for(now, table))
            };
            if let Some(done) = self.amendment.try_commit(&basis, is_current).await? {
                return Ok(done.rows);
            }
        }
    }

    /// For while new files lie in one zone only. The rows that stay must not be lost with it, so they are not built again, and a
    /// retention, which nobody waits for, does not even mask their segments. Returns whether the search must look again.
    fn spare_other_rows(&mut self) -> Result<bool> {
        if self.expired.is_some() && !self.search.found().values().all(Found::is_all) {
            let message = "a retention deletes only whole segments while only one zone answers";
            return Err(Error::transient(Code::TooFewCopies, message));
        }
        Ok(self.search.list_most())
    }

    /// Brings the search up to the basis, and the amendment up to the search. It may be dropped and called again.
    /// Returns false if it has had to wait for another writer, and so needs a newer basis.
    async fn prepare(&mut self, basis: &Basis) -> Result<bool> {
        let Self { rewrite, amendment, search, is_built, .. } = self;
        if search.catch_up(basis, amendment).await? {
            amendment.delivery().forget_built_from(|segment| search.has_changed(segment));
            *is_built = false;
        }
        if *is_built || basis.is_repeat {
            return Ok(true);
        }
        let found = || search.found().iter();
        amendment.dropped = found().filter(|(_, it)| it.detail == Detail::Count).map(|(id, _)| *id).collect();
        amendment.delete(search.rows());
        if amendment.give_way().await {
            return Ok(false);
        }
        let values: Vec<_> =
            found().map(|(_, it)| it.values.clone()).filter(|it| it.num_rows() > 0).collect();
        // Scattered rows come a few from each segment, and a batch costs a load far more than a row does.
        let values = values.first().map(|first| concat_batches(&as_stored(first.schema_ref()), &values));
        let values = values.transpose()?;
        amendment.insert(stream::iter(values).map(Ok).boxed(), basis).await?;
        rewrite_segments(search, rewrite, &basis.table, &basis.snapshot, amendment.delivery()).await?;
        *is_built = true;
        Ok(true)
    }

    /// A projection that fails is left out, and built again afterwards.
    async fn delete_from_projections(&mut self, basis: &Basis) -> Vec<Deletion> {
        let mut deletions = Vec::new();
        for mut projection in std::mem::take(&mut self.projections) {
            match projection.delete(&basis.snapshot).await {
                Ok(deletion) => {
                    deletions.push(deletion);
                    self.projections.push(projection);
                }
                Err(error) => tracing::warn!(projection.name, %error, "a projection will be built again"),
            }
        }
        deletions
    }
}

/// A DELETE of the same rows from a projection. Its segments have no masks, so they are built again.
struct FromProjection<'a> {
    name: String,
    plan: CorrectionPlan,
    search: Search,
    delivery: Delivery<'a, Replication>,
}

impl<'a> FromProjection<'a> {
    fn new(writes: &'a Writes, name: &str, plan: CorrectionPlan) -> Result<Self> {
        let (search, delivery) =
            (Search::by_condition(&plan)?.only_counting(), writes.delivery(plan.table.definition()));
        Ok(Self { name: name.into(), plan, search, delivery })
    }

    async fn delete(&mut self, snapshot: &Snapshot) -> Result<Deletion> {
        let Self { name, plan, search, delivery } = self;
        let rewrite = &plan.rewrite;
        let stored = same_table(&plan.table, snapshot)?;
        search.look(stored, snapshot, delivery).await?;
        delivery.forget_built_from(|segment| search.has_changed(segment));
        rewrite_segments(search, rewrite, stored, snapshot, delivery).await?;
        let (removed, added) = (search.found().keys().copied().collect(), delivery.confirm(snapshot).await?);
        Ok(Deletion { name: name.clone(), id: stored.id, begun: snapshot.version, removed, added })
    }

    /// One that has been emptied since is in nobody's way.
    fn is_current(&self, now: &Snapshot) -> bool {
        same_table(&self.plan.table, now).ok().is_none_or(|stored| self.search.is_current(stored))
    }
}

/// A load checks no such rows again. The statement has checked the values that it sets, and the others are kept as they were.
fn as_stored(schema: &Schema) -> SchemaRef {
    schema.clone().with_metadata([(AS_MARKED.into(), "true".into())].into()).into()
}

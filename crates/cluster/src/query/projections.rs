//! Queries whose projections come and go while they run.
//!
//! On large tables a query may cost a hundred times more without its projection. If all the analysts' queries went to the
//! tables whenever one was a load behind, they would overload the cluster, and stay in its queues long after it had caught
//! up. So a query waits a little for one that is about to. And as long as it has shown no answer, it turns to the projection
//! as soon as that has just the rows of the query's snapshot. Loads wait likewise, so that such a moment does come.

use std::sync::Arc;

use ballpark_catalog::{Projection, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use futures::FutureExt;
use futures::future::pending;
use tokio::time::timeout;

use super::Technique;
use super::analysis::Analysis;
use super::run::{Ending, Run, until};
use super::statement::Reading;
use crate::Coordinator;

impl Run {
    pub async fn converge(&mut self, reading: &Reading, analysis: &mut Analysis) -> Result<Ending> {
        if let Some(reading) = self.replanned.clone() {
            return self.converge_unless_lost(&reading, analysis).await;
        }
        let awaited = self.awaited(reading).await;
        if awaited.is_empty() {
            return self.converge_unless_lost(reading, analysis).await;
        }
        let (coordinator, before) = (self.coordinator.clone(), self.snapshot.clone());
        let patience = awaited.iter().map(|it| coordinator.projections.patience_for(it, &before)).min();
        let caught_up = caught_up(&coordinator, &before, &awaited).shared();
        _ = timeout(patience.unwrap_or_default(), caught_up.clone()).await;
        let has_answered = self.publisher.has_answered();
        let in_time = async {
            match caught_up.await {
                Some(later) if !has_answered() => later,
                _ => pending().await,
            }
        };
        let later = tokio::select! {
            biased;
            later = in_time => later,
            ending = self.converge_unless_lost(reading, analysis) => return ending,
        };
        let reading = self.begin_again(before.with_projections_of(&later)).await?;
        self.publisher.note_projections_of(later.version);
        self.converge_unless_lost(&reading, analysis).await
    }

    /// The projections that it would read, were they not behind.
    async fn awaited(&self, reading: &Reading) -> Vec<Arc<Projection>> {
        let may_move = !matches!(reading, Reading::Exact(_))
            && self.request.uses(Technique::Projections)
            && self.request.resume.is_none();
        let Some(hoped) = self.snapshot.as_if_caught_up().filter(|_| may_move) else { return Vec::new() };
        let read = self.plan_on(hoped.into()).await.map(|it| it.projections()).unwrap_or_default();
        read.iter()
            .map(|it| self.snapshot.projections[&it.name].clone())
            .filter(|it| !it.is_current())
            .collect()
    }

    /// A query that is waiting for a projection which has been given up starts again, from the tables themselves.
    async fn converge_unless_lost(&mut self, reading: &Reading, analysis: &mut Analysis) -> Result<Ending> {
        let (coordinator, is_waiting) = (self.coordinator.clone(), self.publisher.is_waiting());
        let (read, is_gone) =
            (reading.projections(), |it: &Arc<_>| same(it, &coordinator.catalog.known()).is_none());
        coordinator.projections.demand.note_reads(&read);
        tokio::select! {
            ending = self.follow(reading, true, analysis) => return ending,
            () = until(|| is_waiting() && read.iter().any(is_gone)), if !read.is_empty() => {}
        }
        let reading = self.begin_again(self.snapshot.without_projections()).await?;
        self.follow(&reading, false, analysis).await
    }

    /// Nothing changes until the plan is made, since the query may be dropped meanwhile and taken up again.
    async fn begin_again(&mut self, snapshot: Snapshot) -> Result<Reading> {
        let snapshot = Arc::new(snapshot);
        let reading = self.plan_on(snapshot.clone()).await?;
        self.publisher.forget_route();
        (self.snapshot, self.replanned) = (snapshot, Some(reading.clone()));
        Ok(reading)
    }

    async fn plan_on(&self, snapshot: Arc<Snapshot>) -> Result<Reading> {
        let (sql, avoided) = (self.request.sql.clone(), self.request.avoided());
        let now = self.caller.now(self.publisher.bookmark().asked);
        let planning = move || ballpark_plan::plan_avoiding(&avoided, &sql, &snapshot, now);
        let statement = match self.coordinator.queries.planner.plan(self.urgent, planning).await? {
            Statement::ExplainAnalyze(inner) => *inner,
            other => other,
        };
        Reading::of(statement).ok_or_else(|| Error::bug("a query was planned as something else"))
    }
}

/// Unless it has been dropped or emptied since.
fn same<'a>(old: &Projection, now: &'a Snapshot) -> Option<&'a Projection> {
    now.projections.get(&old.name).map(Arc::as_ref).filter(|it| it.stored.id == old.stored.id)
}

/// The first later snapshot in which they have all caught up with this one. `None` once there can be none.
async fn caught_up(
    coordinator: &Coordinator,
    with: &Snapshot,
    awaited: &[Arc<Projection>],
) -> Option<Arc<Snapshot>> {
    for version in with.version + 1.. {
        until(|| coordinator.catalog.known().version >= version).await;
        let later = coordinator.catalog.at(version).await.ok()?;
        let now =
            awaited.iter().map(|old| same(old, &later).filter(|it| with.has_the_sources_of(it, &later)));
        if now.collect::<Option<Vec<_>>>()?.into_iter().all(Projection::is_current) {
            return Some(later);
        }
    }
    None
}

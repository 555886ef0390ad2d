//! Queries whose projections are given up while they run.

use std::sync::Arc;

use ballpark_catalog::{Projection, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_node::until;
use ballpark_plan::Statement;

use super::analysis::Analysis;
use super::run::{Ending, Run};
use super::statement::Reading;

impl Run {
    /// A query that is waiting for a projection which has been given up starts again, from the tables themselves.
    pub async fn converge(&mut self, reading: &Reading, analysis: &mut Analysis) -> Result<Ending> {
        let reading = &self.replanned.as_ref().unwrap_or(reading).clone();
        let (engine, is_waiting) = (self.engine.clone(), self.publisher.is_waiting());
        let (read, is_gone) =
            (reading.projections(), |it: &Arc<_>| same(it, &engine.catalog.known()).is_none());
        engine.projections.demand.note_reads(&read);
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

    pub(super) async fn plan_on(&self, snapshot: Arc<Snapshot>) -> Result<Reading> {
        let (sql, avoided) = (self.request.sql.clone(), self.engine.queries.avoided_by(&self.request));
        let now = self.caller.now(self.publisher.bookmark().asked);
        let planning = move || ballpark_plan::plan_avoiding(&avoided, &sql, &snapshot, now);
        let statement = match self.engine.planner.plan(self.urgent, planning).await? {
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

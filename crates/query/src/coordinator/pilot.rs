//! Running a plan's [pilot](ballpark_plan::Pilot), and having the query planned again by what it finds.

use std::collections::BTreeSet;
use std::sync::Arc;

use ballpark_error::{Code, Error, Kind, Result};
use ballpark_exact::checked_rows;
use ballpark_plan::{Observation, OnlinePlan};

use super::analysis::Analysis;
use super::online::Online;
use super::run::{Ending, Run};
use crate::task::Job;

/// Each can carry a filter one table further.
const MOST_PILOTS: usize = 3;
/// Seconds for each row that is read.
const COST_PER_ROW: f64 = 20e-9;

impl Run {
    /// Runs a plan's pilots, and then the rounds of the plan that they lead to.
    pub async fn estimate(&mut self, plan: &Arc<OnlinePlan>, analysis: &mut Analysis) -> Result<Ending> {
        let mut plan = self.piloted(plan, analysis).await?;
        if let Some(listing) = &plan.key_listing {
            let keys = checked_rows(&self.exactly(listing, false).await?)?;
            Arc::make_mut(&mut plan).finish.set_listed_keys(keys);
        }
        let named = self.asked().interest.and_then(|interest| interest.key(&plan.finish));
        if let Some(key) = self.publisher.bookmark().grain.map_or(named, |grain| grain.preferred_key) {
            Arc::make_mut(&mut plan).worker_plan.preferred_key = Some(key);
        }
        let ending = Online::new(self, &plan, analysis)?.converge().await;
        let edges = plan.worker_plan.widenings.iter().flat_map(|widening| &widening.edges);
        ending.inspect_err(|error| {
            self.engine.queries.repeated_keys.learn(error, edges, &plan.worker_plan.inputs)
        })
    }

    /// The plan to run in place of this one.
    pub async fn piloted(
        &mut self,
        plan: &Arc<OnlinePlan>,
        analysis: &mut Analysis,
    ) -> Result<Arc<OnlinePlan>> {
        let mut plan = plan.clone();
        for _ in 0..MOST_PILOTS {
            if plan.pilot.scans.is_empty() {
                break;
            }
            let observations = match self.observe(&plan, analysis).await {
                // A join may keep the query itself from the rows that a filter fails on.
                Err(error) if error.kind == Kind::User && error.code != Code::Overloaded => break,
                observations => observations?,
            };
            let before = plan.clone();
            let planning = move || Ok(before.informed_by(&observations));
            let Some(better) = self.engine.planner.plan(self.urgent, planning).await? else {
                break;
            };
            plan = Arc::new(better);
        }
        Ok(plan)
    }

    async fn observe(&mut self, plan: &OnlinePlan, analysis: &mut Analysis) -> Result<Vec<Observation>> {
        let scans = &plan.pilot.scans;
        let wanted: BTreeSet<u32> = scans.iter().flat_map(|scan| &scan.partitions).copied().collect();
        let share = scans.iter().map(|scan| scan.share).fold(1.0, f64::min);
        let mut plan = Arc::new(plan.clone());
        Arc::make_mut(&mut plan).segments = plan.pilot.segments.clone();
        let mut query = Online::new(self, &plan, analysis)?;
        let (stage, accumulator) =
            (query.describe(Job::Pilot(scans.clone()), COST_PER_ROW * share), query.accumulator.clone());
        query.fan_out(stage, &accumulator, |layout| layout.narrowed(wanted.iter().copied())).await?;
        query.run.publisher.count(0, accumulator.effort().bytes_moved);
        query.run.publisher.profile().add("measuring filters", accumulator.take_costs());
        query.analysis.piloted(accumulator.effort());

        let mut observations = vec![Observation::default(); scans.len()];
        for piece in accumulator.take_pieces() {
            let found: Vec<Observation> = postcard::from_bytes(&piece).map_err(Error::bug)?;
            observations.iter_mut().zip(found).for_each(|(ours, theirs)| ours.merge(theirs));
        }
        Ok(observations)
    }
}

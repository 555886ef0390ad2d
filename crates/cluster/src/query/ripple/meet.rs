//! Seeing a round's meetings through, whichever senders and owners are lost meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_execute::disagreement;
use ballpark_execute::shuffle::Verdicts;
use itertools::Itertools;

use super::Ripple;
use super::ranges::owning_workers;
use crate::query::online::Online;
use crate::query::waiting::Deadlock;
use crate::task::shuffle::{Duty, Meeting, Meetings, Met, Owners};
use crate::task::{Harvest, Layout};

/// Seconds that an owner takes for each row of its border.
const COST_PER_ROW: f64 = 80e-9;
const COST_PER_SENDER: Duration = Duration::from_millis(1);
/// Meetings that still fail after so long are arranged again, if there is news of segments.
const PATIENCE: Duration = Duration::from_secs(1);
/// If owners miss parcels so many times in a row, though those are made again each time, they cannot reach their senders.
const MOST_MISSES: u32 = 3;

impl Ripple {
    /// Has these ranges met, each as `like` says, and returns all their verdicts.
    pub(super) async fn meet(
        &mut self,
        query: &mut Online<'_>,
        mut due: BTreeSet<u32>,
        like: &Meeting,
    ) -> Result<Verdicts> {
        let coordinator = query.run.coordinator.clone();
        let rows: u64 = self.receipts.iter().map(|receipt| receipt.rows).sum();
        let ranges = self.routing.ranges();
        let senders = self.receipts.iter().map(|receipt| &receipt.sender).unique().count();
        let cost = Duration::from_secs_f64(COST_PER_ROW * rows as f64 / f64::from(ranges))
            + COST_PER_SENDER * senders as u32;
        let mut verdicts = Verdicts::default();
        let (mut deadlock, mut misses) = (Deadlock::default(), 0);
        for attempt in 0.. {
            let (searches, began) = (coordinator.whereabouts.searches(), Instant::now());
            let (known, receipts) = (coordinator.catalog.known(), Arc::new(self.receipts.clone()));
            let job =
                |range| self.job(Duty::Meet(Meeting { range, receipts: receipts.clone(), ..like.clone() }));
            let stages = due.iter().map(|&range| query.describe(job(range), 0.0)).collect();
            let layout = Layout::new(query.plan, &job(0), &known, &coordinator.whereabouts);
            let dispatcher = &coordinator.queries.dispatcher;
            let mut meetings = Meetings::new(dispatcher, &query.supplies, stages, layout, &self.owners, cost);
            while let Some(met) = meetings.next(&query.harvest, &mut self.owners).await? {
                match met {
                    Met::Harvested(range) => {
                        due.remove(&range);
                        (deadlock, misses) = Default::default();
                    }
                    // It may be the owner that is cut off.
                    Met::Missing(range) if attempt > 0 => self.owners.pass_on(range),
                    Met::Missing(_) => {}
                    Met::Stranded => {
                        let is_in_reach =
                            query.report_unreachable(&self.sending(&[self.consignments.len() as u32 - 1]));
                        deadlock.note(is_in_reach, meetings.failed())?;
                        query.require_files().await?;
                        if coordinator.catalog.known().workers != known.workers {
                            self.owners = Owners::new(owning_workers(query), ranges as usize, 0);
                            break;
                        }
                        // Its lookups' segments may have been found elsewhere.
                        if coordinator.whereabouts.searches() != searches
                            && meetings.failed() > Some(began + PATIENCE)
                        {
                            break;
                        }
                    }
                }
            }
            let findings = query.harvest.take_findings();
            verdicts.merge(findings.verdicts);
            if due.is_empty() {
                break;
            }
            misses += u32::from(!findings.missing.is_empty());
            if misses > MOST_MISSES {
                deadlock.note(true, Some(Instant::now()))?;
            }
            self.send_again(query, findings.missing).await?;
        }
        Ok(verdicts)
    }

    /// Makes lost parcels again, on other copies where there are any. Their rows were counted the first time.
    async fn send_again(&mut self, query: &mut Online<'_>, missing: Vec<usize>) -> Result<()> {
        let lost = missing.into_iter().unique().filter(|&at| at < self.receipts.len());
        for (number, lost) in lost.into_group_map_by(|&at| self.receipts[at].consignment) {
            let avoided: Vec<_> = lost
                .iter()
                .map(|&at| (self.receipts[at].partition, self.receipts[at].sender.clone()))
                .collect();
            let apart = Harvest::new(&query.run.coordinator.queries.dispatcher, &query.plan.recipe)?;
            let stage = query.describe(self.sending(&[number]), self.cost_of(query, &[number]));
            query.fan_out(stage, &apart, |layout| layout.again(&avoided)).await?;
            for receipt in apart.take_findings().receipts {
                let same = lost.iter().find(|&&at| self.receipts[at].partition == receipt.partition);
                let Some(&at) = same else { continue };
                if self.receipts[at].dealt != receipt.dealt {
                    return Err(disagreement(format!(
                        "partition {} was dealt in two ways",
                        receipt.partition
                    )));
                }
                self.receipts[at] = receipt;
            }
        }
        Ok(())
    }
}

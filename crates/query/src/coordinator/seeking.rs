//! Which stages must take turns, because their side files may be missing.
//!
//! Such a stage has every worker seek keys at the others, and costs many times what it will once they are laid out. If all
//! that are waiting went out, none would end soon, and laying out would crawl behind them. So they wait here, where that
//! costs nothing, and go out two at a time. Stages that read other columns, or none, pass them.
//!
//! Side files are the workers' own, so a coordinator knows of them only by its stages. A column is taken to be missing
//! until a stage has read it with next to no seeking. That vouches for as many rows as the stage chose from, and no
//! more: last month may be laid out when the year is not.

use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Snapshot;
use ballpark_layout::stored::remote_columns;
use ballpark_node::until;
use ballpark_scheduler::pool::Priority;
use ballpark_transport::Budget;
use moka::sync::Cache;
use prometheus_client::metrics::counter::Counter;

use super::throttle::{Permit, Throttle};
use crate::task::{Effort, Job, Stage};

/// So many of each coordinator's urgent stages may seek at once, and so many of the rest.
const AT_ONCE: (usize, usize) = (2, 1);
/// With fewer workers, seeking costs by its keys and hardly by its calls.
const FEWEST_WORKERS: usize = 16;
/// A stage lacked side files if more than one in so many of its tasks did. A few new or lost workers hold up no query.
const FEW_TASKS: u64 = 8;
/// Tables grow, so a stage may choose from one part in so many more rows than have been vouched for.
const GROWTH: u64 = 10;
const FORGET_AFTER: Duration = Duration::from_secs(3600);

pub(super) struct Seeking {
    turns: Throttle,
    /// For each column, the rows that have been vouched for.
    laid_out: Cache<u128, u64>,
    /// Those that lacked side files, and so sought at other workers.
    pub stages: Counter,
}

/// The columns that a stage must seek at other workers unless they are laid out, each with the rows that it chooses from.
pub(super) struct Reads(Vec<(u128, u64)>);

impl Reads {
    /// `rows` has those of each input's segments.
    pub fn of(Stage { worker_plan, job, .. }: &Stage, snapshot: &Snapshot, rows: &[u64]) -> Self {
        if snapshot.workers.len() < FEWEST_WORKERS || matches!(job, Job::Pilot(_)) {
            return Self(Vec::new());
        }
        let inputs = job.inputs(worker_plan);
        let read = worker_plan.widenings.iter().filter(|it| inputs.contains(&it.input));
        let columns = read.flat_map(|widening| {
            remote_columns(widening, worker_plan, snapshot).into_iter().map(|it| (it, rows[widening.input]))
        });
        Self(columns.collect())
    }
}

impl Seeking {
    pub fn new(budget: &Arc<Budget>) -> Self {
        let laid_out = Cache::builder().time_to_idle(FORGET_AFTER).build();
        Self { turns: Throttle::new(budget), laid_out, stages: Counter::default() }
    }

    /// As [`Throttle::admit`]. A stage waits in the `usual` line or for its turn to seek, by what is known meanwhile.
    pub async fn admit(
        &self,
        usual: &Throttle,
        reads: &Reads,
        (priority, seniority): (Priority, Priority),
        partitions: usize,
    ) -> Permit {
        let is_laid_out = || reads.0.iter().all(|&(column, rows)| self.is_vouched_for(column, rows));
        let at_once = if priority == Priority::Background { AT_ONCE.1 } else { AT_ONCE.0 };
        loop {
            if is_laid_out() {
                let place = usual.admit(priority, seniority, partitions).await;
                if is_laid_out() {
                    return place;
                }
            }
            tokio::select! {
                place = self.turns.admit_one_of(at_once, priority, seniority) => return place,
                () = until(is_laid_out) => {}
            }
        }
    }

    /// From a stage that is whole.
    pub fn learn(&self, reads: &Reads, Effort { tasks, seeking_tasks, .. }: Effort) {
        let lacked = seeking_tasks * FEW_TASKS > tasks;
        self.stages.inc_by((lacked && !reads.0.is_empty()).into());
        // It cannot tell which of its columns it lacked. If one was in doubt, the others keep their good name.
        let is_surprised = lacked && reads.0.iter().all(|&(column, rows)| self.is_vouched_for(column, rows));
        for &(column, rows) in reads.0.iter().filter(|_| tasks > 0) {
            if is_surprised {
                self.laid_out.invalidate(&column);
            } else if !lacked && self.laid_out.get(&column).is_none_or(|known| known < rows) {
                self.laid_out.insert(column, rows);
            }
        }
    }

    fn is_vouched_for(&self, column: u128, rows: u64) -> bool {
        self.laid_out.get(&column).is_some_and(|known| rows <= known + known / GROWTH)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const URGENT: (Priority, Priority) = (Priority::FIRST, Priority::FIRST);
    const COST: u128 = 1;
    const KIND: u128 = 2;

    fn effort(seeking_tasks: u64) -> Effort {
        Effort { tasks: 128, seeking_tasks, ..Effort::default() }
    }

    /// How many of eight such stages go out at once.
    fn admitted(seeking: &Seeking, reads: &Reads) -> usize {
        let usual = Throttle::new(&Arc::default());
        let admit = |_| seeking.admit(&usual, reads, URGENT, 128).now_or_never();
        (0..8).map_while(admit).collect::<Vec<_>>().len()
    }

    #[tokio::test]
    async fn stages_take_turns_until_one_has_found_their_files() {
        let (seeking, usual, reads) =
            (Seeking::new(&Arc::default()), Throttle::new(&Arc::default()), Reads(vec![(COST, 1000)]));
        let admit = || seeking.admit(&usual, &reads, URGENT, 128);
        let _out = join_all([admit(), admit()]).await;
        let mut waiting = join_all((0..5).map(|_| admit()));
        seeking.learn(&reads, effort(100));
        assert!((&mut waiting).now_or_never().is_none());
        assert_eq!(admitted(&seeking, &Reads(Vec::new())), 8, "a stage with no such column passes them");

        seeking.learn(&reads, effort(3));
        assert_eq!(waiting.await.len(), 5);
    }

    #[tokio::test]
    async fn a_stage_vouches_only_for_what_it_has_read() {
        let seeking = Seeking::new(&Arc::default());
        let [month, year, wider] =
            [vec![(COST, 100)], vec![(COST, 1200)], vec![(COST, 100), (KIND, 100)]].map(Reads);
        let all = || [&month, &year, &wider].map(|reads| admitted(&seeking, reads));
        seeking.learn(&month, effort(0));
        seeking.learn(&year, effort(128));
        seeking.learn(&wider, effort(128));
        assert_eq!(all(), [8, 2, 2]);
        seeking.learn(&year, effort(0));
        assert_eq!(all(), [8, 8, 2]);

        // The workers have started again without their files.
        seeking.learn(&month, effort(128));
        assert_eq!(all(), [2, 2, 2]);
    }
}

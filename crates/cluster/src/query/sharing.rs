//! Has queries read the same rows at the same time, while workers' data does not fit in their memory.
//!
//! A [`Rotation`] gives them a common order of zones. This is what keeps the runs to exact in step on it: each joins the
//! scan at the stop where most others are, and before it goes on, it waits a little for those that are one stop behind.
//! Their tasks then reach a worker together, and one read of its disk serves them all. So the longer the backlog, the less
//! each run costs. One that is too slow is left behind, and others may join it there.
//!
//! Each coordinator keeps its own scans. Nothing here affects an answer's validity, and a query with a seed takes no part.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use ballpark_estimate::Rotation;
use itertools::Itertools;
use tokio::sync::watch;
use tokio::time::Instant;
use uuid::Uuid;

use crate::task::Effort;

const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// For each run, its table and its stop.
type Stops = HashMap<Uuid, (String, u32)>;

pub(super) struct SharedScans {
    /// The operator's word, which overrides the workers'.
    setting: Option<bool>,
    is_disk_bound: AtomicBool,
    stops: Arc<watch::Sender<Stops>>,
}

/// One run's part in a scan, which ends when it is dropped.
pub(super) struct Rider {
    stops: Arc<watch::Sender<Stops>>,
    run: Uuid,
    table: String,
    left: Option<Instant>,
}

impl SharedScans {
    pub fn new(setting: Option<bool>) -> Self {
        Self { setting, is_disk_bound: AtomicBool::new(false), stops: Arc::default() }
    }

    /// Goes by most of a stage's tasks.
    pub fn note(&self, Effort { tasks, disk_bound_tasks, .. }: Effort) {
        if tasks >= 4 {
            self.is_disk_bound.store(2 * disk_bound_tasks > tasks, Relaxed);
        }
    }

    pub fn is_disk_bound(&self) -> bool {
        self.is_disk_bound.load(Relaxed)
    }

    /// For a query that begins now.
    pub fn rotation(&self, partitions: u32) -> Option<Rotation> {
        let second = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        (self.setting.unwrap_or(self.is_disk_bound()) && partitions >= Rotation::LEAST_PARTITIONS)
            .then(|| Rotation { second, first_stop: rand::random_range(0..Rotation::ZONES) })
    }

    pub fn rider(&self, run: Uuid, table: &str) -> Rider {
        Rider { stops: self.stops.clone(), run, table: table.into(), left: None }
    }
}

impl Rider {
    pub fn busiest_stop(&self) -> Option<u32> {
        let stops = self.stops.borrow();
        let runs = stops.values().filter(|(table, _)| *table == self.table).map(|&(_, stop)| stop).counts();
        runs.into_iter().max_by_key(|&(stop, runs)| (runs, stop)).map(|(stop, _)| stop)
    }

    /// Returns when it should read this stop. If it `may_wait`, that is no longer than its last one took.
    pub async fn come_to(&mut self, stop: u32, may_wait: bool) {
        self.stops.send_modify(|stops| drop(stops.insert(self.run, (self.table.clone(), stop))));
        let behind = (self.table.clone(), (stop + Rotation::ZONES - 1) % Rotation::ZONES);
        let patience =
            self.left.filter(|_| may_wait).map_or(Duration::ZERO, |left| left.elapsed().min(LONGEST_WAIT));
        let mut stops = self.stops.subscribe();
        if !patience.is_zero() {
            _ = tokio::time::timeout(patience, stops.wait_for(|stops| !stops.values().contains(&behind)))
                .await;
        }
        self.left = Some(Instant::now());
    }
}

impl Drop for Rider {
    fn drop(&mut self) {
        self.stops.send_if_modified(|stops| stops.remove(&self.run).is_some());
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_run_waits_a_while_for_those_of_its_table_that_are_one_stop_behind() {
        let scans = SharedScans::new(None);
        let [mut first, mut second, mut other] = ["a", "a", "b"].map(|it| scans.rider(Uuid::new_v4(), it));
        first.come_to(15, true).now_or_never().unwrap();
        assert_eq!((second.busiest_stop(), other.busiest_stop()), (Some(15), None));
        second.come_to(15, true).now_or_never().unwrap();
        other.come_to(0, true).now_or_never().unwrap();

        first.left = Some(Instant::now() - LONGEST_WAIT);
        {
            let mut waiting = pin!(first.come_to(0, true));
            assert_eq!(waiting.as_mut().now_or_never(), None);
            second.come_to(0, true).now_or_never().unwrap();
            waiting.now_or_never().unwrap();
        }
        // The second never comes.
        first.come_to(1, true).await;
        drop(second);
        assert_eq!(first.busiest_stop(), Some(1));
    }
}

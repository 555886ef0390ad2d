//! What a worker's side files may take: a share of the segments that its tables have now.
//!
//! The worker also keeps their earlier versions, for a day, and cannot tell those from the rest. So it asks a coordinator. An answer
//! that is late or wrong costs only time, or some room for a while.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::Snapshot;
use ballpark_error::Result;
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::Layouts;

/// Counting takes a walk through the whole catalog, and all the workers may ask.
const RECOUNT_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Budget {
    /// As a multiple of the segments. It is unknown until a task has said.
    pub share: Option<f64>,
    /// The newest version of the catalog that a task has named.
    pub version: u64,
    pub holding: Option<Arc<Holding>>,
    /// The bytes of all the worker's segments and of its side files, when they were last counted.
    pub counted: Option<(u64, u64)>,
}

/// What one worker holds, by the catalog.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Holding {
    pub version: u64,
    pub current: HashSet<SegmentId>,
    current_bytes: u64,
    /// Of the files that only earlier versions have.
    earlier_bytes: u64,
}

/// Say what the worker of this name holds.
#[derive(Serialize, Deserialize)]
pub(super) struct DescribeHolding(pub String);

impl Request for DescribeHolding {
    const METHOD: &'static str = "describe_holding";
    const IS_FOR_COORDINATORS: bool = true;
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Holding;
}

/// What a coordinator has last counted: when, at which version, and what it found.
#[derive(Default)]
pub struct KnownHoldings(Mutex<Option<(Instant, u64, ByWorker)>>);

type ByWorker = HashMap<String, Holding>;

impl Budget {
    /// The bytes that side files may take, and those that they do, unless they have yet to be counted.
    pub fn room(&self) -> Option<(u64, u64)> {
        let (kept, taken) = self.counted?;
        // A load that has yet to commit counts as current. Earlier versions may have been swept since the answer.
        let current =
            |it: &Arc<Holding>| kept.saturating_sub(it.earlier_bytes).max(it.current_bytes.min(kept));
        let current = self.holding.as_ref().map_or(kept, current);
        Some((self.share.map_or(u64::MAX, |share| (share * current as f64) as u64), taken))
    }

    /// Takes so many bytes, if they fit within this part of the budget by the last count.
    pub fn take(&mut self, bytes: u64, part: f64) -> bool {
        let fits = self.room().is_some_and(|(most, taken)| (taken + bytes) as f64 <= part * most as f64);
        self.counted.iter_mut().filter(|_| fits).for_each(|(_, taken)| *taken += bytes);
        fits
    }
}

pub(super) fn coordinator_routes(router: Router, layouts: &Arc<Layouts>) -> Router {
    router.call(with(layouts, describe))
}

async fn describe(layouts: Arc<Layouts>, DescribeHolding(worker): DescribeHolding) -> Result<Holding> {
    let (mut known, newest) = (layouts.known_holdings.0.lock().await, layouts.catalog.known());
    known.take_if(|(counted, version, _)| *version != newest.version && counted.elapsed() > RECOUNT_AFTER);
    let (_, version, holdings) = match &mut *known {
        Some(known) => known,
        None => known.insert((Instant::now(), newest.version, blocking(move || Ok(count(&newest))).await?)),
    };
    Ok(Holding { version: *version, ..holdings.get(&worker).cloned().unwrap_or_default() })
}

fn count(snapshot: &Snapshot) -> ByWorker {
    let mut holdings: HashMap<_, _> =
        snapshot.workers.keys().map(|it| (it.clone(), Holding::default())).collect();
    let earlier = snapshot.past.files().into_values().map(|file| (file.stored, false));
    for (stored, is_current) in snapshot.segments().map(|it| (it, true)).chain(earlier) {
        for holder in stored.holders.iter() {
            match holdings.get_mut(holder) {
                Some(holding) if is_current => {
                    holding.current.insert(stored.info.id);
                    holding.current_bytes += stored.info.bytes;
                }
                Some(holding) => holding.earlier_bytes += stored.info.bytes,
                None => {}
            }
        }
    }
    holdings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_versions_earn_no_room_and_a_load_under_way_does() {
        let holding = Holding { current_bytes: 1000, earlier_bytes: 3000, ..Holding::default() };
        let mut budget = Budget { share: Some(0.5), holding: Some(holding.into()), ..Budget::default() };
        let mut most_of = |kept| {
            budget.counted = Some((kept, 0));
            budget.room().unwrap().0
        };
        let (as_told, while_loading, once_swept) = (4000, 6000, 1000);
        assert_eq!([as_told, while_loading, once_swept].map(&mut most_of), [500, 1500, 500]);
        assert_eq!([400, 101, 100].map(|bytes| budget.take(bytes, 1.0)), [true, false, true]);
    }
}

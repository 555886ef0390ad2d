//! Which attempt ends when a node runs short of memory.
//!
//! Nothing says whose the memory is. So the oldest query's attempt is spared, the others make way and are tried again
//! later, and a query fails only for a shortage that it causes by itself. The oldest always gains ground, and so every
//! query that fits alone comes to its end.
//!
//! Those that opened last make way first. The rest were running well enough before, and go on if that is enough.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use ballpark_memory::{Overseer, PassingWork};
use itertools::Itertools;
use parking_lot::Mutex;

use super::sandbox::{Condition, WEIGH_EVERY};

/// The code of the error for an attempt that made way for others.
pub const CROWDED_OUT: &str = "crowded_out";
/// The same, if it was most likely the cause of the shortage.
pub const LIKELY_GREEDY: &str = "likely_greedy";

/// By then, work that was ended has given its memory back.
pub(super) const FREEING: Duration = Duration::from_secs(1);
/// An attempt that has been open for so long, and still holds little, is not likely to be the one that grows.
const SETTLED: Duration = Duration::from_secs(2);

/// How long those that have made way have to ease a shortage before more do, and the same on a node that is nearly full.
const BETWEEN_WAVES: (Duration, Duration) = (Duration::from_millis(400), Duration::from_millis(100));

/// Memory is the process's, and so is this.
static ALL: Mutex<Vec<Weak<Condition>>> = Mutex::new(Vec::new());

pub(super) fn join(condition: &Arc<Condition>) {
    let mut all = ALL.lock();
    all.retain(|other| other.strong_count() > 0);
    all.push(Arc::downgrade(condition));
}

impl Condition {
    /// The others that are open, and those that outgrew the node a moment ago.
    fn neighbours(&self) -> Vec<Arc<Self>> {
        let holds_memory =
            |it: &Arc<Self>| it.is_open() || it.outgrown.get().is_some_and(|(_, at)| at.elapsed() < FREEING);
        let all: Vec<_> = ALL.lock().iter().filter_map(Weak::upgrade).collect();
        all.into_iter().filter(|it| !std::ptr::eq(&**it, self) && holds_memory(it)).collect()
    }

    fn is_open(&self) -> bool {
        !self.closed.load(Relaxed)
    }

    fn make_way(&self) {
        let is_settled =
            |it: &Arc<Self>| it.asker.query == self.asker.query || it.opened + SETTLED < self.opened;
        let is_likely = self.found_node_empty && self.neighbours().iter().all(is_settled);
        self.end_with(crowded(if is_likely { LIKELY_GREEDY } else { CROWDED_OUT }));
    }
}

fn crowded(code: &str) -> Error {
    Error::transient(code, "other queries hold the memory that this one needs")
}

impl Overseer for Condition {
    fn carry_on(&self) -> Result<()> {
        if self.is_open() { Ok(()) } else { Err(Error::transient("lease_lapsed", "the attempt is over")) }
    }

    fn make_room(&self, look: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        let mut alone_since = Instant::now();
        while let Err(shortage) = look() {
            self.carry_on()?;
            let (neighbours, is_full) = (self.neighbours(), ballpark_memory::is_nearly_full());
            let last_ended = neighbours.iter().filter_map(|it| Some(it.outgrown.get()?.1)).max();
            let is_easing = |time| last_ended.is_some_and(|at| at.elapsed() < time);
            let open = neighbours.iter().map(Arc::as_ref).filter(|it| it.is_open()).chain([self]);
            let younger = open.sorted_by_key(|it| (it.asker.since, it.opened)).skip(1).collect_vec();
            if let Some(latest) = younger.iter().map(|it| it.opened).max() {
                let is_due =
                    |it: &&Self| is_full || !is_easing(BETWEEN_WAVES.0) && latest < it.opened + SETTLED;
                younger.into_iter().filter(is_due).for_each(Self::make_way);
                alone_since = Instant::now();
            } else if PassingWork::is_under_way() {
                self.end_with(crowded(CROWDED_OUT));
            } else {
                let has_company = ballpark_memory::had_large_work_within(FREEING)
                    || neighbours.iter().any(|it| it.asker.query != self.asker.query);
                let may_ease = (has_company || !neighbours.is_empty()) && alone_since.elapsed() < FREEING;
                if !may_ease || is_full && !is_easing(BETWEEN_WAVES.1) {
                    self.end_with(if has_company { crowded(LIKELY_GREEDY) } else { shortage });
                }
            }
            self.carry_on()?;
            thread::sleep(WEIGH_EVERY);
        }
        Ok(())
    }
}

//! Which attempt ends when a node runs short of memory, and whether that was its own doing.
//!
//! Nothing says whose the memory is. So the oldest query's attempt is spared, and the others make way and are tried again
//! later. The oldest always gains ground, and so every query that fits alone comes to its end. Those that opened last
//! make way first, one at a time, and none opens meanwhile. The rest were running well enough before.
//!
//! An attempt is blamed only afterwards, by what the node still holds once that attempt has left and no other has:
//!
//! | The node then holds | and has                     | Verdict           |
//! |---------------------|-----------------------------|-------------------|
//! | little              | nothing else at work        | `out_of_memory`   |
//! | little              | other work                  | `LikelyGreedy`    |
//! | much                | other attempts, or a load   | `CrowdedOut`      |
//! | much                | queries with estimates      | `NodeIsFull`      |
//! | much                | been idle for a while       | `LikelyGreedy`    |
//!
//! A node that has forgotten all that queries with estimates kept on it, and has had no large work since, counts as idle.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_memory::{Overseer, PassingWork, had_large_work_within};
use itertools::Itertools;
use parking_lot::Mutex;

use super::sandbox::{Condition, WEIGH_EVERY};
use super::turns::Asker;

/// The gravest is last.
pub const VERDICTS: [Code; 4] = [Code::CrowdedOut, Code::NodeIsFull, Code::LikelyGreedy, Code::OutOfMemory];

/// How long the last attempt waits for other work to ease a shortage.
const EASING: Duration = Duration::from_secs(1);
/// How long one that has closed has to leave before the next makes way, and the same on a node that is nearly full.
const TO_LEAVE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_millis(100));
/// One that takes longer to leave may be stuck, so its query's next attempt waits for it no more.
const LONGEST_LEAVING: Duration = Duration::from_secs(10);
/// An attempt that has been open or closed for so long is not about to come or go.
const SETTLED: Duration = Duration::from_secs(2);
/// A query with estimates may keep memory on a node for so long between two of its tasks.
const BETWEEN_TASKS: Duration = Duration::from_secs(10);
/// A node that has had no large work for so long is not about to build again what it forgets.
const LULL: Duration = Duration::from_millis(200);
/// A node holds little if it is under this share of its memory, or these bytes, which even an idle one may hold.
const LITTLE: (usize, usize) = (8, 64 << 20);

/// Memory is the process's, and so are these.
static ALL: Mutex<Vec<Weak<Condition>>> = Mutex::new(Vec::new());
/// When an attempt last found the node short.
static SHORT_AT: Mutex<Option<Instant>> = Mutex::new(None);
/// When the node was last left with nothing of any query with estimates.
static EMPTIED_AT: Mutex<Option<Instant>> = Mutex::new(None);
/// Many threads see one shortage, and each would choose another attempt to make way.
static CHOOSING: Mutex<()> = Mutex::new(());

pub(super) fn join(condition: &Arc<Condition>) {
    let mut all = ALL.lock();
    all.retain(|other| other.strong_count() > 0);
    all.push(Arc::downgrade(condition));
}

/// Those that may hold memory.
fn present() -> Vec<Arc<Condition>> {
    let all: Vec<_> = ALL.lock().iter().filter_map(Weak::upgrade).collect();
    all.into_iter().filter(|it| !it.has_left()).collect()
}

/// Whether attempts are being ended for want of memory just now.
pub(super) fn is_making_room() -> bool {
    SHORT_AT.lock().is_some_and(|at| at.elapsed() < TO_LEAVE.1)
}

/// Whether an earlier attempt of this query has closed, and is still freeing what it held.
pub(super) fn is_leaving(asker: Asker) -> bool {
    let mut own = present().into_iter().filter(|it| it.asker.query == asker.query);
    own.any(|it| it.closed.get().is_some_and(|at| at.elapsed() < LONGEST_LEAVING))
}

pub(super) fn holds_little() -> bool {
    ballpark_memory::give_back();
    ballpark_memory::held().unwrap_or(0) < (ballpark_memory::total() / LITTLE.0).max(LITTLE.1)
}

/// Whether what the node holds may be that of large work which is still going on.
fn may_hold_large_work() -> bool {
    had_large_work_within(EMPTIED_AT.lock().map_or(BETWEEN_TASKS, |at| at.elapsed().min(BETWEEN_TASKS)))
}

/// The verdict on work for another node's attempt, which was refused memory and has freed what it had.
pub fn verdict_on_read(error: Error) -> Error {
    match error.code {
        Code::OutOfMemory => crowded(if holds_little() { Code::LikelyGreedy } else { Code::NodeIsFull }),
        _ => error,
    }
}

fn crowded(code: Code) -> Error {
    Error::transient(code, "other queries hold the memory that this one needs")
}

/// What else a node had at work when an attempt was ended for a shortage.
pub(super) struct Company {
    at: Instant,
    attempts: Vec<Arc<Condition>>,
    has_load: bool,
    has_large_work: bool,
}

impl Company {
    /// Whether whatever has been freed since was freed by that one attempt.
    fn has_stayed(&self) -> bool {
        let has_stayed = |it: &Arc<Condition>| {
            !it.has_left() && it.closed.get().is_none_or(|&closed| closed + SETTLED < self.at)
        };
        !self.has_load && self.attempts.iter().all(has_stayed)
    }
}

impl Condition {
    /// The others that may hold memory.
    pub fn neighbours(&self) -> Vec<Arc<Self>> {
        present().into_iter().filter(|it| !std::ptr::eq(&**it, self)).collect()
    }

    fn make_way(&self) {
        let company = Company {
            at: Instant::now(),
            attempts: self.neighbours(),
            has_load: PassingWork::is_under_way(),
            has_large_work: had_large_work_within(EASING),
        };
        let is_in_doubt = company.has_stayed();
        *self.company.lock() = is_in_doubt.then_some(company);
        self.end_with(crowded(if is_in_doubt { Code::NoVerdictYet } else { Code::CrowdedOut }));
    }

    fn forget_indexes(&self) {
        let now = Instant::now();
        if self.holder.as_ref().is_some_and(|holder| holder.forget_indexes()) {
            *EMPTIED_AT.lock() = Some(now);
        }
    }

    /// As a query that was refused memory tries again. Only the first member to run short has forgotten anything, so the
    /// query would otherwise be refused once by each of the others too.
    pub fn clear_idle_node(&self) {
        if self.neighbours().is_empty() && !had_large_work_within(LULL) {
            self.forget_indexes();
            ballpark_memory::give_back();
        }
    }

    /// Once it has left.
    pub fn verdict(&self, company: &Company) -> Error {
        let (holds_little, is_alone) = (holds_little(), company.attempts.is_empty());
        if !company.has_stayed() {
            return crowded(Code::CrowdedOut);
        }
        let are_settled = company.attempts.iter().all(|it| it.opened + SETTLED < self.opened);
        let could_be_full = may_hold_large_work();
        if !holds_little && are_settled {
            // The next attempt is not to fail for what earlier queries left behind.
            self.forget_indexes();
        }
        match (holds_little, is_alone) {
            (true, true) if !company.has_large_work => ballpark_memory::shortage(),
            (true, true) => crowded(Code::LikelyGreedy),
            (true, false) if self.found_node_empty && are_settled => crowded(Code::LikelyGreedy),
            (_, false) => crowded(Code::CrowdedOut),
            (false, true) if could_be_full => crowded(Code::NodeIsFull),
            (false, true) => crowded(Code::LikelyGreedy),
        }
    }

    /// Ends whichever attempts are due to. Returns whether this was the only one that was open.
    fn ease_shortage(&self, alone_since: Instant) -> bool {
        *SHORT_AT.lock() = Some(Instant::now());
        let is_full = ballpark_memory::is_nearly_full();
        let (_choosing, neighbours) = (CHOOSING.lock(), self.neighbours());
        let all = || neighbours.iter().map(Arc::as_ref).chain([self]);
        let last_closed = all().filter_map(|it| it.closed.get()).max();
        let is_one_leaving = |time| last_closed.is_some_and(|at| at.elapsed() < time);
        let open = all().filter(|it| it.is_open()).sorted_by_key(|it| (it.asker.since, it.opened));
        let younger = open.skip(1).collect_vec();
        match younger.iter().max_by_key(|it| it.opened) {
            Some(_) if is_full => younger.iter().for_each(|it| it.make_way()),
            Some(latest) if !is_one_leaving(TO_LEAVE.0) => latest.make_way(),
            None if self.is_open() => {
                let has_company = !neighbours.is_empty() || had_large_work_within(EASING);
                let may_ease = has_company && alone_since.elapsed() < EASING;
                if !may_ease || is_full && !is_one_leaving(TO_LEAVE.1) {
                    self.make_way();
                }
            }
            _ => {}
        }
        younger.is_empty()
    }
}

impl Overseer for Condition {
    fn carry_on(&self) -> Result<()> {
        if self.is_open() { Ok(()) } else { Err(Error::transient(Code::LeaseLapsed, "the attempt is over")) }
    }

    fn make_room(&self, look: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        let mut alone_since = Instant::now();
        while look().is_err() {
            self.carry_on()?;
            if !self.ease_shortage(alone_since) {
                alone_since = Instant::now();
            }
            self.carry_on()?;
            thread::sleep(WEIGH_EVERY);
        }
        Ok(())
    }
}

//! Stops a query before it takes the last of a node's memory.
//!
//! Budgets bound what somebody thought of counting: totals, indexes, sorts. But SQL can make nearly anything
//! large, and an allocation that fails ends the process. So work says about how many bytes it is going to
//! handle, through [`afford`], and every so many bytes the system is asked what is really left.
//!
//! Work is refused only if the node is short *and* has grown since that work began. So the query that ate the
//! memory fails first, and small ones carry on. Deliberately not done: counting allocations, which would tax
//! every one of them and still not see the other programs on the machine.

mod allocator;
mod cgroup;
mod columns;
mod overseer;
mod system;

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};

pub use self::allocator::{Allocator, PeakGrowth, reusing_buffers};
pub use self::columns::{compact, rows_within, shown_bytes};
pub use self::overseer::{Overseer, carry_on, oversee_thread, overseen};
pub use self::system::held;

/// Work that handles less than this costs no look at the system, and work that adds less is never refused.
/// On a small node both are smaller, since every thread may be doing the same.
const TRIFLE: usize = 64 << 20;
/// What is made is then filtered, hashed or encoded.
const COPIES: usize = 4;

/// By then, what was promised has been made, and the system counts it.
const PROMISES_LAST: Duration = Duration::from_millis(200);
/// Taking freed memory back from the allocator slows every query, so it is done only on a node that is filling up.
const TIDY_EVERY: Duration = Duration::from_millis(50);

/// Bytes for each core. Huge pages save up to an eighth of a query's processor time, and cost some 10 MiB for each busy core.
const HUGE_PAGES_FROM: usize = 256 << 20;

/// As good as for ever. An allocator that is told never to give memory back does not do so when asked, either.
const KEEP_FREED: Duration = Duration::from_secs(7 * 86_400);
/// `mi_option_purge_delay`, for which the bindings have no name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

static PROMISED: Mutex<Vec<(ThreadId, Instant, usize)>> = Mutex::new(Vec::new());
static TIDIED: Mutex<Option<Instant>> = Mutex::new(None);
static LARGE_WORK: Mutex<Option<Instant>> = Mutex::new(None);
static PASSING_WORK: AtomicUsize = AtomicUsize::new(0);
static REPEATED_WORK: AtomicUsize = AtomicUsize::new(0);
static WORKS_BEGUN: AtomicUsize = AtomicUsize::new(0);
static LIMIT: OnceLock<usize> = OnceLock::new();
static TOTAL: OnceLock<usize> = OnceLock::new();

thread_local! {
    /// This thread's work, and the bytes that it has handled since the last look.
    static WORK: RefCell<(Watch, usize)> = RefCell::default();
}

/// Has this process keep within less than its machine. It must come before any query.
pub fn limit_to(bytes: usize) {
    LIMIT.get_or_init(|| bytes);
}

/// Does without huge pages on a node that has little memory for its cores. Each thread has blocks of every size, and a
/// huge page is held whole once a byte of it is used. It must come after [`limit_to`].
pub fn choose_page_size() {
    if total() / std::thread::available_parallelism().map_or(1, usize::from) < HUGE_PAGES_FROM {
        system::refuse_huge_pages();
    }
}

/// The bytes that this process may have: its machine's, its control group's, or its own limit.
pub fn total() -> usize {
    let limits =
        || [system::machine_total(), cgroup::limits().map(|limit| limit.total).min(), LIMIT.get().copied()];
    *TOTAL.get_or_init(|| limits().into_iter().flatten().min().unwrap_or(4 << 30))
}

/// Whether so much is free that something may be kept only to save time.
pub fn is_plentiful() -> bool {
    free(held().unwrap_or(0)) > total() / 3
}

/// Whether the node is into the reserve that is kept for what nobody asks for.
pub fn is_nearly_full() -> bool {
    free(held_once_tidy()) < needed(total(), 0, 0)
}

/// Whether so many bytes, and their copies, would leave that reserve alone. Unlike [`afford`], it takes nothing for a trifle.
pub fn has_room_for(bytes: usize) -> bool {
    let fits = |held: usize| free(held) >= needed(total(), 0, bytes);
    fits(held().unwrap_or(0)) || fits(held_once_tidy())
}

/// The bytes that this process could have, were it to hold none.
pub fn capacity() -> usize {
    let held = held().unwrap_or(0);
    free(held).saturating_add(held).min(total())
}

/// Whether work that makes room for nobody has lately handled more than a trifle.
pub fn had_large_work_within(time: Duration) -> bool {
    LARGE_WORK.lock().unwrap_or_else(PoisonError::into_inner).is_some_and(|when| when.elapsed() < time)
}

/// For as long as it is held, the node has work that takes much of its memory, is no query's, and will end by itself.
pub struct PassingWork(());

impl PassingWork {
    /// `None` if so many bytes are not much of the node.
    pub fn of(bytes: usize) -> Option<Self> {
        (bytes >= total() / 8).then(|| {
            PASSING_WORK.fetch_add(1, Relaxed);
            Self(())
        })
    }

    pub fn is_under_way() -> bool {
        PASSING_WORK.load(Relaxed) > 0
    }
}

impl Drop for PassingWork {
    fn drop(&mut self) {
        note_large_work();
        PASSING_WORK.fetch_sub(1, Relaxed);
    }
}

/// A step of long work, such as a load, whose next step will want the memory that this one frees.
pub struct RepeatedWork(());

impl RepeatedWork {
    pub fn begin() -> Self {
        REPEATED_WORK.fetch_add(1, Relaxed);
        Self(())
    }

    pub fn is_under_way() -> bool {
        REPEATED_WORK.load(Relaxed) > 0
    }
}

impl Drop for RepeatedWork {
    fn drop(&mut self) {
        REPEATED_WORK.fetch_sub(1, Relaxed);
    }
}

fn note_large_work() {
    *LARGE_WORK.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
}

/// What this thread does from now on is another piece of work.
pub fn begin_work() {
    WORK.take();
    WORKS_BEGUN.fetch_add(1, Relaxed);
}

/// How often any thread has called [`begin_work`].
pub fn works_begun() -> usize {
    WORKS_BEGUN.load(Relaxed)
}

/// Fails unless this thread's work is still wanted, and can go on to make about so many more bytes.
pub fn afford(bytes: usize) -> Result<()> {
    carry_on()?;
    WORK.with_borrow_mut(|(watch, unseen)| {
        *unseen = unseen.saturating_add(bytes);
        if *unseen < TRIFLE.min(total() / 256) {
            return Ok(());
        }
        *unseen = 0;
        overseer::make_room(&mut || watch.check(bytes))
    })
}

/// Follows how the process grows during one piece of work.
#[derive(Default)]
pub struct Watch {
    least_held: Option<usize>,
}

impl Watch {
    /// Fails unless there is room for `coming` bytes, and for copying what has been built up so far.
    pub fn check(&mut self, coming: usize) -> Result<()> {
        let held = held_once_tidy();
        let grown = held.saturating_sub(self.least_held.unwrap_or(held));
        self.least_held = Some(held - grown);
        let is_trifle = grown.saturating_add(coming) < TRIFLE.min(total() / 32);
        if is_trifle || promise(coming, free(held).saturating_sub(needed(total(), grown, coming))) {
            return Ok(());
        }
        Err(shortage())
    }
}

pub fn shortage() -> Error {
    let advice = "filter more rows out, or group by fewer or shorter values";
    Error::user(Code::OutOfMemory, format!("the query needs more memory than a node has left; {advice}"))
}

/// Threads that ask together all see the same free memory, since none has yet made what it asked for. So what
/// the others were last granted, if that was a moment ago, is taken out of what is `spare`.
fn promise(bytes: usize, spare: usize) -> bool {
    let mut promised = PROMISED.lock().unwrap_or_else(PoisonError::into_inner);
    let asker = std::thread::current().id();
    promised.retain(|(to, when, _)| *to != asker && when.elapsed() < PROMISES_LAST);
    let fits = promised.iter().map(|(.., bytes)| bytes).sum::<usize>() < spare;
    promised.extend(fits.then(|| (asker, Instant::now(), bytes)));
    fits
}

/// What earlier queries have freed would otherwise count against this one.
fn held_once_tidy() -> usize {
    let before = held().unwrap_or(0);
    if before > total() / 4
        && let Ok(mut tidied) = TIDIED.try_lock()
        && tidied.is_none_or(|when| when.elapsed() > TIDY_EVERY)
    {
        give_back();
        *tidied = Some(Instant::now());
        return held().unwrap_or(0);
    }
    before
}

/// For work that makes much and keeps little. The allocator would keep what it frees, until the node is full of that.
pub fn tidy() {
    held_once_tidy();
}

/// A reserve for what nobody asks for, room for a table that has `grown` to double, and what is `coming`.
fn needed(total: usize, grown: usize, coming: usize) -> usize {
    (total / 8 + (2 * grown).min(total / 4)).saturating_add(coming.saturating_mul(COPIES))
}

/// A limit counts mapped files too, so an eighth of it is left for the program itself and the pages being read.
fn free(held: usize) -> usize {
    let under = |limit: usize, held: usize| (limit - limit / 8).saturating_sub(held);
    let in_cgroups = cgroup::limits().map(|limit| under(limit.total, limit.held)).min();
    let own = LIMIT.get().map(|&limit| under(limit, held));
    [system::machine_free(), in_cgroups, own].into_iter().flatten().min().unwrap_or(usize::MAX)
}

/// Has the allocator keep what is freed until [`give_back`] is called, and not choose a moment of its own.
pub fn keep_until_given_back() {
    // SAFETY: it is one of the allocator's options, which may be set at any time.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, KEEP_FREED.as_millis() as _) };
}

/// Has the allocator return at once what was freed, which it would keep for a while in case it is wanted again.
pub fn give_back() {
    // SAFETY: it releases only memory that is already free, and any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

#[cfg(test)]
mod tests {
    /// Another release of the allocator may number its options otherwise.
    #[test]
    fn the_purge_delay_is_the_option_that_starts_at_a_second() {
        // SAFETY: it only reads an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}

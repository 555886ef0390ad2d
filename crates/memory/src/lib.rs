//! Stops a query before it takes the last of a node's memory.
//!
//! Budgets bound what somebody thought of counting: totals, indexes, sorts. But SQL can make nearly anything
//! large, and an allocation that fails ends the process. So work says about how many bytes it is going to
//! handle, through [`afford`], and every so many bytes the system is asked what is really left.
//!
//! Work is refused only if the node is short *and* has grown since that work began. So the query that ate the
//! memory fails first, and small ones carry on. Deliberately not done: counting allocations, which would tax
//! every one of them and still not see the other programs on the machine.

use std::cell::RefCell;
use std::fs::read_to_string;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use nix::unistd::{SysconfVar, sysconf};

/// The code of the error for a query that needs more memory than it may have.
pub const OUT_OF_MEMORY: &str = "out_of_memory";

/// Work that handles less than this costs no look at the system, and work that adds less is never refused.
/// On a small node both are smaller, since every thread may be doing the same.
const TRIFLE: usize = 64 << 20;
/// What is made is then filtered, hashed or encoded.
const COPIES: usize = 4;

const PROMISES_LAST: Duration = Duration::from_millis(200);

static PROMISED: Mutex<Vec<(ThreadId, Instant, usize)>> = Mutex::new(Vec::new());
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

/// The bytes that this process may have: its machine's, its container's, or its own limit.
pub fn total() -> usize {
    let limits = || [machine("MemTotal:"), container("max"), LIMIT.get().copied()];
    *TOTAL.get_or_init(|| limits().into_iter().flatten().min().unwrap_or(4 << 30))
}

/// What this thread does from now on is another piece of work.
pub fn begin_work() {
    WORK.take();
}

/// Fails unless this thread's work can go on to make about so many more bytes.
pub fn afford(bytes: usize) -> Result<()> {
    WORK.with_borrow_mut(|(watch, unseen)| {
        *unseen = unseen.saturating_add(bytes);
        if *unseen < TRIFLE.min(total() / 256) {
            return Ok(());
        }
        *unseen = 0;
        watch.check(bytes)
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
        let held = held().unwrap_or(0);
        let grown = held.saturating_sub(self.least_held.unwrap_or(held));
        self.least_held = Some(held - grown);
        let is_trifle = grown.saturating_add(coming) < TRIFLE.min(total() / 32);
        if is_trifle || promise(coming, free(held).saturating_sub(needed(total(), grown, coming))) {
            return Ok(());
        }
        let advice = "filter more rows out, or group by fewer or shorter values";
        Err(Error::user(OUT_OF_MEMORY, format!("the query needs more memory than a node has left; {advice}")))
    }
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

fn needed(total: usize, grown: usize, coming: usize) -> usize {
    (total / 8 + (2 * grown).min(total / 4)).saturating_add(coming.saturating_mul(COPIES))
}

fn free(held: usize) -> usize {
    let in_container =
        || Some(container("max")?.saturating_sub(field("/sys/fs/cgroup/memory.stat", "anon ")?));
    let own = LIMIT.get().map(|limit| limit.saturating_sub(held));
    [machine("MemAvailable:"), in_container(), own].into_iter().flatten().min().unwrap_or(usize::MAX)
}

/// Has the allocator return at once what was freed, which it would keep for a second in case it is wanted again.
pub fn give_back() {
    // SAFETY: it releases only memory that is already free, and any thread may call it at any time.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

/// This process's bytes. Mapped files are left out, since the system takes them back when it needs to.
pub fn held() -> Option<usize> {
    let pages = read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map_while(|count| count.parse::<usize>().ok());
    let (resident, mapped) = (pages.next()?, pages.next()?);
    Some(resident.saturating_sub(mapped) * sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize)
}

fn machine(name: &str) -> Option<usize> {
    field("/proc/meminfo", name).map(|kibibytes| kibibytes << 10)
}

fn container(name: &str) -> Option<usize> {
    field(&format!("/sys/fs/cgroup/memory.{name}"), "")
}

fn field(file: &str, name: &str) -> Option<usize> {
    let text = read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

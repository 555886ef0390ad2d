//! Decides when freed memory is given back to the system.
//!
//! Giving back a gigabyte takes a quarter of a second of a core. Left to itself, mimalloc does it some time after the
//! memory was freed, on whichever thread next allocates. That held up network threads, and it made a node busy again
//! seconds after its queries had been cancelled. So it is done only here, on a thread of its own, and only while the
//! node is at work anyway, or once it has long been idle.

use std::convert::Infallible;
use std::ops::Range;
use std::time::{Duration, Instant};

use ballpark_memory::RepeatedWork;
use nix::time::ClockId;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

/// How long a busy node keeps what is freed. The next query would otherwise pay for having it cleared and mapped again.
pub const KEEP_FREED: Duration = Duration::from_secs(10);
/// The same, where many workers share a machine.
pub const KEEP_FREED_IF_CROWDED: Duration = Duration::from_secs(1);
/// A load would clear gigabytes again each time. On virtual machines that took a sixth of its work.
const LONGER_IF_WANTED: u32 = 12;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const GLANCE: Duration = Duration::from_millis(50);
/// The share of a core above which a node is at work.
const BUSY: f64 = 0.05;
/// Counted from the last work. After a shorter lull the next query would only fault the pages in again. Threads that
/// compute end, and queries are forgotten, later still, and what they held is free only then.
const IDLE_LOOKS: Range<u32> = 12..63;
const IDLE_STEP: u32 = 3;

pub async fn return_memory(keep_freed: Duration) -> Infallible {
    ballpark_memory::keep_until_given_back();
    let (mut idle_looks, mut given_back) = (IDLE_LOOKS.end, Instant::now());
    loop {
        idle_looks = if is_busy_for(LOOK_EVERY).await { 0 } else { idle_looks.saturating_add(1) };
        let is_long_idle = IDLE_LOOKS.contains(&idle_looks) && idle_looks.is_multiple_of(IDLE_STEP);
        let is_wanted = RepeatedWork::is_under_way() && ballpark_memory::is_plentiful();
        let is_due = given_back.elapsed() >= keep_freed * if is_wanted { LONGER_IF_WANTED } else { 1 };
        // The work that was seen may have been cancelled since.
        if is_long_idle || idle_looks == 0 && is_due && is_busy_for(GLANCE).await {
            _ = spawn_blocking(ballpark_memory::give_back).await;
            given_back = Instant::now();
        }
        if is_long_idle {
            collect_on_network_threads().await;
        }
    }
}

async fn is_busy_for(time: Duration) -> bool {
    let used = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let before = used();
    sleep(time).await;
    used().saturating_sub(before) > time.mul_f64(BUSY)
}

/// Each thread holds some pages that only it can give back, and a task cannot be sent to a chosen thread. Each task
/// holds its thread for a moment, so that the next is likely to get another.
async fn collect_on_network_threads() {
    let mut tasks = JoinSet::new();
    for _ in 0..tokio::runtime::Handle::current().metrics().num_workers() {
        tasks.spawn(async {
            ballpark_memory::give_back();
            std::thread::sleep(Duration::from_millis(2));
        });
    }
    tasks.join_all().await;
}

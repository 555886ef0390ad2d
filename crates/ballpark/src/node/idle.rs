//! Gives memory back when a node has nothing to do.
//!
//! mimalloc returns freed pages to the system only in the course of later allocations, and each thread
//! only its own. A worker that has built a load's segments and then sits idle would keep hundreds of
//! megabytes for good.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use nix::time::ClockId;
use tokio::task::JoinSet;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// A node that used less processor time than this since the last look is idle.
const IDLE: Duration = Duration::from_millis(30);
/// Counted from the last work. After a shorter lull the next query would only fault the pages in again. Threads that
/// compute end, and queries are forgotten, later still, and what they held is free only then.
const COLLECTING_LOOKS: Range<u32> = 4..21;

pub async fn return_memory() -> Infallible {
    let used = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let mut idle_looks = COLLECTING_LOOKS.end;
    loop {
        let before = used();
        tokio::time::sleep(LOOK_EVERY).await;
        idle_looks = if used().saturating_sub(before) < IDLE { idle_looks.saturating_add(1) } else { 0 };
        if COLLECTING_LOOKS.contains(&idle_looks) {
            collect_on_network_threads().await;
        }
    }
}

/// A task cannot be sent to a chosen thread. Each holds its thread for a moment, so that the next is
/// likely to get another.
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

//! Gives memory back when a node has nothing to do.
//!
//! mimalloc returns freed pages to the system only in the course of later allocations, and each thread
//! only its own. A worker that has built a load's segments and then sits idle would keep hundreds of
//! megabytes for good.

use std::convert::Infallible;
use std::time::Duration;

use nix::time::ClockId;
use tokio::task::JoinSet;

const LOOK_EVERY: Duration = Duration::from_secs(3);
/// A node that used less processor time than this since the last look is idle.
const IDLE: Duration = Duration::from_millis(30);
/// Threads that compute end, and queries are forgotten, some time after their last job. What they held is
/// free only then.
const LOOKS_AFTER_WORK: u32 = 20;

pub async fn return_memory() -> Infallible {
    let used = || ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from);
    let mut looks_left = 0;
    loop {
        let before = used();
        tokio::time::sleep(LOOK_EVERY).await;
        if used().saturating_sub(before) >= IDLE {
            looks_left = LOOKS_AFTER_WORK;
        } else if looks_left > 0 {
            looks_left -= 1;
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

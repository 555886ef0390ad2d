//! The memory that a worker's tasks may take to seek keys.
//!
//! A task that waits for holders lends its core to the next, so the threads do not bound how many seek at once. Each therefore waits
//! for room before it begins. Holders and relays never wait for it, or workers could wait for each other. They are refused
//! when their node is short, as is an asker whose replies turn out far larger than was reckoned.

use std::sync::{Arc, OnceLock};

use ballpark_scheduler::pool::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a row takes while its key is sought, and what each of its values adds.
const BYTES_A_ROW: usize = 64;
pub const BYTES_A_VALUE: usize = 32;
/// A task seeks the keys of about so many rows at a time, at most.
const MOST_ROWS: usize = 512 << 10;
/// Urgent tasks may take one part in so many of the memory, and so may the rest.
const SHARE_OF_MEMORY: usize = 12;
/// A task that needs less than one part in so many of that, as for a few small loads, waits behind no other.
const TRIFLE: usize = 32;

pub fn bytes_of_a_row(columns: usize) -> usize {
    BYTES_A_ROW + BYTES_A_VALUE * columns
}

/// One task's room, once it has needed any.
pub type Reservation = OnceLock<OwnedSemaphorePermit>;

/// In KiB.
pub struct Room {
    size: usize,
    urgent: Arc<Semaphore>,
    background: Arc<Semaphore>,
}

impl Room {
    pub fn of(memory: usize) -> Self {
        let size = (memory / SHARE_OF_MEMORY) >> 10;
        Self { size, urgent: Semaphore::new(size).into(), background: Semaphore::new(size).into() }
    }

    /// A task must ask only once. One that needs more than there is has it all.
    pub async fn reserve(
        &self,
        priority: Priority,
        rows: usize,
        columns: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let needed = (rows.min(MOST_ROWS) * bytes_of_a_row(columns)) >> 10;
        if needed <= self.size / TRIFLE {
            return None;
        }
        let lane = if priority == Priority::Background { &self.background } else { &self.urgent };
        lane.clone().acquire_many_owned(needed.min(self.size) as u32).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn large_seeks_take_turns_on_a_small_worker_and_hold_up_no_small_one() {
        let room = Room::of(400 << 20);
        let reserve = |priority, rows| room.reserve(priority, rows, 20).now_or_never();
        let first = reserve(Priority::FIRST, usize::MAX).expect("the first always fits");
        assert!(reserve(Priority::FIRST, MOST_ROWS).is_none());
        assert!(
            reserve(Priority::FIRST, 1000).is_some() && reserve(Priority::Background, MOST_ROWS).is_some()
        );
        drop(first);
        assert!(reserve(Priority::FIRST, MOST_ROWS).is_some());
    }
}

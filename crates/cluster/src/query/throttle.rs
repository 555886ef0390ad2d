//! How many partitions' tasks one coordinator has out at a time.
//!
//! A small cluster needs no limit, since a worker is sent only as many tasks as it has threads. Under a merge
//! tree no node sees all that a worker is sent. With every waiting query's round out at once, workers answer too
//! late, are taken for dead, and their work is done again, so that an overloaded cluster finishes less and less.
//! Rounds therefore wait here, where waiting costs nothing, in the order that they came.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::pool::Priority;

/// At 32 partitions that is a round for each of 192 queries; at 512, for 12.
const URGENT_PARTITIONS: usize = 6144;
const BACKGROUND_PARTITIONS: usize = 1024;

pub(super) struct Throttle {
    urgent: Arc<Semaphore>,
    background: Arc<Semaphore>,
}

impl Throttle {
    pub fn new() -> Self {
        let room = |partitions| Arc::new(Semaphore::new(partitions));
        Self { urgent: room(URGENT_PARTITIONS), background: room(BACKGROUND_PARTITIONS) }
    }

    /// Waits for room for a stage, which is given back when the result is dropped.
    pub async fn admit(&self, priority: Priority, partitions: usize) -> OwnedSemaphorePermit {
        let (room, all) = match priority {
            Priority::Urgent { .. } => (&self.urgent, URGENT_PARTITIONS),
            _ => (&self.background, BACKGROUND_PARTITIONS),
        };
        room.clone().acquire_many_owned(partitions.min(all) as u32).await.expect("it is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_stage_waits_only_for_those_of_its_own_kind() {
        let throttle = Throttle::new();
        let giant = throttle.admit(Priority::Background, 1 << 20).await;
        assert!(throttle.admit(Priority::Background, 1).now_or_never().is_none());
        assert!(throttle.admit(Priority::FIRST, 512).now_or_never().is_some());
        drop(giant);
        assert!(throttle.admit(Priority::Background, 1).now_or_never().is_some());
    }
}

//! The memory that DataFusion's operators may count on, in one sandbox.
//!
//! Its fair pool shares out what sorts and joins have left, and that can be next to nothing. An operator that is
//! refused its first few megabytes has nothing to spill, so the query would fail by the luck of who asked first.

use std::fmt;

use datafusion::common::Result;
use datafusion::execution::memory_pool::{FairSpillPool, MemoryConsumer, MemoryPool, MemoryReservation};

/// Every operator may have this much, whatever the others hold.
const GRANTED_BYTES: usize = 8 << 20;
/// An aggregate cannot spill while it merges what it has spilled, and then holds blocks of 2 MiB for each key of text.
const GRANTED_TO_MERGE: usize = 32 << 20;
/// A sort sets this much aside for its merge before it takes a row, and cannot do with less.
const GRANTED_TO_SORT: usize = 10 << 20;

#[derive(Debug)]
pub struct Budget(FairSpillPool);

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(FairSpillPool::new(bytes))
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.0.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.0.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        self.0.grow(reservation, more);
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        self.0.shrink(reservation, less);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let name = reservation.consumer().name();
        let granted = match name {
            _ if name.contains("Aggregate") && !name.contains("Partial") => GRANTED_TO_MERGE,
            _ if name.starts_with("ExternalSorterMerge") => GRANTED_TO_SORT,
            _ => GRANTED_BYTES,
        };
        if reservation.size() + more > granted {
            return self.0.try_grow(reservation, more);
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.0.reserved()
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::config::ConfigOptions;

    use super::*;

    #[test]
    fn a_sort_can_begin_though_others_hold_all_the_memory() -> Result<()> {
        let budget: Arc<dyn MemoryPool> = Arc::new(Budget::new(64 << 20));
        let join = MemoryConsumer::new("HashJoinInput").register(&budget);
        join.try_grow(64 << 20)?;
        let set_aside = ConfigOptions::default().execution.sort_spill_reservation_bytes;
        MemoryConsumer::new("ExternalSorterMerge[3]").register(&budget).try_grow(set_aside)
    }
}

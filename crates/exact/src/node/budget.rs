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
        let merges = name.contains("Aggregate") && !name.contains("Partial");
        if reservation.size() + more > if merges { GRANTED_TO_MERGE } else { GRANTED_BYTES } {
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

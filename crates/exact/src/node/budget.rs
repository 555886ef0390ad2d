//! The memory that DataFusion's operators may count on, in one sandbox.
//!
//! Its fair pool shares out what sorts and joins have left, and that can be next to nothing. An operator that is
//! refused its first few megabytes has nothing to spill, so the query would fail by the luck of who asked first.

use std::fmt;

use datafusion::common::Result;
use datafusion::execution::memory_pool::{FairSpillPool, MemoryConsumer, MemoryPool, MemoryReservation};

use super::checked::NESTED_LOOP;

/// Every operator may have this much, whatever the others hold.
const GRANTED_BYTES: usize = 8 << 20;
/// An aggregate holds blocks of 2 MiB for each key of text, however few its groups.
const GRANTED_TO_GROUP: usize = 32 << 20;
/// A sort sets this much aside for its merge before it takes a row, and cannot do with less. To spill the rows that it has
/// taken it must merge them, and holds a copy of their keys meanwhile. So it may have as much again as those can be.
const GRANTED_TO_SORT: usize = 10 << 20;

#[derive(Debug)]
pub struct Budget {
    pool: FairSpillPool,
    bytes: usize,
    is_shared: bool,
}

impl Budget {
    pub fn new(bytes: usize, is_shared: bool) -> Self {
        Self { pool: FairSpillPool::new(bytes), bytes, is_shared }
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.pool.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.pool.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, more: usize) {
        self.pool.grow(reservation, more);
    }

    fn shrink(&self, reservation: &MemoryReservation, less: usize) {
        self.pool.shrink(reservation, less);
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        // A task may take hundreds more batches before it ends, and inherits the shares of those that have ended.
        ballpark_memory::carry_on()?;
        let name = reservation.consumer().name();
        let granted = match name {
            _ if name.contains("Aggregate") && !name.contains("Partial") => GRANTED_TO_GROUP,
            _ if name.starts_with("ExternalSorterMerge") => GRANTED_TO_SORT + self.bytes,
            // It must not spill, and counts the whole of each buffer that a batch points into. The node's limit judges it.
            _ if name.starts_with(NESTED_LOOP) => usize::MAX,
            _ => GRANTED_BYTES,
        };
        let always_spills = ["ExternalSorter", "Partial", "Repartition"].iter().any(|it| name.contains(it));
        let granted = if self.is_shared || always_spills { granted } else { granted.max(self.bytes) };
        if reservation.size() + more > granted {
            return self.pool.try_grow(reservation, more);
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.pool.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::config::ConfigOptions;

    use super::*;

    #[test]
    fn a_sort_can_begin_though_others_hold_all_the_memory() -> Result<()> {
        let budget: Arc<dyn MemoryPool> = Arc::new(Budget::new(64 << 20, true));
        let join = MemoryConsumer::new("HashJoinInput").register(&budget);
        join.try_grow(64 << 20)?;
        let set_aside = ConfigOptions::default().execution.sort_spill_reservation_bytes;
        MemoryConsumer::new("ExternalSorterMerge[3]").register(&budget).try_grow(set_aside)
    }

    #[test]
    fn what_an_aggregate_gets_of_an_unshared_budget_does_not_depend_on_the_others() -> Result<()> {
        let budget: Arc<dyn MemoryPool> = Arc::new(Budget::new(512 << 20, false));
        let register = |name: &str| MemoryConsumer::new(name).with_can_spill(true).register(&budget);
        let _others = ["RepartitionExec[0]"; 10].map(register);
        let aggregate = register("Aggregate[0]");
        aggregate.try_grow(512 << 20)?;
        assert!(aggregate.try_grow(1).is_err());
        Ok(())
    }

    #[test]
    fn a_sort_can_merge_the_rows_that_it_must_spill() -> Result<()> {
        let budget: Arc<dyn MemoryPool> = Arc::new(Budget::new(64 << 20, true));
        let sort = MemoryConsumer::new("ExternalSorter[0]").with_can_spill(true).register(&budget);
        sort.try_grow(64 << 20)?;
        MemoryConsumer::new("ExternalSorterMerge[0]").register(&budget).try_grow(32 << 20)
    }
}

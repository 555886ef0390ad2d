//! The worker's half of the rule that makes removing a file safe.
//!
//! An order to remove a file can arrive any time after it was decided: its sender may have been paused for
//! an hour. Meanwhile someone may have asked this worker to keep the file, and told the catalog that it
//! does. So an order names the inventory that it was based on, and is ignored for any file that the worker
//! has promised to keep since. `upkeep::sweep` has the other half, and the argument.
//!
//! Promises are remembered only in memory, so an order based on an earlier run's inventory is ignored too.

use std::collections::HashMap;

use ballpark_storage::SegmentId;
use serde::{Deserialize, Serialize};

/// A moment in one run of one worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    run: u64,
    promises: u64,
}

pub struct Custody {
    now: Stamp,
    last_promised: HashMap<SegmentId, u64>,
}

impl Custody {
    /// `run` differs each time that the worker starts.
    pub fn new(run: u64) -> Self {
        Self { now: Stamp { run, promises: 0 }, last_promised: HashMap::new() }
    }

    pub fn now(&self) -> Stamp {
        self.now
    }

    pub fn promise(&mut self, id: SegmentId) {
        self.now.promises += 1;
        self.last_promised.insert(id, self.now.promises);
    }

    /// Whether the file may be removed. If so, it is forgotten.
    pub fn release(&mut self, id: SegmentId, unless_kept_since: Option<Stamp>) -> bool {
        let promised = self.last_promised.get(&id).copied().unwrap_or(0);
        let free = unless_kept_since.is_none_or(|then| then.run == self.now.run && promised <= then.promises);
        if free {
            self.last_promised.remove(&id);
        }
        free
    }
}

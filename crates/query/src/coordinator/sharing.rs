//! Whether workers' data has outgrown their memory.
//!
//! A partition's tasks then stay with one holder, so that queries find there what others have read. That is all that they
//! share. Any common order of slices would make their samples alike, and an interval that had missed would miss again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::task::Effort;

pub(super) struct SharedScans {
    /// The operator's word, which overrides the workers'.
    setting: Option<bool>,
    is_disk_bound: AtomicBool,
}

impl SharedScans {
    pub fn new(setting: Option<bool>) -> Self {
        Self { setting, is_disk_bound: AtomicBool::new(false) }
    }

    /// Goes by most of a stage's tasks.
    pub fn note(&self, Effort { tasks, disk_bound_tasks, .. }: Effort) {
        if tasks >= 4 {
            self.is_disk_bound.store(2 * disk_bound_tasks > tasks, Relaxed);
        }
    }

    pub fn is_disk_bound(&self) -> bool {
        self.setting.unwrap_or(self.is_disk_bound.load(Relaxed))
    }
}

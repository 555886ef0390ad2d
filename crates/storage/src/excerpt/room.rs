//! The memory that all of a process's excerpts share.
//!
//! Nothing is evicted to make room. Queries go round all of a table's segments, so evicting the oldest would have each
//! excerpt made again before its next use.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static TAKEN_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Bytes that count as taken until it is dropped.
pub(super) struct Room(usize);

impl Room {
    /// Whether excerpts have less than one part in so many of the process's memory, and much of the rest is free.
    pub fn is_left(parts: usize) -> bool {
        TAKEN_BYTES.load(Relaxed) < ballpark_memory::total() / parts && ballpark_memory::is_plentiful()
    }

    pub fn take(bytes: usize) -> Self {
        TAKEN_BYTES.fetch_add(bytes, Relaxed);
        Self(bytes)
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        TAKEN_BYTES.fetch_sub(self.0, Relaxed);
    }
}

//! Which loads may hold rows in a coordinator's memory.
//!
//! A load lasts as long as its sender likes. So one that keeps the coordinator waiting passes its turn on, and queues for another.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

const LOADS_WAITING: usize = 1024;
/// The loads that run and the cores that route them take half of this much memory.
const AMPLE_MIB: usize = 7 << 10;

/// How many of those a coordinator has, if one with ample memory has `most`.
pub fn within_memory(most: usize) -> usize {
    (most * (ballpark_memory::total() >> 20) / AMPLE_MIB).clamp(1, most)
}

pub struct Turns {
    admitted: Semaphore,
    running: Semaphore,
    /// How many wait for that.
    queued: AtomicUsize,
    /// A load that has passed its turn on may still hold a part of a message. So a user has only so many under way.
    begun_by_user: Mutex<HashMap<Option<String>, Weak<Semaphore>>>,
    most_for_each: usize,
}

pub struct Turn<'a> {
    turns: &'a Turns,
    running: Option<SemaphorePermit<'a>>,
    _places: (SemaphorePermit<'a>, OwnedSemaphorePermit),
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self {
            admitted: Semaphore::new(at_once + LOADS_WAITING),
            running: Semaphore::new(at_once),
            queued: AtomicUsize::new(0),
            begun_by_user: Mutex::default(),
            most_for_each: (at_once - 1).max(1),
        }
    }

    pub async fn wait(&self, user: Option<&str>) -> Result<Turn<'_>> {
        let overloaded =
            |_| Error::transient(Code::Overloaded, "too many loads are waiting here; try again later");
        let admitted = self.admitted.try_acquire().map_err(overloaded)?;
        let begun = self.places_of(user).acquire_owned().await.map_err(Error::bug)?;
        let mut turn = Turn { turns: self, running: None, _places: (admitted, begun) };
        turn.pass_on().await;
        Ok(turn)
    }

    fn places_of(&self, user: Option<&str>) -> Arc<Semaphore> {
        let mut by_user = self.begun_by_user.lock();
        by_user.retain(|_, places| places.strong_count() > 0);
        let known = by_user.entry(user.map(String::from)).or_default();
        let places = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(self.most_for_each)));
        *known = Arc::downgrade(&places);
        places
    }
}

impl Turn<'_> {
    pub fn is_wanted(&self) -> bool {
        self.turns.queued.load(Ordering::Relaxed) > 0
    }

    /// Returns once it has a turn again.
    pub async fn pass_on(&mut self) {
        struct Queued<'a>(&'a AtomicUsize);
        impl Drop for Queued<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }
        self.running = None;
        self.turns.queued.fetch_add(1, Ordering::Relaxed);
        let _queued = Queued(&self.turns.queued);
        self.running = self.turns.running.acquire().await.ok();
    }
}

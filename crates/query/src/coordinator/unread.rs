//! Answers that have been made, and that their clients have yet to take.
//!
//! A query never waits for its client, so what a client leaves unread stays in memory for as long as its connection does. It is
//! counted for its user. Once a user's other answers hold a quarter of the memory, a query of theirs with a large answer fails, and
//! at a third none begins. So one answer of any size can be had, and a client that reads promptly holds next to nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::RecordBatch;
use ballpark_error::{Code, Error, Result};
use ballpark_exact::bytes_to_send;
use parking_lot::Mutex;

/// An answer that takes less is counted, but never refused.
const SMALL_BYTES: usize = 64 << 10;

/// The bytes that each user's answers hold.
#[derive(Default)]
pub(super) struct Ledger(Mutex<HashMap<String, usize>>);

/// One query's part of that. Whoever keeps the rows of its answer keeps this with them.
pub struct Unread {
    ledger: Arc<Ledger>,
    user: String,
    /// It changes only under the ledger's lock.
    bytes: AtomicUsize,
}

impl Ledger {
    /// For a query that is about to begin.
    pub fn open(self: &Arc<Self>, user: &str) -> Result<Arc<Unread>> {
        let unread = self.count(user, 0);
        unread.require_others_within(ballpark_memory::total() / 3).map(|()| unread)
    }

    pub fn count(self: &Arc<Self>, user: &str, bytes: usize) -> Arc<Unread> {
        let unread = Unread { ledger: self.clone(), user: user.into(), bytes: AtomicUsize::new(0) };
        unread.resize(bytes);
        unread.into()
    }
}

impl Unread {
    /// Of no user, for a part of a query that no client reads.
    pub(super) fn uncounted() -> Arc<Self> {
        Arc::<Ledger>::default().count("", 0)
    }

    /// For rows that are sent in place of the query's own.
    pub fn hold(&self, rows: &RecordBatch) -> Result<()> {
        let bytes = bytes_to_send(rows);
        self.require_room(bytes).map(|()| self.resize(bytes))
    }

    /// For the same rows, where they take less.
    pub fn moved_to(&self, rows: &RecordBatch) {
        self.resize(bytes_to_send(rows));
    }

    pub(super) fn require_room(&self, bytes: usize) -> Result<()> {
        if bytes < SMALL_BYTES { Ok(()) } else { self.require_others_within(ballpark_memory::total() / 4) }
    }

    pub(super) fn resize(&self, bytes: usize) {
        if bytes == self.bytes.load(Relaxed) {
            return;
        }
        let mut users = self.ledger.0.lock();
        match users.get(&self.user).unwrap_or(&0) - self.bytes.swap(bytes, Relaxed) + bytes {
            0 => users.remove(&self.user),
            all => users.insert(self.user.clone(), all),
        };
    }

    /// Where all users together hold so much, each has only a sixteenth of it.
    fn require_others_within(&self, most: usize) -> Result<()> {
        let users = self.ledger.0.lock();
        let own = self.bytes.load(Relaxed);
        let others = users.get(&self.user).unwrap_or(&0) - own;
        if others <= most / 16 || users.values().sum::<usize>() - own <= most {
            return Ok(());
        }
        let what = format!("{} has {} MiB of answers here that have not been read", self.user, others >> 20);
        Err(Error::transient(
            Code::Overloaded,
            format!("{what}; read those or close their connections, and try again"),
        ))
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_answers_hold_up_their_own_user_and_only_until_they_are_gone() {
        let (ledger, all) = (Arc::<Ledger>::default(), ballpark_memory::total());
        let [first, second] = ["ada"; 2].map(|user| ledger.open(user).unwrap());
        first.resize(all);
        assert!(first.require_room(all).is_ok() && second.require_room(SMALL_BYTES - 1).is_ok());
        assert!(second.require_room(SMALL_BYTES).is_err() && ledger.open("ada").is_err());
        assert!(ledger.open("bo").unwrap().require_room(all).is_ok());
        drop(first);
        assert!(second.require_room(all).is_ok() && ledger.0.lock().is_empty());
    }
}

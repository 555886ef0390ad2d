//! The keys that workers have found to repeat, so that later queries are not planned as if they were unique.
//!
//! Each coordinator keeps its own, in memory. One that does not know of a key yet loses one attempt, and no more.

use std::collections::VecDeque;

use ballpark_error::Error;
use ballpark_plan::{Edge, RepeatedKey};
use ballpark_sql::Input;
use parking_lot::Mutex;

/// Every plan is given all of them.
const MOST_KEYS: usize = 128;

/// The newest first.
#[derive(Default)]
pub(super) struct RepeatedKeys(Mutex<VecDeque<RepeatedKey>>);

impl RepeatedKeys {
    pub fn known(&self) -> Vec<RepeatedKey> {
        self.0.lock().iter().cloned().collect()
    }

    /// From any error that a plan with these edges has met.
    pub fn learn<'a>(&self, error: &Error, edges: impl Iterator<Item = &'a Edge>, inputs: &[Input]) {
        for edge in edges.filter(|edge| edge.repeated_key(inputs) == *error) {
            let edition = inputs[edge.partner].edition;
            let (key, mut known) =
                (RepeatedKey { edition, columns: edge.partner_keys.clone() }, self.0.lock());
            known.retain(|other| *other != key);
            known.push_front(key);
            known.truncate(MOST_KEYS);
        }
    }
}

//! The segments that have come from other workers, and whose side files have yet to.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_catalog::Located;
use ballpark_storage::SegmentId;
use itertools::Itertools;
use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct Arrivals(Mutex<HashMap<SegmentId, (Located, Instant)>>);

impl Arrivals {
    pub fn note(&self, segment: Located) {
        self.0.lock().insert(segment.id, (segment, Instant::now()));
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Each with its other holders. They stay listed until they are [done](Self::remove).
    pub fn list(&self, own_address: &str) -> Vec<Located> {
        let mut segments = self.0.lock().values().map(|(segment, _)| segment.clone()).collect_vec();
        segments.iter_mut().for_each(|it| it.holders.retain(|holder| holder != own_address));
        segments
    }

    pub fn remove(&self, segments: &[Located]) {
        let mut listed = self.0.lock();
        segments.iter().for_each(|segment| _ = listed.remove(&segment.id));
    }

    pub fn forget_older_than(&self, age: Duration) {
        self.0.lock().retain(|_, (_, noted)| noted.elapsed() < age);
    }
}

//! The segments that have come from other workers, and whose side files have yet to.

use std::collections::HashMap;
use std::time::Duration;

use ballpark_catalog::Located;
use ballpark_storage::SegmentId;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Segments come many at a time, and a holder is asked about them together.
const GATHER_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Arrivals {
    segments: Mutex<HashMap<SegmentId, Located>>,
    noted: Notify,
}

impl Arrivals {
    pub fn note(&self, segment: Located) {
        self.segments.lock().insert(segment.id, segment);
        self.noted.notify_one();
    }

    pub async fn next(&self, own_address: &str) -> Vec<Located> {
        self.noted.notified().await;
        sleep(GATHER_FOR).await;
        let mut segments = std::mem::take(&mut *self.segments.lock()).into_values().collect_vec();
        segments.iter_mut().for_each(|it| it.holders.retain(|holder| holder != own_address));
        segments
    }
}

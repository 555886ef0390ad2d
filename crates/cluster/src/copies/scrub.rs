//! Finding copies that have rotted while nobody read them.
//!
//! Queries check what they read, but they prefer one copy and recent rows. The others are read here, slowly
//! enough that neither the disk nor the page cache should notice.

use std::sync::Arc;
use std::time::Duration;

use ballpark_storage::Store;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::WorkerNode;

/// About 90 GB a day.
const BYTES_PER_SECOND: f64 = (1 << 20) as f64;
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const BETWEEN_PASSES: Duration = Duration::from_secs(600);

impl WorkerNode {
    pub(crate) async fn scrub(self: &Arc<Self>) {
        loop {
            let mut kept = self.on_disk(Store::list).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "could not list the copies to scrub");
                Vec::new()
            });
            // A worker that restarts often still gets round to every copy.
            kept.shuffle(&mut rand::rng());
            for copy in kept {
                sleep(Duration::from_secs_f64(copy.bytes as f64 / BYTES_PER_SECOND).max(LEAST_PAUSE)).await;
                self.distrust(&[copy.id]).await;
            }
            sleep(BETWEEN_PASSES).await;
        }
    }
}

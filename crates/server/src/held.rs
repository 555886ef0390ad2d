//! An answer that waits for a Flight SQL client.
//!
//! Any other client that reads nothing for 30 s is cut off. But this one cannot be told from a slow reader (`uptake`). So an
//! answer that has not been taken by then has moved to the disk, and is sent from there.

use std::sync::{Arc, Weak};
use std::time::Duration;

use arrow::array::RecordBatch;
use ballpark_cluster::{Coordinator, Unread};
use ballpark_error::Result;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::whole::{Whole, pieces};

/// That leaves time to write it.
const IN_MEMORY_FOR: Duration = Duration::from_secs(20);

struct Held {
    rows: RecordBatch,
    sent: usize,
    pieces: Box<dyn Iterator<Item = Result<RecordBatch>> + Send>,
}

pub fn held_pieces(whole: Whole, coordinator: Arc<Coordinator>) -> impl Iterator<Item = Result<RecordBatch>> {
    let Whole { rows, unread, .. } = whole;
    let held = Arc::new(Mutex::new(Held { pieces: Box::new(pieces(rows.clone())), rows, sent: 0 }));
    let moving = tokio::spawn(move_to_disk(Arc::downgrade(&held), unread.clone(), coordinator));
    let kept = (AbortOnDropHandle::new(moving), unread);
    std::iter::from_fn(move || {
        let (_kept, mut held) = (&kept, held.lock());
        Some(held.pieces.next()?.inspect(|piece| held.sent += piece.num_rows()))
    })
}

async fn move_to_disk(
    held: Weak<Mutex<Held>>,
    unread: Arc<Unread>,
    coordinator: Arc<Coordinator>,
) -> Option<()> {
    tokio::time::sleep(IN_MEMORY_FOR).await;
    let rows = held.upgrade()?.lock().rows.clone();
    let moved = coordinator.on_disk(rows).await;
    let rows = moved.inspect_err(|error| tracing::warn!(%error, "an unread answer stays in memory")).ok()?;
    let held = held.upgrade()?;
    let mut held = held.lock();
    let rest = rows.slice(held.sent, rows.num_rows() - held.sent);
    unread.moved_to(&rows);
    *held = Held { rows, sent: held.sent, pieces: Box::new(pieces(rest)) };
    Some(())
}

//! Where the log lives. A backend stores numbered records and one checkpoint, and knows nothing of
//! what they mean. It must be linearizable, and have synced whatever it lets anyone read.

pub mod embedded;
pub mod etcd;

use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::Result;
use ballpark_storage::Birth;
use serde::{Deserialize, Serialize};

/// The most entries that one read returns.
pub const PAGE: usize = 256;
/// It returns no further one once it has about so many bytes. A small load of a wide table makes an entry of over 100 KB.
const PAGE_BYTES: usize = 4 << 20;

#[async_trait]
pub trait Log: Send + Sync {
    /// What follows version `after`, all as of one instant during the call.
    async fn read(&self, after: u64) -> Result<Tail>;

    /// Adds the record if the log ends just before `version`, and otherwise does nothing. Only a read
    /// tells which. A record that lost may be offered again for a later version, and one that went in may not.
    async fn append(&self, version: u64, record: &[u8]) -> Result<()>;

    /// Puts the record in place of the entries up to `version`, unless a later checkpoint is there.
    /// A log that ended before `version` then ends at it.
    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()>;

    /// The share that is left of the room that is set aside for freeing a full disk.
    async fn spare_room_left(&self) -> f64 {
        1.0
    }

    /// Tells its folder from any other, if it is one.
    async fn folder(&self) -> Option<Birth> {
        None
    }

    /// `None` if that cannot be found out within that time.
    async fn size(&self, _within: Duration) -> Option<LogSize> {
        None
    }

    /// Whether enough of its members show signs of life within that time. If so, a slow read is worth waiting for.
    async fn is_in_sight(&self, _within: Duration) -> bool {
        true
    }

    /// Whether most of its members say so within that time.
    async fn has_no_leader(&self, _within: Duration) -> bool {
        false
    }

    /// Whether most of its members still follow one that has not answered for that long.
    async fn has_a_silent_leader(&self, _within: Duration) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogSize {
    /// On etcd, what the fullest member's database has in use. Its file stays as large as it has ever been.
    pub bytes: u64,
    /// The embedded catalog has none, and etcd tells its own only from release 3.6.
    pub quota_bytes: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tail {
    /// The checkpoint's version, or 0.
    pub oldest: u64,
    /// The last entry's version, or 0.
    pub end: u64,
    /// Only for a reader that is behind it.
    #[serde(with = "serde_bytes")]
    pub checkpoint: Option<Vec<u8>>,
    /// The next entries, in order, with their versions.
    pub entries: Vec<(u64, Vec<u8>)>,
}

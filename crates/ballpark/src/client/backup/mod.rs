//! `ballpark backup` and `ballpark restore`.
//!
//! A backup's *place* is a folder or a bucket. It has one copy of every segment and mask file, and for each *version* a list that
//! says what tables they make. Segments never change, so the versions share them, and each backup copies only the new ones.
//! Its list is written last, in one step, so a backup that is broken off leaves every earlier one whole.
//!
//! - `place`: the files of a folder or a bucket.
//! - `lease`: keeping two backups out of one bucket, and `objects`: why one that was taken over can do no harm.
//! - `versions`: the lists, and `pruning`: which of them go, and with which files.
//! - `save`, `restore`: the two commands, and `readers`: who may read what is restored.

mod lease;
mod objects;
mod place;
mod pruning;
mod readers;
mod restore;
mod save;
mod versions;

use std::time::Duration;

use ballpark_catalog::tombstones_owner;
use ballpark_cluster::Backup;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use reqwest::Method;

pub use self::restore::{Options as RestoreOptions, restore};
pub use self::save::{Options as BackupOptions, back_up};
use super::connection::{Client, GLANCE, send};

const DOWNLOAD_WITHIN: Duration = Duration::from_secs(300);

/// The table itself, or the one whose tombstones it has.
fn whole_of(table: &str) -> &str {
    tombstones_owner(table).unwrap_or(table)
}

async fn list(client: &Client) -> Result<Backup> {
    serde_json::from_slice(&download(client, &["backup"]).await?).map_err(Error::bug)
}

/// Waits for a coordinator for as long as it is alive.
async fn download(client: &Client, path: &[&str]) -> Result<Bytes> {
    let mut failures = 0;
    loop {
        let coordinator = client.choose_alive(GLANCE).await;
        let request = client.request(coordinator, Method::GET, path);
        let download = async {
            let reply = send(coordinator, request.timeout(DOWNLOAD_WITHIN)).await?;
            reply.bytes().await.map_err(|error| coordinator.broken(error))
        };
        failures += 1;
        match client.while_alive(coordinator, download).await {
            Err(error) if error.is_transient() && failures < client.first_attempts() => {
                coordinator.note_failure()
            }
            outcome => return outcome,
        }
    }
}

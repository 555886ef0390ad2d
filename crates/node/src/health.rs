//! Asking a node whether it is there, and whether its disk is well.
//!
//! A new machine often gets the address of the one that it replaces, so an answer from an address says nothing of a node.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ballpark_error::{Code, Error};
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};

use crate::disk::Disk;

#[derive(Serialize, Deserialize)]
pub struct AskHealth {
    /// Of the oldest probe of the disk that will do.
    pub age: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct Health {
    pub name: String,
    pub disk_fault: Option<Error>,
    /// When the node's folder was made, if that is known. No copy of the folder has the same.
    pub folder_made: Option<SystemTime>,
}

impl Health {
    /// Whether the segments that the node keeps count as copies.
    pub fn gives_copies(&self) -> bool {
        self.disk_fault.as_ref().is_none_or(|fault| fault.code != Code::DiskUnreadable)
    }
}

impl Request for AskHealth {
    const METHOD: &'static str = "ask_health";
    type Reply = Health;
}

pub fn routes(router: Router, disk: &Arc<Disk>) -> Router {
    let (disk, folder_made) = (disk.clone(), ballpark_storage::Store::made(&disk.dir));
    router.call(move |AskHealth { age }| {
        let disk = disk.clone();
        async move { Ok(Health { name: disk.node.clone(), disk_fault: disk.fault(age).await, folder_made }) }
    })
}

pub fn not_at_its_address(name: &str) -> Error {
    Error::transient(Code::Unreachable, format!("{name} is not at its address"))
}

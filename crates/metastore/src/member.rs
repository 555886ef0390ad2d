//! A worker's part: who it is, which cluster its disk belongs to, and its mirror of the catalog's log.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use ballpark_catalog::Mirror;
use ballpark_error::Result;
use ballpark_node::clock::KeptClock;
use ballpark_node::disk::Disk;
use ballpark_transport::{Peers, Router};

use crate::{membership, time, witness};

pub struct MemberOptions {
    pub name: String,
    /// The machine. Copies on one host count as one.
    pub host: String,
    /// Hosts that may fail together share one.
    pub zone: Option<String>,
    /// Where other nodes reach the worker.
    pub address: String,
    pub dir: PathBuf,
    /// The identity of the worker's store of segments, which a new or wiped disk does not share.
    pub disk_id: String,
    /// If it has left the cluster, it is refused with the code `retired`, and does not join as a new worker.
    pub unless_retired: bool,
}

pub struct Member {
    pub name: String,
    pub host: String,
    pub zone: Option<String>,
    pub address: String,
    pub dir: PathBuf,
    /// The one that its disk belongs to. A new disk has none until it has joined.
    pub cluster: OnceLock<u128>,
    pub disk: Arc<Disk>,
    pub peers: Peers,
    pub(crate) disk_id: String,
    pub(crate) unless_retired: bool,
    pub(crate) mirror: Mirror,
    pub(crate) marks: witness::MarksFile,
    pub(crate) contact: witness::Contact,
    pub(crate) clock: KeptClock,
}

impl Member {
    pub fn open(options: MemberOptions, peers: Peers) -> Result<Arc<Self>> {
        let MemberOptions { name, host, zone, address, dir, disk_id, unless_retired } = options;
        Ok(Arc::new(Self {
            disk: Disk::new(&name, &dir),
            cluster: membership::remembered_cluster(&dir)?.map(OnceLock::from).unwrap_or_default(),
            mirror: Mirror::new(dir.join("catalog")),
            marks: witness::MarksFile::open(&dir),
            contact: witness::Contact::default(),
            clock: KeptClock::open(&dir),
            name,
            host,
            zone,
            address,
            dir,
            peers,
            disk_id,
            unless_retired,
        }))
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        time::routes(witness::routes(router, self), self)
    }
}

//! Workers' copies of the coordinators' files, for when a coordinator's disk is lost.
//!
//! A copy is always a beginning of its file. So whichever of them is loaded first, the others add only the rows that follow.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Worker;
use ballpark_error::Result;
use ballpark_node::with;
use ballpark_replication::SegmentStore;
use ballpark_scheduler::pool::blocking;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{make_closed_folder, open_to_append};
use crate::Writes;

const COPIES: usize = 2;
/// The loss of a coordinator's disk loses about this much of the record.
const COPY_EVERY: Duration = Duration::from_secs(1);
const BYTES_AT_ONCE: u64 = 16 << 20;
pub(super) const TRANSFER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct CopyName {
    /// A hash of the coordinator's name.
    owner: u64,
    pub id: Uuid,
}

impl CopyName {
    fn new(coordinator: &str, id: Uuid) -> Self {
        Self { owner: xxh3_64(coordinator.as_bytes()), id }
    }

    pub fn is_of(self, coordinator: &str) -> bool {
        self == Self::new(coordinator, self.id)
    }
}

/// Those that this coordinator knows of.
#[derive(Default)]
pub(super) struct Copies {
    /// By the worker's disk. A copy has at least that length.
    lengths: HashMap<String, HashMap<CopyName, u64>>,
    /// Those whose files are in the table, and that are yet to be removed, each with its disk.
    spent: HashSet<(String, CopyName)>,
}

impl Copies {
    pub fn note(&mut self, worker: &Worker, name: CopyName, length: u64) {
        self.lengths.entry(worker.disk.clone()).or_default().insert(name, length);
    }

    pub fn length(&self, worker: &Worker, name: CopyName) -> Option<u64> {
        self.lengths.get(&worker.disk)?.get(&name).copied()
    }

    /// The table has the rows of so many bytes of that file.
    pub fn note_loaded(&mut self, id: Uuid, loaded: u64) {
        for (disk, lengths) in &mut self.lengths {
            let spent = lengths.extract_if(|name, length| name.id == id && *length <= loaded);
            self.spent.extend(spent.map(|(name, _)| (disk.clone(), name)));
        }
    }
}

/// Adds the bytes if the copy has that length. The reply is its length then.
#[derive(Serialize, Deserialize)]
struct Extend {
    name: CopyName,
    length: u64,
    bytes: Bytes,
}

impl Request for Extend {
    const METHOD: &'static str = "extend_history_copy";
    type Reply = u64;
}

#[derive(Serialize, Deserialize)]
pub(super) struct List;

impl Request for List {
    const METHOD: &'static str = "list_history_copies";
    type Reply = Vec<CopyName>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Fetch(pub CopyName);

impl Request for Fetch {
    const METHOD: &'static str = "fetch_history_copy";
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Remove(CopyName);

impl Request for Remove {
    const METHOD: &'static str = "remove_history_copy";
    type Reply = ();
}

/// A worker's.
struct Folder(PathBuf);

impl Folder {
    fn path_of(&self, CopyName { owner, id }: CopyName) -> PathBuf {
        self.0.join(format!("{owner}.{id}"))
    }

    fn extend(&self, Extend { name, length, bytes }: Extend) -> io::Result<u64> {
        make_closed_folder(&self.0)?;
        let mut file = open_to_append(&self.path_of(name))?;
        // A request that was given up may still be writing.
        file.try_lock()?;
        if file.metadata()?.len() == length {
            file.write_all(&bytes).and_then(|()| file.sync_all())?;
        }
        Ok(file.metadata()?.len())
    }

    fn list(&self) -> io::Result<Vec<CopyName>> {
        let name_of = |file: fs::DirEntry| {
            let name = file.file_name();
            let (owner, id) = name.to_str()?.split_once('.')?;
            Some(CopyName { owner: owner.parse().ok()?, id: id.parse().ok()? })
        };
        unless_missing(fs::read_dir(&self.0).and_then(|files| files.filter_map_ok(name_of).collect()))
    }
}

fn unless_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| (error.kind() == io::ErrorKind::NotFound).then(T::default).ok_or(error))
}

async fn in_folder<T: Send + 'static>(
    worker: Arc<SegmentStore>,
    work: impl FnOnce(Folder) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let folder = Folder(worker.dir.join("history"));
    worker.disk.unless_stuck(blocking(|| Ok(work(folder)?))).await
}

pub fn worker_routes(router: Router, worker: &Arc<SegmentStore>) -> Router {
    router
        .call(with(worker, |worker, more: Extend| in_folder(worker, |folder| folder.extend(more))))
        .call(with(worker, |worker, List| in_folder(worker, |folder| folder.list())))
        .call(with(worker, |worker, Fetch(name)| {
            in_folder(worker, move |folder| fs::read(folder.path_of(name)).map(Bytes::from))
        }))
        .call(with(worker, |worker, Remove(name)| {
            in_folder(worker, move |folder| unless_missing(fs::remove_file(folder.path_of(name))))
        }))
}

impl Writes {
    /// Runs for as long as the coordinator does. Each pass goes by what there is, so a crash or a new disk needs no care of its own.
    pub(super) async fn copy_history(&self) {
        loop {
            sleep(COPY_EVERY).await;
            let (history, snapshot) = (self.history_log.clone(), self.catalog.known());
            let files = blocking(move || Ok(history.lengths()?)).await.unwrap_or_default();
            let is_heard = |worker: &Worker| !self.peers.is_silent(&worker.address);
            let mut missing = if files.is_empty() { 0 } else { COPIES };
            let mut keepers = snapshot.one_on_each_host(0, is_heard).collect_vec().into_iter();
            while let Some(worker) = keepers.next().filter(|_| missing > 0) {
                let extended = timeout(TRANSFER_WITHIN, self.extend_copies(worker, &files)).await;
                missing -= usize::from(matches!(extended, Ok(Ok(()))));
            }
            let workers: HashMap<_, _> = snapshot.workers.values().map(|it| (&it.disk, it)).collect();
            let spent = {
                let Copies { lengths, spent } = &mut *self.history_log.copies.lock();
                lengths.retain(|disk, _| workers.contains_key(disk));
                spent.retain(|(disk, _)| workers.contains_key(disk));
                spent
                    .iter()
                    .map(|(disk, name)| (workers[disk], *name))
                    .filter(|it| is_heard(it.0))
                    .collect_vec()
            };
            join_all(spent.into_iter().map(|(worker, name)| self.remove_copy(worker, name)).collect_vec())
                .await;
        }
    }

    /// `files` are this coordinator's, each with its length.
    async fn extend_copies(&self, worker: &Worker, files: &[(Uuid, u64)]) -> Result<()> {
        let copies = &self.history_log.copies;
        for &(id, whole) in files {
            let name = CopyName::new(&self.name, id);
            let mut length = copies.lock().length(worker, name).unwrap_or(0);
            while length < whole {
                // It is noted first, so that it is removed though the file is loaded meanwhile, or the reply is lost.
                copies.lock().note(worker, name, length);
                let history = self.history_log.clone();
                let read = move || Ok(unless_missing(history.read(id, length, BYTES_AT_ONCE))?);
                let bytes = Bytes::from(blocking(read).await?);
                if bytes.is_empty() {
                    break;
                }
                length = self.peers.call(&worker.address, &Extend { name, length, bytes }).await?;
                let mut copies = copies.lock();
                if copies.length(worker, name).is_some() {
                    copies.note(worker, name, length);
                }
            }
        }
        Ok(())
    }

    async fn remove_copy(&self, worker: &Worker, name: CopyName) {
        if let Ok(Ok(())) = timeout(COPY_EVERY, self.peers.call(&worker.address, &Remove(name))).await {
            let Copies { lengths, spent } = &mut *self.history_log.copies.lock();
            spent.remove(&(worker.disk.clone(), name));
            lengths.get_mut(&worker.disk).and_then(|lengths| lengths.remove(&name));
        }
    }
}

//! Workers' copies of the coordinators' open files, for when a coordinator's disk is lost.
//!
//! A copy is always a beginning of its file. So whichever of them is loaded first, the others add only the rows that follow.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{make_closed_folder, open_to_append};
use crate::copies::{blocking, with};
use crate::{Coordinator, WorkerNode};

const COPIES: usize = 2;
/// The loss of a coordinator's disk loses about this much of the record.
const COPY_EVERY: Duration = Duration::from_secs(1);
const BYTES_AT_ONCE: u64 = 16 << 20;
const TRANSFER_WITHIN: Duration = Duration::from_secs(10);
/// A reader of the table waits meanwhile. A worker that is slower is asked again the next time.
const ANSWER_WITHIN: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct CopyName {
    /// A hash of the coordinator's name.
    owner: u64,
    id: Uuid,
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
struct List;

impl Request for List {
    const METHOD: &'static str = "list_history_copies";
    type Reply = Vec<CopyName>;
}

#[derive(Serialize, Deserialize)]
struct Fetch(CopyName);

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

    fn list(&self) -> Vec<CopyName> {
        let name_of = |file: fs::DirEntry| {
            let name = file.file_name();
            let (owner, id) = name.to_str()?.split_once('.')?;
            Some(CopyName { owner: owner.parse().ok()?, id: id.parse().ok()? })
        };
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(name_of).collect()
    }
}

async fn in_folder<T: Send + 'static>(
    worker: Arc<WorkerNode>,
    work: impl FnOnce(Folder) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let folder = Folder(worker.dir.join("history"));
    worker.disk.unless_stuck(blocking(|| Ok(work(folder)?))).await
}

pub(crate) fn worker_routes(router: Router, worker: &Arc<WorkerNode>) -> Router {
    router
        .call(with(worker, |worker, more: Extend| in_folder(worker, |folder| folder.extend(more))))
        .call(with(worker, |worker, List| in_folder(worker, |folder| Ok(folder.list()))))
        .call(with(worker, |worker, Fetch(name)| {
            in_folder(worker, move |folder| fs::read(folder.path_of(name)).map(Bytes::from))
        }))
        .call(with(worker, |worker, Remove(name)| {
            in_folder(worker, move |folder| fs::remove_file(folder.path_of(name)))
        }))
}

impl Coordinator {
    /// Runs for as long as the coordinator does.
    pub(super) async fn copy_history(&self) {
        let (mut written, mut lengths) = (self.history_log.written.subscribe(), HashMap::new());
        while written.changed().await.is_ok() {
            sleep(COPY_EVERY).await;
            let snapshot = self.catalog.known();
            let mut known = std::mem::take(&mut lengths);
            for worker in snapshot.homes_among(0, |worker| !self.peers.is_silent(&worker.address)) {
                let extending = self.extend_copy(&worker.address, known.remove(&worker.name));
                match timeout(TRANSFER_WITHIN, extending).await {
                    Ok(Ok(None)) => break,
                    Ok(Ok(Some((copy, is_whole)))) => {
                        lengths.insert(worker.name.clone(), copy);
                        if !is_whole {
                            written.mark_changed();
                        }
                    }
                    _ => {}
                }
                if lengths.len() == COPIES {
                    break;
                }
            }
        }
    }

    /// Takes and returns the id and the length of that worker's copy, and says whether it is whole. `None` if no file is open.
    async fn extend_copy(
        &self,
        address: &str,
        known: Option<(Uuid, u64)>,
    ) -> Result<Option<((Uuid, u64), bool)>> {
        let history = self.history_log.clone();
        let Some((id, mut file)) = blocking(move || Ok(history.open_file()?)).await? else { return Ok(None) };
        let name = CopyName { owner: xxh3_64(self.name.as_bytes()), id };
        let length = match known {
            Some((of, length)) if of == id => length,
            _ => self.peers.call(address, &Extend { name, length: 0, bytes: Bytes::new() }).await?,
        };
        let read = move || {
            let mut bytes = Vec::new();
            file.seek(SeekFrom::Start(length))?;
            (&file).take(BYTES_AT_ONCE).read_to_end(&mut bytes)?;
            Ok((Bytes::from(bytes), file.metadata()?.len()))
        };
        let (bytes, whole) = blocking(read).await?;
        let length = self.peers.call(address, &Extend { name, length, bytes }).await?;
        Ok(Some(((id, length), length >= whole)))
    }

    /// Those of this coordinator and of retired ones, each with its worker's address.
    pub(super) async fn history_copies(&self) -> Vec<(String, CopyName)> {
        let snapshot = self.catalog.known();
        let others = snapshot.coordinators.keys().filter(|name| **name != self.name);
        let others: HashSet<_> = others.map(|name| xxh3_64(name.as_bytes())).collect();
        let addresses = snapshot.workers.values().map(|worker| worker.address.clone());
        let asking = addresses.filter(|address| !self.peers.is_silent(address)).map(|address| async move {
            let names = timeout(ANSWER_WITHIN, self.peers.call(&address, &List)).await;
            Vec::from_iter(names.into_iter().flatten().flatten().map(|name| (address.clone(), name)))
        });
        let mut copies = join_all(asking).await.concat();
        copies.retain(|(_, name)| !others.contains(&name.owner));
        copies
    }

    /// Loads what the table lacks of each copy, unless its whole file is known to be `loaded`, and removes it.
    pub(super) async fn load_history_copies(
        &self,
        copies: Vec<(String, CopyName)>,
        loaded: &[Uuid],
    ) -> Result<()> {
        for (address, name) in copies {
            if !loaded.contains(&name.id) {
                let fetched = timeout(TRANSFER_WITHIN, self.peers.call(&address, &Fetch(name))).await;
                let Ok(Ok(lines)) = fetched else { continue };
                self.load_history_lines(&name.id.to_string(), io::Cursor::new(lines)).await?;
            }
            _ = timeout(ANSWER_WITHIN, self.peers.call(&address, &Remove(name))).await;
        }
        Ok(())
    }
}

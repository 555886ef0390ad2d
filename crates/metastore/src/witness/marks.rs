//! How far the log is known to have gone, as noted in each node's own folder.
//!
//! A witness whose disk is rolled back with the catalog vouches for it in good faith. So before a change is acknowledged,
//! its position is also noted by every coordinator and by workers on several hosts. Any one of them that has not been
//! rolled back then keeps the catalog from serving without it.
//!
//! The file also says which file it is, so a worker can tell that its folder has been put back from a copy. It then vouches for
//! nothing. Only a rollback of the whole file system goes unseen.
//!
//! They also note the number of a snapshot that is shown while the witnesses cannot take it. A catalog that loses
//! that snapshot skips its number.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ballpark_catalog::{Fingerprint, LAPSE, Snapshot, Worker};
use ballpark_storage::{Birth, birth, replace_file_with};
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::{PARTITION, ToWorker};
use crate::{Member, Metastore};
use ballpark_node::with;

const FILE: &str = "catalog-marks";
/// Telling every worker would take a thousand syncs for each load.
const HOSTS_TOLD: usize = 7;
/// A worker whose disk is slow holds up an acknowledgment for no longer.
pub(super) const NOTE_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks {
    pub cluster: u128,
    /// The last version that has been witnessed for a client.
    pub acknowledged: u64,
    pub fingerprint: Fingerprint,
    /// The last that has been shown without that.
    pub shown: u64,
}

impl Marks {
    fn and(self, news: Self) -> Self {
        if news.cluster != self.cluster {
            return if news == Self::default() { self } else { news };
        }
        let later = if news.acknowledged > self.acknowledged { news } else { self };
        Self { shown: self.shown.max(news.shown), ..later }
    }
}

/// Whether a node's folder knows of a cluster that has been used.
pub fn has_marks(dir: &Path) -> bool {
    dir.join(FILE).exists() && read(dir).is_none_or(|held| held.marks != Marks::default())
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    marks: Marks,
    /// The folder has been put back from a copy, and no coordinator that serves has been heard from since.
    is_copy: bool,
}

/// A file that is damaged says nothing.
fn read(dir: &Path) -> Option<Held> {
    let (mut file, mut bytes) = (File::open(dir.join(FILE)).ok()?, Vec::new());
    file.read_to_end(&mut bytes).ok()?;
    let (checksum, body) = bytes.split_first_chunk()?;
    let sound = Some(body).filter(|body| xxh3_64(body) == u64::from_le_bytes(*checksum))?;
    let (marks, written_to): (Marks, Option<Birth>) = postcard::from_bytes(sound).ok()?;
    Some(Held { marks, is_copy: written_to != birth(&file) })
}

pub(crate) struct MarksFile {
    dir: PathBuf,
    held: Mutex<Held>,
    has_served: AtomicBool,
    written: Arc<tokio::sync::Mutex<Option<Held>>>,
}

impl MarksFile {
    pub fn open(dir: &Path) -> Self {
        let found = read(dir);
        Self {
            dir: dir.into(),
            held: Mutex::new(found.unwrap_or_default()),
            has_served: false.into(),
            written: Arc::new(found.into()),
        }
    }

    pub(super) fn get(&self) -> Marks {
        self.held.lock().marks
    }

    /// Whether the folder may lack what this node was told.
    pub(super) fn is_copy(&self) -> bool {
        self.held.lock().is_copy
    }

    /// Whether this process has been part of a cluster that served. Otherwise all that it knows is from its disk.
    pub(super) fn has_served(&self) -> bool {
        self.has_served.load(Relaxed)
    }

    pub(super) fn note_serving(&self) {
        self.has_served.store(true, Relaxed);
    }

    /// In memory, until the next [`Self::write`].
    pub(super) fn raise(&self, news: Marks) {
        let mut held = self.held.lock();
        held.marks = held.marks.and(news);
    }

    /// The same, with those of a coordinator that is serving. They make up for whatever a copy lacked.
    pub(super) fn bring_up_to(&self, news: Marks) {
        let mut held = self.held.lock();
        *held = Held { marks: held.marks.and(news), is_copy: false };
        self.note_serving();
    }

    pub(super) fn forget(&self) {
        self.held.lock().marks = Marks::default();
    }

    /// A disk that is full or failing holds nothing up: the mirrors are what makes a change safe.
    pub(super) async fn write(&self) {
        let mut written = self.written.clone().lock_owned().await;
        let (dir, held) = (self.dir.clone(), *self.held.lock());
        if *written == Some(held) {
            return;
        }
        let contents = move |file: &File| {
            let written_to = birth(file).filter(|_| !held.is_copy);
            let body = postcard::to_stdvec(&(held.marks, written_to)).unwrap_or_default();
            [&xxh3_64(&body).to_le_bytes()[..], &body].concat()
        };
        let write = move || replace_file_with(&dir, FILE, contents).map(|()| *written = Some(held));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::debug!(%error, "could not note how far the catalog has gone");
        }
    }
}

impl Request for ToWorker<Marks> {
    const METHOD: &'static str = "note_marks";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecallMarks;

impl Request for ToWorker<RecallMarks> {
    const METHOD: &'static str = "recall_marks";
    type Reply = Marks;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForgetMarks;

impl Request for ToWorker<ForgetMarks> {
    const METHOD: &'static str = "forget_marks";
    type Reply = ();
}

pub(super) fn routes(router: Router, node: &Arc<Member>) -> Router {
    router
        .call(with(node, |node, request: ToWorker<Marks>| async move {
            match request.if_for(&node)? {
                news @ Marks { acknowledged: 0, .. } => node.marks.raise(news),
                news => node.marks.bring_up_to(news),
            }
            node.marks.write().await;
            Ok(())
        }))
        .call(with(node, |node, request: ToWorker<RecallMarks>| async move {
            request.if_for(&node).map(|RecallMarks| node.marks.get())
        }))
        .call(with(node, |node, request: ToWorker<ForgetMarks>| async move {
            request.if_for(&node)?;
            node.marks.forget();
            node.marks.write().await;
            Ok(())
        }))
}

impl Metastore {
    /// The workers that are told, of those that answer.
    pub(super) fn markers<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        let answers = |worker: &Worker| !self.peers.is_silent(&worker.address);
        snapshot.one_on_each_host(PARTITION, answers).take(HOSTS_TOLD).collect()
    }

    pub(super) async fn mark_acknowledged(&self, version: u64) {
        let (cluster, fingerprint) = (self.catalog.cluster(), self.catalog.fingerprint(version));
        self.spread(Marks { cluster, acknowledged: version, fingerprint, shown: 0 }).await
    }

    pub(super) async fn mark_shown(&self, version: u64) {
        self.spread(Marks { cluster: self.catalog.cluster(), shown: version, ..Marks::default() }).await
    }

    async fn spread(&self, news: Marks) {
        self.marks.raise(news);
        let (marks, snapshot) = (self.marks.get(), self.catalog.known());
        let noting = join_all(self.markers(&snapshot).into_iter().map(|worker| self.order(worker, marks)));
        let _ = tokio::join!(
            timeout(LAPSE, self.marks.write()),
            timeout(NOTE_WITHIN, noting),
            self.tell_others()
        );
    }

    /// Whether the log, as far as it has been read, has the change that was acknowledged.
    pub(super) fn bears_out(&self, marks: &Marks) -> bool {
        marks.acknowledged == 0
            || Some(marks.cluster) != self.cluster()
            || self.log_has(marks.acknowledged, marks.fingerprint)
    }

    pub(crate) fn log_has(&self, version: u64, fingerprint: Fingerprint) -> bool {
        version <= self.catalog.known().version && self.catalog.fingerprint(version).matches(fingerprint)
    }
}

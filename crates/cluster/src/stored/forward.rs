//! Sending each new side file to the other holders of its segment.
//!
//! A worker wishes only for what its own tasks read, and one holder may get all of a partition's tasks for as long as
//! it is well. The other would then have to seek every key just when the first is lost. A file also costs far less to
//! send than to make, so a segment is sought once, however many copies it has.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_storage::SideName;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::folder::About;
use super::terms::Terms;
use crate::WorkerNode;
use crate::copies::{blocking, with};

const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A holder that is away for longer lays the segment out by itself, when it is first asked to read it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct NewFile {
    pub about: About,
    pub name: SideName,
    /// Of the query whose mark it has.
    pub terms: Terms,
}

#[derive(Serialize, Deserialize)]
struct KeepSideFile(NewFile, Bytes);

impl Request for KeepSideFile {
    const METHOD: &'static str = "keep_side_file";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = ();
}

/// The files that have yet to be sent. It holds only their names, so a holder that is away costs no memory.
#[derive(Default)]
pub(super) struct Outbox {
    due: Mutex<VecDeque<Delivery>>,
    posted: Notify,
}

struct Delivery {
    holder: String,
    file: NewFile,
    posted: Instant,
}

impl Outbox {
    pub fn post(&self, holders: &[String], file: NewFile) {
        let delivery =
            |holder: &String| Delivery { holder: holder.clone(), file: file.clone(), posted: Instant::now() };
        self.due.lock().extend(holders.iter().map(delivery));
        self.posted.notify_one();
    }

    /// Runs for as long as the worker does.
    pub async fn deliver(&self, node: &Arc<WorkerNode>) {
        loop {
            let (due, mut failed) = (std::mem::take(&mut *self.due.lock()), HashSet::new());
            for delivery in due.into_iter().filter(|it| it.posted.elapsed() < GIVE_UP_AFTER) {
                if failed.contains(&delivery.holder)
                    || send(node, &delivery).await.is_err_and(|it| it.is_transient())
                {
                    failed.insert(delivery.holder.clone());
                    self.due.lock().push_back(delivery);
                }
            }
            match failed.is_empty() {
                true => self.posted.notified().await,
                false => sleep(RETRY_AFTER).await,
            }
        }
    }
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let keep = with(node, keep);
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| keep(request))
}

async fn send(node: &Arc<WorkerNode>, Delivery { holder, file, .. }: &Delivery) -> Result<()> {
    let (worker, name) = (node.clone(), file.name);
    match blocking(move || worker.stored.files.read(name)).await? {
        Some(bytes) => node.peers.run(holder, &KeepSideFile(file.clone(), bytes.into())).await,
        None => Ok(()),
    }
}

/// The file is checked as the worker's own are: its id when it is opened, and its checksums when it is read.
async fn keep(node: Arc<WorkerNode>, KeepSideFile(file, bytes): KeepSideFile) -> Result<()> {
    let NewFile { about, name, terms } = file;
    let log = node.stored.follow(&node.peers, &about.join, (name.mark, &terms)).await?.log();
    blocking(move || {
        let (stored, own) = (&node.stored, node.stored.files.find(name.segment, name.column));
        *stored.budget.lock() = Some(terms.budget);
        let is_newer = own.is_none_or(|own| log.step_of(own.name.mark) < log.step_of(name.mark));
        let added = (bytes.len() as u64).saturating_sub(own.map_or(0, |own| own.bytes));
        if is_newer && node.store.keeps(name.segment) && stored.make_room(&node.store, added)? {
            stored.put(&about, name, &bytes)?;
        }
        Ok(())
    })
    .await
}

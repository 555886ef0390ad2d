//! Sending each new side file to the other holders of its segment.
//!
//! A worker wishes only for what its own tasks read, and one holder may get all of a partition's tasks for as long as
//! it is well. The other would then have to seek every key just when the first is lost. A file also costs far less to
//! send than to make, so a segment is sought once, however many copies it has. Sending is a part of laying out, so a cancel stops it.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_node::with;
use ballpark_scheduler::governor::When;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::SideName;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::folder::About;
use super::terms::Terms;
use crate::LayoutStore;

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

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeepSideFile(pub NewFile, pub Bytes);

impl Request for KeepSideFile {
    const METHOD: &'static str = "keep_side_file";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = ();
}

impl KeepSideFile {
    pub async fn send(self, node: &Arc<LayoutStore>, holder: &str) -> Result<()> {
        if holder == node.address {
            keep(node.clone(), self).await
        } else {
            node.peers.run(holder, &self).await
        }
    }
}

/// The files that have yet to be sent. It holds only their names, so a holder that is away costs no memory.
#[derive(Default)]
pub(super) struct Outbox {
    /// For each holder that is due any. One stays listed until it has arrived.
    due: Mutex<HashMap<String, VecDeque<(NewFile, Instant)>>>,
    posted: Notify,
}

impl Outbox {
    pub fn post(&self, holders: &[String], file: &NewFile) {
        for holder in holders {
            self.due.lock().entry(holder.clone()).or_default().push_back((file.clone(), Instant::now()));
        }
        self.posted.notify_one();
    }

    /// Each holder is sent one file at a time, so one that is slow or away holds up no other.
    async fn deliver(&self, node: &Arc<LayoutStore>) {
        let (mut served, mut under_way) = (HashSet::new(), FuturesUnordered::new());
        loop {
            for holder in self.due.lock().keys().filter(|&holder| served.insert(holder.clone())) {
                under_way.push(self.deliver_to(node, holder.clone()));
            }
            tokio::select! {
                () = self.posted.notified() => {}
                holder = under_way.next() => match holder {
                    Some(holder) => _ = served.remove(&holder),
                    None => return,
                },
            }
        }
    }

    async fn deliver_to(&self, node: &Arc<LayoutStore>, holder: String) -> String {
        let first = || self.due.lock().get(&holder)?.front().cloned();
        while let Some((file, posted)) = first() {
            while posted.elapsed() < GIVE_UP_AFTER
                && Box::pin(send(node, &holder, &file)).await.is_err_and(|it| it.is_transient())
            {
                sleep(RETRY_AFTER).await;
            }
            let mut due = self.due.lock();
            due.get_mut(&holder).and_then(VecDeque::pop_front);
            due.retain(|_, files| !files.is_empty());
        }
        holder
    }
}

/// Runs for as long as the worker does.
pub(super) async fn keep_forwarding(node: &Arc<LayoutStore>) {
    let outbox = &node.stored.outbox;
    let deliver = async || {
        outbox.deliver(node).await;
        Duration::ZERO
    };
    node.governor.attend(When::Leased, || !outbox.due.lock().is_empty(), deliver).await;
}

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let keep =
        with(node, |node, request| async move { node.disk.unless_stuck(keep(node.clone(), request)).await });
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| keep(request))
}

async fn send(node: &Arc<LayoutStore>, holder: &str, file: &NewFile) -> Result<()> {
    let (worker, name) = (node.clone(), file.name);
    match blocking(move || worker.stored.files.read(name)).await? {
        Some(bytes) => KeepSideFile(file.clone(), bytes.into()).send(node, holder).await,
        None => Ok(()),
    }
}

/// The file is checked as the worker's own are: its id when it is opened, and its checksums when it is read.
async fn keep(node: Arc<LayoutStore>, KeepSideFile(file, bytes): KeepSideFile) -> Result<()> {
    let NewFile { about, name, terms } = file;
    let log = node.stored.follow(&node.peers, &about.join, (name.mark, &terms)).await?.log();
    blocking(move || {
        let (stored, own) = (&node.stored, node.stored.files.find(name.segment, name.column));
        let is_newer = own.is_none_or(|own| log.step_of(own.name.mark) < log.step_of(name.mark));
        let added = (bytes.len() as u64).saturating_sub(own.map_or(0, |own| own.bytes));
        if is_newer && node.store.keeps(name.segment) && stored.make_room(&node.store, added)? {
            stored.put(&about, name, &bytes)?;
        }
        Ok(())
    })
    .await
}

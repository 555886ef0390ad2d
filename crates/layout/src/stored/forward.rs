//! Sending each new side file to the other holders of its segment.
//!
//! A worker wishes only for what its own tasks read, and one holder may get all of a partition's tasks for as long as
//! it is well. The other would then have to seek every key just when the first is lost. A file also costs far less to
//! send than to make, so a segment is sought once, however many copies it has.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_node::with;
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
    due: Mutex<Vec<Delivery>>,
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
    pub async fn deliver(&self, node: &Arc<LayoutStore>) {
        // Each holder is sent one file at a time, so one that is slow or away holds up no other.
        let (mut turns, mut under_way) =
            (HashMap::<_, Arc<tokio::sync::Mutex<()>>>::new(), FuturesUnordered::new());
        loop {
            for delivery in std::mem::take(&mut *self.due.lock()) {
                let turn = turns.entry(delivery.holder.clone()).or_default().clone();
                under_way.push(async move {
                    let _turn = turn.lock().await;
                    while delivery.posted.elapsed() < GIVE_UP_AFTER
                        && Box::pin(send(node, &delivery)).await.is_err_and(|it| it.is_transient())
                    {
                        sleep(RETRY_AFTER).await;
                    }
                });
            }
            tokio::select! {
                () = self.posted.notified() => {}
                Some(()) = under_way.next() => {}
            }
        }
    }
}

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let keep =
        with(node, |node, request| async move { node.disk.unless_stuck(keep(node.clone(), request)).await });
    // A task gives up on a silent holder sooner than a call does.
    router.task(move |request, _| keep(request))
}

async fn send(node: &Arc<LayoutStore>, Delivery { holder, file, .. }: &Delivery) -> Result<()> {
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

//! A worker's part in exact attempts: it keeps a sandbox open for each, for as long as the lease lasts.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_transport::{Request, Router, StageHost};
use datafusion_distributed::Worker;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use uuid::Uuid;

use super::allowance::{Allowance, ExactLimits};
use super::read::{Read, Reader};
use super::sandbox::Sandbox;
use super::session::Setting;
use crate::WorkerNode;

/// Bounds a worker's memory, together with each sandbox's own limit.
pub const MAX_HOSTED: usize = 4;
/// The code of the error for one attempt too many.
pub const BUSY: &str = "busy";

const PING_EVERY: Duration = Duration::from_millis(500);

/// A task that ends by itself only when another member stops answering this one. Its reply is that member.
/// Otherwise the sandbox closes with its lease.
#[derive(Serialize, Deserialize)]
pub struct Host {
    pub attempt: Uuid,
    pub row_bytes: usize,
    pub members: Vec<String>,
}

impl Request for Host {
    const METHOD: &'static str = "exact.host";
    type Reply = String;
}

/// Asks for the numbers of the pieces read since the last report. The reply is `None` unless the sandbox
/// is open, and an error unless it is sound.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub attempt: Uuid,
}

impl Request for Report {
    const METHOD: &'static str = "exact.report";
    type Reply = Option<Vec<u32>>;
}

pub struct Hosted {
    attempts: Mutex<HashMap<Uuid, Open>>,
    allowance: Allowance,
}

struct Open {
    sandbox: Sandbox,
    reader: Arc<Reader>,
    worker: Worker,
}

impl Hosted {
    pub fn new(dir: &Path, threads: usize, limits: ExactLimits) -> Self {
        Self { attempts: Mutex::default(), allowance: Allowance::new(dir, threads, limits) }
    }

    fn report(&self, attempt: Uuid) -> Result<Option<Vec<u32>>> {
        let attempts = self.attempts.lock();
        attempts.get(&attempt).map(|open| open.sandbox.check().map(|()| open.reader.newly_read())).transpose()
    }

    fn stage_host(&self, attempt: Uuid) -> Option<StageHost> {
        let host =
            |open: &Open| StageHost { worker: open.worker.clone(), runtime: open.sandbox.handle.clone() };
        self.attempts.lock().get(&attempt).map(host)
    }
}

pub fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let [hosts, reports, reads, stages] = std::array::from_fn(|_| node.clone());
    router
        .task(move |task: Host, _| host(hosts.clone(), task))
        .call(move |call: Report| std::future::ready(reports.exact.report(call.attempt)))
        .task(move |read: Read, _| read.answer(reads.clone()))
        .stages(move |attempt| stages.exact.stage_host(attempt))
}

async fn host(node: Arc<WorkerNode>, Host { attempt, row_bytes, members }: Host) -> Result<String> {
    let sandbox = Sandbox::open(node.exact.allowance.clone()).await?;
    let reader = Reader::new(&node.peers, Some(node.clone()));
    let worker = Setting::new(attempt, row_bytes, &node.peers, &reader, &sandbox)?.into_worker();

    let _closing = {
        let mut attempts = node.exact.attempts.lock();
        if attempts.len() >= MAX_HOSTED {
            return Err(Error::transient(
                BUSY,
                format!("{} is running {MAX_HOSTED} exact queries", node.name),
            ));
        }
        attempts.insert(attempt, Open { sandbox, reader, worker });
        Closing { hosted: &node.exact, attempt }
    };
    // A stream across a cut link neither ends nor fails.
    let until_unheard = async |member: String| {
        sleep(PING_EVERY).await;
        while node.peers.ping(&member).await.is_ok() {
            sleep(PING_EVERY).await;
        }
        member
    };
    let mut others: FuturesUnordered<_> =
        members.into_iter().filter(|it| *it != node.address).map(until_unheard).collect();
    match others.next().await {
        Some(unheard) => Ok(unheard),
        None => std::future::pending().await,
    }
}

struct Closing<'a> {
    hosted: &'a Hosted,
    attempt: Uuid,
}

impl Drop for Closing<'_> {
    /// The attempt leaves the list before its sandbox closes, so no report can vouch for a stream that the
    /// closing cut short. Its plans may hold gigabytes, which are not freed on a network thread.
    fn drop(&mut self) {
        let Some(Open { sandbox, worker, .. }) = self.hosted.attempts.lock().remove(&self.attempt) else {
            return;
        };
        drop(sandbox);
        tokio::task::spawn_blocking(move || drop(worker));
    }
}

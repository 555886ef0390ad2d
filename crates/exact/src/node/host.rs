//! A worker's part in exact attempts: it keeps a sandbox open for each, for as long as the lease lasts.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use ballpark_error::{Code, Error, Result};
use ballpark_scheduler::cost::Cost;
use ballpark_transport::{Request, Router, StageHost};
use datafusion_distributed::{ChannelResolver, Worker, WorkerChannel};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use url::{Position, Url};
use uuid::Uuid;

use super::allowance::{Allowance, ExactLimits, Resources};
use super::sandbox::{Presence, Sandbox};
use super::turns::{Asker, Turn, Turns};
use crate::Holder;
use crate::cuts::ListSilent;
use crate::physical::{Checkpoint, Checkpoints, Manner, Setting};
use crate::scan::{Read, Reader};

/// The usual number of turns. It bounds a worker's memory, together with each sandbox's own limit.
pub const MAX_HOSTED: usize = 4;

const PING_EVERY: Duration = Duration::from_millis(500);
/// Attempts that each hold a turn that another wants would wait for ever. So one that waits only for its elders soon gives
/// up all of its turns and asks again. So does any in the end, since two workers may disagree on who is the elder.
const WAIT_FOR_ELDERS: Duration = Duration::from_secs(2);
const LONGEST_WAIT: Duration = Duration::from_secs(20);
/// How long checkpoints wait for their query's next attempt.
const CHECKPOINTS_WAIT: Duration = Duration::from_secs(10);

/// A task that ends by itself only when a member that this one reads from stops answering. Its reply is that member.
/// Otherwise the sandbox closes with its lease.
#[derive(Serialize, Deserialize)]
pub struct Host {
    pub query: Uuid,
    pub attempt: Uuid,
    pub row_bytes: usize,
    pub manner: Manner,
    pub user: u32,
    pub age: Duration,
    /// Whether an earlier attempt had to make way for other queries.
    pub was_crowded: bool,
}

impl Request for Host {
    const METHOD: &'static str = "exact.host";
    type Reply = String;
}

/// Asks for the numbers of the pieces read since the last report, and the cost so far. The reply is `None` unless the sandbox
/// is open, and an error unless it is sound.
#[derive(Serialize, Deserialize)]
pub struct Report {
    pub attempt: Uuid,
}

impl Request for Report {
    const METHOD: &'static str = "exact.report";
    type Reply = Option<(Vec<u32>, Cost)>;
}

/// Asks what this worker has kept from the earlier attempts of an open one's query.
#[derive(Serialize, Deserialize)]
pub struct ListCheckpoints {
    pub attempt: Uuid,
}

impl Request for ListCheckpoints {
    const METHOD: &'static str = "exact.checkpoints";
    type Reply = Vec<Checkpoint>;
}

/// Asks how much memory and disk a worker could give an attempt.
#[derive(Serialize, Deserialize)]
pub struct Capacity;

impl Request for Capacity {
    const METHOD: &'static str = "exact.capacity";
    type Reply = Resources;
}

pub struct Hosted {
    turns: Arc<Turns>,
    attempts: Mutex<HashMap<Uuid, Open>>,
    /// By query. An attempt holds them while it is open, and for a while after.
    checkpoints: Mutex<HashMap<Uuid, Weak<Checkpoints>>>,
    allowance: Allowance,
}

struct Open {
    sandbox: Sandbox,
    /// How long it waited for its turn.
    queued: Duration,
    reader: Arc<Reader>,
    checkpoints: Arc<Checkpoints>,
    /// Until the sandbox closes.
    worker: Option<(Worker, Presence)>,
}

impl Hosted {
    pub fn new(dir: &Path, threads: usize, limits: ExactLimits) -> Self {
        let allowance = Allowance::new(dir, threads, limits);
        let turns = Turns::new(MAX_HOSTED);
        Self { turns, attempts: Mutex::default(), checkpoints: Mutex::default(), allowance }
    }

    async fn turn(&self, asker: Asker) -> Result<Turn> {
        let began = Instant::now();
        let patience = async {
            sleep(WAIT_FOR_ELDERS).await;
            while !self.turns.are_all_older_than(asker) && began.elapsed() < LONGEST_WAIT {
                sleep(PING_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            turn = self.turns.take(asker) => Ok(turn),
            () = patience => Err(Error::transient(Code::Busy, "a worker is running as many exact queries as it can")),
        }
    }

    fn report(&self, attempt: Uuid) -> Result<Option<(Vec<u32>, Cost)>> {
        let report = |open: &Open| {
            let soundness = open.sandbox.soundness();
            soundness.check().map(|()| (open.reader.newly_read(), soundness.cost(open.queued)))
        };
        self.attempts.lock().get(&attempt).map(report).transpose()
    }

    fn list_checkpoints(&self, attempt: Uuid) -> Vec<Checkpoint> {
        self.attempts.lock().get(&attempt).map(|open| open.checkpoints.list()).unwrap_or_default()
    }

    fn checkpoints_of(&self, query: Uuid) -> Arc<Checkpoints> {
        let mut all = self.checkpoints.lock();
        all.retain(|_, kept| kept.strong_count() > 0);
        let kept = all.get(&query).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(query, Arc::downgrade(&kept));
        kept
    }

    fn stage_host(&self, attempt: Uuid) -> Option<StageHost> {
        let attempts = self.attempts.lock();
        let open = attempts.get(&attempt)?;
        Some(StageHost { worker: open.worker.as_ref()?.0.clone(), runtime: open.sandbox.handle.clone() })
    }
}

pub fn routes(router: Router, node: Arc<dyn Holder>) -> Router {
    let [hosts, reports, lists, sizes, links, reads, stages] = std::array::from_fn(|_| node.clone());
    router
        .task(move |task: Host, _| host(hosts.clone(), task))
        .call(move |call: Report| std::future::ready(reports.hosted().report(call.attempt)))
        .call(move |call: ListCheckpoints| {
            std::future::ready(Ok(lists.hosted().list_checkpoints(call.attempt)))
        })
        .call(move |Capacity| sizes.hosted().allowance.clone().resources())
        .call(move |ListSilent| std::future::ready(Ok(links.peers().silent())))
        .task(move |read: Read, _| read.answer(reads.clone()))
        .stages(move |attempt| stages.hosted().stage_host(attempt))
}

async fn host(node: Arc<dyn Holder>, task: Host) -> Result<String> {
    let Host { query, attempt, row_bytes, manner, user, age, was_crowded } = task;
    let (hosted, peers) = (node.hosted(), node.peers());
    let checkpoints = hosted.checkpoints_of(query);
    let asker = Asker { query, ..Asker::new(user, age) };
    let arrived = Instant::now();
    let _turn = hosted.turn(asker).await?;
    let mut allowance = hosted.allowance.clone().in_manner(manner);
    allowance.holder = Some(node.clone());
    let sandbox = Sandbox::open(allowance, asker, was_crowded).await?;
    let (reader, sources) =
        (Reader::new(peers, Some(node.clone())), Arc::<Mutex<BTreeSet<String>>>::default());
    let channels = Noting { channels: peers.stage_channels(attempt), sources: sources.clone() };
    let worker = Setting::new(row_bytes, manner, channels, &reader, node.sink(), &sandbox)?
        .sending_from(node.address())?
        .into_worker(checkpoints.clone());

    let (soundness, worker) = (sandbox.soundness(), Some((worker, sandbox.presence())));
    hosted
        .attempts
        .lock()
        .insert(attempt, Open { sandbox, queued: arrived.elapsed(), reader, checkpoints, worker });
    let _closing = Closing { hosted, attempt };
    // A stream across a cut link neither ends nor fails.
    loop {
        if timeout(PING_EVERY, soundness.closed()).await.is_ok() {
            // Others are waiting for its memory. It stays listed, so that a report can say why it closed.
            let worker = hosted.attempts.lock().get_mut(&attempt).and_then(|open| open.worker.take());
            tokio::task::spawn_blocking(move || drop(worker));
            return std::future::pending().await;
        }
        // It reads its own stages through the network too.
        let sources = sources.lock().clone().into_iter();
        let ping = async |source: String| peers.ping(&source).await.err().map(|_| source);
        let mut pings: FuturesUnordered<_> = sources.map(ping).collect();
        while let Some(pinged) = pings.next().await {
            if let Some(unheard) = pinged {
                return Ok(unheard);
            }
        }
    }
}

/// Notes the members whose stages this one reads. They are few unless the query shuffles many rows.
struct Noting<C> {
    channels: C,
    sources: Arc<Mutex<BTreeSet<String>>>,
}

#[async_trait]
impl<C: ChannelResolver + Send + Sync> ChannelResolver for Noting<C> {
    async fn get_worker_client_for_url(
        &self,
        url: &Url,
    ) -> datafusion::common::Result<Box<dyn WorkerChannel>> {
        self.sources.lock().insert(url[Position::BeforeHost..Position::AfterPort].into());
        self.channels.get_worker_client_for_url(url).await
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
        let Some(Open { sandbox, worker, checkpoints, .. }) =
            self.hosted.attempts.lock().remove(&self.attempt)
        else {
            return;
        };
        drop(sandbox);
        tokio::task::spawn_blocking(move || drop(worker));
        tokio::spawn(async move {
            sleep(CHECKPOINTS_WAIT).await;
            drop(checkpoints);
        });
    }
}

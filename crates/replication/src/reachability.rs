//! Telling an outage from being cut off.
//!
//! A coordinator that cannot reach some workers sees the same in both. In an outage its clients should wait, since
//! moving would only throw their work away. If it is cut off, they should go to another coordinator at once, and only
//! they may be able to reach one. So it asks the others whether they reach those workers:
//!
//! | The others say | It reaches most workers | It does not |
//! |---|---|---|
//! | that one of them does | move | move |
//! | nothing, in one case or more | wait | move |
//! | that none of them does | wait | wait |
//!
//! A worker that comes back is heard by one coordinator before the others, and a very slow one by each now and then. So while
//! most workers are in reach, one counts only once another coordinator has been ahead with it for a few seconds, or if the
//! path to it is found broken after that one has reached it.
//!
//! While many workers answer late, it is an overload, and every coordinator sees the same. Moving a query would add to it.
//!
//! Only work that cannot go on here is told to move, by the transient error `cut_off`. The only coordinator of a
//! cluster never says it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Located, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_node::with;
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::Replication;

/// So many workers are asked about, whatever the cluster's size.
const SAMPLE: usize = 16;
const PING_WITHIN: Duration = Duration::from_millis(400);
/// It is also the least that a survey takes, by when a worker that had only just come back has been heard here too.
const REPLY_WITHIN: Duration = Duration::from_millis(700);
/// Two tries fit in a survey.
const CONNECT_WITHIN: Duration = Duration::from_millis(350);
const FRESH_FOR: Duration = Duration::from_millis(100);
/// When an outage ends, one coordinator's links may take this much longer than another's to be made again.
const RECONNECTING: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Verdict {
    /// Nobody is known to be better placed.
    #[default]
    Stay,
    Move,
    /// And it reaches too few hosts for any load, or too little of the cluster to commit one.
    Isolated,
}

#[derive(Default)]
pub struct Reachability {
    /// The last one, which all who wait share. Locked while one is under way.
    survey: Mutex<Survey>,
    found_isolated: parking_lot::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Survey {
    verdict: Verdict,
    ended: Option<Instant>,
    outage_confirmed: Option<Instant>,
    /// Since when another coordinator has been known to reach each worker that is silent here.
    reached_by_others: HashMap<String, Instant>,
}

/// Which of these addresses answer you?
#[derive(Serialize, Deserialize)]
struct Reach(Vec<String>);

impl Request for Reach {
    const METHOD: &'static str = "reach";
    type Reply = Vec<String>;
}

pub fn routes(router: Router, replication: &Arc<Replication>) -> Router {
    router.call(with(replication, |replication, Reach(addresses)| async move {
        Ok(replication.answering(&addresses).await)
    }))
}

impl Replication {
    /// Drops work that needs the workers, such as a load, if this coordinator turns out to be cut off from them.
    pub async fn unless_cut_off<T>(&self, work: impl Future<Output = Result<T>>, advice: &str) -> Result<T> {
        let cut_off = async {
            sleep(LOOK_EVERY).await;
            while self.verdict().await != Verdict::Isolated {
                sleep(LOOK_EVERY).await;
            }
            self.cut_off(advice)
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            error = cut_off => Err(error),
        }
    }

    pub fn cut_off(&self, advice: &str) -> Error {
        let message =
            format!("{} is cut off from workers that another coordinator may reach; {advice}", self.name);
        Error::transient(Code::CutOff, message)
    }

    /// By a survey that has only just ended.
    pub fn is_isolated(&self) -> bool {
        self.reachability.found_isolated.lock().is_some_and(|then| then.elapsed() < 2 * REPLY_WITHIN)
    }

    pub(crate) async fn require_not_cut_off_from(&self, table: &Table) -> Result<()> {
        if self.others().is_empty() {
            return Ok(());
        }
        let snapshot = self.catalog.known();
        let sets = table
            .segments
            .by_holders()
            .map(|alike| Located::file_of(&alike[0], &snapshot).holders)
            .collect_vec();
        let holders = sets.iter().flatten().unique().cloned().collect_vec();
        let answering = self.answering(&holders).await;
        if sets.iter().all(|holders| holders.iter().any(|holder| answering.contains(holder))) {
            return Ok(());
        }
        // By then those that do not answer are known as silent.
        sleep(REPLY_WITHIN).await;
        match self.verdict().await {
            Verdict::Stay => Ok(()),
            _ => Err(self.cut_off("ask another")),
        }
    }

    pub async fn verdict(&self) -> Verdict {
        let mut survey = self.reachability.survey.lock().await;
        if survey.ended.is_none_or(|ended| ended.elapsed() > FRESH_FOR) {
            survey.verdict = self.survey(&mut survey).await;
            survey.ended = Some(Instant::now());
            *self.reachability.found_isolated.lock() =
                survey.ended.filter(|_| survey.verdict == Verdict::Isolated);
        }
        survey.verdict
    }

    async fn survey(&self, Survey { outage_confirmed, reached_by_others, .. }: &mut Survey) -> Verdict {
        let (snapshot, others) = (self.catalog.known(), self.others());
        let workers = || snapshot.workers.values().map(|worker| worker.address.clone());
        let silent = workers().filter(|worker| self.peers.is_silent(worker));
        let silent = Reach(silent.choose_multiple(&mut rand::rng(), SAMPLE));
        if silent.0.is_empty() || others.is_empty() {
            return Verdict::Stay;
        }
        let sample = workers().choose_multiple(&mut rand::rng(), SAMPLE);
        let comparing = async {
            let replies = self.ask_others_to(&silent).await;
            let reached = replies.iter().flatten().flatten().unique().cloned();
            let broken = join_all(reached.map(with_a_broken_path).collect_vec()).await;
            (replies, broken)
        };
        let (answering, (replies, broken), ()) =
            tokio::join!(self.answering(&sample), comparing, sleep(REPLY_WITHIN));
        let is_path_broken = broken.iter().flatten().any(|worker| self.peers.is_silent(worker));

        let answering_count = answering.len();
        let reaches_most = 2 * answering_count > sample.len();
        let reached =
            replies.iter().flatten().flatten().filter(|worker| self.peers.is_silent(worker)).collect_vec();
        reached_by_others.retain(|worker, since| {
            !self.peers.has_answered_since(worker, *since)
                && (reached.contains(&worker) || !silent.0.contains(worker))
        });
        let since = |worker: &String| *reached_by_others.entry(worker.clone()).or_insert_with(Instant::now);
        let is_outdone = reached
            .into_iter()
            .map(since)
            .min()
            .is_some_and(|since| !reaches_most || is_path_broken || since.elapsed() > RECONNECTING);
        if replies.iter().all(|reply| reply.as_ref().is_some_and(Vec::is_empty)) && !reaches_most {
            *outage_confirmed = Some(Instant::now());
        }
        let may_be_outdone = is_outdone || !reaches_most && replies.contains(&None);
        let is_an_outage = outage_confirmed.is_some_and(|then| then.elapsed() < RECONNECTING);
        if !may_be_outdone || is_an_outage || self.peers.is_overloaded() {
            return Verdict::Stay;
        }
        let answering = snapshot.workers.values().filter(|worker| answering.contains(&worker.address));
        let hosts = answering.unique_by(|worker| &worker.host).count();
        // One that is cut off with its whole zone still reaches several hosts.
        let is_in_a_minority = is_outdone && 2 * answering_count < sample.len()
            || !reaches_most && self.catalog.standing().unread_for() > ballpark_catalog::LAPSE;
        if hosts < snapshot.hosts_needed() || is_in_a_minority { Verdict::Isolated } else { Verdict::Move }
    }

    /// Of the workers that are silent here, up to a sample's worth.
    pub(crate) async fn count_reached_only_by_others(&self) -> usize {
        let snapshot = self.catalog.known();
        let workers = snapshot.workers.values().map(|worker| worker.address.clone());
        let silent = Reach(workers.filter(|worker| self.peers.is_silent(worker)).take(SAMPLE).collect());
        if silent.0.is_empty() {
            return 0;
        }
        self.ask_others_to(&silent).await.into_iter().flatten().flatten().unique().count()
    }

    async fn ask_others_to(&self, reach: &Reach) -> Vec<Option<Vec<String>>> {
        let ask =
            async |other: &String| timeout(REPLY_WITHIN, self.peers.call(other, reach)).await.ok()?.ok();
        join_all(self.others().iter().map(ask)).await
    }

    async fn answering(&self, addresses: &[String]) -> Vec<String> {
        let ping = async |address: &String| {
            matches!(timeout(PING_WITHIN, self.peers.ping(address)).await, Ok(Ok(())))
                .then(|| address.clone())
        };
        join_all(addresses.iter().map(ping)).await.into_iter().flatten().collect()
    }
}

/// The worker, if new connections to it get no word. Those wait out no pause that an earlier cut has left, and its kernel
/// takes them however slow it is.
async fn with_a_broken_path(worker: String) -> Option<String> {
    let is_unanswered = async || timeout(CONNECT_WITHIN, TcpStream::connect(&worker)).await.is_err();
    (is_unanswered().await && is_unanswered().await).then_some(worker)
}

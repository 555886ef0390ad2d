//! No bounds narrow while a partition that the query needs is out of reach.
//!
//! That a round is whole does not show that. Its rows may have been read well before it is published: it waits for its
//! slowest task, for a shuffle's owners, for other blocks, or for its coordinator. So the holders of a round that has
//! taken long are asked whether they are still there. If some segment has none, the round is held back until the next is whole.
//! They are asked again if the round then waits on its way to the client, as it does in a coordinator that is paused.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use ballpark_node::until;
use ballpark_transport::Peers;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;

use crate::task::Layout;

/// A worker is taken to be in reach for this long after it was. The client is promised a second.
const LATELY: Duration = Duration::from_millis(400);

/// What a round was read from.
#[derive(Clone)]
pub(super) struct Sources {
    began: Instant,
    stages: Vec<Layout>,
    /// The holders that were silent as a stage began. If none of a segment's has come back, it was read from a cache.
    silent: HashSet<String>,
}

/// The question whether all that a round was read from is still there.
pub(super) struct Reach {
    /// One for each block.
    sources: Vec<Sources>,
    peers: Peers,
    /// Before its first answer, which a pause may make old.
    asked: Instant,
}

impl Reach {
    pub fn of<'a>(sources: impl IntoIterator<Item = &'a Sources>, peers: &Peers) -> Self {
        Self { sources: sources.into_iter().cloned().collect(), peers: peers.clone(), asked: Instant::now() }
    }

    /// Whether its first answer still stands.
    pub fn is_fresh(&self) -> bool {
        self.asked.elapsed() < LATELY
    }

    pub async fn holds(&self) -> bool {
        !join_all(self.sources.iter().map(|it| it.are_in_reach(&self.peers)).collect_vec())
            .await
            .contains(&false)
    }
}

impl Sources {
    pub fn new() -> Self {
        Self { began: Instant::now(), stages: Vec::new(), silent: HashSet::new() }
    }

    /// A stage begins.
    pub fn add(&mut self, layout: &Layout, peers: &Peers) {
        let holders = layout.holdings().flatten().unique();
        self.silent.extend(holders.filter(|address| peers.is_silent(address)).cloned());
        self.stages.push(layout.clone());
    }

    /// It waits only until every segment has a holder that has answered, or one has none that is not silent.
    async fn are_in_reach(&self, peers: &Peers) -> bool {
        if self.began.elapsed() < LATELY {
            return true;
        }
        let is_absent = |address: &String| {
            self.silent.contains(address) && !peers.has_answered_since(address, self.began)
        };
        let holdings = self.stages.iter().flat_map(Layout::holdings).unique();
        let needed = holdings.filter(|holders| !holders.iter().all(is_absent)).collect_vec();
        let holders = needed.iter().copied().flatten().map(String::as_str).unique();
        let (mut present, others): (HashSet<&str>, HashSet<_>) =
            holders.partition(|address| peers.was_there_within(address, LATELY));
        let answers = others.into_iter().map(async |address| {
            tokio::select! {
                biased;
                () = until(|| peers.is_silent(address)) => None,
                is_there = peers.is_there(address, LATELY) => is_there.then_some(address),
            }
        });
        let mut answers = answers.collect::<FuturesUnordered<_>>().ready_chunks(1024);
        while !needed.iter().all(|holders| holders.iter().any(|address| present.contains(&**address))) {
            let Some(answered) = answers.next().await else { return false };
            present.extend(answered.into_iter().flatten());
        }
        true
    }
}

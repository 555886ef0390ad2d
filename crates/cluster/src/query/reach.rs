//! No bounds narrow while a partition that the query needs is out of reach.
//!
//! That a round is whole does not show that. Its rows may have been read well before it is published: it waits for its
//! slowest task, for a shuffle's owners, for other blocks, or for its coordinator. So the holders of a round that has
//! taken long are asked whether they are still there. If some segment has none, the round is held back until the next is whole.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use ballpark_transport::Peers;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::until;
use crate::task::Layout;

/// A worker is taken to be in reach for this long after it was. The client is promised a second.
const LATELY: Duration = Duration::from_millis(400);

/// What a round was read from.
#[derive(Clone)]
pub(super) struct Sources {
    began: Instant,
    /// For each of its stages, with the partitions that had no holder even as that began. Since the stage was done,
    /// either one came back or the workers had the segments in their caches.
    stages: Vec<(Layout, HashSet<u32>)>,
}

impl Sources {
    pub fn new() -> Self {
        Self { began: Instant::now(), stages: Vec::new() }
    }

    /// A stage begins.
    pub fn add(&mut self, layout: &Layout, peers: &Peers) {
        let cut_off = layout.cut_off(|address| !peers.is_silent(address));
        self.stages.push((layout.clone(), cut_off.into_iter().collect()));
    }

    /// It waits only until every segment has a holder that has answered, or one has none that is not silent.
    pub async fn are_in_reach(&self, peers: &Peers) -> bool {
        if self.began.elapsed() < LATELY {
            return true;
        }
        let holders = self.stages.iter().flat_map(|(layout, _)| layout.sources());
        let (mut present, others): (HashSet<&str>, HashSet<_>) =
            holders.partition(|address| peers.was_there_within(address, LATELY));
        let answers = others.into_iter().map(async |address| {
            tokio::select! {
                biased;
                () = until(|| peers.is_silent(address)) => None,
                answer = peers.ping(address) => answer.ok().map(|()| address),
            }
        });
        let mut answers = answers.collect::<FuturesUnordered<_>>().ready_chunks(1024);
        while self.lack_any(&present) {
            let Some(answered) = answers.next().await else { return false };
            present.extend(answered.into_iter().flatten());
        }
        true
    }

    fn lack_any(&self, present: &HashSet<&str>) -> bool {
        self.stages.iter().any(|(layout, excused)| {
            layout.cut_off(|address| present.contains(address)).iter().any(|it| !excused.contains(it))
        })
    }
}

//! Finding out which workers cannot reach each other, though the coordinator reaches them all.
//!
//! Their links take a detour through a coordinator as a rule. So a cut lasts only where a worker cannot call one either, or
//! those carry all that they can.

use std::collections::BTreeSet;
use std::time::Duration;

use ballpark_transport::{Peers, Request};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Asks a worker which nodes it finds silent. That also keeps it probing them.
#[derive(Serialize, Deserialize)]
pub struct ListSilent;

impl Request for ListSilent {
    const METHOD: &'static str = "exact.silent";
    type Reply = Vec<String>;
}

/// Both ends of each broken link among these workers.
pub async fn ends_of_cuts(peers: &Peers, workers: &BTreeSet<&String>) -> BTreeSet<String> {
    let ask = async |worker: &&String| {
        let silent = timeout(ANSWER_WITHIN, peers.call(worker, &ListSilent)).await.ok()?.ok()?;
        Some((worker.to_string(), silent))
    };
    let asked = workers.iter().filter(|worker| !peers.is_silent(worker)).map(ask).collect::<Vec<_>>();
    let answers = join_all(asked).await.into_iter().flatten().collect::<Vec<_>>();
    let answering: BTreeSet<_> = answers.iter().map(|(worker, _)| worker).collect();
    let links = answers.iter().flat_map(|(worker, silent)| silent.iter().map(move |other| [worker, other]));
    links.filter(|[_, other]| answering.contains(other)).flatten().cloned().collect()
}

/// Returns once so many looks in a row have found no cut.
pub async fn until_healed(peers: &Peers, workers: &BTreeSet<&String>, looks: u32) {
    let mut calm = 0;
    while calm < looks {
        sleep(LOOK_EVERY).await;
        calm = if ends_of_cuts(peers, workers).await.is_empty() { calm + 1 } else { 0 };
    }
}

//! A time of day that most of the cluster's machines bear out.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ballpark_catalog::{Reading, agree_on_time};
use ballpark_node::with;
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Member, Metastore};

const HOSTS_ASKED: usize = 7;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const COMPARE_EVERY: Duration = Duration::from_secs(2);
/// Until the clocks have been compared once, this machine's stands alone.
const FIRST_COMPARE_EVERY: Duration = Duration::from_millis(100);

/// For what a clock shows, believed or not.
#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Request for ReadClock {
    const METHOD: &'static str = "read_clock";
    type Reply = SystemTime;
}

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Request for AskTime {
    const METHOD: &'static str = "ask_time";
    type Reply = Duration;
}

pub(crate) fn routes(router: Router, node: &Arc<Member>) -> Router {
    router
        .call(with(node, |node, AskTime| async move { Ok(node.clock.read()) }))
        .call(with(node, |_, ReadClock| async move { Ok(SystemTime::now()) }))
}

impl Metastore {
    /// Keeps the time that the catalog's entries are stamped with near that of most machines.
    pub async fn keep_comparing_clocks(&self) {
        let mut pause = FIRST_COMPARE_EVERY;
        loop {
            let snapshot = self.catalog.known();
            let is_heard = |address: &String| *address != self.address && !self.peers.is_silent(address);
            let workers = snapshot.one_on_each_host(0, |it| is_heard(&it.address)).map(|it| &it.address);
            let asked = workers.chain(snapshot.coordinators.values().filter(|it| is_heard(it)));
            let read = async |address: &String| {
                let asked = Instant::now();
                let time = timeout(ANSWER_WITHIN, self.peers.call(address, &ReadClock)).await.ok()?.ok()?;
                Some(Reading { time, asked, answered: Instant::now() })
            };
            let readings = join_all(asked.take(HOSTS_ASKED).map(read).collect_vec()).await;
            drop(snapshot);
            let readings = readings.into_iter().flatten().collect_vec();
            if !readings.is_empty() {
                agree_on_time(readings);
                pause = COMPARE_EVERY;
            }
            sleep(pause).await;
        }
    }

    /// A time that this coordinator, and most of the hosts, have reached. `None` unless most answer, since the others may be behind.
    pub async fn cautious_time(&self) -> Option<Duration> {
        let snapshot = self.catalog.known();
        let workers = snapshot.one_on_each_host(0, |worker| !self.peers.is_silent(&worker.address));
        let asked = workers.take(HOSTS_ASKED);
        let asked = asked.map(|worker| timeout(ANSWER_WITHIN, self.peers.call(&worker.address, &AskTime)));
        let times =
            join_all(asked.collect_vec()).await.into_iter().flatten().flatten().sorted().collect_vec();
        let hosts = snapshot.one_on_each_host(0, |_| true).take(HOSTS_ASKED).count();
        Some(self.clock.read().min(*times.iter().nth_back(hosts / 2)?))
    }
}

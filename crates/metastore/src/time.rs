//! A time of day that most of the cluster's machines bear out.

use std::sync::Arc;
use std::time::Duration;

use ballpark_node::with;
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Member, Metastore};

const HOSTS_ASKED: usize = 7;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct AskTime;

impl Request for AskTime {
    const METHOD: &'static str = "ask_time";
    type Reply = Duration;
}

pub(crate) fn routes(router: Router, node: &Arc<Member>) -> Router {
    router.call(with(node, |node, AskTime| async move { Ok(node.clock.read()) }))
}

impl Metastore {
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

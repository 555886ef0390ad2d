//! Sparing a segment's holders when hundreds of workers want it at once.
//!
//! The first query after a small load has every worker fetch the same file, and three holders cannot send it
//! a thousand times. So a reader first asks a holder where to get it. The first few are served by the holder,
//! and each later one is sent to an earlier one, which passes the file on when it has it. That makes a tree,
//! and nobody sends more than a few copies. It is only advice: the holders remain behind it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::fetch::{HEDGE_AFTER, download_from, first_reply, ranked};
use super::{Located, with};
use crate::WorkerNode;

const SERVED_BY_EACH: usize = 4;
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct JoinCrowd {
    id: SegmentId,
    address: String,
}

impl Request for JoinCrowd {
    const METHOD: &'static str = "join_crowd";
    const WORKERS_MAY_ASK: bool = true;
    /// The address of the reader to fetch from, unless it is the holder itself.
    type Reply = Option<String>;
}

/// For each segment, who has lately asked for it, in order.
pub(super) struct Crowds(Mutex<(Instant, HashMap<SegmentId, Vec<String>>)>);

impl Default for Crowds {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), HashMap::new())))
    }
}

impl Crowds {
    fn admit(&self, JoinCrowd { id, address }: JoinCrowd) -> Option<String> {
        let (since, crowds) = &mut *self.0.lock();
        if since.elapsed() > FORGET_AFTER {
            (*since, *crowds) = (Instant::now(), HashMap::new());
        }
        let crowd = crowds.entry(id).or_default();
        let place = crowd.iter().position(|earlier| *earlier == address).unwrap_or_else(|| {
            crowd.push(address);
            crowd.len() - 1
        });
        (place / SERVED_BY_EACH).checked_sub(1).map(|parent| crowd[parent].clone())
    }
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    router.call(with(node, |node, join: JoinCrowd| async move { Ok(node.copies.crowds.admit(join)) }))
}

impl WorkerNode {
    pub(super) async fn download_with_crowd(&self, located: Located) -> Result<Bytes> {
        let mut holders = ranked(&self.peers, &located);
        holders.retain(|holder| *holder != self.address);
        let join = JoinCrowd { id: located.id, address: self.address.clone() };
        let began = Instant::now();
        let reader = first_reply(&self.peers, &mut holders, &join, HEDGE_AFTER).await;
        let reader = reader.map_err(|error| error.during(format_args!("segment {}", located.id)))?;
        // The slower the holders were to give mere advice, the less use it is to fall back on them.
        let patience = HEDGE_AFTER + 8 * began.elapsed();
        download_from(
            &self.peers,
            located.id,
            reader.as_deref().into_iter().chain(holders).collect(),
            patience,
            None,
        )
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_serves_more_than_a_few_and_each_is_sent_to_an_earlier_reader() {
        let (crowds, id) = (Crowds::default(), SegmentId::random());
        let mut served = HashMap::<_, usize>::new();
        for reader in 0..1000 {
            let admit = || crowds.admit(JoinCrowd { id, address: reader.to_string() });
            let parent = admit();
            assert_eq!(parent, admit(), "asking again changes the advice");
            assert!(parent.as_ref().is_none_or(|parent| parent.parse::<u32>().unwrap() < reader));
            *served.entry(parent).or_default() += 1;
        }
        assert_eq!(served.values().max(), Some(&SERVED_BY_EACH));
    }
}

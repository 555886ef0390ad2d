//! Sparing a segment's holders when hundreds of workers want it at once.
//!
//! The first query after a small load has every worker fetch the same file, and three holders cannot send it
//! a thousand times. So a reader first asks a holder where to get it. The first few are served by the holder,
//! and each later one is sent to an earlier one, which passes the file on when it has it. That makes a tree,
//! and nobody sends more than a few copies. It is only advice: the holders remain behind it.
//!
//! A correction's files are so small that the holder answers with the file itself. That costs it no more than the advice
//! would, and saves each reader a second call, most likely on a new connection.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::Located;
use ballpark_error::Result;
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::fetch::{HEDGE_AFTER, download_from, first_reply};
use crate::SegmentStore;

const SERVED_BY_EACH: usize = 4;
const SENT_AT_ONCE_BYTES: u64 = 16 << 10;
const FORGET_AFTER: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct JoinCrowd {
    id: SegmentId,
    address: String,
}

impl Request for JoinCrowd {
    const METHOD: &'static str = "join_crowd";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Advice;
}

#[derive(Serialize, Deserialize)]
enum Advice {
    /// The address of the reader to fetch from, unless it is the holder itself.
    FetchFrom(Option<String>),
    File(Bytes),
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

pub(super) fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    router.call(with(node, advise))
}

async fn advise(node: Arc<SegmentStore>, join: JoinCrowd) -> Result<Advice> {
    let (id, is_tiny) = (join.id, |file: &Arc<Segment>| file.info().bytes <= SENT_AT_ONCE_BYTES);
    if node.opened(id).is_none_or(|file| is_tiny(&file)) {
        let read = node.on_disk(move |node| {
            node.open_copy(id)
                .filter(is_tiny)
                .map(|file| file.bytes_at(0..SENT_AT_ONCE_BYTES as usize))
                .transpose()
        });
        if let Ok(Some(bytes)) = node.disk.unless_reads_stick(read).await {
            return Ok(Advice::File(bytes));
        }
    }
    Ok(Advice::FetchFrom(node.copies.crowds.admit(join)))
}

/// A table's small writes all lie on the same few holders. A reader asks the same one each time, and so dials only once.
fn in_order_for<'a>(reader: &str, holders: &'a [String], is_silent: impl Fn(&str) -> bool) -> Vec<&'a str> {
    let rank =
        |holder: &&str| (is_silent(holder), xxh3_64_with_seed(holder.as_bytes(), xxh3_64(reader.as_bytes())));
    holders.iter().map(String::as_str).filter(|holder| *holder != reader).sorted_by_cached_key(rank).collect()
}

impl SegmentStore {
    pub(super) async fn download_with_crowd(&self, located: Located) -> Result<Bytes> {
        let mut holders =
            in_order_for(&self.address, &located.holders, |holder| self.peers.is_silent(holder));
        let join = JoinCrowd { id: located.id, address: self.address.clone() };
        let began = Instant::now();
        let advice = first_reply(&self.peers, &mut holders, &join, HEDGE_AFTER).await;
        let reader = match advice.map_err(|error| error.during(format_args!("segment {}", located.id)))? {
            Advice::FetchFrom(reader) => reader,
            Advice::File(bytes) => {
                // If it is damaged, a download has the holders check their copies.
                match blocking(move || Segment::from_bytes(bytes.clone())?.verify().map(|()| bytes)).await {
                    Ok(bytes) => return Ok(bytes),
                    Err(_) => None,
                }
            }
        };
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
    fn a_reader_keeps_to_one_holder_and_the_readers_are_spread_over_all() {
        let (holders, reversed) = (["a", "b", "c"].map(String::from), ["c", "b", "a"].map(String::from));
        let first = |reader: u32| {
            let order = in_order_for(&reader.to_string(), &holders, |_| false);
            assert_eq!(order, in_order_for(&reader.to_string(), &reversed, |_| false));
            assert_eq!(in_order_for(&reader.to_string(), &holders, |it| it == order[0])[2], order[0]);
            order[0]
        };
        assert!((0..900).counts_by(first).values().all(|readers| (240..360).contains(readers)));
        assert!(!in_order_for("a", &holders, |_| false).contains(&"a"));
    }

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

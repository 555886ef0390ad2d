//! Fetching many small files that lie all over the cluster, as every worker must when it first looks a table up.
//!
//! Each file's id puts it in a range of the [grid](crate::grid). A relay fetches a range's files into its own cache, where
//! it would have put them anyway, and sends them on a *bundle* at a time. This only saves calls: a file that no relay has
//! sent is fetched from its holders, as any other is.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Located;
use ballpark_error::{Error, Result};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::FETCHES_AT_ONCE;
use super::read::Way;
use crate::SegmentStore;
use crate::grid::{Grid, MOST_ASKED_DIRECTLY};

/// A bundle ends with the file that takes it past this. A larger file is left out, since a call costs little beside it.
const BUNDLE_BYTES: usize = 4 << 20;
/// A relay that is alive but takes longer than this is passed over.
const PATIENCE: Duration = Duration::from_secs(5);

/// For each range, whoever has a bundle of it on the way holds its turn, so that no other task asks for the same files.
/// The files' own turns are not held meanwhile, or two workers that relay for each other would wait for ever.
#[derive(Default)]
pub(super) struct Turns(Mutex<HashMap<u32, Arc<tokio::sync::Mutex<()>>>>);

/// Fetch these files, and send as many of the first as make a bundle.
#[derive(Serialize, Deserialize)]
struct ReadBundle(Vec<Located>);

impl Request for ReadBundle {
    const METHOD: &'static str = "read_bundle";
    const WORKERS_MAY_ASK: bool = true;
    /// A file that is too large, or could not be had, is `None`.
    type Reply = Vec<Option<Bytes>>;
}

pub(super) fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    let read = with(node, |node, request| async move {
        node.disk.unless_reads_stick(read_bundle(node.clone(), request)).await
    });
    // A task gives up on a silent relay sooner than a call does.
    router.task(move |request, _| read(request))
}

async fn read_bundle(node: Arc<SegmentStore>, ReadBundle(files): ReadBundle) -> Result<Vec<Option<Bytes>>> {
    let fetch = async |located: Located| node.open_or_fetch(&located, Way::Alone).await.ok();
    let (mut fetching, mut bundle, mut bytes) =
        (stream::iter(files).map(fetch).buffered(FETCHES_AT_ONCE), Vec::new(), 0);
    while bytes < BUNDLE_BYTES
        && let Some(file) = fetching.next().await
    {
        let file = file.filter(|file| file.info().bytes <= BUNDLE_BYTES as u64);
        bytes += file.as_ref().map_or(0, |file| file.info().bytes as usize);
        bundle.push(file);
    }
    drop(fetching);
    node.on_disk(move |_| Ok(bundle.into_iter().map(|file| file?.bytes().ok()).collect())).await
}

impl SegmentStore {
    /// Gets those of the files that this worker lacks into its cache, as far as relays send them.
    pub(super) async fn fetch_bundles(self: &Arc<Self>, wanted: &[(SegmentId, &[String])]) -> Result<()> {
        let holders = wanted.iter().flat_map(|(_, holders)| *holders).map(String::as_str);
        let Some(grid) = Grid::of(holders, u32::MAX) else { return Ok(()) };
        let locate = |&(id, holders): &(SegmentId, &[String])| Located { id, holders: holders.to_vec() };
        let lacking = self
            .lacking(wanted.iter().filter(|it| self.opened(it.0).is_none()).map(locate).collect())
            .await?;
        if lacking.len() <= MOST_ASKED_DIRECTLY {
            return Ok(());
        }
        let ranges = lacking.into_iter().into_group_map_by(|file| file.id.as_u128() as u32 % grid.ranges);
        let fetch = |(range, files): (u32, Vec<Located>)| {
            let relays = grid.relays(&self.address, range).into_iter().map(|(relay, _)| relay.to_string());
            self.fetch_range(range, files, relays.take_while(|relay| *relay != self.address).collect())
        };
        stream::iter(ranges.into_iter().map(fetch).collect_vec())
            .buffer_unordered(FETCHES_AT_ONCE)
            .try_collect()
            .await
    }

    async fn fetch_range(
        self: &Arc<Self>,
        range: u32,
        mut files: Vec<Located>,
        mut relays: Vec<String>,
    ) -> Result<()> {
        let turns = self.copies.bundles.0.lock().entry(range).or_default().clone();
        loop {
            relays.retain(|relay| !self.peers.is_silent(relay));
            let Some(relay) = relays.first().cloned() else { return Ok(()) };
            let turn = turns.clone().lock_owned().await;
            // Other workers may share the cache.
            files = self.lacking(files).await?;
            if files.is_empty() {
                return Ok(());
            }
            // Like any fetch, a bundle outlives the task that wanted it.
            let (node, request, (done, outcome)) =
                (self.clone(), ReadBundle(files.clone()), oneshot::channel());
            self.copies.adopt(async move {
                let _turn = turn;
                _ = done.send(node.fetch_bundle(&relay, request).await);
            });
            match outcome.await.map_err(Error::bug)? {
                Some(answered) if (1..=files.len()).contains(&answered) => drop(files.drain(..answered)),
                _ => drop(relays.remove(0)),
            }
        }
    }

    /// Returns how many of the files the relay has answered for.
    async fn fetch_bundle(self: &Arc<Self>, relay: &str, request: ReadBundle) -> Option<usize> {
        let bundle = timeout(PATIENCE, self.peers.run(relay, &request)).await.ok()?.ok()?;
        let (node, answered) = (self.clone(), bundle.len());
        let keep = move || {
            for (located, bytes) in request.0.iter().zip(bundle) {
                let is_sound =
                    |bytes: &Bytes| Segment::from_bytes(bytes.clone()).and_then(|it| it.verify()).is_ok();
                _ = bytes.filter(is_sound).map(|bytes| node.cache.add(located.id, &bytes));
            }
            Ok(answered)
        };
        self.disk.unless_stuck(blocking(keep)).await.ok()
    }

    async fn lacking(self: &Arc<Self>, mut files: Vec<Located>) -> Result<Vec<Located>> {
        self.on_disk(move |node| {
            files.retain(|file| node.open_copy(file.id).is_none());
            Ok(files)
        })
        .await
    }
}

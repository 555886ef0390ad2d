//! Opening segments for whoever reads them: from this worker's copies, from its cache, or else from a holder.
//!
//! A table that is looked up is wanted by every worker at the same moment. If it lies on a few holders, the readers
//! form a [`crowd`](super::crowd). If it lies on many, the load is spread already, and a crowd would only double the
//! round trips and the connections. Each worker then fetches in an order of its own, so that all holders send
//! at once, and workers that share a cache find most files there before they come to them.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_storage::{Segment, SegmentId};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::sync::oneshot;

use super::{FETCHES_AT_ONCE, Located, download};
use crate::WorkerNode;

const MANY_HOLDERS: usize = 32;

#[derive(Clone, Copy)]
enum Way {
    WithCrowd,
    Alone,
}

impl WorkerNode {
    pub(crate) async fn segment(self: &Arc<Self>, located: &Located) -> Result<Arc<Segment>> {
        self.open_or_fetch(located, Way::WithCrowd).await
    }

    /// In the order in which they are named, each with its holders.
    pub(crate) async fn segments(
        self: &Arc<Self>,
        wanted: Vec<(SegmentId, &[String])>,
    ) -> Result<Vec<Arc<Segment>>> {
        let mut segments: Vec<_> = wanted.iter().map(|&(id, _)| self.opened(id)).collect();
        let mut absent: Vec<_> = (0..wanted.len()).filter(|&index| segments[index].is_none()).collect();
        absent.shuffle(&mut rand::rng());
        let holders: HashSet<_> = absent.iter().flat_map(|&index| wanted[index].1).collect();
        let way = if holders.len() < MANY_HOLDERS { Way::WithCrowd } else { Way::Alone };

        let open = async |index: usize| {
            let located = Located { id: wanted[index].0, holders: wanted[index].1.to_vec() };
            self.open_or_fetch(&located, way).await.map(|found| (index, found))
        };
        let mut opening = stream::iter(absent).map(open).buffer_unordered(FETCHES_AT_ONCE);
        while let Some((index, segment)) = opening.try_next().await? {
            segments[index] = Some(segment);
        }
        Ok(segments.into_iter().flatten().collect())
    }

    /// Never blocks.
    pub(crate) fn opened(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.store.opened(id).or_else(|| self.cache.opened(id))
    }

    async fn open_or_fetch(self: &Arc<Self>, located: &Located, way: Way) -> Result<Arc<Segment>> {
        let id = located.id;
        if let Some(segment) = self.opened(id) {
            return Ok(segment);
        }
        let turn = self.copies.turn(id).await;
        if let Some(segment) = self.on_disk(move |node| Ok(node.open_copy(id))).await? {
            return Ok(segment);
        }
        let place = self.copies.readers.clone().acquire_owned().await;
        // A fetch that has begun outlives the task that wanted it. Otherwise, when fetches are slow, hedging
        // would cancel each one half way, and the next task would begin it again.
        let (node, located, (done, outcome)) = (self.clone(), located.clone(), oneshot::channel());
        self.copies.adopt(async move {
            let fetched = async {
                let _place = place;
                let bytes = match way {
                    Way::WithCrowd => node.download_with_crowd(located).await?,
                    Way::Alone => download(&node.peers, &located).await?,
                };
                node.in_turn(turn, move |node| node.cache.add(id, &bytes)).await
            };
            _ = done.send(fetched.await);
        });
        outcome.await.map_err(Error::bug)?
    }
}

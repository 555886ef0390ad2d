//! Opening segments for whoever reads them: from this worker's copies, from its cache, or else from a holder.
//!
//! A table that is looked up is wanted by every worker at the same moment. If it lies on a few holders, the readers
//! form a [`crowd`](super::crowd). If it lies on many, the load is spread already, and a crowd would only double the
//! round trips and the connections. But each worker would call all the others, so the files come in
//! [`bundles`](super::bundles). Whatever is left, each worker fetches in an order of its own, so that all holders send at once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ballpark_catalog::{Located, LocatedSegment, SegmentSpec};
use ballpark_error::{Code, Error, Result};
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Mask, Segment, SegmentId};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::sync::oneshot;

use super::{FETCHES_AT_ONCE, download};
use crate::SegmentStore;

const MANY_HOLDERS: usize = 32;

#[derive(Clone, Copy)]
pub(super) enum Way {
    WithCrowd,
    Alone,
}

/// One version of a segment, and where its files are. Many of these can borrow the same lists.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub spec: &'a SegmentSpec,
    pub holders: &'a [String],
    /// It may have other segments' too.
    pub mask_files: &'a [Located],
}

impl<'a> From<&'a LocatedSegment> for Wanted<'a> {
    fn from(LocatedSegment { spec, holders, mask_files }: &'a LocatedSegment) -> Self {
        Self { spec, holders, mask_files }
    }
}

impl SegmentStore {
    pub async fn segment(self: &Arc<Self>, located: &LocatedSegment) -> Result<Arc<Segment>> {
        Ok(self.segments(vec![located.into()]).await?.remove(0))
    }

    /// Opens segments as their tables have them, in the order in which they are named.
    pub async fn segments(self: &Arc<Self>, wanted: Vec<Wanted<'_>>) -> Result<Vec<Arc<Segment>>> {
        let mut segments = self.files(wanted.iter().map(|it| (it.spec.id(), it.holders)).collect()).await?;
        let mut unknown = Vec::new();
        for (at, it) in wanted.iter().enumerate().filter(|(_, it)| !it.spec.version.deleted.is_empty()) {
            match self.copies.masks.get(it.spec.version) {
                Some(mask) => segments[at] = segments[at].masked(mask).into(),
                None => unknown.push(at),
            }
        }
        if !unknown.is_empty() {
            let masks =
                self.masks(unknown.iter().map(|&at| (segments[at].clone(), wanted[at])).collect()).await?;
            unknown
                .into_iter()
                .zip(masks)
                .for_each(|(at, mask)| segments[at] = segments[at].masked(mask).into());
        }
        segments
            .into_iter()
            .zip(wanted)
            .map(|(segment, it)| segment.mapped(it.spec.columns.as_ref()))
            .collect()
    }

    async fn masks(self: &Arc<Self>, wanted: Vec<(Arc<Segment>, Wanted<'_>)>) -> Result<Vec<Arc<Mask>>> {
        let mut holders = HashMap::new();
        for (_, Wanted { spec, mask_files, .. }) in &wanted {
            for &id in &spec.mask_files {
                let listed =
                    || mask_files.iter().find(|file| file.id == id).map_or(&[][..], |file| &file.holders);
                holders.entry(id).or_insert_with(listed);
            }
        }
        let files = self.files(holders.into_iter().collect()).await?;
        let specs: Vec<_> = wanted.into_iter().map(|(segment, it)| (segment, it.spec.clone())).collect();
        self.read_checked(files, move |node, files| {
            let assemble = |(segment, spec): &(Arc<Segment>, _)| {
                node.copies.masks.assemble(segment, spec, |id| &files[&id])
            };
            specs.iter().map(assemble).collect()
        })
        .await
    }

    /// Reads some files away from the network's threads, and has the copies checked if one turns out to be bad.
    pub async fn read_checked<T: Send + 'static>(
        self: &Arc<Self>,
        files: Vec<Arc<Segment>>,
        read: impl FnOnce(&Self, &HashMap<SegmentId, Arc<Segment>>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let files: HashMap<_, _> = files.into_iter().map(|file| (file.info().id, file)).collect();
        let (node, ids) = (self.clone(), Vec::from_iter(files.keys().copied()));
        let outcome = blocking(move || read(&node, &files)).await;
        if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
            self.distrust(&ids).await;
        }
        outcome
    }

    /// A file with all its rows, deleted or not.
    pub async fn file(self: &Arc<Self>, located: &Located) -> Result<Arc<Segment>> {
        self.open_or_fetch(located, Way::WithCrowd).await
    }

    /// The same for many files, in the order in which they are named, each with its holders.
    pub async fn files(self: &Arc<Self>, wanted: Vec<(SegmentId, &[String])>) -> Result<Vec<Arc<Segment>>> {
        let mut segments: Vec<_> = wanted.iter().map(|&(id, _)| self.opened(id)).collect();
        let mut absent: Vec<_> = (0..wanted.len()).filter(|&index| segments[index].is_none()).collect();
        absent.shuffle(&mut rand::rng());
        let holders: HashSet<_> = absent.iter().flat_map(|&index| wanted[index].1).collect();
        let way = if holders.len() < MANY_HOLDERS { Way::WithCrowd } else { Way::Alone };
        if matches!(way, Way::Alone) {
            self.fetch_bundles(&wanted).await?;
        }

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
    pub fn opened(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.store.opened(id).or_else(|| self.cache.opened(id))
    }

    pub(super) async fn open_or_fetch(self: &Arc<Self>, located: &Located, way: Way) -> Result<Arc<Segment>> {
        let id = located.id;
        if let Some(segment) = self.opened(id) {
            return Ok(segment);
        }
        let _asker = self.fetching.ask();
        let turn = self.copies.turn(id).await;
        if let Some(segment) = self.on_disk(move |node| Ok(node.open_copy(id))).await? {
            return Ok(segment);
        }
        let place = self.copies.readers.clone().acquire_owned().await;
        // A fetch that has begun outlives the task that wanted it, though not a cancel. Otherwise, when fetches are slow,
        // hedging would cancel each one half way, and the next task would begin it again.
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
            _ = done.send(node.fetching.unless_lapsed(fetched).await.flatten());
        });
        outcome.await.map_err(Error::bug)?
    }
}

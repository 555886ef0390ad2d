//! Leaving out of a task the lists of segments that its worker has been told before.
//!
//! A long lot, and the many lots of a table that is looked up, are first sent as a digest. A worker that does not know
//! one says so. A correction changes only a few of a table's lots, and every worker needs the new list. So the worker
//! also names the last versions that it has of that list, and is sent the difference from one that the sender has too.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use ballpark_catalog::SegmentSpec;
use ballpark_execute::digest;
use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};

use super::lot::{FEW_SEGMENTS, Lot};

/// How many segments a node remembers in lots, and as many again in lists of lots.
const KNOWN_SEGMENTS: usize = 1 << 20;
/// A small node remembers one for so many bytes of its memory, which then go to them for about a twentieth.
const MEMORY_FOR_A_SEGMENT: usize = 4 << 10;
/// However short or long those lists are, it remembers no more and no fewer than these.
const KNOWN_LISTS: (u32, u32) = (128, 32);
/// Each coordinator knows only the versions that its own queries have read, so a worker names several.
const VERSIONS_NAMED: usize = 4;

type Lots = Arc<[Arc<Lot>]>;

/// The lots of one input of a lookup.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LotList {
    /// The same for all its versions.
    series: u128,
    /// With none, it is always sent whole.
    digest: Option<u128>,
    form: Form,
}

#[derive(Clone, Serialize, Deserialize)]
enum Form {
    Whole(Lots),
    LeftOut,
    /// From the version with this digest.
    Difference(u128, Arc<[Part]>),
}

#[derive(Serialize, Deserialize)]
enum Part {
    /// Those at these places of the other version.
    Same(Range<usize>),
    New(Arc<Lot>),
}

/// What a worker answers to a task that names what it does not know.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lacks {
    digests: Vec<u128>,
    /// The versions that it has of the lists among those, the newest of each first.
    versions: Vec<u128>,
}

/// What a node has been told or has told others, by digest. Its clones share it.
#[derive(Clone)]
pub(super) struct Digests {
    lists: Cache<u128, Version>,
    lots: Cache<u128, Arc<[SegmentSpec]>>,
    /// From one version to another. All of a branch's workers ask for the same.
    differences: Cache<(u128, u128), Arc<[Part]>>,
}

#[derive(Clone)]
struct Version {
    series: u128,
    lots: Lots,
    met: Instant,
}

impl LotList {
    pub fn new(series: u128, lots: Vec<Lot>, may_be_left_out: bool) -> Self {
        let lots: Lots = lots.into_iter().map(Arc::new).collect();
        let digest = (may_be_left_out && segments(&lots) > FEW_SEGMENTS).then(|| digest((series, &lots)));
        Self { series, digest, form: Form::Whole(lots) }
    }

    /// A list that is made from each version of this one, and so is a series of its own.
    pub fn derived(&self, lots: Vec<Lot>) -> Self {
        Self::new(digest(self.series), lots, self.digest.is_some())
    }

    /// It has none while it is abridged.
    pub fn lots(&self) -> impl Iterator<Item = &Lot> {
        let lots = if let Form::Whole(lots) = &self.form { &lots[..] } else { &[] };
        lots.iter().map(Arc::as_ref)
    }
}

impl Lacks {
    pub fn is_empty(&self) -> bool {
        self.digests.is_empty()
    }

    pub fn includes(&self, digest: Option<u128>) -> bool {
        digest.is_some_and(|digest| self.digests.contains(&digest))
    }
}

impl Default for Digests {
    fn default() -> Self {
        let known = KNOWN_SEGMENTS.min(ballpark_memory::total() / MEMORY_FOR_A_SEGMENT) as u32;
        let weigh = move |_: &u128, it: &Version| {
            (segments(&it.lots) as u32).clamp(known / KNOWN_LISTS.0, known / KNOWN_LISTS.1)
        };
        let lists = Cache::builder().eviction_policy(EvictionPolicy::lru()).weigher(weigh);
        let lots = Cache::builder().eviction_policy(EvictionPolicy::lru());
        // Two columns of a map take about as much as the rest of a segment.
        let weight =
            |it: &SegmentSpec| 1 + it.columns.as_ref().map_or(0, |map| map.kept().count() as u32 / 2);
        let lots = lots.weigher(move |_, segments: &Arc<[SegmentSpec]>| segments.iter().map(weight).sum());
        let differences = Cache::builder().eviction_policy(EvictionPolicy::lru());
        Self {
            lists: lists.max_capacity(known.into()).build(),
            lots: lots.max_capacity(known.into()).build(),
            differences: differences.max_capacity(KNOWN_LISTS.1.into()).build(),
        }
    }
}

impl Digests {
    /// As little of a list as will do for a worker that lacks so much.
    pub fn abridge(&self, list: &LotList, lacks: &Lacks) -> LotList {
        let (Some(digest), Form::Whole(lots)) = (list.digest, &list.form) else { return list.clone() };
        self.remember(digest, list.series, lots);
        let difference = |&from: &u128| {
            let old = self.lists.get(&from).filter(|old| old.series == list.series)?;
            let parts = self.differences.get_with((from, digest), || difference(&old.lots, lots));
            Some(Form::Difference(from, parts))
        };
        let form = match lacks.includes(list.digest) {
            true => lacks.versions.iter().find_map(difference).unwrap_or_else(|| list.form.clone()),
            false => Form::LeftOut,
        };
        LotList { form, ..*list }
    }

    /// Undoes that, or else adds to `lacks`.
    pub fn complete(&self, list: &LotList, lacks: &mut Lacks) -> LotList {
        let Some(name) = list.digest else { return list.clone() };
        let lots = self.lists.get(&name).map(|known| known.lots).or_else(|| match &list.form {
            Form::Whole(lots) => Some(lots.clone()),
            Form::LeftOut => None,
            Form::Difference(from, parts) => {
                apply(&self.lists.get(from)?.lots, parts).filter(|lots| digest((list.series, lots)) == name)
            }
        });
        let Some(lots) = lots else {
            let versions = self.lists.iter().filter(|(_, it)| it.series == list.series);
            let newest = versions.sorted_by_key(|(_, it)| it.met).rev().take(VERSIONS_NAMED);
            lacks.versions.extend(newest.map(|(digest, _)| *digest));
            lacks.digests.push(name);
            return list.clone();
        };
        self.remember(name, list.series, &lots);
        LotList { form: Form::Whole(lots), ..*list }
    }

    /// Fills in a lot's segments if they were left out, and otherwise remembers them for the next time.
    pub fn complete_lot(&self, lot: &mut Lot, lacks: &mut Lacks) {
        let Some(digest) = lot.digest else { return };
        if !lot.specs.is_empty() {
            self.lots.insert(digest, lot.specs.clone());
        } else if let Some(specs) = self.lots.get(&digest) {
            lot.specs = specs;
        } else {
            lacks.digests.push(digest);
        }
    }

    fn remember(&self, digest: u128, series: u128, lots: &Lots) {
        self.lists.get_with(digest, || Version { series, lots: lots.clone(), met: Instant::now() });
    }
}

fn segments(lots: &[Arc<Lot>]) -> usize {
    lots.iter().map(|lot| lot.specs.len()).sum()
}

fn difference(old: &[Arc<Lot>], new: &[Arc<Lot>]) -> Arc<[Part]> {
    let (places, mut parts) = (old.iter().map(digest).zip(0..).collect::<HashMap<_, usize>>(), Vec::new());
    for lot in new {
        match (places.get(&digest(lot)), parts.last_mut()) {
            (Some(&at), Some(Part::Same(run))) if run.end == at => run.end += 1,
            (Some(&at), _) => parts.push(Part::Same(at..at + 1)),
            (None, _) => parts.push(Part::New(lot.clone())),
        }
    }
    parts.into()
}

fn apply(old: &[Arc<Lot>], parts: &[Part]) -> Option<Lots> {
    let mut lots = Vec::new();
    for part in parts {
        match part {
            Part::Same(run) => lots.extend_from_slice(old.get(run.clone())?),
            Part::New(lot) => lots.push(lot.clone()),
        }
    }
    Some(lots.into())
}

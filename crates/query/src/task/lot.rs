//! Segments that are named together in a task, because they have the same holders.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use ballpark_catalog::{Located, SegmentSpec, Selected, Snapshot, Stored};
use ballpark_execute::digest;
use ballpark_plan::OnlinePlan;
use ballpark_replication::copies::{Wanted, Whereabouts};
use ballpark_storage::PartitionId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// A list of more segments than this may be named by a digest.
pub(super) const FEW_SEGMENTS: usize = 8;

/// Segments of one input that follow each other and have the same holders.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Lot {
    pub input: usize,
    pub(super) partition: Option<PartitionId>,
    /// It is of a partitioned lookup or a stored edge's partner, and so is read where it lies.
    pub(super) is_remote: bool,
    /// Those that the query rules out too, so that it is the same list whatever the literals.
    pub(super) specs: Arc<[SegmentSpec]>,
    /// Stands for those, if they are many.
    pub(super) digest: Option<u128>,
    /// The stretches of them that are read.
    pub(super) kept: Vec<Range<usize>>,
    pub holders: Vec<String>,
    /// Those of the segments that are read.
    pub(super) mask_files: Vec<Located>,
    /// Those that are read, and are not deleted.
    pub(super) rows: u64,
}

impl Lot {
    pub fn segments(&self) -> impl Iterator<Item = &SegmentSpec> {
        self.kept.iter().flat_map(|stretch| &self.specs[stretch.clone()])
    }

    pub fn is_of_small_loads(&self) -> bool {
        self.partition.is_none()
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = Wanted<'_>> {
        self.segments().map(|spec| Wanted { spec, holders: &self.holders, mask_files: &self.mask_files })
    }

    /// The holders of its segments, and those of each of their mask files.
    pub(super) fn holdings(&self) -> impl Iterator<Item = &[String]> {
        self.mask_files.iter().map(|file| &file.holders[..]).chain([&self.holders[..]])
    }

    /// The same files, with the rows that have been deleted from them.
    pub(super) fn unmasked(&self) -> Self {
        let whole =
            |it: &SegmentSpec| SegmentSpec { columns: it.columns.clone(), ..SegmentSpec::whole(it.id()) };
        let specs: Arc<[_]> = self.specs.iter().map(whole).collect();
        Self { digest: digest_if_many(&specs), specs, mask_files: Vec::new(), ..self.clone() }
    }
}

impl Hash for Lot {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { input, partition, is_remote, specs, digest, kept, holders, mask_files, rows } = self;
        (input, partition, is_remote, digest.ok_or(specs), kept, holders, mask_files, rows).hash(hasher);
    }
}

pub(super) fn digest_if_many(specs: &[SegmentSpec]) -> Option<u128> {
    (specs.len() > FEW_SEGMENTS).then(|| digest(specs))
}

/// An input's.
pub(super) fn lots<'a>(
    plan: &'a OnlinePlan,
    input: usize,
    newest: &'a Snapshot,
    whereabouts: &'a Whereabouts,
) -> impl Iterator<Item = Lot> + 'a {
    let table = newest.stored_table(&plan.worker_plan.inputs[input].table).map(|table| &table.segments);
    plan.segments[input].lists().iter().flat_map(move |selected| {
        let Selected { partition, list, kept, .. } = selected;
        let held = if table.is_some_and(|table| table.still_has(selected)) {
            list.remembered(0, || by_holders(list.segments().iter().collect()))
        } else {
            let located = list.segments().iter().map(|old| whereabouts.of(old, newest)).collect_vec();
            Arc::new(by_holders(located.iter().collect()))
        };
        let lot = |Held { places, specs, digest, names, masked }: &Held| {
            let clipped = kept.iter().map(|it| it.start.max(places.start)..it.end.min(places.end));
            let kept = clipped.filter(|it| !it.is_empty()).collect_vec();
            let workers = names.iter().filter_map(|name| newest.workers.get(name));
            let is_kept = |(at, _): &&(usize, _)| kept.iter().any(|stretch| stretch.contains(at));
            (!kept.is_empty()).then(|| Lot {
                input,
                partition: *partition,
                is_remote: false,
                specs: specs.clone(),
                digest: *digest,
                holders: workers.map(|worker| worker.address.clone()).collect(),
                mask_files: Located::masks_of(
                    masked.iter().filter(is_kept).map(|(_, stored)| &**stored),
                    newest,
                ),
                rows: list.rows(&kept),
                kept: kept.iter().map(|it| it.start - places.start..it.end - places.start).collect(),
            })
        };
        held.iter().filter_map(lot).collect_vec()
    })
}

/// What a list of segments remembers of one of its lots, for any query.
struct Held {
    places: Range<usize>,
    specs: Arc<[SegmentSpec]>,
    digest: Option<u128>,
    names: Vec<String>,
    /// The segments that have deleted rows, each with its place.
    masked: Vec<(usize, Arc<Stored>)>,
}

fn by_holders(segments: Vec<&Arc<Stored>>) -> Vec<Held> {
    let mut end = 0;
    let held = |alike: &[&Arc<Stored>]| {
        let specs: Arc<[_]> = alike.iter().map(|stored| SegmentSpec::of(stored)).collect();
        let masked = (end..).zip(alike).filter(|(_, stored)| !stored.mask.is_empty());
        let masked = masked.map(|(at, stored)| (at, Arc::clone(stored))).collect();
        end += specs.len();
        let digest = digest_if_many(&specs);
        Held { places: end - specs.len()..end, specs, digest, names: alike[0].holders.clone(), masked }
    };
    segments.chunk_by(|a, b| a.has_holders_of(b)).map(held).collect()
}

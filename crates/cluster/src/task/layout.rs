//! Which segments a stage reads, and where they are.
//!
//! The segments are those of the query's snapshot, and never change. Their holders come from the newest
//! state known, so that a long query follows repairs and restarted workers.
//!
//! A large table has hundreds of thousands of segments, and a layout is made for every query and sent for every round.
//! So holders are named once for each *lot* of segments, and a list of segments remembers its lots from one query to the next.
//! A long lot, and a lookup's many lots, are sent as a digest, and whole only to a worker that does not know it.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use ballpark_catalog::{Selected, Snapshot, Stored};
use ballpark_plan::{OnlinePlan, Recipe, Source};
use ballpark_scheduler::scatter::Address;
use ballpark_storage::{PartitionId, SegmentId};
use itertools::{Itertools, chain};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::Job;
use crate::copies::Whereabouts;

/// A worker is asked for a partition only if it holds this much of what the best reachable one does.
/// It fetches the rest.
const WELL_STOCKED: f64 = 0.9;

/// Lookups with more lots than this are named by a digest.
const FEW_LOTS: usize = 32;
/// So are lots with more segments than this.
const FEW_SEGMENTS: usize = 8;
/// How many of each a worker remembers.
const KNOWN_LOOKUPS: u64 = 32;
const KNOWN_SEGMENTS: u64 = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    /// Stands for the tables that it is of. Its lots know them only by the numbers of their inputs.
    tables: u128,
    /// The segments of the lookups that are not gathered. Every task needs them all, or those who hold them.
    lookups: Arc<[Lot]>,
    /// Stands for those, if they are many.
    digest: Option<u128>,
    /// The segments that span several partitions: those of small loads, and those that have yet to be split.
    spanning: Vec<(Range<u32>, Arc<Lot>)>,
    /// Partitions with no rows are left out.
    shares: BTreeMap<u32, Arc<Share>>,
}

/// Segments of one input that follow each other and have the same holders.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lot {
    pub input: usize,
    partition: Option<PartitionId>,
    /// It is of a partitioned lookup, and so is read where it lies.
    is_remote: bool,
    /// Those that the query rules out too, so that it is the same list whatever the literals.
    ids: Arc<[SegmentId]>,
    /// Stands for those, if they are many.
    digest: Option<u128>,
    /// The stretches of them that are read.
    kept: Vec<Range<usize>>,
    pub holders: Vec<String>,
    rows: u64,
}

impl Lot {
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.kept.iter().flat_map(|stretch| &self.ids[stretch.clone()]).copied()
    }
}

impl Hash for Lot {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self { input, partition, is_remote, ids, digest, kept, holders, rows } = self;
        (input, partition, is_remote, digest.ok_or(ids), kept, holders, rows).hash(hasher);
    }
}

/// What a worker has been told, by digest.
pub struct Digests {
    lookups: Cache<u128, Arc<[Lot]>>,
    lots: Cache<u128, Arc<[SegmentId]>>,
}

impl Default for Digests {
    fn default() -> Self {
        let lots = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(KNOWN_SEGMENTS);
        Self {
            lookups: Cache::builder()
                .eviction_policy(EvictionPolicy::lru())
                .max_capacity(KNOWN_LOOKUPS)
                .build(),
            lots: lots.weigher(|_, segments: &Arc<[SegmentId]>| segments.len() as u32).build(),
        }
    }
}

/// Fills in a list that was left out, or else remembers it for the next time. False if it is not known.
fn complete<T: Send + Sync + 'static>(
    list: &mut Arc<[T]>,
    digest: Option<u128>,
    known: &Cache<u128, Arc<[T]>>,
) -> bool {
    let Some(digest) = digest else { return true };
    if list.is_empty() {
        *list = known.get(&digest).unwrap_or_default();
    } else {
        known.insert(digest, list.clone());
    }
    !list.is_empty()
}

/// One partition's part of a stage.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Share {
    lots: Vec<Lot>,
    rows: u64,
    /// Each worker that has any of those rows, and how many it need not fetch.
    holders: Vec<(Address, u64)>,
}

impl Share {
    fn count(&mut self, lot: &Lot, rows: u64) {
        self.rows += rows;
        // Segments are fetched whole. A small load's are soon everywhere, but one that has yet to be split is large.
        let rows = if lot.partition.is_some() { lot.rows } else { rows };
        for address in &lot.holders {
            match self.holders.iter_mut().find(|(holder, _)| **holder == **address) {
                Some((_, held)) => *held += rows,
                None => self.holders.push((address.as_str().into(), rows)),
            }
        }
    }
}

impl Layout {
    pub fn new(plan: &OnlinePlan, job: &Job, newest: &Snapshot, whereabouts: &Whereabouts) -> Self {
        let lots = |input| lots(plan, input, newest, whereabouts);
        let lookups = job.lookups(&plan.recipe).map(|lookup| &plan.recipe.lookups[lookup]);
        let lookups: Arc<[Lot]> = lookups
            .filter(|lookup| lookup.source != Source::Gathered)
            .flat_map(|lookup| {
                let is_remote = lookup.source == Source::Partitioned;
                lookup.rows.aligned_inputs().into_iter().map(move |input| (input, is_remote))
            })
            .unique()
            .flat_map(|(input, is_remote)| lots(input).map(move |lot| Lot { is_remote, ..lot }))
            .collect();
        let digest = (lookups.len() > FEW_LOTS).then(|| digest(&lookups));
        let read = job.inputs(&plan.recipe).into_iter().flat_map(lots);
        Self {
            tables: tables_of(&plan.recipe),
            digest,
            lookups,
            spanning: Vec::new(),
            shares: BTreeMap::new(),
        }
        .reading(read, plan.recipe.partitions)
    }

    pub fn is_for(&self, recipe: &Recipe) -> bool {
        self.tables == tables_of(recipe)
    }

    /// With no partitions.
    pub fn of_lookups(&self) -> Self {
        self.narrowed([])
    }

    /// That of a stage which reads these inputs of a partitioned lookup.
    pub fn of_side(&self, inputs: &[usize], partitions: u32) -> Self {
        self.reading(inputs.iter().flat_map(|&input| self.lots_of(input)).cloned(), partitions)
    }

    /// The same lookups, and these lots to be read partition by partition.
    fn reading(&self, lots: impl Iterator<Item = Lot>, partitions: u32) -> Self {
        let (mut spanning, mut shares) = (Vec::new(), BTreeMap::<u32, Share>::new());
        for lot in lots {
            if let Some(partition) = lot.partition.filter(|partition| partition.of == partitions) {
                let share = shares.entry(partition.number).or_default();
                share.count(&lot, lot.rows);
                share.lots.push(lot);
            } else {
                let spanned = lot.partition.map_or(0..partitions, |wider| wider.among(partitions));
                let rows = lot.rows.div_ceil(spanned.len() as u64);
                spanned.clone().for_each(|p| shares.entry(p).or_default().count(&lot, rows));
                spanning.push((spanned, Arc::new(lot)));
            }
        }
        Self {
            tables: self.tables,
            lookups: self.lookups.clone(),
            digest: self.digest,
            spanning,
            shares: shares.into_iter().map(|(partition, share)| (partition, Arc::new(share))).collect(),
        }
    }

    /// Without what digests stand for.
    pub fn abridged(&self) -> Self {
        let lookups = if self.digest.is_some() { Arc::default() } else { self.lookups.clone() };
        let mut abridged = Self { lookups, ..self.clone() };
        abridged.long_lots().for_each(|lot| lot.ids = Arc::default());
        abridged
    }

    /// Undoes [`Self::abridged`], or else remembers what the digests stand for. False if one is not known.
    pub fn complete(&mut self, known: &Digests) -> bool {
        complete(&mut self.lookups, self.digest, &known.lookups)
            && self.long_lots().all(|lot| complete(&mut lot.ids, lot.digest, &known.lots))
    }

    fn long_lots(&mut self) -> impl Iterator<Item = &mut Lot> {
        let is_long = |lot: &Lot| lot.digest.is_some();
        let shares = self.shares.values_mut().filter(move |share| share.lots.iter().any(is_long));
        shares.flat_map(|share| &mut Arc::make_mut(share).lots).filter(move |lot| is_long(lot))
    }

    pub fn narrowed(&self, partitions: impl IntoIterator<Item = u32>) -> Self {
        let share = |partition| (partition, self.shares[&partition].clone());
        let shares: BTreeMap<_, _> = partitions.into_iter().map(share).collect();
        let spanning =
            self.spanning.iter().filter(|(spanned, _)| shares.range(spanned.clone()).next().is_some());
        Self {
            tables: self.tables,
            lookups: self.lookups.clone(),
            digest: self.digest,
            spanning: spanning.cloned().collect(),
            shares,
        }
    }

    /// Only these partitions, each with a worker that failed at it and is now the last to be turned to.
    pub fn again(&self, failures: &[(u32, Address)]) -> Self {
        let mut layout = self.narrowed(failures.iter().map(|&(partition, _)| partition));
        for (partition, failed) in failures {
            let share = layout.shares.get_mut(partition).map(Arc::make_mut);
            let holders = share.into_iter().flat_map(|share| &mut share.holders);
            holders.filter(|(holder, _)| holder == failed).for_each(|(_, held)| *held /= 2);
        }
        layout
    }

    pub fn partitions(&self) -> Vec<u32> {
        self.shares.keys().copied().collect()
    }

    pub fn rows(&self, partition: u32) -> u64 {
        self.shares[&partition].rows
    }

    /// Those that a task opens.
    pub fn lots(&self) -> impl Iterator<Item = &Lot> {
        let lookups = self.lookups.iter().filter(|lot| !lot.is_remote);
        let spanning = self.spanning.iter().map(|(_, lot)| &**lot);
        chain!(lookups, spanning, self.shares.values().flat_map(|share| &share.lots))
    }

    /// Those of an input of a partitioned lookup.
    pub fn lots_of(&self, input: usize) -> impl Iterator<Item = &Lot> {
        self.lookups.iter().filter(move |lot| lot.is_remote && lot.input == input)
    }

    /// How many rows of an input the lookups read, and in which segments.
    pub fn looked_up(&self, input: usize) -> (u64, Vec<SegmentId>) {
        let lots = || self.lookups.iter().filter(|lot| lot.input == input);
        (lots().map(|lot| lot.rows).sum(), lots().flat_map(Lot::segments).collect())
    }

    /// Each holder of any partition, once.
    pub fn workers(&self) -> impl Iterator<Item = &Address> {
        self.shares.values().flat_map(|share| &share.holders).map(|(address, _)| address).unique()
    }

    /// For each lot, the lookups' too, its holders.
    pub fn holdings(&self) -> impl Iterator<Item = &[String]> {
        self.lots().chain(&*self.lookups).map(|lot| &lot.holders[..])
    }

    /// The partitions that need a segment none of whose holders is `reachable`. A worker can still be
    /// asked for such a partition, and may have a cached copy, but more likely it waits in vain to fetch one.
    pub fn cut_off(&self, reachable: impl Fn(&str) -> bool) -> Vec<u32> {
        let is_lost = |lot: &Lot| !lot.holders.iter().any(|holder| reachable(holder));
        let all = self.lookups.iter().any(is_lost);
        let spanned =
            self.spanning.iter().filter(|(_, lot)| is_lost(lot)).map(|(spanned, _)| spanned).collect_vec();
        let shares = self.shares.iter().filter(|(partition, share)| {
            all || spanned.iter().any(|spanned| spanned.contains(partition)) || share.lots.iter().any(is_lost)
        });
        shares.map(|(&partition, _)| partition).collect()
    }

    /// The workers worth asking for a partition, among those that are `reachable`.
    pub fn holders(&self, partition: u32, reachable: impl Fn(&str) -> bool) -> Vec<Address> {
        let holders = self.shares[&partition].holders.iter();
        let holders: Vec<_> = holders.filter(|(address, _)| reachable(address)).collect();
        let enough = holders.iter().map(|(_, held)| *held).max().unwrap_or(0) as f64 * WELL_STOCKED;
        let stocked = holders.into_iter().filter(|(_, held)| *held as f64 >= enough);
        stocked.map(|(address, _)| address.clone()).collect()
    }
}

/// An input's.
fn lots<'a>(
    plan: &'a OnlinePlan,
    input: usize,
    newest: &'a Snapshot,
    whereabouts: &'a Whereabouts,
) -> impl Iterator<Item = Lot> + 'a {
    let table = newest.stored_table(&plan.recipe.inputs[input].table).map(|table| &table.segments);
    plan.segments[input].lists().iter().flat_map(move |selected| {
        let Selected { partition, list, kept, .. } = selected;
        let held = if table.is_some_and(|table| table.still_has(selected)) {
            list.remembered(0, || by_holders(list.segments().iter().collect()))
        } else {
            let located = list.segments().iter().map(|old| whereabouts.of(old, newest)).collect_vec();
            Arc::new(by_holders(located.iter().collect()))
        };
        let lot = |Held { places, ids, digest, names }: &Held| {
            let clipped = kept.iter().map(|it| it.start.max(places.start)..it.end.min(places.end));
            let kept = clipped.filter(|it| !it.is_empty()).collect_vec();
            let workers = names.iter().filter_map(|name| newest.workers.get(name));
            (!kept.is_empty()).then(|| Lot {
                input,
                partition: *partition,
                is_remote: false,
                ids: ids.clone(),
                digest: *digest,
                holders: workers.map(|worker| worker.address.clone()).collect(),
                rows: list.rows(&kept),
                kept: kept.into_iter().map(|it| it.start - places.start..it.end - places.start).collect(),
            })
        };
        held.iter().filter_map(lot).collect_vec()
    })
}

/// What a list of segments remembers of one of its lots, for any query.
struct Held {
    places: Range<usize>,
    ids: Arc<[SegmentId]>,
    digest: Option<u128>,
    names: Vec<String>,
}

fn by_holders(segments: Vec<&Arc<Stored>>) -> Vec<Held> {
    let mut end = 0;
    let held = |alike: &[&Arc<Stored>]| {
        let ids: Arc<[_]> = alike.iter().map(|stored| stored.info.id).collect();
        end += ids.len();
        let digest = (ids.len() > FEW_SEGMENTS).then(|| digest(&ids));
        Held { places: end - ids.len()..end, ids, digest, names: alike[0].holders.clone() }
    };
    segments.chunk_by(|a, b| a.has_holders_of(b)).map(held).collect()
}

fn tables_of(recipe: &Recipe) -> u128 {
    digest(&recipe.inputs.iter().map(|input| (input.edition, recipe.partitions)).collect_vec())
}

fn digest(list: &[impl Hash]) -> u128 {
    let mut hash = Xxh3::new();
    list.hash(&mut hash);
    hash.digest128()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::task::size;

    /// It reads all but the first of so many segments.
    fn layout(segments: usize) -> Layout {
        let ids: Arc<[_]> = (0..segments).map(|_| SegmentId::random()).collect();
        let (digest, kept) =
            ((segments > FEW_SEGMENTS).then(|| digest(&ids)), Vec::from_iter(Some(1..segments)));
        let lot = Lot {
            input: 0,
            partition: None,
            is_remote: false,
            ids,
            digest,
            kept,
            holders: Vec::new(),
            rows: 0,
        };
        let share = Share { lots: vec![lot], ..Share::default() };
        let (lookups, spanning) = Default::default();
        Layout { tables: 0, lookups, digest: None, spanning, shares: [(0, Arc::new(share))].into() }
    }

    #[test]
    fn a_long_lot_is_sent_whole_only_to_a_worker_that_does_not_know_it() {
        let (long, known) = (layout(1000), Digests::default());
        assert!(size(&long.abridged()) < 100);
        assert!(!long.abridged().complete(&known) && long.clone().complete(&known));
        let mut again = long.abridged();
        assert!(again.complete(&known));
        assert!(again.lots().flat_map(Lot::segments).eq(long.lots().flat_map(Lot::segments)));
        assert!(
            !layout(1000).abridged().complete(&known) && layout(FEW_SEGMENTS).abridged().complete(&known)
        );
    }
}

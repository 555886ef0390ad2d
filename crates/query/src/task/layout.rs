//! Which segments a stage reads, and where they are.
//!
//! The segments are those of the query's snapshot, and never change. Their holders come from the newest
//! state known, so that a long query follows repairs and restarted workers.
//!
//! A large table has hundreds of thousands of segments, and a layout is made for every query and sent for every round.
//! So holders are named once for each [lot](super::lot) of segments, and a list of segments remembers its lots from one query
//! to the next. What a worker has been told before is [left out](super::digests).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ballpark_catalog::{Located, Snapshot};
use ballpark_execute::{digest, small_loads};
use ballpark_layout::seek;
use ballpark_layout::seek::Holdings;
use ballpark_plan::{OnlinePlan, Source, Way, Widening, WorkerPlan};
use ballpark_replication::copies::{Whereabouts, home_partition};
use ballpark_scheduler::scatter::Address;
use ballpark_storage::SegmentVersion;
use itertools::{Itertools, chain};
use serde::{Deserialize, Serialize};

use super::Job;
use super::digests::{Digests, Lacks, LotList};
use super::lot::{Lot, lots};
use super::tree::Branch;

/// A worker is asked for a partition only if it holds this much of what the best reachable one does.
/// It fetches the rest.
const WELL_STOCKED: f64 = 0.9;

/// Lookups with no more lots than this between them are always sent whole.
const FEW_LOTS: usize = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layout {
    /// Stands for the tables that it is of. Its lots know them only by the numbers of their inputs.
    tables: u128,
    /// The segments of each input of the lookups that are not gathered. Every task needs them all, or those who hold them.
    lookups: Arc<[LotList]>,
    /// The segments that span several partitions: those that have yet to be split, and small loads that have no home.
    spanning: Vec<(Range<u32>, Arc<Lot>)>,
    /// The partition whose share has the driver's small loads, if they are a [stratum of their own](small_loads).
    home: Option<u32>,
    /// Partitions with no rows are left out.
    shares: BTreeMap<u32, Arc<Share>>,
    /// Those, in order, if some input is read where it lies.
    idle: Arc<[u32]>,
    /// In a branch of a merge tree, the holder that should read each partition.
    readers: BTreeMap<u32, Address>,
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
        // Segments are fetched whole. Small loads that span are soon everywhere, but one that has yet to be split is large.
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
        let lookups = job.lookups(&plan.worker_plan).map(|lookup| &plan.worker_plan.lookups[lookup]);
        let lookups = lookups
            .filter(|lookup| lookup.source != Source::Gathered)
            .flat_map(|lookup| {
                let is_remote = lookup.source == Source::Partitioned;
                lookup.rows.aligned_inputs().into_iter().map(move |input| (input, is_remote))
            })
            .chain(job.partners(&plan.worker_plan).into_iter().map(|input| (input, false)))
            .chain(job.partners_by(Way::Stored, &plan.worker_plan).into_iter().map(|input| (input, true)))
            .unique()
            .map(|(input, is_remote)| {
                let series = digest((plan.worker_plan.inputs[input].edition.table, input, is_remote));
                (series, lots(input).map(|lot| Lot { is_remote, ..lot }).collect_vec())
            })
            .collect_vec();
        let are_many = lookups.iter().map(|(_, lots)| lots.len()).sum::<usize>() > FEW_LOTS;
        let lookups =
            lookups.into_iter().map(|(series, lots)| LotList::new(series, lots, are_many)).collect();
        let read = job.inputs(&plan.worker_plan).into_iter().flat_map(lots);
        let home = home_of_small_loads(plan).filter(|_| matches!(job, Job::Rounds { .. }));
        Self { tables: tables_of(&plan.worker_plan), lookups, ..Self::default() }.reading(
            read,
            home,
            plan.worker_plan.partitions,
        )
    }

    pub fn is_for(&self, worker_plan: &WorkerPlan) -> bool {
        self.tables == tables_of(worker_plan)
    }

    /// With no partitions.
    pub fn of_lookups(&self) -> Self {
        self.narrowed([])
    }

    /// That of a stage which reads these inputs of a partitioned lookup.
    pub fn of_side(&self, inputs: &[usize], partitions: u32) -> Self {
        self.reading(inputs.iter().flat_map(|&input| self.lots_of(input)).cloned(), None, partitions)
    }

    /// The same lookups, and these lots to be read partition by partition.
    fn reading(&self, lots: impl Iterator<Item = Lot>, home: Option<u32>, partitions: u32) -> Self {
        let (mut spanning, mut shares) = (Vec::new(), BTreeMap::<u32, Share>::new());
        for lot in lots {
            if let Some(number) = lot.partition.map_or(home, |it| (it.of == partitions).then_some(it.number))
            {
                let share = shares.entry(number).or_default();
                share.count(&lot, lot.rows);
                share.lots.push(lot);
            } else {
                let spanned = lot.partition.map_or(0..partitions, |wider| wider.among(partitions));
                let rows = lot.rows.div_ceil(spanned.len() as u64);
                spanned.clone().for_each(|p| shares.entry(p).or_default().count(&lot, rows));
                spanning.push((spanned, Arc::new(lot)));
            }
        }
        let has_remote = self.lookups().any(|lot| lot.is_remote);
        Self {
            tables: self.tables,
            lookups: self.lookups.clone(),
            home,
            idle: (0..partitions).filter(|partition| has_remote && !shares.contains_key(partition)).collect(),
            spanning,
            readers: BTreeMap::new(),
            shares: shares.into_iter().map(|(partition, share)| (partition, Arc::new(share))).collect(),
        }
    }

    /// Without what digests stand for, unless the worker that it is for has said that it lacks them.
    pub(super) fn abridged(&self, lacks: &Lacks, known: &Digests) -> Self {
        let lookups = self.lookups.iter().map(|list| known.abridge(list, lacks)).collect();
        let mut abridged = Self { lookups, ..self.clone() };
        abridged
            .long_lots()
            .filter(|lot| !lacks.includes(lot.digest))
            .for_each(|lot| lot.specs = Arc::default());
        abridged
    }

    /// Undoes [`Self::abridged`], and remembers what the digests stand for.
    pub(super) fn complete(&mut self, known: &Digests) -> Result<(), Lacks> {
        let mut lacks = Lacks::default();
        self.lookups = self.lookups.iter().map(|list| known.complete(list, &mut lacks)).collect();
        self.long_lots().for_each(|lot| known.complete_lot(lot, &mut lacks));
        if lacks.is_empty() { Ok(()) } else { Err(lacks) }
    }

    /// With no partitions, and of this input only the *settled* segments, deleted rows and all: those that are not small
    /// loads. No small write changes them.
    pub(super) fn settled(&self, input: usize) -> Self {
        let settle = |list: &LotList| match list.lots().any(|lot| lot.input == input) {
            true => {
                list.derived(list.lots().filter(|lot| !lot.is_of_small_loads()).map(Lot::unmasked).collect())
            }
            false => list.clone(),
        };
        Self { lookups: self.lookups.iter().map(settle).collect(), ..self.of_lookups() }
    }

    fn lookups(&self) -> impl Iterator<Item = &Lot> {
        self.lookups.iter().flat_map(LotList::lots)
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
            home: self.home,
            spanning: spanning.cloned().collect(),
            idle: self.idle.clone(),
            readers: BTreeMap::new(),
            shares,
        }
    }

    /// One layout for each copy, in which a partition has a single holder. So no task of it can go to another.
    pub fn at_each_holder(&self, reachable: impl Fn(&str) -> bool) -> Vec<Self> {
        let holders = self.shares.keys().map(|&it| (it, self.holders(it, &reachable))).collect_vec();
        let copy = |copy: usize| {
            let chosen = holders.iter().filter_map(|(partition, all)| Some((*partition, all.get(copy)?)));
            let mut layout = self.narrowed(chosen.clone().map(|(partition, _)| partition));
            for (share, (_, holder)) in layout.shares.values_mut().zip(chosen) {
                Arc::make_mut(share).holders.retain(|(it, _)| it == holder);
            }
            layout
        };
        (0..holders.iter().map(|(_, all)| all.len()).max().unwrap_or(0)).map(copy).collect()
    }

    /// What the node that merges a branch is sent.
    pub(super) fn of_branch(&self, Branch { readers, .. }: &Branch) -> Self {
        let named = readers.iter().filter_map(|(partition, reader)| Some((*partition, reader.clone()?)));
        Self { readers: named.collect(), ..self.narrowed(readers.iter().map(|&(partition, _)| partition)) }
    }

    /// The files that only this partition's tasks read.
    pub(crate) fn files_of(&self, partition: u32) -> Vec<Located> {
        let files = |lot: &Lot| {
            let segments = lot.segments().map(|spec| Located { id: spec.id(), holders: lot.holders.clone() });
            segments.chain(lot.mask_files.iter().cloned()).collect_vec()
        };
        self.shares[&partition].lots.iter().flat_map(files).collect()
    }

    /// Counts a worker that has those files in its cache among the partition's holders.
    pub(crate) fn add_stand_in(&mut self, partition: u32, worker: Address) {
        if let Some(Share { holders, .. }) = self.shares.get_mut(&partition).map(Arc::make_mut) {
            let most = holders.iter().map(|&(_, held)| held).max().unwrap_or(0);
            holders.retain(|(holder, _)| *holder != worker);
            holders.push((worker, most));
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

    /// What its task samples of a table of so many partitions.
    pub fn strata(&self, partitions: u32) -> Vec<u32> {
        let home = self.home.filter(|home| self.shares.contains_key(home));
        self.shares.keys().copied().chain(home.map(|_| small_loads::stratum(partitions))).collect()
    }

    /// Each of its partitions, and those with no rows that follow it. So a stage's tasks have all of so many between them.
    pub fn partitions_and_idle(&self, partitions: u32) -> Vec<u32> {
        let next = |partition: &u32| {
            Some((partition + 1) % partitions).filter(|it| self.idle.binary_search(it).is_ok())
        };
        self.shares.keys().flat_map(|&first| std::iter::successors(Some(first), next)).collect()
    }

    /// Of a stored edge's partner.
    pub(crate) fn holdings_of(&self, input: usize) -> Holdings {
        let lots = self.lots_of(input).map(|lot| seek::Lot {
            partition: lot.partition,
            holders: lot.holders.clone(),
            segments: lot.segments().cloned().collect(),
            mask_files: lot.mask_files.clone(),
        });
        Holdings(lots.collect())
    }

    pub fn rows(&self, partition: u32) -> u64 {
        self.shares[&partition].rows
    }

    /// How many segments only this partition's tasks read.
    pub fn segments(&self, partition: u32) -> usize {
        self.shares[&partition].lots.iter().flat_map(|lot| &lot.kept).map(Range::len).sum()
    }

    /// Those that a task opens.
    pub fn lots(&self) -> impl Iterator<Item = &Lot> {
        let lookups = self.lookups().filter(|lot| !lot.is_remote);
        let spanning = self.spanning.iter().map(|(_, lot)| &**lot);
        chain!(lookups, spanning, self.shares.values().flat_map(|share| &share.lots))
    }

    /// Those of an input of a partitioned lookup.
    pub fn lots_of(&self, input: usize) -> impl Iterator<Item = &Lot> {
        self.lookups().filter(move |lot| lot.is_remote && lot.input == input)
    }

    /// How many rows of an input the lookups read, and in which segments.
    pub fn looked_up(&self, input: usize) -> (u64, Vec<SegmentVersion>) {
        let lots = || self.lookups().filter(|lot| lot.input == input);
        (lots().map(|lot| lot.rows).sum(), lots().flat_map(Lot::segments).map(|spec| spec.version).collect())
    }

    /// Each holder of any partition, once.
    pub fn workers(&self) -> impl Iterator<Item = &Address> {
        self.shares.values().flat_map(|share| &share.holders).map(|(address, _)| address).unique()
    }

    /// For each lot, the lookups' too, and for each mask file, its holders.
    pub fn holdings(&self) -> impl Iterator<Item = &[String]> {
        self.lots().chain(self.lookups()).flat_map(Lot::holdings)
    }

    /// The partitions that need a segment none of whose holders is `reachable`. A worker can still be
    /// asked for such a partition, and may have a cached copy, but more likely it waits in vain to fetch one.
    pub fn cut_off(&self, reachable: impl Fn(&str) -> bool) -> Vec<u32> {
        let is_lost =
            |lot: &Lot| !lot.holdings().all(|holders| holders.iter().any(|holder| reachable(holder)));
        let all = self.lookups().any(is_lost);
        let spanned =
            self.spanning.iter().filter(|(_, lot)| is_lost(lot)).map(|(spanned, _)| spanned).collect_vec();
        let shares = self.shares.iter().filter(|(partition, share)| {
            all || spanned.iter().any(|spanned| spanned.contains(partition)) || share.lots.iter().any(is_lost)
        });
        shares.map(|(&partition, _)| partition).collect()
    }

    /// The workers worth asking for a partition, among those that are `reachable`. Its reader is first, if it has one.
    pub fn holders(&self, partition: u32, reachable: impl Fn(&str) -> bool) -> Vec<Address> {
        let holders = self.shares[&partition].holders.iter();
        let holders: Vec<_> = holders.filter(|(address, _)| reachable(address)).collect();
        let enough = holders.iter().map(|(_, held)| *held).max().unwrap_or(0) as f64 * WELL_STOCKED;
        let stocked = holders.into_iter().filter(|(_, held)| *held as f64 >= enough);
        let reader = self.readers.get(&partition);
        stocked.map(|(address, _)| address.clone()).sorted_by_key(|address| Some(address) != reader).collect()
    }
}

fn tables_of(worker_plan: &WorkerPlan) -> u128 {
    digest(worker_plan.inputs.iter().map(|input| (input.edition, worker_plan.partitions)).collect_vec())
}

/// The partition on whose holders the driver's small loads lie, if its reader is to read them all. It depends on nothing
/// but the plan and its snapshot, so every round and every coordinator has the same strata.
fn home_of_small_loads(plan: &OnlinePlan) -> Option<u32> {
    let (worker_plan, driver) = (&plan.worker_plan, plan.worker_plan.rows.driver());
    let lists = plan.segments[driver].lists().iter().take_while(|selected| selected.partition.is_none());
    let rows: u64 = lists.map(|selected| selected.list.rows(&selected.kept)).sum();
    // A table that is mostly small loads is read sooner by many workers, unless each would seek at all the others.
    let is_worth_it = 2 * rows <= worker_plan.inputs[driver].edition.rows
        || worker_plan.widening_of(driver).is_some_and(Widening::has_stored_edge);
    (rows > 0 && is_worth_it && small_loads::can_be_apart(worker_plan))
        .then(|| home_partition(&worker_plan.inputs[driver].table, None, worker_plan.partitions))
}

#[cfg(test)]
mod tests {
    use ballpark_catalog::SegmentSpec;
    use ballpark_storage::{PartitionId, SegmentId};

    use super::*;
    use crate::task::lot::{FEW_SEGMENTS, digest_if_many};
    use crate::task::size;

    /// It reads all but the first of so many segments.
    fn lot(partition: Option<u32>, segments: usize) -> Lot {
        let specs: Arc<[_]> = (0..segments).map(|_| SegmentSpec::whole(SegmentId::random())).collect();
        Lot {
            partition: partition.map(|number| PartitionId::new(number, 256)),
            digest: digest_if_many(&specs),
            specs,
            kept: Vec::from_iter(Some(1..segments)),
            holders: vec![format!("holder of {partition:?}")],
            rows: 1,
            ..Lot::default()
        }
    }

    fn reading(lots: impl IntoIterator<Item = Lot>, home: Option<u32>) -> Layout {
        Layout::default().reading(lots.into_iter(), home, 256)
    }

    fn looking_up(tables: &[&[Lot]]) -> Layout {
        let lists = (0..).zip(tables).map(|(series, lots)| LotList::new(series, lots.to_vec(), true));
        Layout { lookups: lists.collect(), ..Layout::default() }
    }

    /// Returns the bytes of each attempt that it took.
    fn deliver(layout: &Layout, sender: &Digests, worker: &Digests) -> Vec<u64> {
        let (mut sizes, mut lacks) = (Vec::new(), Lacks::default());
        loop {
            let mut sent = layout.abridged(&lacks, sender);
            sizes.push(size(&sent));
            if let Err(more) = sent.complete(worker) {
                assert!(sizes.len() == 1, "it has been sent all that it asked for");
                lacks = more;
                continue;
            }
            assert!(sent.lots().flat_map(Lot::segments).eq(layout.lots().flat_map(Lot::segments)));
            return sizes;
        }
    }

    #[test]
    fn a_long_lot_is_sent_whole_only_to_a_worker_that_does_not_know_it() {
        let (sender, worker, long) = (Digests::default(), Digests::default(), lot(Some(0), 1000));
        let send = |lots: &[Lot]| deliver(&reading(lots.to_vec(), None), &sender, &worker);
        assert!(matches!(send(std::slice::from_ref(&long))[..], [..200, 16_000..40_000]));
        assert!(matches!(send(&[long.clone(), lot(Some(1), FEW_SEGMENTS)])[..], [..600]));
        assert!(matches!(send(&[long, lot(Some(1), 20)])[..], [..400, ..1000]));
    }

    #[test]
    fn a_change_to_a_lookup_travels_as_the_lots_that_it_touched() {
        let (sender, worker) = (Digests::default(), Digests::default());
        let table = || (0..256).map(|number| lot(Some(number), 10)).collect_vec();
        let (mut quotes, tariffs) = (table(), table());
        assert!(matches!(
            deliver(&looking_up(&[&quotes, &tariffs]), &sender, &worker)[..],
            [_, 80_000..200_000]
        ));

        quotes[77] = lot(Some(77), 10);
        quotes.remove(200);
        quotes.insert(0, lot(None, 2));
        let changed = looking_up(&[&quotes, &tariffs]);
        assert!(matches!(deliver(&changed, &sender, &worker)[..], [..200, ..700]));
        assert!(matches!(deliver(&changed, &sender, &worker)[..], [..200]));

        // A sender that knows no version that the worker does sends that table whole, and no other.
        quotes.pop();
        let sizes = deliver(&looking_up(&[&quotes, &tariffs]), &Digests::default(), &worker);
        assert!(matches!(sizes[..], [..200, 40_000..100_000]), "{sizes:?}");
    }

    #[test]
    fn each_holder_in_reach_is_the_only_one_of_its_partition_in_one_layout() {
        let held = |partition, holders: [&str; 3]| Lot {
            holders: holders.map(Into::into).into(),
            ..lot(Some(partition), 3)
        };
        let layout = reading([held(4, ["a", "b", "c"]), held(9, ["c", "d", "a"])], None);
        let holders = |layout: &Layout| {
            layout
                .partitions()
                .iter()
                .map(|&it| format!("{it}{}", layout.holders(it, |_| true).join("")))
                .join(" ")
        };
        let copies = layout.at_each_holder(|holder| holder != "b");
        assert_eq!(copies.iter().map(holders).collect_vec(), ["4a 9c", "4c 9d", "9a"]);
    }

    #[test]
    fn small_loads_that_have_a_home_are_in_one_task_and_hold_up_only_that() {
        let lots = [lot(None, 3), lot(Some(4), 3), lot(Some(9), 3)];
        let has_them = |task: &Layout| task.lots().any(|lot| lot.partition.is_none());
        let (apart, spanning) = (reading(lots.clone(), Some(9)), reading(lots, None));
        assert!(has_them(&apart.narrowed([9])) && !has_them(&apart.narrowed([4])));
        assert_eq!([4, 9].map(|it| apart.narrowed([it]).strata(256)), [vec![4], vec![9, 256]]);
        assert_eq!(apart.cut_off(|holder| holder != "holder of None"), [9]);
        assert!(has_them(&spanning.narrowed([4])) && spanning.strata(256).into_iter().eq(0..256));
    }
}

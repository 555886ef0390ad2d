//! Getting a lookup ready to be probed, from segments that the worker keeps or from rows that were gathered.

use std::hash::Hash;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::ArrayRef;
use ballpark_error::{Error, Result};
use ballpark_finalize::Stop;
use ballpark_plan::{Lookup, Source, Step, WorkerPlan};
use ballpark_sql::{Input, Scalar};
use ballpark_storage::{PartitionId, Position, SegmentVersion, positions_of_partition};
use bytes::Bytes;
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3;

use crate::dictionary::is_integer;
use crate::fold::merge_pieces;
use crate::frame::{Frame, key_of, pack, unpack};
use crate::join::Index;
use crate::lineage::{at_scan, count_columns, join_of, returned_columns};
use crate::partitioned::Remote;
use crate::perfect::PerfectTable;
use crate::sample::{Batch, HeavyKeys, OutlierKeys, Sizer};
use crate::sieve::KeySieve;
use crate::steps::Sink;
use crate::versions::Versions;
use crate::{Counts, Program, Segments};

/// A gathered partition is read in pieces of about this many rows, which bounds its aligned joins' memory.
const GATHER_ROWS: u64 = 4 << 20;

/// For an input: how many live rows of it are read, and in which segments.
pub type Read<'a> = &'a dyn Fn(usize) -> (u64, Vec<SegmentVersion>);

/// A lookup that is ready. Queries may share one.
pub struct Prepared {
    /// Random, and so unlike that of any other.
    pub(crate) identity: u128,
    /// How many it was made of, wherever they are.
    pub(crate) rows: u64,
    pub(crate) index: Index,
    /// In its place, if its keys suit one. With it come the numbers of its columns.
    pub(crate) perfect: Option<(PerfectTable, Vec<usize>)>,
    /// In an ASOF JOIN it finds the partners, and the index only holds their columns.
    pub(crate) versions: Option<Versions>,
    pub(crate) heavy: HeavyKeys,
    /// If it is of outliers, what their sizes are relative to.
    pub(crate) counts: Vec<Counts>,
    /// If it was gathered: for each key that is an integer, what the driver's scan can sift its rows by.
    pub(crate) sieves: Vec<Option<KeySieve>>,
    /// If it is partitioned. It then has no rows here.
    pub(crate) remote: Option<Remote>,
}

impl Prepared {
    pub(crate) fn of(index: Index, heavy: HeavyKeys) -> Self {
        Self {
            identity: rand::random(),
            rows: 0,
            index,
            perfect: None,
            versions: None,
            heavy,
            counts: Vec::new(),
            sieves: Vec::new(),
            remote: None,
        }
    }

    fn of_rows(
        worker_plan: &WorkerPlan,
        lookup: &Lookup,
        (columns, rows): (Vec<ArrayRef>, usize),
        stop: Stop,
    ) -> Result<Self> {
        let index = Index::new(columns, rows, &lookup.keys, stop)?;
        stop()?;
        let key_rows = index.weights(&count_columns(worker_plan, &lookup.rows), |_| 1.0)?;
        let heavy = HeavyKeys::by_rows(&key_rows, |ids| index.hashes(ids, &lookup.keys))?;
        Ok(Self { rows: rows as u64, ..Self::of(index, heavy) })
    }

    pub(crate) fn of_outliers(pieces: Vec<OutlierKeys>, inputs: usize) -> Result<Self> {
        let mut counts = vec![Counts::default(); inputs];
        pieces.iter().for_each(|piece| Counts::add_all(&mut counts, &piece.counts));
        let heavy = HeavyKeys::new(1.0, pieces.into_iter().flat_map(|piece| piece.excess));
        Ok(Self { counts, ..Self::of(Index::new(Vec::new(), 0, &[], &|| Ok(()))?, heavy) })
    }

    pub fn bytes(&self) -> usize {
        let perfect = self.perfect.as_ref().map_or(0, |(table, _)| table.bytes());
        self.index.bytes() + perfect + self.heavy.bytes() + self.versions.as_ref().map_or(0, Versions::bytes)
    }
}

impl Program {
    /// Equal for two lookups, of any queries, only if their indexes are the same.
    pub fn lookup_key(&self, lookup: usize, segments: &Segments) -> Result<u128> {
        let read = |input: usize| {
            let each = || segments[input].iter();
            (
                each().map(|segment| segment.live_rows()).sum(),
                each().map(|segment| segment.version()).collect(),
            )
        };
        let mut hash = Xxh3::new();
        self.describe_lookup(lookup, &read, &mut hash)?;
        // An index that was itself built with another is as fresh as that one.
        for inner in self.worker_plan().lookups[lookup].rows.lookups() {
            self.lookups[inner].get().map(|inner| inner.identity).hash(&mut hash);
        }
        Ok(hash.digest128())
    }

    /// All that a lookup's index depends on, but for the lookups that it probes. Every key of an index is made here.
    pub(crate) fn describe_lookup(&self, lookup: usize, read: Read, hash: &mut Xxh3) -> Result<()> {
        let worker_plan = self.worker_plan();
        // Each field is named, so that a new one cannot be left out by oversight.
        let of @ Lookup { rows, keys, source, is_of_outliers, expected_rows: _ } =
            &worker_plan.lookups[lookup];
        let ranges = (*source == Source::Partitioned).then(|| of.ranges(worker_plan.partitions));
        let asof = join_of(worker_plan, lookup).and_then(|join| join.asof.as_ref());
        let order = asof.map(|asof| (&asof.right, asof.looks_ahead));
        let shape = (rows, keys, source, is_of_outliers, order, returned_columns(worker_plan, lookup));
        postcard::to_stdvec(&(shape, worker_plan.partitions, ranges)).map_err(Error::bug)?.hash(hash);
        for input in rows.aligned_inputs() {
            let (Input { edition, types, alias: _, table: _ }, (held, segments)) =
                (&worker_plan.inputs[input], read(input));
            if let Some(widening) = worker_plan.widening_of(input) {
                let partners = widening.edges.iter().map(|edge| worker_plan.inputs[edge.partner].edition);
                (postcard::to_stdvec(widening).map_err(Error::bug)?, Vec::from_iter(partners)).hash(hash);
            }
            // An index of a whole table may outlive a compaction.
            match held == edition.rows && worker_plan.depends_on_rows_alone(lookup) {
                true => (types, Ok::<_, ()>(edition)).hash(hash),
                false => (types, Err::<(), _>(segments)).hash(hash),
            }
        }
        if *is_of_outliers {
            let sizer = Sizer { program: self, stop: &|| Ok(()) };
            let sized = Vec::from_iter(worker_plan.sizings[rows.driver()].columns.iter().map(|it| it.0));
            (sizer.digest(rows.driver())?, sized, worker_plan.inputs.len()).hash(hash);
        }
        Ok(())
    }

    /// Indexes a side whose segments the worker keeps. The lookups that it probes are already set.
    pub fn prepare_cached(&self, lookup: usize, segments: &Segments, stop: Stop) -> Result<Arc<Prepared>> {
        let (worker_plan, runner) = (self.worker_plan(), self.runner(stop));
        let of = &worker_plan.lookups[lookup];
        if of.is_of_outliers {
            let outliers = self.outliers(of, segments, &[0..=Position::MAX], stop)?;
            return Prepared::of_outliers(vec![outliers], worker_plan.inputs.len()).map(Arc::new);
        }
        let all = Batch::at(&of.rows, segments, 0..=Position::MAX).of(of.rows.driver(), Vec::new(), None)?;
        let rows = runner.collect(&of.rows, |sink| runner.run(&of.rows, &all, sink))?;
        self.index_all(lookup, rows, stop).map(Arc::new)
    }

    fn index_all(
        &self,
        lookup: usize,
        (columns, rows): (Vec<ArrayRef>, usize),
        stop: Stop,
    ) -> Result<Prepared> {
        let of = &self.worker_plan().lookups[lookup];
        if let Some(asof) = join_of(self.worker_plan(), lookup).and_then(|join| join.asof.as_ref()) {
            let versions = Some(Versions::new(asof, &columns, rows, &of.keys, stop)?);
            let unkeyed = Prepared::of(Index::of_runs(columns, &[]), HeavyKeys::new(1.0, []));
            return Ok(Prepared { rows: rows as u64, versions, ..unkeyed });
        }
        let keys: Vec<_> = of.keys.iter().map(|key| key_of(&columns, rows, key)).try_collect()?;
        match self.perfect_table(lookup, &keys, &columns, stop)? {
            Some(table) => Ok(Prepared {
                rows: rows as u64,
                perfect: Some((table, returned_columns(self.worker_plan(), lookup))),
                ..Prepared::of(Index::new(Vec::new(), 0, &[], stop)?, HeavyKeys::new(1.0, []))
            }),
            None => Prepared::of_rows(self.worker_plan(), of, (columns, rows), stop),
        }
    }

    /// Of the columns that the join reads. A folded row stands for many, so such keys must be indexed and weighed.
    pub(crate) fn perfect_table(
        &self,
        lookup: usize,
        keys: &[ArrayRef],
        columns: &[ArrayRef],
        stop: Stop,
    ) -> Result<Option<PerfectTable>> {
        let worker_plan = self.worker_plan();
        if !count_columns(worker_plan, &worker_plan.lookups[lookup].rows).is_empty() {
            return Ok(None);
        }
        let returned = returned_columns(worker_plan, lookup).into_iter().map(|at| columns[at].clone());
        PerfectTable::of(keys, &returned.collect_vec(), stop)
    }

    pub(crate) fn outliers(
        &self,
        of: &Lookup,
        segments: &Segments,
        at: &[RangeInclusive<Position>],
        stop: Stop,
    ) -> Result<OutlierKeys> {
        let Step::Scan { input, columns, .. } = &of.rows else {
            return Err(Error::bug("outliers are not of one table"));
        };
        let mut outliers = OutlierKeys {
            excess: Vec::new(),
            counts: vec![Counts::default(); self.worker_plan().inputs.len()],
        };
        for (segment, positions) in segments[*input].iter().cartesian_product(at) {
            let rows = segment.rows_of_slice(positions)?;
            if !rows.is_empty() {
                Sizer { program: self, stop }.list_outliers(
                    (*input, columns, &of.keys),
                    (segment, rows),
                    &mut outliers,
                )?;
            }
        }
        Ok(outliers)
    }

    /// What is left of some partitions of a large side, as a piece for [`Self::prepare_gathered`].
    pub fn gather(
        &self,
        lookup: usize,
        partitions: u32,
        which: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Bytes> {
        let of = &self.worker_plan().lookups[lookup];
        if of.is_of_outliers {
            let positions =
                which.iter().map(|&partition| positions_of_partition(partition, partitions)).collect_vec();
            return postcard::to_stdvec(&self.outliers(of, segments, &positions, stop)?)
                .map(Bytes::from)
                .map_err(Error::bug);
        }
        let read = |sink: Sink| self.read_partitions(&of.rows, (partitions, which), (segments, stop), sink);
        let (columns, rows) = self.runner(stop).collect(&of.rows, read)?;
        pack(&columns, rows)
    }

    /// All that a tree yields in some of so many partitions.
    pub(crate) fn read_partitions(
        &self,
        step: &Step,
        (partitions, which): (u32, &[u32]),
        (segments, stop): (&Segments, Stop),
        sink: Sink,
    ) -> Result<()> {
        let runner = self.runner(stop);
        for &partition in which {
            let all = step.aligned_inputs().into_iter().flat_map(|input| &segments[input]);
            let rows: u64 = all
                .map(|segment| segment.info())
                .filter(|info| info.overlaps(PartitionId::new(partition, partitions)))
                .map(|info| {
                    info.stored_rows * u64::from(info.partition.map_or(1, |own| own.of))
                        / u64::from(partitions)
                })
                .sum();
            let pieces = (rows / GATHER_ROWS).next_power_of_two() as u32;
            for piece in 0..pieces {
                let positions = positions_of_partition(partition * pieces + piece, partitions * pieces);
                let batch = Batch::at(step, segments, positions).of(step.driver(), Vec::new(), None)?;
                runner.run(step, &batch, sink)?;
            }
        }
        Ok(())
    }

    pub(crate) fn of_gathered_outliers(&self, pieces: &[Bytes]) -> Result<Prepared> {
        let pieces = pieces.iter().map(|piece| postcard::from_bytes(piece).map_err(Error::bug));
        Prepared::of_outliers(pieces.try_collect()?, self.worker_plan().inputs.len())
    }

    pub fn prepare_gathered(&self, lookup: usize, pieces: &[Bytes], stop: Stop) -> Result<Arc<Prepared>> {
        let of = &self.worker_plan().lookups[lookup];
        if of.is_of_outliers {
            return self.of_gathered_outliers(pieces).map(Arc::new);
        }
        let open = |piece| {
            stop().and_then(|()| unpack(piece)).map(|(columns, rows)| Frame::new(columns, vec![0; rows]))
        };
        let (columns, rows) = merge_pieces(self.worker_plan(), &of.rows, pieces.iter().map(open))?;
        let sieve = |(at, key): (usize, &Scalar)| {
            stop()?;
            let join = join_of(self.worker_plan(), lookup).filter(|_| is_integer(key.data_type()));
            let probed_by =
                join.and_then(|join| at_scan(self.worker_plan(), &join.left, &join.left_keys[at]));
            probed_by.map(|(by, _)| KeySieve::of(&key_of(&columns, rows, key)?, &by)).transpose()
        };
        let sieves = of.keys.iter().enumerate().map(sieve).collect::<Result<_>>()?;
        Ok(Arc::new(Prepared { sieves, ..self.index_all(lookup, (columns, rows), stop)? }))
    }

    /// The first to be set stays. Any other holds the same rows.
    pub fn set_lookup(&self, lookup: usize, prepared: Arc<Prepared>) {
        self.lookups[lookup].get_or_init(|| prepared);
    }

    pub fn has_lookup(&self, lookup: usize) -> bool {
        self.lookups[lookup].get().is_some()
    }
}

//! Divides one partition of a sampled table into units, and those into strata.
//!
//! An interval must allow for one more unit as large as any that is unread. So units should be small, and whatever is
//! large should be read sooner. Rows lie in an order that users can see, so neighbours may be alike. They are drawn together
//! only if they were shuffled after their values were fixed, and the query cannot know in which order. No test of the data
//! could stand in for that. There are three ways to cut a partition:
//!
//! - **By blocks** of a few rows, each drawn apart from its neighbours. Partners are sought by key.
//! - **By cells**, where the query needs whole keys. These are ranges of positions so narrow that few have more than one
//!   key, and are drawn as blocks are. The few *hot* keys are cut into blocks.
//! - **By ranges**, where rows are dealt, or have no key and so were shuffled by their load. A slice is one long read in
//!   each segment, and its units are single rows. A mask comes after a load's shuffle, and may leave a hole in its order.
//!   So a masked segment is cut by blocks, unless it is dealt.
//!
//! In each, units of more than ordinary [size](super::sizes) are taken out, into strata of their class.
//!
//! Finding those takes a pass over the partition's outliers, so it is remembered, and no small load may make it stale.
//! So a small load's rows are strata of their own, cut by blocks, and its keys are weighed apart from the others.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::{Class, Sampling};
use ballpark_plan::{Sizing, Step, Units};
use ballpark_storage::{Excerpt, LargeKeys, PartitionId, Position, Rows, Segment, SegmentId};
use itertools::{Itertools, izip};

use super::batch::Partners;
use super::sizes::{Sizer, Sizes, combined, digest};
use super::stretch::{Singles, Stretch, Unit, merged, mix};
use crate::lineage::{multiplying_inputs, needs_whole_keys};
use crate::{Counts, Segments, small_loads};

/// Where keys are small, blocks are as long as they are, up to this.
const MOST_BLOCK_ROWS: u64 = 16;
/// So many large rows may lie together by chance. More are most of their segment, and are not worth listing one by one.
const MOST_CHANCE_NEIGHBOURS: usize = 4;
const LEAST_CELLS_PER_KEY: u64 = 2;

/// How the rows that are in no stretch are cut.
#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) enum Cutting {
    Ranges,
    Cells,
    /// There are none.
    Blocks,
}

pub struct Strata {
    pub(super) input: usize,
    pub(super) positions: RangeInclusive<Position>,
    pub(super) cutting: Cutting,
    /// How many cells its positions would be cut into. A power of two.
    pub(super) cells: u32,
    /// Whether all the rows of a key must come in one batch.
    pub(super) never_splits: bool,
    pub(super) block_rows: u32,
    pub(super) shares: Vec<Share>,
    pub(super) partners: Partners,
    /// Their rows in this partition.
    pub(super) partner_rows: usize,
    /// For each input, how large its ordinary units and keys are.
    pub counts: Vec<Counts>,
}

/// One segment's part.
pub(super) struct Share {
    pub segment: Arc<Segment>,
    pub rows: Range<u32>,
    pub cut: Arc<Cut>,
}

/// It holds no segment, so that remembering it keeps no file open.
#[derive(Default)]
pub(super) struct Cut {
    /// Those with the most pieces first.
    pub stretches: Vec<Stretch>,
    pub singles: Vec<Singles>,
    /// The rows of more than ordinary size, if there is an ordinary stretch to leave them out of.
    pub large: Vec<Range<u32>>,
    /// The rows of all stretches.
    pub away: Vec<Range<u32>>,
    /// Of the rows of more than ordinary size, if they are few.
    pub excerpt: Option<Arc<Excerpt>>,
    digest: u128,
}

impl Cut {
    fn new(
        mut stretches: Vec<Stretch>,
        singles: Vec<Singles>,
        large: &[Range<u32>],
        away: &[Range<u32>],
    ) -> Self {
        let has_ordinary = stretches.iter().any(|it| it.class == Class::ORDINARY);
        stretches.sort_by_key(|stretch| std::cmp::Reverse(stretch.cut_rows()));
        stretches.shrink_to_fit();
        Self {
            digest: digest((&stretches, &singles)),
            stretches,
            singles,
            large: if has_ordinary { large.into() } else { Vec::new() },
            away: away.into(),
            excerpt: Excerpt::of_scattered(large).map(Arc::new),
        }
    }

    fn bytes(&self) -> usize {
        let singles: usize = self.singles.iter().map(|singles| size_of_val(&*singles.rows)).sum();
        let excerpt = self.excerpt.as_deref().map_or(0, Excerpt::bytes);
        singles
            + excerpt
            + size_of_val(&*self.stretches)
            + size_of_val(&*self.large)
            + size_of_val(&*self.away)
    }
}

impl Share {
    pub fn is_all_in_stretches(&self) -> bool {
        self.away.first() == Some(&self.rows)
    }
}

impl std::ops::Deref for Share {
    type Target = Cut;

    fn deref(&self) -> &Cut {
        &self.cut
    }
}

/// What is remembered of a partition.
struct Design {
    cutting: Cutting,
    block_rows: u32,
    cuts: Vec<Arc<Cut>>,
    counts: Vec<Counts>,
}

impl Strata {
    pub fn new(
        sizer: Sizer,
        step: &Step,
        segments: &Segments,
        sampling: Sampling,
        partition: u32,
    ) -> Result<Self> {
        let is_of_small_loads = partition == small_loads::stratum(sampling.partitions);
        let partition = match is_of_small_loads {
            true => PartitionId::new(0, 1),
            false => PartitionId::new(partition, sampling.partitions),
        };
        let positions = partition.positions();
        let here = |input: usize| {
            let here = segments[input].iter().filter(|it| it.info().overlaps(partition));
            here.map(|it| Ok((it.clone(), it.rows_of_slice(&positions)?))).collect::<Result<Vec<_>>>()
        };
        let (input, aligned) = (step.driver(), &step.aligned_inputs()[1..]);
        let (mut partners, mut partner_rows) = (Vec::new(), 0);
        for &input in aligned {
            for (segment, rows) in here(input)? {
                partner_rows += rows.len();
                partners.push((input, segment));
            }
        }
        let (worker_plan, driver) = (sizer.program.worker_plan(), here(input)?);
        let masked = driver.iter().filter(|(it, _)| it.mask().is_some() && it.undealt().is_none());
        let masked = masked.map(|(it, _)| it.info().id).collect();
        let mut designer = Designer {
            sizer,
            positions: &positions,
            driver: (input, as_stored(&driver)),
            partners: Vec::new(),
            units: worker_plan.sizings[input].units,
            never_splits: needs_whole_keys(step),
            masked: &masked,
            takes_all_outliers: !worker_plan.distributions.is_empty(),
        };
        if is_of_small_loads {
            // Every interval allows for the largest unit, so the long keys of a few rows must not set its size.
            designer.units.most_key_rows = 0;
        }
        let mut counts = designer.no_counts();
        let design = if sampling.is_census {
            Arc::new(designer.plain())
        } else {
            for input in multiplying_inputs(step) {
                let partner = designer.weigh((input, as_stored(&here(input)?)), &mut counts)?;
                designer.partners.push(partner);
            }
            designer.remembered()?
        };
        Counts::add_all(&mut counts, &design.counts);
        let keys: u64 = driver.iter().map(|(segment, rows)| segment.keys_among(rows.len())).sum();
        let most_cells = (u64::from(positions.end() - positions.start()) + 1).min(1 << 31);
        let cells = (LEAST_CELLS_PER_KEY * keys).max(sampling.grain.into()).next_power_of_two();
        let shares = driver.into_iter().zip(&design.cuts);
        Ok(Self {
            input,
            cutting: if design.cuts.is_empty() { Cutting::Ranges } else { design.cutting },
            cells: cells.min(most_cells) as u32,
            never_splits: needs_whole_keys(step),
            block_rows: design.block_rows,
            shares: shares.map(|((segment, rows), cut)| Share { segment, rows, cut: cut.clone() }).collect(),
            partners: partners.into(),
            partner_rows,
            counts,
            positions,
        })
    }

    /// Equal only if the same rows are cut into the same units.
    pub fn digest(&self) -> u128 {
        let shares = self.shares.iter().map(|it| (it.segment.version(), it.digest)).collect_vec();
        let partners = self.partners.iter().map(|(input, it)| (input, it.version())).collect_vec();
        digest((&self.positions, self.cutting, self.cells, self.block_rows, shares, partners))
    }
}

/// Segments, each with its rows that lie in the partition.
type Segmented = Vec<(Arc<Segment>, Range<u32>)>;
/// An input, and its segments.
type Table = (usize, Segmented);

/// A design is made of every stored row, and is remembered under the files' ids. A deletion leaves its bounds true.
fn as_stored(segments: &Segmented) -> Segmented {
    segments.iter().map(|(segment, rows)| (segment.unmasked(), rows.clone())).collect()
}

/// Those, and the others.
fn of_small_loads(segments: &Segmented) -> (Segmented, Segmented) {
    segments.iter().cloned().partition(|(segment, _)| segment.info().partition.is_none())
}

/// A table that can give a row several partners, or large ones. A key is as heavy as it is in either part: twice the
/// usual weight of one and five times that of the other are no more than five times that of both.
#[derive(Clone)]
struct Partner {
    settled: Arc<Weights>,
    /// Of its small loads.
    recent: Arc<Weights>,
}

#[derive(Default)]
struct Weights {
    identity: u128,
    /// The keys that weigh more than `usual`, each with how many times more.
    heavy: BTreeMap<Position, f32>,
    usual: u64,
    counts: Vec<Counts>,
}

impl Weights {
    fn with_bytes(self) -> (Self, usize) {
        let bytes = 16 * self.heavy.len();
        (self, bytes)
    }
}

struct Designer<'a> {
    sizer: Sizer<'a>,
    positions: &'a RangeInclusive<Position>,
    driver: Table,
    partners: Vec<Partner>,
    units: Units,
    never_splits: bool,
    /// The driver's segments whose rows were deleted in an order that users can see.
    masked: &'a HashSet<SegmentId>,
    /// A histogram knows only rows that are sampled and rows that are certain.
    takes_all_outliers: bool,
}

impl Designer<'_> {
    /// Whether even those of its rows that a load has shuffled must be drawn apart from their neighbours.
    fn is_scattered(&self, segment: &Segment) -> bool {
        self.units.are_scattered || self.masked.contains(&segment.info().id)
    }

    /// Whether no key may be split, where none but the hot ones has more rows than this.
    fn needs_keys(&self, key_rows: u64) -> bool {
        let Units { most_key_rows, are_groups, span_loads, .. } = self.units;
        self.never_splits || are_groups || span_loads && key_rows <= most_key_rows
    }

    fn can_cut_loads_apart(&self) -> bool {
        let has_both = !self.driver.1.iter().map(|it| it.0.info().partition.is_none()).all_equal();
        has_both && !self.never_splits && !self.units.span_loads
    }

    fn remembered(&self) -> Result<Arc<Design>> {
        if self.units.are_rows || !self.can_cut_loads_apart() {
            return self.of(self.driver.1.clone());
        }
        let settled = self.of(of_small_loads(&self.driver.1).1)?;
        let (block_rows, are_scattered) = (settled.block_rows.into(), self.units.are_scattered);
        let units = Units { block_rows, are_scattered, ..Units::default() };
        let by_blocks =
            Self { units, driver: (self.driver.0, Vec::new()), partners: self.partners.clone(), ..*self };
        let (mut cuts, mut of_others, mut counts) = (Vec::new(), settled.cuts.iter(), settled.counts.clone());
        for share in &self.driver.1 {
            if share.0.info().partition.is_some() {
                cuts.extend(of_others.next().cloned());
            } else {
                let design = by_blocks.of(vec![share.clone()])?;
                cuts.push(design.cuts[0].clone());
                Counts::add_all(&mut counts, &design.counts);
            }
        }
        Ok(Arc::new(Design { cuts, counts, ..*settled }))
    }

    /// The design of some of the driver's segments, as if there were no others.
    fn of(&self, segments: Segmented) -> Result<Arc<Design>> {
        let (remembered, driver) = (&self.sizer.program.remembered, (self.driver.0, segments));
        if self.partners.is_empty() && self.keys_are_rows(&driver)? {
            return self.of_rows(&driver.1);
        }
        let subject = self.subject(&driver)?;
        // Most new partners have no rows here, and then change nothing.
        let narrowed = |Partner { settled, recent }: &Partner| {
            let narrow = || {
                let (keys, mut heavy) = (recent.heavy.keys().copied().collect_vec(), BTreeMap::new());
                for (segment, _) in &driver.1 {
                    let each = izip!(&recent.heavy, segment.rows_of_each(&keys)?);
                    heavy.extend(each.filter(|(_, rows)| !rows.is_empty()).map(|(key, _)| key));
                }
                let identity =
                    digest(heavy.iter().map(|(key, size): (_, &f32)| (key, size.to_bits())).collect_vec());
                Ok(Weights { identity, heavy, ..Weights::default() }.with_bytes())
            };
            let recent = remembered.get_or((subject, recent.identity), narrow)?;
            Ok(Partner { settled: settled.clone(), recent })
        };
        let partners: Vec<_> = self.partners.iter().map(narrowed).collect::<Result<_>>()?;
        let identities = partners.iter().map(|it| [it.settled.identity, it.recent.identity]).collect_vec();
        let scattered = driver.1.iter().map(|(segment, _)| self.is_scattered(segment)).collect_vec();
        let manner = (self.units, scattered, self.never_splits, self.takes_all_outliers);
        remembered.get_or((subject, identities, manner), || Self { driver, partners, ..*self }.design())
    }

    /// Whether no key has two rows, as when the shard key is unique or absent.
    fn keys_are_rows(&self, table: &Table) -> Result<bool> {
        let subject =
            ("keys are rows", table.1.iter().map(|it| it.0.info().id).collect_vec(), self.positions);
        let ask = || Ok((self.large_keys(table)?.are_rows(), 0));
        Ok(self.units.are_rows || *self.sizer.program.remembered.get_or(subject, ask)?)
    }

    /// Where units are single rows, no segment's cut depends on another's. Each is then remembered by itself, and serves
    /// whatever range of dates is asked for and whatever is loaded or deleted since.
    fn of_rows(&self, segments: &Segmented) -> Result<Arc<Design>> {
        let (input, mut counts, mut cuts) = (self.driver.0, self.no_counts(), Vec::new());
        let has_ranges = |segment: &Segment| self.units.are_rows && !self.is_scattered(segment);
        let all_have_ranges = segments.iter().all(|(segment, _)| has_ranges(segment));
        let (unit, block_rows) = match self.needs_keys(1) {
            true => (Unit::Lone, 1),
            false => (Unit::Block, if all_have_ranges { 1 } else { self.units.block_rows }),
        };
        counts[input].unit_rows = block_rows as f32;
        // Only probes and quotients note anything in the counts, and so tie a cut to the numbers of a query's inputs.
        let Sizing { probes, quotients, .. } = &self.sizer.program.worker_plan().sizings[input];
        let inputs = (probes.len() + quotients.len() > 0).then_some((input, counts.len()));
        let sizing = self.sizer.digest(input)?;
        for (segment, rows) in segments {
            let scattered = (!has_ranges(segment)).then_some(unit);
            let manner = (scattered, self.takes_all_outliers);
            let subject = ("rows", sizing, self.sizer.version(input, segment)?, rows, inputs, manner);
            let (cut, noted) = &*self.sizer.program.remembered.get_or(subject, || {
                let mut noted = self.no_counts();
                let sizes = &self.sizer.sizes(input, segment, rows, &mut noted)?;
                let cut = Arc::new(self.cutter(segment, sizes).of_rows(rows, scattered));
                let bytes = cut.bytes();
                Ok(((cut, noted), bytes))
            })?;
            Counts::add_all(&mut counts, noted);
            cuts.push(cut.clone());
        }
        let any_has_ranges = segments.iter().any(|(segment, _)| has_ranges(segment));
        let cutting = if any_has_ranges { Cutting::Ranges } else { Cutting::Blocks };
        Ok(Arc::new(Design { cutting, block_rows: block_rows as u32, cuts, counts }))
    }

    fn cutter<'a>(&self, segment: &'a Segment, sizes: &'a Sizes) -> Cutter<'a> {
        let (is_scattered, takes_all_outliers) = (self.is_scattered(segment), self.takes_all_outliers);
        Cutter { segment, sizes, is_scattered, takes_all_outliers, stretches: Vec::new() }
    }

    /// What an ordinary row's partners in this table can weigh goes into `counts`.
    fn weigh(&self, (input, segments): Table, counts: &mut [Counts]) -> Result<Partner> {
        let remembered = &self.sizer.program.remembered;
        let weigh = |table: &Table| {
            let identity = self.subject(table)?;
            remembered.get_or(identity, || {
                let (LargeKeys { hot, warm, rows_left: usual }, mut counts) =
                    (self.large_keys(table)?, self.no_counts());
                let sizes =
                    table.1.iter().map(|(segment, rows)| self.sizer.sizes(input, segment, rows, &mut counts));
                let heavy =
                    self.heavy_keys(table, &sizes.collect::<Result<Vec<_>>>()?, &hot | &warm, usual)?;
                Ok(Weights { identity, heavy, usual, counts }.with_bytes())
            })
        };
        let (small, others) = of_small_loads(&segments);
        let tables = [(input, small), (input, others)];
        let (recent, settled) = (weigh(&tables[0])?, weigh(&tables[1])?);
        let are_shared = remembered.get_or(("shared", recent.identity, settled.identity), || {
            let [small, others] = tables.each_ref().map(|(_, it)| it.iter().map(|it| &it.0).collect_vec());
            Ok((LargeKeys::are_shared(&small, &others, self.positions)?, 0))
        })?;
        let usual = if *are_shared { recent.usual + settled.usual } else { recent.usual.max(settled.usual) };
        counts[input].key_rows = usual as f32;
        [&recent, &settled].iter().for_each(|weights| Counts::add_all(counts, &weights.counts));
        Ok(Partner { settled, recent })
    }

    /// Equal only for the same rows with the same sizes.
    fn subject(&self, (input, segments): &Table) -> Result<u128> {
        let ids: Vec<_> =
            segments.iter().map(|(segment, _)| self.sizer.version(*input, segment)).try_collect()?;
        Ok(digest((input, self.sizer.digest(*input)?, ids, self.positions, self.no_counts().len())))
    }

    fn no_counts(&self) -> Vec<Counts> {
        vec![Counts::default(); self.sizer.program.worker_plan().inputs.len()]
    }

    fn plain(&self) -> Design {
        let cuts = vec![Arc::default(); self.driver.1.len()];
        Design { cutting: Cutting::Ranges, block_rows: 1, cuts, counts: self.no_counts() }
    }

    fn design(&self) -> Result<(Design, usize)> {
        let ((input, segments), mut counts) = (&self.driver, self.no_counts());
        let Units { most_key_rows, block_rows, are_groups, .. } = self.units;
        let large = self.large_keys(&self.driver)?;
        let (keys_are_rows, key_rows) = (large.are_rows(), large.rows_left.max(1));
        let (LargeKeys { mut hot, mut warm, .. }, needs_keys) = (large, self.needs_keys(key_rows));
        // Cells are sought in every segment. Blocks take no search, and those of one row split no unique key.
        let has_cells = needs_keys && !keys_are_rows;
        let usual_rows = match needs_keys {
            true => key_rows,
            false if key_rows <= most_key_rows => key_rows.min(MOST_BLOCK_ROWS).max(block_rows),
            false => block_rows,
        };
        // A group that is one whole key is certain, so only the blocks of hot keys are ever feared.
        let block_rows = if are_groups && has_cells { block_rows } else { usual_rows.min(MOST_BLOCK_ROWS) };
        counts[*input].unit_rows =
            if are_groups && !self.never_splits { block_rows } else { usual_rows } as f32;

        let mut sizes: Vec<Sizes> = segments
            .iter()
            .map(|(segment, rows)| self.sizer.sizes(*input, segment, rows, &mut counts))
            .try_collect()?;
        for Partner { settled, recent } in &self.partners {
            for ((segment, _), sizes) in segments.iter().zip(&mut sizes) {
                let (settled, recent) =
                    (self.rows_of(segment, &settled.heavy)?, self.rows_of(segment, &recent.heavy)?);
                *sizes = combined(sizes, &combined(&settled, &recent, f32::max), |a, b| a * b);
            }
        }

        if self.never_splits {
            warm.append(&mut hot);
        }
        let mut heavy = BTreeMap::new();
        if has_cells {
            heavy = self.heavy_keys(&self.driver, &sizes, warm, usual_rows)?;
            heavy.retain(|key, _| !hot.contains(key));
        }
        let mut cuts = Vec::new();
        for ((segment, rows), sizes) in segments.iter().zip(&sizes) {
            let mut cutter = self.cutter(segment, sizes);
            if keys_are_rows {
                cuts.push(Arc::new(
                    cutter.of_rows(rows, Some(if needs_keys { Unit::Lone } else { Unit::Block })),
                ));
                continue;
            } else if has_cells {
                let keys = heavy.keys().copied().collect_vec();
                izip!(segment.rows_of_each(&keys)?, &heavy)
                    .for_each(|(rows, (&key, &size))| cutter.keep(rows, key, size));
                segment
                    .rows_of_each(&Vec::from_iter(hot.iter().copied()))?
                    .into_iter()
                    .for_each(|it| cutter.split(it, Unit::Row));
            } else {
                cutter.split_all(rows);
            }
            cuts.push(Arc::new(cutter.finish()));
        }
        let bytes = cuts.iter().map(|cut| cut.bytes()).sum();
        let cutting = if has_cells { Cutting::Cells } else { Cutting::Blocks };
        Ok((Design { cutting, block_rows: block_rows as u32, cuts, counts }, bytes))
    }

    fn large_keys(&self, (_, segments): &Table) -> Result<LargeKeys> {
        LargeKeys::of(
            &segments.iter().map(|(segment, _)| segment).collect_vec(),
            self.positions,
            self.sizer.stop,
        )
    }

    /// The keys whose rows' sizes add up to more than `usual`, each with how many times more. Only the `long` ones and
    /// those with a large row can.
    fn heavy_keys(
        &self,
        (input, segments): &Table,
        sizes: &[Sizes],
        long: BTreeSet<Position>,
        usual: u64,
    ) -> Result<BTreeMap<Position, f32>> {
        let mut weights: BTreeMap<Position, f64> = long.into_iter().map(|key| (key, 0.0)).collect();
        let mut largest_rows = BTreeMap::new();
        for ((segment, _), sizes) in segments.iter().zip(sizes) {
            let mut rows = Rows::new();
            rows.push_labelled(
                segment,
                &Vec::from_iter(sizes.iter().map(|(rows, size)| (rows.clone(), size.to_bits()))),
            );
            let each = rows.positions()?.into_iter().zip(rows.labels());
            for (key, size) in each.map(|(key, size)| (key, f32::from_bits(size))) {
                *weights.entry(key).or_default() += f64::from(size) - 1.0;
                if self.units.bound_each_row && *input == self.driver.0 {
                    largest_rows
                        .entry(key)
                        .and_modify(|most: &mut f32| *most = most.max(size))
                        .or_insert(size);
                }
            }
        }
        let keys = weights.keys().copied().collect_vec();
        for (segment, _) in segments {
            (self.sizer.stop)()?;
            weights
                .values_mut()
                .zip(segment.rows_of_each(&keys)?)
                .for_each(|(weight, rows)| *weight += rows.len() as f64);
        }
        let sizes = weights.into_iter().map(|(key, weight)| (key, (weight / usual.max(1) as f64) as f32));
        let sizes = sizes.map(|(key, size)| (key, largest_rows.get(&key).map_or(size, |row| size.max(*row))));
        Ok(sizes.filter(|&(_, size)| size > 1.0).collect())
    }

    fn rows_of(&self, segment: &Segment, keys: &BTreeMap<Position, f32>) -> Result<Sizes> {
        (self.sizer.stop)()?;
        let rows = segment.rows_of_each(&keys.keys().copied().collect_vec())?;
        Ok(rows.into_iter().zip(keys.values().copied()).filter(|(rows, _)| !rows.is_empty()).collect())
    }
}

/// Makes the stretches of one segment.
struct Cutter<'a> {
    segment: &'a Segment,
    sizes: &'a Sizes,
    is_scattered: bool,
    takes_all_outliers: bool,
    stretches: Vec<Stretch>,
}

impl Cutter<'_> {
    /// A heavy key's rows are drawn together, in all segments.
    fn keep(&mut self, rows: Range<u32>, key: Position, size: f32) {
        self.add(rows, size, Unit::Key, mix(key.into()));
    }

    /// Where every row is a key. The large ones may be one in a hundred, so they go straight into their lists. The others
    /// are left to ranges, unless they are `scattered` in such units.
    fn of_rows(mut self, all: &Range<u32>, scattered: Option<Unit>) -> Cut {
        let mut by_size: Vec<(f32, Vec<u32>)> = Vec::new();
        for (rows, size) in self.sizes {
            if rows.len() > MOST_CHANCE_NEIGHBOURS {
                self.add(rows.clone(), *size, scattered.unwrap_or(Unit::Row), self.salt(rows, *size));
            } else if let Some((_, alike)) = by_size.iter_mut().find(|(listed, _)| listed == size) {
                alike.extend(rows.clone());
            } else {
                by_size.push((*size, rows.clone().collect()));
            }
        }
        let mut by_class = BTreeMap::<Class, Vec<u32>>::new();
        by_size
            .into_iter()
            .for_each(|(size, rows)| by_class.entry(self.class(size)).or_default().extend(rows));
        let lone = |(class, mut rows): (Class, Vec<u32>)| {
            rows.sort();
            let salt = self.salt(&(rows[0]..rows[0] + 1), class.size() as f32);
            Singles::lone(rows, class, salt)
        };
        let singles = by_class.into_iter().map(lone).collect();
        let large = merged(self.sizes.iter().map(|(rows, _)| rows.clone()));
        let Some(unit) = scattered else { return Cut::new(self.stretches, singles, &large, &large) };
        self.add(all.clone(), 1.0, unit, self.salt(all, 1.0));
        Cut::new(self.stretches, singles, &large, std::slice::from_ref(all))
    }

    fn salt(&self, rows: &Range<u32>, size: f32) -> u64 {
        mix(self.segment.info().id.as_u128() as u64
            ^ (u64::from(size.to_bits()) << 32 | u64::from(rows.start)))
    }

    /// Makes one ordinary stretch of these rows, and others of those among them that are large.
    fn split(&mut self, rows: Range<u32>, unit: Unit) {
        let large = &self.sizes[self.sizes.partition_point(|(large, _)| large.end <= rows.start)..];
        let large = large.iter().take_while(|(large, _)| large.start < rows.end);
        let large = large.map(|(large, size)| (large.start.max(rows.start)..large.end.min(rows.end), *size));
        for (rows, size) in large.chain([(rows.clone(), 1.0)]) {
            self.add(rows.clone(), size, unit, self.salt(&rows, size));
        }
    }

    fn split_all(&mut self, rows: &Range<u32>) {
        let mut first = rows.start;
        for run in self.segment.longest_runs() {
            if first <= run.start && run.start < run.end && run.end <= rows.end {
                self.split(first..run.start, Unit::Block);
                first = run.end;
                self.split(run, Unit::Row);
            }
        }
        self.split(first..rows.end, Unit::Block);
    }

    fn class(&self, size: f32) -> Class {
        if self.takes_all_outliers && size > 1.0 { Class::TAKE_ALL } else { Class::of(size) }
    }

    fn add(&mut self, rows: Range<u32>, size: f32, unit: Unit, salt: u64) {
        let unit = if self.is_scattered && unit == Unit::Row { Unit::Block } else { unit };
        if !rows.is_empty() {
            self.stretches.push(Stretch { rows, class: self.class(size), unit, salt });
        }
    }

    fn finish(self) -> Cut {
        let mut stretches = self.stretches;
        let rows_of = |is_wanted: &dyn Fn(&&Stretch) -> bool| {
            merged(stretches.iter().filter(is_wanted).map(|it| it.rows.clone()))
        };
        let (large, away) = (rows_of(&|it| it.class != Class::ORDINARY), rows_of(&|_| true));
        let singles = Singles::take_from(&mut stretches);
        Cut::new(stretches, singles, &large, &away)
    }
}

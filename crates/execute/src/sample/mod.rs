//! Which rows a round reads.
//!
//! ```text
//! sizes       how many times more than an ordinary row each row can add to a sum
//! quotients   the same by a value that is worked out for each row
//! heavy       the same for the keys of a lookup
//! strata      a partition's rows as units and strata, which holds for every seed
//! stretch     the strata that are cut from a range of rows
//! focus       how far each group is to be read
//! chosen      the rows of a batch that are due under a focus
//! by_value    the same rows, and those of a filter's values, found with no search
//! batch       rows that are read together, each labelled with its draw
//! ```
//!
//! Nothing is moved on disk for any of this. It is all a pure function of the worker plan, the seed and the snapshot's
//! segments, so every copy names the same rows, and it is right from the moment that a load is acknowledged.

mod batch;
mod by_value;
mod chosen;
mod focus;
mod heavy;
mod quotients;
mod sizes;
mod strata;
mod stretch;

use std::cell::OnceCell;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_estimate::{Class, Draw, Sampling};
use ballpark_storage::{Position, Segment};
use itertools::{Itertools, iproduct};

pub use self::batch::Batch;
pub use self::by_value::Wanted;
use self::chosen::Choice;
pub use self::focus::{Extent, Focus};
pub use self::heavy::{HeavyKeys, OutlierKeys};
pub use self::sizes::{Remembered, Sizer, digest};
use self::strata::Cutting;
pub use self::strata::Strata;
pub use self::stretch::mix;
use self::stretch::{Order, Piece, without};
use crate::basis::{Basis, Subject};
use crate::frame::FRAME_ROWS;
use crate::tally::ALONE;
use crate::texts::Located;

/// A batch of blocks has about this many rows at most, which bounds the memory of its tally.
const BATCH_ROWS: u64 = 256 << 10;
/// Short strides share a batch of up to so many rows, since each batch pays again for every segment and page that it has.
const SHARED_BATCH_ROWS: u64 = 64 << 10;

/// A range of positions, and how it was drawn.
struct Home {
    positions: RangeInclusive<Position>,
    /// In the order of slices.
    place: u32,
    sector: u32,
}

impl Home {
    fn touches(&self, next: &Self) -> bool {
        self.positions.end() + 1 == *next.positions.start()
    }
}

/// Some pairs, and the values of the focus column that they are read for, unless they are read for all rows.
type Visit = (Range<u32>, Option<Arc<Choice>>);

/// What a round wants of every partition.
#[derive(Clone)]
pub struct Itinerary<'a> {
    focus: Option<&'a Focus>,
    ends: (&'a Extent, &'a Extent),
    /// The pairs of the round that it has.
    pairs: Range<u32>,
    /// Of the whole round. They are dear to work out for many values, and needless where rows are found by value.
    visits: Rc<OnceCell<Vec<Visit>>>,
    /// The ways to find them so.
    wanted: Rc<[Wanted]>,
    /// Whether an estimate will be made of it, so that rows must say how they were drawn.
    is_labelled: bool,
    /// Whether the rows of shuffled ranges then need only say that they are [`ALONE`].
    takes_rows_alone: bool,
    /// Whether all that its batches read is known to be in memory.
    is_resident: bool,
}

impl<'a> Itinerary<'a> {
    pub fn new(
        focus: Option<&'a Focus>,
        ends: (&'a Extent, &'a Extent),
        is_labelled: bool,
        takes_rows_alone: bool,
    ) -> Result<Self> {
        if focus.is_none() && !(ends.0.ahead.is_empty() && ends.1.ahead.is_empty()) {
            return Err(Error::bug("the query cannot be focused"));
        }
        let (pairs, visits, wanted) = (ends.0.span(ends.1), Rc::default(), Rc::default());
        Ok(Self { focus, ends, pairs, visits, wanted, is_labelled, takes_rows_alone, is_resident: false })
    }

    /// The same, for a reader that needs only these rows, and takes them in any order.
    pub fn wanting(self, wanted: Vec<Wanted>) -> Self {
        Self { wanted: wanted.into(), ..self }
    }

    /// The same, for a partition whose columns are all in memory.
    pub fn resident(&self) -> Self {
        Self { is_resident: true, ..self.clone() }
    }

    /// The same in parts that each lie in one zone, with a pair of it. Only a census has several.
    pub fn by_zone(&self, Sample { sampling, .. }: &Sample) -> impl Iterator<Item = (u32, Self)> {
        let width = if sampling.is_census { sampling.zone_pairs() } else { sampling.pairs() };
        let Range { start, end } = self.pairs;
        let part = move |first: u32| Self { pairs: start.max(first)..end.min(first + width), ..self.clone() };
        (start / width * width..end).step_by(width as usize).map(move |first| (first, part(first)))
    }

    fn visits(&self) -> impl Iterator<Item = Visit> {
        let within = |(pairs, choice): &Visit| {
            (pairs.start.max(self.pairs.start)..pairs.end.min(self.pairs.end), choice.clone())
        };
        let all = self.visits.get_or_init(|| self.all_visits());
        all.iter().map(within).filter(|(pairs, _)| !pairs.is_empty())
    }

    fn all_visits(&self) -> Vec<Visit> {
        let (from, to) = self.ends;
        let (mut visits, located) = (Vec::new(), Arc::new(Located::new(from.values(to).collect())));
        for (due, parts) in &from.parts(to).chunk_by(|pairs| from.due(to, pairs.start)) {
            let choice = match due.values.as_deref() {
                Some([]) => continue,
                None if due.done.is_empty() => None,
                values => {
                    self.focus.map(|it| Arc::new(Choice::new(it.clone(), values, &due.done, located.clone())))
                }
            };
            visits.extend(parts.reduce(|first, last| first.start..last.end).map(|pairs| (pairs, choice)));
        }
        visits
    }

    /// Gives `read` all that is due of one partition. Both slices of a pair come in one batch.
    pub fn each_batch(&self, sample: &Sample, mut read: impl FnMut(&Batch) -> Result<()>) -> Result<()> {
        let strata = &sample.strata;
        let mut read = |batch: Batch| read(&batch.resident(self.is_resident));
        if let Some(wanted) = self.wanted.iter().find(|it| sample.is_ordered_for(it)) {
            return sample.by_value(self, wanted, &mut read);
        }
        for (ref pairs, ref choice) in self.visits() {
            let mut read = |batch: Batch| read(batch.chosen_by(choice));
            match strata.cutting {
                // A segment's rows join the keys of about their own time, which then stay in the processor's cache.
                Cutting::Ranges
                    if !strata.never_splits
                        && strata.partners.is_empty()
                        && (!self.is_labelled || self.takes_rows_alone) =>
                {
                    sample.segment_by_segment(pairs, self.is_labelled, &mut read)?;
                }
                Cutting::Ranges => {
                    for pairs in sample.short_strides_together(pairs) {
                        read(sample.by_ranges(pairs, self.is_labelled)?)?;
                    }
                }
                Cutting::Cells => {
                    let rows: usize = strata.shares.iter().map(|it| it.rows.len()).sum();
                    for pairs in sample.batches(pairs, rows + strata.partner_rows) {
                        read(sample.by_cells(pairs, self.is_labelled)?)?;
                    }
                }
                Cutting::Blocks => {
                    for (at, share) in strata.shares.iter().enumerate() {
                        for pairs in
                            sample.batches(pairs, if self.is_labelled { share.rows.len() } else { 0 })
                        {
                            read(sample.by_blocks(at, pairs, self.is_labelled))?;
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// One partition's strata, in the order of one seed.
pub struct Sample {
    strata: Strata,
    sampling: Sampling,
    order: Order,
    /// For each of the driver's segments, its singles and its short stretches' pieces, by the pair that they are read with.
    pieces: Vec<Vec<Piece>>,
}

impl Sample {
    /// It can be asked only for these pairs.
    pub fn new(strata: Strata, sampling: Sampling, partition: u32, pairs: Range<u32>) -> Self {
        let order = Order::new(sampling, partition, strata.block_rows);
        let mut sample = Self { pieces: Vec::new(), strata, sampling, order };
        sample.pieces = sample.strata.shares.iter().map(|it| sample.short_pieces(it, &pairs)).collect();
        sample
    }

    fn short_pieces(&self, share: &strata::Share, pairs: &Range<u32>) -> Vec<Piece> {
        let mut pieces = Vec::new();
        share.singles.iter().for_each(|singles| self.order.list_singles(singles, pairs, &mut pieces));
        let short = share.stretches.iter().filter(|stretch| self.order.is_short(stretch));
        short.for_each(|stretch| self.order.list(stretch, pairs, |piece| pieces.push(piece)));
        pieces.sort_unstable_by_key(|(_, draw)| draw.read_with());
        pieces
    }

    pub fn note_in(&self, basis: &mut Basis, number: u32) {
        basis.note(Subject::Partition { input: self.strata.input, number }, self.strata.digest());
    }

    /// Each segment that it may read, with its input.
    pub fn segments(&self) -> impl Iterator<Item = (usize, &Arc<Segment>)> {
        let Strata { input, shares, partners, .. } = &self.strata;
        let partners = partners.iter().map(|(input, segment)| (*input, segment));
        let ordered = shares.iter().filter_map(|share| Some(&share.segment.by_value()?.rows));
        shares.iter().map(|share| &share.segment).chain(ordered).map(|it| (*input, it)).chain(partners)
    }

    /// These pairs in batches, for a part of the partition that has so many rows. Batches end at multiples of a power of
    /// two, and so cut a stride alike wherever a round began.
    fn batches(&self, pairs: &Range<u32>, rows: usize) -> impl Iterator<Item = Range<u32>> + use<> {
        let most = BATCH_ROWS * u64::from(self.sampling.pairs()) / rows.max(1) as u64;
        let (most, Range { start, end }) = (1 << most.clamp(1, 1 << 30).ilog2(), pairs.clone());
        (start / most * most..end)
            .step_by(most as usize)
            .map(move |first| first.max(start)..end.min(first + most))
    }

    /// These pairs in parts of whole strides, which span no more than so many of the partition's rows unless one stride does.
    fn strides_within(&self, pairs: &Range<u32>, most_rows: u64) -> impl Iterator<Item = Range<u32>> + use<> {
        let rows: usize = self.strata.shares.iter().map(|it| it.rows.len()).sum();
        let most = most_rows * u64::from(self.sampling.pairs()) / rows.max(1) as u64;
        let joined = move |a: Range<u32>, b: Range<u32>| match u64::from(b.end - a.start) <= most {
            true => Ok(a.start..b.end),
            false => Err((a, b)),
        };
        self.sampling.strides(pairs.clone()).coalesce(joined)
    }

    /// Only strides that lie in runs have pages in common.
    fn short_strides_together(&self, pairs: &Range<u32>) -> impl Iterator<Item = Range<u32>> + use<> {
        self.strides_within(pairs, if self.sampling.run > 1 { SHARED_BATCH_ROWS } else { 0 })
    }

    /// The ranges of positions that some pairs have, in order.
    fn home_of(&self, pairs: &Range<u32>) -> Vec<Home> {
        let all = iproduct!(
            self.sampling.neighbours(pairs.clone()).collect_vec(),
            0..2,
            0..self.sampling.sectors()
        );
        let mut home = all.map(|(pairs, side, sector)| self.positions_of(&pairs, side, sector)).collect_vec();
        home.sort_unstable_by_key(|it| *it.positions.start());
        home
    }

    /// Gives `read` all that some pairs have. Segments share a batch only to fill a frame. With labels, the rows of ranges are
    /// [`ALONE`], and those of stretches follow in batches of their own.
    fn segment_by_segment(
        &self,
        pairs: &Range<u32>,
        is_labelled: bool,
        read: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let empty = || Batch::new(Default::default(), Vec::new(), is_labelled);
        // No row's label tells its stride, so ranges that touch are one.
        let joined = |a: Home, b: Home| match a.touches(&b) {
            true => Ok(Home { positions: *a.positions.start()..=*b.positions.end(), ..a }),
            false => Err((a, b)),
        };
        let home = self.home_of(pairs).into_iter().coalesce(joined).collect_vec();
        let (shares, mut batch) = (self.strata.shares.len(), empty());
        for at in 0..shares {
            self.cover_ranges(at, &home, true, &mut batch)?;
            if !is_labelled {
                self.cover_stretches(at, pairs, &mut batch);
            }
            let rows: u64 = batch.covered.iter().map(|(_, rows)| rows).sum();
            if 2 * rows >= FRAME_ROWS as u64 || at + 1 == shares {
                read(std::mem::replace(&mut batch, empty()))?;
            }
        }
        for pairs in self.short_strides_together(pairs).filter(|_| is_labelled) {
            (0..shares).for_each(|at| self.cover_stretches(at, &pairs, &mut batch));
            read(std::mem::replace(&mut batch, empty()))?;
        }
        Ok(())
    }

    /// Some strides: a few ranges of positions in every segment, and all else that is read with them.
    fn by_ranges(&self, pairs: Range<u32>, is_labelled: bool) -> Result<Batch> {
        let (Strata { shares, partners, .. }, home) = (&self.strata, self.home_of(&pairs));
        let mut batch =
            Batch::new(partners.clone(), home.iter().map(|it| it.positions.clone()).collect(), is_labelled);
        (0..shares.len()).try_for_each(|at| self.cover_ranges(at, &home, false, &mut batch))?;
        // Outliers come after the long runs, so that they are read from their pinned copies.
        (0..shares.len()).for_each(|at| self.cover_stretches(at, &pairs, &mut batch));
        Ok(batch)
    }

    /// The same cells of every segment, so that a key's rows come together, and all else that is read with those.
    fn by_cells(&self, pairs: Range<u32>, is_labelled: bool) -> Result<Batch> {
        let Strata { input, shares, partners, positions, cells, .. } = &self.strata;
        let (first, more) = (*positions.start(), (positions.end() - positions.start()) / cells);
        let (mut starts, mut draws) = (Vec::new(), Vec::new());
        self.order.list_cells(*cells, mix(first.into()), &pairs, |cell, draw| {
            starts.push(first + cell * (more + 1));
            draws.push(self.sampling.tallied(draw));
        });
        let mut batch = Batch::new(partners.clone(), Vec::new(), is_labelled);
        for share in shares.iter().filter(|share| !share.is_all_in_stretches()) {
            let found = share.segment.rows_from_each(&starts, more)?.into_iter().zip(draws.iter().copied());
            let mut pieces = Vec::new();
            found.filter(|(rows, _)| !rows.is_empty()).for_each(without(&share.away, &mut pieces));
            batch.cover(*input, &share.segment, pieces);
        }
        (0..shares.len()).for_each(|at| self.cover_stretches(at, &pairs, &mut batch));
        Ok(batch)
    }

    fn by_blocks(&self, share: usize, pairs: Range<u32>, is_labelled: bool) -> Batch {
        let mut batch = Batch::new(self.strata.partners.clone(), Vec::new(), is_labelled);
        self.cover_stretches(share, &pairs, &mut batch);
        batch
    }

    /// One segment's rows at these positions, but for those that are in a stretch.
    fn cover_ranges(&self, at: usize, home: &[Home], are_alone: bool, batch: &mut Batch) -> Result<()> {
        let (share, mut pieces) = (&self.strata.shares[at], Vec::new());
        if share.is_all_in_stretches() {
            return Ok(());
        }
        for home in home {
            self.squares_of(share, home, are_alone || !batch.is_labelled)?
                .for_each(without(&share.away, &mut pieces));
        }
        batch.cover(self.strata.input, &share.segment, pieces);
        Ok(())
    }

    /// All of a segment's rows at some positions, in one piece or more. The rows were shuffled, so a part of a range is as
    /// good a sample as the whole, and each of a stride's squares gets one, unless each row is to be its own.
    /// The squares are shared out among the sectors.
    fn squares_of(
        &self,
        share: &strata::Share,
        &Home { ref positions, place, sector }: &Home,
        are_alone: bool,
    ) -> Result<impl Iterator<Item = Piece>> {
        let rows = share.segment.rows_of_slice(positions)?;
        let squares = if are_alone { 1 } else { self.sampling.squares(place / 2) };
        let parts = (squares / self.sampling.sectors()).max(1);
        let edge =
            move |part: u32| rows.start + ((rows.len() as u64 * u64::from(part)) >> parts.ilog2()) as u32;
        let first = if are_alone {
            ALONE
        } else {
            self.sampling.tallied(Draw::new(Class::ORDINARY, 0, place, false))
        };
        let draw = move |part: u32| first.in_square((sector * parts + part) & (squares - 1));
        Ok((0..parts).map(move |part| (edge(part)..edge(part + 1), draw(part))))
    }

    /// The pieces of one segment's stretches.
    fn cover_stretches(&self, at: usize, pairs: &Range<u32>, batch: &mut Batch) {
        let (share, [mut most, mut others]) = (&self.strata.shares[at], self.pieces_of_stretches(at, pairs));
        if batch.is_labelled {
            most.iter_mut().chain(&mut others).for_each(|(_, draw)| *draw = self.sampling.tallied(*draw));
        }
        batch.cover(self.strata.input, &share.segment, most);
        batch.cover_excerpted(self.strata.input, (&share.segment, &share.excerpt), others);
    }

    /// Those of its long ordinary stretches, and all others. Both ascend.
    fn pieces_of_stretches(&self, at: usize, pairs: &Range<u32>) -> [Vec<Piece>; 2] {
        let (share, short) = (&self.strata.shares[at], &self.pieces[at]);
        let end_of = |pair: u32| short.partition_point(|(_, draw)| draw.read_with() < pair);
        let mut listed = short[end_of(pairs.start)..end_of(pairs.end)].to_vec();
        let long = &share.stretches[..share.stretches.partition_point(|it| !self.order.is_short(it))];
        let (ordinary, large): (Vec<_>, Vec<_>) = long.iter().partition(|it| it.class == Class::ORDINARY);
        // An ordinary stretch has holes where its large rows are. Most pieces are of the long ones, which need no sort.
        let mut most =
            Vec::with_capacity(ordinary.iter().map(|it| self.order.likely_pieces(it, pairs)).sum());
        for stretch in ordinary.into_iter().sorted_by_key(|stretch| stretch.rows.start) {
            self.order.list(stretch, pairs, without(&share.large, &mut most));
        }
        let mut others = Vec::from_iter(listed.extract_if(.., |(_, draw)| draw.class() != Class::ORDINARY));
        large.into_iter().for_each(|stretch| self.order.list(stretch, pairs, |piece| others.push(piece)));
        listed.sort_by_key(|(rows, _)| rows.start);
        listed.into_iter().for_each(without(&share.large, &mut others));
        others.sort_by_key(|(rows, _)| rows.start);
        [most, others]
    }

    /// Of one side of some neighbouring pairs, in one sector.
    fn positions_of(&self, pairs: &Range<u32>, side: u32, sector: u32) -> Home {
        let (first, last) =
            (u64::from(*self.strata.positions.start()), u64::from(*self.strata.positions.end()));
        let width = (last - first + 1) / u64::from(self.order.grain() * self.sampling.sectors());
        let first = first + width * u64::from(self.order.grain() * sector);
        let (drawn, place) = self.order.neighbours(pairs, side, self.order.shuffle_of_sector(first));
        let slices = if self.sampling.is_census { place..place + 1 } else { drawn };
        let [start, end] = [slices.start, slices.end].map(|slice| first + width * u64::from(slice));
        Home { positions: start as Position..=(end - 1) as Position, place, sector }
    }
}

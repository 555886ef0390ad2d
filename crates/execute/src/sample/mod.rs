//! Which rows a round reads.
//!
//! ```text
//! sizes       how many times more than an ordinary row each row can add to a sum
//! heavy       the same for the keys of a lookup
//! strata      a partition's rows as units and strata, which holds for every seed
//! stretch     the strata that are cut from a range of rows
//! focus       how far each group is to be read
//! chosen      the rows of a batch that are due under a focus
//! batch       rows that are read together, each labelled with its draw
//! ```
//!
//! Nothing is moved on disk for any of this. It is all a pure function of the recipe, the seed and the snapshot's
//! segments, so every copy names the same rows, and it is right from the moment that a load is acknowledged.

mod batch;
mod chosen;
mod focus;
mod heavy;
mod sizes;
mod strata;
mod stretch;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_estimate::{Class, Draw, Sampling};
use ballpark_storage::{Position, Segment};
use itertools::Itertools;

pub use self::batch::Batch;
use self::chosen::Choice;
pub use self::focus::{Extent, Focus, MOST_VALUES};
pub use self::heavy::{HeavyKeys, OutlierKeys};
pub use self::sizes::{Remembered, Sizer, digest};
pub use self::strata::{Strata, large_keys};
pub use self::stretch::mix;
use self::stretch::{Order, Piece, without};
use crate::basis::{Basis, Subject};

/// A batch of blocks has about this many rows at most, which bounds the memory of its tally.
const BATCH_ROWS: u64 = 256 << 10;

/// What a round wants of every partition: runs of pairs, each for all rows or for some values of the focus column.
pub struct Itinerary {
    visits: Vec<(Range<u32>, Option<Arc<Choice>>)>,
    /// Whether an estimate will be made of it, so that rows must say how they were drawn.
    is_labelled: bool,
}

impl Itinerary {
    pub fn new(focus: Option<Focus>, (from, to): (&Extent, &Extent), is_labelled: bool) -> Result<Self> {
        let mut visits = Vec::new();
        for (due, pairs) in &from.span(to).chunk_by(|&pair| from.due(to, pair)) {
            let choice = match due.values.as_deref() {
                Some([]) => continue,
                None if due.done.is_empty() => None,
                values => {
                    let focus = focus.ok_or_else(|| Error::bug("the query cannot be focused"))?;
                    Some(Arc::new(Choice::new(focus, values, &due.done)))
                }
            };
            visits.extend(pairs.minmax().into_option().map(|(first, last)| (first..last + 1, choice)));
        }
        Ok(Self { visits, is_labelled })
    }

    /// The same in parts that each lie in one zone, with a pair of it. Only a census has several.
    pub fn by_zone(&self, sample: &Sample) -> Vec<(u32, Self)> {
        let width =
            if sample.sampling.is_census { sample.sampling.zone_pairs() } else { sample.sampling.pairs() };
        let mut parts: Vec<(u32, Self)> = Vec::new();
        for (pairs, choice) in &self.visits {
            for first in (pairs.start / width * width..pairs.end).step_by(width as usize) {
                let visit = (pairs.start.max(first)..pairs.end.min(first + width), choice.clone());
                match parts.last_mut() {
                    Some((zone, part)) if *zone == first => part.visits.push(visit),
                    _ => parts.push((first, Self { visits: vec![visit], is_labelled: self.is_labelled })),
                }
            }
        }
        parts
    }

    /// Gives `read` all that is due of one partition. Both slices of a pair come in one batch.
    pub fn each_batch(&self, sample: &Sample, mut read: impl FnMut(&Batch) -> Result<()>) -> Result<()> {
        let Sample { strata, order, .. } = sample;
        let mut read = |mut batch: Batch, choice: &Option<Arc<Choice>>| {
            batch.chosen.clone_from(choice);
            read(&batch)
        };
        for (pairs, choice) in &self.visits {
            // For a part of the partition with so many rows.
            let batches = |rows: usize| {
                let most = BATCH_ROWS * u64::from(order.grain() / 2) / rows.max(1) as u64;
                let most = most.clamp(1, u32::MAX.into()) as u32;
                pairs.clone().step_by(most as usize).map(move |at| at..pairs.end.min(at.saturating_add(most)))
            };
            if let Some(cells) = strata.cells {
                let rows: usize = strata.shares.iter().map(|it| it.rows.len()).sum();
                for pairs in batches(rows + strata.partner_rows) {
                    read(sample.by_cells(cells, pairs, self.is_labelled)?, choice)?;
                }
                continue;
            }
            if strata.keeps_keys {
                pairs.clone().try_for_each(|pair| read(sample.by_ranges(pair, self.is_labelled)?, choice))?;
                continue;
            }
            for (at, share) in strata.shares.iter().enumerate() {
                for pairs in batches(if self.is_labelled { share.rows.len() } else { 0 }) {
                    read(sample.by_blocks(at, pairs, self.is_labelled), choice)?;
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
        shares.iter().map(|share| (*input, &share.segment)).chain(partners)
    }

    /// A pair of ranges of positions in every segment, and all else that is read with that.
    fn by_ranges(&self, pair: u32, is_labelled: bool) -> Result<Batch> {
        let Strata { shares, partners, .. } = &self.strata;
        let places = [2 * pair, 2 * pair + 1];
        let home = places.map(|place| self.positions_at(place));
        let mut batch = Batch::new(partners.clone(), home.to_vec(), is_labelled);
        let parts = if is_labelled { Draw::strata(pair) } else { 1 };
        for share in shares {
            let mut pieces = Vec::new();
            for (place, positions) in places.into_iter().zip(&home) {
                let rows = share.segment.rows_of_slice(positions)?;
                let edge = |part: u32| rows.start + (rows.end - rows.start) * part / parts;
                let piece =
                    |part| (edge(part)..edge(part + 1), Draw::new(Class::ORDINARY, part, place, false));
                (0..parts).map(piece).for_each(without(&share.away, &mut pieces));
            }
            pieces.sort_by_key(|(rows, _)| rows.start);
            batch.cover(self.strata.input, &share.segment, pieces);
        }
        // Outliers and hot keys come after the long runs, so that they are read from their pinned copies.
        (0..shares.len()).for_each(|at| self.cover_stretches(at, &(pair..pair + 1), &mut batch));
        Ok(batch)
    }

    /// The same cells of every segment, so that a key's rows come together, and all else that is read with those.
    fn by_cells(&self, cells: u32, pairs: Range<u32>, is_labelled: bool) -> Result<Batch> {
        let Strata { input, shares, partners, positions, .. } = &self.strata;
        let (first, more) = (*positions.start(), (positions.end() - positions.start()) / cells);
        let (mut starts, mut draws) = (Vec::new(), Vec::new());
        self.order.list_cells(cells, mix(first.into()), &pairs, |cell, draw| {
            starts.push(first + cell * (more + 1));
            draws.push(draw);
        });
        let mut batch = Batch::new(partners.clone(), Vec::new(), is_labelled);
        for share in shares.iter().filter(|share| share.away.first() != Some(&share.rows)) {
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

    /// Of one segment's stretches.
    fn cover_stretches(&self, at: usize, pairs: &Range<u32>, batch: &mut Batch) {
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
        batch.cover(self.strata.input, &share.segment, most);
        batch.cover(self.strata.input, &share.segment, others);
    }

    /// Of the slice that has this place in the order.
    fn positions_at(&self, place: u32) -> RangeInclusive<Position> {
        let (first, last) =
            (u64::from(*self.strata.positions.start()), u64::from(*self.strata.positions.end()));
        let width = (last - first + 1) / u64::from(self.order.grain());
        let slice = if self.sampling.is_census { place } else { self.order.slice_at(place) };
        let first = first + width * u64::from(slice);
        first as Position..=(first + width - 1) as Position
    }
}

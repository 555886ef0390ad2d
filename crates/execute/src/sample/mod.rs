//! Which rows a round reads.
//!
//! ```text
//! sizes       how many times more than an ordinary row each row can add to a sum
//! quotients   the same by a value that is worked out for each row
//! heavy       the same for the keys of a lookup
//! evenness    whether ranges of a segment's positions are fair samples of it
//! strata      a partition's rows as units and strata, which holds for every seed
//! stretch     the strata that are cut from a range of rows
//! focus       how far each group is to be read
//! chosen      the rows of a batch that are due under a focus
//! batch       rows that are read together, each labelled with its draw
//! ```
//!
//! Nothing is moved on disk for any of this. It is all a pure function of the worker plan, the seed and the snapshot's
//! segments, so every copy names the same rows, and it is right from the moment that a load is acknowledged.

mod batch;
mod chosen;
mod evenness;
mod focus;
mod heavy;
mod quotients;
mod sizes;
mod strata;
mod stretch;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_estimate::{Class, Draw, Sampling};
use ballpark_storage::{Position, Segment};
use itertools::{Either, Itertools};

pub use self::batch::Batch;
use self::chosen::Choice;
pub use self::chosen::Chosen;
pub use self::focus::{Extent, Focus, MOST_VALUES};
pub use self::heavy::{HeavyKeys, OutlierKeys};
pub use self::sizes::{Remembered, Sizer, digest};
pub use self::strata::Strata;
pub use self::stretch::mix;
use self::stretch::{Order, Piece, without};
use crate::basis::{Basis, Subject};
use crate::frame::FRAME_ROWS;
use crate::texts::Located;

/// A batch of blocks has about this many rows at most, which bounds the memory of its tally.
const BATCH_ROWS: u64 = 256 << 10;

/// What a round wants of every partition: runs of pairs, each for all rows or for some values of the focus column.
pub struct Itinerary {
    visits: Vec<(Range<u32>, Option<Arc<Choice>>)>,
    /// Whether an estimate will be made of it, so that rows must say how they were drawn.
    is_labelled: bool,
}

impl Itinerary {
    pub fn new(focus: Option<&Focus>, (from, to): (&Extent, &Extent), is_labelled: bool) -> Result<Self> {
        let (mut visits, located) = (Vec::new(), Arc::new(Located::new(from.values(to).collect())));
        for (due, parts) in &from.parts(to).chunk_by(|pairs| from.due(to, pairs.start)) {
            let choice = match due.values.as_deref() {
                Some([]) => continue,
                None if due.done.is_empty() => None,
                values => {
                    let focus = focus.ok_or_else(|| Error::bug("the query cannot be focused"))?;
                    Some(Arc::new(Choice::new(focus.clone(), values, &due.done, located.clone())))
                }
            };
            visits.extend(parts.reduce(|first, last| first.start..last.end).map(|pairs| (pairs, choice)));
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
        let Sample { strata, order, sampling, .. } = sample;
        let mut read = |mut batch: Batch, choice: &Option<Arc<Choice>>| {
            batch.chosen = choice.as_ref().map(|it| Chosen::new(it.clone(), batch.counts_partners()));
            read(&batch)
        };
        for (pairs, choice) in &self.visits {
            // A segment's rows join the keys of about their own time, which then stay in the processor's cache.
            if strata.keeps_keys && !strata.never_splits && strata.partners.is_empty() && !self.is_labelled {
                sample.segment_by_segment(pairs, &mut |batch| read(batch, choice))?;
                continue;
            }
            if strata.keeps_keys {
                // The index of one run's partners stays in cache.
                let strides = match strata.partners.is_empty() {
                    true => Either::Left(sampling.strides(pairs.clone())),
                    false => Either::Right(sampling.neighbours(pairs.clone())),
                };
                for pairs in strides {
                    read(sample.by_keys(pairs, self.is_labelled)?, choice)?;
                }
                continue;
            }
            for (at, share) in strata.shares.iter().enumerate() {
                let most = BATCH_ROWS * u64::from(order.grain() / 2) / share.rows.len().max(1) as u64;
                // Batches end at multiples of a power of two, and so cut a stride alike wherever a round began.
                let most = 1 << if self.is_labelled { most.clamp(1, 1 << 30).ilog2() } else { 30 };
                for first in (pairs.start / most * most..pairs.end).step_by(most as usize) {
                    let pairs = first.max(pairs.start)..pairs.end.min(first + most);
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
        short.for_each(|stretch| self.order.list(stretch, pairs, &mut pieces));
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

    /// The ranges of positions that some pairs have, in order.
    fn home_of(&self, pairs: &Range<u32>) -> Vec<(RangeInclusive<Position>, Draw)> {
        let sides = self.sampling.neighbours(pairs.clone()).cartesian_product(0..2);
        let mut home = sides.map(|(pairs, side)| self.positions_of(&pairs, side)).collect_vec();
        home.sort_by_key(|(positions, _)| *positions.start());
        home
    }

    /// Gives `read` all that some pairs have, with no labels. Segments share a batch only to fill a frame.
    fn segment_by_segment(
        &self,
        pairs: &Range<u32>,
        read: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let (Strata { input, shares, .. }, home) = (&self.strata, self.home_of(pairs));
        let mut batch = Batch::default();
        for (at, share) in shares.iter().enumerate() {
            batch.cover(*input, &share.segment, share.pieces_at(&home)?);
            batch.cover_away(*input, (&share.segment, &share.excerpt), self.pieces_of(at, pairs));
            let rows: u64 = batch.covered.iter().map(|(_, rows)| rows).sum();
            if 2 * rows >= FRAME_ROWS as u64 || at + 1 == shares.len() {
                read(std::mem::take(&mut batch))?;
            }
        }
        Ok(())
    }

    /// One stride: a few ranges of positions in every segment, and all else that is read with them.
    fn by_keys(&self, pairs: Range<u32>, is_labelled: bool) -> Result<Batch> {
        let Strata { shares, partners, .. } = &self.strata;
        let home = self.home_of(&pairs);
        let mut batch =
            Batch::new(partners.clone(), home.iter().map(|it| it.0.clone()).collect(), is_labelled);
        for share in shares {
            batch.cover(self.strata.input, &share.segment, share.pieces_at(&home)?);
        }
        // Outliers and hot keys come after the long runs, so that they are read from their pinned copies.
        for (at, share) in shares.iter().enumerate() {
            batch.cover_away(self.strata.input, (&share.segment, &share.excerpt), self.pieces_of(at, &pairs));
        }
        batch.cover_partners_at_home()?;
        Ok(batch)
    }

    /// Partners are sought by key, and some of them with every pair. So each pair counts for an equal share of them.
    fn by_blocks(&self, share: usize, pairs: Range<u32>, is_labelled: bool) -> Batch {
        let Strata { input, shares, partners, partner_rows, .. } = &self.strata;
        let mut batch = Batch::new(partners.clone(), Vec::new(), is_labelled);
        batch.cover(*input, &shares[share].segment, self.pieces_of(share, &pairs));
        if share == 0 {
            let until = |rows: u64, pair: u32| rows * u64::from(pair) / u64::from(self.sampling.pairs());
            let done =
                |&(input, rows): &(usize, u64)| (input, until(rows, pairs.end) - until(rows, pairs.start));
            batch.sought = partner_rows.iter().map(done).collect();
        }
        batch
    }

    /// Of one segment's stretches.
    fn pieces_of(&self, at: usize, pairs: &Range<u32>) -> Vec<Piece> {
        let (share, short) = (&self.strata.shares[at], &self.pieces[at]);
        let end_of = |pair: u32| short.partition_point(|(_, draw)| draw.read_with() < pair);
        let mut listed = short[end_of(pairs.start)..end_of(pairs.end)].to_vec();
        let long = &share.stretches[..share.stretches.partition_point(|it| !self.order.is_short(it))];
        // In order of their rows, which leaves little for the sort below to do.
        for stretch in long.iter().sorted_by_key(|stretch| stretch.rows.start) {
            self.order.list(stretch, pairs, &mut listed);
        }
        // An ordinary stretch has holes where its large rows are.
        let mut pieces = Vec::with_capacity(listed.len());
        pieces.extend(listed.extract_if(.., |(_, draw)| draw.class() != Class::ORDINARY));
        listed.sort_by_key(|(rows, _)| rows.start);
        without(listed, &share.large, &mut pieces);
        pieces.iter_mut().for_each(|(_, draw)| *draw = self.sampling.tallied(*draw));
        pieces
    }

    /// Of one side of some neighbouring pairs, with its draw.
    fn positions_of(&self, pairs: &Range<u32>, side: u32) -> (RangeInclusive<Position>, Draw) {
        let (first, last) =
            (u64::from(*self.strata.positions.start()), u64::from(*self.strata.positions.end()));
        let width = (last - first + 1) / u64::from(self.order.grain());
        let (drawn, place) = self.order.neighbours(pairs, side, |run| run);
        let slices = if self.sampling.is_census { place..place + 1 } else { drawn };
        let [start, end] = [slices.start, slices.end].map(|slice| first + width * u64::from(slice));
        let draw = self.sampling.tallied(Draw::new(Class::ORDINARY, 0, place, false));
        (start as Position..=(end - 1) as Position, draw)
    }
}

impl strata::Share {
    /// Its rows at these positions, but for those that are in a stretch.
    fn pieces_at(&self, home: &[(RangeInclusive<Position>, Draw)]) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        for (positions, draw) in home {
            without([(self.segment.rows_of_slice(positions)?, *draw)], &self.away, &mut pieces);
        }
        Ok(pieces)
    }
}

//! Finds the rows of a few values in segments that are [ordered by them](ballpark_storage::ByValue).
//!
//! A focused round, and a query that filters by a few values, want a small part of the rows of their slices. In the dealt
//! order those lie on every page. In the order by value, each value's part of a slice is one range.
//!
//! A batch from here has the same rows, under the same draws, as the batches that a search would have narrowed down. So
//! segments with the order and without it are read side by side, and every holder of a partition gives the same reply.

use std::ops::Range;

use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_estimate::{Draw, Sampling};
use ballpark_plan::{Filter, JoinedColumn, Way, WorkerPlan};
use ballpark_storage::{ByValue, PAGE_VALUES, Rows, ValueIndex};
use itertools::{Itertools, izip};

use super::strata::{Cutting, Share};
use super::stretch::{Piece, without};
use super::{Batch, Extent, Focus, Home, Itinerary, Sample};

/// A batch stands for at most so many rows of its partition, which bounds the memory of its lists.
const MOST_SPANNED_ROWS: u64 = 4 << 20;
/// Segments that lack the order are searched more slowly here than in batches of their own, so they may have only one
/// row in so many.
const ROWS_FOR_A_SEARCHED_ROW: usize = 4;
/// A longer list is likely to want some rows of every page.
const MOST_FILTERED_VALUES: usize = 1024;
/// Searching so many of a segment's pages, and one more for each value, costs about what finding the values in its order does.
/// See journal/few-pages-of-each-segment.md.
const PAGES_FOR_AN_ORDER: usize = 96;
const NEAR_SQUARES: usize = 8;

/// The values of one of the driver's columns whose rows a round is for.
#[derive(Clone)]
pub struct Wanted {
    pub column: usize,
    is_text: bool,
    /// In ascending order.
    values: Vec<i64>,
    /// For each of those, the pairs that are due. Absent if they are a filter's, whose other rows count as read.
    pairs: Option<Vec<Range<u32>>>,
}

/// What one batch wants of the ranges of every segment.
struct Ranges<'a> {
    homes: Vec<Home>,
    wanted: &'a Wanted,
    /// For each value, the homes that it is due in. Those that touch are taken together.
    due: Vec<Vec<Range<usize>>>,
    /// Whether all rows have one label.
    are_alone: bool,
}

impl<'a> Ranges<'a> {
    fn new(homes: Vec<Home>, wanted: &'a Wanted, are_alone: bool) -> Self {
        let joined = |a: Range<usize>, b: Range<usize>| {
            if homes[a.end - 1].touches(&homes[b.start]) { Ok(a.start..b.end) } else { Err((a, b)) }
        };
        let due_for = |value: usize| {
            let due = homes.iter().positions(|it| wanted.is_due(value, it.place / 2));
            due.map(|at| at..at + 1).coalesce(joined).collect()
        };
        let due = (0..wanted.values.len()).map(due_for).collect();
        Self { homes, wanted, due, are_alone }
    }
}

/// Whether the driver's segments can be ordered by a column for this plan. It must come to lie in dealt side files, as the
/// table's own do, and those of a stored edge.
fn may_order(worker_plan: &WorkerPlan, column: usize) -> bool {
    let has_files = |input: usize| {
        let Some(widening) = worker_plan.widening_of(input) else { return true };
        let joined = (column + widening.columns.len()).checked_sub(worker_plan.inputs[input].types.len());
        // The flag of a join, which has no column of the partner, has only one value that is sought.
        let is_stored = |it: &JoinedColumn| it.column.is_some() && widening.edges[it.edge].way == Way::Stored;
        joined.is_none_or(|at| is_stored(&widening.columns[at]))
    };
    worker_plan.dealt_input().is_some_and(has_files) && worker_plan.shuffled().is_none()
}

impl Focus {
    /// Whether segments can be ordered by its values.
    pub fn may_be_ordered(&self, worker_plan: &WorkerPlan) -> bool {
        let values = worker_plan.key_values.get(self.key).copied().unwrap_or(0);
        !self.is_of_periods() && values >= ValueIndex::LEAST_VALUES && may_order(worker_plan, self.column)
    }

    /// Whether they can be by another column, of which a filter names a few values. A round for all groups then reads only
    /// those rows, where a focused one would have to search for all the others, to count them.
    pub fn hinders_a_filter(&self, worker_plan: &WorkerPlan) -> bool {
        Wanted::by_filters(worker_plan).any(|it| it.column != self.column)
    }
}

impl Wanted {
    /// By each column whose order would spare a search to the round between these extents.
    pub fn all(worker_plan: &WorkerPlan, focus: Option<&Focus>, (from, to): (&Extent, &Extent)) -> Vec<Self> {
        if from.ahead.is_empty() && to.ahead.is_empty() {
            return Self::by_filters(worker_plan).collect();
        }
        let Some(&Focus { column, is_text, .. }) =
            focus.filter(|it| it.may_be_ordered(worker_plan) && to.pairs == from.pairs)
        else {
            return Vec::new();
        };
        let due = from.values(to).sorted().map(|value| (value, from.of(Some(value))..to.of(Some(value))));
        let (values, pairs) = due.filter(|(_, pairs)| !pairs.is_empty()).unzip();
        vec![Self { column, is_text, values, pairs: Some(pairs) }]
    }

    fn by_filters(worker_plan: &WorkerPlan) -> impl Iterator<Item = Self> {
        let (input, filters, _) = worker_plan.rows.driver_scan();
        let filters = filters.iter().filter(|_| worker_plan.is_dealt);
        let all = filters.filter_map(move |it| Self::by_filter(it, &worker_plan.inputs[input].types));
        all.filter(|it| may_order(worker_plan, it.column))
    }

    fn by_filter(filter: &Filter, types: &[DataType]) -> Option<Self> {
        let (column, values) = match filter {
            &Filter::Between { column, low, high } => (low == high).then(|| (column, vec![low]))?,
            Filter::Predicate(test) => test
                .columns()
                .iter()
                .find_map(|&it| Some((it, test.sought_in(it)?.keys(MOST_FILTERED_VALUES)?)))?,
        };
        Some(Self { column, is_text: types[column] == DataType::Utf8View, values, pairs: None })
    }

    /// Whether an order would save anything, in so many pairs of a segment with so many rows. Slices that lie in runs fill
    /// their pages, and the larger the table, the fewer pages of each segment a sample has. Searching those few is quicker.
    pub fn is_worth_an_order(&self, sampling: Sampling, pairs: usize, rows: u64) -> bool {
        let pages = rows as usize * pairs / sampling.pairs() as usize / PAGE_VALUES;
        sampling.run == 1 || pages >= self.values.len() + PAGES_FOR_AN_ORDER
    }

    fn is_due(&self, at: usize, pair: u32) -> bool {
        self.pairs.as_ref().is_none_or(|pairs| pairs[at].contains(&pair))
    }

    /// The order of a segment, if its ordinary rows can be found by that.
    fn order_of<'a>(&self, share: &'a Share) -> Option<&'a ByValue> {
        share.segment.by_value().filter(|it| it.column == self.column && !share.is_all_in_stretches())
    }
}

impl Sample {
    /// Whether these rows can be found by value, and it pays.
    pub(super) fn is_ordered_for(&self, wanted: &Wanted) -> bool {
        let strata = &self.strata;
        let rows_with = |has_order: bool| -> usize {
            let alike = strata.shares.iter().filter(|it| wanted.order_of(it).is_some() == has_order);
            alike.map(|it| it.rows.len()).sum()
        };
        // A draw tells only its stride, so a value must be due in all of one or in none of it.
        let mut ends = wanted.pairs.iter().flatten().flat_map(|pairs| [pairs.start, pairs.end]);
        // A column that is sought from other workers must be told ahead what will be read.
        let is_remote =
            |it: &Share| it.segment.derived(wanted.column).is_some_and(|it| it.remote().is_some());
        strata.cutting == Cutting::Ranges
            && !strata.shares.iter().any(is_remote)
            && strata.partners.is_empty()
            && !strata.never_splits
            && rows_with(true) > (ROWS_FOR_A_SEARCHED_ROW - 1) * rows_with(false)
            && ends.all(|pair| self.sampling.stride(pair).start == pair)
    }

    /// Gives `read` the wanted rows of a round. Many strides come in one batch, so that each page is unpacked once.
    pub(super) fn by_value(
        &self,
        itinerary: &Itinerary,
        wanted: &Wanted,
        read: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let empty = || Batch::new(Default::default(), Vec::new(), itinerary.is_labelled);
        let are_alone = itinerary.takes_rows_alone || !itinerary.is_labelled;
        for pairs in self.strides_within(&itinerary.pairs, MOST_SPANNED_ROWS) {
            let (ranges, mut batch) = (Ranges::new(self.home_of(&pairs), wanted, are_alone), empty());
            for (at, share) in self.strata.shares.iter().enumerate() {
                match wanted.order_of(share) {
                    Some(order) => self.cover_ordered((share, order), &ranges, &mut batch)?,
                    None if wanted.pairs.is_none() => {
                        self.cover_ranges(at, &ranges.homes, are_alone, &mut batch)?
                    }
                    None if share.is_all_in_stretches() => {}
                    None => self.cover_searched(share, &ranges, &mut batch)?,
                }
            }
            read(std::mem::replace(&mut batch, empty()))?;
            (0..self.strata.shares.len())
                .try_for_each(|at| self.cover_wanted_stretches(at, (wanted, &pairs), &mut batch))?;
            read(batch)?;
        }
        Ok(())
    }

    /// The wanted rows of a segment that has the order, but for those that are in a stretch.
    fn cover_ordered(
        &self,
        (share, ByValue { index, rows, .. }): (&Share, &ByValue),
        &Ranges { ref homes, wanted, ref due, are_alone }: &Ranges,
        batch: &mut Batch,
    ) -> Result<()> {
        let (mut squares, mut slices) = (Vec::new(), Vec::with_capacity(homes.len()));
        for home in homes {
            let first = squares.len();
            squares.extend(self.squares_of(share, home, are_alone)?);
            slices.push(squares[first].0.start..squares[squares.len() - 1].0.end);
        }
        let places_of = |homes: &Range<usize>| slices[homes.start].start..slices[homes.end - 1].end;
        let ended_by =
            |due: &[Range<usize>], place: u32| due.partition_point(|it| places_of(it).end <= place);

        let mut pages = Vec::new();
        for (stretch, due) in index.stretches(&wanted.values)?.iter().zip(due) {
            for [rows, places] in index.pages(stretch) {
                let due = &due[ended_by(due, places.start)..];
                if due.first().is_some_and(|it| places_of(it).start < places.end) {
                    pages.push((rows, due));
                }
            }
        }

        let (holes, mut pieces) = (Holes::of(share, &slices), Vec::<Piece>::new());
        let mut unread = &index.places(pages.iter().map(|(rows, _)| rows.clone()))?[..];
        for (rows, mut due) in pages {
            let (mut places, mut square);
            ((places, unread), square) = (unread.split_at(rows.len()), &squares[..]);
            while let Some(&first) = places.first()
                && let [homes, later @ ..] = &due[ended_by(due, first)..]
            {
                let Range { start, end } = places_of(homes);
                (places, due) = (&places[places.partition_point(|&place| place < start)..], later);
                let (first, due_here);
                (first, (due_here, places)) = (
                    rows.end - places.len() as u32,
                    places.split_at(places.partition_point(|&place| place < end)),
                );
                if are_alone {
                    let mut start = first;
                    for between in due_here.split(|&place| holes.has(place)) {
                        append(&mut pieces, start..start + between.len() as u32, square[0].1);
                        start += between.len() as u32 + 1;
                    }
                    continue;
                }
                for (row, &place) in (first..).zip(due_here).filter(|(_, place)| !holes.has(**place)) {
                    if square[0].0.end <= place {
                        square = from_the_square_of(place, square);
                    }
                    append(&mut pieces, row..row + 1, square[0].1);
                }
            }
        }
        let taken: usize = pieces.iter().map(|(rows, _)| rows.len()).sum();
        batch.by_value.get_or_insert((self.strata.input, 0)).1 += taken as u64;
        if wanted.pairs.is_none() {
            let all = slices.iter().map(Range::len).sum::<usize>() - holes.count;
            batch.covered.push((self.strata.input, (all - taken) as u64));
        }
        batch.cover(self.strata.input, rows, pieces);
        Ok(())
    }

    /// The same for a segment that lacks the order, under a focus.
    fn cover_searched(&self, share: &Share, ranges: &Ranges, batch: &mut Batch) -> Result<()> {
        let (mut pieces, mut pairs) = (Vec::new(), Vec::new());
        for home in &ranges.homes {
            self.squares_of(share, home, ranges.are_alone)?.for_each(without(&share.away, &mut pieces));
            pairs.resize(pieces.len(), home.place / 2);
        }
        batch.cover(self.strata.input, &share.segment, due_among(share, ranges.wanted, &pieces, &pairs)?);
        Ok(())
    }

    /// Stretches are few rows, mostly outliers, which are read from their excerpt in the dealt order.
    fn cover_wanted_stretches(
        &self,
        at: usize,
        (wanted, pairs): (&Wanted, &Range<u32>),
        batch: &mut Batch,
    ) -> Result<()> {
        if wanted.pairs.is_none() {
            self.cover_stretches(at, pairs, batch);
            return Ok(());
        }
        let share = &self.strata.shares[at];
        for pieces in self.pieces_of_stretches(at, pairs) {
            let pairs = pieces.iter().map(|(_, draw)| draw.read_with()).collect_vec();
            let mut due = due_among(share, wanted, &pieces, &pairs)?;
            due.iter_mut().for_each(|(_, draw)| *draw = self.sampling.tallied(*draw));
            batch.cover_excerpted(self.strata.input, (&share.segment, &share.excerpt), due);
        }
        Ok(())
    }
}

/// A value's next row is most often in one of the next few squares.
#[inline(always)]
fn from_the_square_of(place: u32, squares: &[Piece]) -> &[Piece] {
    let has_ended = |(places, _): &Piece| places.end <= place;
    let near = squares.first_chunk::<NEAR_SQUARES>().filter(|near| !has_ended(&near[NEAR_SQUARES - 1]));
    &squares[near.map_or(squares, |near| near).partition_point(has_ended)..]
}

/// Of some ascending pieces, each of which is read with a pair: the rows whose value is due in that.
fn due_among(share: &Share, wanted: &Wanted, pieces: &[Piece], pairs: &[u32]) -> Result<Vec<Piece>> {
    let (mut rows, mut due) = (Rows::new(), Vec::new());
    if pieces.is_empty() {
        return Ok(due);
    }
    let numbered = pieces.iter().map(|(rows, _)| rows.clone()).zip(0..).collect_vec();
    rows.push_excerpted(&share.segment, &numbered, share.excerpt.as_ref());
    let (keys, nulls) = rows.value_keys(wanted.column, wanted.is_text)?;
    for (at, (key, row, piece)) in izip!(keys, rows.row_numbers(), rows.labels()).enumerate() {
        if wanted.values.binary_search(&key).is_ok_and(|value| wanted.is_due(value, pairs[piece as usize]))
            && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(at))
        {
            append(&mut due, row..row + 1, pieces[piece as usize].1);
        }
    }
    Ok(due)
}

#[inline(always)]
fn append(pieces: &mut Vec<Piece>, rows: Range<u32>, draw: Draw) {
    match pieces.last_mut() {
        _ if rows.is_empty() => {}
        Some((last, same)) if last.end == rows.start && *same == draw => last.end = rows.end,
        _ => pieces.push((rows, draw)),
    }
}

/// The places of some slices that are not read with them, since they are deleted or lie in a stretch.
struct Holes {
    bits: Vec<u64>,
    count: usize,
}

impl Holes {
    fn of(share: &Share, slices: &[Range<u32>]) -> Self {
        let mut holes = Self { bits: Vec::new(), count: 0 };
        if share.away.is_empty() && share.segment.mask().is_none() {
            return holes;
        }
        holes.bits = vec![0; share.rows.end as usize / 64 + 1];
        for places in slices {
            let away = &share.away[share.away.partition_point(|it| it.end <= places.start)..];
            for away in away.iter().take_while(|it| it.start < places.end) {
                (away.start.max(places.start)..away.end.min(places.end)).for_each(|place| holes.add(place));
            }
            if let Some(mask) = share.segment.mask() {
                mask.rows_in(places.clone()).for_each(|place| holes.add(place));
            }
        }
        holes
    }

    fn add(&mut self, place: u32) {
        self.count += usize::from(!self.has(place));
        self.bits[place as usize / 64] |= 1 << (place % 64);
    }

    #[inline(always)]
    fn has(&self, place: u32) -> bool {
        self.bits.get(place as usize / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_of_one_size_is_worth_an_order_only_where_segments_are_few() {
        let lanes = Wanted { column: 0, is_text: false, values: (0..24).collect(), pairs: None };
        let is_worth_it = |partitions, rows: u64| {
            let sampling = Sampling::in_runs(0, partitions, rows, 0);
            lanes.is_worth_an_order(
                sampling,
                (26_000_000 * u64::from(sampling.pairs()) / rows) as usize,
                400_000,
            )
        };
        assert!(is_worth_it(32, 55_000_000) && !is_worth_it(128, 2_200_000_000));
    }
}

//! Rows that are read together, and where their aligned partners are to be found.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::Draw;
use ballpark_plan::Step;
use ballpark_storage::{Position, Rows, Segment};

use super::Chosen;
use super::stretch::{Piece, merged};
use crate::Segments;

/// Segments, each with its input.
pub type Partners = Arc<[(usize, Arc<Segment>)]>;

/// Ascending ranges of rows, each with its draw.
type Labelled = Vec<(Range<u32>, u32)>;

/// A position to seek, with its key if that is an integer.
pub type Sought = (Position, Option<i64>);

#[derive(Default)]
pub struct Batch {
    /// Of one input.
    pub rows: Vec<(Arc<Segment>, Labelled)>,
    /// If not, every draw is zero.
    pub is_labelled: bool,
    /// Absent if it is read for all of its rows.
    pub chosen: Option<Chosen>,
    /// For each input, the rows that count as read by this batch and by no other.
    pub(super) covered: Vec<(usize, u64)>,
    /// The same for partners that are only sought.
    pub(super) sought: Vec<(usize, u64)>,
    /// Of the inputs that are aligned with it.
    partners: Partners,
    /// Most of its rows lie at these positions, whose partners are best read without seeking each.
    home: Vec<RangeInclusive<Position>>,
    /// Or else in these. Their partners are sought, but count as a home's do.
    pub(super) cells: Cells,
}

/// Narrow ranges of positions, in order.
#[derive(Default)]
pub(super) struct Cells {
    pub starts: Vec<Position>,
    /// Each has so many more than its first.
    pub more: u32,
}

impl Cells {
    pub fn rows_of_each(&self, segment: &Segment) -> Result<Vec<Range<u32>>> {
        if self.starts.is_empty() { Ok(Vec::new()) } else { segment.rows_from_each(&self.starts, self.more) }
    }

    fn count_rows(&self, segment: &Segment) -> Result<u64> {
        Ok(self.rows_of_each(segment)?.iter().map(|it| it.len() as u64).sum())
    }
}

impl Batch {
    pub(super) fn new(partners: Partners, home: Vec<RangeInclusive<Position>>, is_labelled: bool) -> Self {
        Self { partners, home, is_labelled, ..Self::default() }
    }

    /// Every row of a tree's driver at these positions, or else only those that are sought there.
    pub fn at(step: &Step, segments: &Segments, positions: Option<RangeInclusive<Position>>) -> Self {
        let of_input = |input: usize| segments[input].iter().map(move |segment| (input, segment.clone()));
        Self::new(
            step.aligned_inputs().into_iter().flat_map(of_input).collect(),
            Vec::from_iter(positions),
            false,
        )
    }

    /// The rows of an aligned input at its home, and at these other positions. They are the values of `column`, if that
    /// is known.
    pub fn of(&self, input: usize, mut sought: Vec<Sought>, column: Option<usize>) -> Result<Self> {
        sought.sort_unstable_by_key(|&(position, _)| position);
        sought.dedup();
        let mut batch = Self::new(self.partners.clone(), self.home.clone(), false);
        for (_, segment) in self.partners.iter().filter(|(of, _)| *of == input) {
            let mut rows =
                self.home.iter().map(|home| segment.rows_of_slice(home)).collect::<Result<Vec<_>>>()?;
            if !sought.is_empty() {
                // Where keys grow with time, a key can be in only one of a partition's segments.
                let (span, range) = (segment.span(), column.and_then(|at| segment.info().columns[at].range));
                let may_hold = |key: Option<i64>| {
                    key.zip(range).is_none_or(|(key, (low, high))| (low..=high).contains(&key))
                };
                let here = &sought[sought.partition_point(|(position, _)| position < span.start())..];
                let here = here.iter().take_while(|(position, _)| position <= span.end());
                let mut here: Vec<_> = here.filter(|(_, key)| may_hold(*key)).map(|&(at, _)| at).collect();
                here.dedup();
                rows.extend(segment.rows_of_each(&here)?);
            }
            batch.add(segment, merged(rows).into_iter().map(|rows| (rows, Draw(0))).collect());
        }
        Ok(batch)
    }

    pub fn is_at_home(&self, position: Position) -> bool {
        self.home.iter().any(|home| home.contains(&position))
    }

    /// For each input, the rows that this reading of it has done. The scan counts a chosen driver's.
    pub fn done(&self) -> Result<Vec<(usize, u64)>> {
        let Some(chosen) = &self.chosen else { return Ok([&self.covered[..], &self.sought].concat()) };
        let mut done = if chosen.is_last() { self.sought.clone() } else { Vec::new() };
        for partners in self.partners.chunk_by(|a, b| a.0 == b.0) {
            let mut rows = Rows::new();
            for (_, segment) in partners {
                for home in &self.home {
                    rows.push(segment, segment.rows_of_slice(home)?);
                }
                self.cells.rows_of_each(segment)?.into_iter().for_each(|some| rows.push(segment, some));
            }
            done.push((partners[0].0, chosen.count_partners(&rows)?));
        }
        Ok(done)
    }

    pub(super) fn counts_partners(&self) -> bool {
        let has_slices = !self.home.is_empty() || !self.cells.starts.is_empty();
        has_slices && !self.partners.is_empty()
    }

    /// Has the last visit count the partners in each cell where a segment has rows that are `away`. Those are read with other
    /// pairs, so whether an earlier visit met them would depend on which pairs happened to share its batch.
    pub(super) fn count_last_beside<'a>(
        &mut self,
        away: impl Iterator<Item = (&'a Segment, &'a [Range<u32>])>,
    ) -> Result<()> {
        let mut are_shared = vec![false; self.cells.starts.len()];
        for (segment, away) in away.filter(|(_, away)| !away.is_empty()) {
            for (rows, is_shared) in self.cells.rows_of_each(segment)?.iter().zip(&mut are_shared) {
                let next = away.get(away.partition_point(|it| it.end <= rows.start));
                *is_shared |= !rows.is_empty() && next.is_some_and(|it| it.start < rows.end);
            }
        }
        let mut are_shared = are_shared.into_iter();
        let starts = self.cells.starts.extract_if(.., |_| are_shared.next() == Some(true)).collect();
        let shared = Cells { starts, more: self.cells.more };
        for (input, segment) in self.partners.iter() {
            self.sought.push((*input, shared.count_rows(segment)?));
        }
        Ok(())
    }

    pub(super) fn cover(&mut self, input: usize, segment: &Arc<Segment>, pieces: Vec<Piece>) {
        self.covered.push((input, pieces.iter().map(|(rows, _)| rows.len() as u64).sum()));
        self.add(segment, pieces);
    }

    pub(super) fn cover_partners_at_home(&mut self) -> Result<()> {
        for (input, segment) in self.partners.iter() {
            for home in &self.home {
                self.covered.push((*input, segment.rows_of_slice(home)?.len() as u64));
            }
            self.covered.push((*input, self.cells.count_rows(segment)?));
        }
        Ok(())
    }

    /// The pieces ascend.
    fn add(&mut self, segment: &Arc<Segment>, pieces: Vec<Piece>) {
        let label = |draw: Draw| if self.is_labelled { draw.0 } else { 0 };
        let ranges: Vec<_> = pieces.into_iter().map(|(rows, draw)| (rows, label(draw))).collect();
        if !ranges.is_empty() {
            self.rows.push((segment.clone(), ranges));
        }
    }
}

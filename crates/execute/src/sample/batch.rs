//! Rows that are read together, and where their aligned partners are to be found.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::Draw;
use ballpark_plan::Step;
use ballpark_storage::{Excerpt, Position, Segment};

use super::chosen::Choice;
use super::stretch::{Piece, merged};
use crate::Segments;

/// Segments, each with its input.
pub type Partners = Arc<[(usize, Arc<Segment>)]>;

/// Ascending ranges of rows, each with its draw.
type Labelled = Vec<(Range<u32>, u32)>;

/// A position to seek, with its key if that is an integer.
pub type Sought = (Position, Option<i64>);

#[derive(Clone, Default)]
pub struct Batch {
    /// Of one input.
    pub rows: Vec<(Arc<Segment>, Labelled)>,
    /// For some of those, an excerpt that is likely to have all their rows.
    excerpts: Vec<Option<Arc<Excerpt>>>,
    /// If not, every draw is zero.
    pub is_labelled: bool,
    /// Whether all that will be read of its rows is known to be in memory.
    pub is_resident: bool,
    /// Absent if it is read for all of its rows.
    pub chosen: Option<Arc<Choice>>,
    /// For each input, the rows that count as read by this batch and by no other.
    pub(super) covered: Vec<(usize, u64)>,
    /// Its input, and how many of its rows were found [by value](super::by_value).
    pub by_value: Option<(usize, u64)>,
    /// Of the inputs that are aligned with it.
    partners: Partners,
    /// Most of its rows lie at these positions, whose partners are best read without seeking each.
    home: Vec<RangeInclusive<Position>>,
}

impl Batch {
    pub(super) fn new(partners: Partners, home: Vec<RangeInclusive<Position>>, is_labelled: bool) -> Self {
        Self { partners, home, is_labelled, ..Self::default() }
    }

    /// Every row of a tree's driver at these positions.
    pub fn at(step: &Step, segments: &Segments, positions: RangeInclusive<Position>) -> Self {
        let of_input = |input: usize| segments[input].iter().map(move |segment| (input, segment.clone()));
        Self::new(step.aligned_inputs().into_iter().flat_map(of_input).collect(), vec![positions], false)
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
                let (span, range) = (segment.span(), column.and_then(|at| segment.stats(at).range));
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

    pub(super) fn chosen_by(self, choice: &Option<Arc<Choice>>) -> Self {
        Self { chosen: choice.clone(), ..self }
    }

    pub(super) fn resident(self, is_resident: bool) -> Self {
        Self { is_resident, ..self }
    }

    pub fn is_at_home(&self, position: Position) -> bool {
        self.home.iter().any(|home| home.contains(&position))
    }

    /// For each input, the rows that this reading of it has done. The scan counts a chosen driver's.
    pub fn done(&self) -> &[(usize, u64)] {
        if self.chosen.is_some() { &[] } else { &self.covered }
    }

    /// The pieces ascend.
    pub(super) fn cover(&mut self, input: usize, segment: &Arc<Segment>, pieces: Vec<Piece>) {
        self.covered.push((input, pieces.iter().map(|(rows, _)| segment.live_rows_in(rows)).sum()));
        self.add(segment, pieces);
    }

    /// The same for rows that the excerpt is likely to have.
    pub(super) fn cover_excerpted(
        &mut self,
        input: usize,
        (segment, excerpt): (&Arc<Segment>, &Option<Arc<Excerpt>>),
        pieces: Vec<Piece>,
    ) {
        self.excerpts.resize(self.rows.len(), None);
        self.cover(input, segment, pieces);
        self.excerpts.resize_with(self.rows.len(), || excerpt.clone());
    }

    /// Of the entry of [`Self::rows`] at this place.
    pub fn excerpt(&self, at: usize) -> Option<&Arc<Excerpt>> {
        self.excerpts.get(at)?.as_ref()
    }

    fn add(&mut self, segment: &Arc<Segment>, pieces: Vec<Piece>) {
        let label = |draw: Draw| if self.is_labelled { draw.0 } else { 0 };
        let mut ranges: Labelled = pieces.into_iter().map(|(rows, draw)| (rows, label(draw))).collect();
        if !self.is_labelled {
            ranges.dedup_by(|(next, _), (last, _)| {
                let touches = next.start == last.end;
                last.end = if touches { next.end } else { last.end };
                touches
            });
        }
        if !ranges.is_empty() {
            self.rows.push((segment.clone(), ranges));
        }
    }
}

//! The rows that are left of one segment.
//!
//! They stay ranges for as long as they can. A test of a column that is stored once for each run cuts them at
//! the runs and keeps whole ranges, so its cost follows the keys and not the rows. Only a test of single
//! rows makes them a list.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::NullBuffer;
use ballpark_error::Result;

use crate::excerpt::{ColumnCopy, Places};
use crate::format::{Decoded, Numbers, PageBits, Searches, Selection};
use crate::offsets::{count_ones, kept, offsets_where, set_bits, words_of};
use crate::paging::Contents;
use crate::segment::StoredColumn;
use crate::{PAGE_VALUES, Segment};

#[derive(Clone)]
pub(super) struct Piece {
    pub segment: Arc<Segment>,
    pub rows: Selection,
    /// The run of each listed row or of each range, if that has been looked up already.
    pub runs: Option<Selection>,
    /// The row at which each stretch of one label ends, and that label. No range of `rows` spans two stretches.
    /// Absent if every label is zero.
    pub labels: Option<Arc<[(u32, u32)]>>,
    /// Present only if the rows are a list, and an excerpt has them all.
    pub places: Option<Places>,
    /// Present only if the rows are a list. It has just the same rows.
    pub bits: Option<Arc<PageBits>>,
}

/// One stream of numbers, and the file that holds it.
#[derive(Clone, Copy)]
pub(super) struct Stream<'a> {
    pub file: &'a Contents,
    pub numbers: &'a Numbers,
    /// Whether it has a number for each run, or else for each row.
    pub per_run: bool,
    /// Absent unless it is a column.
    pub searches: Option<&'a Searches>,
}

impl<'a> Stream<'a> {
    /// Of a narrow column, or of the codes of a coded one.
    pub fn of_column(segment: &'a Segment, column: usize) -> Result<Self> {
        let StoredColumn { file, column } = segment.column(column)?;
        Ok(Self {
            file,
            numbers: column.encoding.narrow()?,
            per_run: column.per_run,
            searches: Some(&column.searches),
        })
    }

    pub fn of_positions(segment: &'a Segment) -> Self {
        Self { file: segment.contents(), numbers: segment.runs().positions(), per_run: true, searches: None }
    }
}

/// Some runs, and a range of rows within each.
type Parts<'a> = (Cow<'a, Selection>, Cow<'a, [Range<u32>]>);

impl Piece {
    /// The rows at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        let of_list = |list: &[u32]| offsets.iter().map(|&offset| list[offset as usize]).collect();
        self.narrowed(offsets.len(), of_list, || self.rows.pick(offsets))
    }

    /// The rows whose bits are set.
    pub fn keep(&self, words: &[u64]) -> Self {
        let count = count_ones(words);
        if let Some(bits) = self.bits_of_kept(count, words) {
            let rows = Selection::List(bits.list(count));
            return Self { bits: Some(bits.into()), ..self.with(rows, None) };
        }
        self.narrowed(count, |list| kept(list, words), || self.rows.pick(&set_bits(words)))
    }

    /// Of the so many rows whose bits are set, if they are not all, and are quicker to read so.
    fn bits_of_kept(&self, count: usize, words: &[u64]) -> Option<PageBits> {
        let kept = match (&self.rows, &self.bits) {
            _ if count == self.rows.len() || !PageBits::pay(count, self.rows.len() / PAGE_VALUES) => {
                return None;
            }
            (Selection::Ranges(ranges), _) => PageBits::of(ranges).kept(words),
            (Selection::List(_), Some(bits)) if self.runs.is_none() => bits.kept(words),
            _ => return None,
        };
        PageBits::pay(count, kept.pages()).then_some(kept)
    }

    /// Those of some places in a stream, if the places are its own rows.
    pub fn bits_of(&self, at: &Selection) -> Option<&PageBits> {
        self.bits.as_deref().filter(|_| std::ptr::eq(at, &self.rows))
    }

    /// So many of the rows. `of_list` takes them from any list that has an entry for each row.
    fn narrowed(
        &self,
        count: usize,
        of_list: impl Fn(&[u32]) -> Vec<u32>,
        of_ranges: impl Fn() -> Selection,
    ) -> Self {
        let rows = match &self.rows {
            _ if count == self.rows.len() => return self.clone(),
            Selection::Ranges(_) => return self.with(of_ranges(), None),
            Selection::List(rows) => Selection::List(of_list(rows)),
        };
        let runs = self.runs.as_ref().map(|runs| match runs {
            Selection::List(runs) => of_list(runs),
            Selection::Ranges(_) => of_list(&Vec::from_iter(runs.iter())),
        });
        let places = self
            .places
            .as_ref()
            .map(|it| Places { excerpt: it.excerpt.clone(), places: of_list(&it.places) });
        Self { places, ..self.with(rows, runs.map(Selection::List)) }
    }

    /// What is known of a stream, if it is a column whose pages have a value for each row.
    fn searches_by_row<'a>(&self, stream: Stream<'a>) -> Option<&'a Searches> {
        stream
            .searches
            .filter(|_| stream.numbers.has_pages() && (!stream.per_run || self.segment.runs().are_rows()))
    }

    /// A copy in memory that has the rows' values in a stream, and their places in it.
    pub fn copied(&self, stream: Stream) -> Result<Option<(Arc<ColumnCopy>, &[u32])>> {
        let Some(Places { excerpt, places }) = &self.places else { return Ok(None) };
        let Some(searches) = self.searches_by_row(stream) else { return Ok(None) };
        let copy = excerpt.copy_of(searches.key, (stream.file, stream.numbers), &self.rows)?;
        Ok(copy.map(|copy| (copy, &places[..])))
    }

    /// The rows that have one of these values, by the stream's index of busy values or else by `search_pages`.
    pub fn having(
        &self,
        stream: Stream,
        values: impl Iterator<Item = i64> + Clone,
        search_pages: impl FnOnce() -> Result<Self>,
    ) -> Result<Self> {
        let Some(searches) = self.searches_by_row(stream).filter(|_| self.places.is_none()) else {
            return search_pages();
        };
        if let Some((rows, places)) = searches.busy_rows.search(&self.rows, values.clone()) {
            return Ok(Self { places: Some(places), ..self.with(Selection::List(rows), None) });
        }
        let found = search_pages()?;
        searches.busy_rows.note_search(
            (stream.file, stream.numbers),
            (&self.rows, found.rows.len()),
            values,
        )?;
        Ok(found)
    }

    /// A stream's values `at` the places that [`Self::keeping`] names.
    pub fn read<T>(
        &self,
        stream: Stream,
        at: &Selection,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<(Vec<T>, Option<NullBuffer>)> {
        let mut values = Decoded::with_capacity(at.len());
        match self.copied(stream)? {
            Some((copy, places)) => copy.read(places, &mut values, convert),
            None => {
                stream.numbers.read_with_bits(stream.file, (at, self.bits_of(at)), &mut values, convert)?
            }
        }
        Ok(values.finish())
    }

    /// Appends the label of each row.
    pub fn list_labels(&self, out: &mut Vec<u32>) {
        let Some(labels) = &self.labels else { return out.resize(out.len() + self.rows.len(), 0) };
        let mut at = 0;
        let mut label_of = |row: u32| {
            while labels[at].0 <= row {
                at += 1;
            }
            labels[at].1
        };
        match &self.rows {
            Selection::Ranges(ranges) => {
                ranges.iter().for_each(|rows| out.resize(out.len() + rows.len(), label_of(rows.start)));
            }
            Selection::List(rows) if rows.len() > 16 * labels.len() => {
                let before = out.len();
                for &(end, label) in labels.iter() {
                    out.resize(before + rows.partition_point(|&row| row < end), label);
                }
            }
            Selection::List(rows) => out.extend(rows.iter().map(|&row| label_of(row))),
        }
    }

    /// Where in a column's streams the value of each row lies.
    pub fn values_of(&self, per_run: bool) -> Result<Cow<'_, Selection>> {
        if per_run { self.run_of_each() } else { Ok(Cow::Borrowed(&self.rows)) }
    }

    /// The rows whose number in `stream` passes `test`.
    pub fn passing(
        &self,
        stream: Stream,
        test: impl Fn(i64) -> bool + Copy,
        null_passes: bool,
    ) -> Result<Self> {
        self.keeping(stream.per_run, &|at| {
            let (passes, nulls) = self.read(stream, at, test)?;
            let mut words = words_of(&passes);
            let valid = nulls.map_or(Vec::new(), |nulls| nulls.inner().bit_chunks().iter_padded().collect());
            for (word, valid) in words.iter_mut().zip(valid) {
                *word = if null_passes { *word | !valid } else { *word & valid };
            }
            words[passes.len() / 64] &= (1 << (passes.len() % 64)) - 1;
            Ok(words)
        })
    }

    /// The rows that `passing` keeps. It is given places in a stream, and gives a bit for each.
    pub fn keeping(&self, per_run: bool, passing: &dyn Fn(&Selection) -> Result<Vec<u64>>) -> Result<Self> {
        if !per_run || self.segment.runs().are_rows() {
            return Ok(self.keep(&passing(&self.rows)?));
        }
        let Selection::Ranges(ranges) = &self.rows else {
            let mut listed = self.clone();
            listed.look_up_runs()?;
            return Ok(listed.keep(&passing(listed.run_of_each()?.as_ref())?));
        };
        let (runs, ranges) = self.cut(ranges)?;
        let kept = set_bits(&passing(&runs)?);
        if kept.len() == ranges.len() {
            return Ok(self.clone());
        }
        let rows = kept.iter().map(|&offset| ranges[offset as usize].clone()).collect();
        Ok(self.with(Selection::Ranges(rows), Some(runs.pick(&kept))))
    }

    /// The offset at which each run starts, and the rows there.
    pub fn key_runs(&self, columns: &[usize]) -> Result<(Vec<u32>, Self)> {
        let index = self.segment.runs();
        let mut follow_keys = !index.are_rows();
        for &column in columns {
            follow_keys &=
                self.segment.derived(column).is_none() && self.segment.column(column)?.column.per_run;
        }
        let rejoins_keys = columns.is_empty() && index.splits_keys();
        if !follow_keys && !rejoins_keys {
            return Ok(((0..self.rows.len() as u32).collect(), self.clone()));
        }
        if let (Selection::Ranges(ranges), false) = (&self.rows, rejoins_keys) {
            let (runs, ranges) = self.cut(ranges)?;
            let mut before = 0;
            let offset = |range: &Range<u32>| {
                let through = before + (range.end - range.start);
                std::mem::replace(&mut before, through)
            };
            let firsts = Selection::List(ranges.iter().map(|range| range.start).collect());
            return Ok((ranges.iter().map(offset).collect(), self.with(firsts, Some(runs.into_owned()))));
        }
        let runs = self.run_of_each()?;
        let mut changes = vec![false; self.rows.len()];
        match runs.as_ref() {
            Selection::List(runs) if !rejoins_keys => mark_changes(runs, &mut changes),
            _ => {
                let keys = runs.iter().map(|run| if rejoins_keys { index.key_of(run) } else { run });
                mark_changes(&Vec::from_iter(keys), &mut changes);
            }
        }
        if self.labels.is_some() {
            let mut labels = Vec::with_capacity(changes.len());
            self.list_labels(&mut labels);
            mark_changes(&labels, &mut changes);
        }
        let offsets = offsets_where(&changes);
        let firsts = match self.rows.pick(&offsets) {
            Selection::Ranges(_) => self.clone(),
            firsts => self.with(firsts, Some(runs.pick(&offsets))),
        };
        Ok((offsets, firsts))
    }

    /// Only for a list, which has to search for them.
    pub fn look_up_runs(&mut self) -> Result<()> {
        if matches!((&self.rows, &self.runs), (Selection::List(_), None)) && !self.segment.runs().are_rows() {
            self.runs = Some(self.run_of_each()?.into_owned());
        }
        Ok(())
    }

    pub fn run_of_each(&self) -> Result<Cow<'_, Selection>> {
        let (index, file) = (self.segment.runs(), self.segment.contents());
        Ok(match (&self.rows, &self.runs) {
            _ if index.are_rows() => Cow::Borrowed(&self.rows),
            (Selection::List(_), Some(runs)) => Cow::Borrowed(runs),
            (Selection::List(rows), None) => Cow::Owned(Selection::List(index.of_each(file, rows)?)),
            (Selection::Ranges(ranges), _) => {
                let (runs, ranges) = self.cut(ranges)?;
                Cow::Owned(Selection::List(crate::format::repeat_runs(runs.iter(), &ranges)))
            }
        })
    }

    /// Cuts this piece's `ranges` where runs begin.
    fn cut<'a>(&'a self, ranges: &'a [Range<u32>]) -> Result<Parts<'a>> {
        if let Some(runs) = &self.runs {
            return Ok((Cow::Borrowed(runs), Cow::Borrowed(ranges)));
        }
        let (runs, ranges) = self.segment.runs().cut(self.segment.contents(), ranges)?;
        Ok((Cow::Owned(runs), Cow::Owned(ranges)))
    }

    fn with(&self, rows: Selection, runs: Option<Selection>) -> Self {
        Self {
            segment: self.segment.clone(),
            rows,
            runs,
            labels: self.labels.clone(),
            places: None,
            bits: None,
        }
    }
}

fn mark_changes(values: &[u32], changes: &mut [bool]) {
    let Some((first, changes)) = changes.split_first_mut() else { return };
    *first = true;
    let pairs = values.iter().zip(&values[1..]);
    changes.iter_mut().zip(pairs).for_each(|(changes, (before, value))| *changes |= before != value);
}

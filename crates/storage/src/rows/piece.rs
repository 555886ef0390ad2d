//! The rows that are left of one segment.
//!
//! They stay ranges for as long as they can. A test of a column that is stored once for each run cuts them at
//! the runs and keeps whole ranges, so its cost follows the keys and not the rows. Only a test of single
//! rows makes them a list.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use ballpark_error::Result;

use crate::Segment;
use crate::format::{Column, Decoded, Numbers, Selection};
use crate::vectorized;

#[derive(Clone)]
pub(super) struct Piece {
    pub segment: Arc<Segment>,
    pub rows: Selection,
    /// The run of each listed row or of each range, if that has been looked up already.
    pub runs: Option<Selection>,
    /// The row at which each stretch of one label ends, and that label. No range of `rows` spans two stretches.
    /// Absent if every label is zero.
    pub labels: Option<Arc<[(u32, u32)]>>,
}

/// Some runs, and a range of rows within each.
type Parts<'a> = (Cow<'a, Selection>, Cow<'a, [Range<u32>]>);

impl Piece {
    /// The rows at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        let runs = match &self.rows {
            _ if offsets.len() == self.rows.len() => return self.clone(),
            Selection::Ranges(_) => None,
            Selection::List(_) => self.runs.as_ref().map(|runs| runs.pick(offsets)),
        };
        self.with(self.rows.pick(offsets), runs)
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
            Selection::List(rows) => out.extend(rows.iter().map(|&row| label_of(row))),
        }
    }

    /// Where in the column's streams the value of each row lies.
    pub fn values_of(&self, column: &Column) -> Result<Cow<'_, Selection>> {
        if column.per_run { self.run_of_each() } else { Ok(Cow::Borrowed(&self.rows)) }
    }

    /// The stream of a narrow column, with [`Self::values_of`] it.
    pub fn numbers_of(&self, column: usize) -> Result<(&Numbers, Cow<'_, Selection>)> {
        let column = self.segment.column(column)?;
        Ok((column.encoding.narrow()?, self.values_of(column)?))
    }

    /// The same for the positions.
    pub fn positions(&self) -> Result<(&Numbers, Cow<'_, Selection>)> {
        Ok((self.segment.runs().positions(), self.run_of_each()?))
    }

    /// The rows whose number in `stream` passes `test`. The stream has one for each run, or else for each row.
    pub fn passing(
        &self,
        (stream, per_run): (&Numbers, bool),
        test: impl Fn(i64) -> bool + Copy,
        null_passes: bool,
    ) -> Result<Self> {
        let passing = |at: &Selection| -> Result<Vec<u32>> {
            let mut passes = Decoded::with_capacity(at.len());
            stream.read(self.segment.contents(), at, &mut passes, test)?;
            let (mut passes, nulls) = passes.finish();
            if let Some(nulls) = nulls {
                (!nulls.inner()).set_indices().for_each(|offset| passes[offset] = null_passes);
            }
            Ok(offsets_where(&passes))
        };
        if !per_run || self.segment.runs().are_rows() {
            return Ok(self.pick(&passing(&self.rows)?));
        }
        let Selection::Ranges(ranges) = &self.rows else {
            let mut listed = self.clone();
            listed.look_up_runs()?;
            return Ok(listed.pick(&passing(listed.run_of_each()?.as_ref())?));
        };
        let (runs, ranges) = self.cut(ranges)?;
        let kept = passing(&runs)?;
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
            follow_keys &= self.segment.column(column)?.per_run;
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
        Self { segment: self.segment.clone(), rows, runs, labels: self.labels.clone() }
    }
}

fn mark_changes(values: &[u32], changes: &mut [bool]) {
    let Some((first, changes)) = changes.split_first_mut() else { return };
    *first = true;
    let pairs = values.iter().zip(&values[1..]);
    changes.iter_mut().zip(pairs).for_each(|(changes, (before, value))| *changes |= before != value);
}

/// Goes by words of 64 tests, so that those which fail cost next to nothing.
fn offsets_where(tests: &[bool]) -> Vec<u32> {
    // Gathers the low bit of each byte in the top byte.
    const GATHER: u64 = 0x0102_0408_1020_4080;
    let bits = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(GATHER) >> 56;
    let (words, rest) = bytemuck::cast_slice::<bool, u8>(tests).as_chunks::<64>();
    let words =
        words.iter().map(|word| word.as_chunks().0.iter().rfold(0, |all, eight| all << 8 | bits(eight)));
    let words: Vec<u64> =
        words.chain([rest.iter().rfold(0, |all, &bit| all << 1 | u64::from(bit))]).collect();
    set_bits(&words)
}

/// For each byte, the places of its set bits.
static PLACES: [[u8; 8]; 256] = {
    let (mut places, mut at) = ([[0; 8]; 256], 0);
    while at < 256 * 8 {
        let (byte, bit): (usize, usize) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            places[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        }
        at += 1;
    }
    places
};

/// The offset of each set bit. Each byte writes eight, and the next overwrites the excess, so no branch depends on it.
pub(super) fn set_bits(words: &[u64]) -> Vec<u32> {
    vectorized(
        #[inline(always)]
        || {
            let mut offsets = vec![0; words.iter().fold(8, |count, word| count + word.count_ones() as usize)];
            let mut len = 0;
            for (at, word) in words.iter().enumerate().filter(|(_, word)| **word != 0) {
                for (nth, byte) in word.to_le_bytes().into_iter().enumerate() {
                    let first = (64 * at + 8 * nth) as u32;
                    for (offset, place) in offsets[len..len + 8].iter_mut().zip(PLACES[usize::from(byte)]) {
                        *offset = first + u32::from(place);
                    }
                    len += byte.count_ones() as usize;
                }
            }
            offsets.truncate(len);
            offsets
        },
    )
}

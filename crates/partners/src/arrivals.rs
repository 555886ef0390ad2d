//! The rows that a new version of a column gains, with each one's value as an integer.
//!
//! A number is its stored integer, and a float its bits. A text or a long decimal is its number in the column's
//! dictionary, and a link is a slot of the further partner.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use ballpark_error::Result;
use ballpark_execute::ABSENT;
use ballpark_storage::{Segment, mapped, test_each};
use itertools::Itertools;

use crate::codes::Width;
use crate::contents::{Batch, Contents};
use crate::interner::Interner;
use crate::keys::{KeyColumns, KeySpace, is_integer};
use crate::parallel;

/// What a column holds for each of the partner's rows.
#[derive(Clone)]
pub enum ColumnContent {
    /// The number one.
    Flag,
    Stored(usize, DataType),
    /// The slot of the row's key in a further partner.
    Link(KeyColumns, Arc<KeySpace>),
}

impl ColumnContent {
    /// The columns of the partner that it reads.
    pub fn columns(&self) -> KeyColumns {
        match self {
            Self::Flag => KeyColumns(Vec::new()),
            Self::Stored(column, of) => KeyColumns(vec![(*column, of.clone())]),
            Self::Link(key, _) => key.clone(),
        }
    }

    /// Its column and type, if its values are too wide to be integers, and are numbered by a dictionary.
    pub fn numbered(&self) -> Option<(usize, &DataType)> {
        let Self::Stored(column, of) = self else { return None };
        (!(is_integer(of) || of.is_floating() || *of == DataType::Boolean)).then_some((*column, of))
    }
}

/// What one version of a column is made of.
pub struct Build<'a> {
    pub source: &'a ColumnContent,
    pub segments: &'a [Arc<Segment>],
    pub contents: Contents,
    /// How many slots the partner has.
    pub slots: usize,
}

pub struct Arrivals<'a> {
    pub build: &'a Build<'a>,
    pub batches: Vec<Batch<'a>>,
    /// It has all their values, if those are numbered.
    pub dictionary: Interner,
    /// Where values are numbered or are links, those of each batch, with [`ABSENT`] for NULL. They are given out for all
    /// batches at once, which makes one table of them and not many.
    numbers: Option<Vec<Vec<u32>>>,
}

impl<'a> Arrivals<'a> {
    /// The rows that are not among `held`, whose dictionary this is.
    pub fn new(build: &'a Build, held: &Contents, dictionary: Interner) -> Result<Self> {
        let batches = build.contents.rows_beyond(held, build.segments);
        let mut arrivals = Self { build, batches, dictionary, numbers: None };
        if let ColumnContent::Link(key, space) = build.source {
            arrivals.numbers =
                Some(space.assign(key, &arrivals.batches.iter().map(|it| it.rows.clone()).collect_vec())?);
        } else if let Some((column, of)) = build.source.numbered() {
            arrivals.numbers = Some(arrivals.number(column, of)?);
        }
        Ok(arrivals)
    }

    pub fn rows(&self) -> usize {
        self.batches.iter().map(|batch| batch.rows.len()).sum()
    }

    /// If they are all the version's rows: a width and a base that suit them, with codes to spare for later ones.
    pub fn coding(&self) -> (Width, i64) {
        match self.build.source {
            ColumnContent::Flag => (Width::U8, 0),
            ColumnContent::Link(_, space) => (Width::of(space.slots().len().into()), -1),
            ColumnContent::Stored(_, DataType::Boolean) => (Width::U8, -1),
            ColumnContent::Stored(_, of) if of.is_floating() => (Width::U64, rand::random()),
            ColumnContent::Stored(column, of) if is_integer(of) => {
                let ranges = self.build.segments.iter().filter_map(|segment| segment.stats(*column).range);
                let (least, greatest) =
                    ranges.flat_map(<[i64; 2]>::from).minmax().into_option().unwrap_or_default();
                let span = greatest.abs_diff(least);
                let width = Width::of(span.saturating_add(1));
                (width, least.wrapping_sub_unsigned(1 + width.last_code().saturating_sub(span) / 2))
            }
            ColumnContent::Stored(..) => (Width::of(self.dictionary.len() as u64), -1),
        }
    }

    /// Those of one batch, and its NULLs.
    pub fn integers(&self, batch: usize) -> Result<(Vec<i64>, Option<NullBuffer>)> {
        let rows = &self.batches[batch].rows;
        Ok(match (&self.numbers, self.build.source) {
            (Some(numbers), _) => (
                mapped(&numbers[batch], i64::from),
                Some(test_each(&numbers[batch], |it| it != ABSENT).into()),
            ),
            (None, ColumnContent::Stored(column, of)) if of.is_floating() => {
                let values = rows.read(*column, of)?;
                let bits = match values.as_primitive_opt::<Float32Type>() {
                    Some(short) => mapped(short.values(), |value| value.to_bits().into()),
                    None => mapped(values.as_primitive::<Float64Type>().values(), |it| it.to_bits() as i64),
                };
                (bits, values.nulls().cloned())
            }
            (None, ColumnContent::Stored(column, _)) => rows.integers(*column, |integer| integer)?,
            (None, ColumnContent::Flag | ColumnContent::Link(..)) => (vec![1; rows.len()], None),
        })
    }

    /// Where a segment has the texts as codes, only its own dictionary is hashed.
    fn number(&mut self, column: usize, of: &DataType) -> Result<Vec<Vec<u32>>> {
        let read = |Batch { segment, rows, .. }: &Batch| -> Result<(Vec<ArrayRef>, Option<UInt32Array>)> {
            if let Some(entries) = segment.dictionary_len(column).filter(|&entries| entries <= rows.len())
                && let own = (0..entries as u32).collect_vec()
                && let Some(codes) = rows.codes(column, |_| Some(&own))?
            {
                return Ok((vec![Arc::new(segment.dictionary(column)?)], Some(codes)));
            }
            let values = rows.read(column, of)?;
            ballpark_memory::afford(ballpark_memory::shown_bytes(&values))?;
            Ok((vec![values], None))
        };
        let (values, codes): (Vec<_>, Vec<_>) =
            parallel::map(&self.batches, self.rows(), read)?.into_iter().unzip();
        let of_rows = |(numbers, codes): (Vec<u32>, Option<UInt32Array>)| match codes {
            Some(codes) => {
                codes.iter().map(|code| code.map_or(ABSENT, |code| numbers[code as usize])).collect()
            }
            None => numbers,
        };
        Ok(self.dictionary.intern(&values)?.into_iter().zip(codes).map(of_rows).collect())
    }
}

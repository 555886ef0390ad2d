//! Copies of the few values of a stream that are read alone, by query after query: those of hot keys and of outliers.
//!
//! They lie all over the stream. One row in 512 is an outlier and a block of the disk holds 2,000 values, so reading
//! them where they lie would read the whole column. The copies follow the stream's directory and come in the same
//! request. Once decoded, they stay for as long as the segment is open.

use std::ops::Range;
use std::sync::OnceLock;

use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::pages::{Pages, Writer};
use crate::paging::Contents;

/// More values than this are read from their page.
pub(crate) const MOST_READ_TOGETHER: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Pinned {
    /// One page of postcard: how far each index is from the one before, and its value.
    page: Pages,
    len: u32,
    #[serde(skip)]
    decoded: OnceLock<Copies>,
}

#[derive(Default)]
pub(super) struct Copies {
    indexes: Vec<u32>,
    values: Vec<i64>,
}

impl Pinned {
    /// `None` if there is nothing to pin. The indexes ascend.
    pub fn write(writer: &mut Writer, copies: impl Iterator<Item = (u32, i64)>) -> Option<Self> {
        let step = |last: &mut u32, (index, value)| Some((index - std::mem::replace(last, index), value));
        let copies: Vec<(u32, i64)> = copies.scan(0, step).collect();
        let fill =
            |_, file: &mut Vec<u8>| file.extend(postcard::to_stdvec(&copies).expect("they are numbers"));
        let len = copies.len() as u32;
        (len > 0).then(|| Self { page: writer.pages(1, fill), len, decoded: OnceLock::new() })
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// The bytes that [`Self::copies`] has yet to read.
    pub fn unread(&self) -> Option<Range<usize>> {
        self.decoded.get().is_none().then(|| self.page.extent())
    }

    #[inline]
    pub fn copies(&self, file: &Contents) -> Result<&Copies> {
        self.decoded.get().map_or_else(|| self.decode(file), Ok)
    }

    #[cold]
    fn decode(&self, file: &Contents) -> Result<&Copies> {
        let mut steps: Vec<(u32, i64)> = Vec::new();
        file.fetch(self.page.extent())?;
        self.page.read(file, 0, |content| postcard::from_bytes(content).ok().map(|read| steps = read))?;
        let add = |index: &mut u32, (step, value): (u32, i64)| {
            *index = index.wrapping_add(step);
            Some((*index, value))
        };
        let (indexes, values) = steps.into_iter().scan(0, add).unzip();
        Ok(self.decoded.get_or_init(|| Copies { indexes, values }))
    }
}

impl Copies {
    /// If every one of them is here.
    #[inline]
    pub fn of_range(&self, indexes: &Range<u32>) -> Option<&[i64]> {
        if indexes.len() > MOST_READ_TOGETHER {
            return None;
        }
        let first = self.indexes.binary_search(&indexes.start).ok()?;
        let here = first..first + indexes.len();
        (self.indexes.get(here.clone())?.last() == Some(&(indexes.end - 1))).then(|| &self.values[here])
    }

    /// The same for ascending indexes, which may repeat.
    #[inline]
    pub fn of_list<'a>(&'a self, indexes: &'a [u32]) -> Option<impl Iterator<Item = i64>> {
        if indexes.len() > MOST_READ_TOGETHER && indexes.first() != indexes.last() {
            return None;
        }
        let first = self.indexes.binary_search(indexes.first()?).ok()?;
        let places = indexes.iter().scan(first, |at, index| {
            *at += self.indexes[*at..].iter().take_while(|&here| here < index).count();
            (self.indexes.get(*at) == Some(index)).then_some(*at)
        });
        (places.clone().count() == indexes.len()).then(|| places.map(|at| self.values[at]))
    }
}

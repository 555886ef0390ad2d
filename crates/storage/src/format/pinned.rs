//! Copies of the few values of a stream that are read alone, by query after query: those of hot keys and of outliers.
//!
//! They lie all over the stream. One row in 512 is an outlier and a block of the disk holds 2,000 values, so reading
//! them where they lie would read the whole column. The copies follow the stream's directory and come in the same
//! request. Once decoded, they stay for as long as the segment is open.

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::OnceLock;

use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::corrupt;
use super::packed::Packed;
use super::pages::{Pages, Writer};
use crate::paging::Contents;

/// More values than this are read from their page.
pub(crate) const MOST_READ_TOGETHER: usize = 64;

/// Copies are found by stretches of 1,024 indexes, which have some 16 each: one line of a cache.
const STRETCH_BITS: u32 = 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Pinned {
    /// One page of postcard: how far each index is from the one before, and its value.
    page: Pages,
    len: u32,
    #[serde(skip)]
    decoded: OnceLock<Copies>,
}

/// Some four bytes for each, since they compete for memory with a cache that may hold only a tenth of the column.
pub(super) struct Copies {
    /// The low half of each index, and for each stretch, where its indexes begin.
    lows: Box<[u16]>,
    starts: Box<[u32]>,
    values: Packed,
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
        let (indexes, values): (Vec<_>, Vec<_>) = steps.into_iter().scan(0, add).unzip();
        if !indexes.is_sorted_by(|a, b| a < b) {
            return Err(corrupt("its pinned values are out of order"));
        }
        Ok(self.decoded.get_or_init(|| Copies::new(&indexes, &values)))
    }
}

impl Copies {
    fn new(indexes: &[u32], values: &[i64]) -> Self {
        let highs = 0..=indexes.last().map_or(0, |last| last >> STRETCH_BITS) + 1;
        Self {
            lows: indexes.iter().map(|&index| index as u16).collect(),
            starts: highs
                .map(|high| indexes.partition_point(|index| index >> STRETCH_BITS < high) as u32)
                .collect(),
            values: Packed::new(values),
        }
    }

    pub fn has(&self, index: u32) -> bool {
        self.place(index).is_some()
    }

    /// If every one of them is here.
    #[inline]
    pub fn of_range(&self, indexes: &Range<u32>) -> Option<impl Iterator<Item = i64> + use<'_>> {
        if indexes.len() > MOST_READ_TOGETHER {
            return None;
        }
        let first = self.place(indexes.start)?;
        let last = if indexes.len() == 1 { first } else { self.place(indexes.end.checked_sub(1)?)? };
        (last + 1 == first + indexes.len()).then(|| (first..last + 1).map(|at| self.value(at)))
    }

    /// The same for ascending indexes, which may repeat.
    #[inline]
    pub fn of_list<'a>(&'a self, indexes: &'a [u32]) -> Option<impl Iterator<Item = i64>> {
        if indexes.len() > MOST_READ_TOGETHER && indexes.first() != indexes.last() {
            return None;
        }
        let runs = indexes.chunk_by(|a, b| a == b).map(|same| (self.place(same[0]), same.len()));
        let values = runs.clone().filter_map(|(at, times)| Some(repeat_n(self.value(at?), times)));
        { runs }.all(|(at, _)| at.is_some()).then(|| values.flatten())
    }

    #[inline]
    fn place(&self, index: u32) -> Option<usize> {
        let [start, end] =
            self.starts.get(index as usize >> STRETCH_BITS..)?.first_chunk()?.map(|at| at as usize);
        Some(start + self.lows[start..end].binary_search(&(index as u16)).ok()?)
    }

    #[inline]
    fn value(&self, at: usize) -> i64 {
        self.values.reader()(at)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn copies_give_their_values_and_no_others(
            all in btree_map(65_500..65_570_u32, any::<i64>(), 1..70), shift in 0..64, start in 65_490..65_580_u32, len in 1..5_u32,
        ) {
            let (indexes, values): (Vec<_>, Vec<_>) = all.iter().map(|(&index, value)| (index, value >> shift)).unzip();
            let copies = Copies::new(&indexes, &values);
            let expected = |list: &[u32]| list.iter().map(|index| Some(all.get(index)? >> shift)).collect::<Option<Vec<_>>>();
            let (range, list) = (start..start + len, [start, start, start + len]);
            prop_assert_eq!(copies.of_range(&range).map(Vec::from_iter), expected(&Vec::from_iter(range.clone())));
            prop_assert_eq!(copies.of_list(&list).map(Vec::from_iter), expected(&list));
        }
    }
}

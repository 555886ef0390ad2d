//! Which values of a stream to read.

use std::ops::Range;

use itertools::Either;

#[derive(Clone, Debug)]
pub(crate) enum Selection {
    /// In ascending order. None is empty, and no two overlap.
    Ranges(Vec<Range<u32>>),
    /// In ascending order. An index may repeat.
    List(Vec<u32>),
}

impl Selection {
    pub fn range(range: Range<u32>) -> Self {
        Self::Ranges(Some(range).into_iter().filter(|range| !range.is_empty()).collect())
    }

    /// Of ranges in any order. Those that only touch stay apart, since one may be pinned and the other not.
    pub fn union(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let overlaps = next.start < last.end;
            if overlaps {
                last.end = last.end.max(next.end);
            }
            overlaps
        });
        Self::Ranges(ranges)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Ranges(ranges) => ranges.iter().map(|range| (range.end - range.start) as usize).sum(),
            Self::List(list) => list.len(),
        }
    }

    /// Whether it has more than a few indexes, and more than one in so many of those from its first to its last.
    pub fn is_denser_than(&self, spacing: usize) -> bool {
        let spanned = match self {
            Self::Ranges(ranges) => ranges.last().map_or(0, |last| last.end - ranges[0].start),
            Self::List(list) => list.last().map_or(0, |last| last - list[0]),
        };
        self.len() > super::MOST_READ_TOGETHER + spanned as usize / spacing
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        match self {
            Self::Ranges(ranges) => Either::Left(ranges.iter().cloned().flatten()),
            Self::List(list) => Either::Right(list.iter().copied()),
        }
    }

    /// The indexes at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        match self {
            _ if offsets.len() == self.len() => self.clone(),
            Self::Ranges(ranges) => {
                let (mut picked, mut rest, mut before) = (Vec::with_capacity(offsets.len()), offsets, 0);
                for range in ranges {
                    let through = before + (range.end - range.start);
                    let here =
                        rest[..rest.len().min(range.len())].partition_point(|&offset| offset < through);
                    picked.extend(rest[..here].iter().map(|offset| range.start + (offset - before)));
                    (rest, before) = (&rest[here..], through);
                }
                Self::List(picked)
            }
            Self::List(list) => Self::List(offsets.iter().map(|&offset| list[offset as usize]).collect()),
        }
    }
}

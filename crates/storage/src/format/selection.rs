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
        self.len() > super::MOST_READ_TOGETHER + self.span().len() / spacing
    }

    /// From its first index to its last.
    pub fn span(&self) -> Range<u32> {
        match self {
            Self::Ranges(ranges) => ranges.last().map_or(0..0, |last| ranges[0].start..last.end),
            Self::List(list) => list.last().map_or(0..0, |last| list[0]..last + 1),
        }
    }

    /// One bit for each index from `first` to its last, which is set if it has that index. It has none before `first`.
    pub fn bits_from(&self, first: u32) -> Vec<u64> {
        let mut words = vec![0; self.span().end.saturating_sub(first).div_ceil(64) as usize];
        match self {
            Self::List(list) => {
                list.iter().map(|it| it - first).for_each(|bit| words[bit as usize / 64] |= 1 << (bit % 64))
            }
            Self::Ranges(ranges) => {
                for range in ranges {
                    let [start, last] = [range.start, range.end - 1].map(|index| (index - first) as usize);
                    words[start / 64] |= u64::MAX << (start % 64);
                    words[start / 64 + 1..last / 64 + 1].fill(u64::MAX);
                    words[last / 64] &= u64::MAX >> (63 - last % 64);
                }
            }
        }
        words
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> {
        match self {
            Self::Ranges(ranges) => Either::Left(ranges.iter().cloned().flatten()),
            Self::List(list) => Either::Right(list.iter().copied()),
        }
    }

    /// Gives `found` the offset of each of its indexes that is among these ascending ones, in order.
    pub fn find(&self, sought: &[u32], mut found: impl FnMut(u32)) {
        let span = self.span();
        let mut sought = &sought[sought.partition_point(|&index| index < span.start)..];
        match self {
            Self::List(list) => {
                for index in sought.iter().take_while(|&&index| index < span.end) {
                    let alike = list.partition_point(|it| it < index)..list.partition_point(|it| it <= index);
                    alike.for_each(|offset| found(offset as u32));
                }
            }
            Self::Ranges(ranges) => {
                let mut before = 0;
                for &Range { start, end } in ranges {
                    while let Some(&index) = sought.first().filter(|&&index| index < end) {
                        sought = &sought[1..];
                        index.checked_sub(start).into_iter().for_each(|offset| found(before + offset));
                    }
                    before += end - start;
                }
            }
        }
    }

    /// The indexes at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        match self {
            _ if offsets.len() == self.len() => self.clone(),
            Self::Ranges(ranges) if let [Range { start, .. }] = ranges[..] => {
                Self::List(crate::mapped(offsets, move |offset| start + offset))
            }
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

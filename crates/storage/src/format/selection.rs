//! Which values of a stream to read.

use std::ops::Range;

#[derive(Clone, Debug)]
pub(crate) enum Selection {
    Range(Range<u32>),
    /// In ascending order. An index may repeat.
    List(Vec<u32>),
}

impl Selection {
    pub fn len(&self) -> usize {
        match self {
            Self::Range(range) => range.len(),
            Self::List(list) => list.len(),
        }
    }

    /// The shortest range that holds every index.
    pub fn span(&self) -> Range<u32> {
        match self {
            Self::Range(range) => range.clone(),
            Self::List(list) => list.first().zip(list.last()).map_or(0..0, |(&first, &last)| first..last + 1),
        }
    }

    pub fn get(&self, offset: usize) -> u32 {
        match self {
            Self::Range(range) => range.start + offset as u32,
            Self::List(list) => list[offset],
        }
    }

    /// The indexes at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        match self {
            _ if offsets.len() == self.len() => self.clone(),
            Self::Range(range) => Self::List(offsets.iter().map(|offset| range.start + offset).collect()),
            Self::List(list) => Self::List(offsets.iter().map(|&offset| list[offset as usize]).collect()),
        }
    }
}

//! The rows that one version of a column holds, and what must be done to get from one version to another.
//!
//! A version keeps no segment open, so it delays no file's deletion. It has each row's slot instead, which is all that
//! it takes to clear that row later.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_execute::{ABSENT, digest};
use ballpark_storage::{Mask, Rows, Segment, SegmentId};
use hashbrown::HashMap;
use itertools::Itertools;

use crate::keys::{KeyColumns, KeySpace};

/// Rows are read so many at a time, which keeps what is decoded in a core's own cache.
const BATCH_ROWS: usize = 32 << 10;

#[derive(Clone, Default)]
pub struct Contents(HashMap<SegmentId, Part>);

/// One segment's share.
#[derive(Clone)]
struct Part {
    /// The version of the segment's key columns, and that of the columns which the values come from.
    keys: u128,
    values: u128,
    /// Of each row of the file.
    slots: Arc<Vec<u32>>,
    /// How many of those are not [`ABSENT`].
    keyed: usize,
    mask: Arc<Mask>,
}

/// Some rows of one segment, and the slot of each row of its file.
pub struct Batch<'a> {
    pub segment: &'a Arc<Segment>,
    pub rows: Rows,
    slots: &'a [u32],
}

impl Batch<'_> {
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        self.rows.pick_from(std::iter::repeat(self.slots)).into_iter()
    }
}

impl Contents {
    /// The rows of these segments. Only the keys that none of `others` has placed are read.
    pub fn place(
        segments: &[Arc<Segment>],
        key: &KeyColumns,
        space: &KeySpace,
        others: &[&Self],
    ) -> Result<Self> {
        let placed = |segment: &Segment| {
            let (id, keys) = (segment.info().id, key.version_in(segment));
            others.iter().filter_map(|other| other.0.get(&id)).find(|part| part.keys == keys)
        };
        let unplaced = segments.iter().filter(|segment| placed(segment).is_none());
        let batches = unplaced.flat_map(|segment| batches(&segment.unmasked())).collect_vec();
        let mut assigned = space.assign(key, &batches)?.into_iter();
        let part = |segment: &Arc<Segment>| {
            let part = placed(segment).cloned().unwrap_or_else(|| {
                let own = assigned.by_ref().take((segment.info().stored_rows as usize).div_ceil(BATCH_ROWS));
                let slots = Arc::new(own.collect_vec().as_slice().concat());
                let keyed = slots.iter().filter(|&&slot| slot != ABSENT).count();
                Part { keys: key.version_in(segment), values: 0, slots, keyed, mask: Arc::default() }
            });
            (segment.info().id, Part { mask: segment.mask().cloned().unwrap_or_default(), ..part })
        };
        Ok(Self(segments.iter().map(part).collect()))
    }

    /// The same rows, with the values that these columns of their segments give them.
    pub fn with_values(&self, segments: &[Arc<Segment>], columns: &KeyColumns) -> Self {
        let part = |segment: &Arc<Segment>| {
            let id = segment.info().id;
            (id, Part { values: columns.version_in(segment), ..self.0[&id].clone() })
        };
        Self(segments.iter().map(part).collect())
    }

    pub fn rows(&self) -> usize {
        self.0.values().map(Part::rows).sum()
    }

    /// Those whose key has no NULL in it.
    pub fn keyed_rows(&self) -> usize {
        let keyed = |part: &Part| match part.keyed == part.slots.len() {
            true => part.rows(),
            false => part.keyed - part.mask.rows().filter(|&row| part.slots[row as usize] != ABSENT).count(),
        };
        self.0.values().map(keyed).sum()
    }

    /// The address and the bytes of each list of slots.
    pub fn allocations(&self) -> impl Iterator<Item = (usize, usize)> {
        self.0.values().map(|part| (part.slots.as_ptr().addr(), size_of_val(&**part.slots)))
    }

    /// About how many rows only one of the two has.
    pub fn distance(&self, other: &Self) -> usize {
        let only_in = |part: &Part, same: Option<&Part>| {
            same.map_or(part.rows(), |same| part.rows().saturating_sub(same.rows()))
        };
        [(self, other), (other, self)].iter().flat_map(|(a, b)| a.beside(b)).map(|(a, b)| only_in(a, b)).sum()
    }

    /// The slots of the rows that `other` lacks, in pieces.
    pub fn slots_beyond(&self, other: &Self) -> Vec<Vec<u32>> {
        let slots = |(part, same): (&Part, Option<&Part>)| {
            let slot = |row: u32| part.slots[row as usize];
            match same {
                Some(same) => same.mask.without(&part.mask).map(slot).collect(),
                None => {
                    (0..part.slots.len() as u32).filter(|&row| !part.mask.contains(row)).map(slot).collect()
                }
            }
        };
        self.beside(other).map(slots).collect()
    }

    /// The rows that `other` lacks, in the order of `segments`, which are those of this version.
    pub fn rows_beyond<'a>(&'a self, other: &Self, segments: &'a [Arc<Segment>]) -> Vec<Batch<'a>> {
        let of_segment = |segment: &'a Arc<Segment>| {
            let (id, mut revived) = (segment.info().id, Rows::new());
            let part = &self.0[&id];
            let rows = match other.same_as(id, part) {
                Some(same) => {
                    same.mask.without(&part.mask).for_each(|row| revived.push(segment, row..row + 1));
                    vec![revived]
                }
                None => batches(segment),
            };
            rows.into_iter().filter(|rows| !rows.is_empty()).map(|rows| Batch {
                segment,
                rows,
                slots: &part.slots,
            })
        };
        segments.iter().flat_map(of_segment).collect()
    }

    /// Each part, with the one of `other` that has the same keys and values in every row of the file.
    fn beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a Part, Option<&'a Part>)> {
        self.0.iter().map(|(&id, part)| (part, other.same_as(id, part)))
    }

    fn same_as(&self, id: SegmentId, part: &Part) -> Option<&Part> {
        self.0.get(&id).filter(|own| (own.keys, own.values) == (part.keys, part.values))
    }
}

impl Part {
    fn rows(&self) -> usize {
        self.slots.len() - self.mask.deleted().rows as usize
    }
}

/// Equal for two lists of segments only if they have the same rows in the same files, with the same values in these
/// columns.
pub fn version_of(segments: &[Arc<Segment>], columns: &KeyColumns) -> u128 {
    segments.iter().map(|it| digest((it.version(), columns.version_in(it)))).fold(0, u128::wrapping_add)
}

/// All its rows.
pub fn batches(segment: &Arc<Segment>) -> Vec<Rows> {
    let end = segment.info().stored_rows as u32;
    let batch = |start: u32| {
        let mut rows = Rows::new();
        rows.push(segment, start..end.min(start + BATCH_ROWS as u32));
        rows
    };
    (0..end).step_by(BATCH_ROWS).map(batch).collect()
}

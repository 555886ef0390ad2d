//! Mask files: which rows of which segments have been deleted.
//!
//! A mask file is an ordinary segment file of (segment, row) pairs, sharded by the segment. So it is stored, copied, checked
//! and swept as any other is, and one segment's rows are found in it with one seek.

use std::collections::BTreeMap;
use std::iter::{Sum, repeat_n};
use std::ops::Add;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, Int32Array, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int32Type};
use ballpark_error::{Error, Result};
use bytes::Bytes;
use itertools::Itertools;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::format::MAX_ROWS;
use crate::position::mix;
use crate::{Layout, Rows, Segment, SegmentId, SegmentInfo, build_segments, positions};

/// The most pairs that one mask file holds. No segment has more rows, so one file has room for all of a segment's.
pub const MOST_MASK_FILE_ROWS: u64 = MAX_ROWS as u64;

/// The columns of a mask file. The first two are the halves of the segment's id.
const LOW_BITS: usize = 0;
const HIGH_BITS: usize = 1;
const ROW: usize = 2;

/// Stands for a set of one segment's rows.
///
/// The digest is the sum of a hash of each row. So the values of disjoint sets add up to that of their union, and the
/// catalog knows a segment's version without knowing its rows. Merging mask files changes no version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deleted {
    pub rows: u64,
    digest: u64,
}

impl Deleted {
    /// The rows must be distinct.
    pub fn of(rows: &[u32]) -> Self {
        rows.iter().map(|&row| Self::row(row)).sum()
    }

    pub fn of_set(rows: &RoaringBitmap) -> Self {
        rows.iter().map(Self::row).sum()
    }

    pub(crate) fn row(row: u32) -> Self {
        Self { rows: 1, digest: mix(row.into()) }
    }

    pub fn is_empty(self) -> bool {
        self.rows == 0
    }
}

impl Add for Deleted {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, digest: self.digest.wrapping_add(other.digest) }
    }
}

impl Sum for Deleted {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Self::add)
    }
}

/// Which rows a segment has. Whatever depends on that is kept under this, and never under the file's id alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentVersion {
    pub id: SegmentId,
    pub deleted: Deleted,
}

impl SegmentVersion {
    /// The version that a segment is built with.
    pub fn whole(id: SegmentId) -> Self {
        Self { id, deleted: Deleted::default() }
    }
}

/// Some rows of some segments, by their numbers in the files.
///
/// A statement may delete billions. They take two bytes each at most, and about a bit for each row of their segment at most. Copies
/// share them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "SentRows", try_from = "SentRows")]
pub struct DeletedRows(BTreeMap<SegmentId, Arc<RoaringBitmap>>);

/// Each segment's, in Roaring's own format.
type SentRows = Vec<(SegmentId, Bytes)>;

impl From<DeletedRows> for SentRows {
    fn from(rows: DeletedRows) -> Self {
        let written = |rows: &RoaringBitmap| {
            let mut bytes = Vec::with_capacity(rows.serialized_size());
            rows.serialize_into(&mut bytes).expect("a vector takes any bytes");
            bytes.into()
        };
        rows.iter().map(|(segment, rows)| (segment, written(rows))).collect()
    }
}

impl TryFrom<SentRows> for DeletedRows {
    type Error = std::io::Error;

    fn try_from(sent: SentRows) -> std::io::Result<Self> {
        let read =
            |(segment, bytes): (_, Bytes)| Ok((segment, RoaringBitmap::deserialize_from(&bytes[..])?.into()));
        sent.into_iter().map(read).collect::<std::io::Result<_>>().map(Self)
    }
}

impl DeletedRows {
    /// Adds rows of one segment. Those that are there already count once.
    pub fn add(&mut self, segment: SegmentId, rows: impl IntoIterator<Item = u32>) {
        let mut rows = rows.into_iter().peekable();
        if rows.peek().is_some() {
            Arc::make_mut(self.0.entry(segment).or_default()).extend(rows);
        }
    }

    /// The rows of one segment.
    pub fn of(&self, segment: SegmentId) -> &RoaringBitmap {
        static NONE: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.0.get(&segment).map_or(&*NONE, |rows| rows)
    }

    /// Those of some segments.
    pub fn only(&self, segments: impl IntoIterator<Item = SegmentId>) -> Self {
        Self(
            segments
                .into_iter()
                .filter_map(|segment| Some((segment, self.0.get(&segment)?.clone())))
                .collect(),
        )
    }

    /// The segments that have any.
    pub fn segments(&self) -> impl Iterator<Item = SegmentId> {
        self.0.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (SegmentId, &RoaringBitmap)> {
        self.0.iter().map(|(&segment, rows)| (segment, &**rows))
    }

    pub fn len(&self) -> usize {
        self.0.values().map(|rows| rows.len() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn intersects(&self, other: &Self) -> bool {
        self.iter().any(|(segment, rows)| !rows.is_disjoint(other.of(segment)))
    }

    /// Cuts the rows, between segments, into parts that each fit one mask file.
    pub fn by_file(&self) -> Vec<Self> {
        let (mut files, mut room) = (Vec::<Self>::new(), 0);
        for (&segment, rows) in &self.0 {
            if rows.len() > room {
                files.push(Self::default());
                room = MOST_MASK_FILE_ROWS;
            }
            room = room.saturating_sub(rows.len());
            files.last_mut().expect("one has been begun").0.insert(segment, rows.clone());
        }
        files
    }

    /// Builds the mask file of these rows, which must fit in one.
    pub fn build_file(&self) -> Result<(SegmentInfo, Bytes)> {
        let repeated = |bits: fn(SegmentId) -> i64| -> ArrayRef {
            let each = self.iter().flat_map(|(segment, rows)| repeat_n(bits(segment), rows.len() as usize));
            Arc::new(Int64Array::from(each.collect_vec()))
        };
        let rows =
            Int32Array::from(self.iter().flat_map(|(_, rows)| rows).map(|row| row as i32).collect_vec());
        let pairs = RecordBatch::try_from_iter([
            ("segment_low", repeated(SegmentId::low_bits)),
            ("segment_high", repeated(high_bits)),
            ("row", Arc::new(rows) as ArrayRef),
        ])?;
        let layout = Layout {
            shard_key: Some(LOW_BITS),
            time_column: None,
            flags: (0, 0),
            partition: None,
            partitions: 1,
        };
        let file = build_segments(&[pairs], layout, &[])?.into_iter().exactly_one();
        file.map_err(|_| Error::bug(format!("{} deleted rows do not make one mask file", self.len())))
    }
}

impl Extend<(SegmentId, u32)> for DeletedRows {
    fn extend<I: IntoIterator<Item = (SegmentId, u32)>>(&mut self, pairs: I) {
        pairs.into_iter().into_group_map().into_iter().for_each(|(segment, rows)| self.add(segment, rows));
    }
}

impl FromIterator<(SegmentId, u32)> for DeletedRows {
    fn from_iter<I: IntoIterator<Item = (SegmentId, u32)>>(pairs: I) -> Self {
        let mut all = Self::default();
        all.extend(pairs);
        all
    }
}

/// The rows of one segment that a mask file has, in no order.
pub fn read_mask_file(file: &Arc<Segment>, segment: SegmentId) -> Result<Vec<u32>> {
    let (low, high) = (segment.low_bits(), high_bits(segment));
    let key: ArrayRef = Arc::new(Int64Array::from(vec![low]));
    let position = positions(Some(&key), 1, 0)[0];
    let mut pairs = Rows::new();
    pairs.push(file, file.rows_at(position..=position)?);
    let pairs = pairs.between(LOW_BITS, low, low)?.between(HIGH_BITS, high, high)?;
    let rows = pairs.read(ROW, &DataType::Int32)?;
    Ok(rows.as_primitive::<Int32Type>().values().iter().map(|&row| row as u32).collect())
}

fn high_bits(segment: SegmentId) -> i64 {
    (segment.as_u128() >> 64) as i64
}

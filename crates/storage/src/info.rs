//! What the catalog knows of a segment: enough to prune and to plan without opening it.

use std::fmt;
use std::str::FromStr;

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Columns, DistinctSketch, PartitionId};

/// Drawn at random, so that any node can name a segment without asking another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId([u8; 16]);

impl SegmentId {
    pub fn random() -> Self {
        Self(rand::random())
    }

    /// Enough to tell a table's segments apart, in a column of SQL.
    pub fn low_bits(self) -> i64 {
        self.as_u128() as i64
    }

    pub fn as_u128(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

impl From<u128> for SegmentId {
    fn from(number: u128) -> Self {
        Self(number.to_be_bytes())
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.as_u128())
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for SegmentId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        number
            .map(Self::from)
            .ok_or_else(|| Error::user(Code::BadValue, format!("{text:?} is no segment id")))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub id: SegmentId,
    /// `None` for a small load, whose one file holds rows of every partition.
    pub partition: Option<PartitionId>,
    /// Those of the file, deleted or not. The statistics are of all of them.
    pub stored_rows: u64,
    pub bytes: u64,
    pub columns: Columns,
}

impl SegmentInfo {
    /// Whether every row has a stored integer from `low` to `high` in this column.
    pub fn lies_between(&self, column: usize, low: i64, high: i64) -> bool {
        self.columns.try_of(column).is_some_and(|stats| stats.lies_between(low, high))
    }

    /// Whether it may have rows of this partition.
    pub fn overlaps(&self, partition: PartitionId) -> bool {
        self.partition.is_none_or(|own| own.overlaps(partition))
    }

    /// Whether it was built for one of fewer partitions than these, and has yet to be split.
    pub fn is_wider_than(&self, partitions: u32) -> bool {
        self.partition.is_some_and(|own| own.of < partitions)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStats {
    pub nulls: u64,
    /// The least and greatest stored integer of an integer, date, timestamp or short decimal column.
    /// `None` for other types, and when every value is NULL.
    pub range: Option<(i64, i64)>,
    /// The same for a float column. `None` also when it holds a NaN.
    pub float_range: Option<(f64, f64)>,
    /// An estimate, good to a few percent. NULL is not counted.
    pub distinct: u64,
    /// The same more roughly, but it can be merged with those of other segments. A snapshot has only the table's.
    pub sketch: DistinctSketch,
    /// In bytes. Zero for any other type.
    pub longest_text: u32,
    /// Absent if it holds no numbers.
    pub bulk: Option<Bulk>,
    /// What one stored value takes in the file, on average. A key's rows may share one.
    pub value_bytes: f32,
    /// Whether it is known that no value is zero, which makes it a safe divisor even if it has both signs.
    #[serde(skip)]
    pub has_no_zero: bool,
}

impl ColumnStats {
    /// Whether every row has a stored integer from `low` to `high`.
    pub fn lies_between(&self, low: i64, high: i64) -> bool {
        self.nulls == 0 && self.range.is_some_and(|(least, greatest)| low <= least && greatest <= high)
    }
}

/// Where a column's numbers lie, in stored units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bulk {
    /// About the median.
    pub centre: f64,
    /// Of those that are not in its [outlier index](crate::Segment::outliers).
    pub ordinary: Span,
    pub all: Span,
}

/// A row, and its value in stored units.
pub type Outlier = (u32, f64);

/// The numbers from `low` to `high`, but for those between zero and `nearest_zero` in size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub low: f64,
    pub high: f64,
    pub nearest_zero: f64,
}

impl Span {
    pub const EMPTY: Self = Self { low: f64::INFINITY, high: f64::NEG_INFINITY, nearest_zero: f64::INFINITY };
    const EVERYTHING: Self =
        Self { low: f64::NEG_INFINITY, high: f64::INFINITY, nearest_zero: f64::INFINITY };

    /// A NaN lies in no span.
    #[inline]
    pub fn holds(self, value: f64) -> bool {
        self.low <= value && value <= self.high && (value == 0.0 || value.abs() >= self.nearest_zero)
    }

    pub fn covers(self, other: Self) -> bool {
        self.and(other) == self
    }

    /// The least span that covers both.
    #[inline]
    pub fn and(self, other: Self) -> Self {
        let nearest_zero = self.nearest_zero.min(other.nearest_zero);
        Self { low: self.low.min(other.low), high: self.high.max(other.high), nearest_zero }
    }

    /// A NaN makes it unbounded.
    #[inline]
    pub fn with(self, value: f64) -> Self {
        let nearest_zero = if value == 0.0 { f64::INFINITY } else { value.abs() };
        self.and(if value.is_nan() {
            Self::EVERYTHING
        } else {
            Self { low: value, high: value, nearest_zero }
        })
    }
}

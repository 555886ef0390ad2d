//! What the catalog knows of a segment: enough to prune and to plan without opening it.

use std::fmt;
use std::str::FromStr;

use ballpark_error::{Error, Result};
use ballpark_estimate::{Ends, Tail};
use serde::{Deserialize, Serialize};

use crate::DistinctSketch;

/// Drawn at random, so that any node can name a segment without asking another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId([u8; 16]);

impl SegmentId {
    pub fn random() -> Self {
        Self(rand::random())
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
        number.map(Self::from).ok_or_else(|| Error::user("bad_value", format!("{text:?} is no segment id")))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentInfo {
    pub id: SegmentId,
    /// `None` for a small load, whose one file holds rows of every partition.
    pub partition: Option<u32>,
    pub rows: u64,
    pub bytes: u64,
    pub columns: Vec<ColumnStats>,
    /// The rows of each key of its load, or of each piece of a key that is dealt.
    pub key_sizes: Tail,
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
    /// The same more roughly, but it can be merged with those of other segments.
    pub sketch: DistinctSketch,
    /// In bytes. Zero for any other type.
    pub longest_text: u32,
    /// Of the numbers that are not listed as extreme, and that only sampling can find.
    pub tail: Option<Tail>,
    pub bulk: Option<Bulk>,
    pub sway: Option<Sway>,
}

/// The most that the distances from `centre` add up to, over rows that are sampled together. In stored units.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sway {
    pub centre: f64,
    /// For a key that is not hot, which may have more rows in other segments.
    pub of_key: f64,
    /// For a piece of one that is.
    pub of_piece: f64,
}

/// Where a column's numbers lie, in stored units, leaving out those that are listed as extreme.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bulk {
    /// All but 1% on each side.
    pub usual: Ends,
    pub sampled: Ends,
    /// The least size of any but zero.
    pub nearest_zero: f64,
    /// The greatest deviation within a hot key. Zero if there is none.
    pub hot_deviation: f64,
}

impl Bulk {
    pub fn and(self, other: Self) -> Self {
        let both = |a: Ends, b: Ends| (a.0.min(b.0), a.1.max(b.1));
        Self {
            usual: both(self.usual, other.usual),
            sampled: both(self.sampled, other.sampled),
            nearest_zero: self.nearest_zero.min(other.nearest_zero),
            hot_deviation: self.hot_deviation.max(other.hot_deviation),
        }
    }
}

//! The statistics of a segment's columns, packed.
//!
//! A coordinator holds them for every segment, and reads them all when it starts. With 400,000 segments of 60 columns,
//! that is 5 GB as structures. So they are stored, sent and held as some 30 bytes a column, and whoever passes over many
//! segments unpacks only the column that it wants. Nothing is lost by packing.

use std::fmt;
use std::ops::Deref;
use std::sync::OnceLock;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bulk, ColumnStats, DistinctSketch, Span};

/// As a slice it is unpacked whole, and stays so. That suits a worker, which has few segments and reads them often.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Columns {
    /// For each column, a byte with its length, and a [`Packed`].
    packed: Bytes,
    #[serde(skip)]
    unpacked: OnceLock<Box<[ColumnStats]>>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    nulls: u64,
    /// The least value, and how much greater the greatest is.
    range: Option<(i64, u64)>,
    float_range: Option<(f64, f64)>,
    distinct: u64,
    sketch: Option<DistinctSketch>,
    longest_text: u32,
    bulk: PackedBulk,
    value_bytes: f32,
}

#[derive(Serialize, Deserialize)]
enum PackedBulk {
    Plain(Option<Bulk>),
    /// All its values are those of the range. The centre and the ordinary ends are counted from the least.
    Integers {
        above_least: [u64; 3],
        nearest_zero: [Option<u64>; 2],
    },
}

impl Columns {
    pub fn of(&self, column: usize) -> ColumnStats {
        self.records().nth(column).and_then(unpack).expect("the segment has that column")
    }

    /// It ends early if the bytes are malformed.
    pub fn each(&self) -> impl Iterator<Item = ColumnStats> {
        self.records().map_while(unpack)
    }

    /// They would be most of a catalog, which needs only each table's together.
    pub fn without_sketches(&self) -> Self {
        self.each().map(|stats| ColumnStats { sketch: DistinctSketch::default(), ..stats }).collect()
    }

    fn records(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.packed[..];
        std::iter::from_fn(move || {
            let length = rest.split_off_first()?;
            rest.split_off(..usize::from(*length))
        })
    }
}

fn pack(stats: ColumnStats) -> Packed {
    let ColumnStats { nulls, range, float_range, distinct, sketch, longest_text, bulk, value_bytes } = stats;
    let as_integers =
        bulk.zip(range).map(|(Bulk { centre, ordinary, all }, (least, _))| PackedBulk::Integers {
            above_least: [centre, ordinary.low, ordinary.high].map(|value| (value - least as f64) as u64),
            nearest_zero: [ordinary, all]
                .map(|span| span.nearest_zero.is_finite().then_some(span.nearest_zero as u64)),
        });
    Packed {
        nulls,
        range: range.map(|(least, greatest)| (least, greatest.wrapping_sub(least) as u64)),
        float_range,
        distinct,
        sketch: (sketch != DistinctSketch::default()).then_some(sketch),
        longest_text,
        bulk: as_integers.filter(|packed| packed.unpack(range) == bulk).unwrap_or(PackedBulk::Plain(bulk)),
        value_bytes,
    }
}

fn unpack(record: &[u8]) -> Option<ColumnStats> {
    let Packed { nulls, range, float_range, distinct, sketch, longest_text, bulk, value_bytes } =
        postcard::from_bytes(record).ok()?;
    let range = range.map(|(least, more)| (least, least.wrapping_add_unsigned(more)));
    let (sketch, bulk) = (sketch.unwrap_or_default(), bulk.unpack(range));
    Some(ColumnStats { nulls, range, float_range, distinct, sketch, longest_text, bulk, value_bytes })
}

impl PackedBulk {
    fn unpack(&self, range: Option<(i64, i64)>) -> Option<Bulk> {
        match *self {
            Self::Plain(bulk) => bulk,
            Self::Integers { above_least, nearest_zero } => {
                let (least, greatest) = range.map(|(least, greatest)| (least as f64, greatest as f64))?;
                let [centre, low, high] = above_least.map(|more| least + more as f64);
                let [ordinary, all] = nearest_zero.map(|size| size.map_or(f64::INFINITY, |size| size as f64));
                let all = Span { low: least, high: greatest, nearest_zero: all };
                Some(Bulk { centre, ordinary: Span { low, high, nearest_zero: ordinary }, all })
            }
        }
    }
}

impl FromIterator<ColumnStats> for Columns {
    fn from_iter<I: IntoIterator<Item = ColumnStats>>(columns: I) -> Self {
        let (mut packed, mut room) = (Vec::new(), [0; u8::MAX as usize]);
        for stats in columns {
            let record = postcard::to_slice(&pack(stats), &mut room).expect("none takes over 220 bytes");
            packed.push(record.len() as u8);
            packed.extend_from_slice(record);
        }
        Self { packed: packed.into_boxed_slice().into(), unpacked: OnceLock::new() }
    }
}

impl Deref for Columns {
    type Target = [ColumnStats];

    fn deref(&self) -> &[ColumnStats] {
        self.unpacked.get_or_init(|| self.each().collect())
    }
}

impl PartialEq for Columns {
    fn eq(&self, other: &Self) -> bool {
        self.packed == other.packed
    }
}

impl fmt::Debug for Columns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.each()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stats(range: (i64, i64), centre: f64, ordinary: [f64; 2]) -> ColumnStats {
        let all = Span::EMPTY.with(range.0 as f64).with(range.1 as f64);
        let bulk = Bulk { centre, ordinary: ordinary.into_iter().fold(Span::EMPTY, Span::with), all };
        ColumnStats { range: Some(range), distinct: 90_000, bulk: Some(bulk), ..ColumnStats::default() }
    }

    #[test]
    fn nothing_is_lost_and_a_usual_column_is_small() {
        let prices = stats((1_999, 48_000_000), 150_000.0, [1_999.0, 900_000.0]);
        let mut widest = stats((i64::MIN, i64::MAX), 0.5, [-7.0, 1e18]);
        (widest.nulls, widest.distinct, widest.longest_text) = (u64::MAX, u64::MAX, u32::MAX);
        widest.float_range = Some((f64::NEG_INFINITY, 1.5));
        widest.sketch.add(7);
        let all = [prices.clone(), widest, stats((0, 0), 0.0, [0.0; 2]), stats((-9, 4), -3.0, [-5.0, 4.0])];
        let columns = Columns::from_iter(all.clone());
        assert_eq!((&columns[..], columns.of(3)), (&all[..], all[3].clone()));
        assert!(Columns::from_iter([prices]).packed.len() <= 35);
    }
}

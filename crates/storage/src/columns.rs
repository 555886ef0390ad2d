//! The statistics of a segment's columns, packed.
//!
//! A coordinator holds them for every segment, and reads them all when it starts. With 400,000 segments of 60 columns,
//! that is 5 GB as structures. So they are stored, sent and held as some 30 bytes a column, and whoever passes over many
//! segments unpacks only the column that it wants. Nothing is lost by packing.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Bulk, ColumnMap, ColumnStats, DistinctSketch, Span};

/// No record is so short.
const HAS_MAP: u8 = 0;
/// It ends the record of a column with no zero. Those of older segments never have it.
const HAS_NO_ZERO: u8 = 1;

/// As a slice it is unpacked whole, and stays so. That suits a worker, which has few segments and reads them often.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Columns {
    /// For each column, a byte with its length, and a [`Packed`]. A [`ColumnMap`] may come first, after [`HAS_MAP`].
    packed: Bytes,
    #[serde(skip)]
    unpacked: OnceLock<Arc<[ColumnStats]>>,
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
        self.try_of(column).expect("the segment has that column")
    }

    pub fn try_of(&self, column: usize) -> Option<ColumnStats> {
        self.records().nth(column).and_then(unpack)
    }

    /// Unlike the slice's, it leaves them packed.
    pub fn len(&self) -> usize {
        self.unpacked.get().map_or_else(|| self.records().count(), |all| all.len())
    }

    pub fn is_empty(&self) -> bool {
        self.records().next().is_none()
    }

    /// It ends early if the bytes are malformed.
    pub fn each(&self) -> impl Iterator<Item = ColumnStats> {
        self.records().map_while(unpack)
    }

    /// They would be most of a catalog, which needs only each table's together.
    pub fn without_sketches(&self) -> Self {
        self.with_stats(self.each().map(|stats| ColumnStats { sketch: DistinctSketch::default(), ..stats }))
    }

    /// Other statistics of the same columns of the same segment.
    pub fn with_stats(&self, stats: impl IntoIterator<Item = ColumnStats>) -> Self {
        Self::mapped(self.map().as_ref(), stats)
    }

    /// Where the segment has these columns, unless they are just those of its file.
    pub fn map(&self) -> Option<ColumnMap> {
        self.split().0.map(|map| postcard::from_bytes(map).expect("the catalog has checked its bytes"))
    }

    pub fn has_map(&self) -> bool {
        self.packed.first() == Some(&HAS_MAP)
    }

    pub(crate) fn mapped(map: Option<&ColumnMap>, stats: impl IntoIterator<Item = ColumnStats>) -> Self {
        let (mut packed, mut room) = (Vec::new(), [0; u8::MAX as usize]);
        if let Some(map) = map {
            let map = postcard::to_stdvec(map).expect("a map can be written");
            packed = postcard::to_stdvec(&(HAS_MAP, map)).expect("bytes can be written");
        }
        for stats in stats {
            let ending = stats.has_no_zero.then_some(HAS_NO_ZERO);
            let record = postcard::to_slice(&pack(stats), &mut room).expect("none takes over 220 bytes");
            packed.push((record.len() + ending.as_slice().len()) as u8);
            packed.extend_from_slice(record);
            packed.extend(ending);
        }
        Self { packed: packed.into_boxed_slice().into(), unpacked: OnceLock::new() }
    }

    /// The bytes of its map, and those of its records.
    fn split(&self) -> (Option<&[u8]>, &[u8]) {
        match self.has_map().then(|| postcard::take_from_bytes(&self.packed[1..])) {
            Some(Ok((map, records))) => (Some(map), records),
            Some(Err(_)) | None => (None, &self.packed),
        }
    }

    fn records(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.split().1;
        std::iter::from_fn(move || {
            let length = rest.split_off_first()?;
            rest.split_off(..usize::from(*length))
        })
    }
}

fn pack(stats: ColumnStats) -> Packed {
    let ColumnStats { nulls, range, float_range, distinct, sketch, longest_text, bulk, value_bytes, .. } =
        stats;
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
    let (Packed { nulls, range, float_range, distinct, sketch, longest_text, bulk, value_bytes }, ending) =
        postcard::take_from_bytes(record).ok()?;
    let has_no_zero = ending == [HAS_NO_ZERO];
    let range = range.map(|(least, more)| (least, least.wrapping_add_unsigned(more)));
    let (sketch, bulk) = (sketch.unwrap_or_default(), bulk.unpack(range));
    Some(ColumnStats {
        nulls,
        range,
        float_range,
        distinct,
        sketch,
        longest_text,
        bulk,
        value_bytes,
        has_no_zero,
    })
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
        Self::mapped(None, columns)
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
        widest.has_no_zero = true;
        let all = [prices.clone(), widest, stats((0, 0), 0.0, [0.0; 2]), stats((-9, 4), -3.0, [-5.0, 4.0])];
        let columns = Columns::from_iter(all.clone());
        assert_eq!((&columns[..], columns.of(3)), (&all[..], all[3].clone()));
        assert!(Columns::from_iter([prices]).packed.len() <= 35);
    }
}

//! Where a table's ordinary values lie, from where its segments' do.
//!
//! A few segments whose ordinary values are far beyond the others' do not widen the table's. All their rows are then
//! outliers. Any span would be honest, so the quantiles may come from a sample of the segments: a priority sample
//! (Duffield, Lund and Thorup, 2007), which can be merged.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use ballpark_storage::{Bulk, SegmentInfo, Span};
use itertools::Itertools;

const SAMPLED_SEGMENTS: usize = 64;
const MOST_ROWS: f64 = 15.0 / 16.0;
/// A segment widens the table's span if it lies no more than so many times further out than most rows' segments.
const TOLERATED: f64 = 2.0;

/// One column of some segments.
#[derive(Clone, Debug, Default)]
pub struct Bulks {
    /// The spans that cover every segment's ordinary values, and all its values.
    hulls: Option<(Span, Span)>,
    sample: Vec<Sampled>,
}

#[derive(Clone, Copy, Debug)]
struct Sampled {
    priority: f64,
    rows: f64,
    bulk: Bulk,
}

impl Bulks {
    pub fn of(segment: &SegmentInfo, column: usize) -> Self {
        let Some(bulk) = segment.columns.of(column).bulk else { return Self::default() };
        let uniform =
            BuildHasherDefault::<DefaultHasher>::new().hash_one(segment.id) as f64 / u64::MAX as f64;
        let rows = segment.stored_rows as f64;
        Self {
            hulls: Some((bulk.ordinary, bulk.all)),
            sample: vec![Sampled { priority: rows / uniform, rows, bulk }],
        }
    }

    pub fn and(mut self, other: Self) -> Self {
        self.hulls = self.hulls.into_iter().chain(other.hulls).reduce(|a, b| (a.0.and(b.0), a.1.and(b.1)));
        self.sample.extend(other.sample);
        if self.sample.len() > 2 * SAMPLED_SEGMENTS {
            self.sample = self.by_priority().take(SAMPLED_SEGMENTS + 1).collect();
        }
        self
    }

    pub fn of_table(&self) -> Option<Bulk> {
        let (hull, all) = self.hulls?;
        let mut sample = self.by_priority().take(SAMPLED_SEGMENTS + 1).collect_vec();
        let threshold = sample.get(SAMPLED_SEGMENTS).map_or(0.0, |first_left_out| first_left_out.priority);
        sample.truncate(SAMPLED_SEGMENTS);
        let quantile = |share: f64, of: fn(&Bulk) -> f64| {
            let weighted = sample.iter().map(|it| (of(&it.bulk), it.rows.max(threshold)));
            let mut left = share * weighted.clone().map(|(_, rows)| rows).sum::<f64>();
            weighted.sorted_by(|a, b| a.0.total_cmp(&b.0)).find_map(|(value, rows)| {
                left -= rows;
                (left <= 0.0).then_some(value)
            })
        };
        let centre = quantile(0.5, |it| it.centre)?;
        let low = quantile(1.0 - MOST_ROWS, |it| it.ordinary.low)?;
        let high = quantile(MOST_ROWS, |it| it.ordinary.high)?;
        let nearest_zero = quantile(1.0 - MOST_ROWS, |it| it.ordinary.nearest_zero)?;
        let reach = TOLERATED * (high - centre).max(centre - low);
        let ordinary = Span {
            low: hull.low.max(centre - reach),
            high: hull.high.min(centre + reach),
            nearest_zero: hull.nearest_zero.max(nearest_zero / TOLERATED),
        };
        Some(Bulk { centre, ordinary, all })
    }

    fn by_priority(&self) -> impl Iterator<Item = Sampled> {
        self.sample.iter().copied().sorted_by(|a, b| b.priority.total_cmp(&a.priority))
    }
}

//! What the segments' statistics say of one input.
//!
//! Null counts and ranges are exact, and answers may rest on them. Distinct counts are estimates, and decide
//! only how an answer is reached.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use ballpark_catalog::{Selection, Table};
use ballpark_storage::{Bulk, ColumnStats, SegmentInfo};
use datafusion::logical_expr::Expr;

use super::bulks::Bulks;
use super::scale_of;

/// Stored integers from the first to the second, inclusive. Empty if they are the wrong way round.
pub type Range = (i64, i64);

const SEGMENTS_LOOKED_AT: usize = 2048;

pub const EVERYTHING: Range = (i64::MIN, i64::MAX);

pub fn intersect(a: Range, b: Range) -> Range {
    (a.0.max(b.0), a.1.min(b.1))
}

#[derive(Clone, Debug)]
pub struct Facts {
    pub alias: String,
    /// What the reader is told that the table is called. One that is closed to them goes by the name of its view.
    pub name: String,
    pub table: Arc<Table>,
    pub columns: Vec<Expr>,
    /// On the side of a left join that is filled with NULLs.
    pub optional: bool,
    /// Columns that are NULL only in rows that a predicate drops.
    pub never_null: Vec<usize>,
    /// Ranges that the query states, by column.
    pub stated: BTreeMap<usize, Range>,
    /// Those, and ranges outside which no row has a partner.
    pub ranges: BTreeMap<usize, Range>,
    /// Its other predicates.
    pub predicates: Vec<Expr>,
    /// How many rows pass all of those, if a pilot has measured it.
    pub passing: Option<f64>,
    /// Those that meet every range, once they have been asked for.
    segments: OnceCell<Selection>,
    summaries: Vec<OnceCell<Summary>>,
}

/// One column over the whole table, so that it is the same whatever the query's literals.
#[derive(Clone, Debug, Default)]
struct Summary {
    nulls: u64,
    has_values: bool,
    range: Option<Range>,
    float_range: Option<(f64, f64)>,
    bulks: Bulks,
    /// The sum and the greatest of the segments' distinct counts.
    distinct_sum: f64,
    distinct_most: f64,
}

impl ballpark_catalog::Summary for Summary {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        let ColumnStats { nulls, range, float_range, distinct, .. } = segment.columns.of(column);
        let (has_values, distinct) = (nulls < segment.rows, distinct as f64);
        if !has_values {
            return Self { nulls, ..Self::default() };
        }
        let bulks = Bulks::of(segment, column);
        Self { nulls, has_values, range, float_range, bulks, distinct_sum: distinct, distinct_most: distinct }
    }

    fn and(self, other: Self) -> Self {
        let nulls = self.nulls + other.nulls;
        if !(self.has_values && other.has_values) {
            return Self { nulls, ..if self.has_values { self } else { other } };
        }
        Self {
            nulls,
            has_values: true,
            range: self.range.zip(other.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
            float_range: self.float_range.zip(other.float_range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
            bulks: self.bulks.and(other.bulks),
            distinct_sum: self.distinct_sum + other.distinct_sum,
            distinct_most: self.distinct_most.max(other.distinct_most),
        }
    }
}

impl Facts {
    pub fn new(alias: &str, table: Arc<Table>, columns: Vec<Expr>) -> Self {
        Self {
            alias: alias.into(),
            name: table.name.clone(),
            segments: OnceCell::new(),
            summaries: columns.iter().map(|_| OnceCell::new()).collect(),
            table,
            columns,
            optional: false,
            never_null: Vec::new(),
            stated: BTreeMap::new(),
            ranges: BTreeMap::new(),
            predicates: Vec::new(),
            passing: None,
        }
    }

    fn summary(&self, column: usize) -> &Summary {
        self.summaries[column].get_or_init(|| self.table.segments.summary(column))
    }

    pub fn segments(&self) -> &Selection {
        self.segments.get_or_init(|| self.table.segments.within(&self.ranges))
    }

    pub fn into_segments(self) -> Selection {
        self.segments.into_inner().unwrap_or_else(|| self.table.segments.within(&self.ranges))
    }

    pub fn shard_key(&self) -> Option<&Expr> {
        self.table.shard_key.map(|at| &self.columns[at])
    }

    /// Keeps only the rows, and so the segments, in which `column` lies in `range`.
    pub fn restrict(&mut self, column: usize, range: Range) {
        let range = intersect(range, self.ranges.get(&column).copied().unwrap_or(EVERYTHING));
        self.ranges.insert(column, range);
        self.segments.take();
    }

    pub fn clear_ranges(&mut self) {
        self.ranges.clear();
        self.passing = None;
        self.segments.take();
    }

    pub fn may_be_null(&self, column: usize) -> bool {
        self.optional
            || self.has_nulls(column)
                && !self.stated.contains_key(&column)
                && !self.never_null.contains(&column)
    }

    pub fn has_nulls(&self, column: usize) -> bool {
        self.summary(column).nulls > 0
    }

    /// Whether a value of its shard key usually has several rows.
    pub fn has_long_keys(&self) -> bool {
        self.table.shard_key.is_some_and(|key| !self.is_nearly_unique(key))
    }

    pub fn is_always_null(&self, column: usize) -> bool {
        self.summary(column).nulls == self.table.rows()
    }

    /// The range of the whole column.
    pub fn stored_range(&self, column: usize) -> Option<Range> {
        self.summary(column).range
    }

    /// The range of the rows that are kept.
    pub fn range(&self, column: usize) -> Option<Range> {
        Some(intersect(self.stored_range(column)?, self.ranges.get(&column).copied().unwrap_or(EVERYTHING)))
    }

    /// [`Self::range`] as numbers.
    pub fn span(&self, column: usize) -> Option<(f64, f64)> {
        let Some(scale) = scale_of(self.table.schema.field(column).data_type()) else {
            return self.summary(column).float_range;
        };
        let unit = 10f64.powi(scale as i32);
        self.range(column).map(|(low, high)| (low as f64 / unit, high as f64 / unit))
    }

    /// Over the whole table. Its ordinary span is that of nearly all segments, and may not cover every one's.
    pub fn bulk(&self, column: usize) -> Option<Bulk> {
        self.summary(column).bulks.of_table()
    }

    /// How many stored units make 1.
    pub fn unit(&self, column: usize) -> f64 {
        10f64.powi(scale_of(self.table.schema.field(column).data_type()).unwrap_or(0) as i32)
    }

    pub fn table_rows(&self) -> f64 {
        self.table.rows() as f64
    }

    /// Rows of the segments that are left.
    pub fn scanned_rows(&self) -> f64 {
        self.segments().rows() as f64
    }

    /// Of those, the rows likely to lie in every range, were values spread evenly within a segment.
    pub fn rows_in_range(&self) -> f64 {
        let width = |(low, high): Range| (high as f64 - low as f64 + 1.0).max(0.0);
        let share = |info: &SegmentInfo, column: usize, range: Range| {
            let stats = info.columns.of(column);
            let held = stats.range.unwrap_or(range);
            (width(intersect(held, range)) / width(held)).max(1.0 / stats.distinct.max(1) as f64)
        };
        let kept = |info: &SegmentInfo| {
            let shares = self.ranges.iter().map(|(&column, &range)| share(info, column, range));
            info.rows as f64 * shares.product::<f64>()
        };
        self.segments().estimated_sum(SEGMENTS_LOOKED_AT, kept)
    }

    /// Segments share no values of the shard key, or of a column that is unique within them. Of any other
    /// column they are taken to hold much the same values.
    pub fn distinct(&self, column: usize) -> f64 {
        let summary = self.summary(column);
        let disjoint = self.table.shard_key == Some(column) || summary.distinct_sum > 0.9 * self.table_rows();
        let distinct = if disjoint { summary.distinct_sum } else { summary.distinct_most };
        let room = summary.range.map_or(f64::MAX, |(low, high)| high as f64 - low as f64 + 1.0);
        distinct.min(room).max(1.0)
    }

    pub fn is_nearly_unique(&self, column: usize) -> bool {
        self.distinct(column) * 1.5 > self.table_rows() - self.summary(column).nulls as f64
    }

    /// Rows for each value of `column` within one segment.
    pub fn local_fan_out(&self, column: usize) -> f64 {
        self.table_rows() / self.summary(column).distinct_sum.max(1.0)
    }
}

/// As [`Facts::stored_range`], before there is a query to have facts about.
pub fn stored_range(table: &Table, column: usize) -> Option<Range> {
    table.segments.summary::<Summary>(column).range
}

//! What the segments' statistics say of one input.
//!
//! The statistics are of the stored rows, some of which may have been deleted. So a range holds for every live row, and a
//! column without a stored NULL has no live one. Answers may rest on that, but on no count of NULLs, and on no live row's
//! having the value at a range's end. Distinct counts are estimates, and decide
//! only how an answer is reached.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::DataType;
use ballpark_catalog::{Selection, Stored, Table};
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
    /// Those of its table, and then any that it has from its partners.
    pub columns: Vec<Expr>,
    /// For each of the latter.
    joined: Vec<Joined>,
    /// On the side of a left join that is filled with NULLs.
    pub optional: bool,
    /// Whether it is read from a projection, dealt or copied, whose order no `LIMIT` or export gives.
    pub is_order_hidden: bool,
    /// Whether it is read in a random order of its own, and so counts as having no shard key.
    pub is_dealt: bool,
    /// The one that it has all the same. No two partitions share a value of it.
    pub former_shard_key: Option<usize>,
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
    /// Whether those leave out the segments that have a deleted row.
    is_of_intact: bool,
}

/// A partner's column, in an input that has been widened by it.
#[derive(Clone, Debug)]
struct Joined {
    table: Arc<Table>,
    column: usize,
    /// It has NULLs of its own, or its join is a left one.
    has_nulls: bool,
    /// The widened table's own columns that decide which partner a row has.
    keys: Vec<usize>,
}

/// One column over the whole table, so that it is the same whatever the query's literals.
#[derive(Clone, Debug, Default)]
struct Summary {
    stored_rows: f64,
    nulls: u64,
    has_values: bool,
    has_no_zero: bool,
    range: Option<Range>,
    float_range: Option<(f64, f64)>,
    bulks: Bulks,
    /// What those make of the table. A plan asks for it hundreds of times.
    bulk: OnceLock<Option<Bulk>>,
    /// The sum and the greatest of the segments' distinct counts.
    distinct_sum: f64,
    distinct_most: f64,
}

impl ballpark_catalog::Summary for Summary {
    fn of(segment: &SegmentInfo, column: usize) -> Self {
        let ColumnStats { nulls, range, float_range, distinct, has_no_zero, .. } = segment.columns.of(column);
        let (has_values, distinct) = (nulls < segment.stored_rows, distinct as f64);
        let stored_rows = segment.stored_rows as f64;
        if !has_values {
            return Self { stored_rows, nulls, ..Self::default() };
        }
        let bulks = Bulks::of(segment, column);
        Self {
            stored_rows,
            nulls,
            has_values,
            has_no_zero,
            range,
            float_range,
            bulks,
            bulk: OnceLock::new(),
            distinct_sum: distinct,
            distinct_most: distinct,
        }
    }

    fn and(self, other: Self) -> Self {
        let (stored_rows, nulls) = (self.stored_rows + other.stored_rows, self.nulls + other.nulls);
        if !(self.has_values && other.has_values) {
            return Self { stored_rows, nulls, ..if self.has_values { self } else { other } };
        }
        Self {
            stored_rows,
            nulls,
            has_values: true,
            has_no_zero: self.has_no_zero && other.has_no_zero,
            range: self.range.zip(other.range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
            float_range: self.float_range.zip(other.float_range).map(|(a, b)| (a.0.min(b.0), a.1.max(b.1))),
            bulks: self.bulks.and(other.bulks),
            bulk: OnceLock::new(),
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
            is_of_intact: false,
            table,
            columns,
            joined: Vec::new(),
            optional: false,
            is_order_hidden: false,
            is_dealt: false,
            former_shard_key: None,
            never_null: Vec::new(),
            stated: BTreeMap::new(),
            ranges: BTreeMap::new(),
            predicates: Vec::new(),
            passing: None,
        }
    }

    /// Appends some of a partner's columns, and takes over what the query states of them. `keys` lead to that partner.
    pub(super) fn widen(&mut self, partner: Self, columns: &[usize], keys: &[usize]) {
        for &column in columns {
            if let Some(&range) = partner.stated.get(&column) {
                self.stated.insert(self.columns.len(), range);
                self.ranges.insert(self.columns.len(), range);
            }
            let has_nulls = partner.may_be_null(column);
            self.joined.push(Joined { table: partner.table.clone(), column, has_nulls, keys: keys.into() });
            self.columns.push(partner.columns[column].clone());
            self.summaries.push(partner.summaries[column].clone());
        }
        self.predicates.extend(partner.predicates);
    }

    /// How many of its columns are its table's.
    pub fn own_columns(&self) -> usize {
        self.columns.len() - self.joined.len()
    }

    fn joined(&self, column: usize) -> Option<&Joined> {
        self.joined.get(column.checked_sub(self.own_columns())?)
    }

    /// The table that stores a column's values, and its number there.
    pub fn origin(&self, column: usize) -> (&Table, usize) {
        self.joined(column).map_or((&self.table, column), |joined| (&joined.table, joined.column))
    }

    pub fn data_type(&self, column: usize) -> &DataType {
        let (table, column) = self.origin(column);
        table.schema.field(column).data_type()
    }

    fn summary(&self, column: usize) -> &Summary {
        let (table, stored) = self.origin(column);
        self.summaries[column].get_or_init(|| match self.is_of_intact && table.segments.has_masks() {
            true => table.segments.summary_of_intact(stored),
            false => table.segments.summary(stored),
        })
    }

    pub(super) fn has_masks(&self) -> bool {
        self.joined.iter().map(|joined| &joined.table).chain([&self.table]).any(|it| it.segments.has_masks())
    }

    /// From now on, its ranges are those of the segments that have no deleted row.
    pub(super) fn keep_to_intact(&mut self) {
        self.is_of_intact = true;
        self.summaries.iter_mut().for_each(|summary| drop(summary.take()));
    }

    pub fn segments(&self) -> &Selection {
        self.segments.get_or_init(|| self.select())
    }

    pub fn into_segments(mut self) -> Selection {
        self.segments.take().unwrap_or_else(|| self.select())
    }

    fn select(&self) -> Selection {
        self.table
            .segments
            .within(&self.ranges.range(..self.own_columns()).map(|(&at, &it)| (at, it)).collect())
    }

    /// A partner whose columns another input has taken over has none.
    pub fn shard_key(&self) -> Option<&Expr> {
        self.columns.get(self.table.shard_key?)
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
        let has_nulls = self.joined(column).map_or_else(|| self.has_nulls(column), |joined| joined.has_nulls);
        self.optional || has_nulls && !self.stated.contains_key(&column) && !self.never_null.contains(&column)
    }

    pub fn has_nulls(&self, column: usize) -> bool {
        self.summary(column).nulls > 0
    }

    /// Of the table that stores it. It is an estimate if rows have been deleted.
    pub fn nulls(&self, column: usize) -> f64 {
        let &Summary { nulls, stored_rows, .. } = self.summary(column);
        nulls as f64 * (self.origin(column).0.rows() as f64 / stored_rows.max(1.0))
    }

    /// Whether the rows that it stores may follow their order: by the hash of a shard key, or by a deletion.
    pub fn is_unshuffled(&self) -> bool {
        !self.is_dealt && (self.table.shard_key.is_some() || self.table.segments.has_masks())
    }

    /// Whether it is known that no stored value is zero.
    pub fn has_no_zero(&self, column: usize) -> bool {
        self.summary(column).has_no_zero
    }

    pub fn is_always_null(&self, column: usize) -> bool {
        !self.summary(column).has_values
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
        let Some(scale) = scale_of(self.data_type(column)) else {
            return self.summary(column).float_range;
        };
        let unit = 10f64.powi(scale as i32);
        self.range(column).map(|(low, high)| (low as f64 / unit, high as f64 / unit))
    }

    /// Over the whole table. Its ordinary span is that of nearly all segments, and may not cover every one's.
    pub fn bulk(&self, column: usize) -> Option<Bulk> {
        let Summary { bulks, bulk, .. } = self.summary(column);
        *bulk.get_or_init(|| bulks.of_table())
    }

    /// How many stored units make 1.
    pub fn unit(&self, column: usize) -> f64 {
        10f64.powi(scale_of(self.data_type(column)).unwrap_or(0) as i32)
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
        let share = |range: Range, held: Option<Range>, distinct: f64| {
            let held = held.unwrap_or(range);
            (width(intersect(held, range)) / width(held)).max(1.0 / distinct.max(1.0))
        };
        let kept = |stored: &Stored| {
            let shares = self.ranges.range(..self.own_columns()).map(|(&column, &range)| {
                let stats = stored.info.columns.of(column);
                share(range, stats.range, stats.distinct as f64)
            });
            stored.live_rows() as f64 * shares.product::<f64>()
        };
        let joined = self.ranges.range(self.own_columns()..);
        let joined = joined.map(|(&at, &range)| share(range, self.stored_range(at), self.distinct(at)));
        self.segments().estimated_sum(SEGMENTS_LOOKED_AT, kept) * joined.product::<f64>()
    }

    /// Segments share no values of the shard key, or of a column that is unique within them. Of any other
    /// column they are taken to hold much the same values.
    pub fn distinct(&self, column: usize) -> f64 {
        let (summary, (table, stored)) = (self.summary(column), self.origin(column));
        let disjoint = table.shard_key == Some(stored)
            || self.former_shard_key == Some(column)
            || summary.distinct_sum > 0.9 * summary.stored_rows;
        let distinct = if disjoint { summary.distinct_sum } else { summary.distinct_most };
        let room = summary.range.map_or(f64::MAX, |(low, high)| high as f64 - low as f64 + 1.0);
        distinct.min(room).min(self.table_rows()).max(1.0)
    }

    pub fn is_nearly_unique(&self, column: usize) -> bool {
        match self.joined(column) {
            Some(joined) => {
                joined.keys.iter().any(|&key| self.is_nearly_unique(key))
                    && self.distinct(column) * 1.5 > self.table_rows()
            }
            None => self.distinct(column) * 1.5 > self.table_rows() - self.nulls(column),
        }
    }

    /// Rows for each value of `column` within one segment.
    pub fn local_fan_out(&self, column: usize) -> f64 {
        let Some(joined) = self.joined(column) else {
            return self.summary(column).stored_rows / self.summary(column).distinct_sum.max(1.0);
        };
        let of_keys = joined.keys.iter().map(|&key| self.local_fan_out(key)).fold(f64::MAX, f64::min);
        of_keys.max(self.table_rows() / self.table.segments.len().max(1) as f64 / self.distinct(column))
    }
}

/// As [`Facts::stored_range`], before there is a query to have facts about.
pub fn stored_range(table: &Table, column: usize) -> Option<Range> {
    table.segments.summary::<Summary>(column).range
}

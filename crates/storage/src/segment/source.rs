//! Where the values of a segment's column come from.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};

use crate::format::Column;
use crate::paging::Contents;
use crate::{ColumnStats, Outlier, PageRun, PageSource, Rows, Segment};

#[derive(Clone)]
pub enum ColumnSource {
    /// A column of the segment's own file, by its place there.
    Own(usize),
    /// A column of a side file: another file that has one value for each row of the segment, in the same order.
    Side(Arc<Segment>, usize),
    Derived(Arc<dyn DerivedColumn>),
}

/// A column that no file holds. Its values are worked out as they are read, from the rows' other columns.
///
/// One object may serve many segments. Neighbouring rows of those are then asked for in one call.
pub trait DerivedColumn: Send + Sync {
    /// Bounds that hold for its values in any of its segments. `nulls` may be too high, so it says only whether
    /// there can be any.
    fn stats(&self) -> &ColumnStats;

    /// Equal for two columns only if they have the same statistics, and give the same values to rows whose
    /// [arguments](Self::arguments) are the same. It must not differ between workers.
    fn version(&self) -> u128;

    /// As [`Rows::read`] gives them.
    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef>;

    /// As [`Segment::outliers`] gives them.
    fn outliers(&self, segment: &Segment) -> Result<Vec<Outlier>>;

    /// The stored integers of an integer, date, timestamp, short decimal or boolean column.
    fn integers(&self, rows: &Rows) -> Result<Int64Array>;

    /// Whether each of those is from `low` to `high`. NULL fails.
    fn between(&self, rows: &Rows, low: i64, high: i64) -> Result<BooleanBuffer> {
        Ok(self
            .integers(rows)?
            .iter()
            .map(|value| value.is_some_and(|it| (low..=high).contains(&it)))
            .collect())
    }

    /// If its texts are known by code: the text of each, in all its segments. Some may be no row's.
    fn texts(&self) -> Option<&ArrayRef> {
        None
    }

    /// Each row's place among those, which is zero for a NULL.
    fn codes(&self, _rows: &Rows) -> Result<UInt32Array> {
        Err(Error::bug("a derived column has no codes"))
    }

    /// Whether each row's text passes a test that depends on nothing else. The test may fail on a text that none of
    /// the rows has, and that must not fail the call.
    fn matching(
        &self,
        rows: &Rows,
        test: &dyn Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<BooleanBuffer> {
        test(self.read(rows, &DataType::Utf8View)?)
    }

    /// Whether it can give [`Self::pages`] of this segment, at little cost for the rows that are not wanted.
    fn has_pages(&self, _segment: &Segment) -> bool {
        false
    }

    /// Its [integers](Self::integers) or its [codes](Self::codes), for every row of some pages.
    fn pages(&self, _run: &PageRun) -> Result<PageSource> {
        Err(Error::bug("a derived column has no pages"))
    }

    /// The columns of its segments that reading it reads, so that a cold disk can be asked for them beforehand.
    fn arguments(&self) -> Vec<usize> {
        Vec::new()
    }

    /// Present if a read is likely to wait for other nodes. Such a column is cheaper if it is told ahead what will be
    /// read. Of those that give the same number, only one need be told.
    fn remote(&self) -> Option<u64> {
        None
    }

    /// Tells a remote column what its [arguments](Self::arguments) are in the rows that will be read next.
    fn foresee(&self, _arguments: &[ArrayRef]) -> Result<()> {
        Ok(())
    }
}

/// A column, and the file that holds it.
#[derive(Clone, Copy)]
pub(crate) struct StoredColumn<'a> {
    pub file: &'a Contents,
    pub column: &'a Column,
}

//! A partner's column as a column of the segments that join it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, BooleanArray, Int64Array, PrimitiveArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use ballpark_storage::{ColumnStats, DerivedColumn, Outlier, Rows, Segment, SegmentId, test_each};
use hashbrown::HashMap;

use crate::by_row::{Kept, Version};
use crate::codes::Places;
use crate::column::Column;
use crate::outliers::Sought;
use crate::route::Route;

/// A query has one that it never reads, and gives each of its tasks a clone.
#[derive(Clone)]
pub struct Joined {
    pub route: Arc<Route>,
    pub column: Arc<Column>,
    pub data_type: DataType,
    pub stats: ColumnStats,
    pub version: u128,
    /// If the rows are sized by it, and it has outliers.
    pub sought: Option<Arc<Sought>>,
    pub by_row: Arc<Version>,
    /// What the task's segments had when it began.
    pub kept: OnceLock<HashMap<SegmentId, Kept>>,
}

impl Joined {
    /// The rows are gathered unless all their segments have codes.
    fn places<'a>(&'a self, rows: &'a Rows) -> Result<Places<'a>> {
        let (mut each, mut has_all) = (Vec::new(), true);
        for (segment, len) in rows.segments() {
            match self.kept.get().and_then(|kept| kept.get(&segment.info().id)) {
                Some(Kept::Codes(codes)) => each.push(&**codes),
                Some(Kept::Counted(gathered)) => {
                    gathered.fetch_add(len as u64, Relaxed);
                    has_all = false;
                }
                None => has_all = false,
            }
        }
        Ok(if has_all { Places::Rows(rows, each) } else { Places::Slots(self.route.slots(rows)?) })
    }

    fn primitive<T: ArrowPrimitiveType>(
        &self,
        rows: &Rows,
        convert: impl Fn(i64) -> T::Native,
    ) -> Result<PrimitiveArray<T>> {
        let integer = self.column.integer();
        let (values, valid) = self.column.codes.read(&self.places(rows)?, move |code| convert(integer(code)));
        Ok(PrimitiveArray::new(values.into(), Some(NullBuffer::new(valid)).filter(|it| it.null_count() > 0)))
    }
}

impl DerivedColumn for Joined {
    fn stats(&self) -> &ColumnStats {
        &self.stats
    }

    fn version(&self) -> u128 {
        self.version
    }

    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef> {
        use DataType::*;
        if let Some(entries) = &self.column.entries {
            return Ok(match entries.is_empty() {
                true => new_null_array(data_type, rows.len()),
                false => take(entries, &self.column.places(&self.places(rows)?), None)?,
            });
        }
        Ok(match *data_type {
            Int8 => Arc::new(self.primitive::<Int8Type>(rows, |value| value as i8)?),
            Int16 => Arc::new(self.primitive::<Int16Type>(rows, |value| value as i16)?),
            Int32 => Arc::new(self.primitive::<Int32Type>(rows, |value| value as i32)?),
            Int64 => Arc::new(self.integers(rows)?),
            Date32 => Arc::new(self.primitive::<Date32Type>(rows, |value| value as i32)?),
            Float32 => Arc::new(self.primitive::<Float32Type>(rows, |bits| f32::from_bits(bits as u32))?),
            Float64 => Arc::new(self.primitive::<Float64Type>(rows, |bits| f64::from_bits(bits as u64))?),
            Timestamp(TimeUnit::Microsecond, _) => {
                let moments = self.integers(rows)?.reinterpret_cast::<TimestampMicrosecondType>();
                Arc::new(moments.with_data_type(data_type.clone()))
            }
            Decimal64(digits, scale) | Decimal128(digits, scale) => {
                let decimals = self.integers(rows)?.reinterpret_cast::<Decimal64Type>();
                Arc::new(decimals.with_data_type(Decimal64(digits, scale)))
            }
            Boolean => {
                let (_, values, nulls) = self.primitive::<Int8Type>(rows, |value| value as i8)?.into_parts();
                Arc::new(BooleanArray::new(test_each(&values, |value| value == 1), nulls))
            }
            _ => return Err(Error::bug(format!("{data_type} is not a stored type"))),
        })
    }

    fn outliers(&self, segment: &Segment) -> Result<Vec<Outlier>> {
        let Some(sought) = &self.sought else { return Ok(Vec::new()) };
        sought.outliers(segment, &self.route, (&self.column, &self.data_type))
    }

    fn integers(&self, rows: &Rows) -> Result<Int64Array> {
        self.primitive(rows, |value| value)
    }

    fn between(&self, rows: &Rows, low: i64, high: i64) -> Result<BooleanBuffer> {
        let (Column { codes, base, .. }, places) = (&*self.column, self.places(rows)?);
        if (low..=high).contains(&1)
            && let Places::Slots(slots) = &places
            && let Some(filled) = self.column.filled_by_run(slots)
        {
            return Ok(filled);
        }
        // Codes are in the order of their values, unless those wrap around.
        if base.checked_add_unsigned(codes.width().last_code()).is_none() {
            let integer = self.column.integer();
            let (passes, valid) = codes.read(&places, move |code| (low..=high).contains(&integer(code)));
            return Ok(&test_each(&passes, |passes| passes) & &valid);
        }
        let code = |value: i64| if value > *base { value.abs_diff(*base) } else { 0 };
        Ok(codes.between(&places, code(low).max(1), code(high)))
    }

    fn texts(&self) -> Option<&ArrayRef> {
        self.column
            .entries
            .as_ref()
            .filter(|entries| self.data_type == DataType::Utf8View && !entries.is_empty())
    }

    fn codes(&self, rows: &Rows) -> Result<UInt32Array> {
        Ok(self.column.places(&self.places(rows)?))
    }

    fn arguments(&self) -> Vec<usize> {
        self.route.root().key.columns().collect()
    }
}

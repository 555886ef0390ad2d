//! A partner's column as a column of the segments that join it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, BooleanArray, Int64Array, PrimitiveArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::*;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{
    ColumnStats, DerivedColumn, Outlier, PageRun, PageSource, PageValues, Rows, Segment, SegmentId, test_each,
};
use hashbrown::HashMap;
use itertools::Itertools;

use crate::by_row::{Kept, Version};
use crate::codes::Places;
use crate::column::Column;
use crate::kept::{KeptCodes, Store, TouchedRows};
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
    /// A segment's codes and the rows in which those may be wrong. With `None`, the caller is to gather so many rows.
    fn kept(&self, segment: &Arc<Segment>, rows: usize) -> Result<Option<(&KeptCodes, TouchedRows)>> {
        Ok(match self.kept.get().and_then(|kept| kept.get(&segment.info().id)) {
            Some(Kept::Codes(codes)) => {
                codes.touched_rows(self.by_row.at(), segment, rows)?.map(|touched| (&**codes, touched))
            }
            Some(Kept::Counted(gathered)) => {
                gathered.fetch_add(rows as u64, Relaxed);
                None
            }
            None => None,
        })
    }

    /// The rows are gathered unless all their segments have codes in memory, or all have them in files.
    fn places<'a>(&'a self, rows: &'a Rows) -> Result<Places<'a>> {
        let kept: Vec<_> = rows.segments().map(|(segment, len)| self.kept(segment, len)).try_collect()?;
        if let Some(kept) = kept.into_iter().collect::<Option<Vec<_>>>()
            && let Some(places) = self.places_in(rows, kept.iter().map(|(codes, _)| *codes))?
        {
            let touched = rows.offsets_of(kept.iter().map(|(_, touched)| &touched[..]));
            return Ok(match touched.is_empty() {
                true => places,
                false => {
                    self.column.codes.patched(&places, &touched, &self.route.slots(&rows.picked(&touched))?)
                }
            });
        }
        Ok(Places::Slots(self.route.slots(rows)?))
    }

    fn places_in<'a>(
        &self,
        rows: &'a Rows,
        kept: impl Iterator<Item = &'a KeptCodes> + Clone,
    ) -> Result<Option<Places<'a>>> {
        let (mut in_memory, mut files) = (Vec::new(), HashMap::new());
        for ((segment, _), codes) in rows.segments().zip(kept.clone()) {
            match &codes.store {
                Store::Memory(codes) => in_memory.push(codes),
                Store::File(file) => _ = files.insert(segment.info().id, file),
            }
        }
        if files.is_empty() {
            return Ok(Some(Places::Rows(rows, in_memory)));
        }
        // A few rows cost less to gather, by one page of keys, than by a page of each column.
        if !in_memory.is_empty() || !rows.lie_close() {
            return Ok(None);
        }
        match self.column.codes.unpack(&rows.beside(|segment| files[&segment.info().id])) {
            Err(error) if error.code == Code::Corrupt => {
                kept.for_each(KeptCodes::distrust);
                Ok(None)
            }
            unpacked => unpacked.map(Some),
        }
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

    /// Keys that must be sought would cost a call for rows that are not wanted.
    fn has_pages(&self, segment: &Segment) -> bool {
        let is_local = |at| segment.derived(at).is_none_or(|key| key.remote().is_none());
        self.route.root().key.columns().all(is_local)
    }

    fn pages(&self, run: &PageRun) -> Result<PageSource> {
        let (Column { codes, base, .. }, span) = (&*self.column, run.span());
        let in_memory =
            |buffer, first| PageValues::Codes { codes: buffer, width: codes.width() as usize, first };
        let Some((kept, touched)) = self.kept(&run.segment, span.len())?.filter(|it| it.0.is_at_hand())
        else {
            let values = in_memory(self.column.codes_of(&self.route.slots(&run.whole)?), span.start);
            return Ok(PageSource { values, base: *base, patches: Vec::new() });
        };
        let (touched, mut patches) = (run.whole.offsets_of([&touched[..]].into_iter()), Vec::new());
        if !touched.is_empty() {
            let current = codes.values(&self.route.slots(&run.whole.picked(&touched))?, |code| code);
            let value = |code| (code != 0).then(|| self.column.integer()(code));
            patches.extend(touched.iter().map(|at| span.start + at).zip(current.into_iter().map(value)));
        }
        let values = match &kept.store {
            Store::Memory(buffer) => in_memory(buffer.clone(), 0),
            Store::File(file) => PageValues::File(file.clone()),
        };
        Ok(PageSource { values, base: *base, patches })
    }

    fn arguments(&self) -> Vec<usize> {
        self.route.root().key.columns().collect()
    }
}

//! The values of a window's calls, for a partition that lies on disk.
//!
//! A call first reads the partition for what it needs of the later rows, and keeps a value or two of that for each batch.
//! Then all the calls go through the rows together. One with any other frame keeps its own columns in memory, but not the rest.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, NullArray, RecordBatch, UInt64Array};
use arrow::compute::{concat_batches, filter, is_not_null};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::spill_file::SpillFile;
use datafusion::logical_expr::{Accumulator, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, StandardWindowExpr};
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::windows::WindowUDFExpr;
use futures::{StreamExt, TryStreamExt};
use itertools::{Itertools, chain};

use super::{Call, Runs, joined};
use crate::physical::copied;
use crate::physical::ignore_nulls::{IgnoringNulls, Sought, count_of};
use crate::physical::thinning::{THINNED, Thinning};
use crate::physical::through::Output;
use crate::scan::copied_bytes;

/// Gives a call's values for each batch in turn. It is told which of the partition's rows those are.
type Values = Box<dyn FnMut(&RecordBatch, Range<usize>) -> Result<ArrayRef> + Send>;

pub struct Spilled {
    pub disk: SpillManager,
    pub file: Arc<dyn SpillFile>,
    pub rows: usize,
}

impl Spilled {
    pub async fn with_values(self, calls: &[Call], schema: SchemaRef) -> Result<Output> {
        let (mut all, mut rows) = (Vec::new(), 0..0);
        for call in calls {
            all.push(self.values(call.clone()).await?);
        }
        let batches = self.read()?.map(move |batch| {
            let batch = batch?;
            rows = rows.end..rows.end + batch.num_rows();
            let values = all.iter_mut().map(|values| values(&batch, rows.clone()));
            let columns = batch.columns().iter().cloned().map(Ok).chain(values).try_collect()?;
            Ok(RecordBatch::try_new(schema.clone(), columns)?)
        });
        Ok(batches.boxed())
    }

    fn read(&self) -> Result<SendableRecordBatchStream> {
        self.disk.read_spill_as_stream_unbuffered(self.file.clone(), None)
    }

    async fn values(&self, call: Call) -> Result<Values> {
        if let Some(totals) = Total::of(&call).zip(Total::of(&call)) {
            return self.totals(call, totals).await;
        }
        match function_of(&call).map(|it| (it.fun().name(), it.args())) {
            Some(("ntile", [tiles])) if let Some(tiles @ 1..) = count_of(tiles) => {
                let all = self.rows;
                Ok(Box::new(move |_, rows| {
                    Ok(Arc::new(UInt64Array::from_iter_values(rows.map(|row| tile_of(row, all, tiles)))))
                }))
            }
            Some(("percent_rank", _)) => self.shares(&call, |peers, all| (peers.start, all.max(2) - 1)).await,
            Some(("cume_dist", _)) => self.shares(&call, |peers, all| (peers.end, all)).await,
            Some((THINNED, _)) => self.thinned(call).await,
            _ => self.in_memory(&call).await,
        }
    }

    /// The first total runs ahead, for the peers that go on past the end of a batch.
    async fn totals(&self, call: Call, (mut ahead, mut total): (Total, Total)) -> Result<Values> {
        let is_whole = call.get_window_frame().end_bound.is_unbounded();
        let mut runs = if is_whole { Runs::of(Vec::new()) } else { peers_of(&call) };
        let (mut batches, mut runs_ahead, mut first) = (self.read()?, runs.clone(), 0);
        let mut before = BTreeMap::new();
        while let Some(batch) = batches.try_next().await? {
            let (values, start) = (call.evaluate_args(&batch)?, runs_ahead.starts(&batch)?.first().copied());
            if let Some(start) = start {
                ahead.add(&values, 0..start)?;
                before.insert(first + start, ahead.value()?);
            }
            ahead.add(&values, start.unwrap_or(0)..batch.num_rows())?;
            first += batch.num_rows();
        }
        let whole = ahead.value()?;
        Ok(Box::new(move |batch, rows| {
            let (mut parts, mut done) = (Vec::new(), 0);
            if !before.is_empty() {
                let values = call.evaluate_args(batch)?;
                for start in runs.starts(batch)? {
                    total.add(&values, done..start)?;
                    parts.push(total.value()?.to_array_of_size(start - done)?);
                    done = start;
                }
                total.add(&values, done..rows.len())?;
            }
            let last = before.range(rows.end..).next().map_or(&whole, |(_, value)| value);
            parts.push(last.to_array_of_size(rows.len() - done)?);
            joined(&parts)
        }))
    }

    /// `share` makes a fraction of where a row's peers lie, and of the number of all the rows.
    async fn shares(&self, call: &Call, share: fn(Range<usize>, usize) -> (usize, usize)) -> Result<Values> {
        let (mut batches, mut runs, mut all, mut ends) = (self.read()?, peers_of(call), 0, Vec::new());
        while let Some(batch) = batches.try_next().await? {
            ends.extend(runs.starts(&batch)?.first().map(|start| all + start));
            all += batch.num_rows();
        }
        ends.push(all);
        let (mut runs, mut first) = (peers_of(call), 0);
        Ok(Box::new(move |batch, rows| {
            let starts = runs.starts(batch)?.into_iter().map(|start| rows.start + start);
            let last = ends[ends.partition_point(|&end| end < rows.end)];
            let values = chain!([first], starts, [last]).tuple_windows().flat_map(|(start, end)| {
                first = start;
                let (some, of) = share(start..end, all);
                repeat_n(some as f64 / of as f64, end.min(rows.end) - start.max(rows.start))
            });
            Ok(Arc::new(Float64Array::from(values.collect_vec())))
        }))
    }

    async fn thinned(&self, call: Call) -> Result<Values> {
        let (mut batches, mut nulls) = (self.read()?, 0);
        while let Some(batch) = batches.try_next().await? {
            nulls += call.evaluate_args(&batch)?[0].logical_null_count();
        }
        let mut thinning = Thinning::of(self.rows - nulls);
        Ok(Box::new(move |batch, rows| thinning.next(&call.evaluate_args(batch)?, rows)))
    }

    async fn in_memory(&self, call: &Call) -> Result<Values> {
        let keys = call.order_by().iter().map(|by| by.expr.clone());
        let read = chain(call.expressions(), keys).flat_map(|it| collect_columns(&it));
        let read = read.map(|column| column.index()).collect_vec();
        let narrowed = |batch: Result<RecordBatch>| {
            let batch = batch?;
            let nothing: ArrayRef = Arc::new(NullArray::new(batch.num_rows()));
            let column =
                |at| ("", if read.contains(&at) { batch.column(at) } else { &nothing }.clone(), true);
            copied(&RecordBatch::try_from_iter_with_nullable((0..batch.num_columns()).map(column))?)
        };
        let batches: Vec<_> = self.read()?.map(narrowed).try_collect().await?;
        ballpark_memory::afford(batches.iter().map(copied_bytes).sum())?;
        let whole = concat_batches(batches[0].schema_ref(), &batches)?;
        drop(batches);
        let values = call.evaluate(&whole)?;
        Ok(Box::new(move |_, rows| {
            let part = RecordBatch::try_from_iter([("", values.slice(rows.start, rows.len()))])?;
            Ok(copied(&part)?.column(0).clone())
        }))
    }
}

/// The first tiles have one row more than the others.
fn tile_of(row: usize, rows: usize, tiles: usize) -> u64 {
    let (each, larger) = (rows / tiles, rows % tiles);
    let tile = if row < larger * (each + 1) { row / (each + 1) } else { (row - larger) / each };
    tile as u64 + 1
}

fn peers_of(call: &Call) -> Runs {
    Runs::of(call.order_by().iter().map(|by| by.expr.clone()).collect())
}

fn function_of(call: &Call) -> Option<&WindowUDFExpr> {
    call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr().as_any().downcast_ref()
}

/// Whether its frame runs from the partition's start to its end, or to the row's last peer, and its rows need not be kept.
pub fn is_total(call: &Call) -> bool {
    Total::of(call).is_some()
}

/// What such a call makes of the rows so far. A window's FILTER has become a part of its argument.
enum Total {
    Aggregate(Box<dyn Accumulator>),
    /// `sought` counts from the next row, and is `None` once it is found.
    Value {
        sought: Option<Sought>,
        ignores_nulls: bool,
        found: ScalarValue,
    },
}

impl Total {
    fn of(call: &Call) -> Option<Self> {
        let frame = call.get_window_frame();
        let ends_with_peers =
            frame.end_bound == WindowFrameBound::CurrentRow && frame.units != WindowFrameUnits::Rows;
        if !(frame.start_bound.is_unbounded() && (frame.end_bound.is_unbounded() || ends_with_peers)) {
            return None;
        }
        if let Some(call) = call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
            return call.get_aggregate_expr().create_accumulator().ok().map(Self::Aggregate);
        }
        let function = function_of(call)?;
        let sought = Sought::by(function.fun().name(), function.args());
        (!matches!(sought, Sought::Other)).then_some(Self::Value {
            sought: Some(sought),
            ignores_nulls: function.fun().inner().downcast_ref::<IgnoringNulls>().is_some(),
            found: call.field().ok()?.data_type().try_into().ok()?,
        })
    }

    fn add(&mut self, values: &[ArrayRef], rows: Range<usize>) -> Result<()> {
        let mut values = values.iter().map(|it| it.slice(rows.start, rows.len())).collect_vec();
        match self {
            Self::Aggregate(total) if !rows.is_empty() => total.update_batch(&values)?,
            Self::Value { sought: sought @ Some(_), ignores_nulls, found } => {
                let mut values = values.swap_remove(0);
                if *ignores_nulls {
                    values = filter(&values, &is_not_null(&values)?)?;
                }
                let mut row = values.len().checked_sub(1);
                if let Some(Sought::After(others)) = *sought {
                    *sought = others.checked_sub(values.len()).map(Sought::After);
                    row = sought.is_none().then_some(others);
                }
                if let Some(row) = row {
                    *found = ScalarValue::try_from_array(&values, row)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn value(&mut self) -> Result<ScalarValue> {
        match self {
            Self::Aggregate(total) => total.evaluate(),
            Self::Value { found, .. } => Ok(found.clone()),
        }
    }
}

//! Aggregates of floats over a window that slides.
//!
//! DataFusion subtracts each value that leaves the frame. That cannot undo an infinity or a NaN, and a huge value
//! takes the digits of its neighbours with it: after 1e20 has passed, 1 + 1 is 0. Here nothing is subtracted. The
//! older part of the frame is kept as a total from each row on, and the newer part as one running total.

use std::fmt::Debug;
use std::sync::LazyLock;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature, Volatility};

/// What is known of some floats, in a form that adds up.
pub trait Total: Copy + Debug + Send + Sync + 'static {
    /// One for each row that has no NULL.
    fn each(columns: &[ArrayRef]) -> impl Iterator<Item = Self>;
    fn and(self, other: Self) -> Self;
}

/// One frame, in which every row is added up twice at most.
pub struct Sliding<T> {
    /// The last is of all the older rows, and the first of only the newest of them.
    older: Vec<T>,
    newer: Vec<T>,
    of_newer: Option<T>,
    value: Box<dyn Fn(T) -> Option<f64> + Send + Sync>,
}

impl<T: Total> Sliding<T> {
    pub fn giving(value: impl Fn(T) -> Option<f64> + Send + Sync + 'static) -> Box<dyn Accumulator> {
        Box::new(Self { older: Vec::new(), newer: Vec::new(), of_newer: None, value: Box::new(value) })
    }
}

fn and<T: Total>(total: Option<T>, more: T) -> T {
    total.map_or(more, |total| total.and(more))
}

impl<T: Total> Accumulator for Sliding<T> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for row in T::each(values) {
            self.newer.push(row);
            self.of_newer = Some(and(self.of_newer, row));
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in T::each(values) {
            if self.older.is_empty() {
                self.of_newer = None;
                for row in self.newer.drain(..).rev() {
                    self.older.push(and(self.older.last().copied(), row));
                }
            }
            self.older.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let total = self.older.last().copied().into_iter().chain(self.of_newer).reduce(T::and);
        Ok(total.and_then(&self.value).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + (self.older.capacity() + self.newer.capacity()) * size_of::<T>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never sent")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never merged")
    }
}

impl<T: Total> Debug for Sliding<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "a frame of {} rows", self.older.len() + self.newer.len())
    }
}

impl Total for f64 {
    fn each(columns: &[ArrayRef]) -> impl Iterator<Item = Self> {
        columns[0].as_primitive::<Float64Type>().iter().flatten()
    }

    fn and(self, other: Self) -> Self {
        self + other
    }
}

/// SUM of doubles over a window.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct WindowSum;

impl AggregateUDFImpl for WindowSum {
    fn name(&self) -> &str {
        "window_sum"
    }

    fn signature(&self) -> &Signature {
        static ONE: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![DataType::Float64], Volatility::Immutable));
        &ONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        sum_udaf().accumulator(args)
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Sliding::<f64>::giving(Some))
    }
}

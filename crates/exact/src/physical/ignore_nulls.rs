//! Window functions under IGNORE NULLS, for which DataFusion may search all of a partition again for each row.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{ExpressionArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::window_state::WindowAggState;
use datafusion::logical_expr::{PartitionEvaluator, Signature, WindowUDF, WindowUDFImpl};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;

use super::interrupt::require_open;

/// The same function. It lists the rows that have a value once, and looks among those.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct IgnoringNulls(pub Arc<WindowUDF>);

impl WindowUDFImpl for IgnoringNulls {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(arguments)
    }

    fn expressions(&self, arguments: ExpressionArgs) -> Vec<Arc<dyn PhysicalExpr>> {
        self.0.expressions(arguments)
    }

    fn partition_evaluator(&self, arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        let sought = Sought::by(self.name(), arguments.input_exprs());
        let function = self.0.partition_evaluator_factory(arguments)?;
        Ok(Box::new(Search {
            function,
            sought,
            listed: None,
            valid_rows: Vec::new(),
            found: None,
            settled: None,
        }))
    }
}

/// Which of a frame's values.
#[derive(Clone, Copy, Debug)]
pub enum Sought {
    After(usize),
    Last,
    /// DataFusion finds it, as for LAG and LEAD.
    Other,
}

impl Sought {
    pub fn by(function: &str, arguments: &[Arc<dyn PhysicalExpr>]) -> Self {
        match (function, arguments) {
            ("first_value", _) => Self::After(0),
            ("nth_value", [_, place]) if let Some(place @ 1..) = count_of(place) => Self::After(place - 1),
            ("last_value", _) => Self::Last,
            _ => Self::Other,
        }
    }
}

pub fn count_of(argument: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    let count = argument.downcast_ref::<Literal>()?.value().cast_to(&DataType::UInt64).ok()?;
    u64::try_from(count).ok()?.try_into().ok()
}

#[derive(Debug)]
struct Search {
    function: Box<dyn PartitionEvaluator>,
    sought: Sought,
    /// The column of the `valid_rows`. A window that streams has another after each batch.
    listed: Option<ArrayRef>,
    valid_rows: Vec<usize>,
    /// The last row's answer, and its place in that column.
    found: Option<(usize, ScalarValue)>,
    /// The answer for all further rows.
    settled: Option<ScalarValue>,
}

impl PartitionEvaluator for Search {
    fn evaluate(&mut self, values: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        require_open()?;
        if let Some(value) = &self.settled {
            return Ok(value.clone());
        }
        let column = &values[0];
        if !self.listed.as_ref().is_some_and(|listed| Arc::ptr_eq(listed, column)) {
            let valid = column.logical_nulls().unwrap_or_else(|| NullBuffer::new_valid(column.len()));
            (self.listed, self.valid_rows) = (Some(column.clone()), valid.valid_indices().collect());
        }
        let [first, end] =
            [frame.start, frame.end].map(|row| self.valid_rows.partition_point(|&it| it < row));
        let within = self.valid_rows.get(first..end).unwrap_or_default();
        let row = match self.sought {
            Sought::After(others) => within.get(others),
            Sought::Last => within.last(),
            Sought::Other if self.is_causal() || self.uses_window_frame() => {
                return self.function.evaluate(values, frame);
            }
            // A LEAD would search the NULLs at the partition's end for each of them.
            Sought::Other => {
                let last = within.last().copied().unwrap_or(frame.start);
                return self.function.evaluate(values, &(frame.start..frame.end.min(last + 1)));
            }
        };
        let Some(&row) = row else { return ScalarValue::try_from(column.data_type()) };
        let value = ScalarValue::try_from_array(column, row)?;
        self.found = Some((row, value.clone()));
        Ok(value)
    }

    /// It is called after each batch if the frame only grows, and says which rows may be dropped.
    fn memoize(&mut self, state: &mut WindowAggState) -> Result<()> {
        let frame = &mut state.window_frame_range;
        match (self.sought, self.found.take()) {
            (Sought::Other, _) => return self.function.memoize(state),
            (Sought::Last, Some((row, _))) => frame.start = row,
            (Sought::After(_), Some((_, value))) => self.settled = Some(value),
            (_, None) => {}
        }
        if self.settled.is_some() {
            frame.start = frame.end.saturating_sub(1);
        }
        Ok(())
    }

    fn evaluate_all(&mut self, values: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        self.function.evaluate_all(values, rows)
    }

    fn get_range(&self, at: usize, rows: usize) -> Result<Range<usize>> {
        self.function.get_range(at, rows)
    }

    fn is_causal(&self) -> bool {
        self.function.is_causal()
    }

    fn supports_bounded_execution(&self) -> bool {
        self.function.supports_bounded_execution()
    }

    fn uses_window_frame(&self) -> bool {
        self.function.uses_window_frame()
    }
}

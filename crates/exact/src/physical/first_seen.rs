//! Running aggregates of distinct values.
//!
//! DataFusion goes through all the values so far for each row. Here the plain aggregate is given each value when it first comes.

use std::collections::HashSet;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter;
use arrow::row::{RowConverter, SortField};
use ballpark_sql::dialect::Variance;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF};

#[derive(Debug)]
pub struct FirstSeen {
    plain: Box<dyn Accumulator>,
    form: RowConverter,
    seen: HashSet<Box<[u8]>>,
}

impl FirstSeen {
    /// For a frame that only grows. Its arguments after the first are constants.
    pub fn of(function: &AggregateUDF, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let form = RowConverter::new(vec![SortField::new(arguments.expr_fields[0].data_type().clone())])?;
        let function = Variance::instead_of(function.name()).map_or(function.clone(), Into::into);
        let plain = function.accumulator(AccumulatorArgs { is_distinct: false, ..arguments })?;
        Ok(Box::new(Self { plain, form, seen: HashSet::new() }))
    }
}

impl Accumulator for FirstSeen {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let rows = self.form.convert_columns(&values[..1])?;
        let is_new: BooleanArray = rows.iter().map(|row| Some(self.seen.insert(row.data().into()))).collect();
        let new = values.iter().map(|column| filter(column, &is_new)).collect::<Result<Vec<_>, _>>()?;
        self.plain.update_batch(&new)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.plain.evaluate()
    }

    fn size(&self) -> usize {
        self.plain.size() + self.seen.iter().map(|row| size_of_val(row) + row.len()).sum::<usize>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never sent")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never merged")
    }
}

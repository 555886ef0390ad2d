//! A text that is computed from one column, such as `CASE WHEN miles < 250 THEN 'short' ELSE 'long' END`.
//!
//! Making a text for each row and hashing it takes some 50 ns. Such a column has few values as a rule, so the text is
//! computed once for each, and the rows get its code.

use std::slice;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, DictionaryArray, UInt32Array, new_empty_array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_sql::{Scalar, widen};
use ballpark_storage::gather;

use crate::dictionary::{Dictionary, Grid, Keys};
use crate::frame::Frame;

/// With more than this, remembering costs more than it saves.
const MOST_ARGUMENTS: usize = 128 << 10;
const MOST_TEXTS: usize = 4 << 10;
const MOST_BYTES: usize = 16 << 20;

pub struct ComputedText {
    arguments: Dictionary,
    grid: Grid,
    /// For each argument, the code of its text.
    codes: Vec<u32>,
    distinct: Keys,
    texts: ArrayRef,
}

impl ComputedText {
    /// `None` unless the scalar is of that kind.
    pub fn new(scalar: &Scalar) -> Option<Self> {
        let is_one =
            scalar.columns().len() == 1 && scalar.as_column().is_none() && scalar.data_type().is_string();
        is_one.then(|| Self {
            arguments: Dictionary::new(1, 0),
            grid: Grid::new(vec![MOST_TEXTS as u64]),
            codes: Vec::new(),
            distinct: Keys::new(vec![scalar.data_type().clone()]),
            texts: new_empty_array(scalar.data_type()),
        })
    }

    /// The scalar as an Arrow dictionary, or `None` if it must be computed for each row.
    pub fn evaluate(&mut self, scalar: &Scalar, frame: &Frame) -> Result<Option<ArrayRef>> {
        let argument = &frame.columns[scalar.columns()[0]];
        if !can_be_key(argument.data_type())
            || self.codes.len() > MOST_ARGUMENTS
            || self.distinct.len() > MOST_TEXTS
            || self.arguments.bytes() + self.distinct.bytes() > MOST_BYTES
        {
            return Ok(None);
        }
        ballpark_memory::afford(ballpark_memory::shown_bytes(argument))?;
        let Self { arguments, codes, distinct, texts, grid } = self;
        let codes = grid.look_up(slice::from_ref(argument), frame.rows(), &mut |values, rows| {
            let mut firsts = Vec::new();
            let mut ids = arguments.intern_noting(values, rows, |row| firsts.push(row))?;
            if let new @ 1.. = firsts.len() {
                let made = scalar.evaluate(vec![take(&values[0], &UInt32Array::from(firsts), None)?], new)?;
                ballpark_memory::afford(ballpark_memory::shown_bytes(&made))?;
                codes.extend(distinct.intern(&[widen(&made, scalar.data_type())?], new)?.0);
                if distinct.len() > texts.len() {
                    *texts = distinct.columns()?.remove(0);
                }
            }
            gather(codes, &mut ids);
            Ok(ids)
        })?;
        // SAFETY: each code is an id of `distinct`, all of whose keys are in `texts`.
        Ok(Some(Arc::new(unsafe {
            DictionaryArray::new_unchecked(UInt32Array::from(codes), self.texts.clone())
        })))
    }
}

/// Whether values that are one key always give one text. The two zeros of a float are written differently.
fn can_be_key(of: &DataType) -> bool {
    use DataType::{Boolean, Date32, Decimal64, Dictionary, Utf8View};
    of.is_integer() || matches!(of, Boolean | Date32 | Decimal64(..) | Dictionary(..) | Utf8View)
}

//! Rust's `asinh` and `acosh` double their argument on the way, which overflows for the largest doubles.

use std::f64::consts::LN_2;
use std::sync::Arc;

use arrow::array::{AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::functions::math::{acosh, asinh};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

/// One of those functions, under the same name.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Hyperbolic(Arc<ScalarUDF>);

impl Hyperbolic {
    pub fn all() -> [ScalarUDF; 2] {
        [asinh(), acosh()].map(|function| Self(function).into())
    }
}

impl ScalarUDFImpl for Hyperbolic {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let given = call.args[0].to_array(rows)?;
        let values = self.0.invoke_with_args(call)?;
        let Some(given) = given.as_primitive_opt::<Float64Type>() else { return Ok(values) };
        let mend = |x: f64, y: f64| if y.is_infinite() { (x.abs().ln() + LN_2).copysign(y) } else { y };
        let values = values.to_array(rows)?;
        let mended: Float64Array = binary(given, values.as_primitive::<Float64Type>(), mend)?;
        Ok(ColumnarValue::Array(Arc::new(mended)))
    }
}

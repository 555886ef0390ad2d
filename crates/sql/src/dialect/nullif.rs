//! `NULLIF` of an exact number and a double, where the number cannot be written twice.

use std::sync::LazyLock;

use arrow::array::{AsArray, BooleanArray};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

/// It compares them as doubles, and gives the number as it is.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct NullIfDouble;

impl ScalarUDFImpl for NullIfDouble {
    fn name(&self) -> &str {
        "nullif_double"
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (numbers, doubles) =
            (call.args[0].to_array(call.number_rows)?, call.args[1].to_array(call.number_rows)?);
        // Arrow's own cast of a decimal may miss the nearest double.
        let nearest = cast(&cast(&numbers, &DataType::Utf8View)?, &DataType::Float64)?;
        let [nearest, doubles] = [&nearest, &doubles].map(|it| it.as_primitive::<Float64Type>());
        Ok(ColumnarValue::Array(nullif(
            &numbers,
            &BooleanArray::from_binary(nearest, doubles, |a, b| a == b),
        )?))
    }
}

//! GREATEST, LEAST and NULLIF of floats. They compare as if there were one zero and one NaN, but give a value as it came.

use std::cmp::Ordering;
use std::sync::LazyLock;

use arrow::array::{AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pick {
    Greatest,
    Least,
    NullIf,
}

impl Pick {
    pub const ALL: [Self; 3] = [Self::Greatest, Self::Least, Self::NullIf];

    pub fn instead_of(function: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name().strip_suffix("_float") == Some(function))
    }

    /// Of two that are equal, DuckDB keeps the first.
    fn between(self, first: Option<f64>, second: Option<f64>) -> Option<f64> {
        let order = first.zip(second).map(|(a, b)| a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan())));
        match (self, order) {
            (Self::NullIf, _) => first.filter(|_| order != Some(Ordering::Equal)),
            (Self::Greatest, Some(Ordering::Less)) | (Self::Least, Some(Ordering::Greater)) => second,
            _ => first.or(second),
        }
    }
}

impl ScalarUDFImpl for Pick {
    fn name(&self) -> &str {
        match self {
            Self::Greatest => "greatest_float",
            Self::Least => "least_float",
            Self::NullIf => "nullif_float",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let doubles = |arg: &ColumnarValue| -> Result<Float64Array> {
            Ok(cast(&arg.to_array(call.number_rows)?, &DataType::Float64)?
                .as_primitive::<Float64Type>()
                .clone())
        };
        let mut picked = doubles(&call.args[0])?;
        for arg in &call.args[1..] {
            picked = picked.iter().zip(&doubles(arg)?).map(|(a, b)| self.between(a, b)).collect();
        }
        // Only among doubles does DuckDB keep the sign of the zero that it picks.
        if *self != Self::NullIf && *call.return_type() == DataType::Float32 {
            picked = picked.unary(|it| it + 0.0);
        }
        Ok(cast(&picked, call.return_type())?.into())
    }
}

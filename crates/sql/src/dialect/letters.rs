//! Functions of text that DataFusion answers otherwise for a few arguments. It is given others in their place.
//!
//! | | DataFusion | DuckDB |
//! |---|---|---|
//! | `lower('İ')` | `i` and a combining dot | `i` |
//! | `lower('ΟΔΟΣ')` | `οδος` | `οδοσ` |
//! | `split_part('aaa', 'aa', -1)` | splits from the right | splits from the left, and counts from the right |

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::compute::{cast, min};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::string::{lower, split_part};
use datafusion::logical_expr::{
    ColumnarValue, Like, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use itertools::izip;

use super::adapt::Adapter;

impl Adapter {
    /// DuckDB's ILIKE compares the lower case of both sides.
    pub fn ignore_case(&self, like: &mut Like) {
        let are_texts = self.type_of(&like.expr).is_string() && self.type_of(&like.pattern).is_string();
        if like.case_insensitive && are_texts && !like.escape_char.is_some_and(char::is_alphabetic) {
            like.case_insensitive = false;
            for side in [&mut like.expr, &mut like.pattern] {
                **side = ScalarUDF::from(Mended(lower())).call(vec![std::mem::take(side)]);
            }
        }
    }
}

/// One of those functions, under the same name.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Mended(Arc<ScalarUDF>);

impl Mended {
    pub fn all() -> [ScalarUDF; 2] {
        [lower(), split_part()].map(|function| Self(function).into())
    }
}

impl ScalarUDFImpl for Mended {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let has_rows = call.args.iter().any(|it| matches!(it, ColumnarValue::Array(_)));
        let rows = if has_rows { call.number_rows } else { 1 };
        let mended = match &call.args[..] {
            [texts] => without_odd_capitals(&texts.to_array(rows)?)?,
            [texts, separators, places] => from_the_left(texts, separators, &places.to_array(rows)?)?,
            _ => None,
        };
        if let Some((mended, last)) = mended.zip(call.args.last_mut()) {
            *last = if has_rows { mended.into() } else { ScalarValue::try_from_array(&mended, 0)?.into() };
        }
        self.0.invoke_with_args(call)
    }
}

/// `None` if there are none.
fn without_odd_capitals(given: &ArrayRef) -> Result<Option<ArrayRef>> {
    let texts = cast(given, &DataType::Utf8View)?;
    let texts = texts.as_string_view();
    if !texts.iter().flatten().any(|text| !text.is_ascii() && text.contains(['İ', 'Σ'])) {
        return Ok(None);
    }
    let plain: StringViewArray =
        texts.iter().map(|text| Some(text?.replace('İ', "i").replace('Σ', "σ"))).collect();
    Ok(Some(cast(&plain, given.data_type())?))
}

/// The same fields, by places that are positive. `None` if that changes nothing.
fn from_the_left(
    texts: &ColumnarValue,
    separators: &ColumnarValue,
    places: &ArrayRef,
) -> Result<Option<ArrayRef>> {
    let Some(places) = places.as_primitive_opt::<Int64Type>().filter(|it| min(it).is_some_and(|it| it < 0))
    else {
        return Ok(None);
    };
    let views =
        |of: &ColumnarValue| -> Result<_> { Ok(cast(&of.to_array(places.len())?, &DataType::Utf8View)?) };
    let (texts, separators) = (views(texts)?, views(separators)?);
    let rows = izip!(texts.as_string_view(), separators.as_string_view(), places);
    let places = rows.map(|row| match row {
        // A single byte cannot overlap itself.
        (Some(text), Some(separator), Some(place @ ..0)) if separator.len() > 1 => {
            let beyond = text.split(separator).count() as i64 + 1;
            Some(if beyond + place > 0 { beyond + place } else { beyond })
        }
        (.., place) => place,
    });
    Ok(Some(Arc::new(places.collect::<Int64Array>())))
}

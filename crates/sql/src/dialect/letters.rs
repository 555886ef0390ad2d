//! Functions of text that DataFusion answers otherwise than DuckDB for some arguments.
//!
//! | | DataFusion | DuckDB |
//! |---|---|---|
//! | `lower('İ')`, `lower('ΟΔΟΣ')`, `upper('ß')` | `i̇`, `οδος`, `SS` | one letter for each: `i`, `οδοσ`, `ẞ` |
//! | `reverse` | parts a letter from its accents | keeps them together |
//! | `split_part('aaa', 'aa', -1)` | splits from the right | splits from the left, and counts from the right |
//! | `split_part('abc', '', 2)` | does not split | splits into letters |
//! | `substr('abc', -2)`, `substr('abc', 3, -1)` | `abc`, an error | `bc`, `b` |
//!
//! A batch with such arguments is computed here, row by row. Any other goes to DataFusion's kernels, which are faster.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, StringViewArray};
use arrow::compute::{cast, min};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::string::{lower, split_part, upper};
use datafusion::functions::unicode::{reverse, substr};
use datafusion::logical_expr::{
    ColumnarValue, Like, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use itertools::{Itertools, izip};
use unicode_segmentation::UnicodeSegmentation;

use super::adapt::Adapter;

/// What DuckDB takes for the length of a SUBSTR that has none.
const ALL_LETTERS: i64 = u32::MAX as i64;

impl Adapter {
    /// DuckDB's ILIKE compares the lower case of both sides.
    pub fn ignore_case(&self, like: &mut Like) {
        let are_texts = self.type_of(&like.expr).is_string() && self.type_of(&like.pattern).is_string();
        if like.case_insensitive && are_texts && !like.escape_char.is_some_and(char::is_alphabetic) {
            like.case_insensitive = false;
            for side in [&mut like.expr, &mut like.pattern] {
                **side = TextFunction::Lower.udf().call(vec![std::mem::take(side)]);
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TextFunction {
    Lower,
    Upper,
    Reverse,
    SplitPart,
    Substr,
}

impl TextFunction {
    pub fn udf(self) -> ScalarUDF {
        let original = match self {
            Self::Lower => lower(),
            Self::Upper => upper(),
            Self::Reverse => reverse(),
            Self::SplitPart => split_part(),
            Self::Substr => substr(),
        };
        Mended { function: self, original }.into()
    }

    /// Whether DataFusion's answer for these arguments may differ from DuckDB's.
    fn may_differ(self, args: &[ColumnarValue]) -> Result<bool> {
        let has_negative = |of| -> Result<_> { Ok(min(&integers(of, None)?).is_some_and(i64::is_negative)) };
        Ok(match self {
            Self::Lower | Self::Upper | Self::Reverse => !texts(&args[0], None)?.is_ascii(),
            Self::SplitPart => {
                // A separator of one byte cannot overlap itself, so it splits alike from either end.
                let from_the_right = has_negative(&args[2])?;
                texts(&args[1], None)?.lengths().any(|bytes| bytes == 0 || bytes > 1 && from_the_right)
            }
            Self::Substr => has_negative(&args[1])? || args.get(2).map_or(Ok(false), has_negative)?,
        })
    }

    fn compute(self, args: &[ColumnarValue], rows: Option<usize>) -> Result<StringViewArray> {
        let given = texts(&args[0], rows)?;
        let each = |of: fn(&str) -> String| given.iter().map(|text| text.map(of)).collect();
        Ok(match self {
            Self::Lower => each(|text| text.chars().filter_map(|it| it.to_lowercase().next()).collect()),
            Self::Upper => each(|text| text.chars().map(capital).collect()),
            Self::Reverse => each(reversed),
            Self::SplitPart => {
                let (separators, places) = (texts(&args[1], rows)?, integers(&args[2], rows)?);
                izip!(&given, &separators, &places)
                    .map(|(text, separator, place)| Some(field(text?, separator?, place?).unwrap_or("")))
                    .collect()
            }
            Self::Substr => {
                let all = ScalarValue::from(ALL_LETTERS).into();
                let (starts, lengths) =
                    (integers(&args[1], rows)?, integers(args.get(2).unwrap_or(&all), rows)?);
                izip!(&given, &starts, &lengths)
                    .map(|(text, start, length)| Some(substring(text?, start?, length?)))
                    .collect()
            }
        })
    }
}

/// A [`TextFunction`], under the name and with the types that it has in DataFusion.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Mended {
    function: TextFunction,
    original: Arc<ScalarUDF>,
}

impl Mended {
    pub fn all() -> [ScalarUDF; 5] {
        use TextFunction::{Lower, Reverse, SplitPart, Substr, Upper};
        [Lower, Upper, Reverse, SplitPart, Substr].map(TextFunction::udf)
    }
}

impl ScalarUDFImpl for Mended {
    fn name(&self) -> &str {
        self.original.name()
    }

    fn aliases(&self) -> &[String] {
        self.original.aliases()
    }

    fn signature(&self) -> &Signature {
        self.original.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.original.return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if !self.function.may_differ(&call.args)? {
            return self.original.invoke_with_args(call);
        }
        let has_rows = call.args.iter().any(|it| matches!(it, ColumnarValue::Array(_)));
        let values = self.function.compute(&call.args, has_rows.then_some(call.number_rows))?;
        let values = cast(&values, call.return_type())?;
        Ok(if has_rows { values.into() } else { ScalarValue::try_from_array(&values, 0)?.into() })
    }
}

/// A constant is repeated for so many `rows`, or else given once.
fn texts(argument: &ColumnarValue, rows: Option<usize>) -> Result<StringViewArray> {
    Ok(cast(&argument.to_array(rows.unwrap_or(1))?, &DataType::Utf8View)?.as_string_view().clone())
}

/// As [`texts`].
fn integers(argument: &ColumnarValue, rows: Option<usize>) -> Result<Int64Array> {
    Ok(cast(&argument.to_array(rows.unwrap_or(1))?, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// Unicode's simple mapping. The standard library has only the full one, which spells some capitals with several letters.
fn capital(letter: char) -> char {
    let later = |by| char::from_u32(u32::from(letter) + by);
    match letter {
        'ß' => Some('ẞ'),
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => later(8),
        'ᾳ' | 'ῃ' | 'ῳ' => later(9),
        _ => letter.to_uppercase().exactly_one().ok(),
    }
    .unwrap_or(letter)
}

fn reversed(text: &str) -> String {
    // DuckDB parts a carriage return from its line feed only in a text that is all ASCII.
    if text.is_ascii() { text.chars().rev().collect() } else { text.graphemes(true).rev().collect() }
}

/// Places count from 1, or from the end if they are negative.
fn field<'a>(text: &'a str, separator: &str, place: i64) -> Option<&'a str> {
    let mut fields = text.split(separator).filter(|field| !(separator.is_empty() && field.is_empty()));
    let index = if place < 0 { fields.clone().count() as i64 + place } else { place - 1 };
    fields.nth(index.try_into().ok()?)
}

/// A negative start counts from the end, and a negative length takes the letters before the start.
fn substring(text: &str, start: i64, length: i64) -> &str {
    let from = if start < 0 { text.chars().count() as i64 + start } else { start - 1 };
    let to = from.saturating_add(length);
    let offset = |index: i64| text.char_indices().nth(index.max(0) as usize).map_or(text.len(), |it| it.0);
    &text[offset(from.min(to))..offset(from.max(to))]
}

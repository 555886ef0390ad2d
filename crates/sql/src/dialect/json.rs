//! Reaching into JSON, which is how lists and maps are stored. A path is a key, an index from 0, or as `$.tags[0]`.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use datafusion::common::DFSchema;
use datafusion::error::Result as Planned;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use serde::de::{Deserialize, Deserializer as _, MapAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Json {
    /// `->`, which gives JSON.
    Extract,
    /// `->>`, which gives a string without its quotes, and NULL for null.
    ExtractString,
    ArrayLength,
}

enum Step<'a> {
    Key(&'a str),
    /// A negative one counts from the end.
    Index(i64),
}

impl Json {
    pub const ALL: [Self; 3] = [Self::Extract, Self::ExtractString, Self::ArrayLength];
}

impl ExprPlanner for Json {
    fn plan_binary_op(&self, raw: RawBinaryExpr, _: &DFSchema) -> Planned<PlannerResult<RawBinaryExpr>> {
        let function = match raw.op {
            BinaryOperator::Arrow => Self::Extract,
            BinaryOperator::LongArrow => Self::ExtractString,
            _ => return Ok(PlannerResult::Original(raw)),
        };
        Ok(PlannerResult::Planned(ScalarUDF::from(function).call(vec![raw.left, raw.right])))
    }
}

impl ScalarUDFImpl for Json {
    fn name(&self) -> &str {
        match self {
            Self::Extract => "json_extract",
            Self::ExtractString => "json_extract_string",
            Self::ArrayLength => "json_array_length",
        }
    }

    fn signature(&self) -> &Signature {
        static ONE_OR_TWO: LazyLock<Signature> = LazyLock::new(|| {
            Signature::one_of(vec![TypeSignature::Any(1), TypeSignature::Any(2)], Volatility::Immutable)
        });
        &ONE_OR_TWO
    }

    fn return_type(&self, _: &[DataType]) -> Planned<DataType> {
        Ok(if *self == Self::ArrayLength { DataType::Int64 } else { DataType::Utf8View })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Planned<ColumnarValue> {
        let text = |value: &ColumnarValue| -> Planned<ArrayRef> {
            Ok(cast(&value.to_array(call.number_rows)?, &DataType::Utf8View)?)
        };
        let (documents, paths) = (text(&call.args[0])?, call.args.get(1).map(text).transpose()?);
        let is_index = call.args.get(1).is_some_and(|path| path.data_type().is_integer());
        let mut paths = paths.as_ref().map(|paths| paths.as_string_view().iter());
        let found = documents.as_string_view().iter().map(|document| {
            let path = paths.as_mut().map_or(Some("$"), |paths| paths.next().flatten());
            document.zip(path).map_or(Ok(None), |(document, path)| find(document, &steps(path, is_index)?))
        });
        let values: ArrayRef = match self {
            Self::Extract => {
                Arc::new(found.map(|it| it?.map(minified).transpose()).collect::<Result<StringViewArray>>()?)
            }
            Self::ExtractString => {
                Arc::new(found.map(|it| it?.map_or(Ok(None), unquoted)).collect::<Result<StringViewArray>>()?)
            }
            Self::ArrayLength => {
                let length = |value: &str| items(value).map(|items| items.len() as i64);
                Arc::new(found.map(|it| it?.map(length).transpose()).collect::<Result<Int64Array>>()?)
            }
        };
        Ok(ColumnarValue::Array(values))
    }
}

fn steps(path: &str, is_index: bool) -> Result<Vec<Step<'_>>> {
    let bad = || Error::user(Code::BadValue, format!("'{path:.40}' is not a path such as $.tags[0]"));
    let Some(mut rest) = path.strip_prefix('$') else {
        return match path {
            _ if is_index => Ok(vec![Step::Index(path.parse().map_err(|_| bad())?)]),
            pointer if pointer.starts_with('/') => Err(bad()),
            key => Ok(vec![Step::Key(key)]),
        };
    };
    let mut steps = Vec::new();
    while !rest.is_empty() {
        let (step, after) = if let Some(index) = rest.strip_prefix('[') {
            let (index, after) = index.split_once(']').ok_or_else(bad)?;
            (Step::Index(index.trim_start_matches('#').parse().map_err(|_| bad())?), after)
        } else if let Some((key, after)) = rest.strip_prefix(".\"").and_then(|key| key.split_once('"')) {
            (Step::Key(key), after)
        } else {
            let key = rest.strip_prefix('.').filter(|key| !key.starts_with(['*', '.'])).ok_or_else(bad)?;
            let (key, after) = key.split_at(key.find(['.', '[']).unwrap_or(key.len()));
            (Step::Key(key), after)
        };
        steps.push(step);
        rest = after;
    }
    Ok(steps)
}

fn find<'a>(document: &'a str, steps: &[Step]) -> Result<Option<&'a str>> {
    let mut value = parsed::<&RawValue>(document)?.get();
    for step in steps {
        let inner = match *step {
            Step::Key(key) if value.starts_with('{') => Deserializer::from_str(value)
                .deserialize_map(FirstValue(key))
                .map_err(|it| not_json(value, it))?,
            Step::Key(_) => None,
            Step::Index(index) => {
                let items = items(value)?;
                let index = if index < 0 { index + items.len() as i64 } else { index };
                usize::try_from(index).ok().and_then(|index| items.get(index).copied())
            }
        };
        let Some(inner) = inner else { return Ok(None) };
        value = inner.get();
    }
    Ok(Some(value))
}

/// None, unless it is an array.
fn items(value: &str) -> Result<Vec<&RawValue>> {
    if value.starts_with('[') { parsed(value) } else { Ok(Vec::new()) }
}

fn unquoted(value: &str) -> Result<Option<String>> {
    if value.starts_with('"') || value == "null" { parsed(value) } else { minified(value).map(Some) }
}

/// Finds a key in an object. As in DuckDB, a key that is repeated has its first value.
struct FirstValue<'a>(&'a str);

impl<'de> Visitor<'de> for FirstValue<'_> {
    type Value = Option<&'de RawValue>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> std::result::Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some((key, value)) = entries.next_entry::<String, _>()? {
            found = found.or((key == self.0).then_some(value));
        }
        Ok(found)
    }
}

/// Valid JSON as DuckDB writes it: with no spaces, and one spelling for each string and number.
fn minified(json: &str) -> Result<String> {
    respelled(json, number)
}

/// For a value that is to be stored in a JSON column.
pub fn require_json(text: &str) -> Result<()> {
    parsed::<&RawValue>(text).map(drop).map_err(|error| Error {
        message: format!("{}; mend it, or use VARCHAR in place of JSON", error.message),
        ..error
    })
}

/// Valid JSON as a load stores it. Unlike [`minified`], it keeps every digit.
pub fn compact_json(json: &str) -> Cow<'_, str> {
    let is_compact = !json.bytes().any(|byte| byte.is_ascii_whitespace() || byte == b'\\');
    // Half of a surrogate pair has no other spelling.
    if is_compact { json.into() } else { respelled(json, str::to_string).map_or(json.into(), Cow::Owned) }
}

/// It goes token by token, since a parsed tree would lose repeated keys and the digits of long integers.
fn respelled(mut rest: &str, number: fn(&str) -> String) -> Result<String> {
    let mut written = String::new();
    while let Some(first) = rest.chars().next() {
        let token = match first {
            '"' | '-' | '0'..='9' => <&RawValue>::deserialize(&mut Deserializer::from_str(rest))
                .map_err(|it| not_json(rest, it))?
                .get(),
            _ => &rest[..first.len_utf8()],
        };
        match first {
            '"' if token.contains('\\') => written += &string(&parsed::<String>(token)?),
            '-' | '0'..='9' => written += &number(token),
            _ => written += token.trim(),
        }
        rest = &rest[token.len()..];
    }
    Ok(written)
}

/// Unlike `serde_json`, DuckDB writes the digits of an escape in upper case.
fn string(text: &str) -> String {
    let letters = text.chars().map(|letter| match letter {
        '"' | '\\' | '\n' | '\r' | '\t' => letter.escape_default().to_string(),
        '\u{8}' => r"\b".into(),
        '\u{c}' => r"\f".into(),
        ..' ' => format!(r"\u{:04X}", u32::from(letter)),
        _ => letter.into(),
    });
    format!("\"{}\"", letters.collect::<String>())
}

/// Integers of any length keep their digits, and so do numbers that are too large for a double.
fn number(token: &str) -> String {
    match token.parse::<f64>().ok().filter(|value| value.is_finite() && token.contains(['.', 'e', 'E'])) {
        Some(value) if value != 0.0 && !(1e-6..1e21).contains(&value.abs()) => format!("{value:e}"),
        Some(value) if value.fract() == 0.0 => format!("{value}.0"),
        Some(value) => value.to_string(),
        None if token == "-0" => "0".into(),
        None => token.into(),
    }
}

fn parsed<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T> {
    serde_json::from_str(text).map_err(|error| not_json(text, error))
}

fn not_json(text: &str, error: serde_json::Error) -> Error {
    Error::user(Code::BadValue, format!("'{text:.40}' is not JSON: {error}"))
}

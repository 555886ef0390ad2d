//! `md5` and `regexp_extract`, which each make a short text of a longer one.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, StringViewBuilder};
use arrow::datatypes::{DataType, Int64Type};
use ballpark_error::{Code, Error};
use datafusion::common::{Result, exec_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};
use regex::{CaptureLocations, Regex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Digest {
    Md5,
    RegexpExtract,
}

impl Digest {
    pub const ALL: [Self; 2] = [Self::Md5, Self::RegexpExtract];
}

fn md5(texts: &StringViewArray) -> StringViewArray {
    let (mut digests, mut digits) = (StringViewBuilder::with_capacity(texts.len()), [0; 32]);
    for text in texts {
        let written = text.and_then(|text| hex::encode_to_slice(*md5::compute(text), &mut digits).ok());
        digests.append_option(written.and_then(|()| str::from_utf8(&digits).ok()));
    }
    digests.finish()
}

/// As in DuckDB, it is empty where nothing matches. Rows with one pattern come together.
fn extracted(args: &[ArrayRef]) -> Result<StringViewArray> {
    let (texts, patterns) = (args[0].as_string_view(), args[1].as_string_view());
    let mut parts = StringViewBuilder::with_capacity(texts.len());
    let mut compiled: Option<((&str, &str), Regex, CaptureLocations)> = None;
    for row in 0..texts.len() {
        if args.iter().any(|arg| arg.is_null(row)) {
            parts.append_null();
            continue;
        }
        let source =
            (args.get(3).map_or("u", |flags| flags.as_string_view().value(row)), patterns.value(row));
        let (_, pattern, places) = match &mut compiled {
            Some(last) if last.0 == source => last,
            other => {
                let pattern = Regex::new(&format!("(?{}){}", source.0, source.1));
                let pattern = pattern.map_err(|error| Error::user(Code::BadValue, error))?;
                let places = pattern.capture_locations();
                other.insert((source, pattern, places))
            }
        };
        let text = texts.value(row);
        let span = match args.get(2).map_or(0, |groups| groups.as_primitive::<Int64Type>().value(row)) {
            0 => pattern.find(text).map(|found| (found.start(), found.end())),
            group @ 1..=9 => pattern.captures_read(places, text).and_then(|_| places.get(group as usize)),
            _ => return exec_err!("regexp_extract takes a group from 0 to 9"),
        };
        parts.append_value(span.map_or("", |(start, end)| &text[start..end]));
    }
    Ok(parts.finish())
}

impl ScalarUDFImpl for Digest {
    fn name(&self) -> &str {
        match self {
            Self::Md5 => "md5",
            Self::RegexpExtract => "regexp_extract",
        }
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        use DataType::{Int64, Utf8View};
        let (counts, usage) = match self {
            Self::Md5 => (1..=1, "one text"),
            Self::RegexpExtract => (2..=4, "a text, a pattern, and perhaps the number of a group and flags"),
        };
        let wanted: Vec<_> = [Utf8View, Utf8View, Int64, Utf8View].into_iter().take(types.len()).collect();
        let fits = |(of, wanted): (&DataType, &DataType)| {
            of.is_null() || if *wanted == Int64 { of.is_integer() } else { of.is_string() }
        };
        if !counts.contains(&types.len()) || !types.iter().zip(&wanted).all(fits) {
            return plan_err!("{} takes {usage}", self.name());
        }
        Ok(wanted)
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let args = call.args.iter().map(|arg| arg.to_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        Ok(ColumnarValue::Array(Arc::new(match self {
            Self::Md5 => md5(args[0].as_string_view()),
            Self::RegexpExtract => extracted(&args)?,
        })))
    }
}

//! Arrow's many types, on their way to the few that are stored. A struct becomes one column for each of its fields, named
//! as `address.city`. Lists and maps become JSON, and times of day and UUIDs become texts that keep their [`LogicalType`].

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, FixedSizeBinaryArray, StringViewArray, StringViewBuilder,
    UInt32Array, make_array, new_empty_array, new_null_array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::type_name;
use ballpark_storage::{LogicalType, convert, disguise_of, stored_type, undictionary, widens};

use super::calendar::Calendar;
use super::notation::{Decimals, Notation};
use super::values;
use crate::options::{FileColumn, TextOptions};
use crate::reading::{Column, Origin};

pub const UUID: DataType = DataType::FixedSizeBinary(16);

/// What fills one column.
#[derive(Clone)]
pub struct Leaf {
    pub name: String,
    pub data_type: DataType,
    pub logical_type: Option<LogicalType>,
    /// As in [`disguise_of`].
    disguise: Option<String>,
    /// Which field of the struct, at each level.
    path: Vec<usize>,
    /// As in [`FileColumn`].
    outermost: usize,
}

/// `name_now` says what a field inside is called, unless it has been dropped.
pub fn leaves(
    field: &Field,
    keeps_whole: &dyn Fn(&str) -> bool,
    name_now: &dyn Fn(&Field) -> Option<String>,
) -> Vec<Leaf> {
    match field.data_type() {
        DataType::Struct(fields) if !keeps_whole(field.name()) => {
            let of_field = |(at, inner): (usize, &FieldRef)| {
                let named =
                    inner.as_ref().clone().with_name(format!("{}.{}", field.name(), name_now(inner)?));
                let inside = move |leaf: Leaf| Leaf {
                    path: [&[at], &leaf.path[..]].concat(),
                    outermost: field.name().len(),
                    ..leaf
                };
                Some(leaves(&named, keeps_whole, name_now).into_iter().map(inside))
            };
            fields.iter().enumerate().filter_map(of_field).flatten().collect()
        }
        other => {
            let (name, disguise) = (field.name().clone(), disguise_in(field).map(String::from));
            // A table that was exported has its logical types in its metadata.
            let logical_type = match other.is_string() || matches!(other, DataType::Timestamp(..)) {
                true => LogicalType::of(&field.clone().with_data_type(other.clone())),
                false => logical_type(other),
            };
            vec![Leaf {
                outermost: name.len(),
                name,
                logical_type,
                data_type: other.clone(),
                disguise,
                path: Vec::new(),
            }]
        }
    }
}

/// Its own, or that of anything inside it.
fn disguise_in(field: &Field) -> Option<&str> {
    match field.data_type() {
        DataType::Struct(fields) => fields.iter().find_map(|inner| disguise_in(inner)),
        DataType::List(inner)
        | DataType::LargeList(inner)
        | DataType::FixedSizeList(inner, _)
        | DataType::Map(inner, _) => disguise_in(inner),
        // Parquet's is read as this, without its months.
        DataType::Interval(IntervalUnit::DayTime) => Some("an interval"),
        _ => disguise_of(field),
    }
}

impl Leaf {
    pub(crate) fn source(&self) -> FileColumn<'_> {
        (&self.name, self.outermost)
    }

    /// The type that would hold its values.
    pub fn stored_type(&self) -> Result<DataType> {
        let plain = plain(&new_empty_array(&self.data_type)).ok().filter(|_| self.disguise.is_none());
        plain.and_then(|plain| stored_type(plain.data_type())).ok_or_else(|| {
            let (name, data_type) = (&self.name, self.disguise.clone().unwrap_or(self.data_type.to_string()));
            let advice = match self.disguise {
                Some(_) => format!("convert it where it is written, or leave it out with --skip {name}"),
                None => format!("leave it out with --skip {name}, or convert it with --type {name}=TYPE"),
            };
            Error::user(
                Code::BadSchema,
                format!("column {name:?} is {data_type}, which is not stored; {advice}"),
            )
        })
    }

    /// What the column's numbers count, if they are made of its durations or times.
    pub(crate) fn tick_in(&self, column: &Column) -> Option<&'static str> {
        let (DataType::Duration(unit) | DataType::Timestamp(unit, _)) = self.data_type else { return None };
        (column.origin == Origin::Named && column.data_type.is_numeric()).then_some(match unit {
            TimeUnit::Second => "seconds",
            TimeUnit::Millisecond => "milliseconds",
            TimeUnit::Microsecond => "microseconds",
            TimeUnit::Nanosecond => "nanoseconds",
        })
    }

    /// Whether its type is one that can go into the column. Some values still may not.
    pub fn require_fit(&self, column: &Column) -> Result<()> {
        column.check_leaf(self)?;
        let (name, to) = (&column.name, &column.data_type);
        // Whoever names a type of number for a disguised column has asked for the bare numbers.
        let is_asked = column.origin == Origin::Named
            && (self.disguise.is_none() || to.is_numeric() || *to == DataType::Boolean);
        if is_asked || self.data_type.is_null() || widens(&self.stored_type()?, to) {
            return Ok(());
        }
        let (from, to) = (type_name(&self.stored_type()?), type_name(to));
        let message = format!(
            "column {name:?} is {from}, but the table's is {to}; convert it with --type '{name}={to}'"
        );
        Err(Error::user(Code::SchemaMismatch, message))
    }

    pub fn read(
        &self,
        root: &ArrayRef,
        column: &Column,
        calendar: Calendar,
        flags: &TextOptions,
    ) -> Result<ArrayRef> {
        let mut values = root.clone();
        for &at in &self.path {
            let field = values.as_struct().column(at);
            let nulls = NullBuffer::union(values.nulls(), field.nulls());
            values = match field.data_type() {
                DataType::Null => field.clone(),
                _ => make_array(field.to_data().into_builder().nulls(nulls).build()?),
            };
        }
        if self.data_type.is_nested() && *values.data_type() != self.data_type {
            values = make_array(renamed(values.to_data(), &self.data_type)?);
        }
        let values = plain(&calendar.to_gregorian(values, column)?)?;
        let converted = match column.origin {
            Origin::Named => convert_as_named(&values, column, flags),
            _ => convert(&values, &column.data_type).map_err(|error| match column.data_type {
                DataType::Timestamp(..) => {
                    Error { message: format!("{error}, with --type {}=TIMESTAMP", column.name), ..error }
                }
                _ => error,
            }),
        };
        converted.map_err(|error| error.during(format_args!("column {:?}", column.name)))
    }
}

/// The same values, in a type that differs only in the names of its fields.
fn renamed(values: ArrayData, to: &DataType) -> Result<ArrayData> {
    let fields = match to {
        DataType::Struct(fields) => &fields[..],
        DataType::List(inner)
        | DataType::LargeList(inner)
        | DataType::FixedSizeList(inner, _)
        | DataType::Map(inner, _) => std::slice::from_ref(inner),
        _ => return Ok(values),
    };
    let inside =
        values.child_data().iter().zip(fields).map(|(it, field)| renamed(it.clone(), field.data_type()));
    let inside = inside.collect::<Result<_>>()?;
    Ok(values.into_builder().data_type(to.clone()).child_data(inside).build()?)
}

/// Floats, decimals and times may be rounded. An integer must be whole.
fn convert_as_named(values: &ArrayRef, column: &Column, flags: &TextOptions) -> Result<ArrayRef> {
    let strictly = |values: &ArrayRef, to| {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, to, &options).map_err(|error| Error::user(Code::BadValue, error))
    };
    let to = &column.data_type;
    if values.data_type().is_null() {
        return Ok(new_null_array(to, values.len()));
    }
    // A cast would take a number for days or microseconds since 1970. It is read as it would be in CSV.
    // And it would multiply a float to make a decimal, which adds false digits.
    let is_spelled = values.data_type().is_numeric() && to.is_temporal()
        || values.data_type().is_floating() && to.is_decimal();
    // A day is the one that it was in its own zone, and a text keeps its offset.
    if let (DataType::Timestamp(_, Some(_)), DataType::Date32 | DataType::Utf8View) = (values.data_type(), to)
    {
        return strictly(values, to);
    }
    if values.data_type().is_string() || values.data_type().is_binary() || is_spelled {
        let texts = strictly(&strictly(values, &DataType::LargeUtf8)?, &DataType::Utf8View)?;
        // Texts that stay texts have NULLs of their own.
        if *to == DataType::Utf8View {
            return Ok(texts);
        }
        // What the text files of the same load have shown says nothing of these texts. Only a flag does.
        let notation = Notation {
            decimals: flags.decimal.filter(|_| !is_spelled).map_or(Decimals::Plain, Decimals::Known),
            percent: flags.percent,
            dates: flags.dates,
            has_short_years: flags.dates.is_some(),
            ..Notation::default()
        };
        let column = &Column { notation, ..column.clone() };
        return values::parse(texts.as_string_view().iter(), column).map_err(|misfit| misfit.error(column));
    }
    let converted = convert(values, to).or_else(|_| convert(&strictly(values, to)?, to))?;
    if to.is_integer() && distinct(&strictly(&converted, values.data_type())?, values)?.true_count() > 0 {
        return Err(Error::user(Code::BadValue, "a value is not a whole number"));
    }
    if *to == DataType::Boolean
        && distinct(&strictly(&converted, values.data_type())?, values)?.true_count() > 0
    {
        return Err(Error::user(Code::BadValue, "a value is neither 0 nor 1"));
    }
    let infinities = |floats: &ArrayRef| -> Result<usize> {
        let doubles = cast(floats, &DataType::Float64)?;
        Ok(doubles.as_primitive::<Float64Type>().iter().flatten().filter(|it| it.is_infinite()).count())
    };
    if to.is_floating() && values.data_type().is_floating() && infinities(&converted)? > infinities(values)? {
        return Err(Error::user(Code::BadValue, format!("a value is too large for {}", type_name(to))));
    }
    Ok(converted)
}

fn plain(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::Dictionary(..) => plain(&undictionary(values)?)?,
        DataType::Time32(_) | DataType::Time64(_) => cast(values, &DataType::Utf8View)?,
        &UUID => {
            let texts = values.as_fixed_size_binary().iter().map(|id| id.map(uuid_text));
            Arc::new(texts.collect::<StringViewArray>())
        }
        nested if nested.is_nested() => json(values)?,
        _ => values.clone(),
    })
}

/// The logical type that a column of a file's type is stored with.
pub fn logical_type(data_type: &DataType) -> Option<LogicalType> {
    match data_type {
        DataType::Dictionary(_, values) => logical_type(values),
        DataType::Time32(_) | DataType::Time64(_) => Some(LogicalType::Time),
        &UUID => Some(LogicalType::Uuid),
        DataType::Timestamp(_, Some(_)) => Some(LogicalType::Instant),
        other => other.is_nested().then_some(LogicalType::Json),
    }
}

/// Many writers do not mark a UUID as one, so any 16 fixed bytes are taken for it.
pub fn is_uuid(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_uuid(values),
        other => *other == UUID,
    }
}

fn uuid_text(bytes: &[u8]) -> String {
    uuid::Uuid::from_slice(bytes).unwrap_or_default().to_string()
}

fn json(values: &ArrayRef) -> Result<ArrayRef> {
    let field = Arc::new(Field::new("", values.data_type().clone(), true));
    let options = EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Items));
    // An encoder looks at all the items that its lists were cut from.
    let values = &take(values, &UInt32Array::from_iter_values(0..values.len() as u32), None)?;
    let mut encoder =
        make_encoder(&field, values, &options).map_err(|error| Error::user(Code::BadValue, error))?;
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), Vec::new());
    for row in 0..values.len() {
        text.clear();
        let written = (!encoder.is_null(row)).then(|| encoder.encode(row, &mut text));
        texts.append_option(written.map(|()| String::from_utf8_lossy(&text)));
    }
    Ok(Arc::new(texts.finish()))
}

/// Arrow would write NaN and infinity as null. Here they are strings, which cast back. For a date or a time that it
/// cannot write it would write its error, so such a one is refused. A UUID is written as in a column of its own.
/// Arrow refuses a map whose keys are not texts, and here they are written as texts. A time in a named zone is written
/// in UTC, since Arrow would take its local time from stale rules.
#[derive(Debug)]
struct Items;

struct FloatEncoder(ArrayRef);

/// Of texts that need no escapes.
struct TextEncoder(ArrayRef);

struct UuidEncoder<'a>(&'a FixedSizeBinaryArray);

struct MapEncoder<'a> {
    offsets: &'a [i32],
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl EncoderFactory for Items {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        values: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if values.data_type().is_temporal() {
            let formatter = ArrayFormatter::try_new(values, &FormatOptions::new())?;
            (0..values.len()).try_for_each(|row| formatter.value(row).write(&mut String::new()))?;
        }
        if let DataType::Timestamp(unit, Some(zone)) = values.data_type()
            && !zone.starts_with(['+', '-'])
        {
            let in_utc = cast(values, &DataType::Timestamp(*unit, Some("+00:00".into())))?;
            let encoder = Box::new(TextEncoder(cast(&in_utc, &DataType::Utf8View)?));
            return Ok(Some(NullableEncoder::new(encoder, values.nulls().cloned())));
        }
        if let Some(map) = values.as_map_opt().filter(|map| !map.key_type().is_string()) {
            let encoder = Box::new(MapEncoder {
                offsets: map.value_offsets(),
                keys: make_encoder(field, map.keys(), options)?,
                values: make_encoder(field, map.values(), options)?,
            });
            return Ok(Some(NullableEncoder::new(encoder, values.nulls().cloned())));
        }
        if *values.data_type() == UUID {
            let encoder = Box::new(UuidEncoder(values.as_fixed_size_binary()));
            return Ok(Some(NullableEncoder::new(encoder, values.nulls().cloned())));
        }
        let doubles =
            values.data_type().is_floating().then(|| cast(values, &DataType::Float64)).transpose()?;
        Ok(doubles
            .map(|doubles| NullableEncoder::new(Box::new(FloatEncoder(doubles)), values.nulls().cloned())))
    }
}

impl Encoder for FloatEncoder {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let value = self.0.as_primitive::<Float64Type>().value(row);
        out.extend(if value.is_finite() { format!("{value:?}") } else { format!("\"{value}\"") }.bytes());
    }
}

impl Encoder for TextEncoder {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend(format!("\"{}\"", self.0.as_string_view().value(row)).bytes());
    }
}

impl Encoder for UuidEncoder<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend(format!("\"{}\"", uuid_text(self.0.value(row))).bytes());
    }
}

impl Encoder for MapEncoder<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let entries = self.offsets[row] as usize..self.offsets[row + 1] as usize;
        out.push(b'{');
        for entry in entries.clone() {
            if entry > entries.start {
                out.push(b',');
            }
            let start = out.len();
            self.keys.encode(entry, out);
            if out[start] != b'"' {
                let key = serde_json::Value::from(String::from_utf8_lossy(&out.split_off(start)));
                out.extend(key.to_string().bytes());
            }
            out.push(b':');
            if self.values.is_null(entry) { out.extend(b"null") } else { self.values.encode(entry, out) }
        }
        out.push(b'}');
    }
}

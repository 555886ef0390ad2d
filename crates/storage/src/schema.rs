//! The few types that are stored, and how other Arrow data becomes them.
//!
//! Stored types are Boolean, Int8 to Int64, Float32, Float64, Decimal128, Date32, microsecond timestamps
//! with no zone, and Utf8View. All are nullable. A conversion keeps every value or is refused. A timestamp
//! with a zone keeps its instant, in UTC. A few more SQL types are stored as one of these: see [`LogicalType`].

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, make_array};
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, Int64Type, Schema, SchemaRef, TimeUnit};
use ballpark_error::{Code, Error, Result};

use crate::logical_type::{LogicalType, canonicalize, stored_like};
use crate::{ColumnDefault, omitted_values};

/// Decimals of up to this many digits are stored, and computed on, as 64-bit integers.
pub(crate) const SHORT_DECIMAL_DIGITS: u8 = 18;

/// The schema of the table that would hold rows of `schema`.
pub fn stored_schema(schema: &Schema) -> Result<SchemaRef> {
    if schema.fields().is_empty() {
        return Err(Error::user(Code::BadSchema, "a table needs at least one column"));
    }
    let mut fields: Vec<Field> = Vec::new();
    for field in schema.fields() {
        let name = field.name();
        if fields.iter().any(|earlier| earlier.name() == name) {
            return Err(Error::user(Code::BadSchema, format!("two columns are named {name:?}; rename one")));
        }
        require_plain(field)?;
        let data_type = stored_type(field.data_type()).ok_or_else(|| {
            let advice = "convert it to a number, a date, a timestamp or text";
            let message = format!("column {name:?} is {}, which is not stored; {advice}", field.data_type());
            Error::user(Code::BadSchema, message)
        })?;
        let stored = stored_like(field, data_type, LogicalType::of(field));
        fields.push(match ColumnDefault::of(field) {
            Some(default) => default.values(stored.data_type(), 1).map(|_| default.given_to(stored))?,
            None => stored,
        });
    }
    Ok(Arc::new(Schema::new(fields)))
}

/// The same rows, in stored types.
pub fn normalize(batch: &RecordBatch) -> Result<RecordBatch> {
    conform(batch, &stored_schema(batch.schema_ref())?)
}

/// The same rows, in the columns of `table`. Columns are matched by name and widened without loss. One that has
/// a default may be left out.
pub fn conform(batch: &RecordBatch, table: &SchemaRef) -> Result<RecordBatch> {
    let sources = match_columns(batch.schema_ref(), table)?;
    let columns = table.fields().iter().zip(sources).map(|(field, source)| {
        let Some(source) = source else { return omitted_values(field, batch.num_rows()) };
        convert(batch.column(source), field.data_type())
            .and_then(|values| canonicalize(values, LogicalType::of(field)))
            .map_err(|error| error.during(format_args!("column {:?}", field.name())))
    });
    Ok(RecordBatch::try_new(table.clone(), columns.collect::<Result<_>>()?)?)
}

/// For each column of `table`, the column of `given` that fills it.
fn match_columns(given: &Schema, table: &Schema) -> Result<Vec<Option<usize>>> {
    let mismatch = |message: String| Error::user(Code::SchemaMismatch, message);
    let mut sources = Vec::new();
    for field in table.fields() {
        let (name, to) = (field.name(), field.data_type());
        let Some(source) = find_column(given, name).filter(|&source| !sources.contains(&Some(source))) else {
            let missing = || {
                mismatch(format!("the table's column {name:?} is missing; the rows have {}", names(given)))
            };
            sources.push(ColumnDefault::of(field).map(|_| None).ok_or_else(missing)?);
            continue;
        };
        require_plain(given.field(source))?;
        let from = given.field(source).data_type();
        if *from != DataType::Null && !stored_type(from).is_some_and(|from| widens(&from, to)) {
            return Err(mismatch(format!("column {name:?} is {from}, but the table's is {to}; convert it")));
        }
        sources.push(Some(source));
    }
    if let Some(extra) = (0..given.fields().len()).find(|&column| !sources.contains(&Some(column))) {
        let name = given.field(extra).name();
        return Err(mismatch(format!("column {name:?} is not in the table, which has {}", names(table))));
    }
    Ok(sources)
}

/// By its exact name, or else whatever the case.
pub fn find_column(schema: &Schema, name: &str) -> Option<usize> {
    let exact = schema.fields().iter().position(|field| field.name() == name);
    exact.or_else(|| schema.fields().iter().position(|field| field.name().eq_ignore_ascii_case(name)))
}

fn names(schema: &Schema) -> String {
    schema.fields().iter().map(|field| field.name().as_str()).collect::<Vec<_>>().join(", ")
}

pub fn stored_type(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    Some(match data_type {
        Boolean | Int8 | Int16 | Int32 | Int64 | Float32 | Float64 => data_type.clone(),
        UInt8 => Int16,
        UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Float16 => Float32,
        Decimal32(digits, scale)
        | Decimal64(digits, scale)
        | Decimal128(digits, scale)
        | Decimal256(digits, scale)
            if (1..=38).contains(digits) && (0..=*digits as i8).contains(scale) =>
        {
            Decimal128(*digits, *scale)
        }
        Date32 | Date64 => Date32,
        Timestamp(..) => Timestamp(TimeUnit::Microsecond, None),
        Null | Utf8 | LargeUtf8 | Utf8View | Time32(_) | Time64(_) => Utf8View,
        Dictionary(_, values) => return stored_type(values),
        _ => return None,
    })
}

/// Whether a value of the stored type `from` either converts to `to` exactly or is refused by [`convert`].
/// So a BIGINT column may fill an INTEGER one, as long as its values do fit.
pub fn widens(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Int8 | Int16 | Int32 | Int64 | Decimal128(_, 0), Int8 | Int16 | Int32 | Int64 | Decimal128(..)) => {
            true
        }
        (Decimal128(_, from_scale), Decimal128(_, to_scale)) => from_scale <= to_scale,
        (Int8 | Int16, Float32) | (Int8 | Int16 | Int32 | Float32, Float64) => true,
        (Date32, Timestamp(..)) => true,
        _ => from == to,
    }
}

/// A dictionary's value for each row. Rows that share a text there share it still.
pub fn undictionary(values: &ArrayRef) -> Result<ArrayRef> {
    let dictionary = values.as_any_dictionary();
    let entries = dictionary.values();
    let entries =
        if entries.data_type().is_string() { &cast(entries, &DataType::Utf8View)? } else { entries };
    Ok(take(entries, dictionary.keys(), None)?)
}

/// The name of an extension type whose numbers stand for something else, as a pandas period's 672 does for January 2026.
pub fn disguise_of(field: &Field) -> Option<&str> {
    let values =
        if let DataType::Dictionary(_, values) = field.data_type() { values } else { field.data_type() };
    field.extension_type_name().filter(|_| values.is_numeric())
}

fn require_plain(field: &Field) -> Result<()> {
    let Some(extension) = disguise_of(field) else { return Ok(()) };
    let (name, advice) = (field.name(), "convert it to a number, a date, a timestamp or text");
    Err(Error::user(
        Code::BadSchema,
        format!("column {name:?} is {extension}, which is not stored; {advice}"),
    ))
}

/// The same values in a stored type, which theirs [`widens`] to.
pub fn convert(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = |values: &dyn Array, to: &DataType| {
        let options = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(values, to, &options).map_err(|error| Error::user(Code::BadValue, error))
    };
    let finer_than = |units: i64, what: &str| {
        let numbers = strictly(values, &DataType::Int64)?;
        match numbers.as_primitive::<Int64Type>().iter().flatten().any(|number| number % units != 0) {
            true => Err(Error::user(Code::BadValue, format!("{what}, which would be lost; round it first"))),
            false => Ok(()),
        }
    };
    match values.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, _) => finer_than(1000, "a time has nanoseconds")?,
        DataType::Date64 if *to == DataType::Date32 => finer_than(86_400_000, "a date has a time of day")?,
        _ => {}
    }
    let converted = match values.data_type() {
        DataType::Dictionary(..) => return convert(&undictionary(values)?, to),
        DataType::Timestamp(unit, Some(_)) => {
            let in_utc = values.to_data().into_builder().data_type(DataType::Timestamp(*unit, None));
            strictly(&make_array(in_utc.build()?), to)?
        }
        // Arrow's direct cast of a date to microseconds does not check for overflow.
        DataType::Date32 if *to != DataType::Date32 => {
            strictly(&strictly(values, &DataType::Timestamp(TimeUnit::Second, None))?, to)?
        }
        _ => strictly(values, to)?,
    };
    // Files and clients can claim a precision that their values exceed, and short decimals rely on it.
    if let DataType::Decimal128(digits, _) = to {
        let (decimals, limit) =
            (converted.as_primitive::<Decimal128Type>(), 10u128.saturating_pow((*digits).into()));
        // Arrow's check is several times slower, but it passes over NULLs and names the value.
        if decimals.values().iter().any(|value| value.unsigned_abs() >= limit) {
            let checked = decimals.validate_decimal_precision(*digits);
            checked.map_err(|error| Error::user(Code::BadValue, error))?;
        }
    }
    Ok(converted)
}

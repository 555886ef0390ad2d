//! Values between Arrow and PostgreSQL, in its text format and in its binary one.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::string_to_time_nanoseconds;
use arrow::datatypes::{
    DataType, Date32Type, DurationMicrosecondType, Field, FieldRef, Float64Type, Int64Type,
    IntervalMonthDayNanoType, IntervalUnit, Schema, TimeUnit, TimestampMicrosecondType,
    TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType,
};
use arrow::temporal_conversions::{date32_to_datetime, time64us_to_time, timestamp_us_to_datetime};
use arrow::util::display::FormatOptions;
use ballpark_error::{Code, Error, Result};
use ballpark_sql::TimeKind;
use ballpark_sql::dialect::DAY;
use ballpark_storage::LogicalType;
use ballpark_timezone::Zone;
use bytes::{Buf, BufMut, BytesMut};
use chrono::Datelike;
use pgwire::api::Type;
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};

use crate::{cells, instants, text};

/// PostgreSQL counts time from the year 2000.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;
const NEGATIVE: u16 = 0x4000;

/// The type that a client is told of, and its modifier.
pub fn pg_type(kind: &DataType) -> (Type, i32) {
    let plain = match kind {
        DataType::Boolean => Type::BOOL,
        DataType::Int8 | DataType::Int16 | DataType::UInt8 => Type::INT2,
        DataType::Int32 | DataType::UInt16 => Type::INT4,
        DataType::Int64 | DataType::UInt32 => Type::INT8,
        DataType::UInt64 => Type::NUMERIC,
        DataType::Float32 => Type::FLOAT4,
        DataType::Float64 => Type::FLOAT8,
        DataType::Date32 => Type::DATE,
        DataType::Timestamp(_, None) => Type::TIMESTAMP,
        DataType::Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        DataType::Interval(_) | DataType::Duration(_) => Type::INTERVAL,
        DataType::Decimal128(digits, scale @ 0..) => {
            return (Type::NUMERIC, (i32::from(*digits) << 16 | i32::from(*scale)) + 4);
        }
        _ => Type::TEXT,
    };
    (plain, -1)
}

/// As [`pg_type`], of a column that is ready [`for_client`].
pub fn column_type(column: &Field) -> (Type, i32) {
    match LogicalType::marked(column) {
        Some(LogicalType::Time) => (Type::TIME, -1),
        Some(LogicalType::Uuid) => (Type::UUID, -1),
        _ => pg_type(column.data_type()),
    }
}

/// The same rows under other types of numbers, unless that would change a value.
pub fn in_types(rows: &RecordBatch, wanted: &Schema) -> Option<RecordBatch> {
    let column = |((field, values), wanted): ((&FieldRef, &ArrayRef), &FieldRef)| {
        let (from, to) = (values.data_type(), wanted.data_type());
        if column_type(field).0 == column_type(wanted).0 {
            return Some((field.clone(), values.clone()));
        }
        let values =
            ballpark_cluster::checked(values).ok().filter(|_| from.is_numeric() && to.is_numeric())?;
        let converted = cast(&values, to).ok()?;
        (*cast(&converted, from).ok()? == *values).then(|| (wanted.clone(), converted))
    };
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).zip(wanted.fields()).map(column);
    let (fields, columns): (Vec<_>, Vec<_>) = columns.collect::<Option<_>>()?;
    RecordBatch::try_new(Schema::new(fields).into(), columns)
        .ok()
        .filter(|_| rows.num_columns() == wanted.fields().len())
}

/// The same rows, with a zone on the timestamps that are instants. Times of day and UUIDs are texts, and
/// keep their marks only for a client that `needs_types` to read them as anything else, as JDBC does.
pub fn for_client(rows: &RecordBatch, needs_types: bool) -> Result<RecordBatch> {
    let column = |(field, values): (&FieldRef, &ArrayRef)| {
        let values = instants::convert(values, &instants::zoned_type(field))?;
        let logical = LogicalType::of(field)
            .filter(|it| needs_types && matches!(it, LogicalType::Time | LogicalType::Uuid));
        let marks = logical.map(|it| it.field("").metadata().clone()).unwrap_or_default();
        Ok((Field::new(field.name(), values.data_type().clone(), true).with_metadata(marks), values))
    };
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(column);
    match columns.collect::<Result<(Vec<_>, Vec<_>)>>()? {
        (none, _) if none.is_empty() => Ok(rows.clone()),
        (fields, columns) => Ok(RecordBatch::try_new(Schema::new(fields).into(), columns)?),
    }
}

/// For a client that would take a timestamp with no zone for a time of its own zone.
pub fn require_marked_times(columns: &Schema) -> Result<()> {
    let Some(column) = columns.fields().iter().find(|it| TimeKind::of(it) == TimeKind::Unmarked) else {
        return Ok(());
    };
    let why = "comes from a column of an earlier release, which did not record whether it holds instants or local times";
    let advice = "declare that by ALTER TABLE .. ALTER COLUMN .. TYPE TIMESTAMPTZ or TIMESTAMP, or cast it to TIMESTAMPTZ or VARCHAR";
    Err(Error::user(
        Code::Unsupported,
        format!("{} {why}, so it might be read hours off; {advice}", column.name()),
    ))
}

/// A message gives no format, or one for all values, or one for each.
pub fn is_binary(formats: &[i16], at: usize) -> bool {
    formats.get(at).or(formats.first()) == Some(&1)
}

pub fn describe(schema: &Schema, formats: &[i16]) -> RowDescription {
    let fields = schema.fields().iter().enumerate().map(|(at, field)| {
        let (kind, modifier) = column_type(field);
        FieldDescription::new(
            // A zero byte would end the name early, and leave the client reading the rest as numbers.
            field.name().replace('\0', "\\0"),
            0,
            0,
            kind.oid(),
            -1,
            modifier,
            is_binary(formats, at).into(),
        )
    });
    RowDescription::new(fields.collect())
}

/// PostgreSQL has no such texts, so psql, psycopg2 and most else that is built on libpq take a zero byte for the end.
pub fn require_no_zero_bytes(batch: &RecordBatch, formats: &[i16]) -> Result<()> {
    for (at, array) in batch.columns().iter().enumerate() {
        if is_binary(formats, at) || pg_type(array.data_type()).0 != Type::TEXT {
            continue;
        }
        let text = cells::texts(array, &FormatOptions::new())?;
        if (0..array.len()).any(|row| array.is_valid(row) && text(row).is_ok_and(|text| text.contains('\0')))
        {
            let name = batch.schema_ref().field(at).name();
            let advice = "select replace(..., chr(0), ''), or use binary results, COPY or another protocol";
            let message = format!(
                "{name} has a text with a zero byte, at which most clients would cut it off; {advice}"
            );
            return Err(Error::user(Code::ZeroByte, message));
        }
    }
    Ok(())
}

pub fn rows(batch: &RecordBatch, formats: &[i16], zone: Option<&Zone>) -> Result<Vec<DataRow>> {
    cells::require_writable(batch)?;
    let mut rows = vec![BytesMut::new(); batch.num_rows()];
    for (at, array) in batch.columns().iter().enumerate() {
        let encode = if is_binary(formats, at) {
            binary(array, column_type(batch.schema_ref().field(at)).0)?
        } else {
            textual(array, zone)?
        };
        let nulls = array.logical_nulls();
        for (row, out) in rows.iter_mut().enumerate() {
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                out.put_i32(-1);
            } else {
                let value = encode(row)?;
                out.put_i32(value.len() as i32);
                out.put_slice(&value);
            }
        }
    }
    Ok(rows.into_iter().map(|row| DataRow::new(row, batch.num_columns() as i16)).collect())
}

type Encode<'a> = Box<dyn Fn(usize) -> Result<Vec<u8>> + 'a>;

fn textual<'a>(array: &'a ArrayRef, zone: Option<&'a Zone>) -> Result<Encode<'a>> {
    let text = cells::texts(array, &FormatOptions::new())?;
    Ok(match array.data_type() {
        DataType::Date32 | DataType::Timestamp(..) => Box::new(move |row| {
            let finite = cells::infinity(array, row).is_none().then(|| time_text(array, row, zone));
            Ok(finite.flatten().map_or_else(|| text(row), Ok)?.into())
        }),
        DataType::Interval(_) | DataType::Duration(_) => {
            let parts = interval_parts(array)?;
            Box::new(move |row| Ok(interval_text(parts[row]).into()))
        }
        DataType::Boolean => Box::new(|row| Ok(if array.as_boolean().value(row) { "t" } else { "f" }.into())),
        kind if kind.is_floating() => Box::new(move |row| Ok(text(row)?.replace("inf", "Infinity").into())),
        _ => Box::new(move |row| Ok(text(row)?.into())),
    })
}

/// The months, days and microseconds of each.
fn interval_parts(spans: &ArrayRef) -> Result<Vec<(i32, i32, i64)>> {
    if let DataType::Duration(_) = spans.data_type() {
        let spans = cast(spans, &DataType::Duration(TimeUnit::Microsecond))?;
        let micros = spans.as_primitive::<DurationMicrosecondType>().values().iter();
        return Ok(micros.map(|micros| (0, (micros / DAY) as i32, micros % DAY)).collect());
    }
    let spans = cast(spans, &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let spans = spans.as_primitive::<IntervalMonthDayNanoType>().values().iter();
    Ok(spans.map(|span| (span.months, span.days, span.nanoseconds / 1000)).collect())
}

/// In the `IntervalStyle` that is called `postgres`, as in `1 year -2 days +03:00:00`.
fn interval_text((months, days, micros): (i32, i32, i64)) -> String {
    let (mut parts, mut follows_minus) = (Vec::new(), false);
    let mut sign = |is_negative| match (std::mem::replace(&mut follows_minus, is_negative), is_negative) {
        (_, true) => "-",
        (true, false) => "+",
        (false, false) => "",
    };
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let plural = if count == 1 { "" } else { "s" };
            parts.push(format!("{}{} {unit}{plural}", sign(count < 0), count.unsigned_abs()));
        }
    }
    if micros != 0 || parts.is_empty() {
        let (seconds, fraction) =
            (micros.unsigned_abs() / 1_000_000, format!(".{:06}", micros.unsigned_abs() % 1_000_000));
        let clock = format!("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
        parts.push(format!("{}{clock}{}", sign(micros < 0), fraction.trim_end_matches(['0', '.'])));
    }
    parts.join(" ")
}

/// A date or a timestamp. A year has no sign, and one before the first is counted back as BC.
fn time_text(array: &ArrayRef, row: usize, zone: Option<&Zone>) -> Option<String> {
    let (mut time, mut offset) = (
        match array.data_type() {
            DataType::Timestamp(TimeUnit::Second, _) => {
                array.as_primitive::<TimestampSecondType>().value_as_datetime(row)
            }
            DataType::Timestamp(TimeUnit::Millisecond, _) => {
                array.as_primitive::<TimestampMillisecondType>().value_as_datetime(row)
            }
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                array.as_primitive::<TimestampMicrosecondType>().value_as_datetime(row)
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                array.as_primitive::<TimestampNanosecondType>().value_as_datetime(row)
            }
            _ => array.as_primitive::<Date32Type>().value_as_datetime(row),
        }?,
        String::new(),
    );
    if let DataType::Timestamp(_, Some(_)) = array.data_type() {
        let instant = time.and_utc().timestamp_micros();
        offset = zone.map_or("+00:00".into(), |zone| zone.offset_text(instant));
        time = zone.map_or(Some(time), |zone| timestamp_us_to_datetime(zone.local_time(instant)?))?;
    }
    let (is_common_era, year) = time.year_ce();
    let (month, day, era) = (time.month(), time.day(), if is_common_era { "" } else { " BC" });
    Some(match array.data_type() {
        DataType::Date32 => format!("{year:04}-{month:02}-{day:02}{era}"),
        _ => format!("{year:04}-{month:02}-{day:02} {}{offset}{era}", time.time()),
    })
}

fn binary(array: &ArrayRef, kind: Type) -> Result<Encode<'_>> {
    let integers = |bytes: usize| -> Result<Encode> {
        let integers = cast(array, &DataType::Int64)?.as_primitive::<Int64Type>().clone();
        Ok(Box::new(move |row| Ok(integers.value(row).to_be_bytes()[8 - bytes..].into())))
    };
    let floats =
        || cast(array, &DataType::Float64).map(|floats| floats.as_primitive::<Float64Type>().clone());
    Ok(match kind {
        Type::BOOL => integers(1)?,
        Type::INT2 => integers(2)?,
        Type::INT4 => integers(4)?,
        Type::INT8 => integers(8)?,
        Type::FLOAT4 => {
            let floats = floats()?;
            Box::new(move |row| Ok((floats.value(row) as f32).to_be_bytes().into()))
        }
        Type::FLOAT8 => {
            let floats = floats()?;
            Box::new(move |row| Ok(floats.value(row).to_be_bytes().into()))
        }
        Type::DATE => Box::new(|row| {
            let days = match cells::infinity(array, row) {
                Some(1) => i32::MAX,
                _ => array.as_primitive::<Date32Type>().value(row).saturating_sub(EPOCH_DAYS),
            };
            Ok(days.to_be_bytes().into())
        }),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let micros = cast(array, &DataType::Timestamp(TimeUnit::Microsecond, None))?;
            let micros = micros.as_primitive::<TimestampMicrosecondType>().clone();
            Box::new(move |row| {
                let micros = match cells::infinity(array, row) {
                    Some(1) => i64::MAX,
                    _ => micros.value(row).saturating_sub(EPOCH_MICROS),
                };
                Ok(micros.to_be_bytes().into())
            })
        }
        Type::INTERVAL => {
            let parts = interval_parts(array)?;
            Box::new(move |row| {
                let (months, days, micros) = parts[row];
                Ok([&micros.to_be_bytes()[..], &days.to_be_bytes(), &months.to_be_bytes()].concat())
            })
        }
        Type::TIME | Type::UUID => {
            let text = cells::texts(array, &FormatOptions::new())?;
            Box::new(move |row| {
                Ok(match text(row)?.as_str() {
                    id if kind == Type::UUID => {
                        uuid::Uuid::try_parse(id).map_err(Error::bug)?.as_bytes().into()
                    }
                    "24:00:00" => DAY.to_be_bytes().into(),
                    time => (string_to_time_nanoseconds(time)? / 1000).to_be_bytes().into(),
                })
            })
        }
        Type::NUMERIC => {
            let text = cells::texts(array, &FormatOptions::new())?;
            Box::new(move |row| Ok(write_numeric(&text(row)?)))
        }
        _ => textual(array, None)?,
    })
}

/// A parameter as a SQL expression that holds nothing but its value.
pub fn literal(value: Option<&[u8]>, oid: u32, is_binary: bool) -> Result<String> {
    let kind = Type::from_oid(oid).unwrap_or(Type::TEXT);
    let unreadable = || Error::user(Code::BadValue, format!("a parameter cannot be read as {kind}"));
    let read = |bytes: &[u8]| {
        if is_binary { read_binary(bytes, &kind) } else { String::from_utf8(bytes.into()).ok() }
    };
    let value = value.map(|bytes| read(bytes).ok_or_else(unreadable)).transpose()?;
    let value = value.as_deref();
    let sql_type = match kind {
        Type::BOOL => Some("BOOLEAN"),
        Type::INT2 | Type::INT4 => Some("INTEGER"),
        Type::INT8 | Type::OID => Some("BIGINT"),
        Type::FLOAT4 => Some("REAL"),
        Type::FLOAT8 => Some("DOUBLE"),
        Type::NUMERIC if let Some(number) = value => return Ok(text::decimal(number)),
        Type::NUMERIC => Some("DECIMAL(1, 0)"),
        Type::DATE => Some("DATE"),
        Type::TIMESTAMP => Some("TIMESTAMP"),
        Type::TIMESTAMPTZ => Some("TIMESTAMPTZ"),
        // JDBC rounds the last moment of a day up to this, which no TIME here can hold.
        Type::TIME if value == Some("24:00:00") => return Ok("CAST('23:59:59.999999999' AS TIME)".into()),
        Type::TIME => Some("TIME"),
        Type::UUID => Some("UUID"),
        Type::INTERVAL => Some("INTERVAL"),
        _ => None,
    };
    Ok(text::literal(value, sql_type))
}

pub fn read_binary(mut bytes: &[u8], kind: &Type) -> Option<String> {
    Some(match *kind {
        Type::BOOL => (bytes.try_get_u8().ok()? != 0).to_string(),
        Type::INT2 => bytes.try_get_i16().ok()?.to_string(),
        Type::INT4 => bytes.try_get_i32().ok()?.to_string(),
        Type::OID => bytes.try_get_u32().ok()?.to_string(),
        Type::INT8 => bytes.try_get_i64().ok()?.to_string(),
        Type::FLOAT4 => f64::from(bytes.try_get_f32().ok()?).to_string(),
        Type::FLOAT8 => bytes.try_get_f64().ok()?.to_string(),
        Type::DATE => {
            date32_to_datetime(bytes.try_get_i32().ok()?.checked_add(EPOCH_DAYS)?)?.date().to_string()
        }
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let time = timestamp_us_to_datetime(bytes.try_get_i64().ok()?.checked_add(EPOCH_MICROS)?)?;
            format!("{time}{}", if *kind == Type::TIMESTAMPTZ { "+00" } else { "" })
        }
        Type::TIME => time64us_to_time(bytes.try_get_i64().ok()?)?.to_string(),
        Type::INTERVAL => {
            let (micros, days) = (bytes.try_get_i64().ok()?, bytes.try_get_i32().ok()?);
            format!("{} months {days} days {micros} microseconds", bytes.try_get_i32().ok()?)
        }
        Type::UUID => uuid::Uuid::from_slice(bytes).ok()?.to_string(),
        Type::NUMERIC => read_numeric(bytes)?,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::UNKNOWN => {
            String::from_utf8(bytes.into()).ok()?
        }
        _ => return None,
    })
}

/// A binary numeric is a count of digits in base 10,000, the power of the first, a sign, a scale, and the
/// digits: -12345.6 is `3, 1, NEGATIVE, 1` and then `1, 2345, 6000`.
fn write_numeric(decimal: &str) -> Vec<u8> {
    let unsigned = decimal.trim_start_matches('-');
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let (before, after) = (whole.len().next_multiple_of(4), fraction.len().next_multiple_of(4));
    let padded = format!("{whole:0>before$}{fraction:0<after$}");
    let digit = |four: &[u8]| four.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
    let digits: Vec<_> = padded.as_bytes().chunks(4).map(digit).collect();
    let first = digits.iter().position(|&digit| digit != 0).unwrap_or(0);
    let end = digits.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1);
    let power = (before / 4) as i16 - 1 - first as i16;
    let sign = if unsigned.len() < decimal.len() { NEGATIVE } else { 0 };
    let head = [(end - first) as u16, power as u16, sign, fraction.len() as u16];
    head.iter().chain(&digits[first..end]).flat_map(|word| word.to_be_bytes()).collect()
}

pub fn read_numeric(bytes: &[u8]) -> Option<String> {
    let words: Vec<_> = bytes.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)).collect();
    let [_, power, sign @ (0 | NEGATIVE), scale @ 0..=1100, ref digits @ ..] = words[..] else { return None };
    let power = Some(i32::from(power as i16)).filter(|power| *power < 10)?;
    let digit = |at: i32| {
        format!("{:04}", usize::try_from(power - at).ok().and_then(|at| digits.get(at)).unwrap_or(&0))
    };
    let whole: String = (0..=power.max(0)).rev().map(digit).collect();
    let fraction: String = (-i32::from(scale.div_ceil(4))..0).rev().map(digit).collect();
    let (sign, point) = (if sign == 0 { "" } else { "-" }, if scale == 0 { "" } else { "." });
    let number = format!("{sign}{:0>1}{point}{}", whole.trim_start_matches('0'), &fraction[..scale.into()]);
    // asyncpg sends a float with all the digits of its binary value, of which 1.1 has 52.
    let is_exact = |float: &f64| format!("{float:.*}", usize::from(scale)) == number;
    match number.parse::<f64>().ok().filter(|_| number.len() > 38).filter(is_exact) {
        Some(float) if float.fract() != 0.0 => Some(float.to_string()),
        _ => (scale <= 38).then_some(number),
    }
}

//! CSV files: UTF-8, with a header, separated by commas, tabs, semicolons or bars.
//!
//! An empty field is NULL, and a blank line is skipped. Without a table to follow, each column gets the first
//! type that fits its first batch of rows. Values are parsed one by one, and not by Arrow's reader, which
//! drops a decimal's excess digits and accepts a file that was cut inside a quoted field.

use std::fs::File;
use std::io::{BufRead, BufReader, Chain, Read, Take};
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, BooleanArray, PrimitiveArray, RecordBatch, StringViewArray};
use arrow::compute::kernels::cast_utils::{Parser, string_to_datetime};
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use csv::{ByteRecord, StringRecord};

use super::{BATCH_BYTES, BATCH_ROWS, bad_file};
use crate::schema::match_columns;
use crate::stored_schema;

/// Without a limit, one stray quote would pull the rest of the file into memory.
const MAX_ROW_BYTES: u64 = 16 << 20;
/// Read after the file. It is a row of its own unless a quote was left open.
const LAST_LINE: &[u8] = b"\n\0end of file";

pub(super) struct CsvFile {
    pub table: SchemaRef,
    /// For each column of the table, its field in the file.
    sources: Vec<usize>,
    records: Records,
    /// The rows that were read on opening, to guess types from.
    sample: Option<Vec<StringRecord>>,
    guessed: bool,
}

impl CsvFile {
    pub fn open(file: BufReader<File>, table: Option<SchemaRef>) -> Result<Self> {
        let mut records = Records::new(file)?;
        let header = records.next().map_err(|error| error.during("header"))?;
        let header = header.ok_or_else(|| bad_file("the file is empty; a CSV file needs a header"))?;
        records.fields = Some(header.len());
        let sample = records.next_batch()?;

        let guessed = table.is_none();
        let fields = header.iter().enumerate().map(|(field, name)| {
            let data_type = if guessed { guess_type(&sample, field) } else { DataType::Null };
            Field::new(name.trim(), data_type, true)
        });
        let own = Schema::new(fields.collect::<Vec<_>>());
        let table = table.map_or_else(|| stored_schema(&own), Ok)?;
        Ok(Self { sources: match_columns(&own, &table)?, table, records, sample: Some(sample), guessed })
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let records = self.sample.take().map_or_else(|| self.records.next_batch(), Ok)?;
        if records.is_empty() {
            return Ok(None);
        }
        let columns = self.table.fields().iter().zip(&self.sources).map(|(column, &field)| {
            parse(&records, field, column.data_type()).map_err(|index| {
                let row = self.records.rows - records.len() as u64 + index as u64 + 1;
                self.bad_value(row, column, &records[index][field])
            })
        });
        Ok(Some(RecordBatch::try_new(self.table.clone(), columns.collect::<Result<_>>()?)?))
    }

    pub fn bytes_read(&self) -> u64 {
        self.records.reader.position().byte()
    }

    fn bad_value(&self, row: u64, column: &Field, value: &str) -> Error {
        let (name, data_type) = (column.name(), column.data_type());
        let value: String = value.chars().take(60).collect();
        let advice = match self.guessed {
            true => {
                "; that type was guessed from the first rows, so create the table first to choose another"
            }
            false => "",
        };
        Error::user(
            "bad_value",
            format!("row {row}: column {name:?}: {value:?} does not fit {data_type}{advice}"),
        )
    }
}

struct Records {
    reader: csv::Reader<Take<Chain<BufReader<File>, &'static [u8]>>>,
    record: ByteRecord,
    /// How many the header has, once it is read.
    fields: Option<usize>,
    rows: u64,
}

impl Records {
    fn new(mut file: BufReader<File>) -> Result<Self> {
        let start = file.fill_buf().map_err(bad_file)?;
        let header = start.split(|&byte| byte == b'\n').next().unwrap_or_default();
        let unquoted = || header.split(|&byte| byte == b'"').step_by(2).flatten();
        let uses = |delimiter: &u8| unquoted().filter(|&byte| byte == delimiter).count();
        let delimiter = b"|;\t,".iter().copied().max_by_key(uses).unwrap_or(b',');
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let reader = builder.from_reader(file.chain(LAST_LINE).take(0));
        Ok(Self { reader, record: ByteRecord::new(), fields: None, rows: 0 })
    }

    fn next_batch(&mut self) -> Result<Vec<StringRecord>> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        while records.len() < BATCH_ROWS && bytes < BATCH_BYTES {
            let row = self.rows + 1;
            let Some(record) = self.next().map_err(|error| error.during(format_args!("row {row}")))? else {
                break;
            };
            self.rows = row;
            bytes += record.as_slice().len() + 8 * record.len();
            records.push(record);
        }
        Ok(records)
    }

    fn next(&mut self) -> Result<Option<StringRecord>> {
        self.reader.get_mut().set_limit(MAX_ROW_BYTES);
        let found = self.reader.read_byte_record(&mut self.record).map_err(bad_file)?;
        if self.reader.get_ref().limit() == 0 {
            return Err(bad_file("it is longer than 16 MiB; is a quote left open?"));
        }
        if !found || self.record.as_slice() == &LAST_LINE[1..] {
            return Ok(None);
        }
        if self.record.as_slice().ends_with(LAST_LINE) {
            return Err(bad_file("a quote is never closed; was the file cut short?"));
        }
        if let Some(expected) = self.fields.filter(|&expected| expected != self.record.len()) {
            return Err(bad_file(format!("it has {} fields, and the header {expected}", self.record.len())));
        }
        let text = StringRecord::from_byte_record(self.record.clone());
        text.map(Some).map_err(|_| bad_file("it is not UTF-8 text; only Parquet and plain CSV can be loaded"))
    }
}

fn guess_type(sample: &[StringRecord], field: usize) -> DataType {
    let values = || sample.iter().map(|record| &record[field]).filter(|value| !value.is_empty());
    // Postcodes and serial numbers would lose their leading zeros, or their last digits.
    let is_code = |value: &str| {
        let digits = value.bytes().all(|byte| byte.is_ascii_digit());
        digits && value.len() > 1 && (value.starts_with('0') || value.parse::<i64>().is_err())
    };
    if values().next().is_none() || values().any(is_code) {
        return DataType::Utf8View;
    }
    let timestamp = DataType::Timestamp(TimeUnit::Microsecond, None);
    let candidates = [DataType::Int64, DataType::Float64, DataType::Boolean, DataType::Date32, timestamp];
    let fitting = candidates.into_iter().find(|data_type| parse(sample, field, data_type).is_ok());
    fitting.unwrap_or(DataType::Utf8View)
}

/// One column, or else the index of the first record whose value does not fit.
fn parse(records: &[StringRecord], field: usize, data_type: &DataType) -> Result<ArrayRef, usize> {
    fn each<T>(
        records: &[StringRecord],
        field: usize,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<Option<T>>, usize> {
        let parse = |(index, record): (usize, &StringRecord)| match record[field].trim_ascii() {
            "" => Ok(None),
            value => parse(value).map(Some).ok_or(index),
        };
        records.iter().enumerate().map(parse).collect()
    }
    fn array<T: ArrowPrimitiveType>(values: Vec<Option<T::Native>>, data_type: &DataType) -> ArrayRef {
        Arc::new(PrimitiveArray::<T>::from_iter(values).with_data_type(data_type.clone()))
    }
    Ok(match *data_type {
        DataType::Int8 => array::<Int8Type>(each(records, field, |value| value.parse().ok())?, data_type),
        DataType::Int16 => array::<Int16Type>(each(records, field, |value| value.parse().ok())?, data_type),
        DataType::Int32 => array::<Int32Type>(each(records, field, |value| value.parse().ok())?, data_type),
        DataType::Int64 => array::<Int64Type>(each(records, field, |value| value.parse().ok())?, data_type),
        DataType::Float32 => array::<Float32Type>(each(records, field, Float32Type::parse)?, data_type),
        DataType::Float64 => array::<Float64Type>(each(records, field, Float64Type::parse)?, data_type),
        DataType::Date32 => array::<Date32Type>(each(records, field, date)?, data_type),
        DataType::Timestamp(..) => {
            let utc: Tz = "+00:00".parse().expect("UTC is a time zone");
            let micros = |value: &str| Some(string_to_datetime(&utc, value).ok()?.timestamp_micros());
            array::<TimestampMicrosecondType>(each(records, field, micros)?, data_type)
        }
        DataType::Decimal128(digits, scale) => {
            array::<Decimal128Type>(each(records, field, |value| decimal(value, digits, scale))?, data_type)
        }
        DataType::Boolean => Arc::new(BooleanArray::from(each(records, field, boolean)?)),
        _ => {
            let strings = records.iter().map(|record| Some(&record[field]).filter(|value| !value.is_empty()));
            Arc::new(StringViewArray::from_iter(strings))
        }
    })
}

fn boolean(value: &str) -> Option<bool> {
    let any_of = |words: [&str; 3]| words.iter().any(|word| word.eq_ignore_ascii_case(value));
    any_of(["true", "t", "1"]).then_some(true).or_else(|| any_of(["false", "f", "0"]).then_some(false))
}

/// Arrow would accept a timestamp, and drop its time.
fn date(value: &str) -> Option<i32> {
    Date32Type::parse(value).filter(|_| value.len() <= "2026-04-01".len())
}

/// Refuses what would have to be rounded.
fn decimal(value: &str, digits: u8, scale: i8) -> Option<i128> {
    let (mantissa, exponent) = value.split_once(['e', 'E']).unwrap_or((value, "0"));
    let unsigned = mantissa.strip_prefix(['+', '-']).filter(|rest| !rest.is_empty()).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').filter(|_| unsigned != ".").unwrap_or((unsigned, ""));
    let fraction = fraction.trim_end_matches('0');
    let written = whole
        .chars()
        .chain(fraction.chars())
        .try_fold(0i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    let shift = i32::from(scale) + i32::from(exponent.parse::<i8>().ok()?) - fraction.len() as i32;
    let power = 10i128.checked_pow(shift.unsigned_abs())?;
    let scaled = if shift < 0 {
        (written % power == 0).then(|| written / power)?
    } else {
        written.checked_mul(power)?
    };
    let fits = !mantissa.is_empty() && scaled < 10i128.pow(digits.into());
    fits.then_some(if mantissa.starts_with('-') { -scaled } else { scaled })
}

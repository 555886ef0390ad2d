//! Values as text, for every way in that sends text. One that cannot be written is an error, and never a cell.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use ballpark_error::{Code, Error, Result};
use bytes::{BufMut, Bytes, BytesMut};

/// The text of each row that is not NULL.
pub fn texts<'a>(
    array: &'a ArrayRef,
    options: &FormatOptions<'a>,
) -> Result<impl Fn(usize) -> Result<String> + use<'a>> {
    let formatter = ArrayFormatter::try_new(array, options)?;
    let unwritable =
        |why| Error::user(Code::Overflow, format!("the answer has a value that cannot be written: {why}"));
    Ok(move |row| match infinity(array, row) {
        Some(sign) => Ok(if sign > 0 { "infinity" } else { "-infinity" }.into()),
        None => formatter.value(row).try_to_string().map_err(unwritable),
    })
}

/// The sign of a date or a time that is infinite, as DuckDB and PostgreSQL store those.
pub fn infinity(array: &dyn Array, row: usize) -> Option<i64> {
    let (value, end) = match array.data_type() {
        DataType::Date32 => (array.as_primitive::<Date32Type>().value(row).into(), i32::MAX.into()),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            (array.as_primitive::<TimestampMicrosecondType>().value(row), i64::MAX)
        }
        _ => return None,
    };
    (value >= end || value <= -end).then_some(value.signum())
}

/// Fails if [`texts`] would, at little cost. Only dates and times can, and then the earliest or the latest does.
pub fn require_writable(rows: &RecordBatch) -> Result<()> {
    let is_time = |kind: &DataType| kind.is_temporal() && !matches!(kind, DataType::Interval(_));
    for array in rows.columns().iter().filter(|array| is_time(array.data_type())) {
        // Arrow takes a TIME of 32 bits to no wider integer, and any such time can be written.
        let Ok(numbers) = cast(array, &DataType::Int64) else { continue };
        let numbers = numbers.as_primitive::<Int64Type>().values();
        let finite = || (0..array.len()).filter(|&row| array.is_valid(row) && infinity(array, row).is_none());
        let ends = [finite().min_by_key(|&row| numbers[row]), finite().max_by_key(|&row| numbers[row])];
        let ends =
            take(array, &Int64Array::from_iter_values(ends.iter().flatten().map(|&row| row as i64)), None)?;
        (0..ends.len()).map(texts(&ends, &FormatOptions::new())?).try_for_each(|text| text.map(drop))?;
    }
    Ok(())
}

/// NULL is an empty field, so an empty string is quoted. So is `\.`, which ends the data of a COPY.
pub fn csv_line<'a>(values: impl Iterator<Item = Option<&'a [u8]>>) -> Bytes {
    let mut line = BytesMut::new();
    for (at, value) in values.enumerate() {
        line.put_slice(if at == 0 { b"" } else { b"," });
        match value {
            Some(text)
                if matches!(text, b"" | br"\.") || text.iter().any(|byte| b",\"\r\n".contains(byte)) =>
            {
                line.put_slice(
                    format!("\"{}\"", String::from_utf8_lossy(text).replace('"', "\"\"")).as_bytes(),
                );
            }
            plain => line.put_slice(plain.unwrap_or_default()),
        }
    }
    line.put_u8(b'\n');
    line.freeze()
}

//! How each stored type becomes streams.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use arrow::array::{Array, AsArray};
use arrow::datatypes::*;
use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};

use super::coded::{LazyDictionary, code};
use super::numbers::Numbers;
use super::text::{Dictionary, Text};
use super::{Decoded, Selection, Strings, Writer, corrupt};
use crate::Outlier;
use crate::excerpt::LazyBusyRows;
use crate::paging::Contents;
use crate::schema::SHORT_DECIMAL_DIGITS;

#[derive(Serialize, Deserialize)]
pub(crate) struct Column {
    pub encoding: Encoding,
    /// Whether there is a value for each run, or one for each row.
    pub per_run: bool,
    pub outliers: Outliers,
    #[serde(skip)]
    pub searches: Searches,
}

/// What is known of the [searches](crate::SoughtValues) of one column of an open file.
pub(crate) struct Searches {
    /// The key of its filter in the cache, and of its copies in excerpts.
    pub key: u128,
    pub rows_read: AtomicUsize,
    pub busy_rows: LazyBusyRows,
}

impl Default for Searches {
    fn default() -> Self {
        Self { key: rand::random(), rows_read: AtomicUsize::new(0), busy_rows: LazyBusyRows::default() }
    }
}

/// Some rows in ascending order, and the bits of each one's value as a double.
#[derive(Serialize, Deserialize)]
pub(crate) struct Outliers {
    rows: Numbers,
    values: Numbers,
}

impl Outliers {
    pub fn write(writer: &mut Writer, outliers: &[Outlier]) -> Self {
        let (rows, values): (Vec<_>, Vec<_>) =
            outliers.iter().map(|&(row, value)| (i64::from(row), value.to_bits() as i64)).unzip();
        Self {
            rows: Numbers::write(writer, &rows, None, &[]),
            values: Numbers::write(writer, &values, None, &[]),
        }
    }

    /// Of a segment with so many rows.
    pub fn read(&self, file: &Contents, segment_rows: u32) -> Result<Vec<Outlier>> {
        let all = Selection::range(0..self.rows.len().min(segment_rows));
        let (mut rows, mut values) = (Decoded::with_capacity(all.len()), Decoded::with_capacity(all.len()));
        self.rows.read(file, &all, &mut rows, |row| row as u32)?;
        self.values.read(file, &all, &mut values, |bits| f64::from_bits(bits as u64))?;
        if !rows.values.iter().chain([&segment_rows]).is_sorted_by(|a, b| a < b) {
            return Err(corrupt("its outliers are out of order"));
        }
        Ok(rows.values.into_iter().zip(values.values).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Encoding {
    /// Any type of at most 64 bits. A float is stored as its bits.
    Narrow(Numbers),
    /// A long decimal is `high · 2^64 + low`. Both are signed, so small values of either sign have no `high`.
    Wide {
        low: Numbers,
        high: Numbers,
    },
    Coded {
        codes: Numbers,
        entries: Text,
        #[serde(skip)]
        dictionary: LazyDictionary,
    },
    Text(Text),
}

impl Encoding {
    /// `pin` are the indexes of values that will often be read alone.
    pub fn write(writer: &mut Writer, values: &dyn Array, pin: &[u32]) -> Self {
        let mut stream = |numbers: Vec<i64>| Numbers::write(writer, &numbers, values.nulls(), pin);
        if let Some(texts) = values.as_string_view_opt() {
            return match code(texts, texts.len() / 2) {
                Some((codes, entries)) => Self::Coded {
                    codes: stream(codes),
                    entries: Text::write(writer, &entries),
                    dictionary: LazyDictionary::default(),
                },
                None => Self::Text(Text::write(writer, texts)),
            };
        }
        let mut streams = stored_streams(values).into_iter().map(stream);
        let low = streams.next().expect("every other type has a stream");
        match streams.next() {
            Some(high) => Self::Wide { low, high },
            None => Self::Narrow(low),
        }
    }

    /// Those that a read of some values takes a few pages of. Strings that are not coded have none.
    pub fn streams(&self) -> impl Iterator<Item = &Numbers> {
        let streams = match self {
            Self::Narrow(numbers) | Self::Coded { codes: numbers, .. } => [Some(numbers), None],
            Self::Wide { low, high } => [Some(low), Some(high)],
            Self::Text(_) => [None, None],
        };
        streams.into_iter().flatten()
    }

    /// The one stream of a narrow column, or the codes of a coded one.
    pub fn narrow(&self) -> Result<&Numbers> {
        if let Self::Narrow(numbers) | Self::Coded { codes: numbers, .. } = self {
            Ok(numbers)
        } else {
            Err(wrong_type())
        }
    }

    pub fn read_wide(&self, file: &Contents, at: &Selection, out: &mut Decoded<i128>) -> Result<()> {
        let Self::Wide { low, high } = self else { return Err(wrong_type()) };
        let (start, mut highs) = (out.values.len(), Decoded::with_capacity(at.len()));
        low.read(file, at, out, i128::from)?;
        high.read(file, at, &mut highs, |high| high)?;
        for (value, high) in out.values[start..].iter_mut().zip(highs.values) {
            *value = value.wrapping_add(i128::from(high) << 64);
        }
        Ok(())
    }

    pub fn read_strings(&self, file: &Contents, at: &Selection, out: &mut Strings) -> Result<()> {
        match self {
            Self::Text(text) => text.read(file, at, out),
            Self::Coded { codes, entries, dictionary } => {
                dictionary.get(file, entries)?.read(file, codes, at, out)
            }
            _ => Err(wrong_type()),
        }
    }

    /// The codes and the strings that they stand for, if this is a column of coded strings.
    pub fn coded(&self) -> Option<(&Numbers, &Text)> {
        if let Self::Coded { codes, entries, .. } = self { Some((codes, entries)) } else { None }
    }

    pub fn dictionary(&self, file: &Contents) -> Result<Arc<Dictionary>> {
        let Self::Coded { entries, dictionary, .. } = self else { return Err(wrong_type()) };
        dictionary.get(file, entries)
    }
}

/// The numbers that stand for the slots of a column of any stored type but text. Only a long decimal has two for each.
pub(crate) fn stored_streams(values: &dyn Array) -> Vec<Vec<i64>> {
    if let Some(integers) = stored_integers(values) {
        return vec![integers];
    }
    match values.data_type() {
        DataType::Boolean => vec![values.as_boolean().values().iter().map(i64::from).collect()],
        DataType::Float32 => vec![each::<Float32Type>(values, |v| v.to_bits().into())],
        DataType::Float64 => vec![each::<Float64Type>(values, |v| v.to_bits() as i64)],
        _ => vec![
            each::<Decimal128Type>(values, |v| v as i64),
            each::<Decimal128Type>(values, |v| (v.wrapping_sub((v as i64).into()) >> 64) as i64),
        ],
    }
}

/// The integer in each slot of an integer, date, timestamp or short decimal column.
pub fn stored_integers(values: &dyn Array) -> Option<Vec<i64>> {
    Some(match values.data_type() {
        DataType::Int8 => each::<Int8Type>(values, i64::from),
        DataType::Int16 => each::<Int16Type>(values, i64::from),
        DataType::Int32 => each::<Int32Type>(values, i64::from),
        DataType::Int64 => each::<Int64Type>(values, i64::from),
        DataType::Date32 => each::<Date32Type>(values, i64::from),
        DataType::Timestamp(..) => each::<TimestampMicrosecondType>(values, i64::from),
        DataType::Decimal64(..) => each::<Decimal64Type>(values, i64::from),
        DataType::Decimal128(..=SHORT_DECIMAL_DIGITS, _) => {
            each::<Decimal128Type>(values, |value| value as i64)
        }
        _ => return None,
    })
}

fn each<T: ArrowPrimitiveType>(values: &dyn Array, convert: impl Fn(T::Native) -> i64) -> Vec<i64> {
    values.as_primitive::<T>().values().iter().map(|&value| convert(value)).collect()
}

fn wrong_type() -> Error {
    Error::bug("a column was read as a type that it does not have")
}

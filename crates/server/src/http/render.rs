//! Updates as lines of JSON. A query's every round is rendered, a thousand rows at a time, so cells are
//! written straight from their Arrow arrays, with no value built in between.
//!
//! An exact result can be of any size. It is still one line, but it is rendered a piece at a time as the
//! client takes it, so the line is never whole in memory.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::FormatOptions;
use ballpark_cluster::{State, Update, checked, ranges_to_check};
use ballpark_error::{Error, Result};
use ballpark_finalize::{Answer, Bounds};
use ballpark_sql::type_name;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::cells;

const END: &[u8] = b"]}\n";
const PIECE_BYTES: usize = 512 << 10;
const FEW_ROWS: usize = 4096;
const ROWS_AT_A_TIME: usize = 1 << 16;
/// Beyond this, a JSON number is not read back exactly.
const MAX_SAFE_INTEGER: u128 = 1 << 53;

pub fn lines(
    mut updates: BoxStream<'static, Update>,
    require_welcome: impl Fn() -> Result<()>,
) -> impl Stream<Item = Bytes> {
    async_stream::stream! {
        while let Some(update) = updates.next().await {
            let mut piece = head(&update);
            for part in ranges_to_check(&update.answer.rows, ROWS_AT_A_TIME) {
                let first = part.start;
                let columns = match columns(&update.answer, part.clone()).await {
                    Ok(columns) => columns,
                    // A line that has begun cannot be taken back. Left unfinished, it is no answer to any client.
                    Err(_) if first > 0 => return,
                    Err(error) => {
                        let head = head(&Update { state: State::Failed, error: Some(error), ..update });
                        yield [&head, END].concat().into();
                        return;
                    }
                };
                for row in part {
                    if piece.len() >= PIECE_BYTES {
                        yield std::mem::take(&mut piece).into();
                        // A query that still runs will say why it fails.
                        if matches!(update.state, State::Exact | State::Stopped) && require_welcome().is_err() {
                            return;
                        }
                    }
                    piece.extend((row > 0).then_some(b','));
                    write_row(&columns, row - first, &mut piece);
                }
            }
            piece.extend(END);
            yield piece.into();
        }
    }
}

fn write_row(columns: &[Column], row: usize, out: &mut Vec<u8>) {
    out.push(b'[');
    for (at, column) in columns.iter().enumerate() {
        if at > 0 {
            out.push(b',');
        }
        column.write(row, out);
    }
    out.push(b']');
}

pub fn error(error: &Error) -> Value {
    json!({ "code": error.code, "message": error.message, "transient": error.is_transient() })
}

/// The line up to the opening bracket of its rows, which come last.
fn head(update: &Update) -> Vec<u8> {
    let mut line = fields(update).to_string().into_bytes();
    line.pop();
    line.extend(br#","rows":["#);
    line
}

/// All but the rows.
pub fn fields(update: &Update) -> Value {
    let inputs: Map<_, _> = update.inputs.iter().map(|(alias, part)| (alias.clone(), json!(part))).collect();
    let fields = update.schema.fields().iter();
    let columns: Vec<_> =
        fields.map(|field| json!({ "name": field.name(), "type": type_name(field.data_type()) })).collect();
    let mut head = json!({
        "query_id": update.query_id,
        "seq": update.seq,
        "state": update.state,
        "elapsed_ms": update.elapsed.as_millis() as u64,
        "snapshot": update.snapshot,
        "resume": update.resume,
        "inputs": inputs,
        "progress": update.progress,
        "unreachable": update.unreachable,
        "groups": update.answer.groups,
        "relative_error": update.answer.error.map(|error| error.stated),
        "rows_read": update.rows_read,
        "bytes_moved": update.bytes_moved,
        "columns": columns,
        "estimated": update.estimated,
    });
    if update.provisional.contains(&true) {
        head["provisional"] = json!(update.provisional);
    }
    if let Some(notice) = &update.notice {
        head["notice"] = json!(notice);
    }
    if let Some(failure) = &update.error {
        head["error"] = error(failure);
    }
    head
}

enum Column {
    /// Values, low bounds and high bounds.
    Estimates(Box<[Float64Array; 3]>),
    Floats(Float64Array),
    Integers(Decimal128Array),
    Booleans(BooleanArray),
    Strings(StringViewArray),
}

/// Converting a large answer takes long enough to hold up other clients, so it has a thread of its own.
async fn columns(answer: &Arc<Answer>, rows: Range<usize>) -> Result<Vec<Column>> {
    let (is_small, answer) = (answer.rows.num_rows() <= FEW_ROWS, answer.clone());
    let convert = move || {
        // Once the line has begun, it is too late to say what is wrong with the rest.
        if rows.start == 0 && rows.end < answer.rows.num_rows() {
            cells::require_writable(&answer.rows)?;
        }
        let column = |(at, array): (usize, &ArrayRef)| {
            let part = |side: &Float64Array| side.slice(rows.start, rows.len());
            let bounds = answer.bounds.get(at).and_then(Option::as_ref);
            let bounds = bounds.map(|Bounds { low, high }| Bounds { low: part(low), high: part(high) });
            Column::new(&checked(&array.slice(rows.start, rows.len()))?, bounds.as_ref())
        };
        answer.rows.columns().iter().enumerate().map(column).collect()
    };
    if is_small { convert() } else { tokio::task::spawn_blocking(convert).await.map_err(Error::bug)? }
}

impl Column {
    fn new(array: &ArrayRef, bounds: Option<&Bounds>) -> Result<Self> {
        // A sum of integers is a decimal of 38 digits, which SQL calls HUGEINT.
        const HUGEINT: DataType = DataType::Decimal128(38, 0);
        let floats = || cast(array, &DataType::Float64).map(|floats| floats.as_primitive().clone());
        if let Some(Bounds { low, high }) = bounds {
            return Ok(Self::Estimates([floats()?, low.clone(), high.clone()].into()));
        }
        Ok(match array.data_type() {
            DataType::Boolean => Self::Booleans(array.as_boolean().clone()),
            DataType::Utf8View => Self::Strings(array.as_string_view().clone()),
            kind if kind.is_floating() => Self::Floats(floats()?),
            kind if kind.is_integer() || *kind == HUGEINT => {
                Self::Integers(cast(array, &HUGEINT)?.as_primitive().clone())
            }
            _ => {
                let text = cells::texts(array, &FormatOptions::new())?;
                let nulls = array.logical_nulls();
                let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
                let text = |row| is_valid(row).then(|| text(row)).transpose();
                Self::Strings((0..array.len()).map(text).collect::<Result<_, _>>()?)
            }
        })
    }

    fn write(&self, row: usize, out: &mut Vec<u8>) {
        match self {
            Self::Estimates(parts) => {
                for (label, part) in [r#"{"value":"#, r#","low":"#, r#","high":"#].iter().zip(parts.iter()) {
                    out.extend(label.as_bytes());
                    // An infinite bound is written as null, which means the same.
                    write(&part.is_valid(row).then(|| part.value(row)), out);
                }
                out.push(b'}');
            }
            Self::Floats(floats) if floats.is_valid(row) => match floats.value(row) {
                f64::INFINITY => write("Infinity", out),
                f64::NEG_INFINITY => write("-Infinity", out),
                value if value.is_nan() => write("NaN", out),
                value => write(&value, out),
            },
            Self::Integers(integers) if integers.is_valid(row) => match integers.value(row) {
                value if value.unsigned_abs() > MAX_SAFE_INTEGER => write(&value.to_string(), out),
                value => write(&(value as i64), out),
            },
            Self::Booleans(booleans) if booleans.is_valid(row) => write(&booleans.value(row), out),
            Self::Strings(strings) if strings.is_valid(row) => write(strings.value(row), out),
            _ => out.extend(b"null"),
        }
    }
}

fn write(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) {
    serde_json::to_writer(out, value).expect("plain values can be written to memory");
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        Date32Array, Int64Array, NullArray, StringArray, TimestampMicrosecondArray, UInt64Array,
    };

    use super::*;

    fn cells(array: impl Array + 'static, bounds: Option<&Bounds>) -> Value {
        let array: ArrayRef = Arc::new(array);
        let column = Column::new(&array, bounds).unwrap();
        let cell = |row| {
            let mut out = Vec::new();
            column.write(row, &mut out);
            serde_json::from_slice::<Value>(&out).unwrap()
        };
        (0..array.len()).map(cell).collect()
    }

    #[test]
    fn plain_cells_lose_nothing() {
        let integers = Int64Array::from(vec![Some(1 << 53), Some(-(1 << 53) - 1), None]);
        assert_eq!(cells(integers, None), json!([9007199254740992_i64, "-9007199254740993", null]));
        assert_eq!(cells(UInt64Array::from(vec![u64::MAX]), None), json!(["18446744073709551615"]));
        let floats = Float64Array::from(vec![0.1 + 0.2, f64::NAN, f64::NEG_INFINITY]);
        assert_eq!(cells(floats, None), json!([0.30000000000000004, "NaN", "-Infinity"]));
        let decimals = Decimal128Array::from(vec![Some(-5), None]).with_precision_and_scale(12, 2).unwrap();
        assert_eq!(cells(decimals, None), json!(["-0.05", null]));
        assert_eq!(cells(Date32Array::from(vec![20544]), None), json!(["2026-04-01"]));
        let moments = TimestampMicrosecondArray::from(vec![1_775_032_200_000_000, 1_775_032_200_000_001]);
        assert_eq!(cells(moments, None), json!(["2026-04-01T08:30:00", "2026-04-01T08:30:00.000001"]));
        assert_eq!(cells(StringArray::from(vec![Some("a\"\n"), None]), None), json!(["a\"\n", null]));
        assert_eq!(cells(NullArray::new(1), None), json!([null]));
    }

    #[test]
    fn missing_and_infinite_bounds_are_null() {
        let bounds = Bounds { low: vec![Some(1.0), None].into(), high: vec![3.0, f64::INFINITY].into() };
        let wanted =
            json!([{"value": 2.0, "low": 1.0, "high": 3.0}, {"value": 5.0, "low": null, "high": null}]);
        assert_eq!(cells(Float64Array::from(vec![2.0, 5.0]), Some(&bounds)), wanted);
    }
}

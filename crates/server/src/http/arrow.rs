//! Updates for a client that wants its rows as Arrow, which costs either end far less than JSON.
//!
//! Each update is its line of JSON without the rows, and then one Arrow IPC stream that has them. After the answer's own
//! columns come a low and a high bound for each column that the line lists as `bounded`.

use std::ops::Range;

use arrow::array::{Array, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use ballpark_cluster::{State, Update, checked, ranges_to_check};
use ballpark_error::Result;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use serde_json::json;

use super::render;
use crate::instants;
use crate::whole::widely_known;

pub const MEDIA_TYPE: &str = "application/vnd.ballpark.arrow";
const ROWS_AT_A_TIME: usize = 8192;

pub fn frames(
    mut updates: BoxStream<'static, Update>,
    require_welcome: impl Fn() -> Result<()>,
) -> impl Stream<Item = Result<Bytes>> {
    async_stream::try_stream! {
        while let Some(update) = updates.next().await {
            let answer = &update.answer;
            let bounds = answer.bounds.iter().enumerate();
            let bounded = || bounds.clone().filter_map(|(at, bounds)| Some((at, bounds.as_ref()?)));
            let mut head = render::fields(&update);
            head["row_count"] = json!(answer.rows.num_rows());
            head["bounded"] = bounded().map(|(at, _)| at).collect();

            let mut arrays: Vec<&dyn Array> = answer.rows.columns().iter().map(AsRef::as_ref).collect();
            arrays.extend(bounded().flat_map(|(_, bounds)| [&bounds.low as &dyn Array, &bounds.high]));
            let field = |(at, array): (usize, &&dyn Array)| {
                let declared = update.schema.fields().get(at).filter(|it| it.data_type() == array.data_type());
                let of = declared.map_or_else(|| array.data_type().clone(), |it| instants::zoned_type(it));
                Field::new(at.to_string(), widely_known(&of), true)
            };
            let schema = SchemaRef::new(Schema::new(Vec::from_iter(arrays.iter().enumerate().map(field))));

            let mut writer = StreamWriter::try_new(format!("{head}\n").into_bytes(), &schema)?;
            for rows in ranges_to_check(&answer.rows, ROWS_AT_A_TIME) {
                if rows.start > 0 && matches!(update.state, State::Exact | State::Stopped) {
                    require_welcome()?;
                }
                writer.write(&piece(&arrays, &schema, rows)?)?;
                yield std::mem::take(writer.get_mut()).into();
            }
            yield writer.into_inner()?.into();
        }
    }
}

/// Texts are copied only here, since a slice of views would carry all the strings of its column.
fn piece(arrays: &[&dyn Array], schema: &SchemaRef, rows: Range<usize>) -> Result<RecordBatch> {
    let columns = arrays.iter().zip(schema.fields()).map(|(array, field)| {
        instants::convert(&checked(&array.slice(rows.start, rows.len()))?, field.data_type())
    });
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
}

//! Decoding the Arrow IPC messages that clients send. Arrow's own readers believe whatever lengths a message claims.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::convert::fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{Message, root_as_message_with_opts};
use ballpark_error::{Code, Error, Result};
use flatbuffers::VerifierOptions;

/// The parts of a message may point at one another. So all its columns could share one long name, and each get a copy.
pub fn message(metadata: &[u8]) -> Result<Message<'_>> {
    let options = VerifierOptions { max_apparent_size: 2 * metadata.len() + (4 << 20), ..Default::default() };
    root_as_message_with_opts(&options, metadata).map_err(malformed)
}

/// Of a stream's first message.
pub fn schema(metadata: &[u8]) -> Result<SchemaRef> {
    let schema = message(metadata)?.header_as_schema();
    let schema = schema.ok_or_else(|| malformed("it does not begin with a schema"))?;
    decode(|| Ok(fb_to_schema(schema).into()))
}

/// For the messages after the first.
#[derive(Default)]
pub struct Decoder {
    dictionaries: HashMap<i64, ArrayRef>,
}

impl Decoder {
    /// `None` for a dictionary, which is kept for the batches that follow.
    pub fn batch(
        &mut self,
        schema: &SchemaRef,
        metadata: &[u8],
        body: &Buffer,
    ) -> Result<Option<RecordBatch>> {
        let message = message(metadata)?;
        let (version, dictionaries) = (message.version(), &mut self.dictionaries);
        if let Some(batch) = message.header_as_record_batch() {
            require_bounded(Some(batch), body)?;
            return decode(|| read_record_batch(body, batch, schema.clone(), dictionaries, None, &version))
                .map(Some);
        }
        let dictionary = message.header_as_dictionary_batch();
        let dictionary = dictionary.ok_or_else(|| malformed("a message is of an unexpected kind"))?;
        require_bounded(dictionary.data(), body)?;
        // Values of some types take no bytes, until a dictionary is joined to its sequel.
        let mut columns = dictionary.data().and_then(|data| data.nodes()).into_iter().flatten();
        if columns.any(|column| column.length() as u64 > 8 * body.len() as u64 + 1) {
            return Err(malformed("a dictionary has more values than its body can hold"));
        }
        decode(|| read_dictionary(body, dictionary, schema, dictionaries, &version)).map(|()| None)
    }
}

/// Arrow panics on some damaged messages, such as offsets that point outside the body.
fn decode<T>(work: impl FnOnce() -> Result<T, ArrowError>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|_| malformed("a message is damaged"))?.map_err(malformed)
}

/// A compressed buffer could claim any size, and a thousand buffers could each be a copy of the whole body.
fn require_bounded(batch: Option<arrow::ipc::RecordBatch>, body: &Buffer) -> Result<()> {
    if batch.and_then(|batch| batch.compression()).is_some() {
        return Err(Error::user(Code::Unsupported, "send the Arrow stream without compression"));
    }
    let buffers = batch.and_then(|batch| batch.buffers()).into_iter().flatten();
    if buffers.map(|buffer| u128::from(buffer.length() as u64)).sum::<u128>() > body.len() as u128 {
        return Err(malformed("a message's buffers are longer than its body"));
    }
    Ok(())
}

pub fn malformed(why: impl std::fmt::Display) -> Error {
    Error::user(Code::Malformed, format!("the body is not an Arrow IPC stream: {why}"))
}

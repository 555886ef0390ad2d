//! The body of a load: an Arrow IPC stream.
//!
//! Arrow's readers take a stream that simply stops between two batches for a whole one, and believe whatever
//! lengths it claims. Either would do harm here: a client that died would have half its load committed, and
//! one message could take all the memory. So the framing is read here, and only the decoding is Arrow's.

use std::path::PathBuf;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::SchemaRef;
use axum::body::{Body, BodyDataStream};
use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::Fuse;
use tokio::time::{Instant, interval_at, timeout};

use super::spill::Spill;
use crate::door::{Held, REQUEST_BYTES, Room};
use crate::http::STALL;
use crate::ipc::{self, Decoder, malformed};

/// It is whole in memory, so on a small coordinator it may take only one part in so many of that.
const MAX_MESSAGE_BYTES: (usize, usize) = (256 << 20, 3);
/// A batch takes some 50 bytes of it for each column.
const MAX_METADATA_BYTES: usize = 16 << 20;
/// How long a message that is still arriving may keep room for which another load waits.
const PATIENCE: Duration = Duration::from_secs(2);
const CONTINUATION: [u8; 4] = [0xff; 4];

pub struct Reader {
    chunks: Chunks,
    decoder: Decoder,
    held: Held,
    /// Of the last message. Its rows may have to wait for the load's turn.
    room: Option<Room>,
    spill_dir: PathBuf,
    /// How much has come before the schema's end. That has no turn, so it is counted like any request.
    head_bytes: Option<usize>,
}

impl Reader {
    pub fn new(body: Body, held: Held, spill_dir: PathBuf) -> Self {
        let (unread, decoder, room) = Default::default();
        Self {
            chunks: Chunks { body: body.into_data_stream().fuse(), unread },
            decoder,
            held,
            room,
            spill_dir,
            head_bytes: Some(REQUEST_BYTES),
        }
    }

    pub async fn schema(&mut self) -> Result<SchemaRef> {
        let (metadata, _) = self.message().await?.ok_or_else(|| malformed("it has no schema"))?;
        self.head_bytes = None;
        ipc::schema(&metadata)
    }

    /// `None` only at the end-of-stream marker, with nothing after it.
    pub async fn batch(&mut self, schema: &SchemaRef) -> Result<Option<RecordBatch>> {
        while let Some((metadata, body)) = self.message().await? {
            if let Some(batch) = self.decoder.batch(schema, &metadata, &body)? {
                return Ok(Some(batch));
            }
        }
        if self.chunks.refill().await? {
            Err(malformed("it goes on after its end-of-stream marker"))
        } else {
            Ok(None)
        }
    }

    /// The next message's metadata and body.
    async fn message(&mut self) -> Result<Option<(Buffer, Buffer)>> {
        let prefix = self.take(8).await?;
        let (marker, length) = prefix.split_at(4);
        if marker != CONTINUATION {
            return Err(malformed("a message does not begin with the continuation marker"));
        }
        let length = u32::from_le_bytes(length.try_into().expect("four bytes"));
        if length == 0 {
            return Ok(None);
        }
        if self.head_bytes.is_none() && length as usize > MAX_METADATA_BYTES {
            return Err(malformed("the description of a batch is too long"));
        }
        let metadata = self.take(length as usize).await?;
        let length = ipc::message(&metadata)?.bodyLength();
        let body = self.take(usize::try_from(length).map_err(malformed)?).await?;
        Ok(Some((metadata, body)))
    }

    async fn take(&mut self, length: usize) -> Result<Buffer> {
        let most = MAX_MESSAGE_BYTES.0.min(ballpark_memory::total() / MAX_MESSAGE_BYTES.1);
        if length > most {
            let limit = most >> 20;
            return Err(Error::user(
                Code::TooLarge,
                format!("a batch is over {limit} MiB; send smaller batches"),
            ));
        }
        match &mut self.head_bytes {
            Some(bytes) => {
                *bytes += length;
                self.held.resize(*bytes)?;
            }
            // Loads that waited while they held room could wait for each other.
            None => {
                self.room = None;
                self.room = self.held.room_for_rows(length).await;
            }
        }
        let mut taken = MutableBuffer::with_capacity(length);
        let (mut looks, mut may_spill) = (interval_at(Instant::now() + PATIENCE, PATIENCE), true);
        while taken.len() < length {
            let outstayed = async {
                let Some(room) = &self.room else { return std::future::pending().await };
                looks.tick().await;
                while !room.is_wanted() {
                    looks.tick().await;
                }
            };
            tokio::select! {
                bytes = self.chunks.next(length - taken.len()) => taken.extend_from_slice(&bytes?),
                () = outstayed, if may_spill => {
                    (taken, may_spill) = (self.by_way_of_disk(taken, length).await?, false);
                }
            }
        }
        Ok(taken.into())
    }

    /// Gives up its room until the rest has come, or the disk takes no more.
    async fn by_way_of_disk(&mut self, taken: MutableBuffer, length: usize) -> Result<MutableBuffer> {
        let Ok(mut spill) = Spill::of(&taken, self.spill_dir.clone()).await else { return Ok(taken) };
        drop((taken, self.room.take()));
        let mut unwritten = Bytes::new();
        while spill.length < length && unwritten.is_empty() {
            let bytes = self.chunks.next(length - spill.length).await?;
            if spill.append(&bytes).await.is_err() {
                unwritten = bytes;
            }
        }
        self.room = self.held.room_for_rows(length).await;
        let mut taken = spill.into_buffer(length).await?;
        taken.extend_from_slice(&unwritten);
        Ok(taken)
    }
}

struct Chunks {
    body: Fuse<BodyDataStream>,
    unread: Bytes,
}

impl Chunks {
    /// At least one byte. Nothing is lost if it is dropped while it waits.
    async fn next(&mut self, most: usize) -> Result<Bytes> {
        if !self.refill().await? {
            return Err(Error::user(Code::Truncated, "the load ended before its end-of-stream marker"));
        }
        Ok(self.unread.split_to(self.unread.len().min(most)))
    }

    /// Whether there is more to read.
    async fn refill(&mut self) -> Result<bool> {
        let broken = |why: &dyn std::fmt::Display| {
            Error::transient(Code::Truncated, format!("the load broke off: {why}"))
        };
        while self.unread.is_empty() {
            match timeout(STALL, self.body.next()).await.map_err(|error| broken(&error))? {
                Some(chunk) => self.unread = chunk.map_err(|error| broken(&error))?,
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::record_batch;
    use arrow::ipc::writer::StreamWriter;

    use super::*;

    fn stream() -> Vec<u8> {
        let batch = record_batch!(("n", Int64, [1, 2, 3]), ("word", Utf8, ["a", "bc", "def"])).unwrap();
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
        for part in [batch.clone(), batch.slice(0, 0), batch] {
            writer.write(&part).unwrap();
        }
        writer.into_inner().unwrap()
    }

    async fn rows(bytes: &[u8]) -> Result<usize> {
        let chunks: Vec<Result<_>> = bytes.chunks(7).map(|chunk| Ok(chunk.to_vec())).collect();
        let held = crate::door::Door::new(Default::default()).arrive([127, 0, 0, 1].into()).hold();
        let mut reader =
            Reader::new(Body::from_stream(futures::stream::iter(chunks)), held, std::env::temp_dir());
        let schema = reader.schema().await?;
        let mut rows = 0;
        while let Some(batch) = reader.batch(&schema).await? {
            rows += batch.num_rows();
        }
        Ok(rows)
    }

    #[tokio::test]
    async fn only_a_whole_stream_ends_without_error() {
        let whole = stream();
        assert_eq!(rows(&whole).await, Ok(6));
        for length in 0..whole.len() {
            assert_eq!(
                rows(&whole[..length]).await.unwrap_err().code.as_str(),
                "truncated",
                "cut at {length}"
            );
        }
        assert_eq!(rows(&whole.repeat(2)).await.unwrap_err().code.as_str(), "malformed");
    }

    #[tokio::test]
    async fn damage_is_never_a_crash() {
        for at in 0..stream().len() {
            let mut damaged = stream();
            damaged[at] ^= 0xff;
            if let Err(error) = rows(&damaged).await {
                assert_eq!(error.kind, ballpark_error::Kind::User, "byte {at}: {error}");
            }
        }
    }
}

//! The bytes of a Parquet file as the library reads them, with a look at each page first.
//!
//! A few kilobytes may decompress to gigabytes. The library reserves whatever a header claims, and with some codecs it
//! decompresses to the end whatever the claim.

use std::io::{self, Cursor, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use parquet::basic::Compression;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use super::deltas;
use super::footer::Page;
use super::parquet::MOST_READERS;
use crate::object::Object;

/// Some writers make pages of nearly this size unasked.
const USUAL_PAGE_BYTES: usize = 128 << 20;
/// A header is short, unless it has the least and the greatest of some long values.
const HEADER_BYTES: [u64; 4] = [1 << 10, 32 << 10, 1 << 20, 64 << 20];
/// An entry of a dictionary takes at most so much once decoded, besides its text.
const ENTRY_BYTES: u64 = 16;
/// The same for a text in a delta encoding.
const LENGTHS_BYTES: u64 = 8;

#[derive(Clone)]
pub struct Chunks {
    pub object: Arc<Object>,
    footer: Option<Arc<ParquetMetaData>>,
    /// Where each codec that does not keep to a header's claim is used. A falsified footer may name several for one place.
    unbounded: Arc<[(Unbounded, Range<u64>)]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Unbounded {
    Gzip,
    Brotli,
    Lz4,
}

impl Unbounded {
    fn of(column: &ColumnChunkMetaData) -> Option<(Self, Range<u64>)> {
        let codec = match column.compression() {
            Compression::GZIP(_) => Self::Gzip,
            Compression::BROTLI(_) => Self::Brotli,
            Compression::LZ4 => Self::Lz4,
            _ => return None,
        };
        Some((codec, place_of(column)))
    }

    /// Other trouble is left for the library to find, since the bytes may be in another format that it knows.
    fn gives_over(self, most: u64, stored: impl Read) -> bool {
        let decoder: Box<dyn Read> = match self {
            Self::Gzip => Box::new(flate2::read::MultiGzDecoder::new(stored)),
            Self::Brotli => Box::new(brotli::Decompressor::new(stored, 32 << 10)),
            Self::Lz4 => Box::new(lz4_flex::frame::FrameDecoder::new(stored)),
        };
        io::copy(&mut decoder.take(most + 1), &mut io::sink()).is_ok_and(|bytes| bytes > most)
    }
}

fn place_of(column: &ColumnChunkMetaData) -> Range<u64> {
    let start = column.dictionary_page_offset().unwrap_or(column.data_page_offset()) as u64;
    start..start.saturating_add(column.compressed_size() as u64)
}

fn columns_in(footer: Option<&ParquetMetaData>) -> impl Iterator<Item = &ColumnChunkMetaData> {
    footer.into_iter().flat_map(ParquetMetaData::row_groups).flat_map(RowGroupMetaData::columns)
}

impl Chunks {
    pub fn new(object: &Arc<Object>, footer: Option<Arc<ParquetMetaData>>) -> Self {
        let columns = columns_in(footer.as_deref()).filter_map(Unbounded::of);
        let in_order = columns.sorted_by_key(|(codec, place)| (*codec as u8, place.start));
        let joined = in_order.coalesce(|a, b| match a.0 == b.0 && b.1.start <= a.1.end {
            true => Ok((a.0, a.1.start..a.1.end.max(b.1.end))),
            false => Err((a, b)),
        });
        Self { object: object.clone(), unbounded: joined.collect(), footer }
    }

    /// Whether the page of so many bytes that begins here has at most so many texts in a delta encoding.
    fn has_few_deltas(&self, start: u64, bytes: u64, most: u64) -> Result<bool, ParquetError> {
        let stored = Arc::new(self.get_bytes(start, bytes as usize)?);
        for column in columns_in(self.footer.as_deref()).filter(|it| place_of(it).contains(&start)) {
            let alone =
                column.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(0);
            let alone = alone.set_total_compressed_size(bytes as i64).build()?;
            let page = SerializedPageReader::new(stored.clone(), &alone, 0, None)?.next().transpose()?;
            if page.is_some_and(|page| !deltas::has_at_most(most, &page, column.column_descr())) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The header that begins here, unless its page would take more memory than a reader has.
    fn header(&self, start: u64) -> io::Result<Vec<u8>> {
        let mut header = Vec::new();
        let mut lengths = HEADER_BYTES.into_iter();
        let page = loop {
            let length = lengths.next().ok_or_else(|| io::Error::other("a page's header is malformed"))?;
            let had = header.len() as u64;
            self.object.reader(start + had).take(length - had).read_to_end(&mut header)?;
            if let Some(page) = Page::read(&header) {
                break page;
            }
        };
        let most = (ballpark_memory::total() / MOST_READERS).max(USUAL_PAGE_BYTES) as u64;
        let bytes = page.decompressed_bytes.max(page.stored_bytes);
        // Each entry of a true dictionary takes a byte at least.
        if page.entries > bytes.max(1) && page.entries * ENTRY_BYTES > USUAL_PAGE_BYTES as u64 / 8 {
            return Err(io::Error::other("a page has fewer values than its header says"));
        }
        if bytes > most {
            let advice = "write it with smaller pages";
            let message = format!("a page of {} MiB does not fit its reader's memory; {advice}", bytes >> 20);
            return Err(io::Error::other(message));
        }
        for (codec, _) in self.unbounded.iter().filter(|(_, place)| place.contains(&start)) {
            let stored = self.object.reader(start + page.header_bytes + page.level_bytes);
            if codec.gives_over(bytes, stored.take(page.stored_bytes.saturating_sub(page.level_bytes))) {
                return Err(io::Error::other("a page is larger than its header says"));
            }
        }
        if page.has_deltas
            && !self.has_few_deltas(start, page.header_bytes + page.stored_bytes, most / LENGTHS_BYTES)?
        {
            return Err(io::Error::other(
                "a page is malformed, or has more texts than fit its reader's memory; write it with smaller pages",
            ));
        }
        header.truncate(page.header_bytes as usize);
        Ok(header)
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.object.bytes
    }
}

/// The library reads only headers this way. It also asks for places where there is none, and reads nothing there.
pub struct Header {
    chunks: Chunks,
    start: u64,
    checked: Option<Cursor<Vec<u8>>>,
}

impl Read for Header {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.checked {
            Some(header) => header.read(buffer),
            None => self.checked.insert(Cursor::new(self.chunks.header(self.start)?)).read(buffer),
        }
    }
}

impl ChunkReader for Chunks {
    type T = Header;

    fn get_read(&self, start: u64) -> Result<Header, ParquetError> {
        Ok(Header { chunks: self.clone(), start, checked: None })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        if start.saturating_add(length as u64) > self.object.bytes {
            return Err(ParquetError::EOF("a page lies beyond the end".into()));
        }
        let mut bytes = vec![0; length];
        self.object.reader(start).read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

//! The files of a spool as memory, and the safe way to read rows from them.
//!
//! The kernel may drop a mapped page at any time, and fetch it again from a disk that has since gone bad. So rows that may
//! be of a spool are only sliced and passed on, and whoever needs their values takes them through [`checked`] or
//! [`checked_pieces`]. Those copy the bytes, and then compare the copy with checksums that never left memory. Rows that
//! lie in no such file pass as they are.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, ByteView, MAX_INLINE_VIEW_LEN, RecordBatch, RecordBatchOptions,
    StringViewArray, make_array,
};
use arrow::buffer::{Buffer, MutableBuffer};
use ballpark_error::Result;
use bytes::Bytes;
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64;

use crate::node::damaged_spill;

/// Each block of a file has a checksum of its own.
pub const BLOCK_BYTES: usize = 16 << 10;
/// About the most that a piece copies, unless one row has more.
const PIECE_BYTES: usize = 1 << 20;

/// By the address of its first byte.
static FILES: RwLock<BTreeMap<usize, Arc<Mapped>>> = RwLock::new(BTreeMap::new());

struct Mapped {
    bytes: Bytes,
    checksums: Vec<u64>,
}

/// Keeps a file listed for as long as any array is a view of it.
struct Listed(Arc<Mapped>);

impl AsRef<[u8]> for Listed {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        FILES.write().remove(&self.0.bytes.as_ptr().addr());
    }
}

/// All of it is checked at once too, while the attempt can still be made again.
pub fn map(file: &File, checksums: Vec<u64>) -> Result<Buffer> {
    let bytes = ballpark_storage::map_file(file)?;
    if bytes.len().div_ceil(BLOCK_BYTES) != checksums.len() {
        return Err(damaged_spill());
    }
    for (block, checksum) in bytes.chunks(BLOCK_BYTES).zip(&checksums) {
        ballpark_memory::carry_on()?;
        (xxh3_64(block) == *checksum).then_some(()).ok_or_else(damaged_spill)?;
    }
    let mapped = Arc::new(Mapped { bytes, checksums });
    FILES.write().insert(mapped.bytes.as_ptr().addr(), mapped.clone());
    Ok(Bytes::from_owner(Listed(mapped)).into())
}

/// The file that the bytes lie in, and where.
fn file_of(bytes: &[u8]) -> Option<(Arc<Mapped>, usize)> {
    let (files, address) = (FILES.read(), bytes.as_ptr().addr());
    let (start, file) = files.range(..=address).next_back()?;
    (address - start < file.bytes.len()).then(|| (file.clone(), address - start))
}

fn copied(buffer: &Buffer, part: Range<usize>) -> Result<Buffer> {
    let part = buffer.slice_with_length(part.start, part.len());
    let Some((file, start)) = file_of(&part) else { return Ok(part) };
    let blocks = start / BLOCK_BYTES..(start + part.len()).div_ceil(BLOCK_BYTES);
    let whole = &file.bytes[blocks.start * BLOCK_BYTES..file.bytes.len().min(blocks.end * BLOCK_BYTES)];
    if whole.len() > 4 * PIECE_BYTES {
        ballpark_memory::afford(whole.len())?;
    }
    let mut copy = MutableBuffer::with_capacity(whole.len());
    copy.extend_from_slice(whole);
    if !copy.chunks(BLOCK_BYTES).map(xxh3_64).eq(file.checksums[blocks].iter().copied()) {
        return Err(damaged_spill());
    }
    Ok(Buffer::from(copy).slice_with_length(start % BLOCK_BYTES, part.len()))
}

pub fn is_mapped(array: &ArrayRef) -> bool {
    match array.as_string_view_opt() {
        Some(texts) => file_of(texts.views().inner()).is_some(),
        None => array.data_type().is_primitive() && file_of(&array.to_data().buffers()[0]).is_some(),
    }
}

/// What the rows keep in memory, with all that they were sliced from. Thousands of buffers of text may be slices of one
/// worker's reply, which counts once.
pub fn unmapped_bytes(rows: &RecordBatch) -> usize {
    let mut counted = HashSet::new();
    let bytes = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) => {
            let buffers = texts.data_buffers().iter().chain([texts.views().inner()]);
            let buffers = buffers.chain(texts.nulls().map(|nulls| nulls.buffer()));
            buffers.filter(|buffer| counted.insert(buffer.data_ptr())).map(|buffer| buffer.capacity()).sum()
        }
        None => column.get_buffer_memory_size(),
    };
    rows.columns().iter().filter(|it| !is_mapped(it)).map(bytes).sum()
}

/// What the rows take while a client is sent them: their own memory, and a piece both as it is and as it is written.
pub fn bytes_to_send(rows: &RecordBatch) -> usize {
    let held = unmapped_bytes(rows);
    held + 2 * if rows.columns().iter().any(is_mapped) { PIECE_BYTES } else { held.min(PIECE_BYTES) }
}

/// The same values, in memory.
pub fn checked(array: &ArrayRef) -> Result<ArrayRef> {
    if !is_mapped(array) {
        return Ok(array.clone());
    }
    if let Some(texts) = array.as_string_view_opt() {
        return Ok(Arc::new(checked_texts(texts)?));
    }
    let data = array.to_data();
    let values = copied(&data.buffers()[0], 0..data.buffers()[0].len())?;
    Ok(make_array(data.into_builder().buffers(vec![values]).build()?))
}

fn checked_texts(texts: &StringViewArray) -> Result<StringViewArray> {
    let views = texts.views().inner();
    let views = copied(views, 0..views.len())?;
    let views: &[u128] = views.typed_data();
    let long = |(row, &view): (usize, &u128)| {
        Some(ByteView::from(view)).filter(|view| view.length > MAX_INLINE_VIEW_LEN && texts.is_valid(row))
    };
    // For each buffer that is used: its new number, and the part of it that is.
    let mut used = BTreeMap::<u32, (u32, Range<u32>)>::new();
    for view in views.iter().enumerate().filter_map(long) {
        let (start, end) = (view.offset, view.offset + view.length);
        let (_, part) = used.entry(view.buffer_index).or_insert((0, start..end));
        *part = part.start.min(start)..part.end.max(end);
    }
    let mut buffers = Vec::new();
    for (&old, (new, part)) in &mut used {
        *new = buffers.len() as u32;
        buffers.push(copied(&texts.data_buffers()[old as usize], part.start as usize..part.end as usize)?);
    }
    let moved = |(row, view)| match long((row, view)) {
        Some(view) => {
            let (new, part) = &used[&view.buffer_index];
            view.with_buffer_index(*new).with_offset(view.offset - part.start).as_u128()
        }
        None if texts.is_null(row) => 0,
        None => *view,
    };
    Ok(StringViewArray::try_new(
        views.iter().enumerate().map(moved).collect(),
        buffers,
        texts.nulls().cloned(),
    )?)
}

/// The same rows, in memory.
pub fn checked_rows(rows: &RecordBatch) -> Result<RecordBatch> {
    let columns = rows.columns().iter().map(checked).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
}

/// The rows in ranges of at most so many, each of which is small enough to be checked, or written out.
pub fn ranges_to_check(rows: &RecordBatch, most_rows: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    let mapped = || rows.columns().iter().filter(|column| is_mapped(column));
    let texts: Vec<_> = mapped().filter_map(|it| Some(it.as_string_view_opt()?.views().clone())).collect();
    let (fixed_bytes, count, mut start) = (size_of::<u64>() * mapped().count(), rows.num_rows(), 0_usize);
    let in_memory: Vec<_> = rows.columns().iter().filter(|it| !is_mapped(it)).cloned().collect();
    std::iter::from_fn(move || {
        // A damaged length only moves the end of a range.
        let mut bytes = 0;
        let has_room = |row: &usize| {
            let had_room = bytes < PIECE_BYTES;
            bytes += fixed_bytes + texts.iter().map(|views| views[*row] as u32 as usize).sum::<usize>();
            had_room
        };
        let most = start..count.min(start.saturating_add(most_rows));
        let taken = if fixed_bytes == 0 { most.len() } else { most.take_while(has_room).count() };
        let slices: Vec<_> = in_memory.iter().map(|column| column.slice(start, taken)).collect();
        let taken =
            if slices.is_empty() { taken } else { ballpark_memory::rows_within(&slices, PIECE_BYTES).0 };
        start += taken;
        (taken > 0).then_some(start - taken..start)
    })
}

/// The same rows in memory, at most so many at a time.
pub fn checked_pieces(rows: RecordBatch, most_rows: usize) -> impl Iterator<Item = Result<RecordBatch>> {
    ranges_to_check(&rows, most_rows).map(move |range| checked_rows(&rows.slice(range.start, range.len())))
}

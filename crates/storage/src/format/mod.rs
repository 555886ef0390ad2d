//! The bytes of a segment.
//!
//! A sample reads a few thousand rows from the middle of a file, and sometimes only a dozen. So values lie
//! in small pages that are found by arithmetic, checked one by one, and unpacked straight from the mapped
//! file. There is no general-purpose compression and nothing to parse on the way.
//!
//! ```text
//! the pages of each stream | footer | footer length | footer CRC | file CRC | version | "BALLPARK"
//! ```
//!
//! The footer is postcard, and any bytes at its end are ignored. The four numbers after it are little-endian u32. No byte is trusted: whatever a
//! file holds, reading it gives values or the transient error `corrupt`.

mod ahead;
mod coded;
mod column;
mod divisor;
mod grid;
mod line;
mod needs;
mod numbers;
mod packed;
mod page_bits;
mod pages;
mod picking;
mod pinned;
mod runs;
mod selection;
mod sweep;
mod text;

use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use ahead::Ahead;
pub(crate) use coded::code;
pub use coded::tidy_dictionaries;
pub use column::stored_integers;
pub(crate) use column::{Column, Encoding, Outliers, Searches, stored_streams};
pub(crate) use line::Line;
pub(crate) use needs::{Need, fetch};
pub use numbers::PAGE_VALUES;
pub(crate) use numbers::{Decoded, Numbers, common_step};
pub(crate) use packed::Packed;
pub(crate) use page_bits::{PageBits, SPARE_VALUES};
pub use page_bits::{PageWords, slots as page_slots};
pub(crate) use pages::Writer;
#[cfg(target_arch = "x86_64")]
pub(crate) use picking::look_up;
pub(crate) use pinned::MOST_READ_TOGETHER;
pub(crate) use runs::{Runs, repeat_runs};
pub(crate) use selection::Selection;
pub use sweep::Page;
pub(crate) use sweep::Sweep;
pub(crate) use text::Strings;

use crate::keys::Counted;
use crate::paging::Contents;
use crate::{ColumnStats, Position, SegmentInfo};

const MAGIC: [u8; 8] = *b"BALLPARK";
const VERSION: u32 = 12;
const TRAILER_BYTES: usize = 24;
/// This much is read with the trailer. Only a longer footer takes a second request.
const LIKELY_FOOTER_BYTES: usize = 4 << 10;

/// Bounds the memory that building or compacting one segment takes, and the cost of copying it.
pub(crate) const MAX_ROWS: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) struct Footer {
    /// Its `bytes` is filled in on reading.
    pub info: SegmentInfo,
    pub runs: Runs,
    pub columns: Vec<Column>,
    pub hot_keys: Vec<Position>,
    pub counted: Counted,
    /// Its length in the file, which is filled in on reading.
    #[serde(skip)]
    pub length: usize,
}

impl Footer {
    /// Completes the file.
    pub fn write(&self, writer: Writer) -> Result<Bytes> {
        let footer = postcard::to_stdvec(self).map_err(Error::bug)?;
        let mut file = writer.into_bytes()?;
        file.extend(&footer);
        file.extend((footer.len() as u32).to_le_bytes());
        file.extend(crc32fast::hash(&footer).to_le_bytes());
        file.extend(crc32fast::hash(&file).to_le_bytes());
        file.extend(VERSION.to_le_bytes());
        file.extend(MAGIC);
        Ok(file.into())
    }

    pub fn read(file: &Contents) -> Result<Self> {
        let (body, [length, checksum, _, version]) = split_trailer(file)?;
        // Transient, because a damaged version looks the same, and another copy may be sound.
        if version != VERSION {
            return Err(corrupt(&format!(
                "it claims format version {version}, and this Ballpark reads only version {VERSION}"
            )));
        }
        let start = body.len().checked_sub(length as usize);
        start.map_or(Ok(()), |start| file.fetch(start..body.len()))?;
        let footer = start.map(|start| body[start..].to_vec());
        let footer = footer.filter(|footer| crc32fast::hash(footer) == checksum);
        let footer = footer.ok_or_else(|| corrupt("its footer fails its checksum"))?;
        let footer = postcard::from_bytes::<Self>(&footer).ok().filter(Self::is_consistent);
        let mut footer = footer.ok_or_else(|| corrupt("its footer is malformed"))?;
        (footer.info.bytes, footer.length) = (file.len() as u64, length as usize);
        footer.columns.shrink_to_fit();
        Ok(footer)
    }

    /// About how much it takes once it is decoded. The statistics are unpacked for the file, and again for each other shape that
    /// it is read in. Its lists of keys and rows have numbers that are a few times as long as in the file.
    pub fn memory(&self) -> usize {
        self.columns.len() * (size_of::<Column>() + 2 * size_of::<ColumnStats>()) + 3 * self.length
    }

    fn is_consistent(&self) -> bool {
        let rows = self.info.stored_rows;
        rows <= MAX_ROWS as u64
            && rows == u64::from(self.runs.rows())
            && self.columns.len() == self.info.columns[..].len()
    }
}

/// Checks the bytes that [`Footer::read`] does not.
pub(crate) fn verify(file: &Contents) -> Result<()> {
    let (body, [_, _, checksum, _]) = split_trailer(file)?;
    let mut crc = crc32fast::Hasher::new();
    file.stream(0..body.len() + 8, |piece| crc.update(piece))?;
    if crc.finalize() != checksum {
        return Err(corrupt("the file fails its checksum"));
    }
    Ok(())
}

fn split_trailer(file: &Contents) -> Result<(&[u8], [u32; 4])> {
    file.fetch(file.len().saturating_sub(LIKELY_FOOTER_BYTES)..file.len())?;
    let split = file.split_last_chunk::<TRAILER_BYTES>().filter(|(_, trailer)| trailer.ends_with(&MAGIC));
    let (body, trailer) = split.ok_or_else(|| corrupt("the file is cut short, or is no segment"))?;
    let (numbers, _) = trailer.as_chunks();
    Ok((body, std::array::from_fn(|index| u32::from_le_bytes(numbers[index]))))
}

#[cold]
fn corrupt(what: &str) -> Error {
    Error::transient(Code::Corrupt, format!("this copy cannot be read: {what}"))
}

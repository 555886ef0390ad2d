//! The counts inside a Parquet page of texts in a delta encoding.
//!
//! The library decodes the lengths of all of a page's texts at once, and ten bytes can stand for billions of them.

use parquet::basic::Encoding;
use parquet::column::page::Page;
use parquet::schema::types::ColumnDescriptor;

/// Whether the page has at most so many texts. A malformed one has not.
pub fn has_at_most(most: u64, page: &Page, column: &ColumnDescriptor) -> bool {
    let lists = match page.encoding() {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => return true,
    };
    values_of(page, column).is_some_and(|mut rest| {
        rest.is_empty() || (0..lists).all(|_| skip_lengths(&mut rest, most).is_some())
    })
}

/// What follows its levels.
fn values_of<'a>(page: &'a Page, column: &ColumnDescriptor) -> Option<&'a [u8]> {
    let mut rest = &page.buffer()[..];
    match *page {
        Page::DataPage { num_values, rep_level_encoding, def_level_encoding, .. } => {
            let levels =
                [(column.max_rep_level(), rep_level_encoding), (column.max_def_level(), def_level_encoding)];
            for (highest, encoding) in levels.into_iter().filter(|it| it.0 > 0) {
                let bytes = match encoding {
                    Encoding::RLE => 4 + u32::from_le_bytes(*rest.first_chunk()?) as usize,
                    _ => (num_values as usize * (highest.ilog2() as usize + 1)).div_ceil(8),
                };
                rest = rest.get(bytes..)?;
            }
            Some(rest)
        }
        Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
            rest.get(rep_levels_byte_len as usize + def_levels_byte_len as usize..)
        }
        Page::DictionaryPage { .. } => None,
    }
}

/// A header with the first number, and then blocks, each with its least difference and the width of each miniblock.
fn skip_lengths(rest: &mut &[u8], most: u64) -> Option<()> {
    let [block, miniblocks, count, _] = [varint(rest)?, varint(rest)?, varint(rest)?, varint(rest)?];
    let each = block.checked_div(miniblocks).filter(|&each| each > 0 && count <= most)?;
    let mut left = count.saturating_sub(1);
    while left > 0 {
        varint(rest)?;
        for &width in rest.split_off(..miniblocks as usize)?.iter().take(left.div_ceil(each) as usize) {
            rest.split_off(..(each.checked_mul(width.into())? / 8) as usize)?;
        }
        left = left.saturating_sub(each * miniblocks);
    }
    Some(())
}

fn varint(rest: &mut &[u8]) -> Option<u64> {
    let bytes = rest.split_off(..=rest.iter().take(10).position(|byte| byte & 0x80 == 0)?)?;
    Some(bytes.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f)))
}

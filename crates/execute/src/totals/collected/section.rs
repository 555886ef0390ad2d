//! Some values of one group, as bytes. Each value is a 64-bit *word*, but for texts that fit none.
//!
//! ```text
//! form (1 byte) | bytes of a number (1) | bytes of the body (4) | least word (8) | span (4) | body
//! ```

use ballpark_error::{Code, Error, Result};
use ballpark_storage::vectorized;

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// Each number is a word's distance from the least.
    List,
    /// Each number has a bit for each of 64 words, from a least that is a multiple of 64.
    Bitmap,
    /// Each number says how often one word occurs, from the least on.
    Counts,
    /// The body is a [list of texts](ballpark_storage::text_list).
    Texts,
}

#[derive(Clone, Copy)]
pub struct Section<'a> {
    pub form: Form,
    width: u8,
    pub least: i64,
    /// No word is further from the least, unless this is `u32::MAX`.
    span: u32,
    pub body: &'a [u8],
}

impl<'a> Section<'a> {
    /// Takes the first of some sections.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (&[form, width], rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (least, rest) = rest.split_first_chunk()?;
        let (span, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        *bytes = rest;
        let form = *[Form::List, Form::Bitmap, Form::Counts, Form::Texts].get(usize::from(form))?;
        Some(Self { form, width, least: i64::from_le_bytes(*least), span: u32::from_le_bytes(*span), body })
    }

    pub fn of_texts(body: &'a [u8]) -> Self {
        Self { form: Form::Texts, width: 1, least: 0, span: 0, body }
    }

    pub fn numbers(&self) -> usize {
        self.body.len() >> self.width.trailing_zeros()
    }

    #[inline(always)]
    pub fn each_number(&self, mut take: impl FnMut(usize, u64)) {
        #[inline(always)]
        fn each<const WIDTH: usize>(body: &[u8], take: &mut impl FnMut(usize, u64)) {
            for (nth, bytes) in body.as_chunks::<WIDTH>().0.iter().enumerate() {
                let mut number = [0; 8];
                number[..WIDTH].copy_from_slice(bytes);
                take(nth, u64::from_le_bytes(number));
            }
        }
        match self.width {
            1 => each::<1>(self.body, &mut take),
            2 => each::<2>(self.body, &mut take),
            4 => each::<4>(self.body, &mut take),
            _ => each::<8>(self.body, &mut take),
        }
    }

    /// Of a list or a bitmap: each word's distance from `origin`.
    #[inline(always)]
    pub fn each_distance(&self, origin: i64, mut take: impl FnMut(u64)) {
        let first = self.least.wrapping_sub(origin) as u64;
        if self.form == Form::List {
            return self.each_number(|_, distance| take(first.wrapping_add(distance)));
        }
        self.each_number(|nth, mut bits| {
            while bits != 0 {
                take(first.wrapping_add(64 * nth as u64 + u64::from(bits.trailing_zeros())));
                bits &= bits - 1;
            }
        });
    }

    pub fn write(&self, out: &mut Vec<u8>) -> Result<()> {
        self.write_header(self.body.len(), out)?;
        out.extend_from_slice(self.body);
        Ok(())
    }

    fn write_header(&self, length: usize, out: &mut Vec<u8>) -> Result<()> {
        let too_long = |_| Error::user(Code::TooLarge, "one group's values need over 4 GiB");
        out.extend_from_slice(&[self.form as u8, self.width]);
        out.extend_from_slice(&u32::try_from(length).map_err(too_long)?.to_le_bytes());
        out.extend_from_slice(&self.least.to_le_bytes());
        out.extend_from_slice(&self.span.to_le_bytes());
        Ok(())
    }
}

/// The least word of some sections that hold words, and how far the greatest is from it, unless that is very far.
pub fn range_of(sections: &[Section]) -> Option<(i64, usize)> {
    let least = sections.iter().map(|it| it.least).min()?;
    let span = sections.iter().map(|it| it.least.abs_diff(least).saturating_add(it.span.into())).max()?;
    (span < u32::MAX.into()).then_some((least, span as usize))
}

pub fn write_list(words: &[i64], out: &mut Vec<u8>) -> Result<()> {
    if words.is_empty() {
        return Ok(());
    }
    vectorized(
        #[inline(always)]
        || {
            let (mut least, mut greatest) = (i64::MAX, i64::MIN);
            for &word in words {
                (least, greatest) = (least.min(word), greatest.max(word));
            }
            let span = greatest.abs_diff(least);
            write((Form::List, least, span), words, span, |word| word.wrapping_sub(least) as u64, out)
        },
    )
}

pub fn write_bitmap(least: i64, bitmap: &[u64], out: &mut Vec<u8>) -> Result<()> {
    write((Form::Bitmap, least, 64 * bitmap.len() as u64 - 1), bitmap, u64::MAX, |bits| bits, out)
}

pub fn write_counts(least: i64, counts: &[u64], out: &mut Vec<u8>) -> Result<()> {
    let largest = counts.iter().fold(0, |all, count| all | count);
    write((Form::Counts, least, counts.len() as u64 - 1), counts, largest, |count| count, out)
}

/// One number for each of the values, none of which is over `largest`.
#[inline(always)]
fn write<T: Copy>(
    (form, least, span): (Form, i64, u64),
    values: &[T],
    largest: u64,
    number: impl Fn(T) -> u64,
    out: &mut Vec<u8>,
) -> Result<()> {
    #[inline(always)]
    fn fill<T: Copy, const WIDTH: usize>(body: &mut [u8], values: &[T], number: impl Fn(T) -> u64) {
        for (bytes, &value) in body.as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
            bytes.copy_from_slice(&number(value).to_le_bytes()[..WIDTH]);
        }
    }
    let width = ((largest | 1).ilog2() as u8 / 8 + 1).next_power_of_two();
    let length = usize::from(width) * values.len();
    Section { form, width, least, span: span.try_into().unwrap_or(u32::MAX), body: &[] }
        .write_header(length, out)?;
    let start = out.len();
    out.resize(start + length, 0);
    match width {
        1 => fill::<T, 1>(&mut out[start..], values, number),
        2 => fill::<T, 2>(&mut out[start..], values, number),
        4 => fill::<T, 4>(&mut out[start..], values, number),
        _ => fill::<T, 8>(&mut out[start..], values, number),
    }
    Ok(())
}

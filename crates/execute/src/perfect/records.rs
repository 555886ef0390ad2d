//! Rows of integers, each in as few bits as its fields need.
//!
//! A cost from 100 to 9,000,000 takes 24 bits and a tariff from 1 to 500,000 takes 19, so a record of both is six bytes,
//! and one read from memory finds it all. A record of more than 64 bits has a word in each of several *planes*.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The least and the greatest value of a field.
pub type Span = (i64, i64);

/// Some records, ready to be read or written: for each plane, a word of each.
pub type Words = Vec<Vec<u64>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    fields: Vec<Field>,
    /// How many bits of each plane are used.
    planes: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Field {
    span: Span,
    plane: usize,
    shift: u32,
    mask: u64,
}

/// One word of every record, without the bytes that no field uses.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plane {
    width: usize,
    /// It is a word longer than its records, so that any of them can be read as one.
    bytes: Bytes,
}

impl Layout {
    /// Each field goes into the first plane that has room for it.
    pub fn of(spans: impl IntoIterator<Item = Span>) -> Self {
        let (mut fields, mut planes) = (Vec::new(), vec![0]);
        for span in spans {
            let bits = u64::BITS - span.1.abs_diff(span.0).leading_zeros();
            let plane = planes.iter().position(|used| used + bits <= u64::BITS).unwrap_or(planes.len());
            planes.resize(planes.len().max(plane + 1), 0);
            fields.push(Field { span, plane, shift: planes[plane] % u64::BITS, mask: low_bits(bits) });
            planes[plane] += bits;
        }
        Self { fields, planes }
    }

    /// One that can hold the records of both.
    pub fn widened(&self, other: &Self) -> Self {
        let both = self.fields.iter().zip(&other.fields);
        Self::of(both.map(|(a, b)| (a.span.0.min(b.span.0), a.span.1.max(b.span.1))))
    }

    pub fn is_constant(&self, field: usize, value: i64) -> bool {
        self.fields[field].span == (value, value)
    }

    /// Records in which every field is at its least.
    pub fn blank(&self, records: usize) -> Words {
        self.planes.iter().map(|_| vec![0; records]).collect()
    }

    pub fn get<'a>(&self, field: usize, words: &'a Words) -> impl Iterator<Item = i64> + use<'a> {
        let Field { span: (least, _), plane, shift, mask } = self.fields[field];
        words[plane].iter().map(move |word| least.wrapping_add_unsigned(word >> shift & mask))
    }

    /// The field must be blank. A value outside its span is garbled, and harms no other field.
    pub fn set(&self, field: usize, words: &mut Words, values: impl Iterator<Item = i64>) {
        let Field { span: (least, _), plane, shift, mask } = self.fields[field];
        if mask != 0 {
            let each = words[plane].iter_mut().zip(values);
            each.for_each(|(word, value)| *word |= (value.wrapping_sub(least) as u64 & mask) << shift);
        }
    }

    /// The same records in a wider layout.
    pub fn convert(&self, words: &Words, into: &Self) -> Words {
        let mut converted = into.blank(words[0].len());
        (0..self.fields.len()).for_each(|field| into.set(field, &mut converted, self.get(field, words)));
        converted
    }

    pub fn pack(&self, words: &Words) -> Vec<Plane> {
        let plane = |(words, bits): (&Vec<u64>, &u32)| {
            let width = bits.div_ceil(8) as usize;
            let mut bytes = vec![0; width * words.len() + size_of::<u64>()];
            for (record, word) in words.iter().enumerate() {
                bytes[record * width..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
            }
            Plane { width, bytes: bytes.into() }
        };
        words.iter().zip(&self.planes).map(plane).collect()
    }
}

impl Plane {
    /// Reads a record's word, which is zero for any record after the last.
    pub fn reader(&self) -> impl Fn(usize) -> u64 {
        let (bytes, width, mask) = (&self.bytes[..], self.width, low_bits(8 * self.width.min(8) as u32));
        move |record| {
            let word = bytes.get(record.saturating_mul(width)..).and_then(<[u8]>::first_chunk);
            word.map_or(0, |word| u64::from_le_bytes(*word) & mask)
        }
    }

    pub fn holds(&self, records: usize) -> bool {
        self.bytes.len() == self.width * records + size_of::<u64>()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

fn low_bits(bits: u32) -> u64 {
    u64::MAX.checked_shr(u64::BITS - bits).unwrap_or(0)
}

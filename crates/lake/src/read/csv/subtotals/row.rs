//! What the search for subtotals needs to know of a row.

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use crate::options::DecimalMark;
use crate::read::csv::labels::{is_blank, is_label};
use crate::read::csv::records::Rows;
use crate::read::csv::sums::{MARKS, amount};
use crate::survey::is_number_or_date;

/// A subtotal lacks one of so many first fields.
pub const KEYS: usize = 16;
/// So many of the first columns of amounts are tried, and as many of the last.
const MEASURES: usize = 6;
const SAMPLED_ROWS: usize = 256;
/// In a file of up to so many rows, any key that is ever missing is tried.
const FEW_ROWS: usize = 2048;
/// So are these in any batch, if they are missing near its ends.
const FIRST_KEYS: usize = 3;

/// A bit for each of the first 64 fields.
pub type Fields = u64;

pub fn fields_in(fields: Fields) -> impl Iterator<Item = usize> {
    (0..(Fields::BITS - fields.leading_zeros()) as usize).filter(move |field| fields >> field & 1 == 1)
}

pub struct Shape {
    /// The columns of amounts. One that can be read in two ways is there twice.
    pub measures: Vec<(usize, DecimalMark)>,
    pub texts: Fields,
    /// The fields that have only dates, even as `20260128`.
    pub dates: Fields,
}

impl Shape {
    pub fn of(rows: Rows) -> Self {
        let (mut measures, mut texts, mut dates) = (Vec::new(), 0, 0);
        for field in 0..rows.fields {
            let cells = (0..rows.len()).map(|row| rows.cell(row, field));
            let cells = cells.filter(|it| !is_no_key(it)).take(SAMPLED_ROWS).collect_vec();
            let read =
                |mark| Some((mark, cells.iter().map(|it| amount(it, mark)).collect::<Option<Vec<_>>>()?));
            let readings = MARKS.into_iter().filter_map(read).dedup_by(|a, b| a.1 == b.1).collect_vec();
            let bit = Fields::checked_shl(1, field as u32).unwrap_or(0);
            let is_date = |cell: &&str| match readings.is_empty() {
                true => is_number_or_date(cell),
                false => matches!(
                    cell.as_bytes(),
                    [b'1' | b'2', b'9' | b'0', _, _, b'0' | b'1', _, b'0'..=b'3', _]
                ),
            };
            dates |= if !cells.is_empty() && cells.iter().all(is_date) { bit } else { 0 };
            if readings.is_empty() {
                texts |= bit;
            } else if !cells.is_empty() {
                measures.extend(readings.into_iter().map(|(mark, _)| (field, mark)));
            }
        }
        if measures.len() > 2 * MEASURES {
            measures.drain(MEASURES..measures.len() - MEASURES);
        }
        Self { measures, texts, dates }
    }
}

#[derive(Clone, Default)]
pub struct Row {
    pub number: u64,
    /// The fields that are blank, or have a label such as `All`.
    pub lacking: Fields,
    pub has_label: bool,
    /// The others, if they differ from the row above.
    pub own: Fields,
    /// Those of them in which the row above has a value too, if this row has a date.
    changed: Fields,
    /// Of each of the first fields.
    pub hashes: Vec<u64>,
    /// For each measure. It is zero where there is none.
    pub amounts: Vec<f64>,
}

impl Row {
    /// Becomes the next row of the file.
    pub fn advance(&mut self, rows: Rows, at: usize, shape: &Shape) {
        let filled_above = if self.number == 0 { 0 } else { !self.lacking };
        (self.number, self.lacking, self.has_label, self.own) = (self.number + 1, 0, false, 0);
        self.hashes.resize(rows.fields.min(Fields::BITS as usize), 0);
        for (field, hash) in self.hashes.iter_mut().enumerate() {
            let cell = rows.cell(at, field);
            let above = std::mem::replace(hash, xxh3_64(cell.as_bytes()));
            if is_no_key(cell) {
                self.lacking |= 1 << field;
                self.has_label |= !is_blank(cell);
            } else if above != *hash {
                self.own |= 1 << field;
            }
        }
        self.changed = if shape.dates & !self.lacking == 0 { 0 } else { self.own & filled_above };
        self.amounts.clear();
        let amounts = shape.measures.iter().map(|&(field, mark)| amount(rows.cell(at, field), mark));
        self.amounts.extend(amounts.map(|it| it.unwrap_or(0.0)));
    }

    pub fn without(&self, key: usize) -> Self {
        let bit = 1 << key;
        Self { lacking: self.lacking | bit, own: self.own & !bit, ..self.clone() }
    }

    /// Whether it lacks the key, and is no event. A payment that settles the invoices above is one: it has a date, and more than
    /// a label of its own. The numbers before the key count as one, since they may be sums.
    pub fn may_sum_over(&self, key: usize, texts: Fields) -> bool {
        let before = self.changed & ((1 << key) - 1);
        // Without an id of its own, the texts after the key may be its group's first and last.
        let changed = if before & !texts == 0 { before } else { before | self.changed & texts };
        self.lacks(key)
            && (self.has_label || (changed & texts).count_ones() + u32::from(changed & !texts != 0) < 2)
    }

    pub fn lacks(&self, key: usize) -> bool {
        self.lacking >> key & 1 == 1
    }
}

/// For each key, how many rows lack it, unlike the row above. In the midst of many rows, only those count that have no value of
/// their own before it. So most rows take one comparison.
pub fn lacked_keys(rows: Rows) -> [u64; KEYS] {
    let (mut counts, all) = ([0; KEYS], rows.len());
    for row in 0..all {
        let always_seen = match row.min(all - row) < FEW_ROWS / 2 {
            _ if all <= FEW_ROWS => KEYS,
            true => FIRST_KEYS,
            false => 0,
        };
        let mut lacks_another = false;
        for (field, count) in counts.iter_mut().enumerate().take(rows.fields) {
            let (cell, mut beside) = (rows.bytes(row, field), if row == 0 { 1..all } else { row - 1..row });
            let differs = lacks_another || beside.any(|row| rows.bytes(row, field) != cell);
            if differs && !cell.first().is_some_and(u8::is_ascii_digit) && is_no_key(rows.cell(row, field)) {
                (*count, lacks_another) = (*count + 1, true);
            } else if differs && field + 1 >= always_seen {
                break;
            }
        }
    }
    counts
}

pub fn is_no_key(cell: &str) -> bool {
    is_blank(cell) || is_label(cell)
}

//! The sums of the amounts in rows that are no longer at hand, for a row of totals to be compared with.

use std::ops::Range;

use super::records::Rows;
use crate::options::DecimalMark;
use crate::read::notation::Amount;

pub const MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

/// Some amounts other than zero.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub count: usize,
    pub sum: f64,
    /// The sum without their signs.
    pub size: f64,
}

impl Terms {
    pub fn with(self, term: f64) -> Self {
        Self {
            count: self.count + usize::from(term != 0.0),
            sum: self.sum + term,
            size: self.size + term.abs(),
        }
    }
}

#[derive(Clone, Default)]
pub struct Sums {
    pub rows: usize,
    /// For each field, as each of [`MARKS`] reads it.
    fields: Vec<[Terms; 2]>,
}

impl Sums {
    pub fn add(&mut self, rows: Rows, range: Range<usize>) {
        self.rows += range.len();
        self.fields.resize(rows.fields, Default::default());
        for row in range {
            for (field, sums) in self.fields.iter_mut().enumerate() {
                for (terms, mark) in sums.iter_mut().zip(MARKS) {
                    *terms = terms.with(amount(rows.cell(row, field), mark).unwrap_or(0.0));
                }
            }
        }
    }

    pub fn plus(mut self, other: &Self) -> Self {
        self.rows += other.rows;
        self.fields.resize(self.fields.len().max(other.fields.len()), Default::default());
        for (terms, more) in self.fields.iter_mut().flatten().zip(other.fields.iter().flatten()) {
            *terms = Terms {
                count: terms.count + more.count,
                sum: terms.sum + more.sum,
                size: terms.size + more.size,
            };
        }
        self
    }

    pub fn of(&self, field: usize, mark: DecimalMark) -> Terms {
        self.fields.get(field).map_or_else(Terms::default, |sums| sums[usize::from(mark != MARKS[0])])
    }
}

pub fn amount(cell: &str, mark: DecimalMark) -> Option<f64> {
    if cell.bytes().all(|it| it.is_ascii_digit() || it == b'.' && mark == DecimalMark::Point)
        && !cell.ends_with('.')
    {
        return cell.parse().ok();
    }
    Amount::parse(cell, mark)?.plain(None).parse().ok()
}

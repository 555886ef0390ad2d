//! Subtotals that all have one word in the place of a key, in whatever language. Only their sums tell that word from a name.

use std::collections::HashMap;

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::Layout;
use super::row::{KEYS, Row, Shape, fields_in, is_no_key};
use super::runs::Below;
use super::tally::{Group, Tally};
use crate::read::csv::records::Rows;
use crate::read::csv::sums::amount;

/// The word is sought among so many first rows of a file.
const SAMPLED_ROWS: usize = 1024;

#[derive(Clone, Copy)]
pub struct Word {
    field: usize,
    hash: u64,
}

impl Word {
    /// One that has two rows which are each the sum of all the rows since its last.
    pub fn find(rows: Rows) -> Option<Self> {
        let (shape, sampled) = (Shape::of(rows), 0..rows.len().min(SAMPLED_ROWS));
        let fields = fields_in(shape.texts & !shape.dates).filter(|&it| it < KEYS).collect_vec();
        if fields.is_empty() {
            return None;
        }
        let column = |&(field, mark): &(usize, _)| {
            let amounts = sampled.clone().map(|row| amount(rows.cell(row, field), mark).unwrap_or(0.0));
            let cell = |above: &mut f64, amount| {
                Some(Cell { amount, above: std::mem::replace(above, *above + amount) })
            };
            amounts.scan(0.0, cell).collect_vec()
        };
        let columns = shape.measures.iter().map(column).collect_vec();
        fields.into_iter().find_map(|field| {
            let mut after_last = HashMap::new();
            let is_total = |&row: &usize| {
                let (start, sums) = after_last.entry(rows.cell(row, field)).or_insert((0, 0));
                *sums += usize::from(columns.iter().any(|it| it[row].is_sum_of(&it[*start..row])));
                *start = row + 1;
                *sums > 1 && !is_no_key(rows.cell(row, field))
            };
            sampled
                .clone()
                .find(is_total)
                .map(|row| Self { field, hash: xxh3_64(rows.cell(row, field).as_bytes()) })
        })
    }
}

struct Cell {
    amount: f64,
    /// The sum of all the amounts above it, which rules out nearly every row at a glance.
    above: f64,
}

impl Cell {
    /// `terms` are just above it.
    fn is_sum_of(&self, terms: &[Self]) -> bool {
        let group = || terms.iter().map(|it| Group::of(it.amount, true)).fold(Group::default(), Group::plus);
        terms.len() > 1
            && ((self.above - terms[0].above) / self.amount - 1.0).abs() < 0.01
            && group().comes_to(self.amount)
    }
}

/// Takes the word for a missing key.
pub struct Worded {
    word: Word,
    below: Below,
}

impl Worded {
    pub fn new(word: Word, shape: &Shape) -> Self {
        Self { word, below: Below::new(word.field, shape, true) }
    }
}

impl Layout for Worded {
    fn add(&mut self, row: &Row) {
        match row.hashes[self.word.field] == self.word.hash {
            true => self.below.add(&row.without(self.word.field)),
            false => self.below.add(row),
        }
    }

    fn finish(self: Box<Self>) -> Vec<Tally> {
        Box::new(self.below).finish().into_iter().filter_map(Tally::for_any_word).collect()
    }
}

//! Subtotals that have no label, as a sheet or `GROUP BY ROLLUP` writes them.
//!
//! Such a row lacks a key, but so do many rows of data, and any one of those may add up by chance. So no row is judged alone.
//! For each key, each column of amounts and each way to lay out groups, all the rows that lack the key are compared with their
//! groups. The file has subtotals if [`tally`] finds that far more of them add up than chance would explain.

mod keyed;
mod row;
mod runs;
mod tally;
mod worded;

use std::cmp::Reverse;

use ballpark_error::Result;
use itertools::Itertools;
use roaring::RoaringTreemap;

use self::keyed::Keyed;
use self::row::{Fields, Row, Shape, fields_in, lacked_keys};
use self::runs::{Above, Below};
use self::tally::Tally;
use self::worded::{Word, Worded};
use super::records::Rows;

/// A key is watched no longer once so many rows have lacked it in batches that showed no subtotals.
const CLEARING_ROWS: u64 = 64;

/// Shows all the rows of a file to its argument, in order, each time that it is called.
pub type Replay<'a> = &'a dyn Fn(&mut dyn FnMut(Rows)) -> Result<()>;

/// The first row is 1.
#[derive(Default)]
pub struct Subtotals {
    pub rows: RoaringTreemap,
    /// Rows that look like them, but neither add up nor are counted in a row that does.
    pub doubtful: RoaringTreemap,
}

/// One way in which subtotals may lie among their rows.
trait Layout {
    fn add(&mut self, row: &Row);
    /// One for each column of amounts.
    fn finish(self: Box<Self>) -> Vec<Tally>;
}

/// Tells from each batch whether its file is worth a search. This spares nearly every long file a second reading.
#[derive(Default)]
pub struct Watch {
    lacking: [u64; row::KEYS],
    has_begun: bool,
}

impl Watch {
    /// `rows` are the whole file if `are_all`.
    pub fn suspects(&mut self, rows: Rows, are_all: bool) -> Result<bool> {
        let mut keys = 0;
        for (key, (so_far, here)) in self.lacking.iter_mut().zip(lacked_keys(rows)).enumerate() {
            keys |= Fields::from(here > 0 && *so_far < CLEARING_ROWS) << key;
            *so_far += here;
        }
        let word = if std::mem::replace(&mut self.has_begun, true) { None } else { Word::find(rows) };
        let tallies = tally(keys, word, &|show| {
            show(rows);
            Ok(())
        })?;
        Ok(!are_all && tallies.iter().flatten().any(|it| it.may_sum_more) || best(tallies).is_some())
    }
}

pub fn search(replay: Replay) -> Result<Subtotals> {
    let (mut keys, mut word) = (0, None);
    replay(&mut |rows| {
        word.get_or_insert_with(|| Word::find(rows));
        lacked_keys(rows).iter().positions(|&it| it > 0).for_each(|key| keys |= 1 << key);
    })?;
    let found = best(tally(keys, word.flatten(), replay)?);
    Ok(found.map_or_else(Subtotals::default, |it| Subtotals { rows: it.totals, doubtful: it.doubtful }))
}

/// For each layout in which rows lack one of these keys, or have the word.
fn tally(keys: Fields, word: Option<Word>, replay: Replay) -> Result<Vec<Vec<Tally>>> {
    if keys == 0 && word.is_none() {
        return Ok(Vec::new());
    }
    let (mut shape, mut runs, mut keyed) = (None, Vec::<Box<dyn Layout>>::new(), Vec::new());
    let mut row = Row::default();
    replay(&mut |rows| {
        let shape = shape.get_or_insert_with(|| {
            let shape = Shape::of(rows);
            for key in fields_in(keys) {
                runs.push(Box::new(Below::new(key, &shape, true)));
                runs.push(Box::new(Below::new(key, &shape, false)));
                runs.push(Box::new(Above::new(key, &shape)));
            }
            runs.extend(word.map(|it| Box::new(Worded::new(it, &shape)) as _));
            // The numbers before a key are keys too, unless the amounts come first.
            let sets = fields_in(keys).map(|key| (2 << key) - 1).chain([0]).map(|it| it | shape.texts);
            keyed.extend(sets.unique().map(|keys| Keyed::new(keys, &shape)));
            shape
        });
        for at in 0..rows.len() {
            row.advance(rows, at, shape);
            runs.iter_mut().for_each(|it| it.add(&row));
            keyed.retain_mut(|it| it.collect(&row));
        }
    })?;
    if let Some(shape) = shape.filter(|_| !keyed.is_empty()) {
        row = Row::default();
        replay(&mut |rows| {
            for at in 0..rows.len() {
                row.advance(rows, at, &shape);
                keyed.iter_mut().for_each(|it| it.add(&row));
            }
        })?;
    }
    Ok(runs.into_iter().chain(keyed.into_iter().map(|it| Box::new(it) as _)).map(Layout::finish).collect())
}

/// Of those that chance does not explain, the one that accounts for most of the file.
fn best(layouts: Vec<Vec<Tally>>) -> Option<Tally> {
    let convincing = |tallies: Vec<Tally>| {
        // Each column in which nothing adds up was one more try.
        let tried = tallies.iter().filter(|it| it.sums > 0 || it.misses > 0).count();
        let tries = tried as f64 / tallies.iter().filter(|it| it.sums > 0).count().max(1) as f64;
        tallies.into_iter().filter(move |it| it.is_convincing(tries))
    };
    let merit = |it: &Tally| (it.sums, Reverse(it.doubtful.len()), it.repeats, Reverse(it.totals.len()));
    layouts.into_iter().flat_map(convincing).max_by_key(merit)
}

//! When a file is searched for [`subtotals`], and what becomes of those that are found.

use std::sync::Arc;

use ballpark_error::Result;

use super::summing::totals_error;
use super::{Input, RecordReader, Rows, row_name};
use crate::options::Treatment;
use crate::read::csv::subtotals::{self, Subtotals, Watch};
use crate::reading::Stage;
use crate::{Reading, bad_file};

/// Gives the same file again, from its start.
pub type Reopen = Arc<dyn Fn(&Reading) -> Result<Input> + Send + Sync>;

pub(super) enum Unlabelled {
    /// They would refuse the file, which is searched only if a batch gives a reason.
    Watched(Box<(Watch, Reading, Reopen)>),
    /// The rows that are left out.
    Known(Subtotals),
}

impl Unlabelled {
    pub fn new(reading: &Reading, reopen: Reopen) -> Result<Self> {
        match reading.options.text.totals {
            None if reading.stage != Stage::Surveyed => {
                Ok(Self::Watched(Box::new((Watch::default(), reading.clone(), reopen))))
            }
            None | Some(Treatment::Keep) => Ok(Self::Known(Subtotals::default())),
            Some(Treatment::Skip) => {
                let found = search(reading, &reopen)?;
                let Some(row) = found.doubtful.min() else { return Ok(Self::Known(found)) };
                let error = bad_file(
                    "it lacks a key as the file's subtotals do, but could not be shown to be one of them or to be data; \
                     give --totals keep, and pick the rows of data with --where",
                );
                Err(error.during(row_name(row)))
            }
        }
    }

    #[inline]
    pub fn is_total(&self, number: impl FnOnce() -> u64) -> bool {
        matches!(self, Self::Known(found) if !found.rows.is_empty() && found.rows.contains(number()))
    }
}

fn search(reading: &Reading, reopen: &Reopen) -> Result<Subtotals> {
    let mut reading = reading.clone();
    reading.options.text.totals = Some(Treatment::Keep);
    let found = subtotals::search(&|show| {
        let mut reader = RecordReader::new(reopen(&reading)?, &reading, reopen.clone())?;
        while let Some(batch) = reader.next_batch()? {
            show(Rows { text: batch.text.as_bytes(), bounds: &batch.bounds, fields: batch.fields });
        }
        Ok(())
    })?;
    // The first row alone is no subtotal. It may lead a ranking, and has a rule of its own.
    Ok(if found.rows.max() == Some(1) { Subtotals::default() } else { found })
}

impl RecordReader {
    /// For each batch, before it is given out.
    pub(super) fn require_no_subtotals(&mut self) -> Result<()> {
        let Unlabelled::Watched(watched) = &mut self.unlabelled else { return Ok(()) };
        let (watch, reading, reopen) = &mut **watched;
        let rows = Rows { text: &self.batch.text, bounds: &self.batch.bounds, fields: self.fields };
        if !watch.suspects(rows, self.has_ended && self.next_row == 1)? {
            return Ok(());
        }
        let first = search(reading, reopen)?.rows.min();
        self.unlabelled = Unlabelled::Known(Subtotals::default());
        first.map_or(Ok(()), |row| Err(totals_error().during(row_name(row))))
    }
}

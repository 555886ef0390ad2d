//! Whether a sender should sum its rows by key before they travel.
//!
//! A fold costs about as much as sending a row and joining it, so it pays only if it merges most rows. A hot key is the
//! exception: no survey has looked for one in a side that is folded, and its rows would all go to one owner.

use ballpark_error::Result;
use ballpark_sql::Scalar;

use crate::dictionary::Dictionary;
use crate::frame::Frame;

/// A frame is judged by so many runs of so many rows.
const TRIED_RUNS: usize = 16;
const TRIED_RUN: usize = 64;
/// The verdict stands for so many rows.
const JUDGED_ROWS: usize = 16 << 10;
/// A fold is tried if it merges this share of the tried rows. All of a slice then merges far better.
const WORTH_TRYING: f64 = 0.03;
/// A key with this share of the tried rows is hot, unless they are so few that it may be chance.
const HOT_SHARE: f64 = 1.0 / 64.0;
const LEAST_SIGHTINGS: usize = 8;
/// A fold is given up if it leaves more than half of so many rows.
const TRIAL_ROWS: usize = 8 << 10;

/// What one task has learned of one side.
#[derive(Default)]
pub(super) struct Folding {
    /// That went into folds, and that came out.
    rows: usize,
    keys: usize,
    pays: bool,
    /// How many more rows that verdict stands for.
    judged: usize,
}

impl Folding {
    pub fn note(&mut self, rows: usize, keys: usize) {
        (self.rows, self.keys) = (self.rows + rows, self.keys + keys);
    }

    pub fn pays_for(&mut self, frame: &Frame, keys: &[Scalar]) -> Result<bool> {
        if self.judged < frame.rows() {
            self.pays = self.judge(frame, keys)?;
            self.judged = JUDGED_ROWS.min(TRIED_RUNS * frame.rows());
        }
        self.judged = self.judged.saturating_sub(frame.rows());
        Ok(self.pays)
    }

    fn judge(&self, frame: &Frame, keys: &[Scalar]) -> Result<bool> {
        let step = frame.rows().div_ceil(TRIED_RUNS).max(TRIED_RUN);
        let runs =
            (0..frame.rows()).step_by(step).flat_map(|first| first..frame.rows().min(first + TRIED_RUN));
        let tried = frame.take(&Vec::from_iter(runs.map(|row| row as u32)).into())?;
        let (mut distinct, mut sightings) =
            (Dictionary::new(keys.len(), tried.rows()), vec![0; tried.rows()]);
        distinct
            .intern(&tried.keys(keys)?, tried.rows())?
            .into_iter()
            .for_each(|id| sightings[id as usize] += 1);
        let (rows, commonest) = (tried.rows() as f64, sightings.into_iter().max().unwrap_or(0));
        let is_hot = commonest >= LEAST_SIGHTINGS.max((HOT_SHARE * rows) as usize);
        let has_failed = self.rows >= TRIAL_ROWS && 2 * self.keys > self.rows;
        Ok(is_hot || (!has_failed && rows - distinct.len() as f64 >= WORTH_TRYING * rows))
    }
}

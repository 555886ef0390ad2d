//! Joined rows to totals and margins.
//!
//! Most queries have few groups, so millions of joined rows have only some thousands of pairs of a group and a mark.
//! They are summed by that pair first, and the margins are given the sums.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use ballpark_error::Result;
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::WorkerPlan;

use crate::Totals;
use crate::dictionary::Dictionary;
use crate::frame::Frame;
use crate::sums::Sums;
use crate::totals::sums_of;

/// Summing first is given up at so many pairs, which no longer stay in a core's cache.
const MOST_CELLS: usize = 32 << 10;

pub(super) struct Matches<'a> {
    worker_plan: &'a WorkerPlan,
    totals: &'a mut Totals,
    /// For each side, whether its margins are added to. Where each has a pass, the totals are added to in the left's.
    margins: [bool; 2],
    cells: Option<Cells>,
}

struct Cells {
    dictionary: Dictionary,
    groups: Vec<u32>,
    marks: Vec<u32>,
    sums: Sums,
}

impl<'a> Matches<'a> {
    pub fn new(worker_plan: &'a WorkerPlan, totals: &'a mut Totals, margins: [bool; 2]) -> Self {
        let (dictionary, sums) = (Dictionary::new(2, 0), sums_of(worker_plan));
        let cells = Some(Cells { dictionary, groups: Vec::new(), marks: Vec::new(), sums });
        Self { worker_plan, totals, margins, cells }
    }

    pub fn add(&mut self, frame: Frame) -> Result<()> {
        if !self.margins[Left] && !self.margins[Right] {
            return self.totals.add_rows(self.worker_plan, &frame);
        }
        let (groups, values) = self.totals.measure(self.worker_plan, &frame)?;
        if self.margins[Left] {
            self.totals.measures.add(&values, &groups)?;
        }
        let Some(cells) = &mut self.cells else {
            return self.totals.add_margins(self.margins, (&groups, &frame.draws), &values.sums);
        };
        let [groups, marks] = [groups, frame.draws].map(UInt32Array::from);
        let keys: [ArrayRef; 2] = [Arc::new(groups.clone()), Arc::new(marks.clone())];
        let ids = cells.dictionary.intern_noting(&keys, marks.len(), |row| {
            cells.groups.push(groups.value(row as usize));
            cells.marks.push(marks.value(row as usize));
        })?;
        cells.sums.resize(cells.groups.len());
        cells.sums.add(&values.sums, &ids)?;
        if cells.groups.len() > MOST_CELLS { self.flush() } else { Ok(()) }
    }

    /// Must follow the last rows.
    pub fn flush(&mut self) -> Result<()> {
        let Some(Cells { groups, marks, mut sums, .. }) = self.cells.take_if(|it| !it.groups.is_empty())
        else {
            return Ok(());
        };
        self.totals.add_margins(self.margins, (&groups, &marks), &sums.drain())
    }
}

//! Seeking the partners of many batches in one exchange.
//!
//! A scan reads a few thousand rows at a time, and would call every holder for each few thousand. So batches are held
//! back, and their keys are read beforehand, from the rows that pass the filters which need no partner. It only saves
//! time: a key that was not foreseen is sought when it is read.

use std::sync::Arc;

use ballpark_error::{Kind, Result};
use ballpark_finalize::Stop;
use ballpark_plan::{Filter, Step};
use ballpark_sql::widen;
use ballpark_storage::{DerivedColumn, Segment};
use itertools::Itertools;

use crate::frame::concatenate;
use crate::sample::{Batch, Focus};
use crate::steps::Batches;
use crate::{Program, Segments};

/// Batches are held back until they have so many rows without side files.
const HELD_ROWS: usize = 256 << 10;
/// One batch may be far larger, and only so many of its keys are foreseen.
const MOST_KEYS: usize = 2 << 20;

struct Foresight<'a> {
    program: &'a Program,
    stop: Stop<'a>,
    input: usize,
    /// One of the remote columns for each number that those give.
    columns: Vec<&'a dyn DerivedColumn>,
    /// The scan's first filters, which read none of them.
    filters: Vec<Filter>,
    /// If so, a batch is taken to be for all the values of its focus column.
    is_focus_remote: bool,
}

impl Program {
    /// Gives `read` the same batches of a tree's driver, in the same order.
    pub(crate) fn with_foresight(
        &self,
        (step, batches): (&Step, Batches),
        (segments, stop): (&Segments, Stop),
        read: &mut dyn FnMut(&Batch) -> Result<()>,
    ) -> Result<()> {
        let Some(foresight) = Foresight::of(self, step, segments, stop) else { return batches(read) };
        let (mut held, mut rows) = (Vec::new(), 0);
        let foresee =
            |held: &[Batch]| foresight.columns.iter().try_for_each(|&it| foresight.foresee(it, held));
        let mut release = |held: Vec<Batch>| match foresee(&held) {
            Err(error) if error.kind != Kind::User => Err(error),
            // If the scan meets that error too, it will say so.
            _ => held.iter().try_for_each(&mut *read),
        };
        batches(&mut |batch| {
            let remote = batch.rows.iter().filter(|(segment, _)| remote_columns(segment).next().is_some());
            rows += remote.flat_map(|(_, ranges)| ranges).map(|(range, _)| range.len()).sum::<usize>();
            held.push(batch.clone());
            if (1..HELD_ROWS).contains(&rows) {
                return Ok(());
            }
            rows = 0;
            release(std::mem::take(&mut held))
        })?;
        release(held)
    }
}

impl<'a> Foresight<'a> {
    /// `None` if the driver has no remote column.
    fn of(program: &'a Program, step: &Step, segments: &'a Segments, stop: Stop<'a>) -> Option<Self> {
        let input = step.driver();
        program.worker_plan().widening_of(input)?;
        let columns = segments[input].iter().flat_map(remote_columns);
        let columns = columns.unique_by(|column| column.remote()).collect_vec();
        let is_remote = |&column: &usize| segments[input].iter().any(|it| needs_remote(it, column));
        let is_local = |filter: &&Filter| match filter {
            Filter::Between { column, .. } => !is_remote(column),
            Filter::Predicate(predicate) => !predicate.columns().iter().any(is_remote),
        };
        (!columns.is_empty()).then(|| {
            let filters = step.driver_filters().iter().take_while(is_local).cloned().collect();
            let is_focus_remote = Focus::of(program.worker_plan()).is_some_and(|it| is_remote(&it.column));
            Self { program, stop, input, columns, filters, is_focus_remote }
        })
    }

    fn foresee(&self, column: &dyn DerivedColumn, batches: &[Batch]) -> Result<()> {
        let (runner, mut runs, mut keys) = (self.program.runner(self.stop), Vec::new(), 0);
        let [filtered, unfiltered] = [self.filters.clone(), Vec::new()].map(|filters| Step::Scan {
            input: self.input,
            filters,
            columns: column.arguments(),
        });
        let has_it =
            |segment: &Arc<Segment>| remote_columns(segment).any(|it| it.remote() == column.remote());
        for batch in batches {
            let mut remote = Batch::default();
            remote.rows = batch.rows.iter().filter(|(segment, _)| has_it(segment)).cloned().collect();
            remote.chosen = batch.chosen.clone().filter(|_| !self.is_focus_remote);
            // The focus column is read before any filter.
            let scan = if self.is_focus_remote && batch.chosen.is_some() { &unfiltered } else { &filtered };
            runner.run(scan, &remote, &mut |frame| {
                if keys < MOST_KEYS {
                    keys += frame.rows();
                    runs.push(frame.columns);
                }
                Ok(())
            })?;
        }
        if keys == 0 {
            return Ok(());
        }
        let types = filtered.types(self.program.worker_plan());
        let keys = concatenate(&runs, &types)?;
        column.foresee(&keys.iter().zip(&types).map(|(key, of)| widen(key, of)).collect::<Result<Vec<_>>>()?)
    }
}

fn remote_columns(segment: &Arc<Segment>) -> impl Iterator<Item = &dyn DerivedColumn> {
    (0..segment.width())
        .filter_map(|column| segment.derived(column))
        .filter(|column| column.remote().is_some())
}

/// Whether a column is remote, or is derived from one that is.
fn needs_remote(segment: &Segment, column: usize) -> bool {
    let needs = |derived: &dyn DerivedColumn| {
        derived.remote().is_some() || derived.arguments().into_iter().any(|at| needs_remote(segment, at))
    };
    segment.derived(column).is_some_and(needs)
}

//! Tells storage what is about to be read, so that a cold disk is asked for it all at once.
//!
//! A round's rows follow from its seed, so they can be listed before any is read. The partners of keys that lie away
//! from their slice cannot. They are announced a batch at a time, as is whatever is read outside a round.

use std::collections::HashMap;

use ballpark_error::Result;
use ballpark_plan::{Filter, Right, Step, Stop};
use ballpark_storage::{Projected, Segment, prefetch};

use crate::sample::{Batch, Itinerary, Sample};

/// What one scan reads of its rows.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    scan: &'a Step,
    positions: bool,
}

impl<'a> Reading<'a> {
    pub fn of(scan: &'a Step, positions: bool) -> Self {
        Self { scan, positions }
    }

    pub fn fetch_batch(self, batch: &Batch, stop: Stop) -> Result<()> {
        let cold = batch.rows.iter().filter_map(|(segment, rows)| {
            Some((self.unless_resident(segment)?, rows.iter().map(|(rows, _)| rows.clone()).collect()))
        });
        prefetch(cold.collect(), false, stop)
    }

    fn unless_resident(self, segment: &Segment) -> Option<Projected<'_>> {
        let Step::Scan { filters, columns, .. } = self.scan else { return None };
        let mut columns = columns.clone();
        for filter in filters {
            match filter {
                Filter::Between { column, low, high }
                    if segment.info().lies_between(*column, *low, *high) => {}
                Filter::Between { column, .. } => columns.push(*column),
                Filter::Predicate(predicate) => columns.extend(predicate.columns()),
            }
        }
        Some(Projected { segment, columns, positions: self.positions }).filter(|it| !it.is_resident())
    }
}

/// Fetches what a round reads of one partition. Where all of those columns are in memory, no row is listed.
pub fn fetch_round(step: &Step, itinerary: &Itinerary, sample: &Sample, stop: Stop) -> Result<()> {
    let mut readings = Vec::new();
    list_readings(step, false, &mut readings);
    let mut cold = HashMap::new();
    for (input, segment) in sample.segments() {
        let reading = readings.iter().find(|reading| reading.scan.driver() == input);
        let projected = reading.and_then(|reading| reading.unless_resident(segment));
        cold.extend(projected.map(|projected| ((input, segment.info().id), (projected, Vec::new()))));
    }
    if cold.is_empty() {
        return Ok(());
    }
    let mut add = |input: usize, batch: &Batch| {
        for (segment, rows) in &batch.rows {
            if let Some((_, listed)) = cold.get_mut(&(input, segment.info().id)) {
                listed.extend(rows.iter().map(|(rows, _)| rows.clone()));
            }
        }
    };
    let inputs = step.aligned_inputs();
    itinerary.each_batch(sample, |batch| {
        add(inputs[0], batch);
        inputs[1..]
            .iter()
            .try_for_each(|&input| batch.of(input, Vec::new(), None).map(|it| add(input, &it)))?;
        stop()
    })?;
    prefetch(cold.into_values().collect(), true, stop)
}

/// Of the scans that read a tree's slices. Both sides of an aligned join read their positions.
fn list_readings<'a>(step: &'a Step, positions: bool, readings: &mut Vec<Reading<'a>>) {
    match step {
        Step::Scan { .. } => readings.push(Reading::of(step, positions)),
        Step::Filter { input, .. } | Step::Fold { input, .. } => list_readings(input, positions, readings),
        Step::Join(join) => match &join.right {
            Right::Aligned { rows, .. } => {
                list_readings(&join.left, true, readings);
                list_readings(rows, true, readings);
            }
            Right::Lookup(_) => list_readings(&join.left, positions, readings),
        },
    }
}

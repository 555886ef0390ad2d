//! Tells storage what is about to be read, so that a cold disk is asked for it all at once.
//!
//! A round's rows follow from its seed, so they can be listed before any is read. The partners of keys that lie away
//! from their slice cannot. They are announced a batch at a time, as is whatever is read outside a round.

use std::collections::HashMap;
use std::ops::Range;

use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_plan::{Filter, Right, Step};
use ballpark_storage::{Projected, Segment, SegmentId, prefetch};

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
        if batch.is_resident {
            return Ok(());
        }
        let cold = batch.rows.iter().filter_map(|(segment, rows)| {
            Some((self.unless_resident(segment)?, rows.iter().map(|(rows, _)| rows.clone()).collect()))
        });
        prefetch(cold.collect(), false, stop)
    }

    fn unless_resident(self, segment: &Segment) -> Option<Projected<'_>> {
        let Step::Scan { filters, columns, .. } = self.scan else { return None };
        let tested = filters.iter().flat_map(|filter| match filter {
            &Filter::Between { column, low, high } if segment.stats(column).lies_between(low, high) => &[],
            Filter::Between { column, .. } => std::slice::from_ref(column),
            Filter::Predicate(predicate) => predicate.columns(),
        });
        let columns = columns.iter().chain(tested).copied().collect();
        Some(Projected { segment, columns, positions: self.positions }).filter(|it| !it.is_resident())
    }
}

/// Gives `read` all that is due of one partition, once it is in memory. A zone at a time is fetched, where there are zones,
/// so that a long round does not evict what it has yet to read.
pub fn each_fetched_batch(
    step: &Step,
    itinerary: &Itinerary,
    sample: &Sample,
    stop: Stop,
    mut read: impl FnMut(&Batch) -> Result<()>,
) -> Result<()> {
    let mut readings = Vec::new();
    list_readings(step, false, &mut readings);
    let cold = sample.segments().filter_map(|(input, segment)| {
        let reading = readings.iter().find(|reading| reading.scan.driver() == input)?;
        Some((input, reading.unless_resident(segment)?))
    });
    let cold: Vec<_> = cold.collect();
    if cold.is_empty() {
        return itinerary.resident().each_batch(sample, read);
    }
    for (pair, part) in itinerary.by_zone(sample) {
        let mut rows = rows_due(step, &part, sample, stop)?;
        let mut wanted = Vec::new();
        for (input, projected) in &cold {
            let rows = rows.remove(&(*input, projected.segment.info().id)).unwrap_or_default();
            wanted.push((projected.clone(), rows));
        }
        // What lies beyond the first zone is wanted by a census, and not again for a long time.
        prefetch(wanted, pair == 0, stop)?;
        part.each_batch(sample, &mut read)?;
    }
    Ok(())
}

/// Of each input's segments.
type Listed = HashMap<(usize, SegmentId), Vec<Range<u32>>>;

fn rows_due(step: &Step, itinerary: &Itinerary, sample: &Sample, stop: Stop) -> Result<Listed> {
    let (inputs, mut listed) = (step.aligned_inputs(), Listed::new());
    let mut add = |input: usize, batch: &Batch| {
        for (segment, rows) in &batch.rows {
            let listed = listed.entry((input, segment.info().id)).or_default();
            listed.extend(rows.iter().map(|(rows, _)| rows.clone()));
        }
    };
    itinerary.each_batch(sample, |batch| {
        add(inputs[0], batch);
        for &input in &inputs[1..] {
            add(input, &batch.of(input, Vec::new(), None)?);
        }
        stop()
    })?;
    Ok(listed)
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

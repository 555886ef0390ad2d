//! The size of each row: how many times more than an ordinary row it can add to a sum.
//!
//! A row's own values give it a size, which its segment's outlier indexes tell at no cost. That is multiplied by the
//! weight of its key in each join. Finding the rows with heavy keys takes a pass over the key's column, which is made
//! once and remembered. It is remembered under the very keys and weights that were sought, so no load into either table
//! can make it stale.

use std::any::Any;
use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use ballpark_error::{Code, Error, Result};
use ballpark_estimate::Class;
use ballpark_finalize::Stop;
use ballpark_plan::{Probe, Quotient, Sizing};
use ballpark_sql::{Scalar, widen};
use ballpark_storage::{Rows, Segment, Span};
use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use xxhash_rust::xxh3::Xxh3Default;

use super::quotients::QuotientIndex;
use super::{HeavyKeys, OutlierKeys};
use crate::dictionary::key_hashes;
use crate::frame::FRAME_ROWS;
use crate::{Counts, Program};

/// A search lists no more than one range for so many rows of a segment. Lighter keys then count as usual ones.
const ROWS_PER_LISTED: usize = 64;
const LEAST_LISTED: usize = 1024;

/// Ascending ranges of one segment's rows, each with a size. All other rows have size 1.
pub type Sizes = Vec<(Range<u32>, f32)>;

/// What a worker has worked out about its segments, for all queries.
#[derive(Clone)]
pub struct Remembered(Cache<u128, (usize, Arc<dyn Any + Send + Sync>)>);

impl Remembered {
    pub fn within(bytes: usize) -> Self {
        let cache = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(bytes as u64)
            .weigher(|_, (bytes, _): &(usize, _)| u32::try_from(*bytes + 256).unwrap_or(u32::MAX))
            .time_to_idle(Duration::from_secs(3600));
        Self(cache.build())
    }

    pub fn clear(&self) {
        self.0.invalidate_all();
        ballpark_storage::forget_busy_rows();
        self.tidy();
    }

    pub fn tidy(&self) {
        self.0.run_pending_tasks();
        ballpark_storage::tidy_dictionaries();
        ballpark_storage::tidy_busy_rows();
    }

    /// `make` returns its bytes too. No task waits for another, whose thread may be one that gets little time.
    pub fn get_or<T: Send + Sync + 'static>(
        &self,
        subject: impl Hash,
        make: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(known) = self.get(&subject) {
            return Ok(known);
        }
        let (made, bytes) = make().map(|(made, bytes)| (Arc::new(made), bytes))?;
        self.put(subject, made.clone(), bytes);
        Ok(made)
    }

    /// For something that grows: all who ask at once get the same one, and put it back to have it weighed again.
    pub fn get_or_share<T: Send + Sync + 'static>(
        &self,
        subject: impl Hash,
        make: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        let make = || make().map(|made| (0, Arc::new(made) as Arc<dyn Any + Send + Sync>));
        let (_, shared) =
            self.0.try_get_with(digest(subject), make).map_err(Arc::<Error>::unwrap_or_clone)?;
        shared.downcast().map_err(|_| Error::bug("two things are remembered under one name"))
    }

    pub fn forget(&self, subject: impl Hash) {
        self.0.invalidate(&digest(subject));
    }

    pub fn get<T: Send + Sync + 'static>(&self, subject: impl Hash) -> Option<Arc<T>> {
        self.0.get(&digest(subject)).and_then(|(_, known)| known.downcast().ok())
    }

    pub fn put<T: Send + Sync + 'static>(&self, subject: impl Hash, value: Arc<T>, bytes: usize) {
        self.0.insert(digest(subject), (bytes, value));
    }
}

pub fn digest(subject: impl Hash) -> u128 {
    let mut hash = Xxh3Default::new();
    subject.hash(&mut hash);
    hash.digest128()
}

#[derive(Clone, Copy)]
pub struct Sizer<'a> {
    pub program: &'a Program,
    pub stop: Stop<'a>,
}

impl Sizer<'_> {
    /// With its [version](Self::version), equal for two inputs of any queries only if they give a segment's rows the
    /// same sizes.
    pub fn digest(self, input: usize) -> Result<u128> {
        let sizing = &self.program.worker_plan().sizings[input];
        let probe = |probe: &Probe| {
            let lookup = &self.program.worker_plan().lookups[probe.lookup];
            self.subject(probe).map(|it| (it, lookup.rows.driver(), lookup.is_of_outliers))
        };
        let probes: Vec<_> = sizing.probes.iter().map(probe).try_collect()?;
        // A joined column has another number in each query, so only the version says which columns these are.
        let steps = sizing.columns.iter().map(|(_, steps)| steps).collect_vec();
        let quotients = sizing.quotients.iter().map(formula_of).collect_vec();
        Ok(digest((postcard::to_stdvec(&steps).ok(), quotients, probes)))
    }

    /// Of the values that a segment's sizes follow from, in the order in which they are used. A deletion changes none.
    pub fn version(self, input: usize, segment: &Segment) -> Result<u128> {
        let Sizing { columns, quotients, probes, .. } = &self.program.worker_plan().sizings[input];
        // Any change to a partner makes a new version of its columns, but few changes alter any row's size.
        let of_column = |(column, steps): &(usize, Vec<(Span, f32)>)| {
            let values = segment.column_version(*column);
            if segment.derived(*column).is_none() {
                return Ok(values);
            }
            let sizes = || {
                let sizes = of_values(segment, *column, steps)?;
                Ok((digest(sizes.into_iter().map(|(rows, size)| (rows, size.to_bits())).collect_vec()), 0))
            };
            self.program
                .remembered
                .get_or(("sizes", values, postcard::to_stdvec(steps).ok()), sizes)
                .map(|it| *it)
        };
        let keys = probes.iter().flat_map(|probe| &probe.keys).flat_map(Scalar::columns);
        let keys = keys.chain(quotients.iter().flat_map(|quotient| &quotient.columns));
        Ok(digest((version_of(segment, keys), columns.iter().map(of_column).collect::<Result<Vec<_>>>()?)))
    }

    /// The sizes of some of a segment's rows. What usual keys may weigh is noted in `counts`.
    pub fn sizes(
        self,
        input: usize,
        segment: &Arc<Segment>,
        rows: &Range<u32>,
        counts: &mut [Counts],
    ) -> Result<Sizes> {
        (self.stop)()?;
        let (worker_plan, mut sizes) = (self.program.worker_plan(), Sizes::new());
        for (column, steps) in &worker_plan.sizings[input].columns {
            let more = of_values(segment, *column, steps)?;
            if !more.is_empty() {
                sizes = if sizes.is_empty() { more } else { combined(&sizes, &more, f32::max) };
            }
        }
        for (at, quotient) in worker_plan.sizings[input].quotients.iter().enumerate() {
            let subject = ("quotient", version_of(segment, quotient.columns.iter()), formula_of(quotient));
            let index = self.program.remembered.get_or(subject, || {
                let index =
                    QuotientIndex::of(segment, quotient, &worker_plan.inputs[input].types, self.stop)?;
                let bytes = size_of_val(&*index.outliers);
                Ok((index, bytes))
            })?;
            let (mut more, mut noted) = (Sizes::new(), Counts::default());
            let large = index.outliers.iter().filter(|(_, size)| *size > 1.0);
            large.for_each(|&(row, size)| push(&mut more, row..row + 1, size));
            sizes = combined(&sizes, &more, f32::max);
            noted.spans[at] = index.ordinary;
            counts[input] += noted;
        }
        for probe in &worker_plan.sizings[input].probes {
            let heavy = self.program.heavy_keys(probe.lookup)?;
            if heavy.is_empty() {
                continue;
            }
            let search = || {
                // No deletion changes what it is remembered under, so it must be of every stored row.
                let found = self.search(input, &segment.unmasked(), &probe.keys, heavy)?;
                let bytes = size_of_val(&*found.0);
                Ok((found, bytes))
            };
            let version = version_of(segment, probe.keys.iter().flat_map(Scalar::columns));
            let (found, unlisted) =
                &*self.program.remembered.get_or((version, self.subject(probe)?), search)?;
            sizes = combined(&sizes, found, |a, b| a * b);
            let lookup = &worker_plan.lookups[probe.lookup];
            counts[lookup.rows.driver()] += match lookup.is_of_outliers {
                true => Counts { excess: *unlisted, ..Counts::default() },
                false => Counts { key_rows: heavy.usual + unlisted, ..Counts::default() },
            };
        }
        let within =
            |(some, size): (Range<u32>, f32)| (some.start.max(rows.start)..some.end.min(rows.end), size);
        Ok(sizes.into_iter().map(within).filter(|(rows, _)| !rows.is_empty()).collect())
    }

    /// Adds the keys of those of some rows that are of more than ordinary size. `keys` number `columns` of the table.
    pub fn list_outliers(
        self,
        (input, columns, keys): (usize, &[usize], &[Scalar]),
        (segment, rows): (&Arc<Segment>, Range<u32>),
        outliers: &mut OutlierKeys,
    ) -> Result<()> {
        let sizes = self.sizes(input, segment, &rows, &mut outliers.counts)?;
        let mut rows = Rows::new();
        rows.push_labelled(
            segment,
            &Vec::from_iter(sizes.iter().map(|(rows, size)| (rows.clone(), size.to_bits()))),
        );
        let each = self.hashes(input, &rows, keys, |at| columns[at])?.into_iter().zip(rows.labels());
        outliers.excess.extend(each.filter_map(|(hash, size)| Some((hash?, f32::from_bits(size) - 1.0))));
        Ok(())
    }

    fn subject(self, probe: &Probe) -> Result<(Option<Vec<u8>>, u128)> {
        Ok((postcard::to_stdvec(&probe.keys).ok(), self.program.heavy_keys(probe.lookup)?.digest))
    }

    /// The rows with heavy keys, and the greatest excess of a key whose rows were too many to list.
    fn search(
        self,
        input: usize,
        segment: &Arc<Segment>,
        keys: &[Scalar],
        heavy: &HeavyKeys,
    ) -> Result<(Sizes, f32)> {
        let (end, mut found) = (segment.info().stored_rows as u32, Sizes::new());
        let columns: Vec<usize> = keys.iter().flat_map(Scalar::columns).copied().collect();
        let undealt = segment.undealt_for(&columns);
        for first in (0..end).step_by(FRAME_ROWS) {
            (self.stop)()?;
            let (mut rows, end) = (Rows::new(), end.min(first + FRAME_ROWS as u32));
            rows.push(undealt.unwrap_or(segment), first..end);
            let runs = rows.key_runs(&columns)?;
            let hashes = match self.hashes(input, &runs.firsts, keys, |at| at) {
                Ok(hashes) => hashes,
                // The query's filters may keep it from ever computing the key that failed.
                Err(error) if error.kind == ballpark_error::Kind::User && error.code != Code::OutOfMemory => {
                    return Ok((Sizes::new(), heavy.most() - heavy.usual));
                }
                Err(error) => return Err(error),
            };
            for (run, hash) in hashes.into_iter().enumerate() {
                if let Some(excess) = hash.and_then(|hash| heavy.excess_of(hash)) {
                    let rows =
                        first + runs.starts[run]..runs.starts.get(run + 1).map_or(end, |next| first + next);
                    push(&mut found, rows, excess);
                }
            }
        }
        if undealt.is_some() {
            let each =
                found.drain(..).flat_map(|(rows, excess)| rows.map(move |row| (row, excess))).collect();
            for (row, excess) in segment.in_own_order(each) {
                push(&mut found, row..row + 1, excess);
            }
        }
        let most = (end as usize / ROWS_PER_LISTED).max(LEAST_LISTED);
        let unlisted =
            found.iter().map(|&(_, excess)| excess).sorted_by(|a, b| b.total_cmp(a)).nth(most).unwrap_or(0.0);
        found.retain(|&(_, excess)| excess > unlisted);
        // It is remembered, and may have had room for most of the segment's rows.
        found.shrink_to_fit();
        for (_, size) in &mut found {
            *size = Class::of((heavy.usual + *size) / (heavy.usual + unlisted)).size() as f32;
        }
        Ok((found, unlisted))
    }

    fn hashes(
        self,
        input: usize,
        rows: &Rows,
        keys: &[Scalar],
        column: impl Fn(usize) -> usize,
    ) -> Result<Vec<Option<u64>>> {
        let types = &self.program.worker_plan().inputs[input].types;
        let key = |key: &Scalar| -> Result<ArrayRef> {
            let arguments = key.columns().iter().map(|&at| rows.read(column(at), &types[column(at)]));
            widen(&key.evaluate(arguments.try_collect()?, rows.len())?, key.data_type())
        };
        key_hashes(&keys.iter().map(key).collect::<Result<Vec<_>>>()?, rows.len())
    }
}

/// A joined column has another number in each query, so the numbers are left out.
fn formula_of(quotient: &Quotient) -> impl Hash {
    (postcard::to_stdvec(&quotient.value).ok(), quotient.power)
}

fn version_of<'a>(segment: &Segment, columns: impl Iterator<Item = &'a usize>) -> u128 {
    digest((segment.info().id, columns.map(|&column| segment.column_version(column)).collect_vec()))
}

/// By one column's values. If the segment's ordinary ones are not ordinary for its table, all its rows have their size.
fn of_values(segment: &Segment, column: usize, steps: &[(Span, f32)]) -> Result<Sizes> {
    let Some(bulk) = segment.stats(column).bulk else { return Ok(Sizes::new()) };
    let size = |fits: &dyn Fn(Span) -> bool| {
        steps.iter().find(|(span, _)| fits(*span)).map_or(f32::INFINITY, |it| it.1)
    };
    let (of_all, mut sizes) = (size(&|span| span.covers(bulk.ordinary)), Sizes::new());
    if size(&|span| span.covers(bulk.all)) > 1.0 {
        for (row, value) in segment.outliers(column)? {
            let size = steps.iter().find(|(span, _)| span.holds(value)).map_or(f32::INFINITY, |it| it.1);
            if size > 1.0 {
                push(&mut sizes, row..row + 1, size);
            }
        }
    }
    Ok(if of_all > 1.0 {
        combined(&[(0..segment.info().stored_rows as u32, of_all)], &sizes, f32::max)
    } else {
        sizes
    })
}

/// Each row's two sizes, made into one.
pub fn combined(a: &[(Range<u32>, f32)], b: &[(Range<u32>, f32)], join: fn(f32, f32) -> f32) -> Sizes {
    let (mut sides, mut both, mut row) = ([a, b], Sizes::new(), 0);
    while sides.iter().any(|side| !side.is_empty()) {
        // Each side's size at this row, and where that ends.
        let [(a, a_end), (b, b_end)] = sides.map(|side| match side.first() {
            Some((rows, size)) if rows.start <= row => (*size, rows.end),
            Some((rows, _)) => (1.0, rows.start),
            None => (1.0, u32::MAX),
        });
        let end = a_end.min(b_end);
        if join(a, b) > 1.0 {
            push(&mut both, row..end, join(a, b));
        }
        row = end;
        sides = sides.map(|side| &side[usize::from(side.first().is_some_and(|(rows, _)| rows.end <= row))..]);
    }
    both
}

fn push(sizes: &mut Sizes, rows: Range<u32>, size: f32) {
    match sizes.last_mut() {
        Some((last, same)) if last.end == rows.start && *same == size => last.end = rows.end,
        _ => sizes.push((rows, size)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_combined_row_by_row() {
        let (own, partners) = ([(2..6, 2.0), (8..9, 1.0), (9..10, 4.0)], [(0..3, 2.0), (5..6, 8.0)]);
        let products = [(0..2, 2.0), (2..3, 4.0), (3..5, 2.0), (5..6, 16.0), (9..10, 4.0)];
        assert_eq!(combined(&own, &partners, |a, b| a * b), products);
        assert_eq!(combined(&own, &partners, f32::max), [(0..5, 2.0), (5..6, 8.0), (9..10, 4.0)]);
    }
}

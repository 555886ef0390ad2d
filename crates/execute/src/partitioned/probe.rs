//! Joining a task's rows to their partners, which other workers have.
//!
//! Where most keys find nothing, the task asks the owners for their key filters, and sends only the keys that pass.
//! It does so once the keys that were sent in vain have cost as much as the filters will. So it never pays more
//! than twice what it had to, whatever the planner believed.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arrow::array::{ArrayRef, UInt32Array};
use ballpark_error::{Error, Result};
use ballpark_plan::{Join, WorkerPlan};
use itertools::{Itertools, izip};

use super::routing::{route, within_range};
use super::{Found, Owners, Partners, Probe};
use crate::dictionary::{ABSENT, Keys, key_hashes};
use crate::frame::{Frame, concatenate, pick, take_all};
use crate::join::{Index, in_place};
use crate::perfect::{Format, Words};
use crate::shuffle::{KeyFilter, ShuffleBlock, fingerprint};
use crate::steps::Sink;

/// Where a key may have more rows than this, it is sent only once however many rows have it.
const FEW_ROWS: u32 = 2;
const BYTES_PER_KEY_SENT: f64 = 3.0;

type Answers = Vec<(UInt32Array, Found)>;

/// What a worker knows of a lookup that its owners have.
pub struct Remote {
    identity: u128,
    /// If the owners answer with records.
    format: Option<Format>,
    returned: Vec<usize>,
    rows: u64,
    most_rows_of_a_key: u32,
    /// For each range, whether its filter has been asked for, and the filter.
    filters: Vec<(AtomicBool, OnceLock<KeyFilter>)>,
    /// How many keys have found nothing, and whether most of the latest did.
    misses: AtomicU64,
    mostly_misses: AtomicBool,
}

impl Remote {
    pub(super) fn new(
        identity: u128,
        format: Option<Format>,
        returned: Vec<usize>,
        ranges: usize,
        rows: u64,
        most_rows_of_a_key: u32,
    ) -> Self {
        let (filters, (misses, mostly_misses)) =
            ((0..ranges).map(|_| Default::default()).collect(), Default::default());
        Self { identity, format, returned, rows, most_rows_of_a_key, filters, misses, mostly_misses }
    }

    /// Joins many frames in one exchange. The ends of batches among them are passed on in their places.
    pub fn join(
        &self,
        (worker_plan, join, lookup): (&WorkerPlan, &Join, usize),
        held: &[Frame],
        owners: &dyn Owners,
        sink: Sink,
    ) -> Result<()> {
        let types = join.left_keys.iter().map(|key| key.data_type().clone()).collect_vec();
        let frames = held.iter().filter(|frame| frame.rows() > 0);
        let keys: Vec<_> = frames.map(|frame| frame.keys(&join.left_keys)).try_collect()?;
        let (keys, rows) = (concatenate(&keys, &types)?, held.iter().map(Frame::rows).sum());
        if let Some(format) = &self.format {
            let (words, mut first) = (records(format, rows, self.ask(lookup, keys, rows, owners)?)?, 0);
            let mut found = 0;
            for frame in held {
                if frame.ends_batch {
                    sink(Frame::END_OF_BATCH)?;
                    continue;
                }
                let matches =
                    format.open(words.iter().map(|it| it[first..][..frame.rows()].into()).collect())?;
                (first, found) = (first + frame.rows(), found + matches.found.len());
                matches.join(join, frame, &self.returned, sink)?;
            }
            self.note(rows, found);
            return Ok(());
        }
        let (index, ids) = if self.most_rows_of_a_key <= FEW_ROWS {
            self.fetch((worker_plan, lookup), keys, rows, owners)?
        } else {
            let mut distinct = Keys::new(types);
            let (of_rows, _) = distinct.intern(&keys, rows)?;
            let (index, ids) =
                self.fetch((worker_plan, lookup), distinct.columns()?, distinct.len(), owners)?;
            (index, pick(&ids, &of_rows))
        };
        let mut ids = &ids[..];
        held.iter().try_for_each(|frame| match ids.split_off(..frame.rows()) {
            Some(ids) if !frame.ends_batch => index.probe(join, frame, ids.to_vec(), sink),
            _ => sink(Frame::END_OF_BATCH),
        })
    }

    /// The partners of some keys, and each key's id among those.
    fn fetch(
        &self,
        (worker_plan, lookup): (&WorkerPlan, usize),
        keys: Vec<ArrayRef>,
        count: usize,
        owners: &dyn Owners,
    ) -> Result<(Index, Vec<u32>)> {
        let (mut ids, mut lengths, mut runs) = (vec![ABSENT; count], Vec::with_capacity(count), Vec::new());
        for (sent, found) in self.ask(lookup, keys, count, owners)? {
            let Found::Rows { counts, rows } = found else { return Err(beside_the_point()) };
            let counts = counts.open()?.draws;
            let partners: usize = counts.iter().map(|&rows| rows as usize).sum();
            if (counts.len(), partners) != (sent.len(), rows.rows()) {
                return Err(beside_the_point());
            }
            for (&key, &rows) in sent.values().iter().zip(&counts).filter(|(_, rows)| **rows > 0) {
                ids[key as usize] = lengths.len() as u32;
                lengths.push(rows);
            }
            ballpark_memory::afford(rows.opened_bytes())?;
            runs.push(rows.open()?.columns);
        }
        self.note(count, lengths.len());

        let types = worker_plan.lookups[lookup].rows.types(worker_plan);
        let returned = concatenate(&runs, &self.returned.iter().map(|&at| types[at].clone()).collect_vec())?;
        Ok((Index::of_runs(in_place(returned, &self.returned), &lengths), ids))
    }

    /// For each range that was asked, the rows whose keys it was sent, and its answer.
    fn ask(&self, lookup: usize, keys: Vec<ArrayRef>, count: usize, owners: &dyn Owners) -> Result<Answers> {
        let ranges = self.filters.len() as u32;
        let (rows, keys) = (route(&keys, count, ranges)?, within_range(keys, ranges)?);
        let is_filtering = self.mostly_misses.load(Relaxed);
        let wasted = BYTES_PER_KEY_SENT * self.misses.load(Relaxed) as f64;
        let filters_pay = is_filtering && wasted >= KeyFilter::BYTES_PER_KEY * self.rows as f64;
        let (mut sent, mut probes) = (Vec::new(), Vec::new());
        for (range, mut rows, (is_asked_for, filter)) in izip!(0.., rows, &self.filters) {
            if let Some(filter) = filter.get().filter(|_| is_filtering) {
                rows = passing(filter, &keys, &rows)?;
            }
            if !rows.is_empty() {
                let keys = ShuffleBlock::of(&Frame::new(take_all(&keys, &rows)?, vec![0; rows.len()]), true)?;
                probes.push(Probe {
                    range,
                    keys,
                    format: self.format.clone(),
                    wants_filter: filters_pay && !is_asked_for.swap(true, Relaxed),
                });
                sent.push((range, rows));
            }
        }

        let answers = sent.into_iter().zip_eq(owners.ask(lookup, self.identity, probes)?);
        let answer = |((range, sent), Partners { rows, filter }): ((u32, _), _)| {
            filter.into_iter().for_each(|filter| drop(self.filters[range as usize].1.set(filter)));
            (sent, rows)
        };
        Ok(answers.map(answer).collect())
    }

    fn note(&self, keys: usize, found: usize) {
        if keys > 0 {
            self.misses.fetch_add((keys - found) as u64, Relaxed);
            self.mostly_misses.store(2 * found < keys, Relaxed);
        }
    }
}

/// A record for each of so many rows. It is blank if the row's key was not even sent.
fn records(format: &Format, rows: usize, answers: Answers) -> Result<Words> {
    let mut words = format.blank(rows);
    for (sent, found) in answers {
        let Found::Records(planes) = found else { return Err(beside_the_point()) };
        if planes.len() != words.len() || !planes.iter().all(|plane| plane.holds(sent.len())) {
            return Err(beside_the_point());
        }
        for (words, plane) in words.iter_mut().zip(&planes) {
            let read = plane.reader();
            sent.values().iter().enumerate().for_each(|(key, &row)| words[row as usize] = read(key));
        }
    }
    Ok(words)
}

fn beside_the_point() -> Error {
    Error::bug("an owner answered another question")
}

fn passing(filter: &KeyFilter, keys: &[ArrayRef], rows: &UInt32Array) -> Result<UInt32Array> {
    let hashes = key_hashes(&take_all(keys, rows)?, rows.len())?;
    let passes = |hash: Option<u64>| hash.is_some_and(|hash| filter.may_hold(fingerprint(hash)));
    Ok(rows.values().iter().zip(hashes).filter(|(_, hash)| passes(*hash)).map(|(&row, _)| row).collect())
}

//! The rows that join an outlier.
//!
//! No load can list those, since it knows nothing of the join, so a segment's keys have to be searched. To do that
//! seldom, a worker *watches* the slots that have been outliers at any time, and remembers for each segment the rows that
//! have a watched slot. A query reads those rows' present values and keeps the outliers. So its answer depends on the data
//! alone, a load has only its own segments searched, and only a slot that is newly an outlier is sought in the old ones.
//! Where keys are their own slots, that is only in the segments that have keys near it.
//! In a chain, a slot is watched if its link leads to one that is.

use std::sync::{Arc, OnceLock};

use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_storage::{Outlier, Rows, Segment, Span, test_each};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::column::Column;
use crate::contents::batches;
use crate::key_table::KeyTable;
use crate::route::{Root, Route};
use crate::zones::Zones;

/// A set of slots that only grows.
#[derive(Clone, Default)]
struct Marks {
    bits: Vec<u64>,
    /// In the order in which they were added.
    slots: Vec<u32>,
}

impl Marks {
    #[inline(always)]
    fn has(&self, slot: u32) -> bool {
        self.bits.get(slot as usize / 64).is_some_and(|word| word >> (slot % 64) & 1 == 1)
    }

    fn add(&mut self, slot: u32) {
        self.bits.resize(self.bits.len().max(slot as usize / 64 + 1), 0);
        self.bits[slot as usize / 64] |= 1 << (slot % 64);
        self.slots.push(slot);
    }
}

/// The watched slots of one partner of a chain.
#[derive(Clone, Default)]
struct Level {
    marks: Arc<Marks>,
    /// The version that was looked at last. The next has only the chunks that differ looked at.
    seen: Option<Arc<Column>>,
}

impl Level {
    /// Marks the slots whose code passes, and says whether any is new.
    fn take_in(&mut self, column: &Arc<Column>, is_new_test: bool, test: impl Fn(u64) -> bool) -> bool {
        let (seen, before) =
            (self.seen.replace(column.clone()).filter(|_| !is_new_test), self.marks.slots.len());
        column.codes.each_unlike(seen.as_ref().map(|seen| &seen.codes), |slot, code| {
            if test(code) && !self.marks.has(slot) {
                Arc::make_mut(&mut self.marks).add(slot);
            }
        });
        self.marks.slots.len() > before
    }
}

/// The watched slots of one column, by one route.
#[derive(Default)]
pub struct Watch(Mutex<Option<Watching>>);

struct Watching {
    /// Random. What has been found in segments is remembered under it.
    id: u128,
    /// It lies within every ordinary span that has been asked about.
    span: Span,
    /// From the column's own partner back to the root.
    levels: Vec<Level>,
}

impl Watch {
    /// Takes in a version of the column and of its route.
    pub fn sought(&self, route: &Route, (column, of): (&Arc<Column>, &DataType), ordinary: Span) -> Sought {
        let (mut state, links, number) = (self.0.lock(), route.links(), column.number(of));
        let mostly_outliers = |watching: &Watching| {
            let slots = &watching.levels[0].marks.slots;
            let codes = column.codes.values(slots, |code| code);
            2 * codes.into_iter().filter(|&code| code != 0 && !ordinary.holds(number(code))).count()
                >= slots.len()
        };
        let fresh = || Watching {
            id: rand::random(),
            span: ordinary,
            levels: vec![Level::default(); links.len() + 1],
        };
        let watching = state.take().filter(mostly_outliers).unwrap_or_else(fresh);
        let Watching { id, span, levels } = state.insert(watching);

        let mut is_new_test = !ordinary.covers(*span);
        let nearest_zero = span.nearest_zero.max(ordinary.nearest_zero);
        *span = Span { low: span.low.max(ordinary.low), high: span.high.min(ordinary.high), nearest_zero };
        is_new_test = levels[0].take_in(column, is_new_test, |code| !span.holds(number(code)));
        let mut marks = levels[0].marks.clone();
        for (level, link) in levels[1..].iter_mut().zip(links.iter().rev()) {
            if !marks.slots.is_empty() {
                is_new_test = level.take_in(link, is_new_test, |code| marks.has(code as u32 - 1));
            }
            marks = level.marks.clone();
        }
        // Another version may have marked a slot that is newer than the route.
        Sought { watch: *id, marks, root: route.root().renewed(), keys: OnceLock::new(), ordinary }
    }

    pub fn bytes(&self) -> usize {
        let bytes = |level: &Level| size_of_val(&*level.marks.bits) + size_of_val(&*level.marks.slots);
        self.0.lock().iter().flat_map(|watching| &watching.levels).map(bytes).sum()
    }
}

/// The slots of a route's first partner that may lead to an outlier, for one query.
pub struct Sought {
    watch: u128,
    marks: Arc<Marks>,
    root: Root,
    /// Their keys, if those have to be hashed, once a segment is searched.
    keys: OnceLock<Result<KeyTable>>,
    ordinary: Span,
}

/// The rows of one segment's file that have one of the first so many watched slots, each with its slot.
#[derive(Default)]
struct Found {
    marks: usize,
    rows: Vec<(u32, u32)>,
}

impl Sought {
    /// Exactly the rows whose value lies outside the ordinary span, in a segment that has no mask.
    pub fn outliers(
        &self,
        segment: &Segment,
        route: &Route,
        (column, of): (&Column, &DataType),
    ) -> Result<Vec<Outlier>> {
        // A dealt key may have to be gathered, where the stored one is read in a plain pass.
        let has_key = |stored: &&Arc<Segment>| self.root.key.columns().all(|at| at < stored.width());
        if let Some(stored) = segment.undealt().filter(has_key) {
            return Ok(segment.in_own_order(self.outliers(stored, route, (column, of))?));
        }
        let found = self.search(segment)?;
        let slots = route
            .links()
            .iter()
            .fold(found.rows.iter().map(|&(_, slot)| slot).collect_vec(), |slots, link| link.follow(&slots));
        let (codes, number) = (column.codes.values(&slots, |code| code), column.number(of));
        let values = found.rows.iter().zip(codes).filter(|&(_, code)| code != 0);
        Ok(values
            .map(|(&(row, _), code)| (row, number(code)))
            .filter(|&(_, it)| !self.ordinary.holds(it))
            .collect())
    }

    fn search(&self, segment: &Segment) -> Result<Arc<Found>> {
        let root = &self.root;
        let name = ("watched rows", self.watch, root.key.version_in(segment));
        let known = root.indexes.get::<Found>(name).unwrap_or_default();
        let Some(new @ [_, ..]) = self.marks.slots.get(known.marks..) else { return Ok(known) };
        let mut rows = Vec::new();
        if root.may_have_any(segment, new) {
            // Only a partner that changes has a segment searched twice, so a first asking does not pay for zones.
            let mut zones = root.lacking_zones(segment).filter(|_| known.marks > 0);
            for batch in batches(&Arc::new(segment.clone())) {
                ballpark_memory::carry_on()?;
                let (first, watched) = (batch.row_numbers()[0], self.watched_in(&batch, zones.as_mut())?);
                rows.extend(watched.into_iter().map(|(at, slot)| (first + at as u32, slot)));
            }
            zones.into_iter().for_each(|zones| root.keep_zones(segment, zones));
        } else {
            rows.clone_from(&known.rows);
        }
        rows.shrink_to_fit();
        let found = Arc::new(Found { marks: self.marks.slots.len(), rows });
        root.indexes.put(name, found.clone(), size_of_val(&*found.rows));
        Ok(found)
    }

    /// The place of each of the rows that has a watched slot, and that slot.
    fn watched_in(&self, rows: &Rows, zones: Option<&mut Zones>) -> Result<Vec<(usize, u32)>> {
        let Self { root: Root { key, slots, .. }, marks, .. } = self;
        if slots.has_window() {
            let slots = slots.find(key, rows)?;
            zones.into_iter().for_each(|zones| zones.add(&slots));
            return Ok(test_each(&slots, |slot| marks.has(slot))
                .set_indices()
                .map(|at| (at, slots[at]))
                .collect());
        }
        // A table of the watched keys alone stays in the cache, where that of all the partner's keys would not.
        let watched = self.keys.get_or_init(|| slots.only(&marks.slots)).as_ref().map_err(Clone::clone)?;
        let places = watched.find(&key.read(rows)?)?.into_iter().enumerate();
        Ok(places.filter_map(|(at, place)| Some((at, *marks.slots.get(place as usize)?))).collect())
    }
}

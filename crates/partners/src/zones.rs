//! Which slots a segment's rows may have, so that a change to a few slots leaves most segments alone.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_storage::{Segment, test_each};
use hashbrown::HashSet;

use crate::contents::batches;
use crate::route::Root;

/// A pass first tests the low bits of each slot against a filter of so many words, which stay in the nearest cache.
const FILTER_WORDS: usize = 2048;

/// Which stretches of a window have a key of one segment. A few old keys make its range of no use, but fill few of these.
pub struct Zones {
    window: u32,
    /// The slots of a zone differ only in so many low bits.
    shift: u32,
    bits: Vec<u64>,
}

impl Zones {
    /// It takes two bits at most for each of the segment's rows.
    fn new(window: u32, rows: u64) -> Self {
        let shift = (u64::from(window) / rows.max(1)).max(1).ilog2();
        Self { window, shift, bits: vec![0; (window >> shift) as usize / 64 + 1] }
    }

    pub fn add(&mut self, slots: &[u32]) {
        for zone in slots.iter().filter(|&&slot| slot < self.window).map(|slot| slot >> self.shift) {
            self.bits[zone as usize / 64] |= 1 << (zone % 64);
        }
    }

    /// A key outside the window may have been given its slot since.
    fn may_have(&self, slot: u32) -> bool {
        let zone = slot >> self.shift;
        slot >= self.window || self.bits[zone as usize / 64] >> (zone % 64) & 1 == 1
    }
}

impl Root {
    /// Those that an earlier pass over the segment's keys has left.
    pub fn zones(&self, segment: &Segment) -> Option<Arc<Zones>> {
        self.indexes.get(self.zones_name(segment))
    }

    /// Empty ones for a pass to fill, unless the segment has them or can have none.
    pub fn lacking_zones(&self, segment: &Segment) -> Option<Zones> {
        let are_lacking = self.slots.has_window() && self.zones(segment).is_none();
        are_lacking.then(|| Zones::new(self.slots.window(), segment.info().stored_rows))
    }

    /// They must have been given the slot of every row of the segment's file.
    pub fn keep_zones(&self, segment: &Segment, zones: Zones) {
        let bytes = size_of_val(&*zones.bits);
        self.indexes.put(self.zones_name(segment), Arc::new(zones), bytes);
    }

    /// False only if no row of the segment's file has one of these slots. None of them may be newer than the root.
    pub fn may_have_any<'a>(&self, segment: &Segment, slots: impl IntoIterator<Item = &'a u32>) -> bool {
        let range = self.key.integer().and_then(|column| segment.stats(column).range);
        let zones = std::cell::LazyCell::new(|| self.zones(segment));
        slots.into_iter().any(|&slot| {
            let (least, greatest) = self.slots.bounds_of(slot);
            range.is_none_or(|(low, high)| low <= greatest && least <= high)
                && zones.as_ref().is_none_or(|zones| zones.may_have(slot))
        })
    }

    /// The rows of a segment's file that have one of these slots, by a pass over its keys.
    pub fn rows_with_any<'a>(
        &self,
        segment: &Arc<Segment>,
        slots: impl IntoIterator<Item = &'a u32>,
    ) -> Result<Vec<u32>> {
        let (sought, mut filter) =
            (HashSet::<u32>::from_iter(slots.into_iter().copied()), [0_u32; FILTER_WORDS]);
        let place = |slot: u32| (slot as usize / 32 % FILTER_WORDS, 1 << (slot % 32));
        sought.iter().map(|&slot| place(slot)).for_each(|(word, bit)| filter[word] |= bit);
        let (filter, mut found, mut first) = (&filter, Vec::new(), 0);
        for batch in batches(&segment.unmasked()) {
            let slots = self.find(&batch)?;
            let likely = test_each(&slots, move |slot| filter[place(slot).0] & place(slot).1 != 0);
            found.extend(
                likely.set_indices().filter(|&at| sought.contains(&slots[at])).map(|at| (first + at) as u32),
            );
            first += batch.len();
        }
        Ok(found)
    }

    fn zones_name(&self, segment: &Segment) -> (&'static str, u128, u128) {
        ("zones", self.space.id, self.key.version_in(segment))
    }
}

//! Which rows of a segment have a key that has changed since its side file was made.
//!
//! A patch finds that out by reading each row's key, which costs about half as much as a whole scan. Once tasks have done
//! so for some of a segment's rows, one of them lists the *touched* rows of all of it. Until the partner changes
//! again, a patch then looks only at those, and a segment that has none needs no patch.
//!
//! A file is worth making again only once a good share of its rows are touched, however often it is read.

use std::sync::Arc;

use hashbrown::HashMap;
use parking_lot::Mutex;

/// A segment is much changed once one of its rows in so many is touched.
const ROWS_FOR_A_TOUCHED: u64 = 100;
/// It is listed once one of its rows in so many has been tested. A scan then reads its keys little more than once, and scattered
/// rows have cost about as much as the listing will.
const ROWS_FOR_A_TESTED: u64 = 16;
/// Beyond so many entries, all are forgotten.
const MOST_ENTRIES: usize = 64 << 10;

/// By the version of a segment's key column, and the step of the log after which changes count.
#[derive(Default)]
pub(super) struct TouchedSegments(Mutex<HashMap<(u128, u32), Arc<Touched>>>);

pub(super) struct Touched {
    stored_rows: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many keys have lately been tested, and how many of those had changed.
    tested: u64,
    changed: u64,
    tested_since_listing: u64,
    /// The step up to which it is whole, and the touched rows in order.
    list: Option<(u32, Arc<[u32]>)>,
}

impl TouchedSegments {
    pub fn of(&self, keys: u128, since: u32, stored_rows: u64) -> Arc<Touched> {
        let mut all = self.0.lock();
        if all.len() > MOST_ENTRIES {
            all.clear();
        }
        all.entry((keys, since))
            .or_insert_with(|| Touched { stored_rows, state: Mutex::default() }.into())
            .clone()
    }
}

impl Touched {
    /// They include all whose keys have changed up to this step.
    pub fn rows(&self, through: u32) -> Option<Arc<[u32]>> {
        self.state.lock().list.clone().filter(|(whole, _)| through <= *whole).map(|(_, rows)| rows)
    }

    /// A task has tested so many keys one by one.
    pub fn count(&self, tested: usize, changed: usize) {
        let mut state = self.state.lock();
        // What was found before the latest changes must not outweigh them.
        if state.tested > 2 * self.stored_rows {
            (state.tested, state.changed) = (state.tested / 2, state.changed / 2);
        }
        state.tested += tested as u64;
        state.changed += changed as u64;
        state.tested_since_listing += tested as u64;
    }

    /// Whether the caller should list the rows. Only one is told so.
    pub fn claim_listing(&self) -> bool {
        let mut state = self.state.lock();
        // A listing that found too many to keep is not soon tried again.
        let is_much_changed = ROWS_FOR_A_TOUCHED * state.changed >= state.tested;
        let is_due = state.tested_since_listing * if is_much_changed { 1 } else { ROWS_FOR_A_TESTED }
            >= self.stored_rows;
        if is_due {
            state.tested_since_listing = 0;
        }
        is_due
    }

    pub fn set_rows(&self, through: u32, rows: &[u32]) {
        let (tested, changed) = (self.stored_rows, rows.len() as u64);
        let list = (ROWS_FOR_A_TOUCHED * changed < tested).then(|| (through, rows.into()));
        *self.state.lock() = State { tested, changed, tested_since_listing: 0, list };
    }

    /// A few rows may all be of one key, so a share of those alone proves nothing.
    pub fn is_much_changed(&self) -> bool {
        let state = self.state.lock();
        ROWS_FOR_A_TOUCHED * state.changed >= state.tested.max(self.stored_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_is_much_changed_by_its_share_of_touched_rows_and_not_by_how_often_it_is_read() {
        let touched = TouchedSegments::default().of(0, 0, 10_000);
        touched.count(50, 50);
        for _ in 0..1000 {
            assert!(!touched.is_much_changed());
            touched.count(10_000, 20);
        }
        (0..3).for_each(|_| touched.count(10_000, 200));
        assert!(touched.is_much_changed());
    }

    #[test]
    fn a_list_is_made_once_it_has_been_paid_for_and_serves_no_later_step() {
        let touched = TouchedSegments::default().of(0, 0, 1000);
        touched.count(62, 0);
        assert!(!touched.claim_listing());
        touched.count(1, 0);
        assert!(touched.claim_listing() && !touched.claim_listing());
        touched.set_rows(5, &[3, 70, 80, 900]);
        assert!(touched.rows(6).is_none());
        assert_eq!(*touched.rows(5).unwrap(), [3, 70, 80, 900]);
    }
}

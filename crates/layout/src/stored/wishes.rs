//! Which segments a worker should lay out next: those on which its tasks have spent most for want of side files.
//!
//! A segment that lacks a file is worth laying out at once. One whose files are patched is worth it once much has changed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_execute::stored::Taken;
use ballpark_storage::{Segment, SegmentId};
use itertools::Itertools;

use super::follow::Follower;
use super::join::{Join, Partner};

/// What it costs to seek a row's partner, as a multiple of patching it.
const SEEKING: f64 = 30.0;
/// A wish is dropped, and a column is no longer laid out with the others, once no task has wanted it for so long.
pub(super) const FORGET_AFTER: Duration = Duration::from_secs(600);
/// The questions of a dashboard come together, and their columns are best laid out together.
const GATHER_FOR: Duration = Duration::from_millis(300);
/// The holder that a segment was left to may fail at it, or be stopped by a cancel.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// What a task found a segment to be in need of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    /// Its files are right once they are patched, but much has changed, or they must not get any older.
    Renewing,
    /// It is dealt, and is gathered from files that it has in the stored order.
    Dealing,
    Seeking,
}

#[derive(Default)]
pub(super) struct Wishes(HashMap<Join, Wanted>);

struct Wanted {
    /// The newest that a task has named.
    partner: Partner,
    follower: Arc<Follower>,
    /// By identity, each with when it was last read. A new column costs a segment far less if it comes with others.
    columns: BTreeMap<u128, (Taken, Instant)>,
    segments: HashMap<SegmentId, Wish>,
}

struct Wish {
    segment: Arc<Segment>,
    holders: Vec<String>,
    /// What tasks have spent on it, in patched rows.
    spent: f64,
    /// It lacks a file that is of any use, in its own order.
    is_missing: bool,
    last: Instant,
    /// No pass is made for it before then.
    ripens: Instant,
}

/// The two kinds of laying out, neither of which waits for the other.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Work {
    /// Every key must be sought, so many segments are done together.
    Making,
    /// Only the keys that have changed are.
    Renewing,
}

/// Segments to lay out together.
#[derive(Clone)]
pub(super) struct Order {
    pub join: Join,
    pub partner: Partner,
    pub follower: Arc<Follower>,
    pub columns: Vec<Taken>,
    /// Each with the addresses of the workers that keep it.
    pub segments: Vec<(Arc<Segment>, Vec<String>)>,
}

impl Wish {
    fn is_due_for(&self, work: Work) -> bool {
        self.is_missing == (work == Work::Making)
    }

    /// What it has cost for each of its rows, to within a factor of two.
    fn worth(&self) -> i32 {
        (self.spent / self.segment.info().stored_rows.max(1) as f64).log2().floor() as i32
    }
}

/// How tasks have lately read a join.
pub(super) struct Reading {
    pub join: Join,
    pub partner: Partner,
    pub follower: Arc<Follower>,
    pub columns: Vec<Taken>,
}

impl Wishes {
    /// Of the joins that widen this table.
    pub fn readings_of(&self, table: &str) -> Vec<Reading> {
        let joins = self.0.iter().filter(|(join, _)| join.tables[0].0 == table);
        let reading = |(join, wanted): (&Join, &Wanted)| Reading {
            join: join.clone(),
            partner: wanted.partner.clone(),
            follower: wanted.follower.clone(),
            columns: wanted.columns.values().map(|(taken, _)| taken.clone()).collect(),
        };
        joins.map(reading).collect()
    }

    /// Those that tasks have lately read with side files.
    pub fn widened_tables(&self) -> Vec<String> {
        self.0.keys().map(|join| join.tables[0].0.clone()).collect()
    }

    /// Of a task that reads so many rows of each segment. Returns whether any is now due.
    pub fn note<'a>(
        &mut self,
        (join, columns): (&Join, &[Taken]),
        (partner, follower): (&Partner, &Arc<Follower>),
        segments: impl Iterator<Item = (&'a Arc<Segment>, Need, f64)>,
        holders: impl Fn(SegmentId) -> Vec<String>,
    ) -> bool {
        let (log, now, mut is_any_due) = (follower.log(), Instant::now(), false);
        // A file of a mark that the log lacks could never be patched.
        let Some(step) = log.step_of(partner.mark) else { return false };
        let wanted = self.0.entry(join.clone()).or_insert_with(|| Wanted {
            partner: partner.clone(),
            follower: follower.clone(),
            columns: BTreeMap::new(),
            segments: HashMap::new(),
        });
        // Columns are known by their places, which mean others once one has been dropped.
        let has_other_columns = wanted.partner.types != partner.types;
        if log.step_of(wanted.partner.mark) <= Some(step) {
            (wanted.partner, wanted.follower) = (partner.clone(), follower.clone());
            if has_other_columns {
                wanted.columns.clear();
            }
        } else if has_other_columns {
            return false;
        }
        wanted.columns.extend(columns.iter().map(|taken| (taken.identity, (taken.clone(), now))));
        for (segment, need, rows) in segments.filter(|(_, need, _)| *need != Need::Nothing) {
            let id = segment.file_id();
            let new = || Wish {
                segment: segment.clone(),
                holders: holders(id),
                spent: 0.0,
                is_missing: false,
                last: now,
                ripens: now + GATHER_FOR,
            };
            let wish = wanted.segments.entry(id).or_insert_with(new);
            (wish.segment, wish.last) = (segment.clone(), now);
            wish.spent += rows * if need == Need::Seeking { SEEKING } else { 1.0 };
            wish.is_missing = need >= Need::Dealing;
            is_any_due = true;
        }
        is_any_due
    }

    /// Of one join's segments that are due, those that have cost most for each of their rows. It takes one at least, and
    /// as many rows as `most_rows` allows for so many columns.
    pub fn take_next(&mut self, work: Work, most_rows: impl Fn(usize) -> u64) -> Option<Order> {
        let best = |wanted: &Wanted| {
            wanted.segments.values().filter(|it| it.is_due_for(work)).map(Wish::worth).max()
        };
        let (join, wanted) = self.0.iter_mut().max_by_key(|(_, wanted)| best(wanted))?;
        // Neighbouring keys tend to lie in the same pages of the partner, and other workers seek theirs at the same time.
        let order = |wish: &&Wish| {
            Reverse((wish.worth(), wish.segment.stats(join.keys[0][0].0).range.map(|it| it.1)))
        };
        let due = wanted.segments.values().filter(|it| it.is_due_for(work)).sorted_by_cached_key(order);
        let (most_rows, mut rows, mut ids) = (most_rows(wanted.columns.len()), 0, Vec::new());
        for Wish { segment, .. } in due {
            rows += segment.info().stored_rows;
            if rows > most_rows && !ids.is_empty() {
                break;
            }
            ids.push(segment.file_id());
        }
        let taken = ids.iter().filter_map(|id| wanted.segments.remove(id));
        let segments = taken.map(|wish| (wish.segment, wish.holders)).collect_vec();
        (!segments.is_empty()).then(|| Order {
            segments,
            columns: wanted.columns.values().map(|(taken, _)| taken.clone()).collect(),
            partner: wanted.partner.clone(),
            follower: wanted.follower.clone(),
            join: join.clone(),
        })
    }

    pub fn is_due(&self, work: Work) -> bool {
        self.0.values().flat_map(|wanted| wanted.segments.values()).any(|wish| wish.is_due_for(work))
    }

    /// How long it is until a pass is worth making.
    pub fn until_ripe(&self, work: Work) -> Duration {
        let due =
            self.0.values().flat_map(|wanted| wanted.segments.values()).filter(|it| it.is_due_for(work));
        due.map(|wish| wish.ripens)
            .min()
            .map_or(Duration::ZERO, |it| it.saturating_duration_since(Instant::now()))
    }

    /// For an order that was broken off.
    pub fn put_back(&mut self, work: Work, order: Order) {
        self.wish_again(work, order, Duration::ZERO);
    }

    /// For segments that other holders are laying out.
    pub fn leave_to_others(&mut self, work: Work, order: Order) {
        self.wish_again(work, order, LOOK_AGAIN_AFTER);
    }

    fn wish_again(&mut self, work: Work, Order { join, segments, .. }: Order, after: Duration) {
        let Some(wanted) = self.0.get_mut(&join) else { return };
        for (segment, holders) in segments {
            let (id, is_missing, last) = (segment.file_id(), work == Work::Making, Instant::now());
            let wish = Wish { segment, holders, spent: 0.0, is_missing, last, ripens: last + after };
            wanted.segments.entry(id).or_insert(wish);
        }
    }

    /// For a join that cannot be laid out as things are. The next task that reads it wishes again.
    /// Returns the order, with all the other segments that were due for the same work.
    pub fn give_up(&mut self, work: Work, mut order: Order) -> Order {
        let wishes = self.0.remove(&order.join).into_iter().flat_map(|wanted| wanted.segments.into_values());
        order.segments.extend(wishes.filter(|it| it.is_due_for(work)).map(|it| (it.segment, it.holders)));
        order
    }

    /// A wish keeps its segment's file on the disk, so it also ends once the worker would not `keep` that.
    pub fn forget_idle(&mut self, keep: impl Fn(SegmentId, Duration) -> bool) {
        self.0.retain(|_, Wanted { columns, segments, .. }| {
            segments.retain(|&id, wish| wish.last.elapsed() < FORGET_AFTER && keep(id, wish.last.elapsed()));
            columns.retain(|_, (_, last)| last.elapsed() < FORGET_AFTER);
            !columns.is_empty()
        });
    }

    pub fn follows(&self, follower: &Arc<Follower>) -> bool {
        self.0.values().any(|wanted| Arc::ptr_eq(&wanted.follower, follower))
    }
}

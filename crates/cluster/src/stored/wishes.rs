//! Which segment a worker should lay out next: the one on which its tasks have spent most for want of side files.
//!
//! A segment that lacks a file is worth laying out at once. One whose files are only patched is worth it once patching
//! has cost as much as making them again will, so neither way ever costs more than twice what it had to.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_execute::stored::Taken;
use ballpark_storage::{Segment, SegmentId};

use super::follow::Follower;
use super::join::{Join, Partner};

/// What a row costs, as a multiple of patching it: to seek its partner, and to write its changed columns again.
const SEEKING: f64 = 30.0;
const WRITING: f64 = 6.0;
/// A wish is dropped, and a column is no longer laid out with the others, once no task has wanted it for so long.
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// What a task found a segment to be in need of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    Nothing,
    Patching,
    /// Its files are right once they are patched, but must not get any older.
    Renewing,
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
    is_due: bool,
    last: Instant,
}

/// One segment to lay out.
pub(super) struct Order {
    pub join: Join,
    pub partner: Partner,
    pub follower: Arc<Follower>,
    pub columns: Vec<Taken>,
    pub segment: Arc<Segment>,
    /// The addresses of the workers that keep it.
    pub holders: Vec<String>,
}

impl Wishes {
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
                is_due: false,
                last: now,
            };
            let wish = wanted.segments.entry(id).or_insert_with(new);
            (wish.segment, wish.last) = (segment.clone(), now);
            wish.spent += rows * if need == Need::Seeking { SEEKING } else { 1.0 };
            let writing = WRITING * segment.info().stored_rows as f64;
            wish.is_due |= need > Need::Patching || wish.spent >= writing;
            is_any_due |= wish.is_due;
        }
        is_any_due
    }

    /// Of the segments that are due, the one that has cost most for each of its rows.
    pub fn take_next(&mut self) -> Option<Order> {
        let worth = |wish: &Wish| wish.spent / wish.segment.info().stored_rows.max(1) as f64;
        let all = self.0.iter().flat_map(|(join, wanted)| wanted.segments.values().map(move |it| (join, it)));
        let (join, wish) =
            all.filter(|(_, it)| it.is_due).max_by(|a, b| worth(a.1).total_cmp(&worth(b.1)))?;
        let (join, id) = (join.clone(), wish.segment.file_id());
        let wanted = self.0.get_mut(&join)?;
        let Wish { segment, holders, .. } = wanted.segments.remove(&id)?;
        Some(Order {
            segment,
            holders,
            columns: wanted.columns.values().map(|(taken, _)| taken.clone()).collect(),
            partner: wanted.partner.clone(),
            follower: wanted.follower.clone(),
            join,
        })
    }

    pub fn is_any_due(&self) -> bool {
        self.0.values().flat_map(|wanted| wanted.segments.values()).any(|wish| wish.is_due)
    }

    /// For an order that was broken off.
    pub fn put_back(&mut self, join: &Join, segment: Arc<Segment>, holders: Vec<String>) {
        if let Some(wanted) = self.0.get_mut(join) {
            let (id, wish) = (
                segment.file_id(),
                Wish { segment, holders, spent: 0.0, is_due: true, last: Instant::now() },
            );
            wanted.segments.entry(id).or_insert(wish).is_due = true;
        }
    }

    /// For a join that cannot be laid out as things are. The next task that reads it wishes again.
    pub fn give_up(&mut self, join: &Join) {
        self.0.remove(join);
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

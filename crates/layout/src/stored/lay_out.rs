//! A worker's background work on its stored edges: making the side files that its tasks have wished for, following its
//! partners' changes, and sweeping.
//!
//! Missing files are made in *passes*. A pass takes as many segments as its memory allows, leaves out those that another
//! holder has done or is doing, and seeks the distinct keys of the rest in one exchange, for all the wanted columns. A pass
//! waits for the last of its holders, so two run side by side, and one computes while the other waits. Files that are merely out
//! of date are made again one segment at a time. The [governor](ballpark_scheduler::governor) says when, and on which threads.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::ArrayRef;
use ballpark_catalog::Located;
use ballpark_error::{Code, Error, Result};
use ballpark_execute::stored::{
    Laid, Mark, Standing, StoredEdge, Taken, all_values, sought_together, values_for_side_files,
};
use ballpark_scheduler::governor::{Rank, When};
use ballpark_scheduler::pool::{Priority, blocking};
use ballpark_storage::{Segment, SegmentId, SideName, build_side_file};
use itertools::Itertools;
use scopeguard::ScopeGuard;
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::by_value::keep_ordered;
use super::deal::keep_dealt;
use super::fetch;
use super::folder::About;
use super::follow::Follower;
use super::forward::{NewFile, keep_forwarding};
use super::join::Seeker;
use super::read::RENEW_AFTER;
use super::wishes::{Order, Work};
use crate::LayoutStore;
use crate::seek::{BYTES_A_VALUE, Lane, bytes_of_a_row};

/// While wishes ripen, others may come that are ripe sooner.
const LOOK_EVERY: Duration = Duration::from_millis(300);
const WAIT_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// A join is given up, until a task wishes for it again, once so many passes in a row have failed for a passing cause.
const MOST_FAILURES: u32 = 5;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
const TIDY_EVERY: Duration = Duration::from_secs(10);
/// A pass may take one part in so many of the memory. As a relay, its worker needs about as much again.
const SHARE_OF_MEMORY: usize = 32;
/// A cancel must not wait for the sorting of more keys than this.
const MOST_ROWS: usize = 2 << 20;
/// A pass that is broken off or lacks memory is lost, so the next has half the rows, down to one part in two to this power.
const MOST_HALVINGS: u32 = 5;

/// Runs for as long as the worker does.
pub async fn keep_laid_out(node: &Arc<LayoutStore>) {
    tokio::join!(
        grant_wishes(node, Work::Making),
        grant_wishes(node, Work::Making),
        grant_wishes(node, Work::Renewing),
        keep_dealt(node),
        keep_ordered(node),
        keep_forwarding(node),
        fetch::follow_arrivals(node),
        tidy(node)
    );
}

/// To be called after reading one of these segments gave the error `corrupt`. Removes their damaged side files.
pub async fn distrust(node: &Arc<LayoutStore>, segments: Vec<SegmentId>) {
    let node = node.clone();
    let check = move || {
        node.stored.files.distrust(&segments);
        node.dealing.forget_views();
        Ok(())
    };
    _ = blocking(check).await;
}

/// How the last passes of one kind have gone.
#[derive(Default)]
struct Setbacks {
    halvings: AtomicU32,
    failures: AtomicU32,
}

async fn grant_wishes(node: &Arc<LayoutStore>, work: Work) {
    let (is_due, setbacks) = (|| node.stored.wishes.lock().is_due(work), Setbacks::default());
    node.governor.attend(When::Behind, is_due, || grant_next(node, work, &setbacks)).await;
}

/// Makes one pass. Returns how long to wait before the next.
async fn grant_next(node: &Arc<LayoutStore>, work: Work, setbacks: &Setbacks) -> Duration {
    let (wishes, Setbacks { halvings, failures }) = (&node.stored.wishes, setbacks);
    let wait = wishes.lock().until_ripe(work);
    if !wait.is_zero() {
        return wait.min(LOOK_EVERY);
    }
    let halved = halvings.load(Relaxed);
    let most_rows = |columns| if work == Work::Making { rows_of_a_pass(columns) >> halved } else { 0 };
    let Some(order) = wishes.lock().take_next(work, most_rows) else { return Duration::ZERO };
    let put_back = |order| wishes.lock().put_back(work, order);

    halvings.store(MOST_HALVINGS.min(halved + 1), Relaxed);
    let unfinished = scopeguard::guard(order.clone(), put_back);
    let outcome = lay_out(node, work, order).await;
    let order = ScopeGuard::into_inner(unfinished);
    let lacks_memory = outcome.as_ref().is_err_and(|error| error.code == Code::OutOfMemory);
    if !lacks_memory {
        halvings.store(halved.saturating_sub(1), Relaxed);
    }

    let error = match outcome {
        Ok(left) => {
            failures.store(0, Relaxed);
            wishes.lock().leave_to_others(work, Order { segments: left, ..order });
            return Duration::ZERO;
        }
        Err(error) => error,
    };
    tracing::debug!(%error, "could not lay out a join");
    let may_pass = lacks_memory || error.is_transient() && error.code != Code::NoRoom;
    if may_pass && failures.fetch_add(1, Relaxed) + 1 < MOST_FAILURES {
        put_back(order);
        return WAIT_AFTER_FAILURE;
    }
    failures.store(0, Relaxed);
    let order = wishes.lock().give_up(work, order);
    if error.code != Code::NoRoom {
        return WAIT_AFTER_FAILURE;
    }
    remove_outdated(node, order).await;
    WAIT_FOR_ROOM
}

fn rows_of_a_pass(columns: usize) -> u64 {
    MOST_ROWS.min(ballpark_memory::total() / SHARE_OF_MEMORY / bytes_of_a_row(columns)) as u64
}

/// Returns the segments that it has left to other holders.
async fn lay_out(
    node: &Arc<LayoutStore>,
    work: Work,
    mut order: Order,
) -> Result<Vec<(Arc<Segment>, Vec<String>)>> {
    order.segments.iter_mut().for_each(|(_, holders)| holders.retain(|it| *it != node.address));
    let mut left = Vec::new();
    let (lane, rank, _claim) = match work {
        Work::Making => {
            let (own, claim) = consult_holders(node, &order).await;
            left.extend(order.segments.extract_if(.., |(segment, _)| !own.contains(&segment.file_id())));
            (Lane::Reserved, Rank::Cure, Some(claim))
        }
        Work::Renewing => (Priority::Background.into(), Rank::Saving, None),
    };
    let ids = order.segments.iter().map(|(segment, _)| segment.file_id()).collect_vec();
    let pass = Pass { node: node.clone(), runtime: Handle::current(), order, lane };
    let outcome = node.governor.compute(rank, move || pass.make_files()).await;
    if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
        node.distrust(&ids).await;
        distrust(node, ids).await;
    }
    outcome.map(|()| left)
}

/// A file that there is no room to replace would keep its partner's deleted values for as long as tasks read it.
async fn remove_outdated(node: &Arc<LayoutStore>, order: Order) {
    let pass = Pass { node: node.clone(), runtime: Handle::current(), order, lane: Lane::Reserved };
    let remove = move || {
        pass.remove_outdated();
        Ok(())
    };
    _ = blocking(remove).await;
}

/// Fetches the files that other holders have made, and returns the segments that none of them is laying out. Those are
/// this worker's until the claim is dropped.
async fn consult_holders(node: &Arc<LayoutStore>, order: &Order) -> (HashSet<SegmentId>, impl Drop + use<>) {
    let locate = |(segment, holders): &(Arc<Segment>, Vec<String>)| Located {
        id: segment.file_id(),
        holders: holders.clone(),
    };
    let columns = order.columns.iter().map(|taken| taken.identity).collect_vec();
    let (segments, log) = (order.segments.iter().map(locate).collect_vec(), order.follower.log());
    let claimed = node.stored.claims.claim((&node.peers, &node.address), &columns, &segments).await;
    let is_of_use = |name: &SideName| columns.contains(&name.column) && log.step_of(name.mark).is_some();
    fetch::side_files(node, &segments, is_of_use).await;
    claimed
}

/// One order, on a thread that computes.
struct Pass {
    node: Arc<LayoutStore>,
    runtime: Handle,
    order: Order,
    lane: Lane,
}

/// A file that is to be made.
#[derive(Clone)]
struct Due {
    taken: Taken,
    /// The one that it replaces, if that can be patched.
    patched: Option<Laid>,
    /// The bytes of the one that it replaces.
    freed: u64,
}

impl Pass {
    fn make_files(&self) -> Result<()> {
        let (judge, mut together) = (self.edge(self.order.columns.clone()), Vec::new());
        for (segment, holders) in &self.order.segments {
            self.deal_files((segment, holders), &judge)?;
            let (patched, missing): (Vec<_>, Vec<_>) =
                self.due(&judge, segment).into_iter().partition(|due| due.patched.is_some());
            // No column takes much less than a bit for each row, so this saves seeking for files that cannot be kept.
            if missing.iter().any(|due| due.freed == 0) {
                self.require_room(segment.info().stored_rows / 8)?;
            }
            self.make_alone((segment, holders), &patched)?;
            if segment.info().stored_rows > rows_of_a_pass(self.order.columns.len()) {
                self.make_alone((segment, holders), &missing)?;
            } else if !missing.is_empty() {
                together.push((segment.clone(), holders, missing));
            }
        }
        if together.is_empty() {
            return Ok(());
        }
        let is_due = |taken: &&Taken| together.iter().flat_map(|it| &it.2).any(|due| due.taken == **taken);
        let taken = self.order.columns.iter().filter(is_due).cloned().collect_vec();
        let (edge, segments) =
            (self.edge(taken.clone()), together.iter().map(|it| it.0.clone()).collect_vec());
        let values = sought_together(&edge, &segments, &ballpark_memory::carry_on)?;
        for ((segment, holders, missing), values) in together.iter().zip(values) {
            for (taken, values) in taken.iter().zip(values) {
                if let Some(due) = missing.iter().find(|due| due.taken == *taken) {
                    self.keep((segment, holders), due, &values)?;
                }
            }
        }
        Ok(())
    }

    /// A table is often dealt only after its first queries have had it laid out. The files that those left need only be
    /// put in the new order.
    fn deal_files(&self, (segment, holders): (&Segment, &[String]), judge: &StoredEdge) -> Result<()> {
        let stored = &self.node.stored;
        for (at, taken) in self.order.columns.iter().enumerate() {
            if stored.files.find(segment.file_id(), taken.identity).is_none()
                && let Some((file, mark)) = stored.open_undealt(&self.order.join, segment, taken)
                && judge.standing(segment, at, mark) != Standing::Useless
            {
                let due = Due { taken: taken.clone(), patched: None, freed: 0 };
                self.keep_at(mark, (segment, holders), &due, &all_values(&file, &taken.data_type)?)?;
            }
        }
        Ok(())
    }

    /// One from before its table was dealt goes at any age, since its room may do for the dealt one.
    fn remove_outdated(&self) {
        let (Order { join, columns, segments, .. }, stored) = (&self.order, &self.node.stored);
        let judge = self.edge(columns.clone());
        for ((segment, _), (at, taken)) in segments.iter().cartesian_product(columns.iter().enumerate()) {
            let overdue = match stored.files.find(segment.file_id(), taken.identity) {
                Some(file) => (file.made.elapsed() > RENEW_AFTER).then_some(file.name),
                None => stored.find_undealt(join, segment, taken),
            };
            if let Some(name) = overdue.filter(|it| judge.standing(segment, at, it.mark) != Standing::Current)
            {
                stored.files.remove(name);
            }
        }
    }

    /// For files that are patched, and for a segment that is too large for a pass.
    fn make_alone(&self, (segment, holders): (&Arc<Segment>, &[String]), due: &[Due]) -> Result<()> {
        let rows = segment.info().stored_rows.max(1) as usize;
        for some in due.chunks((ballpark_memory::total() / SHARE_OF_MEMORY / (BYTES_A_VALUE * rows)).max(1)) {
            let (taken, laid): (Vec<_>, Vec<_>) =
                some.iter().map(|it| (it.taken.clone(), it.patched.clone())).unzip();
            let values =
                values_for_side_files(&self.edge(taken), segment, &laid, &ballpark_memory::carry_on)?;
            some.iter()
                .zip(values)
                .try_for_each(|(due, values)| self.keep((segment, holders), due, &values))?;
        }
        Ok(())
    }

    fn edge(&self, taken: Vec<Taken>) -> Arc<StoredEdge> {
        let Order { join, partner, follower, .. } = &self.order;
        let seeker = Seeker {
            node: self.node.clone(),
            runtime: self.runtime.clone(),
            partner: partner.clone(),
            lane: self.lane,
            stop: Arc::new(ballpark_memory::carry_on),
            spent: Arc::default(),
        };
        StoredEdge::new(join.keys.clone(), taken, (partner.mark, follower.log()), Box::new(seeker))
    }

    /// `judge` has all the columns of the order.
    fn due(&self, judge: &StoredEdge, segment: &Segment) -> Vec<Due> {
        let (Order { join, partner, follower, columns, .. }, stored) = (&self.order, &self.node.stored);
        let log = follower.log();
        let due = |(at, taken): (usize, &Taken)| {
            let old = stored.files.find(segment.file_id(), taken.identity);
            let laid = old.and_then(|file| stored.open_file(join, segment, file.name));
            let will_do = |mark| {
                let is_current = judge.standing(segment, at, mark) == Standing::Current;
                is_current && !Follower::will_soon_forget(&log, mark)
                    || log.step_of(mark) > log.step_of(partner.mark)
            };
            (!laid.as_ref().is_some_and(|&(_, mark)| will_do(mark))).then(|| Due {
                taken: taken.clone(),
                patched: laid.filter(|&(_, mark)| judge.standing(segment, at, mark) != Standing::Useless),
                freed: old.map_or(0, |file| file.bytes),
            })
        };
        columns.iter().enumerate().filter_map(due).collect()
    }

    fn keep(&self, segment: (&Segment, &[String]), due: &Due, values: &ArrayRef) -> Result<()> {
        self.keep_at(self.order.partner.mark, segment, due, values)
    }

    fn keep_at(
        &self,
        mark: Mark,
        (segment, holders): (&Segment, &[String]),
        due: &Due,
        values: &ArrayRef,
    ) -> Result<()> {
        ballpark_memory::carry_on()?;
        let Order { join, partner, .. } = &self.order;
        let name = SideName {
            segment: segment.file_id(),
            column: due.taken.identity,
            mark,
            rows: segment.info().stored_rows,
        };
        let file = build_side_file(join.id_of(name, segment), values)?;
        self.require_room((file.len() as u64).saturating_sub(due.freed))?;
        let about = About { join: join.clone(), column: due.taken.column };
        self.node.stored.put(&about, name, &file)?;
        self.node.stored.outbox.post(holders, &NewFile { about, name, terms: partner.terms.clone() });
        self.node.governor.note_wish();
        Ok(())
    }

    fn require_room(&self, bytes: u64) -> Result<()> {
        match self.node.stored.make_room(&self.node.store, bytes)? {
            true => Ok(()),
            false => Err(Error::transient(Code::NoRoom, "side files have taken their budget")),
        }
    }
}

async fn tidy(node: &Arc<LayoutStore>) {
    let stored = &node.stored;
    loop {
        sleep(TIDY_EVERY).await;
        node.dealing.tidy();
        stored.arrivals[1].forget_older_than(fetch::STAND_INS_LAST);
        if stored.is_idle() && !node.dealing.has_wishes() {
            continue;
        }
        if let Err(error) = stored.learn_holding(&node.peers, &node.name).await {
            tracing::debug!(%error, "could not learn which segments are current");
        }
        let worker = node.clone();
        if let Err(error) = blocking(move || worker.stored.sweep(&worker.store, &worker.dealing)).await {
            tracing::warn!(%error, "could not sweep the side files");
        }
        let marks = stored.marks();
        for follower in stored.followers.all() {
            if !follower.trim(&marks).await && !stored.wishes.lock().follows(&follower) {
                stored.followers.remove(&follower);
            } else if let Err(error) = follower.catch_up(&node.peers, None).await {
                tracing::debug!(%error, "could not follow a partner's changes");
            }
        }
    }
}

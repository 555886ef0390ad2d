//! A worker's background work on its stored edges: making the side files that its tasks have wished for, following its
//! partners' changes, and sweeping.
//!
//! Segments are laid out on threads that give way to every query that is not yet usable.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_execute::stored::{Standing, StoredEdge, values_for_side_files};
use ballpark_scheduler::pool::{Pool, Priority};
use ballpark_storage::{SegmentId, SideName, build_side_file};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use tokio::runtime::Handle;
use tokio::time::sleep;

use super::folder::About;
use super::follow::Follower;
use super::forward::{NewFile, Outbox};
use super::join::Seeker;
use super::wishes::Order;
use crate::WorkerNode;
use crate::copies::blocking;

/// The questions of a dashboard come together, and their columns are best laid out together.
const GATHER_WISHES_FOR: Duration = Duration::from_millis(300);
const WAIT_AFTER_FAILURE: Duration = Duration::from_secs(2);
const WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
/// A seek waits for the slowest of the partner's holders. So for each so many of those, one more segment is under way.
const HOLDERS_FOR_ONE: usize = 32;
const MOST_AT_ONCE: usize = 3;
const TIDY_EVERY: Duration = Duration::from_secs(10);
/// The values of the columns that are made together may take one part in so many of the memory.
const SHARE_OF_MEMORY: usize = 32;
const BYTES_A_VALUE: usize = 32;

/// Runs for as long as the worker does.
pub(crate) async fn keep_laid_out(node: &Arc<WorkerNode>) {
    let outbox = Arc::new(Outbox::default());
    tokio::join!(grant_wishes(node, &outbox), outbox.deliver(node), tidy(node));
}

/// To be called after reading one of these segments gave the error `corrupt`. Removes their damaged side files.
pub(crate) async fn distrust(node: &Arc<WorkerNode>, segments: Vec<SegmentId>) {
    let node = node.clone();
    let check = move || {
        node.stored.files.distrust(&segments);
        node.dealing.forget_views();
        Ok(())
    };
    _ = blocking(check).await;
}

async fn grant_wishes(node: &Arc<WorkerNode>, outbox: &Arc<Outbox>) {
    let (stored, pool) = (&node.stored, &node.tasks.pool.twin_of(MOST_AT_ONCE));
    let grant = |order: Order| async move {
        let (join, segment, holders) = (order.join.clone(), order.segment.clone(), order.holders.clone());
        let outcome = tokio::select! {
            outcome = lay_out(node, pool, order, outbox.clone()) => outcome,
            () = stored.consent.until_lapsed() => return stored.wishes.lock().put_back(&join, segment, holders),
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, "could not lay out a join");
            stored.wishes.lock().give_up(&join);
            sleep(if error.code == Code::NoRoom { WAIT_FOR_ROOM } else { WAIT_AFTER_FAILURE }).await;
        }
    };
    loop {
        stored.wished.notified().await;
        sleep(GATHER_WISHES_FOR).await;
        stored.consent.set_needed(true);
        let (mut under_way, mut at_once) = (FuturesUnordered::new(), 1);
        while !under_way.is_empty() || stored.wishes.lock().is_any_due() {
            while under_way.len() < at_once && stored.consent.is_given() {
                let Some(order) = stored.wishes.lock().take_next() else { break };
                at_once = order.partner.holdings.workers().div_ceil(HOLDERS_FOR_ONE).clamp(1, MOST_AT_ONCE);
                under_way.push(grant(order));
            }
            if under_way.next().await.is_none() {
                stored.consent.until_given().await;
            }
        }
        stored.consent.set_needed(false);
    }
}

async fn lay_out(node: &Arc<WorkerNode>, pool: &Pool, order: Order, outbox: Arc<Outbox>) -> Result<()> {
    let (worker, runtime, id) = (node.clone(), Handle::current(), order.segment.file_id());
    let outcome = pool.run(Priority::Background, move || make_files(&worker, runtime, order, &outbox)).await;
    if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
        node.distrust(&[id]).await;
        distrust(node, vec![id]).await;
    }
    outcome
}

fn make_files(node: &Arc<WorkerNode>, runtime: Handle, order: Order, outbox: &Outbox) -> Result<()> {
    let Order { join, partner, follower, columns, segment, mut holders } = order;
    holders.retain(|holder| *holder != node.address);
    let (stored, log, info) = (&node.stored, follower.log(), segment.info());
    let edge = |taken| {
        let (node, runtime, partner) = (node.clone(), runtime.clone(), partner.clone());
        let (mark, stop, spent) = (partner.mark, Arc::new(ballpark_memory::carry_on), Arc::default());
        let seeker = Seeker { node, runtime, partner, priority: Priority::Background, stop, spent };
        StoredEdge::new(join.keys.clone(), taken, (mark, log.clone()), Box::new(seeker))
    };
    let (judge, mut due) = (edge(columns.clone()), Vec::new());
    for (at, taken) in columns.into_iter().enumerate() {
        let old = stored.files.find(segment.file_id(), taken.identity);
        let laid = old.and_then(|file| stored.open_file(&join, &segment, file.name));
        let will_do = |mark| {
            let is_current = judge.standing(&segment, at, mark) == Standing::Current;
            is_current && !Follower::will_soon_forget(&log, mark)
                || log.step_of(mark) > log.step_of(partner.mark)
        };
        if !laid.as_ref().is_some_and(|&(_, mark)| will_do(mark)) {
            due.push((taken, laid, old.map_or(0, |file| file.bytes)));
        }
    }

    let no_room = || Error::transient(Code::NoRoom, "side files have taken their budget");
    let together =
        ballpark_memory::total() / SHARE_OF_MEMORY / (BYTES_A_VALUE * info.stored_rows.max(1) as usize);
    for some in due.chunks(together.max(1)) {
        let (taken, laid, freed): (Vec<_>, Vec<_>, Vec<_>) = some.iter().cloned().multiunzip();
        // No column takes much less than a bit for each row, so this saves seeking for files that cannot be kept.
        if freed.contains(&0) && !stored.make_room(&node.store, info.stored_rows / 8)? {
            return Err(no_room());
        }
        let values = values_for_side_files(&edge(taken), &segment, &laid, &ballpark_memory::carry_on)?;
        for ((taken, _, freed), values) in some.iter().zip(values) {
            let name = SideName {
                segment: segment.file_id(),
                column: taken.identity,
                mark: partner.mark,
                rows: info.stored_rows,
            };
            let file = build_side_file(join.id_of(name, &segment), &values)?;
            if !stored.make_room(&node.store, (file.len() as u64).saturating_sub(*freed))? {
                return Err(no_room());
            }
            let about = About { join: join.clone(), column: taken.column };
            stored.put(&about, name, &file)?;
            outbox.post(&holders, NewFile { about, name, terms: partner.terms.clone() });
        }
    }
    Ok(())
}

async fn tidy(node: &Arc<WorkerNode>) {
    let stored = &node.stored;
    loop {
        sleep(TIDY_EVERY).await;
        node.dealing.tidy();
        if stored.is_idle() {
            continue;
        }
        let worker = node.clone();
        if let Err(error) = blocking(move || worker.stored.sweep(&worker.store)).await {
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

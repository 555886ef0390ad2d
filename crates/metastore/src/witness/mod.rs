//! Keeping the catalog's log on the workers too, so that a catalog on an old disk catches up before it answers.
//!
//! The *witnesses* are the workers of the catalog's replica set, and each keeps a mirror of the log. No change but one of
//! layout is acknowledged, and no file swept, before its entry is synced on a *write quorum* of them. A coordinator that
//! doubts the catalog catches up with a *read quorum*: so many witnesses that the others are less than a write quorum.
//!
//! | Hosts | Replica set | Write quorum | Read quorum |
//! |---|---|---|---|
//! | Up to four | Every host. The homes of the first partition are tried first. | Two hosts | All hosts but one |
//! | Five or more | Up to seven members, which the log names. Those that stay down are replaced. | Four of seven | Four of seven |
//!
//! If the witnesses that are up all lie in one zone, a worker of another keeps the log too. A user's change waits for one
//! that is slow, as long as it is up.
//!
//! # Why no acknowledged change is missed
//!
//! Let the catalog be rolled back to version `v`, though a later version was acknowledged. It is enough to show that every
//! read quorum of the replica sets at `v` has a mirror that goes beyond `v`. The coordinator adds that mirror's entries to
//! the log and judges its quorum again by the newer snapshot, so it cannot stop before it has the acknowledged version.
//!
//! 1. If no replica set was adopted between `v` and the snapshot by which the writer chose its quorum, both have the same
//!    current set. The change is on a write quorum of that set, which shares a witness with every read quorum.
//! 2. Otherwise, take the first adoption after `v`. If its proposal also came after `v`, then that proposal was on a write
//!    quorum of the set that is current at `v` before it was adopted.
//! 3. If the proposal is in the snapshot at `v`, the reader needs a read quorum of the proposed set as well. That set is
//!    current after the adoption, so the first or the second case applies to it.
//!
//! While the replica set is every host, a worker that joins changes it without a proposal. So that entry is also mirrored on
//! two of the earlier hosts. A witness whose disk is new or a copy, or that has no mirror, counts towards no read quorum.
//!
//! The argument assumes that a witness is not rolled back unseen together with the catalog, which `marks` guards against.
//! It also yields to the operator in two cases, since lost machines could otherwise never be replaced: workers may join
//! in the place of earlier ones that are retired, and a set of which most members have been retired needs only as many as stay.
//!
//! - `quorum`: whom a change is sent to, `mirroring`: sending it, and `reconfigure`: replacing the members that are down.
//! - `doubt`: how a coordinator that has started, or lost sight of the log, makes sure of it before it answers.
//! - `hearing`: when enough workers have answered for that, and `waits`: what it says until then.
//! - `handover`: how earlier workers learn of those who join, and `recall`: how a reader learns that its catalog is outdated.
//! - `marks`: what other nodes note of the log, in case a witness is rolled back with it, and `contact`: whether one may have missed that.
//! - `trust`: whom a coordinator still waits for when the operator vouches for the catalog.
//! - `neighbours`: whether the mirrors have room for a change, and how coordinators give each other a turn.
//! - `succession`: how a coordinator that has been replaced finds out.
//! - `announce`: how workers make themselves known to a catalog that has forgotten them.

mod announce;
mod contact;
mod doubt;
mod fence;
mod handover;
mod hearing;
mod marks;
mod mirroring;
mod neighbours;
mod quorum;
mod recall;
mod reconfigure;
mod succession;
mod trust;
mod waits;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ballpark_catalog::{Change, Excerpt, History, Kept, Reach, Snapshot, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub(crate) use self::contact::Contact;
pub(crate) use self::doubt::Doubts;
use self::hearing::Word;
use self::marks::Marks;
pub(crate) use self::marks::MarksFile;
pub use self::marks::has_marks;
pub use self::recall::UncheckedRead;
pub(crate) use self::reconfigure::Outages;
pub use self::trust::Trust;
use crate::{Member, Metastore};
use ballpark_node::disk::ENDS_WITHIN;
use ballpark_node::health::not_at_its_address;
use ballpark_node::with;

const PARTITION: u32 = 0;
const ASK_EVERY: Duration = Duration::from_millis(50);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// How long a load that has been committed waits for witnesses to come back.
const LOAD_WITHIN: Duration = Duration::from_secs(20);
/// The same for a change that is cheap to repeat, and whose client hears nothing meanwhile.
const DEFINITION_WITHIN: Duration = Duration::from_secs(1);
/// But while witnesses have been lacking for less than this, one is probably restarting, and any change waits for it.
const RESTART_TAKES: Duration = Duration::from_secs(8);
/// And for so long after a worker has said that it is stopping, as it does in a rolling restart. A client tries a load for as long.
const PLANNED_RESTART_TAKES: Duration = Duration::from_secs(60);
/// How long a user's change waits for a second zone that is up, but slow.
const ZONE_WITHIN: Duration = Duration::from_secs(30);
/// How long a snapshot is kept from a query, for its number to be on the witnesses first.
const SNAPSHOT_WITHIN: Duration = Duration::from_millis(400);
/// And then, if they do not have it, for other nodes to note it.
const MARK_WITHIN: Duration = Duration::from_millis(200);
/// A client goes elsewhere after 1.5 s of silence. The waits for its snapshot end by this time, to leave some for planning.
const FIRST_LINE_WITHIN: Duration = Duration::from_millis(1300);
const SCRUB_EVERY: Duration = Duration::from_secs(5);
/// A large mirror is left alone for so many times as long as it took to read.
const SCRUB_PAUSES: u32 = 200;

/// Addresses are reused, so this names the worker that it is meant for.
#[derive(Serialize, Deserialize)]
struct ToWorker<T> {
    name: String,
    cluster: u128,
    order: T,
}

#[derive(Serialize, Deserialize)]
struct ReadMirror {
    after: u64,
}

impl Request for ToWorker<ReadMirror> {
    const METHOD: &'static str = "read_mirror";
    type Reply = (Excerpt, Word, Marks);
}

impl Request for ToWorker<Excerpt> {
    const METHOD: &'static str = "keep_mirror";
    /// With the share of its spare room that is left.
    type Reply = (Kept, f64);
}

#[derive(Serialize, Deserialize)]
struct DiscardMirror;

impl Request for ToWorker<DiscardMirror> {
    const METHOD: &'static str = "discard_mirror";
    type Reply = ();
}

/// Those that it would be if every worker were up.
fn usual_witnesses(snapshot: &Snapshot) -> Vec<&Worker> {
    quorum::witnesses(snapshot, |_| true).unwrap_or_default()
}

pub(crate) fn routes(router: Router, node: &Arc<Member>) -> Router {
    marks::routes(neighbours::worker_routes(succession::worker_routes(router, node), node), node)
        .call(with(node, |node, request: ToWorker<ReadMirror>| async move {
            let (after, disk) = (request.if_for(&node)?.after, node.disk_id.clone());
            let (is_copy, has_served, marks) =
                (node.marks.is_copy(), node.marks.has_served(), node.marks.get());
            let has_kept_contact = node.contact.is_unbroken();
            let excerpt = node.on_mirror(move |node| async move { node.mirror.excerpt(after).await }).await?;
            let word = Word { disk, has_mirror: excerpt.end() > 0, is_copy, has_served, has_kept_contact };
            Ok((excerpt, word, marks))
        }))
        .call(with(node, |node, request: ToWorker<Excerpt>| async move {
            let excerpt = request.if_for(&node)?;
            node.on_mirror(move |node| async move {
                Ok((node.mirror.keep(&excerpt).await?, node.mirror.spare_room_left().await?))
            })
            .await
        }))
        .call(with(node, |node, request: ToWorker<DiscardMirror>| async move {
            request.if_for(&node)?;
            node.on_mirror(|node| async move { node.mirror.discard().await }).await
        }))
}

pub(crate) fn coordinator_routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    let parts = [announce::routes, doubt::routes, neighbours::routes, succession::routes];
    parts.into_iter().fold(router, |router, routes| routes(router, metastore))
}

impl Member {
    /// The work goes on if the asker goes away. A mirror that is interrupted has to be read again from its start.
    async fn on_mirror<T: Send + 'static, W: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Self>) -> W,
    ) -> Result<T> {
        let (disk, work) = (self.disk.clone(), work(self.clone()));
        let timed = async move {
            let _timed = disk.time(ENDS_WITHIN);
            work.await
        };
        let outcome = self.disk.unless_stuck(async { tokio::spawn(timed).await.map_err(Error::bug)? }).await;
        // A mirror shares the embedded catalog's code, but its failure is only this worker's.
        outcome.map_err(|error| match error.code.as_str() {
            "catalog_unavailable" => {
                Error::transient(Code::Io, format!("the mirror of {}: {error}", self.name))
            }
            _ => error,
        })
    }

    /// A mirror that has rotted is begun again. Coordinators learn of that from the next announcement.
    pub async fn scrub_mirror(&self) {
        loop {
            let began = Instant::now();
            if let Err(error) = self.mirror.scrub().await {
                tracing::warn!(%error, "could not check the catalog's mirror");
            }
            sleep((began.elapsed() * SCRUB_PAUSES).clamp(SCRUB_EVERY, 60 * SCRUB_EVERY)).await;
        }
    }
}

impl<T> ToWorker<T> {
    fn if_for(self, node: &Member) -> Result<T> {
        if self.name != node.name || node.cluster.get().is_some_and(|its| *its != self.cluster) {
            return Err(not_at_its_address(&self.name));
        }
        Ok(self.order)
    }
}

/// When a change waits to be in a second zone.
#[derive(Clone, Copy, PartialEq)]
enum Zones {
    /// While any worker there is up.
    Up,
    /// Only while one is prompt.
    Prompt,
}

#[derive(Default)]
pub(crate) struct Witnesses {
    /// By the worker's name and start.
    reaches: Mutex<HashMap<(String, u64), Reach>>,
    outages: reconfigure::Outages,
    bad_disks: reconfigure::Outages,
    laggards: mirroring::Laggards,
    long_sends: mirroring::LongSends,
    rooms: neighbours::SpareRooms,
    fence: tokio::sync::Mutex<fence::Fence>,
    /// Up to this version, every joining of workers is known to be mirrored on earlier ones.
    handed_over: AtomicU64,
    /// The last version that has been sent to the witnesses, whether or not they took it.
    offered: watch::Sender<u64>,
    wanted: Notify,
    /// The last that they have taken.
    witnessed: AtomicU64,
    /// The last that other nodes have been asked to note in their place.
    marked: AtomicU64,
    /// When the last question for the workers' marks was put, of those that one answered.
    recalled: Mutex<Option<Instant>>,
    /// Since when no change could be made safe, and the version at which a worker had last joined by then.
    lacking: Mutex<Option<(Instant, u64)>>,
    /// When workers said that they were stopping, by name, with the version at which each had started.
    stopped: Mutex<HashMap<String, (u64, Instant)>>,
}

impl Metastore {
    /// A fork ends this coordinator's work, or else the worker's mirror. Any other error is passed on.
    async fn overrule(&self, worker: &Worker, error: Error) -> Result<()> {
        if error.code != Code::CatalogForked {
            return Err(error);
        }
        if self.doubts.is_trusted() {
            tracing::warn!(worker = worker.name, "giving up changes that the catalog lacks");
            return self.order(worker, DiscardMirror).await;
        }
        let error = error.during(&worker.name);
        self.catalog.renounce(error.clone());
        Err(error)
    }

    /// Commits a change that brings no rows, and returns once it may be acknowledged.
    pub async fn define(&self, change: Change) -> Result<()> {
        self.define_if(change, |_| Ok(())).await
    }

    /// The same, if the `rule` holds of the very version that it lands on.
    pub async fn define_if(&self, change: Change, rule: impl Fn(&History) -> Result<()>) -> Result<()> {
        // A rollback of one of these loses no row and changes no answer or right, so it need not be witnessed.
        let is_layout = matches!(change, Change::Grow { .. } | Change::Projection(_));
        match self.catalog.commit_if(change, rule).await {
            Ok(snapshot) if is_layout => {
                let is_late = |waited| waited > DEFINITION_WITHIN;
                _ = self.make_safe_unless(snapshot.version, Zones::Prompt, is_late).await;
                Ok(())
            }
            Ok(snapshot) => self.make_safe(snapshot.version, DEFINITION_WITHIN, Zones::Up).await,
            Err(error) if [Code::TableExists, Code::UnknownTable].contains(&error.code) => {
                self.witness_nothing().await.and(Err(error))
            }
            Err(error) => Err(error),
        }
    }

    /// Returns once a statement that found nothing to do may be acknowledged. It may be the repetition of one that
    /// is not safe yet.
    pub async fn witness_nothing(&self) -> Result<()> {
        self.make_safe(self.catalog.known().version, DEFINITION_WITHIN, Zones::Up).await
    }

    /// Returns once a load or a correction that has this version may be acknowledged.
    pub async fn witness_load(&self, version: u64) -> Result<()> {
        self.make_safe(version, LOAD_WITHIN, Zones::Up).await
    }

    /// The same for one that the cluster makes itself, and that queries may be waiting for.
    pub async fn witness_own_load(&self, version: u64) -> Result<()> {
        self.make_safe(version, LOAD_WITHIN, Zones::Prompt).await
    }

    /// What comes before every acknowledgment: enough hosts have the log this far, other nodes have noted that, and
    /// the other coordinators have read it, or else will doubt it.
    async fn make_safe(&self, version: u64, within: Duration, zones: Zones) -> Result<()> {
        let is_late = |waited| {
            let joined = self.catalog.known().workers.values().map(|worker| worker.joined).max().unwrap_or(0);
            let mut lacking = self.witnesses.lacking.lock();
            lacking.take_if(|(_, joined_then)| *joined_then != joined);
            let (since, _) = lacking.get_or_insert((Instant::now(), joined));
            waited > within
                && (since.elapsed() > RESTART_TAKES || waited > LOAD_WITHIN)
                && !self.awaits_a_restart(waited)
        };
        self.make_safe_unless(version, zones, is_late).await
    }

    fn awaits_a_restart(&self, waited: Duration) -> bool {
        let (snapshot, mut stopped) = (self.catalog.known(), self.witnesses.stopped.lock());
        stopped.retain(|name, (joined, at)| {
            at.elapsed() < PLANNED_RESTART_TAKES
                && snapshot.workers.get(name).is_some_and(|it| it.joined == *joined)
        });
        waited < PLANNED_RESTART_TAKES && !stopped.is_empty()
    }

    async fn make_safe_unless(
        &self,
        version: u64,
        zones: Zones,
        is_late: impl Fn(Duration) -> bool,
    ) -> Result<()> {
        let began = Instant::now();
        let not_safe = |why: String| {
            Error::transient(Code::OutcomeUnknown, format!("the change is made, but is not safe yet: {why}"))
        };
        let slow = loop {
            match self.witness_promptly(version).await {
                Ok(slow) => break slow,
                Err(error) if is_late(began.elapsed()) => return Err(not_safe(error.to_string())),
                Err(_) => sleep(TRY_AGAIN_AFTER).await,
            }
        };
        *self.witnesses.lacking.lock() = None;
        let left = ZONE_WITHIN.saturating_sub(began.elapsed()).max(DEFINITION_WITHIN);
        if zones == Zones::Up && timeout(left, self.mirror_on_any(&slow, version)).await.is_err() {
            let names = waits::names_of(&Vec::from_iter(&slow));
            let advice = "mend or stop those workers; see `ballpark status`";
            return Err(not_safe(format!(
                "only one zone has it, since {names} did not sync it in time; {advice}"
            )));
        }
        self.mark_acknowledged(version).await;
        self.fence_predecessors().await.map_err(not_safe)
    }

    /// The snapshot for a client to read, with every change that has been acknowledged. One that `may_leave` is told
    /// sooner of a catalog that has no leader, and can ask another coordinator.
    pub async fn snapshot_to_read(&self, may_leave: bool) -> Result<Arc<Snapshot>> {
        tokio::select! {
            biased;
            snapshot = self.read_snapshot(may_leave, false) => snapshot,
            refusal = self.held_up_by_silent_workers(FIRST_LINE_WITHIN), if may_leave => Err(refusal),
        }
    }

    /// Comes before a version's number is shown, so that it never goes to other rows if the catalog loses it. The
    /// witnesses are given a moment to mirror it. But an answer does not depend on them, so if they cannot, whoever is in
    /// reach notes the number. The longer ago that the snapshot was `asked` for, the shorter that moment is.
    pub async fn reserve_number(&self, version: u64, asked: Instant) {
        let left = FIRST_LINE_WITHIN.saturating_sub(MARK_WITHIN + asked.elapsed());
        let _ = timeout(left, self.offer_to_witnesses(version)).await;
        let Witnesses { witnessed, marked, .. } = &self.witnesses;
        if witnessed.load(Relaxed).max(marked.load(Relaxed)) < version {
            let _ = timeout(MARK_WITHIN, self.mark_shown(version)).await;
            marked.fetch_max(version, Relaxed);
        }
    }

    /// Gives the witnesses a moment to mirror a version.
    pub async fn offer_to_witnesses(&self, version: u64) {
        let mut offered = self.witnesses.offered.subscribe();
        if *offered.borrow() < version {
            self.witnesses.wanted.notify_one();
            if timeout(SNAPSHOT_WITHIN, offered.wait_for(|offered| *offered >= version)).await.is_err() {
                self.note_offered(version);
            }
        }
    }

    /// One offer at a time, however many queries wait for it.
    pub(crate) async fn make_offers(&self) {
        loop {
            self.witnesses.wanted.notified().await;
            let version = self.catalog.known().version;
            let _ = self.witness(version).await;
            self.note_offered(version);
        }
    }

    pub fn last_witnessed(&self) -> u64 {
        self.witnesses.witnessed.load(Relaxed).max(self.marks.get().acknowledged)
    }

    fn note_offered(&self, version: u64) {
        self.witnesses.offered.send_modify(|offered| *offered = version.max(*offered));
    }

    /// Has the witnesses mirror the log as far as `version`. Those that fail are left out, if a write quorum remains.
    pub async fn witness(&self, version: u64) -> Result<()> {
        self.witness_promptly(version).await.map(drop)
    }

    /// Returns what [`Self::mirror`] does.
    async fn witness_promptly(&self, version: u64) -> Result<Vec<Worker>> {
        let slow = self.mirror(0..=version).await?;
        self.witnesses.witnessed.fetch_max(version, Relaxed);
        Ok(slow)
    }

    /// The same for the whole log, and has them drop the entries that a checkpoint has replaced. That takes sending
    /// the checkpoint, which is as large as the catalog, so it is upkeep's work and no load's. So is replacing the witnesses
    /// that have been down for as long as `away_after`.
    pub async fn tend_mirrors(&self, away_after: Duration) -> Result<()> {
        let mirrored = self.mirror(self.catalog.oldest()..=self.catalog.known().version).await;
        self.ask_for_spare_room().await;
        self.reconfigure_replicas(away_after).await.and(mirrored).map(drop)
    }

    /// The identity of the disk with which this worker is running at its address.
    pub(crate) async fn disk_of(&self, worker: &Worker) -> Result<String> {
        Ok(self.order(worker, ReadMirror { after: u64::MAX }).await?.1.disk)
    }

    /// Gives up as soon as the worker is silent: another can answer for it.
    async fn order<T>(&self, worker: &Worker, order: T) -> Result<<ToWorker<T> as Request>::Reply>
    where
        ToWorker<T>: Request,
    {
        let request =
            ToWorker { name: worker.name.clone(), cluster: self.cluster().unwrap_or_default(), order };
        self.call_unless_silent(&worker.name, &worker.address, &request).await
    }
}

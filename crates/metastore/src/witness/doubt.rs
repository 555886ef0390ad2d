//! Making sure that the catalog lacks nothing that was acknowledged, before anything is answered from it.
//!
//! A coordinator must when it starts, and after any lapse in its reading of the log. Either of these will do:
//!
//! - **The workers' word.** It asks them all for their mirrors, and adds what the log lacks, until `hearing` is content.
//! - **Another coordinator's.** Before a change is acknowledged, every coordinator has read it or has lapsed. So one
//!   that has not lapsed can vouch for the log. After a lapse, so can all the others together: one of them made
//!   the change.
//!
//! With neither it waits, and says why. So it does while any node's `marks` tell of a change that the log lacks. It goes on asking the last workers while it serves, and if one shows that
//! the log has forked, it stops answering.
//!
//! A catalog that has no workers has nobody to ask. It looks the same whether it is new, or is of a cluster whose
//! workers are all down. So it is taken for a new one only on the operator's word.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ballpark_catalog::{LAPSE, Settings, Snapshot, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Request, Router};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::hearing::Hearing;
use super::marks::{ForgetMarks, Marks, NOTE_WITHIN};
use super::waits::{
    at_a_cold_start, lacking, names_of, perhaps_running, too_few_heard, without_their_disks, without_workers,
};
use super::{ASK_EVERY, PARTITION, ReadMirror, TRY_AGAIN_AFTER, Trust};
use crate::Metastore;
use crate::membership::{Join, remember_cluster, remembered_cluster};
use crate::patiently;
use ballpark_node::with;

const ASKED_AT_ONCE: usize = 128;
const ASK_LATECOMERS_EVERY: Duration = Duration::from_millis(500);
/// Until then clients are kept waiting.
const REFUSE_AFTER: Duration = Duration::from_secs(3);
/// A catalog that has been rolled back skips so many numbers, since those who noted what was shown may be lost with it.
const SKIPPED_AFTER_A_LOSS: u64 = 64;
/// How long a trusted catalog waits for one more worker. Once written to, it overrules any that knows more.
const TRUST_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct Doubts {
    hearing: Mutex<Hearing>,
    /// The cluster that an empty catalog must have been of.
    earlier_cluster: OnceLock<u128>,
    /// A worker has come that had joined before, so a catalog that has none is an old one.
    has_met_a_member: AtomicBool,
    /// A mirror has had entries that the log lacked, since this coordinator last served.
    was_overtaken: AtomicBool,
    /// Those that have been heard of, and that the log did not bear out.
    missed: Mutex<Vec<Marks>>,
    /// The last number that a snapshot may have been shown under, before the log lost it.
    pub(super) lost_number: AtomicU64,
    /// Shared by those who are adding a mirror to the log, which nobody may judge when it is half done.
    adding: tokio::sync::RwLock<()>,
    settings: Settings,
    /// The operator vouches for the catalog, against any worker.
    trust: Option<Trust>,
    /// The operator says that there was no earlier cluster.
    is_new: bool,
}

impl Doubts {
    pub fn new(dir: &Path, settings: Settings, trust: Option<Trust>, is_new: bool) -> Result<Self> {
        let earlier_cluster = remembered_cluster(dir)?.map(OnceLock::from).unwrap_or_default();
        let (hearing, has_met_a_member, was_overtaken, missed, lost_number, adding) = Default::default();
        Ok(Self {
            hearing,
            earlier_cluster,
            has_met_a_member,
            was_overtaken,
            missed,
            lost_number,
            adding,
            settings,
            trust,
            is_new,
        })
    }

    pub fn is_trusted(&self) -> bool {
        self.trust.is_some()
    }

    pub(super) fn gives_up(&self, worker: &Worker) -> bool {
        self.trust.as_ref().is_some_and(|trust| trust.names(worker))
    }

    pub(super) fn has_heard(&self, worker: &Worker, has_mirror: bool) -> bool {
        self.hearing.lock().word_of(worker).is_some_and(|word| word.has_mirror || !has_mirror)
    }
}

/// Has a coordinator read the log to its end. It fails if that has grown shorter.
#[derive(Serialize, Deserialize)]
struct Follow {
    name: String,
    marks: Marks,
}

#[derive(Serialize, Deserialize)]
struct Followed {
    cluster: u128,
    version: u64,
    has_caught_up: bool,
    is_confirmed: bool,
    marks: Marks,
}

impl Request for Follow {
    const METHOD: &'static str = "follow";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = Followed;
}

pub(super) fn routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    router.call(with(metastore, |metastore, Follow { name, marks }| async move {
        let (catalog, has_caught_up) = (&metastore.catalog, metastore.has_caught_up());
        // One that has lapsed already need not keep the asker waiting.
        if name != metastore.name || catalog.standing().unread_for() > LAPSE {
            return Err(Error::transient(Code::Unreachable, format!("{name} is not reading the catalog")));
        }
        let version = catalog.unconfirmed().await?.version;
        metastore.weigh(marks).await?;
        let _ = timeout(TRY_AGAIN_AFTER, metastore.marks.write()).await;
        let (is_confirmed, marks) = (catalog.standing().is_confirmed(), metastore.marks.get());
        Ok(Followed { cluster: catalog.cluster(), version, has_caught_up, is_confirmed, marks })
    }))
}

impl Metastore {
    /// Makes sure of the log when this coordinator starts, and enters the coordinator in it.
    pub(crate) async fn recover(&self) -> Result<()> {
        let lapse = self.catalog.standing().lapse().await;
        if self.doubts.is_new {
            tracing::warn!("an empty catalog is taken for a new one; do not start with --new-cluster again");
            patiently(|| self.catalog.found(self.doubts.settings)).await?;
        }
        patiently(|| self.weigh(self.marks.get())).await?;
        if self.doubts.is_trusted() {
            self.ask_unheard().await?;
        }
        self.make_sure().await?;
        self.require_no_other_catalog().await?;
        self.note_predecessors(self.doubts.lost_number.load(Relaxed) > self.catalog.known().version).await;
        patiently(|| self.catalog.enrol(&self.name, &self.address)).await?;
        patiently(|| self.skip_lost_numbers()).await?;
        if self.doubts.is_trusted() && !self.bears_out(&self.marks.get()) {
            self.marks.forget();
        }
        self.marks.bring_up_to(self.marks.get());
        self.marks.write().await;
        if self.doubts.earlier_cluster.get() != Some(&self.catalog.cluster())
            && let Err(error) = remember_cluster(&self.dir, self.catalog.cluster())
        {
            tracing::warn!(%error, "could not note which cluster this is");
        }
        self.confirm(lapse);
        Ok(())
    }

    /// Marks may have been heard of since the lapse was made up for.
    fn confirm(&self, lapse: u64) {
        self.catalog.standing().confirm(lapse);
        self.doubt_if_behind();
    }

    fn doubt_if_behind(&self) {
        self.renounce_if_replaced();
        if self.missed().is_some() || self.doubts.lost_number.load(Relaxed) >= self.catalog.known().version {
            self.catalog.standing().doubt();
        }
    }

    /// The last version that is known to have been acknowledged, and that the log lacks.
    fn missed(&self) -> Option<u64> {
        let mut missed = self.doubts.missed.lock();
        missed.retain(|marks| !self.bears_out(marks));
        missed.iter().map(|marks| marks.acknowledged).max()
    }

    async fn skip_lost_numbers(&self) -> Result<()> {
        let lost = || self.doubts.lost_number.load(Relaxed);
        if lost() < self.catalog.known().version {
            return Ok(());
        }
        let _alone = self.doubts.adding.write().await;
        self.catalog.skip_past(lost()).await
    }

    /// Holds back every answer until the log has gone as far as a node remembers.
    pub(super) async fn weigh(&self, marks: Marks) -> Result<()> {
        if Some(marks.cluster) != self.cluster() {
            return Ok(());
        }
        if !self.bears_out(&marks) || marks.shown > self.catalog.known().version {
            self.catalog.unconfirmed().await?;
        }
        if marks.shown > self.catalog.known().version || !self.has_caught_up() {
            self.doubts.lost_number.fetch_max(marks.shown, Relaxed);
        }
        if self.bears_out(&marks) {
            self.marks.raise(marks);
        } else if let mut missed = self.doubts.missed.lock()
            && !self.doubts.is_trusted()
            && !missed.contains(&marks)
        {
            missed.push(marks);
        }
        self.doubt_if_behind();
        Ok(())
    }

    /// A trusted catalog overrules the worker instead.
    pub(super) async fn weigh_word_of(&self, worker: &Worker, marks: Marks) -> Result<()> {
        self.weigh(marks).await?;
        if self.doubts.is_trusted() && !self.bears_out(&marks) {
            self.order(worker, ForgetMarks).await?;
        }
        Ok(())
    }

    pub(crate) async fn stay_caught_up(&self) {
        let standing = self.catalog.standing();
        loop {
            let lapse = tokio::select! {
                lapse = standing.lapse() => lapse,
                // The catalog now gives this error to everyone who reads it.
                _ = self.keep_asking(ASK_LATECOMERS_EVERY) => standing.lapse().await,
            };
            if !self.is_vouched_for().await {
                self.doubts.hearing.lock().begin_again();
                while let Err(error) = self.make_sure().await {
                    standing.refuse(error);
                    sleep(ASK_LATECOMERS_EVERY).await;
                }
            }
            if self.doubts.was_overtaken.swap(false, Relaxed) {
                self.renounce_if_another_catalog_serves().await;
            }
            match self.skip_lost_numbers().await {
                Ok(()) => self.confirm(lapse),
                Err(error) => {
                    standing.refuse(error);
                    sleep(ASK_LATECOMERS_EVERY).await;
                }
            }
        }
    }

    /// Returns, after so long at the soonest, if a lapse has yet to be made up for and workers are silent. Nothing else
    /// ends the wait so soon: a catalog that is only slow, or a coordinator that is starting, is waited for.
    pub(super) async fn held_up_by_silent_workers(&self, after: Duration) -> Error {
        sleep(after).await;
        loop {
            if self.has_caught_up() && !self.catalog.standing().is_confirmed() {
                let snapshot = self.catalog.known();
                let is_silent = |worker: &&Worker| !worker.retiring && self.peers.is_silent(&worker.address);
                let names = names_of(&Vec::from_iter(snapshot.workers.values().filter(is_silent)));
                if !names.is_empty() {
                    let message = format!(
                        "this coordinator has yet to make sure that the catalog is current, and has no answer from {names}; try again"
                    );
                    return Error::transient(Code::CatalogUnavailable, message);
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    async fn make_sure(&self) -> Result<()> {
        let vouched_for = async {
            sleep(TRY_AGAIN_AFTER).await;
            while !self.is_vouched_for().await {
                sleep(TRY_AGAIN_AFTER).await;
            }
        };
        tokio::select! {
            biased;
            forked = self.keep_asking(ASK_EVERY) => Err(forked),
            heard = self.until_enough_are_heard() => heard,
            () = vouched_for => Ok(()),
        }
    }

    async fn until_enough_are_heard(&self) -> Result<()> {
        let (began, standing) = (Instant::now(), self.catalog.standing());
        let (mut heard, mut last_arrival, mut last_said) = (0, began, None);
        loop {
            let hearing = self.doubts.hearing.lock().clone();
            if hearing.len() > heard {
                (heard, last_arrival) = (hearing.len(), Instant::now());
            }
            let trust = self.doubts.trust.as_ref().filter(|_| last_arrival.elapsed() >= TRUST_AFTER);
            let read = self.catalog.unconfirmed().await;
            let why = match read.map(|_| self.doubts.adding.try_write().map(|_| self.catalog.known())) {
                Ok(Err(_)) => {
                    Error::transient(Code::CatalogUnavailable, "the catalog is catching up; try again")
                }
                Ok(Ok(snapshot)) if let Some(trust) = trust.filter(|_| snapshot.version > 0) => {
                    let mut unheard = hearing.unheard(&snapshot);
                    unheard.retain(|worker| !trust.names(worker));
                    let awaited = self.perhaps_running(unheard).await;
                    // A worker that shows signs of life is waited for, however long it takes to read its mirror.
                    self.ask_unheard().await?;
                    if self.doubts.hearing.lock().len() != heard {
                        continue;
                    }
                    if awaited.is_empty() {
                        return Ok(());
                    }
                    perhaps_running(&awaited)
                }
                Ok(Ok(snapshot)) if snapshot.workers.is_empty() => {
                    if self.doubts.is_new && self.missed().is_none() {
                        return Ok(());
                    }
                    let has_lost_data = self.doubts.has_met_a_member.load(Relaxed)
                        || snapshot.version == 0 && self.cluster().is_some();
                    without_workers(has_lost_data)
                }
                Ok(Ok(snapshot)) if let Some(version) = self.missed() => {
                    lacking(version, &hearing, &snapshot)
                }
                Ok(Ok(snapshot)) => match self.reason_to_wait(&hearing, &snapshot, last_arrival.elapsed()) {
                    Some(why) => why,
                    None => return Ok(()),
                },
                Err(error) if error.code == Code::CatalogUnavailable => error,
                Err(error) => return Err(error),
            };
            if began.elapsed() > REFUSE_AFTER && last_said.as_ref() != Some(&why.message) {
                tracing::warn!(%why, "not serving yet");
                last_said = Some(why.message.clone());
                standing.refuse(why);
            }
            sleep(if last_said.is_some() { TRY_AGAIN_AFTER } else { ASK_EVERY }).await;
        }
    }

    fn reason_to_wait(
        &self,
        hearing: &Hearing,
        snapshot: &Snapshot,
        since_last_answer: Duration,
    ) -> Option<Error> {
        let has_lost_entries = self.may_have_lost_entries(snapshot);
        if let Some(awaited) = hearing.awaited_at_a_cold_start(snapshot) {
            return Some(at_a_cold_start(&awaited));
        }
        if has_lost_entries
            && let Some(awaited) = hearing.awaited_on_their_own_disks(snapshot, self.marks.is_copy())
        {
            return Some(without_their_disks(&awaited));
        }
        let is_over = hearing.patience(snapshot, has_lost_entries).is_some_and(|it| since_last_answer >= it);
        (!is_over).then(|| too_few_heard(&hearing.awaited(snapshot)))
    }

    /// It has had to catch up, or this coordinator's own folder has been put back from a copy.
    fn may_have_lost_entries(&self, snapshot: &Snapshot) -> bool {
        self.doubts.lost_number.load(Relaxed) > snapshot.version || self.marks.is_copy()
    }

    /// Whether the other coordinators can tell that the log lacks nothing.
    async fn is_vouched_for(&self) -> bool {
        let (mut replies, mut all_can, mut newest) = (self.ask_others(), self.has_caught_up(), 0);
        let mut is_confirmed = false;
        while let Some(reply) = replies.next().await {
            if let Ok(its) = &reply
                && self.weigh(its.marks).await.is_err()
            {
                return false;
            }
            match reply {
                Ok(its) if its.has_caught_up && its.cluster == self.catalog.cluster() => {
                    newest = newest.max(its.version);
                    if its.is_confirmed {
                        (all_can, is_confirmed) = (true, true);
                        break;
                    }
                }
                _ => all_can = false,
            }
        }
        if all_can && !is_confirmed {
            self.ask_witnesses().await;
        }
        all_can
            && (newest <= self.catalog.known().version
                || self.catalog.unconfirmed().await.is_ok_and(|it| it.version >= newest))
            && self.missed().is_none()
    }

    /// A coordinator that was added during a lapse is lost with its changes, so only a mirror can tell of it.
    async fn ask_witnesses(&self) {
        let snapshot = self.catalog.known();
        let answers = |worker: &Worker| !self.peers.is_silent(&worker.address);
        let members = snapshot.workers.values().filter(|it| snapshot.replicas.has_member(&it.name));
        let witnesses = members.chain(snapshot.homes_among(PARTITION, answers)).unique_by(|it| &it.name);
        let asking: FuturesUnordered<_> = witnesses.map(|witness| self.hear(witness)).collect();
        let _ = timeout(LAPSE, asking.count()).await;
    }

    /// Returns once each of the other coordinators has read the log, or has not for so long that it will doubt it.
    pub(super) async fn tell_others(&self) {
        let known = self.catalog.known();
        let others =
            known.coordinators.iter().filter(|(name, at)| **name != self.name && !self.peers.is_silent(at));
        let telling = others.map(async |(name, address)| self.peers.call(address, &self.follow(name)).await);
        let telling: FuturesUnordered<_> = telling.collect();
        let _ = timeout(LAPSE, telling.count()).await;
    }

    /// Whether the coordinator of this name is running at its address, and reads the log.
    pub(crate) async fn is_following(&self, name: &str, address: &str) -> bool {
        name == self.name || self.call_unless_silent(name, address, &self.follow(name)).await.is_ok()
    }

    fn follow(&self, name: &str) -> Follow {
        Follow { name: name.into(), marks: self.marks.get() }
    }

    fn ask_others(&self) -> FuturesUnordered<impl Future<Output = Result<Followed>>> {
        let mut others = self.catalog.known().coordinators.as_ref().clone();
        others.remove(&self.name);
        let ask = |(name, address): (String, String)| async move {
            self.call_unless_silent(&name, &address, &self.follow(&name)).await
        };
        others.into_iter().map(ask).collect()
    }

    /// The one that the catalog is of, or was before it was emptied.
    pub(super) fn cluster(&self) -> Option<u128> {
        let is_founded = self.catalog.known().version > 0;
        if is_founded { Some(self.catalog.cluster()) } else { self.doubts.earlier_cluster.get().copied() }
    }

    pub(super) fn require_own(&self, Join { worker, cluster }: &Join) -> Result<()> {
        let Some(its) = *cluster else { return Ok(()) };
        if self.cluster().unwrap_or_else(|| *self.doubts.earlier_cluster.get_or_init(|| its)) != its {
            let advice = "restore that cluster's catalog, or give the worker an empty folder";
            let message = format!("{} has another cluster's data; {advice}", worker.name);
            return Err(Error::user(Code::OtherCluster, message));
        }
        self.doubts.has_met_a_member.store(true, Relaxed);
        Ok(())
    }

    /// Hears a worker that has come by itself. Fails unless it is of this cluster, and is where it says.
    pub(crate) async fn meet(&self, join: &Join) -> Result<()> {
        let Join { worker, .. } = join;
        self.require_own(join)?;
        if self.peers.is_silent(&worker.address) {
            self.peers.ping(&worker.address).await?;
        }
        if self.hear(worker).await? != worker.disk {
            return Err(Error::transient(
                Code::Unreachable,
                format!("{} has another disk by now", worker.name),
            ));
        }
        Ok(())
    }

    /// Returns only if the catalog has forked.
    async fn keep_asking(&self, every: Duration) -> Error {
        loop {
            if let Err(forked) = self.ask_unheard().await {
                return forked;
            }
            sleep(every).await;
        }
    }

    /// Fails only if the catalog has forked.
    async fn ask_unheard(&self) -> Result<()> {
        let snapshot = self.catalog.known();
        let unheard = snapshot.workers.values().filter(|worker| !self.doubts.has_heard(worker, false));
        let asking: Vec<_> = unheard.map(|worker| self.hear(worker)).collect();
        let outcomes: Vec<_> = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE).collect().await;
        outcomes
            .into_iter()
            .filter_map(Result::err)
            .find(|error| error.code == Code::CatalogForked)
            .map_or(Ok(()), Err)
    }

    /// Catches up with the worker's mirror, and returns the identity of its disk.
    async fn hear(&self, worker: &Worker) -> Result<String> {
        let (round, mut adding) = (self.doubts.hearing.lock().round, None);
        loop {
            // The last entry too, since a coordinator can fork the log without starting again.
            let (known, oldest) = (self.catalog.known().version, self.catalog.oldest());
            let after = known.saturating_sub(1).max(oldest);
            let (excerpt, word, marks) = self.order(worker, ReadMirror { after }).await?;
            if excerpt.end() > known && adding.is_none() {
                adding = Some(self.doubts.adding.read().await);
            }
            let before = self.catalog.known();
            match self.catalog.catch_up(&excerpt).await {
                Ok(0) => {}
                Ok(versions) => {
                    tracing::warn!(
                        worker = worker.name,
                        versions,
                        "the catalog was rolled back, and catches up"
                    );
                    self.renounce_if_succeeded(&before);
                    self.doubts.was_overtaken.store(self.has_caught_up(), Relaxed);
                    let shown = excerpt.end() + SKIPPED_AFTER_A_LOSS;
                    self.doubts.lost_number.fetch_max(shown, Relaxed);
                    self.doubt_if_behind();
                    // So a coordinator that starts later, and finds the log filled, knows of the loss too.
                    let marks = Marks { cluster: self.catalog.cluster(), shown, ..Marks::default() };
                    let _ = timeout(NOTE_WITHIN, self.order(worker, marks)).await;
                }
                // A log that has given way may not have been read since.
                Err(_) if self.catalog.unconfirmed().await?.version > known => continue,
                Err(_) if self.may_give_way() && self.catalog.is_superseded_by(&excerpt) => {
                    self.give_way_to(worker).await?;
                    continue;
                }
                Err(error) => self.overrule(worker, error).await?,
            }
            if excerpt.end() <= self.catalog.known().version {
                self.weigh_word_of(worker, marks).await?;
                let disk = word.disk.clone();
                self.doubts.hearing.lock().note(round, worker, word);
                return Ok(disk);
            }
        }
    }

    fn may_give_way(&self) -> bool {
        !self.doubts.is_trusted() && !self.has_caught_up()
    }

    async fn give_way_to(&self, worker: &Worker) -> Result<()> {
        tracing::warn!(
            worker = worker.name,
            "the catalog ends in changes that were never acknowledged, and gives them up"
        );
        let (mut pages, mut after) = (Vec::new(), 0);
        loop {
            let (page, ..) = self.order(worker, ReadMirror { after }).await?;
            let Some(last) = page.last() else { return self.catalog.give_way_to(pages).await };
            pages.push(page);
            after = last;
        }
    }
}

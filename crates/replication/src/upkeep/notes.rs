//! What a coordinator is using, when it cannot be asked.
//!
//! Each leaves a *note* with a few workers, and renews it. One that is only cut off from the other coordinators goes on doing so,
//! and its note is as good as its answer.
//!
//! A note that is no longer renewed is of a coordinator that is *absent*. If its machine refuses connections, the process has
//! ended, and its readers and transactions with it. Otherwise nothing tells a pause from a loss. So the files that it may wake up
//! to read or to commit are kept, for a day, unless it is retired or a disk runs short. Files that are written later are not.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::History;
use ballpark_node::with;
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::InUse;
use crate::Replication;
use crate::copies::{Fleet, TakeInventory};

const KEEPERS: usize = 3;
const RENEW_EVERY: Duration = Duration::from_secs(3);
const STALE_AFTER: Duration = Duration::from_secs(10);
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// However many queries begin.
const BETWEEN_NOTES: Duration = Duration::from_millis(100);

/// What one coordinator needs that the catalog's history does not show.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    uncommitted: Vec<SegmentId>,
    oldest_snapshot: Option<u64>,
    oldest_past: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct AskInUse;

impl Request for AskInUse {
    const METHOD: &'static str = "ask_in_use";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = Note;
}

/// Of the coordinator of this name.
#[derive(Serialize, Deserialize)]
struct KeepNote(String, Note);

impl Request for KeepNote {
    const METHOD: &'static str = "keep_note";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct ReadNote(String);

impl Request for ReadNote {
    const METHOD: &'static str = "read_note";
    /// With its age.
    type Reply = Option<(Duration, Note)>;
}

#[derive(Default)]
pub(super) struct Notes {
    /// Locked while the next is being left, so that they arrive in order.
    last_left: tokio::sync::Mutex<Option<(Instant, Note)>>,
    news: Notify,
    /// Of those that did not answer when they were last asked, by name.
    silent: Mutex<HashMap<String, Arc<LastWord>>>,
}

/// A silent coordinator's note.
pub struct LastWord {
    read: Instant,
    age_then: Duration,
    uncommitted: HashSet<SegmentId>,
    /// Its oldest snapshot, and the history as it was when the note was first read.
    reading: Option<(u64, Arc<History>)>,
    /// Every file that there was then, if that history does not go back to the snapshot.
    on_disks: HashSet<SegmentId>,
}

impl LastWord {
    pub fn covers(&self, id: &SegmentId) -> bool {
        self.uncommitted.contains(id)
            || self.on_disks.contains(id)
            || self.reading.as_ref().is_some_and(|(_, history)| history.contains(id))
    }

    fn age(&self) -> Duration {
        self.age_then + self.read.elapsed()
    }
}

pub(super) fn routes(router: Router, replication: &Arc<Replication>) -> Router {
    router.call(with(replication, |replication, AskInUse| async move { Ok(replication.own_note()) }))
}

pub fn worker_routes(router: Router) -> Router {
    let notes = Arc::new(Mutex::new(HashMap::<String, (Instant, Note)>::new()));
    router
        .call(with(&notes, |notes, KeepNote(name, note)| async move {
            let mut notes = notes.lock();
            notes.retain(|_, (left, _)| left.elapsed() < KEPT_FOR);
            notes.insert(name, (Instant::now(), note));
            Ok(())
        }))
        .call(with(&notes, |notes, ReadNote(name)| async move {
            Ok(notes.lock().get(&name).map(|(left, note)| (left.elapsed(), note.clone())))
        }))
}

impl Replication {
    /// What the coordinators are using, or have lately been reading.
    pub async fn in_use(&self) -> InUse {
        let coordinators = self.catalog.known().coordinators.clone();
        let ask = async |(name, address): (&String, &String)| {
            let answer = match *name == self.name {
                true => Some(self.own_note()),
                false => self.call_unless_silent(name, address, &AskInUse).await.ok(),
            };
            let last_word = if answer.is_none() { self.last_word_of(name, address).await } else { None };
            (answer, last_word)
        };
        let replies = join_all(coordinators.iter().map(ask)).await;
        let (mut in_use, mut said, mut silent) = (InUse::default(), Vec::new(), HashMap::new());
        for (name, (answer, last_word)) in coordinators.keys().zip(replies) {
            let mut oldest = answer.as_ref().map(|note| note.oldest_snapshot);
            in_use.pasts.extend(answer.as_ref().and_then(|note| note.oldest_past));
            in_use.uncommitted.extend(answer.into_iter().flat_map(|note| note.uncommitted));
            if let Some(word) = last_word {
                let is_fresh = word.age() < STALE_AFTER;
                oldest = Some(word.reading.as_ref().map(|(oldest, _)| *oldest).filter(|_| is_fresh));
                if is_fresh {
                    in_use.uncommitted.extend(&word.uncommitted);
                }
                in_use.last_words.push(word.clone());
                silent.insert(name.clone(), word);
            }
            said.push((name, oldest));
        }
        *self.upkeep.notes.silent.lock() = silent;
        let remembered = self.upkeep.readers.lock().oldest(said.into_iter(), self.history, Instant::now());
        // The others may have taken seconds to answer.
        let own = self.own_note();
        in_use.uncommitted.extend(own.uncommitted);
        InUse { oldest_snapshot: remembered.into_iter().chain(own.oldest_snapshot).min(), ..in_use }
    }

    async fn last_word_of(&self, name: &str, address: &str) -> Option<Arc<LastWord>> {
        let knock = timeout(ANSWER_WITHIN, TcpStream::connect(address)).await;
        let is_refused = matches!(knock, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused);

        let (snapshot, request) = (self.catalog.known(), ReadNote(name.into()));
        let workers = snapshot.workers.values().filter(|worker| !self.is_silent(worker));
        let replies = workers.map(|worker| timeout(ANSWER_WITHIN, self.call(worker, &request))).collect_vec();
        let notes = join_all(replies).await.into_iter().filter_map(|reply| reply.ok()?.ok()?);
        let known = self.upkeep.notes.silent.lock().get(name).cloned();
        let is_news = |age| known.as_ref().is_none_or(|it| age < STALE_AFTER || age + STALE_AFTER < it.age());
        let newest = notes.min_by_key(|(age, _)| *age).filter(|(age, _)| is_news(*age));
        let (history, oldest) =
            (self.catalog.referenced(), newest.as_ref().and_then(|it| it.1.oldest_snapshot));
        let on_disks = match oldest.is_some_and(|oldest| oldest < history.oldest()) {
            true => self.files_on_disks().await,
            false => HashSet::new(),
        };
        let word = newest.map(|(age_then, note)| LastWord {
            read: Instant::now(),
            age_then,
            uncommitted: note.uncommitted.into_iter().collect(),
            reading: note.oldest_snapshot.map(|oldest| (oldest, history)),
            on_disks,
        });
        // A firewall refuses too, but then the note is still renewed.
        word.map(Arc::new).or(known).filter(|it| it.age() < if is_refused { STALE_AFTER } else { KEPT_FOR })
    }

    async fn files_on_disks(&self) -> HashSet<SegmentId> {
        let snapshot = self.catalog.known();
        let asked = snapshot
            .workers
            .values()
            .map(|it| self.call_unless_silent(&it.name, &it.address, &TakeInventory));
        join_all(asked.collect_vec()).await.into_iter().flatten().flat_map(|it| it.segments).collect()
    }

    fn own_note(&self) -> Note {
        let oldest = [self.oldest_read(), self.whereabouts.oldest_pinned()];
        Note {
            uncommitted: self.uncommitted.list(),
            oldest_snapshot: oldest.into_iter().flatten().min(),
            oldest_past: self.whereabouts.oldest_past_pinned(),
        }
    }

    pub async fn keep_leaving_notes(&self) {
        loop {
            _ = timeout(LOOK_EVERY, self.upkeep.notes.news.notified()).await;
            self.leave_note().await;
            if self.oldest_read().is_some() {
                sleep(BETWEEN_NOTES).await;
            }
        }
    }

    /// For a query, which does not wait for that.
    pub fn leave_note_soon(&self) {
        self.upkeep.notes.news.notify_one();
    }

    /// What this coordinator is using by now outlasts a pause that begins once this has returned.
    pub async fn leave_note(&self) {
        if self.others().is_empty() {
            return;
        }
        let mut last = self.upkeep.notes.last_left.lock().await;
        let (snapshot, request) = (self.catalog.known(), KeepNote(self.name.clone(), self.own_note()));
        if last.as_ref().is_some_and(|(left, note)| left.elapsed() < RENEW_EVERY && *note == request.1) {
            return;
        }
        let workers = snapshot.workers.values().filter(|it| !self.is_silent(it)).unique_by(|it| &it.host);
        let leaving = workers.take(KEEPERS).map(|it| timeout(ANSWER_WITHIN, self.call(it, &request)));
        join_all(leaving.collect_vec()).await;
        *last = Some((Instant::now(), request.1));
    }
}

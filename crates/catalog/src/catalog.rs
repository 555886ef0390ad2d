//! One coordinator's door to the catalog: reading the log up to its end, and appending to it.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::Birth;
use parking_lot::Mutex;
use tokio::time::{sleep, sleep_until};

use crate::follower::{Follower, aside};
use crate::history::{History, Lasting, decode, encode, encode_checkpoint};
use crate::log::embedded::Embedded;
use crate::log::etcd::Etcd;
use crate::log::{Log, LogSize, Tail};
use crate::mirror::forked;
use crate::signature::{LARGE_BYTES, Place};
use crate::{
    Change, EtcdAccess, Excerpt, Fingerprint, LAPSE, Neighbours, Receipt, Signer, Snapshot, Stamp, Standing,
    Swap, rules,
};

/// How long a commit keeps trying to learn whether an unanswered append went in.
const SETTLE_WITHIN: Duration = Duration::from_secs(10);
/// A reader in a hurry looks for the log's members after the first of these, and gives them the second to answer.
const HURRY: (Duration, Duration) = (Duration::from_millis(700), Duration::from_millis(500));
/// No election takes so long.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);
const LOOK_FOR_LEADER_EVERY: Duration = Duration::from_millis(100);
const LOOK_FOR_TURN_EVERY: Duration = Duration::from_millis(25);
/// A coordinator that is farther from the log than a busy one would lose every race. After so many, it asks for a turn.
const MOST_RACES_LOST: u32 = 8;
const LONGEST_TURN: Duration = Duration::from_secs(2);
/// A reader holds back no more entries than this beyond their time, or it could fill the catalog.
const MOST_HELD_BACK: u64 = 10_000;
/// The history may take one part in this many of a coordinator's memory. A feed that needs more has a shorter one.
const SHARE_OF_MEMORY: u64 = 4;

#[derive(Clone)]
pub enum Backend {
    /// A folder, shared only by the coordinators of one machine.
    Embedded(PathBuf),
    Etcd(EtcdAccess),
}

/// What a new cluster is founded with. A cluster that exists keeps its own.
#[derive(Clone, Copy)]
pub struct Settings {
    pub partitions: u32,
    pub copies: u32,
}

impl Settings {
    pub fn check(self) -> Result<Self> {
        if !self.partitions.is_power_of_two() || self.copies == 0 {
            return Err(Error::user(
                Code::BadSettings,
                "partitions must be a power of two, and copies at least 1",
            ));
        }
        Ok(self)
    }
}

impl Backend {
    async fn connect(&self) -> Result<Box<dyn Log>> {
        Ok(match self {
            Self::Embedded(path) => Box::new(Embedded::open(path)?),
            Self::Etcd(access) => Box::new(Etcd::connect(access).await?),
        })
    }
}

pub struct Catalog {
    log: Arc<dyn Log>,
    follower: Follower,
    signer: Signer,
    /// This coordinator's commits take turns, so that they race only with other coordinators'.
    turn: tokio::sync::Mutex<()>,
    /// Mirrors take turns apart from them, since a commit may be waiting for what a mirror has.
    mending: tokio::sync::Mutex<()>,
    /// When the turn that another coordinator has asked for ends.
    given_turn: Mutex<Option<Instant>>,
    /// The entry with which this coordinator begins, if the log has had no room for it yet.
    owed_start: tokio::sync::Mutex<Option<Change>>,
    neighbours: OnceLock<Weak<dyn Neighbours>>,
    /// Whether its entries are stamped. Tables keep their earlier versions from the first that is, so somebody must then forget those.
    stamps: bool,
}

impl Catalog {
    /// Reads the catalog and takes its word. Founds the cluster if it is empty.
    pub async fn open(backend: &Backend, settings: Settings) -> Result<Self> {
        let catalog = Self::over(backend.connect().await?);
        catalog.found(settings).await.map(|()| catalog)
    }

    /// Reads the catalog, which may be empty. It answers only while its [`Standing`] is kept confirmed.
    pub async fn open_in_doubt(backend: &Backend, signer: Signer) -> Result<Self> {
        let catalog = Self { signer, ..Self::over(backend.connect().await?).keeping_versions() };
        catalog.unconfirmed().await?;
        catalog.standing().watch();
        Ok(catalog)
    }

    /// Founds the cluster, unless there is one.
    pub async fn found(&self, settings: Settings) -> Result<()> {
        let Settings { partitions, copies } = settings.check()?;
        let found = Change::Found { cluster: rand::random(), secret: rand::random(), partitions, copies };
        match self.append(found, false).await {
            Err(error) if error.code != Code::Founded => Err(error),
            _ => Ok(()),
        }
    }

    /// Commits the entry with which a coordinator begins, and which must come before any other of its own.
    /// One that a full catalog lists already may answer from it meanwhile.
    pub async fn enrol(&self, name: &str, address: &str) -> Result<()> {
        *self.owed_start.lock().await =
            Some(Change::Coordinator { name: name.into(), address: address.into() });
        let is_listed = || self.known().coordinators.get(name).is_some_and(|listed| listed == address);
        match self.commit_start().await {
            Err(error) if error.code == Code::CatalogFull && is_listed() => Ok(()),
            outcome => outcome,
        }
    }

    async fn commit_start(&self) -> Result<()> {
        let mut owed = self.owed_start.lock().await;
        if let Some(start) = owed.clone() {
            self.append_if(start, false, |_| Ok(())).await?;
        }
        *owed = None;
        Ok(())
    }

    /// Commits entries that change nothing, until the log has gone beyond this version.
    pub async fn skip_past(&self, version: u64) -> Result<()> {
        while self.known().version <= version {
            self.append(Change::Sweep { horizon: 0 }, false).await?;
        }
        Ok(())
    }

    pub fn standing(&self) -> &Standing {
        self.follower.standing()
    }

    /// A catalog on any log, of which it has read nothing yet.
    pub fn over(log: Box<dyn Log>) -> Self {
        let log = Arc::<dyn Log>::from(log);
        let (turn, mending, given_turn, owed_start, neighbours) = Default::default();
        Self {
            follower: Follower::new(log.clone()),
            log,
            signer: Signer::new(&[]),
            turn,
            mending,
            given_turn,
            owed_start,
            neighbours,
            stamps: false,
        }
    }

    pub(crate) fn keeping_versions(self) -> Self {
        Self { stamps: true, ..self }
    }

    pub fn set_neighbours(&self, neighbours: Weak<dyn Neighbours>) {
        _ = self.neighbours.set(neighbours);
    }

    /// Holds back this coordinator's next commit for a while, so that another's can win.
    pub fn give_turn(&self, lasts: Duration) {
        *self.given_turn.lock() = Some(Instant::now() + lasts.min(LONGEST_TURN));
    }

    /// A snapshot with every change that anyone committed before this call. Never a stale one.
    pub async fn latest(&self) -> Result<Arc<Snapshot>> {
        self.follower.latest().await?;
        self.standing().until_confirmed().await?;
        Ok(self.known())
    }

    /// The same, for a client that is owed a word at once. It does not wait for a log that is out of reach.
    pub async fn latest_in_a_hurry(&self, waits_for_elections: bool) -> Result<Arc<Snapshot>> {
        let until_lost = async {
            sleep(HURRY.0).await;
            loop {
                let (is_in_sight, ()) = tokio::join!(self.log.is_in_sight(HURRY.1), sleep(HURRY.1));
                if self.standing().unread_for() >= if is_in_sight { GIVEN_UP_AFTER } else { LAPSE } {
                    break;
                }
            }
        };
        let until_leaderless = async {
            sleep(LAPSE).await;
            while self.standing().unread_for() < LAPSE || !self.log.has_no_leader(HURRY.1).await {
                sleep(LOOK_FOR_LEADER_EVERY).await;
            }
        };
        // A leader that hears nothing still sends, so the others go on naming it for as long as an election would take.
        let until_leader_is_deaf = async {
            sleep(LAPSE.saturating_sub(HURRY.1)).await;
            while !self.log.has_a_silent_leader(HURRY.1).await || self.standing().unread_for() < LAPSE {
                sleep(LOOK_FOR_LEADER_EVERY).await;
            }
        };
        // A cut that heals at the last moment leaves no time to make up for the lapse.
        let until_too_late = async {
            let first = HURRY.0.saturating_sub(HURRY.1);
            sleep(first).await;
            let (is_in_sight, ()) =
                tokio::join!(self.log.is_in_sight(HURRY.1), sleep(LAPSE.saturating_sub(first)));
            if is_in_sight {
                std::future::pending::<()>().await;
            }
        };
        let message = "the catalog has no quorum that this coordinator can reach; try again";
        tokio::select! {
            biased;
            latest = self.latest() => latest,
            () = until_lost => Err(Error::transient(Code::CatalogUnavailable, message)),
            () = until_too_late, if !waits_for_elections => Err(Error::transient(Code::CatalogUnavailable, message)),
            () = until_leader_is_deaf, if !waits_for_elections => Err(Error::transient(Code::CatalogUnavailable, message)),
            () = until_leaderless, if !waits_for_elections => Err(Error::transient(Code::CatalogUnavailable, message)),
        }
    }

    /// What the log says now, though it may have been rolled back. It is for finding that out.
    pub async fn unconfirmed(&self) -> Result<Arc<Snapshot>> {
        Ok(self.follower.latest().await?.latest().clone())
    }

    pub fn has_renounced(&self) -> bool {
        self.follower.has_renounced()
    }

    /// From now on, every read and commit fails with this error.
    pub fn renounce(&self, error: Error) {
        self.follower.renounce(error);
    }

    /// What follows version `after`, for a [`Mirror`](crate::Mirror).
    pub async fn excerpt(&self, after: u64) -> Result<Excerpt> {
        let tail = self.log.read(after).await?;
        if tail.end != self.known().version || self.follower.has_renounced() {
            self.unconfirmed().await?;
        }
        Ok(Excerpt { lineage: self.follower.known().lasting.lineage.clone(), tail })
    }

    /// Adds to the log what a mirror's excerpt has beyond its end, and says how many versions that was. Fails
    /// with `catalog_forked` if the mirror is of another history.
    pub async fn catch_up(&self, excerpt: &Excerpt) -> Result<u64> {
        if excerpt.end() <= self.known().version {
            return self.must_agree_with(excerpt).map(|()| 0);
        }
        let _turn = self.mending.lock().await;
        let end = self.unconfirmed().await?.version;
        self.must_agree_with(excerpt)?;
        if excerpt.end() <= end {
            return Ok(0);
        }
        self.must_be_genuine([excerpt], end).await?;
        excerpt.add_to(self.log.as_ref(), end, end).await?;
        let reached = self.unconfirmed().await?.version;
        // Another coordinator may have written meanwhile.
        self.must_agree_with(excerpt)?;
        Ok(reached.min(excerpt.end()).saturating_sub(end))
    }

    /// Fails unless a coordinator wrote the records after that version. A log that is empty, or is from before the present
    /// key, may be followed by records that cannot show it.
    async fn must_be_genuine(&self, pages: impl IntoIterator<Item = &Excerpt>, after: u64) -> Result<()> {
        let is_signed = |(place, record)| self.signer.has_signed_record(place, record);
        if pages.into_iter().all(|page| records_after(&page.tail, after).all(is_signed)) {
            return Ok(());
        }
        let before_last = self.known().version.saturating_sub(1);
        let own = self.log.read(before_last).await?;
        if !records_after(&own, before_last)
            .any(|(place, record)| self.signer.has_signed_record(place, record))
        {
            return Ok(());
        }
        let message =
            "a worker's mirror of the catalog has changes that no coordinator of this cluster has signed";
        Err(Error::transient(Code::ForgedMirror, message))
    }

    fn must_agree_with(&self, excerpt: &Excerpt) -> Result<()> {
        let history = self.follower.known();
        excerpt.must_follow(&history.lasting.lineage, history.latest().version)?;
        for (version, record) in &excerpt.tail.entries {
            // An entry begins with its nonce.
            if let Some(nonce) = history.nonce(*version)
                && nonce != decode::<u128>(record)?
            {
                return Err(forked());
            }
        }
        Ok(())
    }

    /// Whether a coordinator has begun on the mirror's history in place of this log's last entries, and none has
    /// begun on those. It had made sure that they were never acknowledged.
    pub fn is_superseded_by(&self, excerpt: &Excerpt) -> bool {
        let history = self.follower.known();
        let (own, end) = (&history.lasting.lineage.0, history.latest().version);
        let next_start = excerpt.lineage.0.strip_prefix(&own[..]).and_then(<[_]>::first);
        next_start.is_some_and(|(version, _)| *version <= end) && excerpt.end() > end
    }

    /// Gives up this log for a mirror that supersedes it. `pages` are the whole mirror, in order.
    pub async fn give_way_to(&self, pages: Vec<Excerpt>) -> Result<()> {
        let _turn = self.mending.lock().await;
        self.unconfirmed().await?;
        if !pages.last().is_some_and(|page| self.is_superseded_by(page)) {
            return Ok(());
        }
        self.must_be_genuine(&pages, 0).await?;
        let signer = self.signer.clone();
        let fold = move || {
            let history =
                pages.iter().try_fold(History::default(), |so_far, page| so_far.followed_by(&page.tail))?;
            checkpoint_record(&signer, history.latest(), &history.lasting)
        };
        let (version, record) = aside(fold).await?;
        if version > self.known().version {
            self.log.checkpoint(version, &record).await?;
        }
        self.unconfirmed().await.map(drop)
    }

    /// The snapshots after which more workers joined, from version `since` on, as far as history has them.
    pub fn before_workers_joined(&self, since: u64) -> Vec<Arc<Snapshot>> {
        self.follower.known().before_workers_joined(since)
    }

    /// Of a version that is known.
    pub fn fingerprint(&self, version: u64) -> Fingerprint {
        self.follower.known().fingerprint(version)
    }

    pub async fn size(&self, within: Duration) -> Option<LogSize> {
        self.log.size(within).await
    }

    /// The first version that can still be read.
    pub fn oldest(&self) -> u64 {
        self.follower.known().oldest()
    }

    /// The last snapshot seen. It may be stale: good for holders and addresses, never for rows.
    pub fn known(&self) -> Arc<Snapshot> {
        self.follower.known().latest().clone()
    }

    /// An earlier snapshot, for as long as history is kept: see [`Self::forget_older_than`].
    pub async fn at(&self, version: u64) -> Result<Arc<Snapshot>> {
        if version > self.known().version {
            self.latest().await?;
        }
        self.follower.known().at(version).ok_or_else(|| gone(version))
    }

    /// Fails if the version stopped being the latest more than `age` ago, though it may be kept for a reader.
    pub fn require_younger_than(&self, version: u64, age: Duration) -> Result<()> {
        let history = self.follower.known();
        if version < history.as_old_as(age).unwrap_or(history.oldest()) { Err(gone(version)) } else { Ok(()) }
    }

    /// Appends the change if the rules allow it on the state that it lands on, and returns the snapshot
    /// that it made. After the errors `outcome_unknown` and `catalog_full`, or if this future is dropped, the
    /// change may yet go in, once. After any other error it never will.
    pub async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        self.append(change, true).await
    }

    /// As [`Self::commit`], with one more rule.
    pub async fn commit_if(
        &self,
        change: Change,
        rule: impl Fn(&History) -> Result<()>,
    ) -> Result<Arc<Snapshot>> {
        self.commit_start().await?;
        self.append_if(change, true, rule).await
    }

    async fn append(&self, change: Change, must_be_confirmed: bool) -> Result<Arc<Snapshot>> {
        self.commit_start().await?;
        self.append_if(change, must_be_confirmed, |_| Ok(())).await
    }

    async fn append_if(
        &self,
        change: Change,
        must_be_confirmed: bool,
        rule: impl Fn(&History) -> Result<()>,
    ) -> Result<Arc<Snapshot>> {
        if must_be_confirmed {
            self.require_spare_room(change.spare_room_to_leave()).await?;
        }
        // Without a quorum everyone fails here, together, instead of one after another in the queue.
        let history = self.follower.latest().await?;
        let mut entry = history.next_entry(if self.stamps {
            Change::Stamped(Stamp::now(), change.into())
        } else {
            change
        });
        let mut record = encode(&entry)?;
        drop(history);
        // Whoever has the turn may be waiting for a confirmation, and so for the entries that come before one.
        let mut turn = if must_be_confirmed { Some(self.turn.lock().await) } else { None };
        let mut races_lost = 0;
        loop {
            let given_turn = self.given_turn.lock().take();
            if let Some(ends) = given_turn.filter(|_| races_lost < MOST_RACES_LOST) {
                sleep_until(ends.into()).await;
            }
            if must_be_confirmed {
                self.standing().until_confirmed().await?;
            }
            let history = self.follower.known();
            // It may have waited, and its time must come after that of every entry which it follows.
            if let Change::Stamped(stamp, _) = &mut entry.change
                && (record.len() <= LARGE_BYTES || !stamp.is_recent())
            {
                *stamp = Stamp::now();
                record = encode(&entry)?;
            }
            let change = entry.change.unstamped();
            if history.precedence.holds_back(change, history.latest()) {
                drop((history, turn));
                while self.follower.latest().await?.precedence.holds_back(change, &self.known()) {
                    sleep(LOOK_FOR_TURN_EVERY).await;
                }
                turn = Some(self.turn.lock().await);
                continue;
            }
            rule(&history)?;
            rules::check(&history, change)?;
            let (version, began) = (history.latest().version + 1, Instant::now());
            let signed = |record: &[u8]| self.signer.signed_record(Place::Entry(version), record);
            if let Some(pin) = history.latest().pin_before(change) {
                let pin = history.next_entry(pin);
                self.contend(version, pin.nonce, &signed(&encode(&pin)?)?).await?;
            } else if let Some(made) = self.contend(version, entry.nonce, &signed(&record)?).await? {
                return Ok(made);
            }
            races_lost += 1;
            if races_lost >= MOST_RACES_LOST
                && let Some(neighbours) = self.neighbours()
            {
                // The next offer is made on what was read before the others stopped, so it takes two.
                neighbours.ask_for_turn(2 * began.elapsed());
            }
        }
    }

    fn neighbours(&self) -> Option<Arc<dyn Neighbours>> {
        self.neighbours.get()?.upgrade()
    }

    async fn require_spare_room(&self, share: f64) -> Result<()> {
        let full = if self.log.spare_room_left().await < share {
            "the catalog's disk is full"
        } else if let Some(neighbours) = self.neighbours()
            && !neighbours.have_spare_room(share).await
        {
            "the disk is full on too many of the workers that mirror the catalog"
        } else {
            return Ok(());
        };
        Err(Error::transient(Code::DiskFull, format!("{full}; free some space, or drop a table")))
    }

    /// Offers a record as `version` until some entry has that version, and returns what it made if it is ours. An
    /// offer that got no reply may still land, but only as this version, so repeating it is safe.
    async fn contend(&self, version: u64, nonce: u128, record: &[u8]) -> Result<Option<Arc<Snapshot>>> {
        let began = Instant::now();
        loop {
            let offered = self.log.append(version, record).await;
            let trouble = match self.unconfirmed().await {
                Ok(latest) if latest.version < version => match offered {
                    // Only the embedded log says so, and none of its offers is still on its way.
                    Err(error) if error.code == Code::DiskFull => return Err(error),
                    offered => offered.err(),
                },
                Ok(_) => {
                    // One history tells both, since a checkpoint may pass the version at any moment.
                    let history = self.follower.known();
                    let winner = history.nonce(version);
                    let winner =
                        winner.ok_or_else(|| outcome_unknown("its entry is older than the history kept"))?;
                    return Ok(history.at(version).filter(|_| winner == nonce));
                }
                Err(error) => Some(error),
            };
            if let Some(full) = trouble.as_ref().filter(|error| error.code == Code::CatalogFull) {
                return Err(full.clone());
            }
            if began.elapsed() > SETTLE_WITHIN {
                return Err(outcome_unknown(
                    &trouble.map_or("it was not taken".into(), |error| error.message),
                ));
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// What the load with this id did, if it is in [`Self::known`].
    pub fn receipt(&self, table: &str, load_id: &str) -> Option<Receipt> {
        self.follower.known().receipt(table, load_id)
    }

    /// The compactions and corrections that made any of these versions, as far as history still has them.
    pub fn swaps(&self, versions: RangeInclusive<u64>) -> Vec<(u64, Arc<Swap>)> {
        let history = self.follower.known();
        versions.filter_map(|version| Some((version, history.swap(version)?))).collect()
    }

    /// The segments of every snapshot that can still be read, up to [`Self::known`].
    pub fn referenced(&self) -> Arc<History> {
        self.follower.known()
    }

    /// Folds into a checkpoint the versions that stopped being the latest more than `age` ago.
    pub async fn forget_older_than(&self, age: Duration) -> Result<()> {
        self.forget_unread(age, None).await
    }

    /// Whether the history has outgrown its share of memory.
    pub fn is_too_long(&self) -> bool {
        let history = self.follower.known();
        history.oldest_within(room_for_history()) > history.oldest()
    }

    /// As [`Self::forget_older_than`], but for those from the oldest that is still being read. A history that
    /// [is too long](Self::is_too_long) loses a third, however young.
    pub async fn forget_unread(&self, age: Duration, oldest_read: Option<u64>) -> Result<()> {
        // A checkpoint beyond the end of a log that has been rolled back would hide that.
        self.latest().await?;
        let history = self.follower.known();
        let old = history.as_old_as(age).unwrap_or(0);
        let needed = history.needed_to_undo(old).max(history.as_old_as(3 * age).unwrap_or(0));
        let mut version =
            oldest_read.unwrap_or(old).min(needed).clamp(old.saturating_sub(MOST_HELD_BACK), old);
        if self.is_too_long() {
            version = version.max(history.oldest_within(room_for_history() * 2 / 3));
        }
        let signer = self.signer.clone();
        let encoded = move || {
            history.checkpoint(version).map(|it| checkpoint_record(&signer, &it.0, &it.1)).transpose()
        };
        let Some((version, record)) = aside(encoded).await? else { return Ok(()) };
        // A log that ends in a signed record takes no others. So one that was catching up, and stopped just after this
        // checkpoint, could never go on if the next entry were from before the present key.
        let next = self.log.read(version).await?;
        if records_after(&next, version)
            .next()
            .is_some_and(|(place, it)| !self.signer.has_signed_record(place, it))
        {
            return Ok(());
        }
        self.log.checkpoint(version, &record).await?;
        self.latest().await.map(drop)
    }

    /// Tells this cluster from all others, and from one founded again after its catalog was lost.
    pub fn cluster(&self) -> u128 {
        self.follower.known().lasting.cluster
    }

    /// Tells an embedded catalog's folder from any other.
    pub async fn folder(&self) -> Option<Birth> {
        self.log.folder().await
    }

    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// A key that all coordinators share, and no client has. Nor has a worker, though it may mirror the log.
    pub fn secret(&self) -> [u8; 32] {
        self.signer.sign("secret", &self.follower.known().lasting.secret)
    }
}

fn room_for_history() -> u64 {
    ballpark_memory::total() as u64 / SHARE_OF_MEMORY
}

/// With its version.
fn checkpoint_record(signer: &Signer, snapshot: &Snapshot, lasting: &Lasting) -> Result<(u64, Vec<u8>)> {
    let record =
        signer.signed_record(Place::Checkpoint(snapshot.version), &encode_checkpoint(snapshot, lasting)?)?;
    Ok((snapshot.version, record))
}

fn records_after(tail: &Tail, after: u64) -> impl Iterator<Item = (Place, &[u8])> {
    let checkpoint = tail.checkpoint.iter().filter(move |_| tail.oldest > after);
    let entries = tail.entries.iter().filter(move |(version, _)| *version > after);
    let entries = entries.map(|(version, record)| (Place::Entry(*version), &record[..]));
    checkpoint.map(|record| (Place::Checkpoint(tail.oldest), &record[..])).chain(entries)
}

fn gone(version: u64) -> Error {
    Error::user(Code::SnapshotGone, format!("snapshot {version} is no longer kept; run the query again"))
}

fn outcome_unknown(why: &str) -> Error {
    Error::transient(Code::OutcomeUnknown, format!("the catalog may or may not have taken the change: {why}"))
}

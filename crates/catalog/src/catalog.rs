//! One coordinator's door to the catalog: reading the log up to its end, and appending to it.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;
use parking_lot::Mutex;

use crate::history::{Entry, History, Lasting, encode};
use crate::log::embedded::Embedded;
use crate::log::etcd::Etcd;
use crate::log::{Log, Tail};
use crate::{Change, EtcdAccess, Excerpt, Receipt, Snapshot, rules};

/// How long a commit keeps trying to learn whether an unanswered append went in.
const SETTLE_WITHIN: Duration = Duration::from_secs(10);
/// How long a reader waits to share a read. A catalog that is so slow is failing, and each should hear so in its own time.
const SHARE_WITHIN: Duration = Duration::from_secs(1);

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

pub struct Catalog {
    log: Box<dyn Log>,
    history: Mutex<History>,
    /// The latest of `history`, for readers that must not wait while it takes in a long read.
    known: Mutex<Arc<Snapshot>>,
    /// This coordinator's commits take turns, so that they race only with other coordinators'.
    turn: tokio::sync::Mutex<()>,
    /// When the last shared read that succeeded was begun. Locked while one is under way.
    shared_read: tokio::sync::Mutex<Instant>,
    /// Set for good if the log is ever found to have lost entries. Whatever it grows into after that does
    /// not follow from them.
    renounced: OnceLock<Error>,
}

impl Catalog {
    /// Reads the catalog, and founds the cluster if it is empty.
    pub async fn open(backend: &Backend, Settings { partitions, copies }: Settings) -> Result<Self> {
        if !partitions.is_power_of_two() || copies == 0 {
            return Err(Error::user(
                "bad_settings",
                "partitions must be a power of two, and copies at least 1",
            ));
        }
        let log: Box<dyn Log> = match backend {
            Backend::Embedded(path) => Box::new(Embedded::open(path)?),
            Backend::Etcd(access) => Box::new(Etcd::connect(access).await?),
        };
        let catalog = Self::over(log);
        match catalog
            .commit(Change::Found { cluster: rand::random(), secret: rand::random(), partitions, copies })
            .await
        {
            Err(error) if error.code != "founded" => Err(error),
            _ => Ok(catalog),
        }
    }

    /// A catalog on any log, of which it has read nothing yet.
    pub fn over(log: Box<dyn Log>) -> Self {
        let history = Mutex::new(History::starting_at(Arc::default(), Lasting::default()));
        Self {
            log,
            history,
            known: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
            shared_read: Instant::now().into(),
            renounced: OnceLock::new(),
        }
    }

    /// A snapshot with every change that anyone committed before this call. Never a stale one.
    pub async fn latest(&self) -> Result<Arc<Snapshot>> {
        let mut end = None;
        loop {
            let after = self.known().version;
            let tail = self.log.read(after).await?;
            if tail.end < after {
                let message = "the catalog has lost changes that this coordinator saw; restart every \
                               coordinator, and it will catch up from the workers";
                self.renounce(Error::transient("catalog_rolled_back", message));
            }
            if let Some(error) = self.renounced.get() {
                return Err(error.clone());
            }
            let snapshot = self.absorb(&tail)?;
            if snapshot.version >= *end.get_or_insert(tail.end) {
                return Ok(snapshot);
            }
            if snapshot.version == after {
                return Err(Error::transient(
                    "corrupt_catalog",
                    format!("the catalog has no entry after {after}"),
                ));
            }
        }
    }

    /// As [`Self::latest`], for callers that may come by the hundred. Those that come during one read share the next,
    /// since the one under way may have missed a change that they must see.
    pub async fn latest_shared(&self) -> Result<Arc<Snapshot>> {
        let asked = Instant::now();
        let Ok(mut last_begun) = tokio::time::timeout(SHARE_WITHIN, self.shared_read.lock()).await else {
            return self.latest().await;
        };
        if *last_begun <= asked {
            let begun = Instant::now();
            self.latest().await?;
            *last_begun = begun;
        }
        Ok(self.known())
    }

    /// From now on, every read and commit fails with this error.
    pub fn renounce(&self, error: Error) {
        self.renounced.get_or_init(|| error);
    }

    /// What follows version `after`, for a [`Mirror`](crate::Mirror).
    pub async fn excerpt(&self, after: u64) -> Result<Excerpt> {
        let tail = self.log.read(after).await?;
        if tail.end != self.known().version || self.renounced.get().is_some() {
            self.latest().await?;
        }
        Ok(Excerpt { lineage: self.history.lock().lasting.lineage.clone(), tail })
    }

    /// Adds to the log what a mirror's excerpt has beyond its end, and says how many versions that was. Fails
    /// with `catalog_forked` if the mirror is of another history.
    pub async fn catch_up(&self, excerpt: &Excerpt) -> Result<u64> {
        if excerpt.end() <= self.known().version {
            return excerpt.must_follow(&self.history.lock().lasting.lineage, excerpt.end()).map(|()| 0);
        }
        let _turn = self.turn.lock().await;
        let end = self.latest().await?.version;
        excerpt.must_follow(&self.history.lock().lasting.lineage, end)?;
        excerpt.add_to(self.log.as_ref(), end, end).await?;
        Ok(self.latest().await?.version.min(excerpt.end()).saturating_sub(end))
    }

    /// The first version that can still be read.
    pub fn oldest(&self) -> u64 {
        self.history.lock().oldest()
    }

    fn absorb(&self, tail: &Tail) -> Result<Arc<Snapshot>> {
        let mut history = self.history.lock();
        history.absorb(tail)?;
        let latest = history.latest().clone();
        self.known.lock().clone_from(&latest);
        Ok(latest)
    }

    /// The last snapshot seen. It may be stale: good for holders and addresses, never for rows.
    pub fn known(&self) -> Arc<Snapshot> {
        self.known.lock().clone()
    }

    /// An earlier snapshot, for as long as history is kept: see [`Self::forget_older_than`].
    pub async fn at(&self, version: u64) -> Result<Arc<Snapshot>> {
        if version > self.known().version {
            self.latest().await?;
        }
        let gone = || {
            Error::user("snapshot_gone", format!("snapshot {version} is no longer kept; run the query again"))
        };
        self.history.lock().recall(version).ok_or_else(gone)
    }

    /// Appends the change if the rules allow it on the state that it lands on, and returns the snapshot
    /// that it made. After the errors `outcome_unknown` and `catalog_full`, or if this future is dropped, the
    /// change may yet go in, once. After any other error it never will.
    pub async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        let entry = Entry { nonce: rand::random(), written: SystemTime::now(), change };
        let record = encode(&entry)?;
        // Without a quorum everyone fails here, together, instead of one after another in the queue.
        self.latest().await?;
        let _turn = self.turn.lock().await;
        loop {
            let version = {
                let history = self.history.lock();
                rules::check(&history, &entry.change)?;
                history.latest().version + 1
            };
            if self.contend(version, entry.nonce, &record).await? {
                return self.at(version).await;
            }
        }
    }

    /// Offers a record as `version` until some entry has that version, and says whether it is ours. An
    /// offer that got no reply may still land, but only as this version, so repeating it is safe.
    async fn contend(&self, version: u64, nonce: u128, record: &[u8]) -> Result<bool> {
        let began = Instant::now();
        loop {
            let offered = self.log.append(version, record).await;
            let trouble = match self.latest().await {
                Ok(latest) if latest.version < version => offered.err(),
                Ok(_) => match self.history.lock().entry(version) {
                    Some(winner) => return Ok(winner.nonce == nonce),
                    None => return Err(outcome_unknown("its entry is older than the history kept")),
                },
                Err(error) => Some(error),
            };
            if let Some(full) = trouble.as_ref().filter(|error| error.code == "catalog_full") {
                return Err(full.clone());
            }
            if began.elapsed() > SETTLE_WITHIN {
                return Err(outcome_unknown(
                    &trouble.map_or("it was not taken".into(), |error| error.message),
                ));
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// What the load with this id did, if it is in [`Self::known`].
    pub fn receipt(&self, table: &str, load_id: &str) -> Option<Receipt> {
        self.history.lock().receipt(table, load_id)
    }

    /// The segments of every snapshot that can still be read, up to [`Self::known`].
    pub fn referenced(&self) -> Arc<HashSet<SegmentId>> {
        self.history.lock().referenced.clone()
    }

    /// Folds into a checkpoint the versions that stopped being the latest more than `age` ago.
    pub async fn forget_older_than(&self, age: Duration) -> Result<()> {
        let Some(checkpoint) = self.history.lock().checkpoint_at(SystemTime::now() - age) else {
            return Ok(());
        };
        self.log.checkpoint(checkpoint.0.version, &encode(&checkpoint)?).await?;
        self.latest().await.map(drop)
    }

    /// Tells this cluster from all others, and from one founded again after its catalog was lost.
    pub fn cluster(&self) -> u128 {
        self.history.lock().lasting.cluster
    }

    /// A key that all coordinators share, and no client has.
    pub fn secret(&self) -> [u8; 32] {
        self.history.lock().lasting.secret
    }
}

fn outcome_unknown(why: &str) -> Error {
    Error::transient("outcome_unknown", format!("the catalog may or may not have taken the change: {why}"))
}

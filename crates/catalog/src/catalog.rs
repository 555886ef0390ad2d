//! One coordinator's door to the catalog: reading the log up to its end, and appending to it.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};

use crate::follower::{Follower, aside};
use crate::history::{History, encode};
use crate::log::Log;
use crate::log::embedded::Embedded;
use crate::log::etcd::Etcd;
use crate::{Change, EtcdAccess, Excerpt, Receipt, Snapshot, Swap, rules};

/// How long a commit keeps trying to learn whether an unanswered append went in.
const SETTLE_WITHIN: Duration = Duration::from_secs(10);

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
    log: Arc<dyn Log>,
    follower: Follower,
    /// This coordinator's commits take turns, so that they race only with other coordinators'.
    turn: tokio::sync::Mutex<()>,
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
        let log = Arc::<dyn Log>::from(log);
        Self { follower: Follower::new(log.clone()), log, turn: tokio::sync::Mutex::default() }
    }

    /// A snapshot with every change that anyone committed before this call. Never a stale one.
    pub async fn latest(&self) -> Result<Arc<Snapshot>> {
        Ok(self.follower.latest().await?.latest().clone())
    }

    /// From now on, every read and commit fails with this error.
    pub fn renounce(&self, error: Error) {
        self.follower.renounce(error);
    }

    /// What follows version `after`, for a [`Mirror`](crate::Mirror).
    pub async fn excerpt(&self, after: u64) -> Result<Excerpt> {
        let tail = self.log.read(after).await?;
        if tail.end != self.known().version || self.follower.has_renounced() {
            self.latest().await?;
        }
        Ok(Excerpt { lineage: self.follower.known().lasting.lineage.clone(), tail })
    }

    /// Adds to the log what a mirror's excerpt has beyond its end, and says how many versions that was. Fails
    /// with `catalog_forked` if the mirror is of another history.
    pub async fn catch_up(&self, excerpt: &Excerpt) -> Result<u64> {
        if excerpt.end() <= self.known().version {
            return excerpt.must_follow(&self.follower.known().lasting.lineage, excerpt.end()).map(|()| 0);
        }
        let _turn = self.turn.lock().await;
        let end = self.latest().await?.version;
        excerpt.must_follow(&self.follower.known().lasting.lineage, end)?;
        excerpt.add_to(self.log.as_ref(), end, end).await?;
        Ok(self.latest().await?.version.min(excerpt.end()).saturating_sub(end))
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
        let gone = || {
            Error::user("snapshot_gone", format!("snapshot {version} is no longer kept; run the query again"))
        };
        self.follower.known().at(version).ok_or_else(gone)
    }

    /// Appends the change if the rules allow it on the state that it lands on, and returns the snapshot
    /// that it made. After the errors `outcome_unknown` and `catalog_full`, or if this future is dropped, the
    /// change may yet go in, once. After any other error it never will.
    pub async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        // Without a quorum everyone fails here, together, instead of one after another in the queue.
        let entry = self.follower.latest().await?.next_entry(change);
        let record = encode(&entry)?;
        let _turn = self.turn.lock().await;
        loop {
            let history = self.follower.known();
            rules::check(&history, &entry.change)?;
            let version = history.latest().version + 1;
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
                Ok(_) => match self.follower.known().nonce(version) {
                    Some(winner) => return Ok(winner == nonce),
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
        let history = self.follower.known();
        let encoded = move || history.checkpoint(age).map(|it| Ok((it.0.version, encode(&it)?))).transpose();
        let Some((version, record)) = aside(encoded).await? else { return Ok(()) };
        self.log.checkpoint(version, &record).await?;
        self.latest().await.map(drop)
    }

    /// Tells this cluster from all others, and from one founded again after its catalog was lost.
    pub fn cluster(&self) -> u128 {
        self.follower.known().lasting.cluster
    }

    /// A key that all coordinators share, and no client has.
    pub fn secret(&self) -> [u8; 32] {
        self.follower.known().lasting.secret
    }
}

fn outcome_unknown(why: &str) -> Error {
    Error::transient("outcome_unknown", format!("the catalog may or may not have taken the change: {why}"))
}

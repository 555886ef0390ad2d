//! A worker's copy of the log, from which a catalog that has been rolled back catches up.
//!
//! From the inside, a rolled-back log looks like any other. If it is written to before it has caught up, it
//! *forks*: the same version then means two things. Every coordinator begins with an entry of its own, so two
//! logs are one history as far as they list the same such entries. That list, the [`Lineage`], outlives checkpoints.
//!
//! A mirror is laid out like the embedded catalog, so a copy of its folder can stand in for one that was lost.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::replace_file;
use serde::{Deserialize, Serialize};

use crate::history::{decode, encode, verified};
use crate::log::embedded::Embedded;
use crate::log::{Log, Tail};

const LINEAGE_FILE: &str = "lineage";

/// The version and nonce of the log's first entry, and of each coordinator's start.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage(pub Vec<(u64, u128)>);

impl Lineage {
    pub fn up_to(&self, end: u64) -> &[(u64, u128)] {
        &self.0[..self.0.partition_point(|(version, _)| *version <= end)]
    }
}

/// Part of a log, on its way to another.
#[derive(Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// Of the whole log, as far as `tail.end` at least.
    pub(crate) lineage: Lineage,
    pub(crate) tail: Tail,
}

impl Excerpt {
    /// The last version of the log that it was taken from.
    pub fn end(&self) -> u64 {
        self.tail.end
    }

    /// The last version that it has a record of, if it has any.
    pub fn last(&self) -> Option<u64> {
        let checkpoint = self.tail.checkpoint.as_ref().map(|_| self.tail.oldest);
        self.tail.entries.last().map(|(version, _)| *version).or(checkpoint)
    }

    /// Fails with `catalog_forked` unless a log with this lineage and end is the same history.
    pub(crate) fn must_follow(&self, lineage: &Lineage, end: u64) -> Result<()> {
        let shared = end.min(self.tail.end);
        if self.lineage.up_to(shared) == lineage.up_to(shared) { Ok(()) } else { Err(forked()) }
    }

    /// Adds to a log what it lacks, given its checkpoint's version and its end. Entries after a gap are left out.
    pub(crate) async fn add_to(&self, log: &dyn Log, oldest: u64, mut end: u64) -> Result<()> {
        if let Some(record) = self.tail.checkpoint.as_ref().filter(|_| self.tail.oldest > oldest) {
            verified(record)?;
            log.checkpoint(self.tail.oldest, record).await?;
            end = end.max(self.tail.oldest);
        }
        for (version, record) in &self.tail.entries {
            if *version == end + 1 {
                verified(record)?;
                log.append(*version, record).await?;
                end += 1;
            }
        }
        Ok(())
    }
}

/// The versions that a mirror is known to have synced.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reach {
    /// Its checkpoint's.
    pub oldest: u64,
    pub end: u64,
}

/// What a mirror replies to an excerpt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Kept {
    reach: Reach,
    /// Its entries after this were not compared with the excerpt, and may be of another history.
    compared: u64,
}

impl Kept {
    /// How far the mirror has the sender's log. An excerpt of old entries takes nothing from what earlier ones have shown.
    pub fn added_to(self, earlier: Option<Reach>) -> Reach {
        let shown = self.compared.max(earlier.map_or(0, |it| it.end));
        Reach { end: self.reach.end.min(shown), ..self.reach }
    }
}

pub struct Mirror {
    dir: PathBuf,
    /// Taken while it is used, so that after a failure or a dropped future the folder is read afresh.
    open: tokio::sync::Mutex<Option<Open>>,
}

struct Open {
    log: Embedded,
    lineage: Lineage,
    reach: Reach,
}

impl Mirror {
    /// Makes no folder until there is something to keep: most workers never have.
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, open: tokio::sync::Mutex::default() }
    }

    /// What follows version `after`.
    pub async fn excerpt(&self, after: u64) -> Result<Excerpt> {
        let mut place = self.open.lock().await;
        if !self.in_folder(|dir| Ok(dir.try_exists()?)).await? {
            return Ok(Excerpt::default());
        }
        let open = self.opened(place.take()).await?;
        let tail = read_verified(&open.log, after.min(open.reach.end)).await?;
        Ok(Excerpt { lineage: place.insert(open).lineage.clone(), tail })
    }

    /// Syncs what is new in the excerpt.
    pub async fn keep(&self, excerpt: &Excerpt) -> Result<Kept> {
        // A damaged record differs from the mirror's own, and is no sign of a fork.
        excerpt.tail.entries.iter().try_for_each(|(_, record)| verified(record).map(drop))?;
        let mut place = self.open.lock().await;
        let mut open = self.opened(place.take()).await?;
        let Reach { oldest, end } = open.reach;
        excerpt.must_follow(&open.lineage, end)?;
        let entries = &excerpt.tail.entries;
        // A coordinator that slept through the rollback forks the log without starting again.
        let up_to = |last: u64| entries.partition_point(|(version, _)| *version <= last);
        let mut shared = entries.get(up_to(oldest)..up_to(end)).unwrap_or_default();
        while let Some((first, _)) = shared.first() {
            let own = read_verified(&open.log, first - 1).await?.entries;
            if own.iter().zip(shared).any(|(a, b)| a != b) {
                return Err(forked());
            }
            shared = shared.get(own.len()..).filter(|_| !own.is_empty()).unwrap_or_default();
        }
        if excerpt.end() >= end && excerpt.lineage != open.lineage {
            let (dir, record) = (self.dir.clone(), encode(&excerpt.lineage)?);
            let log = open.log.clone();
            let write = move || log.with_room(record.len(), || replace_file(&dir, LINEAGE_FILE, &record));
            tokio::task::spawn_blocking(write).await.map_err(Error::bug)??;
            open.lineage = excerpt.lineage.clone();
        }
        excerpt.add_to(&open.log, oldest, end).await?;
        // It is reading that syncs the new names.
        let Tail { oldest, end, .. } = open.log.read(end).await?;
        open.reach = Reach { oldest, end };
        let compared = entries.last().map_or(excerpt.end(), |(last, _)| *last);
        Ok(Kept { reach: place.insert(open).reach, compared })
    }

    /// `None` if there is no mirror.
    pub async fn reach(&self) -> Result<Option<Reach>> {
        let mut place = self.open.lock().await;
        if !self.in_folder(|dir| Ok(dir.try_exists()?)).await? {
            return Ok(place.take().map(|_| Reach::default()));
        }
        let open = self.opened(place.take()).await?;
        Ok(Some(place.insert(open).reach))
    }

    /// The share that is left of the room that is set aside for freeing a full disk.
    pub async fn spare_room_left(&self) -> Result<f64> {
        let mut place = self.open.lock().await;
        let open = self.opened(place.take()).await?;
        Ok(place.insert(open).log.spare_room_left().await)
    }

    /// Reads every record, and begins again if any has been damaged or lost since it was written.
    pub async fn scrub(&self) -> Result<()> {
        let Some(believed) = self.reach().await? else { return Ok(()) };
        // No load waits for this look. It may be misled by one, so it only decides whether to look again.
        if !self.read_whole().await.is_ok_and(|found| found.reach.end >= believed.end) {
            *self.open.lock().await = None;
            self.reach().await?;
        }
        Ok(())
    }

    pub async fn discard(&self) -> Result<()> {
        let mut place = self.open.lock().await;
        *place = None;
        self.remove().await
    }

    /// A damaged mirror is begun again. It must be taken neither for a fork nor for a copy.
    /// One of another format may be sound, and the last copy that its own release has, so it is kept aside.
    async fn opened(&self, open: Option<Open>) -> Result<Open> {
        if let Some(open) = open {
            return Ok(open);
        }
        match self.read_whole().await {
            Err(error) if error.code == Code::CorruptCatalog => {
                self.remove().await?;
                self.read_whole().await
            }
            Err(error) if error.code == Code::FormatMismatch => {
                let put_aside = |dir: &Path| {
                    let mut aside = dir.with_extension("other-format");
                    while aside.exists() {
                        aside.as_mut_os_string().push("-later");
                    }
                    Ok(fs::rename(dir, aside)?)
                };
                self.in_folder(put_aside).await?;
                self.read_whole().await
            }
            read => read,
        }
    }

    async fn read_whole(&self) -> Result<Open> {
        let log = self.in_folder(Embedded::open).await?;
        let lineage: Lineage = match self.in_folder(|dir| Ok(fs::read(dir.join(LINEAGE_FILE)))).await? {
            Err(error) if error.kind() == ErrorKind::NotFound => Lineage::default(),
            record => decode(&record?)?,
        };
        let mut end = 0;
        loop {
            let tail = read_verified(&log, end).await?;
            let read = tail.entries.last().map_or(end.max(tail.oldest), |(last, _)| *last);
            if (read == end && read < tail.end) || (read > 0 && lineage.0.is_empty()) {
                return Err(Error::transient(Code::CorruptCatalog, "a file of the mirror is missing"));
            }
            if read == end {
                return Ok(Open { log, lineage, reach: Reach { oldest: tail.oldest, end } });
            }
            end = read;
        }
    }

    /// A disk that hangs must not take the network's threads with it.
    async fn in_folder<T: Send + 'static>(&self, work: fn(&Path) -> Result<T>) -> Result<T> {
        let dir = self.dir.clone();
        tokio::task::spawn_blocking(move || work(&dir)).await.map_err(Error::bug)?
    }

    async fn remove(&self) -> Result<()> {
        match self.in_folder(|dir| Ok(fs::remove_dir_all(dir))).await? {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}

async fn read_verified(log: &Embedded, after: u64) -> Result<Tail> {
    let tail = log.read(after).await?;
    for record in tail.checkpoint.iter().chain(tail.entries.iter().map(|(_, record)| record)) {
        verified(record)?;
    }
    Ok(tail)
}

pub(crate) fn forked() -> Error {
    let message = "the catalog was rolled back and then written to, so it lacks changes that a worker has; put \
                   back its newest data, or give them up by starting every coordinator with --trust-catalog";
    Error::transient(Code::CatalogForked, message)
}

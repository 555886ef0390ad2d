//! The versions that can still be read: one coordinator's copy of the log since its checkpoint.
//!
//! Keeping every snapshot would cost a list of segments for each small load. So only every 64th is
//! kept, and one between is made again from the entries.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::SystemTime;

use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::log::Tail;
use crate::mirror::Lineage;
use crate::{Change, Snapshot};

/// Raise this with any change to how entries and checkpoints are encoded, or to what they mean.
const FORMAT: u32 = 6;
const KEEP_EVERY: u64 = 64;
/// Besides those, so many of the versions that were asked for are kept.
const MOST_RECALLED: usize = 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Lets a writer that heard no reply recognise its own entry.
    pub nonce: u128,
    /// On the writer's clock. It decides only how long history is kept.
    pub written: SystemTime,
    pub change: Change,
}

impl Entry {
    fn added(&self) -> impl Iterator<Item = SegmentId> {
        self.change.added().iter().map(|placed| placed.info.id)
    }
}

/// What a load with an id did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub rows: u64,
    pub version: u64,
}

/// What outlives every version. Receipts are kept for as long as their table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lasting {
    pub cluster: u128,
    pub secret: [u8; 32],
    pub lineage: Lineage,
    /// By table id and the hash of the load's id.
    receipts: BTreeMap<(u64, u128), Receipt>,
}

pub(crate) struct History {
    pub lasting: Lasting,
    /// Never empty: the first is the oldest version that can be read.
    kept: BTreeMap<u64, Arc<Snapshot>>,
    /// All the entries after the oldest version.
    entries: VecDeque<Entry>,
    latest: Arc<Snapshot>,
    /// The segments of all these versions.
    pub referenced: Arc<HashSet<SegmentId>>,
}

impl History {
    pub fn starting_at(snapshot: Arc<Snapshot>, lasting: Lasting) -> Self {
        let kept = BTreeMap::from([(snapshot.version, snapshot.clone())]);
        let entries = VecDeque::new();
        Self { lasting, kept, referenced: referenced(&snapshot, &entries), entries, latest: snapshot }
    }

    pub fn latest(&self) -> &Arc<Snapshot> {
        &self.latest
    }

    pub fn oldest(&self) -> u64 {
        self.latest.version - self.entries.len() as u64
    }

    pub fn entry(&self, version: u64) -> Option<&Entry> {
        self.entries.get(version.checked_sub(self.oldest() + 1)? as usize)
    }

    pub fn receipt(&self, table: &str, load_id: &str) -> Option<Receipt> {
        let key = (self.latest.tables.get(table)?.id, xxh3_128(load_id.as_bytes()));
        self.lasting.receipts.get(&key).copied()
    }

    /// Takes in what was read from the log. Reads overlap, so some of it may be known already.
    pub fn absorb(&mut self, tail: &Tail) -> Result<()> {
        if let Some(bytes) = tail.checkpoint.as_ref().filter(|_| tail.oldest > self.latest.version) {
            let (snapshot, lasting) = decode(bytes)?;
            *self = Self::starting_at(snapshot, lasting);
        }
        for (version, bytes) in &tail.entries {
            if *version == self.latest.version + 1 {
                self.push(decode(bytes)?);
            }
        }
        self.forget_before(tail.oldest);
        Ok(())
    }

    fn push(&mut self, entry: Entry) {
        Arc::make_mut(&mut self.latest).apply(&entry.change);
        let Snapshot { version, tables, .. } = self.latest.as_ref();
        if matches!(entry.change, Change::Found { .. } | Change::Coordinator { .. }) {
            self.lasting.lineage.0.push((*version, entry.nonce));
        }
        match &entry.change {
            Change::Found { cluster, secret, .. } => {
                (self.lasting.cluster, self.lasting.secret) = (*cluster, *secret)
            }
            Change::Load { table, load_id: Some(id), segments, .. } => {
                let receipt =
                    Receipt { rows: segments.iter().map(|placed| placed.info.rows).sum(), version: *version };
                self.lasting.receipts.insert((tables[&table.name].id, xxh3_128(id.as_bytes())), receipt);
            }
            Change::DropTable { .. } => {
                self.lasting.receipts.retain(|(id, _), _| tables.values().any(|table| table.id == *id));
            }
            _ => {}
        }
        if version % KEEP_EVERY == 0 {
            self.kept.insert(*version, self.latest.clone());
        }
        Arc::make_mut(&mut self.referenced).extend(entry.added());
        self.entries.push_back(entry);
    }

    /// `None` for a version that is too old, or not yet known.
    pub fn at(&self, version: u64) -> Option<Arc<Snapshot>> {
        if version >= self.latest.version {
            return (version == self.latest.version).then(|| self.latest.clone());
        }
        let mut snapshot = self.kept.range(..=version).next_back()?.1.clone();
        while snapshot.version < version {
            let entry = self.entry(snapshot.version + 1)?;
            Arc::make_mut(&mut snapshot).apply(&entry.change);
        }
        Some(snapshot)
    }

    /// The same, and it is not rebuilt again. When a coordinator dies, all its queries come for a few versions, and
    /// replaying up to one can take a pass over a large table's segments for each entry.
    pub fn recall(&mut self, version: u64) -> Option<Arc<Snapshot>> {
        let snapshot = self.at(version)?;
        if version < self.latest.version {
            self.kept.insert(version, snapshot.clone());
            let recalled = self.kept.keys().skip(1).filter(|&&kept| kept % KEEP_EVERY != 0);
            if let Some(&oldest) = recalled.rev().nth(MOST_RECALLED) {
                self.kept.remove(&oldest);
            }
        }
        Some(snapshot)
    }

    fn forget_before(&mut self, version: u64) {
        if version > self.oldest()
            && let Some(snapshot) = self.at(version)
        {
            self.entries.drain(..(version - self.oldest()) as usize);
            self.referenced = referenced(&snapshot, &self.entries);
            self.kept = self.kept.split_off(&version);
            self.kept.insert(version, snapshot);
        }
    }

    /// A checkpoint of the version that was the latest at `time`, unless that is the oldest already.
    pub fn checkpoint_at(&self, time: SystemTime) -> Option<(Arc<Snapshot>, Lasting)> {
        let aged = self.entries.iter().take_while(|entry| entry.written <= time).count() as u64;
        let snapshot = self.at(self.oldest() + aged).filter(|_| aged > 0)?;
        let mut lasting = self.lasting.clone();
        lasting.receipts.retain(|_, receipt| receipt.version <= snapshot.version);
        lasting.lineage.0.retain(|(version, _)| *version <= snapshot.version);
        Some((snapshot, lasting))
    }
}

fn referenced(oldest: &Snapshot, since: &VecDeque<Entry>) -> Arc<HashSet<SegmentId>> {
    let oldest = oldest.segments().map(|stored| stored.info.id);
    Arc::new(oldest.chain(since.iter().flat_map(Entry::added)).collect())
}

/// A record is its format (4 bytes), the checksum of the rest (8 bytes), and the value in postcard.
pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let body = postcard::to_stdvec(value).map_err(Error::bug)?;
    Ok([&FORMAT.to_le_bytes()[..], &xxh3_64(&body).to_le_bytes(), &body].concat())
}

pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T> {
    postcard::from_bytes(verified(record)?).map_err(Error::bug)
}

/// The record's value, still encoded.
pub(crate) fn verified(record: &[u8]) -> Result<&[u8]> {
    let corrupt = || Error::transient("corrupt_catalog", "a record of the catalog is damaged");
    let (format, rest) = record.split_first_chunk().ok_or_else(corrupt)?;
    let (checksum, body) = rest.split_first_chunk().ok_or_else(corrupt)?;
    match u32::from_le_bytes(*format) {
        FORMAT if xxh3_64(body) == u64::from_le_bytes(*checksum) => Ok(body),
        FORMAT => Err(corrupt()),
        other => Err(Error::user(
            "format_mismatch",
            format!(
                "the catalog is in format {other} and this Ballpark reads {FORMAT}; run the release that wrote it"
            ),
        )),
    }
}

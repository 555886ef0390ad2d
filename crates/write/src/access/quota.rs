//! How much one user may keep in private and temporary tables.

use arrow::array::RecordBatch;
use ballpark_catalog::{Placed, Setting, Snapshot, is_personal_to};
use ballpark_error::{Code, Error, Result};
use ballpark_memory::rows_within;
use futures::StreamExt;
use futures::stream::BoxStream;

use super::Caller;

const USUAL_BYTES: f64 = (1 << 30) as f64;
/// Every coordinator keeps each table's definition in memory.
const MOST_TABLES: usize = 200;
/// What rows take on disk is known only once they are built. A load is cut off when it has sent this many times the quota.
const MOST_COMPRESSION: u64 = 16;

pub struct Quota {
    user: String,
    grantee: String,
    table: String,
    bytes: u64,
}

impl Quota {
    /// `None` unless the table is one of the caller's personal ones. A restore brings back what there was, whatever that takes.
    pub fn on(table: &str, caller: &Caller, snapshot: &Snapshot) -> Option<Self> {
        (is_personal_to(table, &caller.name) && !caller.copied.are_restored()).then(|| Self {
            user: caller.name.clone(),
            grantee: caller.grantee(),
            table: table.into(),
            bytes: caller.setting(&snapshot.access, Setting::PrivateQuota).unwrap_or(USUAL_BYTES) as u64,
        })
    }

    /// Before the table is created, or gets these segments.
    pub fn require_room(&self, added: &[Placed], now: &Snapshot) -> Result<()> {
        let own = || now.tables.values().filter(|table| is_personal_to(&table.name, &self.user));
        if !now.tables.contains_key(&self.table) && own().count() >= MOST_TABLES {
            return Err(too_many());
        }
        let bytes = own().map(|table| table.bytes()).chain(added.iter().map(|placed| placed.info.bytes));
        if bytes.sum::<u64>() >= self.bytes { Err(self.exceeded()) } else { Ok(()) }
    }

    /// Of the version that a change lands on, and the next, since another change may have taken the room meanwhile. What adds no
    /// table and no segment needs none.
    pub(super) fn require_room_between(&self, now: &Snapshot, next: &Snapshot) -> Result<()> {
        let [before, after] = [now, next].map(|it| {
            Vec::from_iter(it.tables.values().filter(|table| is_personal_to(&table.name, &self.user)))
        });
        if after.len() > before.len().max(MOST_TABLES) {
            return Err(too_many());
        }
        let [stored_before, stored_after] = [&before, &after].map(|tables| {
            tables.iter().flat_map(|table| table.segments.iter()).map(|it| it.info.bytes).sum::<u64>()
        });
        let is_full = after.iter().map(|table| table.bytes()).sum::<u64>() >= self.bytes;
        if is_full && stored_after > stored_before { Err(self.exceeded()) } else { Ok(()) }
    }

    /// Keeps a load that cannot fit from filling the coordinator's disk first.
    pub fn limit<'a>(
        &self,
        batches: BoxStream<'a, Result<RecordBatch>>,
    ) -> BoxStream<'a, Result<RecordBatch>> {
        let (mut left, exceeded) = (self.bytes.saturating_mul(MOST_COMPRESSION), self.exceeded());
        let counted = move |batch: Result<RecordBatch>| {
            let batch = batch?;
            let (_, bytes) = rows_within(batch.columns(), usize::MAX);
            left = left.checked_sub(bytes as u64).ok_or_else(|| exceeded.clone())?;
            Ok(batch)
        };
        batches.map(counted).boxed()
    }

    fn exceeded(&self) -> Error {
        let Self { user, grantee, bytes, .. } = self;
        let advice = format!("drop some, or ask an admin for ALTER USER \"{grantee}\" SET private_quota");
        Error::user(
            Code::OverQuota,
            format!("the private and temporary tables of {user} may take {bytes} bytes; {advice}"),
        )
    }
}

fn too_many() -> Error {
    Error::user(
        Code::OverQuota,
        format!("each user may have {MOST_TABLES} private and temporary tables; drop some"),
    )
}

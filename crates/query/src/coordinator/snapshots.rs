//! Which snapshot a statement reads: the newest, its transaction's, or the one that it had before it was resumed.

use std::sync::Arc;
use std::time::Instant;

use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error, Result};
use ballpark_write::access::{Caller, Role, SnapshotId};

use super::resume::Bookmark;
use crate::QueryEngine;

impl QueryEngine {
    pub async fn newest_snapshot_id(&self) -> Result<SnapshotId> {
        let version = self.newest_snapshot(false).await?.version;
        Ok(SnapshotId { version, fingerprint: self.catalog.fingerprint(version) })
    }

    pub(super) async fn snapshot_for(&self, caller: &Caller, may_leave: bool) -> Result<Arc<Snapshot>> {
        let newest = self.newest_snapshot(may_leave).await?;
        let Some(id) = caller.snapshot else { return caller.with_own_changes(newest) };
        let snapshot = self.snapshot_at(id).await?;
        // The old grants would outlast a REVOKE, and the new ones would open rows that were deleted before a GRANT.
        let [old, new] = [&snapshot, &newest].map(|it| (&it.access.default_readers, &it.access.readers));
        if caller.role != Role::Admin && old != new {
            let message =
                "grants have changed since this transaction's first query; run the transaction again";
            return Err(Error::user(Code::SnapshotGone, message));
        }
        Ok(snapshot)
    }

    /// Rows may come from an older snapshot, but what the caller may read is decided by the grants and views of the present.
    pub(super) fn sight_of(
        &self,
        snapshot: &Arc<Snapshot>,
        caller: &Caller,
        is_resumed: bool,
    ) -> Arc<Snapshot> {
        let may_be_older = is_resumed || caller.snapshot.is_some();
        caller.sight_of(snapshot, &if may_be_older { self.catalog.known() } else { snapshot.clone() })
    }

    pub(super) async fn snapshot_of(&self, bookmark: &Bookmark) -> Result<Arc<Snapshot>> {
        let id = SnapshotId { version: bookmark.snapshot, fingerprint: bookmark.fingerprint };
        self.snapshot_at(id).await
    }

    async fn snapshot_at(&self, SnapshotId { version, fingerprint }: SnapshotId) -> Result<Arc<Snapshot>> {
        let snapshot = self.catalog.at(version).await?;
        if !self.catalog.fingerprint(snapshot.version).matches(fingerprint) {
            let message =
                format!("snapshot {} was lost with the catalog; run the query again", snapshot.version);
            return Err(Error::user(Code::SnapshotGone, message));
        }
        Ok(snapshot)
    }

    pub(super) async fn newest_snapshot(&self, may_leave: bool) -> Result<Arc<Snapshot>> {
        let asked = Instant::now();
        let snapshot = self.snapshot_to_read(may_leave).await?;
        if snapshot.workers.is_empty() && snapshot.tables.is_empty() {
            return Err(Error::transient(Code::NoWorkers, "no worker has joined this catalog; start one"));
        }
        self.reserve_number(snapshot.version, asked).await;
        Ok(snapshot)
    }
}

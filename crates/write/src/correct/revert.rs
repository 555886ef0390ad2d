//! RESTORE TABLE and UNDROP TABLE, which make an earlier version the present one again.
//!
//! The catalog has the version's list of files. Those that no table lists now are found, checked, and put on their homes
//! as a load's would be. One entry then brings the version back whole, or nothing changes.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_catalog::{Change, Revert, Snapshot, Stored};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::copies::Verify;
use ballpark_replication::ingest::Delivery;
use ballpark_storage::SegmentId;
use itertools::Itertools;

use crate::Writes;
use crate::access::{Quota, Writer};

/// Each costs only the files that have left the table since the last.
const ATTEMPTS: usize = 20;

impl Writes {
    pub async fn revert(&self, planned: &Revert, writer: &Writer, cancellation: &Cancellation) -> Result<()> {
        let outcome = match planned.receipt(&self.catalog.referenced()) {
            None => self.revert_afresh(planned.clone(), writer, cancellation).await,
            Some(_) => Err(Error::user(Code::RepeatedLoad, "that id has been used for another statement")),
        };
        // An earlier attempt may have gone in at any moment, and may not be safe yet.
        match planned.receipt(&self.catalog.referenced()).zip(planned.id.as_ref()) {
            Some((receipt, (_, digest))) if outcome.is_err() && receipt.digest == *digest => {
                self.witness_load(receipt.version).await
            }
            _ => outcome,
        }
    }

    async fn revert_afresh(
        &self,
        mut revert: Revert,
        writer: &Writer,
        cancellation: &Cancellation,
    ) -> Result<()> {
        if let Some((_, id)) = &mut revert.tombstones {
            *id = self.reserve_table_id().await?;
        }
        let now = self.catalog.latest().await?;
        if let Some(quota) = Quota::on(&revert.name, &writer.caller, &now) {
            quota.require_room(&[], &now.after(&Change::Revert(revert.clone().into())))?;
        }
        // Nothing is cleared away after a failure, since the version still needs its files.
        let delivery =
            self.delivery(revert.tables(&now, 0)?.swap_remove(0).table.definition()).verifying(Verify::All);
        let (mut adopted, mut attempts) = (HashSet::new(), 1..ATTEMPTS);
        loop {
            let now = self.catalog.latest().await?;
            self.require_hosts(&now)?;
            self.adopt_files(&revert, &now, &delivery, &mut adopted).await?;
            let (begun, placed) = delivery.confirm_patiently().await?;
            (revert.begun, revert.copies) =
                (begun, placed.into_iter().map(|it| (it.info.id, it.copies)).collect());
            match self.define_for(writer, &Change::Revert(revert.clone().into()), cancellation).await {
                Err(error)
                    if [Code::Conflict, Code::Swept, Code::TooFewCopies].contains(&error.code)
                        && attempts.next().is_some() =>
                {
                    cancellation.abort_commit()
                }
                outcome => return outcome,
            }
        }
    }

    /// Gives the delivery the version's files that no table lists, and that it has not `adopted` yet.
    async fn adopt_files(
        &self,
        revert: &Revert,
        now: &Arc<Snapshot>,
        delivery: &Delivery<'_, Replication>,
        adopted: &mut HashSet<SegmentId>,
    ) -> Result<()> {
        let tables = revert.tables(now, 0)?;
        let files = tables.iter().flat_map(|it| it.table.segments.files());
        let new = files.filter(|file| now.segment(file.info.id).is_none() && adopted.insert(file.info.id));
        let bare = new.map(|file| Arc::new(Stored::new(file.info.clone(), file.holders.clone()))).collect();
        let located = self.locate(bare, now).await;
        let unfound = located.iter().filter(|file| file.holders.is_empty()).count();
        if unfound > 0 {
            let (name, version) = (&revert.name, revert.to.version);
            let what = format!(
                "no worker that answers has {unfound} of the files of {name} as of version {version}"
            );
            return Err(Error::user(Code::NoCopy, format!("{what}, so nothing was restored")));
        }
        for alike in
            located.into_iter().into_group_map_by(|it| (it.info.partition, it.holders.clone())).into_values()
        {
            delivery.adopt(&alike, now);
        }
        Ok(())
    }
}

//! CREATE OR REPLACE TABLE AS: a load whose entry also drops the table that had its name.

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{AccessChange, Change, Snapshot, TableReplacement};
use ballpark_error::{Code, Result};
use ballpark_node::Cancellation;
use futures::stream::BoxStream;

use crate::Writes;
use crate::access::{Quota, Writer};
use crate::commit::always;
use crate::transaction::DraftCommit;

/// Until the commit has begun, dropping this changes nothing.
pub(crate) async fn replace_table(
    writes: &Writes,
    replacement: &TableReplacement,
    rows: BoxStream<'_, Result<RecordBatch>>,
    closing: &[AccessChange],
    writer: &Writer,
    cancellation: &Cancellation,
) -> Result<()> {
    let mut turn = writes.loads.turns.wait(Some(&writer.caller.name)).await?;
    let (table, snapshot) = (&replacement.table, writes.catalog.latest().await?);
    writes.require_hosts(&snapshot)?;
    let delivery = writes.delivery(table.clone());
    let outcome = async {
        let (delivery, load_id) = (&delivery, &uuid::Uuid::new_v4().to_string());
        writes.build_sent(rows, table, snapshot.partitions, delivery, Some(&mut turn)).await?;
        if let Some(quota) = Quota::on(&table.name, &writer.caller, &snapshot) {
            let own = writer.caller.with_own_changes(writes.catalog.known())?;
            quota.require_room(
                &delivery.placed(),
                &own.after(&Change::DropTable { name: table.name.clone() }),
            )?;
        }
        let mut draft = DraftCommit::of(writes, &writer.caller);
        let commit = draft.commit(cancellation).by([writer.clone()]);
        let landed = loop {
            draft.check_keys().await?;
            let draft = &draft;
            let change = |now: Arc<Snapshot>| async move {
                let mut replacement = Box::new(replacement.clone());
                replacement.segments = delivery.confirm(&now).await?;
                (replacement.load_id, replacement.begun) = (Some(load_id.clone()), now.version);
                let parts =
                    closing.iter().cloned().map(Change::Access).chain([Change::ReplaceTable(replacement)]);
                draft.entry_with(parts.collect()).await
            };
            match commit.offer_until_in(delivery, load_id, change, always).await {
                Err(error) if error.code == Code::KeysUnchecked => {}
                outcome => break outcome?,
            }
        };
        draft.mark_committed();
        drop(draft);
        landed.acknowledge().await.map(drop)
    }
    .await;
    delivery.clear_away().await;
    outcome
}

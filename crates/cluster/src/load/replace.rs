//! CREATE OR REPLACE TABLE AS: a load whose entry also drops the table that had its name.

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{Change, Snapshot, TableReplacement};
use ballpark_error::Result;
use futures::stream::BoxStream;

use super::Delivery;
use crate::access::Quota;
use crate::{Caller, Cancellation, Coordinator};

/// Until the commit has begun, dropping this changes nothing.
pub(crate) async fn replace_table(
    coordinator: &Coordinator,
    replacement: &TableReplacement,
    rows: BoxStream<'_, Result<RecordBatch>>,
    writer: &Caller,
    cancellation: &Cancellation,
) -> Result<()> {
    let _running = coordinator.loads.running.acquire().await;
    let (table, snapshot) = (&replacement.table, coordinator.catalog.latest().await?);
    coordinator.require_hosts(&snapshot)?;
    let delivery = Delivery::new(coordinator, &coordinator.loads.uncommitted, table.clone());
    let outcome = async {
        let (delivery, load_id) = (&delivery, &uuid::Uuid::new_v4().to_string());
        coordinator.build_sent(rows, table, snapshot.partitions, delivery).await?;
        coordinator.require_writer(Some(writer), &table.name)?;
        if let Some(quota) = Quota::on(&table.name, writer, &snapshot) {
            let without = coordinator.catalog.known().after(&Change::DropTable { name: table.name.clone() });
            quota.require_room(&delivery.placed(), &without)?;
        }
        cancellation.begin_commit()?;
        let change = |now: Arc<Snapshot>| async move {
            let mut replacement = Box::new(replacement.clone());
            replacement.segments = delivery.confirm(&now).await?;
            (replacement.load_id, replacement.begun) = (Some(load_id.clone()), now.version);
            Ok(Change::ReplaceTable(replacement))
        };
        delivery.commit_once(load_id, change).await?;
        coordinator.witness_load(coordinator.catalog.known().version).await
    }
    .await;
    delivery.clear_away().await;
    outcome
}

//! Building segments of the rows of exact queries. Each row is spooled where it is made, so none passes through the
//! coordinator, and the rest is as for an import.

use arrow::array::RecordBatch;
use async_trait::async_trait;
use ballpark_catalog::{Definition, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_exact::Sink;
use ballpark_plan::ExactPlan;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Delivery;
use super::leases::{Shares, Spooler};
use super::route::{blocks, deal, small_load_rows};
use crate::Coordinator;
use crate::copies::Fleet;

#[derive(Serialize, Deserialize)]
struct Order {
    lease: u128,
    table: Definition,
    /// `None` for so few rows that they stay in one segment.
    partitions: Option<u32>,
}

impl Coordinator {
    /// The queries give the table's columns, by name, and about so many `rows` together.
    pub(crate) async fn build_selected(
        &self,
        (queries, rows): (&[ExactPlan], u64),
        snapshot: &Snapshot,
        table: &Definition,
        delivery: &Delivery<'_, Self>,
    ) -> Result<()> {
        let partitions =
            Some(snapshot.partitions).filter(|&all| rows > small_load_rows(table.time_column, all));
        let lease = rand::random();
        let order = postcard::to_stdvec(&Order { lease, table: table.clone(), partitions });
        let order = Bytes::from(order.map_err(Error::bug)?);
        let working = async {
            let stored =
                queries.iter().map(|plan| ballpark_exact::store(self, plan, snapshot, order.clone()));
            let receipts = try_join_all(stored.collect_vec()).await?.concat();
            let shares = receipts.iter().map(|receipt| postcard::from_bytes::<Shares>(receipt)).flatten_ok();
            self.build_shares((lease, shares.try_collect().map_err(Error::bug)?), table, delivery).await
        };
        let workers = snapshot.workers.values().filter(|worker| !self.is_silent(worker)).collect_vec();
        self.holding(lease, &workers, working).await
    }
}

#[async_trait]
impl Sink for Spooler {
    async fn consume(&self, order: &[u8], rows: BoxStream<'static, Result<RecordBatch>>) -> Result<Bytes> {
        let Order { lease, table, partitions } = postcard::from_bytes(order).map_err(Error::bug)?;
        let (spool, mut blocks) = (self.create()?, blocks(rows, partitions.unwrap_or(1)).boxed());
        while let Some(block) = blocks.try_next().await? {
            deal(&block.into_rows(&table)?, &table, partitions, &spool)?;
        }
        Ok(postcard::to_stdvec(&self.lend(spool, lease)).map_err(Error::bug)?.into())
    }
}

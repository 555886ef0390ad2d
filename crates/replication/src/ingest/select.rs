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
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Delivery;
use super::leases::{Shares, Spooler};
use super::route::{blocks, deal, small_load_rows};
use super::spool::Spool;
use crate::Replication;
use crate::copies::Fleet;

/// Where rows that are made on many nodes go.
#[derive(Clone, Serialize, Deserialize)]
pub struct Destination {
    pub lease: u128,
    pub table: Definition,
    /// `None` for so few rows that they stay in one segment.
    partitions: Option<u32>,
}

impl Destination {
    /// For about so many rows.
    pub fn new(table: Definition, rows: u64, snapshot: &Snapshot) -> Self {
        let partitions =
            Some(snapshot.partitions).filter(|&all| rows > small_load_rows(table.time_column, all));
        Self { lease: rand::random(), table, partitions }
    }

    pub fn deal(&self, rows: &RecordBatch, spool: &Spool) -> Result<()> {
        deal(rows, &self.table, self.partitions, spool)
    }
}

impl Replication {
    /// Builds the rows that `spooling` sends to the destination.
    pub async fn build_spooled(
        &self,
        spooling: impl Future<Output = Result<Shares>>,
        Destination { lease, table, .. }: &Destination,
        snapshot: &Snapshot,
        delivery: &Delivery<'_, Self>,
    ) -> Result<()> {
        let working = async {
            let spools = stream::iter(spooling.await?.into_iter().enumerate()).boxed();
            self.build_shares((*lease, spools), table, delivery).await
        };
        let workers = snapshot.workers.values().filter(|worker| !self.is_silent(worker)).collect_vec();
        self.holding(*lease, &workers, working).await
    }

    /// The queries give the table's columns, by name.
    pub async fn select(
        &self,
        queries: &[ExactPlan],
        snapshot: &Snapshot,
        destination: &Destination,
    ) -> Result<Shares> {
        let order = Bytes::from(postcard::to_stdvec(destination).map_err(Error::bug)?);
        let stored = queries.iter().map(|plan| ballpark_exact::store(self, plan, snapshot, order.clone()));
        let receipts = try_join_all(stored.collect_vec()).await?.concat();
        let shares = receipts.iter().map(|receipt| postcard::from_bytes::<Shares>(receipt)).flatten_ok();
        shares.try_collect().map_err(Error::bug)
    }
}

#[async_trait]
impl Sink for Spooler {
    async fn consume(&self, order: &[u8], rows: BoxStream<'static, Result<RecordBatch>>) -> Result<Bytes> {
        let Destination { lease, table, partitions } = postcard::from_bytes(order).map_err(Error::bug)?;
        let (spool, mut blocks) = (self.create()?, blocks(rows, partitions.unwrap_or(1), None).boxed());
        while let Some(block) = blocks.try_next().await? {
            deal(&block.into_rows(&table)?, &table, partitions, &spool)?;
        }
        Ok(postcard::to_stdvec(&self.lend(spool, lease)).map_err(Error::bug)?.into())
    }
}

//! What a writer needs of the coordinator that it runs on, beyond the workers and the catalog.

use arrow::array::RecordBatch;
use ballpark_catalog::{Definition, Publication, Snapshot};
use ballpark_error::Result;
use futures::stream::BoxStream;

use super::turns::{Claimant, Ticket};
use crate::Coordinator;
use crate::copies::Fleet;
use crate::load::Delivery;

pub(crate) trait Host: Fleet + Sized {
    /// One whose files the sweep spares.
    fn delivery(&self, table: Definition) -> Delivery<'_, Self>;

    /// A writer to this table that begins now.
    fn claimant(&self, table_id: u64) -> Claimant<'_>;

    fn require_hosts(&self, snapshot: &Snapshot) -> Result<()>;

    /// Builds any number of rows in bounded memory, as a load does.
    fn build_rows(
        &self,
        rows: BoxStream<'_, Result<RecordBatch>>,
        delivery: &Delivery<'_, Self>,
    ) -> impl Future<Output = Result<()>> + Send;

    fn confirm_staged(
        &self,
        publication: &Publication,
        snapshot: &Snapshot,
    ) -> impl Future<Output = Result<Publication>> + Send;

    /// Returns once a change that has this version may be acknowledged.
    fn acknowledge(&self, version: u64) -> impl Future<Output = Result<()>> + Send;
}

impl Host for Coordinator {
    fn delivery(&self, table: Definition) -> Delivery<'_, Self> {
        Delivery::new(self, &self.loads.uncommitted, table)
    }

    fn claimant(&self, table_id: u64) -> Claimant<'_> {
        let ticket = Ticket::at(self.catalog.known().version);
        Claimant::new(&self.turns, &self.peers, self.others(), table_id, ticket)
    }

    fn require_hosts(&self, snapshot: &Snapshot) -> Result<()> {
        Coordinator::require_hosts(self, snapshot)
    }

    async fn build_rows(
        &self,
        rows: BoxStream<'_, Result<RecordBatch>>,
        delivery: &Delivery<'_, Self>,
    ) -> Result<()> {
        self.build_sent(rows, delivery.table(), self.catalog.known().partitions, delivery).await.map(drop)
    }

    async fn confirm_staged(&self, publication: &Publication, snapshot: &Snapshot) -> Result<Publication> {
        Coordinator::confirm_staged(self, publication, snapshot).await
    }

    async fn acknowledge(&self, version: u64) -> Result<()> {
        self.witness_load(version).await
    }
}

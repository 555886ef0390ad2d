//! Building rows for a transaction's draft, which commits them later.

use arrow::array::RecordBatch;
use ballpark_catalog::{Definition, Placed, Snapshot};
use ballpark_error::Result;
use futures::stream::BoxStream;

use super::{Delivery, LoadRequest, Source};
use crate::{Coordinator, Draft, Located};

/// Compaction does not see a draft. So a batch of many small INSERTs merges its own segments, this many at a time.
const MERGED_AT_ONCE: usize = 32;
const SMALL_ROWS: u64 = 1024;
const SMALL_BYTES: u64 = 1 << 18;

impl Coordinator {
    /// `snapshot` has the draft's changes so far. Returns the table's id, and how many rows there were.
    pub(crate) async fn load_into_draft(
        &self,
        draft: &Draft,
        request: LoadRequest,
        rows: BoxStream<'_, Result<RecordBatch>>,
        snapshot: &Snapshot,
    ) -> Result<(u64, u64)> {
        let mut turn = self.loads.turns.wait(request.writer.as_ref()).await?;
        request.require_no_namesake(snapshot)?;
        let table = request.definition(snapshot, None)?;
        self.require_hosts(snapshot)?;
        let known = snapshot.expect_table(&table.name, request.table_id)?;
        let id = match known {
            Some(known) => known.id,
            None => self.reserve_table_id().await?,
        };
        self.merge_small_segments(draft, id, &table, snapshot).await?;
        let delivery = Delivery::new(self, &self.loads.uncommitted, table.clone());
        let digest = self.build_sent(rows, &table, snapshot.partitions, &delivery, &mut turn).await?;
        let added = delivery.hand_over(digest);
        let count = added.segments.iter().map(|placed| placed.info.rows).sum();
        if known.is_none() {
            draft.create_table(id, table.clone(), false);
        }
        if count > 0 {
            draft.add(id, &table, added, &[]);
            self.loads.drafts.add(draft);
        }
        self.leave_note().await;
        Ok((id, count))
    }

    async fn merge_small_segments(
        &self,
        draft: &Draft,
        id: u64,
        table: &Definition,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let is_small = |Placed { info, .. }: &Placed| {
            info.partition.is_none() && info.rows < SMALL_ROWS && info.bytes < SMALL_BYTES
        };
        let small = draft.segments_of(id, is_small);
        if small.len() < MERGED_AT_ONCE {
            return Ok(());
        }
        let ids = Vec::from_iter(small.iter().map(|placed| placed.info.id));
        let source =
            Source::Segments(snapshot.stored(&small).iter().map(|it| Located::of(it, snapshot)).collect());
        let delivery = Delivery::new(self, &self.loads.uncommitted, table.clone());
        delivery.build_all(vec![delivery.order(None, source, &[])]).await?;
        draft.add(id, table, delivery.hand_over(0), &ids);
        Ok(())
    }
}

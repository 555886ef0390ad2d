//! Building rows for a transaction's draft, which commits them later.

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::{Definition, LocatedSegment, Placed, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_replication::ingest::Source;
use ballpark_storage::{ColumnMap, primary_key};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use super::LoadRequest;
use crate::Writes;
use crate::keys::{FewKeys, KeyCheck, require_unique};
use crate::transaction::Draft;

/// Compaction does not see a draft. So a batch of many small INSERTs merges its own segments, this many at a time.
const MERGED_AT_ONCE: usize = 32;
const SMALL_ROWS: u64 = 1024;
const SMALL_BYTES: u64 = 1 << 18;

impl Writes {
    /// Fails unless a load could make a table of this stored name.
    pub fn require_loadable_name(&self, table: &str, snapshot: &Snapshot) -> Result<()> {
        let request = LoadRequest { table: table.into(), ..LoadRequest::default() };
        request.require_no_namesake(snapshot).and_then(|()| request.require_meant_schema(snapshot))
    }

    /// `snapshot` has the draft's changes so far. Returns the table's id, and how many rows there were.
    pub async fn load_into_draft(
        &self,
        draft: &Draft,
        request: LoadRequest,
        rows: BoxStream<'_, Result<RecordBatch>>,
        snapshot: &Snapshot,
    ) -> Result<(u64, u64)> {
        let mut turn = self.loads.turns.wait(request.user()).await?;
        request.require_no_namesake(snapshot)?;
        request.require_meant_schema(snapshot)?;
        let table = request.definition(snapshot, None)?;
        self.require_hosts(snapshot)?;
        let known = snapshot.expect_table(&table.name, request.table_id)?;
        let id = match known {
            Some(known) => known.id,
            None => self.reserve_table_id().await?,
        };
        self.merge_small_segments(draft, id, &table, snapshot).await?;
        let delivery = self.delivery(table.clone());
        let (quota, mut few) = (request.quota(snapshot), FewKeys::new(&table)?);
        let rows = match &quota {
            Some(quota) => quota.limit(rows),
            None => rows,
        };
        let rows = rows.inspect_ok(|rows| few.note(rows)).boxed();
        let digest = self.build_sent(rows, &table, snapshot.partitions, &delivery, Some(&mut turn)).await?;
        quota.iter().try_for_each(|quota| quota.require_room(&delivery.placed(), snapshot))?;
        KeyCheck::of_delivery(self, &delivery, "", few).await?.require_free_in(snapshot).await?;
        let added = delivery.hand_over(digest);
        let count = added.segments.iter().map(|placed| placed.info.stored_rows).sum();
        if known.is_none() {
            let maker = request.writer.as_ref().ok_or_else(|| Error::bug("a transaction has no writer"))?;
            draft.create_table(id, table.clone(), maker, false);
        }
        if count > 0 {
            draft.add(id, &table, added, &[]);
            self.loads.drafts.add(draft);
        }
        self.leave_note().await;
        Ok((id, count))
    }

    /// ALTER TABLE, of a table that only this draft has. Its segments are built again if their columns change, so that none of
    /// a dropped column is ever committed.
    pub async fn alter_in_draft(&self, draft: &Draft, table: &Table, becomes: &Definition) -> Result<()> {
        let map = ColumnMap::between(&table.schema, &becomes.schema);
        let map =
            map.ok_or_else(|| Error::bug("a table was to get a column that its rows have no value for"))?;
        if primary_key(&becomes.schema) != primary_key(&table.schema)
            && map.is_identity(table.schema.fields().len())
        {
            require_unique(self, &Table { schema: becomes.schema.clone(), ..table.clone() }).await?;
        }
        let outdated = table.segments.iter().filter(|_| !map.is_identity(table.schema.fields().len()));
        let mapped = |stored: &Arc<Stored>| {
            Ok(Arc::new(Stored { info: map.apply(&stored.info)?, ..Stored::clone(stored) }))
        };
        let mapped: Vec<_> = outdated.map(mapped).collect::<Result<_>>()?;
        let delivery = self.delivery(becomes.clone());
        delivery.build_again(&mapped, &self.catalog.known()).await?;
        let removed = Vec::from_iter(mapped.iter().map(|stored| stored.info.id));
        draft.correct(table.id, becomes, delivery.hand_over(0), &removed);
        self.leave_note().await;
        Ok(())
    }

    async fn merge_small_segments(
        &self,
        draft: &Draft,
        id: u64,
        table: &Definition,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let is_small = |Placed { info, .. }: &Placed| {
            info.partition.is_none() && info.stored_rows < SMALL_ROWS && info.bytes < SMALL_BYTES
        };
        let small = draft.segments_of(id, is_small);
        if small.len() < MERGED_AT_ONCE {
            return Ok(());
        }
        let ids = Vec::from_iter(small.iter().map(|placed| placed.info.id));
        let source = Source::Segments(
            snapshot.stored(&small).iter().map(|it| LocatedSegment::of(it, snapshot)).collect(),
        );
        let delivery = self.delivery(table.clone());
        delivery.build_all(vec![delivery.order(None, source, &[])]).await?;
        draft.add(id, table, delivery.hand_over(0), &ids);
        Ok(())
    }
}

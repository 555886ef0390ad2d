//! Committing the changes that a [`MergePlan`]'s query has given.
//!
//! They land if every row that they delete is still there, so no update is lost, and if no row has come with one of their new
//! keys. Otherwise the statement is planned and run again. A table with no primary key cannot tell which new rows would have
//! matched, so there a statement that inserts is run again after any other write. Every statement is run again after an undo.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::Int64Type;
use ballpark_catalog::{Privilege, Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_exact::checked_pieces;
use ballpark_memory::{afford, rows_within};
use ballpark_plan::{MergeKind, MergePlan};
use ballpark_replication::claims::Minds;
use ballpark_storage::{DeletedRows, convert, primary_key};
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::values::{keys_of, require_distinct};
use super::violations::{key_taken, matched_twice};
use crate::amend::{Amendment, Basis, Search, has_had_an_undo};

const ROWS_AT_ONCE: usize = 1 << 16;

pub struct Merge {
    plan: MergePlan,
    changes: RecordBatch,
    deleted: DeletedRows,
    /// How many rows take the place of none.
    inserted: u64,
    /// Those of the rows that it stores, if any can be new.
    keys: Option<RecordBatch>,
}

impl Merge {
    /// Fails if the changes contradict each other.
    pub fn of(plan: MergePlan, changes: RecordBatch) -> Result<Self> {
        let (table, definition) = (&plan.table, plan.table.definition());
        let segments: HashMap<_, _> =
            table.segments.iter().map(|it| (it.info.id.low_bits(), it.info.id)).collect();
        let (mut deleted, mut matches, mut keys) = (DeletedRows::default(), 0, Vec::new());
        ballpark_memory::begin_work();
        for piece in checked_pieces(changes.clone(), ROWS_AT_ONCE) {
            let piece = piece?;
            let [segment, row] = [0, 1].map(|at| piece.column(at).as_primitive::<Int64Type>());
            let place = |(segment, row): (i64, i64)| {
                Ok::<_, Error>((
                    *segments.get(&segment).ok_or_else(|| Error::bug("a row is of no segment"))?,
                    row as u32,
                ))
            };
            let matched = segment.iter().zip(row).filter_map(|(segment, row)| segment.zip(row));
            let matched: Vec<_> = matched.map(place).try_collect()?;
            afford(matched.len() * size_of::<u16>())?;
            matches += matched.len();
            deleted.extend(matched);
            if plan.brings_keys {
                keys.push(keys_of(&stored_rows(&piece, table)?, &definition)?);
                afford(keys.last().map_or(0, memory_for_keys))?;
            }
        }
        if deleted.len() != matches && plan.kind != MergeKind::Delete {
            return Err(matched_twice(&table.name));
        }
        afford(keys.iter().map(memory_for_keys).sum())?;
        let keys = keys.first().map(|first| concat_batches(&first.schema(), &keys)).transpose()?;
        keys.iter().try_for_each(|keys| require_distinct(keys, &table.name))?;
        Ok(Self { inserted: (changes.num_rows() - matches) as u64, plan, changes, deleted, keys })
    }

    pub fn table(&self) -> &Arc<Table> {
        &self.plan.table
    }

    /// How many it changes.
    pub fn rows(&self) -> u64 {
        self.deleted.len() as u64 + self.inserted
    }

    /// Returns how many rows it has changed, or `None` if the statement must be run again. Its query has read version `read_at`.
    pub async fn commit(&self, amendment: &mut Amendment<'_>, read_at: u64) -> Result<Option<u64>> {
        amendment.delete_as_of(self.deleted.clone(), read_at);
        let landed = self.offer(amendment, read_at).await?;
        // The next attempt may insert rows, though this one has not.
        if primary_key(&self.plan.table.schema).is_empty()
            && self.plan.privileges.contains(&Privilege::Insert)
        {
            amendment.mind(Minds::Writes);
        }
        Ok(landed)
    }

    async fn offer(&self, amendment: &mut Amendment<'_>, read_at: u64) -> Result<Option<u64>> {
        let (table, key) = (&self.plan.table, primary_key(&self.plan.table.schema));
        let mut rows = Search::by_places(table, self.deleted.clone())?;
        let mut rivals = self
            .keys
            .as_ref()
            .map(|keys| Search::by_keys(table, key.clone(), keys, Vec::new()))
            .transpose()?;
        let minds_any_write = key.is_empty() && self.inserted > 0;
        let may_land_on = |now: &Table| !minds_any_write || now.last_loads[0] == table.last_loads[0];
        amendment.mind(if minds_any_write {
            Minds::Writes
        } else {
            rivals.as_ref().map_or(Minds::Nothing, Search::minds)
        });
        let mut is_built = false;
        loop {
            let basis = amendment.basis().await?;
            rows.catch_up(&basis, amendment).await?;
            if basis.is_repeat
                || has_had_an_undo(&basis.history, table, read_at)
                || !may_land_on(&basis.table)
                || rows.count() != self.deleted.len() as u64
            {
                return Ok(None);
            }
            if let Some(rivals) = &mut rivals
                && rivals.catch_up(&basis, amendment).await?
                && self.is_overtaken_by(rivals)?
            {
                return Ok(None);
            }
            if !std::mem::replace(&mut is_built, true) {
                self.build(amendment, &basis).await?;
            }
            let is_current = |_: &Snapshot, now: &Table| {
                may_land_on(now)
                    && rows.is_current(now)
                    && rivals.as_ref().is_none_or(|it| it.is_current(now))
            };
            if let Some(loaded) = amendment.try_commit(&basis, is_current).await? {
                return Ok(Some(loaded.rows));
            }
        }
    }

    /// Whether a row that came after the query has one of the keys. It fails if one that the query saw has, and stays.
    fn is_overtaken_by(&self, rivals: &Search) -> Result<bool> {
        let mut is_overtaken = false;
        for (&segment, found) in rivals.found() {
            let leaving = self.deleted.of(segment);
            let staying = found.rows.iter().zip(&found.keys).find(|(row, _)| !leaving.contains(**row));
            match staying.zip(self.keys.as_ref()) {
                Some(((_, &key), keys)) if self.plan.table.segments.get(segment).is_some() => {
                    return Err(key_taken(&self.plan.table.name, keys, key as usize));
                }
                staying => is_overtaken |= staying.is_some(),
            }
        }
        Ok(is_overtaken)
    }

    async fn build(&self, amendment: &mut Amendment<'_>, basis: &Basis) -> Result<()> {
        amendment.rows = self.rows();
        let stores_any = self.changes.num_columns() > MergePlan::LEADING_COLUMNS;
        let pieces = checked_pieces(self.changes.clone(), ROWS_AT_ONCE).take_while(|_| stores_any);
        amendment
            .insert(stream::iter(pieces).map(|piece| stored_rows(&piece?, &self.plan.table)).boxed(), basis)
            .await
    }
}

/// They are put together, numbered to find any that comes twice, and arranged for the search.
fn memory_for_keys(keys: &RecordBatch) -> usize {
    rows_within(keys.columns(), usize::MAX).1 + keys.num_rows() * size_of::<u64>()
}

/// The rows that some changes store, in the table's columns.
fn stored_rows(changes: &RecordBatch, table: &Table) -> Result<RecordBatch> {
    let changes = filter_record_batch(changes, changes.column(MergePlan::LEADING_COLUMNS - 1).as_boolean())?;
    let columns = changes.columns()[MergePlan::LEADING_COLUMNS..].iter().zip(table.schema.fields());
    let columns = columns.map(|(values, field)| convert(values, field.data_type())).try_collect()?;
    Ok(RecordBatch::try_new(table.schema.clone(), columns)?)
}

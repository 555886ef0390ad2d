//! What an upsert makes of the rows that have its keys, be it a statement or a load.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::compute::kernels::cmp::{eq, lt};
use arrow::compute::{and, and_not, concat_batches, filter_record_batch, not, or, take_record_batch};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::Result;
use ballpark_exact::{bytes_to_send, checked_rows};
use ballpark_plan::UpsertPlan;
use ballpark_replication::ingest::{Identity, Loaded};
use ballpark_storage::{conform, primary_key};
use futures::{StreamExt, stream};
use itertools::Itertools;

use super::existing::Existing;
use super::feed::{Changes, placeholder_version, require_room};
use super::keyed_write::{Decision, KeyedWrite};
use super::tombstones::{Recording, Tombstones, tombstones_load_id};
use super::values::{keys_of, one_for_each};
use super::violations::{key_taken, matched_twice};
use crate::Writes;
use crate::amend::{Amendment, Search, Terms};

/// The rows of an INSERT .. ON CONFLICT, with one for each key.
struct Proposed<'a> {
    plan: &'a UpsertPlan,
    rows: RecordBatch,
}

impl<'a> Proposed<'a> {
    fn new(plan: &'a UpsertPlan, rows: &RecordBatch) -> Result<Self> {
        let UpsertPlan { table, update, .. } = plan;
        require_room(bytes_to_send(rows))?;
        let rows = conform(&checked_rows(rows)?, &table.schema)?;
        let is_later_chosen =
            |_, _| if update.is_some() { Err(matched_twice(&table.name)) } else { Ok(false) };
        let first = one_for_each(&keys_of(&rows, &table.definition())?, is_later_chosen)?;
        Ok(Self { plan, rows: take_record_batch(&rows, &first)? })
    }

    /// The columns that it must know of the table's rows.
    fn wanted(&self) -> Vec<usize> {
        (0..self.rows.num_columns()).filter(|_| self.plan.update.is_some()).collect()
    }

    fn decide(&self, existing: &Existing) -> Result<Decision> {
        let (UpsertPlan { table, update, .. }, rows) = (self.plan, &self.rows);
        let is_there = existing.is_there();
        let mut stored = vec![filter_record_batch(rows, &not(&is_there)?)?];
        let mut leaves = vec![false; rows.num_rows()];
        if let Some(update) = update {
            let old = RecordBatch::try_new(table.schema.clone(), existing.columns.clone())?;
            let (chosen, new) = update
                .apply(&filter_record_batch(&old, &is_there)?, &filter_record_batch(rows, &is_there)?)?;
            for (key, is_chosen) in is_there.values().set_indices().zip(chosen.values()) {
                leaves[key] = is_chosen;
            }
            stored.push(new);
        }
        let rows = concat_batches(&table.schema, &stored)?;
        let leaves = leaves.into();
        Ok(Decision {
            passes_over: and_not(&is_there, &leaves)?,
            leaves,
            count: rows.num_rows() as u64,
            rows,
        })
    }
}

/// INSERT .. ON CONFLICT. Returns how many rows it has inserted or updated.
pub(crate) async fn insert_on_conflict(
    writes: &Writes,
    plan: &UpsertPlan,
    rows: &RecordBatch,
    terms: Terms,
) -> Result<u64> {
    let proposed = Proposed::new(plan, rows)?;
    let decide = |existing: &Existing, _: Option<&Existing>| proposed.decide(existing);
    let rows = (&proposed.rows, proposed.wanted());
    Ok(KeyedWrite::new(writes, &plan.table, rows, None, terms, Box::new(decide))?.commit(None).await?.rows)
}

/// Whether its rows may have been worked out from those that they replace.
pub fn reads_its_table(plan: &UpsertPlan) -> bool {
    plan.rows.inputs.iter().any(|input| input.table == plan.table.name)
}

/// [`insert_on_conflict`] for such a statement. Returns `None` if it must be run again, since a row with one of its keys has come,
/// changed or gone since it was planned.
pub async fn upsert_as_read(
    plan: &UpsertPlan,
    rows: &RecordBatch,
    amendment: &mut Amendment<'_>,
) -> Result<Option<u64>> {
    let (proposed, table, key) = (Proposed::new(plan, rows)?, &plan.table, primary_key(&plan.table.schema));
    let (keys, wanted) = (proposed.rows.project(&key)?, proposed.wanted());
    let mut search = Search::by_keys(table, key, &keys, wanted.clone())?;
    amendment.mind(search.minds());
    search.look(table, &amendment.delivery().fleet().catalog.known(), amendment.delivery()).await?;
    let existing = Existing::found_by(&search, keys.num_rows(), table, &wanted)?;
    let mut unbuilt = Some(proposed.decide(&existing)?);
    loop {
        let basis = amendment.basis().await?;
        if basis.is_repeat || search.catch_up(&basis, amendment).await? {
            return Ok(None);
        }
        if let Some(decision) = unbuilt.take() {
            let rows = decision.tell(amendment, &keys, &existing)?;
            amendment.insert(stream::iter([Ok(rows)]).boxed(), &basis).await?;
        }
        if let Some(loaded) = amendment.try_commit(&basis, |_, now| search.is_current(now)).await? {
            return Ok(Some(loaded.rows));
        }
    }
}

/// What [`insert_on_conflict`] would return on the snapshot that it was planned on. Nothing is changed.
pub(crate) async fn count_upserted(
    writes: &Writes,
    plan: &UpsertPlan,
    rows: &RecordBatch,
    planned_on: &Snapshot,
) -> Result<u64> {
    let (proposed, table) = (Proposed::new(plan, rows)?, &plan.table);
    let (key, wanted) = (primary_key(&table.schema), proposed.wanted());
    let mut search = Search::by_keys(table, key.clone(), &proposed.rows.project(&key)?, wanted.clone())?;
    search.look(table, planned_on, &writes.delivery(table.definition())).await?;
    Ok(proposed.decide(&Existing::found_by(&search, proposed.rows.num_rows(), table, &wanted)?)?.count)
}

/// An upserting load.
pub(crate) async fn load_changes(
    writes: &Writes,
    table: &Arc<Table>,
    changes: &Changes,
    terms: Terms,
) -> Result<Loaded> {
    let tombstones = changes.version.map(|version| Tombstones::of(table, changes, version)).transpose()?;
    let to_record = match &tombstones {
        Some(tombstones) => tombstones.to_record(writes, changes).await?,
        None => None,
    };
    let recording = to_record.as_ref().map(|Recording { table: recorded, creation, deletions }| {
        let id = terms.load.as_ref().map(|load| tombstones_load_id(&load.id, changes.digest));
        let load = id.map(|id| Identity { id, ..Identity::default() });
        applying(
            writes,
            recorded,
            deletions,
            None,
            Terms { load, creation: creation.clone(), ..Terms::default() },
        )
    });
    let recording = recording.transpose()?;
    applying(writes, table, changes, tombstones, terms)?.commit(recording).await
}

fn applying<'a>(
    writes: &'a Writes,
    table: &'a Arc<Table>,
    Changes {
        rows, deletes, are_new, in_doubt, old_rows, newcomers, version, stores_win_ties, count, ..
    }: &'a Changes,
    tombstones: Option<Tombstones>,
    terms: Terms,
) -> Result<KeyedWrite<'a>> {
    let is_older_than = move |known: Option<&Existing>| -> Result<BooleanArray> {
        let Some((version, known)) = version.zip(known) else {
            return Ok(vec![false; rows.num_rows()].into());
        };
        let mut is_older = lt(rows.column(version), &known.columns[0])?;
        if *stores_win_ties {
            is_older = or(&is_older, &and(deletes, &eq(rows.column(version), &known.columns[0])?)?)?;
        }
        Ok(is_older
            .nulls()
            .map_or(is_older.values().clone(), |known| is_older.values() & known.inner())
            .into())
    };
    let compared =
        old_rows.iter().flat_map(|it| &it.columns).chain(newcomers.iter().flat_map(|it| &it.columns));
    let wanted = version.iter().chain(compared).copied().unique().collect_vec();
    let places: HashMap<_, _> = wanted.iter().copied().zip(0usize..).collect();
    let decide = move |existing: &Existing, deleted: Option<&Existing>| {
        let is_there = existing.is_there();
        if let Some(key) =
            are_new.iter().find_map(|new| (new.values() & is_there.values()).set_indices().next())
        {
            return Err(key_taken(&table.name, &keys_of(rows, &table.definition())?, key));
        }
        let was_deleted_since = and_not(&is_older_than(deleted)?, &is_there)?;
        let is_late = is_older_than(Some(existing))?;
        if in_doubt.iter().any(|keys| (keys.values() & is_late.values()).count_set_bits() > 0) {
            return Err(placeholder_version());
        }
        let applies = and_not(&not(&is_late)?, &was_deleted_since)?;
        let leaves = and(&applies, &is_there)?;
        let found =
            |columns: &[usize]| columns.iter().map(|it| existing.columns[places[it]].clone()).collect_vec();
        old_rows.iter().try_for_each(|it| it.require_in(&found(&it.columns), rows, &leaves))?;
        newcomers.iter().try_for_each(|it| it.require_alone_in(&found(&it.columns), &leaves))?;
        let rows = filter_record_batch(rows, &and_not(&applies, deletes)?)?;
        Ok(Decision { leaves, passes_over: not(&applies)?, rows, count: *count })
    };
    let terms = Terms { bars_earlier_rows: deletes.true_count() > 0, ..terms };
    KeyedWrite::new(writes, table, (rows, wanted), tombstones, terms, Box::new(decide))
}

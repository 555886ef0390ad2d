//! Writes that meet the table's rows by their primary keys. They cost a search for those keys, a mask and a small load.

use std::sync::Arc;

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::compute::kernels::cmp::lt;
use arrow::compute::{and, and_not, concat_batches, filter_record_batch, not, take_record_batch};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::Result;
use ballpark_exact::{bytes_to_send, checked_rows};
use ballpark_plan::UpsertPlan;
use ballpark_storage::{DeletedRows, conform, primary_key};
use futures::{StreamExt, stream};

use super::existing::Existing;
use super::feed::{Changes, placeholder_version, require_room};
use super::tombstones::{Tombstones, tombstones_load_id};
use super::values::{keys_of, one_for_each};
use super::violations::{key_taken, matched_twice};
use crate::amend::{Amendment, Search, Terms};
use crate::load::Identity;
use crate::{Coordinator, Loaded};

/// What a write makes of the rows that it has found.
struct Decision {
    /// For each key, whether the table's row leaves.
    leaves: BooleanArray,
    rows: RecordBatch,
    count: u64,
}

/// INSERT .. ON CONFLICT. Returns how many rows it has inserted or updated.
pub(crate) async fn insert_on_conflict(
    coordinator: &Coordinator,
    UpsertPlan { table, update, .. }: &UpsertPlan,
    rows: &RecordBatch,
    terms: Terms,
) -> Result<u64> {
    require_room(bytes_to_send(rows))?;
    let rows = conform(&checked_rows(rows)?, &table.schema)?;
    let keys = keys_of(&rows, &table.definition())?;
    let first =
        one_for_each(
            &keys,
            |_, _| if update.is_some() { Err(matched_twice(&table.name)) } else { Ok(false) },
        )?;
    let rows = take_record_batch(&rows, &first)?;
    let decide = |existing: &Existing, _: Option<&Existing>| {
        let is_there = existing.is_there();
        let mut stored = vec![filter_record_batch(&rows, &not(&is_there)?)?];
        let mut leaves = vec![false; rows.num_rows()];
        if let Some(update) = update {
            let old = RecordBatch::try_new(table.schema.clone(), existing.columns.clone())?;
            let (chosen, new) = update
                .apply(&filter_record_batch(&old, &is_there)?, &filter_record_batch(&rows, &is_there)?)?;
            is_there
                .values()
                .set_indices()
                .zip(chosen.values())
                .for_each(|(key, is_chosen)| leaves[key] = is_chosen);
            stored.push(new);
        }
        let rows = concat_batches(&table.schema, &stored)?;
        Ok(Decision { leaves: leaves.into(), count: rows.num_rows() as u64, rows })
    };
    let wanted = (0..table.schema.fields().len()).filter(|_| update.is_some()).collect();
    Ok(write_by_key(coordinator, table, (&rows, wanted), None, terms, decide).await?.rows)
}

/// An upserting load.
pub(crate) async fn load_changes(
    coordinator: &Coordinator,
    table: &Arc<Table>,
    changes: &Changes,
    terms: Terms,
) -> Result<Loaded> {
    let Some(version) = changes.version else { return apply(coordinator, table, changes, None, terms).await };
    let tombstones = Tombstones::of(table, changes, version)?;
    // These come first. Each is true of the source even if the load then fails, while a row that was deleted without one could come back.
    if let Some((recorded, deletions)) = tombstones.to_record(coordinator, changes).await? {
        let id = terms.load.as_ref().map(|load| tombstones_load_id(&load.id, changes.digest));
        let load = id.map(|id| Identity { id, ..Identity::default() });
        apply(coordinator, &recorded, &deletions, None, Terms { load, ..Terms::default() }).await?;
    }
    apply(coordinator, table, changes, Some(tombstones), terms).await
}

async fn apply(
    coordinator: &Coordinator,
    table: &Arc<Table>,
    Changes { rows, deletes, are_new, in_doubt, version, count, .. }: &Changes,
    tombstones: Option<Tombstones>,
    terms: Terms,
) -> Result<Loaded> {
    let is_older_than = |known: Option<&Existing>| -> Result<BooleanArray> {
        let Some((version, known)) = version.zip(known) else {
            return Ok(vec![false; rows.num_rows()].into());
        };
        let is_older = lt(rows.column(version), &known.columns[0])?;
        Ok(is_older
            .nulls()
            .map_or(is_older.values().clone(), |known| is_older.values() & known.inner())
            .into())
    };
    let decide = |existing: &Existing, deleted: Option<&Existing>| {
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
        let rows = filter_record_batch(rows, &and_not(&applies, deletes)?)?;
        Ok(Decision { leaves: and(&applies, &is_there)?, rows, count: *count })
    };
    let terms = Terms { bars_earlier_rows: deletes.true_count() > 0, ..terms };
    write_by_key(coordinator, table, (rows, version.iter().copied().collect()), tombstones, terms, decide)
        .await
}

/// No two of `rows` have one key. `decide` is given the `wanted` columns of the table's rows with those keys, and their tombstones.
/// It is asked again whenever another writer has changed those.
async fn write_by_key(
    coordinator: &Coordinator,
    table: &Arc<Table>,
    (rows, wanted): (&RecordBatch, Vec<usize>),
    mut tombstones: Option<Tombstones>,
    terms: Terms,
    decide: impl Fn(&Existing, Option<&Existing>) -> Result<Decision>,
) -> Result<Loaded> {
    let key = primary_key(&table.schema);
    let mut search = Search::by_keys(table, key.clone(), &rows.project(&key)?, wanted.clone())?;
    let (mut amendment, mut inserted) =
        (Amendment::new(coordinator, table, terms), RecordBatch::new_empty(rows.schema()));
    let outcome = async {
        loop {
            let basis = amendment.basis().await?;
            let looking = async {
                let Some(tombstones) = &mut tombstones else { return Ok(false) };
                tombstones.look(&basis.snapshot, amendment.delivery()).await
            };
            let (has_news, has_deletions) = tokio::try_join!(search.catch_up(&basis, &amendment), looking)?;
            if (has_news || has_deletions) && !basis.is_repeat {
                let existing = Existing::found_by(&search, rows.num_rows(), table, &wanted)?;
                let deleted = tombstones.as_ref().map(Tombstones::found).transpose()?.flatten();
                let Decision { leaves, rows, count } = decide(&existing, deleted.as_ref())?;
                amendment.delete(DeletedRows::from_iter(
                    leaves.values().set_indices().filter_map(|key| existing.places[key]),
                ));
                amendment.rows = count;
                if rows != inserted {
                    amendment.insert(stream::iter([Ok(rows.clone())]).boxed(), &basis).await?;
                    inserted = rows;
                }
            }
            let is_current = |snapshot: &Snapshot, now: &Table| {
                search.is_current(now) && tombstones.as_ref().is_none_or(|it| it.is_current(snapshot))
            };
            if let Some(loaded) = amendment.try_commit(&basis, is_current).await? {
                return Ok(loaded);
            }
        }
    }
    .await;
    amendment.clear_away().await;
    outcome
}

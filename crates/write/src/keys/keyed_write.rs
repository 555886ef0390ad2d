//! A write that meets its table's rows by their primary keys. It costs a search for those keys, a mask and a small load.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use ballpark_catalog::{Change, Snapshot, Table};
use ballpark_error::Result;
use ballpark_replication::ingest::Loaded;
use ballpark_storage::{DeletedRows, primary_key};
use futures::{StreamExt, stream};

use super::existing::Existing;
use super::tombstones::Tombstones;
use crate::Writes;
use crate::amend::{Amendment, Basis, Search, Terms, same_table};

/// What a write makes of the rows that it has found.
pub(super) struct Decision {
    /// For each key, whether the table's row leaves.
    pub leaves: BooleanArray,
    /// For each key, whether its change is left out because of the row or the tombstone that has it.
    pub passes_over: BooleanArray,
    pub rows: RecordBatch,
    pub count: u64,
}

impl Decision {
    /// Gives the amendment all but the rows to insert, which it returns.
    pub fn tell(
        self,
        amendment: &mut Amendment,
        keys: &RecordBatch,
        existing: &Existing,
    ) -> Result<RecordBatch> {
        let leaving = self.leaves.values().set_indices().filter_map(|key| existing.places[key]);
        amendment.delete(DeletedRows::from_iter(leaving));
        amendment.rows = self.count;
        amendment.passed_over = Some(filter_record_batch(keys, &self.passes_over)?);
        Ok(self.rows)
    }
}

/// It is given the wanted columns of the table's rows that have the keys, and their tombstones. It is asked again whenever
/// another writer has changed those.
type Decide<'a> = Box<dyn Fn(&Existing, Option<&Existing>) -> Result<Decision> + Send + Sync + 'a>;

pub(super) struct KeyedWrite<'a> {
    found: Found<'a>,
    keys: RecordBatch,
    wanted: Vec<usize>,
    decide: Decide<'a>,
    amendment: Amendment<'a>,
    inserted: RecordBatch,
}

/// All that a decision rests on.
struct Found<'a> {
    table: &'a Arc<Table>,
    search: Search,
    tombstones: Option<Tombstones>,
}

impl Found<'_> {
    fn is_current(&self, snapshot: &Snapshot) -> bool {
        same_table(self.table, snapshot).is_ok_and(|now| self.search.is_current(now))
            && self.tombstones.as_ref().is_none_or(|it| it.is_current(snapshot))
    }
}

impl<'a> KeyedWrite<'a> {
    /// No two of `rows` have one key.
    pub fn new(
        writes: &'a Writes,
        table: &'a Arc<Table>,
        (rows, wanted): (&RecordBatch, Vec<usize>),
        tombstones: Option<Tombstones>,
        terms: Terms,
        decide: Decide<'a>,
    ) -> Result<Self> {
        let key = primary_key(&table.schema);
        let keys = rows.project(&key)?;
        let search = Search::by_keys(table, key, &keys, wanted.clone())?;
        let mut amendment = Amendment::new(writes, table, terms);
        amendment.mind(search.minds());
        Ok(Self {
            found: Found { table, search, tombstones },
            keys,
            wanted,
            decide,
            amendment,
            inserted: RecordBatch::new_empty(rows.schema()),
        })
    }

    /// The `companion` is of another table, and goes into the same entry.
    pub async fn commit(mut self, mut companion: Option<Self>) -> Result<Loaded> {
        let outcome = async {
            loop {
                let preparing = async {
                    let Some(companion) = &mut companion else { return Ok(Vec::new()) };
                    let basis = companion.prepare().await?;
                    if basis.is_repeat {
                        return Ok(Vec::new());
                    }
                    companion.amendment.as_companion(&basis).await
                };
                let (basis, parts) = tokio::try_join!(self.prepare(), preparing)?;
                // Nothing can have been found in a table that this entry makes.
                let beside = companion.as_ref().filter(|_| matches!(parts.first(), Some(Change::Write(_))));
                let beside = beside.map(|it| &it.found);
                let is_current = |snapshot: &Snapshot, _: &Table| {
                    self.found.is_current(snapshot) && beside.is_none_or(|it| it.is_current(snapshot))
                };
                self.amendment.companion = parts;
                if let Some(loaded) = self.amendment.try_commit(&basis, is_current).await? {
                    return Ok(loaded);
                }
            }
        }
        .await;
        self.amendment.clear_away().await;
        outcome
    }

    /// Begins an attempt, and builds what is to be written if that has changed.
    async fn prepare(&mut self) -> Result<Basis> {
        let Self { found: Found { table, search, tombstones }, amendment, .. } = self;
        let basis = amendment.basis().await?;
        let looking = async {
            let Some(tombstones) = tombstones else { return Ok(false) };
            tombstones.look(&basis.snapshot, amendment.delivery()).await
        };
        let (has_news, has_deletions) = tokio::try_join!(search.catch_up(&basis, amendment), looking)?;
        if (has_news || has_deletions) && !basis.is_repeat {
            let existing = Existing::found_by(search, self.keys.num_rows(), table, &self.wanted)?;
            let deleted = tombstones.as_ref().map(Tombstones::found).transpose()?.flatten();
            let rows = (self.decide)(&existing, deleted.as_ref())?.tell(amendment, &self.keys, &existing)?;
            if rows != self.inserted {
                amendment.insert(stream::iter([Ok(rows.clone())]).boxed(), &basis).await?;
                self.inserted = rows;
            }
        }
        Ok(basis)
    }
}

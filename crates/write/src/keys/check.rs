//! Checking a primary key for rows that are only added. A few keys are sought. Segments of any size are compared by exact
//! queries, so that no key passes through the coordinator.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::RecordBatch;
use ballpark_catalog::{Change, Definition, History, NO_TABLE, Snapshot, Stored, Table, is_staging};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::claims::{Claimant, Minds};
use ballpark_replication::ingest::Delivery;
use ballpark_scheduler::pool::blocking;
use ballpark_sql::quoted;
use ballpark_storage::{SegmentId, key_names, primary_key, with_primary_key};
use itertools::Itertools;

use super::values::FewKeys;
use super::violations::{key_taken, key_twice, null_key};
use crate::Writes;
use crate::access::Writer;
use crate::amend::{Search, has_had_an_undo, same_table};
use crate::load::Replaced;
use crate::transaction::DraftCommit;

/// The rows of a load, and how much of their table they are known to share no key with.
pub struct KeyCheck<'a> {
    writes: &'a Writes,
    /// `None` if there is no key to check.
    new: Option<Table>,
    load_id: String,
    replacing: Option<Replaced>,
    compared: Compared,
    /// Present from the first look at a table on.
    claimant: Option<Claimant<'a>>,
    /// The keys, if they are few, and a search for them once there is a table.
    few: Option<(RecordBatch, Option<(u64, Search)>)>,
}

impl<'a> KeyCheck<'a> {
    /// Fails if the rows break the key by themselves.
    pub async fn of_load(
        writes: &'a Writes,
        table: &Definition,
        load_id: &'a str,
        segments: &[Arc<Stored>],
    ) -> Result<Self> {
        let has_key = !primary_key(&table.schema).is_empty() && !is_staging(&table.name);
        let new = has_key.then(|| table_of(table, segments.to_vec()));
        if let Some(new) = &new {
            require_unique(writes, new).await?;
        }
        Ok(Self {
            writes,
            new,
            load_id: load_id.into(),
            replacing: None,
            compared: Compared::default(),
            claimant: None,
            few: None,
        })
    }

    /// The same, for what a delivery has built of the rows that `few` has seen.
    pub async fn of_delivery(
        writes: &'a Writes,
        delivery: &'a Delivery<'_, Replication>,
        load_id: &'a str,
        few: FewKeys,
    ) -> Result<Self> {
        let table = delivery.table();
        let Some(keys) = few.finish(&table.name)?.filter(|_| !is_staging(&table.name)) else {
            return Self::of_load(writes, table, load_id, &writes.catalog.known().stored(&delivery.placed()))
                .await;
        };
        let new = Some(table_of(table, writes.catalog.known().stored(&delivery.placed())));
        let few = Some((keys, None));
        Ok(Self {
            writes,
            new,
            load_id: load_id.into(),
            replacing: None,
            compared: Compared::default(),
            claimant: None,
            few,
        })
    }

    /// For a draft's rows, each of which was compared with the others as it came.
    pub fn of_draft(
        writes: &'a Writes,
        table: &Definition,
        load_id: String,
        segments: Vec<Arc<Stored>>,
    ) -> Self {
        let new = (!primary_key(&table.schema).is_empty()).then(|| table_of(table, segments));
        let (replacing, compared, claimant, few) = Default::default();
        Self { writes, new, load_id, replacing, compared, claimant, few }
    }

    /// Fails if the table has one of the keys in a snapshot, which may have a transaction's own rows.
    pub async fn require_free_in(mut self, snapshot: &Snapshot) -> Result<()> {
        let Some((new, table)) =
            self.new.as_ref().and_then(|new| Some((new, snapshot.tables.get(&new.name)?)))
        else {
            return Ok(());
        };
        match &mut self.few {
            Some((keys, search)) => require_free(self.writes, keys, search, table, snapshot).await,
            None => require_disjoint(self.writes, new, table, None).await,
        }
    }

    pub fn has_keys(&self) -> bool {
        self.new.is_some()
    }

    /// The keys of the rows that the load replaces are free.
    pub(crate) fn replacing(self, replacing: Option<Replaced>) -> Self {
        Self { replacing, ..self }
    }

    /// Fails if the table has one of the keys. Returns the mark for the load to name. It is called again only when the load has
    /// been overtaken, and then claims its turn.
    pub async fn catch_up(&mut self) -> Result<Option<u64>> {
        let Some(new) = &self.new else { return Ok(None) };
        if let Some(claimant) = &mut self.claimant {
            claimant.has_lost(kept_changing(new))?;
        }
        let table_id = self.writes.catalog.known().tables.get(&new.name).map_or(NO_TABLE, |table| table.id);
        let claimant = self.claimant.get_or_insert_with(|| self.writes.claimant(table_id));
        claimant.set_minds(Minds::Writes);
        claimant.set_new_segments(new.segments.iter().map(|stored| &stored.info));
        claimant.begin_attempt().await;
        loop {
            let mark = self.compare().await?;
            // Whoever it has had to wait for has changed the table.
            if let Some(claimant) = &mut self.claimant
                && claimant.take_turn().await
            {
                continue;
            }
            return Ok(mark);
        }
    }

    pub fn give_up_turn(&mut self) {
        self.claimant = None;
    }

    /// The same, with no claim.
    pub async fn compare(&mut self) -> Result<Option<u64>> {
        let Some(new) = &self.new else { return Ok(None) };
        self.writes.catalog.latest().await?;
        let history = self.writes.catalog.referenced();
        let snapshot = history.latest();
        if let Some(table) = snapshot.tables.get(&new.name) {
            // The commit finds out by itself that the table has been altered, or that another attempt has put these rows in.
            if !fits(new, table) || history.receipt(&new.name, &self.load_id).is_some() {
                return Ok(None);
            }
            if let Some((keys, search)) = &mut self.few {
                require_free(self.writes, keys, search, table, snapshot).await?;
                return Ok(Some(snapshot.mark_of(&new.name)));
            }
            let old = self.compared.rest_of(table, &history);
            require_disjoint(self.writes, new, &old, self.replacing.as_ref()).await?;
        }
        Ok(Some(snapshot.mark_of(&new.name)))
    }
}

/// The segments of a table that have been looked at. A segment only loses rows, unless an undo gives them back.
#[derive(Default)]
struct Compared {
    segments: HashSet<SegmentId>,
    version: u64,
}

impl Compared {
    /// The part of the latest table that has not been looked at, which from now on counts as if it had.
    fn rest_of(&mut self, table: &Table, history: &History) -> Table {
        if history.oldest() > self.version || has_had_an_undo(history, table, self.version) {
            self.segments.clear();
        }
        self.version = history.latest().version;
        let rest =
            table.segments.iter().filter(|stored| self.segments.insert(stored.info.id)).cloned().collect();
        let mut rest = table_of(&table.definition(), rest);
        rest.merge_distinct(table);
        rest
    }
}

/// ALTER TABLE. Loads go on meanwhile, and are checked too. Those that end later fail, since their table has changed.
pub(crate) async fn set_primary_key(
    writes: &Writes,
    planned: &Table,
    key: &[usize],
    writer: &Writer,
    cancellation: &Cancellation,
) -> Result<()> {
    let (schema, mut compared) = (with_primary_key(&planned.schema, key), Compared::default());
    let same_table = |shared: &Arc<Snapshot>| {
        same_table(planned, &*writer.caller.with_own_changes(shared.clone())?).cloned()
    };
    let mut draft = DraftCommit::of(writes, &writer.caller).without_claims();
    let mut claimant = writes.claimant(planned.id);
    claimant.set_minds(Minds::Writes);
    loop {
        claimant.begin_attempt().await;
        writes.catalog.latest().await?;
        let history = writes.catalog.referenced();
        let table = same_table(history.latest())?;
        if !key.is_empty() {
            let new = Table { schema: schema.clone(), ..compared.rest_of(&table, &history) };
            let others = table.segments.iter().filter(|it| new.segments.get(it.info.id).is_none()).cloned();
            require_unique(writes, &new).await?;
            require_disjoint(writes, &new, &table_of(&new.definition(), others.collect()), None).await?;
        }
        let is_unchanged = |history: &History| match same_table(history.latest())?.last_loads[0] {
            mark if mark == table.last_loads[0] || key.is_empty() => Ok(()),
            _ => Err(Error::user(Code::KeysUnchecked, "the table has changed")),
        };
        draft.check_keys().await?;
        let change = Change::SetPrimaryKey { table: table.name.clone(), key: key.into() };
        let entry = draft.entry_with(vec![change]).await?;
        match draft.commit(cancellation).by([writer.clone()]).offer(entry, is_unchanged).await {
            Err(error) if error.code == Code::KeysUnchecked || draft.was_outdated(&error) => {
                claimant.has_lost(kept_changing(planned))?;
            }
            outcome => {
                let landed = outcome?;
                claimant.end_claim();
                draft.mark_committed();
                return landed.acknowledge().await.map(drop);
            }
        }
    }
}

/// Fails if a row of the table has a NULL in its key, or two have the same key.
pub async fn require_unique(writes: &Writes, table: &Table) -> Result<()> {
    if table.rows() == 0 || primary_key(&table.schema).is_empty() {
        return Ok(());
    }
    let (keys, from) = (key_list(table), quoted(&table.name));
    for column in primary_key(&table.schema) {
        // The statistics may count rows that have been deleted.
        if table.segments.iter().any(|stored| stored.info.columns.of(column).nulls > 0) {
            let name = table.schema.field(column).name();
            let sql = format!("SELECT 1 FROM {from} WHERE {} IS NULL", quoted(name));
            if first_row(writes, sql, vec![table.clone()]).await?.is_some() {
                return Err(null_key(&table.name, name));
            }
        }
    }
    let sql = format!("SELECT {keys} FROM {from} GROUP BY {keys} HAVING count(*) > 1");
    first_row(writes, sql, vec![table.clone()])
        .await?
        .map_or(Ok(()), |key| Err(key_twice(&table.name, &key, 0)))
}

/// Fails if the table has one of the keys. `search` is the one that last looked for them, with the id of its table.
async fn require_free(
    writes: &Writes,
    keys: &RecordBatch,
    search: &mut Option<(u64, Search)>,
    table: &Arc<Table>,
    snapshot: &Snapshot,
) -> Result<()> {
    let (_, search) = match search.take().filter(|(id, _)| *id == table.id) {
        Some(standing) => search.insert(standing),
        None => {
            search.insert((table.id, Search::by_keys(table, primary_key(&table.schema), keys, Vec::new())?))
        }
    };
    search.look(table, snapshot, &writes.delivery(table.definition())).await?;
    let taken = search.found().values().find_map(|found| found.keys.first());
    taken.map_or(Ok(()), |&key| Err(key_taken(&table.name, keys, key as usize)))
}

/// Fails if a key is in both. The rows of `old` that are `replaced` do not count.
async fn require_disjoint(
    writes: &Writes,
    new: &Table,
    old: &Table,
    replaced: Option<&Replaced>,
) -> Result<()> {
    let gone = replaced.map(|it| it.condition.as_ref());
    if new.rows() == 0 || old.rows() == 0 || gone == Some(None) {
        return Ok(());
    }
    let arriving = Table { name: format!("new {}", new.name), ..new.clone() };
    let staying = gone.flatten().map_or(String::new(), |gone| format!(" WHERE ({gone}\n) IS NOT TRUE"));
    let (keys, from, with) = (key_list(new), quoted(&arriving.name), quoted(&old.name));
    let equal =
        key_names(&new.schema).iter().map(|name| format!("a.{0} = b.{0}", quoted(name))).join(" AND ");
    let sql = format!(
        "SELECT a.* FROM (SELECT {keys} FROM {from}) AS a JOIN (SELECT {keys} FROM {with}{staying}) AS b ON {equal}"
    );
    first_row_at(writes, sql, vec![arriving, old.clone()], replaced.map_or_else(SystemTime::now, |it| it.now))
        .await?
        .map_or(Ok(()), |key| Err(key_taken(&old.name, &key, 0)))
}

/// Columns may have been added to a table since its new rows were built.
fn fits(new: &Table, table: &Table) -> bool {
    table.definition() == new.definition() || table.definition().extends(&new.definition())
}

fn kept_changing(table: &Table) -> Error {
    Error::transient(
        Code::Conflict,
        format!("{} changes faster than its keys can be checked; nothing was changed", table.name),
    )
}

fn key_list(table: &Table) -> String {
    key_names(&table.schema).iter().map(|name| quoted(name)).join(", ")
}

fn table_of(definition: &Definition, segments: Vec<Arc<Stored>>) -> Table {
    let mut table = Table::new(0, definition.clone());
    table.append(segments);
    table
}

/// Of a query that can read only these tables.
pub(super) async fn first_row(
    writes: &Writes,
    sql: String,
    tables: Vec<Table>,
) -> Result<Option<RecordBatch>> {
    first_row_at(writes, sql, tables, SystemTime::now()).await
}

async fn first_row_at(
    writes: &Writes,
    sql: String,
    tables: Vec<Table>,
    now: SystemTime,
) -> Result<Option<RecordBatch>> {
    let tables = tables.into_iter().map(|table| (table.name.clone(), Arc::new(table))).collect();
    let known = writes.catalog.known();
    let snapshot = Snapshot { tables, views: Arc::default(), ..known.without_projections() };
    let plan = blocking(move || {
        ballpark_plan::plan_exactly_at(&format!("{sql} LIMIT 1"), &snapshot, "it checks a key", now)
    });
    let rows = writes.run_exactly(&plan.await?, &known).await?;
    Ok(Some(rows).filter(|rows| rows.num_rows() > 0))
}

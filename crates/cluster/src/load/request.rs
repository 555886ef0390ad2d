//! What a load says of its table, and whether the table agrees.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use ballpark_catalog::{Definition, PUBLIC, Snapshot, is_staged_by_a_load, require_table_name, staging_name};
use ballpark_error::{Error, Result};
use ballpark_storage::{conform, find_column, stored_schema};

use super::digest::FORMER_NAME;
use crate::Caller;
use crate::access::history::require_history_columns;

#[derive(Clone)]
pub struct LoadRequest {
    pub table: String,
    /// The id of the table that had that name when the load began, or [`NO_TABLE`](ballpark_catalog::NO_TABLE) if the load
    /// must create it. With `None`, any table will do.
    pub table_id: Option<u64>,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    pub load_id: Option<String>,
    /// No other load has this id, so whichever table has had it is this load's.
    pub id_is_random: bool,
    /// The catalog's version before its first attempt. A table that has had its id since, under this name, is its own.
    pub since: Option<u64>,
    pub schema: SchemaRef,
    /// The version of each file that the rows are from, by its name.
    pub files: BTreeMap<String, String>,
    /// Refuse the load if the table has any of those files already.
    pub new_files_only: bool,
    /// Refuse it unless the table's list of files still has this digest.
    pub files_seen: Option<u64>,
    /// The rows are one part of a load, and go into the staging table with this key.
    pub staging: Option<String>,
    /// The id of that load.
    pub part_of: Option<String>,
    /// The part may have columns that its table lacks, which are added when it is published.
    pub adds_columns: bool,
    /// The columns that its table had when a statement matched the rows to them by their order. It must still have those.
    pub planned: Option<SchemaRef>,
    /// Whoever must still be allowed to write the table once the rows have come. `None` for the cluster itself.
    pub writer: Option<Caller>,
}

impl Default for LoadRequest {
    fn default() -> Self {
        let (table, shard_key, time_column, load_id, files, new_files_only, staging) = Default::default();
        let schema = Schema::empty().into();
        Self {
            table,
            table_id: None,
            id_is_random: false,
            since: None,
            shard_key,
            time_column,
            load_id,
            schema,
            files,
            new_files_only,
            files_seen: None,
            writer: None,
            staging,
            part_of: None,
            adds_columns: false,
            planned: None,
        }
    }
}

impl LoadRequest {
    /// Of the table that the rows go into. `former` is what that was when it had this very load, if it has other columns now.
    pub(super) fn definition(&self, snapshot: &Snapshot, former: Option<Definition>) -> Result<Definition> {
        if is_staged_by_a_load(&self.table) {
            let message =
                format!("{} has the parts of a load that is under way, and takes no other rows", self.table);
            return Err(Error::user("bad_request", message));
        }
        let table = match (snapshot.tables.get(&self.table), former) {
            (Some(table), None) if self.planned.as_ref().is_some_and(|planned| *planned != table.schema) => {
                let message =
                    format!("table {} was given other columns meanwhile; nothing was inserted", table.name);
                return Err(Error::user("table_changed", message));
            }
            (None, _) => self.defining()?,
            (Some(table), None) => self.matching(self.widened(table.definition())?)?,
            (Some(table), Some(former)) => self
                .matching(former.clone())
                .or_else(|_| self.matching(table.definition()).map(|now| renamed_from(&former, now)))?,
        };
        let name = self.staging.as_ref().map_or(table.name.clone(), |key| staging_name(&table.name, key));
        Ok(Definition { name, ..table })
    }

    /// A load takes a name as it is written, and SQL does not. Whoever writes it alike in both means one table.
    pub(super) fn require_no_namesake(&self, snapshot: &Snapshot) -> Result<()> {
        let (name, folded) = (&self.table, self.table.to_lowercase());
        let exists = |name: &str| snapshot.tables.contains_key(name) || snapshot.views.contains_key(name);
        // A table may be closed before its first load.
        let readers = &snapshot.access.readers;
        let is_closed = |other: &str| {
            !readers.contains_key(name) && readers.get(other).is_some_and(|it| !it.contains(PUBLIC))
        };
        let loosely = folded.strip_prefix("public.").unwrap_or(&folded).trim_matches('"').to_owned();
        let mut meanings = ballpark_sql::name_in_sql(&name.replace('`', "\"")).into_iter().chain([loosely]);
        let Some(in_sql) = meanings.find(|it| !exists(name) && (exists(it) || is_closed(it))) else {
            return Ok(());
        };
        let advice = format!("load into {in_sql}, or choose another name");
        Err(Error::user(
            "table_exists",
            format!("there is no table \"{name}\", and SQL takes that name for {in_sql}; {advice}"),
        ))
    }

    /// The table that this load would create.
    fn defining(&self) -> Result<Definition> {
        require_table_name(&self.table)?;
        let schema = stored_schema(&self.schema)?;
        require_history_columns(&self.table, Some(&schema))?;
        let shard_key = column(&schema, "shard key", &self.shard_key)?;
        let time_column = column(&schema, "time column", &self.time_column)?;
        let table = Definition { name: self.table.clone(), schema, shard_key, time_column };
        table.require_fit_time_column().map(|()| table)
    }

    fn widened(&self, table: Definition) -> Result<Definition> {
        if !self.adds_columns || self.staging.is_none() {
            return Ok(table);
        }
        let sent = stored_schema(&self.schema)?;
        let new = sent.fields().iter().filter(|field| find_column(&table.schema, field.name()).is_none());
        let schema = Schema::new(Vec::from_iter(table.schema.fields().iter().chain(new).cloned())).into();
        Ok(Definition { schema, ..table })
    }

    /// The table's definition, if this load says nothing against it.
    fn matching(&self, table: Definition) -> Result<Definition> {
        conform(&RecordBatch::new_empty(self.schema.clone()), &table.schema)
            .map_err(|error| error.during(format_args!("loading into {}", table.name)))?;
        let roles = [
            ("shard key", &self.shard_key, table.shard_key),
            ("time column", &self.time_column, table.time_column),
        ];
        for (role, asked, has) in roles {
            if let Some(name) =
                asked.as_ref().filter(|name| has.is_none() || find_column(&table.schema, name) != has)
            {
                let has = has.map_or("none", |column| table.schema.field(column).name());
                let message = format!(
                    "the {role} of {} is {has}, not {name}; leave it out, or load into a new table",
                    table.name
                );
                return Err(Error::user("schema_mismatch", message));
            }
        }
        Ok(table)
    }
}

/// For a repeat that has the columns' new names. Each that is new takes the next of those that are gone, since columns keep their order.
fn renamed_from(former: &Definition, now: Definition) -> Definition {
    let lacks = |table: &Definition, name: &str| table.schema.column_with_name(name).is_none();
    let mut gone = former.schema.fields().iter().filter(|field| lacks(&now, field.name()));
    let fields = now.schema.fields().iter().map(|field| {
        let old = lacks(former, field.name()).then(|| gone.next()).flatten();
        let mut field = field.as_ref().clone();
        field.metadata_mut().extend(old.map(|old| (FORMER_NAME.into(), old.name().clone())));
        field
    });
    Definition { schema: Schema::new(fields.collect::<Vec<_>>()).into(), ..now }
}

fn column(schema: &SchemaRef, role: &str, name: &Option<String>) -> Result<Option<usize>> {
    let Some(name) = name else { return Ok(None) };
    let unknown = || {
        let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        Error::user(
            "unknown_column",
            format!("the {role} {name} is not one of the columns: {}", names.join(", ")),
        )
    };
    find_column(schema, name).ok_or_else(unknown).map(Some)
}

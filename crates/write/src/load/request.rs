//! What a load says of its table, and whether the table agrees.

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use ballpark_catalog::{
    Definition, History, PUBLIC, PUBLIC_SCHEMA, Snapshot, is_staged_by_a_load, personal_schema_of,
    require_table_name, schema_granted_by, staged_for, staging_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_replication::ingest::FORMER_NAME;
use ballpark_storage::{ColumnMap, conform, find_column, key_names, primary_key, stored_schema};
use itertools::Itertools;

use super::widen::widened;
use crate::access::history::require_history_columns;
use crate::access::{Caller, Quota};
use crate::keys::Upsert;

#[derive(Clone)]
pub struct LoadRequest {
    pub table: String,
    /// The id of the table that had that name when the load began, or [`NO_TABLE`](ballpark_catalog::NO_TABLE) if the load
    /// must create it. With `None`, any table will do.
    pub table_id: Option<u64>,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    /// The names of its columns, in order. Unless there is a shard key, the first is that too.
    pub primary_key: Vec<String>,
    /// Without this, the rows are only added.
    pub upsert: Option<Upsert>,
    pub load_id: Option<String>,
    /// Tells a repeat from another load under its id, in place of the rows' digest. A statement's rows may differ each time.
    pub digest: Option<u128>,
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
    /// A part or an upsert may have columns that its table lacks, which are added when its rows enter.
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
            digest: None,
            id_is_random: false,
            since: None,
            shard_key,
            time_column,
            primary_key: Vec::new(),
            upsert: None,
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
    pub(super) fn user(&self) -> Option<&str> {
        self.writer.as_ref().map(|it| it.name.as_str())
    }

    /// Of the table that the rows go into. `former` is what that was when it had this very load, if it has other columns now.
    pub fn definition(&self, snapshot: &Snapshot, former: Option<Definition>) -> Result<Definition> {
        if is_staged_by_a_load(&self.table) {
            let message =
                format!("{} has the parts of a load that is under way, and takes no other rows", self.table);
            return Err(Error::user(Code::BadRequest, message));
        }
        let table = match (snapshot.tables.get(&self.table), former) {
            (Some(table), None)
                if self.planned.as_ref().is_some_and(|planned| {
                    *planned != table.schema && !ColumnMap::only_adds(planned, &table.schema)
                }) =>
            {
                let message =
                    format!("table {} was given other columns meanwhile; nothing was inserted", table.name);
                return Err(Error::user(Code::TableChanged, message));
            }
            (None, _) => self.defining()?,
            (Some(table), None) => {
                let now = self.widened(table.definition(), snapshot)?;
                // All the parts of a long load have the columns that its table had at the first.
                let staged =
                    self.staging.as_ref().and_then(|key| snapshot.tables.get(&staging_name(&now.name, key)));
                let then = staged.map(|staged| Definition { name: now.name.clone(), ..staged.definition() });
                self.matching(then.filter(|then| now.extends(then)).unwrap_or(now))?
            }
            (Some(table), Some(former)) => self
                .matching(former.clone())
                .or_else(|_| self.matching(table.definition()).map(|now| renamed_from(&former, now)))?,
        };
        let name = self.staging.as_ref().map_or(table.name.clone(), |key| staging_name(&table.name, key));
        Ok(Definition { name, ..table })
    }

    /// Of a load whose id has not been seen by `target`, which is its table or a staging table of that.
    pub(super) fn require_same_table(&self, history: &History, target: &str, id: &str) -> Result<()> {
        let expected = history.latest().expect_table(&self.table, self.table_id);
        // An earlier attempt may be in a table that its sender can no longer reach.
        if expected.is_err() || self.table_id.is_none() && self.since.is_none() {
            let may_read = |name: &str| {
                self.writer.as_ref().is_none_or(|it| it.may_read(&history.latest().access, name))
            };
            history.require_not_renamed(&self.table, id, may_read)?;
        }
        expected?;
        self.since.map_or(Ok(()), |since| history.require_not_overtaken(target, id, since))
    }

    /// A load takes a name as it is written, and SQL does not. Whoever writes it alike in both means one table.
    pub(super) fn require_no_namesake(&self, snapshot: &Snapshot) -> Result<()> {
        // Users' names may differ only in their capitals.
        let (owner, rest) = self.table.split_at(personal_schema_of(&self.table).map_or(0, str::len));
        let (name, folded) = (&self.table, format!("{owner}{}", rest.to_lowercase()));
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
            Code::TableExists,
            format!("there is no table \"{name}\", and SQL takes that name for {in_sql}; {advice}"),
        ))
    }

    /// `Private.bid` or `db.hr.pay` would be a table in `public` with a dot in its name, which everybody could read.
    pub(super) fn require_meant_schema(&self, snapshot: &Snapshot) -> Result<()> {
        let name = staged_for(&self.table);
        if snapshot.has_relation(name) {
            return Ok(());
        }
        if schema_granted_by(name).is_some() {
            return Err(Error::user(
                Code::BadSchema,
                format!("the name {name} is kept for a schema's grants"),
            ));
        }
        let written =
            name.rsplit_once('.').filter(|_| snapshot.access.schemas.split(name).0 == PUBLIC_SCHEMA);
        let Some((prefix, table)) = written else { return Ok(()) };
        let plain = |part: &str| part.trim_matches(['"', '`', ' ']).to_lowercase();
        let is_meant = |schema: &String| {
            schema != PUBLIC_SCHEMA && prefix.split('.').take(2).any(|part| plain(part) == plain(schema))
        };
        let Some(schema) = snapshot.listed_schemas().into_iter().find(is_meant) else { return Ok(()) };
        let advice = format!("load into {schema}.{}, or choose another name", plain(table));
        Err(Error::user(
            Code::BadSchema,
            format!("{name} would be in public, since a load takes a name as it is written; {advice}"),
        ))
    }

    pub(super) fn quota(&self, snapshot: &Snapshot) -> Option<Quota> {
        Quota::on(&self.table, self.writer.as_ref()?, snapshot)
    }

    /// The table that this load would create.
    fn defining(&self) -> Result<Definition> {
        require_table_name(&self.table)?;
        let schema = stored_schema(&self.schema)?;
        require_history_columns(&self.table, Some(&schema))?;
        let shard_key = column(&schema, "shard key", &self.shard_key)?;
        let time_column = column(&schema, "time column", &self.time_column)?;
        let table = Definition { name: self.table.clone(), schema, shard_key, time_column };
        let table = table.keyed_by(&self.key_in(&table.schema)?)?;
        table.require_fit_time_column().map(|()| table)
    }

    fn widened(&self, table: Definition, snapshot: &Snapshot) -> Result<Definition> {
        if !self.adds_columns || self.staging.is_none() && self.upsert.is_none() {
            return Ok(table);
        }
        let wanted = widened(table, &self.schema)?;
        // Another load may have added the same columns since the first part.
        let staged =
            self.staging.as_ref().and_then(|key| snapshot.tables.get(&staging_name(&wanted.name, key)));
        let staged = staged.filter(|staged| wanted.gives_ids_to(&staged.definition()));
        Ok(Definition { schema: staged.map_or(&wanted.schema, |staged| &staged.schema).clone(), ..wanted })
    }

    fn key_in(&self, schema: &SchemaRef) -> Result<Vec<usize>> {
        let columns =
            self.primary_key.iter().map(|name| column(schema, "primary key's", &Some(name.clone())));
        columns.flatten_ok().collect()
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
                return Err(Error::user(Code::SchemaMismatch, message));
            }
        }
        if !self.primary_key.is_empty() && self.key_in(&table.schema)? != primary_key(&table.schema) {
            let (has, asked) = (key_names(&table.schema).join(", "), self.primary_key.join(", "));
            let message = match has.as_str() {
                "" => format!(
                    "{0} has no primary key; first ALTER TABLE {0} ADD PRIMARY KEY ({asked})",
                    table.name
                ),
                _ => format!("the primary key of {} is ({has}), not ({asked}); leave it out", table.name),
            };
            return Err(Error::user(Code::SchemaMismatch, message));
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
            Code::UnknownColumn,
            format!("the {role} {name} is not one of the columns: {}", names.join(", ")),
        )
    };
    find_column(schema, name).ok_or_else(unknown).map(Some)
}

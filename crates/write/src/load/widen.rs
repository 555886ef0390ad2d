//! Loads that bring columns which their table lacks. The table gets those in the entry that has the rows, so a load that fails
//! leaves it as it was.
//!
//! Until then the new columns have no ids. So all parts of a load agree on them, and so do two loads that bring the same ones.

use std::time::SystemTime;

use arrow::datatypes::{Field, FieldRef, Schema};
use ballpark_catalog::{Alteration, Definition};
use ballpark_error::Result;
use ballpark_plan::Avoided;
use ballpark_sql::{column_type_name, quoted};
use ballpark_storage::{ColumnDefault, added_column, find_column, stored_schema};
use itertools::Itertools;

use crate::Writes;
use crate::access::{self, Caller, Role};

/// The table, followed by the `sent` columns that it lacks.
pub fn widened(table: Definition, sent: &Schema) -> Result<Definition> {
    let sent = stored_schema(sent)?;
    let new = sent.fields().iter().filter(|field| find_column(&table.schema, field.name()).is_none());
    let new = new.map(|field| default_of(field).given_to(Field::clone(field)).into());
    Ok(with_columns(&table, table.schema.fields().iter().cloned().chain(new)))
}

fn default_of(column: &Field) -> ColumnDefault {
    ColumnDefault::of(column).unwrap_or(ColumnDefault::NULL)
}

fn with_columns(table: &Definition, columns: impl Iterator<Item = FieldRef>) -> Definition {
    Definition { schema: Schema::new(columns.collect_vec()).into(), ..table.clone() }
}

impl Writes {
    /// For rows of a [`widened`] table: the same columns with their ids, and what gives the table those that it still lacks.
    /// If the table has changed in any other way, the rows stay as they are, and the catalog refuses them.
    pub(super) async fn widening(
        &self,
        wanted: &Definition,
        writer: Option<&Caller>,
    ) -> Result<(Definition, Option<Alteration>)> {
        let now = self.catalog.known();
        let Some(table) = now.tables.get(&wanted.name) else { return Ok((wanted.clone(), None)) };
        let has = table.schema.fields();
        let new = wanted.schema.fields().get(has.len()..).unwrap_or_default();
        let added = new.iter().map(|field| added_column(Field::clone(field), &default_of(field)).into());
        let columns = has.iter().cloned().chain(added).take(wanted.schema.fields().len());
        let becomes = with_columns(&table.definition(), columns);
        if !becomes.gives_ids_to(wanted) {
            return Ok((wanted.clone(), None));
        }
        if new.is_empty() {
            return Ok((becomes, None));
        }
        let admin = Caller::new(&self.name, Role::Admin);
        let writer = writer.unwrap_or(&admin).still_welcome(&now)?;
        writer.require_on(&now.access, &table.name, Role::Loader, "add columns")?;
        // Planning holds the new columns to the table's views.
        let mut additions = new
            .iter()
            .map(|it| format!("ADD COLUMN IF NOT EXISTS {} {}", quoted(it.name()), column_type_name(it)));
        let (sql, seen, caller) = (
            format!("ALTER TABLE {} {}", quoted(&table.name), additions.join(", ")),
            writer.sight_of(&now, &now),
            writer.clone(),
        );
        let plan = move || access::plan(&caller, &Avoided::default(), &sql, &seen, SystemTime::now());
        self.plan_aside(&writer, plan).await?;
        Ok((becomes.clone(), Some(Alteration::new(table, becomes))))
    }

    /// Whether it failed because the table was altered first, as by another load that brings the same columns.
    pub(super) fn was_forestalled(&self, alteration: &Alteration) -> bool {
        let table = self.catalog.known().tables.get(&alteration.table.name).cloned();
        table.is_some_and(|it| it.id == alteration.table_id && it.definition().extends(&alteration.table))
    }
}

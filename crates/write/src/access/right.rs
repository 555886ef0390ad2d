//! May this caller make this change now?
//!
//! A change can take long, and a token or a grant can be taken back meanwhile. So the same question is asked when the change
//! is planned, and again of the version of the catalog that it is about to land on.

use std::sync::Arc;

use ballpark_catalog::{Change, History, Privilege, SchemaChange, Snapshot, is_staging, personal_schema_of};
use ballpark_error::Result;
use ballpark_plan::{Statement, Write};
use ballpark_sql::require_writable;

use super::{Caller, Quota, Role};

const ADDING: &str = "add rows or columns, or change views";

/// Somebody who has asked for a change, and what that change takes.
#[derive(Clone)]
pub struct Writer {
    pub caller: Caller,
    right: Right,
}

/// The names are of tables or views, and the texts complete "may not ...".
#[derive(Clone)]
enum Right {
    Role(Role, &'static str),
    /// Whoever manages the schema needs no role.
    RoleOn(String, Role, &'static str),
    Privileges(String, Vec<Privilege>),
    /// It may create its table.
    Load(String, Vec<Privilege>),
    Drop {
        table: String,
        if_exists: bool,
    },
    DropSchema(String),
    /// What dropping any table of that name takes, and what dropping the one that is to come back took.
    Revert {
        table: String,
        table_id: u64,
    },
}

impl Writer {
    /// For what only an admin may do.
    pub fn as_admin(caller: &Caller, action: &'static str) -> Self {
        Self { caller: caller.clone(), right: Right::Role(Role::Admin, action) }
    }

    /// For any kind of load. `privileges` are those that it takes besides INSERT.
    pub fn of_load(caller: &Caller, table: &str, privileges: &[Privilege]) -> Self {
        Self { caller: caller.clone(), right: Right::Load(table.into(), privileges.into()) }
    }

    pub fn of_statement(caller: &Caller, statement: &Statement, planned_on: &Snapshot) -> Self {
        let right = match statement {
            Statement::Write(write) => Right::of_write(write, planned_on),
            Statement::CreateTable { name, .. } => Right::RoleOn(name.clone(), Role::Loader, "create tables"),
            Statement::DropTable { name, .. } if is_staging(name) => {
                Right::Privileges(name.clone(), vec![Privilege::Insert])
            }
            Statement::DropTable { name, if_exists } => {
                Right::Drop { table: name.clone(), if_exists: *if_exists }
            }
            _ => Right::Role(Role::Admin, "change grants or settings"),
        };
        Self { caller: caller.clone(), right }
    }

    pub fn of_write(caller: &Caller, write: &Write, planned_on: &Snapshot) -> Self {
        Self { caller: caller.clone(), right: Right::of_write(write, planned_on) }
    }

    /// For keeping in the draft itself, which would otherwise never be freed.
    pub fn without_transaction(&self) -> Self {
        Self { caller: Caller { transaction: None, ..self.caller.clone() }, right: self.right.clone() }
    }

    /// The same change, in the transaction of `caller`.
    pub fn in_transaction_of(self, caller: &Caller) -> Self {
        Self { caller: Caller { transaction: caller.transaction.clone(), ..self.caller }, ..self }
    }

    /// Fails if the entry would take their private and temporary tables beyond their quota.
    pub fn require_room_for(&self, entry: &Change, history: &History) -> Result<()> {
        let (Right::RoleOn(table, ..)
        | Right::Privileges(table, _)
        | Right::Load(table, _)
        | Right::Drop { table, .. }
        | Right::Revert { table, .. }) = &self.right
        else {
            return Ok(());
        };
        let Some(quota) = Quota::on(table, &self.caller, history.latest()) else { return Ok(()) };
        history.if_allowed(entry).map_or(Ok(()), |next| quota.require_room_between(history.latest(), &next))
    }

    /// Fails unless their token is still good, and has all that the change takes under the grants of `now`. Nor may
    /// what it copies have been closed to anybody.
    pub fn require_rights(&self, now: &Arc<Snapshot>) -> Result<()> {
        let (caller, access) = (self.caller.still_welcome(now)?, &now.access);
        caller.copied.require_same_readers(now)?;
        let name = match &self.right {
            Right::Role(role, action) => return caller.require(*role, action),
            Right::DropSchema(schema) if caller.manages_schema(access, schema) => return Ok(()),
            Right::DropSchema(_) => return caller.require(Role::Admin, "drop a schema without CREATE on it"),
            Right::Load(table, privileges) => {
                caller.require_load(table, now)?;
                caller.copied.require_closed_as_far(table, &caller, now)?;
                return caller.require_privileges(access, table, privileges);
            }
            Right::RoleOn(name, role, action) => {
                caller.require_on(access, name, *role, action).map(|()| name)
            }
            Right::Privileges(table, privileges) => {
                caller.require_privileges(access, table, privileges).map(|()| table)
            }
            Right::Drop { table, if_exists: true }
                if caller.role >= Role::Loader && !now.tables.contains_key(table) =>
            {
                Ok(table)
            }
            Right::Revert { table, table_id } => {
                let dropped = now.past.of(*table_id).filter(|timeline| timeline.is_dropped());
                if let Some(timeline) = dropped {
                    let is_owner = timeline.owner_when_dropped() == Some(&caller.name);
                    let role = if is_owner { Role::Loader } else { Role::Admin };
                    caller.require_on(access, table, role, "bring back tables that others have made")?;
                }
                match dropped.is_some() && !now.tables.contains_key(table) {
                    true => Ok(table),
                    false => caller.require_drop(table, now).map(|()| table),
                }
            }
            Right::Drop { table, .. } => caller.require_drop(table, now).map(|()| table),
        }?;
        require_writable(name, &caller.sight_of(now, now))
    }
}

impl Right {
    /// Whatever can lose rows takes a grant, or the role that may drop a table.
    fn of_write(write: &Write, planned_on: &Snapshot) -> Self {
        if let Some((table, privileges)) = write.privileges() {
            return Self::Privileges(table.into(), privileges);
        }
        let on = |name: &String, role, action| Self::RoleOn(name.clone(), role, action);
        let replacing = |table: &String| Self::Drop { table: table.clone(), if_exists: false };
        match write {
            Write::Nothing { .. } => Self::Role(Role::Reader, "run statements"),
            Write::Append { table, replacement: Some(_), .. } => replacing(&table.name),
            Write::Append { table, .. } => on(&table.name, Role::Loader, ADDING),
            Write::Revert { revert, .. } => {
                Self::Revert { table: revert.name.clone(), table_id: revert.to.table_id }
            }
            Write::PrimaryKey { table, .. } => on(&table.name, Role::Admin, "add or drop a primary key"),
            Write::Define { change, .. } => match change {
                Change::ReplaceTable(it) => replacing(&it.table.name),
                Change::Alter(it) if it.only_adds_columns() => on(&it.table.name, Role::Loader, ADDING),
                Change::Alter(it) => on(&it.table.name, Role::Admin, "change or delete rows or columns"),
                Change::Retain { table, .. } => on(table, Role::Admin, "set a retention"),
                Change::Reckon { table_id, .. } => {
                    match planned_on.tables.values().find(|table| table.id == *table_id) {
                        Some(table) => on(&table.name, Role::Admin, "set a retention"),
                        None => Self::Role(Role::Admin, "set a retention"),
                    }
                }
                Change::Projection(_) => Self::Role(Role::Admin, "create or drop projections"),
                Change::CreateView { name, .. }
                | Change::DropView { name }
                | Change::Schema(SchemaChange::RenameView { from: name, .. }) => {
                    on(name, Role::Loader, ADDING)
                }
                Change::Schema(SchemaChange::Create { .. }) => Self::Role(Role::Loader, "create schemas"),
                Change::Schema(SchemaChange::Drop { name, .. }) => Self::DropSchema(name.clone()),
                _ => Self::Role(Role::Admin, "make this change"),
            },
            _ => Self::Role(Role::Loader, ADDING),
        }
    }
}

impl Caller {
    /// What lets somebody drop a table that they make, and bring it back. An `id` of `NO_TABLE` is that of the table which the same entry makes.
    pub(crate) fn as_owner(&self, table: &str, id: u64) -> Option<Change> {
        let is_owned = self.role != Role::Admin && personal_schema_of(table).is_none();
        is_owned.then(|| Change::Schema(SchemaChange::SetOwner { table_id: id, owner: self.name.clone() }))
    }
}

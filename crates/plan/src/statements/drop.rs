//! DROP of a table, a view or a schema, and what its CASCADE or RESTRICT asks for.

use ballpark_catalog::{Change, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::views;
use datafusion::sql::sqlparser::ast::{self, DropBehavior, ObjectName, ObjectType};

use super::definitions::{new_target, target};
use super::schemas;
use crate::{Statement, Write};

/// All that a DROP may say.
pub struct Dropping<'a> {
    pub kind: ObjectType,
    pub name: &'a ObjectName,
    pub if_exists: bool,
    pub is_temporary: bool,
    pub behavior: Option<DropBehavior>,
}

impl<'a> Dropping<'a> {
    /// `None` for any other statement, and for a DROP that says more.
    pub fn of(statement: &'a ast::Statement) -> Option<Self> {
        let ast::Statement::Drop {
            object_type: kind,
            if_exists,
            names,
            cascade,
            restrict,
            purge: false,
            temporary,
            table: None,
        } = statement
        else {
            return None;
        };
        let [name] = &names[..] else { return None };
        let behavior =
            cascade.then_some(DropBehavior::Cascade).or(restrict.then_some(DropBehavior::Restrict));
        Some(Self { kind: *kind, name, if_exists: *if_exists, is_temporary: *temporary, behavior })
    }
}

pub fn plan(statement: &ast::Statement, snapshot: &Snapshot) -> Result<Statement> {
    let Dropping { kind, name, if_exists, is_temporary, behavior } =
        Dropping::of(statement).ok_or_else(unsupported)?;
    let nothing =
        |name: &dyn ToString| Write::Nothing { outcome: format!("there is no {}", name.to_string()) };
    let write = match (kind, is_temporary) {
        (ObjectType::Table, _) => {
            match if is_temporary { new_target(name, true, snapshot) } else { target(name, snapshot) } {
                Err(error) if if_exists && error.code == Code::UnknownSchema => nothing(name),
                name => {
                    let name = name?;
                    if snapshot.tables.contains_key(&name) {
                        require_no_view_of(&name, behavior, snapshot)?;
                    }
                    return Ok(Statement::DropTable { name, if_exists });
                }
            }
        }
        (ObjectType::View, false) => match target(name, snapshot)? {
            name if if_exists && !snapshot.views.contains_key(&name) => nothing(&name),
            name => {
                views::require_changeable(&name, snapshot)?;
                require_no_view_of(&name, behavior, snapshot)?;
                Write::Define { outcome: format!("dropped {name}"), change: Change::DropView { name } }
            }
        },
        (ObjectType::Schema, false) => schemas::drop(name, if_exists, behavior, snapshot)?,
        _ => return Err(unsupported()),
    };
    Ok(Statement::Write(write.into()))
}

/// A view goes by names, so it outlives what it reads. CASCADE and RESTRICT both say that none is to.
pub fn require_no_view_of(name: &str, behavior: Option<DropBehavior>, snapshot: &Snapshot) -> Result<()> {
    let Some(behavior) = behavior else { return Ok(()) };
    let mut readers = snapshot.views.iter().filter(|(_, view)| views::reads(view, name));
    let Some((view, _)) = readers.next() else { return Ok(()) };
    let view = if snapshot.may_read(view) { format!("the view {view}") } else { "a view".into() };
    let advice = format!("drop that first, or leave out {behavior} to keep it");
    Err(Error::user(
        Code::Unsupported,
        format!("{view} reads {name}, and no DROP takes a view with it; {advice}"),
    ))
}

fn unsupported() -> Error {
    let form =
        "DROP [TEMPORARY] TABLE, VIEW or SCHEMA, and then [IF EXISTS], one name, and [CASCADE or RESTRICT]";
    Error::user(Code::Unsupported, format!("this statement has more than is supported, which is {form}"))
}

//! Refuses a column `schema.t.x` where a nearer `t`, such as an alias or a WITH table, stands between it and that table.
//!
//! DataFusion gives such a column to the nearest item that is called `t`, whatever its schema.

use ballpark_error::{Code, Error, Result};

/// An item of a FROM, or what a column says of its own.
#[derive(Clone, PartialEq)]
pub(crate) struct FromItem {
    /// `None` for an alias or a WITH table.
    pub schema: Option<String>,
    pub name: String,
}

impl FromItem {
    pub fn namesake_error(&self) -> Error {
        Error::user(Code::BadSql, format!("two tables here are called {}; give one an alias", self.name))
    }
}

/// A statement, a query or a SELECT. Its columns are judged at its end, since they may come before its FROM.
#[derive(Default)]
pub(crate) struct Scope {
    pub items: Vec<FromItem>,
    /// The tables that its columns name with a schema, each with whether it has passed a namesake on its way out.
    sought: Vec<(FromItem, bool)>,
}

impl Scope {
    pub fn seek(&mut self, table: FromItem) {
        self.sought.push((table, false));
    }

    /// What is not found here is left to the `outer` scope.
    pub fn end(&mut self, outer: &mut Self) -> Result<()> {
        for (table, was_shadowed) in self.sought.drain(..) {
            let is_shadowed =
                was_shadowed || self.items.iter().any(|it| it.name == table.name && *it != table);
            match self.items.contains(&table) {
                true if is_shadowed => return Err(table.namesake_error()),
                true => {}
                false => outer.sought.push((table, is_shadowed)),
            }
        }
        Ok(())
    }
}

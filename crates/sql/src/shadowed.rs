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
    /// The tables that its columns name with a schema, each with the number of items of that name on its way out.
    sought: Vec<(FromItem, usize)>,
    /// Those that have been sought among its items already.
    unfound: Vec<(FromItem, usize)>,
}

impl Scope {
    pub fn seek(&mut self, table: FromItem) {
        self.sought.push((table, 0));
    }

    /// What is not found here is left to the `outer` scope.
    pub fn end(mut self, outer: &mut Self) -> Result<()> {
        self.search()?;
        outer.sought.append(&mut self.unfound);
        Ok(())
    }

    /// The ORDER BY of a SELECT's `query` sees its items too.
    pub fn end_select(mut self, query: &mut Self) -> Result<()> {
        self.search()?;
        query.items = self.items;
        query.unfound.append(&mut self.unfound);
        Ok(())
    }

    /// The table itself may have an alias that is its name, as an earlier version has.
    fn search(&mut self) -> Result<()> {
        for (table, passed) in self.sought.drain(..) {
            let namesakes = passed + self.items.iter().filter(|it| it.name == table.name).count();
            if namesakes > 1 {
                return Err(table.namesake_error());
            }
            if !self.items.contains(&table) {
                if self.items.iter().any(|it| it.name == table.name && it.schema.is_some()) {
                    let name = &table.name;
                    let what = format!("a column names another schema than that of the nearest table {name}");
                    let advice = format!("if two tables here are called {name}, give one an alias");
                    return Err(Error::user(Code::BadSql, format!("{what}; {advice}")));
                }
                self.unfound.push((table, namesakes));
            }
        }
        Ok(())
    }
}

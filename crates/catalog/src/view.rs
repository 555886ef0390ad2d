//! A view, and what it lends its readers.
//!
//! Its readers need no grant on what it names, but names can come to mean other things. An admin's view lends whatever
//! bears them. Anybody else's lends only the very tables and views that its author could read when it was made.

use std::collections::BTreeMap;

use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Snapshot;

/// It is stored as one text, in which a comment before the SELECT has the author. So a view that was stored without one
/// is an admin's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct View {
    pub sql: String,
    /// `None` for an admin.
    author: Option<Author>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Author {
    name: String,
    /// What each name stood for.
    read: BTreeMap<String, u64>,
}

impl View {
    /// By whoever is viewing the snapshot. `names` are those of the tables and views that the SQL may read.
    pub fn new(sql: String, names: impl IntoIterator<Item = String>, snapshot: &Snapshot) -> Self {
        let read = names.into_iter().filter(|name| snapshot.may_read(name));
        let read = read.filter_map(|name| identity(&name, snapshot).map(|it| (name, it))).collect();
        Self { sql, author: snapshot.limited_viewer().map(|name| Author { name: name.into(), read }) }
    }

    pub fn author(&self) -> Option<&str> {
        self.author.as_ref().map(|author| author.name.as_str())
    }

    /// Whether its readers may read, through it, what now bears this name.
    pub fn lends(&self, name: &str, snapshot: &Snapshot) -> bool {
        let Some(Author { read, .. }) = &self.author else { return true };
        let is_authors_own = snapshot.views.get(name).is_some_and(|view| view.author() == self.author());
        read.get(name).is_some_and(|then| is_authors_own || identity(name, snapshot) == Some(*then))
    }

    /// `who` is `None` for an admin.
    pub fn require_changeable(&self, name: &str, who: Option<&str>) -> Result<()> {
        match who {
            Some(who) if self.author() != Some(who) => Err(Error::user(
                "forbidden",
                format!("{who} may not replace or drop {name}: that takes its author, or the admin role"),
            )),
            _ => Ok(()),
        }
    }
}

fn identity(name: &str, snapshot: &Snapshot) -> Option<u64> {
    let of_view = |view: &View| xxh3_64(String::from(view.clone()).as_bytes());
    snapshot.views.get(name).map(of_view).or_else(|| snapshot.tables.get(name).map(|table| table.id))
}

impl From<View> for String {
    fn from(View { sql, author }: View) -> Self {
        match author {
            Some(author) => format!("-- {}\n{sql}", serde_json::json!(author)),
            None => sql,
        }
    }
}

impl From<String> for View {
    fn from(text: String) -> Self {
        let parts = text.strip_prefix("-- ").and_then(|rest| rest.split_once('\n'));
        match parts.and_then(|(author, sql)| Some((serde_json::from_str(author).ok()?, sql))) {
            Some((author, sql)) => Self { sql: sql.into(), author: Some(author) },
            None => Self { sql: text, author: None },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_is_stored_as_text_with_or_without_its_author() {
        let stored = postcard::to_stdvec("SELECT 1").unwrap();
        let admins: View = postcard::from_bytes(&stored).unwrap();
        assert_eq!((admins.sql.as_str(), admins.author()), ("SELECT 1", None));

        let author = Author { name: "a\nb".into(), read: [("t".into(), u64::MAX)].into() };
        let loaders = View { sql: "SELECT '\n' FROM t".into(), author: Some(author) };
        assert_eq!(postcard::from_bytes::<View>(&postcard::to_stdvec(&loaders).unwrap()).unwrap(), loaders);
    }
}

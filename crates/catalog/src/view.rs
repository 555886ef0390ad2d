//! A view, and what it lends its readers.
//!
//! Its readers need no grant on what it names, but names can come to mean other things. An admin's view lends whatever
//! bears them. Anybody else's lends only the very tables and views that its author could read when it was made.
//!
//! Earlier releases did not store who made a view. A loader may have planted such a one, and nothing tells it from an admin's. So it
//! lends only what anybody could have put in a view: before a grant changes or a name gets a new meaning, it is *pinned* to those
//! of its tables and views that are open to everybody.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Change, PUBLIC, Snapshot};

const BY_AN_ADMIN: &str = "-- admin\n";
const MEANING: &str = "-- meaning ";

/// It is stored as one text, in which comments before the SELECT have the author and the meaning.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct View {
    pub sql: String,
    /// The planner's digest of which columns its names stood for when it was made. Earlier releases stored none.
    pub meaning: Option<u64>,
    author: Author,
    names: OnceLock<BTreeSet<String>>,
}

#[derive(Clone, Debug, PartialEq)]
enum Author {
    Admin,
    Pinned(Pins),
    /// An earlier release stored it, and it has not been pinned yet.
    Unrecorded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Pins {
    /// Empty if the author is not known.
    name: String,
    /// What each name stood for.
    read: BTreeMap<String, u64>,
}

impl View {
    /// A restore begins its CREATE VIEW with this, so that the view does not become the admin's who restores it.
    pub const OF_ANOTHER_AUTHOR: &str = "-- restored for another author\n";
    /// Or with this, if the backup is of a release that did not say who had made its views.
    pub const OF_AN_UNKNOWN_AUTHOR: &str = "-- restored for an unknown author\n";

    /// By whoever is viewing the snapshot. `names` are those of the tables and views that the SQL may read.
    pub fn new(sql: String, names: impl IntoIterator<Item = String>, snapshot: &Snapshot) -> Self {
        let author = match snapshot.limited_viewer() {
            Some(name) => Author::pinned(name, names, snapshot),
            None => Author::Admin,
        };
        Self { sql, meaning: None, author, names: OnceLock::new() }
    }

    /// Unless it is a loader's, it becomes nobody's, and lends only what its names now stand for.
    pub fn disowned(self, snapshot: &Snapshot) -> Self {
        self.pinned_to(|_| true, snapshot)
    }

    /// The same, of only what everybody may read.
    pub fn distrusted(self, snapshot: &Snapshot) -> Self {
        self.pinned_to(|name| snapshot.latest_access().readers_of(name).contains(PUBLIC), snapshot)
    }

    fn pinned_to(self, may_lend: impl Fn(&str) -> bool, snapshot: &Snapshot) -> Self {
        if self.author().is_some() {
            return self;
        }
        // No SQL is parsed here. A name too many does no harm, since it is never asked about.
        let plain = |text: &str| text.replace(['"', '\'', '`'], "").to_lowercase();
        let (sql, names) = (plain(&self.sql), snapshot.tables.keys().chain(snapshot.views.keys()));
        let names = names.filter(|name| sql.contains(&plain(name)) && may_lend(name)).cloned();
        Self { author: Author::pinned("", names, snapshot), ..self }
    }

    /// `None` unless a loader is known to have made it.
    pub fn author(&self) -> Option<&str> {
        let Author::Pinned(Pins { name, .. }) = &self.author else { return None };
        Some(name.as_str()).filter(|name| !name.is_empty())
    }

    pub fn is_an_admins(&self) -> bool {
        self.author == Author::Admin
    }

    /// What its SQL names. Every load asks, so the answer of `find` is kept if it has one.
    pub fn names(&self, find: impl FnOnce(&str) -> Option<BTreeSet<String>>) -> Option<&BTreeSet<String>> {
        self.names.get().or_else(|| find(&self.sql).map(|names| self.names.get_or_init(|| names)))
    }

    /// Whether its readers may read, through it, what now bears this name.
    pub fn lends(&self, name: &str, snapshot: &Snapshot) -> bool {
        let Author::Pinned(Pins { read, .. }) = &self.author else { return self.is_an_admins() };
        let author_of_that = snapshot.views.get(name).and_then(Self::author);
        let is_authors_own = author_of_that.is_some() && author_of_that == self.author();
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

    /// Pinning a view does not make it another.
    fn identity(&self) -> u64 {
        match self.author() {
            Some(_) => xxh3_64(String::from(Self { meaning: None, ..self.clone() }).as_bytes()),
            None => xxh3_64(self.sql.as_bytes()),
        }
    }
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        self.sql == other.sql && (self.author == other.author || self.author().or(other.author()).is_none())
    }
}

impl Author {
    fn pinned(name: &str, names: impl IntoIterator<Item = String>, snapshot: &Snapshot) -> Self {
        let read = names.into_iter().filter(|name| snapshot.may_read(name));
        let read = read.filter_map(|name| identity(&name, snapshot).map(|it| (name, it))).collect();
        Self::Pinned(Pins { name: name.into(), read })
    }
}

impl Snapshot {
    /// The next view that must be pinned before this change may land.
    pub(crate) fn pin_before(&self, change: &Change) -> Option<Change> {
        let may_matter = match change {
            Change::CreateTable(_) | Change::CreateView { .. } | Change::Access(_) => true,
            Change::Load { table, .. } => !self.tables.contains_key(&table.name),
            Change::Publish(publication) => !self.tables.contains_key(&publication.table.name),
            Change::Correct { correction, .. } => !self.tables.contains_key(&correction.table.name),
            _ => false,
        };
        let mut views = may_matter.then(|| self.views.iter())?;
        let (name, view) = views.find(|(_, view)| view.author == Author::Unrecorded)?;
        Some(Change::CreateView { name: name.clone(), view: view.clone().distrusted(self), or_replace: true })
    }
}

fn identity(name: &str, snapshot: &Snapshot) -> Option<u64> {
    snapshot.views.get(name).map(View::identity).or_else(|| snapshot.tables.get(name).map(|table| table.id))
}

impl From<View> for String {
    fn from(View { sql, meaning, author, .. }: View) -> Self {
        let sql = meaning.map(|it| format!("{MEANING}{it}\n")).unwrap_or_default() + &sql;
        match author {
            Author::Admin => format!("{BY_AN_ADMIN}{sql}"),
            Author::Pinned(pins) => format!("-- {}\n{sql}", serde_json::json!(pins)),
            Author::Unrecorded => sql,
        }
    }
}

impl From<String> for View {
    fn from(text: String) -> Self {
        let pinned = || {
            let (pins, sql) = text.strip_prefix("-- ")?.split_once('\n')?;
            Some((Author::Pinned(serde_json::from_str(pins).ok()?), sql))
        };
        let recorded = text.strip_prefix(BY_AN_ADMIN).map(|sql| (Author::Admin, sql)).or_else(pinned);
        let (author, sql) = recorded.unwrap_or((Author::Unrecorded, &text));
        let meaning = sql.strip_prefix(MEANING).and_then(|rest| rest.split_once('\n'));
        let (meaning, sql) = meaning.map_or((None, sql), |(digest, sql)| (digest.parse().ok(), sql));
        Self { sql: sql.into(), meaning, author, names: OnceLock::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_is_stored_as_text_with_or_without_its_author() {
        let stored = postcard::to_stdvec("SELECT 1").unwrap();
        let older: View = postcard::from_bytes(&stored).unwrap();
        assert_eq!((older.sql.as_str(), &older.author), ("SELECT 1", &Author::Unrecorded));

        let pins = Pins { name: "a\nb".into(), read: [("t".into(), u64::MAX)].into() };
        for author in [Author::Admin, Author::Pinned(pins), Author::Unrecorded] {
            let view =
                View { sql: "SELECT '\n' FROM t".into(), meaning: Some(7), author, names: OnceLock::new() };
            let again: View = postcard::from_bytes(&postcard::to_stdvec(&view).unwrap()).unwrap();
            assert_eq!((again.sql, again.meaning, again.author), (view.sql, view.meaning, view.author));
        }
    }
}

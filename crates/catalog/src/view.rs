//! A view, and what it lends its readers.
//!
//! Its readers need no grant on what it names, but names can come to mean other things. An admin's view lends whatever
//! bears them. Anybody else's lends only the very tables and views that its author could read when it was made, and
//! only for as long as a grant lets the author read them.
//!
//! Earlier releases did not store who made a view. A loader may have planted such a one, and nothing tells it from an admin's. So it
//! lends only what anybody could have put in a view: before a grant changes or a name gets a new meaning, it is *pinned* to those
//! of its tables and views that are open to everybody. A view that was stored without its [`Origin`] is given one at the same time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use ballpark_error::{Code, Error, Result};
use ballpark_storage::{with_column_id, without_column_id};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Change, Issuer, PUBLIC, Snapshot, Table, USER, Viewer};

const BY_AN_ADMIN: &str = "-- admin\n";
const MEANING: &str = "-- meaning ";
const ORIGIN: &str = "\n-- origin ";

/// It is stored as one text, in which comments before the SELECT have the author and the meaning, and one after it the origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct View {
    pub sql: String,
    /// The planner's digest of which columns its names stood for when it was made. Earlier releases stored none.
    pub meaning: Option<u64>,
    /// `None` if an earlier release stored it, and no table or view has changed since.
    pub origin: Option<Origin>,
    author: Author,
    names: OnceLock<BTreeSet<String>>,
}

/// How things stood when a view was made. A backup keeps this with the view's SQL.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The columns of each table and view that it names. It never sees any other, so its `*` does not grow.
    pub columns: BTreeMap<String, Vec<String>>,
    /// For each of those tables whose columns may since have been renamed: its id before that, and the id of each column then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    column_ids: BTreeMap<String, (u64, BTreeMap<String, String>)>,
    /// The names that had been given to other columns when each table was dropped, replaced or renamed. Its successor may be a copy.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    reused: BTreeMap<String, BTreeSet<String>>,
    /// Whether this was worked out later, without planning the view. It then has no columns of views.
    pub is_inferred: bool,
    /// The names by which a grant reaches its author, besides PUBLIC: their own, and those of their groups.
    grantees: BTreeSet<String>,
    /// Those of them that the provider left out when the author last signed in.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lapsed: BTreeSet<String>,
    /// `None` for an admin's view, and for one that was stored without it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    issuer: Option<Issuer>,
    /// Whether an admin's restore made it, for an author whom this cluster may have yet to hear of.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_restored: bool,
    /// Whether its author has had a token here since it was restored, or stored without its `issuer`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_met_token: bool,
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
        let limited = snapshot.viewer().filter(|viewer| viewer.limited_name().is_some());
        let origin = limited.map(|it| Origin {
            grantees: it.grantees(),
            issuer: Some(it.issuer()),
            ..Origin::default()
        });
        let origin = Some(origin.unwrap_or_default());
        Self { sql, meaning: None, origin, author, names: OnceLock::new() }
    }

    /// Its SQL and its origin, as a backup has them.
    pub fn backed_up(&self, snapshot: &Snapshot) -> String {
        Origin { column_ids: BTreeMap::new(), ..self.origin_in(snapshot) }.after(&self.sql)
    }

    fn origin_in(&self, snapshot: &Snapshot) -> Origin {
        self.origin.clone().unwrap_or_else(|| {
            let tables = self.mentioned(snapshot).filter_map(|name| snapshot.tables.get(name));
            let columns = tables
                .map(|it| (it.name.clone(), it.schema.fields().iter().map(|it| it.name().clone()).collect()));
            Origin {
                columns: columns.collect(),
                is_inferred: true,
                grantees: self.grantees(),
                ..Origin::default()
            }
        })
    }

    fn grantees(&self) -> BTreeSet<String> {
        match &self.origin {
            Some(origin) => origin.grantees.clone(),
            None => {
                self.author().into_iter().flat_map(|name| [name.into(), format!("{USER}{name}")]).collect()
            }
        }
    }

    /// The tables and views that it may name. No SQL is parsed here. A name too many does no harm, since it is never asked about.
    fn mentioned<'a>(&self, snapshot: &'a Snapshot) -> impl Iterator<Item = &'a String> + use<'a> {
        let plain = |text: &str| text.replace(['"', '\'', '`'], "").to_lowercase();
        let sql = plain(&self.sql);
        snapshot.tables.keys().chain(snapshot.views.keys()).filter(move |name| sql.contains(&plain(name)))
    }

    /// Unless it is a loader's, it goes to the author whom its origin names, or else to nobody. It lends only what its names now
    /// stand for.
    pub fn given_back(mut self, snapshot: &Snapshot) -> Self {
        let author = self.lender().unwrap_or_default().to_owned();
        if let Some(origin) =
            self.origin.as_mut().filter(|_| self.author == Author::Admin && !author.is_empty())
        {
            let asked = |it: &dyn Viewer| it.still_reaches(PUBLIC, &author, Some(Issuer::TokensFile));
            (origin.is_restored, origin.has_met_token) = (true, snapshot.viewer().and_then(asked).is_some());
        }
        self.pinned_to(&author, |_| true, snapshot)
    }

    /// Unless it is a loader's, it becomes nobody's, and lends only what everybody may now read.
    pub fn distrusted(self, snapshot: &Snapshot) -> Self {
        self.pinned_to("", |name| snapshot.latest_access().readers_of(name).contains(PUBLIC), snapshot)
    }

    fn pinned_to(self, author: &str, may_lend: impl Fn(&str) -> bool, snapshot: &Snapshot) -> Self {
        if self.author().is_some() {
            return self;
        }
        let names = self.mentioned(snapshot).filter(|name| may_lend(name)).cloned();
        Self { author: Author::pinned(author, names, snapshot), ..self }
    }

    /// `None` unless a loader is known to have made it.
    pub fn author(&self) -> Option<&str> {
        let Author::Pinned(Pins { name, .. }) = &self.author else { return None };
        Some(name.as_str()).filter(|name| !name.is_empty())
    }

    pub fn is_restored(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.is_restored)
    }

    pub fn issuer(&self) -> Option<Issuer> {
        let origin = self.origin.as_ref()?;
        origin.issuer.or(origin.has_met_token.then_some(Issuer::TokensFile))
    }

    /// Whether its author's having no token may only mean that none has been issued in this cluster yet.
    fn awaits_token(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.is_restored && !origin.has_met_token)
    }

    /// The view as it is to be stored, if it has yet to record that its author has a token. Revoking that then takes their groups.
    pub fn meeting_token(&self, snapshot: &Snapshot) -> Option<Self> {
        (self.awaits_token() || self.issuer().is_none()).then(|| Self {
            origin: Some(Origin { has_met_token: true, ..self.origin_in(snapshot) }),
            ..self.clone()
        })
    }

    /// The view as it is to be stored, if its author `is` other grantees than it has recorded.
    pub fn renewed(&self, is: impl Fn(&str) -> bool) -> Option<Self> {
        let origin = self.origin.as_ref()?;
        let lapsed: BTreeSet<_> = origin.grantees.iter().filter(|grantee| !is(grantee)).cloned().collect();
        (lapsed != origin.lapsed)
            .then(|| Self { origin: Some(Origin { lapsed, ..origin.clone() }), ..self.clone() })
    }

    /// The same, with no grantee given back.
    pub fn narrowed(&self, is: impl Fn(&str) -> bool) -> Option<Self> {
        let lapsed = &self.origin.as_ref()?.lapsed;
        self.renewed(|grantee| is(grantee) && !lapsed.contains(grantee))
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
        self.lender().is_none_or(|user| !snapshot.latest_access().is_shut_out(user))
            && self.would_lend(name, snapshot)
    }

    /// The same, once its author has been let back in, if they are shut out.
    pub fn would_lend(&self, name: &str, snapshot: &Snapshot) -> bool {
        let Author::Pinned(Pins { read, .. }) = &self.author else { return self.is_an_admins() };
        let author_of_that = snapshot.views.get(name).and_then(Self::author);
        let is_authors_own = author_of_that.is_some() && author_of_that == self.author();
        let readers = snapshot.latest_access().readers_of(name);
        let timeline = snapshot.tables.get(name).and_then(|table| snapshot.past.of(table.id));
        let was_restored = |then| timeline.is_some_and(|it| it.former_ids().contains(then));
        read.get(name).is_some_and(|then| {
            is_authors_own || identity(name, snapshot) == Some(*then) || was_restored(then)
        }) && (readers.contains(PUBLIC)
            || readers.intersection(&self.grantees()).any(|it| self.still_reaches_author(it, snapshot)))
    }

    fn still_reaches_author(&self, grantee: &str, snapshot: &Snapshot) -> bool {
        let asked = snapshot.viewer().zip(self.lender());
        !self.origin.as_ref().is_some_and(|origin| origin.lapsed.contains(grantee))
            && asked.is_none_or(|(viewer, author)| {
                let is_by_name = grantee.strip_prefix(USER).unwrap_or(grantee) == author;
                viewer
                    .still_reaches(grantee, author, self.issuer())
                    .unwrap_or(is_by_name || self.awaits_token())
            })
    }

    /// The user by whose grants it lends. A view that is nobody's has one if it was restored from a loader's.
    pub fn lender(&self) -> Option<&str> {
        self.author().or_else(|| self.origin.as_ref()?.grantees.iter().find_map(|it| it.strip_prefix(USER)))
    }

    /// `who` is `None` for an admin.
    pub fn require_changeable(&self, name: &str, who: Option<&str>) -> Result<()> {
        match who {
            Some(who) if self.author() != Some(who) => Err(Error::user(
                Code::Forbidden,
                format!("{who} may not replace or drop {name}: that takes its author, or the admin role"),
            )),
            _ => Ok(()),
        }
    }

    /// Pinning a view does not make it another.
    fn identity(&self) -> u64 {
        match self.author() {
            Some(_) => xxh3_64(String::from(Self { meaning: None, origin: None, ..self.clone() }).as_bytes()),
            None => xxh3_64(self.sql.as_bytes()),
        }
    }
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        self.sql == other.sql && (self.author == other.author || self.author().or(other.author()).is_none())
    }
}

impl Origin {
    /// Of a table that it names, unless that has been replaced by another.
    fn column_ids_of(&self, table: &Table, snapshot: &Snapshot) -> Option<&BTreeMap<String, String>> {
        let (then, ids) = self.column_ids.get(&table.name)?;
        let was_restored = || snapshot.past.of(table.id).is_some_and(|it| it.former_ids().contains(then));
        (*then == table.id || was_restored()).then_some(ids)
    }

    /// The names in this table that have come to stand for other columns than when the view was made.
    pub fn reused_names(&self, table: &Table, snapshot: &Snapshot) -> BTreeSet<String> {
        let then = self.column_ids_of(table, snapshot);
        let reused = column_ids(table)
            .filter(|(name, id)| then.and_then(|it| it.get(name)).is_some_and(|it| it != id));
        reused
            .map(|(name, _)| name)
            .chain(self.reused.get(&table.name).into_iter().flatten().cloned())
            .collect()
    }

    /// Parts a text that may end with an origin, as [`View::backed_up`] writes one.
    pub fn split_from(text: &str) -> (&str, Option<Self>) {
        let parts = text.rsplit_once(ORIGIN);
        parts
            .and_then(|(sql, origin)| Some((sql, serde_json::from_str(origin).ok()?)))
            .unwrap_or((text, None))
    }

    /// A view's text from a backup. One of an earlier release gets a blank origin, which marks it as a stored view.
    pub fn ensure_in(text: &str) -> String {
        let (sql, origin) = Self::split_from(text);
        origin.unwrap_or_default().after(sql)
    }

    fn after(&self, sql: &str) -> String {
        format!("{sql}{ORIGIN}{}", serde_json::json!(self))
    }
}

impl Author {
    fn pinned(name: &str, names: impl IntoIterator<Item = String>, snapshot: &Snapshot) -> Self {
        let read = names.into_iter().filter(|name| snapshot.may_read(name));
        let read = read.filter_map(|name| identity(&name, snapshot).map(|it| (name, it))).collect();
        Self::Pinned(Pins { name: name.into(), read })
    }
}

/// Each column's name and id.
fn column_ids(table: &Table) -> impl Iterator<Item = (String, String)> {
    table.schema.fields().iter().enumerate().filter_map(|(place, column)| {
        let (marked, bare) = (with_column_id(place, column), without_column_id(column));
        let (_, id) = marked.metadata().iter().find(|(key, _)| !bare.metadata().contains_key(*key))?;
        Some((column.name().clone(), id.clone()))
    })
}

impl Snapshot {
    /// The next entry that must land before this one. None of them opens anything.
    pub(crate) fn pin_before(&self, change: &Change) -> Option<Change> {
        let columns = || change.parts().iter().find_map(|part| self.pin_columns_before(part));
        self.pin_author_before(change)
            .or_else(columns)
            .or_else(|| self.grants_before(change).map(Change::Access))
    }

    /// A view must know its table's columns by their ids before their names can change, and which have before the table goes.
    fn pin_columns_before(&self, part: &Change) -> Option<Change> {
        let (table, may_rename, goes) = match part {
            Change::Alter(it) if !it.only_adds_columns() => {
                (&it.table.name, true, it.table.name != it.becomes.name)
            }
            Change::Revert(it) => (&it.name, true, false),
            Change::ReplaceTable(it) => (&it.table.name, false, true),
            Change::DropTable { name } => (name, false, true),
            _ => return None,
        };
        let table = self.tables.get(table)?;
        self.views.iter().find_map(|(name, view)| {
            let mut origin = view.origin.as_ref().filter(|it| it.columns.contains_key(&table.name))?.clone();
            if may_rename && origin.column_ids_of(table, self).is_none() {
                origin.column_ids.insert(table.name.clone(), (table.id, column_ids(table).collect()));
            }
            let reused = origin.reused_names(table, self);
            if goes && !reused.is_empty() {
                origin.reused.insert(table.name.clone(), reused);
            }
            let view =
                View { origin: Some(origin).filter(|it| Some(it) != view.origin.as_ref()), ..view.clone() };
            view.origin.is_some().then(|| Change::CreateView { name: name.clone(), view, or_replace: true })
        })
    }

    fn pin_author_before(&self, change: &Change) -> Option<Change> {
        use Change::{Access, Alter, Correct, CreateTable, CreateView, DropTable, DropView, Load, Publish};
        let may_matter = matches!(
            change,
            Access(_)
                | Alter(_)
                | Correct { .. }
                | CreateTable(_)
                | CreateView { .. }
                | DropTable { .. }
                | DropView { .. }
                | Load { .. }
                | Publish(_)
                | Change::Together(_)
                | Change::ReplaceTable(_)
                | Change::Revert(_)
                | Change::Schema(_)
        );
        let mut views = may_matter.then(|| self.views.iter())?;
        let (name, view) =
            views.find(|(_, view)| view.author == Author::Unrecorded || view.origin.is_none())?;
        let view = View { origin: Some(view.origin_in(self)), ..view.clone() };
        let view = if view.author == Author::Unrecorded { view.distrusted(self) } else { view };
        Some(CreateView { name: name.clone(), view, or_replace: true })
    }
}

fn identity(name: &str, snapshot: &Snapshot) -> Option<u64> {
    snapshot.views.get(name).map(View::identity).or_else(|| snapshot.tables.get(name).map(|table| table.id))
}

impl From<View> for String {
    fn from(View { sql, meaning, origin, author, .. }: View) -> Self {
        let sql = origin.map(|it| it.after(&sql)).unwrap_or(sql);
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
        let (sql, origin) = Origin::split_from(sql);
        Self { sql: sql.into(), meaning, origin, author, names: OnceLock::new() }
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
            let origin =
                Some(Origin { columns: [("t".into(), vec![ORIGIN.into()])].into(), ..Origin::default() });
            let sql = format!("SELECT '{ORIGIN}' FROM t");
            let view = View { sql, meaning: Some(7), origin, author, names: OnceLock::new() };
            let again: View = postcard::from_bytes(&postcard::to_stdvec(&view).unwrap()).unwrap();
            assert_eq!((again.sql, again.meaning, again.author), (view.sql, view.meaning, view.author));
            assert_eq!(again.origin, view.origin);
        }
    }
}

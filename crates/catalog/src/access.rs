//! What the catalog knows about people: who may read what, each one's settings, and the queries that they saved.
//!
//! It keeps no list of people. A *grantee* is any name: a user's, a group's, or [`PUBLIC`]. Tables are known here
//! by name too, so one can be closed before its first load, and stays closed if it is dropped and made again.

use std::collections::{BTreeMap, BTreeSet};

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::exposure::narrowed;
use crate::names::{PUBLIC_SCHEMA, all_tables_in, personal_schema_of, schema_granted_by, schema_grants_of};
use crate::privileges::{WriteGrant, Writers};
use crate::revision::{is_staged_by_a_load, staged_for};
use crate::schemas::Schemas;

/// The group that everybody is in.
pub const PUBLIC: &str = "public";
/// A grantee that begins with one of these is only a user, or only a group.
pub const USER: &str = "user:";
pub const GROUP: &str = "group:";
/// The table in which the coordinators record what was asked of them. Only a grant that names it opens it.
pub const QUERY_HISTORY: &str = "query_history";

/// Every reader can save queries, and every coordinator keeps them all in memory.
const MOST_SAVED_BYTES_EACH: usize = 256 << 10;
const LARGEST: &str = "\n-- ballpark.saved.largest ";

pub type Grantees = BTreeSet<String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// Of the tables and views that no grant has named.
    pub default_readers: Grantees,
    pub readers: BTreeMap<String, Grantees>,
    pub settings: BTreeMap<(String, Setting), f64>,
    pub saved: Vec<SavedQuery>,
    /// A checkpoint stores this at its end, since earlier formats lack it.
    #[serde(skip)]
    pub writers: Writers,
    /// It is stored like `writers`.
    #[serde(skip)]
    pub schemas: Schemas,
}

/// Infinity means none, even if a group has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Until,
    Confidence,
    MaxQueries,
    /// In seconds.
    StatementTimeout,
    /// Only a user who is shut out has it, and it is always off. Its grantee is their [`login_name`].
    Login,
    /// In bytes.
    PrivateQuota,
}

/// What a user is shut out as. A provider may write an address in other capitals than an admin does, so those do not count.
pub fn login_name(user: &str) -> String {
    format!("{USER}{}", user.to_lowercase())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredQuery", into = "StoredQuery")]
pub struct SavedQuery {
    pub owner: String,
    pub name: String,
    pub sql: String,
    pub until: Option<f64>,
    /// How many groups `until` is about: a number, or `all`.
    pub largest: Option<String>,
    /// The rest of its rule for stopping, as one line of JSON.
    pub rule: Option<String>,
    /// The group that sees it too.
    pub team: Option<String>,
}

/// Catalogs and backups have no field for `largest` and `rule`, so they are a comment after the SQL, as a view's origin is. The comment is
/// written even if it is blank, so that none of the user's own is taken for it.
#[derive(Serialize, Deserialize)]
struct StoredQuery {
    owner: String,
    name: String,
    sql: String,
    until: Option<f64>,
    team: Option<String>,
}

impl From<SavedQuery> for StoredQuery {
    fn from(SavedQuery { owner, name, sql, until, largest, rule, team }: SavedQuery) -> Self {
        let rule = rule.map_or(String::new(), |rule| format!("\t{rule}"));
        Self { owner, name, sql: format!("{sql}{LARGEST}{}{rule}", largest.unwrap_or_default()), until, team }
    }
}

impl From<StoredQuery> for SavedQuery {
    fn from(StoredQuery { owner, name, sql, until, team }: StoredQuery) -> Self {
        let (sql, largest) = sql.rsplit_once(LARGEST).unwrap_or((&sql, ""));
        let (largest, rule) = largest.split_once('\t').unwrap_or((largest, ""));
        let [largest, rule] = [largest, rule].map(|it| (!it.is_empty()).then(|| it.into()));
        Self { owner, name, sql: sql.into(), until, largest, rule, team }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccessChange {
    /// With no `relations`, it is of every table and view, and of those to come.
    Grant {
        relations: Vec<String>,
        grantees: Vec<String>,
        may_read: bool,
    },
    Set {
        grantee: String,
        setting: Setting,
        value: Option<f64>,
    },
    Save(SavedQuery),
    Unsave {
        owner: String,
        name: String,
    },
    /// Whatever this cluster has already been told stands.
    Restore(BackedUpAccess),
    /// Closes each of these to all but its readers, unless it has been closed by name here. It is only read, in earlier entries.
    RestoreReaders(BTreeMap<String, Grantees>),
    GrantWrites(WriteGrant),
    /// Gives or takes CREATE on the schemas that its `relations` stand for.
    GrantCreate {
        relations: Vec<String>,
        grantees: Vec<String>,
        gives: bool,
    },
    /// Leaves each name only those of its readers who are of this audience.
    Narrow(BTreeMap<String, Grantees>),
    /// Gives the schema `public` grants apart from those on all tables. In an entry before this one, a grant on it is one on those.
    SetPublicApart,
}

/// An [`Access`] as JSON can hold it, which has only text for keys, and no infinity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackedUpAccess {
    default_readers: Grantees,
    readers: BTreeMap<String, Grantees>,
    settings: Vec<(String, Setting, Option<f64>)>,
    saved: Vec<SavedQuery>,
    /// Backups and entries of earlier releases end before this.
    #[serde(default, deserialize_with = "crate::history::if_present")]
    writers: Writers,
    /// Each with those who hold CREATE on it.
    #[serde(default, deserialize_with = "crate::history::if_present")]
    schemas: BTreeMap<String, Grantees>,
}

impl AccessChange {
    /// The tables and views that a GRANT or a REVOKE names, and then its grantees.
    pub fn names(&self) -> Option<(&[String], &[String])> {
        match self {
            Self::Grant { relations, grantees, .. }
            | Self::GrantCreate { relations, grantees, .. }
            | Self::GrantWrites(WriteGrant { relations, grantees, .. }) => Some((relations, grantees)),
            _ => None,
        }
    }

    /// The part of it that gives or takes SELECT.
    pub fn of_reading(&self) -> Option<Self> {
        match self.clone() {
            Self::GrantWrites(WriteGrant { relations, grantees, with_select: true, gives, .. }) => {
                Some(Self::Grant { relations, grantees, may_read: gives })
            }
            grant @ Self::Grant { .. } => Some(grant),
            _ => None,
        }
    }
}

impl AccessChange {
    /// The [`login_name`] of the user whom it shuts out.
    pub fn shuts_out(&self) -> Option<&str> {
        match self {
            Self::Set { grantee, setting: Setting::Login, value: Some(_) } => Some(grantee),
            _ => None,
        }
    }
}

impl BackedUpAccess {
    /// Returns them as a part that changes nothing else when it is restored.
    pub fn take_time_limits(&mut self) -> Option<Self> {
        let settings = Vec::from_iter(self.settings.extract_if(.., |it| it.1 == Setting::StatementTimeout));
        let (readers, saved, schemas) = Default::default();
        (!settings.is_empty()).then(|| Self {
            default_readers: [PUBLIC.into()].into(),
            readers,
            settings,
            saved,
            writers: Writers::default(),
            schemas,
        })
    }

    pub fn schemas(&self) -> impl Iterator<Item = &String> {
        self.schemas.keys()
    }

    /// Keeps its writers from the tables that a cluster has of its own.
    pub fn spare<'a>(&mut self, tables: impl Iterator<Item = &'a String>, own: &Writers) {
        // A restore's last step has only time limits, and must not give every table grants of its own.
        if self.writers.default.is_empty() && self.writers.named.is_empty() {
            return;
        }
        self.writers.named.extend(tables.map(|name| (name.clone(), own.of(name).clone())));
    }

    /// Leaves each of its names only the readers that the name has in a cluster with these grants too.
    pub fn narrow_to(&mut self, own: &Access) {
        let mut own = own.clone();
        self.schemas.keys().for_each(|schema| own.set_apart(schema));
        for (name, readers) in &mut self.readers {
            *readers = narrowed(readers, own.readers_of(name));
        }
    }

    /// Of those tables of a schema that have no grants of their own.
    pub fn readers_in(&self, schema: &str) -> &Grantees {
        self.readers.get(&all_tables_in(schema)).unwrap_or(&self.default_readers)
    }

    /// The names that are closed, whether or not anything bears them, each with its readers.
    pub fn closed(&self) -> impl Iterator<Item = (&String, &Grantees)> {
        self.readers.iter().filter(|(_, readers)| !readers.contains(PUBLIC))
    }
}

impl SavedQuery {
    pub fn bytes(&self) -> usize {
        let optional = [&self.team, &self.rule].into_iter().flatten().map(String::len).sum::<usize>();
        size_of::<Self>() + self.name.len() + self.sql.len() + optional
    }
}

impl Default for Access {
    fn default() -> Self {
        Self {
            default_readers: [PUBLIC.into()].into(),
            readers: [(QUERY_HISTORY.into(), Grantees::new())].into(),
            settings: BTreeMap::new(),
            saved: Vec::new(),
            writers: Writers::default(),
            schemas: Schemas::default(),
        }
    }
}

impl Access {
    pub fn is_shut_out(&self, user: &str) -> bool {
        !self.settings.is_empty() && self.settings.contains_key(&(login_name(user), Setting::Login))
    }

    pub fn readers_of(&self, relation: &str) -> &Grantees {
        static NOBODY: Grantees = Grantees::new();
        if personal_schema_of(relation).is_some() {
            return &NOBODY;
        }
        let of_schema = || schema_grants_of(relation).find_map(|it| self.readers.get(&it));
        self.named_readers(relation).or_else(of_schema).unwrap_or(&self.default_readers)
    }

    /// A new schema starts from the grants on all tables, unless its name has some from before.
    pub(crate) fn add_schema(&mut self, name: &str, creators: Grantees) {
        self.schemas.creators.entry(name.into()).or_insert(creators);
        self.set_apart(name);
    }

    fn set_apart(&mut self, name: &str) {
        self.readers.entry(all_tables_in(name)).or_insert_with(|| self.default_readers.clone());
        self.writers.named.entry(all_tables_in(name)).or_insert_with(|| self.writers.default.clone());
    }

    /// These names, and where one stands for a whole schema, those in it that have grants of their own.
    pub fn reached_by(&self, relations: &[String]) -> Vec<String> {
        let schemas = Vec::from_iter(relations.iter().filter_map(|name| schema_granted_by(name)));
        let named =
            self.readers.keys().chain(self.writers.named.keys()).filter(|it| schema_granted_by(it).is_none());
        let within = named.filter(|name| schemas.contains(&self.schemas.split(name).0));
        within.chain(relations).cloned().collect()
    }

    /// The same for a GRANT or a REVOKE. Only a grant that names the history opens it.
    fn changed_by(&self, relations: &[String], gives: bool) -> Vec<String> {
        let mut reached = self.reached_by(relations);
        reached.retain(|name| !gives || name != QUERY_HISTORY || relations.contains(name));
        reached
    }

    /// A staging table has the readers of the table that it is for. One that is only named like that may have its own.
    fn named_readers(&self, relation: &str) -> Option<&Grantees> {
        let relation = crate::tombstones_owner(staged_for(relation))
            .or(crate::tombstones_owner(relation))
            .unwrap_or(relation);
        let own = self.readers.get(relation).filter(|_| !is_staged_by_a_load(relation));
        own.or_else(|| self.readers.get(staged_for(relation)))
    }

    /// All the names to which something is given.
    pub fn grantees(&self) -> impl Iterator<Item = &String> {
        let readers = self.readers.values().chain([&self.default_readers]).flatten();
        let teams = self.saved.iter().filter_map(|query| query.team.as_ref());
        readers
            .chain(self.settings.keys().map(|(grantee, _)| grantee))
            .chain(teams)
            .chain(self.writers.grantees())
            .chain(self.schemas.creators.values().flatten())
    }

    pub fn after(&self, change: &AccessChange) -> Self {
        let mut next = self.clone();
        next.apply(change);
        next
    }

    pub fn backed_up(&self) -> BackedUpAccess {
        let Self { default_readers, readers, settings, saved, writers, schemas } = self.clone();
        let finite =
            |((grantee, setting), value): (_, f64)| (grantee, setting, value.is_finite().then_some(value));
        BackedUpAccess {
            default_readers,
            readers,
            settings: settings.into_iter().map(finite).collect(),
            saved,
            writers,
            schemas: schemas.creators,
        }
    }

    /// A closed table must not open by being renamed. A name that has grants of its own keeps them.
    pub(crate) fn follow_rename(&mut self, old: &str, new: &str) {
        self.writers.follow_rename(old, new);
        if let Some(readers) = self.named_readers(old).cloned() {
            self.readers.entry(new.into()).or_insert(readers);
        }
    }

    /// What must come before a change that names the schema `public`, or it would reach the schemas to come.
    pub(crate) fn setting_public_apart(&self, change: &AccessChange) -> Option<AccessChange> {
        let public = all_tables_in(PUBLIC_SCHEMA);
        let is_apart = self.readers.contains_key(&public) && self.writers.named.contains_key(&public);
        (change.names()?.0.contains(&public) && !is_apart).then_some(AccessChange::SetPublicApart)
    }

    pub fn check(&self, change: &AccessChange) -> Result<()> {
        let AccessChange::Save(new) = change else { return Ok(()) };
        let kept = self.saved.iter().filter(|old| old.owner == new.owner && old.name != new.name);
        if kept.chain([new]).map(SavedQuery::bytes).sum::<usize>() > MOST_SAVED_BYTES_EACH {
            let most = MOST_SAVED_BYTES_EACH >> 10;
            return Err(Error::user(
                Code::TooLarge,
                format!("each user may save {most} KiB of queries; delete some"),
            ));
        }
        Ok(())
    }

    pub(crate) fn apply(&mut self, change: &AccessChange) {
        match change {
            AccessChange::Grant { relations, grantees, may_read } => {
                let edit = |readers: &mut Grantees| match may_read {
                    true => readers.extend(grantees.iter().cloned()),
                    false => readers.retain(|reader| !grantees.contains(reader)),
                };
                for name in self.changed_by(relations, *may_read) {
                    let so_far = self.readers_of(&name).clone();
                    match name == all_tables_in(PUBLIC_SCHEMA) && !self.readers.contains_key(&name) {
                        true => edit(&mut self.default_readers),
                        false => edit(self.readers.entry(name).or_insert(so_far)),
                    }
                }
                if relations.is_empty() {
                    let named =
                        self.readers.iter_mut().filter(|(name, _)| !may_read || *name != QUERY_HISTORY);
                    named.map(|(_, readers)| readers).chain([&mut self.default_readers]).for_each(edit);
                }
            }
            AccessChange::GrantCreate { relations, grantees, gives } => {
                let named = Grantees::from_iter(grantees.iter().cloned());
                for schema in relations.iter().filter_map(|name| schema_granted_by(name)) {
                    if let Some(creators) = self.schemas.creators.get_mut(schema) {
                        *creators = if *gives { &*creators | &named } else { &*creators - &named };
                    }
                }
            }
            AccessChange::GrantWrites(grant) => {
                let relations = self.changed_by(&grant.relations, grant.gives);
                self.writers.apply(&WriteGrant { relations, ..grant.clone() });
                change.of_reading().inspect(|reading| self.apply(reading));
            }
            AccessChange::Set { grantee, setting, value: Some(value) } => {
                self.settings.insert((grantee.clone(), *setting), *value);
            }
            AccessChange::Set { grantee, setting, value: None } => {
                self.settings.remove(&(grantee.clone(), *setting));
            }
            AccessChange::Save(query) => {
                self.unsave(&query.owner, &query.name);
                self.saved.push(query.clone());
            }
            AccessChange::Unsave { owner, name } => self.unsave(owner, name),
            AccessChange::Restore(backup) => self.restore(backup.clone()),
            AccessChange::SetPublicApart => self.set_apart(PUBLIC_SCHEMA),
            AccessChange::Narrow(audiences) => {
                let wanted = audiences.iter().map(|(name, it)| (name, narrowed(self.readers_of(name), it)));
                let mut wanted = Vec::from_iter(wanted);
                // A table gets grants of its own only where those of its schema will not do.
                wanted.sort_by_key(|(name, _)| schema_granted_by(name).is_none());
                for (name, readers) in wanted {
                    if *self.readers_of(name) != readers {
                        self.readers.insert(name.clone(), readers);
                    }
                }
            }
            AccessChange::RestoreReaders(closed) => {
                for (name, readers) in closed {
                    if self.readers.get(name).is_none_or(|own| own.contains(PUBLIC)) {
                        self.readers.insert(name.clone(), readers.clone());
                    }
                }
            }
        }
    }

    fn restore(&mut self, backup: BackedUpAccess) {
        let BackedUpAccess { default_readers, readers, settings, saved, writers, schemas } = backup;
        self.writers.restore(writers);
        // The backup's grants may close what is open here, but must never open what is closed.
        if self.default_readers.contains(PUBLIC) {
            self.default_readers = default_readers;
            for (name, readers) in readers {
                self.readers.entry(name).or_insert(readers);
            }
        }
        for (name, creators) in schemas {
            self.add_schema(&name, creators);
        }
        for (grantee, setting, value) in settings {
            self.settings.entry((grantee, setting)).or_insert(value.unwrap_or(f64::INFINITY));
        }
        let own: BTreeSet<_> = self.saved.iter().map(|it| (it.owner.clone(), it.name.clone())).collect();
        self.saved.extend(saved.into_iter().filter(|it| !own.contains(&(it.owner.clone(), it.name.clone()))));
    }

    fn unsave(&mut self, owner: &str, name: &str) {
        self.saved.retain(|query| query.owner != owner || query.name != name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_query_is_stored_with_or_without_its_number_of_groups() {
        let stored = postcard::to_stdvec(&("ada", "q", "SELECT 1", Some(0.01), None::<String>)).unwrap();
        let older: SavedQuery = postcard::from_bytes(&stored).unwrap();
        assert_eq!((older.sql.as_str(), older.until, &older.largest), ("SELECT 1", Some(0.01), &None));

        for largest in [None, Some("all".into())] {
            let query = SavedQuery { sql: format!("SELECT 1{LARGEST}7"), largest, ..older.clone() };
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&query).unwrap()), Ok(query));
        }
    }

    /// A setting that was added before this one would let everybody back in.
    #[test]
    fn a_stored_catalog_knows_login_by_its_place() {
        assert_eq!(postcard::to_stdvec(&Setting::Login).unwrap(), [4]);
    }
}

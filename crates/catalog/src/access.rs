//! What the catalog knows about people: who may read what, each one's settings, and the queries that they saved.
//!
//! It keeps no list of people. A *grantee* is any name: a user's, a group's, or [`PUBLIC`]. Tables are known here
//! by name too, so one can be closed before its first load, and stays closed if it is dropped and made again.

use std::collections::{BTreeMap, BTreeSet};

use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::revision::{is_staged_by_a_load, staged_for};

/// The group that everybody is in.
pub const PUBLIC: &str = "public";
/// A grantee that begins with one of these is only a user, or only a group.
pub const USER: &str = "user:";
pub const GROUP: &str = "group:";
/// The table in which the coordinators record what was asked of them. Only a grant that names it opens it.
pub const QUERY_HISTORY: &str = "query_history";

/// Every reader can save queries, and every coordinator keeps them all in memory.
const MOST_SAVED_BYTES_EACH: usize = 256 << 10;

type Grantees = BTreeSet<String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// Of the tables and views that no grant has named.
    pub default_readers: Grantees,
    pub readers: BTreeMap<String, Grantees>,
    pub settings: BTreeMap<(String, Setting), f64>,
    pub saved: Vec<SavedQuery>,
}

/// Infinity means none, even if a group has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Setting {
    Until,
    Confidence,
    MaxQueries,
    /// In seconds.
    StatementTimeout,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedQuery {
    pub owner: String,
    pub name: String,
    pub sql: String,
    pub until: Option<f64>,
    /// The group that sees it too.
    pub team: Option<String>,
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
    /// Closes each of these to all but its readers, unless it has been closed by name here.
    RestoreReaders(BTreeMap<String, Grantees>),
}

/// An [`Access`] as JSON can hold it, which has only text for keys, and no infinity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackedUpAccess {
    default_readers: Grantees,
    readers: BTreeMap<String, Grantees>,
    settings: Vec<(String, Setting, Option<f64>)>,
    saved: Vec<SavedQuery>,
}

impl BackedUpAccess {
    /// Returns them as a part that changes nothing else when it is restored.
    pub fn take_time_limits(&mut self) -> Option<Self> {
        let settings = Vec::from_iter(self.settings.extract_if(.., |it| it.1 == Setting::StatementTimeout));
        let (readers, saved) = Default::default();
        (!settings.is_empty()).then(|| Self {
            default_readers: [PUBLIC.into()].into(),
            readers,
            settings,
            saved,
        })
    }

    /// The names that are closed, whether or not anything bears them, each with its readers.
    pub fn closed(&self) -> impl Iterator<Item = (&String, &Grantees)> {
        self.readers.iter().filter(|(_, readers)| !readers.contains(PUBLIC))
    }
}

impl SavedQuery {
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.name.len() + self.sql.len() + self.team.as_ref().map_or(0, String::len)
    }
}

impl Default for Access {
    fn default() -> Self {
        Self {
            default_readers: [PUBLIC.into()].into(),
            readers: [(QUERY_HISTORY.into(), Grantees::new())].into(),
            settings: BTreeMap::new(),
            saved: Vec::new(),
        }
    }
}

impl Access {
    pub fn readers_of(&self, relation: &str) -> &Grantees {
        self.named_readers(relation).unwrap_or(&self.default_readers)
    }

    /// A staging table has the readers of the table that it is for. One that is only named like that may have its own.
    fn named_readers(&self, relation: &str) -> Option<&Grantees> {
        let own = self.readers.get(relation).filter(|_| !is_staged_by_a_load(relation));
        own.or_else(|| self.readers.get(staged_for(relation)))
    }

    /// All the names to which something is given.
    pub fn grantees(&self) -> impl Iterator<Item = &String> {
        let readers = self.readers.values().chain([&self.default_readers]).flatten();
        let teams = self.saved.iter().filter_map(|query| query.team.as_ref());
        readers.chain(self.settings.keys().map(|(grantee, _)| grantee)).chain(teams)
    }

    pub fn after(&self, change: &AccessChange) -> Self {
        let mut next = self.clone();
        next.apply(change);
        next
    }

    pub fn backed_up(&self) -> BackedUpAccess {
        let Self { default_readers, readers, settings, saved } = self.clone();
        let finite =
            |((grantee, setting), value): (_, f64)| (grantee, setting, value.is_finite().then_some(value));
        BackedUpAccess {
            default_readers,
            readers,
            settings: settings.into_iter().map(finite).collect(),
            saved,
        }
    }

    /// A closed table must not open by being renamed. A name that has grants of its own keeps them.
    pub(crate) fn follow_rename(&mut self, old: &str, new: &str) {
        if let Some(readers) = self.named_readers(old).cloned() {
            self.readers.entry(new.into()).or_insert(readers);
        }
    }

    /// Grants outlive their tables, so those of the new name may have been meant for another.
    pub fn require_no_new_readers(&self, old: &str, new: &str) -> Result<()> {
        let (Some(now), Some(then)) = (self.named_readers(old), self.readers.get(new)) else { return Ok(()) };
        if now.contains(PUBLIC) || then.is_subset(now) {
            return Ok(());
        }
        let what = format!("the name {new} has grants of its own, to some who may not read {old}");
        Err(Error::user(
            "bad_request",
            format!("{what}; revoke those, or grant them {old} first, as SHOW GRANTS has them"),
        ))
    }

    /// The changes that leave a new table only those of its name's readers who may read all its `sources`.
    pub fn closing_copy<'a>(
        &self,
        copy: &str,
        sources: impl IntoIterator<Item = &'a String>,
    ) -> Vec<AccessChange> {
        let before = self.readers_of(copy);
        let all = sources.into_iter().map(|source| self.readers_of(source)).chain([before]);
        let closed = all.filter(|readers| !readers.contains(PUBLIC)).cloned();
        let Some(after) = closed.reduce(|a, b| &a & &b) else { return Vec::new() };
        let changes = [(before - &after, false), (&after - before, true)].into_iter();
        let grant = |(grantees, may_read)| AccessChange::Grant {
            relations: vec![copy.into()],
            grantees: Vec::from_iter(grantees),
            may_read,
        };
        changes.filter(|(grantees, _)| !grantees.is_empty()).map(grant).collect()
    }

    pub fn check(&self, change: &AccessChange) -> Result<()> {
        let AccessChange::Save(new) = change else { return Ok(()) };
        let kept = self.saved.iter().filter(|old| old.owner == new.owner && old.name != new.name);
        if kept.chain([new]).map(SavedQuery::bytes).sum::<usize>() > MOST_SAVED_BYTES_EACH {
            let most = MOST_SAVED_BYTES_EACH >> 10;
            return Err(Error::user(
                "too_large",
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
                for name in relations {
                    let so_far = self.readers_of(name).clone();
                    edit(self.readers.entry(name.clone()).or_insert(so_far));
                }
                if relations.is_empty() {
                    let named =
                        self.readers.iter_mut().filter(|(name, _)| !may_read || *name != QUERY_HISTORY);
                    named.map(|(_, readers)| readers).chain([&mut self.default_readers]).for_each(edit);
                }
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
            AccessChange::RestoreReaders(closed) => {
                for (name, readers) in closed {
                    if self.readers.get(name).is_none_or(|own| own.contains(PUBLIC)) {
                        self.readers.insert(name.clone(), readers.clone());
                    }
                }
            }
        }
    }

    fn restore(&mut self, BackedUpAccess { default_readers, readers, settings, saved }: BackedUpAccess) {
        // The backup's grants may close what is open here, but must never open what is closed.
        if self.default_readers.contains(PUBLIC) {
            self.default_readers = default_readers;
            for (name, readers) in readers {
                self.readers.entry(name).or_insert(readers);
            }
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

//! What new rows may be copies of. They were let into their table by the rights of their time, so those must last until the commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballpark_catalog::{Grantees, Snapshot, is_personal_to, is_within, staged_for};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::may_name;

use super::Caller;

#[derive(Clone, Debug, Default)]
pub struct Sources {
    /// Tables and views, each with the readers that it had.
    readers: BTreeMap<String, Grantees>,
    /// Those of them that the copier could read, each with any view that lent it to them.
    read: BTreeSet<(String, Option<String>)>,
    copier: Option<Arc<Caller>>,
    /// Of rows that come from a backup: the names that their table had then, and has had since.
    restored: Vec<String>,
}

impl Sources {
    /// Of rows that were read from these tables, through any view.
    pub fn of<'a>(
        tables: impl Iterator<Item = &'a String>,
        copier: &Caller,
        planned_on: &'a Snapshot,
    ) -> Self {
        let (mut names, mut views) = (Vec::from_iter(tables), Vec::from_iter(planned_on.views.iter()));
        let (mut readers, mut read) = (BTreeMap::new(), BTreeSet::new());
        while let Some(name) = names.pop() {
            names.extend(views.extract_if(.., |(_, view)| may_name(view, name)).map(|(name, _)| name));
            readers.insert(name.clone(), planned_on.access.readers_of(name).clone());
            if copier.may_read(&planned_on.access, name) {
                read.insert((name.clone(), None));
            } else {
                let lending = planned_on
                    .views
                    .iter()
                    .filter(|(_, it)| may_name(it, name) && it.lends(name, planned_on));
                read.extend(lending.map(|(view, _)| (name.clone(), Some(view.clone()))));
            }
        }
        let copier = Caller { transaction: None, copied: Self::default(), ..copier.clone() };
        Self { readers, read, copier: Some(copier.into()), restored: Vec::new() }
    }

    pub fn restored_from(names: Vec<String>) -> Self {
        Self { restored: names, ..Self::default() }
    }

    pub(super) fn are_restored(&self) -> bool {
        !self.restored.is_empty()
    }

    pub fn add(&mut self, more: &Self) {
        for (name, readers) in &more.readers {
            self.readers.entry(name.clone()).or_default().extend(readers.iter().cloned());
        }
        self.read.extend(more.read.iter().cloned());
        self.copier = more.copier.clone().or(self.copier.take());
    }

    pub fn contains(&self, name: &str) -> bool {
        self.readers.contains_key(name)
    }

    /// Fails if any has been closed to somebody, or if the copier could no longer read it.
    pub(crate) fn require_same_readers(&self, now: &Snapshot) -> Result<()> {
        let Some(copier) = self.copier.as_ref().filter(|_| !self.readers.is_empty()) else { return Ok(()) };
        let (copier, now) = (copier.again()?, Arc::new(now.clone()));
        let is_lost = |(name, view): &(String, Option<String>)| {
            let lends =
                |view| now.views.get(view).is_none_or(|it| it.lends(name, &copier.sight_of(&now, &now)));
            !copier.may_read(&now.access, name) && !view.as_ref().is_some_and(lends)
        };
        let is_closed = |(name, then): (&String, &Grantees)| !is_within(then, now.access.readers_of(name));
        if self.readers.iter().any(is_closed) || self.read.iter().any(is_lost) {
            return Err(revoked());
        }
        Ok(())
    }

    /// A restore has narrowed its table's name beforehand, but any grant may have changed since.
    pub(super) fn require_closed_as_far(&self, table: &str, caller: &Caller, now: &Snapshot) -> Result<()> {
        let audience_of = |name| now.access.audience_of(name);
        let is_opened = |name| !is_within(&audience_of(staged_for(table)), &audience_of(name));
        let opens =
            self.restored.iter().map(String::as_str).any(is_opened) && !is_personal_to(table, &caller.name);
        if opens { Err(revoked()) } else { Ok(()) }
    }
}

fn revoked() -> Error {
    Error::user(Code::Overtaken, "a grant on what it has copied was revoked, so it changed nothing")
}

//! What new rows may be copies of. They were let into their table by the grants of their time, so those must last until the commit.

use std::collections::{BTreeMap, BTreeSet};

use ballpark_catalog::{PUBLIC, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::may_name;

/// Tables and views, each with the readers that it had.
#[derive(Clone, Debug, Default)]
pub struct Sources(BTreeMap<String, BTreeSet<String>>);

impl Sources {
    /// Of rows that were read from these tables, through any view.
    pub fn of<'a>(tables: impl Iterator<Item = &'a String>, planned_on: &'a Snapshot) -> Self {
        let (mut names, mut views) = (Vec::from_iter(tables), Vec::from_iter(planned_on.views.iter()));
        let mut sources = BTreeMap::new();
        while let Some(name) = names.pop() {
            names.extend(views.extract_if(.., |(_, view)| may_name(view, name)).map(|(name, _)| name));
            sources.insert(name.clone(), planned_on.access.readers_of(name).clone());
        }
        Self(sources)
    }

    pub fn add(&mut self, more: &Self) {
        for (name, readers) in &more.0 {
            self.0.entry(name.clone()).or_default().extend(readers.iter().cloned());
        }
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub(crate) fn require_same_readers(&self, now: &Snapshot) -> Result<()> {
        let has_lost_one = |(name, then): (&String, &BTreeSet<String>)| {
            let readers = now.access.readers_of(name);
            !readers.contains(PUBLIC) && !then.is_subset(readers)
        };
        if self.0.iter().any(has_lost_one) {
            let message = "a grant on what it has copied was revoked, so it changed nothing";
            return Err(Error::user(Code::Overtaken, message));
        }
        Ok(())
    }
}

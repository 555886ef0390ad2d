//! What a load found out about its columns that their types do not say, and that a later load must respect.
//!
//! A load's findings follow the version of its first file in the table's record of files. So they come and go with its rows,
//! whether those are staged, replaced, undone or restored.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// No version has one.
const MARK: char = '\n';

/// Each but the last names its column first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// It was made VARCHAR for want of any value.
    Untyped(String),
    /// Its numbers were guessed from strings like `"1.9"`.
    MaybeVersions(String),
    /// Its values or a flag have since borne out its type.
    Settled(String),
    /// Its amounts had this currency or percent sign.
    Unit(String, String),
    /// A hash of how numbers and dates were read. The parts of one load must agree in it.
    Notations(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings(pub(crate) BTreeSet<Finding>);

impl Findings {
    /// All that these versions carry.
    pub fn recorded<'a>(versions: impl Iterator<Item = &'a String>) -> Self {
        let read = |version: &String| serde_json::from_str::<Self>(version.split_once(MARK)?.1).ok();
        Self(versions.filter_map(read).flat_map(|it| it.0).collect())
    }

    /// Those that hold of a table even once all its rows are replaced.
    pub fn of_types(mut self) -> Self {
        self.0.retain(|it| !matches!(it, Finding::Unit(..)));
        self
    }

    /// What a load is to record. It repeats the `earlier` findings only if it `displaces` the record of them.
    pub fn beside(mut self, earlier: &Self, displaces: bool) -> Self {
        self.0
            .extend(earlier.0.iter().filter(|it| displaces && !matches!(it, Finding::Notations(_))).cloned());
        self
    }

    pub(crate) fn after(&self, version: &str) -> String {
        if self.0.is_empty() { version.into() } else { format!("{version}{MARK}{}", serde_json::json!(self)) }
    }

    /// Whether the type of a column is still in this doubt.
    pub(crate) fn has_open(&self, doubt: fn(String) -> Finding, column: &str) -> bool {
        self.0.contains(&doubt(column.into())) && !self.0.contains(&Finding::Settled(column.into()))
    }

    pub(crate) fn unit_of(&self, column: &str) -> Option<&str> {
        self.0.iter().find_map(|it| match it {
            Finding::Unit(name, unit) if name == column => Some(unit.as_str()),
            _ => None,
        })
    }
}

pub(crate) fn without_findings(recorded: &str) -> &str {
    recorded.split_once(MARK).map_or(recorded, |(version, _)| version)
}

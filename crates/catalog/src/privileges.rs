//! Who has been granted INSERT, UPDATE or DELETE on which table. As with reading, tables are known by name.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::names::{PUBLIC_SCHEMA, all_tables_in, schema_grants_of};
use crate::staged_for;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Privilege {
    Insert,
    Update,
    Delete,
}

impl Privilege {
    pub const ALL: [Self; 3] = [Self::Insert, Self::Update, Self::Delete];

    /// As SQL spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Insert => "INSERT",
            Self::Update => "UPDATE",
            Self::Delete => "DELETE",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }
}

/// Each privilege with one of its grantees.
pub type Grants = BTreeSet<(Privilege, String)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Writers {
    /// On the tables that no grant has named.
    pub default: Grants,
    pub named: BTreeMap<String, Grants>,
}

/// A GRANT or a REVOKE that names INSERT, UPDATE or DELETE.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteGrant {
    /// With none, it is of every table, and of those to come.
    pub relations: Vec<String>,
    pub grantees: Vec<String>,
    pub privileges: Vec<Privilege>,
    /// Whether it names SELECT too.
    pub with_select: bool,
    /// If not, it is a REVOKE.
    pub gives: bool,
}

impl Writers {
    /// A staging table has the writers of the table that it is for.
    pub fn of(&self, table: &str) -> &Grants {
        let of_schema = || schema_grants_of(table).find_map(|it| self.named.get(&it));
        self.named.get(staged_for(table)).or_else(of_schema).unwrap_or(&self.default)
    }

    pub fn grantees(&self) -> impl Iterator<Item = &String> {
        self.named.values().chain([&self.default]).flatten().map(|(_, grantee)| grantee)
    }

    pub(crate) fn apply(&mut self, WriteGrant { relations, grantees, privileges, gives, .. }: &WriteGrant) {
        let pairs = privileges.iter().flat_map(|&it| grantees.iter().map(move |to| (it, to.clone())));
        let named = Grants::from_iter(pairs);
        let edit = |grants: &mut Grants| *grants = if *gives { &*grants | &named } else { &*grants - &named };
        for name in relations {
            let so_far = self.of(name).clone();
            match *name == all_tables_in(PUBLIC_SCHEMA) && !self.named.contains_key(name) {
                true => edit(&mut self.default),
                false => edit(self.named.entry(name.clone()).or_insert(so_far)),
            }
        }
        if relations.is_empty() {
            self.named.values_mut().chain([&mut self.default]).for_each(edit);
        }
    }

    /// A name that has grants of its own keeps them.
    pub(crate) fn follow_rename(&mut self, old: &str, new: &str) {
        if let Some(grants) = self.named.get(old).cloned() {
            self.named.entry(new.into()).or_insert(grants);
        }
    }

    /// Whatever this cluster has already been told stands.
    pub(crate) fn restore(&mut self, backup: Self) {
        if self.default.is_empty() {
            self.default = backup.default;
        }
        for (name, grants) in backup.named {
            self.named.entry(name).or_insert(grants);
        }
    }
}

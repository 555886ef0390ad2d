//! Who is asking. The server authenticates; the coordinator decides what that caller may do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ballpark_catalog::{
    Access, Clock, Fingerprint, GROUP, Issuer, PUBLIC, Privilege, QUERY_HISTORY, SearchPath, Setting,
    Snapshot, USER, Viewer, personal_schema_of, private_schema, staged_for, tombstones_owner,
};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::{Credential, Directory};

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Runs queries, and sees and cancels its own.
    Reader,
    /// Creates tables and loads rows.
    Loader,
    /// Reads every table, drops tables, runs the cluster, and sees and cancels every query.
    Admin,
}

/// Names a snapshot without keeping it, so a client that idles in a transaction holds up no sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotId {
    pub version: u64,
    pub fingerprint: Fingerprint,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub name: String,
    pub role: Role,
    pub groups: Vec<String>,
    /// Whether the name by itself could be a group's, so that only `user:NAME` is this user. It is settled anew each time
    /// that a token is shown.
    #[serde(skip)]
    pub needs_prefix: bool,
    /// Present for a statement that may be one of several which take effect together.
    #[serde(skip)]
    pub transaction: Option<crate::transaction::InTransaction>,
    /// What the rows that their statement stores were read from.
    #[serde(skip)]
    pub copied: super::Sources,
    /// Present if their statement has an id. It enters the catalog with the statement's change.
    #[serde(skip)]
    pub statement: Option<ballpark_catalog::StatementRecord>,
    #[serde(skip)]
    pub issuer: Issuer,
    /// What was known of the other users when this one's token was shown.
    #[serde(skip)]
    pub directory: Option<Directory>,
    /// `None` for the cluster itself.
    #[serde(skip)]
    pub credential: Option<Credential>,
    /// Where its request came from, for the history.
    #[serde(skip)]
    pub address: Option<String>,
    /// The limit that the caller's connection has set itself. It cannot lift the one that an admin has set.
    #[serde(skip)]
    pub statement_timeout: Option<Duration>,
    /// What the caller's statements read in place of the newest snapshot, in a transaction that changes nothing.
    #[serde(skip)]
    pub snapshot: Option<SnapshotId>,
    #[serde(skip)]
    pub clock: Clock,
    /// That of the caller's connection. [`Self::sight_of`] adds their private schema.
    #[serde(skip)]
    pub search_path: Arc<SearchPath>,
}

impl Caller {
    pub fn new(name: &str, role: Role) -> Self {
        Self {
            name: name.into(),
            role,
            groups: Vec::new(),
            needs_prefix: false,
            transaction: None,
            copied: Default::default(),
            statement: None,
            address: None,
            issuer: Issuer::default(),
            directory: None,
            credential: None,
            statement_timeout: None,
            snapshot: None,
            clock: Clock::default(),
            search_path: Arc::default(),
        }
    }

    /// What `now()` is in a statement that was asked then. It stands still in a transaction.
    pub fn now(&self, asked: SystemTime) -> SystemTime {
        self.clock.now.unwrap_or(asked)
    }

    /// Whether what is given to `grantee` is given to this caller.
    pub fn is(&self, grantee: &str) -> bool {
        grantee == PUBLIC || self.is_user(grantee) || self.is_in_group(grantee)
    }

    fn is_user(&self, grantee: &str) -> bool {
        let may_be_one = !grantee.starts_with(GROUP) && !self.needs_prefix && grantee != PUBLIC;
        grantee.strip_prefix(USER).or(may_be_one.then_some(grantee)) == Some(&self.name)
    }

    /// What a grant or a setting must call this user.
    pub fn grantee(&self) -> String {
        format!("{}{}", if self.needs_prefix { USER } else { "" }, self.name)
    }

    /// At many providers anybody may make a group, and call it by somebody's address.
    fn is_in_group(&self, grantee: &str) -> bool {
        let may_be_one = !grantee.starts_with(USER) && !grantee.contains('@') && grantee != PUBLIC;
        let group = grantee.strip_prefix(GROUP).or(may_be_one.then_some(grantee));
        group.is_some_and(|group| self.groups.iter().any(|own| own == group))
    }

    /// What a statement of this caller's is planned on. The grants are those of `latest`.
    pub fn sight_of(&self, snapshot: &Snapshot, latest: &Arc<Snapshot>) -> Arc<Snapshot> {
        let path =
            SearchPath { private: Some(private_schema(&self.name)), ..SearchPath::clone(&self.search_path) };
        Snapshot { search_path: path.into(), ..snapshot.clone() }
            .seen_by(Arc::new(self.clone()), latest.clone())
    }

    /// Whether it is this user's private schema, or this connection's temporary one.
    fn is_own_schema(&self, schema: &str) -> bool {
        schema == private_schema(&self.name) || self.search_path.temporary.as_deref() == Some(schema)
    }

    /// Whether they may create, change and drop the tables of a schema, whatever their role.
    pub fn manages_schema(&self, access: &Access, schema: &str) -> bool {
        self.is_own_schema(schema)
            || access.schemas.creators.get(schema).is_some_and(|all| all.iter().any(|it| self.is(it)))
    }

    fn manages(&self, access: &Access, table: &str) -> bool {
        self.manages_schema(access, access.schemas.split(table).0)
    }

    /// As [`Self::require`], for what is done to one table or view. Whoever manages its schema needs no role.
    pub fn require_on(&self, access: &Access, table: &str, role: Role, action: &str) -> Result<()> {
        if self.manages(access, table) { Ok(()) } else { self.require(role, action) }
    }

    /// Before a table is dropped or replaced.
    pub fn require_drop(&self, table: &str, now: &Snapshot) -> Result<()> {
        let owner = now.tables.get(table).and_then(|table| now.access.schemas.owners.get(&table.id));
        let role = if owner == Some(&self.name) { Role::Loader } else { Role::Admin };
        self.require_on(&now.access, table, role, "drop tables that others have made")
    }

    /// NOLOGIN shuts a user out. So does a `max_queries` of 0, which may be a group's, though it ends no session and stops no view.
    pub fn require_not_shut_out(&self, access: &Access) -> Result<()> {
        let name = &self.name;
        if access.is_shut_out(name) {
            let advice = format!("an admin can let them back in: ALTER USER \"{name}\" LOGIN");
            return Err(Error::user(Code::Forbidden, format!("{name} is shut out; {advice}")));
        }
        if self.setting(access, Setting::MaxQueries) != Some(0.0) {
            return Ok(());
        }
        let advice = format!("ask an admin for ALTER USER \"{}\" SET max_queries", self.grantee());
        Err(Error::user(Code::TooManyQueries, format!("{name} is shut out, by a max_queries of 0; {advice}")))
    }

    pub fn may_read(&self, access: &Access, relation: &str) -> bool {
        self.role == Role::Admin
            || personal_schema_of(relation).is_some_and(|it| self.is_own_schema(it))
            || access.readers_of(relation).iter().any(|reader| self.is(reader))
    }

    pub fn require_read(&self, access: &Access, relation: &str) -> Result<()> {
        if self.may_read(access, relation) {
            return Ok(());
        }
        let name = &self.name;
        if personal_schema_of(relation).is_some() {
            let message = format!("{name} may not read the tables of another user or connection");
            return Err(Error::user(Code::Forbidden, message));
        }
        let granted = tombstones_owner(relation).unwrap_or(relation);
        let advice =
            format!("an admin can allow it: GRANT SELECT ON \"{granted}\" TO \"{}\"", self.grantee());
        Err(Error::user(Code::Forbidden, format!("{name} may not read {relation}; {advice}")))
    }

    /// Besides whatever role the change takes.
    pub fn require_write(&self, access: &Access, relation: &str) -> Result<()> {
        if relation == QUERY_HISTORY {
            self.require(Role::Admin, "do more than read the history of queries")?;
        }
        if tombstones_owner(staged_for(relation)).is_some() {
            self.require(Role::Admin, "change the deleted keys of a table")?;
        }
        self.require_read(access, relation)
    }

    /// Whether their role or a grant gives it. Using it also takes what [`Self::require_write`] asks for, so a writer can
    /// learn nothing from a condition, a count or an error that they could not have selected.
    pub fn has_privilege(&self, access: &Access, table: &str, privilege: Privilege) -> bool {
        let role = if privilege == Privilege::Insert { Role::Loader } else { Role::Admin };
        self.role >= role
            || self.manages(access, table)
            || access.writers.of(table).iter().any(|(it, to)| *it == privilege && self.is(to))
    }

    pub fn require_privileges(&self, access: &Access, table: &str, privileges: &[Privilege]) -> Result<()> {
        let lacking = privileges.iter().filter(|&&it| !self.has_privilege(access, table, it));
        let lacking = lacking.map(|it| it.name()).collect::<Vec<_>>().join(", ");
        if lacking.is_empty() {
            return Ok(());
        }
        let (name, table) = (&self.name, staged_for(table));
        let role = if lacking == Privilege::Insert.name() { "loader" } else { "admin" };
        let grant = format!("GRANT {lacking} ON \"{table}\" TO \"{}\"", self.grantee());
        Err(Error::user(
            Code::Forbidden,
            format!("{name} may not change {table} so: that takes the {role} role, or {grant}"),
        ))
    }

    /// Before rows are added by any kind of load. A grant is for a table that exists, and only a loader creates one.
    pub fn require_load(&self, table: &str, latest: &Arc<Snapshot>) -> Result<()> {
        self.require_privileges(&latest.access, table, &[Privilege::Insert])?;
        ballpark_sql::require_writable(table, &self.sight_of(latest, latest))?;
        match latest.tables.contains_key(staged_for(table)) {
            true => Ok(()),
            false => self.require_on(&latest.access, table, Role::Loader, "create tables"),
        }
    }

    /// The snapshot without what this caller may not read, for lists of tables.
    pub fn visible(&self, snapshot: &Snapshot) -> Arc<Snapshot> {
        let tables =
            snapshot.tables.clone().into_iter().filter(|(name, _)| self.may_read(&snapshot.access, name));
        let mut views = snapshot.views.as_ref().clone();
        views.retain(|name, _| self.may_read(&snapshot.access, name));
        Arc::new(Snapshot { tables: tables.collect(), views: views.into(), ..snapshot.clone() })
    }

    /// The caller's own value, or else the largest of their groups', or else everybody's.
    pub fn setting(&self, access: &Access, setting: Setting) -> Option<f64> {
        let of = |applies: &dyn Fn(&str) -> bool| {
            let given = access.settings.iter().filter(|((to, it), _)| *it == setting && applies(to));
            given.map(|(_, value)| *value).reduce(f64::max)
        };
        let own = of(&|to| self.is_user(to)).or_else(|| of(&|to| self.is_in_group(to)));
        let value = own.or_else(|| of(&|to| to == PUBLIC));
        // A limit under the bare name may be meant for this user or a group of theirs, and may be all that shuts them out. So it holds, but
        // lifts no other. SQL puts a name that has no quotes in lower case.
        let is_limit = matches!(setting, Setting::MaxQueries | Setting::StatementTimeout);
        let is_in_doubt = is_limit && of(&|to| self.is_user(to)).is_none();
        let is_set = |group: &String| of(&|to| to.strip_prefix(GROUP).unwrap_or(to) == group).is_some();
        let is_name = |to: &str| {
            to == self.name
                || to == self.name.to_lowercase()
                || self.groups.iter().any(|group| group.to_lowercase() == to && !is_set(group))
        };
        let doubtful = of(&|to| is_in_doubt && is_name(to) && to != PUBLIC && !self.is_in_group(to));
        let asked = self.statement_timeout.filter(|_| setting == Setting::StatementTimeout);
        value
            .into_iter()
            .chain(doubtful)
            .chain(asked.map(|it| it.as_secs_f64()))
            .reduce(f64::min)
            .filter(|value| value.is_finite())
    }

    /// Refuses, with the code `forbidden`, a caller below `role`. `action` completes "may not ...".
    pub fn require(&self, role: Role, action: &str) -> Result<()> {
        if self.role >= role {
            return Ok(());
        }
        let role = format!("{role:?}").to_lowercase();
        Err(Error::user(
            Code::Forbidden,
            format!("{} may not {action}: that takes the {role} role", self.name),
        ))
    }

    /// Whether this caller may see, cancel and resume the queries of `owner`.
    pub fn oversees(&self, owner: &str) -> bool {
        self.role == Role::Admin || self.name == owner
    }
}

/// Whether whoever writes one of these grantees may mean the other.
pub(super) fn may_be_the_same(one: &str, other: &str) -> bool {
    let (one, other) = (&one.to_lowercase(), &other.to_lowercase());
    let bare = |name: &str| name.strip_prefix(USER).or(name.strip_prefix(GROUP)).unwrap_or(name).to_owned();
    let has = |prefix| one.starts_with(prefix) || other.starts_with(prefix);
    bare(one) == bare(other) && !(has(USER) && has(GROUP))
}

impl Viewer for Caller {
    fn limited_name(&self) -> Option<&str> {
        (self.role != Role::Admin).then_some(&self.name)
    }

    fn grantees(&self) -> BTreeSet<String> {
        let names = self.groups.iter().chain([&self.name]);
        let spellings = names.flat_map(|name| ["", USER, GROUP].map(|prefix| format!("{prefix}{name}")));
        spellings.filter(|grantee| self.is(grantee)).collect()
    }

    fn name(&self) -> &str {
        &self.name
    }

    fn clock(&self) -> Clock {
        self.clock.clone()
    }

    fn issuer(&self) -> Issuer {
        self.issuer
    }

    fn still_reaches(&self, grantee: &str, user: &str, issuer: Option<Issuer>) -> Option<bool> {
        self.directory.as_ref().map_or(Some(true), |directory| directory.still_reaches(grantee, user, issuer))
    }

    fn require_read(&self, access: &Access, relation: &str) -> Result<()> {
        Self::require_read(self, access, relation)
    }

    fn require_write(&self, access: &Access, relation: &str) -> Result<()> {
        Self::require_write(self, access, relation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_cannot_pass_for_a_user_nor_a_user_for_a_group() {
        let groups = ["hr", "ada@example.com", "user:bo"].map(String::from).into();
        let eve = Caller { groups, ..Caller::new("eve", Role::Reader) };
        let given = ["eve", "user:eve", "hr", "group:hr", "group:ada@example.com", PUBLIC];
        assert!(given.iter().all(|grantee| eve.is(grantee)));
        assert!(
            !["ada@example.com", "user:bo", "user:hr", "group:eve"].iter().any(|grantee| eve.is(grantee))
        );
        assert!(!Caller::new("group:hr", Role::Reader).is("group:hr"));
    }
}

//! Who is asking. The server authenticates; the coordinator decides what that caller may do.

use std::collections::BTreeSet;
use std::sync::Arc;

use std::time::Duration;

use ballpark_catalog::{
    Access, Clock, GROUP, Issuer, PUBLIC, QUERY_HISTORY, Setting, Snapshot, USER, Viewer,
};
use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Credential, Directory};
use crate::SnapshotId;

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
    pub transaction: Option<crate::InTransaction>,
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
}

impl Caller {
    pub fn new(name: &str, role: Role) -> Self {
        Self {
            name: name.into(),
            role,
            groups: Vec::new(),
            needs_prefix: false,
            transaction: None,
            address: None,
            issuer: Issuer::default(),
            directory: None,
            credential: None,
            statement_timeout: None,
            snapshot: None,
            clock: Clock::default(),
        }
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
        snapshot.seen_by(Arc::new(self.clone()), latest.clone())
    }

    /// A `max_queries` of 0 is how a session is ended before its time, so it refuses more than queries.
    pub fn require_not_shut_out(&self, access: &Access) -> Result<()> {
        if self.setting(access, Setting::MaxQueries) != Some(0.0) {
            return Ok(());
        }
        let name = &self.name;
        let advice = format!("ask an admin for ALTER USER \"{}\" SET max_queries", self.grantee());
        Err(Error::user("too_many_queries", format!("{name} is shut out, by a max_queries of 0; {advice}")))
    }

    pub fn may_read(&self, access: &Access, relation: &str) -> bool {
        self.role == Role::Admin || access.readers_of(relation).iter().any(|reader| self.is(reader))
    }

    pub fn require_read(&self, access: &Access, relation: &str) -> Result<()> {
        if self.may_read(access, relation) {
            return Ok(());
        }
        let name = &self.name;
        let advice =
            format!("an admin can allow it: GRANT SELECT ON \"{relation}\" TO \"{}\"", self.grantee());
        Err(Error::user("forbidden", format!("{name} may not read {relation}; {advice}")))
    }

    /// Besides whatever role the change takes.
    pub fn require_write(&self, access: &Access, relation: &str) -> Result<()> {
        if relation == QUERY_HISTORY {
            self.require(Role::Admin, "do more than read the history of queries")?;
        }
        self.require_read(access, relation)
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
        // A limit under the bare name may be meant for this user, and may be all that shuts them out. So it holds, but
        // lifts no other. SQL puts a name that has no quotes in lower case.
        let is_limit = matches!(setting, Setting::MaxQueries | Setting::StatementTimeout);
        let is_in_doubt = is_limit && of(&|to| self.is_user(to)).is_none();
        let is_name = |to: &str| to == self.name || to == self.name.to_lowercase();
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
        Err(Error::user("forbidden", format!("{} may not {action}: that takes the {role} role", self.name)))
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

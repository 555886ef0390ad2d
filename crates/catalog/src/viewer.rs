//! A snapshot as one user sees it. The planner asks it about each name that it resolves, so what is checked is what is
//! read, however the name was spelled, and each time that the statement is planned.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::SystemTime;

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Access, PUBLIC, QUERY_HISTORY, Snapshot, Table, personal_schema_of};

/// Who says which groups a user is in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Issuer {
    #[default]
    TokensFile,
    Provider,
}

/// Somebody to whom grants apply.
pub trait Viewer: Debug + Send + Sync {
    /// `None` for an admin.
    fn limited_name(&self) -> Option<&str>;
    /// The names by which a grant reaches them, besides PUBLIC.
    fn grantees(&self) -> BTreeSet<String>;
    fn issuer(&self) -> Issuer;
    /// Whether a name by which a grant once reached another user does so yet. `None` if that user has no token.
    fn still_reaches(&self, grantee: &str, user: &str, issuer: Option<Issuer>) -> Option<bool>;
    fn require_read(&self, access: &Access, relation: &str) -> Result<()>;
    fn require_write(&self, access: &Access, relation: &str) -> Result<()>;
    fn clock(&self) -> Clock;
    fn name(&self) -> &str;
}

/// What a session makes of time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// The name of its time zone, unless that is UTC.
    pub zone: Option<String>,
    /// When its transaction began, which is `now()` until that ends.
    pub now: Option<SystemTime>,
    /// When its statement was first sent. Every plan of that must take a time to mean the same version of a table.
    pub asked: Option<SystemTime>,
}

#[derive(Clone, Debug)]
pub struct Viewpoint {
    viewer: Arc<dyn Viewer>,
    /// Its grants hold, even for a query that is resumed on an older snapshot.
    latest: Arc<Snapshot>,
}

impl Snapshot {
    pub fn seen_by(&self, viewer: Arc<dyn Viewer>, latest: Arc<Self>) -> Arc<Self> {
        Arc::new(Self { viewpoint: Some(Viewpoint { viewer, latest }), ..self.clone() })
    }

    /// A catalog of just this table, which is open to everybody. It keeps the viewer, for their clock.
    pub fn with_only(&self, table: Table) -> Self {
        let viewpoint = self.viewpoint.clone().map(|it| Viewpoint { latest: Arc::default(), ..it });
        Self {
            tables: [(table.name.clone(), Arc::new(table))].into_iter().collect(),
            viewpoint,
            ..Self::default()
        }
    }

    pub fn viewer_name(&self) -> Option<&str> {
        Some(self.viewpoint.as_ref()?.viewer.name())
    }

    pub fn clock(&self) -> Clock {
        self.viewpoint.as_ref().map(|it| it.viewer.clock()).unwrap_or_default()
    }

    /// The grants and settings that hold for its viewer.
    pub fn latest_access(&self) -> &Access {
        self.viewpoint.as_ref().map_or(&self.access, |it| &it.latest.access)
    }

    /// Its viewer's name, unless that is an admin or the cluster itself.
    pub fn limited_viewer(&self) -> Option<&str> {
        self.viewpoint.as_ref()?.viewer.limited_name()
    }

    pub(crate) fn viewer(&self) -> Option<&dyn Viewer> {
        Some(self.viewpoint.as_ref()?.viewer.as_ref())
    }

    pub fn may_read(&self, name: &str) -> bool {
        self.require_read(name).is_ok()
    }

    /// A name that the catalog has never heard of is let through, to be found missing. One in a personal schema is not,
    /// since the difference would tell which tables another user has.
    pub fn require_read(&self, name: &str) -> Result<()> {
        let Some(Viewpoint { viewer, latest }) = &self.viewpoint else { return Ok(()) };
        let table = self.tables.get(name);
        if self.has_relation(name)
            || latest.access.readers.contains_key(name)
            || personal_schema_of(name).is_some()
        {
            viewer.require_read(&latest.access, name)?;
        }
        // It may have been renamed since, and closed under its new name.
        let Some(older) = table.filter(|_| self.version < latest.version) else { return Ok(()) };
        if let Some(now) = latest.tables.values().find(|it| it.id == older.id) {
            return viewer.require_read(&latest.access, &now.name);
        }
        if let Some(timeline) = latest.timeline_of(older.id) {
            return viewer.require_read(&latest.access, timeline.name());
        }
        // It has been dropped, under a name that is no longer known. That is none that has had one table all along.
        let is_anothers = |name: &String| {
            self.tables.get(name).zip(latest.tables.get(name)).is_some_and(|(then, now)| then.id == now.id)
        };
        let mut names =
            latest.access.readers.keys().filter(|name| *name != QUERY_HISTORY && !is_anothers(name));
        if names.any(|name| viewer.require_read(&latest.access, name).is_err()) {
            return Err(Error::user(
                Code::Forbidden,
                format!("{name} has been dropped; send the query afresh"),
            ));
        }
        Ok(())
    }

    /// Of a table or view that a statement creates, changes or drops.
    pub fn require_write(&self, name: &str) -> Result<()> {
        self.viewpoint.as_ref().map_or(Ok(()), |it| it.viewer.require_write(&it.latest.access, name))
    }

    /// Dropping or narrowing a view, or any of the `parts` that it reads, takes back what it lent, just as a REVOKE would.
    pub fn require_unchanged_view(&self, name: &str, parts: &BTreeSet<String>) -> Result<()> {
        match &self.viewpoint {
            Some(Viewpoint { latest, .. })
                if self.version < latest.version
                    && parts.iter().any(|part| self.views.get(part) != latest.views.get(part)) =>
            {
                let what = format!("the view {name}, or one that it reads, has been replaced or dropped");
                Err(Error::user(Code::Forbidden, format!("{what}; send the query afresh")))
            }
            _ => Ok(()),
        }
    }

    /// Whether advice may name the table. With no viewer, it is not known who will read the advice.
    pub(crate) fn may_mention(&self, name: &str) -> bool {
        match self.viewpoint {
            Some(_) => self.may_read(name),
            None => self.access.readers_of(name).contains(PUBLIC),
        }
    }
}

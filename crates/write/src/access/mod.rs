//! What a caller may read and do, and the record of what they did.
//!
//! A statement is planned on a snapshot as its caller sees it, and the planner checks the grants on each name as it
//! resolves it. Every way in plans through [`plan`], so none has a rule of its own.

mod allowance;
mod caller;
mod credential;
mod directory;
pub mod history;
mod people;
mod quota;
mod restored;
mod right;
mod sources;
mod statements;
pub mod temporary;

use std::time::SystemTime;

use ballpark_catalog::{AccessChange, Change, History, SavedQuery, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::{Avoided, Statement};

pub(crate) use self::allowance::Allowances;
pub use self::caller::{Caller, Role, SnapshotId};
pub use self::credential::Credential;
pub use self::directory::{Directory, TokenUsers};
pub use self::people::routes;
pub use self::quota::Quota;
pub use self::restored::{BackedUpReaders, ReadersToRestore, RestoredReaders};
pub use self::right::Writer;
pub use self::sources::Sources;
pub use self::statements::lists_projections;
pub use self::statements::read as read_setting;
pub use self::temporary::{TemporarySchema, TemporarySchemas};
use crate::Writes;

/// `snapshot` is from [`Caller::sight_of`].
pub fn plan(
    caller: &Caller,
    avoided: &Avoided,
    sql: &str,
    snapshot: &Snapshot,
    now: SystemTime,
) -> Result<Statement> {
    if snapshot.viewpoint.is_none() {
        return Err(Error::bug("a statement was to be planned without its caller's grants"));
    }
    caller.require_not_shut_out(snapshot.latest_access())?;
    ballpark_sql::afford_tokens(sql)?;
    match statements::plan(caller, snapshot, sql)? {
        Some(statement) => Ok(statement),
        None => {
            let statement = ballpark_plan::plan_avoiding(avoided, sql, snapshot, now)?;
            history::require_intact(&statement).map(|()| statement)
        }
    }
}

impl Writes {
    /// The caller's own, and those shared with their groups.
    pub async fn saved_queries(&self, caller: &Caller) -> Result<Vec<SavedQuery>> {
        let latest = self.catalog.latest().await?;
        let (access, caller) = (&latest.access, caller.as_of(&latest)?);
        let is_seen = |it: &&SavedQuery| {
            it.owner == caller.name || it.team.as_ref().is_some_and(|team| caller.is(team))
        };
        let mut seen: Vec<_> = access.saved.iter().filter(is_seen).cloned().collect();
        seen.sort_by_cached_key(|query| query.name.to_lowercase());
        Ok(seen)
    }

    /// Replaces the caller's query of that name, if there is one.
    pub async fn save_query(&self, query: SavedQuery, may_replace: bool, caller: &Caller) -> Result<()> {
        if let Some(team) = query.team.as_ref().filter(|team| !caller.is(team) && caller.role != Role::Admin)
        {
            return Err(Error::user(
                Code::Forbidden,
                format!("{} is not in {team}, and so cannot share with it", caller.name),
            ));
        }
        let query = SavedQuery { owner: caller.name.clone(), ..query };
        let name = query.name.clone();
        let is_free = |history: &History| {
            let is_used =
                history.latest().access.saved.iter().any(|it| it.owner == caller.name && it.name == name);
            if is_used && !may_replace {
                return Err(Error::user(
                    Code::BadRequest,
                    format!("you have a query called {name}; save again to replace it"),
                ));
            }
            Ok(())
        };
        let (bytes, save) = (query.bytes(), AccessChange::Save(query));
        // One that is too large to keep costs nothing, and is told so.
        self.catalog.latest().await?.access.check(&save)?;
        self.allowances.spend(&caller.name, bytes)?;
        self.catalog.commit_if(Change::Access(save), is_free).await?;
        self.witness_nothing().await
    }

    pub async fn unsave_query(&self, name: String, caller: &Caller) -> Result<()> {
        if !self.saved_queries(caller).await?.iter().any(|it| it.owner == caller.name && it.name == name) {
            return Err(Error::user(Code::NotFound, format!("you have saved no query as {name}")));
        }
        self.allowances.spend(&caller.name, name.len())?;
        self.define(Change::Access(AccessChange::Unsave { owner: caller.name.clone(), name })).await
    }
}

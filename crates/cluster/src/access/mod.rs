//! What a caller may read and do, and the record of what they did.
//!
//! Grants are checked against the names that a statement is written with, before it is planned. So a view can be
//! opened to those who may not read its tables. Every way in plans through [`plan`], so none has a rule of its own.

mod caller;
pub(crate) mod history;
mod statements;

use std::sync::Arc;

use ballpark_catalog::{Access, AccessChange, Change, QUERY_HISTORY, SavedQuery, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_plan::{Avoided, Statement};

pub use self::caller::{Caller, Role};
pub(crate) use self::statements::lists_projections;
use crate::Coordinator;

/// `access` is the latest, even where the `snapshot` is an older one that a query is resumed on.
pub(crate) fn plan(
    caller: &Caller,
    access: &Access,
    avoided: &Avoided,
    sql: &str,
    snapshot: &Arc<Snapshot>,
) -> Result<Statement> {
    if let Some(statement) = statements::plan(caller, access, sql)? {
        return Ok(statement);
    }
    if caller.role == Role::Admin {
        return ballpark_plan::plan_avoiding(avoided, sql, snapshot);
    }
    let known = snapshot.tables.keys().chain(snapshot.views.keys()).chain(access.readers.keys());
    let suspects: Vec<_> = known
        .filter(|name| (*name == QUERY_HISTORY || !caller.may_read(access, name)) && may_name(sql, name))
        .collect();
    if !suspects.is_empty() {
        // A statement that is no query is taken to use every name in its text.
        let read = ballpark_plan::relations_read(sql)?;
        for name in suspects {
            match &read {
                Some(read) if !read.iter().any(|read| read.eq_ignore_ascii_case(name)) => {}
                Some(_) => caller.require_read(access, name)?,
                None => caller.require_write(access, name)?,
            }
        }
    }
    match statements::lists_tables(sql) {
        true => ballpark_plan::plan(sql, &caller.visible(snapshot)),
        false => ballpark_plan::plan_avoiding(avoided, sql, snapshot),
    }
}

/// Looks at the raw text, since the two grammars that may parse it disagree on what is a comment or a string.
fn may_name(sql: &str, name: &str) -> bool {
    let in_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let ends_as = |word: &str, part: &str| {
        // In `1from t` and `limit 1e5t` a name needs no space before it.
        let begun = word.starts_with(|c: char| c.is_ascii_digit());
        word.eq_ignore_ascii_case(part)
            || begun && word.to_ascii_lowercase().ends_with(&part.to_ascii_lowercase())
    };
    // Whatever else a name holds might be written as an escape.
    let mut parts = name.split(|c| !in_word(c)).filter(|part| !part.is_empty());
    parts.all(|part| sql.split(|c| !in_word(c)).any(|word| ends_as(word, part)))
}

impl Coordinator {
    /// The caller's own, and those shared with their groups.
    pub async fn saved_queries(&self, caller: &Caller) -> Result<Vec<SavedQuery>> {
        let access = self.catalog.latest().await?.access.clone();
        let is_seen = |it: &&SavedQuery| {
            it.owner == caller.name || it.team.as_ref().is_some_and(|team| caller.is(team))
        };
        let mut seen: Vec<_> = access.saved.iter().filter(is_seen).cloned().collect();
        seen.sort_by_cached_key(|query| query.name.to_lowercase());
        Ok(seen)
    }

    /// Replaces the caller's query of that name, if there is one.
    pub async fn save_query(&self, query: SavedQuery, caller: &Caller) -> Result<()> {
        if let Some(team) = query.team.as_ref().filter(|team| !caller.is(team) && caller.role != Role::Admin)
        {
            return Err(Error::user(
                "forbidden",
                format!("{} is not in {team}, and so cannot share with it", caller.name),
            ));
        }
        self.define(Change::Access(AccessChange::Save(SavedQuery { owner: caller.name.clone(), ..query })))
            .await
    }

    pub async fn unsave_query(&self, name: String, caller: &Caller) -> Result<()> {
        if !self.saved_queries(caller).await?.iter().any(|it| it.owner == caller.name && it.name == name) {
            return Err(Error::user("not_found", format!("you have saved no query as {name}")));
        }
        self.define(Change::Access(AccessChange::Unsave { owner: caller.name.clone(), name })).await
    }
}

//! Who is in which groups at present. A loader's view lends by the groups that its author had, for as long as they have them.
//!
//! The tokens file can be asked at every statement. A provider speaks only at a sign-in, so what it says then is written
//! into the author's views.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballpark_catalog::{Change, History, Issuer, View};
use ballpark_error::{Error, Result};

use crate::{Caller, Coordinator};

/// Each user of the tokens file, with the names by which a grant reaches any token of theirs.
pub type TokenUsers = BTreeMap<String, BTreeSet<String>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    pub users: Arc<TokenUsers>,
    pub has_provider: bool,
}

impl Directory {
    pub(super) fn still_reaches(&self, grantee: &str, user: &str, issuer: Option<Issuer>) -> Option<bool> {
        if self.has_provider && may_be_the_providers(user, issuer, &self.users) {
            return Some(true);
        }
        Some(self.users.get(user)?.contains(grantee))
    }
}

fn may_be_the_providers(user: &str, issuer: Option<Issuer>, users: &TokenUsers) -> bool {
    issuer.map_or(!users.contains_key(user), |issuer| issuer == Issuer::Provider)
}

impl Coordinator {
    /// Has the views of somebody who is signing in go by the groups that the provider has just given them.
    pub async fn renew_groups(&self, author: &Caller, users: &TokenUsers) -> Result<()> {
        let renewed = |view: &View| {
            let is_theirs = view.lender() == Some(&author.name)
                && may_be_the_providers(&author.name, view.issuer(), users);
            is_theirs.then(|| view.renewed(|grantee| author.is(grantee)))?
        };
        loop {
            let known = self.catalog.known();
            let next = known.views.iter().find_map(|(name, old)| Some((name, old, renewed(old)?)));
            let Some((name, old, view)) = next else { return Ok(()) };
            let is_unchanged = |history: &History| match history.latest().views.get(name) {
                Some(now) if now == old && now.origin == old.origin => Ok(()),
                _ => Err(Error::transient("table_changed", format!("{name} has changed"))),
            };
            let change = Change::CreateView { name: name.clone(), view, or_replace: true };
            match self.catalog.commit_if(change, is_unchanged).await {
                Err(error) if error.code != "table_changed" => return Err(error),
                _ => self.witness_nothing().await?,
            }
        }
    }
}

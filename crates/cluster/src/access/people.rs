//! Telling the catalog, and so every coordinator, of sign-ins and of revoked tokens.

use std::collections::HashSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballpark_catalog::{Change, Digest, PeopleChange, SignIn};
use ballpark_error::Result;

use crate::{Caller, Coordinator};

/// Counted from 1970.
pub(super) fn day_of(since_1970: Duration) -> u64 {
    since_1970.as_secs() / 86_400
}

pub(super) fn today() -> u64 {
    day_of(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
}

impl Coordinator {
    fn digest_of(&self, text: &str) -> Digest {
        self.catalog.signer().sign("people", text.as_bytes())
    }

    /// Signs everybody out, unless these `terms` of signing in are the last that the catalog was told.
    pub async fn record_terms(&self, terms: &str) -> Result<()> {
        let digest = self.digest_of(terms);
        if self.catalog.latest().await?.people.terms.is_none_or(|last| last.digest != digest) {
            self.catalog.commit(Change::People(PeopleChange::Terms { digest, day: today() })).await?;
        }
        Ok(())
    }

    /// Takes the groups that the provider has just given somebody. Strangers, who never had a role, must not fill the catalog.
    pub async fn record_sign_in(&self, user: &Caller, has_role: bool) -> Result<()> {
        let sign_in =
            SignIn { day: today(), groups: user.groups.iter().map(|it| self.digest_of(it)).collect() };
        let last = self.catalog.latest().await?.people.sign_ins.get(&user.name).cloned();
        if last.as_ref().map_or(!has_role, |last| *last == sign_in) {
            return Ok(());
        }
        let has_lost_any = last.is_some_and(|last| !last.groups.is_subset(&sign_in.groups));
        self.catalog
            .commit(Change::People(PeopleChange::SignIn { user: user.name.clone(), sign_in }))
            .await?;
        if has_lost_any { self.witness_nothing().await } else { Ok(()) }
    }

    /// Whether a session has a group that its user lacked at their last sign-in.
    pub fn has_former_groups(&self, session: &Caller) -> bool {
        let known = self.catalog.known();
        let last = known.people.sign_ins.get(&session.name);
        last.is_some_and(|last| session.groups.iter().any(|it| !last.groups.contains(&self.digest_of(it))))
    }

    /// Takes the hashes that this coordinator's tokens file has, and those that it has `lost`.
    pub async fn record_tokens(&self, has: &HashSet<String>, lost: &[String]) -> Result<()> {
        let known = self.catalog.known();
        let revoked = &known.people.revoked_tokens;
        let was_lost = |token: &Digest| revoked.get(token).is_some_and(|by| by.contains(&self.name));
        let has = has.iter().take_while(|_| !revoked.is_empty());
        let regained = Vec::from_iter(has.map(|hash| self.digest_of(hash)).filter(was_lost));
        if lost.is_empty() && regained.is_empty() {
            return Ok(());
        }
        let lost = lost.iter().map(|hash| self.digest_of(hash)).collect();
        self.define(Change::People(PeopleChange::Tokens { coordinator: self.name.clone(), lost, regained }))
            .await
    }

    /// Whether another coordinator's file has lost the token that has this hash.
    pub fn is_revoked_elsewhere(&self, hash: &str) -> bool {
        let known = self.catalog.known();
        let by = known.people.revoked_tokens.get(&self.digest_of(hash));
        by.is_some_and(|by| by.iter().any(|name| *name != self.name))
    }
}

//! Telling the catalog, and so every coordinator, of sign-ins and of revoked tokens.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballpark_catalog::{AccessChange, Change, Digest, GROUP, People, PeopleChange, SignIn, login_name};
use ballpark_error::Result;
use ballpark_node::with;
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};

use crate::Writes;
use crate::access::Caller;

/// Counted from 1970.
pub(super) fn day_of(since_1970: Duration) -> u64 {
    since_1970.as_secs() / 86_400
}

pub(super) fn today() -> u64 {
    day_of(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// Whether a coordinator is known to sign nobody in.
#[derive(Serialize, Deserialize)]
struct HasNoProvider;

impl Request for HasNoProvider {
    const METHOD: &'static str = "has_no_provider";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = bool;
}

pub fn routes(router: Router, writes: &Arc<Writes>) -> Router {
    router.call(with(writes, |it, HasNoProvider| async move { Ok(it.has_no_provider.load(Relaxed)) }))
}

impl Writes {
    pub(super) fn digest_of(&self, text: &str) -> Digest {
        self.catalog.signer().sign("people", text.as_bytes())
    }

    pub(super) fn digests_of_groups(&self, user: &Caller) -> BTreeSet<Digest> {
        user.groups.iter().map(|it| self.digest_of(it)).collect()
    }

    /// Signs everybody out, unless these `terms` of signing in are the last that the catalog was told.
    pub async fn record_terms(&self, terms: &str) -> Result<()> {
        let digest = self.digest_of(terms);
        if self.catalog.latest().await?.people.terms.is_none_or(|last| last.digest != digest) {
            self.catalog.commit(Change::People(PeopleChange::Terms { digest, day: today() })).await?;
        }
        Ok(())
    }

    /// Signs everybody out once no other coordinator has a provider either.
    pub async fn record_no_provider(&self) -> Result<()> {
        self.has_no_provider.store(true, Relaxed);
        if self.catalog.known().people.terms.is_none_or(|last| last.digest == self.digest_of("")) {
            return Ok(());
        }
        for other in self.others() {
            if self.peers.is_silent(&other) || self.peers.call(&other, &HasNoProvider).await != Ok(true) {
                return Ok(());
            }
        }
        self.record_terms("").await?;
        tracing::info!("everybody is signed out, since no coordinator has a provider");
        Ok(())
    }

    /// Takes the groups that the provider has just given somebody. Strangers, who never had a role, must not fill the catalog.
    pub async fn record_sign_in(&self, user: &Caller, has_role: bool) -> Result<()> {
        let sign_in = SignIn { day: today(), groups: self.digests_of_groups(user) };
        let people = self.catalog.latest().await?.people.clone();
        let last = people.sign_ins.get(&user.name);
        if last.map_or(!has_role, |last| *last == sign_in) {
            return Ok(());
        }
        let lost = last.map(|last| &last.groups - &sign_in.groups).unwrap_or_default();
        let signing_in = Change::People(PeopleChange::SignIn { user: user.name.clone(), sign_in });
        if lost.is_empty() {
            return self.catalog.commit(signing_in).await.map(drop);
        }
        // The sessions that this ends must stay so, even if the user gets the groups back.
        let number = self.losses_of(&user.name, &people);
        let lost =
            lost.iter().map(Some).chain([None]).map(|group| self.loss(&user.name, number, group)).collect();
        let ending = PeopleChange::Tokens { coordinator: self.name.clone(), lost, regained: Vec::new() };
        self.catalog.commit(Change::Together(vec![signing_in, Change::People(ending)])).await?;
        self.witness_nothing().await
    }

    /// Stands among the revocations for the time with this number at which a user lost groups, or for one of those groups.
    fn loss(&self, user: &str, number: usize, group: Option<&Digest>) -> Digest {
        let loss = [&(number as u64).to_le_bytes()[..], group.unwrap_or(&[0; 32]), user.as_bytes()];
        self.catalog.signer().sign("loss of groups", &loss.concat())
    }

    /// How often a user has lost groups.
    pub fn losses_of(&self, user: &str, people: &People) -> usize {
        (0..).take_while(|&number| people.revoked_tokens.contains_key(&self.loss(user, number, None))).count()
    }

    /// Whether a session, which began after so many `losses`, has a group that its user has lacked at a sign-in since.
    pub fn has_former_groups(&self, session: &Caller, losses: usize) -> bool {
        let (people, user) = (&self.catalog.known().people, &session.name);
        let Some(last) = people.sign_ins.get(user) else { return false };
        let since = losses..self.losses_of(user, people);
        let was_lost = |group: &Digest| {
            since
                .clone()
                .any(|number| people.revoked_tokens.contains_key(&self.loss(user, number, Some(group))))
        };
        session
            .groups
            .iter()
            .map(|it| self.digest_of(it))
            .any(|it| !last.groups.contains(&it) || was_lost(&it))
    }

    /// Those of a user's groups at their last sign-in that a grant, a setting or a saved query names.
    pub fn named_groups_of(&self, user: &str) -> Vec<String> {
        let known = self.catalog.known();
        let Some(last) = known.people.sign_ins.get(user) else { return Vec::new() };
        let named =
            BTreeSet::from_iter(known.access.grantees().map(|it| it.strip_prefix(GROUP).unwrap_or(it)));
        named.into_iter().filter(|it| last.groups.contains(&self.digest_of(it))).map(String::from).collect()
    }

    /// Takes the rights that this coordinator has no reason to revoke, such as its tokens file's, and those that it has `lost`.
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

    /// The warning for a NOLOGIN whose name may be misspelt, or a group's. It would leave in the person whom it was meant for.
    pub fn unknown_user(&self, change: &AccessChange, admin: &Caller) -> Option<String> {
        let (login, known) = (change.shuts_out()?, self.catalog.known());
        let with_tokens = admin.directory.iter().flat_map(|directory| directory.users.keys());
        let lenders = known.views.values().filter_map(|view| view.lender());
        let mut users = with_tokens.chain(known.people.sign_ins.keys()).map(String::as_str).chain(lenders);
        (!users.any(|user| login_name(user) == login))
            .then(|| format!("{login} has no token here and has never signed in, so check the name"))
    }

    /// Whether any coordinator has recorded the loss of this right.
    pub fn is_revoked(&self, right: &str, people: &People) -> bool {
        !people.revoked_tokens.is_empty() && people.revoked_tokens.contains_key(&self.digest_of(right))
    }

    /// Whether another coordinator's file has lost this right.
    pub fn is_revoked_elsewhere(&self, right: &str, people: &People) -> bool {
        let revoked = &people.revoked_tokens;
        let is_by_another = |by: &BTreeSet<String>| by.iter().any(|name| *name != self.name);
        !revoked.is_empty() && revoked.get(&self.digest_of(right)).is_some_and(is_by_another)
    }
}

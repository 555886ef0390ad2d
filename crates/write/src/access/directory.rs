//! Who is in which groups at present. A loader's view lends by the groups that its author had, for as long as they have them.
//!
//! The tokens file can be asked at every statement. A provider speaks only at a sign-in, so what it says then is written
//! into the author's views. It is believed until the provider refuses to renew that sign-in, and for a month at most.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballpark_catalog::{Change, GROUP, History, Issuer, Snapshot, USER, View};
use ballpark_error::{Code, Error, Result};

use super::people::{day_of, today};
use crate::Writes;
use crate::access::Caller;

/// Somebody who has left the company never signs in again, so nothing else would tell that they have left their groups.
const GROUPS_LAST_DAYS: u64 = 30;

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

fn is_name_of(user: &str, grantee: &str) -> bool {
    grantee.strip_prefix(USER).unwrap_or(grantee) == user
}

fn is_lent_by(user: &str, view: &View, users: &TokenUsers) -> bool {
    view.lender() == Some(user) && may_be_the_providers(user, view.issuer(), users)
}

impl Writes {
    /// Has the views of somebody who is signing in go by the groups that the provider has just given them.
    pub async fn renew_groups(&self, author: &Caller, users: &TokenUsers) -> Result<()> {
        self.restate_views(|view, _| {
            is_lent_by(&author.name, view, users).then(|| view.renewed(|grantee| author.is(grantee)))?
        })
        .await
    }

    /// Has the views of somebody for whom the provider no longer vouches lend by none of their groups.
    pub async fn suspend_groups(&self, author: &str, users: &TokenUsers) -> Result<()> {
        self.restate_views(|view, _| {
            is_lent_by(author, view, users).then(|| view.renewed(|grantee| is_name_of(author, grantee)))?
        })
        .await
    }

    /// Takes that back after a renewal, if that has the groups of their last sign-in. It may have been an older one that was refused.
    pub async fn resume_groups(&self, author: &Caller, users: &TokenUsers) -> Result<()> {
        let last = self.catalog.known().people.sign_ins.get(&author.name).cloned();
        match last.filter(|it| it.groups == self.digests_of_groups(author)) {
            Some(last) if today() <= last.day + GROUPS_LAST_DAYS => self.renew_groups(author, users).await,
            _ => Ok(()),
        }
    }

    /// The view without the groups that its author lacked at their last sign-in, if it has any. It may be from a backup.
    pub fn without_former_groups(&self, view: &View, now: &Snapshot) -> Option<View> {
        let author = view.lender().filter(|_| view.issuer() == Some(Issuer::Provider))?;
        let groups = &now.people.sign_ins.get(author)?.groups;
        let is_in =
            |group: &str| groups.contains(&self.digest_of(group.strip_prefix(GROUP).unwrap_or(group)));
        view.narrowed(|grantee| is_name_of(author, grantee) || is_in(grantee))
    }

    /// Records in the views which of their authors have a token, and which have not signed in for too long.
    pub async fn review_lenders(&self, users: &TokenUsers) -> Result<()> {
        self.restate_views(|view, now| {
            users.contains_key(view.lender()?).then(|| view.meeting_token(now))?
        })
        .await?;
        self.restate_views(|view, now| self.without_former_groups(view, now)).await?;
        let expired = |view: &View, now: &Snapshot, today: u64| {
            let author = view.lender().filter(|it| may_be_the_providers(it, view.issuer(), users))?;
            let last = now.people.sign_ins.get(author).map_or(now.people.terms?.first_day, |it| it.day);
            (today > last + GROUPS_LAST_DAYS).then(|| view.renewed(|grantee| is_name_of(author, grantee)))?
        };
        let known = self.catalog.known();
        if known.views.values().any(|view| expired(view, &known, today()).is_some())
            && let Some(time) = self.cautious_time().await
        {
            self.restate_views(|view, now| expired(view, now, day_of(time))).await?;
        }
        Ok(())
    }

    async fn restate_views(&self, restated: impl Fn(&View, &Snapshot) -> Option<View>) -> Result<()> {
        loop {
            let known = self.catalog.known();
            let next = known.views.iter().find_map(|(name, old)| Some((name, old, restated(old, &known)?)));
            let Some((name, old, view)) = next else { return Ok(()) };
            let is_unchanged = |history: &History| match history.latest().views.get(name) {
                Some(now) if now == old && now.origin == old.origin => Ok(()),
                _ => Err(Error::transient(Code::TableChanged, format!("{name} has changed"))),
            };
            let change = Change::CreateView { name: name.clone(), view, or_replace: true };
            match self.catalog.commit_if(change, is_unchanged).await {
                Err(error) if error.code != Code::TableChanged => return Err(error),
                _ => self.witness_nothing().await?,
            }
        }
    }
}

//! Asking the provider again about those who have signed in here, so that they lose a group or their sessions without another sign-in.
//!
//! That takes a refresh token, which is kept only in this coordinator's memory. A provider refuses one alike for a user who is
//! disabled and for one who has merely logged out of it. So a refusal ends their sessions and suspends the groups that their
//! views lend by, and only the latter can sign in again. A later sign-in at another coordinator may be what caused the refusal. So each
//! session is revoked singly, and every renewal that succeeds gives the views their groups back.
//!
//! A session that nobody can ask about, since it has no refresh token or its coordinator has restarted, ends with its ID token.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use ballpark_cluster::Caller;
use ballpark_error::Result;
use futures::{StreamExt, stream};
use itertools::{Either, Itertools};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Oidc;
use crate::gateway::Gateway;

/// Or as often as the provider's own tokens expire.
const ASK_EVERY: Duration = Duration::from_secs(300);
/// A provider that has given no answer for so long is taken to have refused.
const LONGEST_SILENCE: Duration = Duration::from_secs(3600);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 8;
/// A session is remembered for so long after it has expired, since the clock of another coordinator may be behind.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);

/// The ids of sessions, each with the time from which it may be forgotten.
type Sessions = HashMap<String, Instant>;

#[derive(Clone)]
pub struct Renewal {
    refresh_token: String,
    subject: Value,
    every: Duration,
    asked: Instant,
    answered: Instant,
    /// Some providers give no groups at a renewal. So it means none only once they have given some.
    has_given_groups: bool,
    /// Those of its sign-in that every answer since has had.
    groups: Vec<String>,
    /// That of its sign-in, and those of the renewals whose place it took.
    sessions: Sessions,
}

enum Answer {
    Refusal,
    Groups(Box<Caller>),
    NoWordOfGroups(Box<Caller>),
}

impl Renewal {
    /// Takes the reply of the provider's token endpoint, and the claims of its ID token.
    pub(super) fn of(tokens: &Value, claims: &Value) -> Option<Self> {
        Some(Self {
            refresh_token: tokens["refresh_token"].as_str()?.into(),
            every: tokens["expires_in"].as_u64().map_or(ASK_EVERY, Duration::from_secs).min(ASK_EVERY),
            subject: claims["sub"].clone(),
            asked: Instant::now(),
            answered: Instant::now(),
            has_given_groups: false,
            groups: Vec::new(),
            sessions: Sessions::new(),
        })
    }
}

#[derive(Default)]
pub struct Renewals {
    /// Of each user's last sign-in here.
    last: Mutex<HashMap<String, Renewal>>,
    /// The catalog is to have these among its revocations, until they have expired.
    refused: Mutex<Sessions>,
    /// The users whose views have yet to be told of a refusal.
    unvouched: Mutex<HashSet<String>>,
    /// Stands for this process among the revocations, once the coordinator has started again.
    pub(super) run: OnceLock<String>,
}

impl Renewals {
    pub fn keep(&self, user: &Caller, renewal: Option<Renewal>, session: String, life: Duration) {
        self.unvouched.lock().remove(&user.name);
        let (Some(renewal), now, mut last) = (renewal, Instant::now(), self.last.lock()) else { return };
        let mut sessions = last.remove(&user.name).map(|it| it.sessions).unwrap_or_default();
        sessions.retain(|_, until| now < *until);
        sessions.insert(session, now + life + CLOCK_SLACK);
        last.insert(user.name.clone(), Renewal { groups: user.groups.clone(), sessions, ..renewal });
    }
}

impl Oidc {
    /// Learns whether its renewals tell the groups, while those are still known. Only then can one with none mean their loss.
    pub(super) async fn try_renewal(&self, claims: &Value, renewal: &mut Renewal) {
        if let Some(user) = self.identity(claims).ok().filter(|it| !it.groups.is_empty())
            && let Err(error) = self.ask_again(&user.name, renewal).await
        {
            tracing::info!(user = user.name, %error, "the provider has not renewed a sign-in");
            // A session that ends too soon is the lesser harm.
            renewal.has_given_groups = true;
        }
    }

    async fn ask_again(&self, user: &str, renewal: &mut Renewal) -> Result<Answer> {
        let provider = self.discover().await?;
        let grant = vec![("grant_type", "refresh_token"), ("refresh_token", &renewal.refresh_token)];
        let tokens = match self.redeem(grant, &provider).await {
            Err(error) if !error.is_transient() => return Ok(Answer::Refusal),
            tokens => tokens?,
        };
        if let Some(next) = tokens["refresh_token"].as_str() {
            renewal.refresh_token = next.into();
        }
        // A renewal need have no ID token, nor repeat the name. The groups are then asked for apart.
        let mut claims = match tokens["id_token"].as_str() {
            Some(token) => self.verify(token, &provider).await?,
            None => json!({ "sub": renewal.subject }),
        };
        for (claim, as_before) in [(&*self.options.name_claim, json!(user)), ("email_verified", json!(true))]
        {
            if claims[claim].is_null() {
                claims[claim] = as_before;
            }
        }
        let claims = self.with_user_info(claims, &tokens, &provider).await?;
        renewal.answered = Instant::now();
        let identity =
            self.identity(&claims).ok().filter(|it| it.name == user && claims["sub"] == renewal.subject);
        let Some(identity) = identity else { return Ok(Answer::Refusal) };
        renewal.has_given_groups |= !claims[&self.options.groups_claim].is_null();
        let is_told = renewal.has_given_groups && !self.has_untold_groups(&claims);
        Ok(if is_told { Answer::Groups(identity.into()) } else { Answer::NoWordOfGroups(identity.into()) })
    }
}

impl Gateway {
    pub async fn keep_asking_provider(&self) -> Infallible {
        let Some(oidc) = &self.oidc else { return std::future::pending().await };
        tokio::select! {
            never = self.keep_renewing(oidc) => never,
            never = self.keep_revoking(&oidc.renewals) => never,
        }
    }

    /// Ends the coordinator's last run, whose refresh tokens are gone. Returns what stands for this one.
    async fn begin_run(&self) -> Result<String> {
        let (coordinator, now) = (&self.coordinator, self.coordinator.catalog.latest().await?);
        let run = |number: usize| format!("run {number} of {}", coordinator.name);
        let last = (0..).take_while(|&number| coordinator.is_revoked(&run(number), &now.people)).count();
        coordinator.record_tokens(&HashSet::new(), &[run(last)]).await.map(|()| run(last + 1))
    }

    async fn keep_revoking(&self, renewals: &Renewals) -> Infallible {
        while self.begin_run().await.map(|run| renewals.run.set(run)).is_err() {
            sleep(LOOK_EVERY).await;
        }
        loop {
            sleep(LOOK_EVERY).await;
            let (now, known) = (Instant::now(), self.coordinator.catalog.known());
            let (mut ended, expired): (Vec<_>, HashSet<_>) =
                renewals.refused.lock().iter().partition_map(|(id, until)| {
                    if now < *until { Either::Left(id.clone()) } else { Either::Right(id.clone()) }
                });
            ended.retain(|id| !self.coordinator.is_revoked(id, &known.people));
            // This comes first, so that no view outlasts its author's session.
            if let Err(error) = self.suspend_unvouched(renewals).await {
                tracing::debug!(%error, "cannot tell the catalog of the views of ended sessions yet");
            }
            match self.coordinator.record_tokens(&expired, &ended).await {
                Ok(()) => renewals.refused.lock().retain(|id, _| !expired.contains(id)),
                Err(error) => tracing::debug!(%error, "cannot tell the catalog of ended sessions yet"),
            }
        }
    }

    async fn suspend_unvouched(&self, renewals: &Renewals) -> Result<()> {
        let users = renewals.unvouched.lock().clone();
        for user in users {
            self.coordinator.suspend_groups(&user, &self.tokens_in_force()?.users).await?;
            renewals.unvouched.lock().remove(&user);
        }
        Ok(())
    }

    async fn keep_renewing(&self, oidc: &Oidc) -> Infallible {
        loop {
            sleep(LOOK_EVERY).await;
            let is_due = |(_, it): &(&String, &Renewal)| it.asked.elapsed() >= it.every;
            let due = oidc
                .renewals
                .last
                .lock()
                .iter()
                .filter(is_due)
                .map(|(user, it)| self.renew(oidc, user.clone(), it.clone()))
                .collect_vec();
            stream::iter(due).buffer_unordered(ASKED_AT_ONCE).count().await;
        }
    }

    async fn renew(&self, oidc: &Oidc, user: String, mut renewal: Renewal) {
        let last_asked = std::mem::replace(&mut renewal.asked, Instant::now());
        let had = renewal.groups.clone();
        let answer = match oidc.ask_again(&user, &mut renewal).await {
            Err(_) if renewal.answered.elapsed() > LONGEST_SILENCE => Ok(Answer::Refusal),
            answer => answer,
        };
        let mut groups = had.clone();
        if let Ok(Answer::Groups(identity)) = &answer {
            groups.retain(|group| identity.groups.contains(group));
        }
        let asked = renewal.asked;
        {
            let mut renewals = oidc.renewals.last.lock();
            match (renewals.get_mut(&user).filter(|it| it.asked == last_asked), &answer) {
                // They have signed in meanwhile.
                (None, _) => return,
                (_, Ok(Answer::Refusal)) => {
                    tracing::info!(
                        user,
                        "the provider has refused a renewal, so the user must sign in again"
                    );
                    renewals.remove(&user);
                    oidc.renewals.unvouched.lock().insert(user);
                    return oidc.renewals.refused.lock().extend(renewal.sessions);
                }
                (Some(kept), _) => *kept = renewal,
            }
        }
        let outcome = match answer {
            // Some providers only repeat what they said at the sign-in. So an answer adds no group, and a later sign-in's word stands.
            Ok(Answer::Groups(identity))
                if groups != had
                    && !self.coordinator.has_former_groups(
                        &Caller { groups: had.clone(), ..*identity.clone() },
                        usize::MAX,
                    ) =>
            {
                self.heed_provider(oidc, &Caller { groups: groups.clone(), ..*identity }).await
            }
            Ok(Answer::Groups(identity) | Answer::NoWordOfGroups(identity)) => {
                let author = Caller { groups: groups.clone(), ..*identity };
                async { self.coordinator.resume_groups(&author, &self.tokens_in_force()?.users).await }.await
            }
            answer => answer.map(drop),
        };
        // Until the catalog has been told of a loss, each answer must show it anew.
        match (outcome, oidc.renewals.last.lock().get_mut(&user).filter(|it| it.asked == asked)) {
            (Err(error), _) => tracing::info!(user, %error, "a user's present groups are not known"),
            (Ok(()), Some(kept)) => kept.groups = groups,
            (Ok(()), None) => {}
        }
    }

    /// Has a user's sessions and views go by the groups that the provider has just given them.
    pub async fn heed_provider(&self, oidc: &Oidc, identity: &Caller) -> Result<()> {
        self.coordinator.record_sign_in(identity, oidc.has_role(identity)).await?;
        self.coordinator.renew_groups(identity, &self.tokens_in_force()?.users).await
    }
}

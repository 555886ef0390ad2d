//! Asking the provider again about those who have signed in here, so that they lose a group without another sign-in.
//!
//! That takes a refresh token, which is kept only in this coordinator's memory. A provider refuses one alike for a user who is
//! disabled and for one who has merely logged out of it, so a refusal ends only the asking.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use ballpark_cluster::Caller;
use ballpark_error::Result;
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::sleep;

use super::Oidc;
use crate::gateway::Gateway;

/// Or as often as the provider's own tokens expire.
const ASK_EVERY: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 8;

#[derive(Clone)]
pub struct Renewal {
    refresh_token: String,
    every: Duration,
    asked: Instant,
    /// Some providers give no groups at a renewal. So it means none only once they have given some.
    has_given_groups: bool,
    /// Those of its sign-in that every answer since has had.
    groups: Vec<String>,
}

impl Renewal {
    /// Takes the reply of the provider's token endpoint.
    pub(super) fn of(tokens: &Value) -> Option<Self> {
        Some(Self {
            refresh_token: tokens["refresh_token"].as_str()?.into(),
            every: tokens["expires_in"].as_u64().map_or(ASK_EVERY, Duration::from_secs).min(ASK_EVERY),
            asked: Instant::now(),
            has_given_groups: false,
            groups: Vec::new(),
        })
    }
}

/// Of each user's last sign-in here.
#[derive(Default)]
pub struct Renewals(Mutex<HashMap<String, Renewal>>);

impl Renewals {
    pub fn keep(&self, user: &Caller, renewal: Option<Renewal>) {
        self.0.lock().extend(
            renewal.map(|renewal| (user.name.clone(), Renewal { groups: user.groups.clone(), ..renewal })),
        );
    }
}

impl Oidc {
    /// `None` if the provider does not tell the user's groups.
    async fn ask_again(&self, renewal: &mut Renewal) -> Result<Option<Caller>> {
        let provider = self.discover().await?;
        let grant = vec![("grant_type", "refresh_token"), ("refresh_token", &renewal.refresh_token)];
        let tokens = self.redeem(grant, &provider).await?;
        if let Some(next) = tokens["refresh_token"].as_str() {
            renewal.refresh_token = next.into();
        }
        let claims = self.claims(&tokens, None, &provider).await?;
        let identity = self.identity(&claims)?;
        renewal.has_given_groups |= !claims[&self.options.groups_claim].is_null();
        Ok((renewal.has_given_groups && !self.has_untold_groups(&claims)).then_some(identity))
    }
}

impl Gateway {
    pub async fn keep_asking_provider(&self) -> Infallible {
        let Some(oidc) = &self.oidc else { return std::future::pending().await };
        loop {
            sleep(LOOK_EVERY).await;
            let is_due = |(_, it): &(&String, &Renewal)| it.asked.elapsed() >= it.every;
            let due = oidc
                .renewals
                .0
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
        let (had, answer) = (renewal.groups.clone(), oidc.ask_again(&mut renewal).await);
        if let Ok(Some(identity)) = &answer {
            renewal.groups.retain(|group| identity.groups.contains(group));
        }
        let groups = renewal.groups.clone();
        {
            let mut renewals = oidc.renewals.0.lock();
            match (renewals.get_mut(&user).filter(|it| it.asked == last_asked), &answer) {
                // They have signed in meanwhile.
                (None, _) => return,
                (_, Err(error)) if !error.is_transient() => drop(renewals.remove(&user)),
                (Some(kept), _) => *kept = renewal,
            }
        }
        let outcome = match answer {
            // Some providers only repeat what they said at the sign-in. So an answer adds no group, and a later sign-in's word stands.
            Ok(Some(identity))
                if identity.name == user
                    && groups != had
                    && !self.coordinator.has_former_groups(
                        &Caller { groups: had.clone(), ..identity.clone() },
                        usize::MAX,
                    ) =>
            {
                self.heed_provider(oidc, &Caller { groups, ..identity }).await
            }
            answer => answer.map(drop),
        };
        if let Err(error) = outcome {
            tracing::info!(user, %error, "the provider has not told a user's present groups");
        }
    }

    /// Has a user's sessions and views go by the groups that the provider has just given them.
    pub async fn heed_provider(&self, oidc: &Oidc, identity: &Caller) -> Result<()> {
        self.coordinator.record_sign_in(identity, oidc.has_role(identity)).await?;
        self.coordinator.renew_groups(identity, &self.tokens_in_force()?.users).await
    }
}

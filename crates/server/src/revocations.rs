//! Making a loss of rights that shows at this coordinator hold at all of them, and for good.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_storage::replace_file;
use itertools::Itertools;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::gateway::Gateway;
use crate::tokens::is_an_admins;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// In the coordinator's folder. It has [`Seen::ever`], so that an edit is noticed though it is made while the coordinator is down.
const SEEN_FILE: &str = "tokens-seen";

/// Rights in the tokens file.
struct Seen {
    /// All that it has had, but for those whose loss the catalog knows of.
    ever: HashSet<String>,
    at_last_look: HashSet<String>,
}

impl Gateway {
    pub async fn share_revocations(&self) -> Infallible {
        let dir = &self.coordinator.dir;
        let kept = std::fs::read_to_string(dir.join(SEEN_FILE)).unwrap_or_default();
        let kept: HashSet<_> = kept.lines().map(String::from).collect();
        let mut seen = Seen { ever: kept.clone(), at_last_look: kept };
        let (ever, mut news) = watch::channel(seen.ever.clone());
        let looking = async {
            loop {
                if let Err(error) = self.look_for_revocations(&mut seen).await {
                    tracing::debug!(%error, "cannot tell the catalog of revocations yet");
                }
                if *ever.borrow() != seen.ever {
                    ever.send_replace(seen.ever.clone());
                }
                sleep(LOOK_EVERY).await;
            }
        };
        // A disk that fails holds up no revocation.
        let keeping = async {
            loop {
                _ = news.changed().await;
                let (dir, lines) = (dir.clone(), news.borrow_and_update().iter().join("\n"));
                let kept = spawn_blocking(move || replace_file(&dir, SEEN_FILE, lines.as_bytes())).await;
                if !matches!(kept, Ok(Ok(()))) {
                    sleep(LOOK_EVERY).await;
                    news.mark_changed();
                }
            }
        };
        tokio::select! {
            never = looking => never,
            never = keeping => never,
            never = self.keep_asking_provider() => never,
        }
    }

    /// Once for each start. Otherwise coordinators whose flags differ would sign everybody out without end.
    pub async fn record_terms(&self) -> Result<()> {
        let Some(oidc) = &self.oidc else { return self.coordinator.record_no_provider().await };
        let record = || self.coordinator.record_terms(&oidc.terms);
        self.terms_recorded.get_or_try_init(record).await.copied()
    }

    async fn look_for_revocations(&self, seen: &mut Seen) -> Result<()> {
        let has = self.tokens.rights()?;
        let had = std::mem::replace(&mut seen.at_last_look, has.clone());
        // A file that is empty, or has been begun again with no admin, is an accident that should stay on this machine.
        if !seen.ever.is_empty()
            && has.is_disjoint(&seen.ever)
            && !has.iter().any(|right| is_an_admins(right))
        {
            return self.record_terms().await;
        }
        // One look may catch a file that is half written.
        let is_lost = |hash: &&String| !(has.contains(*hash) || had.contains(*hash));
        let lost = Vec::from_iter(seen.ever.iter().filter(is_lost).cloned());
        seen.ever.extend(has.iter().cloned());
        self.coordinator.record_tokens(&has, &lost).await?;
        seen.ever.retain(|hash| !lost.contains(hash));
        self.record_terms().await?;
        self.coordinator.review_lenders(&self.tokens_in_force()?.users).await
    }
}

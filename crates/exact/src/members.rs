//! Asks the nodes of an attempt whether what they have sent can be believed.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_transport::Peers;
use futures::future::{join_all, try_join_all};
use uuid::Uuid;

use crate::node::{NO_VERDICT_YET, Report, Soundness, VERDICTS};
use crate::scan::Fractions;

const ASK_FOR_VERDICT_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct Members {
    pub attempt: Uuid,
    pub peers: Peers,
    pub addresses: Arc<[String]>,
    pub fractions: Arc<Fractions>,
    /// Of the coordinator's own sandbox.
    pub soundness: Soundness,
}

impl Members {
    /// Fails unless every stream that has ended so far was whole.
    pub async fn vouch(&self) -> Result<()> {
        if !self.are_open().await? {
            return Err(Error::transient("lease_lapsed", "a worker gave the query up"));
        }
        self.soundness.check()
    }

    /// If the attempt ended for want of memory, the gravest of its nodes' verdicts, once all are in.
    pub async fn explain(&self, error: Error) -> Error {
        let gravity = |error: &Error| VERDICTS.iter().position(|code| *code == error.code);
        let report = Report { attempt: self.attempt };
        if error.code != NO_VERDICT_YET && !(error.is_transient() && gravity(&error).is_some()) {
            return error;
        }
        loop {
            let reports =
                join_all(self.addresses.iter().map(|member| self.peers.call(member, &report))).await;
            let errors = reports.into_iter().filter_map(Result::err).chain(self.soundness.check().err());
            let errors: Vec<_> =
                errors.chain((error.code != NO_VERDICT_YET).then(|| error.clone())).collect();
            if errors.iter().all(|error| error.code != NO_VERDICT_YET) {
                return errors.into_iter().max_by_key(gravity).unwrap_or(error);
            }
            tokio::time::sleep(ASK_FOR_VERDICT_EVERY).await;
        }
    }

    /// Takes a report from every member.
    pub async fn are_open(&self) -> Result<bool> {
        let report = Report { attempt: self.attempt };
        let reports =
            try_join_all(self.addresses.iter().map(|member| self.peers.call(member, &report))).await?;
        self.fractions.count(&reports.iter().flatten().flatten().copied().collect::<Vec<_>>());
        Ok(reports.iter().all(Option::is_some))
    }
}

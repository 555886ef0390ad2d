//! Asks the nodes of an attempt whether what they have sent can be believed.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_transport::Peers;
use futures::future::{join_all, try_join_all};
use uuid::Uuid;

use crate::node::{Report, Soundness, VERDICTS};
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
            return Err(Error::transient(Code::LeaseLapsed, "a worker gave the query up"));
        }
        self.soundness.check()
    }

    /// If the attempt ended for want of memory, the gravest of its nodes' verdicts, once all are in.
    pub async fn explain(&self, error: Error) -> Error {
        let gravity = |error: &Error| VERDICTS.iter().position(|code| *code == error.code);
        let report = Report { attempt: self.attempt };
        if error.code != Code::NoVerdictYet && !(error.is_transient() && gravity(&error).is_some()) {
            return error;
        }
        loop {
            let reports =
                join_all(self.addresses.iter().map(|member| self.peers.call(member, &report))).await;
            let errors = reports.into_iter().filter_map(Result::err).chain(self.soundness.check().err());
            let errors: Vec<_> =
                errors.chain((error.code != Code::NoVerdictYet).then(|| error.clone())).collect();
            if errors.iter().all(|error| error.code != Code::NoVerdictYet) {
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
        for (member, report) in self.addresses.iter().zip(&reports) {
            report.iter().for_each(|(_, cost)| self.fractions.note_cost(self.attempt, member, *cost));
        }
        self.fractions.note_cost(self.attempt, "the coordinator", self.soundness.cost(Duration::ZERO));
        self.fractions
            .count(&reports.iter().flatten().flat_map(|(read, _)| read).copied().collect::<Vec<_>>());
        Ok(reports.iter().all(Option::is_some))
    }
}

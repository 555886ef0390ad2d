//! Asks the nodes of an attempt whether what they have sent can be believed.

use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_transport::Peers;
use futures::future::try_join_all;
use uuid::Uuid;

use crate::node::{Report, Soundness};
use crate::scan::Fractions;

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

    /// Takes a report from every member.
    pub async fn are_open(&self) -> Result<bool> {
        let report = Report { attempt: self.attempt };
        let reports =
            try_join_all(self.addresses.iter().map(|member| self.peers.call(member, &report))).await?;
        self.fractions.count(&reports.iter().flatten().flatten().copied().collect::<Vec<_>>());
        Ok(reports.iter().all(Option::is_some))
    }
}

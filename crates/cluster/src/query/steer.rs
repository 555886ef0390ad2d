//! Changing which groups a running query reads for, through any coordinator.
//!
//! The change takes effect when the round under way is in. Unlike a cancel it need not get through, so it is
//! tried once.

use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_plan::{Interest, OnlinePlan};
use ballpark_transport::{Request, Router};
use futures::future::{join_all, ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::cancel::{PATIENCE, unknown_query};
use super::statement::{Query, Reading};
use crate::{Caller, Coordinator};

pub(super) type SharedInterest = Arc<Mutex<Option<Interest>>>;

/// The registry's hold on one query's focus.
#[derive(Default)]
pub(super) struct Helm {
    plan: Option<Arc<OnlinePlan>>,
    pub interest: SharedInterest,
}

impl Helm {
    pub fn of(query: &Query) -> Self {
        let plan = match query {
            Query::Reads { reading: Reading::Online(plan), .. } => Some(plan.clone()),
            _ => None,
        };
        Self { plan, interest: Arc::default() }
    }

    pub fn turn(&self, interest: Option<Interest>) -> Result<()> {
        if let Some(interest) = &interest {
            let no_estimates =
                || Error::user("bad_request", "only an estimated query with one aggregation can be focused");
            interest.check(&self.plan.as_ref().ok_or_else(no_estimates)?.finish)?;
        }
        *self.interest.lock() = interest;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Steer {
    pub query_id: String,
    pub caller: Caller,
    pub interest: Option<Interest>,
}

impl Request for Steer {
    const METHOD: &'static str = "steer";
    /// Whether there was such a query.
    type Reply = bool;
}

pub(super) fn routes(router: Router, coordinator: &Coordinator) -> Router {
    let registry = coordinator.queries.registry.clone();
    router.call(move |steer: Steer| ready(registry.steer(&steer)))
}

impl Coordinator {
    /// Has a query of the caller's put these groups first, or with `None`, the largest again.
    pub async fn focus(&self, query_id: &str, interest: Option<Interest>, caller: &Caller) -> Result<()> {
        let steer = Steer { query_id: query_id.into(), caller: caller.clone(), interest };
        if self.queries.registry.steer(&steer)? {
            return Ok(());
        }
        let others = self.others();
        let answers = join_all(others.iter().map(|other| timeout(PATIENCE, self.peers.call(other, &steer))));
        let silent = |_| Err(Error::transient("unreachable", "a coordinator does not answer; try again"));
        let mut outcome = Err(unknown_query(query_id));
        for answer in answers.await {
            match answer.unwrap_or_else(silent) {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

//! Changing which groups a running query reads for, through any coordinator.
//!
//! The next line shows the change, and the reading follows when the round under way is in. Unlike a cancel it need not
//! get through, so it is tried once.

use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_execute::{Partial, Stop, Totals};
use ballpark_finalize::{Answer, Asked, Interest};
use ballpark_plan::OnlinePlan;
use ballpark_scheduler::pool::{Pool, Priority};
use ballpark_transport::{Request, Router};
use ballpark_write::access::Caller;
use futures::future::{join_all, ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::cancel::{PATIENCE, unknown_query};
use super::run::Run;
use super::statement::{Query, Reading};
use crate::QueryEngine;

pub(super) type SharedInterest = Arc<Mutex<Option<Interest>>>;

/// Makes an answer of the totals of one round.
pub(super) type Estimation = Arc<dyn Fn(&Totals, &Asked, Stop) -> Result<Answer> + Send + Sync>;

/// A copy of the last round's totals, from which its answer is made again if the focus changes before the next is whole.
/// The totals themselves hold part of that one by then.
pub(super) struct Refocus {
    totals: Partial,
    estimation: Estimation,
    plan: Arc<OnlinePlan>,
    /// For the answer that was published.
    asked: Asked,
    interest: SharedInterest,
    pool: Arc<Pool>,
}

impl Refocus {
    /// Larger totals are not copied.
    pub const MOST_BYTES: usize = 8 << 20;

    pub fn new(
        run: &Run,
        plan: &Arc<OnlinePlan>,
        totals: Partial,
        asked: Asked,
        estimation: Estimation,
    ) -> Self {
        let (interest, pool) = (run.interest.clone(), run.engine.queries.dispatcher.pool.clone());
        Self { totals, estimation, plan: plan.clone(), asked, interest, pool }
    }

    pub fn published_for(&self) -> &Option<Interest> {
        &self.asked.interest
    }

    pub fn wanted(&self) -> Option<Interest> {
        self.interest.lock().clone()
    }

    pub async fn answer(self: Arc<Self>, interest: Option<Interest>) -> Result<Answer> {
        let pool = self.pool.clone();
        let answer = move || {
            let (mut totals, stop) = (Totals::new(&self.plan.worker_plan)?, &|| Ok(()));
            totals.merge(self.totals.clone(), stop)?;
            (self.estimation)(&totals, &Asked { interest, ..self.asked.clone() }, stop)
        };
        pool.run(Priority::FIRST, answer).await
    }
}

/// The registry's hold on one query's focus.
#[derive(Default)]
pub(super) struct Steering {
    plan: Option<Arc<OnlinePlan>>,
    pub interest: SharedInterest,
}

impl Steering {
    pub fn of(query: &Query) -> Self {
        let plan = match query {
            Query::Reads { reading: Reading::Online(plan), .. } => Some(plan.clone()),
            _ => None,
        };
        Self { plan, interest: Arc::default() }
    }

    pub fn turn(&self, interest: Option<Interest>) -> Result<()> {
        if let Some(interest) = &interest {
            let no_estimates = || {
                Error::user(Code::BadRequest, "only an estimated query with one aggregation can be focused")
            };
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
    const IS_FOR_COORDINATORS: bool = true;
    /// Whether there was such a query.
    type Reply = bool;
}

pub(super) fn routes(router: Router, engine: &QueryEngine) -> Router {
    let registry = engine.queries.registry.clone();
    router.call(move |steer: Steer| ready(registry.steer(&steer)))
}

impl QueryEngine {
    /// Has a query of the caller's put these groups first, or with `None`, the largest again.
    pub async fn focus(&self, query_id: &str, interest: Option<Interest>, caller: &Caller) -> Result<()> {
        let steer = Steer { query_id: query_id.into(), caller: caller.clone(), interest };
        if self.queries.registry.steer(&steer)? {
            return Ok(());
        }
        let others = self.others();
        let answers = join_all(others.iter().map(|other| timeout(PATIENCE, self.peers.call(other, &steer))));
        let silent = |_| Err(Error::transient(Code::Unreachable, "a coordinator does not answer; try again"));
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

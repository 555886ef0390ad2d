//! Numbers that let one request through. A browser sends a request again, unasked, if its connection closes before the
//! reply, and a change would then be made twice.
//!
//! Only the coordinator that issued one can spend it, so the second request fails whichever it reaches. So does the
//! first if that coordinator has been lost meanwhile, which changes nothing.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Request, Router};
use futures::future::{join_all, ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use uuid::Uuid;

use super::cancel::PATIENCE;
use crate::QueryEngine;

/// For one user, who thus cannot push out another's. Each is spent within moments.
const MOST_UNSPENT: usize = 4096;

/// By the user who asked for them.
#[derive(Default)]
pub(super) struct Nonces(Mutex<HashMap<String, VecDeque<String>>>);

impl Nonces {
    fn spend(&self, nonce: &str) -> bool {
        self.0.lock().values_mut().any(|unspent| {
            unspent.iter().position(|it| it == nonce).and_then(|at| unspent.remove(at)).is_some()
        })
    }
}

#[derive(Serialize, Deserialize)]
struct Spend(String);

impl Request for Spend {
    const METHOD: &'static str = "spend_nonce";
    const IS_FOR_COORDINATORS: bool = true;
    /// Whether it was issued there, and was unspent.
    type Reply = bool;
}

pub(super) fn routes(router: Router, engine: &Arc<QueryEngine>) -> Router {
    let nonces = engine.queries.nonces.clone();
    router.call(move |Spend(nonce)| ready(Ok(nonces.spend(&nonce))))
}

impl QueryEngine {
    pub fn issue_nonce(&self, user: String) -> String {
        let (nonce, mut by_user) = (Uuid::new_v4().to_string(), self.queries.nonces.0.lock());
        let unspent = by_user.entry(user).or_default();
        unspent.push_front(nonce.clone());
        unspent.truncate(MOST_UNSPENT);
        nonce
    }

    pub async fn spend_nonce(&self, nonce: String) -> Result<()> {
        if self.queries.nonces.spend(&nonce) {
            return Ok(());
        }
        let (others, spend) = (self.others(), Spend(nonce));
        let answers = join_all(others.iter().map(|other| timeout(PATIENCE, self.peers.call(other, &spend))));
        if answers.await.into_iter().flatten().flatten().any(|was_unspent| was_unspent) {
            return Ok(());
        }
        let message =
            "this statement may have been sent before, and taken effect; look before you run it again";
        Err(Error::user(Code::OutcomeUnknown, message))
    }
}

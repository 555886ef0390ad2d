//! Ending a query whose reader has lost the right to it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error};
use ballpark_write::access::{Caller, Role};

use super::QueryRequest;
use super::run::Run;
use crate::QueryEngine;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Run {
    pub(super) fn revocation(&self) -> impl Future<Output = Error> + use<> {
        self.engine.revocation(self.request.clone(), self.snapshot.clone(), self.caller.clone())
    }
}

impl QueryEngine {
    /// Whenever grants, settings, views or what its token gives have changed, the query is authorised again, just as it would be if it were resumed.
    pub fn revocation(
        self: &Arc<Self>,
        request: QueryRequest,
        snapshot: Arc<Snapshot>,
        mut caller: Caller,
    ) -> impl Future<Output = Error> + use<> {
        let engine = self.clone();
        async move {
            let (mut judged, mut judged_as, mut last_look) =
                (snapshot.clone(), caller.clone(), Ok(caller.clone()));
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                // One look may catch a tokens file that is half written.
                let look = caller.again();
                match (std::mem::replace(&mut last_look, look.clone()), look) {
                    (Err(_), Err(refusal)) if !refusal.is_transient() => return refusal,
                    (Ok(before), Ok(now)) if before.has_rights_of(&now) => caller = now,
                    _ => {}
                }
                let Ok(now) = caller.with_own_changes(engine.catalog.known()) else { continue };
                if let Err(refusal) = caller.require_not_shut_out(&now.access) {
                    return refusal;
                }
                let is_judged = have_same_rights(&judged, &now) && caller.has_rights_of(&judged_as);
                if caller.role != Role::Admin && !is_judged {
                    let sight = caller.sight_of(&snapshot.emptied(), &now);
                    let plan = engine.planning(&request, sight, SystemTime::now(), &caller).await;
                    match engine.plan_aside(&caller, plan).await {
                        Err(refusal) if refusal.code == Code::Forbidden => {
                            return refusal;
                        }
                        Err(error) if error.is_transient() => continue,
                        _ => {}
                    }
                }
                (judged, judged_as) = (now, caller.clone());
            }
        }
    }
}

fn have_same_rights(one: &Snapshot, other: &Snapshot) -> bool {
    let [old, new] =
        [one, other].map(|it| (&it.access.default_readers, &it.access.readers, &it.access.settings));
    (Arc::ptr_eq(&one.access, &other.access) || old == new)
        && (Arc::ptr_eq(&one.views, &other.views) || one.views == other.views)
}

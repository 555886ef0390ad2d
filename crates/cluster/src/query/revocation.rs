//! Ending a query whose reader has lost the right to it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ballpark_catalog::Snapshot;
use ballpark_error::Error;

use super::run::Run;
use crate::Role;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Run {
    /// Whenever grants, views or what its token gives have changed, the query is authorised again, just as it would be if it were resumed.
    pub(super) fn revocation(&self) -> impl Future<Output = Error> + use<> {
        let (coordinator, request) = (self.coordinator.clone(), self.request.clone());
        let (snapshot, mut caller) = (self.snapshot.clone(), self.caller.clone());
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
                let Ok(now) = caller.with_own_changes(coordinator.catalog.known()) else { continue };
                if let Err(refusal) = caller.require_not_shut_out(&now.access) {
                    return refusal;
                }
                let is_judged = have_same_rights(&judged, &now) && caller.has_rights_of(&judged_as);
                if caller.role != Role::Admin && !is_judged {
                    let sight = caller.sight_of(&snapshot.emptied(), &now);
                    let plan = coordinator.planning(&request, sight, SystemTime::now(), &caller);
                    match coordinator.plan_aside(&caller, plan).await {
                        Err(refusal) if refusal.code == "forbidden" => {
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
    let [old, new] = [one, other].map(|it| (&it.access.default_readers, &it.access.readers));
    (Arc::ptr_eq(&one.access, &other.access) || old == new)
        && (Arc::ptr_eq(&one.views, &other.views) || one.views == other.views)
}

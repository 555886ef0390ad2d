//! Ending a query whose reader has lost the right to it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ballpark_catalog::Snapshot;
use ballpark_error::Error;

use super::run::Run;
use crate::Role;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Run {
    /// Whenever grants or views have changed, the query is authorised again, just as it would be if it were resumed.
    pub(super) fn revocation(&self) -> impl Future<Output = Error> + use<> {
        let (coordinator, request) = (self.coordinator.clone(), self.request.clone());
        let (snapshot, caller) = (self.snapshot.clone(), self.caller.clone());
        async move {
            let mut judged = snapshot.clone();
            loop {
                tokio::time::sleep(LOOK_EVERY).await;
                let Ok(now) = caller.with_own_changes(coordinator.catalog.known()) else { continue };
                if caller.role != Role::Admin && !have_same_rights(&judged, &now) {
                    let sight = caller.sight_of(&snapshot.emptied(), &now);
                    let plan = coordinator.planning(&request, sight, SystemTime::now(), &caller);
                    match coordinator.plan_aside(&caller, plan).await {
                        Err(refusal) if refusal.code == "forbidden" => return refusal,
                        Err(error) if error.is_transient() => continue,
                        _ => {}
                    }
                }
                judged = now;
            }
        }
    }
}

fn have_same_rights(one: &Snapshot, other: &Snapshot) -> bool {
    let [old, new] = [one, other].map(|it| (&it.access.default_readers, &it.access.readers));
    (Arc::ptr_eq(&one.access, &other.access) || old == new)
        && (Arc::ptr_eq(&one.views, &other.views) || one.views == other.views)
}

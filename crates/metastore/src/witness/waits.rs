//! What a coordinator in doubt tells its clients and its log: whom it waits for, why, and what an operator can do.

use ballpark_catalog::{Snapshot, Worker};
use ballpark_error::{Code, Error};
use itertools::Itertools;

use super::hearing::Hearing;

const MOST_NAMED: usize = 10;

pub(super) fn without_workers(has_lost_data: bool) -> Error {
    let message = if has_lost_data {
        "the catalog has no workers, but its cluster is not new; start the workers, and it will catch up from their \
         mirrors, or give that cluster up by starting the coordinators once with --new-cluster"
    } else {
        "the catalog is empty; if this is a new cluster, start a coordinator once with --new-cluster, and if not, start \
         the workers that it had, and it will catch up from their mirrors"
    };
    Error::transient(Code::NoWorkers, message)
}

pub(super) fn names_of(unheard: &[&Worker]) -> String {
    let more = if unheard.len() > MOST_NAMED { " and others" } else { "" };
    unheard.iter().take(MOST_NAMED).map(|worker| &worker.name).join(", ") + more
}

pub(super) fn lacking(version: u64, hearing: &Hearing, snapshot: &Snapshot) -> Error {
    let names = names_of(&hearing.unheard(snapshot));
    let names = if names.is_empty() { "any worker that has joined since" } else { &names };
    let message = format!(
        "the catalog was rolled back, and lacks changes that were acknowledged, up to snapshot {version}; start {names}, \
         or put back its newest data, or give them up by starting every coordinator with --trust-catalog"
    );
    Error::transient(Code::CatalogUnavailable, message)
}

pub(super) fn too_few_heard(awaited: &[&Worker]) -> Error {
    let names = names_of(awaited);
    let message = format!(
        "this coordinator cannot tell that the catalog is current until more workers answer; start {names} with this same release, \
         or if they are lost and the catalog has not been rolled back, start a coordinator once with --trust-catalog and retire them"
    );
    let mismatch = ballpark_transport::recent_mismatch().map(|mismatch| format!("{mismatch}. Until then "));
    Error::transient(Code::CatalogUnavailable, mismatch.unwrap_or_default() + &message)
}

pub(super) fn at_a_cold_start(awaited: &[&Worker]) -> Error {
    let error = too_few_heard(awaited);
    let why = "every witness that answers has been restarted or out of reach, and could not tell if disks had been rolled back";
    Error { message: format!("{}. A quorum is not enough at a cold start: {why}", error.message), ..error }
}

pub(super) fn perhaps_running(awaited: &[&Worker]) -> Error {
    let message = format!(
        "--trust-catalog would give up what only {} may know, but they may be only paused or cut off; bring them back, or if \
         they are gone for good, also give their names, hosts or zones in --lost-workers",
        names_of(awaited)
    );
    Error::transient(Code::CatalogUnavailable, message)
}

pub(super) fn without_their_disks(awaited: &[&Worker]) -> Error {
    let message = format!(
        "this coordinator cannot tell that the catalog is current, since it and most of its witnesses are on empty or copied \
         folders; start {} on the former disks, or if those are lost, give up what only they knew by starting a coordinator \
         once with --trust-catalog",
        names_of(awaited)
    );
    Error::transient(Code::CatalogUnavailable, message)
}

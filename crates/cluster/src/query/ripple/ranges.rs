//! What is settled before a shuffled join's first round: how many ranges its keys are cut into, which keys are too
//! hot for one, and who may own them.

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Routing, Survey};
use ballpark_plan::Side::Left;
use ballpark_plan::{Reach, Step};
use ballpark_scheduler::scatter::Address;
use ballpark_sql::Scalar;
use itertools::Itertools;

use crate::query::online::Online;
use crate::query::update::Technique;
use crate::task::Job;
use crate::task::shuffle::{Duty, Errand};

/// A large left side wants a range for every so many rows, up to so many for each owner.
const LEFT_ROWS_PER_RANGE: u64 = 8 << 20;
const LEFT_RANGES_PER_OWNER: u64 = 3;
/// Every range is pulled from every sender. Beyond this many pulls, they cost more than small ranges save.
const CHEAP_PULLS: u64 = 768;
const USUAL_OWNERS: usize = 32;
const MOST_OWNERS: usize = 64;
/// A host is taken to be slow or silent if this share of its workers is known to be.
const AILING_SHARE: f64 = 0.25;
/// A survey reads about this many rows of each side.
const SURVEYED_ROWS: u64 = 256 << 10;

/// `right_rows` are those that are likely to pass their filters. Every owner gets as many ranges as every other.
pub fn how_many(left_rows: u64, right_rows: u64, senders: usize, workers: usize) -> u32 {
    let (owners, cheap) = (workers.clamp(1, USUAL_OWNERS) as u64, CHEAP_PULLS / senders as u64);
    let for_left = (left_rows / LEFT_ROWS_PER_RANGE).min(LEFT_RANGES_PER_OWNER * owners);
    Routing::ranges_for(right_rows, cheap).max(for_left.min(cheap)).next_multiple_of(owners) as u32
}

/// Whether a key could be hot, given each side's steps and join keys. None can if both sides are folded, and one of
/// them by the join keys alone: it then has a row for each slice at most, and the other a row for each of its groups too.
pub fn may_flood(sides: [(&Step, &Vec<Scalar>); 2]) -> bool {
    let spare_keys = sides.map(|(step, joined_on)| match step {
        Step::Fold { keys, reach: Reach::Hashed, .. } => Some(keys.len().saturating_sub(joined_on.len())),
        _ => None,
    });
    !matches!(spare_keys, [Some(0), Some(_)] | [Some(_), Some(0)])
}

/// Looks for hot keys in a small sample of each side, of finer slices than the join's.
pub async fn survey(query: &mut Online<'_>, rows: [u64; 2]) -> Result<[Survey; 2]> {
    if query.run.request.uses(Technique::HotKeySplitting) {
        let pairs = rows.map(|rows| (rows / SURVEYED_ROWS).clamp(16, 1 << 15).next_power_of_two() as u32);
        let samplings = pairs.map(|pairs| Sampling { grain: 2 * pairs, ..query.rounds.sampling });
        let job = Job::Shuffle(Errand { duty: Duty::Survey(samplings), ended: Vec::new() });
        query.stage(job, query.rounds.costs.of_a_row() / f64::from(pairs[Left])).await?;
    }
    Ok(query.harvest.take_findings().surveys)
}

/// The workers that may own ranges. Every owner talks to every sender, so in a large cluster they are always
/// the same few, taken at even steps through the hosts: otherwise connections would grow with its square.
/// Every round waits for every owner, so the slow and the silent are left out, as long as they are few. One that
/// has had no task lately is judged by the others on its host.
pub fn owning_workers(query: &Online<'_>) -> Vec<Address> {
    let known = query.run.coordinator.catalog.known();
    let is_ailing = |worker: &Address| query.run.coordinator.queries.dispatcher.is_ailing(worker);
    let by_host = known.workers.values().sorted_by_key(|worker| &worker.host).collect_vec();
    let mut workers = Vec::new();
    for on_host in by_host.chunk_by(|a, b| a.host == b.host) {
        let addresses = on_host.iter().map(|worker| Address::from(worker.address.as_str())).collect_vec();
        let ailing = addresses.iter().filter(|worker| is_ailing(worker)).count();
        let is_host_ailing = ailing > 1 && ailing as f64 >= AILING_SHARE * addresses.len() as f64;
        workers.extend(addresses.into_iter().map(|worker| (is_host_ailing || is_ailing(&worker), worker)));
    }
    let step = workers.len().div_ceil(MOST_OWNERS).max(1);
    let all = workers.into_iter().step_by(step).collect_vec();
    let are_few = 2 * all.iter().filter(|(is_ailing, _)| *is_ailing).count() < all.len();
    all.into_iter().filter(|&(is_ailing, _)| !(is_ailing && are_few)).map(|(_, worker)| worker).collect()
}

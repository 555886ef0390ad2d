//! A query's whole state, small enough for its client to carry to another coordinator.
//!
//! Rounds are a pure function of the snapshot, the plan, the seed and the grain, so those and the route are
//! enough to rebuild the totals. The token is signed with a secret that only coordinators have, and is
//! good only for the same SQL and the same owner.

use std::hash::Hash;
use std::time::{Duration, SystemTime};

use ballpark_catalog::Fingerprint;
use ballpark_error::{Code, Error, Result};
use ballpark_execute::Focus;
use ballpark_plan::WorkerPlan;
use ballpark_write::access::Caller;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use hmac::{Hmac, Mac};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::QueryRequest;
use super::route::Route;

const SIGNATURE_BYTES: usize = 32;
/// How many tokens' replays are remembered.
const MOST_REPLAYS: u64 = 4096;
/// The most that wall clocks are believed about the time since a token's last round.
const LONGEST_MOVE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Bookmark {
    pub query_id: String,
    pub owner: String,
    sql: [u8; 32],
    /// When it was first asked. Wherever it is resumed, this is its `now()`, and it keeps its place in the queues.
    pub asked: SystemTime,
    /// How old it was at its last round, by clocks that cannot jump.
    pub age_at_round: Duration,
    /// The time that this coordinator has spent on replaying this very token.
    #[serde(skip)]
    pub replayed_for: Duration,
    pub snapshot: u64,
    pub fingerprint: Fingerprint,
    pub seed: u64,
    /// Known from the first round on, unless the query is nested.
    pub grain: Option<Grain>,
    pub route: Route,
    pub fractions: Vec<f64>,
    /// No analyst is waiting for it any more, so its replay, which may be of most of a table, is not urgent either.
    pub is_background: bool,
}

/// How finely one plan's rows are cut. Neither that nor a route means anything to another plan.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Grain {
    /// A resumed query keeps it, though its focus may have changed since.
    pub preferred_key: Option<usize>,
    plan: u64,
    slices: u32,
    run: u32,
}

impl Grain {
    pub fn of(worker_plan: &WorkerPlan, (slices, run): (u32, u32)) -> Self {
        // Only what decides which rows a slice has, and in which order the slices are read.
        let tables = Vec::from_iter(worker_plan.inputs.iter().map(|input| input.edition));
        let widened = Vec::from_iter(worker_plan.widenings.iter().map(|it| (it.input, it.edges.len())));
        let order = (
            worker_plan.rows.aligned_inputs(),
            widened,
            worker_plan.shuffled().is_some(),
            Focus::of(worker_plan),
        );
        let mut plan = Xxh3::new();
        (tables, worker_plan.partitions, order).hash(&mut plan);
        Self { plan: plan.digest(), slices, run, preferred_key: worker_plan.preferred_key }
    }
}

impl Bookmark {
    pub fn new(request: &QueryRequest, caller: &Caller, asked: SystemTime, snapshot: u64) -> Self {
        Self {
            query_id: format!("q-{:016x}", rand::random::<u64>()),
            owner: caller.name.clone(),
            sql: Sha256::digest(&request.sql).into(),
            asked,
            age_at_round: Duration::ZERO,
            replayed_for: Duration::ZERO,
            snapshot,
            fingerprint: Fingerprint::default(),
            seed: request.seed.unwrap_or_else(rand::random),
            grain: None,
            route: Route::default(),
            fractions: Vec::new(),
            is_background: false,
        }
    }

    /// For a block of a nested query, which starts from nothing and has a seed of its own.
    pub fn of_block(&self, block: usize) -> Self {
        let seed = Sha256::digest([self.seed, block as u64].map(u64::to_le_bytes).concat());
        let seed = seed.iter().take(8).fold(0, |seed, &byte| seed << 8 | u64::from(byte));
        Self { seed, grain: None, route: Route::default(), fractions: Vec::new(), ..self.clone() }
    }

    /// The grain, the length of a run and the route that it had, if those were for this plan. A resumed query may have another: its request
    /// may differ, or it may have turned to or from a projection.
    pub fn way_for(&self, worker_plan: &WorkerPlan) -> (Option<(u32, u32)>, Route) {
        let grain = self.grain.filter(|grain| *grain == Grain::of(worker_plan, (grain.slices, grain.run)));
        grain.map(|grain| (Some((grain.slices, grain.run)), self.route.clone())).unwrap_or_default()
    }

    pub fn age(&self) -> Duration {
        let least = self.age_at_round + self.replayed_for;
        self.asked.elapsed().unwrap_or_default().clamp(least, least + LONGEST_MOVE)
    }

    pub fn seal(&self, secret: &[u8]) -> String {
        let mut token = postcard::to_stdvec(self).expect("a bookmark is plain data");
        token.extend(signer(secret, &token).finalize().into_bytes());
        BASE64_URL_SAFE_NO_PAD.encode(token)
    }

    /// The token of a query that has run here for so long, if that is too long after its last round for the old one to tell.
    /// Never in a stream's first lines, since a client takes a new token for progress.
    pub fn aged(token: &str, secret: &[u8], age_at_start: Duration, elapsed: Duration) -> Option<String> {
        let (age, noted_by) = (age_at_start + elapsed, age_at_start + elapsed.checked_sub(LONGEST_MOVE / 5)?);
        let bookmark = Self::verify(token, secret).filter(|it| it.age_at_round < noted_by)?;
        Some(Self { age_at_round: age, ..bookmark }.seal(secret))
    }

    pub fn open(token: &str, secret: &[u8], sql: &str, caller: &Caller) -> Result<Self> {
        let refusal =
            |why: &str| Error::user(Code::BadResume, format!("{why}; send the query again without it"));
        let bookmark = Self::verify(token, secret);
        let bookmark = bookmark.ok_or_else(|| refusal("this cluster did not issue that resume token"))?;
        if !caller.oversees(&bookmark.owner) {
            return Err(Error::user(Code::Forbidden, "that resume token is for someone else's query"));
        }
        if bookmark.sql != <[u8; 32]>::from(Sha256::digest(sql)) {
            return Err(refusal("that resume token is for other SQL"));
        }
        Ok(bookmark)
    }

    fn verify(token: &str, secret: &[u8]) -> Option<Self> {
        let token = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
        let (body, signature) = token.split_at(token.len().checked_sub(SIGNATURE_BYTES)?);
        signer(secret, body).verify_slice(signature).ok()?;
        postcard::from_bytes(body).ok()
    }
}

/// How long each recent token has been replayed here. A token must stay the same while it is, and so cannot note that itself.
#[derive(Clone)]
pub(super) struct Replays(Cache<u128, Duration>);

impl Replays {
    pub fn new() -> Self {
        Self(Cache::builder().max_capacity(MOST_REPLAYS).eviction_policy(EvictionPolicy::lru()).build())
    }

    pub fn time_of(&self, token: &str) -> Duration {
        self.0.get(&xxh3_128(token.as_bytes())).unwrap_or_default()
    }

    /// A stream that its client has left may run on for a while, beside the next.
    pub fn note(&self, token: &str, time: Duration) {
        self.0.insert(xxh3_128(token.as_bytes()), time.max(self.time_of(token)));
    }
}

fn signer(secret: &[u8], body: &[u8]) -> Hmac<Sha256> {
    let signer = Hmac::<Sha256>::new_from_slice(secret).expect("a key may have any length");
    signer.chain_update(b"resume 7").chain_update(body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ballpark_write::access::Role;

    #[test]
    fn a_clock_that_is_a_day_out_hardly_changes_a_resumed_querys_age() {
        let (caller, day) = (Caller::new("ann", Role::Reader), Duration::from_secs(86_400));
        for asked in [SystemTime::now() - day, SystemTime::now() + day] {
            let bookmark = Bookmark::new(&QueryRequest::new("SELECT 1"), &caller, asked, 17);
            let bookmark = Bookmark { age_at_round: Duration::from_secs(30), ..bookmark };
            assert!((30..=40).contains(&bookmark.age().as_secs()));
        }
    }

    #[test]
    fn a_token_opens_only_unaltered_for_its_owner_and_its_sql() {
        let caller = Caller::new;
        let ann = caller("ann", Role::Reader);
        let bookmark = Bookmark::new(&QueryRequest::new("SELECT 1"), &ann, SystemTime::now(), 17);
        let token = bookmark.seal(b"secret");
        let refusal = |token: &str, secret, sql, caller| {
            Bookmark::open(token, secret, sql, caller).unwrap_err().code.as_str()
        };

        assert_eq!(Bookmark::open(&token, b"secret", "SELECT 1", &ann).as_ref(), Ok(&bookmark));
        assert_eq!(Bookmark::open(&token, b"secret", "SELECT 1", &caller("root", Role::Admin)), Ok(bookmark));
        let bob = caller("bob", Role::Loader);
        assert_eq!(refusal(&token, b"secret", "SELECT 1", &bob), "forbidden");
        assert_eq!(refusal(&token, b"secret", "SELECT 2", &ann), "bad_resume");
        assert_eq!(refusal(&token, b"others", "SELECT 1", &ann), "bad_resume");
        for at in 0..token.len() {
            let mut forged = token.clone();
            forged.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
            assert_eq!(refusal(&forged, b"secret", "SELECT 1", &ann), "bad_resume");
            assert_eq!(refusal(&token[..at], b"secret", "SELECT 1", &ann), "bad_resume");
        }
    }
}

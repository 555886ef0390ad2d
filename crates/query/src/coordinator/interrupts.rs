//! Cancels that name a client's connection, as PostgreSQL's do. Each comes on a connection of its own, which a load
//! balancer may give to any coordinator.
//!
//! Such a cancel names no statement. Its client sends nothing more until it is let go, which is after a second at most,
//! but a paused coordinator may hear of it much later. So it is passed on in two steps, neither of which can do harm by
//! being late: ask which exchange the connection is in and for how long, and end that one if it began before the client
//! was let go. No clocks are compared.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_node::until;
use ballpark_transport::{Peers, Request, Router};
use futures::future::{ready, select_ok};
use hmac::{Hmac, Mac};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::cancel::PATIENCE;
use crate::QueryEngine;

/// How long a cancel waits for a coordinator that is silent.
const LONGEST_WAIT: Duration = Duration::from_secs(600);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Any stranger can send one. So only these many of a user's wait for longer than their clients do, and only if their keys were issued.
static MAY_OUTSTAY: [Semaphore; USER_HASHES] = [const { Semaphore::const_new(256) }; USER_HASHES];
/// By so many bits of a connection's number, any coordinator knows such a key. The others are a hash of its user's name.
const SIGNATURE_BITS: u32 = 20;
const SIGNATURE: i32 = (1 << SIGNATURE_BITS) - 1;
const USER_HASHES: usize = 1 << (31 - SIGNATURE_BITS);

/// It needs no token, since only the connection's client knows the secret.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Interrupt {
    pub connection: i32,
    pub secret: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct FindExchange(Interrupt);

impl Request for FindExchange {
    const METHOD: &'static str = "find_exchange";
    const IS_FOR_COORDINATORS: bool = true;
    /// The number and the age of the connection's latest.
    type Reply = Option<(u64, Duration)>;
}

#[derive(Serialize, Deserialize)]
struct EndExchange(Interrupt, u64);

impl Request for EndExchange {
    const METHOD: &'static str = "end_exchange";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

struct Exchange {
    number: u64,
    began: Instant,
    cancelled: CancellationToken,
}

/// The latest exchange of each of this coordinator's connections.
#[derive(Default)]
pub(super) struct Connections(Mutex<HashMap<Interrupt, Exchange>>);

impl Connections {
    fn find(&self, key: &Interrupt) -> Option<(u64, Duration)> {
        self.0.lock().get(key).map(|exchange| (exchange.number, exchange.began.elapsed()))
    }

    fn end(&self, key: &Interrupt, number: u64) {
        if let Some(exchange) = self.0.lock().get(key).filter(|exchange| exchange.number == number) {
            exchange.cancelled.cancel();
        }
    }
}

/// A connection that cancels can find, until this is dropped.
pub struct Interruptible {
    connections: Arc<Connections>,
    key: Interrupt,
}

impl Interruptible {
    /// Cancels that came before are forgotten.
    pub fn begin_exchange(&self) -> CancellationToken {
        let (mut connections, cancelled) = (self.connections.0.lock(), CancellationToken::new());
        let number = connections.get(&self.key).map_or(0, |last| last.number + 1);
        connections.insert(
            self.key.clone(),
            Exchange { number, began: Instant::now(), cancelled: cancelled.clone() },
        );
        cancelled
    }
}

impl Drop for Interruptible {
    fn drop(&mut self) {
        self.connections.0.lock().remove(&self.key);
    }
}

pub(super) fn routes(router: Router, engine: &Arc<QueryEngine>) -> Router {
    let [to_find, to_end] = [(); 2].map(|()| engine.queries.connections.clone());
    router.call(move |FindExchange(key)| ready(Ok(to_find.find(&key)))).call(
        move |EndExchange(key, number)| {
            to_end.end(&key, number);
            ready(Ok(()))
        },
    )
}

impl QueryEngine {
    /// The key for a new connection that has this random secret.
    pub fn issue_interrupt(&self, user: &str, secret: Vec<u8>) -> Interrupt {
        let user = 1 + xxh3_64(user.as_bytes()) as usize % (USER_HASHES - 1);
        self.signed(Interrupt { connection: (user as i32) << SIGNATURE_BITS, secret })
    }

    fn signed(&self, Interrupt { connection, secret }: Interrupt) -> Interrupt {
        let user = connection & !SIGNATURE;
        let mac = Hmac::<Sha256>::new_from_slice(&self.catalog.secret()).expect("a key may have any length");
        let mac = mac.chain_update("interrupt").chain_update(user.to_le_bytes()).chain_update(&secret);
        let digest = mac.finalize().into_bytes();
        let signature = i32::from_le_bytes(std::array::from_fn(|at| digest[at])) & SIGNATURE;
        Interrupt { connection: user | signature, secret }
    }

    pub fn interruptible(&self, key: Interrupt) -> Interruptible {
        Interruptible { connections: self.queries.connections.clone(), key }
    }

    /// Its client may be let go once this returns.
    pub async fn interrupt(&self, key: Interrupt) {
        if let Some((number, _)) = self.queries.connections.find(&key) {
            return self.queries.connections.end(&key, number);
        }
        let (was_issued, held_until) = (self.signed(key.clone()) == key, Instant::now() + PATIENCE);
        if was_issued {
            // Its coordinator may have only just joined.
            _ = timeout(PATIENCE / 4, self.catalog.latest()).await;
        }
        let (peers, others) = (self.peers.clone(), self.others());
        if others.is_empty() {
            return;
        }
        let passing = tokio::spawn(async move {
            let places = MAY_OUTSTAY.get((key.connection >> SIGNATURE_BITS) as usize).filter(|_| was_issued);
            let place = places.and_then(|places| places.try_acquire().ok());
            let asked = others.iter().map(|other| Box::pin(pass_on(&peers, other, &key, held_until)));
            _ = timeout(if place.is_some() { LONGEST_WAIT } else { PATIENCE }, select_ok(asked)).await;
        });
        _ = tokio::time::timeout_at(held_until.into(), passing).await;
    }
}

/// Fails if the connection is not that coordinator's.
async fn pass_on(peers: &Peers, other: &str, key: &Interrupt, held_until: Instant) -> Result<()> {
    loop {
        let asked = Instant::now();
        let found = call_once_it_answers(peers, other, &FindExchange(key.clone())).await?;
        let (number, age) =
            found.ok_or_else(|| Error::user(Code::UnknownConnection, "it is another's, or closed"))?;
        if age >= held_until.elapsed() {
            return call_once_it_answers(peers, other, &EndExchange(key.clone(), number)).await.map(drop);
        }
        // An answer that was long on its way makes the exchange seem younger than it is.
        if asked.elapsed() < ASK_AGAIN_AFTER {
            return Ok(());
        }
    }
}

async fn call_once_it_answers<R: Request>(peers: &Peers, other: &str, request: &R) -> Result<R::Reply> {
    loop {
        match peers.call(other, request).await {
            Err(error) if error.code == Code::Unreachable => {
                sleep(ASK_AGAIN_AFTER).await;
                until(|| !peers.is_silent(other)).await;
            }
            reply => return reply,
        }
    }
}

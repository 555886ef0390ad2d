//! Who may hold a connection.
//!
//! Anyone can connect, so a connection is a *stranger* until it shows a valid token, and then becomes a *guest*.
//! They are counted apart. When there are too many strangers, the address that has most loses its oldest: a flood
//! displaces only itself, and a client from the same address has until 4,096 more have come to show its token.
//! When there are too many guests, the next is told so.
//!
//! A coordinator that is stopping takes no more guests, and waits for those that it has. It goes on answering
//! strangers, since that is how a PostgreSQL client cancels, and how a loader sees that it is alive.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const MAX_GUESTS: u32 = 10_000;
const MAX_STRANGERS: usize = 4096;
/// Long enough for a guest that has only just come to send the query that it came with.
const NOTICE: Duration = Duration::from_secs(1);
/// A Flight client that has its rows connects once more, to close its statement, and fails if it cannot.
const AFTERTHOUGHT: Duration = Duration::from_secs(1);

pub struct Door {
    strangers: Mutex<Strangers>,
    places: Arc<Semaphore>,
    closing: CancellationToken,
    /// From then on, each guest's connection is closed as soon as it has nothing under way.
    last_orders: CancellationToken,
}

#[derive(Default)]
struct Strangers {
    /// In order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    present: usize,
    arrivals: u64,
}

/// One connection's standing, for as long as it is open.
pub struct Visitor {
    door: Arc<Door>,
    address: IpAddr,
    arrival: u64,
    place: OnceLock<OwnedSemaphorePermit>,
    pub evicted: CancellationToken,
}

impl Door {
    pub fn new(closing: CancellationToken) -> Arc<Self> {
        let places = Arc::new(Semaphore::new(MAX_GUESTS as usize));
        Arc::new(Self { strangers: Mutex::default(), places, closing, last_orders: CancellationToken::new() })
    }

    pub fn arrive(self: &Arc<Self>, address: IpAddr) -> Visitor {
        let (mut strangers, evicted) = (self.strangers.lock(), CancellationToken::new());
        if strangers.present >= MAX_STRANGERS {
            strangers.evict();
        }
        let arrival = strangers.add(address, evicted.clone());
        Visitor { door: self.clone(), address, arrival, place: OnceLock::new(), evicted }
    }

    pub fn evict_a_stranger(&self) {
        self.strangers.lock().evict();
    }

    pub fn is_closing(&self) -> bool {
        self.closing.is_cancelled()
    }

    /// Returns once the coordinator has been asked to stop, and its last guest has left.
    pub async fn closed(&self) {
        self.closing.cancelled().await;
        if self.places.available_permits() == MAX_GUESTS as usize {
            return;
        }
        sleep(NOTICE).await;
        self.last_orders.cancel();
        _ = self.places.acquire_many(MAX_GUESTS).await;
        sleep(AFTERTHOUGHT).await;
    }
}

impl Visitor {
    pub fn is_guest(&self) -> bool {
        self.place.get().is_some()
    }

    /// For a visitor that has shown a valid token.
    pub fn welcome(&self) -> Result<()> {
        if self.door.is_closing() {
            return Err(stopping());
        }
        let place = self.door.places.clone().try_acquire_owned().map_err(|_| {
            let advice = "close some, or try another coordinator";
            Error::transient("overloaded", format!("this coordinator has {MAX_GUESTS} connections; {advice}"))
        })?;
        self.place.get_or_init(|| place);
        self.door.strangers.lock().remove(self.address, self.arrival);
        Ok(())
    }

    /// Returns when a guest should leave. Nobody waits for a stranger, so it is never asked to.
    pub async fn asked_to_leave(&self) {
        self.door.last_orders.cancelled().await;
        if !self.is_guest() {
            std::future::pending().await
        }
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.door.strangers.lock().remove(self.address, self.arrival);
    }
}

pub fn stopping() -> Error {
    Error::transient("stopping", "this coordinator is stopping; connect to another, or again shortly")
}

impl Strangers {
    fn add(&mut self, address: IpAddr, evicted: CancellationToken) -> u64 {
        (self.present, self.arrivals) = (self.present + 1, self.arrivals + 1);
        self.by_address.entry(address).or_default().insert(self.arrivals, evicted);
        self.arrivals
    }

    fn remove(&mut self, address: IpAddr, arrival: u64) -> Option<CancellationToken> {
        let from_there = self.by_address.get_mut(&address)?;
        let removed = from_there.remove(&arrival)?;
        if from_there.is_empty() {
            self.by_address.remove(&address);
        }
        self.present -= 1;
        Some(removed)
    }

    fn evict(&mut self) {
        let oldest = |(&address, from_there): (&IpAddr, &BTreeMap<u64, _>)| {
            Some((from_there.len(), std::cmp::Reverse(*from_there.keys().next()?), address))
        };
        if let Some((_, arrival, address)) = self.by_address.iter().filter_map(oldest).max()
            && let Some(evicted) = self.remove(address, arrival.0)
        {
            evicted.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HERE: [u8; 4] = [127, 0, 0, 1];

    #[test]
    fn a_flood_displaces_only_itself() {
        let door = Door::new(CancellationToken::new());
        let (slow, guest) = (door.arrive([127, 0, 0, 2].into()), door.arrive(HERE.into()));
        guest.welcome().unwrap();
        let flood: Vec<_> = (0..3 * MAX_STRANGERS).map(|_| door.arrive(HERE.into())).collect();
        assert!(!slow.evicted.is_cancelled() && !guest.evicted.is_cancelled());
        let evicted = flood.iter().take_while(|stranger| stranger.evicted.is_cancelled());
        assert_eq!(evicted.count(), 2 * MAX_STRANGERS + 1);
    }

    #[test]
    fn one_guest_too_many_is_refused_until_another_leaves() {
        let door = Door::new(CancellationToken::new());
        let guest = || Some(door.arrive(HERE.into())).filter(|visitor| visitor.welcome().is_ok());
        let mut guests: Vec<_> = std::iter::from_fn(guest).collect();
        assert_eq!(guests.len(), MAX_GUESTS as usize);
        assert_eq!(door.arrive(HERE.into()).welcome().unwrap_err().code, "overloaded");
        guests.pop();
        assert!(guest().is_some());
    }
}

//! Who may hold a connection.
//!
//! Anyone can connect, so a connection is a *stranger* until it shows a valid token, and then becomes a *guest*.
//! They are counted apart. When there are too many strangers, the address that has most loses its oldest: a flood
//! displaces only itself, and a client from the same address has until 4,096 more have come to show its token.
//! Only a few strangers may be *heavy*, having sent enough to take much memory, and those displace each other too.
//!
//! When there are too many guests, the next is told so. The last tenth of the places is kept for users who have few, and a
//! guest whose token is no longer good is asked to leave. What one user's unfinished requests hold is bounded too.
//!
//! A coordinator that is stopping takes no more guests, and waits for those that it has. It goes on answering
//! strangers, since that is how a PostgreSQL client cancels, and how a loader sees that it is alive.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const MAX_GUESTS: u32 = 10_000;
/// What a user may still hold once the places are nearly gone.
const FEW_PLACES: usize = 10;
const MAX_STRANGERS: usize = 4096;
const MAX_HEAVY: usize = 128;
/// A stranger is heavy once it has sent more than this, which is enough for a handshake and any token.
const LIGHT_BYTES: usize = 16 << 10;
/// What a request holds is counted in these, so that most take no lock.
const HELD_UNIT: usize = 1 << 10;
/// Requests that hold less have twice the room, so that none is refused for its user's long ones.
const SHORT_BYTES: usize = REQUEST_BYTES + (16 << 10);
/// What an HTTP request holds while it waits for its body.
pub const REQUEST_BYTES: usize = 16 << 10;
/// A user has only a few loads under way, so shorter messages of those need no bound of their own.
const SHORT_MESSAGE_BYTES: usize = 1 << 20;
/// Long enough for a guest that has only just come to send the query that it came with.
const NOTICE: Duration = Duration::from_secs(1);
/// A Flight client that has its rows connects once more, to close its statement, and fails if it cannot.
const AFTERTHOUGHT: Duration = Duration::from_secs(1);

pub struct Door {
    strangers: Mutex<Strangers>,
    /// Held until the connection is gone, which may be a while after it was evicted.
    heavy_places: Arc<Semaphore>,
    places: Arc<Semaphore>,
    /// How many of those each user holds.
    by_user: Mutex<HashMap<String, usize>>,
    /// The bytes that each user's requests hold.
    held: Mutex<HashMap<String, usize>>,
    /// The same of the rows that each user's cursors have yet to give.
    unfetched: Mutex<HashMap<String, usize>>,
    /// The KiB that are left to the long messages of each user's loads.
    arriving: Mutex<HashMap<String, Weak<Semaphore>>>,
    /// With so many guests, the places are nearly gone.
    crowd: usize,
    closing: CancellationToken,
    /// From then on, each guest's connection is closed as soon as it has nothing under way.
    last_orders: CancellationToken,
}

#[derive(Default)]
struct Strangers {
    /// In order of arrival.
    by_address: HashMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    heavy: BTreeMap<u64, IpAddr>,
    present: usize,
    arrivals: u64,
}

/// One connection's standing, for as long as it is open.
pub struct Visitor {
    door: Arc<Door>,
    address: IpAddr,
    arrival: u64,
    sent: AtomicUsize,
    heavy_place: Mutex<Option<OwnedSemaphorePermit>>,
    guest: OnceLock<Guest>,
    unwelcome: CancellationToken,
    farewell: OnceLock<Error>,
    pub evicted: CancellationToken,
}

struct Guest {
    user: String,
    token: String,
    _place: OwnedSemaphorePermit,
}

/// A part of what one user has made us hold: a request that is still arriving, or SQL that is kept for later.
pub struct Held {
    door: Arc<Door>,
    user: String,
    bytes: usize,
}

impl Held {
    /// Shrinking never fails.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let bytes = bytes - bytes % HELD_UNIT;
        if bytes == self.bytes {
            return Ok(());
        }
        let (mut held, most) = (self.door.held.lock(), ballpark_memory::total() / 16);
        let all = held.get(&self.user).unwrap_or(&0) - self.bytes + bytes;
        if bytes > self.bytes && all > if bytes < SHORT_BYTES { 2 * most } else { most } {
            let what =
                format!("{}'s requests and prepared statements hold {} MiB here", self.user, most >> 20);
            return Err(Error::transient(
                Code::Overloaded,
                format!("{what}; send fewer at once, or close some"),
            ));
        }
        match all {
            0 => held.remove(&self.user),
            _ => held.insert(self.user.clone(), all),
        };
        self.bytes = bytes;
        Ok(())
    }

    /// Waits until its user's other loads leave room for a message, within an eighth of the memory. A longer one comes alone.
    pub async fn room_for_rows(&self, bytes: usize) -> Option<Room> {
        if bytes <= SHORT_MESSAGE_BYTES {
            return None;
        }
        let most = (ballpark_memory::total() / 8) >> 10;
        let room = {
            let mut all = self.door.arriving.lock();
            all.retain(|_, room| room.strong_count() > 0);
            let known = all.entry(self.user.clone()).or_default();
            let room = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(most)));
            *known = Arc::downgrade(&room);
            room
        };
        room.acquire_many_owned((bytes >> 10).min(most) as u32).await.ok().map(Room)
    }
}

/// For one long message of a load.
pub struct Room(OwnedSemaphorePermit);

impl Room {
    /// Whether another load may be waiting for it. One that waits takes all that is left meanwhile.
    pub fn is_wanted(&self) -> bool {
        let all = self.0.semaphore();
        Arc::strong_count(all) > 1 && all.available_permits() == 0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}

/// The rows that one connection's cursors keep in memory.
pub struct Unfetched {
    door: Arc<Door>,
    user: String,
    bytes: usize,
}

impl Unfetched {
    /// It fails only to grow when its user is over the limit already, so one answer of any size can be fetched in parts.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let bytes = bytes - bytes % HELD_UNIT;
        if bytes == self.bytes {
            return Ok(());
        }
        let (mut all, most) = (self.door.unfetched.lock(), ballpark_memory::total() / 8);
        let before = all.get(&self.user).copied().unwrap_or(0);
        if bytes > self.bytes && before > most {
            let what = format!("{}'s cursors hold over {} MiB of rows here", self.user, most >> 20);
            return Err(Error::transient(Code::Overloaded, format!("{what}; fetch those, or close some")));
        }
        match before - self.bytes + bytes {
            0 => all.remove(&self.user),
            after => all.insert(self.user.clone(), after),
        };
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Unfetched {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}

impl Door {
    pub fn new(closing: CancellationToken) -> Arc<Self> {
        // Each connection takes two file descriptors, which may run out first.
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
        Arc::new(Self {
            strangers: Mutex::default(),
            heavy_places: Arc::new(Semaphore::new(2 * MAX_HEAVY)),
            places: Arc::new(Semaphore::new(MAX_GUESTS as usize)),
            by_user: Mutex::default(),
            held: Mutex::default(),
            unfetched: Mutex::default(),
            arriving: Mutex::default(),
            crowd: (files / 2).min(MAX_GUESTS.into()) as usize * 9 / 10,
            closing,
            last_orders: CancellationToken::new(),
        })
    }

    pub fn arrive(self: &Arc<Self>, address: IpAddr) -> Visitor {
        let (mut strangers, evicted) = (self.strangers.lock(), CancellationToken::new());
        if strangers.present >= MAX_STRANGERS {
            strangers.evict();
        }
        let arrival = strangers.add(address, evicted.clone());
        let (sent, heavy_place, guest, farewell) = Default::default();
        let (door, unwelcome) = (self.clone(), self.last_orders.child_token());
        Visitor { door, address, arrival, sent, heavy_place, guest, unwelcome, farewell, evicted }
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
        self.guest.get().is_some()
    }

    /// The one that made it a guest.
    pub fn token(&self) -> Option<&str> {
        self.guest.get().map(|guest| guest.token.as_str())
    }

    /// For a visitor that has shown a valid token.
    pub fn welcome(&self, user: &str, token: &str) -> Result<()> {
        let Door { places, by_user, crowd, .. } = &*self.door;
        if self.door.is_closing() {
            return Err(stopping());
        }
        let full = |what| {
            Error::transient(Code::Overloaded, format!("{what}; close some, or try another coordinator"))
        };
        let mut by_user = by_user.lock();
        let own = by_user.get(user).copied().unwrap_or(0);
        if own >= FEW_PLACES && MAX_GUESTS as usize - places.available_permits() >= *crowd {
            return Err(full(format!("this coordinator has few connections left, and {user} has {own}")));
        }
        let place = places.clone().try_acquire_owned();
        let _place = place.map_err(|_| full(format!("this coordinator has {MAX_GUESTS} connections")))?;
        if self.guest.set(Guest { user: user.into(), token: token.into(), _place }).is_ok() {
            by_user.insert(user.into(), own + 1);
        }
        self.door.strangers.lock().remove(self.address, self.arrival);
        self.heavy_place.lock().take();
        Ok(())
    }

    /// It has made us hold about so many more bytes. Afterwards it may have been evicted.
    pub fn weigh(&self, bytes: usize) {
        if self.is_guest() || self.sent.fetch_add(bytes, Relaxed) + bytes <= LIGHT_BYTES {
            return;
        }
        let mut place = self.heavy_place.lock();
        if place.is_none() && !self.is_guest() {
            *place = self.door.heavy_places.clone().try_acquire_owned().ok();
            match *place {
                Some(_) => self.door.strangers.lock().add_heavy(self.address, self.arrival),
                None => self.evicted.cancel(),
            }
        }
    }

    /// Of nothing, so far.
    pub fn hold(&self) -> Held {
        let user = self.guest.get().map(|guest| guest.user.clone()).unwrap_or_default();
        Held { door: self.door.clone(), user, bytes: 0 }
    }

    pub fn hold_rows(&self) -> Unfetched {
        Unfetched { door: self.door.clone(), user: self.hold().user.clone(), bytes: 0 }
    }

    /// For a guest that is no longer welcome, and might never finish what it has begun.
    pub fn evict_if_crowded(&self) {
        if MAX_GUESTS as usize - self.door.places.available_permits() >= self.door.crowd / 2 {
            self.evicted.cancel();
        }
    }

    /// What it has under way is left to end.
    pub fn ask_to_leave(&self, why: Error) {
        self.farewell.get_or_init(|| why);
        self.unwelcome.cancel();
    }

    /// Returns when a guest should leave. Nobody waits for a stranger, so it is never asked to.
    pub async fn asked_to_leave(&self) {
        self.unwelcome.cancelled().await;
        if !self.is_guest() {
            std::future::pending().await
        }
    }

    /// Why it was asked to leave.
    pub fn farewell(&self) -> Error {
        self.farewell.get().cloned().unwrap_or_else(stopping)
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.door.strangers.lock().remove(self.address, self.arrival);
        let (Some(Guest { user, .. }), mut by_user) = (self.guest.get(), self.door.by_user.lock()) else {
            return;
        };
        if let Some(own @ 2..) = by_user.remove(user) {
            by_user.insert(user.clone(), own - 1);
        }
    }
}

fn stopping() -> Error {
    Error::transient(Code::Stopping, "this coordinator is stopping; connect to another, or again shortly")
}

impl Strangers {
    fn add(&mut self, address: IpAddr, evicted: CancellationToken) -> u64 {
        (self.present, self.arrivals) = (self.present + 1, self.arrivals + 1);
        self.by_address.entry(address).or_default().insert(self.arrivals, evicted);
        self.arrivals
    }

    fn add_heavy(&mut self, address: IpAddr, arrival: u64) {
        if self.heavy.len() >= MAX_HEAVY
            && let Some((oldest, from)) = self.heavy.pop_first()
            && let Some(evicted) = self.remove(from, oldest)
        {
            evicted.cancel();
        }
        self.heavy.insert(arrival, address);
    }

    fn remove(&mut self, address: IpAddr, arrival: u64) -> Option<CancellationToken> {
        self.heavy.remove(&arrival);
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
        guest.welcome("ada", "").unwrap();
        let flood: Vec<_> = (0..3 * MAX_STRANGERS).map(|_| door.arrive(HERE.into())).collect();
        assert!(!slow.evicted.is_cancelled() && !guest.evicted.is_cancelled());
        let evicted = flood.iter().take_while(|stranger| stranger.evicted.is_cancelled());
        assert_eq!(evicted.count(), 2 * MAX_STRANGERS + 1);
    }

    #[test]
    fn one_guest_too_many_is_refused_until_another_leaves() {
        let door = Door::new(CancellationToken::new());
        let guest = |user: usize| {
            Some(door.arrive(HERE.into())).filter(|it| it.welcome(&user.to_string(), "").is_ok())
        };
        let mut guests: Vec<_> = (0..).map_while(guest).collect();
        assert_eq!(guests.len(), MAX_GUESTS as usize);
        assert_eq!(door.arrive(HERE.into()).welcome("ada", "").unwrap_err().code.as_str(), "overloaded");
        guests.pop();
        assert!(guest(0).is_some());
    }

    #[test]
    fn one_user_cannot_take_the_last_places() {
        let door = Door::new(CancellationToken::new());
        let guest = |user| Some(door.arrive(HERE.into())).filter(|it| it.welcome(user, "").is_ok());
        let adas: Vec<_> = std::iter::from_fn(|| guest("ada")).collect();
        let bos: Vec<_> = std::iter::from_fn(|| guest("bo")).collect();
        assert_eq!((adas.len(), bos.len()), (door.crowd, FEW_PLACES));
        drop((adas, bos));
        assert!(door.by_user.lock().is_empty());
    }

    #[test]
    fn heavy_strangers_displace_only_each_other_and_are_few_even_while_they_leave() {
        let door = Door::new(CancellationToken::new());
        let arrive = |bytes| Some(door.arrive(HERE.into())).inspect(|it| it.weigh(bytes)).unwrap();
        let (light, guest) = (arrive(LIGHT_BYTES), arrive(LIGHT_BYTES + 1));
        guest.welcome("ada", "").unwrap();
        let flood: Vec<_> = (0..3 * MAX_HEAVY).map(|_| arrive(LIGHT_BYTES + 1)).collect();
        assert!(!light.evicted.is_cancelled() && !guest.evicted.is_cancelled());
        let staying = (0..flood.len()).filter(|&at| !flood[at].evicted.is_cancelled());
        assert!(staying.eq(MAX_HEAVY..2 * MAX_HEAVY));
    }
}

//! The asking side: one handle to every other node.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use ballpark_error::Result;
use datafusion_distributed::ChannelResolver;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use uuid::Uuid;

use crate::examination::Examine;
use crate::judge::{Judge, Showing};
use crate::lease::Renew;
use crate::link::{Link, Origin, Traffic, ask, unary};
use crate::stages::StageChannels;
use crate::{Budget, Credentials, Extra, Request, pulses, way, wire};

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Connections open when they are first needed, and clones share them. Addresses are `HOST:PORT`.
#[derive(Clone)]
pub struct Peers(Arc<Shared>);

struct Shared {
    judge: Arc<Judge>,
    _examiner: AbortOnDropHandle<()>,
    origin: Arc<Origin>,
    links: Mutex<HashMap<String, Watched>>,
    relays: OnceLock<Vec<String>>,
}

struct Watched {
    link: Arc<Link>,
    _watcher: AbortOnDropHandle<()>,
}

impl Peers {
    /// Must be called on the runtime that is to drive the connections.
    pub fn new(credentials: &Credentials) -> Self {
        let (budget, open_links) = Default::default();
        let origin =
            Origin { credentials: credentials.clone(), network: Handle::current(), budget, open_links };
        let judge = Arc::<Judge>::default();
        Self(Arc::new_cyclic(|shared| Shared {
            _examiner: AbortOnDropHandle::new(tokio::spawn(examine_suspects(judge.clone(), shared.clone()))),
            judge,
            origin: Arc::new(origin),
            links: Mutex::default(),
            relays: OnceLock::new(),
        }))
    }

    /// Names the nodes through which to reach those that cannot be reached directly. Only the first call counts.
    pub fn set_relays(&self, addresses: &[String]) {
        self.0.relays.get_or_init(|| addresses.into());
    }

    pub(crate) fn relays(&self) -> &[String] {
        self.0.relays.get().map_or(&[], Vec::as_slice)
    }

    /// Asks a node, and waits for as long as it shows signs of life. After a transient error, or when
    /// this future is dropped, the request may have been carried out wholly, in part or not at all.
    pub async fn call<R: Request>(&self, address: &str, request: &R) -> Result<R::Reply> {
        let (link, message) = (self.link(address)?, wire::encode(request)?);
        let abandoned = link.way.borrow().abandoned.clone();
        let send =
            || link.await_reply(None, unary(link.channel_for::<R>(), R::METHOD, None, message.clone()));
        match send().await {
            // Only workers change their way, and whatever one asks of another may be asked twice.
            Err(_) if abandoned.is_cancelled() => wire::decode(&send().await?)?,
            reply => wire::decode(&reply?)?,
        }
    }

    /// Runs a task under a lease, which is renewed while this future lives. Dropping it cancels the task.
    pub async fn run<R: Request>(&self, address: &str, task: &R) -> Result<R::Reply> {
        Ok(self.run_with_room(address, task, |_| Ok(())).await?.0)
    }

    /// The same, but the reply is read only if `make_room` accepts its size. What that gives is returned with it.
    pub async fn run_with_room<R: Request, Room>(
        &self,
        address: &str,
        task: &R,
        make_room: impl FnOnce(usize) -> Result<Room>,
    ) -> Result<(R::Reply, Room)> {
        let (link, lease, message) = (self.link(address)?, Some(Uuid::new_v4()), wire::encode(task)?);
        let sent = async {
            let coming = ask(link.channel_for::<R>(), R::METHOD, lease, message).await?;
            match make_room(coming.bytes()) {
                Ok(room) => Ok(Ok((coming.read().await?, room))),
                Err(refusal) => Ok(Err(refusal)),
            }
        };
        let (reply, room) = link.await_reply(lease, sent).await??;
        Ok((wire::decode::<Result<_>>(&reply)??, room))
    }

    /// How the stages of one attempt at a distributed plan reach each other.
    pub fn stage_channels(&self, attempt: Uuid) -> impl ChannelResolver + Send + Sync + use<> {
        StageChannels { peers: self.clone(), attempt }
    }

    /// Asks only whether the node is there.
    pub async fn ping(&self, address: &str) -> Result<()> {
        self.call(address, &Renew::default()).await.map(drop)
    }

    /// Whether the node answers something that was sent no longer ago than this. Those who ask together share a ping.
    pub async fn is_there(&self, address: &str, lately: Duration) -> bool {
        let (Ok(link), asked) = (self.link(address), Instant::now()) else { return false };
        let _turn = link.pinging.lock().await;
        link.was_there_within(lately + asked.elapsed()) || self.ping(address).await.is_ok()
    }

    /// Returns once another node may be asked for what this one is late with: when it is silent, or else when it has
    /// had its `patience` and the [`Budget`] allows.
    pub async fn until_hedge(&self, address: &str, patience: Duration) {
        let began = Instant::now();
        sleep(patience.min(LOOK_EVERY)).await;
        while !self.is_silent(address) {
            let left = patience.saturating_sub(began.elapsed());
            if left.is_zero() && self.budget().allows(Extra::Hedge, Instant::now()) {
                return;
            }
            sleep(if left.is_zero() { LOOK_EVERY } else { left.min(LOOK_EVERY) }).await;
        }
    }

    /// Returns once the nodes that have failed a request may be asked again: after the `pause`, when the [`Budget`] allows.
    pub async fn until_retry(&self, pause: Duration) {
        sleep(pause).await;
        while !self.budget().allows(Extra::Retry, Instant::now()) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Whether so many nodes answer late that the cause is common to them. A cut does not make it so.
    pub fn is_overloaded(&self) -> bool {
        self.budget().is_overloaded(Instant::now())
    }

    pub fn budget(&self) -> &Arc<Budget> {
        &self.0.origin.budget
    }

    /// Whether the node has failed or left a request unanswered, and not been heard from since. It is
    /// probed until it answers. A node that was never asked anything is not silent.
    pub fn is_silent(&self, address: &str) -> bool {
        self.0.links.lock().get(address).is_some_and(|watched| watched.link.is_silent())
    }

    /// All the nodes that [are so](Self::is_silent).
    pub fn silent(&self) -> Vec<String> {
        self.0.links.lock().iter().filter(|(_, it)| it.link.is_silent()).map(|(it, _)| it.clone()).collect()
    }

    pub fn judge(&self) -> &Arc<Judge> {
        &self.0.judge
    }

    /// By the [`Judge`]. A node that is only busy or cold is not.
    pub fn is_slow(&self, address: &str) -> bool {
        self.judge().is_slow(address, Instant::now())
    }

    /// Whether its work is worth moving to a node that is cold.
    pub fn is_unfit(&self, address: &str) -> bool {
        self.is_silent(address) || self.is_slow(address)
    }

    /// As [`Judge::starved_for`].
    pub fn starved_for(&self, time: Duration) -> HashSet<String> {
        self.judge().starved_for(time, Instant::now())
    }

    pub fn note_showing(&self, address: &str, showing: Showing) {
        self.judge().note(address, showing, Instant::now());
    }

    pub fn suspect(&self, address: &str) {
        self.judge().suspect(address, Instant::now());
    }

    pub fn hear_ill_of(&self, address: &str) {
        self.judge().hear_ill_of(address, Instant::now());
    }

    /// Whether the node has answered something that was sent to it no longer ago than this.
    pub fn was_there_within(&self, address: &str, lately: Duration) -> bool {
        self.0.links.lock().get(address).is_some_and(|watched| watched.link.was_there_within(lately))
    }

    /// The same since a moment, though it may be silent by now.
    pub fn has_answered_since(&self, address: &str, moment: Instant) -> bool {
        self.0.links.lock().get(address).is_some_and(|watched| watched.link.has_answered_since(moment))
    }

    pub fn traffic(&self) -> Traffic {
        let links = self.0.links.lock();
        links.values().map(|watched| watched.link.traffic()).fold(Traffic::default(), |all, one| Traffic {
            sent: all.sent + one.sent,
            received: all.received + one.received,
        })
    }

    pub(crate) fn link(&self, address: &str) -> Result<Arc<Link>> {
        let mut links = self.0.links.lock();
        if let Some(watched) = links.get(address) {
            return Ok(watched.link.clone());
        }
        let link = Arc::new(Link::new(address, self.0.origin.clone())?);
        let (watched, shared) = (link.clone(), Arc::downgrade(&self.0));
        let may_detour = !self.relays().is_empty() && !self.relays().iter().any(|relay| relay == address);
        let watching = async move {
            let ways = may_detour.then(|| way::keep(&watched, || shared.upgrade().map(Self)));
            tokio::join!(watched.clone().watch(), OptionFuture::from(ways));
        };
        let watcher = AbortOnDropHandle::new(pulses::thread().spawn(watching));
        links.insert(address.into(), Watched { link: link.clone(), _watcher: watcher });
        Ok(link)
    }
}

/// In an overload nearly all are suspects, and none is examined.
async fn examine_suspects(judge: Arc<Judge>, shared: Weak<Shared>) {
    let mut examinations = JoinSet::new();
    loop {
        let suspects = judge.next_suspects().await;
        while examinations.try_join_next().is_some() {}
        let Some(peers) = shared.upgrade().map(Peers).filter(|it| !it.is_overloaded()) else { continue };
        for address in suspects.into_iter().filter(|address| !peers.is_silent(address)) {
            let peers = peers.clone();
            examinations.spawn(async move {
                if let Ok(finding) = peers.call(&address, &Examine).await {
                    peers.judge().note_finding(&address, finding, Instant::now());
                }
            });
        }
    }
}

//! The way to one node, and whether that node is alive.
//!
//! A killed node refuses connections, but a paused or cut-off one looks just like one that is thinking.
//! So while anything is awaited from a node, it is sent a *pulse* four times a second, which also renews
//! the leases of its tasks. Only one is out at a time, so that a node that hears but cannot answer gets no more.
//! A pulse first takes the requests' connection, which costs no handshake. If that is slow, pulses get a *line* of
//! their own, which [a thread of their own](crate::pulses) drives at each end. So they wait behind no work.
//!
//! ```text
//!  0          250 ms             700 ms           1.2 s          3 s
//!  request    pulse, unanswered  node is silent   tasks fail     calls fail
//! ```
//!
//! Three things keep a busy machine from being taken for a dead one. Any byte from the node counts as a
//! sign of life. Waiting is counted in ticks that this process was awake for, so that its own
//! pause is not blamed on the others. And in an overload, which [`Budget`] tells from a cut, every node is given longer.
//!
//! A link with a wrong MTU loses only large packets, so it passes pulses and no rows. So when requests have long had no
//! reply, a pulse is padded. A node that leaves just that one unanswered is silent until it has answered another like it.
//!
//! When nothing is awaited, nothing is sent. A node keeps few idle links, so that one exchange among all workers does
//! not leave a connection between every two.

use std::collections::HashSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use datafusion_distributed::grpc::BoxCloneSyncChannel;
use futures::TryFutureExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::transport::Endpoint;
use tonic::{Response, Status, Streaming};
use tower::ServiceExt;
use uuid::Uuid;

use crate::credentials::Dialling;
use crate::lease::{Renew, TERM};
use crate::pulses::{self, Answer, Lane, Line};
use crate::way::Way;
use crate::wire::{self, Frames};
use crate::{Budget, Credentials, Extra, Request};

const PULSE_EVERY: Duration = Duration::from_millis(250);
/// Pulses would otherwise take much of what a starved machine has. A lease still outlasts one that is lost.
const PULSE_IN_AN_OVERLOAD_EVERY: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(50);
/// A pulse unanswered for this long makes the node silent.
pub(crate) const SILENT_AFTER: Duration = Duration::from_millis(450);
const SILENT_IN_AN_OVERLOAD_AFTER: Duration = Duration::from_secs(2);
/// A pulse unanswered for this long is sent again on new connections. After a cut, the old ones would
/// wait out TCP's ever longer pauses between retransmissions.
const REDIAL_AFTER: Duration = Duration::from_secs(2);
/// The same if the node's kernel has taken a new connection meanwhile. The node is then slow or paused, and not cut off.
/// If a thousand peers each gave it a new handshake every two seconds, it would never finish one.
const REDIAL_IF_TAKEN_AFTER: Duration = Duration::from_secs(20);
/// How long a call waits for a silent node. Longer than for a task, since it may have nowhere else to go.
const CALL_PATIENCE: Duration = Duration::from_secs(3);
/// A silent node is probed for this long after anyone last asked about it.
const PROBE_FOR: Duration = Duration::from_secs(60);
/// A pulse is padded after so many with no reply to any request between them, and then once in so many.
const PAD_AFTER: u32 = 6;
const PAD_EVERY: u32 = 24;
/// More than a jumbo frame.
const PADDING_BYTES: usize = 9216;
/// Pulses get their own connection once one has waited so long on that of the requests.
const APART_AFTER: Duration = Duration::from_millis(100);
const CLOSE_PULSES_AFTER: Duration = Duration::from_secs(10);
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(300);
/// A node with more open links than these closes an idle one much sooner. They are enough for a branch of 1,000 workers.
const FEW_LINKS: usize = 32;
const CLOSE_SPARE_AFTER: Duration = Duration::from_secs(30);
/// Finds a single broken connection to a node that still answers pulses. Only sent while a reply is due.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// Bytes on the connections that this node opened, TLS included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

#[derive(Default)]
struct Counters {
    connections: AtomicU64,
    sent: AtomicU64,
    received: AtomicU64,
}

/// What all the links of one node share.
pub(crate) struct Origin {
    pub credentials: Credentials,
    /// Where connections are driven, whichever runtime the asker is on.
    pub network: Handle,
    pub budget: Arc<Budget>,
    pub open_links: AtomicUsize,
}

pub(crate) struct Link {
    address: String,
    endpoint: Endpoint,
    origin: Arc<Origin>,
    counters: Arc<Counters>,
    state: Mutex<State>,
    pub way: watch::Sender<Way>,
    silent: AtomicBool,
    /// Changes at every tick of silence. Requests count these to know when to give up.
    silent_ticks: watch::Sender<()>,
    wanted: Notify,
    /// Held by whoever is asking the node whether it is there.
    pub pinging: tokio::sync::Mutex<()>,
}

struct State {
    requests: Option<BoxCloneSyncChannel>,
    to_a_coordinator: Option<BoxCloneSyncChannel>,
    pulses: Option<Line>,
    last_pulse: Instant,
    awaited: usize,
    tasks: HashSet<Uuid>,
    /// A request was dropped and none has been answered since. Hedged tasks end that way, and their
    /// node must still be found out.
    in_doubt: bool,
    pulses_since_reply: u32,
    loses_large_packets: bool,
    asked_about: Instant,
    /// When the last request was sent that it has answered. The answer itself may have lain unread for long.
    was_there: Option<Instant>,
}

impl Link {
    pub fn new(address: &str, origin: Arc<Origin>) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Error::user(Code::BadAddress, format!("{address:?} is not of the form HOST:PORT")))?
            .connect_timeout(REDIAL_IF_TAKEN_AFTER)
            .http2_keep_alive_interval(KEEPALIVE)
            .keep_alive_timeout(KEEPALIVE)
            .initial_stream_window_size(wire::STREAM_WINDOW)
            .initial_connection_window_size(wire::CONNECTION_WINDOW)
            .max_frame_size(wire::FRAME_BYTES)
            .http2_max_concurrent_reset_streams(wire::MAX_STREAMS as usize)
            .http2_max_local_error_reset_streams(None);
        Ok(Self {
            address: address.into(),
            endpoint,
            origin,
            counters: Arc::default(),
            state: Mutex::new(State {
                requests: None,
                to_a_coordinator: None,
                pulses: None,
                last_pulse: Instant::now(),
                awaited: 0,
                tasks: HashSet::new(),
                in_doubt: false,
                pulses_since_reply: 0,
                loses_large_packets: false,
                asked_about: Instant::now(),
                was_there: None,
            }),
            way: watch::Sender::default(),
            silent: AtomicBool::new(false),
            silent_ticks: watch::Sender::new(()),
            wanted: Notify::new(),
            pinging: tokio::sync::Mutex::default(),
        })
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn silent_ticks(&self) -> watch::Receiver<()> {
        self.silent_ticks.subscribe()
    }

    /// Unlike [`Self::is_silent`], this does not keep the node probed.
    pub fn is_known_silent(&self) -> bool {
        self.silent.load(Relaxed)
    }

    /// Whether the node answers a padded pulse on a new connection. Its bytes are no sign of life on the link's own way.
    pub async fn answers_by(&self, way: watch::Receiver<Way>) -> bool {
        let channel = self.dial_by(way, &self.origin.credentials.to_any_node, Arc::default());
        let pulse = wire::encode(&Renew { tasks: Vec::new(), padding: vec![0; PADDING_BYTES] });
        let Ok(pulse) = pulse else { return false };
        unary(channel, Renew::METHOD, None, pulse).await.is_ok()
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.counters.sent.load(Relaxed), received: self.counters.received.load(Relaxed) }
    }

    pub fn is_silent(&self) -> bool {
        let silent = self.silent.load(Relaxed);
        if silent {
            self.state.lock().asked_about = Instant::now();
            self.wanted.notify_one();
        }
        silent
    }

    pub fn was_there_within(&self, lately: Duration) -> bool {
        !self.silent.load(Relaxed) && self.state.lock().was_there.is_some_and(|then| then.elapsed() < lately)
    }

    pub fn has_answered_since(&self, moment: std::time::Instant) -> bool {
        self.state.lock().was_there.is_some_and(|then| then.into_std() >= moment)
    }

    pub fn channel(&self) -> BoxCloneSyncChannel {
        self.wanted.notify_one();
        self.requests_channel()
    }

    fn requests_channel(&self) -> BoxCloneSyncChannel {
        let dial = || self.dial(&self.origin.credentials.to_any_node);
        self.state.lock().requests.get_or_insert_with(dial).clone()
    }

    pub fn channel_for<R: Request>(&self) -> BoxCloneSyncChannel {
        if !R::IS_FOR_COORDINATORS {
            return self.channel();
        }
        let dial = || self.dial(&self.origin.credentials.to_a_coordinator);
        self.state.lock().to_a_coordinator.get_or_insert_with(dial).clone()
    }

    /// Waits for `reply` while the node lives, renewing the lease of `task` if there is one.
    pub async fn await_reply<T>(
        &self,
        task: Option<Uuid>,
        reply: impl Future<Output = Result<T, Status>>,
    ) -> Result<T> {
        let (mut awaited, sent) = (Awaited::new(self, task), Instant::now());
        let patience = if task.is_some() { TERM } else { CALL_PATIENCE };
        let reply = tokio::select! {
            biased;
            reply = reply => reply,
            () = self.unanswered_for(patience) => Err(Status::unavailable("it does not answer")),
        };
        awaited.answered = reply.is_ok();
        if reply.is_ok() {
            self.origin.budget.note_reply();
        }
        self.note_outcome(sent, reply.is_ok());
        reply.map_err(|status| self.failure(&status))
    }

    async fn unanswered_for(&self, patience: Duration) {
        let mut ticks = self.silent_ticks.subscribe();
        let before_silence = PULSE_EVERY + SILENT_AFTER;
        let mut waited = before_silence;
        while waited < patience && ticks.changed().await.is_ok() {
            waited = if self.silent.load(Relaxed) { waited + TICK } else { before_silence };
        }
    }

    fn failure(&self, status: &Status) -> Error {
        let mut cause: &dyn std::error::Error = status;
        let mut why = status.message().to_string();
        while let Some(deeper) = cause.source() {
            (cause, why) = (deeper, deeper.to_string());
        }
        let code = if status.code() == tonic::Code::FailedPrecondition {
            Code::ProtocolMismatch
        } else {
            Code::Unreachable
        };
        Error::transient(code, format!("cannot reach the node at {}: {why}", self.address))
    }

    fn note_outcome(&self, sent: Instant, answered: bool) {
        let mut state = self.state.lock();
        self.set_silent(!answered || state.loses_large_packets);
        state.was_there = state.was_there.max(answered.then_some(sent));
    }

    fn set_silent(&self, silent: bool) {
        if self.silent.swap(silent, Relaxed) != silent {
            tracing::info!(address = self.address, "node {}", if silent { "fell silent" } else { "is back" });
            self.silent_ticks.send_replace(());
        }
    }

    /// Runs for as long as the link exists.
    pub async fn watch(self: Arc<Self>) {
        loop {
            self.wanted.notified().await;
            self.origin.open_links.fetch_add(1, Relaxed);
            self.send_pulses().await;
            while self.is_wanted_in_time().await {
                self.send_pulses().await;
            }
            self.origin.open_links.fetch_sub(1, Relaxed);
            self.hang_up();
        }
    }

    /// False once the link has been idle for long enough to be closed.
    async fn is_wanted_in_time(&self) -> bool {
        let began = Instant::now();
        while timeout(CLOSE_SPARE_AFTER, self.wanted.notified()).await.is_err() {
            if self.origin.open_links.load(Relaxed) > FEW_LINKS || began.elapsed() >= CLOSE_IDLE_AFTER {
                return false;
            }
            self.close_unused_pulses();
        }
        self.close_unused_pulses();
        true
    }

    /// One busy moment would otherwise leave the link with two connections for as long as it lasts.
    fn close_unused_pulses(&self) {
        let state = &mut *self.state.lock();
        state.pulses.take_if(|_| state.last_pulse.elapsed() >= CLOSE_PULSES_AFTER);
    }

    /// Returns once none is needed.
    async fn send_pulses(&self) {
        let mut next = Instant::now() + if self.silent.load(Relaxed) { TICK } else { PULSE_EVERY };
        loop {
            tokio::time::sleep_until(next).await;
            let sent = Instant::now();
            next = sent + if self.is_overloaded() { PULSE_IN_AN_OVERLOAD_EVERY } else { PULSE_EVERY };
            let Some(renew) = self.due_pulse() else { break };
            let is_padded = !renew.padding.is_empty();
            let answered = self.pulse(renew).await;
            if is_padded {
                // A connection that fails at once says nothing of large packets.
                self.state.lock().loses_large_packets = !answered && sent.elapsed() >= REDIAL_AFTER;
            }
            self.note_outcome(sent, answered);
            if !answered {
                self.hang_up();
                self.silent_ticks.send_replace(());
            }
        }
    }

    fn due_pulse(&self) -> Option<Renew> {
        let mut state = self.state.lock();
        let probing = self.silent.load(Relaxed) && state.asked_about.elapsed() < PROBE_FOR;
        let due = std::mem::take(&mut state.in_doubt) || state.awaited > 0 || probing;
        state.pulses_since_reply = if self.silent.load(Relaxed) {
            0
        } else {
            (state.pulses_since_reply + u32::from(due)) % PAD_EVERY
        };
        let is_padded = state.loses_large_packets || state.pulses_since_reply == PAD_AFTER;
        let padding = if is_padded { PADDING_BYTES } else { 0 };
        due.then(|| Renew { tasks: state.tasks.iter().copied().collect(), padding: vec![0; padding] })
    }

    /// Whether the node answered in time.
    async fn pulse(&self, renew: Renew) -> bool {
        let Ok(message) = wire::encode(&renew) else { return false };
        let mut reply = pin!(self.send_pulse(message));
        let (mut waited, mut quiet) = (Duration::ZERO, Duration::ZERO);
        let connections = self.counters.connections.load(Relaxed);
        let is_taken = || self.counters.connections.load(Relaxed) > connections;
        let was_silent = self.silent.load(Relaxed);
        while waited < REDIAL_AFTER || waited < REDIAL_IF_TAKEN_AFTER && (is_taken() || !self.may_dial()) {
            let received = self.traffic().received;
            let reply = tokio::select! {
                biased;
                reply = &mut reply => Some(reply),
                () = self.tick() => None,
            };
            let is_heard = reply.map_or_else(|| self.traffic().received != received, |it| it.is_some());
            let says_it_is_late = reply.flatten().is_some_and(|answer| answer.is_late);
            if is_heard
                && !was_silent
                && (says_it_is_late || (SILENT_AFTER..self.away_after()).contains(&quiet))
            {
                let peers = self.origin.open_links.load(Relaxed);
                self.origin.budget.note_late(&self.address, peers, Instant::now().into_std());
            }
            if let Some(answer) = reply {
                return answer.is_some();
            }
            (waited, quiet) = (waited + TICK, if is_heard { Duration::ZERO } else { quiet + TICK });
            if quiet >= self.silent_after() {
                self.set_silent(true);
                self.silent_ticks.send_replace(());
            }
        }
        false
    }

    fn is_overloaded(&self) -> bool {
        self.origin.budget.is_overloaded(Instant::now().into_std())
    }

    /// A node that comes back after longer was not late, but truly away.
    fn away_after(&self) -> Duration {
        if self.is_overloaded() { CALL_PATIENCE } else { REDIAL_AFTER }
    }

    fn silent_after(&self) -> Duration {
        let is_excused = !self.silent.load(Relaxed) && self.is_overloaded();
        if is_excused { SILENT_IN_AN_OVERLOAD_AFTER } else { SILENT_AFTER }
    }

    async fn send_pulse(&self, message: Bytes) -> Option<Answer> {
        if self.has_a_line() {
            if let Some(answer) = self.line().send(message.clone()).await {
                return Some(answer);
            }
            // The node may have been restarted since the line was last used.
            self.state.lock().pulses = None;
        }
        let apart = async {
            sleep(APART_AFTER).await;
            while !self.may_dial() {
                sleep(PULSE_EVERY).await;
            }
            self.line().send(message.clone()).await
        };
        tokio::select! {
            reply = unary(self.requests_channel(), Renew::METHOD, None, message.clone()) => reply.ok().map(|_| Answer::default()),
            Some(answer) = apart => Some(answer),
        }
    }

    /// While a pulse depends on this node's own network threads, the time that those keep it waiting is not counted.
    async fn tick(&self) {
        sleep(TICK).await;
        if !self.has_a_line() {
            _ = self.origin.network.spawn(async {}).await;
        }
    }

    fn has_a_line(&self) -> bool {
        self.state.lock().pulses.is_some()
    }

    fn line(&self) -> Line {
        let state = &mut *self.state.lock();
        state.last_pulse = Instant::now();
        let open = || {
            let (ways, dialling) = (self.way.subscribe(), self.origin.credentials.to_any_node.clone());
            Line::open(self.dialler(ways, dialling, self.counters.clone()).connect(Lane::Pulses))
        };
        state.pulses.get_or_insert_with(open).clone()
    }

    /// Whether another connection may be opened, though none is known to be broken.
    pub fn may_dial(&self) -> bool {
        self.origin.budget.allows(Extra::Retry, Instant::now().into_std())
    }

    /// Later requests will open new connections. Those under way keep the old ones.
    pub fn hang_up(&self) {
        let mut state = self.state.lock();
        (state.requests, state.to_a_coordinator, state.pulses) = (None, None, None);
    }

    /// A connection that opens when it is first used, and again after it breaks.
    fn dial(&self, dialling: &Dialling) -> BoxCloneSyncChannel {
        self.dial_by(self.way.subscribe(), dialling, self.counters.clone())
    }

    fn dialler(&self, ways: watch::Receiver<Way>, dialling: Dialling, counters: Arc<Counters>) -> Dialler {
        Dialler { address: self.address.clone(), origin: self.origin.clone(), ways, dialling, counters }
    }

    fn dial_by(
        &self,
        ways: watch::Receiver<Way>,
        dialling: &Dialling,
        counters: Arc<Counters>,
    ) -> BoxCloneSyncChannel {
        let dialler = self.dialler(ways, dialling.clone(), counters);
        let connect =
            tower::service_fn(move |_| dialler.clone().connect(Lane::Requests).map_ok(TokioIo::new));
        let _network = self.origin.network.enter();
        let channel = self.endpoint.connect_with_connector_lazy(connect);
        BoxCloneSyncChannel::new(channel.map_request(|mut request: http::Request<_>| {
            request.headers_mut().insert(wire::PROTOCOL_HEADER, wire::PROTOCOL);
            let rules = http::HeaderValue::from_static(ballpark_timezone::RELEASE);
            request.headers_mut().insert(wire::TIME_ZONES_HEADER, rules);
            request
        }))
    }
}

/// What it takes to open a connection of a link.
#[derive(Clone)]
struct Dialler {
    address: String,
    origin: Arc<Origin>,
    ways: watch::Receiver<Way>,
    dialling: Dialling,
    counters: Arc<Counters>,
}

impl Dialler {
    /// Requests that are still waiting for their connection follow the link to its next way.
    async fn connect(self, lane: Lane) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin> {
        loop {
            let way = self.ways.borrow().clone();
            tokio::select! {
                biased;
                () = way.abandoned.cancelled() => {}
                connected = self.connect_by(&way, lane) => return connected,
            }
        }
    }

    async fn connect_by(
        &self,
        way: &Way,
        lane: Lane,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Send + Unpin + use<>> {
        let (reads, writes, (tls, name)) =
            (self.counters.clone(), self.counters.clone(), self.dialling.clone());
        let mut socket = way.connect(&self.address, &self.origin.credentials).await?;
        reads.connections.fetch_add(1, Relaxed);
        if lane == Lane::Pulses {
            socket.write_u8(pulses::MARK).await?;
        }
        let socket = InspectReader::new(socket, move |bytes| count(&reads.received, bytes));
        let socket = InspectWriter::new(socket, move |bytes| count(&writes.sent, bytes));
        TlsConnector::from(tls).connect(ServerName::try_from(name).map_err(io::Error::other)?, socket).await
    }
}

fn count(counter: &AtomicU64, bytes: &[u8]) {
    counter.fetch_add(bytes.len() as u64, Relaxed);
}

/// One gRPC request and its reply.
pub(crate) async fn unary(
    channel: BoxCloneSyncChannel,
    method: &str,
    lease: Option<Uuid>,
    message: Bytes,
) -> Result<Bytes, Status> {
    ask(channel, method, lease, message).await?.read().await
}

/// A reply that has begun to come. Dropping it turns the rest away.
pub(crate) struct Coming(Response<Streaming<Bytes>>);

impl Coming {
    /// Zero from a release that does not say.
    pub fn bytes(&self) -> usize {
        let said = self.0.metadata().get(wire::BYTES_HEADER);
        said.and_then(|bytes| bytes.to_str().ok()?.parse().ok()).unwrap_or(0)
    }

    pub async fn read(self) -> Result<Bytes, Status> {
        let mut body = self.0.into_inner();
        let reply = body.message().await?.ok_or_else(|| Status::internal("its reply is empty"))?;
        body.trailers().await.map(|_| reply)
    }
}

pub(crate) async fn ask(
    channel: BoxCloneSyncChannel,
    method: &str,
    lease: Option<Uuid>,
    message: Bytes,
) -> Result<Coming, Status> {
    let path = format!("{}{method}", wire::CALL_PATH).try_into().map_err(|_| Status::internal(method))?;
    let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
    client.ready().await.map_err(|error| Status::from_error(error.into()))?;
    let mut request = tonic::Request::new(message);
    if let Some(lease) = lease {
        request
            .metadata_mut()
            .insert(wire::LEASE_HEADER, lease.to_string().parse().expect("a UUID is ASCII"));
    }
    client.server_streaming(request, path, Frames).await.map(Coming)
}

/// A request that is out. While there is one, the node is sent pulses.
struct Awaited<'a> {
    link: &'a Link,
    task: Option<Uuid>,
    answered: bool,
}

impl<'a> Awaited<'a> {
    fn new(link: &'a Link, task: Option<Uuid>) -> Self {
        let mut state = link.state.lock();
        state.awaited += 1;
        state.tasks.extend(task);
        state.asked_about = Instant::now();
        link.wanted.notify_one();
        Self { link, task, answered: false }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        state.awaited -= 1;
        state.in_doubt = !self.answered;
        if self.answered {
            state.pulses_since_reply = 0;
        }
        if let Some(task) = &self.task {
            state.tasks.remove(task);
        }
    }
}

//! The way to one node, and whether that node is alive.
//!
//! A killed node refuses connections, but a paused or cut-off one looks just like one that is thinking.
//! So while anything is awaited from a node, it is sent a *pulse* four times a second, which also renews
//! the leases of its tasks. Pulses have a connection of their own, so that they never queue behind a
//! segment, and only one is out at a time, so that a node that hears but cannot answer gets no more.
//!
//! ```text
//!  0          250 ms             700 ms           1.2 s          3 s
//!  request    pulse, unanswered  node is silent   tasks fail     calls fail
//! ```
//!
//! Two things keep a busy machine from being taken for a dead one. Any byte from the node counts as a
//! sign of life. And waiting is counted in ticks that this process was awake for, so that its own
//! pause is not blamed on the others.
//!
//! A link with a wrong MTU loses only large packets, so it passes pulses and no rows. So when requests have long had no
//! reply, a pulse is padded. A node that leaves just that one unanswered is silent until it has answered another like it.
//!
//! When nothing is awaited, nothing is sent.

use std::collections::HashSet;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ballpark_error::{Error, Result};
use bytes::Bytes;
use datafusion_distributed::grpc::BoxCloneSyncChannel;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::transport::Endpoint;
use tonic::{Code, Response, Status, Streaming};
use tower::ServiceExt;
use uuid::Uuid;

use crate::credentials::Dialling;
use crate::lease::{Renew, TERM};
use crate::wire::{self, Frames};
use crate::{Credentials, Request};

const PULSE_EVERY: Duration = Duration::from_millis(250);
const TICK: Duration = Duration::from_millis(50);
/// A pulse unanswered for this long makes the node silent.
const SILENT_AFTER: Duration = Duration::from_millis(450);
/// A pulse unanswered for this long is sent again on new connections. After a cut, the old ones would
/// wait out TCP's ever longer pauses between retransmissions.
const REDIAL_AFTER: Duration = Duration::from_secs(2);
/// How long a call waits for a silent node. Longer than for a task, since it may have nowhere else to go.
const CALL_PATIENCE: Duration = Duration::from_secs(3);
/// A silent node is probed for this long after anyone last asked about it.
const PROBE_FOR: Duration = Duration::from_secs(60);
/// A pulse is padded after so many with no reply to any request between them, and then once in so many.
const PAD_AFTER: u32 = 6;
const PAD_EVERY: u32 = 24;
/// More than a jumbo frame.
const PADDING_BYTES: usize = 9216;
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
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
    sent: AtomicU64,
    received: AtomicU64,
}

pub(crate) struct Link {
    address: String,
    endpoint: Endpoint,
    credentials: Credentials,
    /// Where connections are driven, whichever runtime the asker is on.
    network: Handle,
    counters: Arc<Counters>,
    state: Mutex<State>,
    silent: AtomicBool,
    /// Changes at every tick of silence. Requests count these to know when to give up.
    silent_ticks: watch::Sender<()>,
    wanted: Notify,
}

struct State {
    requests: Option<BoxCloneSyncChannel>,
    to_a_coordinator: Option<BoxCloneSyncChannel>,
    pulses: Option<BoxCloneSyncChannel>,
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
    pub fn new(address: &str, credentials: &Credentials, network: Handle) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| Error::user("bad_address", format!("{address:?} is not of the form HOST:PORT")))?
            .connect_timeout(CONNECT_TIMEOUT)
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
            credentials: credentials.clone(),
            network,
            counters: Arc::default(),
            state: Mutex::new(State {
                requests: None,
                to_a_coordinator: None,
                pulses: None,
                awaited: 0,
                tasks: HashSet::new(),
                in_doubt: false,
                pulses_since_reply: 0,
                loses_large_packets: false,
                asked_about: Instant::now(),
                was_there: None,
            }),
            silent: AtomicBool::new(false),
            silent_ticks: watch::Sender::new(()),
            wanted: Notify::new(),
        })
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
        self.state.lock().requests.get_or_insert_with(|| self.dial(&self.credentials.to_any_node)).clone()
    }

    pub fn channel_for<R: Request>(&self) -> BoxCloneSyncChannel {
        if !R::IS_FOR_COORDINATORS {
            return self.channel();
        }
        let dial = || self.dial(&self.credentials.to_a_coordinator);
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
        let code =
            if status.code() == Code::FailedPrecondition { "protocol_mismatch" } else { "unreachable" };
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

    /// Sends pulses whenever they are needed. Runs for as long as the link exists.
    pub async fn watch(self: Arc<Self>) {
        loop {
            if timeout(CLOSE_IDLE_AFTER, self.wanted.notified()).await.is_err() {
                self.hang_up();
                self.wanted.notified().await;
            }
            let mut next = Instant::now() + if self.silent.load(Relaxed) { TICK } else { PULSE_EVERY };
            loop {
                tokio::time::sleep_until(next).await;
                let sent = Instant::now();
                next = sent + PULSE_EVERY;
                let Some(renew) = self.due_pulse() else { break };
                let is_padded = !renew.padding.is_empty();
                let outcome = self.pulse(renew).await;
                if is_padded {
                    self.state.lock().loses_large_packets = outcome.is_none();
                }
                let answered = outcome == Some(true);
                self.note_outcome(sent, answered);
                if !answered {
                    self.hang_up();
                    self.silent_ticks.send_replace(());
                }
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

    /// Whether the node answered or the connection failed. `None` if neither happened in time.
    async fn pulse(&self, renew: Renew) -> Option<bool> {
        let Ok(message) = wire::encode(&renew) else { return Some(false) };
        let channel =
            self.state.lock().pulses.get_or_insert_with(|| self.dial(&self.credentials.to_any_node)).clone();
        let mut reply = pin!(unary(channel, Renew::METHOD, None, message));
        let (mut waited, mut quiet) = (Duration::ZERO, Duration::ZERO);
        while waited < REDIAL_AFTER {
            let received = self.traffic().received;
            tokio::select! {
                biased;
                reply = &mut reply => return Some(reply.is_ok()),
                () = sleep(TICK) => waited += TICK,
            }
            quiet = if self.traffic().received == received { quiet + TICK } else { Duration::ZERO };
            if quiet >= SILENT_AFTER {
                self.set_silent(true);
                self.silent_ticks.send_replace(());
            }
        }
        None
    }

    /// Later requests will open new connections. Those under way keep the old ones.
    fn hang_up(&self) {
        let mut state = self.state.lock();
        (state.requests, state.to_a_coordinator, state.pulses) = (None, None, None);
    }

    /// A connection that opens when it is first used, and again after it breaks.
    fn dial(&self, &(ref tls, name): &Dialling) -> BoxCloneSyncChannel {
        let (address, tls, counters) =
            (self.address.clone(), TlsConnector::from(tls.clone()), self.counters.clone());
        let connect = tower::service_fn(move |_| {
            let (address, tls) = (address.clone(), tls.clone());
            let (reads, writes) = (counters.clone(), counters.clone());
            async move {
                let socket = TcpStream::connect(address).await?;
                socket.set_nodelay(true)?;
                let socket = InspectReader::new(socket, move |bytes| count(&reads.received, bytes));
                let socket = InspectWriter::new(socket, move |bytes| count(&writes.sent, bytes));
                let name = ServerName::try_from(name).map_err(io::Error::other)?;
                tls.connect(name, socket).await.map(TokioIo::new)
            }
        });
        let _network = self.network.enter();
        let channel = self.endpoint.connect_with_connector_lazy(connect);
        BoxCloneSyncChannel::new(channel.map_request(|mut request: http::Request<_>| {
            request.headers_mut().insert(wire::PROTOCOL_HEADER, wire::PROTOCOL);
            let rules = http::HeaderValue::from_static(ballpark_timezone::RELEASE);
            request.headers_mut().insert(wire::TIME_ZONES_HEADER, rules);
            request
        }))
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

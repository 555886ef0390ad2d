//! Talking to a cluster through whichever of its coordinators answers.
//!
//! Any coordinator can take any request, so the client deals its requests over them, and passes over one
//! that has just failed it. A paused or cut-off machine closes no connection, so silence counts as failure.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow_schema::SchemaRef;
use async_stream::try_stream;
use ballpark_error::{Code, Error, Result};
use ballpark_transport::Backoff;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{HeaderMap, HeaderValue};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::update::{Failure, Query, State, Update};
use crate::local::Embedded;

/// A live coordinator writes at least once a second.
const SILENCE: Duration = Duration::from_millis(1500);
/// The rest of a reply that has begun is already on its way.
const SILENCE_IN_A_REPLY: Duration = Duration::from_secs(10);
/// A coordinator that takes longer to show that it is alive is not given a query, which would wait out a silence.
pub(super) const GLANCE: Duration = Duration::from_millis(300);
/// How long work that has begun waits for some coordinator to carry it on.
pub(super) const OUTAGE: Duration = Duration::from_secs(60);
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(2);
/// What an overloaded coordinator asks for.
const RETRY_AFTER: Duration = Duration::from_secs(1);
const PASS_OVER: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    token: Arc<str>,
    coordinators: Arc<[Coordinator]>,
    /// They go with each request.
    headers: HeaderMap,
    pub(super) embedded: Option<Arc<Embedded>>,
}

pub(super) struct Coordinator {
    url: Url,
    failed_at: Mutex<Option<Instant>>,
}

impl Coordinator {
    pub(super) fn note_failure(&self) {
        *self.failed_at.lock() = Some(Instant::now());
    }

    fn recent_failure(&self) -> Option<Instant> {
        self.failed_at.lock().filter(|at| at.elapsed() < PASS_OVER)
    }

    pub(super) fn silent(&self) -> Error {
        Error::transient(Code::Unreachable, format!("{} does not answer", self.url))
    }

    pub(super) fn broken(&self, error: reqwest::Error) -> Error {
        let cause = anyhow::Error::new(error);
        Error::transient(Code::Unreachable, format!("cannot reach {}: {}", self.url, cause.root_cause()))
    }
}

impl Client {
    /// Reads `BALLPARK_URL` (one URL, or several with commas) and `BALLPARK_TOKEN`. With neither, it uses the
    /// embedded cluster.
    pub fn from_env() -> Result<Self> {
        if ["BALLPARK_URL", "BALLPARK_TOKEN"].iter().all(|name| std::env::var_os(name).is_none()) {
            let embedded = Embedded::start()?;
            let client = Self::new(std::slice::from_ref(&embedded.address.url), &embedded.address.token)?;
            return Ok(Self { embedded: Some(embedded.into()), ..client });
        }
        let variable = |name| {
            let advice = "`ballpark cluster up` prints it, and keeps it in cluster.json";
            std::env::var(name).map_err(|_| Error::user(Code::BadRequest, format!("set {name}: {advice}")))
        };
        let urls: Vec<_> = variable("BALLPARK_URL")?.split(',').map(String::from).collect();
        Self::new(&urls, &variable("BALLPARK_TOKEN")?)
    }

    /// `https` URLs are checked against the public authorities, and the one in the file `BALLPARK_CA`.
    pub fn new(urls: &[String], token: &str) -> Result<Self> {
        let coordinator = |text: &String| match Url::parse(text.trim()) {
            Ok(url) if matches!(url.scheme(), "http" | "https") => {
                Ok(Coordinator { url, failed_at: Mutex::default() })
            }
            _ => Err(Error::user(
                Code::BadRequest,
                format!("'{text}' is not a URL like http://127.0.0.1:7700"),
            )),
        };
        let coordinators: Arc<[_]> = urls.iter().map(coordinator).collect::<Result<_>>()?;
        if coordinators.is_empty() {
            return Err(Error::user(Code::BadRequest, "no coordinator's URL was given"));
        }
        let mut http = reqwest::Client::builder().no_proxy().pool_idle_timeout(Duration::from_secs(10));
        if let Ok(path) = std::env::var("BALLPARK_CA") {
            let pem = std::fs::read(&path).map_err(|error| Error::from(error).during(&path))?;
            http = http.add_root_certificate(reqwest::Certificate::from_pem(&pem).map_err(Error::bug)?);
        }
        Ok(Self {
            http: http.build().map_err(Error::bug)?,
            token: token.into(),
            coordinators,
            headers: HeaderMap::new(),
            embedded: None,
        })
    }

    /// For a task that may never end, and so must not keep the embedded cluster up.
    pub(super) fn without_hold(&self) -> Self {
        Self { embedded: None, ..self.clone() }
    }

    /// Its loads commit only into a table whose readers may all read the tables of these names.
    pub(super) fn restoring_from(&self, names: &[String]) -> Result<Self> {
        let names = Vec::from_iter(
            names.iter().map(|it| format!("name={}", utf8_percent_encode(it, NON_ALPHANUMERIC))),
        );
        let (mut client, names) = (self.clone(), HeaderValue::try_from(names.join("&")).map_err(Error::bug)?);
        client.headers.insert(ballpark_cluster::RestoredReaders::HEADER, names);
        Ok(client)
    }

    /// A query's updates, carried on through other coordinators if need be. Dropping the stream cancels the
    /// query. A `failed` update arrives as its error.
    pub(super) fn query(&self, mut query: Query) -> BoxStream<'static, Result<Update>> {
        let client = self.clone();
        // A change may have taken effect though its reply was lost.
        let repeatable = ballpark_server::only_reads(&query.sql);
        Box::pin(try_stream! {
            let (mut heard_at, mut failures, mut last) = (None, 0, None::<Vec<u8>>);
            let (mut backoff, mut moves) = (retry_backoff(), 1..client.coordinators.len());
            loop {
                let coordinator = client.choose_alive(if repeatable { GLANCE } else { SILENCE }).await;
                // Patience grows while nobody answers, so that a busy cluster is not asked over and over.
                let laps = failures / client.coordinators.len();
                let patience = if repeatable { SILENCE * (1 << laps.min(4)) } else { OUTAGE };
                let resumed_from = query.resume.clone();
                let (may_have_begun, mut updates) = client.attempt(coordinator, &query, patience).await;
                let error = loop {
                    match updates.next().await {
                        Some(Ok(update)) => {
                            heard_at = Some(Instant::now());
                            // Only progress ends the backoff. A slow coordinator may well manage a first line.
                            if update.resume != resumed_from && failures > 0 {
                                (failures, backoff) = (0, retry_backoff());
                            }
                            // While a coordinator replays, what has been shown is still the newest answer.
                            let is_replay = update.resume == resumed_from
                                && update.rows.is_empty()
                                && update.state != State::Exact;
                            query.resume.clone_from(&update.resume);
                            let update = match last.take().filter(|_| is_replay) {
                                Some(shown) => update.with_answer_of(&shown)?,
                                None => update,
                            };
                            // Nothing follows a final update, and an exact one can be of any size.
                            last = (!update.state.is_final()).then(|| update.line.clone());
                            yield update;
                        }
                        Some(Err(error)) => break error,
                        None => return,
                    }
                };
                failures += 1;
                let hopeless = match heard_at {
                    Some(at) => at.elapsed() > OUTAGE,
                    None => failures >= client.first_attempts(),
                };
                if error.is_transient() {
                    coordinator.note_failure();
                }
                let least_pause = if error.code == Code::Overloaded { RETRY_AFTER } else { Duration::ZERO };
                if !repeatable && may_have_begun && UNFIT.contains(&error.code) && moves.next().is_some() {
                    (query.resume, last) = (None, None);
                } else if !repeatable && may_have_begun {
                    Err(may_have_happened(error))?;
                } else if !error.is_transient() || hopeless {
                    Err(error)?;
                }
                if failures % client.coordinators.len() == 0 {
                    sleep(least_pause + backoff.next_pause()).await;
                }
            }
        })
    }

    pub(super) async fn cancel(&self, query_id: &str) -> Result<()> {
        self.ask_any(Method::DELETE, &["query", query_id]).await.map(drop)
    }

    /// Has a worker's copies made elsewhere, after which it leaves the cluster.
    pub(super) async fn retire(&self, worker: &str) -> Result<()> {
        // A repeat would find no coordinator of that name, so one is not sent just because the first is slow.
        self.patiently(|coordinator| self.request(coordinator, Method::DELETE, &["workers", worker]))
            .await
            .map(drop)
    }

    pub(super) async fn grow(&self, partitions: u32) -> Result<()> {
        self.ask_any(Method::PUT, &["partitions", &partitions.to_string()]).await.map(drop)
    }

    pub(super) async fn set_copies(&self, copies: u32) -> Result<()> {
        self.ask_any(Method::PUT, &["copies", &copies.to_string()]).await.map(drop)
    }

    /// The nodes, the tables and their copies, and the running queries that this token may see.
    pub(crate) async fn status(&self) -> Result<ballpark_server::Status> {
        self.ask_any(Method::GET, &["status"]).await?.json()
    }

    /// What the table that a user names so is stored as, or would be.
    pub(super) async fn stored_name(&self, table: &str) -> Result<String> {
        self.ask_any(Method::GET, &["tables", table, "name"]).await?.json()
    }

    /// `None` if there is no such table.
    pub(super) async fn schema(&self, table: &str) -> Result<Option<SchemaRef>> {
        match self.ask_any(Method::GET, &["tables", table, "schema"]).await {
            Ok(reply) => reply.json(),
            Err(error) if error.code == Code::UnknownTable => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Whether one coordinator may have begun the query, and the updates that it gives. The stream ends without an error
    /// only after the last one.
    async fn attempt<'a>(
        &'a self,
        coordinator: &'a Coordinator,
        query: &Query,
        patience: Duration,
    ) -> (bool, BoxStream<'a, Result<Update>>) {
        let request = self.request(coordinator, Method::POST, &["query"]).json(query);
        let (may_have_begun, reply) = match timeout(patience, request.send()).await {
            Err(_) => (true, Err(coordinator.silent())),
            Ok(Err(error)) => (!error.is_connect(), Err(coordinator.broken(error))),
            Ok(Ok(reply)) => {
                let reply = timeout(patience, unless_refused(coordinator, reply)).await;
                let reply = reply.unwrap_or_else(|_| Err(coordinator.silent()));
                (!reply.as_ref().is_err_and(|error| !IN_DOUBT.contains(&error.code)), reply)
            }
        };
        let updates = Box::pin(try_stream! {
            let mut reply = reply?;
            let mut line = Vec::new();
            loop {
                let chunk = timeout(patience, reply.chunk()).await.map_err(|_| coordinator.silent())?;
                let chunk = chunk.map_err(|error| coordinator.broken(error))?;
                let chunk = chunk.ok_or_else(|| coordinator.silent())?;
                for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
                    line.extend_from_slice(piece);
                    if line.ends_with(b"\n") {
                        let update = Update::parse(std::mem::take(&mut line))?;
                        let last = update.state.is_final();
                        yield update;
                        if last {
                            return;
                        }
                    }
                }
            }
        });
        (may_have_begun, updates)
    }

    /// Sends a request that is safe to repeat to one coordinator after another, until one answers.
    pub(super) async fn ask_any(&self, method: Method, path: &[&str]) -> Result<Reply> {
        let mut failures = 0;
        loop {
            let coordinator = self.choose();
            let patience = SILENCE * (1 << (failures / self.coordinators.len()));
            let request = self.request(coordinator, method.clone(), path);
            let reply = timeout(patience, send(coordinator, request)).await;
            failures += 1;
            let reply = async { Reply::read(coordinator, reply.map_err(|_| coordinator.silent())??).await };
            match reply.await {
                Err(error) if error.is_transient() && failures < self.first_attempts() => {
                    coordinator.note_failure();
                }
                reply => return reply,
            }
        }
    }

    /// For what may be repeated, and may take any time.
    pub(super) async fn put(&self, path: &[&str], body: &impl serde::Serialize) -> Result<Reply> {
        self.patiently(|coordinator| self.request(coordinator, Method::PUT, path).json(body)).await
    }

    pub(super) async fn patiently(&self, request: impl Fn(&Coordinator) -> RequestBuilder) -> Result<Reply> {
        let mut failures = 0;
        loop {
            let coordinator = self.choose();
            failures += 1;
            match self.while_alive(coordinator, whole_reply(coordinator, request(coordinator))).await {
                Err(error) if error.is_transient() && failures < self.first_attempts() => {
                    coordinator.note_failure()
                }
                reply => return reply,
            }
        }
    }

    /// Any coordinator that has not failed lately, or else the one that failed longest ago.
    pub(super) fn choose(&self) -> &Coordinator {
        let ranked = self.coordinators.iter().min_by_key(|one| (one.recent_failure(), rand::random::<u32>()));
        ranked.expect("a client has a coordinator")
    }

    /// One that answers within `patience`, or else the last that is left.
    pub(super) async fn choose_alive(&self, patience: Duration) -> &Coordinator {
        for _ in 1..self.coordinators.len() {
            let coordinator = self.choose();
            if self.is_alive(coordinator, patience).await {
                return coordinator;
            }
            coordinator.note_failure();
        }
        self.choose()
    }

    /// How many attempts are made before concluding that the cluster is not there at all.
    pub(super) fn first_attempts(&self) -> usize {
        3 * self.coordinators.len()
    }

    pub(super) fn request(&self, coordinator: &Coordinator, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = coordinator.url.clone();
        // The library's own way to add a segment drops its tabs and line breaks, and so names another table.
        let path = path.iter().map(|it| format!("/{}", utf8_percent_encode(it, ESCAPED)));
        url.set_path(&format!("{}/v1{}", url.path().trim_end_matches('/'), String::from_iter(path)));
        self.http.request(method, url).bearer_auth(&self.token).headers(self.headers.clone())
    }

    pub(super) async fn is_alive(&self, coordinator: &Coordinator, patience: Duration) -> bool {
        let url = coordinator.url.join("healthz").expect("a plain path");
        self.http.get(url).timeout(patience).send().await.is_ok()
    }
}

/// In a segment of a path.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// For the pause after every coordinator has been tried.
fn retry_backoff() -> Backoff {
    Backoff::new(RETRY_PAUSE, LONGEST_RETRY_PAUSE)
}

/// A coordinator's refusal comes before any work, unless it has one of the first two codes. A proxy's may come after it.
pub(super) const IN_DOUBT: [Code; 3] = [Code::OutcomeUnknown, Code::CatalogFull, Code::Unreachable];

/// A statement that fails with one of these has changed nothing, and another coordinator may well do better.
const UNFIT: [Code; 3] = [Code::CutOff, Code::DiskFailed, Code::DiskStuck];

/// For the failure of a change that has been sent.
pub(super) fn may_have_happened(error: Error) -> Error {
    match error.code {
        Code::Unreachable => error.during("it may have taken effect, so look before you run it again"),
        _ => error,
    }
}

/// The body of a reply that is sent at once.
pub(super) struct Reply(Vec<u8>);

impl Reply {
    async fn read(coordinator: &Coordinator, mut reply: Response) -> Result<Self> {
        let mut body = Vec::new();
        loop {
            let chunk = timeout(SILENCE_IN_A_REPLY, reply.chunk()).await.map_err(|_| coordinator.silent())?;
            match chunk.map_err(|error| coordinator.broken(error))? {
                Some(chunk) => body.extend_from_slice(&chunk),
                None => return Ok(Self(body)),
            }
        }
    }

    pub(super) fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.0).map_err(Error::bug)
    }
}

pub(super) async fn whole_reply(coordinator: &Coordinator, request: RequestBuilder) -> Result<Reply> {
    Reply::read(coordinator, send(coordinator, request).await?).await
}

/// Sends a request, and turns a refusal into the error that it carries.
pub(super) async fn send(coordinator: &Coordinator, request: RequestBuilder) -> Result<Response> {
    unless_refused(coordinator, request.send().await.map_err(|error| coordinator.broken(error))?).await
}

pub(super) async fn unless_refused(coordinator: &Coordinator, reply: Response) -> Result<Response> {
    #[derive(Deserialize)]
    struct Refusal {
        error: Failure,
    }

    let status = reply.status();
    if status.is_success() {
        return Ok(reply);
    }
    match Reply::read(coordinator, reply).await.and_then(|it| it.json::<Refusal>()) {
        Ok(refusal) => Err(refusal.error.into()),
        Err(_) => Err(Error::transient(Code::Unreachable, format!("{} answered {status}", coordinator.url))),
    }
}

//! Reads a query's stream over HTTP and holds every line to the contract, so that whoever reads a stream
//! also checks it.

use std::io::{BufRead, BufReader, Lines};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result, bail, ensure};
use reqwest::blocking::Response;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::update::Progress;
use crate::{Oracle, State, Table, Update};

/// The silence after which a client takes its query to another coordinator.
const SILENCE: Duration = Duration::from_millis(1500);
/// How long a coordinator has to show that it is alive, before a query goes to the next one instead.
const GLANCE: Duration = Duration::from_millis(300);

/// The server's account of a request that could not start, or of a query that failed.
#[derive(Clone, Debug, Deserialize)]
pub struct Refusal {
    /// The HTTP status, if the query never started.
    #[serde(skip)]
    pub status: Option<u16>,
    pub code: String,
    pub message: String,
    /// Another coordinator, or a later attempt, may succeed.
    #[serde(default)]
    pub transient: bool,
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Refusal {}

#[derive(Clone)]
pub struct Client {
    http: reqwest::blocking::Client,
    urls: Vec<String>,
    token: String,
    /// How long a query may take in all.
    limit: Duration,
    resumes: bool,
}

impl Client {
    /// Sends each query to one of `urls` at random, and reports a broken stream as an error.
    pub fn new(urls: Vec<String>, token: &str) -> Result<Self> {
        ensure!(!urls.is_empty(), "a client needs a URL");
        let limit = Duration::from_secs(600);
        Ok(Self { http: http(limit)?, urls, token: token.into(), limit, resumes: false })
    }

    /// Carries a silent or broken stream on at the next coordinator, as the contract lets a client do, and
    /// glances at a coordinator before asking it, as Ballpark's own clients do.
    pub fn resuming(self) -> Result<Self> {
        Ok(Self { http: http(SILENCE)?, resumes: true, ..self })
    }

    pub fn within(self, limit: Duration) -> Self {
        Self { limit, ..self }
    }

    /// Sends a request such as `json!({"sql": sql, "seed": 1})`. Dropping the stream disconnects.
    pub fn query(&self, request: Value) -> Result<Updates> {
        let mut updates = Updates {
            client: self.clone(),
            request,
            url: rand::random_range(0..self.urls.len()),
            sent: Instant::now(),
            lines: None,
            before: None,
            ended: false,
        };
        if !self.resumes {
            updates.lines = Some(updates.connect()?);
        }
        Ok(updates)
    }

    /// The error that `sql` must end in, whether it is refused at once or fails on the way.
    pub fn refusal(&self, sql: &str) -> Result<Refusal> {
        match self.answer(sql) {
            Ok(table) => bail!("`{sql}` was answered, with {} rows", table.rows.len()),
            Err(error) => error.downcast(),
        }
    }

    pub fn cancel(&self, query_id: &str) -> Result<()> {
        let url = &self.urls[rand::random_range(0..self.urls.len())];
        accepted(self.http.delete(format!("{url}/v1/query/{query_id}")).bearer_auth(&self.token).send()?)?;
        Ok(())
    }

    /// The body of any other page, such as `/metrics`.
    pub fn get(&self, path: &str) -> Result<String> {
        let request = self.http.get(format!("{}{path}", self.urls[0])).bearer_auth(&self.token);
        Ok(accepted(request.send()?)?.text()?)
    }

    pub fn put(&self, path: &str, body: &Value) -> Result<()> {
        let request = self.http.put(format!("{}{path}", self.urls[0])).bearer_auth(&self.token);
        accepted(request.json(body).send()?).map(drop)
    }
}

impl Oracle for Client {
    fn answer(&self, sql: &str) -> Result<Table> {
        let last = self.query(json!({"sql": sql}))?.finish()?;
        ensure!(last.state == State::Exact, "ended {:?}, not exact", last.state);
        Ok(last.table)
    }
}

/// A client whose every wait, for a connection, a reply or a line, ends after `silence`.
fn http(silence: Duration) -> Result<reqwest::blocking::Client> {
    Ok(reqwest::blocking::Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(silence).build()?)
}

fn accepted(response: Response) -> Result<Response> {
    #[derive(Deserialize)]
    struct Body {
        error: Refusal,
    }
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body: Body = response.json().with_context(|| format!("status {status} came with no error"))?;
    Err(Refusal { status: Some(status.as_u16()), ..body.error }.into())
}

/// A query's updates. A breach of the contract is an error, and so is a `failed` line, as its [`Refusal`].
pub struct Updates {
    client: Client,
    request: Value,
    url: usize,
    sent: Instant,
    lines: Option<Lines<BufReader<Response>>>,
    before: Option<Progress>,
    ended: bool,
}

impl Updates {
    /// Changes how long the query may take in all.
    pub fn within(self, limit: Duration) -> Self {
        Self { client: self.client.within(limit), ..self }
    }

    /// Reads to the end, and returns the last line.
    pub fn finish(self) -> Result<Update> {
        self.last().context("the stream has already ended")?
    }

    fn connect(&self) -> Result<Lines<BufReader<Response>>> {
        let Client { http, urls, token, .. } = &self.client;
        let mut request = self.request.clone();
        if let Some(token) = self.before.as_ref().and_then(|before| before.resume.as_ref()) {
            request["resume"] = json!(token);
        }
        let post = http.post(format!("{}/v1/query", urls[self.url])).bearer_auth(token).json(&request);
        Ok(BufReader::new(accepted(post.send()?)?).lines())
    }

    fn find_a_live_coordinator(&mut self) {
        let Client { http, urls, .. } = &self.client;
        for _ in 1..urls.len() {
            if http.get(format!("{}/healthz", urls[self.url])).timeout(GLANCE).send().is_ok() {
                return;
            }
            self.url = (self.url + 1) % urls.len();
        }
    }

    fn read_line(&mut self) -> Result<String> {
        if self.lines.is_none() {
            self.find_a_live_coordinator();
        }
        let lines = match &mut self.lines {
            Some(lines) => lines,
            None => self.lines.insert(self.connect()?),
        };
        Ok(lines.next().context("the stream ended without a last line")??)
    }

    fn next_line(&mut self) -> Result<String> {
        loop {
            ensure!(self.sent.elapsed() < self.client.limit, "no end within {:?}", self.client.limit);
            let error = match self.read_line() {
                Ok(line) => return Ok(line),
                Err(error) => error,
            };
            let refused = error.downcast_ref::<Refusal>().is_some_and(|refusal| refusal.status < Some(500));
            if refused || !self.client.resumes {
                return Err(error);
            }
            self.move_on();
        }
    }

    /// It hardly pauses, so that a cluster is judged without the help of its clients' manners.
    fn move_on(&mut self) {
        self.lines = None;
        self.url = (self.url + 1) % self.client.urls.len();
        thread::sleep(Duration::from_millis(20));
    }

    fn next_update(&mut self) -> Result<Update> {
        let update = loop {
            let update: Update = self.next_line()?.parse()?;
            update.check()?;
            match update.error {
                Some(refusal) if refusal.transient && self.client.resumes => self.move_on(),
                Some(refusal) => return Err(refusal.into()),
                None => break update,
            }
        };
        if let Some(before) = self.before.replace(update.progress()) {
            before.must_precede(&update)?;
        }
        if update.state.is_last() {
            let extra = self.lines.take().and_then(|mut lines| lines.next()?.ok());
            ensure!(extra.is_none(), "an update followed {:?}", update.state);
        }
        Ok(update)
    }
}

impl Iterator for Updates {
    type Item = Result<Update>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.ended {
            return None;
        }
        let update = self.next_update();
        self.ended = update.as_ref().map_or(true, |update| update.state.is_last());
        Some(update)
    }
}

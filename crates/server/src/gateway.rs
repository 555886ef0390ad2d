//! What every way in has in common: who is asking, what they may ask, and the record of how it went.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{QUERY_HISTORY, Setting};
use ballpark_cluster::{
    Caller, Coordinator, Credential, Directory, LoadRequest, Loaded, QueryRequest, Role, Rows, Update,
};
use ballpark_error::{Code, Error, Result};
use futures::StreamExt;
use futures::stream::BoxStream;

use crate::door::{Door, Visitor};
use crate::liveness::ClientLiveness;
use crate::metrics::Metrics;
use crate::oidc::Oidc;
use crate::precision::Precision;
use crate::tokens::{InForce, Tokens};

pub const MAX_SQL_BYTES: usize = 1 << 20;
/// What every way in can carry. HTTP/2 has 16 KiB for all of a request's headers.
pub const MAX_TOKEN_BYTES: usize = 12 << 10;
pub const HISTORY_IS_BEHIND: &str =
    "a coordinator has yet to add its latest rows to query_history; ask again for those";
const CHECK_TOKENS_EVERY: Duration = Duration::from_secs(20);

pub struct Gateway {
    pub coordinator: Arc<Coordinator>,
    pub metrics: Metrics,
    pub door: Arc<Door>,
    pub tokens: Tokens,
    pub oidc: Option<Oidc>,
    pub terms_recorded: tokio::sync::OnceCell<()>,
}

impl Gateway {
    pub fn new(coordinator: Arc<Coordinator>, tokens: Tokens, oidc: Option<Oidc>, door: Arc<Door>) -> Self {
        Self {
            metrics: Metrics::new(&coordinator),
            coordinator,
            door,
            tokens,
            oidc,
            terms_recorded: Default::default(),
        }
    }

    /// Makes a guest of a stranger with a valid token. One without is left for `authenticate` to refuse.
    pub fn greet(&self, visitor: &Visitor, token: &str) -> Result<()> {
        if visitor.is_guest() {
            return Ok(());
        }
        self.caller(token).map_or(Ok(()), |caller| visitor.welcome(&caller.name, token))
    }

    /// Runs for as long as the connection does. One that is idle would otherwise keep its place after a revocation.
    pub async fn watch(&self, visitor: &Visitor) -> Infallible {
        loop {
            tokio::time::sleep(CHECK_TOKENS_EVERY).await;
            let Some(token) = visitor.token() else { continue };
            let access = &self.coordinator.catalog.known().access;
            if let Err(error) = self.caller(token).and_then(|caller| caller.require_not_shut_out(access))
                && !error.is_transient()
            {
                visitor.ask_to_leave(error);
                visitor.evict_if_crowded();
            }
        }
    }

    pub fn authenticate(self: &Arc<Self>, token: &str) -> Result<Caller> {
        let judged_by = self.coordinator.catalog.known().people.clone();
        let caller = self.caller(token).inspect_err(|error| self.metrics.refused(error))?;
        let (gateway, token) = (self.clone(), token.to_owned());
        let judge = Arc::new(move || gateway.authenticate(&token));
        Ok(Caller { credential: Some(Credential { judged_by, judge }), ..caller })
    }

    pub(crate) fn tokens_in_force(&self) -> Result<Arc<InForce>> {
        let people = &self.coordinator.catalog.known().people;
        self.tokens.in_force(people, |right| self.coordinator.is_revoked_elsewhere(right, people))
    }

    /// `action` completes "may not ...".
    pub async fn require_admin(&self, caller: &Caller, action: &str) -> Result<()> {
        caller.require(Role::Admin, action)?;
        caller.as_of(&*self.coordinator.catalog.latest().await?)?.require(Role::Admin, action)
    }

    /// For all that is no statement. Those are refused as they are admitted, and go into the history with their SQL.
    pub fn require_not_shut_out(&self, caller: &Caller, request: &str) -> Result<()> {
        let access = &self.coordinator.catalog.known().access;
        caller.require_not_shut_out(access).inspect_err(|error| {
            self.metrics.refused(error);
            self.audit(caller, "request", request).refused(error);
        })
    }

    /// For between the pieces of a large answer. What it returns fails once the caller's token has ended, or they are shut out.
    pub fn welcome_check(&self, caller: Caller) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let coordinator = self.coordinator.clone();
        move || match caller.still_welcome(&coordinator.catalog.known()) {
            Err(refusal) if !refusal.is_transient() => Err(refusal),
            _ => Ok(()),
        }
    }

    fn caller(&self, token: &str) -> Result<Caller> {
        let tokens = self.tokens_in_force()?;
        let users = tokens.users.clone();
        let session = self
            .oidc
            .as_ref()
            .and_then(|oidc| Some(oidc.apart_from(&users, oidc.session(token, &self.coordinator)?)));
        let mut caller = session
            .unwrap_or_else(|| tokens.authenticate(token, &self.coordinator.catalog.known().access))?;
        caller.needs_prefix |=
            self.oidc.as_ref().is_some_and(|oidc| oidc.has_group(&caller.name)) && !caller.name.contains('@');
        caller.directory = Some(Directory { users, has_provider: self.oidc.is_some() });
        Ok(caller)
    }

    /// Of a table that a request names by one text, such as `private.bids`.
    pub fn stored_name(&self, text: &str, caller: &Caller) -> String {
        let known = self.coordinator.catalog.known();
        caller.sight_of(&known, &known).table_named(text)
    }

    pub async fn require_loader(&self, caller: &Caller, table: &str) -> Result<()> {
        let (latest, caller) = self.coordinator.present_for(caller).await?;
        caller.require_load(table, &caller.with_own_changes(latest)?)
    }

    /// What holds for the caller until a connection or a request says otherwise.
    pub fn precision(&self, caller: &Caller) -> Precision {
        let (access, usual) = (&self.coordinator.catalog.known().access, Precision::default());
        let confidence = caller.setting(access, Setting::Confidence).unwrap_or(usual.confidence);
        Precision { until: caller.setting(access, Setting::Until).map(Into::into), confidence, ..usual }
    }

    /// Call this before planning, so that whoever reads the history finds the latest of it. Says whether they will.
    pub async fn gather_history_for(&self, sql: &str, caller: &Caller) -> bool {
        !self.may_read_history(sql, caller) || self.coordinator.gather_history().await
    }

    pub fn may_read_history(&self, sql: &str, caller: &Caller) -> bool {
        let known = self.coordinator.catalog.known();
        // It may be read through views. A word that only looks like one of these names costs a needless load.
        let (mut names, mut views) = (vec![QUERY_HISTORY], Vec::from_iter(known.views.iter()));
        for at in 0.. {
            let Some(&name) = names.get(at) else { break };
            let above = views.extract_if(.., |(_, view)| ballpark_sql::may_name(view, name));
            names.extend(above.map(|(name, _)| name.as_str()));
        }
        names.retain(|name| caller.may_read(&known.access, name));
        // A quote in a name is written twice.
        let plain = |text: &str| text.replace(['"', '\'', '`'], "").to_lowercase();
        let sql = if names.is_empty() { String::new() } else { plain(sql) };
        names.iter().any(|name| sql.contains(&plain(name)))
    }

    /// Dropping the stream cancels the query.
    pub async fn query(
        &self,
        mut request: QueryRequest,
        caller: &Caller,
        liveness: ClientLiveness,
    ) -> Result<BoxStream<'static, Update>> {
        let mut audit =
            self.audit(caller, if request.resume.is_some() { "resume" } else { "query" }, &request.sql);
        audit.entry.client = liveness.address();
        audit.unfinished = Some(request.cancellation.get_or_insert_default().clone());
        let starting = async {
            check_length(&request.sql)?;
            let is_whole = request.resume.is_some() || self.gather_history_for(&request.sql, caller).await;
            Ok((self.coordinator.query(request, caller, move || liveness.has_client()).await?, is_whole))
        };
        let (updates, is_whole) = starting.await.inspect_err(|error| {
            self.metrics.refused(error);
            audit.refused(error);
        })?;
        let updates = updates.map(move |mut update| {
            if !is_whole {
                let earlier = update.notice.take().into_iter();
                update.notice = Some(Vec::from_iter(earlier.chain([HISTORY_IS_BEHIND.into()])).join("; "));
            }
            update
        });
        Ok(updates.inspect(move |update| audit.note(update)).boxed())
    }

    pub async fn load(&self, request: LoadRequest, rows: Rows<'static>, caller: &Caller) -> Result<Loaded> {
        let (began, table) = (Instant::now(), request.table.clone());
        let mut audit = self.audit(caller, "load", &table);
        let (cancellation, has_id) = (audit.watch_commit(), request.load_id.is_some());
        let loading = async {
            self.require_loader(caller, &table).await?;
            let request = LoadRequest { writer: Some(caller.clone()), ..request };
            self.coordinator.load_for_writer(request, rows, &cancellation).await
        };
        let loading = async {
            let loading = Box::pin(loading);
            match has_id {
                true => self.coordinator.load_unless_cut_off(loading, &cancellation).await,
                false => self.coordinator.change_unless_cut_off(loading, &cancellation).await,
            }
        };
        let (outcome, caller) = (audit.of(loading).await, &caller.name);
        audit.entry.rows_read = outcome.as_ref().ok().map(|loaded| loaded.rows);
        match &outcome {
            Ok(loaded @ Loaded { rows, snapshot, repeated, .. }) => {
                self.metrics.loaded(loaded, began.elapsed());
                tracing::info!(caller, table, rows, snapshot, repeated, "load acknowledged");
            }
            Err(error) => {
                self.metrics.refused(error);
                tracing::info!(caller, table, %error, "load refused");
            }
        }
        outcome
    }
}

/// Before a client's SQL is cut into tokens.
pub fn check_sql(sql: &str) -> Result<()> {
    check_length(sql)?;
    ballpark_sql::afford_tokens(sql)
}

pub fn check_length(sql: &str) -> Result<()> {
    if sql.len() > MAX_SQL_BYTES {
        return Err(Error::user(Code::TooLarge, format!("SQL is limited to {MAX_SQL_BYTES} bytes")));
    }
    Ok(())
}

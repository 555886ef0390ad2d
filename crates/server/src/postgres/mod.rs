//! The PostgreSQL wire protocol, so that psql and BI tools connect. The password is a token.
//!
//! pgwire frames the messages, but the conversation is held here. Its own loop stops watching the socket once
//! a client has pipelined a message, which every driver does, so a disconnect would not cancel; and it keeps
//! messages and prepared statements of any size and number.

mod asked;
mod asyncpg;
mod backend;
mod cancel;
mod command;
mod copy;
mod copy_in;
mod cursor;
mod lists;
mod pg_catalog;
mod session;
mod settings;
mod transaction;
mod values;
mod wire;

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use ballpark_cluster::Interruptible;
use ballpark_error::{Code, Error, Result};
use ballpark_sql::afford_tokens;
use futures::{FutureExt, SinkExt, StreamExt};
use parking_lot::Mutex;
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse};
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Parse, ParseComplete, PortalSuspended, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery};
use pgwire::messages::startup::ParameterStatus;
use pgwire::messages::{PgWireBackendMessage as Out, PgWireFrontendMessage as In};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::door::{Held, Unfetched, Visitor};
use crate::gateway::Gateway;
use crate::listen::GREETING;
use crate::liveness::ClientLiveness;
use crate::text;
use crate::weight::weighing;
use cancel::Cancel;
use copy_in::CopyIn;
use cursor::Cursor;
use session::{Reply, Session};
use transaction::Next;
use wire::{Greeted, Wire};

/// How many prepared statements, and how many portals, a connection may keep.
const MAX_STATEMENTS: usize = 1024;
const MAX_PORTALS: usize = 16;
const MAX_NAME_BYTES: usize = 256;
const MAX_STATEMENT_BYTES: usize = 8 << 20;
/// Drivers open transactions unasked, and raise an error if they cannot end one, though the rows have all come.
const TIME_TO_COMMIT: Duration = Duration::from_secs(1);
/// How long a coordinator that is stopping waits for the next message of a client that it owes rows.
const TIME_TO_FETCH: Duration = Duration::from_secs(10);
/// How long a change waits to see what comes after it.
const TIME_TO_SYNC: Duration = Duration::from_secs(10);
/// Of the values in a statement that is kept with its description.
const MAX_KEPT_VALUE_BYTES: usize = 16 << 10;

pub struct Postgres {
    gateway: Arc<Gateway>,
}

impl Postgres {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        Self { gateway }
    }

    pub async fn serve(
        &self,
        socket: TcpStream,
        tls: Option<TlsAcceptor>,
        visitor: &Visitor,
        liveness: ClientLiveness,
    ) -> io::Result<()> {
        let greeting =
            timeout(GREETING, weighing(wire::greet(socket, tls, self, visitor), &liveness, visitor));
        let Some(Greeted { wire, token, key, settings }) = greeting.await?? else { return Ok(()) };
        let by_token = backend::new_key(&token);
        let pid = by_token.connection;
        let cancels = [key, by_token].map(|key| self.gateway.coordinator.interruptible(key));
        let mut conversation = Conversation {
            wire,
            told_zone: settings.time_zone().into(),
            session: Session::new(self.gateway.clone(), liveness, token, pid, settings),
            cancel: Cancel::watch(&cancels),
            cancels,
            statements: HashMap::new(),
            portals: HashMap::new(),
            moved: Vec::new(),
            held: visitor.hold(),
            unfetched: visitor.hold_rows(),
        };
        // Every connection's task would otherwise have room for the largest statement, a stranger's too.
        let ended = Box::pin(conversation.hold(visitor)).await;
        _ = conversation.session.roll_back();
        ended
    }
}

struct Conversation {
    wire: Wire,
    session: Session,
    /// The time zone that the client was last told of. Drivers show binary instants in it.
    told_zone: String,
    cancels: [Interruptible; 2],
    cancel: Cancel,
    statements: HashMap<String, Prepared>,
    portals: HashMap<String, Portal>,
    /// The portals that the present message has taken rows from.
    moved: Vec<String>,
    /// For the SQL of the statements and portals.
    held: Held,
    unfetched: Unfetched,
}

struct Prepared {
    sql: String,
    /// As the client has stated them, or else zero.
    parameter_types: Vec<u32>,
    /// Those in which it has been asked for the latter, once the statement has been described.
    asked_types: Vec<asked::Asked>,
    /// Shared with its portals. JDBC describes one of those, and reads the rows of all later ones by that.
    described: Described,
}

impl Prepared {
    /// The statement with these values, each of which may be in binary.
    fn bound<'v>(
        &self,
        values: impl Iterator<Item = (Option<&'v [u8]>, bool)>,
        types: &[u32],
    ) -> Result<String> {
        let has_lists = !self.parameter_types.is_empty() && !pg_catalog::is_asked_by(&self.sql);
        let (sql, lists) = match has_lists {
            true => text::with_lists_after_in(&self.sql),
            false => (self.sql.clone(), Default::default()),
        };
        let values = Vec::from_iter(values.zip(types));
        let literal = |number: usize| {
            let list = lists.get(&number);
            let &((value, is_binary), &oid) =
                values.get(list.map_or(number, |it| it.parameter).checked_sub(1)?)?;
            Some(match list {
                Some(list) => lists::items(value, oid, is_binary, list.cast.as_deref()),
                None if has_lists && lists::is_array(oid) => Err(lists::misplaced()),
                // A text keeps no type, since a cast to the one that was asked for could round it.
                None if oid == 0
                    && is_binary
                    && let Some((asked, value)) = self.asked_types.get(number - 1).zip(value) =>
                {
                    asked.literal(value)
                }
                None => values::literal(value, oid, is_binary),
            })
        };
        text::bind(&sql, &(1..).map_while(literal).collect::<Result<Vec<_>>>()?)
    }

    /// The statement with NULLs of the types that their places give them.
    fn with_typed_nulls(&self) -> Result<String> {
        let both = self.parameter_types.iter().zip(&self.asked_types);
        let types = Vec::from_iter(both.map(|(&stated, asked)| if stated == 0 { asked.own } else { stated }));
        self.bound(std::iter::repeat((None, false)), &types)
    }
}

type Described = Arc<Mutex<Option<Told>>>;

/// The columns that the client was last told of, and will read rows by.
#[derive(Clone)]
struct Told {
    columns: SchemaRef,
    /// The statement with the values that it had then, if it has parameters.
    sql: Option<Arc<str>>,
}

impl Told {
    /// A column with no name of its own is called by its text, which has the value of each parameter in it. The type of a
    /// number may follow those values too.
    fn new(columns: SchemaRef, sql: &str, value_bytes: Option<usize>) -> Self {
        let may_vary = value_bytes.is_some_and(|bytes| bytes <= MAX_KEPT_VALUE_BYTES);
        Self { sql: may_vary.then(|| sql.into()), columns }
    }
}

/// How much longer a statement is with its parameters' values, if it has any.
fn value_bytes(prepared: &Prepared, bound: &str) -> Option<usize> {
    (!prepared.parameter_types.is_empty()).then(|| bound.len().saturating_sub(prepared.sql.len()))
}

struct Portal {
    sql: String,
    /// That of its transaction, when it was opened.
    stage: u64,
    value_bytes: Option<usize>,
    formats: Vec<i16>,
    described: Described,
    /// Once it has run: the reply, less the rows that have been sent.
    reply: Option<Reply>,
}

impl Portal {
    /// Once it has run. Its table may have been altered since.
    fn columns(&self) -> Option<SchemaRef> {
        Some(self.reply.as_ref()?.rows.as_ref()?.schema())
    }
}

impl Conversation {
    /// Answers until the client leaves, or until a coordinator that is stopping can send it away.
    async fn hold(&mut self, visitor: &Visitor) -> io::Result<()> {
        // The time runs from the first moment at which the client could have sent its COMMIT.
        let mut overdue = pin!(visitor.asked_to_leave().then(|()| sleep(TIME_TO_COMMIT)));
        // After an error in the extended protocol, everything up to the next Sync is skipped.
        let (mut skipping, mut ends_exchange) = (false, true);
        loop {
            let (may_leave, in_transaction) =
                (ends_exchange && !self.owes_rows(), self.session.in_transaction());
            let message = tokio::select! {
                biased;
                () = visitor.asked_to_leave(), if may_leave && !in_transaction => break,
                () = &mut overdue, if may_leave && in_transaction => break,
                () = visitor.asked_to_leave().then(|()| sleep(TIME_TO_FETCH)) => break,
                message = self.wire.receive() => message,
            };
            let Some(message) = message else { return Ok(()) };
            if ends_exchange {
                // psycopg sends one after its last Sync, and is idle all the same. The others are left over from a COPY that has failed.
                if matches!(message, In::Flush(_) | In::CopyData(_) | In::CopyDone(_) | In::CopyFail(_)) {
                    continue;
                }
                self.cancel = Cancel::watch(&self.cancels);
            }
            ends_exchange = matches!(message, In::Sync(_) | In::Query(_));
            self.moved.clear();
            if !skipping && let Err(error) = self.answer(message).await {
                // Their client cannot tell which rows it has missed, so they must give no more.
                self.portals.retain(|name, _| !self.moved.contains(name));
                let error = match self.session.abandon_batch() {
                    Ok(()) => error,
                    Err(stays) => Error { message: format!("{error}; {stays}"), ..stays },
                };
                self.wire.send(wire::error("ERROR", &error)).await?;
                self.wire.flush().await?;
                skipping = true;
            }
            if ends_exchange {
                skipping = false;
                self.session.end_batch();
                self.ready().await?;
            }
        }
        self.wire.send(wire::error("FATAL", &visitor.farewell())).await?;
        self.wire.flush().await
    }

    async fn answer(&mut self, message: In) -> Result<()> {
        let reply = match message {
            In::Query(query) => return self.script(&query.query).await,
            In::Parse(mut parse) => {
                asyncpg::simplify(&mut parse);
                self.parse(parse)?
            }
            In::Bind(bind) => self.bind(bind).await?,
            In::Describe(it) if it.target_type == TARGET_TYPE_BYTE_STATEMENT => {
                self.describe_statement(&it.name.unwrap_or_default()).await?
            }
            In::Describe(it) => self.describe_portal(&it.name.unwrap_or_default()).await?,
            In::Execute(it) => self.execute(&it.name.unwrap_or_default(), it.max_rows).await?,
            In::Close(it) => {
                match it.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&it.name.unwrap_or_default())),
                    _ => drop(self.portals.remove(&it.name.unwrap_or_default())),
                }
                Out::CloseComplete(CloseComplete::new())
            }
            In::Flush(_) => return Ok(self.wire.flush().await?),
            In::Sync(_) => {
                self.commit_batch().await?;
                return Ok(self.wire.flush().await?);
            }
            _ => return Err(Error::user(Code::Unsupported, "this message has no use here")),
        };
        Ok(self.wire.send(reply).await?)
    }

    async fn commit_batch(&mut self) -> Result<()> {
        if !self.session.in_transaction() && self.session.has_changes() {
            self.run_in_session("COMMIT", Next::EndOfBatch).await?;
        }
        Ok(())
    }

    /// Whether the client is part of the way through fetching a result.
    fn owes_rows(&self) -> bool {
        let mut unsent = self.portals.values().filter_map(|portal| portal.reply.as_ref()?.rows.as_ref());
        unsent.any(|rows| rows.num_rows() > 0)
    }

    /// For what the connection keeps, and so many `more` bytes.
    fn make_room(&mut self, more: usize) -> Result<()> {
        let statements =
            self.statements.values().map(|it| it.sql.len() + size_of_val(&it.parameter_types[..]));
        self.held.resize(statements.chain(self.portals.values().map(|it| it.sql.len())).sum::<usize>() + more)
    }

    /// For the rows that the portals keep, and these.
    fn make_room_for_rows(&mut self, more: Option<&RecordBatch>) -> Result<()> {
        let kept = self.portals.values().filter_map(|portal| portal.reply.as_ref()?.rows.as_ref());
        self.unfetched.resize(kept.chain(more).map(ballpark_cluster::unmapped_bytes).sum())
    }

    async fn ready(&mut self) -> io::Result<()> {
        if !self.session.in_transaction() {
            self.portals.clear();
        }
        _ = (self.make_room(0), self.make_room_for_rows(None));
        if self.told_zone != self.session.time_zone() {
            self.told_zone = self.session.time_zone().into();
            let setting = ParameterStatus::new("TimeZone".into(), self.told_zone.clone());
            self.wire.send(Out::ParameterStatus(setting)).await?;
        }
        self.wire.send(Out::ReadyForQuery(ReadyForQuery::new(self.session.status()))).await?;
        self.wire.flush().await
    }

    async fn script(&mut self, script: &str) -> Result<()> {
        wire::require_utf8(script)?;
        afford_tokens(script)?;
        let statements = text::statements(script);
        if statements.is_empty() {
            self.wire.send(Out::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        for (at, sql) in statements.iter().enumerate() {
            self.session.require_runnable(sql)?;
            let following = statements.get(at + 1);
            let ends_batch = following.is_none_or(|next| command::commits(next));
            let reply = self.run(sql, if ends_batch { Next::EndOfBatch } else { Next::More }).await?;
            if let (Some(rows), Some(format)) = (&reply.rows, reply.copy) {
                self.copy_out(rows, format).await?;
            } else if let Some(rows) = &reply.rows {
                self.wire.send(Out::RowDescription(values::describe(&rows.schema(), &[]))).await?;
                self.send_rows(rows, &[]).await?;
            }
            if following.is_none() {
                self.commit_batch().await?;
            }
            self.wire.send(Out::CommandComplete(CommandComplete::new(reply.tag))).await?;
        }
        Ok(())
    }

    fn parse(&mut self, Parse { name, query, mut type_oids, .. }: Parse) -> Result<Out> {
        // If this one is refused, no Bind must find the last in its place.
        if name.as_deref().is_none_or(str::is_empty) {
            self.statements.remove("");
        }
        wire::require_utf8(&query)?;
        afford_tokens(&query)?;
        let sql = match text::statements(&query)[..] {
            [] => String::new(),
            [sql] => sql.to_owned(),
            _ => return Err(Error::user(Code::BadSql, "only one statement can be prepared at a time")),
        };
        type_oids.resize(type_oids.len().max(text::parameter_count(&sql)), 0);
        if !type_oids.is_empty() && text::has_parameter_for_list(&sql) {
            return Err(lists::misplaced());
        }
        let kept = self.statements.values().map(|it| it.sql.len() + size_of_val(&it.parameter_types[..]));
        if kept.sum::<usize>() + sql.len() > MAX_STATEMENT_BYTES {
            return Err(Error::user(
                Code::TooLarge,
                "this connection's prepared statements are too long; close some",
            ));
        }
        self.make_room(sql.len() + size_of_val(&type_oids[..]))?;
        let prepared = Prepared {
            sql,
            parameter_types: type_oids,
            asked_types: Vec::new(),
            described: Described::default(),
        };
        keep(
            &mut self.statements,
            name.unwrap_or_default(),
            prepared,
            MAX_STATEMENTS,
            Code::DuplicateStatement,
        )?;
        Ok(Out::ParseComplete(ParseComplete::new()))
    }

    async fn bind(&mut self, bind: Bind) -> Result<Out> {
        let prepared = find(&mut self.statements, &bind.statement_name.unwrap_or_default())?;
        afford_tokens(&prepared.sql)?;
        let formats = (0..).map(|at| values::is_binary(&bind.parameter_format_codes, at));
        let given = Vec::from_iter(bind.parameters.iter().map(Option::as_deref).zip(formats));
        let mut types = prepared.parameter_types.clone();
        if given.len() > types.len() {
            let message =
                format!("the statement has {} parameters, and is given {}", types.len(), given.len());
            return Err(Error::user(Code::BadRequest, message));
        }
        let has_offset = |&at: &usize| {
            types[at] == 0 && matches!(given.get(at), Some((Some(text), false)) if asked::has_offset(text))
        };
        let with_offsets = Vec::from_iter((0..types.len()).filter(has_offset));
        // JDBC adds its own offset unasked. Any other client has written one on purpose, so it is not dropped.
        if self.session.sees_instants() && !with_offsets.is_empty() {
            let inferred = self.cancel.or(self.session.parameter_types(&prepared.sql)).await?;
            for at in with_offsets {
                let place = inferred.get(at).and_then(Option::as_ref);
                let own = place.and_then(asked::type_for_offset);
                types[at] = own.map_or(0, |it| it.oid());
            }
        }
        let sql = prepared.bound(given.into_iter(), &types)?;
        let portal = Portal {
            stage: self.session.stage(),
            value_bytes: value_bytes(prepared, &sql),
            sql,
            formats: bind.result_column_format_codes,
            described: prepared.described.clone(),
            reply: None,
        };
        self.make_room(portal.sql.len())?;
        keep(
            &mut self.portals,
            bind.portal_name.unwrap_or_default(),
            portal,
            MAX_PORTALS,
            Code::DuplicateCursor,
        )?;
        Ok(Out::BindComplete(BindComplete::new()))
    }

    async fn describe_statement(&mut self, name: &str) -> Result<Out> {
        let types = self.asked_types(name).await?;
        let prepared = find(&mut self.statements, name)?;
        // The latter is described only if the former has no plan.
        let mut sql = prepared.with_typed_nulls()?;
        let mut other = prepared.bound(std::iter::repeat((None, false)), &prepared.parameter_types)?;
        // A format or a decimal decides a column's type. JDBC sends its values right behind this, and those stand in best.
        if let Ok(Some(In::Bind(next))) = timeout(TIME_TO_SYNC, self.wire.peek()).await
            && next.statement_name.as_deref().unwrap_or_default() == name
        {
            let typed = next.parameters.iter().zip(&prepared.parameter_types);
            let typed = typed.map(|(value, &oid)| value.as_deref().filter(|_| oid != 0));
            let formats = (0..).map(|at| values::is_binary(&next.parameter_format_codes, at));
            other =
                std::mem::replace(&mut sql, prepared.bound(typed.zip(formats), &prepared.parameter_types)?);
        }
        if other != sql && !self.cancel.or(self.session.has_plan(&sql)).await? {
            sql = other;
        }
        let described = self.describe(&sql).await?;
        self.wire.send(Out::ParameterDescription(ParameterDescription::new(types))).await?;
        let prepared = find(&mut self.statements, name)?;
        *prepared.described.lock() =
            described.clone().map(|it| Told::new(it, &sql, value_bytes(prepared, &sql)));
        Ok(description(described.as_ref(), &[], !prepared.parameter_types.is_empty()))
    }

    /// They are settled once, since the client encodes all later values by them.
    async fn asked_types(&mut self, name: &str) -> Result<Vec<u32>> {
        let Prepared { sql, parameter_types, asked_types, .. } = find(&mut self.statements, name)?;
        if asked_types.is_empty() {
            let inferred = match parameter_types.contains(&0) {
                true => self.cancel.or(self.session.parameter_types(sql)).await?,
                false => Vec::new(),
            };
            let ((_, lists), sees_instants) = (text::with_lists_after_in(sql), self.session.sees_instants());
            let asked = |at: usize| {
                asked::Asked::of(
                    inferred.get(at).and_then(Option::as_ref),
                    lists.contains_key(&(at + 1)),
                    sees_instants,
                )
            };
            asked_types.extend((0..parameter_types.len()).map(asked));
        }
        let both = parameter_types.iter().zip(asked_types);
        Ok(both.map(|(&stated, asked)| if stated == 0 { asked.oid } else { stated }).collect())
    }

    async fn describe_portal(&mut self, name: &str) -> Result<Out> {
        let portal = find(&mut self.portals, name)?;
        let (sql, known) = (portal.sql.clone(), portal.columns());
        let described = if known.is_some() { known } else { self.describe(&sql).await? };
        let portal = find(&mut self.portals, name)?;
        *portal.described.lock() = described.clone().map(|it| Told::new(it, &sql, portal.value_bytes));
        Ok(description(described.as_ref(), &portal.formats, portal.value_bytes.is_some()))
    }

    async fn describe(&mut self, sql: &str) -> Result<Option<SchemaRef>> {
        self.session.require_runnable(sql)?;
        match Cursor::of(sql)? {
            Some(Cursor::Fetch { name, .. }) => {
                let portal = find(&mut self.portals, &name)?;
                match portal.columns() {
                    None => self.cancel.or(self.session.describe(&portal.sql)).await,
                    known => Ok(known),
                }
            }
            Some(_) => Ok(None),
            None => self.cancel.or(self.session.describe(sql)).await,
        }
    }

    async fn execute(&mut self, name: &str, max_rows: i32) -> Result<Out> {
        let portal = find(&mut self.portals, name)?;
        let (sql, value_bytes, formats, described) =
            (portal.sql.clone(), portal.value_bytes, portal.formats.clone(), portal.described.clone());
        if sql.is_empty() {
            return Ok(Out::EmptyQueryResponse(EmptyQueryResponse::new()));
        }
        self.session.require_runnable(&sql)?;
        self.moved.push(name.into());
        let cap = usize::try_from(max_rows).ok().filter(|&rows| rows > 0);
        let mut reply = match portal.reply.take() {
            Some(reply) => self.session.require_still_welcome().map(|()| reply)?,
            None => {
                let next = match text::changes_tables(&sql) {
                    true => timeout(TIME_TO_SYNC, self.wire.next()).await.unwrap_or(Ok(Next::More))?,
                    // What follows a COPY is known only after its rows. A Sync before those means nothing.
                    false if CopyIn::of(&sql).is_some() => Next::Flush,
                    false => Next::More,
                };
                self.session.cap = cap;
                let reply = self.run(&sql, next).await;
                self.session.cap = None;
                reply?
            }
        };
        let mut outcome = Out::CommandComplete(CommandComplete::new(reply.tag.clone()));
        if let Some(format) = reply.copy
            && let Some(rows) = reply.rows.take()
        {
            self.copy_out(&rows, format).await?;
        }
        if let Some(rows) = &mut reply.rows {
            let told =
                described.lock().get_or_insert_with(|| Told::new(rows.schema(), &sql, value_bytes)).clone();
            *rows = self.as_told(&told, rows).await?;
            let count = rows.num_rows().min(cap.unwrap_or(usize::MAX));
            let rest = after(rows, count);
            self.make_room_for_rows(Some(&rest))?;
            reply.unread = reply.unread.take().map_or_else(|| self.session.count(rows), Ok).map(Some)?;
            self.send_rows(&rows.slice(0, count), &formats).await?;
            *rows = rest;
            if rows.num_rows() > 0 {
                outcome = Out::PortalSuspended(PortalSuspended::new());
            }
        }
        find(&mut self.portals, name)?.reply = Some(Reply { unread: None, ..reply });
        Ok(outcome)
    }

    /// The rows for a client that was told of some columns. Their names and the types of their numbers may differ for the values
    /// of parameters alone, which is so if the values that it had then still give what it was told.
    async fn as_told(&mut self, told: &Told, rows: &RecordBatch) -> Result<RecordBatch> {
        let outline = |columns: &Schema| {
            Vec::from_iter(columns.fields().iter().map(|it| (it.name().clone(), values::column_type(it).0)))
        };
        let is_as_told = |columns: &Schema| outline(columns) == outline(&told.columns);
        let stale = |advice| {
            Error::user(Code::StaleStatement, format!("cached plan must not change result type{advice}"))
        };
        match &told.sql {
            _ if is_as_told(rows.schema_ref()) => Ok(rows.clone()),
            Some(sql) if matches!(self.session.describe(sql).await, Ok(Some(now)) if is_as_told(&now)) => {
                values::in_types(rows, &told.columns)
                    .ok_or_else(|| stale("; cast the parameters that are computed with"))
            }
            _ => Err(stale("")),
        }
    }

    async fn run(&mut self, sql: &str, next: Next) -> Result<Reply> {
        match Cursor::of(sql)? {
            Some(cursor) => self.obey(cursor).await,
            // A load's future is large, and few conversations need room for one.
            None if let Some(copy) = CopyIn::of(sql) => Box::pin(self.copy_in(sql, copy?, next)).await,
            None => self.run_in_session(sql, next).await,
        }
    }

    /// A cancel counts until the client has sent all its rows. After that the load may be committing.
    async fn copy_in(&mut self, sql: &str, copy: CopyIn, next: Next) -> Result<Reply> {
        let columns = self.cancel.or(self.session.plan_copy(sql, &copy, next)).await?;
        let timeout = self.session.timeout()?;
        let (code, width) = (i16::from(copy.dialect.is_none()), columns.given.len());
        self.wire
            .send(Out::CopyInResponse(CopyInResponse::new(code as i8, width as i16, vec![code; width])))
            .await?;
        self.wire.flush().await?;
        let (mut sender, data) = futures::channel::mpsc::channel(1);
        let receiving = async {
            // Once all its rows have come, it is being committed.
            let mut overdue = std::pin::pin!(ballpark_cluster::overdue(timeout, std::time::Duration::ZERO));
            loop {
                let bytes = tokio::select! {
                    biased;
                    error = &mut overdue => Err(error),
                    bytes = self.cancel.or(self.wire.copy_data()) => bytes,
                };
                let Some(bytes) = bytes.transpose() else { break };
                let is_last = bytes.is_err();
                if sender.send(bytes).await.is_err() || is_last {
                    break;
                }
            }
            drop(sender);
            std::future::pending().await
        };
        tokio::select! {
            reply = self.session.copy_in(&columns.table, next, copy.rows(columns.clone(), data.boxed())) => reply,
            never = receiving => never,
        }
    }

    /// A cursor is a portal that SQL names.
    async fn obey(&mut self, cursor: Cursor<'_>) -> Result<Reply> {
        Ok(match cursor {
            Cursor::Declare { query, .. } if !text::only_reads(query) => {
                return Err(Error::user(Code::BadSql, "a cursor takes a query"));
            }
            Cursor::Declare { name, query } => {
                let portal = Portal {
                    stage: self.session.stage(),
                    sql: query.into(),
                    value_bytes: None,
                    formats: Vec::new(),
                    described: Described::default(),
                    // Its rows are those of this moment, and not of its first FETCH.
                    reply: Some(Reply { unread: None, ..self.run_in_session(query, Next::More).await? }),
                };
                self.make_room(portal.sql.len())?;
                self.make_room_for_rows(portal.reply.as_ref().and_then(|reply| reply.rows.as_ref()))?;
                keep(&mut self.portals, name, portal, MAX_PORTALS, Code::DuplicateCursor)?;
                Reply::tag("DECLARE CURSOR")
            }
            Cursor::Fetch { name, count } => {
                let portal = find(&mut self.portals, &name)?;
                let (sql, begun) = (portal.sql.clone(), portal.reply.take());
                self.moved.push(name.clone());
                let mut reply = match begun {
                    Some(reply) => self.session.require_still_welcome().map(|()| reply)?,
                    None => self.run_in_session(&sql, Next::More).await?,
                };
                let rows =
                    reply.rows.take().ok_or_else(|| Error::user(Code::BadSql, "a cursor takes a query"))?;
                let count = count.min(rows.num_rows());
                let unread = Some(self.session.count(&rows)?);
                (reply.rows, reply.unread) = (Some(after(&rows, count)), None);
                self.make_room_for_rows(reply.rows.as_ref())?;
                find(&mut self.portals, &name)?.reply = Some(reply);
                Reply { rows: Some(rows.slice(0, count)), unread, ..Reply::tag(&format!("FETCH {count}")) }
            }
            Cursor::CloseAll => {
                self.close_portals_from(0);
                Reply::tag("CLOSE CURSOR ALL")
            }
            Cursor::Close { name } => {
                self.portals.remove(&name);
                Reply::tag("CLOSE CURSOR")
            }
        })
    }

    /// Runs a statement until it ends, or is cancelled, or the client goes away.
    async fn run_in_session(&mut self, sql: &str, next: Next) -> Result<Reply> {
        // If a COMMIT has nothing left to do, the change before it may have taken effect, so it is too late to cancel.
        let cancel = if command::commits(sql) && !self.session.has_changes() {
            Cancel::never()
        } else {
            self.cancel.clone()
        };
        let statement = ballpark_cluster::Cancellation::default();
        let mut reply = tokio::select! {
            reply = cancel.until_commit(&statement, self.session.run(sql, next, &statement)) => reply?,
            () = self.wire.closed() => return Err(Error::user(Code::Cancelled, "the client disconnected")),
        };
        if let Some(stage) = reply.closes {
            self.close_portals_from(stage);
        }
        match reply.forgets.take() {
            Some(name) if name == "all" => self.statements.clear(),
            Some(name) => drop(self.statements.remove(&name)),
            None => {}
        }
        if let Some(notice) = reply.notice.take() {
            self.wire.send(wire::notice(notice)).await?;
        }
        Ok(reply)
    }

    /// All but the one that is running.
    fn close_portals_from(&mut self, stage: u64) {
        self.portals.retain(|name, portal| {
            portal.stage < stage || self.moved.first() == Some(name) && portal.reply.is_none()
        });
    }

    /// The first is sent whatever comes, since it may tell of a change that has taken effect.
    fn pieces(&self, rows: &RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        const ROWS_AT_A_TIME: usize = 1024;
        let (cancel, require_welcome) = (self.cancel.clone(), self.session.welcome_check());
        let pieces = ballpark_cluster::checked_pieces(rows.clone(), ROWS_AT_A_TIME).enumerate();
        pieces.map(
            move |(at, piece)| if at == 0 { piece } else { cancel.check().and(require_welcome()).and(piece) },
        )
    }

    async fn send_rows(&mut self, rows: &RecordBatch, formats: &[i16]) -> Result<()> {
        for piece in self.pieces(rows) {
            let piece = piece?;
            values::require_no_zero_bytes(&piece, formats)?;
            for row in values::rows(&piece, formats, self.session.zone()?.as_ref())? {
                self.wire.send(Out::DataRow(row)).await?;
            }
        }
        Ok(())
    }

    /// The head travels with the first row, as PostgreSQL sends it and drivers expect.
    async fn copy_out(&mut self, rows: &RecordBatch, format: copy::Format) -> Result<()> {
        let (code, columns) = (format.code(), rows.num_columns());
        let response = CopyOutResponse::new(code as i8, columns as i16, vec![code; columns]);
        self.wire.send(Out::CopyOutResponse(response)).await?;
        let mut head = format.head(rows.schema_ref().fields().iter().map(|field| field.name()));
        let mut message = |data: &[u8]| [&std::mem::take(&mut head)[..], data].concat();
        for piece in self.pieces(rows) {
            for row in values::rows(&piece?, &[code], self.session.zone()?.as_ref())? {
                self.wire.send(Out::CopyData(CopyData::new(message(&format.row(&row)).into()))).await?;
            }
        }
        let last = message(&format.tail());
        if !last.is_empty() {
            self.wire.send(Out::CopyData(CopyData::new(last.into()))).await?;
        }
        Ok(self.wire.send(Out::CopyDone(CopyDone::new())).await?)
    }
}

/// An empty slice would keep all the rows in memory.
fn after(rows: &RecordBatch, count: usize) -> RecordBatch {
    match rows.num_rows() - count {
        0 => RecordBatch::new_empty(rows.schema()),
        rest => rows.slice(count, rest),
    }
}

/// The places of a decimal may follow a parameter's value, and JDBC reads all later rows by what it is told once. So with
/// parameters, none are stated.
fn description(schema: Option<&SchemaRef>, formats: &[i16], has_parameters: bool) -> Out {
    let Some(schema) = schema else { return Out::NoData(NoData::new()) };
    let mut columns = values::describe(schema, formats);
    columns.fields.iter_mut().filter(|_| has_parameters).for_each(|it| it.type_modifier = -1);
    Out::RowDescription(columns)
}

fn find<'a, T>(kept: &'a mut HashMap<String, T>, name: &str) -> Result<&'a mut T> {
    let missing = || {
        Error::user(Code::UnknownStatement, format!("there is no prepared statement or portal \"{name}\""))
    };
    kept.get_mut(name).ok_or_else(missing)
}

fn keep<T>(
    kept: &mut HashMap<String, T>,
    name: String,
    value: T,
    limit: usize,
    code_if_taken: Code,
) -> Result<()> {
    if !name.is_empty() && kept.contains_key(&name) {
        return Err(Error::user(
            code_if_taken,
            format!("\"{name}\" already exists; close it first, or choose another name"),
        ));
    }
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::user(Code::TooLarge, format!("a name is limited to {MAX_NAME_BYTES} bytes")));
    }
    if kept.len() >= limit && !kept.contains_key(&name) {
        return Err(Error::user(
            Code::TooLarge,
            format!("this connection keeps {limit} of these; close some"),
        ));
    }
    kept.insert(name, value);
    Ok(())
}

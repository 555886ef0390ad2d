//! A PostgreSQL connection as messages: the greeting, a bound on their size, and errors in the client's terms.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use ballpark_cluster::Interrupt;
use ballpark_error::{Code, Error, Kind};
use bytes::{Buf, Bytes, BytesMut};
use futures::{FutureExt, SinkExt, StreamExt};
use pgwire::api::auth::{DefaultServerParameterProvider, finish_authentication, protocol_negotiation};
use pgwire::api::{ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::messages::copy::CopyData;
use pgwire::messages::extendedquery::Parse;
use pgwire::messages::simplequery::Query;
use pgwire::messages::startup::{Authentication, ParameterStatus, PasswordMessageFamily};
use pgwire::messages::{PgWireBackendMessage as Out, PgWireFrontendMessage as In};
use pgwire::tokio::server::{MaybeTls, PgWireMessageServerCodec, negotiate_tls};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tokio_util::codec::{Decoder, Encoder, Framed};

use super::Postgres;
use super::settings::{SERVER_VERSION, Settings};
use super::transaction::Next;
use crate::door::{Held, Visitor};
use crate::gateway::{MAX_SQL_BYTES, MAX_TOKEN_BYTES};
use crate::liveness::HEARTBEAT;

const READ_AHEAD: usize = 32;
const COPY_STALL: Duration = Duration::from_secs(120);
const KEPT_BUFFER_BYTES: usize = 64 << 10;
const MAX_PASSWORD_BYTES: usize = MAX_TOKEN_BYTES + 1024;

pub struct Wire {
    framed: Framed<MaybeTls, Bounded>,
    /// Messages that arrived while a query ran.
    early: VecDeque<In>,
    /// It runs on from one statement to the next, since a batch of short ones is owed heartbeats too.
    heartbeat_due: Option<Instant>,
}

pub struct Greeted {
    pub wire: Wire,
    pub token: String,
    /// What will cancel its queries.
    pub key: Interrupt,
    pub settings: Settings,
}

/// Authenticates a client. `None` if it was refused, or came only to cancel a query.
pub async fn greet(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    server: &Postgres,
    visitor: &Visitor,
) -> io::Result<Option<Greeted>> {
    let must_be_secure = tls.is_some();
    let Some(mut client) = negotiate_tls::<()>(socket, tls).await? else { return Ok(None) };
    let settings = match client.next().await.transpose()? {
        Some(In::Startup(startup)) => {
            protocol_negotiation(&mut client, &startup).await?;
            Settings::at_startup(&startup.parameters)
        }
        // Most clients send these in the clear, whatever the connection that they cancel.
        Some(In::CancelRequest(request)) => {
            let (connection, secret) = (request.pid, request.secret_key.to_bytes().into());
            server.gateway.coordinator.interrupt(Interrupt { connection, secret }).await;
            // Under TLS, libpq takes an end that is not announced for a failure.
            return client.close().await.map(|()| None);
        }
        _ => return Ok(None),
    };
    if must_be_secure && !client.is_secure() {
        let refusal =
            Error::user(Code::Unauthenticated, "this server needs TLS: set sslmode=require or stricter");
        return client.send(error("FATAL", &refusal)).await.map(|()| None);
    }

    client.set_state(PgWireConnectionState::AuthenticationInProgress);
    client.send(Out::Authentication(Authentication::CleartextPassword)).await?;
    let mut client = client.map_codec(|codec| Bounded::new(codec, MAX_PASSWORD_BYTES, visitor));
    let Some(In::PasswordMessageFamily(password)) = client.next().await.transpose()? else { return Ok(None) };
    let token = password.into_password()?.password;
    let welcome = server
        .gateway
        .authenticate(&token)
        .and_then(|caller| visitor.welcome(&caller.name, &token).map(|()| caller.name));
    let (user, settings) = match welcome.and_then(|user| Ok((user, settings?))) {
        Ok(admitted) => admitted,
        Err(refusal) => return client.send(error("FATAL", &refusal)).await.map(|()| None),
    };

    let mut client = client.map_codec(|bounded| bounded.codec);
    let (_, secret) = RandomPidSecretKeyGenerator::default().generate(&client);
    let key = server.gateway.coordinator.issue_interrupt(&user, secret.to_bytes().into());
    client.set_pid_and_secret_key(key.connection, secret);
    let mut parameters = DefaultServerParameterProvider::default();
    parameters.server_version = format!("{SERVER_VERSION} (Ballpark {})", env!("CARGO_PKG_VERSION"));
    parameters.time_zone = settings.time_zone().into();
    parameters.is_superuser = false;
    parameters.default_transaction_read_only = settings.is_read_only();
    finish_authentication(&mut client, &parameters).await?;
    let framed = client.map_codec(|codec| Bounded::new(codec, 2 * MAX_SQL_BYTES, visitor));
    Ok(Some(Greeted {
        wire: Wire { framed, early: VecDeque::new(), heartbeat_due: None },
        token,
        key,
        settings,
    }))
}

impl Wire {
    /// `None` once the client has gone, or has sent what cannot be read.
    pub async fn receive(&mut self) -> Option<In> {
        match self.early.pop_front() {
            Some(message) => Some(message),
            None => {
                self.framed.codec_mut().forget_answered();
                self.read().await
            }
        }
    }

    /// The next bytes of a COPY .. FROM STDIN, or `None` once the client says that there are no more. A client that falls
    /// silent would hold one of the coordinator's few places for loads.
    pub async fn copy_data(&mut self) -> Result<Option<Bytes>, Error> {
        loop {
            let stalled = |_| {
                Error::user(
                    Code::Timeout,
                    format!("the COPY had no data for {COPY_STALL:?}, so nothing was loaded"),
                )
            };
            match tokio::time::timeout(COPY_STALL, self.receive()).await.map_err(stalled)? {
                Some(In::CopyData(message)) => return Ok(Some(message.data)),
                Some(In::CopyDone(_)) => return Ok(None),
                Some(In::Flush(_) | In::Sync(_)) => {}
                Some(In::CopyFail(failure)) => {
                    return Err(Error::user(
                        Code::CopyFailed,
                        format!("the client gave up the COPY: {:.200}", failure.message),
                    ));
                }
                _ => {
                    return Err(Error::user(Code::BadCopy, "the COPY was broken off, so nothing was loaded"));
                }
            }
        }
    }

    /// What follows the statement that is about to run.
    pub async fn next(&mut self) -> io::Result<Next> {
        let mut next = Next::More;
        for at in 0..READ_AHEAD {
            if at == self.early.len() {
                // After a Flush the client may be waiting, so only what has come already is looked at.
                let message = match next {
                    Next::Flush => self.read().now_or_never(),
                    _ => Some(self.read().await),
                };
                let Some(message) = message else { break };
                self.early.push_back(message.ok_or(io::ErrorKind::UnexpectedEof)?);
            }
            match self.early[at] {
                In::Sync(_) => return Ok(Next::EndOfBatch),
                In::Flush(_) => next = Next::Flush,
                In::Close(_) => {}
                _ => break,
            }
        }
        Ok(next)
    }

    /// The next message, which is left for [`Self::receive`].
    pub async fn peek(&mut self) -> Option<&In> {
        if self.early.is_empty() {
            let message = self.read().await?;
            self.early.push_back(message);
        }
        self.early.front()
    }

    /// Waits for the client to go, keeping what it sends meanwhile. The heartbeat is the one message that the
    /// protocol allows at any time and no client shows: the value of a setting.
    pub async fn closed(&mut self) {
        loop {
            let has_room = self.early.len() < READ_AHEAD;
            let due = *self.heartbeat_due.get_or_insert_with(|| Instant::now() + HEARTBEAT);
            let is_open = tokio::select! {
                message = self.read(), if has_room => message.map(|it| self.early.push_back(it)).is_some(),
                () = tokio::time::sleep_until(due) => {
                    self.heartbeat_due = None;
                    let setting = ParameterStatus::new("server_encoding".into(), "UTF8".into());
                    self.framed.send(Out::ParameterStatus(setting)).await.is_ok()
                }
            };
            if !is_open {
                return self.early.clear();
            }
        }
    }

    pub async fn send(&mut self, message: Out) -> io::Result<()> {
        self.framed.feed(message).await
    }

    pub async fn flush(&mut self) -> io::Result<()> {
        self.framed.flush().await?;
        self.heartbeat_due = None;
        // The buffer would otherwise stay as large as the longest row.
        if self.framed.write_buffer_mut().try_reclaim(KEPT_BUFFER_BYTES) {
            *self.framed.write_buffer_mut() = BytesMut::new();
        }
        Ok(())
    }

    async fn read(&mut self) -> Option<In> {
        self.framed.next().await?.ok().filter(|message| !matches!(message, In::Terminate(_)))
    }
}

/// Refuses a message of more than so many bytes, or one that its user has no room for.
struct Bounded {
    codec: PgWireMessageServerCodec<()>,
    limit: usize,
    /// The bytes of the messages that have been read and not yet answered.
    unanswered: usize,
    held: Held,
    /// How much of a CopyData is still to come. Its bytes are passed on as they arrive, so it may be of any size.
    copy_left: usize,
}

impl Bounded {
    fn new(codec: PgWireMessageServerCodec<()>, limit: usize, visitor: &Visitor) -> Self {
        Self { codec, limit, unanswered: 0, held: visitor.hold(), copy_left: 0 }
    }

    fn forget_answered(&mut self) {
        self.unanswered = 0;
        _ = self.held.resize(0);
    }
}

impl Decoder for Bounded {
    type Item = In;
    type Error = PgWireError;

    fn decode(&mut self, received: &mut BytesMut) -> Result<Option<In>, PgWireError> {
        let (Self { codec, limit, unanswered, held, copy_left }, before) = (self, received.len());
        held.resize(*unanswered + before).map_err(io::Error::other)?;
        if let (0, Some(&[b'd', ref length @ ..])) = (*copy_left, received.first_chunk::<5>())
            && u32::from_be_bytes(*length) as usize > *limit
            && *limit > MAX_PASSWORD_BYTES
        {
            *copy_left = u32::from_be_bytes(*length) as usize - length.len();
            received.advance(5);
        }
        let message = match received.first() {
            _ if *copy_left > 0 => {
                let piece = received.split_to(received.len().min(*copy_left)).freeze();
                *copy_left -= piece.len();
                (!piece.is_empty()).then(|| In::CopyData(CopyData::new(piece)))
            }
            Some(b'p') => password(received),
            Some(b'Q' | b'P') if has_other_encoding(received) => codec.decode(received)?.map(without_text),
            _ => codec.decode(received)?,
        };
        *unanswered += before - received.len();
        // The buffer would otherwise stay as large as the longest message.
        if before - received.len() > MAX_PASSWORD_BYTES {
            *received = BytesMut::from(&received[..]);
        }
        match message {
            None if received.len() > *limit => Err(PgWireError::MessageTooLarge(*limit, received.len())),
            message => Ok(message),
        }
    }
}

/// Whether a whole Query or Parse has come, with SQL that pgwire would mangle since it is not UTF-8.
fn has_other_encoding(received: &[u8]) -> bool {
    let length = received.get(1..5).and_then(|it| it.try_into().ok()).map(u32::from_be_bytes);
    let Some(body) = length.and_then(|length| received.get(5..=length as usize)) else { return false };
    let sql = body.split(|byte| *byte == 0).nth(usize::from(received[0] == b'P'));
    sql.is_some_and(|sql| str::from_utf8(sql).is_err())
}

/// Stands for such SQL until its turn comes to be refused. No client can send it.
const NOT_UTF8: &str = "\0";

fn without_text(mut message: In) -> In {
    if let In::Query(Query { query, .. }) | In::Parse(Parse { query, .. }) = &mut message {
        *query = NOT_UTF8.into();
    }
    message
}

pub fn require_utf8(sql: &str) -> Result<(), Error> {
    match sql {
        NOT_UTF8 => Err(Error::user(
            Code::BadEncoding,
            "this SQL is not UTF-8, which is the only encoding; convert it",
        )),
        _ => Ok(()),
    }
}

/// pgwire takes none of over 10,000 bytes, and a session can be longer.
fn password(received: &mut BytesMut) -> Option<In> {
    let length = u32::from_be_bytes(received.get(1..5)?.try_into().ok()?).max(4) as usize;
    let mut message = (received.len() > length).then(|| received.split_to(1 + length))?;
    Some(In::PasswordMessageFamily(PasswordMessageFamily::Raw(message.split_off(5))))
}

impl Encoder<Out> for Bounded {
    type Error = io::Error;

    fn encode(&mut self, message: Out, out: &mut BytesMut) -> io::Result<()> {
        self.codec.encode(message, out)
    }
}

pub fn error(severity: &str, error: &Error) -> Out {
    let sql_state = match (error.kind, error.code) {
        (_, Code::Unauthenticated) => "28P01",
        (_, Code::Forbidden) => "42501",
        (_, Code::Cancelled | Code::Timeout | Code::CopyFailed) => "57014",
        (_, Code::TooManyQueries) => "53400",
        // The one code on which libpq and JDBC go on to the next host.
        (_, Code::Stopping) => "57P03",
        (_, Code::BadSql) => "42601",
        (_, Code::UnknownTable) => "42P01",
        (_, Code::UnknownSchema) => "3F000",
        (_, Code::SchemaExists) => "42P06",
        (_, Code::OverQuota) => "53400",
        (_, Code::UnknownColumn) => "42703",
        (_, Code::UnknownStatement) => "26000",
        (_, Code::DuplicateCursor) => "42P03",
        (_, Code::DuplicateStatement) => "42P05",
        (_, Code::ReadOnly) => "25006",
        (_, Code::NoTransaction) => "25P01",
        (_, Code::FailedTransaction) => "25P02",
        (_, Code::UnknownSavepoint) => "3B001",
        (_, Code::ActiveTransaction) => "25001",
        (_, Code::SnapshotGone | Code::Overtaken) => "40001",
        (_, Code::TableExists) => "42P07",
        (_, Code::DuplicateKey) => "23505",
        (_, Code::NullKey) => "23502",
        (_, Code::MatchedTwice) => "21000",
        (_, Code::BadCopy) => "22P04",
        (_, Code::Overflow) => "22003",
        (_, Code::DivisionByZero) => "22012",
        (_, Code::Unsupported | Code::StaleStatement) => "0A000",
        (_, Code::TooLarge) => "54000",
        (_, Code::NotRolledBack | Code::OutcomeUnknown | Code::CatalogFull) => "40003",
        (_, Code::ZeroByte | Code::BadEncoding) => "22021",
        (Kind::User, _) => "22000",
        (Kind::Transient, _) => "53000",
        (Kind::Bug, _) => "XX000",
    };
    // A zero byte would end the message early, and leave the client reading the rest as fields.
    let message = error.message.replace('\0', "\\0");
    let mut fields = ErrorInfo::new(severity.into(), sql_state.into(), message);
    // By this name of a function in PostgreSQL, drivers know to prepare the statement again.
    fields.routine = (error.code == Code::StaleStatement).then(|| "RevalidateCachedQuery".into());
    Out::ErrorResponse(fields.into())
}

pub fn notice(message: String) -> Out {
    Out::NoticeResponse(ErrorInfo::new("NOTICE".into(), "01000".into(), message).into())
}

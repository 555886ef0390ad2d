//! What a PostgreSQL client's statements mean. Besides queries, drivers send settings, transactions and
//! questions about `pg_catalog`, none of which the planner knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_cluster::{Caller, Unread};
use ballpark_error::{Error, Result};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::transaction::Transaction;
use super::wire::SERVER_VERSION;
use super::{copy, pg_catalog};
use crate::earshot::Earshot;
use crate::gateway::{Gateway, check_length};
use crate::precision::{Precision, unknown_setting};
use crate::text;
use crate::whole::Whole;

/// Settings that cannot be changed, and the values that describe Ballpark.
pub const FIXED: [(&str, &str); 10] = [
    ("client_encoding", "UTF8"),
    ("datestyle", "ISO, YMD"),
    ("extra_float_digits", "3"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "public"),
    ("server_version", SERVER_VERSION),
    ("standard_conforming_strings", "on"),
    ("timezone", "UTC"),
    ("transaction_isolation", "read committed"),
];

pub fn fixed_setting(name: &str) -> Option<&'static str> {
    FIXED.iter().find(|(fixed, _)| *fixed == name).map(|(_, value)| *value)
}

/// Each savepoint keeps a copy.
const LONGEST_VALUE: usize = 100;

pub type Settings = BTreeMap<String, String>;

/// Ballpark's settings among a connection's `options`, which libpq takes from PGOPTIONS.
pub fn startup_settings(options: &str) -> Result<Settings> {
    let words = options.split_whitespace().map(|word| word.trim_start_matches("-c").trim_start_matches("--"));
    let mut settings = Settings::new();
    for setting in words.filter_map(|word| word.strip_prefix("ballpark.")) {
        let (name, value) = setting.split_once('=').unwrap_or((setting, ""));
        Precision::default().with(name, value)?;
        settings.insert(name.into(), value.into());
    }
    Ok(settings)
}

pub struct Session {
    gateway: Arc<Gateway>,
    earshot: Earshot,
    /// Checked for each statement, so that revoking it reaches open connections.
    token: String,
    /// Ballpark's own settings, without their prefix: those that came with the connection, and those set since.
    options: Settings,
    settings: Settings,
    transaction: Transaction,
    /// Who ran the last change. A failure must take that back even if the failure is that their token is gone.
    changer: Option<Caller>,
}

#[derive(Default)]
pub struct Reply {
    pub tag: String,
    pub rows: Option<RecordBatch>,
    /// It counts the rows until they have been sent, or a portal counts them.
    pub unread: Option<Arc<Unread>>,
    pub notice: Option<String>,
    /// A prepared statement to forget, or `all`.
    pub forgets: Option<String>,
    /// The rows are to be sent as COPY sends them.
    pub copy: Option<copy::Format>,
}

impl Reply {
    pub fn tag(tag: &str) -> Self {
        Self { tag: tag.into(), ..Self::default() }
    }

    fn rows(rows: RecordBatch) -> Self {
        Self { tag: format!("SELECT {}", rows.num_rows()), rows: Some(rows), ..Self::default() }
    }
}

enum Command {
    Begin {
        is_read_only: bool,
    },
    /// Whether the transaction is read-only from now on.
    SetAccess(bool),
    /// With `AND CHAIN`, the client is then in another transaction.
    End {
        commits: bool,
        chains: bool,
    },
    Savepoint(String),
    Release(String),
    RollBackTo(String),
    /// With no value, back to the default.
    Set(String, Option<String>),
    Show(String),
    Deallocate(String),
    Discard,
    Copy,
    /// One of these with words that are no part of it, such as the next statement's.
    Malformed,
    Catalog,
    Planned,
}

impl Command {
    fn of(sql: &str) -> Self {
        let tokens = text::tokens(sql).unwrap_or_default().into_iter().map(|(token, _)| match token {
            Token::Word(word) => word.value.to_lowercase(),
            Token::SingleQuotedString(text) => text,
            other => other.to_string(),
        });
        let tokens: Vec<_> = tokens.collect();
        match &tokens.iter().map(String::as_str).collect::<Vec<_>>()[..] {
            ["begin", modes @ ..] | ["start", "transaction", modes @ ..] if are_modes(modes) => {
                Self::Begin { is_read_only: modes.contains(&"only") }
            }
            ["savepoint", name] => Self::Savepoint(name.to_string()),
            ["release", name] | ["release", "savepoint", name] => Self::Release(name.to_string()),
            [verb @ ("commit" | "end" | "rollback" | "abort"), "work" | "transaction", rest @ ..]
            | [verb @ ("commit" | "end" | "rollback" | "abort"), rest @ ..] => {
                let commits = ["commit", "end"].contains(verb);
                match rest {
                    [] | ["and", "no", "chain"] => Self::End { commits, chains: false },
                    ["and", "chain"] => Self::End { commits, chains: true },
                    ["to", name] | ["to", "savepoint", name] if *verb == "rollback" => {
                        Self::RollBackTo(name.to_string())
                    }
                    _ => Self::Malformed,
                }
            }
            ["set", "transaction", modes @ ..]
                if are_modes(modes)
                    && let Some(mode) = modes.iter().rfind(|it| ["only", "write"].contains(it)) =>
            {
                Self::SetAccess(*mode == "only")
            }
            ["set", "session", rest @ ..] | ["set", rest @ ..] => {
                let setting = rest.strip_prefix(&["local"]).unwrap_or(rest);
                match rest.iter().position(|word| matches!(*word, "=" | "to")) {
                    _ if is_phrase(setting) => Self::Set(rest.join(" "), None),
                    Some(at) if setting.splitn(2, |word| *word == rest[at]).all(is_list) => {
                        Self::Set(rest[..at].concat(), Some(rest[at + 1..].concat()))
                    }
                    _ => Self::Malformed,
                }
            }
            ["reset", name @ ..] if is_list(name) || matches!(name, ["time", "zone"] | ["session", _]) => {
                Self::Set(name.concat(), None)
            }
            ["show", "transaction", "isolation", "level"] => Self::Show("transaction_isolation".into()),
            ["show", "ballpark", ".", name] => Self::Show(format!("ballpark.{name}")),
            ["show", name] if !["tables", "views", "grants", "projections"].contains(name) => {
                Self::Show(name.to_string())
            }
            ["deallocate", name] | ["deallocate", "prepare", name] => Self::Deallocate(name.to_string()),
            ["begin" | "release" | "reset" | "deallocate", ..] | ["start", "transaction", ..] => {
                Self::Malformed
            }
            ["discard", "all"] => Self::Discard,
            ["copy", ..] => Self::Copy,
            _ if pg_catalog::is_asked_by(sql) => Self::Catalog,
            _ => Self::Planned,
        }
    }
}

/// Of a transaction. Only READ ONLY and READ WRITE have any effect, and only after BEGIN or SET TRANSACTION.
fn are_modes(words: &[&str]) -> bool {
    const WORDS: &str = "work transaction isolation level serializable repeatable read committed uncommitted \
                         write only not deferrable ,";
    words.iter().all(|word| WORDS.split(' ').any(|known| known == *word))
}

/// Whether there is punctuation between any two words, as in a setting's name or its value.
fn is_list(words: &[&str]) -> bool {
    words.split(|word| [",", ".", "%", "+", "-", "(", ")"].contains(word)).all(|run| run.len() <= 1)
}

/// The forms of SET that have no `=` or `TO` before their value.
fn is_phrase(words: &[&str]) -> bool {
    match words {
        ["transaction", "snapshot", _] | ["constraints", _, "deferred" | "immediate"] => true,
        ["transaction", modes @ ..] | ["characteristics", "as", modes @ ..] => are_modes(modes),
        ["time", "zone", "interval", _, units @ ..] => {
            matches!(units, [] | ["hour"] | ["hour", "to", "minute"])
        }
        ["time", "zone", value @ ..] | ["role" | "schema" | "names" | "authorization", value @ ..] => {
            is_list(value)
        }
        _ => false,
    }
}

pub fn commits(sql: &str) -> bool {
    matches!(Command::of(sql), Command::End { commits: true, .. })
}

impl Session {
    pub fn new(gateway: Arc<Gateway>, earshot: Earshot, token: String, options: Settings) -> Self {
        Self {
            gateway,
            earshot,
            token,
            options,
            settings: Settings::new(),
            transaction: Transaction::default(),
            changer: None,
        }
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_begun
    }

    /// At the end of a message of statements, or at a Sync.
    pub fn end_batch(&mut self) {
        if !self.in_transaction() {
            self.transaction = Transaction::default();
        }
    }

    /// When a statement has failed. Fails if anything stays.
    pub async fn abandon_batch(&mut self) -> Result<()> {
        if self.in_transaction() { Ok(()) } else { self.roll_back().await }
    }

    /// It is a task of its own, so that neither a cancel nor a lost connection leaves it half done.
    pub async fn roll_back(&mut self) -> Result<()> {
        if let Some(settings) = self.transaction.settings.take() {
            self.settings = settings;
        }
        let (transaction, gateway) = (std::mem::take(&mut self.transaction), self.gateway.clone());
        let Some(caller) = self.changer.take() else { return Ok(()) };
        tokio::spawn(async move { transaction.take_back(&gateway, &caller).await })
            .await
            .map_err(Error::bug)?
    }

    fn precision(&self, caller: &Caller) -> Result<Precision> {
        let mut settings = self.options.iter().chain(&self.settings);
        settings
            .try_fold(self.gateway.precision(caller), |precision, (name, value)| precision.with(name, value))
    }

    /// For rows that an earlier statement made, while they are sent. A fetch is never refused for them, since it frees them.
    pub fn count(&self, rows: &RecordBatch) -> Result<Arc<Unread>> {
        Ok(self.gateway.coordinator.unread_rows(&self.gateway.authenticate(&self.token)?, rows))
    }

    /// Before rows are sent that an earlier statement made.
    pub fn require_still_welcome(&self) -> Result<()> {
        self.gateway.require_not_shut_out(&self.gateway.authenticate(&self.token)?, "FETCH")
    }

    /// The columns that running the statement would give, if it gives rows.
    pub async fn describe(&self, sql: &str) -> Result<Option<SchemaRef>> {
        let caller = self.gateway.authenticate(&self.token)?;
        let schema = match Command::of(sql) {
            Command::Show(name) => self.show(&name, &caller)?.schema(),
            Command::Catalog => self.ask_catalog(sql, &caller).await?.schema(),
            Command::Planned if !sql.is_empty() => {
                self.gateway.describe(sql, self.precision(&caller)?, &caller).await?
            }
            _ => return Ok(None),
        };
        Ok(Some(schema).filter(|schema| !schema.fields().is_empty()))
    }

    /// `ends_batch` says that no statement comes between it and the end of its batch.
    pub async fn run(&mut self, sql: &str, ends_batch: bool) -> Result<Reply> {
        let caller = self.gateway.authenticate(&self.token)?;
        Ok(match Command::of(sql) {
            Command::Begin { is_read_only } => {
                self.transaction.is_begun = true;
                self.transaction.is_read_only |= is_read_only;
                Reply::tag("BEGIN")
            }
            Command::SetAccess(is_read_only) => {
                self.transaction.is_read_only = is_read_only;
                let notice = "SET TRANSACTION lasts only for its transaction, and none has been begun";
                Reply { notice: (!self.in_transaction()).then(|| notice.into()), ..Reply::tag("SET") }
            }
            Command::End { commits, chains } => {
                let (is_begun, is_read_only) =
                    (chains && self.in_transaction(), chains && self.transaction.is_read_only);
                let outcome = if commits { Ok(()) } else { self.roll_back().await };
                self.transaction = Transaction::default();
                (self.transaction.is_begun, self.transaction.is_read_only) = (is_begun, is_read_only);
                outcome.map(|()| Reply::tag(if commits { "COMMIT" } else { "ROLLBACK" }))?
            }
            Command::Savepoint(name) => {
                self.transaction.set_savepoint(&name, self.settings.clone());
                Reply::tag("SAVEPOINT")
            }
            Command::Release(name) => {
                self.transaction.release(&name);
                Reply::tag("RELEASE")
            }
            Command::RollBackTo(name) => match self.transaction.release(&name) {
                Some(settings) => {
                    self.settings = settings;
                    self.transaction.set_savepoint(&name, self.settings.clone());
                    Reply::tag("ROLLBACK")
                }
                None => {
                    let notice = "that savepoint is not known, so the settings stay as they are";
                    Reply { notice: Some(notice.into()), ..Reply::tag("ROLLBACK") }
                }
            },
            Command::Set(name, value) => {
                self.transaction.settings.get_or_insert_with(|| self.settings.clone());
                Reply { notice: self.set(&name, value.as_deref())?, ..Reply::tag("SET") }
            }
            Command::Show(name) => Reply::rows(self.show(&name, &caller)?),
            Command::Deallocate(name) => Reply { forgets: Some(name), ..Reply::tag("DEALLOCATE") },
            Command::Discard => {
                self.settings.clear();
                Reply { forgets: Some("all".into()), ..Reply::tag("DISCARD ALL") }
            }
            Command::Malformed => {
                let message =
                    format!("this {} cannot be read; is a semicolon missing after it?", text::verb(sql));
                return Err(Error::user("bad_sql", message));
            }
            Command::Copy => {
                let refused = |error: &Error| self.gateway.audit(&caller, "query", sql).refused(error);
                let (query, format) = copy::parse(sql).inspect_err(refused)?;
                if !text::only_reads(query) {
                    return Err(Error::user("unsupported", "COPY takes a query")).inspect_err(refused);
                }
                let reply = Box::pin(self.run(query, ends_batch)).await?;
                Reply { tag: reply.tag.replace("SELECT", "COPY"), copy: Some(format), ..reply }
            }
            Command::Catalog => {
                let mut audit = self.gateway.audit(&caller, "query", sql);
                audit.entry.client = self.earshot.address();
                let asking = async {
                    let unread = self.gateway.coordinator.unread(&caller)?;
                    let rows = self.ask_catalog(sql, &caller).await?;
                    unread.hold(&rows)?;
                    Ok(Reply { unread: Some(unread), ..Reply::rows(rows) })
                };
                audit.of(asking).await?
            }
            Command::Planned => {
                let whole = match text::changes_tables(sql) {
                    true => self.change(sql, ends_batch, caller).await?,
                    false => {
                        self.gateway
                            .whole(sql, self.precision(&caller)?, &caller, self.earshot.clone())
                            .await?
                    }
                };
                match whole {
                    Whole { rows, notice, unread, .. } if rows.num_columns() > 0 => {
                        Reply { notice, unread: Some(unread), ..Reply::rows(rows) }
                    }
                    Whole { changed: Some(rows), .. } => Reply::tag(&match text::verb(sql).as_str() {
                        "INSERT" => format!("INSERT 0 {rows}"),
                        "CREATE" => format!("SELECT {rows}"),
                        verb => format!("{verb} {rows}"),
                    }),
                    Whole { notice, .. } => Reply { notice, ..Reply::tag(&tag(sql)) },
                }
            }
        })
    }

    async fn change(&mut self, sql: &str, ends_batch: bool, caller: Caller) -> Result<Whole> {
        let Self { gateway, transaction, earshot, changer, .. } = self;
        let load_id = format!("{:032x}", rand::random::<u128>());
        let running = gateway.change(sql, &load_id, &caller, earshot.clone());
        let judging = async {
            check_length(sql)?;
            if transaction.is_read_only {
                return Err(Error::user("read_only", "this transaction is READ ONLY"));
            }
            let effect = transaction.effect(&gateway.coordinator.plan(sql, &caller).await?, gateway);
            transaction.require_allowed(&effect, ends_batch).map(|()| effect)
        };
        let effect = judging.await.inspect_err(|error| {
            let mut audit = gateway.audit(&caller, "query", sql);
            audit.entry.client = earshot.address();
            audit.refused(error);
        })?;
        *changer = Some(caller.clone());
        transaction.record((effect, &load_id), gateway, running).await.map(|(whole, _)| whole)
    }

    async fn ask_catalog(&self, sql: &str, caller: &Caller) -> Result<RecordBatch> {
        pg_catalog::answer(sql, self.gateway.relations(caller).await?, &self.gateway.coordinator, caller)
            .await
    }

    /// Returns a notice if the setting is one that Ballpark ignores.
    fn set(&mut self, name: &str, value: Option<&str>) -> Result<Option<String>> {
        match (name, name.strip_prefix("ballpark."), value.filter(|value| *value != "default")) {
            ("all", ..) => self.settings.clear(),
            (_, Some(_), Some(value)) if value.len() > LONGEST_VALUE => {
                return Err(Error::user("bad_value", format!("that value is too long for {name}")));
            }
            (_, Some(own), Some(value)) => {
                Precision::default().with(own, value)?;
                self.settings.insert(own.into(), value.into());
            }
            (_, Some(own), None) if Precision::default().show(own).is_some() => {
                drop(self.settings.remove(own))
            }
            _ if name.contains("ballpark") => return Err(unknown_setting(name)),
            ("application_name" | "extra_float_digits", ..) => {}
            (.., Some(value)) if fixed_setting(name).is_some_and(|it| it.eq_ignore_ascii_case(value)) => {}
            _ => return Ok(Some(format!("{name} has no effect in Ballpark"))),
        }
        Ok(None)
    }

    fn show(&self, name: &str, caller: &Caller) -> Result<RecordBatch> {
        let value = match name.strip_prefix("ballpark.") {
            Some(own) => self.precision(caller)?.show(own),
            None => fixed_setting(name).map(String::from),
        };
        let value = value.ok_or_else(|| unknown_setting(name))?;
        Ok(RecordBatch::try_from_iter([(name, Arc::new(StringArray::from(vec![value])) as ArrayRef)])?)
    }
}

/// PostgreSQL's name for a statement that has no rows, such as `DROP TABLE` or `GRANT`.
fn tag(sql: &str) -> String {
    let verb = text::verb(sql);
    let words = text::first_words(sql).take(4);
    let mut kinds = words.filter(|word| ["TABLE", "VIEW", "USER", "ROLE"].contains(&word.as_str()));
    match kinds.next().filter(|_| ["CREATE", "DROP", "ALTER"].contains(&verb.as_str())) {
        Some(kind) => format!("{verb} {kind}"),
        None => verb,
    }
}

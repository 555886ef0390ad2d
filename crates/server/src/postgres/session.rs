//! What a PostgreSQL client's statements mean. Besides queries, drivers send settings, transactions and
//! questions about `pg_catalog`, none of which the planner knows.
//!
//! Transactions are accepted because drivers open them unasked, but they hold nothing: each query reads the
//! latest snapshot, and CREATE and DROP take effect at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_cluster::Caller;
use ballpark_error::{Error, Result};
use ballpark_plan::Statement;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::wire::SERVER_VERSION;
use super::{copy, pg_catalog};
use crate::earshot::Earshot;
use crate::gateway::Gateway;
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
    pub in_transaction: bool,
    /// Whether the transaction has changed something, and whether it has since its last savepoint.
    has_changed: (bool, bool),
}

#[derive(Default)]
pub struct Reply {
    pub tag: String,
    pub rows: Option<RecordBatch>,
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
    Begin,
    End(&'static str),
    /// There is nothing to save, or to go back to, and the client is still in a transaction.
    Savepoint(&'static str),
    /// With no value, back to the default.
    Set(String, Option<String>),
    Show(String),
    Deallocate(String),
    Discard,
    Copy,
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
            ["begin", ..] | ["start", "transaction", ..] => Self::Begin,
            ["commit" | "end", .., "and", "chain"] => Self::Savepoint("COMMIT"),
            ["commit" | "end", ..] => Self::End("COMMIT"),
            ["savepoint", _] => Self::Savepoint("SAVEPOINT"),
            ["release", ..] => Self::Savepoint("RELEASE"),
            ["rollback", "to", ..]
            | ["rollback", _, "to", ..]
            | ["rollback" | "abort", .., "and", "chain"] => Self::Savepoint("ROLLBACK"),
            ["rollback" | "abort", ..] => Self::End("ROLLBACK"),
            ["set", "session", rest @ ..] | ["set", rest @ ..] => {
                match rest.iter().position(|word| matches!(*word, "=" | "to")) {
                    Some(at) => Self::Set(rest[..at].concat(), Some(rest[at + 1..].concat())),
                    None => Self::Set(rest.join(" "), None),
                }
            }
            ["reset", name @ ..] => Self::Set(name.concat(), None),
            ["show", "transaction", "isolation", "level"] => Self::Show("transaction_isolation".into()),
            ["show", "ballpark", ".", name] => Self::Show(format!("ballpark.{name}")),
            ["show", name] if !["tables", "views", "grants", "projections"].contains(name) => {
                Self::Show(name.to_string())
            }
            ["deallocate", .., name] => Self::Deallocate(name.to_string()),
            ["discard", "all"] => Self::Discard,
            ["copy", ..] => Self::Copy,
            _ if pg_catalog::is_asked_by(sql) => Self::Catalog,
            _ => Self::Planned,
        }
    }
}

/// Drivers begin transactions unasked, so tables may be made and dropped in one. But no ROLLBACK may seem to undo that.
fn unless_undoing(tag: &str, has_changed: bool) -> Result<Reply> {
    if tag == "ROLLBACK" && has_changed {
        let why = "nothing was rolled back: what this transaction changed took effect at once, and stays";
        return Err(Error::user("unsupported", why));
    }
    Ok(Reply::tag(tag))
}

impl Session {
    pub fn new(gateway: Arc<Gateway>, earshot: Earshot, token: String, options: Settings) -> Self {
        Self {
            gateway,
            earshot,
            token,
            options,
            settings: Settings::new(),
            in_transaction: false,
            has_changed: (false, false),
        }
    }

    fn precision(&self, caller: &Caller) -> Result<Precision> {
        let mut settings = self.options.iter().chain(&self.settings);
        settings
            .try_fold(self.gateway.precision(caller), |precision, (name, value)| precision.with(name, value))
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

    pub async fn run(&mut self, sql: &str) -> Result<Reply> {
        let caller = self.gateway.authenticate(&self.token)?;
        Ok(match Command::of(sql) {
            Command::Begin => {
                self.in_transaction = true;
                Reply::tag("BEGIN")
            }
            Command::End(tag) => {
                self.in_transaction = false;
                unless_undoing(tag, std::mem::take(&mut self.has_changed).0)?
            }
            Command::Savepoint(tag) => {
                match tag {
                    "COMMIT" => self.has_changed = (false, false),
                    "SAVEPOINT" => self.has_changed.1 = false,
                    _ => {}
                }
                unless_undoing(tag, self.has_changed.1)?
            }
            Command::Set(name, value) => {
                Reply { notice: self.set(&name, value.as_deref())?, ..Reply::tag("SET") }
            }
            Command::Show(name) => Reply::rows(self.show(&name, &caller)?),
            Command::Deallocate(name) => Reply { forgets: Some(name), ..Reply::tag("DEALLOCATE") },
            Command::Discard => {
                self.settings.clear();
                Reply { forgets: Some("all".into()), ..Reply::tag("DISCARD ALL") }
            }
            Command::Copy => {
                let (query, format) = copy::parse(sql)?;
                if !text::only_reads(query) {
                    return Err(Error::user("unsupported", "COPY takes a query"));
                }
                let reply = Box::pin(self.run(query)).await?;
                Reply { tag: reply.tag.replace("SELECT", "COPY"), copy: Some(format), ..reply }
            }
            Command::Catalog => {
                let mut audit = self.gateway.audit(&caller, "query", sql);
                audit.entry.client = self.earshot.address();
                Reply::rows(audit.of(self.ask_catalog(sql, &caller)).await?)
            }
            Command::Planned if self.in_transaction && self.changes_rows(sql, &caller).await? => {
                let why = "rows change at once, and ROLLBACK could not undo that; run this outside a transaction, in autocommit";
                return Err(Error::user("unsupported", why));
            }
            Command::Planned => {
                let whole =
                    self.gateway.whole(sql, self.precision(&caller)?, &caller, self.earshot.clone()).await?;
                if self.in_transaction && text::changes_tables(sql) {
                    self.has_changed = (true, true);
                }
                match whole {
                    Whole { rows, notice, .. } if rows.num_columns() > 0 => {
                        Reply { notice, ..Reply::rows(rows) }
                    }
                    Whole { changed: Some(rows), .. } => Reply::tag(&match text::verb(sql).as_str() {
                        "INSERT" => format!("INSERT 0 {rows}"),
                        "CREATE" => format!("SELECT {rows}"),
                        verb => format!("{verb} {rows}"),
                    }),
                    Whole { notice, .. } => Reply {
                        notice: notice.or(self
                            .in_transaction
                            .then(|| "this took effect at once: ROLLBACK cannot undo it".into())),
                        ..Reply::tag(&tag(sql))
                    },
                }
            }
        })
    }

    /// Drivers make and drop their own empty tables in the transactions that they open unasked, and that loses nothing.
    async fn changes_rows(&self, sql: &str, caller: &Caller) -> Result<bool> {
        let coordinator = &self.gateway.coordinator;
        Ok(match tag(sql).as_str() {
            "INSERT" | "UPDATE" | "DELETE" | "ALTER TABLE" => true,
            "DROP TABLE" if let Statement::DropTable { name, .. } = coordinator.plan(sql, caller).await? => {
                coordinator.catalog.latest().await?.tables.get(&name).is_some_and(|table| table.rows() > 0)
            }
            _ => false,
        })
    }

    async fn ask_catalog(&self, sql: &str, caller: &Caller) -> Result<RecordBatch> {
        pg_catalog::answer(sql, self.gateway.relations(caller).await?, &self.gateway.coordinator, caller)
            .await
    }

    /// Returns a notice if the setting is one that Ballpark ignores.
    fn set(&mut self, name: &str, value: Option<&str>) -> Result<Option<String>> {
        match (name, name.strip_prefix("ballpark."), value.filter(|value| *value != "default")) {
            ("all", ..) => self.settings.clear(),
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

//! One PostgreSQL connection's state, and what each command does to it.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use arrow::array::{Array, ArrayRef, BooleanArray, Int32Array, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Clock, SearchPath, Setting, Table};
use ballpark_cluster::{Caller, Cancellation, LoadRequest, Rows, TemporarySchema, Unread};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::TextColumns;
use ballpark_sql::ParameterType;
use ballpark_timezone::Zone;
use futures::stream::BoxStream;
use pgwire::messages::response::TransactionStatus;

use super::command::Command;
use super::copy_in::CopyIn;
use super::cursor::Cursor;
use super::settings::{Assignment, Isolation, Modes, Settings, Shown};
use super::transaction::{Next, Transaction, only_reads};
use super::{backend, copy, pg_catalog, values};
use crate::gateway::{Gateway, HISTORY_IS_BEHIND, check_length};
use crate::liveness::ClientLiveness;
use crate::precision::{Precision, unknown_setting};
use crate::text;
use crate::whole::Whole;

pub struct Session {
    gateway: Arc<Gateway>,
    liveness: ClientLiveness,
    /// Checked for each statement, so that revoking it reaches open connections.
    token: String,
    /// What `pg_backend_pid()` gives.
    pid: i32,
    settings: Settings,
    /// What an admin had set for its user when the connection began.
    usual: Precision,
    transaction: Transaction,
    /// Who ran the last change. A rollback is recorded in their name, even if its cause is that their token is gone.
    changer: Option<Caller>,
    /// It is opened for the connection's first statement, which tells whose it is.
    temporary: OnceLock<TemporarySchema>,
    /// How many tables that had after the connection's last change.
    temporary_tables: usize,
    /// The most rows that the Execute in hand asks for.
    pub cap: Option<usize>,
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
    /// The portals that were opened at this stage of the transaction, or later, are to be closed.
    pub closes: Option<u64>,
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

impl Session {
    pub fn new(
        gateway: Arc<Gateway>,
        liveness: ClientLiveness,
        token: String,
        pid: i32,
        settings: Settings,
    ) -> Self {
        let usual = gateway.authenticate(&token).map(|caller| gateway.precision(&caller)).unwrap_or_default();
        Self {
            gateway,
            liveness,
            token,
            pid,
            settings,
            usual,
            transaction: Transaction::default(),
            changer: None,
            temporary: OnceLock::new(),
            temporary_tables: 0,
            cap: None,
        }
    }

    pub fn in_transaction(&self) -> bool {
        self.transaction.is_begun
    }

    pub fn stage(&self) -> u64 {
        self.transaction.stage
    }

    pub fn status(&self) -> TransactionStatus {
        match self.transaction {
            Transaction { has_failed: true, .. } => TransactionStatus::Error,
            Transaction { is_begun: true, .. } => TransactionStatus::Transaction,
            _ => TransactionStatus::Idle,
        }
    }

    /// A transaction that has failed takes only the statements that end it, or that go back to before its failure.
    pub fn require_runnable(&self, sql: &str) -> Result<()> {
        let recovers = || matches!(Command::of(sql), Ok(Command::End { .. } | Command::RollBackTo(_)));
        if !self.transaction.has_failed || sql.is_empty() || recovers() {
            return Ok(());
        }
        let message = "this transaction has failed, and runs no more statements; end it with ROLLBACK";
        Err(Error::user(Code::FailedTransaction, message))
    }

    /// Whether it has anything to commit.
    pub fn has_changes(&self) -> bool {
        !self.transaction.draft.is_empty()
    }

    /// At the end of a message of statements, or at a Sync.
    pub fn end_batch(&mut self) {
        if !self.in_transaction() {
            self.end_transaction();
        }
    }

    fn end_transaction(&mut self) {
        self.transaction = Transaction::default();
        self.settings.end_transaction();
    }

    fn begin_transaction(&mut self, modes: Modes) {
        self.transaction.is_begun = true;
        self.settings.begin_transaction(modes);
    }

    /// When a statement has failed. Fails if anything stays.
    pub fn abandon_batch(&mut self) -> Result<()> {
        self.transaction.has_failed = self.in_transaction();
        if self.in_transaction() { Ok(()) } else { self.roll_back() }
    }

    /// Fails if a client has gone on after a Flush that seemed to end its batch, and that batch had a lasting change,
    /// or if a change has run under `ballpark.autocommit`.
    pub fn roll_back(&mut self) -> Result<()> {
        let has_lasting_change = self.transaction.has_lasting_change();
        let Transaction { settings, draft, .. } = std::mem::take(&mut self.transaction);
        if let Some(settings) = settings {
            self.settings = settings;
        }
        if let Some(caller) = self.changer.take() {
            for name in draft.names() {
                self.gateway.audit(&caller, "rollback", &name).entry.outcome = "done".into();
            }
        }
        let message = "some earlier changes had taken effect and were not rolled back, so look before you run them again";
        if has_lasting_change { Err(Error::user(Code::NotRolledBack, message)) } else { Ok(()) }
    }

    async fn commit(&mut self, caller: &Caller, cancellation: &Cancellation) -> Result<()> {
        let temporary_tables =
            if self.has_changes() { self.count_newest_temporary_tables().await? } else { 0 };
        // Whatever becomes of the commit, no rollback is to claim that it has undone these changes.
        let draft = std::mem::take(&mut self.transaction.draft);
        if draft.is_empty() {
            return Ok(());
        }
        // It ends the transaction even if it is cancelled.
        self.transaction.is_begun = false;
        let mut audit = self.gateway.audit(caller, "commit", &draft.names().join(", "));
        audit.unfinished = Some(cancellation.clone());
        let outcome = audit.of(self.gateway.coordinator.commit_draft(&draft, caller, cancellation)).await;
        self.note_temporary_tables(temporary_tables, outcome.is_ok());
        outcome.or_else(|error| self.roll_back().and(Err(error)))
    }

    fn count_temporary_tables(&self) -> usize {
        let known = self.gateway.coordinator.catalog.known();
        self.temporary.get().map_or(0, |schema| known.tables_in(&schema.name).count())
    }

    /// A coordinator that has been out of reach may not yet know that they are lost.
    async fn count_newest_temporary_tables(&self) -> Result<usize> {
        if self.temporary_tables > 0 {
            self.gateway.coordinator.newest_snapshot_id().await?;
        }
        Ok(self.count_temporary_tables())
    }

    /// After a change, which found so many. If some had been lost by then, or are gone though it failed, no later table makes up for them.
    fn note_temporary_tables(&mut self, before: usize, has_succeeded: bool) {
        let now = self.count_temporary_tables();
        let are_lost = before < self.temporary_tables || !has_succeeded && now < before;
        self.temporary_tables = if are_lost { usize::MAX } else { now };
    }

    fn caller(&self, next: Next) -> Result<Caller> {
        let caller = self.gateway.authenticate(&self.token)?;
        let coordinator = &self.gateway.coordinator;
        let temporary = self
            .temporary
            .get_or_init(|| coordinator.temporary_schemas.open(&caller.name, &coordinator.name));
        Ok(Caller {
            search_path: Arc::new(SearchPath {
                schemas: self.settings.search_path(&caller.name),
                private: None,
                temporary: Some(temporary.name.clone()),
                temporary_tables: self.temporary_tables,
            }),
            statement_timeout: self.settings.statement_timeout()?,
            snapshot: self.transaction.snapshot,
            clock: Clock { zone: self.settings.zone(), now: self.transaction.began, asked: None },
            address: self.liveness.address(),
            transaction: Some(self.transaction.place(&self.settings, next)),
            ..caller
        })
    }

    fn precision(&self) -> Result<Precision> {
        Ok(Precision { cap: self.cap, ..self.settings.precision(self.usual)? })
    }

    /// For rows that an earlier statement made, while they are sent. A fetch is never refused for them, since it frees them.
    pub fn count(&self, rows: &RecordBatch) -> Result<Arc<Unread>> {
        Ok(self.gateway.coordinator.unread_rows(&self.gateway.authenticate(&self.token)?, rows))
    }

    /// Before rows are sent that an earlier statement made.
    pub fn require_still_welcome(&self) -> Result<()> {
        self.gateway.require_not_shut_out(&self.gateway.authenticate(&self.token)?, "FETCH")
    }

    /// As [`Gateway::welcome_check`]. An answer of one piece never calls it, and so pays nothing.
    pub fn welcome_check(&self) -> impl Fn() -> Result<()> + use<> {
        let (gateway, token) = (self.gateway.clone(), self.token.clone());
        move || gateway.welcome_check(gateway.authenticate(&token)?)()
    }

    /// The columns that running the statement would give, if it gives rows.
    pub async fn describe(&self, sql: &str) -> Result<Option<SchemaRef>> {
        let caller = self.caller(Next::More)?;
        let schema = match Command::of(sql)? {
            Command::Show(column) | Command::SetConfig { column, .. } => one_text(&column, "")?.schema(),
            Command::BackendPid => self.backend_pid()?.schema(),
            Command::StopBackend { function, .. } => {
                one_column(&function, BooleanArray::from(vec![true]))?.schema()
            }
            Command::Catalog => self.ask_catalog(sql, &caller).await?.schema(),
            Command::Planned if !sql.is_empty() => {
                let schema = self.gateway.describe(sql, self.precision()?, &caller).await?;
                self.for_client(&RecordBatch::new_empty(schema))?.schema()
            }
            _ => return Ok(None),
        };
        Ok(Some(schema).filter(|schema| !schema.fields().is_empty()))
    }

    /// Unlike a description, this puts no failure in the history.
    pub async fn has_plan(&self, sql: &str) -> Result<bool> {
        Ok(!matches!(Command::of(sql), Ok(Command::Planned))
            || self.gateway.coordinator.plan(sql, &self.caller(Next::More)?).await.is_ok())
    }

    fn backend_pid(&self) -> Result<RecordBatch> {
        one_column("pg_backend_pid", Int32Array::from(vec![self.pid]))
    }

    pub async fn run(&mut self, sql: &str, next: Next, cancellation: &Cancellation) -> Result<Reply> {
        self.transaction.began.get_or_insert_with(SystemTime::now);
        let caller = self.caller(next)?;
        Ok(match Command::of(sql)? {
            // If a mode is refused, the transaction has begun and failed. A script's next statements must not run outside one.
            Command::Begin(modes) => {
                self.begin_transaction(self.settings.modes());
                self.assign(&modes)?;
                Reply::tag("BEGIN")
            }
            Command::End { commits, chains } => {
                let commits = commits && !self.transaction.has_failed;
                let (chains, modes) = (chains && self.in_transaction(), self.settings.modes());
                let outcome =
                    if commits { self.commit(&caller, cancellation).await } else { self.roll_back() };
                self.end_transaction();
                if chains && outcome.is_ok() {
                    self.begin_transaction(modes);
                }
                outcome.map(|()| Reply {
                    closes: Some(0),
                    ..Reply::tag(if commits { "COMMIT" } else { "ROLLBACK" })
                })?
            }
            Command::Savepoint(name) => {
                self.transaction.set_savepoint(&name, self.settings.clone())?;
                Reply::tag("SAVEPOINT")
            }
            Command::Release(name) => {
                self.transaction.release(&name)?;
                Reply::tag("RELEASE")
            }
            Command::RollBackTo(name) => {
                let (settings, stage) = self.transaction.roll_back_to(&name)?;
                self.settings = settings;
                Reply { closes: Some(stage), ..Reply::tag("ROLLBACK") }
            }
            Command::Set(assignments) => {
                self.assign(&assignments)?;
                let is_brief = !self.in_transaction() && assignments.iter().any(|it| it.is_local);
                let notice = "this SET lasts only for its transaction, and none has been begun";
                Reply { notice: is_brief.then(|| notice.into()), ..Reply::tag("SET") }
            }
            Command::SetConfig { assignment, column } => {
                self.assign(std::slice::from_ref(&assignment))?;
                let value = self.value_of(&assignment.name, &caller)?.or(assignment.value);
                Reply::rows(one_text(&column, &value.unwrap_or_default())?)
            }
            Command::ResetAll => {
                self.settings_to_change().reset_all();
                Reply::tag("RESET")
            }
            Command::Show(name) => {
                let value = self.value_of(&name, &caller)?.ok_or_else(|| unknown_setting(&name))?;
                Reply::rows(one_text(&name, &value)?)
            }
            Command::Deallocate(name) => Reply { forgets: Some(name), ..Reply::tag("DEALLOCATE") },
            Command::Unlisten => Reply::tag("UNLISTEN"),
            // No rollback could bring the temporary tables back, and their names would then mean shared ones.
            Command::Discard if self.in_transaction() || self.has_changes() => {
                return Err(Error::user(Code::ActiveTransaction, "DISCARD ALL cannot run in a transaction"));
            }
            Command::Discard if next == Next::More && self.temporary_tables > 0 => {
                let message = "DISCARD ALL could not be undone if a statement after it failed; send it by itself, or last";
                return Err(Error::user(Code::ActiveTransaction, message));
            }
            Command::Discard => {
                (self.temporary, self.temporary_tables) = (OnceLock::new(), 0);
                self.settings_to_change().reset_all();
                Reply { forgets: Some("all".into()), ..Reply::tag("DISCARD ALL") }
            }
            Command::BackendPid => Reply::rows(self.backend_pid()?),
            Command::StopBackend { function, pid } => {
                self.gateway.coordinator.interrupt(backend::key_of(pid, &self.token)?).await;
                Reply::rows(one_column(&function, BooleanArray::from(vec![true]))?)
            }
            Command::Copy => {
                let refused = |error: &Error| self.gateway.audit(&caller, "query", sql).refused(error);
                let (query, format) = copy::parse(sql).inspect_err(refused)?;
                if !text::only_reads(query) {
                    return Err(Error::user(Code::Unsupported, "COPY takes a query")).inspect_err(refused);
                }
                let reply = Box::pin(self.run(query, next, cancellation)).await?;
                Reply { tag: reply.tag.replace("SELECT", "COPY"), copy: Some(format), ..reply }
            }
            Command::Catalog => {
                let mut audit = self.gateway.audit(&caller, "query", sql);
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
                    true => self.change(sql, next, cancellation, caller).await?,
                    false => self.query(sql, caller).await?,
                };
                match whole {
                    Whole { rows, notice, unread, .. } if rows.num_columns() > 0 => {
                        Reply { notice, unread: Some(unread), ..Reply::rows(self.for_client(&rows)?) }
                    }
                    Whole { changed: Some(rows), notice, .. } => {
                        let tag = match text::verb(sql).as_str() {
                            "INSERT" => format!("INSERT 0 {rows}"),
                            "TRUNCATE" => "TRUNCATE TABLE".into(),
                            "CREATE" => format!("SELECT {rows}"),
                            verb => format!("{verb} {rows}"),
                        };
                        Reply { notice, ..Reply::tag(&tag) }
                    }
                    Whole { notice, .. } => Reply { notice, ..Reply::tag(&tag(sql)) },
                }
            }
        })
    }

    fn for_client(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        if self.settings.has_local_client {
            values::require_marked_times(rows.schema_ref())?;
        }
        values::for_client(rows, self.settings.is_jdbc)
    }

    pub fn sees_instants(&self) -> bool {
        self.settings.sees_instants()
    }

    /// As the client is told it.
    pub fn time_zone(&self) -> &str {
        self.settings.time_zone()
    }

    /// That in which instants are written, unless it is UTC.
    pub fn zone(&self) -> Result<Option<Zone>> {
        self.settings.zone().as_deref().map(Zone::named).transpose()
    }

    /// For each of a statement's parameters, the type that its place gives it.
    pub async fn parameter_types(&self, sql: &str) -> Result<Vec<Option<ParameterType>>> {
        match Command::of(sql) {
            Ok(Command::Planned) if Cursor::of(sql)?.is_none() => {
                self.gateway.parameter_types(sql, &self.caller(Next::More)?).await
            }
            _ => Ok(Vec::new()),
        }
    }

    async fn query(&mut self, sql: &str, caller: Caller) -> Result<Whole> {
        let Self { gateway, settings, transaction, .. } = self;
        if transaction.snapshot.is_none() && settings.isolation() != Isolation::ReadCommitted {
            if !transaction.draft.is_empty() {
                return Err(only_reads());
            }
            transaction.has_whole_history =
                gateway.may_read_history(sql, &caller) && gateway.coordinator.gather_history().await;
            transaction.snapshot = Some(gateway.coordinator.newest_snapshot_id().await?);
        }
        transaction.has_queried = true;
        let caller = Caller { snapshot: transaction.snapshot, ..caller };
        let is_behind = caller.snapshot.is_some()
            && !transaction.has_whole_history
            && gateway.may_read_history(sql, &caller);
        let mut whole = self.gateway.whole(sql, self.precision()?, &caller, self.liveness.clone()).await?;
        if is_behind && !whole.notice.as_ref().is_some_and(|it| it.contains(HISTORY_IS_BEHIND)) {
            whole.notice = Some(
                whole.notice.map(|it| it + "; ").unwrap_or_default()
                    + HISTORY_IS_BEHIND
                    + ", in a new transaction",
            );
        }
        Ok(whole)
    }

    async fn change(
        &mut self,
        sql: &str,
        next: Next,
        cancellation: &Cancellation,
        caller: Caller,
    ) -> Result<Whole> {
        let temporary_tables = self.count_newest_temporary_tables().await?;
        let Self { gateway, settings, transaction, liveness, changer, .. } = self;
        check_length(sql).and(transaction.require_changeable(settings, next)).inspect_err(|error| {
            gateway.audit(&caller, "query", sql).refused(error);
        })?;
        transaction.has_queried = true;
        *changer = Some(caller.clone());
        let outcome = gateway.change(sql, cancellation, &caller, liveness.clone()).await;
        self.note_temporary_tables(temporary_tables, outcome.is_ok());
        outcome.inspect(|_| self.transaction.note_change())
    }

    /// Settles a COPY's columns before its rows are asked for. They are as an INSERT's rows to a transaction.
    pub async fn plan_copy(&mut self, sql: &str, copy: &CopyIn, next: Next) -> Result<Arc<TextColumns>> {
        self.transaction.began.get_or_insert_with(SystemTime::now);
        let (caller, coordinator) = (self.caller(next)?, &self.gateway.coordinator);
        let planning = async {
            check_length(sql).and(self.transaction.require_changeable(&self.settings, next))?;
            let (latest, writer) = coordinator.present_for(&caller).await?;
            let latest = writer.with_own_changes(latest)?;
            let (table, columns, seen) =
                (copy.table.clone(), copy.columns.clone(), writer.sight_of(&latest, &latest));
            let columns =
                coordinator.plan_aside(&caller, move || TextColumns::new(&table, &columns, &seen)).await?;
            writer.require_load(&columns.table.name, &latest)?;
            writer.draft_for_rows(&columns.table.name).map(|_| Arc::new(columns))
        };
        planning.await.inspect_err(|error| self.gateway.audit(&caller, "query", sql).refused(error))
    }

    pub async fn copy_in(
        &mut self,
        table: &Table,
        next: Next,
        rows: BoxStream<'static, Result<RecordBatch>>,
    ) -> Result<Reply> {
        let request = LoadRequest {
            table: table.name.clone(),
            table_id: Some(table.id),
            schema: table.schema.clone(),
            planned: Some(table.schema.clone()),
            ..LoadRequest::default()
        };
        let caller = self.caller(next)?;
        (self.transaction.has_queried, self.changer) = (true, Some(caller.clone()));
        let loaded = self.gateway.load(request, Rows::Sent(rows), &caller).await?;
        self.transaction.note_change();
        Ok(Reply::tag(&format!("COPY {}", loaded.rows)))
    }

    async fn ask_catalog(&self, sql: &str, caller: &Caller) -> Result<RecordBatch> {
        let mut listing = self.gateway.listing(caller).await?;
        for relation in &mut listing.relations {
            let columns = RecordBatch::new_empty(relation.schema.clone());
            relation.schema = values::for_client(&columns, self.settings.is_jdbc)?.schema();
        }
        pg_catalog::answer(sql, listing, self.shown(caller), &self.gateway.coordinator, caller).await
    }

    /// Notes the settings as they are, for a rollback.
    fn settings_to_change(&mut self) -> &mut Settings {
        self.transaction.settings.get_or_insert_with(|| self.settings.clone());
        &mut self.settings
    }

    fn assign(&mut self, assignments: &[Assignment]) -> Result<()> {
        let level = self.settings.isolation();
        assignments.iter().try_for_each(|assignment| self.settings_to_change().assign(assignment))?;
        let is_settled = self.transaction.has_queried || self.transaction.is_under_savepoint();
        if self.in_transaction() && is_settled && self.settings.isolation() != level {
            let message = "set a transaction's isolation level before its first query or savepoint";
            return Err(Error::user(Code::ActiveTransaction, message));
        }
        Ok(())
    }

    fn shown(&self, caller: &Caller) -> Shown {
        self.settings.shown(self.timeout_of(caller))
    }

    fn timeout_of(&self, caller: &Caller) -> Option<Duration> {
        let seconds =
            caller.setting(&self.gateway.coordinator.catalog.known().access, Setting::StatementTimeout);
        seconds.and_then(|it| Duration::try_from_secs_f64(it).ok())
    }

    pub fn timeout(&self) -> Result<Option<Duration>> {
        Ok(self.timeout_of(&self.caller(Next::More)?))
    }

    fn value_of(&self, setting: &str, caller: &Caller) -> Result<Option<String>> {
        Ok(match setting.strip_prefix("ballpark.") {
            Some(own) => self.precision()?.show(own).or_else(|| self.shown(caller).remove(setting)),
            None => self.shown(caller).remove(setting),
        })
    }
}

fn one_text(column: &str, value: &str) -> Result<RecordBatch> {
    one_column(column, StringArray::from(vec![value]))
}

fn one_column(name: &str, values: impl Array + 'static) -> Result<RecordBatch> {
    Ok(RecordBatch::try_from_iter([(name, Arc::new(values) as ArrayRef)])?)
}

/// PostgreSQL's name for a statement that has no rows, such as `DROP TABLE` or `GRANT`.
fn tag(sql: &str) -> String {
    let verb = text::verb(sql);
    let words = text::first_words(sql).take(5);
    let mut kinds = words.filter(|word| ["TABLE", "VIEW", "SCHEMA", "USER", "ROLE"].contains(&word.as_str()));
    match kinds.next().filter(|_| ["CREATE", "DROP", "ALTER", "RESTORE", "UNDROP"].contains(&verb.as_str())) {
        Some(kind) => format!("{verb} {kind}"),
        None => verb,
    }
}

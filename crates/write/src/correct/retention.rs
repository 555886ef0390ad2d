//! Deleting the rows that are older than their table's retention.
//!
//! Age is counted back from the table's newest row that is not dated after today. That row always stays, so neither a clock
//! that is ahead nor rows dated in the far future can empty a table, nor both together. The limit moves a day at a time, so
//! the segments that straddle it are corrected once a day, and the rest are dropped unread.
//!
//! The catalog keeps the day that was last counted from. If the newest day `jumps` away from that, counting stays there until
//! an admin confirms the new one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, date32_to_datetime};
use ballpark_catalog::{Change, History, Reckoning, Revision, Snapshot, Stored, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::SegmentVersion;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::jumps::Rule;
use super::{Besides, correct};
use crate::Writes;
use crate::amend::{Amendment, Basis, Search, same_table};

/// Segments that are out of reach hold up the other tables for no longer.
const READ_WITHIN: Duration = Duration::from_secs(300);
/// A table that has jumped is read again whenever it has changed, but rests for so many times as long as that takes.
const REST: u32 = 20;

/// All that decides which of a table's rows are due. Days are counted from 1970.
#[derive(Clone, PartialEq)]
pub struct Expiry {
    pub rule: Rule,
    column: String,
    today: i64,
    /// The last day up to today on which the segments' statistics show a row. Those of a masked segment may be of rows that are gone.
    known: Option<i64>,
    /// The segments that may have a later one: they are masked, or have rows both before and after today.
    unsure: Vec<SegmentVersion>,
}

/// By table, what has been found by reading.
#[derive(Default)]
pub struct NewestDays(Mutex<HashMap<u64, Found>>);

#[derive(Clone, Default)]
pub(super) struct Found {
    /// The newest day, and for what.
    newest: Option<(Expiry, Option<i64>)>,
    followed: Option<Followed>,
}

/// What a reading of a table's days has led to, and what it went by.
#[derive(Clone)]
struct Followed {
    reckoning: Reckoning,
    rule: Rule,
    newest: Option<i64>,
    mark: u64,
    /// When they may be read again.
    again: Instant,
}

impl Expiry {
    pub(super) fn of(table: &Table, today: i64) -> Option<Self> {
        Self::under(Rule::of(Some(table.retention.as_ref()?)), table, today)
    }

    pub(super) fn under(rule: Rule, table: &Table, today: i64) -> Option<Self> {
        let column =
            Some(table.schema.field(table.time_column?)).filter(|it| it.data_type().is_temporal())?;
        let (mut known, mut unsure) = (None, Vec::new());
        for stored in table.segments.iter() {
            let Some((first, last)) = table.days_of(stored) else { continue };
            if stored.mask.is_empty() {
                known = known.max([last, first].into_iter().find(|day| *day <= today));
            }
            if first <= today && (today < last || !stored.mask.is_empty()) {
                unsure.push((last.min(today), stored.version()));
            }
        }
        let unsure = unsure.into_iter().filter(|(last, _)| Some(*last) > known).map(|(_, it)| it).collect();
        Some(Self { rule, column: quoted(column.name()), today, known, unsure })
    }

    /// The condition of the rows that are due, counting back from that day.
    pub(super) fn due_on(&self, day: i64) -> Option<String> {
        self.before(self.rule.limit(day)?)
    }

    fn before(&self, day: i64) -> Option<String> {
        Some(format!("{} < {}", self.column, date_literal(day)?))
    }
}

/// The first run of days before the `limit` that some segments lie wholly within, and no other reaches into.
fn run_of_whole_files(limit: i64, table: &Table) -> Option<Range<i64>> {
    let has_undated =
        |stored: &Stored| table.time_column.is_some_and(|at| stored.info.columns.of(at).nulls > 0);
    let spans =
        table.segments.iter().filter_map(|stored| Some((table.days_of(stored)?, has_undated(stored))));
    let runs = spans.sorted().map(|((first, last), is_cut)| (first..last + 1, is_cut || last >= limit));
    let mut runs = runs.coalesce(|a, b| match b.0.start < a.0.end {
        true => Ok((a.0.start..a.0.end.max(b.0.end), a.1 || b.1)),
        false => Err((a, b)),
    });
    let whole = runs.by_ref().skip_while(|(_, is_cut)| *is_cut).take_while(|(_, is_cut)| !is_cut);
    whole.map(|(days, _)| days).reduce(|first, last| first.start..last.end)
}

/// What must still be true when expired rows are deleted: the table has the same retention, which may still count from the same
/// day, and it has a row of that day. Any one such row will do, so other writers need not pause.
pub struct Grounds {
    expiry: Expiry,
    pub counted_from: i64,
    /// As the search was planned on it.
    table: Arc<Table>,
    rows_of_the_day: Search,
}

impl Grounds {
    pub(super) fn is_retention_of(&self, table: &Table) -> bool {
        let column = table.time_column.map(|at| quoted(table.schema.field(at).name()));
        Rule::of(table.retention.as_ref()) == self.expiry.rule && column.as_ref() == Some(&self.expiry.column)
    }

    /// Returns whether they hold for the basis.
    pub(super) async fn catch_up(&mut self, basis: &Basis, amendment: &Amendment<'_>) -> Result<bool> {
        same_table(&self.table, &basis.snapshot)?;
        self.rows_of_the_day.catch_up(basis, amendment).await?;
        Ok(self.hold_for(&basis.snapshot, &basis.table))
    }

    pub(super) fn hold_for(&self, now: &Snapshot, table: &Table) -> bool {
        self.is_retention_of(table)
            && now.may_count_from(table.id, self.counted_from)
            && self.rows_of_the_day.has_some_left(table)
    }
}

/// The condition of the rows of one day.
pub(super) fn on_day(column: &str, day: i64) -> Option<String> {
    on_days(column, day..day + 1)
}

fn on_days(column: &str, days: Range<i64>) -> Option<String> {
    Some(format!("{column} >= {} AND {column} < {}", date_literal(days.start)?, date_literal(days.end)?))
}

pub(super) fn day_of(since_1970: Duration) -> i64 {
    since_1970.as_micros() as i64 / MICROSECONDS_IN_DAY
}

pub(super) fn date_literal(day: i64) -> Option<String> {
    let date = date32_to_datetime(day.try_into().ok()?)?.date();
    // Other years are written with a sign.
    Some(format!("DATE '{date}'")).filter(|literal| !literal.contains("'-") && !literal.contains('+'))
}

impl Writes {
    /// A table that fails does not hold up the others.
    pub async fn expire(&self, found: &NewestDays) -> Result<()> {
        if self.catalog.known().tables.values().all(|table| table.retention.is_none()) {
            return Ok(());
        }
        let Some(today) = self.cautious_time().await.map(day_of) else { return Ok(()) };
        let mut outcome = Ok(());
        let snapshot = self.catalog.known();
        found.0.lock().retain(|id, _| snapshot.tables.values().any(|table| table.id == *id));
        for table in snapshot.tables.values() {
            let Some(expiry) = Expiry::of(table, today) else { continue };
            let deleting = async {
                let mut its = found.0.lock().get(&table.id).cloned().unwrap_or_default();
                let day = self.reckon(&snapshot, table, &expiry, &mut its).await;
                found.0.lock().insert(table.id, its);
                let Some(day) = day? else { return Ok(0) };
                let Some(limit) = expiry.rule.limit(day) else { return Ok(0) };
                match self.expire_where(expiry.before(limit), table, &expiry, day).await {
                    // Whole files go without a mask, which makes room for one, and needs no second zone.
                    Err(error)
                        if [Code::DiskFull, Code::TooFewCopies].contains(&error.code)
                            && let Some(days) = run_of_whole_files(limit, table) =>
                    {
                        self.expire_where(on_days(&expiry.column, days), table, &expiry, day).await
                    }
                    outcome => outcome,
                }
            };
            match deleting.await {
                Ok(0) => {}
                Ok(rows) => tracing::info!(table = table.name, rows, "expired"),
                Err(error) => outcome = Err::<(), Error>(error.during(&table.name)),
            }
        }
        outcome
    }

    /// Deletes the rows of a condition, which are due when counting from `day`.
    async fn expire_where(
        &self,
        due: Option<String>,
        table: &Table,
        expiry: &Expiry,
        day: i64,
    ) -> Result<u64> {
        let Some((due, on_day)) = due.zip(on_day(&expiry.column, day)) else { return Ok(0) };
        let plan = self.plan_deletion(&table.name, Some(&due)).await?;
        let on_day = self.plan_deletion(&table.name, Some(&on_day)).await?;
        if on_day.table.id != table.id {
            return Ok(0);
        }
        let rows_of_the_day = Search::by_condition(&on_day)?.only_counting();
        let grounds =
            Grounds { expiry: expiry.clone(), counted_from: day, table: on_day.table, rows_of_the_day };
        correct(self, &plan, Besides { expired: Some(grounds), ..Besides::default() }).await
    }

    /// The day to count back from, if that can be told now and is established. The catalog is told of it.
    pub(super) async fn reckon(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        expiry: &Expiry,
        found: &mut Found,
    ) -> Result<Option<i64>> {
        let newest = match &found.newest {
            Some((asked, day)) if asked == expiry => *day,
            _ => found.newest.insert((expiry.clone(), self.newest_day(snapshot, table, expiry).await?)).1,
        };
        let (rule, kept) = (expiry.rule, snapshot.reckonings.get(&table.id));
        // This may be of a masked row, which only costs a reading of the days.
        let oldest =
            table.segments.iter().filter_map(|it| Some(table.days_of(it)?.0)).min().unwrap_or(i64::MAX);
        let followed = found.followed.as_ref();
        let followed =
            followed.filter(|it| (Some(&it.reckoning), it.rule, it.newest) == (kept, rule, newest));
        let reckoning = match (kept, followed) {
            _ if newest.is_none() => rule.reckon(kept, &[]),
            (Some(kept), _) if newest == Some(kept.day) && rule.covers(kept, oldest) => {
                Some(kept.moved_to(kept.day))
            }
            (_, Some(it)) if it.mark == table.last_loads[0] => kept.cloned(),
            (_, Some(it)) if Instant::now() < it.again => return Ok(None),
            _ => {
                let began = Instant::now();
                let reached = self.follow_days(snapshot, table, expiry, oldest).await?;
                let (mark, again) = (table.last_loads[0], began + REST * began.elapsed());
                found.followed =
                    reached.clone().map(|reckoning| Followed { reckoning, rule, newest, mark, again });
                reached
            }
        };
        let Some(reckoning) = reckoning else { return Ok(None) };
        // A load that lands during this pass may bring the rows that show a young count to be a stray's.
        let day = (newest.is_some() && rule.is_established(&reckoning)).then_some(reckoning.day);
        if kept != Some(&reckoning) {
            if reckoning.jumped_to.is_some() {
                tracing::warn!(
                    table = table.name,
                    "its days have a long gap, so its retention holds rows back; see `ballpark status`"
                );
            }
            let is_new_undo = |it: &Arc<Revision>| it.version > snapshot.version && it.undone_load.is_some();
            let is_current = |history: &History| {
                if history.latest().reckonings.get(&table.id) != kept
                    || history.revisions(table.id).1.iter().any(is_new_undo)
                {
                    return Err(Error::transient(
                        Code::Conflict,
                        "its retention was changed, or a load undone, meanwhile",
                    ));
                }
                Ok(())
            };
            self.catalog.commit_if(Change::Reckon { table_id: table.id, reckoning }, is_current).await?;
        }
        Ok(day)
    }

    /// It reads the older days only if the count must begin anew.
    async fn follow_days(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        expiry: &Expiry,
        oldest: i64,
    ) -> Result<Option<Reckoning>> {
        let (rule, kept) = (expiry.rule, snapshot.reckonings.get(&table.id));
        if let Some(kept) = kept {
            let days = self.days_with_rows(snapshot, table, expiry, Some(kept.day - rule.max_gap)).await?;
            if let Some(reached) = rule.carry_on(kept, &days, oldest) {
                return Ok(Some(reached));
            }
        }
        Ok(rule.reckon(kept, &self.days_with_rows(snapshot, table, expiry, None).await?))
    }

    /// The last day up to today on which the table has a row.
    pub(super) async fn newest_day(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        expiry: &Expiry,
    ) -> Result<Option<i64>> {
        if expiry.unsure.is_empty() {
            return Ok(expiry.known);
        }
        Ok(self.days_with_rows(snapshot, table, expiry, expiry.known).await?.pop().map(|(day, _)| day))
    }

    /// In order, up to today, each with its number of rows.
    pub(super) async fn days_with_rows(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        expiry: &Expiry,
        since: Option<i64>,
    ) -> Result<Vec<(i64, i64)>> {
        let Expiry { column, today, .. } = expiry;
        let Some(tomorrow) = date_literal(today + 1) else { return Ok(Vec::new()) };
        let since = since.and_then(date_literal).map(|day| format!(" AND {column} >= {day}"));
        let (name, since) = (quoted(&table.name), since.unwrap_or_default());
        let sql = format!(
            "SELECT CAST({column} AS DATE), COUNT(*) FROM {name} WHERE {column} < {tomorrow}{since} GROUP BY 1 ORDER BY 1"
        );
        let plan = ballpark_plan::plan_exactly(&sql, snapshot, "it is for a retention")?;
        let reading = self.run_exactly(&plan, snapshot);
        let rows = timeout(READ_WITHIN, reading).await;
        let rows = rows.map_err(|_| Error::transient(Code::Timeout, "its days could not be read"))??;
        let days = arrow::compute::cast(rows.column(0), &DataType::Int64)?;
        let [days, counts] =
            [&days, rows.column(1)].map(|it| it.as_primitive::<Int64Type>().iter().flatten());
        Ok(days.zip(counts).collect())
    }
}

//! Deleting the rows that are older than their table's retention.
//!
//! Age is counted back from the table's newest row that is not dated after today. That row always stays, so neither a clock
//! that is ahead nor rows dated in the far future can empty a table, nor both together. The limit moves a day at a time, so
//! the segments that straddle it are rewritten once a day, and the rest are dropped unread.
//!
//! The catalog keeps the day that was last counted from. If the newest day `jumps` away from that, counting stays there until
//! an admin confirms the new one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::AsArray;
use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, Int64Type};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, NANOSECONDS_IN_DAY, date32_to_datetime};
use ballpark_catalog::{Change, History, Reckoning, Revision, Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::SegmentId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Besides, jumps};
use crate::{Coordinator, exact};

/// Segments that are out of reach hold up the other tables for no longer.
const READ_WITHIN: Duration = Duration::from_secs(300);
/// A table that has jumped is read again whenever it has changed, but rests for so many times as long as that takes.
const REST: u32 = 20;

/// All that decides which of a table's rows are due. Days are counted from 1970.
#[derive(Clone, PartialEq)]
pub(crate) struct Expiry {
    retention: String,
    column: String,
    today: i64,
    /// The last day up to today on which the segments' statistics show a row.
    known: Option<i64>,
    /// The segments that have rows both before and after today, and so may have a later one.
    unsure: Vec<SegmentId>,
}

/// By table, what has been found by reading.
#[derive(Default)]
pub(crate) struct NewestDays(Mutex<HashMap<u64, Found>>);

#[derive(Clone, Default)]
struct Found {
    /// The newest day, and for what.
    newest: Option<(Expiry, Option<i64>)>,
    /// The reckoning that its days led to, the table's mark then, and when they may be read again.
    followed: Option<(Reckoning, u64, Instant)>,
}

impl Expiry {
    pub(super) fn of(table: &Table, today: i64) -> Option<Self> {
        Self::under(table.retention.clone()?, table, today)
    }

    pub(super) fn under(retention: String, table: &Table, today: i64) -> Option<Self> {
        let column = table.schema.field(table.time_column?);
        let (mut known, mut unsure) = (None, Vec::new());
        for stored in table.segments.iter() {
            let Some((first, last)) = table.days_of(stored) else { continue };
            known = known.max([last, first].into_iter().find(|day| *day <= today));
            if first < today && today < last {
                unsure.push(stored.info.id);
            }
        }
        if known == Some(today) {
            unsure.clear();
        }
        Some(Self { retention, column: quoted(column.name()), today, known, unsure })
    }

    /// The condition of the rows that are due, counting back from that day.
    pub(super) fn due_on(&self, day: i64) -> Option<String> {
        let Self { column, retention, .. } = self;
        Some(format!("{column} < CAST({} - INTERVAL '{retention}' AS DATE)", date_literal(day)?))
    }

    /// Roughly, and 0 for a spelling that only the planner knows.
    pub(super) fn days_kept(&self) -> i64 {
        let kept = parse_interval_month_day_nano(&self.retention).unwrap_or_default();
        i64::from(kept.months) * 30 + i64::from(kept.days) + kept.nanoseconds / NANOSECONDS_IN_DAY
    }

    pub(super) fn holds_for(&self, table: &Table) -> bool {
        Self::of(table, self.today).as_ref() == Some(self)
    }
}

pub(super) fn date_literal(day: i64) -> Option<String> {
    let date = date32_to_datetime(day.try_into().ok()?)?.date();
    // Other years are written with a sign.
    Some(format!("DATE '{date}'")).filter(|literal| !literal.contains("'-") && !literal.contains('+'))
}

impl Coordinator {
    /// A table that fails does not hold up the others.
    pub(crate) async fn expire(&self, found: &NewestDays) -> Result<()> {
        if self.catalog.known().tables.values().all(|table| table.retention.is_none()) {
            return Ok(());
        }
        let Some(now) = self.cautious_time().await else { return Ok(()) };
        let today = (now.as_micros() as i64).div_euclid(MICROSECONDS_IN_DAY);
        let mut outcome = Ok(());
        let snapshot = self.catalog.known();
        found.0.lock().retain(|id, _| snapshot.tables.values().any(|table| table.id == *id));
        for table in snapshot.tables.values() {
            let Some(expiry) = Expiry::of(table, today) else { continue };
            let deleting = async {
                let mut its = found.0.lock().get(&table.id).cloned().unwrap_or_default();
                let day = self.reckon(&snapshot, table, &expiry, &mut its).await;
                found.0.lock().insert(table.id, its);
                let Some((day, condition)) = day?.and_then(|day| Some((day, expiry.due_on(day)?))) else {
                    return Ok(0);
                };
                let plan = self.plan_deletion(&table.name, Some(&condition)).await?;
                self.correct(&plan, Besides { expired: Some((expiry, day)), ..Besides::default() }).await
            };
            match deleting.await {
                Ok(0) => {}
                Ok(rows) => tracing::info!(table = table.name, rows, "expired"),
                Err(error) => outcome = Err::<(), Error>(error.during(&table.name)),
            }
        }
        outcome
    }

    /// The day to count back from, if that can be told now. The catalog is told of it.
    async fn reckon(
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
        let Some(newest) = newest else { return Ok(None) };
        let kept = snapshot.reckonings.get(&table.id);
        let last = match kept {
            Some(kept) => kept.clone(),
            None => {
                let first = self.first_reckoning(table, expiry).await?;
                let first = first.unwrap_or(Reckoning { day: newest, ..Reckoning::default() });
                // The strays may have come before the real rows.
                let mut days = self.days_with_rows(snapshot, table, expiry, None).await?;
                days.retain(|(day, _)| *day <= first.day);
                let real = jumps::first_day(&days, expiry.days_kept())
                    .filter(|day| Some(*day) < days.last().map(|it| it.0));
                jumps::through(days.iter().map(|it| it.0).take_while(|day| Some(*day) <= real))
                    .unwrap_or(first)
            }
        };
        let has_same_jump = |was: &Reckoning| *was == last && last.jumped_to == Some(newest);
        let reckoning = match &found.followed {
            _ if (newest - last.day).abs() <= jumps::free_gap(expiry.days_kept()) => last.moved_to(newest),
            Some((was, mark, _)) if has_same_jump(was) && *mark == table.last_loads[0] => last,
            Some((was, _, again)) if has_same_jump(was) && Instant::now() < *again => return Ok(None),
            _ => {
                let began = Instant::now();
                let days = self.days_with_rows(snapshot, table, expiry, None).await?;
                let followed = jumps::reckon(&last, &days, expiry.days_kept());
                found.followed =
                    Some((followed.clone(), table.last_loads[0], began + REST * began.elapsed()));
                followed
            }
        };
        let day = reckoning.day;
        if kept != Some(&reckoning) {
            if reckoning.jumped_to.is_some() {
                tracing::warn!(
                    table = table.name,
                    "its newest day has jumped, so its retention holds rows back; see `ballpark status`"
                );
            }
            let is_new_undo = |it: &Arc<Revision>| it.version > snapshot.version && it.undone_load.is_some();
            let is_current = |history: &History| {
                if history.latest().reckonings.get(&table.id) != kept
                    || history.revisions(table.id).1.iter().any(is_new_undo)
                {
                    return Err(Error::transient(
                        "conflict",
                        "its retention was changed, or a load undone, meanwhile",
                    ));
                }
                Ok(())
            };
            self.catalog.commit_if(Change::Reckon { table_id: table.id, reckoning }, is_current).await?;
        }
        Ok(Some(day))
    }

    /// It begins as far back as the history goes, so that a jump is noticed though it came before the first pass.
    pub(super) async fn first_reckoning(&self, table: &Table, expiry: &Expiry) -> Result<Option<Reckoning>> {
        let (oldest, revisions) = self.catalog.referenced().revisions(table.id);
        for version in
            [oldest.version].into_iter().chain(revisions.iter().map(|it| it.version)).collect::<Vec<_>>()
        {
            let snapshot = self.catalog.at(version).await?;
            if let Some(then) = snapshot.tables.values().find(|it| it.id == table.id)
                && let Some(expiry) = Expiry::under(expiry.retention.clone(), then, expiry.today)
                && expiry.known.is_some()
            {
                let days = self.days_with_rows(&snapshot, then, &expiry, None).await?;
                let first = jumps::first_day(&days, expiry.days_kept());
                return Ok(jumps::through(days.iter().map(|it| it.0).take_while(|day| Some(*day) <= first)));
            }
        }
        Ok(None)
    }

    /// The last day up to today on which the table has a row.
    async fn newest_day(&self, snapshot: &Snapshot, table: &Table, expiry: &Expiry) -> Result<Option<i64>> {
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
        let progress = watch::Sender::default();
        let reading = exact::run(self, &plan, snapshot, exact::Asker::nobody(), &progress);
        let rows = timeout(READ_WITHIN, reading).await;
        let rows = rows.map_err(|_| Error::transient("timeout", "its days could not be read"))??;
        let days = arrow::compute::cast(rows.column(0), &DataType::Int64)?;
        let [days, counts] =
            [&days, rows.column(1)].map(|it| it.as_primitive::<Int64Type>().iter().flatten());
        Ok(days.zip(counts).collect())
    }

    /// An admin confirms the rows that the table has. A day beyond those would confirm strays that are yet to come.
    pub(crate) async fn confirmation(&self, snapshot: &Snapshot, table_id: u64, day: i64) -> Result<Change> {
        let snapshot = Snapshot { viewpoint: None, ..snapshot.clone() };
        let (mut day, mut from) = (day, snapshot.reckonings.get(&table_id).cloned());
        if let Some(table) = snapshot.tables.values().find(|table| table.id == table_id)
            && table.time_column.is_some_and(|at| table.schema.field(at).data_type().is_temporal())
            && let Some(rule) = Expiry::under(String::new(), table, day)
            && let Some(newest) = self.newest_day(&snapshot, table, &rule).await?
        {
            day = newest;
            // It comes by the days in between, since they tell the table's pace.
            if let Some(from) = from.as_mut().filter(|from| from.day + 1 < day) {
                for (day, _) in self.days_with_rows(&snapshot, table, &rule, Some(from.day + 1)).await? {
                    *from = from.moved_to(day);
                }
            }
        }
        let earlier = from.map(|from| from.moved_to(day).earlier).unwrap_or_default();
        let reckoning = Reckoning { day, earlier, jumped_to: Some(day) };
        Ok(Change::Reckon { table_id, reckoning })
    }
}

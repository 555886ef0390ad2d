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
use ballpark_catalog::{Change, History, Reckoning, Revision, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::SegmentId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::replay::counted_from;
use super::{Besides, jumps};
use crate::load::Delivery;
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
    fn of(table: &Table, today: i64) -> Option<Self> {
        Self::under(table.retention.clone()?, table, today)
    }

    fn under(retention: String, table: &Table, today: i64) -> Option<Self> {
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

    /// Roughly, and 0 for a spelling that only the planner knows.
    fn days_kept(&self) -> i64 {
        let kept = parse_interval_month_day_nano(&self.retention).unwrap_or_default();
        i64::from(kept.months) * 30 + i64::from(kept.days) + kept.nanoseconds / NANOSECONDS_IN_DAY
    }

    pub(super) fn holds_for(&self, table: &Table) -> bool {
        Self::of(table, self.today).as_ref() == Some(self)
    }
}

fn date_literal(day: i64) -> Option<String> {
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
                let Some((day, newest)) = day?.and_then(|day| Some((day, date_literal(day)?))) else {
                    return Ok(0);
                };
                let Expiry { column, retention, .. } = &expiry;
                let condition = format!("{column} < CAST({newest} - INTERVAL '{retention}' AS DATE)");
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
            None => Reckoning {
                day: self.earliest_newest_day(table, expiry).await?.unwrap_or(newest),
                ..Reckoning::default()
            },
        };
        let has_same_jump = |was: &Reckoning| *was == last && last.jumped_to == Some(newest);
        let reckoning = match &found.followed {
            _ if newest - last.day <= jumps::free_gap(expiry.days_kept()) => last.moved_to(newest),
            Some((was, mark, _)) if has_same_jump(was) && *mark == table.last_loads[0] => last,
            Some((was, _, again)) if has_same_jump(was) && Instant::now() < *again => return Ok(None),
            _ => {
                let began = Instant::now();
                let days = self.days_with_rows(snapshot, table, expiry, None).await?;
                let days = Vec::from_iter(days.into_iter().map(|(day, _)| day));
                let followed = jumps::follow(&last, &days, expiry.days_kept());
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
            let is_current = |history: &History| match history.latest().reckonings.get(&table.id) == kept {
                true => Ok(()),
                false => Err(Error::transient("conflict", "its retention was changed meanwhile")),
            };
            self.catalog.commit_if(Change::Reckon { table_id: table.id, reckoning }, is_current).await?;
        }
        Ok(Some(day))
    }

    /// The table's newest day as far back as the history goes, so that a jump is noticed though it came before the first pass.
    async fn earliest_newest_day(&self, table: &Table, expiry: &Expiry) -> Result<Option<i64>> {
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
                return Ok(jumps::first_day(&days, expiry.days_kept()));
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
    async fn days_with_rows(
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

    /// The reckoning from before a load, if only the load's days may have led that on to the day of a later expiry.
    pub(super) async fn bridged_from(
        &self,
        load: &Revision,
        expiry: &Revision,
        history: &History,
    ) -> Option<Reckoning> {
        let day = counted_from(expiry).filter(|_| load.version < expiry.version)?;
        let (before, then) =
            (self.catalog.at(load.version - 1).await.ok()?, self.catalog.at(expiry.version).await.ok()?);
        let [old, table] =
            [&before, &then].map(|it| it.tables.values().find(|table| table.id == load.table_id));
        let (old, table) = (old?, table?);
        let rule = Expiry::under(table.retention.clone()?, old, day - 1)?;
        let first = rule.known.map(|day| Reckoning { day, ..Reckoning::default() });
        let from = before.reckonings.get(&table.id).cloned().or(first)?;
        let mut spans = load.loaded.iter().filter_map(|&id| table.days_of(&*history.last_seen(id)?));
        let is_between = |(first, last)| first < day && from.day < last;
        (day - from.day > jumps::free_gap(rule.days_kept()) && spans.any(is_between)).then_some(from)
    }

    /// Whether any of these segments has a row of that day. They need not be in the catalog.
    pub(super) async fn has_row_of(&self, table: &Table, day: i64, now: &Snapshot) -> Result<bool> {
        let (Some(at), Some(first), Some(next)) =
            (table.time_column, date_literal(day), date_literal(day + 1))
        else {
            return Ok(false);
        };
        let spans_it =
            |stored: &&Arc<Stored>| table.days_of(stored).is_some_and(|(a, b)| (a..=b).contains(&day));
        let table =
            Table { segments: table.segments.iter().filter(spans_it).cloned().collect(), ..table.clone() };
        let column = quoted(table.schema.field(at).name());
        let condition = format!("{column} >= {first} AND {column} < {next}");
        let rewrite = self.plan_deletion(&table.name, Some(&condition)).await?.rewrite;
        let rewrite = rewrite.ok_or_else(|| Error::bug("a DELETE has no rows to match"))?;
        let delivery = Delivery::new(self, &self.loads.uncommitted, table.definition());
        Ok(!self.examine(&table, &rewrite, &mut HashMap::new(), now, &delivery).await?.is_empty())
    }
}

//! Deleting the rows that are older than their table's retention.
//!
//! Age is counted back from the table's newest row that is not dated after today. That row always stays, so neither a clock
//! that is ahead nor rows dated in the far future can empty a table, nor both together. The limit moves a day at a time, so
//! the segments that straddle it are corrected once a day, and the rest are dropped unread.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, date32_to_datetime};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::SegmentVersion;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Besides, correct};
use crate::amend::{Amendment, Basis, Search, same_table};
use crate::{Coordinator, exact};

/// Segments that are out of reach hold up the other tables for no longer.
const READ_WITHIN: Duration = Duration::from_secs(300);

/// All that decides which of a table's rows are due. Days are counted from 1970.
#[derive(Clone, PartialEq)]
struct Expiry {
    retention: String,
    column: String,
    units_in_a_day: i64,
    today: i64,
    /// The last day up to today on which the statistics show a row. Those of a masked segment may be of rows that are gone.
    known: Option<i64>,
    /// The segments that may have a later one: they are masked, or have rows both before and after today.
    unsure: Vec<SegmentVersion>,
}

/// By table, the newest day that was last found by reading, and for what.
#[derive(Default)]
pub(crate) struct NewestDays(Mutex<HashMap<u64, (Expiry, Option<i64>)>>);

impl Expiry {
    fn of(table: &Table, today: i64) -> Option<Self> {
        let (retention, at) = (table.retention.clone()?, table.time_column?);
        let column = table.schema.field(at);
        let units_in_a_day = if *column.data_type() == DataType::Date32 { 1 } else { MICROSECONDS_IN_DAY };
        let (mut known, mut unsure) = (None, Vec::new());
        for stored in table.segments.iter() {
            let Some((first, last)) = stored.info.columns.of(at).range else { continue };
            let (first, last) = (first.div_euclid(units_in_a_day), last.div_euclid(units_in_a_day));
            if stored.mask.is_empty() {
                known = known.max([last, first].into_iter().find(|day| *day <= today));
            }
            if first <= today && (today < last || !stored.mask.is_empty()) {
                unsure.push((last.min(today), stored.version()));
            }
        }
        let unsure = unsure.into_iter().filter(|(last, _)| Some(*last) > known).map(|(_, it)| it).collect();
        Some(Self { retention, column: quoted(column.name()), units_in_a_day, today, known, unsure })
    }
}

/// What must still be true when expired rows are deleted: the table has the same retention, and a row of the day that age was
/// counted from. Any one such row will do, so other writers need not pause.
pub(crate) struct Grounds {
    expiry: Expiry,
    /// As the search was planned on it.
    table: Arc<Table>,
    newest_rows: Search,
}

impl Grounds {
    pub(super) fn is_retention_of(&self, table: &Table) -> bool {
        let column = table.time_column.map(|at| quoted(table.schema.field(at).name()));
        table.retention.as_ref() == Some(&self.expiry.retention)
            && column.as_ref() == Some(&self.expiry.column)
    }

    /// Returns whether they hold for the basis.
    pub(super) async fn catch_up(&mut self, basis: &Basis, amendment: &Amendment<'_>) -> Result<bool> {
        same_table(&self.table, &basis.snapshot)?;
        self.newest_rows.catch_up(basis, amendment).await?;
        Ok(self.hold_for(&basis.table))
    }

    pub(super) fn hold_for(&self, table: &Table) -> bool {
        self.is_retention_of(table) && self.newest_rows.has_some_left(table)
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
                let newest = self.newest_day(&snapshot, table, &expiry, found).await?;
                let Some((newest, next)) =
                    newest.and_then(|day| date_literal(day).zip(date_literal(day + 1)))
                else {
                    return Ok(0);
                };
                let Expiry { column, retention, .. } = &expiry;
                let condition = format!("{column} < CAST({newest} - INTERVAL '{retention}' AS DATE)");
                let plan = self.plan_deletion(&table.name, Some(&condition)).await?;
                let on_that_day = format!("{column} >= {newest} AND {column} < {next}");
                let on_that_day = self.plan_deletion(&table.name, Some(&on_that_day)).await?;
                let newest_rows = Search::by_condition(&on_that_day)?.only_counting();
                let expired = Some(Grounds { expiry, table: on_that_day.table.clone(), newest_rows });
                correct(self, &plan, Besides { expired, ..Besides::default() }).await
            };
            match deleting.await {
                Ok(0) => {}
                Ok(rows) => tracing::info!(table = table.name, rows, "expired"),
                Err(error) => outcome = Err::<(), Error>(error.during(&table.name)),
            }
        }
        outcome
    }

    /// The last day up to today on which the table has a row.
    async fn newest_day(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        expiry: &Expiry,
        found: &NewestDays,
    ) -> Result<Option<i64>> {
        let Expiry { column, today, known, unsure, .. } = expiry;
        let Some(tomorrow) = date_literal(today + 1).filter(|_| !unsure.is_empty()) else {
            return Ok(*known);
        };
        if let Some((_, day)) = found.0.lock().get(&table.id).filter(|(asked, _)| asked == expiry) {
            return Ok(*day);
        }
        let since = known.and_then(date_literal).map(|day| format!(" AND {column} >= {day}"));
        let (name, since) = (quoted(&table.name), since.unwrap_or_default());
        let sql = format!("SELECT MAX({column}) FROM {name} WHERE {column} < {tomorrow}{since}");
        let plan = ballpark_plan::plan_exactly(&sql, snapshot, "it is for a retention")?;
        let progress = watch::Sender::default();
        let reading = exact::run(self, &plan, snapshot, exact::Asker::nobody(), &progress);
        let rows = timeout(READ_WITHIN, reading).await;
        let rows =
            rows.map_err(|_| Error::transient(Code::Timeout, "its newest row could not be read"))??;
        let newest = arrow::compute::cast(rows.column(0), &DataType::Int64)?;
        let newest = newest.as_primitive::<Int64Type>().iter().flatten().max();
        let day = newest.map(|it| it.div_euclid(expiry.units_in_a_day));
        found.0.lock().insert(table.id, (expiry.clone(), day));
        Ok(day)
    }
}

//! Deleting the rows that are older than their table's retention.
//!
//! Age is counted back from the table's newest row that is not dated after today. That row always stays, so neither a clock
//! that is ahead nor rows dated in the far future can empty a table, nor both together. The limit moves a day at a time, so
//! the segments that straddle it are rewritten once a day, and the rest are dropped unread.

use std::collections::HashMap;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Int64Type};
use arrow::temporal_conversions::{MICROSECONDS_IN_DAY, date32_to_datetime};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::SegmentId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Besides;
use crate::{Coordinator, exact};

/// Segments that are out of reach hold up the other tables for no longer.
const READ_WITHIN: Duration = Duration::from_secs(300);

/// All that decides which of a table's rows are due. Days are counted from 1970.
#[derive(Clone, PartialEq)]
pub(crate) struct Expiry {
    retention: String,
    column: String,
    units_in_a_day: i64,
    today: i64,
    /// The last day up to today on which the segments' statistics show a row.
    known: Option<i64>,
    /// The segments that have rows both before and after today, and so may have a later one.
    unsure: Vec<SegmentId>,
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
            known = known.max([last, first].into_iter().find(|day| *day <= today));
            if first < today && today < last {
                unsure.push(stored.info.id);
            }
        }
        if known == Some(today) {
            unsure.clear();
        }
        Some(Self { retention, column: quoted(column.name()), units_in_a_day, today, known, unsure })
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
                let newest = self.newest_day(&snapshot, table, &expiry, found).await?;
                let Some(newest) = newest.and_then(date_literal) else { return Ok(0) };
                let Expiry { column, retention, .. } = &expiry;
                let condition = format!("{column} < CAST({newest} - INTERVAL '{retention}' AS DATE)");
                let plan = self.plan_deletion(&table.name, Some(&condition)).await?;
                self.correct(&plan, Besides { expired: Some(expiry), ..Besides::default() }).await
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
        let rows = rows.map_err(|_| Error::transient("timeout", "its newest row could not be read"))??;
        let newest = arrow::compute::cast(rows.column(0), &DataType::Int64)?;
        let newest = newest.as_primitive::<Int64Type>().iter().flatten().max();
        let day = newest.map(|it| it.div_euclid(expiry.units_in_a_day));
        found.0.lock().insert(table.id, (expiry.clone(), day));
        Ok(day)
    }
}

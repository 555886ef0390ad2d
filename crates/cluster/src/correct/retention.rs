//! Deleting the rows that are older than their table's retention.
//!
//! Age is counted back from the clock or from the table's newest row, whichever is earlier. So neither a clock that jumps
//! ahead nor one row dated in the far future can empty a table. The limit moves a day at a time, so the segments that
//! straddle it are rewritten once a day, and the rest are dropped unread.

use arrow::datatypes::DataType;
use arrow::temporal_conversions::{date32_to_datetime, timestamp_us_to_datetime};
use ballpark_catalog::Table;
use ballpark_error::{Error, Result};
use ballpark_plan::quoted;

use super::Besides;
use crate::Coordinator;

impl Coordinator {
    /// A table that fails does not hold up the others.
    pub(crate) async fn expire(&self) -> Result<()> {
        let mut outcome = Ok(());
        for table in self.catalog.known().tables.values() {
            let Some(condition) = expired(table) else { continue };
            let deleting = async {
                let plan = self.plan_deletion(&table.name, Some(&condition)).await?;
                self.correct(&plan, Besides { expired: Some(condition.clone()), ..Besides::default() }).await
            };
            match deleting.await {
                Ok(0) => {}
                Ok(rows) => tracing::info!(table = table.name, rows, "expired"),
                Err(error) => outcome = Err::<(), Error>(error.during(&table.name)),
            }
        }
        outcome
    }
}

/// The condition on the rows that are due, as the table now is.
pub(super) fn expired(table: &Table) -> Option<String> {
    let (retention, at) = (table.retention.as_ref()?, table.time_column?);
    let newest =
        table.segments.iter().filter_map(|stored| Some(stored.info.columns.of(at).range?.1)).max()?;
    let column = table.schema.field(at);
    let newest = match column.data_type() {
        DataType::Date32 => date32_to_datetime(newest as i32),
        _ => timestamp_us_to_datetime(newest),
    };
    let clock = timestamp_us_to_datetime(std::time::UNIX_EPOCH.elapsed().ok()?.as_micros() as i64)?;
    let today = newest.map_or(clock, |newest| newest.min(clock)).date();
    Some(format!("{} < CAST(DATE '{today}' - INTERVAL '{retention}' AS DATE)", quoted(column.name())))
}

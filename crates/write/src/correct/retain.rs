//! An admin's statements about a retention: setting one, and confirming its newest day. Each says which days will be removed.

use std::time::Duration;

use arrow::temporal_conversions::date32_to_datetime;
use ballpark_catalog::{Change, Reckoning, Snapshot, Table};
use ballpark_error::Result;
use ballpark_plan::Write;
use tokio::time::timeout;

use super::jumps::{Days, Rule};
use super::retention::{Expiry, Found, day_of};
use crate::Writes;

/// A retention can be changed while its table's workers are out of reach.
const FORECAST_WITHIN: Duration = Duration::from_secs(10);

impl Writes {
    /// What such a statement comes to, given the days on which its table has rows. `None` for any other.
    pub async fn in_view_of_days(&self, write: &Write, snapshot: &Snapshot) -> Result<Option<Write>> {
        let Write::Define { change, outcome } = write else { return Ok(None) };
        let snapshot = &Snapshot { viewpoint: None, ..snapshot.clone() };
        Ok(match change {
            Change::Retain { table, retention: Some(retention) } => {
                let (table, rule) = (snapshot.table(table)?, Rule::of(Some(retention)));
                let forecast = self.forecast(snapshot, table, rule, snapshot.reckonings.get(&table.id)).await;
                Some(Write::Define { change: change.clone(), outcome: format!("{outcome}. {forecast}") })
            }
            Change::Reckon { table_id, reckoning } => {
                let Some(table) = snapshot.tables.values().find(|it| it.id == *table_id) else {
                    return Ok(None);
                };
                Some(self.confirmation(snapshot, table, reckoning.day).await?)
            }
            _ => None,
        })
    }

    /// Begins the count of a retention that has just been set, so that it goes by the rows that its reply has told of, and not by
    /// the next load's. If that fails, the next pass begins it.
    pub(crate) async fn begin_count(&self, change: &Change) {
        let Change::Retain { table, .. } = change else { return };
        let snapshot = self.catalog.known();
        let counting = async {
            let table = snapshot.tables.get(table).filter(|it| it.retention.is_some())?;
            let expiry = Expiry::of(table, day_of(self.cautious_time().await?))?;
            self.reckon(&snapshot, table, &expiry, &mut Found::default()).await.ok()
        };
        _ = timeout(FORECAST_WITHIN, counting).await;
    }

    /// An admin confirms the rows that the table has. A day beyond those would confirm strays that are yet to come. So one that
    /// no row precedes can only hold the count back, as a restore needs it to.
    async fn confirmation(&self, snapshot: &Snapshot, table: &Table, day: i64) -> Result<Write> {
        let (rule, table_id) = (Rule::of(table.retention.as_ref()), table.id);
        let newest = match Expiry::under(rule, table, day.min(day_of(self.clock.read()))) {
            Some(expiry) => self.newest_day(snapshot, table, &expiry).await?,
            None => None,
        };
        let Some(newest) = newest else {
            let outcome = "the table has no row up to that day, so nothing is confirmed".into();
            let change = Change::Reckon { table_id, reckoning: Reckoning::starting_on(day) };
            let is_behind = snapshot.reckonings.get(&table_id).is_some_and(|it| it.day <= day);
            return Ok(if is_behind {
                Write::Nothing { outcome }
            } else {
                Write::Define { change, outcome }
            });
        };
        let reckoning = Reckoning::confirmed_on(newest);
        let mut outcome = format!("the rows of {} up to {} are confirmed", table.name, date(newest));
        if table.retention.is_some() {
            outcome = format!("{outcome}. {}", self.forecast(snapshot, table, rule, Some(&reckoning)).await);
        }
        Ok(Write::Define { change: Change::Reckon { table_id, reckoning }, outcome })
    }

    async fn forecast(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        rule: Rule,
        from: Option<&Reckoning>,
    ) -> String {
        let reading = async {
            let expiry = Expiry::under(rule, table, day_of(self.cautious_time().await?))?;
            self.days_with_rows(snapshot, table, &expiry, None).await.ok()
        };
        if let Ok(Some(days)) = timeout(FORECAST_WITHIN, reading).await {
            return in_words(rule, from, &days);
        }
        let newest = table.segments.iter().filter_map(|it| Some(table.days_of(it)?.1)).max();
        match newest.and_then(|newest| rule.limit(newest.min(day_of(self.clock.read())))) {
            Some(limit) => {
                format!(
                    "Its days could not be read now. At most, the rows before {} will be removed.",
                    date(limit)
                )
            }
            None => in_words(rule, None, &[]),
        }
    }
}

fn in_words(rule: Rule, from: Option<&Reckoning>, days: &Days) -> String {
    let gap = format!("gap of over {} {}", rule.max_gap, if rule.max_gap == 1 { "day" } else { "days" });
    let Some(count) = rule.reckon(from, days).filter(|_| !days.is_empty()) else {
        return format!("No rows will be removed yet. It will be held at any {gap}.");
    };
    let due_from = |day| {
        let limit = rule.limit(day).unwrap_or(i64::MIN);
        let due = &days[..days.partition_point(|(day, _)| *day < limit)];
        let (Some((first, _)), Some((last, _))) = (due.first(), due.last()) else { return "no rows".into() };
        let rows: i64 = due.iter().map(|(_, rows)| rows).sum();
        format!(
            "the days {} to {} ({rows} {})",
            date(*first),
            date(*last),
            if rows == 1 { "row" } else { "rows" }
        )
    };
    let now = format!("It counts back from {}, and will remove {}.", date(count.day), due_from(count.day));
    match count.jumped_to {
        Some(newest) => format!(
            "{now} It is held there by a {gap}. SET (newest_day = '{}') would remove {}.",
            date(newest),
            due_from(newest)
        ),
        None => format!("{now} It will be held at any {gap}."),
    }
}

fn date(day: i64) -> String {
    let date = day.try_into().ok().and_then(date32_to_datetime);
    date.map_or_else(|| format!("day {day}"), |it| it.date().to_string())
}

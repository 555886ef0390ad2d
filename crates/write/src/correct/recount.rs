//! What a retention would have done without a load that is being undone.
//!
//! The load's days may have led the reckoning across a gap. So that is worked out again, from where it stood before the load:
//! over the days of the other rows, and over the jumps that an admin has confirmed since, as long as those still have rows.

use std::sync::Arc;

use ballpark_catalog::{History, Reckoning, Revision, Snapshot, Stored, Table};
use ballpark_error::Result;
use ballpark_plan::Rewrite;
use ballpark_sql::quoted;

use super::jumps::Rule;
use super::retention::{Expiry, on_day};
use crate::Writes;
use crate::amend::Search;

/// A reckoning as it would have been at a version.
#[derive(Clone)]
pub(super) struct Reckoned {
    version: u64,
    pub reckoning: Reckoning,
}

impl Writes {
    /// The reckoning from before a load, if the load's days may have led that on to this `day`.
    pub(super) async fn led_on_from(
        &self,
        load: &Revision,
        (rule, day): (Rule, i64),
        history: &History,
    ) -> Result<Option<Reckoned>> {
        let before = self.catalog.at(load.version - 1).await?;
        let Some(table) = before.tables.values().find(|table| table.id == load.table_id) else {
            return Ok(None);
        };
        let kept = before.reckonings.get(&table.id);
        // No pass may have seen the table as it was just then.
        let from = match Expiry::under(rule, table, day) {
            Some(expiry) if kept.is_none_or(|it| !rule.is_established(it)) => {
                rule.reckon(kept, &self.days_with_rows(&before, table, &expiry, None).await?)
            }
            _ => kept.cloned(),
        };
        let mut spans = load.loaded.iter().filter_map(|&id| table.days_of(&*history.last_seen(id)?));
        let from =
            from.filter(|from| from.day < day && spans.any(|(first, last)| first <= day && from.day < last));
        Ok(from.map(|reckoning| Reckoned { version: before.version, reckoning }))
    }

    /// The same, if that is further behind the `day` of this later expiry than its table may move at once.
    pub(super) async fn bridged_from(
        &self,
        load: &Revision,
        (expiry, day): (&Revision, i64),
        history: &History,
    ) -> Result<Option<Reckoned>> {
        let Some(rule) = self.rule_of(expiry).await else { return Ok(None) };
        let from = self.led_on_from(load, (rule, day), history).await?;
        Ok(from.filter(|from| day - from.reckoning.day > rule.max_gap))
    }

    async fn rule_of(&self, expiry: &Revision) -> Option<Rule> {
        let then = self.catalog.at(expiry.version).await.ok()?;
        let table = then.tables.values().find(|table| table.id == expiry.table_id)?;
        Some(Rule::of(Some(table.retention.as_ref()?)))
    }

    /// Takes it on to a later version, over each jump that was confirmed meanwhile to days of which these segments have a row.
    pub(super) async fn over_confirmed_jumps(
        &self,
        Reckoned { version: since, mut reckoning }: Reckoned,
        version: u64,
        table: &Table,
        now: &Snapshot,
    ) -> Result<Reckoning> {
        let mut before = self.catalog.at(since).await?;
        for version in since + 1..=version {
            let after = self.catalog.at(version).await?;
            let [old, new] = [&before, &after].map(|it| it.reckonings.get(&table.id));
            if let Some(new) = new.filter(|new| old != Some(new) && new.is_just_confirmed())
                && let Some(day) = self.still_confirmed((&after, new.day), table, now).await?
            {
                reckoning = new.moved_to(day);
            }
            before = after;
        }
        Ok(reckoning)
    }

    /// The last day that these segments have of the run that ended with a `day` that was confirmed `then`. The rows before that
    /// run may be strays, which the admin did not mean.
    async fn still_confirmed(
        &self,
        (then, day): (&Snapshot, i64),
        table: &Table,
        now: &Snapshot,
    ) -> Result<Option<i64>> {
        if self.has_row_of(table, day, now).await? {
            return Ok(Some(day));
        }
        let Some(was) = then.tables.values().find(|it| it.id == table.id) else { return Ok(None) };
        let rule = Rule::of(was.retention.as_ref().or(table.retention.as_ref()));
        let [Some(expiry_then), Some(expiry)] = [&**was, table].map(|it| Expiry::under(rule, it, day)) else {
            return Ok(None);
        };
        let confirmed = self.days_with_rows(then, was, &expiry_then, None).await?;
        let Some(start) = rule.start_of_last_run(&confirmed) else { return Ok(None) };
        let left = self.days_with_rows(&supposing(table, now), table, &expiry, Some(start)).await?;
        Ok(left.last().map(|(day, _)| *day))
    }

    /// An expiry that counted from this `day`, as it would have been for these segments. `from` is where the reckoning is known
    /// to have been without the load, if the load may have led it on.
    pub(super) async fn recounted(
        &self,
        (expiry, day): (&Revision, i64),
        from: Option<Reckoned>,
        table: &Table,
        now: &Snapshot,
    ) -> Result<(Reckoned, Option<Rewrite>)> {
        let version = expiry.version;
        let from = match from {
            Some(from) => self.over_confirmed_jumps(from, version, table, now).await?,
            None => {
                let kept = self.catalog.at(version).await?.reckonings.get(&table.id).cloned();
                kept.unwrap_or(Reckoning::starting_on(day))
            }
        };
        let Some(again) = self.rule_of(expiry).await.and_then(|rule| Expiry::under(rule, table, day)) else {
            return Ok((Reckoned { version, reckoning: from }, None));
        };
        let days = self.days_with_rows(&supposing(table, now), table, &again, None).await?;
        let reckoning = again.rule.reckon(Some(&from.moved_to(from.day.min(day))), &days).unwrap_or(from);
        let rewrite = match again.due_on(reckoning.day) {
            Some(condition) => Some(self.plan_deletion(&table.name, Some(&condition)).await?.rewrite),
            None => None,
        };
        Ok((Reckoned { version, reckoning }, rewrite))
    }

    /// Whether any of these segments has a row of that day. They need not be in the catalog.
    pub(super) async fn has_row_of(&self, table: &Table, day: i64, now: &Snapshot) -> Result<bool> {
        let column = table.time_column.map(|at| quoted(table.schema.field(at).name()));
        let Some(condition) = column.and_then(|column| on_day(&column, day)) else { return Ok(false) };
        let spans_it =
            |stored: &&Arc<Stored>| table.days_of(stored).is_some_and(|(a, b)| (a..=b).contains(&day));
        let table =
            Table { segments: table.segments.iter().filter(spans_it).cloned().collect(), ..table.clone() };
        let rewrite = self.plan_deletion(&table.name, Some(&condition)).await?.rewrite;
        let (mut search, delivery) =
            (Search::by_rewrite(&table, &rewrite)?, self.delivery(table.definition()));
        search.look(&Arc::new(table), now, &delivery).await?;
        Ok(search.count() > 0)
    }
}

/// A snapshot in which the table has these segments.
fn supposing(table: &Table, now: &Snapshot) -> Snapshot {
    let mut supposed = now.without_projections();
    // The table's marks stand for other rows.
    supposed
        .tables
        .insert(table.name.clone(), Arc::new(Table { last_loads: rand::random(), ..table.clone() }));
    supposed
}

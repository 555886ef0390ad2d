//! What a retention would have done without a load that is being undone.
//!
//! The load's days may have led the reckoning across a gap. So that is worked out again, from where it stood before the load:
//! over the days of the other rows, and over the jumps that an admin has confirmed since, as long as those still have rows.

use std::collections::HashMap;
use std::sync::Arc;

use ballpark_catalog::{History, Reckoning, Revision, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_plan::Rewrite;
use ballpark_sql::quoted;

use super::jumps;
use super::retention::{Expiry, date_literal};
use crate::Coordinator;
use crate::load::Delivery;

/// A reckoning as it would have been at a version.
#[derive(Clone)]
pub(super) struct Reckoned {
    version: u64,
    pub reckoning: Reckoning,
}

impl Coordinator {
    /// The reckoning from before a load, if the load's days may have led that on to this `day`.
    pub(super) async fn led_on_from(
        &self,
        load: &Revision,
        day: i64,
        history: &History,
    ) -> Result<Option<Reckoned>> {
        let before = self.catalog.at(load.version - 1).await?;
        let Some(table) = before.tables.values().find(|table| table.id == load.table_id) else {
            return Ok(None);
        };
        let from = match before.reckonings.get(&table.id) {
            Some(kept) => Some(kept.clone()),
            None => self.reckoning_before_any_pass(&before, table, day - 1).await?,
        };
        let mut spans = load.loaded.iter().filter_map(|&id| table.days_of(&*history.last_seen(id)?));
        let from =
            from.filter(|from| from.day < day && spans.any(|(first, last)| first <= day && from.day < last));
        Ok(from.map(|reckoning| Reckoned { version: before.version, reckoning }))
    }

    async fn reckoning_before_any_pass(
        &self,
        snapshot: &Snapshot,
        table: &Table,
        latest: i64,
    ) -> Result<Option<Reckoning>> {
        let rule = Expiry::under(table.retention.clone().unwrap_or_default(), table, latest);
        let Some(rule) = rule else { return Ok(None) };
        let Some(first) = self.first_reckoning(table, &rule).await? else { return Ok(None) };
        let days = self.days_with_rows(snapshot, table, &rule, None).await?;
        Ok(Some(jumps::reckon(&first, &days, rule.days_kept())))
    }

    /// The same, if that is further behind the `day` of this later expiry than any table may move at once.
    pub(super) async fn bridged_from(
        &self,
        load: &Revision,
        (expiry, day): (&Revision, i64),
        history: &History,
    ) -> Result<Option<Reckoned>> {
        let Some(rule) = self.table_of(expiry).await.and_then(|then| Expiry::of(&then, day)) else {
            return Ok(None);
        };
        let from = self.led_on_from(load, day, history).await?;
        Ok(from.filter(|from| day - from.reckoning.day > jumps::free_gap(rule.days_kept())))
    }

    async fn table_of(&self, revision: &Revision) -> Option<Arc<Table>> {
        let then = self.catalog.at(revision.version).await.ok()?;
        then.tables.values().find(|table| table.id == revision.table_id).cloned()
    }

    /// Takes it on to a later version, over each jump that was confirmed meanwhile to a day of which these segments have a row.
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
                && self.has_row_of(table, new.day, now).await?
            {
                reckoning = reckoning.moved_to(new.day);
            }
            before = after;
        }
        Ok(reckoning)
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
                kept.unwrap_or(Reckoning { day, ..Reckoning::default() })
            }
        };
        let retention = self.table_of(expiry).await.and_then(|then| then.retention.clone());
        let Some(rule) = retention.and_then(|retention| Expiry::under(retention, table, day)) else {
            return Ok((Reckoned { version, reckoning: from }, None));
        };
        let mut supposed = now.without_projections();
        // The table's marks stand for other rows.
        supposed
            .tables
            .insert(table.name.clone(), Arc::new(Table { last_loads: rand::random(), ..table.clone() }));
        let days = self.days_with_rows(&supposed, table, &rule, None).await?;
        let reckoning = jumps::reckon(&from.moved_to(from.day.min(day)), &days, rule.days_kept());
        let rewrite = match rule.due_on(reckoning.day) {
            Some(condition) => self.plan_deletion(&table.name, Some(&condition)).await?.rewrite,
            None => None,
        };
        Ok((Reckoned { version, reckoning }, rewrite))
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

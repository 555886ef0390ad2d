//! Running a statement whose changes a query gives, until they land.

use std::borrow::Cow;
use std::sync::Arc;

use ballpark_catalog::Table;
use ballpark_error::{Code, Error, Result};
use ballpark_plan::{MergePlan, Write};
use ballpark_scheduler::pool::blocking;
use ballpark_write::amend::{Amendment, Terms};
use ballpark_write::keys::{Merge, upsert_as_read};

use super::run::Run;

/// A statement that has more changes than seemed likely is run again, with room for so many times as many.
const MORE_CHANGES: usize = 32;

impl Run {
    pub(super) async fn changes_of(
        &mut self,
        plan: &MergePlan,
        has_client: impl Fn() -> bool,
    ) -> Result<Merge> {
        let mut most = plan.unlikely_changes();
        loop {
            let query = most.map_or_else(|| Ok(plan.changes.clone()), |most| plan.changes_up_to(most))?;
            let (changes, plan) = (self.select(&query, &has_client).await?, plan.clone());
            let are_all = most.is_none_or(|most| changes.num_rows() < most);
            // Some of the changes are enough to show that they contradict each other.
            let merge = blocking(move || Merge::of(plan, changes)).await?;
            if are_all {
                return Ok(merge);
            }
            most = most.and_then(|most| most.checked_mul(MORE_CHANGES));
        }
    }

    /// For a MERGE, or an upsert that reads its own table. Returns how many rows it has changed.
    pub(super) async fn amend(
        &mut self,
        write: &Write,
        table: &Arc<Table>,
        terms: Terms,
        has_client: impl Fn() -> bool,
    ) -> Result<u64> {
        let (engine, mut write, mut is_stale) = (self.engine.clone(), Cow::Borrowed(write), false);
        let mut amendment = Amendment::new(&engine, table, terms);
        let outcome = async {
            loop {
                let basis = amendment.basis().await?;
                if basis.is_repeat {
                    return Ok(amendment
                        .try_commit(&basis, |_, _| true)
                        .await?
                        .map_or(0, |earlier| earlier.rows));
                }
                if std::mem::replace(&mut is_stale, true) {
                    write = Cow::Owned(self.plan_write_again(&basis.snapshot).await?);
                }
                let landed = match &*write {
                    Write::Merge(plan) => {
                        let merge = self.changes_of(plan, &has_client).await?;
                        merge.commit(&mut amendment, self.snapshot.version).await?
                    }
                    Write::Upsert(plan) => {
                        let rows = self.select(&plan.rows, &has_client).await?;
                        upsert_as_read(plan, &rows, &mut amendment).await?
                    }
                    _ => {
                        return Err(Error::user(
                            Code::TableChanged,
                            "the table was dropped or altered meanwhile",
                        ));
                    }
                };
                if let Some(rows) = landed {
                    return Ok(rows);
                }
                amendment.note_overtaken()?;
            }
        }
        .await;
        amendment.clear_away().await;
        outcome
    }
}

//! Running a statement whose changes a query gives, until they land.

use ballpark_error::{Code, Error, Result};
use ballpark_plan::{MergePlan, Write};
use ballpark_scheduler::pool::blocking;
use ballpark_write::amend::{Amendment, Terms};
use ballpark_write::keys::Merge;

use super::run::Run;

impl Run {
    pub(super) async fn changes_of(
        &mut self,
        plan: &MergePlan,
        has_client: impl Fn() -> bool,
    ) -> Result<Merge> {
        let (changes, plan) = (self.select(&plan.changes, has_client).await?, plan.clone());
        blocking(move || Merge::of(plan, changes)).await
    }

    /// Returns how many rows it has changed.
    pub(super) async fn merge(
        &mut self,
        plan: &MergePlan,
        terms: Terms,
        has_client: impl Fn() -> bool,
    ) -> Result<u64> {
        let (engine, mut plan, mut is_stale) = (self.engine.clone(), plan.clone(), false);
        let terms = Terms { bars_earlier_rows: true, ..terms };
        let mut amendment = Amendment::new(&engine, &plan.table, terms);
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
                    plan = match self.plan_write_again(&basis.snapshot).await? {
                        Write::Merge(plan) => plan,
                        _ => {
                            return Err(Error::user(
                                Code::TableChanged,
                                "the table was dropped or altered meanwhile",
                            ));
                        }
                    };
                }
                let merge = self.changes_of(&plan, &has_client).await?;
                if let Some(rows) = merge.commit(&mut amendment, self.snapshot.version).await? {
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

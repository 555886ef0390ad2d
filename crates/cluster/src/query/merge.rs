//! Running a statement whose changes a query gives, until they land.

use ballpark_error::{Code, Error, Result};
use ballpark_plan::{MergePlan, Write};

use super::run::Run;
use crate::Cancellation;
use crate::amend::{Amendment, Terms};
use crate::copies::blocking;
use crate::keys::Merge;

impl Run {
    /// Returns how many rows it has changed.
    pub(super) async fn merge(
        &mut self,
        plan: &MergePlan,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool,
    ) -> Result<u64> {
        let (coordinator, mut plan, mut is_stale) = (self.coordinator.clone(), plan.clone(), false);
        let terms = Terms { bars_earlier_rows: true, ..self.terms(&plan.table.name, cancellation) };
        let mut amendment = Amendment::new(&*coordinator, &plan.table, terms);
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
                let changes = self.select(&plan.changes, &has_client).await?;
                let planned = plan.clone();
                let merge = blocking(move || Merge::of(planned, changes)).await?;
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

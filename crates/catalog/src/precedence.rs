//! Letting a correction through that keeps being overtaken.
//!
//! Any load refuses a correction that began before it, so steady loads could do that for ever. A correction may therefore claim
//! its table in the log. Every coordinator then holds back that table's other changes, for a time that it counts on its own clock.

use std::time::Instant;

use imbl::HashMap;

use crate::{Change, History, Publication, Replacement, Snapshot};

/// By table id, the mark of the correction that goes first, and until when.
#[derive(Clone, Default)]
pub(crate) struct Precedence(HashMap<u64, (u64, Instant)>);

impl Precedence {
    pub fn note(&mut self, change: &Change) {
        match change {
            Change::Precedence { table_id, mark, lasts } => {
                self.0.retain(|_, (_, until)| Instant::now() < *until);
                self.0.insert(*table_id, (*mark, Instant::now() + *lasts));
            }
            Change::Correct { correction, .. } => _ = self.0.remove(&correction.table_id),
            Change::Write(write) => _ = self.0.remove(&write.table_id),
            _ => {}
        }
    }

    /// A transaction goes or waits as a whole. Of the claims on its tables the one that ends last decides, so that two
    /// claimants never wait for each other.
    pub fn holds_back(&self, change: &Change, now: &Snapshot) -> bool {
        let claims = change.parts().iter().filter_map(|part| match part {
            Change::Load { table, .. } | Change::Publish(Publication { table, .. }) => {
                self.claim_on(now.tables.get(&table.name)?.id)
            }
            Change::ReplaceTable(it) => self.claim_on(now.tables.get(&it.table.name)?.id),
            Change::Write(write) => self.claim_on(write.table_id),
            Change::Alter(alteration) => self.claim_on(alteration.table_id),
            Change::Replace(Replacement { table_id, .. }) | Change::Precedence { table_id, .. } => {
                self.claim_on(*table_id)
            }
            Change::Correct { correction, .. } => self.claim_on(correction.table_id),
            _ => None,
        });
        let own = change.parts().iter().find_map(|part| match part {
            Change::Correct { correction, .. } => Some(correction.mark),
            Change::Write(write) => Some(write.mark),
            Change::Precedence { mark, .. } => Some(*mark),
            _ => None,
        });
        claims.max_by_key(|(_, until)| *until).is_some_and(|(mark, _)| own != Some(mark))
    }

    fn claim_on(&self, table_id: u64) -> Option<(u64, Instant)> {
        self.0.get(&table_id).copied().filter(|(_, until)| Instant::now() < *until)
    }
}

impl History {
    /// Whether the table's changes are waiting for the correction with this mark.
    pub fn is_claimed_by(&self, table_id: u64, mark: u64) -> bool {
        self.precedence.claim_on(table_id).is_some_and(|(its, _)| its == mark)
    }
}

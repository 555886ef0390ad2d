//! Letting a correction through that keeps being overtaken.
//!
//! Any load refuses a correction that began before it, so steady loads could do that for ever. A correction may therefore claim
//! its table in the log. Every coordinator then holds back that table's other changes, for a time that it counts on its own clock.

use std::time::Instant;

use imbl::HashMap;

use crate::{Change, Publication, Snapshot};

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
            _ => {}
        }
    }

    pub fn holds_back(&self, change: &Change, now: &Snapshot) -> bool {
        change.parts().iter().any(|part| {
            let (table_id, own) = match part {
                Change::Load { table, .. } | Change::Publish(Publication { table, .. }) => {
                    (now.tables.get(&table.name).map(|table| table.id), None)
                }
                Change::Replace { table_id, .. } => (Some(*table_id), None),
                Change::Correct { correction, .. } => (Some(correction.table_id), Some(correction.mark)),
                Change::Precedence { table_id, mark, .. } => (Some(*table_id), Some(*mark)),
                _ => return false,
            };
            let claim = table_id.and_then(|id| self.0.get(&id));
            claim.is_some_and(|(mark, until)| own != Some(*mark) && Instant::now() < *until)
        })
    }
}

//! Which of a table's past changes still stand, and what that asks of a writer for the sake of a later undo.

use std::sync::Arc;

use ballpark_catalog::{History, Revision, Table};

/// Begins the record of an expiry. No other record begins so.
pub(crate) const EXPIRY: [u8; 10] = [0xfe; 10];

/// The day that an expiry counted back from, and the rest of its record.
pub(crate) fn split_expiry(record: &[u8]) -> Option<(i64, &[u8])> {
    postcard::take_from_bytes(record.strip_prefix(&EXPIRY)?).ok()
}

/// `None` unless the revision is an expiry.
pub(crate) fn counted_from(revision: &Revision) -> Option<i64> {
    Some(split_expiry(revision.rewrite.as_ref()?)?.0)
}

/// Whether the table has had a load that replaces rows, or an expiry, that may yet be undone.
pub(crate) fn may_get_rows_back(history: &History, table: &Table) -> bool {
    let took_rows =
        |it: &Arc<Revision>| it.load_id.is_some() && it.rewrite.is_some() || counted_from(it).is_some();
    // A feed makes the history long, and seldom has an undo.
    match history.revisions_after(table.id, 0).find(|it| took_rows(it) || it.undone_load.is_some()) {
        Some(newest) if newest.undone_load.is_some() => {
            standing(&history.revisions(table.id).1).iter().any(took_rows)
        }
        newest => newest.is_some(),
    }
}

/// Whether rows may have come back to the table after this version.
pub(crate) fn has_had_an_undo(history: &History, table: &Table, since: u64) -> bool {
    history.revisions_after(table.id, since).any(|it| it.undone_load.is_some())
}

/// Leaves out each load that one of these has undone, and that undo too.
pub fn standing(revisions: &[Arc<Revision>]) -> Vec<Arc<Revision>> {
    let mut standing: Vec<Arc<Revision>> = Vec::new();
    for revision in revisions {
        let undone = revision.undone_load.as_ref();
        match undone.and_then(|id| standing.iter().rposition(|load| load.load_id.as_ref() == Some(id))) {
            Some(at) => drop(standing.remove(at)),
            None => standing.push(revision.clone()),
        }
    }
    standing
}

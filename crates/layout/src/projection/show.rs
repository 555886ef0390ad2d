//! SHOW PROJECTIONS.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use ballpark_catalog::{Projection, Snapshot};
use ballpark_error::Result;
use itertools::Itertools;

use super::demand::Report;
use super::refresh::pending_rows;
use crate::stored::{LaidOut, SideFileReport};

const JOIN_REASON: &str = "its partner is too large for every worker";

/// Those whose sources the snapshot's viewer may all read, and then the joins that lie in side files.
pub fn show(snapshot: &Snapshot, demand: &Report, side_files: &SideFileReport) -> Result<RecordBatch> {
    let joins = &side_files.joins;
    let size = |it: &Projection| size_of_projection(it, snapshot, side_files);
    let is_seen = |it: &&Arc<Projection>| it.definition.sources().all(|table| snapshot.may_read(table));
    let seen = || snapshot.projections.values().filter(is_seen);
    let texts = |of: &dyn Fn(&Projection) -> String, of_join: fn(&LaidOut) -> String| -> ArrayRef {
        Arc::new(StringViewArray::from_iter_values(seen().map(|it| of(it)).chain(joins.iter().map(of_join))))
    };
    let numbers = |of: &dyn Fn(&Projection) -> u64, of_join: fn(&LaidOut) -> u64| -> ArrayRef {
        let all = seen().map(|it| of(it)).chain(joins.iter().map(of_join));
        Arc::new(Int64Array::from_iter_values(all.map(|number| number as i64)))
    };
    let columns = [
        ("name", texts(&|it| it.name.clone(), |it| it.name.clone())),
        ("state", texts(&|it| state(it, snapshot), |it| format!("laid out: {}%", (100.0 * it.share) as u32))),
        ("rows", numbers(&|it| size(it).0, |it| it.rows)),
        ("bytes", numbers(&|it| size(it).1, |it| it.bytes)),
        ("reads", numbers(&|it| demand.reads.get(&it.name).copied().unwrap_or(0), |it| it.reads)),
        (
            "reason",
            texts(&|it| it.reason.clone().unwrap_or("an admin created it".into()), |_| JOIN_REASON.into()),
        ),
        ("definition", texts(&|it| ballpark_plan::spelled(&it.definition), |it| it.definition.clone())),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))?)
}

/// Its rows, and the bytes of one copy.
pub(super) fn size_of_projection(
    projection: &Projection,
    snapshot: &Snapshot,
    side_files: &SideFileReport,
) -> (u64, u64) {
    match &snapshot.tables[&projection.definition.table] {
        table if projection.definition.is_dealt() => (table.rows(), side_files.dealt_bytes(table)),
        _ => (projection.stored.rows(), projection.stored.bytes()),
    }
}

fn state(projection: &Projection, snapshot: &Snapshot) -> String {
    if let Some(join) = projection.broken_join.map(|join| &projection.definition.joins[join]) {
        let keys = join.keys.iter().map(|(_, inner)| inner).join(", ");
        return format!("unusable: several rows of {} have the same {keys}", join.table);
    }
    match (projection.stored.rows(), pending_rows(projection, snapshot)) {
        _ if projection.is_current() => "current".into(),
        (held, pending) => format!("building: {}%", (100 * held / (held + pending).max(1)).min(99)),
    }
}

//! SHOW PROJECTIONS.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use ballpark_catalog::{Projection, Snapshot};
use ballpark_error::Result;
use itertools::Itertools;

use super::demand::Report;
use super::refresh::pending_rows;

/// Those whose sources the snapshot's viewer may all read.
pub(crate) fn show(snapshot: &Snapshot, demand: &Report) -> Result<RecordBatch> {
    let is_seen = |it: &&Arc<Projection>| it.definition.sources().all(|table| snapshot.may_read(table));
    let seen = || snapshot.projections.values().filter(is_seen);
    let texts = |of: &dyn Fn(&Projection) -> String| -> ArrayRef {
        Arc::new(StringViewArray::from_iter_values(seen().map(|it| of(it))))
    };
    let numbers = |of: &dyn Fn(&Projection) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(seen().map(|it| of(it) as i64)))
    };
    let columns = [
        ("name", texts(&|it| it.name.clone())),
        ("state", texts(&|it| state(it, snapshot))),
        ("rows", numbers(&|it| it.stored.rows())),
        ("bytes", numbers(&|it| it.stored.bytes())),
        ("reads", numbers(&|it| demand.reads.get(&it.name).copied().unwrap_or(0))),
        ("reason", texts(&|it| it.reason.clone().unwrap_or("an admin created it".into()))),
        ("definition", texts(&|it| ballpark_plan::spelled(&it.definition))),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(columns.map(|(name, values)| (name, values, true)))?)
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

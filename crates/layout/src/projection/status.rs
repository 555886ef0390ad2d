//! What is laid out, for `ballpark status` and the metrics.

use ballpark_catalog::Snapshot;
use ballpark_transport::Peers;
use serde::{Deserialize, Serialize};

use super::refresh::pending_rows;
use super::show::size_of_projection;

/// A projection, or a join that lies in side files.
#[derive(Debug, Serialize, Deserialize)]
pub struct LayoutStatus {
    pub name: String,
    /// How much of it has been built, from 0 to 1.
    pub share: f64,
    /// Of one copy.
    pub bytes: u64,
}

/// Those whose sources may all be read, by the one who sees this snapshot.
pub async fn layouts(peers: &Peers, snapshot: &Snapshot) -> Vec<LayoutStatus> {
    let side_files = crate::stored::laid_out(peers, snapshot).await;
    let joins = side_files.joins.iter().map(|it| LayoutStatus {
        name: it.name.clone(),
        share: it.share,
        bytes: it.bytes,
    });
    let projections = snapshot.projections.values();
    let seen = projections.filter(|it| it.definition.sources().all(|table| snapshot.may_read(table)));
    let projections = seen.map(|it| {
        let (held, pending) = (it.stored.rows(), pending_rows(it, snapshot).max(1));
        let share = if it.is_current() { 1.0 } else { held as f64 / (held + pending) as f64 };
        LayoutStatus { name: it.name.clone(), share, bytes: size_of_projection(it, snapshot, &side_files).1 }
    });
    projections.chain(joins).collect()
}

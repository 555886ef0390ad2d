//! Rows on their way into segments that are on enough hosts. Loads, corrections, compactions and projections all come this way.
//!
//! - `turns`: which loads may hold rows in a coordinator's memory.
//! - `route`, `select`: sorting rows by partition, from a client or from an exact query.
//! - `spool`, `spooled`, `leases`: where they wait, on the disk of a coordinator or of many workers.
//! - `build`, `mask`, `moves`: a worker makes segments and mask files of them.
//! - `delivery`: having that done, spreading the copies, and committing them.
//! - `lateness`: when a step has taken so long that it is also begun elsewhere.
//! - `digest`, `receipt`: telling a repeated load from another.

mod build;
mod delivery;
mod digest;
mod lateness;
mod leases;
mod mask;
mod moves;
mod receipt;
mod route;
mod select;
#[cfg(test)]
mod simulation;
mod spool;
mod spooled;
mod turns;

use std::sync::Arc;

use ballpark_transport::Router;

pub(crate) use self::build::routes as worker_routes;
pub use self::build::{Build, Builds, Changed, Source, stretch_rows};
pub use self::delivery::{Added, Delivery, Spared, Uncommitted};
pub use self::digest::{FORMER_NAME, digest};
pub use self::lateness::{LOOK_EVERY, Laggards, Pace, hedge_of};
pub use self::leases::{Shares, Spooler};
pub use self::mask::{BuildMask, MaskSource};
pub use self::moves::FindLateDeletions;
pub use self::receipt::{Identity, Loaded};
pub(crate) use self::route::small_load_rows;
pub use self::route::{blocks, digest_of, own_strings, split};
pub use self::select::Destination;
pub use self::spool::{Spool, from_ipc, to_ipc};
pub use self::turns::{Turn, Turns, within_memory};
use crate::Replication;

pub(crate) fn coordinator_routes(router: Router, replication: &Arc<Replication>) -> Router {
    let router = spooled::relay_routes(router, replication);
    spool::routes(router, &replication.spooler.spools, &replication.disk)
}

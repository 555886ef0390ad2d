//! The workers' side of [stored edges](ballpark_execute::stored): joins whose partner's values lie in side files.
//!
//! Side files are a worker's own cache. The catalog knows nothing of them, no write waits for them, and no answer
//! depends on which there are. A worker lays out what its own tasks read, and asks a coordinator what has changed.
//!
//! ```text
//! terms      what a coordinator tells the workers
//! join       what names a side file, and seeking keys for a thread that computes
//! history    on a coordinator: the keys that each change of a table touched
//! follow     on a worker: the log of those
//! wishes     which segment to lay out next
//! consent    when that may be done, so that a cancel stops it
//! folder     what a worker keeps, within the budget
//! read       a task's columns
//! deal       a task's dealt segments, whose side files lie in the same folder
//! lay_out    the background work
//! forward    sending new files to a segment's other holders
//! show       what SHOW PROJECTIONS says of it all
//! ```

mod consent;
mod deal;
mod folder;
mod follow;
mod forward;
mod history;
mod join;
mod lay_out;
mod read;
mod show;
mod terms;
mod wishes;

use std::sync::Arc;

use ballpark_transport::Router;

pub(crate) use self::consent::WishingWorkers;
pub(crate) use self::deal::{Dealer, Dealing};
pub(crate) use self::folder::StoredEdges;
pub(crate) use self::history::{KnownChanges, coordinator_routes};
pub(crate) use self::join::LazyHoldings;
pub(crate) use self::lay_out::{distrust, keep_laid_out};
pub(crate) use self::read::Reader;
pub(crate) use self::show::{LaidOut, SideFileReport, laid_out};
pub(crate) use self::terms::Terms;
use crate::WorkerNode;

pub(crate) fn worker_routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let router = node.stored.consent.clone().routes(router);
    forward::routes(show::routes(history::worker_routes(router, node), node), node)
}

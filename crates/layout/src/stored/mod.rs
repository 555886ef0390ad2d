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
//! wishes     which segments to lay out next
//! consent    when that may be done, so that a cancel stops it
//! claims     which of a segment's holders lays it out
//! folder     what a worker keeps, within the budget
//! read       a task's columns
//! deal       a task's dealt segments, and making their side files, which lie in the same folder
//! by_value   the same rows in the order of a column that is often searched
//! lay_out    the background work
//! forward    sending new files to a segment's other holders
//! arrivals   the segments whose files are yet to be fetched
//! fetch      getting files from a segment's other holders
//! carry      making a compaction's new files from the old
//! show       what SHOW PROJECTIONS says of it all
//! ```

mod arrivals;
mod by_value;
mod carry;
mod claims;
mod consent;
mod deal;
mod fetch;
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

pub(crate) use self::by_value::keep_ordered;
pub use self::by_value::{best_key, order_by_value};
pub use self::consent::WishingWorkers;
pub(crate) use self::deal::Dealing;
pub use self::deal::{Dealer, columns_dealt};
pub(crate) use self::folder::StoredEdges;
pub(crate) use self::history::KnownChanges;
pub use self::history::coordinator_routes;
pub use self::join::{LazyHoldings, remote_columns};
pub use self::lay_out::distrust;
pub(crate) use self::lay_out::keep_laid_out;
pub use self::read::Reader;
pub use self::show::laid_out;
pub(crate) use self::show::{LaidOut, SideFileReport};
pub use self::terms::Terms;
use crate::LayoutStore;

pub fn worker_routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let router = node.stored.claims.clone().routes(node.stored.consent.routes(router));
    let router = carry::routes(fetch::routes(router, node), node);
    forward::routes(show::routes(history::worker_routes(router, node), node), node)
}

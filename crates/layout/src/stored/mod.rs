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
//! finishing  letting that go on once a query has ended uncancelled
//! claims     which of a segment's holders lays it out
//! budget     what side files may take
//! folder     what a worker keeps, within that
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
mod budget;
mod by_value;
mod carry;
mod claims;
mod deal;
mod fetch;
mod finishing;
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

pub(crate) use self::budget::KnownHoldings;
pub use self::by_value::{best_key, order_by_value};
pub(crate) use self::deal::Dealing;
pub use self::deal::{Dealer, columns_dealt};
pub use self::finishing::WishingWorkers;
pub(crate) use self::folder::StoredEdges;
pub(crate) use self::history::KnownChanges;
pub use self::join::{LazyHoldings, remote_columns};
pub use self::lay_out::distrust;
pub(crate) use self::lay_out::keep_laid_out;
pub use self::read::Reader;
pub use self::show::laid_out;
pub(crate) use self::show::{LaidOut, SideFileReport};
pub use self::terms::Terms;
use crate::{LayoutStore, Layouts};

pub fn coordinator_routes(router: Router, layouts: &Arc<Layouts>) -> Router {
    budget::coordinator_routes(history::coordinator_routes(router, layouts), layouts)
}

pub fn worker_routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    let router = node.stored.claims.clone().routes(finishing::routes(router, node));
    let router = carry::routes(fetch::routes(router, node), node);
    forward::routes(show::routes(history::worker_routes(router, node), node), node)
}

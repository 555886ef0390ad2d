//! Rounds and the merge tree; loading and repair.

mod access;
mod cancellation;
mod clock;
mod coordinator;
mod copies;
mod correct;
mod disk;
mod exact;
mod health;
mod load;
mod membership;
mod projection;
mod query;
mod reachability;
mod task;
mod transaction;
mod upkeep;
mod witness;
mod worker;

pub use access::history::{HistoryEntry, require_history_columns};
pub use access::{Caller, Credential, Directory, Role, TokenUsers, read_setting};
pub use ballpark_exact::{checked, checked_pieces, ranges_to_check, unmapped_bytes};
pub use cancellation::Cancellation;
pub use coordinator::{Coordinator, CoordinatorOptions};
use copies::Located;
pub use copies::PinnedSnapshot;
pub use exact::{ExactLimits, Room, execute_here, trusted_rules};
pub use health::Health;
pub use load::{Import, LoadRequest, Loaded, OUTSIDE_RANGE, Publish, Replacing, Rows};
pub use membership::has_joined;
pub use projection::LayoutOptions;
pub use query::{Interrupt, Interruptible, QueryRequest, RunningQuery, SnapshotId, State, Unread, Update};
pub use transaction::{Draft, Effect, InTransaction};
pub use upkeep::{
    BackedUpTable, Backup, FormerLoads, ReceiptsToRestore, UpkeepOptions, UpkeepStatus, ViewsToRestore,
};
pub use witness::has_marks;
pub use worker::{WorkerNode, WorkerOptions};

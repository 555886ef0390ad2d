//! Rounds and the merge tree; loading and repair.

mod access;
mod amend;
mod cancellation;
mod clock;
mod coordinator;
mod copies;
mod correct;
mod exact;
mod keys;
mod load;
mod membership;
mod projection;
mod query;
mod reachability;
mod seek;
mod stored;
mod task;
mod upkeep;
mod usage;
mod witness;
mod worker;

pub use access::history::{HistoryEntry, require_history_columns};
pub use access::{Caller, Role, TemporarySchema, TemporarySchemas, read_setting};
pub use ballpark_exact::{checked, checked_pieces, ranges_to_check, unmapped_bytes};
pub use cancellation::Cancellation;
pub use coordinator::{Coordinator, CoordinatorOptions};
use copies::Located;
pub use copies::PinnedSnapshot;
pub use exact::{ExactLimits, Room, execute_here, trusted_rules};
pub use keys::Upsert;
pub use load::{Import, LoadRequest, Loaded, Publish, Replacing, Rows};
pub use membership::has_joined;
pub use projection::{LayoutOptions, LayoutStatus, layouts};
pub use query::{
    Interrupt, Interruptible, Profile, QueryRequest, RunningQuery, SnapshotId, State, Unread, Update,
};
pub use upkeep::{
    BackedUpSegment, BackedUpTable, Backup, ColumnRange, Damage, DamagedSegment, FormerLoads, LostDeletions,
    ReceiptsToRestore, Remains, Shortfall, UpkeepOptions, UpkeepStatus, ViewsToRestore,
};
pub use usage::{DiskSpace, Usage};
pub use witness::has_marks;
pub use worker::{WorkerNode, WorkerOptions};

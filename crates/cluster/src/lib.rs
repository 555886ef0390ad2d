//! A coordinator and a worker, put together from their services. No rule is here.
//!
//! Each service holds the one before it, and dereferences to it. So it can use all that is public there, and nothing of those after it.
//!
//! | Crate | On a coordinator | On a worker |
//! |---|---|---|
//! | `metastore` | `Metastore` | `Member` |
//! | `replication` | `Replication` | `SegmentStore` |
//! | `layout` | `Layouts` | `LayoutStore` |
//! | `write` | `Writes` | `Importer`, beside that |
//! | `query` | `QueryEngine` | `TaskRunner` |

mod coordinator;
mod worker;

pub use ballpark_exact::{
    ExactLimits, Room, checked, checked_pieces, execute_here, ranges_to_check, trusted_rules, unmapped_bytes,
};
pub use ballpark_layout::projection::{LayoutOptions, LayoutStatus, layouts};
pub use ballpark_metastore::{has_joined, has_marks};
pub use ballpark_node::Cancellation;
pub use ballpark_node::health::Health;
pub use ballpark_node::usage::{DiskSpace, Usage};
pub use ballpark_query::{
    Interrupt, Interruptible, Profile, QueryRequest, RunningQuery, State, Unread, Update,
};
pub use ballpark_replication::copies::PinnedSnapshot;
pub use ballpark_replication::ingest::Loaded;
pub use ballpark_replication::upkeep::{
    ColumnRange, Damage, DamagedSegment, LostDeletions, Remains, Shortfall,
};
pub use ballpark_replication::upkeep::{UpkeepOptions, UpkeepStatus};
pub use ballpark_write::access::history::{HistoryEntry, require_history_columns};
pub use ballpark_write::access::{
    BackedUpReaders, Caller, Credential, Directory, ReadersToRestore, RestoredReaders, Role, SnapshotId,
    Sources, TemporarySchema, TemporarySchemas, TokenUsers, read_setting,
};
pub use ballpark_write::backup::{BackedUpTable, Backup, FormerLoads, ReceiptsToRestore, ViewsToRestore};
pub use ballpark_write::bucket::FilesToSave;
pub use ballpark_write::deadline::overdue;
pub use ballpark_write::keys::Upsert;
pub use ballpark_write::load::{Import, LoadRequest, Publish, Replacing, Rows};
pub use ballpark_write::transaction::{Draft, Effect, InTransaction};

pub use self::coordinator::{Coordinator, CoordinatorOptions};
pub use self::worker::{WorkerNode, WorkerOptions};

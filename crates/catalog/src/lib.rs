//! Tables, snapshots and placement, embedded or on etcd.
//!
//! The catalog is a log of [`Change`]s that all coordinators share. A [`Snapshot`] is the fold of the
//! log up to some entry, and its version is that entry's index. A coordinator checks a change against
//! the snapshot at the end of the log, and appends it only if the log still ends there. So every rule
//! holds on the very state that the change lands on, whoever else is writing and however long the
//! writer was paused, and nothing here needs a lock, a lease or a leader.
//!
//! - `change`: what can happen, and `rules`: when it may. `revision` has both for long loads and corrections.
//! - `write`: the same for deleting rows and for compaction, and `masks`: which rows of a segment are deleted.
//! - `precedence`: which changes wait for a correction that keeps being overtaken.
//! - `projection`: the same for further copies of a table's columns.
//! - `snapshot`, `placement`, `access`, `view`: what is true at one version, and `viewer`: one user's sight of it.
//! - `exposure`: why no copy, renaming or restore gives rows another reader.
//! - `zones`: which workers may fail together.
//! - `names`, `schemas`, `search_path`: which schema a name is in, and `ddl`: the changes to schemas.
//! - `segments`, `partition`, `selection`: a table's segments, and those that a query reads.
//! - `located`: how those are named to the worker that reads them.
//! - `history`: the versions that can still be read, and `follower`: keeping them up with the log.
//! - `past`: the earlier versions of tables, which outlast that.
//! - `statements`: those that were sent under an id, and count once.
//! - `standing`: whether the log may be believed, or might have been rolled back unseen.
//! - `log`: the two places where the log can live, and `mirror`: a worker's copy of it.
//! - `replicas`: which workers keep such a copy, and `signature`: why it can be believed.

mod access;
mod alteration;
mod catalog;
mod change;
mod ddl;
mod exposure;
mod follower;
mod history;
mod located;
mod log;
mod masks;
mod mirror;
mod names;
mod neighbours;
mod partition;
mod past;
mod people;
mod placement;
mod precedence;
mod privileges;
mod projection;
mod rationing;
mod replicas;
mod retention;
mod revision;
mod rules;
mod schemas;
mod search_path;
mod segments;
mod selection;
mod signature;
mod snapshot;
mod standing;
mod statements;
#[cfg(test)]
mod tests;
mod tombstones;
mod versions;
mod view;
mod viewer;
mod write;
mod zones;

pub use access::{
    Access, AccessChange, BackedUpAccess, GROUP, Grantees, PUBLIC, QUERY_HISTORY, SavedQuery, Setting, USER,
    login_name,
};
pub use alteration::Alteration;
pub use catalog::{Backend, Catalog, Settings};
pub use change::{Change, Definition, Holder, HolderChange, NO_TABLE, Placed};
pub use ddl::{SchemaChange, TableReplacement};
pub use exposure::{Source, is_set_aside_by_dbt, is_within, narrowed};
pub use history::{Fingerprint, History, Receipt, RestoredReceipt};
pub use located::{Located, LocatedSegment, SegmentSpec};
pub use log::etcd::{Etcd, EtcdAccess};
pub use log::{Log, LogSize, PAGE, Tail};
pub use masks::{MaskFiles, MaskMerge, PlacedMask};
pub use mirror::{Excerpt, Kept, Mirror, Reach};
pub use names::{
    DATABASE, PRIVATE_SCHEMA, PUBLIC_SCHEMA, TEMPORARY_SCHEMA, all_tables_in, is_personal_to, is_temporary,
    is_temporary_at, personal_schema_of, private_schema, schema_granted_by, stored_name, temporary_schema,
};
pub use neighbours::Neighbours;
pub use partition::SegmentList;
pub use past::{
    Action, Allowance, Belongings, Event, Forgetting, KeptFile, Moment, Past, Reading, Renamings, Revert,
    RevertedTable, Stamp, TableVersion, Timeline, agree_on_time, agreed_time, is_earlier_version,
    on_behalf_of, without_version,
};
pub use people::{Digest, People, PeopleChange, SignIn};
pub use privileges::{Grants, Privilege, WriteGrant, Writers};
pub use projection::{
    Deletion, Prejoin, Projection, ProjectionChange, ProjectionDefinition, Refresh, SourceColumn,
};
pub use rationing::ONLY_ADDS;
pub use replicas::{Proposal, ReplicaSet, Replicas};
pub use retention::{Reckoning, Retention};
pub use revision::{
    Correction, MOST_NAME_BYTES, Provenance, Publication, Revision, Swap, is_staged_by_a_load, is_staging,
    require_table_name, staged_for, staging_name,
};
pub use schemas::Schemas;
pub use search_path::SearchPath;
pub use segments::Segments;
pub use selection::{LongestText, Nulls, Repeats, Selected, Selection, Summary, ValueBytes};
pub use signature::Signer;
pub use snapshot::{Snapshot, Stored, Table, Worker};
pub use standing::{LAPSE, Standing};
pub use statements::{Outcome, SavedStatement, StatementId, StatementRecord, Subject};
pub use tombstones::{
    NewTombstones, RestoredTombstones, tombstones_name, tombstones_owner, tombstones_staging_key,
};
pub use view::{Origin, View};
pub use viewer::{Clock, Issuer, Viewer, Viewpoint};
pub use write::{Replacement, Write};
pub use zones::{FailureDomain, count_zones, with_zone};

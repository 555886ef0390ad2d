//! Tables, snapshots and placement, embedded or on etcd.
//!
//! The catalog is a log of [`Change`]s that all coordinators share. A [`Snapshot`] is the fold of the
//! log up to some entry, and its version is that entry's index. A coordinator checks a change against
//! the snapshot at the end of the log, and appends it only if the log still ends there. So every rule
//! holds on the very state that the change lands on, whoever else is writing and however long the
//! writer was paused, and nothing here needs a lock, a lease or a leader.
//!
//! - `change`: what can happen, and `rules`: when it may. `revision` has both for long loads and corrections.
//! - `precedence`: which changes wait for a correction that keeps being overtaken.
//! - `projection`: the same for further copies of a table's columns.
//! - `snapshot`, `placement`, `access`, `view`: what is true at one version, and `viewer`: one user's sight of it.
//! - `segments`, `partition`, `selection`: a table's segments, and those that a query reads.
//! - `history`: the versions that can still be read, and `follower`: keeping them up with the log.
//! - `standing`: whether the log may be believed, or might have been rolled back unseen.
//! - `log`: the two places where the log can live, and `mirror`: a worker's copy of it.
//! - `replicas`: which workers keep such a copy, and `signature`: why it can be believed.

mod access;
mod catalog;
mod change;
mod follower;
mod history;
mod log;
mod mirror;
mod neighbours;
mod partition;
mod people;
mod placement;
mod precedence;
mod projection;
mod rationing;
mod replicas;
mod revision;
mod rules;
mod segments;
mod selection;
mod signature;
mod snapshot;
mod standing;
#[cfg(test)]
mod tests;
mod view;
mod viewer;

pub use access::{
    Access, AccessChange, BackedUpAccess, GROUP, PUBLIC, QUERY_HISTORY, SavedQuery, Setting, USER,
};
pub use catalog::{Backend, Catalog, Settings};
pub use change::{Change, Definition, Holder, HolderChange, NO_TABLE, Placed};
pub use history::{Fingerprint, History, Receipt, RestoredReceipt};
pub use log::etcd::{Etcd, EtcdAccess};
pub use log::{Log, Tail};
pub use mirror::{Excerpt, Mirror, Reach};
pub use neighbours::Neighbours;
pub use partition::SegmentList;
pub use people::{Digest, People, PeopleChange, SignIn};
pub use projection::{
    Deletion, Prejoin, Projection, ProjectionChange, ProjectionDefinition, Refresh, SourceColumn,
};
pub use rationing::ONLY_ADDS;
pub use replicas::{Proposal, ReplicaSet, Replicas};
pub use revision::{
    Correction, MOST_NAME_BYTES, Provenance, Publication, Revision, Swap, is_staged_by_a_load, is_staging,
    require_table_name, staged_for, staging_name,
};
pub use segments::Segments;
pub use selection::{LongestText, Nulls, Repeats, Selected, Selection, Summary};
pub use signature::Signer;
pub use snapshot::{Reckoning, Snapshot, Stored, Table, Worker};
pub use standing::{LAPSE, Standing};
pub use view::{Origin, View};
pub use viewer::{Clock, Issuer, Viewer, Viewpoint};

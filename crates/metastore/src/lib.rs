//! The catalog as a cluster keeps it. Nothing here reads a row.
//!
//! The crate `catalog` has the log of changes, and this one makes it safe to answer from. A coordinator holds a [`Metastore`], and
//! each worker a [`Member`].
//!
//! - `membership`: how workers enter and leave the cluster.
//! - `witness`: how workers mirror the log, and how a catalog on an old disk catches up with them before it answers.
//! - `liveness`: whether a node answers, and `time`: what time of day the machines agree on.

mod liveness;
mod member;
mod membership;
mod metastore;
mod time;
mod witness;

pub use self::liveness::zone_mates;
pub use self::member::{Member, MemberOptions};
pub use self::membership::has_joined;
pub use self::metastore::{Absences, Metastore, MetastoreOptions, patiently};
pub use self::witness::{Trust, UncheckedRead, has_marks};

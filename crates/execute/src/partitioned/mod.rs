//! The partitioned lookup: a hash join whose index is spread over workers, and probed from afar.
//!
//! The right side is cut into *ranges* of its key, each of which one *owner* indexes. A task sends the keys of its
//! sampled rows to their owners, and gets their partners back. So no worker has more than its share of the right
//! side, every sampled row meets all of its partners, and a query can have any number of such joins.
//!
//! ```text
//! routing    which range a key lies in
//! build      a partition's rows, split by range; and the index of one range
//! probe      the join itself, as a task sees it
//! ```
//!
//! All of it is pure. Whoever has lost an index, or a piece of one, makes it again.

mod build;
mod probe;
mod routing;

use std::hash::Hash;

use ballpark_error::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

pub use self::build::RangeIndex;
pub(crate) use self::probe::Remote;
use crate::Program;
use crate::lineage::returned_columns;
use crate::perfect::{Format, Plane};
use crate::sample::Sizer;
use crate::shuffle::{KeyFilter, Parcel};

/// How a task reaches the owners. It is the one thing that a step ever waits for.
pub trait Owners: Send + Sync {
    /// An answer for each probe, in order. `identity` is that of the lookup's index.
    fn ask(&self, lookup: usize, identity: u128, probes: Vec<Probe>) -> Result<Vec<Partners>>;
}

/// Some keys of one range.
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    pub range: u32,
    keys: Parcel,
    wants_filter: bool,
    /// If every range is a perfect hash table, a format that holds the records of all.
    format: Option<Format>,
}

/// The answer to a probe.
#[derive(Serialize, Deserialize)]
pub struct Partners {
    rows: Found,
    filter: Option<KeyFilter>,
}

/// With only the columns that the join reads.
#[derive(Serialize, Deserialize)]
enum Found {
    /// One for each key, in the probe's format.
    Records(Vec<Plane>),
    /// Key by key. `counts` has no columns, and in place of draws, how many rows each key has.
    Rows { counts: Parcel, rows: Parcel },
}

impl Program {
    /// Equal for two partitioned lookups, of any queries and on any workers, only if their indexes are the same.
    /// `segments` stands for those of its table. Outliers are known by segment, but an index outlives a compaction.
    pub fn identity_of(&self, lookup: usize, segments: impl Hash) -> Result<u128> {
        let (recipe, mut hash) = (self.recipe(), Xxh3::new());
        let of = &recipe.lookups[lookup];
        for of in recipe.lookups_under(lookup).into_iter().chain([lookup]).map(|at| &recipe.lookups[at]) {
            postcard::to_stdvec(&(&of.rows, &of.keys, of.is_of_outliers)).ok().hash(&mut hash);
            for input in of.rows.aligned_inputs().into_iter().map(|at| &recipe.inputs[at]) {
                (&input.table, input.edition, &input.types).hash(&mut hash);
            }
        }
        (of.ranges(recipe.partitions), returned_columns(recipe, lookup)).hash(&mut hash);
        if of.is_of_outliers {
            let sizer = Sizer { program: self, stop: &|| Ok(()) };
            (sizer.digest(of.rows.driver())?, recipe.inputs.len(), segments).hash(&mut hash);
        }
        Ok(hash.digest128())
    }
}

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
//! recent     what small writes add to a list of outliers
//! ```
//!
//! All of it is pure. Whoever has lost an index, or a piece of one, makes it again.

mod build;
mod probe;
mod recent;
mod routing;

use ballpark_error::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

pub use self::build::RangeIndex;
pub(crate) use self::probe::Remote;
use crate::Program;
use crate::lookup::Read;
use crate::perfect::{Format, Plane};
use crate::shuffle::{KeyFilter, ShuffleBlock};

/// How a task reaches the owners. It is the one thing that a step ever waits for.
pub trait Owners: Send + Sync {
    /// An answer for each probe, in order. `identity` is that of the lookup's index.
    fn ask(&self, lookup: usize, identity: u128, probes: Vec<Probe>) -> Result<Vec<Partners>>;
}

/// Some keys of one range.
#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    pub range: u32,
    keys: ShuffleBlock,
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
    Rows { counts: ShuffleBlock, rows: ShuffleBlock },
}

impl Program {
    /// Equal for two partitioned lookups, of any queries and on any workers, only if their indexes are the same.
    /// That of one which is [not reusable](ballpark_plan::WorkerPlan::is_reusable) holds only within its query.
    pub fn identity_of(&self, lookup: usize, read: Read) -> Result<u128> {
        let (worker_plan, mut hash) = (self.worker_plan(), Xxh3::new());
        // Outliers depend on other lookups only by their heavy keys, which are part of their description.
        let under = worker_plan
            .lookups_under(lookup)
            .into_iter()
            .filter(|_| !worker_plan.lookups[lookup].is_of_outliers);
        for at in under.chain([lookup]) {
            self.describe_lookup(at, read, &mut hash)?;
        }
        Ok(hash.digest128())
    }
}

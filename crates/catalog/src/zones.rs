//! Zones: groups of hosts that may fail together, such as a rack or a cloud's availability zone.
//!
//! A worker that names no zone is taken to fail with its host alone. So a cluster without zones is placed by its hosts, and
//! one can be given zones a worker at a time.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;

use crate::{Snapshot, Worker};

/// To reach a third zone or more, a worker may be given up to this many times its even share of the copies.
const MOST_SHARES: usize = 2;

/// The workers of one failure domain may all be lost at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FailureDomain<'a> {
    Zone(&'a str),
    Host(&'a str),
}

impl Worker {
    pub fn failure_domain(&self) -> FailureDomain<'_> {
        self.zone.as_deref().map_or(FailureDomain::Host(&self.host), FailureDomain::Zone)
    }
}

/// A host that is in no zone counts as one.
pub fn count_zones<'a>(workers: impl IntoIterator<Item = &'a Worker>) -> usize {
    workers.into_iter().map(Worker::failure_domain).collect::<HashSet<_>>().len()
}

/// How many of a partition's copies may lie in a zone that has one already.
///
/// With zones of like size, that is only those for which no zone is left. A zone that is much smaller than the others
/// would fill up if it had a copy of everything, so it counts only for the share of the partitions that it can bear.
/// Two zones are spanned whatever their sizes.
pub(crate) fn allowed_repeats(workers: &[&Worker], copies: usize) -> usize {
    let sizes = workers.iter().counts_by(|worker| worker.failure_domain());
    let borne: usize = sizes.values().map(|size| workers.len().min(MOST_SHARES * copies * size)).sum();
    let spanned = (borne / workers.len().max(1)).max(sizes.len().min(2));
    copies.saturating_sub(spanned)
}

/// For `#[serde(with)]`. A [`Worker`] is otherwise encoded without its zone, as the catalog's earlier formats have it.
pub mod with_zone {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Worker;

    pub fn serialize<S: Serializer>(worker: &Worker, to: S) -> Result<S::Ok, S::Error> {
        (worker, &worker.zone).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Worker, D::Error> {
        Deserialize::deserialize(from).map(|(worker, zone)| Worker { zone, ..worker })
    }
}

/// The same for several.
pub(crate) mod with_zones {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::Worker;

    pub fn serialize<S: Serializer>(workers: &[Worker], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(workers.iter().map(|worker| (worker, &worker.zone)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Worker>, D::Error> {
        Ok(Vec::deserialize(from)?.into_iter().map(|(worker, zone)| Worker { zone, ..worker }).collect())
    }
}

impl Snapshot {
    /// By the workers' names, for the end of a checkpoint.
    pub(crate) fn saved_zones(&self) -> BTreeMap<&String, &String> {
        self.workers.iter().filter_map(|(name, worker)| Some((name, worker.zone.as_ref()?))).collect()
    }

    pub(crate) fn restore_zones(&mut self, mut zones: BTreeMap<String, String>) {
        for (name, worker) in Arc::make_mut(&mut self.workers) {
            worker.zone = zones.remove(name);
        }
    }
}

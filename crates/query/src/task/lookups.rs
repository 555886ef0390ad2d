//! Building each lookup's index once on a worker, however many tasks and queries want it at the same time.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_execute::{Prepared, Program, Segments};
use ballpark_scheduler::pool::Priority;
use ballpark_transport::Lease;
use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use tokio::sync::Mutex;
use uuid::Uuid;

use super::Tasks;

/// A build outlives its task by this much. A cold worker loses every race against a warm one, and would
/// stay cold for ever if losing threw its work away. With a lease's term, this is still under two seconds.
const GRACE: Duration = Duration::from_millis(400);

pub struct Indexes {
    /// Of cached lookups, by [`Program::lookup_key`]. Those of gathered ones end with their query.
    kept: Cache<u128, Arc<Prepared>>,
    /// Builds with the same key take turns, and the second finds the first one's index.
    turns: parking_lot::Mutex<HashMap<u128, Weak<Mutex<()>>>>,
}

impl Indexes {
    pub fn new(bytes: usize) -> Self {
        let kept = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity((bytes >> 10) as u64)
            .weigher(|_, index: &Arc<Prepared>| 1 + (index.bytes() >> 10) as u32)
            .time_to_idle(Duration::from_secs(3600));
        Self { kept: kept.build(), turns: Default::default() }
    }

    /// Those who want the same at once take turns, so only the first has to `make` it.
    pub async fn get_or(
        &self,
        key: u128,
        make: impl Future<Output = Result<Arc<Prepared>>>,
    ) -> Result<Arc<Prepared>> {
        if let Some(known) = self.kept.get(&key) {
            return Ok(known);
        }
        let _turn = self.turn_of(key).lock_owned().await;
        match self.kept.get(&key) {
            Some(known) => Ok(known),
            None => make.await.inspect(|made| self.kept.insert(key, made.clone())),
        }
    }

    pub fn turn_of(&self, key: u128) -> Arc<Mutex<()>> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(key, Arc::downgrade(&turn));
        turn
    }

    pub fn clear(&self) {
        self.kept.invalidate_all();
        self.tidy();
    }

    pub fn tidy(&self) {
        self.kept.run_pending_tasks();
    }
}

impl Tasks {
    /// Gives `program` the index of a lookup: from `pieces` if it was gathered, or else from `segments`.
    pub(super) async fn prepare(
        &self,
        run: Uuid,
        program: &Arc<Program>,
        lookup: usize,
        segments: &Arc<Segments>,
        pieces: Option<Arc<Vec<Bytes>>>,
        lease: &Lease,
    ) -> Result<()> {
        let key = if pieces.is_some() { run.as_u128() } else { program.lookup_key(lookup, segments)? };
        let is_ready = || {
            if let Some(index) = self.indexes.kept.get(&key) {
                program.set_lookup(lookup, index);
            }
            program.has_lookup(lookup)
        };
        if is_ready() {
            return Ok(());
        }
        let turn = self.indexes.turn_of(key).lock_owned().await;
        if is_ready() {
            return Ok(());
        }

        let (program, segments, kept) = (program.clone(), segments.clone(), self.indexes.kept.clone());
        let (stop, overseer) = (with_grace(lease.clone()), with_grace(lease.clone()));
        let build = move || {
            let _turn = turn;
            let index = match pieces {
                Some(pieces) => program.prepare_gathered(lookup, &pieces, &stop)?,
                None => {
                    let index = program.prepare_cached(lookup, &segments, &stop)?;
                    kept.insert(key, index.clone());
                    index
                }
            };
            program.set_lookup(lookup, index);
            Ok(())
        };
        self.builders(lookup).run(Priority::FIRST, || ballpark_memory::overseen(overseer, build)).await
    }
}

fn with_grace(lease: Lease) -> impl Fn() -> Result<()> + use<> {
    let lapsed = OnceLock::new();
    move || match lease.check() {
        Err(_) if lapsed.get_or_init(Instant::now).elapsed() < GRACE => Ok(()),
        checked => checked,
    }
}

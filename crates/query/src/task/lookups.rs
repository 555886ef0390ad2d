//! Building each lookup's index once on a worker, however many tasks and queries want it at the same time.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::{Prepared, Program, Segments};
use ballpark_scheduler::interest::Interest;
use ballpark_scheduler::pool::Priority;
use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use tokio::sync::Mutex;
use uuid::Uuid;

use super::Tasks;

pub struct Indexes {
    /// Of cached lookups, by [`Program::lookup_key`]. Those of gathered ones end with their query.
    kept: Cache<u128, Arc<Prepared>>,
    /// Builds with the same key take turns, and the second finds the first one's index.
    turns: parking_lot::Mutex<HashMap<u128, Weak<Turn>>>,
}

#[derive(Default)]
pub struct Turn {
    pub lock: Arc<Mutex<()>>,
    /// A build outlives its task.
    interest: Interest,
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
        let turn = self.turn_of(key);
        let _held = turn.lock.lock().await;
        match self.kept.get(&key) {
            Some(known) => Ok(known),
            None => make.await.inspect(|made| self.kept.insert(key, made.clone())),
        }
    }

    pub fn turn_of(&self, key: u128) -> Arc<Turn> {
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
        let turn = self.indexes.turn_of(key);
        let _asker = turn.interest.ask();
        let held = (turn.lock.clone().lock_owned().await, turn.clone());
        if is_ready() {
            return Ok(());
        }

        let (program, segments, kept) = (program.clone(), segments.clone(), self.indexes.kept.clone());
        let build = move || {
            let (_held, stop) = (held, ballpark_memory::carry_on);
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
        let builders = self.builders(lookup);
        turn.interest.adopt(async move { builders.run(Priority::FIRST, build).await }).await
    }
}

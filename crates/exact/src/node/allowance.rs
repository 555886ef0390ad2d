//! How much of a node one attempt may use.
//!
//! DataFusion can limit its own spill files, but a write that it refuses may leave the reader of that file waiting
//! for ever. So it is given no limit, and the sandbox is closed from outside once [`Spill::check`] fails.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_node::disk::{LEAST_FREE_BYTES, free_bytes, has_room_to_spill};
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use serde::{Deserialize, Serialize};

use super::budget::Budget;
use super::checked::CheckedFiles;
use crate::Holder;
use crate::physical::Manner;

const MEMORY_PER_THREAD: usize = 512 << 20;
/// Each thread's heap keeps blocks that it has freed, which no budget counts. So a frugal attempt has one thread for so many
/// bytes of its node, or else two. See journal/bugs/a-frugal-attempt-near-a-nodes-limit.md.
const MEMORY_FOR_A_FRUGAL_THREAD: usize = 256 << 20;
/// Spilled runs merged at once. Unbounded, the first sort to merge takes all the memory and the rest fail.
const MERGE_FAN_IN: usize = 4;

/// The bytes that one exact-only query may use on a node.
#[derive(Clone, Copy, Default)]
pub struct ExactLimits {
    /// Before it spills. By default, so many for each thread.
    pub memory: Option<usize>,
    /// By default an eighth of the disk that is free, so that some is left for loads however many queries spill.
    pub spill: Option<u64>,
}

/// What a node could give an attempt now, in bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Resources {
    pub memory: u64,
    pub disk: u64,
    /// What its operators may hold, in memory and spilled. It is zero if nothing can be spilled.
    pub room: u64,
}

#[derive(Clone)]
pub struct Allowance {
    pub threads: usize,
    /// Whether its threads give way to those of online queries.
    pub gives_way: bool,
    /// Whether all its operators share one budget.
    is_shared: bool,
    /// `None` on a coordinator.
    pub holder: Option<Arc<dyn Holder>>,
    limits: ExactLimits,
    dir: PathBuf,
}

impl Allowance {
    /// Clears away whatever a crash left spilled in the node's `dir`.
    pub fn new(dir: &Path, threads: usize, limits: ExactLimits) -> Self {
        std::fs::remove_dir_all(spill_dir(dir)).ok();
        Self { threads, gives_way: true, is_shared: true, holder: None, limits, dir: dir.into() }
    }

    pub fn in_manner(self, manner: Manner) -> Self {
        let threads = threads_for(manner, self.threads, ballpark_memory::total());
        Self { threads, is_shared: manner != Manner::Unshared, ..self }
    }

    fn memory(&self) -> usize {
        self.limits.memory.unwrap_or((self.threads * MEMORY_PER_THREAD).min(ballpark_memory::total() / 8))
    }

    /// What an attempt that began now could spill.
    fn disk(&self) -> u64 {
        let free = free_bytes(&self.dir);
        self.limits.spill.map_or(free / 8, |most| most.min(free))
    }

    /// It asks the disk on another thread, since that may be stuck.
    pub async fn resources(self) -> Result<Resources> {
        let measure = move || {
            let disk = self.disk().min(free_bytes(&self.dir).saturating_sub(LEAST_FREE_BYTES));
            let room = if disk == 0 { 0 } else { disk + self.memory() as u64 };
            Resources { memory: ballpark_memory::capacity() as u64, disk, room }
        };
        tokio::task::spawn_blocking(measure).await.map_err(Error::bug)
    }

    /// The memory and the disk of one attempt.
    pub fn grant(&self) -> Result<(Arc<RuntimeEnv>, Spill)> {
        let disk =
            |mode| DiskManagerBuilder::default().with_mode(mode).with_max_temp_directory_size(u64::MAX);
        // A full disk should fail only the queries that need it.
        let files = disk(DiskManagerMode::Directories(vec![spill_dir(&self.dir)])).build();
        let files = Arc::new(files.or_else(|_| disk(DiskManagerMode::Disabled).build())?);
        let mode = match files.tmp_files_enabled() {
            true => DiskManagerMode::Custom(Arc::new(CheckedFiles(files.clone()))),
            false => DiskManagerMode::Disabled,
        };
        let budget = Budget::new(self.memory(), self.is_shared);
        let environment = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(budget))
            .with_disk_manager_builder(disk(mode))
            .with_max_spill_merge_fan_in(MERGE_FAN_IN)
            .build_arc()?;
        let spill = Spill { files, dir: self.dir.clone(), most: self.disk() };
        Ok((environment, spill))
    }
}

fn threads_for(manner: Manner, threads: usize, memory: usize) -> usize {
    match manner {
        Manner::Quick => threads,
        Manner::Frugal | Manner::Unshared => threads.min((memory / MEMORY_FOR_A_FRUGAL_THREAD).max(2)),
    }
}

/// One attempt's share of the disk.
#[derive(Clone)]
pub struct Spill {
    files: Arc<DiskManager>,
    dir: PathBuf,
    most: u64,
}

impl Spill {
    pub fn check(&self) -> Result<()> {
        self.check_with(0)
    }

    /// One that is gone once it is closed. It counts only where it is passed to [`Self::check_with`].
    pub fn unnamed_file(&self) -> Result<File> {
        Ok(tempfile::tempfile_in(&self.dir)?)
    }

    pub fn check_with(&self, other_bytes: u64) -> Result<()> {
        let used = self.files.used_disk_space() + other_bytes;
        if used == 0 || used <= self.most && has_room_to_spill(&self.dir) {
            return Ok(());
        }
        Err(too_large_to_spill())
    }
}

pub fn too_large_to_spill() -> Error {
    let advice = "filter its inputs, free some space, or raise --exact-spill";
    Error::user(Code::TooLargeToSpill, format!("the query needs more disk than it may have; {advice}"))
}

fn spill_dir(dir: &Path) -> PathBuf {
    dir.join("exact-spill")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_frugal_attempt_on_a_node_with_little_memory_for_its_cores_has_fewer_threads() {
        assert_eq!(threads_for(Manner::Frugal, 16, 512 << 20), 2);
        assert_eq!(threads_for(Manner::Unshared, 16, 128 << 20), 2);
        assert_eq!(threads_for(Manner::Frugal, 1, 512 << 20), 1);
        assert_eq!(threads_for(Manner::Frugal, 16, 4 << 30), 16);
        assert_eq!(threads_for(Manner::Quick, 16, 512 << 20), 16);
    }
}

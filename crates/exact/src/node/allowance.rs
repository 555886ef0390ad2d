//! How much of a node one attempt may use.
//!
//! DataFusion can limit its own spill files, but a write that it refuses may leave the reader of that file waiting
//! for ever. So it is given no limit, and the sandbox is closed from outside once [`Spill::check`] fails.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ballpark_error::{Error, Result};
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use nix::sys::statvfs::statvfs;

use super::budget::Budget;
use super::checked::CheckedFiles;
use crate::Holder;

/// The code of the error for an attempt that has used up its share of a disk.
pub const TOO_LARGE_TO_SPILL: &str = "too_large_to_spill";

const MEMORY_PER_THREAD: usize = 512 << 20;
/// Spilled runs merged at once. Unbounded, the first sort to merge takes all the memory and the rest fail.
const MERGE_FAN_IN: usize = 4;
/// An attempt that spills is ended before something else can fill the last of the disk under it.
const LEAST_FREE_BYTES: u64 = 64 << 20;

/// The bytes that one exact-only query may use on a node.
#[derive(Clone, Copy, Default)]
pub struct ExactLimits {
    /// Before it spills. By default, so many for each thread.
    pub memory: Option<usize>,
    /// By default an eighth of the disk that is free, so that some is left for loads however many queries spill.
    pub spill: Option<u64>,
}

#[derive(Clone)]
pub struct Allowance {
    pub threads: usize,
    /// Whether its threads give way to those of online queries.
    pub gives_way: bool,
    /// Whether all its operators share one budget.
    pub is_shared: bool,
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

    /// The memory and the disk of one attempt.
    pub fn grant(&self) -> Result<(Arc<RuntimeEnv>, Spill)> {
        let usual_memory = (self.threads * MEMORY_PER_THREAD).min(ballpark_memory::total() / 8);
        let disk =
            |mode| DiskManagerBuilder::default().with_mode(mode).with_max_temp_directory_size(u64::MAX);
        // A full disk should fail only the queries that need it.
        let files = disk(DiskManagerMode::Directories(vec![spill_dir(&self.dir)])).build();
        let files = Arc::new(files.or_else(|_| disk(DiskManagerMode::Disabled).build())?);
        let mode = match files.tmp_files_enabled() {
            true => DiskManagerMode::Custom(Arc::new(CheckedFiles(files.clone()))),
            false => DiskManagerMode::Disabled,
        };
        let budget = Budget::new(self.limits.memory.unwrap_or(usual_memory), self.is_shared);
        let environment = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(budget))
            .with_disk_manager_builder(disk(mode))
            .with_max_spill_merge_fan_in(MERGE_FAN_IN)
            .build_arc()?;
        let spill = Spill { files, dir: self.dir.clone(), most: self.disk_bytes() };
        Ok((environment, spill))
    }

    /// What an attempt that began now could spill.
    pub fn disk_bytes(&self) -> u64 {
        let free = free_bytes(&self.dir);
        self.limits.spill.map_or(free / 8, |most| most.min(free))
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
    Error::user(TOO_LARGE_TO_SPILL, format!("the query needs more disk than it may have; {advice}"))
}

fn spill_dir(dir: &Path) -> PathBuf {
    dir.join("exact-spill")
}

pub fn has_room_to_spill(dir: &Path) -> bool {
    free_bytes(dir) >= LEAST_FREE_BYTES
}

fn free_bytes(dir: &Path) -> u64 {
    statvfs(dir).map_or(0, |disk| disk.blocks_available() * disk.fragment_size())
}

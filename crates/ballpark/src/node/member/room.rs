//! Room that is set aside for etcd, which ends as soon as a write finds its disk full.
//!
//! etcd allocates its Raft log ahead by itself. Its database grows as it is written, so the blocks beyond its end are allocated
//! here, where no other program can take them. A start also makes new files, and for those some spare room is given up.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use ballpark_storage::{Spare, free_bytes};

const SPARE_FILE: &str = "etcd.spare";
const SPARE_BYTES: u64 = 4 << 20;
const BYTES_FOR_A_START: u64 = SPARE_BYTES / 8;
/// etcd keeps the next file of its log ready, and deletes that at a clean stop. Three members may share a disk.
const BYTES_OF_NEXT_LOGS: u64 = 3 * 64_000_000;
/// The database may double, as it does at a checkpoint, or grow by this much.
const LEAST_GROWTH: u64 = 4 << 20;

/// Gives up some of the spare room if the disk is full, and otherwise makes that whole.
pub fn make_room_to_start(data_dir: &Path, etcd_dir: &Path) {
    let (spare, free) = (Spare(data_dir.join(SPARE_FILE)), || free_bytes(data_dir).unwrap_or(u64::MAX));
    if lacks_next_log(etcd_dir) && free() < BYTES_OF_NEXT_LOGS + 2 * SPARE_BYTES {
        // The room that a stop left looks free, but the start needs it all again, and others have taken a little.
        spare.release(2 * BYTES_FOR_A_START);
    } else if free() > 2 * SPARE_BYTES {
        // What another member on this disk has just given up is left to that one.
        spare.hold(SPARE_BYTES);
    } else if free() < BYTES_FOR_A_START {
        spare.release(BYTES_FOR_A_START);
    }
}

fn lacks_next_log(etcd_dir: &Path) -> bool {
    let is_next = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "tmp");
    fs::read_dir(etcd_dir.join("member/wal")).is_ok_and(|files| !files.flatten().any(is_next))
}

/// etcd takes an empty database for a new one.
pub fn allocate_database(etcd_dir: &Path) -> io::Result<()> {
    let folder = etcd_dir.join("member/snap");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let database = File::options().append(true).create(true).mode(0o600).open(folder.join("db"))?;
    let file = database.metadata()?;
    let wanted = file.len() + file.len().max(LEAST_GROWTH);
    if free_bytes(&folder)? < wanted.saturating_sub(512 * file.blocks()) + SPARE_BYTES {
        return Err(io::ErrorKind::StorageFull.into());
    }
    allocate_beyond_end(&database, wanted)
}

#[cfg(target_os = "linux")]
fn allocate_beyond_end(file: &File, bytes: u64) -> io::Result<()> {
    use nix::fcntl::{FallocateFlags, fallocate};
    Ok(fallocate(file, FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, bytes as i64)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate_beyond_end(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

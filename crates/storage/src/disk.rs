//! The part of a disk that optional work leaves alone.
//!
//! Loads, repair and spills may take a disk's last byte. Compaction and rebalancing can wait, so they stop at a *reserve*.
//! The cache may use half of that, since it would otherwise have no room on a disk that those have filled.
//! Many workers may share the disk and know nothing of each other, so none keeps an account: each asks the file system,
//! again and again as it writes.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use ballpark_error::{Code, Error, Result};

/// Or a fifth of the disk, if that is less.
const MOST_RESERVE: u64 = 8 << 30;
/// Writers that look at the same instant each overstep by this much at most, until they look again.
const PIECE_BYTES: usize = 1 << 20;

/// On the disk of this file or folder, with the reserve.
pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = nix::sys::statvfs::statvfs(path)?;
    Ok(disk.blocks_available().saturating_mul(disk.fragment_size()))
}

/// The free bytes beyond the reserve, on the disk of this file or folder.
pub(crate) fn room(file: &File) -> io::Result<u64> {
    free_and_total(file).map(|(free, total)| free.saturating_sub(reserve(total)))
}

/// How many bytes must be freed before the cache may take so many more.
pub(crate) fn lack_for_cache(file: &File, bytes: u64) -> io::Result<u64> {
    free_and_total(file).map(|(free, total)| (reserve(total) / 2 + bytes).saturating_sub(free))
}

fn reserve(total: u64) -> u64 {
    MOST_RESERVE.min(total / 5)
}

/// The bytes of that disk, without those that only root may use.
pub fn free_and_total(file: &File) -> io::Result<(u64, u64)> {
    let disk = nix::sys::statvfs::fstatvfs(file)?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.fragment_size());
    let (free, used) = (disk.blocks_available(), disk.blocks().saturating_sub(disk.blocks_free()));
    Ok((bytes(free), bytes(free + used)))
}

/// Succeeds only if the reserve is whole after the last byte.
pub(crate) fn write_if_room(mut file: &File, mut bytes: &[u8]) -> Result<()> {
    while room(file)? > bytes.len() as u64 {
        if bytes.is_empty() {
            return Ok(());
        }
        let (piece, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES));
        file.write_all(piece)?;
        bytes = rest;
    }
    Err(Error::transient(Code::NoRoom, "its disk is down to the reserve; free some space or add a worker"))
}

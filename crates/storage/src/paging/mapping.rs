//! Mapped files that can be cut short, or lose a sector, without ending the process.
//!
//! Touching a mapped page that the kernel cannot fill raises SIGBUS. Left alone, one bad sector would kill a
//! worker at every query that came near it. The handler here puts zeros in place of the whole file instead, and
//! the read goes on to fail its checksum like any other damage. That is sound only because a checksum is taken
//! *after* the bytes that it vouches for have been read: see `format::pages`.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use memmap2::Mmap;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

/// The start and length of each mapping. The handler may wait for this lock: a fault is raised in the thread
/// that caused it, and no thread reads a mapping while it holds the lock.
static MAPPED: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

static HANDLER: LazyLock<nix::Result<SigAction>> = LazyLock::new(|| {
    let action = SigAction::new(SigHandler::SigAction(blank_out), SaFlags::SA_ONSTACK, SigSet::empty());
    // SAFETY: the handler neither allocates nor unwinds.
    unsafe { sigaction(Signal::SIGBUS, &action) }
});

/// Linux limits a process's mappings, and one that has none left dies at its next allocation or thread. So files leave an
/// eighth of them alone.
static MOST_FILES: LazyLock<usize> = LazyLock::new(|| {
    let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok();
    limit.and_then(|limit| limit.trim().parse().ok()).unwrap_or(65_530) / 8 * 7
});

struct Mapping(Mmap);

pub(super) fn has_room() -> bool {
    mapped().len() < *MOST_FILES
}

/// Damage to the file shows as bytes that fail their checksum.
pub fn map(file: &File) -> io::Result<Bytes> {
    (*HANDLER)?;
    // SAFETY: Ballpark never changes a file that it maps. If something else does, the checksums refuse it.
    let bytes = unsafe { Mmap::map(file)? };
    mapped().insert(bytes.as_ptr().addr(), bytes.len());
    Ok(Bytes::from_owner(Mapping(bytes)))
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        mapped().remove(&self.0.as_ptr().addr());
    }
}

fn mapped() -> MutexGuard<'static, BTreeMap<usize, usize>> {
    MAPPED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// On return the faulting read is tried again. A fault anywhere else is left to the earlier handler.
extern "C" fn blank_out(signal: c_int, fault: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid description of the fault.
    let address = unsafe { (*fault).si_addr() }.addr();
    let nearest = mapped().range(..=address).next_back().map(|(&start, &length)| (start, length));
    let zeros = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let blanked = nearest.is_some_and(|(start, length)| {
        // SAFETY: the range is a mapping of ours, which the faulting thread keeps alive.
        address - start < length
            && unsafe { libc::mmap(start as _, length, libc::PROT_READ, zeros, -1, 0) } != libc::MAP_FAILED
    });
    match HANDLER.map(|earlier| earlier.handler()) {
        _ if blanked => {}
        Ok(SigHandler::SigAction(earlier)) => earlier(signal, fault, context),
        // SAFETY: it restores the default, and may be called from a handler.
        _ => _ = unsafe { libc::signal(signal, libc::SIG_DFL) },
    }
}

#[derive(Clone, Copy)]
pub(super) enum Advice {
    /// A page fault reads that page and no other.
    NoReadAhead,
    /// Sends the requests, and does not wait for them.
    Read,
    Used,
    /// Pages that another process has mapped stay.
    Evict,
}

/// The bytes are part of a mapping, from the start of a page. A kernel that does not know the advice costs only time.
pub(super) fn advise(bytes: &[u8], advice: Advice) {
    let advice = match advice {
        Advice::NoReadAhead => libc::MADV_RANDOM,
        Advice::Read => libc::MADV_WILLNEED,
        #[cfg(target_os = "linux")]
        Advice::Used => libc::MADV_POPULATE_READ,
        #[cfg(target_os = "linux")]
        Advice::Evict => libc::MADV_PAGEOUT,
        #[cfg(not(target_os = "linux"))]
        Advice::Used | Advice::Evict => return,
    };
    // SAFETY: none of these changes what the bytes read as.
    unsafe { libc::madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), advice) };
}

/// Sets the low bit of each answer to whether that page of the bytes is in memory. A failure leaves them as they are.
pub(super) fn find_resident(bytes: &[u8], answers: &mut [u8]) {
    assert!(bytes.len() <= answers.len() * super::residency::block_bytes());
    // SAFETY: it writes one answer for each page, and there is room for those.
    unsafe { libc::mincore(bytes.as_ptr().cast_mut().cast(), bytes.len(), answers.as_mut_ptr().cast()) };
}

//! The memory of large arrays: what it comes to, and what keeps random reads of it from waiting.

use std::hash::Hash;
use std::sync::atomic::AtomicU64;

use ballpark_error::Result;
use itertools::Itertools;
use memmap2::{MmapMut, MmapRaw};

pub const HUGE_PAGE: usize = 2 << 20;

/// Words that begin as zeros. A read from small pages waits for the page table as well as for the value, so a large
/// array is in huge ones, where the system has them.
pub enum Zeroed {
    Small(Vec<AtomicU64>),
    Huge(MmapRaw, usize),
}

impl Zeroed {
    pub fn new(words: usize) -> Result<Self> {
        let bytes = words * size_of::<u64>();
        if bytes < HUGE_PAGE {
            return Ok(Self::Small((0..words).map(|_| AtomicU64::new(0)).collect()));
        }
        let pages = MmapRaw::from(MmapMut::map_anon(bytes + 2 * HUGE_PAGE)?);
        #[cfg(target_os = "linux")]
        drop(pages.advise(memmap2::Advice::HugePage));
        Ok(Self::Huge(pages, words))
    }

    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        match self {
            Self::Small(words) => words,
            Self::Huge(pages, words) => {
                let first = pages.as_mut_ptr().wrapping_add(pages.as_ptr().align_offset(HUGE_PAGE));
                // SAFETY: the mapping is this value's own, is writable, and has so many words from there on.
                unsafe { std::slice::from_raw_parts(first.cast(), *words) }
            }
        }
    }
}

/// Has a line fetched into the second cache, which can wait for twice as many at once as the first can.
#[inline(always)]
pub fn ask_for<T>(place: *const T) {
    // SAFETY: it is a hint that cannot fault, and every such processor has it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(place.cast(), std::arch::x86_64::_MM_HINT_T1);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = place;
}

/// What some allocations take, each given by its address and its bytes. One that is shared counts once.
pub fn total_bytes<Address: Clone + Eq + Hash>(allocations: impl Iterator<Item = (Address, usize)>) -> usize {
    allocations.unique().map(|(_, bytes)| bytes).sum()
}

//! Asks memory for pages a little before they are unpacked.
//!
//! A sample's pages lie too far apart for the processor to foresee them, and waiting for one takes as long as unpacking
//! it. Asking for all at once mostly moves the wait, since a processor has only a few requests open. So a read first
//! lists its pages, over all its segments, and then asks for one more whenever it unpacks one.

use std::cell::Cell;

const PAGES_AHEAD: usize = 4;
const CACHE_LINE: usize = 64;

#[derive(Default)]
pub(crate) struct Ahead<'a> {
    pages: Vec<&'a [u8]>,
    asked_for: Cell<usize>,
}

impl<'a> Ahead<'a> {
    /// Nothing but time depends on these being the pages that are read.
    pub fn of(pages: Vec<&'a [u8]>) -> Self {
        let ahead = Self { pages, asked_for: Cell::new(0) };
        (0..PAGES_AHEAD).for_each(|_| ahead.step());
        ahead
    }

    #[inline]
    pub(super) fn step(&self) {
        if let Some(page) = self.pages.get(self.asked_for.replace(self.asked_for.get() + 1)) {
            page.iter().step_by(CACHE_LINE).chain(page.last()).for_each(prefetch);
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch(byte: &u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: it is a hint that cannot fault, and every such processor has it.
    unsafe { _mm_prefetch(std::ptr::from_ref(byte).cast(), _MM_HINT_T0) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: &u8) {}

//! Asks memory for pages a little before they are unpacked.
//!
//! A sample's pages lie too far apart for the processor to foresee them, and waiting for one takes as long as unpacking
//! it. Asking for all at once only moves the wait, since the processor can have but a few requests open. So a read first
//! lists its pages, over all its segments, and asks for one more whenever it unpacks one.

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
        (0..crate::X[0]).for_each(|_| ahead.step());
        ahead
    }

    #[inline]
    pub(super) fn step(&self) {
        if let Some(page) = self.pages.get(self.asked_for.replace(self.asked_for.get() + 1)) {
            page.iter().step_by(CACHE_LINE).chain(page.last()).for_each(prefetch);
        }
    }
}

#[inline]
fn prefetch(byte: &u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is a hint, which reads nothing, and which every such processor has.
    unsafe {
        std::arch::x86_64::_mm_prefetch(std::ptr::from_ref(byte).cast(), std::arch::x86_64::_MM_HINT_T0);
    }
}

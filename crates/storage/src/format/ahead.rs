//! Asks memory for pages a little before they are unpacked.
//!
//! A sample's pages lie too far apart for the processor to foresee them, and even in a plain scan it gives up at the end of
//! each 4 KB. Waiting for a page takes longer than unpacking it. Asking for all at once mostly moves the wait, since a
//! processor has only a few requests open. So a read first lists the stretches of bytes that it will need, over all its
//! segments, and then asks for as many more as it unpacks.

use std::cell::Cell;

pub(super) const BYTES_AHEAD: usize = 3 << 10;
const CACHE_LINE: usize = 64;

pub(crate) struct Ahead<'a> {
    stretches: Vec<&'a [u8]>,
    /// The stretch, and the byte in it, that is to be asked for next.
    next: Cell<(usize, usize)>,
}

impl<'a> Ahead<'a> {
    /// Nothing but time depends on these being the bytes that are read.
    pub fn of(stretches: Vec<&'a [u8]>) -> Self {
        let ahead = Self { stretches, next: Cell::default() };
        ahead.step(BYTES_AHEAD);
        ahead
    }

    #[inline]
    pub(super) fn step(&self, bytes: usize) {
        // A page may begin and end in the middle of a line.
        let (mut lines, (mut at, mut offset)) = (bytes / CACHE_LINE + 2, self.next.get());
        while let Some(stretch) = self.stretches.get(at) {
            let left = (stretch.len() + CACHE_LINE - offset).div_ceil(CACHE_LINE);
            for _ in 0..lines.min(left) {
                crate::ask_for(stretch.as_ptr().wrapping_add(offset));
                offset += CACHE_LINE;
            }
            if lines < left {
                break;
            }
            (lines, at, offset) = (lines - left, at + 1, 0);
        }
        self.next.set((at, offset));
    }
}

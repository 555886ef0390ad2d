//! The process's allocator: mimalloc, with each query thread's last few buffers kept at hand.
//!
//! A scan makes and drops a few dozen arrays of some kilobytes for each frame of rows. mimalloc hands out every other block
//! of a page before it returns to one that was freed, so each array would begin outside the core's caches, and would push
//! the groups out of them. Here the buffer that a thread freed last is the first that it gets back. That holds for Arrow's
//! kernels as for ours, so no loop has to manage buffers of its own.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Blocks of more than the first and at most the second number of bytes are kept.
const SMALLEST: usize = size_of::<usize>();
const LARGEST: usize = 256 << 10;
/// Sizes are rounded up as mimalloc rounds them anyway: to a multiple of 16, and from here on to one of four in each doubling.
const EVENLY_SPACED: usize = 64;
const CLASSES: usize = 4 + 4 * (LARGEST / EVENLY_SPACED).ilog2() as usize;
/// More than a core's own caches hold would not be warm.
const MOST_KEPT_BYTES: usize = 2 << 20;
/// Like any `malloc`, mimalloc aligns a block of at least so many bytes to so many without being asked.
const USUAL_ALIGNMENT: usize = 16;

struct Kept {
    /// For each class, a stack that is linked through the first word of each buffer.
    tops: [Cell<*mut u8>; CLASSES],
    /// How many more bytes may be kept. It is zero outside [`reusing_buffers`].
    room: Cell<usize>,
}

thread_local! {
    static KEPT: Kept = const { Kept { tops: [const { Cell::new(null_mut()) }; CLASSES], room: Cell::new(0) } };
}

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed, and the most that this has been.
    static NET: (Cell<isize>, Cell<isize>) = const { (Cell::new(0), Cell::new(0)) };
}

#[inline(always)]
fn count(bytes: isize) {
    NET.with(|(net, peak)| {
        net.set(net.get().wrapping_add(bytes));
        peak.set(peak.get().max(net.get()));
    });
}

/// Measures what one thread's work takes at its peak. A thread has one such measurement at a time.
pub struct PeakGrowth(());

impl PeakGrowth {
    pub fn from_now() -> Self {
        NET.with(|(net, peak)| [net, peak].into_iter().for_each(|count| count.set(0)));
        Self(())
    }

    pub fn bytes(&self) -> u64 {
        NET.with(|(_, peak)| peak.get() as u64)
    }
}

pub struct Allocator;

/// The class of a size that is kept, and the size that all buffers of that class have.
#[inline(always)]
fn class_of(size: usize) -> Option<(usize, usize)> {
    (size > SMALLEST && size <= LARGEST).then(|| {
        let doubling = ((size - 1) | EVENLY_SPACED).ilog2();
        let quarters = ((size - 1) >> (doubling - 2)) + 1;
        (4 * (doubling - EVENLY_SPACED.ilog2()) as usize + quarters - 1, quarters << (doubling - 2))
    })
}

#[inline(always)]
fn rounded(layout: Layout) -> Layout {
    let size = class_of(layout.size()).map_or(layout.size(), |(_, size)| size);
    // SAFETY: the alignment is that of a layout, and the size is either its own or small.
    unsafe { Layout::from_size_align_unchecked(size, layout.align()) }
}

/// The size to ask for with no alignment, if that will do. mimalloc adds any alignment that it is asked for to the size,
/// which takes a rounded size into the next class, and wastes up to a quarter more.
#[inline(always)]
fn plain_size(layout: Layout) -> Option<usize> {
    class_of(layout.size()).filter(|_| layout.align() <= USUAL_ALIGNMENT).map(|(_, size)| size)
}

#[inline(always)]
fn take_kept(layout: Layout) -> Option<*mut u8> {
    let (class, size) = class_of(layout.size())?;
    KEPT.with(|kept| {
        let top = kept.tops[class].get();
        (!top.is_null() && top.addr() & (layout.align() - 1) == 0).then(|| {
            // SAFETY: a kept buffer is this thread's alone, and begins with the link that `dealloc` wrote.
            kept.tops[class].set(unsafe { top.cast::<*mut u8>().read_unaligned() });
            kept.room.set(kept.room.get() + size);
            top
        })
    })
}

// SAFETY: every block comes from mimalloc with the whole size of its class, so a kept one fits any request of that class.
// mimalloc frees and resizes a block by its address, whatever layout it was first made with.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        take_kept(layout).unwrap_or_else(|| match plain_size(layout) {
            Some(size) => unsafe { libmimalloc_sys::mi_malloc(size).cast() },
            None => unsafe { MiMalloc.alloc(rounded(layout)) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        let kept = take_kept(layout).inspect(|buffer| unsafe { buffer.write_bytes(0, layout.size()) });
        kept.unwrap_or_else(|| match plain_size(layout) {
            Some(size) => unsafe { libmimalloc_sys::mi_zalloc(size).cast() },
            None => unsafe { MiMalloc.alloc_zeroed(rounded(layout)) },
        })
    }

    #[inline]
    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        KEPT.with(|kept| match class_of(layout.size()) {
            Some((class, size)) if size <= kept.room.get() => {
                unsafe { buffer.cast::<*mut u8>().write_unaligned(kept.tops[class].replace(buffer)) };
                kept.room.set(kept.room.get() - size);
            }
            _ => unsafe { MiMalloc.dealloc(buffer, rounded(layout)) },
        });
    }

    #[inline]
    unsafe fn realloc(&self, buffer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size suits the alignment.
        let resized = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if class_of(size).is_none() || class_of(size) == class_of(layout.size()) {
            count(size.cast_signed() - layout.size().cast_signed());
        }
        if class_of(size).is_none() {
            return unsafe { MiMalloc.realloc(buffer, rounded(layout), size) };
        }
        if class_of(size) == class_of(layout.size()) {
            return buffer;
        }
        let moved = unsafe { self.alloc(resized) };
        if !moved.is_null() {
            unsafe { moved.copy_from_nonoverlapping(buffer, size.min(layout.size())) };
            unsafe { self.dealloc(buffer, layout) };
        }
        moved
    }
}

/// Has this thread use its buffers again for as long as `work` runs. It keeps none afterwards.
pub fn reusing_buffers<T>(work: impl FnOnce() -> T) -> T {
    struct Release;
    impl Drop for Release {
        fn drop(&mut self) {
            KEPT.with(|kept| {
                kept.room.set(0);
                for mut top in kept.tops.iter().map(|top| top.replace(null_mut())) {
                    while !top.is_null() {
                        // SAFETY: each buffer on a stack came from mimalloc, is unused, and begins with its link.
                        let next = unsafe { top.cast::<*mut u8>().read_unaligned() };
                        unsafe { libmimalloc_sys::mi_free(std::mem::replace(&mut top, next).cast()) };
                    }
                }
            });
        }
    }
    KEPT.with(|kept| kept.room.set(MOST_KEPT_BYTES));
    let _release = Release;
    work()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_one_size_that_holds_all_of_its_requests() {
        let mut sizes = [0; CLASSES];
        for request in SMALLEST + 1..=LARGEST {
            let (class, size) = class_of(request).unwrap();
            assert!(
                request <= size
                    && size < request + 16.max(request / 4 + 1)
                    && [0, size].contains(&sizes[class])
            );
            sizes[class] = size;
        }
        assert!(sizes[0] > 0 && sizes.is_sorted());
    }

    #[test]
    fn a_block_is_aligned_and_takes_no_more_than_its_class() {
        for request in (SMALLEST + 1..=LARGEST).filter(|request| *request < 2048 || request % 997 == 0) {
            let layout = Layout::from_size_align(request, USUAL_ALIGNMENT).unwrap();
            for block in unsafe { [Allocator.alloc(layout), Allocator.alloc_zeroed(layout)] } {
                let size = unsafe { libmimalloc_sys::mi_usable_size(block.cast()) };
                assert_eq!((block.addr() % USUAL_ALIGNMENT, size), (0, class_of(request).unwrap().1));
                unsafe { Allocator.dealloc(block, layout) };
            }
        }
    }

    #[test]
    fn a_freed_buffer_comes_back_first_and_is_cleared_or_copied_as_asked() {
        let layout = |size| Layout::from_size_align(size, 8).unwrap();
        reusing_buffers(|| unsafe {
            let first = Allocator.alloc(layout(4000));
            first.write_bytes(7, 4000);
            let grown = Allocator.realloc(first, layout(4000), 9000);
            assert_eq!(std::slice::from_raw_parts(grown, 4000), [7; 4000]);
            let again = Allocator.alloc_zeroed(layout(4096));
            assert_eq!((again, std::slice::from_raw_parts(again, 4096)), (first, &[0; 4096][..]));
            Allocator.dealloc(again, layout(4096));
            Allocator.dealloc(grown, layout(9000));
        });
        KEPT.with(|kept| assert!(kept.tops.iter().all(|top| top.get().is_null())));
    }
}

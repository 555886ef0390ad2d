//! An array of narrow codes by slot, in chunks that its versions share.
//!
//! A code of zero stands for no value. Every slot that was never set has it, up to [`u32::MAX`], so reading needs no
//! test of its own for a key that has no partner. An edit copies only the chunks that it changes.

use std::ops::Range;
use std::slice;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{ArrayRef, Int64Array};
use arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;
use ballpark_error::Result;
use ballpark_storage::{Rows, mapped, test_each, vectorized};
use itertools::Itertools;

use crate::hardware::{HUGE_PAGE, Zeroed, ask_for};

pub const CHUNK_SLOTS: usize = 4096;
/// A gather from a large array asks for each code so many rows before it loads it.
const ASKED_AHEAD: usize = 256;
const SET_TOGETHER: usize = 512;
/// An array of no more than this is likely to be in the core's own cache, where asking ahead only costs time.
const SMALL_BYTES: usize = 256 << 10;

static ZEROS: [u64; CHUNK_SLOTS] = [0; CHUNK_SLOTS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    U8 = 1,
    U16 = 2,
    U32 = 4,
    U64 = 8,
}

/// Evaluates `$body` with `$code` as the integer type of a [`Width`].
macro_rules! with_code {
    ($width:expr, $code:ident => $body:expr) => {
        match $width {
            Width::U8 => with_code!(@as u8, $code, $body),
            Width::U16 => with_code!(@as u16, $code, $body),
            Width::U32 => with_code!(@as u32, $code, $body),
            Width::U64 => with_code!(@as u64, $code, $body),
        }
    };
    (@as $integer:ty, $code:ident, $body:expr) => {{
        type $code = $integer;
        $body
    }};
}

impl Width {
    /// The narrowest that has this code.
    pub fn of(code: u64) -> Self {
        [Self::U8, Self::U16, Self::U32].into_iter().find(|it| code <= it.last_code()).unwrap_or(Self::U64)
    }

    pub fn last_code(self) -> u64 {
        u64::MAX >> (64 - 8 * self as u32)
    }

    fn chunk_bytes(self) -> usize {
        CHUNK_SLOTS * self as usize
    }
}

trait Code: ArrowNativeType + Into<u64> + bytemuck::Pod {
    /// # Safety
    /// The place must be aligned and writable, and nobody may be reading it.
    unsafe fn store(place: *mut Self, code: u64);
}

macro_rules! codes {
    ($($integer:ty, $atomic:ty);*) => {$(
        impl Code for $integer {
            #[inline(always)]
            unsafe fn store(place: *mut Self, code: u64) {
                // SAFETY: the caller vouches for the place, and other writers come through here too.
                unsafe { <$atomic>::from_ptr(place) }.store(code as Self, Relaxed);
            }
        }
    )*};
}
codes!(u8, AtomicU8; u16, AtomicU16; u32, AtomicU32; u64, AtomicU64);

/// The address of a chunk's first code, which is aligned for any width.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Start(*mut u8);

// SAFETY: a chunk is written only by atomic stores, and only before the array that has it is finished.
unsafe impl Send for Start {}
// SAFETY: as above.
unsafe impl Sync for Start {}

/// Keeps the memory of a chunk, unless that is [`ZEROS`].
type Owner = Option<Arc<dyn Send + Sync>>;

#[derive(Clone)]
pub struct Codes {
    width: Width,
    /// The last chunk is all zeros, and stands for every later one too.
    starts: Vec<Start>,
    owners: Vec<Owner>,
    /// The huge pages of its first version. Any one chunk that lies in them keeps them all.
    slab: Weak<Zeroed>,
    /// How many codes are not zero.
    filled: u64,
    is_small: bool,
}

/// The code of each row of one segment's file.
pub struct CodesByRow {
    /// They hold codes of their array's width.
    words: Vec<u64>,
    rows: usize,
}

impl CodesByRow {
    pub fn into_buffer(self) -> Buffer {
        Buffer::from_vec(self.words)
    }
}

/// Where the codes of some rows are.
pub enum Places<'a> {
    Slots(Arc<Vec<u32>>),
    /// With the codes of each of their [segments](Rows::segments).
    Rows(&'a Rows, Vec<&'a Buffer>),
    /// The codes themselves, of so many rows.
    Unpacked(Buffer, usize),
}

impl Places<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Slots(slots) => slots.len(),
            Self::Rows(rows, _) => rows.len(),
            Self::Unpacked(_, rows) => *rows,
        }
    }
}

impl Codes {
    pub fn empty(width: Width) -> Self {
        Self {
            width,
            starts: vec![zeros()],
            owners: vec![None],
            slab: Weak::new(),
            filled: 0,
            is_small: true,
        }
    }

    pub fn width(&self) -> Width {
        self.width
    }

    pub fn filled(&self) -> u64 {
        self.filled
    }

    /// Where each chunk that takes memory lies, and its bytes. Chunks that are shared have one address.
    pub fn allocations(&self) -> impl Iterator<Item = (Start, usize)> {
        let slab = self.slab.upgrade().map(|slab| (slab.words().as_ptr_range(), size_of_val(slab.words())));
        self.chunks().map(move |start| match &slab {
            Some((words, bytes)) if words.contains(&start.0.cast_const().cast()) => {
                (Start(words.start.cast_mut().cast()), *bytes)
            }
            _ => (start, self.width.chunk_bytes()),
        })
    }

    fn chunks(&self) -> impl Iterator<Item = Start> {
        self.starts.iter().copied().filter(|&start| start != zeros())
    }

    /// `convert` of the code at each place, and whether each has one.
    #[inline]
    pub fn read<T>(&self, places: &Places, convert: impl Fn(u64) -> T) -> (Vec<T>, BooleanBuffer) {
        with_code!(self.width, C => {
            let codes = self.at::<C>(places);
            (mapped(&codes, move |code| convert(code.widened())), test_each(&codes, |code| code != 0))
        })
    }

    /// `convert` of each slot's code.
    #[inline]
    pub fn values<T>(&self, slots: &[u32], convert: impl Fn(u64) -> T) -> Vec<T> {
        with_code!(self.width, C => mapped(&self.gather::<C>(slots), move |code| convert(code.widened())))
    }

    /// Whether the code at each place is from `low` to `high`.
    pub fn between(&self, places: &Places, low: u64, high: u64) -> BooleanBuffer {
        let high = high.min(self.width.last_code());
        if low > high {
            return BooleanBuffer::new_unset(places.len());
        }
        with_code!(self.width, C => {
            let (low, span) = (low as C, (high - low) as C);
            test_each(&self.at::<C>(places), move |code| code.wrapping_sub(low) <= span)
        })
    }

    /// The slots from the first that has a code, up to the first after it that has none.
    pub fn first_run(&self) -> Range<u32> {
        let (mut run, mut full) = (0..0, None);
        for (first, &start) in (0_u32..).step_by(CHUNK_SLOTS).zip(&self.starts) {
            if full == Some(start) {
                run.end += CHUNK_SLOTS as u32;
                continue;
            }
            let (before, within) = with_code!(self.width, C => {
                // SAFETY: it is one of this array's chunks.
                let codes = unsafe { chunk::<C>(start) };
                let before = if run.is_empty() { codes.iter().take_while(|&&code| code == 0).count() } else { 0 };
                (before, codes[before..].iter().take_while(|&&code| code != 0).count())
            });
            let end = first + (before + within) as u32;
            run = if run.is_empty() { first + before as u32 } else { run.start }..end;
            if before + within < CHUNK_SLOTS {
                break;
            }
            full = (within == CHUNK_SLOTS).then_some(start);
        }
        run
    }

    /// Visits each slot that has a code, but for the chunks that `earlier` has too.
    pub fn each_unlike(&self, earlier: Option<&Self>, mut visit: impl FnMut(u32, u64)) {
        for (number, &start) in self.starts.iter().enumerate() {
            if start == zeros() || earlier.is_some_and(|earlier| earlier.start(number) == start) {
                continue;
            }
            with_code!(self.width, C => {
                // SAFETY: it is one of this array's chunks.
                for (slot, &code) in ((number * CHUNK_SLOTS) as u32..).zip(unsafe { chunk::<C>(start) }) {
                    if code != 0 {
                        visit(slot, code.widened());
                    }
                }
            });
        }
    }

    /// The slots that have another code in `other`, unless those are more than so many or its codes have another width.
    pub fn differing(&self, other: &Self, most: usize) -> Option<Vec<u32>> {
        let mut slots = (self.width == other.width).then(Vec::new)?;
        for number in 0..self.starts.len().max(other.starts.len()) {
            let starts = [self.start(number), other.start(number)];
            if starts[0] != starts[1] && slots.len() <= most {
                with_code!(self.width, C => {
                    // SAFETY: each is a chunk of one of the two arrays, which have this width.
                    let [own, others] = starts.map(|start| unsafe { chunk::<C>(start) });
                    let offsets = own.iter().zip(others).positions(|(own, other)| own != other);
                    slots.extend(offsets.map(|offset| (number * CHUNK_SLOTS + offset) as u32));
                });
            }
        }
        (slots.len() <= most).then_some(slots)
    }

    /// The slots whose codes pass a test, unless those are more than so many. Zero must fail it.
    pub fn passing(&self, test: impl Fn(u64) -> bool, most: usize) -> Option<Vec<u32>> {
        let mut slots = Vec::new();
        for (first, &start) in (0_u32..).step_by(CHUNK_SLOTS).zip(&self.starts) {
            with_code!(self.width, C => {
                // SAFETY: it is one of this array's chunks.
                let offsets = unsafe { chunk::<C>(start) }.iter().positions(|code| test(code.widened()));
                slots.extend(offsets.map(|offset| first + offset as u32));
            });
            if slots.len() > most {
                return None;
            }
        }
        Some(slots)
    }

    /// For the codes of so many rows, which have yet to be appended.
    pub fn room_for(&self, rows: usize) -> CodesByRow {
        CodesByRow { words: vec![0; (rows * self.width as usize).div_ceil(size_of::<u64>())], rows: 0 }
    }

    /// Appends the codes of rows that have these slots.
    pub fn append(&self, slots: &[u32], CodesByRow { words, rows }: &mut CodesByRow) {
        with_code!(self.width, C => {
            bytemuck::cast_slice_mut::<u64, C>(words)[*rows..][..slots.len()].copy_from_slice(&self.gather::<C>(slots));
        });
        *rows += slots.len();
    }

    /// As a file is to hold them. A zero is NULL there, since it lies far from the other codes and would cost them bits.
    pub fn to_be_packed(&self, CodesByRow { words, rows }: &CodesByRow) -> ArrayRef {
        with_code!(self.width, C => {
            let codes = &bytemuck::cast_slice::<u64, C>(words)[..*rows];
            let valid = test_each(codes, |code| code != 0).into();
            Arc::new(Int64Array::new(mapped(codes, |code| code.widened() as i64).into(), Some(valid)))
        })
    }

    /// Of some rows of such files.
    pub fn unpack(&self, rows: &Rows) -> Result<Places<'static>> {
        with_code!(self.width, C => {
            let (mut codes, nulls) = rows.integers(0, |code| code as C)?;
            nulls.inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0));
            Ok(Places::Unpacked(codes.into(), rows.len()))
        })
    }

    /// The same codes, but for those at a few offsets, which are those of these slots.
    pub fn patched(&self, places: &Places, offsets: &[u32], slots: &[u32]) -> Places<'static> {
        with_code!(self.width, C => {
            let mut codes = Vec::from(self.at::<C>(places));
            offsets.iter().zip(self.gather::<C>(slots)).for_each(|(&at, code)| codes[at as usize] = code);
            Places::Unpacked(codes.into(), places.len())
        })
    }

    /// The code of each slot.
    pub fn buffer_of(&self, slots: &[u32]) -> Buffer {
        with_code!(self.width, C => self.gather::<C>(slots).into())
    }

    #[inline(never)]
    fn at<C: Code>(&self, places: &Places) -> ScalarBuffer<C> {
        match places {
            Places::Slots(slots) => self.gather(slots).into(),
            Places::Rows(rows, each) => rows.pick_from(each.iter().map(|it| it.typed_data())).into(),
            Places::Unpacked(codes, _) => codes.clone().into(),
        }
    }

    #[inline(never)]
    fn gather<C: Code>(&self, slots: &[u32]) -> Vec<C> {
        let (starts, last) = (self.starts.as_ptr(), self.starts.len() - 1);
        let place = move |slot: u32| {
            let (number, offset) = (last.min(slot as usize / CHUNK_SLOTS), slot as usize % CHUNK_SLOTS);
            // SAFETY: the number is that of a chunk, which holds so many codes of this width.
            unsafe { starts.add(number).read().0.cast::<C>().add(offset).cast_const() }
        };
        // SAFETY: it is given only what `place` gives, and this array keeps those chunks.
        let load = |place: *const C| unsafe { place.read() };
        if self.is_small {
            return slots.iter().map(move |&slot| load(place(slot))).collect();
        }
        // Each turn loads the codes that the last one asked for, and asks for as many more.
        let (mut asked, mut codes) = ([place(0); ASKED_AHEAD], Vec::with_capacity(slots.len() + ASKED_AHEAD));
        for next in slots.chunks(ASKED_AHEAD) {
            codes.extend(asked.iter_mut().zip(next).map(move |(asked, &slot)| {
                let code = load(std::mem::replace(asked, place(slot)));
                ask_for(*asked);
                code
            }));
        }
        let (ahead, oldest) = (slots.len().min(ASKED_AHEAD), slots.len() % ASKED_AHEAD);
        codes
            .extend(asked[oldest.min(ahead)..ahead].iter().chain(&asked[..oldest]).map(|&place| load(place)));
        codes.drain(..ahead);
        codes
    }

    fn start(&self, number: usize) -> Start {
        self.starts.get(number).copied().unwrap_or_else(zeros)
    }
}

trait Widened {
    fn widened(self) -> u64;
}

impl<C: Code> Widened for C {
    #[inline(always)]
    fn widened(self) -> u64 {
        self.into()
    }
}

/// The next version of an array. Many threads may edit it at once.
pub struct Edit<'a> {
    base: &'a Codes,
    copies: Vec<OnceLock<(Start, Owner)>>,
    /// Has a place for every chunk.
    slab: Option<Arc<Zeroed>>,
}

impl<'a> Edit<'a> {
    /// No slot that is set may be beyond the first so many.
    pub fn new(base: &'a Codes, slots: usize) -> Self {
        let chunks = slots.div_ceil(CHUNK_SLOTS).max(base.starts.len() - 1);
        Self { base, copies: (0..chunks).map(|_| OnceLock::new()).collect(), slab: None }
    }

    /// For an edit that sets most chunks.
    pub fn in_huge_pages(mut self) -> Result<Self> {
        let bytes = self.copies.len() * self.base.width.chunk_bytes();
        if bytes >= HUGE_PAGE {
            self.slab = Some(Arc::new(Zeroed::new(bytes / size_of::<u64>())?));
        }
        Ok(self)
    }

    /// Each code must fit the width. A slot beyond the array is passed over, as [`u32::MAX`] always is.
    pub fn set(&self, codes: impl Iterator<Item = (u32, u64)>) {
        with_code!(self.base.width, C => {
            let mut due = codes.filter_map(|(slot, code)| {
                let (number, offset) = (slot as usize / CHUNK_SLOTS, slot as usize % CHUNK_SLOTS);
                let (start, _) = self.copies.get(number)?.get_or_init(|| self.copy(number));
                Some((start.0.cast::<C>().wrapping_add(offset), code))
            });
            // Stores wait for memory one after another, so their places are first asked for together.
            let mut asked = Vec::with_capacity(SET_TOGETHER);
            loop {
                asked.extend(due.by_ref().take(SET_TOGETHER).inspect(|&(place, _)| ask_for(place)));
                if asked.is_empty() {
                    break;
                }
                // SAFETY: the chunk is this edit's own, and is not read until the edit is finished.
                asked.drain(..).for_each(|(place, code)| unsafe { C::store(place, code) });
            }
        });
    }

    /// A chunk that came out as it was, or like the one before it, is shared with that. So a compaction takes no
    /// memory, and the flags of keys with no gaps between them are one chunk, which stays in the cache.
    pub fn finish(self) -> Codes {
        let (base, mut codes) = (self.base, self.base.clone());
        codes.starts.resize(self.copies.len() + 1, zeros());
        codes.owners.resize(self.copies.len() + 1, None);
        for (number, copy) in self.copies.into_iter().enumerate() {
            let Some((start, owner)) = copy.into_inner() else { continue };
            let before = number.saturating_sub(1);
            with_code!(base.width, C => {
                // SAFETY: each is a chunk of this width, which `codes` or `owner` keeps.
                let [new, old, neighbour] = [start, codes.starts[number], codes.starts[before]].map(|it| unsafe { chunk::<C>(it) });
                if new != old {
                    codes.filled = codes.filled + count_filled(new) - count_filled(old);
                    (codes.starts[number], codes.owners[number]) = match new == neighbour {
                        true => (codes.starts[before], codes.owners[before].clone()),
                        false => (start, owner),
                    };
                }
            });
        }
        let distinct = codes.chunks().unique().take(SMALL_BYTES / CHUNK_SLOTS + 1).count();
        codes.is_small = distinct * base.width.chunk_bytes() <= SMALL_BYTES;
        if let Some(slab) = &self.slab {
            codes.slab = Arc::downgrade(slab);
        }
        codes
    }

    #[cold]
    fn copy(&self, number: usize) -> (Start, Owner) {
        let (bytes, from) = (self.base.width.chunk_bytes(), self.base.start(number));
        let (start, owner): (_, Owner) = match &self.slab {
            Some(slab) => {
                let first = slab.words().as_ptr().cast::<u8>().cast_mut();
                (first.wrapping_add(number * bytes), Some(slab.clone()))
            }
            None => {
                let mut words = vec![0_u64; bytes / size_of::<u64>()];
                (words.as_mut_ptr().cast(), Some(Arc::new(words)))
            }
        };
        if from != zeros() {
            // SAFETY: both hold so many bytes, and the new one is nobody else's.
            unsafe { start.copy_from_nonoverlapping(from.0, bytes) };
        }
        (Start(start), owner)
    }
}

fn zeros() -> Start {
    Start(ZEROS.as_ptr().cast_mut().cast())
}

/// # Safety
/// It must be a chunk of this width that nobody writes, and that is kept for as long as the result is used.
unsafe fn chunk<'a, C: Code>(start: Start) -> &'a [C] {
    // SAFETY: the caller vouches for it.
    unsafe { slice::from_raw_parts(start.0.cast(), CHUNK_SLOTS) }
}

fn count_filled<C: Code>(codes: &[C]) -> u64 {
    vectorized(
        #[inline(always)]
        || codes.iter().map(|&code| u16::from(code != C::default())).sum::<u16>().into(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn code_of(slot: u32) -> u64 {
        u64::from(slot) * 7 + 1
    }

    /// Large enough for huge pages, and for a gather to ask ahead.
    fn large() -> Codes {
        let empty = Codes::empty(Width::U32);
        let edit = Edit::new(&empty, 600_000).in_huge_pages().unwrap();
        edit.set((0..600_000).map(|slot| (slot, code_of(slot))));
        edit.finish()
    }

    #[test]
    fn a_gather_of_any_length_has_each_code_in_its_place() {
        let codes = large();
        for len in [0, 1, 255, 256, 257, 511, 512, 513, 1000] {
            let slots =
                Vec::from_iter((0..len).map(|at| if at % 9 == 4 { u32::MAX - at } else { at * 599 + 3 }));
            let wanted = slots.iter().map(|&slot| if slot < 600_000 { code_of(slot) } else { 0 });
            assert_eq!(codes.values(&slots, |code| code), wanted.collect_vec(), "{len}");
        }
    }

    #[test]
    fn the_first_run_ends_at_the_first_gap() {
        for run in [0..1, 5..4096, 4096..20_480, 9000..30_001] {
            let empty = Codes::empty(Width::U8);
            let edit = Edit::new(&empty, 50_000);
            edit.set(run.clone().chain(run.end + 1..50_000).map(|slot| (slot, 1)));
            assert_eq!(edit.finish().first_run(), run);
        }
        assert!(Codes::empty(Width::U8).first_run().is_empty());
    }

    #[test]
    fn a_version_takes_memory_only_for_the_chunks_that_differ() {
        let before = large();
        let edit = Edit::new(&before, 600_000);
        edit.set([(5, 0), (500_000, 0), (500_000, code_of(500_000))].into_iter());
        let after = edit.finish();
        assert_eq!((before.values(&[5], |code| code), after.values(&[5], |code| code)), (vec![36], vec![0]));
        assert_eq!((before.filled(), after.filled()), (600_000, 599_999));
        assert_eq!(before.chunks().chain(after.chunks()).unique().count(), before.chunks().count() + 1);
    }
}

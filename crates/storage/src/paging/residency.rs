//! Which blocks of a mapped file are in memory. A block is one page of the kernel's.
//!
//! Asking the kernel takes a microsecond, which is as long as decoding a thousand values. So its answers are remembered,
//! for one *epoch*. The kernel evicts without telling anyone, but a process whose blocks are being evicted soon reads
//! from its disk. So an epoch ends whenever the process is found to have done that, and a warm worker asks only once.

use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::time::ClockId;
use nix::unistd::{SysconfVar, sysconf};

use super::mapping::find_resident;

/// The shortest that an epoch lasts.
const LOOK_EVERY_MS: u64 = 100;
const WORD_BLOCKS: usize = 32;
/// The most that the kernel is asked about at once.
const ASKED_WORDS: usize = 16;

#[cfg(target_os = "linux")]
const CHEAP_CLOCK: ClockId = ClockId::CLOCK_MONOTONIC_COARSE;
#[cfg(not(target_os = "linux"))]
const CHEAP_CLOCK: ClockId = ClockId::CLOCK_MONOTONIC;

static BLOCK_BITS: LazyLock<u32> =
    LazyLock::new(|| sysconf(SysconfVar::PAGE_SIZE).ok().flatten().map_or(12, |bytes| bytes.ilog2()));

static EPOCH: AtomicU32 = AtomicU32::new(1);
static LOOKED_AT_MS: AtomicU64 = AtomicU64::new(0);
static SECTORS_READ: AtomicU64 = AtomicU64::new(0);

/// Each word has an epoch in its high half, and a bit for each block in its low half.
pub(super) struct Residency(Box<[AtomicU64]>);

impl Residency {
    pub fn of(bytes: usize) -> Self {
        Self(words_of(&blocks_of(0..bytes)).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    pub fn holds(&self, file: &[u8], range: Range<usize>) -> bool {
        self.absent(file, range).all(|(_, absent)| absent == 0)
    }

    /// As ascending ranges of blocks that do not touch.
    pub fn missing(&self, file: &[u8], ranges: &[Range<usize>]) -> Vec<Range<usize>> {
        let mut missing = Vec::new();
        for (word, mut absent) in ranges.iter().flat_map(|range| self.absent(file, range.clone())) {
            while absent != 0 {
                missing.push(word * WORD_BLOCKS + absent.trailing_zeros() as usize);
                absent &= absent - 1;
            }
        }
        missing.sort_unstable();
        missing.chunk_by(|a, b| b - a <= 1).map(|blocks| blocks[0]..blocks[blocks.len() - 1] + 1).collect()
    }

    pub fn forget(&self, blocks: Range<usize>) {
        words_of(&blocks).filter_map(|word| self.0.get(word)).for_each(|word| word.store(0, Relaxed));
    }

    /// Each word of some bytes, with a bit for each of their blocks that is not in memory. A damaged file may name
    /// bytes beyond its end, which are left out.
    #[inline]
    fn absent(&self, file: &[u8], range: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        let (blocks, epoch) = (blocks_of(range.start..range.end.min(file.len())), epoch());
        let words = words_of(&blocks);
        words.clone().map(move |word| {
            let resident = match self.0[word].load(Relaxed) {
                known if (known >> 32) as u32 == epoch => known as u32,
                _ => self.ask(file, word..words.end.min(word + ASKED_WORDS), epoch),
            };
            let below =
                |block: usize| (1_u64 << block.saturating_sub(word * WORD_BLOCKS).min(WORD_BLOCKS)) - 1;
            (word, (below(blocks.end) ^ below(blocks.start)) as u32 & !resident)
        })
    }

    /// Returns the bits of the first word.
    #[cold]
    fn ask(&self, file: &[u8], words: Range<usize>, epoch: u32) -> u32 {
        let mut answers = [true; ASKED_WORDS * WORD_BLOCKS].map(u8::from);
        find_resident(bytes_of(file, words.start * WORD_BLOCKS..words.end * WORD_BLOCKS), &mut answers);
        let bits = |answers: &[u8]| answers.iter().rfold(0, |bits, answer| bits << 1 | u32::from(answer & 1));
        for (word, answers) in self.0[words].iter().zip(answers.chunks(WORD_BLOCKS)) {
            word.store(u64::from(epoch) << 32 | u64::from(bits(answers)), Relaxed);
        }
        bits(&answers[..WORD_BLOCKS])
    }
}

pub(super) fn block_bytes() -> usize {
    1 << *BLOCK_BITS
}

#[inline]
pub(super) fn blocks_of(bytes: Range<usize>) -> Range<usize> {
    if bytes.is_empty() { 0..0 } else { bytes.start >> *BLOCK_BITS..((bytes.end - 1) >> *BLOCK_BITS) + 1 }
}

pub(super) fn bytes_of(file: &[u8], blocks: Range<usize>) -> &[u8] {
    file.get(blocks.start << *BLOCK_BITS..file.len().min(blocks.end << *BLOCK_BITS)).unwrap_or_default()
}

/// Changes once a minute, if anything is being read. Never zero.
pub(crate) fn minute() -> u32 {
    1 + (LOOKED_AT_MS.load(Relaxed) / 60_000) as u32
}

fn words_of(blocks: &Range<usize>) -> Range<usize> {
    blocks.start / WORD_BLOCKS..blocks.end.div_ceil(WORD_BLOCKS)
}

#[inline]
pub(crate) fn epoch() -> u32 {
    let now = CHEAP_CLOCK.now().map_or(0, |now| Duration::from(now).as_millis() as u64);
    if now >= LOOKED_AT_MS.load(Relaxed) + LOOK_EVERY_MS {
        LOOKED_AT_MS.store(now, Relaxed);
        let read = getrusage(UsageWho::RUSAGE_SELF).map_or(now, |usage| usage.block_reads() as u64);
        if SECTORS_READ.swap(read, Relaxed) != read {
            EPOCH.fetch_add(1, Relaxed);
        }
    }
    EPOCH.load(Relaxed)
}

//! Reads the blocks that are missing, in few requests, with many in flight.
//!
//! A disk limits both its requests and its bytes, and one request costs as much as some 85 KB do. So it pays to read
//! across a gap between two ranges. But those bytes also take memory from others, so only the smallest gaps are read,
//! until they add up to a share of what was needed. Given the blocks 0..4, 5..9 and 19..23, that is the gap at 4:
//!
//! ```text
//! needed   ████ ████          ████
//! read     █████████          ████
//! ```

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;

use ballpark_error::Result;
use itertools::Itertools;

use super::mapping::{Advice, advise};
use super::residency::block_bytes;
use super::{Contents, Reader, Stop};

const WIDEST_GAP_BYTES: usize = 64 << 10;
/// The gaps may add one block for so many that are needed.
const NEEDED_PER_GAP: usize = 4;
const LARGEST_REQUEST_BYTES: usize = 1 << 20;
/// The kernel cuts advice short at what the device takes at once, which is at least this.
const SURELY_TAKEN_BYTES: usize = 128 << 10;

/// What a thread may have in flight, where a small request counts as [`SURELY_TAKEN_BYTES`]. A request cannot be
/// called back or overtaken, so this bounds both what a cancelled query still reads and what an analyst waits behind.
const URGENT_WINDOW_BYTES: usize = 4 << 20;
const BACKGROUND_WINDOW_BYTES: usize = 1 << 20;

/// Returns once these ranges of bytes of these files are in memory.
pub(crate) fn fetch(files: &[(&Contents, Vec<Range<usize>>)], stop: Stop) -> Result<()> {
    let [widest_gap, largest] = [WIDEST_GAP_BYTES, LARGEST_REQUEST_BYTES].map(|bytes| bytes / block_bytes());
    let mut requests = Vec::new();
    for (file, ranges) in files {
        for blocks in bridged(file.missing(ranges), widest_gap) {
            let firsts = blocks.clone().step_by(largest);
            requests
                .extend(firsts.map(|first| Request { file, blocks: first..blocks.end.min(first + largest) }));
        }
    }
    let mut outcome = Ok(());
    if !requests.is_empty() {
        let window = if Reader::is_urgent() { URGENT_WINDOW_BYTES } else { BACKGROUND_WINDOW_BYTES };
        Reader::idle(&mut || outcome = read(&requests, window, stop));
    }
    outcome
}

fn read(requests: &[Request], window: usize, stop: Stop) -> Result<()> {
    let (mut in_flight, mut charged) = (VecDeque::<&Request>::new(), 0);
    for request in requests {
        while charged > window {
            let oldest = in_flight.pop_front().expect("something was charged");
            oldest.wait();
            charged -= oldest.charge();
        }
        stop()?;
        request.send();
        charged += request.charge();
        in_flight.push_back(request);
    }
    in_flight.into_iter().for_each(Request::wait);
    Ok(())
}

struct Request<'a> {
    file: &'a Contents,
    blocks: Range<usize>,
}

impl Request<'_> {
    fn bytes(&self) -> &[u8] {
        self.file.blocks(self.blocks.clone())
    }

    fn charge(&self) -> usize {
        self.bytes().len().max(SURELY_TAKEN_BYTES)
    }

    /// Advice about blocks that are on their way already does nothing.
    fn send(&self) {
        advise(self.bytes(), Advice::Read);
        self.bytes().chunks(SURELY_TAKEN_BYTES).skip(1).for_each(|piece| advise(piece, Advice::Read));
    }

    fn wait(&self) {
        self.bytes().iter().step_by(block_bytes()).for_each(|byte| _ = black_box(*byte));
        self.file.forget(self.blocks.clone());
    }
}

/// Joins ascending ranges across the gaps that are worth reading.
fn bridged(ranges: Vec<Range<usize>>, widest_gap: usize) -> Vec<Range<usize>> {
    let mut spare = ranges.iter().map(Range::len).sum::<usize>() / NEEDED_PER_GAP;
    let mut is_joined = vec![false; ranges.len()];
    for (gap, after) in (1..ranges.len()).map(|at| (ranges[at].start - ranges[at - 1].end, at)).sorted() {
        if gap > widest_gap.min(spare) {
            break;
        }
        (spare, is_joined[after]) = (spare - gap, true);
    }
    let mut joined: Vec<Range<usize>> = Vec::new();
    for (range, is_joined) in ranges.into_iter().zip(is_joined) {
        match joined.last_mut() {
            Some(last) if is_joined => last.end = range.end,
            _ => joined.push(range),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_smallest_gaps_are_read_while_they_add_little() {
        assert_eq!(bridged(vec![0..4, 5..9, 19..23], 16), [0..9, 19..23]);
        assert_eq!(bridged(vec![0..4, 7..11, 12..16], 16), [0..4, 7..16]);
        assert_eq!(bridged(vec![0..400, 420..800, 810..900], 16), [0..400, 420..900]);
    }
}

//! Reads the blocks that are missing, in few requests, with many in flight.
//!
//! A disk limits both its requests and its bytes. Where those are 3,000 and 250 MiB a second, one request costs as much as
//! 85 KB do. So a short gap between two ranges is read with them.

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;
use std::time::Duration;

use ballpark_error::Result;
use itertools::Itertools;
use parking_lot::{Condvar, Mutex};

use super::mapping::{Advice, advise};
use super::residency::block_bytes;
use super::{Contents, Reader, Stop};

pub(crate) const WIDEST_GAP_BYTES: usize = 64 << 10;
const LARGEST_REQUEST_BYTES: usize = 1 << 20;
/// The kernel cuts advice short at what the device takes at once, which is at least this.
const SURELY_TAKEN_BYTES: usize = 128 << 10;

/// What a thread may have in flight, where a small request counts as [`SURELY_TAKEN_BYTES`]. A request cannot be
/// called back or overtaken, so this bounds both what a cancelled query still reads and what an analyst waits behind.
const URGENT_WINDOW_BYTES: usize = 4 << 20;
const BACKGROUND_WINDOW_BYTES: usize = 1 << 20;

/// While an analyst waits for the disk, each other reader sends one request in this time, so that it does not quite starve.
const GIVING_WAY: Duration = Duration::from_millis(40);

/// How many urgent readers have requests in flight, and the news that none has.
static URGENT: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// Returns once these ranges of bytes of these files are in memory.
pub(crate) fn fetch(files: &[(&Contents, Vec<Range<usize>>)], stop: Stop) -> Result<()> {
    let [widest_gap, largest] = [WIDEST_GAP_BYTES, LARGEST_REQUEST_BYTES].map(|bytes| bytes / block_bytes());
    let bridge = |a: Range<usize>, b: Range<usize>| match b.start - a.end <= widest_gap {
        true => Ok(a.start..b.end),
        false => Err((a, b)),
    };
    let mut requests = Vec::new();
    for (file, ranges) in files {
        for blocks in file.missing(ranges).into_iter().coalesce(bridge) {
            let firsts = blocks.clone().step_by(largest);
            requests
                .extend(firsts.map(|first| Request { file, blocks: first..blocks.end.min(first + largest) }));
        }
    }
    let mut outcome = Ok(());
    if !requests.is_empty() {
        Reader::idle(requests.iter().map(|it| it.bytes().len()).sum(), &mut || {
            outcome = read(&requests, stop)
        });
    }
    outcome
}

fn read(requests: &[Request], stop: Stop) -> Result<()> {
    let (urgent, none_urgent) = &URGENT;
    if !Reader::is_urgent() {
        return send_all(requests, BACKGROUND_WINDOW_BYTES, &|| {
            none_urgent.wait_while_for(&mut urgent.lock(), |readers| *readers > 0, GIVING_WAY);
            stop()
        });
    }
    *urgent.lock() += 1;
    let outcome = send_all(requests, URGENT_WINDOW_BYTES, stop);
    let mut readers = urgent.lock();
    *readers -= 1;
    if *readers == 0 {
        none_urgent.notify_all();
    }
    outcome
}

fn send_all(requests: &[Request], window: usize, stop: Stop) -> Result<()> {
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

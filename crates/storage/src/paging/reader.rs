//! What the thread that reads has said of itself. One that has said nothing simply waits, and keeps nothing.

use std::cell::OnceCell;
use std::time::Instant;

use parking_lot::Mutex;

/// The mean age of what counts as read lately.
const LATELY_SECONDS: f64 = 300.0;

/// The bytes, as of some moment.
static READ_LATELY: Mutex<Option<(f64, Instant)>> = Mutex::new(None);

thread_local! {
    static READER: OnceCell<Reader> = const { OnceCell::new() };
}

/// Calls its argument, which waits for the disk.
type Idling = Box<dyn Fn(&mut dyn FnMut())>;

pub struct Reader {
    /// Whether somebody waits for what it computes. Its requests are then many at once, and what it uses is kept.
    pub is_urgent: bool,
    /// Its chance to let other work have its core.
    pub idling: Idling,
}

impl Reader {
    /// For as long as this thread lives.
    pub fn adopt(self) {
        READER.with(|reader| drop(reader.set(self)));
    }

    pub(crate) fn is_urgent() -> bool {
        READER.with(|reader| reader.get().is_some_and(|reader| reader.is_urgent))
    }

    /// About the bytes that this process's readers have had from the disk in the last five minutes.
    pub fn read_lately() -> usize {
        faded(*READ_LATELY.lock()) as usize
    }

    /// While so many bytes are read.
    pub(super) fn idle(bytes: usize, wait: &mut dyn FnMut()) {
        READER.with(|reader| match reader.get() {
            Some(reader) => {
                (reader.idling)(wait);
                let mut read = READ_LATELY.lock();
                *read = Some((faded(*read) + bytes as f64, Instant::now()));
            }
            None => wait(),
        });
    }
}

fn faded(read: Option<(f64, Instant)>) -> f64 {
    read.map_or(0.0, |(bytes, then)| bytes * (-then.elapsed().as_secs_f64() / LATELY_SECONDS).exp())
}

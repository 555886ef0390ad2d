//! What the thread that reads has said of itself. One that has said nothing simply waits, and keeps nothing.

use std::cell::OnceCell;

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

    pub(super) fn idle(wait: &mut dyn FnMut()) {
        READER.with(|reader| match reader.get() {
            Some(reader) => (reader.idling)(wait),
            None => wait(),
        });
    }
}

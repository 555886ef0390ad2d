//! Who a thread is working for.
//!
//! A cancel must reach work wherever it is, even inside a function that DataFusion calls, to which nothing can be
//! passed. So whoever gives a thread its work leaves an [`Overseer`] on it, and long work asks [`carry_on`] between steps.

use std::cell::RefCell;
use std::sync::Arc;

use ballpark_error::Result;

thread_local! {
    static OVERSEER: RefCell<Option<Arc<dyn Overseer>>> = const { RefCell::new(None) };
}

pub trait Overseer {
    /// An error once the work should stop.
    fn carry_on(&self) -> Result<()>;

    /// Decides whether the work may grow. `look` fails for as long as the node is short of memory.
    fn make_room(&self, look: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        super::note_large_work();
        look()
    }
}

impl<F: Fn() -> Result<()>> Overseer for F {
    fn carry_on(&self) -> Result<()> {
        self()
    }
}

/// Does some work under an overseer, in place of the one that this thread had.
pub fn overseen<T>(overseer: impl Overseer + 'static, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Arc<dyn Overseer>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            OVERSEER.set(self.0.take());
        }
    }
    let _restore = Restore(OVERSEER.replace(Some(Arc::new(overseer))));
    work()
}

/// For all that this thread will ever do.
pub fn oversee_thread(overseer: Arc<dyn Overseer>) {
    OVERSEER.set(Some(overseer));
}

/// Fails once nobody wants this thread's work.
pub fn carry_on() -> Result<()> {
    OVERSEER.with_borrow(|overseer| overseer.as_ref().map_or(Ok(()), |it| it.carry_on()))
}

pub(crate) fn make_room(look: &mut dyn FnMut() -> Result<()>) -> Result<()> {
    OVERSEER.with_borrow(|overseer| overseer.as_deref().unwrap_or(&|| Ok(())).make_room(look))
}

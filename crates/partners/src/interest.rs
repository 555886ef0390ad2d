//! Whether any task still wants what is being built.
//!
//! A build outlives the task that began it, since the query's next task, or another query's, would only begin it again.
//! But once no task has waited for any build for a while, its queries have ended or were cancelled.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;

/// A cancel must quiet a worker within 2 s, of which a lease may take one.
const GRACE: Duration = Duration::from_millis(600);

#[derive(Clone, Default)]
pub struct Interest(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    waiting: usize,
    last_left: Option<Instant>,
}

/// Held by a task while it waits.
pub struct Waiting<'a>(&'a Interest);

impl Interest {
    pub fn wait(&self) -> Waiting<'_> {
        self.0.lock().waiting += 1;
        Waiting(self)
    }

    pub fn require_some(&self) -> Result<()> {
        match *self.0.lock() {
            State { waiting: 0, last_left: Some(then) } if then.elapsed() > GRACE => {
                Err(Error::transient(Code::Abandoned, "no query wants these joined columns any more"))
            }
            _ => Ok(()),
        }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        *state = State { waiting: state.waiting - 1, last_left: Some(Instant::now()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_ends_only_once_its_last_task_has_been_gone_for_a_while() {
        let interest = Interest::default();
        let (first, second) = (interest.wait(), interest.wait());
        drop(first);
        std::thread::sleep(GRACE + Duration::from_millis(1));
        assert!(interest.require_some().is_ok());
        drop(second);
        std::thread::sleep(GRACE + Duration::from_millis(1));
        assert!(interest.require_some().is_err());
    }
}

//! How an attempt's threads share a contended core. Only Linux gives each thread its own niceness.

use parking_lot::Mutex;

/// The threads of one attempt that give way to those of online queries. None is listed once it has stopped.
#[derive(Default)]
pub(super) struct Threads(Mutex<Vec<u32>>);

#[cfg(target_os = "linux")]
impl Threads {
    /// Leaves this thread about a tenth of a contended core.
    pub fn enter(&self) {
        // SAFETY: it takes and returns plain integers.
        unsafe { nix::libc::nice(10) };
        self.0.lock().push(Self::this_one());
    }

    pub fn leave(&self) {
        self.0.lock().retain(|&thread| thread != Self::this_one());
    }

    /// Leaves them a seventh of what they had. It takes a privilege to undo that.
    pub fn step_back(&self) {
        for &thread in self.0.lock().iter() {
            // SAFETY: it takes and returns plain integers.
            unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, thread, 19) };
        }
    }

    fn this_one() -> u32 {
        nix::unistd::gettid().as_raw().cast_unsigned()
    }
}

#[cfg(not(target_os = "linux"))]
impl Threads {
    pub fn enter(&self) {}

    pub fn leave(&self) {}

    pub fn step_back(&self) {}
}

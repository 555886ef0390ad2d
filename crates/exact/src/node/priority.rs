//! How an attempt's threads share a contended core. Only Linux gives each thread its own niceness.
//!
//! Niceness yields to every program on the machine, and it takes a privilege to undo. So an attempt has its node's
//! own until the node has other work.

use parking_lot::Mutex;

/// What is added to the node's niceness.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Niceness {
    #[default]
    Alone = 0,
    /// Leaves a thread about a tenth of a contended core.
    BesideOtherWork = 10,
    /// Leaves it a seventh of that.
    AmongManyLong = 39,
}

/// The threads of one attempt that give way to other work. None is listed once it has stopped.
#[derive(Default)]
pub(super) struct Threads(Mutex<(Niceness, Vec<u32>)>);

impl Threads {
    pub fn enter(&self) {
        let (niceness, threads) = &mut *self.0.lock();
        system::set(system::this_thread(), *niceness);
        threads.push(system::this_thread());
    }

    pub fn leave(&self) {
        self.0.lock().1.retain(|&thread| thread != system::this_thread());
    }

    pub fn step_back(&self, to: Niceness) {
        let (niceness, threads) = &mut *self.0.lock();
        if *niceness < to {
            *niceness = to;
            threads.iter().for_each(|&thread| system::set(thread, to));
        }
    }
}

#[cfg(target_os = "linux")]
mod system {
    use nix::libc::{PRIO_PROCESS, getpriority, setpriority};

    pub fn this_thread() -> u32 {
        nix::unistd::gettid().as_raw().cast_unsigned()
    }

    /// The kernel caps the sum at 19.
    pub fn set(thread: u32, added: super::Niceness) {
        // SAFETY: both take and return plain integers.
        unsafe {
            setpriority(PRIO_PROCESS, thread, getpriority(PRIO_PROCESS, std::process::id()) + added as i32)
        };
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn this_thread() -> u32 {
        0
    }

    pub fn set(_thread: u32, _added: super::Niceness) {}
}

//! A node's last line, which says why it ended.
//!
//! A signal's default action leaves nothing in the log, and the kernel records only some faults. So each signal that ends
//! a process and can be caught is logged first. A log that ends with no such line, no error and no `stopping` is that of a
//! node that got SIGKILL or lost its machine.

use std::ffi::{c_int, c_void};
use std::io::{Cursor, Write};
use std::sync::OnceLock;

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};

/// They are raised by the thread that is at fault.
const FAULTS: [Signal; 6] =
    [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGTRAP, Signal::SIGSYS];
const OTHERS: [Signal; 8] = [
    Signal::SIGABRT,
    Signal::SIGHUP,
    Signal::SIGQUIT,
    Signal::SIGUSR1,
    Signal::SIGUSR2,
    Signal::SIGALRM,
    Signal::SIGXCPU,
    Signal::SIGXFSZ,
];

/// How the line about a signal begins its message.
pub const ENDED_BY: &str = "ended by";

/// Rust's handler of faults, which tells of a stack that has overflowed.
static ON_OVERFLOW: OnceLock<extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void)> = OnceLock::new();

pub fn log_fatal_signals() {
    let action = SigAction::new(SigHandler::SigAction(log_and_end), SaFlags::SA_ONSTACK, SigSet::empty());
    for signal in FAULTS.into_iter().chain(OTHERS) {
        // SAFETY: the handler neither allocates, locks nor unwinds.
        let Ok(earlier) = (unsafe { sigaction(signal, &action) }) else { continue };
        match earlier.handler() {
            // SAFETY: it puts back what was there, as under `nohup`.
            SigHandler::SigIgn => _ = unsafe { sigaction(signal, &earlier) },
            SigHandler::SigAction(handler) if signal == Signal::SIGSEGV => _ = ON_OVERFLOW.set(handler),
            _ => {}
        }
    }
}

extern "C" fn log_and_end(number: c_int, about: *mut libc::siginfo_t, context: *mut c_void) {
    let Ok(signal) = Signal::try_from(number) else { return };
    // SAFETY: the kernel passes a valid description. Which of its fields mean anything is told by its code.
    let (code, sender, address) = unsafe { ((*about).si_code, (*about).si_pid(), (*about).si_addr()) };
    let mut line = Cursor::new([0; 200]);
    let pid = std::process::id();
    _ = write!(line, r#"{{"level":"ERROR","message":"{ENDED_BY} {signal}","pid":{pid},"#);
    _ = match code > 0 && FAULTS.contains(&signal) {
        true => writeln!(line, r#""address":"{address:p}"}}"#),
        false => writeln!(line, r#""sender":{sender}}}"#),
    };
    _ = nix::unistd::write(std::io::stderr(), &line.get_ref()[..line.position() as usize]);
    if let Some(handler) = ON_OVERFLOW.get().filter(|_| signal == Signal::SIGSEGV) {
        handler(number, about, context);
    }
    // SAFETY: it restores the default, and may be called from a handler.
    unsafe { libc::signal(number, libc::SIG_DFL) };
    // It is delivered when this handler returns.
    _ = raise(signal);
}

//! What Linux says of memory. Any other system says nothing, and so refuses nothing.

use std::fs::read_to_string;
use std::path::Path;

use nix::unistd::{SysconfVar, sysconf};

/// This process's bytes. Mapped files are left out, since the system takes them back when it needs to.
pub fn held() -> Option<usize> {
    let pages = read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map_while(|count| count.parse::<usize>().ok());
    let (resident, mapped) = (pages.next()?, pages.next()?);
    Some(resident.saturating_sub(mapped) * sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize)
}

pub fn machine_total() -> Option<usize> {
    field("/proc/meminfo", "MemTotal:").map(|kibibytes| kibibytes << 10)
}

pub fn machine_free() -> Option<usize> {
    field("/proc/meminfo", "MemAvailable:").map(|kibibytes| kibibytes << 10)
}

pub fn refuse_huge_pages() {
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_thp_disable(true).ok();
}

pub fn field(file: impl AsRef<Path>, name: &str) -> Option<usize> {
    let text = read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}

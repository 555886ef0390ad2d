//! Waits for an event, and records how near each came to its limit, as tests/waits.py describes.

use std::fs::OpenOptions;
use std::io::Write;
use std::panic::Location;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// The limit is there to end a test that has failed, and is far beyond what any of them needs.
#[track_caller]
pub fn eventually(what: &str, holds: impl FnMut() -> Result<bool>) -> Result<()> {
    eventually_within(120, what, holds)
}

#[track_caller]
pub fn eventually_within(seconds: u64, what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let (began, limit) = (Instant::now(), Duration::from_secs(seconds));
    while !holds()? {
        ensure!(began.elapsed() < limit, "it never came about that {what}");
        sleep(Duration::from_millis(50));
    }
    let Some(file) = std::env::var_os("BALLPARK_WAITS") else { return Ok(()) };
    let (share, place, test) =
        (began.elapsed().div_duration_f64(limit), Location::caller(), thread::current());
    let name = Path::new(place.file()).file_name().unwrap_or_default().display();
    let line = format!("{share:.2} {seconds} {name}:{} {}\n", place.line(), test.name().unwrap_or_default());
    Ok(OpenOptions::new().create(true).append(true).open(file)?.write_all(line.as_bytes())?)
}

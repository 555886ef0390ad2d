//! How fast one user may write to the catalog's log by saving queries.
//!
//! The catalog bounds what each user keeps. But every save is also an entry, which stays until the next checkpoint,
//! in etcd, on the witnesses and in each coordinator's memory. Without a bound on those a reader could fill it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;

/// Enough for a user to write all that they may keep, four times over.
const BURST_BYTES: u64 = 1 << 20;
const BYTES_PER_SECOND: u64 = 2 << 10;
/// However small it is, an entry takes a block of each disk.
const LEAST_BYTES: u64 = 4 << 10;

/// For each user who has saved lately, when their allowance will be whole again.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<String, Instant>>);

impl Allowances {
    pub fn spend(&self, user: &str, bytes: usize) -> Result<()> {
        let earned_in = |bytes: u64| Duration::from_secs(bytes.div_ceil(BYTES_PER_SECOND));
        let (mut whole_at, now) = (self.0.lock(), Instant::now());
        whole_at.retain(|_, at| *at > now);
        let next = *whole_at.get(user).unwrap_or(&now) + earned_in(LEAST_BYTES.max(bytes as u64));
        if let Some(wait) = (next - now).checked_sub(earned_in(BURST_BYTES)) {
            let message = format!("{user} has saved too much lately; try again in {} s", wait.as_secs() + 1);
            return Err(Error::transient(Code::Overloaded, message));
        }
        whole_at.insert(user.into(), next);
        Ok(())
    }
}

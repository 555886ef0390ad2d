//! Keeps two backups out of one bucket, which has no locks.
//!
//! Whoever creates the lock's object holds it, and keeps rewriting it. One that stays the same for a while was left by a backup
//! that was killed, and is taken over. No clocks are compared. Every write of the lock is conditional, so a holder that was only
//! paused cannot get it back. It may still send the one request that it was about to: [`super::objects`] makes that harmless.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Bucket, Found};

use super::place::LOCK_FILE;

const RENEW_EVERY: Duration = Duration::from_secs(2);
/// A lock is taken over once it has missed so many renewals.
const MOST_MISSED: usize = 8;

pub(super) struct Lease {
    holder: Arc<Holder>,
    /// Dropping the sender ends the thread.
    renewing: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Holder {
    bucket: Bucket,
    name: String,
    writes: AtomicU64,
}

impl Holder {
    /// The lock, if it is ours.
    fn held(&self) -> Result<Option<Found>> {
        Ok(self.bucket.get(LOCK_FILE)?.filter(|lock| lock.bytes.starts_with(self.name.as_bytes())))
    }

    /// No two writes have the same content, since a store's tag may be a hash of that.
    fn write_over(&self, found: Option<&Found>) -> Result<bool> {
        let content = format!("{} {}", self.name, self.writes.fetch_add(1, Ordering::Relaxed));
        self.bucket.replace(LOCK_FILE, found, content.into())
    }

    /// Returns whether the lock has become ours.
    fn take(&self) -> Result<bool> {
        if self.write_over(None)? {
            return Ok(true);
        }
        eprintln!("Looking whether another backup is still using {}.", self.bucket.place());
        let found = self.bucket.get(LOCK_FILE)?;
        for _ in 0..MOST_MISSED {
            thread::sleep(RENEW_EVERY);
            if self.bucket.get(LOCK_FILE)?.map(|it| it.bytes).as_ref() != found.as_ref().map(|it| &it.bytes) {
                return Ok(false);
            }
        }
        self.write_over(found.as_ref())
    }

    fn require_held(&self) -> Result<Found> {
        let place = self.bucket.place();
        let lost = || format!("another backup has taken over {place}, so this one has stopped");
        self.held()?.ok_or_else(|| Error::user(Code::Busy, lost()))
    }

    /// Some stores take a condition and ignore it. So of these three writes, only the first may succeed.
    fn require_conditions(&self) -> Result<()> {
        let lock = self.require_held()?;
        if self.write_over(Some(&lock))? && !self.write_over(Some(&lock))? && !self.write_over(None)? {
            return Ok(());
        }
        self.require_held().and(Err(self.bucket.lacks_conditions()))
    }
}

impl Lease {
    /// `None` if another backup holds it. This blocks.
    pub fn take(bucket: &Bucket) -> Result<Option<Self>> {
        let name = format!("{:032x}", rand::random::<u128>());
        let holder = Arc::new(Holder { bucket: bucket.clone(), name, writes: AtomicU64::new(0) });
        if !holder.take()? {
            return Ok(None);
        }
        let mut lease = Self { holder: holder.clone(), renewing: None };
        holder.require_conditions()?;
        let (stop, stopped) = channel();
        let renewing = thread::spawn(move || {
            while stopped.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                _ = holder.require_held().and_then(|lock| holder.write_over(Some(&lock)));
            }
        });
        lease.renewing = Some((stop, renewing));
        Ok(Some(lease))
    }

    /// Fails if it has ever been taken over. This blocks.
    pub fn require_held(&self) -> Result<()> {
        self.holder.require_held().map(drop)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        tokio::task::block_in_place(|| {
            if let Some((stop, renewing)) = self.renewing.take() {
                drop(stop);
                _ = renewing.join();
            }
            // If this comes late and removes a successor's lock, that one stops as if it had been taken over.
            if self.require_held().is_ok() {
                _ = self.holder.bucket.delete(&[LOCK_FILE.into()]);
            }
        })
    }
}

//! Keeps two backups out of one bucket, which has no locks.
//!
//! Whoever creates the lock's object holds it, and keeps rewriting it. One that stays the same for a while was left by a backup
//! that was killed, and is taken over. No clocks are compared. A holder that was only paused finds that out before it removes anything.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_lake::Bucket;
use bytes::Bytes;
use parking_lot::Mutex;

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
    renewals: Mutex<u64>,
}

impl Holder {
    fn holds(&self) -> Result<bool> {
        Ok(self.bucket.get(LOCK_FILE)?.is_some_and(|lock| lock.starts_with(self.name.as_bytes())))
    }

    fn renew(&self) -> Result<()> {
        let mut renewals = self.renewals.lock();
        if !self.holds()? {
            let message =
                format!("another backup has taken over {}, so this one has stopped", self.bucket.place());
            return Err(Error::user(Code::Busy, message));
        }
        *renewals += 1;
        self.bucket.put(LOCK_FILE, format!("{} {renewals}", self.name).into())
    }
}

impl Lease {
    /// `None` if another backup holds it. This blocks.
    pub fn take(bucket: &Bucket) -> Result<Option<Self>> {
        let name = format!("{:032x}", rand::random::<u128>());
        let holder = Arc::new(Holder { bucket: bucket.clone(), name: name.clone(), renewals: Mutex::new(0) });
        // A request that is sent again may meet its own object.
        if !bucket.create(LOCK_FILE, Bytes::from(name.clone()))? && !holder.holds()? {
            eprintln!("Looking whether another backup is still using {}.", bucket.place());
            let found = bucket.get(LOCK_FILE)?;
            for _ in 0..MOST_MISSED {
                thread::sleep(RENEW_EVERY);
                if bucket.get(LOCK_FILE)? != found {
                    return Ok(None);
                }
            }
            // Of two that take it over at once, the later write stands.
            bucket.put(LOCK_FILE, name.into())?;
            thread::sleep(RENEW_EVERY);
            if !holder.holds()? {
                return Ok(None);
            }
        }
        let ((stop, stopped), renewed) = (channel(), holder.clone());
        let renewing = thread::spawn(move || {
            while stopped.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                _ = renewed.renew();
            }
        });
        Ok(Some(Self { holder, renewing: Some((stop, renewing)) }))
    }

    /// Fails if it has been taken over. This blocks.
    pub fn renew(&self) -> Result<()> {
        self.holder.renew()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        tokio::task::block_in_place(|| {
            if let Some((stop, renewing)) = self.renewing.take() {
                drop(stop);
                _ = renewing.join();
            }
            if self.holder.holds() == Ok(true) {
                _ = self.holder.bucket.delete(&[LOCK_FILE.into()]);
            }
        })
    }
}

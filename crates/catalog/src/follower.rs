//! Keeping a coordinator's history up with the log.
//!
//! Every query begins with a read of the log. If a slow read made others begin their own, a slow catalog would get
//! more to do. So one read is under way at a time, whoever waits for it, and it outlives those who give up. Callers
//! that come during one share the next, since the one under way may have missed a change that they must see.
//!
//! A read makes the next [`History`] aside, and then puts it in place. Nobody else ever waits for that work.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use ballpark_error::{Code, Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::Standing;
use crate::history::{History, decode};
use crate::log::{Log, Tail};

type Read = Shared<BoxFuture<'static, Result<()>>>;

pub(crate) struct Follower {
    replica: Arc<Replica>,
    /// The last read to have begun.
    read: Mutex<Option<Read>>,
}

struct Replica {
    log: Arc<dyn Log>,
    history: Mutex<Arc<History>>,
    /// Set for good if the log is ever found to have lost entries. Whatever it grows into after that does
    /// not follow from them.
    renounced: OnceLock<Error>,
    standing: Standing,
    /// During a lapse the log may have been rolled back and have grown as long again, with other entries.
    must_compare: AtomicBool,
}

impl Follower {
    pub fn new(log: Arc<dyn Log>) -> Self {
        let (history, renounced, standing, must_compare, read) = Default::default();
        Self { replica: Arc::new(Replica { log, history, renounced, standing, must_compare }), read }
    }

    /// As far as the last read.
    pub fn known(&self) -> Arc<History> {
        self.replica.known()
    }

    /// With every change that anyone committed before this call.
    pub async fn latest(&self) -> Result<Arc<History>> {
        let earlier = self.read.lock().clone();
        if let Some(earlier) = &earlier {
            _ = earlier.clone().await;
        }
        self.read_after(earlier).await?;
        Ok(self.known())
    }

    fn read_after(&self, earlier: Option<Read>) -> Read {
        let mut last = self.read.lock();
        last.take_if(|last| earlier.is_some_and(|earlier| earlier.ptr_eq(last)));
        last.get_or_insert_with(|| self.replica.clone().read_to_end().boxed().shared()).clone()
    }

    /// From now on, every read fails with this error.
    pub fn renounce(&self, error: Error) {
        self.standing().refuse(self.replica.renounced.get_or_init(|| error).clone());
    }

    pub fn standing(&self) -> &Standing {
        &self.replica.standing
    }

    pub fn has_renounced(&self) -> bool {
        self.replica.renounced.get().is_some()
    }
}

impl Replica {
    fn known(&self) -> Arc<History> {
        self.history.lock().clone()
    }

    async fn read_to_end(self: Arc<Self>) -> Result<()> {
        let mut end = None;
        loop {
            let (oldest, after) = (self.known().oldest(), self.known().latest().version);
            let tail = self.log.read(after).await?;
            self.must_compare.fetch_or(self.standing.note_read(), Relaxed);
            if tail.end < after || self.has_another_entry(after, &tail).await? {
                let message = "the catalog has lost changes that this coordinator saw; restart every \
                               coordinator, and it will catch up from the workers";
                self.renounced.get_or_init(|| Error::transient(Code::CatalogRolledBack, message));
            }
            if let Some(error) = self.renounced.get() {
                return Err(error.clone());
            }
            let end = *end.get_or_insert(tail.end);
            if tail.end > after || tail.oldest > oldest {
                let replica = self.clone();
                aside(move || replica.absorb(&tail)).await?;
            }
            match self.known().latest().version {
                version if version >= end => return Ok(()),
                version if version == after => {
                    let message = format!("the catalog has no entry after {after}");
                    return Err(Error::transient(Code::CorruptCatalog, message));
                }
                _ => {}
            }
        }
    }

    /// Whether, after a lapse, the log has something else in place of the last entry that was read.
    async fn has_another_entry(&self, version: u64, tail: &Tail) -> Result<bool> {
        let mut has_another = false;
        if self.must_compare.load(Relaxed)
            && version > tail.oldest
            && let Some(nonce) = self.known().nonce(version)
            && let Some((_, record)) =
                self.log.read(version - 1).await?.entries.first().filter(|it| it.0 == version)
        {
            // An entry begins with its nonce.
            has_another = decode::<u128>(record)? != nonce;
        }
        self.must_compare.store(false, Relaxed);
        Ok(has_another)
    }

    fn absorb(&self, tail: &Tail) -> Result<()> {
        let before = self.known();
        let after = Arc::new(before.followed_by(tail)?);
        *self.history.lock() = after;
        Ok(())
    }
}

/// Does work that may be as large as the catalog, away from the network's threads. A simulation has none.
pub(crate) async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    match tokio::runtime::Handle::try_current() {
        Ok(runtime) => runtime.spawn_blocking(work).await.map_err(Error::bug)?,
        Err(_) => work(),
    }
}

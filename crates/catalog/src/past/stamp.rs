//! Who wrote an entry of the log, and when.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

tokio::task_local! {
    static USER: Arc<str>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// Since 1970, by the wall clock of the coordinator that wrote it. It says which version a time means, and when that may
    /// be forgotten. No answer about the present depends on it.
    pub time: Duration,
    /// `None` for the cluster itself.
    pub user: Option<Arc<str>>,
}

/// Whatever this work commits is recorded as the user's. A load passes through many layers that know no user.
pub fn on_behalf_of<F: Future>(user: &str, work: F) -> impl Future<Output = F::Output> + use<F> {
    USER.scope(user.into(), work)
}

impl Stamp {
    pub(crate) fn now() -> Self {
        // SQL has no finer times, and the one that is listed for a version must find that version.
        let time = Duration::from_micros(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
        Self { time, user: USER.try_with(Arc::clone).ok() }
    }

    pub(super) fn by_nobody(&self) -> Self {
        Self { time: self.time, user: None }
    }
}

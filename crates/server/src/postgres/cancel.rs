//! A client sends one cancel, at any moment of an exchange: from its first message until the server is ready again.

use ballpark_cluster::Interruptible;
use ballpark_error::{Error, Result};
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct Cancel(CancellationToken);

impl Cancel {
    /// Those that came before are forgotten.
    pub fn watch(connection: &Interruptible) -> Self {
        Self(connection.begin_exchange())
    }

    pub fn never() -> Self {
        Self(CancellationToken::new())
    }

    pub fn check(&self) -> Result<()> {
        if self.0.is_cancelled() { Err(cancelled()) } else { Ok(()) }
    }

    /// The work does not begin if the cancel has come already.
    pub async fn or<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.check()?;
        tokio::select! {
            biased;
            done = work => done,
            () = self.0.cancelled() => Err(cancelled()),
        }
    }
}

fn cancelled() -> Error {
    Error::user("cancelled", "the query was cancelled")
}

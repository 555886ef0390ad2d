//! A client sends one cancel, at any moment of an exchange: from its first message until the server is ready again.

use ballpark_cluster::{Cancellation, Interruptible};
use ballpark_error::{Code, Error, Result};
use futures::FutureExt;
use futures::future::select_all;
use tokio_util::sync::CancellationToken;

/// It may come by the protocol, or from another connection's SQL.
#[derive(Clone)]
pub struct Cancel([CancellationToken; 2]);

impl Cancel {
    /// Those that came before are forgotten.
    pub fn watch(connection: &[Interruptible; 2]) -> Self {
        Self(connection.each_ref().map(Interruptible::begin_exchange))
    }

    pub fn never() -> Self {
        Self(Default::default())
    }

    pub fn check(&self) -> Result<()> {
        if self.0.iter().any(CancellationToken::is_cancelled) { Err(cancelled()) } else { Ok(()) }
    }

    /// The work does not begin if the cancel has come already.
    pub async fn or<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.until_commit(&Cancellation::default(), work).await
    }

    /// As [`Self::or`], but a statement whose commit has begun runs to its end.
    pub async fn until_commit<T>(
        &self,
        statement: &Cancellation,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.check()?;
        tokio::select! {
            biased;
            done = work => done,
            true = select_all(self.0.iter().map(|it| it.cancelled().boxed())).map(|_| statement.cancel()) => Err(cancelled()),
        }
    }
}

fn cancelled() -> Error {
    Error::user(Code::Cancelled, "the query was cancelled")
}

//! A client sends one cancel, at any moment of an exchange: from its first message until the server is ready again.

use std::future::pending;

use ballpark_error::{Error, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use pgwire::api::ConnectionHandle;

#[derive(Clone)]
pub struct Cancel(Shared<BoxFuture<'static, ()>>);

impl Cancel {
    /// Those that came before are forgotten.
    pub async fn watch(connection: &ConnectionHandle) -> Self {
        Self(connection.start_query().await.map(drop).boxed().shared())
    }

    pub fn never() -> Self {
        Self(pending().boxed().shared())
    }

    pub fn check(&self) -> Result<()> {
        self.0.clone().now_or_never().map_or(Ok(()), |()| Err(cancelled()))
    }

    /// The work does not begin if the cancel has come already.
    pub async fn or<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.check()?;
        tokio::select! {
            biased;
            done = work => done,
            () = self.0.clone() => Err(cancelled()),
        }
    }
}

fn cancelled() -> Error {
    Error::user("cancelled", "the query was cancelled")
}

//! What every way in has in common: who is asking, what they may ask, and the record of how it went.

use std::sync::Arc;
use std::time::Instant;

use ballpark_cluster::{Caller, Coordinator, LoadRequest, Loaded, QueryRequest, Rows, Update};
use ballpark_error::{Error, Result};
use futures::stream::BoxStream;

use crate::door::{Door, Visitor};
use crate::earshot::Earshot;
use crate::metrics::Metrics;
use crate::tokens::Tokens;

pub const MAX_SQL_BYTES: usize = 1 << 20;

pub struct Gateway {
    pub coordinator: Arc<Coordinator>,
    pub metrics: Metrics,
    pub door: Arc<Door>,
    tokens: Tokens,
}

impl Gateway {
    pub fn new(coordinator: Arc<Coordinator>, tokens: Tokens, door: Arc<Door>) -> Self {
        Self { metrics: Metrics::new(&coordinator), coordinator, door, tokens }
    }

    /// Makes a guest of a stranger with a valid token. One without is left for `authenticate` to refuse.
    pub fn greet(&self, visitor: &Visitor, token: &str) -> Result<()> {
        if visitor.is_guest() || self.tokens.authenticate(token).is_err() {
            return Ok(());
        }
        visitor.welcome()
    }

    pub fn authenticate(&self, token: &str) -> Result<Caller> {
        self.tokens.authenticate(token).inspect_err(|error| self.metrics.refused(error))
    }

    /// Dropping the stream cancels the query.
    pub async fn query(
        &self,
        request: QueryRequest,
        caller: &Caller,
        earshot: Earshot,
    ) -> Result<BoxStream<'static, Update>> {
        let starting = async {
            check_length(&request.sql)?;
            self.coordinator.query(request, caller, move || earshot.has_client()).await
        };
        starting.await.inspect_err(|error| self.metrics.refused(error))
    }

    pub async fn load(&self, request: LoadRequest, rows: Rows<'static>, caller: &Caller) -> Result<Loaded> {
        let (began, table, caller) = (Instant::now(), request.table.clone(), &caller.name);
        let outcome = self.coordinator.unless_cut_off(self.coordinator.load(request, rows)).await;
        match &outcome {
            Ok(loaded @ Loaded { rows, snapshot, repeated }) => {
                self.metrics.loaded(loaded, began.elapsed());
                tracing::info!(caller, table, rows, snapshot, repeated, "load acknowledged");
            }
            Err(error) => {
                self.metrics.refused(error);
                tracing::info!(caller, table, %error, "load refused");
            }
        }
        outcome
    }
}

pub fn check_length(sql: &str) -> Result<()> {
    if sql.len() > MAX_SQL_BYTES {
        return Err(Error::user("too_large", format!("SQL is limited to {MAX_SQL_BYTES} bytes")));
    }
    Ok(())
}

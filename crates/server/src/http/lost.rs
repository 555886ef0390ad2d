//! `/v1/lost`: the rows of which no copy can be reached, and going on without them.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use ballpark_cluster::{Damage, DamagedSegment, LostDeletions, Shortfall};
use serde::{Deserialize, Serialize};

use super::load::from_json;
use super::{Authenticated, Refusal};
use crate::gateway::Gateway;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GiveUp {
    pub lost_deletions: Option<LostDeletions>,
}

pub fn routes() -> Router<Arc<Gateway>> {
    Router::new().route("/v1/lost", get(list)).route("/v1/lost/{table}/give-up", post(give_up))
}

async fn list(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
) -> Result<Json<Vec<DamagedSegment>>, Refusal> {
    let listing = async {
        gateway.require_admin(&caller, "list lost rows").await?;
        Ok(Damage::assess(&gateway.coordinator).await?.segments())
    };
    Ok(Json(gateway.audit(&caller, "lost", "").of(listing).await?))
}

async fn give_up(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    body: Bytes,
) -> Result<Json<Shortfall>, Refusal> {
    let giving_up = async {
        gateway.require_admin(&caller, "give up lost rows").await?;
        let (GiveUp { lost_deletions }, coordinator) = (from_json(&body)?, &gateway.coordinator);
        coordinator.give_up_lost_rows(&table, lost_deletions).await
    };
    Ok(Json(gateway.audit(&caller, "give_up", &table).of(giving_up).await?))
}

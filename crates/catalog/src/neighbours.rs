//! What a commit needs of the rest of the cluster.

use std::time::Duration;

use async_trait::async_trait;

#[async_trait]
pub trait Neighbours: Send + Sync {
    /// Whether enough mirrors have this share of their spare room left. If not, a change could be made and never made safe.
    async fn have_spare_room(&self, share: f64) -> bool;

    /// Has the other coordinators call [`Catalog::give_turn`](crate::Catalog::give_turn). Nothing but progress depends on it.
    fn ask_for_turn(&self, lasts: Duration);
}

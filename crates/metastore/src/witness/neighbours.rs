//! A coordinator's answers to what its catalog asks of the cluster before a commit.
//!
//! A mirror on a full disk lives on its spare room, and says how much is left whenever it is sent the log. Changes are
//! rationed by the write quorum that has most, so that one is always left which can witness a `DROP TABLE`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use ballpark_catalog::{Neighbours, Worker};
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{ToWorker, quorum};
use crate::{Member, Metastore};
use ballpark_node::with;

const ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// The share of its spare room that each mirror has left, by the worker's name. Those that have all of it are absent.
#[derive(Default)]
pub(super) struct SpareRooms(Mutex<HashMap<String, f64>>);

impl SpareRooms {
    pub fn note(&self, worker: &Worker, left: f64) {
        match left < 1.0 {
            true => self.0.lock().insert(worker.name.clone(), left),
            false => self.0.lock().remove(&worker.name),
        };
    }

    pub fn left(&self, worker: &Worker) -> f64 {
        self.0.lock().get(&worker.name).copied().unwrap_or(1.0)
    }
}

#[derive(Serialize, Deserialize)]
struct AskSpareRoom;

impl Request for ToWorker<AskSpareRoom> {
    const METHOD: &'static str = "ask_spare_room";
    type Reply = f64;
}

#[derive(Serialize, Deserialize)]
struct GiveTurn(Duration);

impl Request for GiveTurn {
    const METHOD: &'static str = "give_turn";
    type Reply = ();
}

pub(super) fn worker_routes(router: Router, node: &Arc<Member>) -> Router {
    router.call(with(node, |node, request: ToWorker<AskSpareRoom>| async move {
        request.if_for(&node)?;
        node.on_mirror(|node| async move { node.mirror.spare_room_left().await }).await
    }))
}

pub(super) fn routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    router.call(with(metastore, |metastore, GiveTurn(lasts)| async move {
        metastore.catalog.give_turn(lasts);
        Ok(())
    }))
}

impl Metastore {
    /// Asks the mirrors that were short of room, since some may have been made.
    pub(super) async fn ask_for_spare_room(&self) {
        let (snapshot, rooms) = (self.catalog.known(), &self.witnesses.rooms);
        let short = snapshot.workers.values().filter(|worker| rooms.left(worker) < 1.0);
        let asking: Vec<_> = short.map(|worker| self.ask_one_for_spare_room(worker)).collect();
        _ = timeout(ANSWERS_WITHIN, join_all(asking)).await;
    }

    async fn ask_one_for_spare_room(&self, worker: &Worker) {
        if let Ok(left) = self.order(worker, AskSpareRoom).await {
            self.witnesses.rooms.note(worker, left);
        }
    }

    /// Witnesses that are too few in any case are not short of room.
    fn are_mirrors_short_of(&self, share: f64) -> bool {
        let (snapshot, rooms) = (self.catalog.known(), &self.witnesses.rooms);
        let has_quorum = |share| {
            quorum::witnesses(&snapshot, |it| rooms.left(it) >= share && !self.peers.is_silent(&it.address))
                .is_some()
        };
        let are_all_whole = rooms.0.lock().is_empty();
        !are_all_whole && !has_quorum(share) && has_quorum(0.0)
    }
}

#[async_trait]
impl Neighbours for Metastore {
    async fn have_spare_room(&self, share: f64) -> bool {
        if self.are_mirrors_short_of(share) {
            self.ask_for_spare_room().await;
        }
        !self.are_mirrors_short_of(share)
    }

    fn ask_for_turn(&self, lasts: Duration) {
        for (name, address) in self.catalog.known().coordinators.iter() {
            if *name != self.name && !self.peers.is_silent(address) {
                let (peers, address) = (self.peers.clone(), address.clone());
                tokio::spawn(async move { peers.call(&address, &GiveTurn(lasts)).await });
            }
        }
    }
}

//! A simulated coordinator's way to the world. Every request takes some steps, and may be lost on the way
//! there, lost on the way back, or carried out long after its sender was told that it failed.

use std::any::Any;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use ballpark_catalog::{Catalog, Change, Snapshot, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Extra, Request};
use parking_lot::Mutex;
use rand::Rng;

use super::world::{Message, World, at_once, lost};
use crate::copies::{Fleet, Keep, Remove};
use crate::ingest::{Build, Laggards};

const STEP: Duration = Duration::from_millis(100);

enum Fate {
    Answered,
    NeverArrives,
    ArrivesLate,
    ReplyLost,
}

pub struct Simulated<'a> {
    world: &'a Mutex<World>,
    catalog: Catalog,
    began: Instant,
    laggards: Laggards,
}

impl<'a> Simulated<'a> {
    pub fn new(world: &'a Mutex<World>) -> Self {
        let catalog = Catalog::over(Box::new(world.lock().log.clone()));
        Self { world, catalog, began: Instant::now(), laggards: Laggards::default() }
    }

    async fn wait(&self, steps: u64) {
        let until = self.world.lock().step + steps;
        poll_fn(|context| {
            context.waker().wake_by_ref();
            if self.world.lock().step >= until { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    async fn travel(&self) -> Fate {
        let (steps, fate) = {
            let World { random, unreliability, .. } = &mut *self.world.lock();
            let steps = if random.random_bool(*unreliability) {
                random.random_range(0..200)
            } else {
                random.random_range(0..3)
            };
            let fate = match random.random_bool(*unreliability).then(|| random.random_range(0..3)) {
                None => Fate::Answered,
                Some(0) => Fate::NeverArrives,
                Some(1) => Fate::ArrivesLate,
                Some(_) => Fate::ReplyLost,
            };
            (steps, fate)
        };
        self.wait(steps).await;
        fate
    }

    /// A disk that hangs may still do what it was asked, long after its asker has gone on without it.
    async fn wait_for_disk(&self, name: &str, request: &(dyn Any + Sync)) {
        let hangs = || self.world.lock().machines[name].hangs;
        let Some(message) = message(name, request).filter(|_| hangs()) else { return };
        self.world.lock().machine(name).held_up.push(message);
        while hangs() {
            self.wait(1).await;
        }
    }

    fn answer<R: Request>(&self, name: &str, request: &dyn Any) -> Result<R::Reply> {
        let mut world = self.world.lock();
        let reply: Box<dyn Any> = match message(name, request) {
            Some(Message::Build(_, build)) => Box::new(world.build(name, &build)?),
            Some(Message::Keep(_, keep)) => Box::new(world.keep(name, &keep)?),
            Some(Message::Remove(_, remove)) => world.remove(name, &remove).map(Box::new)?,
            _ => Box::new(world.inventory(name)?),
        };
        Ok(*reply.downcast().expect("the reply is of the request's type"))
    }
}

/// `None` for an inventory, which changes nothing.
fn message(name: &str, request: &dyn Any) -> Option<Message> {
    let build = request.downcast_ref::<Build>().map(|build| Message::Build(name.into(), build.clone()));
    let keep = request.downcast_ref::<Keep>().map(|keep| Message::Keep(name.into(), keep.clone()));
    let remove = request.downcast_ref::<Remove>().map(|remove| Message::Remove(name.into(), remove.clone()));
    build.or(keep).or(remove)
}

impl Fleet for Simulated<'_> {
    async fn call<R: Request + Sync>(&self, worker: &Worker, request: &R) -> Result<R::Reply> {
        let fate = self.travel().await;
        self.wait_for_disk(&worker.name, request).await;
        let reply = match fate {
            Fate::Answered => self.answer::<R>(&worker.name, request),
            Fate::ReplyLost => self.answer::<R>(&worker.name, request).and(Err(lost())),
            Fate::NeverArrives => Err(lost()),
            Fate::ArrivesLate => {
                self.world.lock().late.extend(message(&worker.name, request));
                Err(lost())
            }
        };
        self.travel().await;
        reply
    }

    /// Right only most of the time, like the real one.
    fn is_silent(&self, worker: &Worker) -> bool {
        let World { random, unreliability, machines, .. } = &mut *self.world.lock();
        machines[&worker.name].is_up == random.random_bool(*unreliability / 4.0)
    }

    /// Others spend from the same budget.
    fn affords(&self, _: Extra) -> bool {
        let world = &mut *self.world.lock();
        world.has_budget && world.random.random_bool(0.5)
    }

    fn laggards(&self) -> &Laggards {
        &self.laggards
    }

    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    async fn latest(&self) -> Result<Arc<Snapshot>> {
        let Fate::Answered = self.travel().await else { return Err(lost()) };
        let snapshot = at_once(self.catalog.latest());
        self.travel().await;
        snapshot
    }

    async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        let unknown = Err(Error::transient(Code::OutcomeUnknown, "no reply"));
        let outcome = match self.travel().await {
            Fate::Answered => self.world.lock().commit(&self.catalog, change),
            Fate::ReplyLost => self.world.lock().commit(&self.catalog, change).and(unknown),
            Fate::NeverArrives => unknown,
            Fate::ArrivesLate => {
                self.world.lock().late.push(Message::Commit(change));
                unknown
            }
        };
        self.travel().await;
        outcome
    }

    /// This catalog is never rolled back.
    async fn make_final(&self, _: u64) -> Result<()> {
        Ok(())
    }

    fn now(&self) -> Instant {
        self.began + STEP * self.world.lock().step as u32
    }

    async fn sleep(&self, duration: Duration) {
        self.wait(duration.div_duration_f64(STEP) as u64).await
    }
}

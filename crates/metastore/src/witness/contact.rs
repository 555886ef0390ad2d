//! Whether a worker that has kept running would have heard of every change.
//!
//! One that was paused or cut off is passed over, and is told on its return. If the coordinators have gone by then, it knows
//! no more than a disk that was rolled back.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::sleep;

use super::marks::NOTE_WITHIN;
use super::trust::{Reply, knock};

const TICK_EVERY: Duration = Duration::from_millis(100);

pub(crate) struct Contact(Mutex<State>);

struct State {
    last_tick: Instant,
    /// When it last woke from a pause or went unanswered, unless a coordinator that serves has told it all since.
    broken: Option<Instant>,
}

impl Default for Contact {
    fn default() -> Self {
        Self(Mutex::new(State { last_tick: Instant::now(), broken: None }))
    }
}

impl Contact {
    /// Runs for as long as the worker does.
    pub async fn watch(&self) {
        loop {
            sleep(TICK_EVERY).await;
            self.is_unbroken();
        }
    }

    pub fn is_unbroken(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if now - std::mem::replace(&mut state.last_tick, now) > NOTE_WITHIN {
            state.broken = Some(now);
        }
        state.broken.is_none()
    }

    /// A request to a coordinator has failed. A prompt failure may be a refusal by its host, which is then in reach.
    pub async fn note_failure(&self, coordinator: &str, asked: Instant) {
        if asked.elapsed() > NOTE_WITHIN || knock(coordinator).await == Reply::None {
            self.0.lock().broken = Some(Instant::now());
        }
    }

    /// A coordinator that serves has replied with its marks.
    pub fn note_current(&self, asked: Instant) {
        self.is_unbroken();
        self.0.lock().broken.take_if(|broken| *broken <= asked);
    }
}

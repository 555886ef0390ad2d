//! Which queries a coordinator takes on.
//!
//! A query that has been admitted is never given up, so all shedding is done at the door, before it has cost a read
//! of the catalog or a plan. A resumed query was admitted already, and is let in.
//!
//! A long queue is not overload: every analyst may ask at the same moment, and each must then be served in turn.
//! It is overload when the *backlog* of the whole cluster is more than the analysts could have made, and stays so.
//! From then on a coordinator keeps only what it can serve in a few seconds, going by what it has lately served. So
//! the workers stay busy, those who are admitted wait little, and there is little left to drain when the overload ends.
//! The others do the same, or whoever one refused would queue at the next. Each goes back to queueing once it has had
//! to refuse nobody for a while.
//!
//! ```text
//! backlog    256 ─ ─ ─ ─╱╲─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─
//!                     ╱    ╲
//!                   ╱        ╲______________          2 s of work
//!            _____╱                         ╲______
//!                 queueing │ shedding         │ queueing
//! ```
//!
//! A small cluster would take minutes to drain the queue that showed it to be overloaded, and refuse everybody meanwhile.
//! So while it sheds, a query that has waited very long for its first stage *steps aside* into the background.
//!
//! Queries that run on to exact are a second backlog under the same rule. Those that wait out an outage are in neither.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use ballpark_transport::{Request, Router};
use futures::future::{join_all, pending, ready};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Coordinator;

/// The 200 analysts that Ballpark is built for, and some programs besides.
const LONGEST_QUEUE: usize = 256;
/// A longer queue that is gone in this time was a burst.
const STANDING: Duration = Duration::from_secs(2);
/// While it sheds, a coordinator keeps as many queries as it has served in the last such time.
const HORIZON: Duration = Duration::from_secs(2);
/// But never fewer than these, which is enough to keep the workers busy.
const FEWEST: usize = 8;
const CALM_AFTER: Duration = Duration::from_secs(5);
/// A cluster that serves nine queries a second drains the longest queue before any of it has waited so long.
const STEP_ASIDE_AFTER: Duration = Duration::from_secs(30);
/// Fewer urgent queries than this leave the workers gaps, between their rounds.
const SATURATING: usize = 4;
const COMPARE_EVERY: Duration = Duration::from_millis(500);

/// How many places each served query takes with it, until the backlog is short. One of runs to exact is cut back
/// slowly, since analysts would otherwise be refused for all the time that it took to drain.
const URGENT_DESCENT: f64 = 1.0;
const BACKGROUND_DESCENT: f64 = 0.2;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    /// An analyst is waiting for it.
    Urgent,
    Background,
}

/// The queries of one class. It reads no clock, so that its tests are scripts.
#[derive(Default)]
struct Backlog {
    here: usize,
    /// Of the other coordinators together, when they were last asked.
    elsewhere: Report,
    /// When each query that was served within the horizon left.
    served: VecDeque<Instant>,
    too_long_since: Option<Instant>,
    saturating_since: Option<Instant>,
    shedding: Option<Shedding>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Report {
    length: usize,
    is_refusing: bool,
}

impl Report {
    fn and(self, other: Self) -> Self {
        Self { length: self.length + other.length, is_refusing: self.is_refusing || other.is_refusing }
    }
}

struct Shedding {
    /// It starts at the backlog's length, and descends.
    places: f64,
    last_refusal: Instant,
}

impl Backlog {
    fn has_room(&mut self, now: Instant) -> bool {
        self.observe(now);
        if self.shedding.take_if(|shedding| now - shedding.last_refusal > CALM_AFTER).is_some() {
            tracing::info!("no longer overloaded");
        }
        let affordable = FEWEST.max(self.served.len());
        let is_overloaded = is_standing(self.too_long_since, now) || self.elsewhere.is_refusing;
        if self.shedding.is_none() && is_overloaded && self.here >= affordable {
            tracing::warn!(self.here, self.elsewhere.length, "overloaded, and refusing some queries");
            self.shedding = Some(Shedding { places: self.here as f64, last_refusal: now });
        }
        match &mut self.shedding {
            Some(shedding) if self.here >= affordable.max(shedding.places as usize) => {
                shedding.last_refusal = now;
                false
            }
            _ => true,
        }
    }

    fn report(&self, now: Instant) -> Report {
        let is_refusing =
            self.shedding.as_ref().is_some_and(|shedding| now - shedding.last_refusal < STANDING);
        Report { length: self.here, is_refusing }
    }

    fn serve(&mut self, descent: f64, now: Instant) {
        self.served.push_back(now);
        self.descend(descent);
    }

    fn descend(&mut self, descent: f64) {
        self.shedding.iter_mut().for_each(|shedding| shedding.places -= descent);
    }

    fn observe(&mut self, now: Instant) {
        let length = self.here + self.elsewhere.length;
        self.too_long_since = (length > LONGEST_QUEUE).then(|| self.too_long_since.unwrap_or(now));
        self.saturating_since = (length >= SATURATING).then(|| self.saturating_since.unwrap_or(now));
        while self.served.pop_front_if(|left| now - *left > HORIZON).is_some() {}
    }
}

fn is_standing(since: Option<Instant>, now: Instant) -> bool {
    since.is_some_and(|since| now - since >= STANDING)
}

/// A backlog for each class.
#[derive(Default)]
pub(super) struct Admission(Mutex<[Backlog; 2]>);

impl Admission {
    pub fn admit(self: &Arc<Self>) -> Result<Ticket> {
        let has_room = self.0.lock().iter_mut().all(|backlog| backlog.has_room(Instant::now()));
        let message = "the cluster has been sent more queries than it can serve, and this one was not begun; \
                       try again in a few seconds, or add workers";
        has_room.then(|| self.readmit()).ok_or_else(|| Error::transient("overloaded", message))
    }

    pub fn readmit(self: &Arc<Self>) -> Ticket {
        self.0.lock()[Class::Urgent as usize].here += 1;
        let (admission, queued_since) = (self.clone(), Some(Instant::now()));
        Ticket { admission, class: Class::Urgent, queued_since, is_held_up: false, is_served: false }
    }

    fn lengths(&self) -> [usize; 2] {
        self.0.lock().each_ref().map(|backlog| backlog.here)
    }
}

/// A query's place in a backlog, given up when dropped.
pub(super) struct Ticket {
    admission: Arc<Admission>,
    class: Class,
    /// Until its first stage. Those that have waited longest are also the ones being served, and must go on.
    queued_since: Option<Instant>,
    is_held_up: bool,
    /// One that leaves before it has had any answer says nothing of what the cluster can do.
    is_served: bool,
}

impl Ticket {
    pub fn note_stage(&mut self) {
        self.queued_since = None;
    }

    /// Returns only if the query has stepped aside.
    pub async fn until_it_steps_aside(&mut self) {
        while self.queued_since.is_some() && self.class == Class::Urgent {
            sleep(COMPARE_EVERY).await;
            if self.steps_aside(Instant::now()) {
                return;
            }
        }
        pending().await
    }

    fn steps_aside(&mut self, now: Instant) -> bool {
        let is_due = self.queued_since.is_some_and(|since| now - since >= STEP_ASIDE_AFTER)
            && self.admission.0.lock()[Class::Urgent as usize].shedding.is_some();
        if is_due {
            // It takes its place with it, or the queue would fill again.
            self.admission.0.lock()[Class::Urgent as usize].descend(URGENT_DESCENT);
            self.move_to(Class::Background);
        }
        is_due
    }

    pub fn note_answer(&mut self) {
        self.is_served = true;
    }

    pub fn move_to(&mut self, class: Class) {
        if class != self.class {
            self.leave();
            self.class = class;
            self.admission.0.lock()[class as usize].here += usize::from(!self.is_held_up);
        }
    }

    pub fn set_held_up(&mut self, is_held_up: bool) {
        if is_held_up != std::mem::replace(&mut self.is_held_up, is_held_up) {
            let here = &mut self.admission.0.lock()[self.class as usize].here;
            *here = if is_held_up { *here - 1 } else { *here + 1 };
        }
    }

    fn leave(&mut self) {
        let backlog = &mut self.admission.0.lock()[self.class as usize];
        backlog.here -= usize::from(!self.is_held_up);
        if std::mem::take(&mut self.is_served) {
            let descent = if self.class == Class::Urgent { URGENT_DESCENT } else { BACKGROUND_DESCENT };
            backlog.serve(descent, Instant::now());
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

#[derive(Serialize, Deserialize)]
struct AskBacklogs;

impl Request for AskBacklogs {
    const METHOD: &'static str = "ask_backlogs";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = [Report; 2];
}

pub(super) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    let admission = coordinator.queries.admission.clone();
    let reports = move || admission.0.lock().each_ref().map(|backlog| backlog.report(Instant::now()));
    router.call(move |AskBacklogs| ready(Ok(reports())))
}

impl Coordinator {
    /// Runs for as long as the coordinator does. With a short queue of its own and no run to exact, it has no need to ask.
    pub(crate) async fn compare_backlogs(&self) {
        let admission = &self.queries.admission;
        loop {
            sleep(COMPARE_EVERY).await;
            let [urgent, background] = admission.lengths();
            let others = if urgent < FEWEST && background == 0 { Vec::new() } else { self.others() };
            let asked =
                others.iter().map(|other| timeout(COMPARE_EVERY, self.peers.call(other, &AskBacklogs)));
            let replies: Vec<_> = join_all(asked).await.into_iter().flatten().flatten().collect();
            let (mut backlogs, now) = (admission.0.lock(), Instant::now());
            for (class, backlog) in backlogs.iter_mut().enumerate() {
                backlog.elsewhere =
                    replies.iter().map(|reports| reports[class]).fold(Report::default(), Report::and);
                backlog.observe(now);
            }
            let is_saturated = is_standing(backlogs[Class::Urgent as usize].saturating_since, now);
            self.queries.dispatcher.crew.set_saturated(is_saturated);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One backlog, in tenths of a second.
    struct Script {
        backlog: Backlog,
        now: Instant,
        descent: f64,
    }

    impl Script {
        fn new(descent: f64) -> Self {
            Self { backlog: Backlog::default(), now: Instant::now(), descent }
        }

        /// In each tick so many queries come, and so many are served. Returns how many were refused.
        fn play(&mut self, ticks: usize, arrivals: usize, capacity: usize) -> usize {
            let mut refused = 0;
            for _ in 0..ticks {
                self.now += Duration::from_millis(100);
                for _ in 0..arrivals {
                    let has_room = self.backlog.has_room(self.now);
                    *if has_room { &mut self.backlog.here } else { &mut refused } += 1;
                }
                for _ in 0..capacity.min(self.backlog.here) {
                    self.backlog.here -= 1;
                    self.backlog.serve(self.descent, self.now);
                }
            }
            refused
        }
    }

    #[test]
    fn all_the_analysts_are_queued_however_slowly_they_are_served() {
        let mut script = Script::new(URGENT_DESCENT);
        assert_eq!(script.play(1, 200, 0) + script.play(600, 0, 0), 0);
        assert_eq!(script.play(600, 1, 1), 0, "each that is served asks again at once");
    }

    #[test]
    fn a_larger_burst_is_queued_too() {
        let mut script = Script::new(URGENT_DESCENT);
        assert_eq!(script.play(10, 100, 50) + script.play(100, 1, 50), 0);
    }

    #[test]
    fn overload_is_shed_without_idling_and_leaves_little_behind() {
        let mut script = Script::new(URGENT_DESCENT);
        script.play(300, 6, 2);
        assert_eq!(script.play(300, 6, 2), 300 * 4, "it admits just what it serves");
        assert!((FEWEST..=64).contains(&script.backlog.here));
        script.play(60, 1, 2);
        assert_eq!(script.backlog.here, 0);
        assert_eq!(script.play(1, 200, 2), 0, "a burst is queued again");
    }

    #[test]
    fn the_other_coordinators_queues_count() {
        let mut script = Script::new(URGENT_DESCENT);
        assert_eq!(script.play(1, 100, 0) + script.play(50, 1, 1), 0);
        script.backlog.elsewhere.length = 200;
        assert!(script.play(50, 1, 1) > 0);
    }

    #[test]
    fn a_coordinator_that_starts_in_an_overload_does_not_queue_all_that_the_others_refuse() {
        let mut script = Script::new(URGENT_DESCENT);
        script.backlog.elsewhere = Report { length: 30, is_refusing: true };
        script.play(100, 5, 1);
        assert!(script.backlog.here <= 32);
    }

    #[test]
    fn runs_to_exact_are_cut_back_while_most_are_still_admitted() {
        let mut script = Script::new(BACKGROUND_DESCENT);
        script.play(200, 3, 1);
        let before = script.backlog.here;
        assert!((78..=82).contains(&(300 - script.play(100, 3, 1))));
        assert!(script.backlog.here < before);
    }

    #[test]
    fn a_queue_that_would_take_minutes_steps_aside_but_only_in_an_overload() {
        let admission = Arc::new(Admission::default());
        let mut tickets: Vec<_> = (0..=LONGEST_QUEUE).map(|_| admission.readmit()).collect();
        let later = Instant::now() + STEP_ASIDE_AFTER;
        let has_room = |now| admission.0.lock()[Class::Urgent as usize].has_room(now);
        assert!(has_room(later) && !tickets[0].steps_aside(later));
        assert!(!has_room(later + STANDING) && !tickets[0].steps_aside(later - STEP_ASIDE_AFTER / 2));

        tickets[0].note_stage();
        tickets.iter_mut().for_each(|ticket| _ = ticket.steps_aside(later));
        assert_eq!(admission.lengths(), [1, LONGEST_QUEUE]);
        let admitted = (0..100).map_while(|_| has_room(later + STANDING).then(|| admission.readmit()));
        assert_eq!(admitted.collect::<Vec<_>>().len(), FEWEST - 1, "the queue does not fill again");
    }

    #[test]
    fn a_query_that_waits_out_an_outage_is_in_no_backlog() {
        let admission = Arc::new(Admission::default());
        let mut ticket = admission.admit().unwrap();
        assert_eq!(admission.lengths(), [1, 0]);
        ticket.set_held_up(true);
        ticket.move_to(Class::Background);
        assert_eq!(admission.lengths(), [0, 0]);
        ticket.set_held_up(false);
        assert_eq!(admission.lengths(), [0, 1]);
        drop(ticket);
        assert_eq!(admission.lengths(), [0, 0]);
    }
}

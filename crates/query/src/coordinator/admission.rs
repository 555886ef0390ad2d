//! Which queries a coordinator takes on.
//!
//! A query that has been admitted is never given up, so all shedding is done at the door, before it has cost a read
//! of the catalog or a plan. A resumed query was admitted already, and is let in. So is a statement that changes something.
//!
//! A long queue is not overload: every analyst may ask at the same moment, and each must then be served in turn. So a
//! *backlog* may be as long as the analysts could have made it, or as what has lately been served in ten seconds.
//! A query beyond that waits a moment for a place, and is then refused. It is overload too when the backlogs of all
//! coordinators together are beyond it, and stay so.
//!
//! Each user is judged apart, since the work of those who ask least is served first. No other user counts against her
//! for more than she has waiting herself, and the one who asks most does not count at all:
//!
//! ```text
//! waiting        bot 250    dashboard 20    ada 0    100 analysts, 1 each
//! judged by      370        120             101      100
//! ```
//!
//! A user who waits for nothing else is never refused.
//!
//! Once it has refused a user, a coordinator keeps only as much of hers as it can serve in a few seconds. So
//! the workers stay busy, those who are admitted wait little, and there is little left to drain when the overload ends.
//! The others do the same, or whoever one refused would queue at the next. Each goes back to queueing once it has not had
//! to refuse her for a while.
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
//! Queries that run on to exact are a second backlog, which is only kept from growing. To cut it back would refuse analysts for
//! minutes on a cluster that can serve them all. Those that wait out an outage are in neither.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_node::until;
use ballpark_transport::{Request, Router};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use futures::future::{join_all, pending, ready};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::QueryEngine;

/// The 200 analysts that Ballpark is built for, and some programs besides.
const LONGEST_QUEUE: usize = 256;
/// A queue may be longer, if as many queries were served in the last such time.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A client that has other coordinators to turn to needs its first line soon, and waits only so long for a place.
const BRIEF_WAIT: Duration = Duration::from_millis(500);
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
const COMPARE_EVERY: Duration = Duration::from_millis(200);
/// A coordinator that takes longer to tell its backlog is taken to have none.
const COMPARE_WITHIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Class {
    /// An analyst is waiting for it.
    #[default]
    Urgent,
    Background,
}

/// As [`ballpark_scheduler::fairness::Share::user`] has it.
type User = u32;
/// The queries of each user who has any.
type Lengths = HashMap<User, usize>;

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Room {
    Free,
    /// A place may soon be free.
    Full,
    Refused,
}

/// The queries of one class. It reads no clock, so that its tests are scripts.
#[derive(Default)]
struct Backlog {
    class: Class,
    here: Lengths,
    /// Of the other coordinators together, when they were last asked.
    elsewhere: Report,
    /// When each query that was served within [`LONGEST_WAIT`] left.
    served: VecDeque<Instant>,
    /// When another coordinator last said that it had no room for each user.
    refused_elsewhere: HashMap<User, Instant>,
    too_long_since: Option<Instant>,
    saturating_since: Option<Instant>,
    shedding: HashMap<User, Shedding>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Report {
    lengths: Lengths,
    served: usize,
}

impl Report {
    fn and(self, other: &Self) -> Self {
        Self { lengths: sum(self.lengths, &other.lengths), served: self.served + other.served }
    }
}

fn sum(mut lengths: Lengths, more: &Lengths) -> Lengths {
    more.iter().for_each(|(&user, length)| *lengths.entry(user).or_default() += length);
    lengths
}

/// How much of a backlog counts against a user's next query.
fn counted_against(user: User, lengths: &Lengths) -> usize {
    let own = lengths.get(&user).copied().unwrap_or(0);
    let capped: usize = lengths.values().map(|&length| length.min(own + 1)).sum();
    capped - if lengths.values().any(|&length| length > own) { own + 1 } else { 0 }
}

struct Shedding {
    /// It starts at the length of the user's backlog, and each urgent query that is served takes its place with it.
    places: usize,
    last_refusal: Instant,
}

impl Backlog {
    fn room_for(&mut self, user: User, now: Instant) -> Room {
        self.observe(now);
        // Queries that take longer than this even on an idle cluster would be refused for ever.
        let horizon = if self.class == Class::Urgent { HORIZON } else { LONGEST_WAIT };
        let recent = self.served.len() - self.served.partition_point(|&left| now - left > horizon);
        let (own, affordable) = (self.of(user), FEWEST.max(recent / self.shedding.len().max(1)));
        let is_refused = own >= affordable
            && match self.shedding.get(&user) {
                Some(shedding) => own >= shedding.places,
                None => self.refused_elsewhere.contains_key(&user) || self.is_overloaded_by(user, now),
            };
        if is_refused {
            self.refuse(user, now);
            Room::Refused
        } else if own > 0 && counted_against(user, &self.here) >= self.longest() {
            Room::Full
        } else {
            Room::Free
        }
    }

    fn is_overloaded_by(&self, user: User, now: Instant) -> bool {
        is_standing(self.too_long_since, now)
            && counted_against(user, &sum(self.here.clone(), &self.elsewhere.lengths)) > self.longest_of_all()
    }

    fn refuse(&mut self, user: User, now: Instant) {
        let own = self.of(user);
        let begin = || {
            tracing::warn!(waiting = own, "overloaded, and refusing some queries");
            Shedding { places: own, last_refusal: now }
        };
        self.shedding.entry(user).or_insert_with(begin).last_refusal = now;
    }

    fn hear_refused(&mut self, users: HashSet<User>, now: Instant) {
        self.refused_elsewhere.extend(users.into_iter().map(|user| (user, now)));
    }

    fn of(&self, user: User) -> usize {
        self.here.get(&user).copied().unwrap_or(0)
    }

    fn length(&self) -> usize {
        self.here.values().sum()
    }

    fn longest(&self) -> usize {
        LONGEST_QUEUE.max(self.served.len())
    }

    fn longest_of_all(&self) -> usize {
        LONGEST_QUEUE.max(self.served.len() + self.elsewhere.served)
    }

    fn add(&mut self, user: User, change: isize) {
        let length = self.here.remove(&user).unwrap_or(0).saturating_add_signed(change);
        self.here.extend((length > 0).then_some((user, length)));
    }

    /// A user who fills the queue is named before she is refused, so that she does not find the next one empty.
    fn refused(&self, now: Instant) -> HashSet<User> {
        let refused = self.shedding.iter().filter(|(_, it)| now - it.last_refusal < STANDING).map(|it| *it.0);
        let filling = self.here.iter().filter(|(_, length)| **length >= self.longest()).map(|it| *it.0);
        refused.chain(filling).collect()
    }

    fn report(&self) -> Report {
        Report { lengths: self.here.clone(), served: self.served.len() }
    }

    fn serve(&mut self, user: User, now: Instant) {
        self.served.push_back(now);
        if self.class == Class::Urgent {
            self.descend(user);
        }
    }

    fn descend(&mut self, user: User) {
        self.shedding.entry(user).and_modify(|shedding| shedding.places = shedding.places.saturating_sub(1));
    }

    fn observe(&mut self, now: Instant) {
        while self.served.pop_front_if(|left| now - *left > LONGEST_WAIT).is_some() {}
        let length = self.length() + self.elsewhere.lengths.values().sum::<usize>();
        self.too_long_since = (length > self.longest_of_all()).then(|| self.too_long_since.unwrap_or(now));
        self.saturating_since = (length >= SATURATING).then(|| self.saturating_since.unwrap_or(now));
        self.refused_elsewhere.retain(|_, heard| now - *heard < COMPARE_EVERY + COMPARE_WITHIN);
        let calmed = self.shedding.extract_if(|_, it| now - it.last_refusal > CALM_AFTER).count();
        if calmed > 0 && self.shedding.is_empty() {
            tracing::info!("no longer overloaded");
        }
    }
}

fn is_standing(since: Option<Instant>, now: Instant) -> bool {
    since.is_some_and(|since| now - since >= STANDING)
}

#[derive(Clone, Copy)]
pub(super) struct Applicant {
    pub user: User,
    /// Whether another of her queries has no usable answer yet. It may be in the background, as exact-only queries are.
    pub is_waiting: bool,
}

/// A backlog for each class.
pub(super) struct Admission(Mutex<[Backlog; 2]>);

impl Default for Admission {
    fn default() -> Self {
        Self([Class::Urgent, Class::Background].map(|class| Backlog { class, ..Backlog::default() }).into())
    }
}

impl Admission {
    /// `may_leave` says that the client has other coordinators to turn to.
    pub async fn admit(self: &Arc<Self>, applicant: Applicant, sql: &str, may_leave: bool) -> Result<Ticket> {
        let deadline = Instant::now() + if may_leave { BRIEF_WAIT } else { STANDING };
        let mut entered = self.try_admit(applicant, false);
        if entered.is_err() && is_change(sql) {
            return Ok(Ticket::uncounted());
        }
        while let Err(Room::Full) = entered {
            until(|| {
                Instant::now() >= deadline || room_for(&mut self.0.lock(), applicant, false) != Room::Full
            })
            .await;
            entered = self.try_admit(applicant, Instant::now() >= deadline);
        }
        let message = "the cluster has been sent more queries than it can serve, and this one was not begun; \
                       try again in a few seconds, or add workers";
        entered.map_err(|_| Error::transient(Code::Overloaded, message))
    }

    fn try_admit(self: &Arc<Self>, applicant: Applicant, is_last_try: bool) -> Result<Ticket, Room> {
        let mut backlogs = self.0.lock();
        match room_for(&mut backlogs, applicant, is_last_try) {
            Room::Free => Ok(self.enter(&mut backlogs, applicant.user)),
            room => Err(room),
        }
    }

    pub fn readmit(self: &Arc<Self>, user: User) -> Ticket {
        self.enter(&mut self.0.lock(), user)
    }

    fn enter(self: &Arc<Self>, [urgent, _]: &mut [Backlog; 2], user: User) -> Ticket {
        urgent.add(user, 1);
        let (admission, queued_since) = (self.clone(), Some(Instant::now()));
        Ticket { admission, user, class: Class::Urgent, queued_since, is_held_up: false, is_served: false }
    }

    fn lengths(&self) -> [usize; 2] {
        self.0.lock().each_ref().map(Backlog::length)
    }
}

/// Runs to exact do not keep out a user who is waiting for no other usable answer.
fn room_for([urgent, background]: &mut [Backlog; 2], applicant: Applicant, is_last_try: bool) -> Room {
    let Applicant { user, is_waiting } = applicant;
    let (background, now) = ((is_waiting || urgent.of(user) > 0).then_some(background), Instant::now());
    let room = |backlog: &mut Backlog| match backlog.room_for(user, now) {
        Room::Full if is_last_try => {
            backlog.refuse(user, now);
            Room::Refused
        }
        room => room,
    };
    room(urgent).max(background.map_or(Room::Free, room))
}

/// Whether a statement changes something, as far as can be told without the cost of planning it. It goes by its first word,
/// and by any word that could follow a WITH clause.
fn is_change(sql: &str) -> bool {
    const OF_ROWS: [&str; 4] = ["insert", "update", "delete", "merge"];
    const OTHERS: [&str; 10] =
        ["create", "alter", "drop", "undrop", "restore", "truncate", "copy", "grant", "revoke", "comment"];
    let (head, mut tokens) = (&sql[..sql.floor_char_boundary(8 << 10)], Vec::new());
    // The head may end inside a token, which does not matter to those before it.
    _ = Tokenizer::new(&PostgreSqlDialect {}, head).tokenize_with_location_into_buf(&mut tokens);
    let tokens = tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
    let is_among = |token: &Token, verbs: &[&str]| verbs.contains(&token.to_string().to_lowercase().as_str());
    tokens.clone().next().is_some_and(|first| is_among(first, &OF_ROWS) || is_among(first, &OTHERS))
        || tokens.tuple_windows().any(|(before, token)| *before == Token::RParen && is_among(token, &OF_ROWS))
}

/// A query's place in a backlog, given up when dropped.
pub(super) struct Ticket {
    admission: Arc<Admission>,
    user: User,
    class: Class,
    /// Until its first stage. Those that have waited longest are also the ones being served, and must go on.
    queued_since: Option<Instant>,
    is_held_up: bool,
    /// One that leaves before it has had any answer says nothing of what the cluster can do.
    is_served: bool,
}

impl Ticket {
    /// For work that is in no backlog.
    pub fn uncounted() -> Self {
        Arc::<Admission>::default().readmit(0)
    }

    pub fn note_stage(&mut self) {
        self.queued_since = None;
    }

    /// Returns only if the query has stepped aside.
    pub async fn until_it_steps_aside(&mut self) {
        while self.queued_since.is_some() && self.class == Class::Urgent {
            sleep(COMPARE_WITHIN).await;
            if self.steps_aside(Instant::now()) {
                return;
            }
        }
        pending().await
    }

    fn steps_aside(&mut self, now: Instant) -> bool {
        let is_due = self.queued_since.is_some_and(|since| now - since >= STEP_ASIDE_AFTER)
            && self.admission.0.lock()[Class::Urgent as usize].shedding.contains_key(&self.user);
        if is_due {
            // It takes its place with it, or the queue would fill again.
            self.admission.0.lock()[Class::Urgent as usize].descend(self.user);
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
            self.admission.0.lock()[class as usize].add(self.user, isize::from(!self.is_held_up));
        }
    }

    pub fn set_held_up(&mut self, is_held_up: bool) {
        if is_held_up != std::mem::replace(&mut self.is_held_up, is_held_up) {
            self.admission.0.lock()[self.class as usize].add(self.user, if is_held_up { -1 } else { 1 });
        }
    }

    fn leave(&mut self) {
        let backlog = &mut self.admission.0.lock()[self.class as usize];
        backlog.add(self.user, -isize::from(!self.is_held_up));
        if std::mem::take(&mut self.is_served) {
            backlog.serve(self.user, Instant::now());
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

#[derive(Serialize, Deserialize)]
struct AskBacklogs {
    /// The asker's, for each class.
    refused: [HashSet<User>; 2],
}

impl Request for AskBacklogs {
    const METHOD: &'static str = "ask_backlogs";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = [Report; 2];
}

pub(super) fn routes(router: Router, engine: &Arc<QueryEngine>) -> Router {
    let admission = engine.queries.admission.clone();
    router.call(move |AskBacklogs { refused }| {
        let (mut backlogs, now) = (admission.0.lock(), Instant::now());
        backlogs.iter_mut().zip(refused).for_each(|(backlog, users)| backlog.hear_refused(users, now));
        ready(Ok(backlogs.each_ref().map(Backlog::report)))
    })
}

impl QueryEngine {
    /// Runs for as long as the coordinator does. With a short queue of its own and no run to exact, it has no need to ask.
    /// It tells the others of the users whom it has no room for, since those will come to them next.
    pub async fn compare_backlogs(&self) {
        let admission = &self.queries.admission;
        loop {
            sleep(COMPARE_EVERY).await;
            let [urgent, background] = admission.lengths();
            let refused = admission.0.lock().each_ref().map(|it| it.refused(Instant::now()));
            let is_calm = urgent < FEWEST && background == 0 && refused.iter().all(HashSet::is_empty);
            let others = if is_calm { Vec::new() } else { self.others() };
            let request = AskBacklogs { refused };
            let asked = others.iter().map(|other| timeout(COMPARE_WITHIN, self.peers.call(other, &request)));
            let replies: Vec<_> = join_all(asked).await.into_iter().flatten().flatten().collect();
            let (mut backlogs, now) = (admission.0.lock(), Instant::now());
            for (class, backlog) in backlogs.iter_mut().enumerate() {
                backlog.elsewhere =
                    replies.iter().map(|reports| &reports[class]).fold(Report::default(), Report::and);
                backlog.observe(now);
            }
            let is_saturated = is_standing(backlogs[Class::Urgent as usize].saturating_since, now);
            self.queries.dispatcher.scheduler.set_saturated(is_saturated);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOT: User = 1;
    const ADA: User = 2;

    /// One backlog, in tenths of a second. Nobody waits for a place.
    struct Script {
        backlog: Backlog,
        now: Instant,
    }

    impl Script {
        fn new(class: Class) -> Self {
            Self { backlog: Backlog { class, ..Backlog::default() }, now: Instant::now() }
        }

        /// In each tick so many queries come, and so many are served. Returns how many were refused.
        fn play(&mut self, ticks: usize, arrivals: usize, capacity: usize) -> usize {
            let mut refused = 0;
            for _ in 0..ticks {
                self.now += Duration::from_millis(100);
                refused += self.ask(BOT, arrivals);
                for _ in 0..capacity.min(self.backlog.of(BOT)) {
                    self.backlog.add(BOT, -1);
                    self.backlog.serve(BOT, self.now);
                }
            }
            refused
        }

        fn ask(&mut self, user: User, queries: usize) -> usize {
            let is_refused = |_: &usize| {
                let is_free = self.backlog.room_for(user, self.now) == Room::Free;
                if is_free {
                    self.backlog.add(user, 1)
                } else {
                    self.backlog.refuse(user, self.now)
                }
                !is_free
            };
            (0..queries).filter(is_refused).count()
        }
    }

    #[test]
    fn all_the_analysts_are_queued_however_slowly_they_are_served() {
        let mut script = Script::new(Class::Urgent);
        assert_eq!(script.play(1, 200, 0) + script.play(600, 0, 0), 0);
        assert_eq!(script.play(600, 1, 1), 0, "each that is served asks again at once");
    }

    #[test]
    fn a_larger_burst_is_queued_as_far_as_it_can_be_served() {
        let mut script = Script::new(Class::Urgent);
        assert_eq!(script.play(2, 50, 50) + script.play(10, 100, 50) + script.play(100, 1, 50), 0);
        assert_eq!(Script::new(Class::Urgent).play(1, 2000, 1), 2000 - LONGEST_QUEUE);
    }

    #[test]
    fn one_users_burst_gets_nobody_else_refused() {
        let mut script = Script::new(Class::Urgent);
        assert!(script.play(50, 500, 1) > 0);
        assert_eq!(script.ask(ADA, 200), 0);
        script.play(50, 500, 1);
        assert_eq!((10..210).map(|analyst| script.ask(analyst, 1)).sum::<usize>(), 0);
    }

    #[test]
    fn the_bursts_of_many_users_are_bounded_together() {
        for (users, each) in [(250, 8), (100, 20), (8, 250)] {
            let mut script = Script::new(Class::Urgent);
            (0..users * each).for_each(|query| _ = script.ask(query % users, 1));
            assert!((LONGEST_QUEUE..2 * LONGEST_QUEUE).contains(&script.backlog.length()));
        }
    }

    #[tokio::test]
    async fn changes_are_let_into_a_full_queue() {
        let admission = Arc::new(Admission::default());
        let _queue: Vec<_> = (0..LONGEST_QUEUE).map(|_| admission.readmit(BOT)).collect();
        let bot = Applicant { user: BOT, is_waiting: true };
        let long = format!("/* a model */ insert INTO t VALUES ('{}')", "é".repeat(9000));
        for sql in [&long, "WITH a AS (SELECT 1) DELETE FROM t", "ALTER USER bot SET max_queries = 1"] {
            assert!(admission.admit(bot, sql, true).await.is_ok());
        }
        for sql in ["-- insert\nSELECT 1", "SELECT SUM(x) \"update\", 'delete' FROM t"] {
            assert!(admission.admit(bot, sql, true).await.is_err());
        }
    }

    #[test]
    fn overload_is_shed_without_idling_and_leaves_little_behind() {
        let mut script = Script::new(Class::Urgent);
        script.play(300, 6, 2);
        assert_eq!(script.play(300, 6, 2), 300 * 4, "it admits just what it serves");
        assert!((FEWEST..=64).contains(&script.backlog.length()));
        script.play(60, 1, 2);
        assert_eq!(script.backlog.length(), 0);
        assert_eq!(script.play(1, 200, 2), 0, "a burst is queued again");
    }

    #[test]
    fn the_other_coordinators_queues_count() {
        let mut script = Script::new(Class::Urgent);
        assert_eq!(script.play(1, 100, 0) + script.play(50, 1, 1), 0);
        script.backlog.elsewhere.lengths = [(BOT, 200)].into();
        assert!(script.play(50, 1, 1) > 0);
    }

    #[test]
    fn a_coordinator_that_starts_in_an_overload_does_not_queue_all_that_the_others_refuse() {
        let mut script = Script::new(Class::Urgent);
        for _ in 0..100 {
            script.backlog.hear_refused([BOT].into(), script.now);
            script.play(1, 5, 1);
        }
        assert!(script.backlog.length() <= 32);
    }

    #[test]
    fn runs_to_exact_are_bounded_and_only_their_excess_is_refused() {
        let mut script = Script::new(Class::Background);
        script.play(200, 3, 1);
        assert_eq!(script.play(100, 3, 1), 200);
        assert!(script.backlog.length() <= LONGEST_QUEUE);
    }

    #[test]
    fn a_full_backlog_of_runs_to_exact_refuses_nobody_once_the_cluster_keeps_up() {
        let mut script = Script::new(Class::Background);
        assert!(script.play(200, 3, 1) > 0);
        let at_nine_tenths = |_| script.play(1, 0, 1) + script.play(9, 1, 1);
        assert_eq!((0..300).map(at_nine_tenths).sum::<usize>(), 0);
    }

    #[test]
    fn runs_to_exact_that_take_five_seconds_each_do_not_keep_an_overload_going() {
        let mut script = Script::new(Class::Background);
        script.play(100, 1, 1);
        script.backlog.refuse(BOT, script.now);
        assert_eq!(script.play(1, 50, 1) + script.play(100, 1, 1), 0);
    }

    #[test]
    fn a_queue_that_would_take_minutes_steps_aside_but_only_in_an_overload() {
        let admission = Arc::new(Admission::default());
        let mut tickets: Vec<_> = (0..=LONGEST_QUEUE).map(|_| admission.readmit(BOT)).collect();
        let later = Instant::now() + STEP_ASIDE_AFTER;
        let room_for_at = |now| admission.0.lock()[Class::Urgent as usize].room_for(BOT, now);
        let has_room = |now| room_for_at(now) == Room::Free;
        assert!(room_for_at(later) == Room::Full && !tickets[0].steps_aside(later));
        assert!(!has_room(later + STANDING) && !tickets[0].steps_aside(later - STEP_ASIDE_AFTER / 2));

        tickets[0].note_stage();
        tickets.iter_mut().for_each(|ticket| _ = ticket.steps_aside(later));
        assert_eq!(admission.lengths(), [1, LONGEST_QUEUE]);
        let admitted = (0..100).map_while(|_| has_room(later + STANDING).then(|| admission.readmit(BOT)));
        assert_eq!(admitted.collect::<Vec<_>>().len(), FEWEST - 1, "the queue does not fill again");
    }

    #[test]
    fn a_query_that_waits_out_an_outage_is_in_no_backlog() {
        let admission = Arc::new(Admission::default());
        let mut ticket = admission.readmit(ADA);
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

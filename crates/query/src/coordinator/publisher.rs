//! The way from a running query to its client.
//!
//! The query writes and never waits: if the client falls behind, older updates are dropped, which loses
//! nothing because each stands alone. The client's end repeats the last update when there is no news, and
//! reports a cancel itself, so neither depends on what the query is busy with.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use ballpark_error::{Error, Result};
use ballpark_estimate::Width;
use ballpark_exact::bytes_to_send;
use ballpark_finalize::{Answer, Interest};
use ballpark_node::Cancellation;
use ballpark_scheduler::pool::Priority;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

use super::admission::{Class, Ticket};
use super::pacing::MOST_STEPS;
use super::reach::Reach;
use super::resume::{Bookmark, Grain, Replays};
use super::route::Route;
use super::run::Ending;
use super::statement::Query;
use super::steer::Refocus;
use super::{QueryRequest, State, Unread, Update};

/// Enough that a client which keeps up sees every round, even when several end in the same instant.
const BACKLOG: usize = 4;

/// A client is promised a line every second. The other half of that is for a busy machine to be late in.
const HEARTBEAT: Duration = Duration::from_millis(500);

/// Progress with no new answer is published no more often than this.
const PROGRESS_EVERY: Duration = Duration::from_millis(100);

const REPLAYING: &str =
    "Resumed here. The last update that had rows stands until this coordinator has caught up.";

const AMBIGUOUS: &str = "Some rows have no bounds, since other groups may take their places and their keys would not \
                         show it. Select every key of the groups.";

const PROVISIONAL: &str = "Provisional columns come from the rows read so far, and may yet change";

pub(super) struct Publisher {
    next: Update,
    bookmark: Bookmark,
    secret: [u8; 32],
    pub ticket: Ticket,
    began: Instant,
    /// How old the query was when it began here.
    age_at_start: Duration,
    published: Instant,
    shows_estimates: bool,
    /// Rounds that are whole, and go out with the next one.
    held: Vec<Round>,
    updates: broadcast::Sender<Update>,
    /// The answers that the client has yet to take, the latest first, and the one that it may be in the middle of.
    backlog: VecDeque<Weak<Answer>>,
    /// Set once its user has no room for those.
    overload: watch::Sender<Option<Error>>,
    latest: Arc<Mutex<Update>>,
    refocus: LatestRefocus,
    reach: LatestReach,
}

/// Of the last round that was published.
type LatestReach = Arc<Mutex<Option<Arc<Reach>>>>;

/// With the answer that it stands behind.
type LatestRefocus = Arc<Mutex<Option<(Arc<Answer>, Arc<Refocus>)>>>;

/// What a whole round has to show.
pub(super) struct Round {
    pub grain: Option<Grain>,
    pub route: Route,
    pub fractions: Vec<f64>,
    pub answer: Answer,
    pub refocus: Option<Refocus>,
}

/// The client's end.
pub(super) struct Feed {
    updates: broadcast::Receiver<Update>,
    pub latest: Arc<Mutex<Update>>,
    pub began: Instant,
    /// These are for noting its age in its token.
    secret: [u8; 32],
    age_at_start: Duration,
    /// The token of rounds that are being replayed. Its client keeps showing their rows only while that stays the same.
    replayed: Option<String>,
    /// By earlier streams.
    replayed_for: Duration,
    cancellation: Cancellation,
    refocus: LatestRefocus,
    reach: LatestReach,
    /// The last answer that was made again: the one that it stands for, and the focus that it shows.
    refocused: Option<(Arc<Answer>, Option<Interest>, Arc<Answer>)>,
}

impl Publisher {
    /// A resumed query starts from its bookmark's fractions, and shows no rows until it is back there.
    pub fn new(
        mut bookmark: Bookmark,
        secret: [u8; 32],
        query: &Query,
        request: &QueryRequest,
        ticket: Ticket,
        unread: Arc<Unread>,
        began: Instant,
    ) -> (Self, Feed) {
        let (schema, aliases) = (query.schema(), query.aliases());
        bookmark.fractions.resize(aliases.len(), 0.0);
        let next = Update {
            query_id: bookmark.query_id.clone(),
            seq: 0,
            state: State::Running,
            elapsed: Duration::ZERO,
            snapshot: bookmark.snapshot,
            resume: String::new(),
            inputs: aliases.into_iter().zip(bookmark.fractions.iter().copied()).collect(),
            progress: None,
            unreachable: Vec::new(),
            answer: plain(RecordBatch::new_empty(schema.clone()), None),
            unread,
            schema,
            estimated: query.estimated_columns(),
            provisional: query.provisional_columns(),
            notice: (!bookmark.route.is_empty()).then(|| REPLAYING.into()),
            error: None,
            rows_read: 0,
            hidden_rows_read: 0,
            bytes_moved: 0,
            profile: super::Profile::default(),
        };
        let (updates, receiver) = broadcast::channel(BACKLOG + request.max_step.map_or(0, |_| MOST_STEPS));
        let latest = Arc::new(Mutex::new(next.clone()));
        let (refocus, cancellation) =
            (LatestRefocus::default(), request.cancellation.clone().unwrap_or_default());
        let reach = LatestReach::default();
        let age_at_start = bookmark.age().saturating_sub(began.elapsed());
        let feed = Feed {
            secret,
            age_at_start,
            replayed: request.resume.clone().filter(|_| !bookmark.route.is_empty()),
            replayed_for: bookmark.replayed_for,
            updates: receiver,
            latest: latest.clone(),
            began,
            cancellation,
            refocus: refocus.clone(),
            reach: reach.clone(),
            refocused: None,
        };
        let (published, shows_estimates) = (began, true);
        let mut publisher = Self {
            next,
            bookmark,
            secret,
            ticket,
            began,
            age_at_start,
            published,
            shows_estimates,
            held: Vec::new(),
            updates,
            backlog: VecDeque::new(),
            overload: watch::Sender::new(None),
            latest,
            refocus,
            reach,
        };
        if publisher.bookmark.is_background {
            publisher.ticket.move_to(Class::Background);
        }
        (publisher, feed)
    }

    /// Puts what the plan says in place of what its outline did.
    pub fn describe(&mut self, query: &Query) {
        (self.next.schema, self.next.estimated) = (query.schema(), query.estimated_columns());
        self.next.provisional = query.provisional_columns();
        self.next.answer = plain(RecordBatch::new_empty(query.schema()), None);
    }

    pub fn latest(&self) -> &Update {
        &self.next
    }

    /// Whether the last update said so, for as long as the result lives.
    pub fn is_waiting(&self) -> impl Fn() -> bool + use<> {
        let latest = self.latest.clone();
        move || latest.lock().state == State::Waiting
    }

    /// Returns once the client has fallen behind, and its user has no room for the updates that wait.
    pub fn overloaded(&self) -> impl Future<Output = Error> + use<> {
        let mut overload = self.overload.subscribe();
        async move {
            match overload.wait_for(Option::is_some).await.ok().and_then(|error| error.clone()) {
                Some(error) => error,
                None => std::future::pending().await,
            }
        }
    }

    /// Unless its user has no room for the last answer.
    pub fn afforded(&mut self, ending: Ending) -> Result<Ending> {
        let bytes = match &ending {
            Ending::Exact(rows) => bytes_to_send(rows),
            Ending::Stopped => bytes_of(&self.next.answer),
        };
        self.next.unread.require_room(bytes).map(|()| ending).inspect_err(|_| {
            self.next.answer = plain(RecordBatch::new_empty(self.next.schema.clone()), None);
        })
    }

    pub fn bookmark(&self) -> &Bookmark {
        &self.bookmark
    }

    pub fn owner(&self) -> &str {
        &self.bookmark.owner
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn withhold_estimates(&mut self) {
        self.shows_estimates = false;
    }

    pub fn notice(&mut self, notice: String) {
        self.next.notice = Some(notice);
    }

    /// Adds to the rows read and the bytes moved.
    pub fn count(&mut self, rows: u64, bytes: u64) {
        self.next.rows_read += rows;
        self.next.bytes_moved += bytes;
    }

    pub fn profile(&mut self) -> &mut super::Profile {
        &mut self.next.profile
    }

    pub fn count_hidden(&mut self, rows: u64) {
        self.next.hidden_rows_read += rows;
    }

    /// More has been read, but there is no new answer.
    pub fn progress(&mut self, fractions: &[f64]) {
        if self.advance_to(fractions) && self.published.elapsed() >= PROGRESS_EVERY {
            self.publish();
        }
    }

    pub fn unreachable(&mut self, partitions: Vec<u32>) {
        if partitions != self.next.unreachable {
            self.next.state = if partitions.is_empty() { State::Running } else { State::Waiting };
            self.next.unreachable = partitions;
            self.publish();
        }
    }

    /// Keeps a round from the client until there is another.
    pub fn hold(&mut self, round: Round) {
        self.held.push(round);
    }

    /// Whether a round may be published. Its client's end asks again, if it is late in sending it.
    pub async fn is_in_reach(&mut self, reach: Reach) -> bool {
        let is_so = reach.holds().await;
        if is_so {
            *self.reach.lock() = Some(Arc::new(reach));
        }
        is_so
    }

    /// Takes a whole round for the next update. Returns false for one that is behind what the client has seen.
    pub fn round(&mut self, round: Round) -> bool {
        for held in std::mem::take(&mut self.held) {
            if self.take(held) {
                self.publish();
            }
        }
        self.take(round)
    }

    fn take(&mut self, Round { grain, route, fractions, answer, refocus }: Round) -> bool {
        if !self.advance_to(&fractions) {
            return false;
        }
        self.next.notice.take_if(|notice| notice == REPLAYING);
        self.ticket.note_answer();
        self.bookmark.age_at_round = self.age_at_start + self.elapsed();
        (self.bookmark.grain, self.bookmark.route) = (grain, route);
        (self.next.state, self.next.unreachable) = (State::Running, Vec::new());
        if self.shows_estimates {
            self.next.notice.take_if(|notice| notice == AMBIGUOUS || notice.starts_with(PROVISIONAL));
            self.next.notice = self.next.notice.take().or_else(|| self.caveats(&answer));
            self.next.answer = Arc::new(answer);
            *self.refocus.lock() = refocus.map(|refocus| (self.next.answer.clone(), Arc::new(refocus)));
        }
        true
    }

    /// What a reader of an estimate cannot tell from its bounds.
    fn caveats(&self, answer: &Answer) -> Option<String> {
        let columns = self.next.schema.fields().iter().zip(&self.next.provisional);
        let names = columns.filter(|(_, is)| **is).map(|(field, _)| field.name()).join(", ");
        let is_provisional = !names.is_empty() && answer.rows.num_rows() > 0;
        let each = [
            is_provisional.then(|| format!("{PROVISIONAL}: {names}.")),
            answer.is_ambiguous.then(|| AMBIGUOUS.into()),
        ];
        each.into_iter().flatten().reduce(|first, second| format!("{first} {second}"))
    }

    /// The query is starting again, on another plan.
    pub fn forget_route(&mut self) {
        self.held.clear();
        self.next.answer = self.latest.lock().answer.clone();
        (self.bookmark.grain, self.bookmark.route) = (None, Route::default());
        self.unreachable(Vec::new());
    }

    pub fn note_progress(&mut self, progress: Option<f64>) {
        self.next.progress = progress;
    }

    /// For whoever resumes from the next update.
    pub fn note_priority(&mut self, priority: Priority) {
        self.bookmark.is_background = priority == Priority::Background;
        self.ticket.move_to(if self.bookmark.is_background { Class::Background } else { Class::Urgent });
    }

    /// The exact-only path runs in the background.
    pub fn note_exact_only(&mut self) {
        self.ticket.move_to(Class::Background);
    }

    pub fn end(&mut self, ending: Result<Ending>) {
        if ending.is_ok() {
            self.ticket.note_answer();
        }
        self.next.unreachable.clear();
        self.next.notice.take_if(|notice| notice == REPLAYING || notice == AMBIGUOUS);
        match ending {
            Ok(Ending::Exact(rows)) => {
                self.advance_to(&vec![1.0; self.next.inputs.len()]);
                self.next.progress = Some(1.0);
                self.next.notice.take_if(|notice| notice.starts_with(PROVISIONAL));
                (self.next.state, self.next.answer) = (State::Exact, plain(rows, Some(0.0)));
            }
            Ok(Ending::Stopped) => self.next.state = State::Stopped,
            Err(error) => (self.next.state, self.next.error) = (State::Failed, Some(error)),
        }
        // It has a copy of the totals, which a client that does not read would keep.
        *self.refocus.lock() = None;
        self.publish();
    }

    pub fn publish(&mut self) {
        self.ticket.set_held_up(self.next.state == State::Waiting);
        self.next.resume = self.bookmark.seal(&self.secret);
        self.published = Instant::now();
        let Answer { caveats, undecided, .. } = &*self.next.answer;
        let notices = self.next.notice.iter().chain(caveats).cloned().chain(undecided.notice());
        let update =
            Update { notice: notices.reduce(|first, second| first + " " + &second), ..self.next.clone() };
        *self.latest.lock() = update.clone();
        self.count_unread();
        self.updates.send(update).ok();
    }

    /// The latest answer of a query that runs on is a part of its work, for as long as its client keeps up.
    fn count_unread(&mut self) {
        let (waiting, is_last) = (self.updates.len(), self.next.state.is_final());
        self.backlog.truncate(if waiting == 0 { 0 } else { waiting + 1 });
        self.backlog.push_front(Arc::downgrade(&self.next.answer));
        let kept = self.backlog.iter().skip(usize::from(!is_last)).filter_map(Weak::upgrade);
        let bytes = kept.dedup_by(Arc::ptr_eq).map(|answer| bytes_of(&answer)).sum();
        self.next.unread.resize(bytes);
        if waiting >= BACKLOG
            && let Err(error) = self.next.unread.require_room(bytes)
        {
            self.overload.send_replace(Some(error));
        }
    }

    /// All or nothing: fractions are never clamped, so a replay is silent until it has caught up.
    fn advance_to(&mut self, fractions: &[f64]) -> bool {
        let before = &mut self.bookmark.fractions;
        if fractions.len() != before.len() || fractions.iter().zip(&*before).any(|(now, then)| now < then) {
            return false;
        }
        before.copy_from_slice(fractions);
        self.next.inputs.iter_mut().zip(fractions).for_each(|((_, shown), fraction)| *shown = *fraction);
        true
    }
}

fn bytes_of(answer: &Answer) -> usize {
    let bounds = answer.bounds.iter().flatten().count() * answer.rows.num_rows();
    bytes_to_send(&answer.rows) + bounds * 2 * size_of::<f64>()
}

fn plain(rows: RecordBatch, error: Option<f64>) -> Arc<Answer> {
    Arc::new(Answer { error: error.map(Width::plain), ..Answer::exact(rows) })
}

impl Feed {
    pub fn cancellation(&self) -> Cancellation {
        self.cancellation.clone()
    }

    /// A published answer, for the focus that the query has now.
    async fn in_focus(&mut self, published: &Arc<Answer>) -> Arc<Answer> {
        self.refocused.take_if(|(of, ..)| !Arc::ptr_eq(of, published));
        let latest = self.refocus.lock().clone().filter(|(of, _)| Arc::ptr_eq(of, published));
        if let Some((_, refocus)) = latest {
            let wanted = refocus.wanted();
            if wanted != *self.refocused.as_ref().map_or(refocus.published_for(), |(_, shown, _)| shown)
                && let Some(Ok(answer)) =
                    self.cancellation.run_until_cancelled(refocus.answer(wanted.clone())).await
            {
                self.refocused = Some((published.clone(), wanted, Arc::new(answer)));
            }
        }
        self.refocused.as_ref().map_or(published, |(.., answer)| answer).clone()
    }

    /// A round can wait here while this coordinator is paused or its client is slow, and an outage may begin meanwhile.
    /// Returns whether the round may still be sent. It may not if the query has ended before the outage has.
    fn clearance(&self) -> impl Future<Output = bool> + use<> {
        let (reach, latest) = (self.reach.clone(), self.latest.clone());
        async move {
            loop {
                let Some(newest) = reach.lock().clone() else { return true };
                if newest.is_fresh() || newest.holds().await {
                    return true;
                } else if latest.lock().state.is_final() {
                    return false;
                }
                tokio::time::sleep(PROGRESS_EVERY).await;
            }
        }
    }

    /// `owned` lives until the last update has been taken, or the stream is dropped.
    pub fn into_stream(mut self, replays: Replays, owned: impl Send + 'static) -> BoxStream<'static, Update> {
        let mut last = self.latest.lock().clone();
        let stream = async_stream::stream! {
            // An update with a new round, until that is cleared.
            let mut waiting: Option<(Update, BoxFuture<'static, bool>)> = None;
            let (mut seq, mut due) = (0, Instant::now() + HEARTBEAT);
            loop {
                let is_waiting = waiting.is_some();
                tokio::select! {
                    biased;
                    () = self.cancellation.cancelled() => last.state = State::Cancelled,
                    Some(is_cleared) = OptionFuture::from(waiting.as_mut().map(|it| &mut it.1)) => {
                        let Some((update, _)) = waiting.take().filter(|_| is_cleared) else { continue };
                        last = update;
                    }
                    news = self.updates.recv(), if !is_waiting => match news {
                        Ok(update) if !update.state.is_final() && !Arc::ptr_eq(&update.answer, &last.answer) => {
                            // This may take long, and nothing that does may come between the clearance and the client.
                            self.in_focus(&update.answer).await;
                            waiting = Some((update, self.clearance().boxed()));
                            continue;
                        }
                        Ok(update) => last = update,
                        Err(RecvError::Lagged(_)) => {
                            seq += 1;
                            continue;
                        }
                        Err(RecvError::Closed) => last.state = State::Cancelled,
                    },
                    () = tokio::time::sleep_until(due.into()) => {
                        let latest = self.latest.lock();
                        if is_waiting && !latest.state.is_final() {
                            (last.state, last.unreachable) = (latest.state, latest.unreachable.clone());
                        }
                    }
                }
                // A query has stopped for the focus that it had then.
                let answer = match last.state {
                    State::Stopped => last.answer.clone(),
                    _ => self.in_focus(&last.answer).await,
                };
                (last.seq, last.elapsed) = (seq, self.began.elapsed());
                if last.state.is_final() {
                    last.answer = answer;
                    break;
                }
                if self.replayed.as_ref() == Some(&last.resume) {
                    replays.note(&last.resume, self.replayed_for + last.elapsed);
                } else if let Some(aged) = Bookmark::aged(&last.resume, &self.secret, self.age_at_start, last.elapsed) {
                    last.resume = aged;
                }
                yield Update { answer, ..last.clone() };
                (seq, due) = (seq + 1, Instant::now() + HEARTBEAT);
            }
            drop(owned);
            yield last;
        };
        stream.boxed()
    }
}

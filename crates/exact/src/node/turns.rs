//! Who may run an exact query now, on a coordinator or on a worker.
//!
//! A few run at once. The next is that of the user who has the fewest running, and then the oldest. But a query may
//! run for hours, and cannot be set aside without losing its work. So turns that have lasted a while stop standing in
//! the way of users who have far fewer, up to a few times the usual number. A user who has none is let in
//! far beyond that.
//!
//! ```text
//! running for long    bot bot bot bot
//! waiting             bot ada ada ada bo
//! begin beside them   ada bo ada
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;
use uuid::Uuid;

const LONG: Duration = Duration::from_secs(2);
/// No more than this many times the usual number ever run, but for users' first ones.
const MOST_OVER_USUAL: usize = 4;
/// The same for those. It only spares the node's threads, and is more than the analysts that Ballpark is built for.
const MOST_FIRSTS_OVER_USUAL: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Whose query it is, and how old.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub query: Uuid,
    pub user: u32,
    pub since: Instant,
}

impl Asker {
    pub fn new(user: u32, age: Duration) -> Self {
        let now = Instant::now();
        Self { query: Uuid::new_v4(), user, since: now.checked_sub(age).unwrap_or(now) }
    }

    /// For the cluster's own work.
    pub fn nobody() -> Self {
        Self::new(0, Duration::ZERO)
    }
}

/// When its query was asked, and a number that no other has.
type Ticket = (Instant, u64);

pub struct Turns {
    usual: usize,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    tickets: u64,
    /// With their users, and when they began.
    running: BTreeMap<Ticket, (u32, Instant)>,
    /// By user.
    waiting: BTreeMap<u32, BTreeMap<Ticket, oneshot::Sender<()>>>,
}

/// It is given up when dropped.
pub struct Turn {
    turns: Arc<Turns>,
    user: u32,
    ticket: Ticket,
}

impl Turns {
    pub fn new(usual: usize) -> Arc<Self> {
        Arc::new(Self { usual, line: Mutex::default() })
    }

    pub async fn take(self: &Arc<Self>, Asker { user, since, .. }: Asker) -> Turn {
        let (grant, mut granted) = oneshot::channel();
        let turn = {
            let mut line = self.line.lock();
            line.tickets += 1;
            let ticket = (since, line.tickets);
            line.waiting.entry(user).or_default().insert(ticket, grant);
            Turn { turns: self.clone(), user, ticket }
        };
        loop {
            self.line.lock().advance(self.usual, Instant::now());
            if timeout(LOOK_EVERY, &mut granted).await.is_ok() {
                return turn;
            }
        }
    }

    /// Whether every query that is running is older than this one.
    pub fn are_all_older_than(&self, asker: Asker) -> bool {
        self.line.lock().running.keys().all(|&(since, _)| since < asker.since)
    }
}

impl Line {
    fn advance(&mut self, usual: usize, now: Instant) {
        while let Some((user, ticket)) = self.next(usual, now) {
            self.running.insert(ticket, (user, now));
            self.leave(user, ticket).map(|grant| grant.send(()));
        }
    }

    fn next(&self, usual: usize, now: Instant) -> Option<(u32, Ticket)> {
        let held_by = |user: u32| self.running.values().filter(|(holder, _)| *holder == user).count();
        let heads = self.waiting.iter().filter_map(|(&user, its)| Some((user, *its.keys().next()?)));
        let (user, ticket) = heads.min_by_key(|&(user, ticket)| (held_by(user), ticket))?;
        let recent = self.running.values().filter(|(_, began)| now < *began + LONG).count();
        let has_far_fewer = self.running.values().any(|&(other, _)| 2 * held_by(user) < held_by(other));
        let most = usual * if held_by(user) == 0 { MOST_FIRSTS_OVER_USUAL } else { MOST_OVER_USUAL };
        let may_join = has_far_fewer && recent < usual && self.running.len() < most;
        (self.running.len() < usual || may_join).then_some((user, ticket))
    }

    fn leave(&mut self, user: u32, ticket: Ticket) -> Option<oneshot::Sender<()>> {
        let its = self.waiting.get_mut(&user)?;
        let grant = its.remove(&ticket);
        if its.is_empty() {
            self.waiting.remove(&user);
        }
        grant
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut line = self.turns.line.lock();
        line.leave(self.user, self.ticket);
        line.running.remove(&self.ticket);
        line.advance(self.turns.usual, Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_queries_hold_up_only_their_own_user() {
        let (mut line, start) = (Line::default(), Instant::now());
        let (bot, ada, bo) = (1, 2, 3);
        let mut running_after = |arrivals: &[u32], wait| {
            for &user in arrivals {
                line.tickets += 1;
                line.waiting.entry(user).or_default().insert((start, line.tickets), oneshot::channel().0);
            }
            line.advance(4, start + wait);
            line.running.values().map(|&(user, _)| user).collect::<Vec<_>>()
        };
        assert_eq!(running_after(&[bot; 5], Duration::ZERO), [bot; 4]);
        assert_eq!(running_after(&[ada, ada, ada, bo], Duration::ZERO), [bot; 4]);
        assert_eq!(running_after(&[], LONG), [bot, bot, bot, bot, ada, ada, bo]);
    }
}

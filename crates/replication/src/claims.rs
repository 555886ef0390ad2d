//! Keeps a writer from starving, without making writers queue as a rule.
//!
//! Writers race, and the loser amends its change and tries again. It first *claims* the rows that it is after, on every
//! coordinator. Younger writers to any of those rows then wait until the claim ends, so the oldest always gets them. Writers to
//! other rows carry on. Only one that goes on losing all the same, as to a flood of loads that it must examine, claims the table.
//!
//! No change is right or wrong for a claim. One that is lost only lets a race happen, and that of a coordinator which has
//! died lapses within a second.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, Publication, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_node::with;
use ballpark_storage::{DeletedRows, SegmentId};
use ballpark_transport::{Peers, Request, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

/// A writer claims its table after the first of these many losses, or after the second if its attempts are slow.
const LOSSES_TO_CLAIM_TABLE: (u32, u32) = (8, 3);
const SLOW_ATTEMPT: Duration = Duration::from_millis(250);
const MOST_LOSSES: u32 = 100;
/// A claim of more rows is of their whole segments.
const MOST_CLAIMED_ROWS: usize = 1 << 16;
const LEASE: Duration = Duration::from_secs(1);
const RENEW_EVERY: Duration = Duration::from_millis(300);

/// A writer's age. The least is the oldest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The catalog's version when the writer began, since no two machines share a clock.
    version: u64,
    tie_breaker: u64,
}

impl Ticket {
    pub fn at(version: u64) -> Self {
        Self { version, tie_breaker: rand::random() }
    }
}

/// What a writer is after.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Stake {
    Table,
    Part { rows: DeletedRows, segments: BTreeSet<SegmentId> },
}

impl Stake {
    /// These rows, and all those of these segments.
    pub fn of(rows: &DeletedRows, segments: &BTreeSet<SegmentId>) -> Self {
        if rows.len() <= MOST_CLAIMED_ROWS {
            return Self::Part { rows: rows.clone(), segments: segments.clone() };
        }
        Self::segments(rows.iter().map(|(segment, _)| segment).chain(segments.iter().copied()))
    }

    pub fn segments(segments: impl IntoIterator<Item = SegmentId>) -> Self {
        Self::Part { rows: DeletedRows::default(), segments: segments.into_iter().collect() }
    }

    fn overlaps(&self, other: &Self) -> bool {
        let (Self::Part { rows, segments }, Self::Part { rows: its_rows, segments: its_segments }) =
            (self, other)
        else {
            return true;
        };
        let is_in =
            |segments: &BTreeSet<_>, rows: &DeletedRows| rows.iter().any(|(id, _)| segments.contains(&id));
        rows.intersects(its_rows)
            || !segments.is_disjoint(its_segments)
            || is_in(segments, its_rows)
            || is_in(its_segments, rows)
    }
}

/// Begins or renews a claim. Without a stake, it ends one.
#[derive(Clone, Serialize, Deserialize)]
struct Announce {
    table_id: u64,
    ticket: Ticket,
    stake: Option<Arc<Stake>>,
}

impl Request for Announce {
    const METHOD: &'static str = "claim_rows";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

struct Claim {
    stake: Arc<Stake>,
    lapses: Instant,
}

/// The claims that one coordinator has heard of.
#[derive(Default)]
pub struct Turns {
    /// By table id and ticket.
    claims: Mutex<HashMap<(u64, Ticket), Claim>>,
    ended: Notify,
}

impl Turns {
    fn hear(&self, Announce { table_id, ticket, stake }: Announce) {
        let (mut claims, now) = (self.claims.lock(), Instant::now());
        claims.retain(|of, claim| claim.lapses > now && *of != (table_id, ticket));
        match stake {
            Some(stake) => _ = claims.insert((table_id, ticket), Claim { stake, lapses: now + LEASE }),
            None => self.ended.notify_waiters(),
        }
    }

    /// Holds back a load for a moment while a writer claims its table. One whose keys were checked has waited for its own turn.
    pub async fn put_off(&self, change: &Change, known: &Snapshot) {
        for part in change.parts() {
            if let Change::Load { table_id: Some(id), keys_checked_at: None, .. }
            | Change::Publish(Publication { table_id: Some(id), keys_checked_at: None, .. }) = part
            {
                _ = timeout(LEASE, self.wait(*id, Ticket::at(known.version), &Stake::segments([]))).await;
            }
        }
    }

    /// When the last lapses of the older claims that overlap a stake. Rows move with each update, so a claim that has
    /// overlapped it once is kept among `rivals`, and is in the way until it ends.
    fn in_the_way(
        &self,
        table_id: u64,
        ticket: Ticket,
        stake: &Stake,
        rivals: &mut HashSet<Ticket>,
    ) -> Option<Instant> {
        let (claims, now) = (self.claims.lock(), Instant::now());
        let older = claims.iter().filter(|((table, other), _)| *table == table_id && *other < ticket);
        let overlapping = older.filter(|((_, other), claim)| {
            claim.lapses > now
                && (rivals.contains(other) || claim.stake.overlaps(stake) && rivals.insert(*other))
        });
        overlapping.map(|(_, claim)| claim.lapses).max()
    }

    /// Returns once no older claim is in the way.
    async fn wait(&self, table_id: u64, ticket: Ticket, stake: &Stake) {
        let mut rivals = HashSet::new();
        loop {
            let ended = self.ended.notified();
            match self.in_the_way(table_id, ticket, stake, &mut rivals) {
                Some(lapses) => _ = timeout_at(lapses, ended).await,
                None => return,
            }
        }
    }
}

/// What a writer claims, and when it gives that up, so that one which is stuck does not hold up the others for long. There is
/// no such time while it only waits for older ones.
type Claiming = (Arc<Stake>, Option<Instant>);

/// One writer's attempts on one table.
pub struct Claimant<'a> {
    turns: &'a Arc<Turns>,
    peers: &'a Peers,
    /// The addresses of the other coordinators.
    others: Vec<String>,
    table_id: u64,
    ticket: Ticket,
    /// The table, until the writer says which rows.
    stake: Arc<Stake>,
    claims_table: bool,
    losses: u32,
    /// When its last attempt began, and how long the one before took.
    began: Instant,
    took: Duration,
    /// Dropping it ends the claim.
    claim: Option<watch::Sender<Claiming>>,
}

impl<'a> Claimant<'a> {
    pub fn new(
        turns: &'a Arc<Turns>,
        peers: &'a Peers,
        others: Vec<String>,
        table_id: u64,
        ticket: Ticket,
    ) -> Self {
        let (stake, began) = (Arc::new(Stake::Table), Instant::now());
        let (claims_table, losses, took, claim) = Default::default();
        Self { turns, peers, others, table_id, ticket, stake, claims_table, losses, began, took, claim }
    }

    /// One that has lost makes its claim first, and waits for the older ones in its way. If it cannot say which rows it is
    /// after, it is given one more chance before it holds up the whole table.
    pub async fn begin_attempt(&mut self) {
        if self.losses > u32::from(*self.stake == Stake::Table) {
            self.claim(Some(self.patience()));
            self.give_way_to_older().await;
        }
        self.began = Instant::now();
    }

    pub fn set_stake(&mut self, stake: Stake) {
        if !self.claims_table && *self.stake != stake {
            self.stake = Arc::new(stake);
            self.claim.iter().for_each(|claim| claim.send_modify(|(stake, _)| *stake = self.stake.clone()));
        }
    }

    /// Returns whether there was an older claim to wait for. Younger writers meanwhile queue behind this one.
    pub async fn give_way_to_older(&mut self) -> bool {
        if self.turns.in_the_way(self.table_id, self.ticket, &self.stake, &mut HashSet::new()).is_none() {
            return false;
        }
        let waiting_since = Instant::now();
        self.claim(None);
        // The wait may be dropped, and the claim must not then last for ever.
        let this = scopeguard::guard(self, |this| {
            this.claim(Some(this.patience()));
            this.began += waiting_since.elapsed();
        });
        this.turns.wait(this.table_id, this.ticket, &this.stake).await;
        true
    }

    /// Fails with the catalog's refusal, if there have been so many that no race can be the cause.
    pub fn has_lost(&mut self, refusal: Error) -> Result<()> {
        (self.losses, self.took) = (self.losses + 1, self.began.elapsed());
        let (quick, slow) = LOSSES_TO_CLAIM_TABLE;
        if self.losses >= if self.took < SLOW_ATTEMPT { quick } else { slow } {
            (self.stake, self.claims_table) = (Arc::new(Stake::Table), true);
        }
        if self.losses < MOST_LOSSES { Ok(()) } else { Err(refusal) }
    }

    pub fn end_claim(&mut self) {
        self.claim = None;
    }

    /// For how long the others may be kept waiting for one attempt.
    fn patience(&self) -> Duration {
        LEASE.max(2 * self.took)
    }

    fn claim(&mut self, time: Option<Duration>) {
        let claiming = (self.stake.clone(), time.map(|time| Instant::now() + time));
        match &self.claim {
            Some(claim) => _ = claim.send_replace(claiming),
            None => self.claim = Some(self.announce(claiming)),
        }
    }

    /// Keeps every coordinator told of a claim, until what is returned is dropped.
    fn announce(&self, claiming: Claiming) -> watch::Sender<Claiming> {
        let (claim, mut news) = watch::channel(claiming);
        let (turns, peers, others) = (self.turns.clone(), self.peers.clone(), self.others.clone());
        let Self { table_id, ticket, .. } = *self;
        tokio::spawn(async move {
            let announce = async |stake| {
                let announce = Announce { table_id, ticket, stake };
                turns.hear(announce.clone());
                let heard = others.iter().filter(|other| !peers.is_silent(other));
                let calls: Vec<_> = heard.map(|other| peers.call(other, &announce)).collect();
                _ = timeout(RENEW_EVERY, join_all(calls)).await;
            };
            loop {
                let (stake, deadline) = news.borrow_and_update().clone();
                announce(deadline.is_none_or(|at| at > Instant::now()).then_some(stake)).await;
                if timeout(RENEW_EVERY, news.changed()).await.is_ok_and(|changed| changed.is_err()) {
                    return announce(None).await;
                }
            }
        });
        claim
    }
}

pub fn routes(router: Router, turns: &Arc<Turns>) -> Router {
    router.call(with(turns, |turns, announce: Announce| async move {
        turns.hear(announce);
        Ok(())
    }))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn rows(segment: u128, rows: &[u32]) -> Stake {
        Stake::of(&rows.iter().map(|&row| (segment.into(), row)).collect(), &BTreeSet::new())
    }

    fn claim(turns: &Turns, ticket: Ticket, stake: Option<Stake>) {
        turns.hear(Announce { table_id: 1, ticket, stake: stake.map(Arc::new) });
    }

    #[tokio::test]
    async fn only_a_younger_writer_to_the_same_rows_waits() {
        let (turns, ticket) = (Turns::default(), Ticket::at(5));
        claim(&turns, ticket, Some(rows(7, &[1, 2])));
        let waits = |table_id, ticket, stake| turns.wait(table_id, ticket, &stake).now_or_never().is_none();
        for stake in [rows(7, &[2, 3]), Stake::segments([7.into()]), Stake::Table] {
            assert!(waits(1, Ticket::at(6), stake.clone()));
            assert!(!waits(1, Ticket::at(4), stake.clone()) && !waits(1, ticket, stake.clone()));
            assert!(!waits(2, Ticket::at(6), stake));
        }
        assert!(!waits(1, Ticket::at(6), rows(7, &[3])) && !waits(1, Ticket::at(6), rows(8, &[1])));
    }

    #[tokio::test]
    async fn a_claim_stays_in_the_way_when_its_rows_move_and_until_it_ends() {
        let (turns, ticket, stake) = (Turns::default(), Ticket::at(5), rows(7, &[1]));
        claim(&turns, ticket, Some(stake.clone()));
        let mut younger = std::pin::pin!(turns.wait(1, Ticket::at(6), &stake));
        assert!((&mut younger).now_or_never().is_none());
        claim(&turns, ticket, Some(rows(8, &[0])));
        claim(&turns, Ticket::at(3), None);
        assert!((&mut younger).now_or_never().is_none());
        claim(&turns, ticket, None);
        assert!(younger.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_claim_that_is_not_renewed_lapses() {
        let turns = Turns::default();
        claim(&turns, Ticket::at(5), Some(Stake::Table));
        assert!(timeout(30 * LEASE, turns.wait(1, Ticket::at(6), &Stake::Table)).await.is_ok());
    }
}

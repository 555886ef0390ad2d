//! The claims that one coordinator has heard of, and its own writers that are about to commit.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ballpark_node::with;
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::stake::Stake;

pub(super) const LEASE: Duration = Duration::from_secs(1);

/// A claim's place in the queue, as in Lamport's bakery. The least is the oldest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Ticket {
    number: u64,
    tie_breaker: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    pub stake: Arc<Stake>,
    /// It then keeps only its place in the queue, and holds back no commit.
    pub is_waiting: bool,
}

/// Begins or renews a claim. Without one, it ends it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Announce {
    pub table_id: u64,
    pub ticket: Ticket,
    pub claim: Option<Claim>,
    /// Whether the reply waits for the commits that had got past the claims before this one came.
    pub settles: bool,
}

impl Request for Announce {
    const METHOD: &'static str = "claim_rows";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

/// A writer, as it is compared with the claims.
pub(super) struct Contender<'a> {
    pub table_id: u64,
    /// One that has none comes after all that have.
    pub ticket: Option<Ticket>,
    pub stake: &'a Stake,
    /// Whether a version of the catalog had a segment.
    pub had: &'a (dyn Fn(u64, SegmentId) -> bool + Sync),
}

#[derive(Default)]
pub struct Turns {
    /// By table id and ticket, each with when it lapses.
    claims: Mutex<HashMap<(u64, Ticket), (Claim, Instant)>>,
    ended: Notify,
    passes: Mutex<HashSet<(u64, u64)>>,
    returned: Notify,
}

/// Held from a writer's last look at the claims until its offer has been answered.
pub(super) struct Pass<'a> {
    turns: &'a Turns,
    /// Its table's id, and a random number.
    id: (u64, u64),
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.turns.passes.lock().remove(&self.id);
        self.turns.returned.notify_waiters();
    }
}

impl Turns {
    pub(super) fn next_ticket(&self) -> Ticket {
        let last = self.claims.lock().keys().map(|(_, ticket)| ticket.number).max();
        Ticket { number: last.map_or(0, |last| last + 1), tie_breaker: rand::random() }
    }

    pub(super) fn has_claims_on(&self, table_id: u64) -> bool {
        self.claims.lock().keys().any(|(table, _)| *table == table_id)
    }

    pub(super) fn note(&self, Announce { table_id, ticket, claim, .. }: Announce) {
        let (mut claims, now) = (self.claims.lock(), Instant::now());
        claims.retain(|of, (_, lapses)| *lapses > now && *of != (table_id, ticket));
        match claim {
            Some(claim) => _ = claims.insert((table_id, ticket), (claim, now + LEASE)),
            None => self.ended.notify_waiters(),
        }
    }

    pub(super) async fn hear(&self, announce: Announce) {
        let Announce { table_id, settles, .. } = announce;
        self.note(announce);
        if settles {
            _ = timeout(LEASE, self.settle(table_id)).await;
        }
    }

    async fn settle(&self, table_id: u64) {
        let earlier = Vec::from_iter(self.passes.lock().iter().copied().filter(|id| id.0 == table_id));
        loop {
            let returned = self.returned.notified();
            if earlier.iter().all(|id| !self.passes.lock().contains(id)) {
                return;
            }
            returned.await;
        }
    }

    /// `None` if its commit could overtake an older claim's attempt. A claim that comes too late for this finds the pass.
    pub(super) fn pass(&self, writer: &Contender) -> Option<Pass<'_>> {
        let pass = Pass { turns: self, id: (writer.table_id, rand::random()) };
        self.passes.lock().insert(pass.id);
        let is_in_the_way = |_, Claim { stake, is_waiting }: &Claim| {
            !is_waiting
                && (writer.stake.shares_rows_with(stake) || writer.stake.could_overtake(stake, writer.had))
        };
        self.last_lapse(writer, is_in_the_way).is_none().then_some(pass)
    }

    /// Returns once no older claim could overtake the writer, or be overtaken by it. Rows move with each update, so a claim
    /// that has shared one with it is in the way until it ends.
    pub(super) async fn wait(&self, writer: &Contender<'_>) {
        let (own, mut rivals) = (writer.stake, HashSet::new());
        loop {
            let ended = self.ended.notified();
            let is_in_the_way = |ticket, Claim { stake, .. }: &Claim| {
                rivals.contains(&ticket)
                    || own.shares_rows_with(stake) && rivals.insert(ticket)
                    || own.could_overtake(stake, writer.had)
                    || stake.could_overtake(own, writer.had)
            };
            match self.last_lapse(writer, is_in_the_way) {
                Some(lapses) => _ = timeout_at(lapses, ended).await,
                None => return,
            }
        }
    }

    /// Of the older claims that are in the way.
    fn last_lapse(
        &self,
        writer: &Contender,
        mut is_in_the_way: impl FnMut(Ticket, &Claim) -> bool,
    ) -> Option<Instant> {
        let (claims, now) = (self.claims.lock(), Instant::now());
        let older = claims.iter().filter(|((table, other), (_, lapses))| {
            *table == writer.table_id && *lapses > now && writer.ticket.is_none_or(|own| *other < own)
        });
        older
            .filter(|((_, other), (claim, _))| is_in_the_way(*other, claim))
            .map(|(_, (_, lapses))| *lapses)
            .max()
    }
}

pub fn routes(router: Router, turns: &Arc<Turns>) -> Router {
    router.call(with(turns, |turns, announce: Announce| async move {
        turns.hear(announce).await;
        Ok(())
    }))
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::super::Minds;
    use super::*;

    fn rows(segment: u128, rows: &[u32]) -> Stake {
        Stake { rows: rows.iter().map(|&row| (segment.into(), row)).collect(), ..Stake::default() }
    }

    fn load(range: (i64, i64)) -> Stake {
        Stake { brings: Some(vec![None, Some(range)]), ..Stake::default() }
    }

    fn announcement(ticket: Ticket, stake: Option<Stake>) -> Announce {
        let claim = stake.map(|stake| Claim { stake: stake.into(), is_waiting: false });
        Announce { table_id: 1, ticket, claim, settles: true }
    }

    fn claimed(stake: Stake) -> (Turns, Ticket) {
        let turns = Turns::default();
        let ticket = turns.next_ticket();
        turns.note(announcement(ticket, Some(stake)));
        (turns, ticket)
    }

    /// Each version has the segments up to its own number.
    fn newcomer(stake: &Stake) -> Contender<'_> {
        Contender { table_id: 1, ticket: None, stake, had: &|version, id| id.as_u128() <= version.into() }
    }

    #[tokio::test]
    async fn only_a_writer_that_could_overtake_a_claim_waits() {
        let compaction = Stake { segments: [7.into()].into(), only_compacts: true, ..load((0, 99)) };
        let writers =
            [rows(7, &[2, 3]), rows(7, &[3]), rows(8, &[1]), load((0, 9)), load((10, 19)), compaction];
        let waiting = |minds, seen| {
            let (turns, _) = claimed(Stake { minds, seen, ..rows(7, &[1, 2]) });
            writers.each_ref().map(|stake| u8::from(turns.pass(&newcomer(stake)).is_none()))
        };
        assert_eq!(waiting(Minds::Nothing, None), [1, 0, 0, 0, 0, 1]);
        assert_eq!(waiting(Minds::Nothing, Some(7)), [1, 0, 1, 0, 0, 1]);
        assert_eq!(waiting(Minds::Rows(vec![(0, (5, 5)), (1, (9, 9))]), None), [1, 0, 0, 1, 0, 1]);
        assert_eq!(waiting(Minds::Writes, None), [1; 6]);
    }

    #[tokio::test]
    async fn a_claim_holds_back_no_older_writer_nor_any_while_it_waits_itself() {
        let stake = Stake { minds: Minds::Everything, ..Stake::default() };
        let (turns, older) = claimed(Stake::default());
        let ticket = turns.next_ticket();
        turns.note(announcement(ticket, Some(stake.clone())));
        turns.note(announcement(older, None));
        let passes =
            |table_id, ticket| turns.pass(&Contender { table_id, ticket, ..newcomer(&stake) }).is_some();
        assert!(passes(1, Some(older)));
        assert!(passes(1, Some(ticket)) && passes(2, None) && !passes(1, Some(turns.next_ticket())));
        let claim = Some(Claim { stake: stake.clone().into(), is_waiting: true });
        turns.note(Announce { claim, ..announcement(ticket, None) });
        assert!(passes(1, None) && turns.wait(&newcomer(&stake)).now_or_never().is_none());
    }

    #[tokio::test]
    async fn a_claim_is_settled_once_the_commits_that_were_under_way_have_ended() {
        let (turns, stake) = (Turns::default(), load((0, 0)));
        let earlier = turns.pass(&newcomer(&stake));
        let mut settling = pin!(turns.hear(announcement(turns.next_ticket(), Some(rows(7, &[1])))));
        assert!((&mut settling).now_or_never().is_none());
        let later = turns.pass(&newcomer(&stake));
        drop(earlier);
        assert!(later.is_some() && settling.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_claim_stays_in_the_way_when_its_rows_move_and_until_it_ends() {
        let stake = rows(7, &[1]);
        let ((turns, ticket), younger) = (claimed(stake.clone()), newcomer(&stake));
        let mut younger = pin!(turns.wait(&younger));
        assert!((&mut younger).now_or_never().is_none());
        turns.note(announcement(ticket, Some(rows(8, &[0]))));
        turns.note(announcement(turns.next_ticket(), None));
        assert!((&mut younger).now_or_never().is_none());
        turns.note(announcement(ticket, None));
        assert!(younger.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_claim_that_is_not_renewed_lapses() {
        let stake = rows(7, &[1]);
        assert!(timeout(30 * LEASE, claimed(stake.clone()).0.wait(&newcomer(&stake))).await.is_ok());
    }
}

//! Keeps a writer from starving, without making writers queue as a rule.
//!
//! There is one rule. A first attempt races. A writer that has been overtaken *claims* all that its outcome rests on, on every
//! coordinator, and begins again once the older claims and the commits that were under way have ended. Until that attempt ends,
//! a commit that could overtake it waits. Every other carries on.
//!
//! No change is right or wrong for a claim. One that is lost only lets a race happen, and that of a coordinator which has
//! died lapses within a second.
//!
//! - `stake`: who could overtake whom.
//! - `turns`: the claims that a coordinator has heard of.

mod stake;
mod turns;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, Publication};
use ballpark_error::{Error, Result};
use ballpark_storage::{DeletedRows, SegmentId, SegmentInfo};
use ballpark_transport::Peers;
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

pub use self::stake::Minds;
use self::stake::Stake;
use self::turns::{Announce, Claim, Contender, LEASE, Pass, Ticket};
pub use self::turns::{Turns, routes};
use crate::Replication;

/// A claim can miss something, as when the source of a MERGE has come to match other rows. After so many losses it is of everything.
const LOSSES_TO_CLAIM_TABLE: u32 = 3;
const MOST_LOSSES: u32 = 100;
/// To make an attempt again costs less than to wait for other coordinators, unless it takes so long.
const SLOW_ATTEMPT: Duration = Duration::from_millis(100);
/// An attempt that takes so many times as long as any before it is taken to be stuck, and keeps nobody waiting any longer.
const PATIENCE: u32 = 4;
const RENEW_EVERY: Duration = Duration::from_millis(300);

/// With when it is given up. There is no such time while it only waits for older ones.
type Claiming = (Arc<Stake>, Option<Instant>);

/// One writer's attempts on one table.
pub struct Claimant<'a> {
    replication: &'a Replication,
    table_id: u64,
    stake: Arc<Stake>,
    /// The version at which its rows lay where the stake has them.
    found_at: u64,
    losses: u32,
    /// When the attempt that is under way began, not counting its waits for others.
    began: Option<Instant>,
    longest_attempt: Duration,
    /// Dropping it ends the claim.
    claim: Option<(Ticket, watch::Sender<Claiming>)>,
    pass: Option<Pass<'a>>,
}

impl Replication {
    /// A writer to this table that begins now.
    pub fn claimant(&self, table_id: u64) -> Claimant<'_> {
        let (stake, losses, longest_attempt, claim, pass) = Default::default();
        let (found_at, began) = (self.catalog.known().version, Some(Instant::now()));
        Claimant { replication: self, table_id, stake, found_at, losses, began, longest_attempt, claim, pass }
    }

    /// For the loads of an entry that nothing can overtake, and that therefore have no claimant. What is returned must be
    /// held until the entry has been offered. `own` is a table on which the writer has one.
    pub async fn turns_of_loads(&self, change: &Change, own: Option<u64>) -> Vec<Claimant<'_>> {
        let (mut turns, known) = (Vec::<Claimant>::new(), self.catalog.known());
        for part in change.parts() {
            let (table_id, segments) = match part {
                Change::Load { table_id: Some(id), keys_checked_at: None, segments, .. } => {
                    (*id, Vec::from_iter(segments.iter().map(|placed| &placed.info)))
                }
                Change::Publish(Publication {
                    table_id: Some(id), keys_checked_at: None, staging, ..
                }) => {
                    let staged = known.tables.get(staging).into_iter().flat_map(|it| it.segments.iter());
                    (*id, staged.map(|stored| &stored.info).collect())
                }
                _ => continue,
            };
            if own != Some(table_id) && turns.iter().all(|turn| turn.table_id != table_id) {
                let mut turn = self.claimant(table_id);
                turn.set_new_segments(segments);
                turn.take_turn().await;
                turns.push(turn);
            }
        }
        turns
    }
}

impl Claimant<'_> {
    /// It only puts the same rows into other segments.
    pub fn of_compaction(mut self) -> Self {
        self.change_stake(|stake| stake.only_compacts = true);
        self
    }

    /// It takes away these rows and these whole segments, as it has found them at that version.
    pub fn set_rows(&mut self, rows: DeletedRows, segments: BTreeSet<SegmentId>, found_at: u64) {
        self.found_at = found_at;
        self.change_stake(|stake| (stake.rows, stake.segments, stake.seen) = (rows, segments, None));
    }

    pub fn set_new_segments<'s>(&mut self, segments: impl IntoIterator<Item = &'s SegmentInfo>) {
        // Their ranges are worked out only if there is anybody to compare them with.
        let is_contended = self.replication.turns.has_claims_on(self.table_id);
        self.change_stake(|stake| match is_contended {
            true => stake.bring(segments),
            false => stake.brings = segments.into_iter().next().map(|_| Vec::new()),
        });
    }

    pub fn set_minds(&mut self, minds: Minds) {
        if self.losses < LOSSES_TO_CLAIM_TABLE {
            self.change_stake(|stake| stake.minds = minds);
        }
    }

    fn change_stake(&mut self, change: impl FnOnce(&mut Stake)) {
        let mut stake = Stake::clone(&self.stake);
        change(&mut stake);
        if stake != *self.stake {
            self.stake = stake.into();
            self.claim
                .iter()
                .for_each(|(_, claim)| claim.send_modify(|(stake, _)| *stake = self.stake.clone()));
        }
    }

    /// One that has lost makes its claim first, and waits for its turn. It does nothing while an attempt is under way.
    pub async fn begin_attempt(&mut self) {
        if self.began.is_none() {
            self.queue().await;
            self.began = Some(Instant::now());
        }
    }

    /// Waits if its commit could overtake an older claim's attempt, and returns whether it has.
    pub async fn give_way(&mut self) -> bool {
        let has_waited = self.take_turn().await;
        self.pass = None;
        has_waited
    }

    /// The same, just before it offers its entry.
    pub async fn take_turn(&mut self) -> bool {
        let (replication, mut has_waited) = (self.replication, false);
        loop {
            self.pass = replication.turns.pass(&self.contender(&replication.had_segment()));
            if self.pass.is_some() {
                return has_waited;
            }
            self.queue().await;
            has_waited = true;
        }
    }

    /// Fails with the catalog's refusal, if there have been so many that no race can be the cause.
    pub fn has_lost(&mut self, refusal: Error) -> Result<()> {
        let took = self.began.take().map_or(Duration::ZERO, |began| began.elapsed());
        (self.losses, self.longest_attempt, self.pass) =
            (self.losses + 1, self.longest_attempt.max(took), None);
        let (claims_table, found_at) = (self.losses >= LOSSES_TO_CLAIM_TABLE, self.found_at);
        self.change_stake(|stake| match claims_table {
            true => stake.minds = Minds::Everything,
            false => stake.seen = Some(found_at).filter(|_| !stake.only_compacts),
        });
        if self.losses < MOST_LOSSES { Ok(()) } else { Err(refusal) }
    }

    pub fn end_claim(&mut self) {
        (self.claim, self.pass) = (None, None);
    }

    fn contender<'c>(&'c self, had: &'c (dyn Fn(u64, SegmentId) -> bool + Sync)) -> Contender<'c> {
        let ticket = self.claim.as_ref().map(|(ticket, _)| *ticket);
        Contender { table_id: self.table_id, ticket, stake: &self.stake, had }
    }

    /// Returns with a claim that every later commit heeds, once no older one is in the way.
    async fn queue(&mut self) {
        let (replication, since) = (self.replication, Instant::now());
        let (turns, had) = (&replication.turns, replication.had_segment());
        // One that waits just before its offer may have to make that attempt again.
        self.longest_attempt = self.longest_attempt.max(self.began.map_or(Duration::ZERO, |it| it.elapsed()));
        if turns.wait(&self.contender(&had)).now_or_never().is_none() {
            self.claim(None);
            // The wait may be dropped, and the claim must not then last for ever.
            let this = scopeguard::guard(&mut *self, |this| _ = this.claim(Some(this.patience())));
            turns.wait(&this.contender(&had)).await;
        }
        let announce = Announce { settles: true, ..self.claim(Some(self.patience())) };
        let is_worth_it = self.longest_attempt >= SLOW_ATTEMPT || self.losses > 1;
        let others = if is_worth_it { replication.others() } else { Vec::new() };
        tokio::join!(turns.hear(announce.clone()), tell(&replication.peers, &others, &announce, LEASE));
        self.began = self.began.map(|began| began + since.elapsed());
    }

    fn patience(&self) -> Duration {
        LEASE + PATIENCE * self.longest_attempt
    }

    /// This coordinator hears of it at once, and the others soon.
    fn claim(&mut self, time: Option<Duration>) -> Announce {
        let claiming = (self.stake.clone(), time.map(|time| Instant::now() + time));
        let (ticket, claim) = self.claim.take().unwrap_or_else(|| self.keep_announcing(claiming.clone()));
        let announce = announcement(self.table_id, ticket, Some(&claiming));
        claim.send_replace(claiming);
        self.replication.turns.note(announce.clone());
        self.claim = Some((ticket, claim));
        announce
    }

    /// Keeps every coordinator told of a claim, until what is returned is dropped.
    fn keep_announcing(&self, claiming: Claiming) -> (Ticket, watch::Sender<Claiming>) {
        let (claim, mut news) = watch::channel(claiming);
        let (turns, peers) = (self.replication.turns.clone(), self.replication.peers.clone());
        let (table_id, ticket, others) = (self.table_id, turns.next_ticket(), self.replication.others());
        tokio::spawn(async move {
            loop {
                let announce = {
                    // A newer claim cannot be overwritten while this one is borrowed.
                    let claiming = news.borrow_and_update();
                    let announce = announcement(table_id, ticket, Some(&claiming));
                    turns.note(announce.clone());
                    announce
                };
                tell(&peers, &others, &announce, RENEW_EVERY).await;
                if timeout(RENEW_EVERY, news.changed()).await.is_ok_and(|changed| changed.is_err()) {
                    break;
                }
            }
            let end = announcement(table_id, ticket, None);
            turns.note(end.clone());
            tell(&peers, &others, &end, RENEW_EVERY).await;
        });
        (ticket, claim)
    }
}

impl Replication {
    /// A version that is not known here counts as having none.
    fn had_segment(&self) -> impl Fn(u64, SegmentId) -> bool + Sync {
        |version, id| self.catalog.referenced().at(version).is_some_and(|then| then.segment(id).is_some())
    }
}

fn announcement(table_id: u64, ticket: Ticket, claiming: Option<&Claiming>) -> Announce {
    let lasting = claiming.filter(|(_, deadline)| deadline.is_none_or(|at| at > Instant::now()));
    let claim =
        lasting.map(|(stake, deadline)| Claim { stake: stake.clone(), is_waiting: deadline.is_none() });
    Announce { table_id, ticket, claim, settles: false }
}

async fn tell(peers: &Peers, others: &[String], announce: &Announce, within: Duration) {
    let heard = Vec::from_iter(others.iter().filter(|other| !peers.is_silent(other)));
    if !heard.is_empty() {
        let claim = announce.claim.as_ref().map(|it| Claim { stake: it.stake.as_announced().into(), ..*it });
        let announce = Announce { claim, ..*announce };
        _ = timeout(within, join_all(Vec::from_iter(heard.into_iter().map(|it| peers.call(it, &announce)))))
            .await;
    }
}

//! One try at an exact query, from the coordinator's side. It gives the whole answer or none.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use ballpark_error::{Code, Error, Result};
use ballpark_plan::ExactPlan;
use ballpark_sql::{Moved, fully_reduced, may_be_swept, may_drop_pairs, swept};
use ballpark_transport::Peers;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use uuid::Uuid;

use crate::members::Members;
use crate::node::{Allowance, Asker, Host, ListCheckpoints, Sandbox};
use crate::optimize::{Network, with_inputs};
use crate::physical::{Manner, Member, RECEIPTS, Setting};
use crate::scan::{Fractions, Pieces, Reader};
use crate::steps::{Results, Steps};
use crate::unpaired::{may_be_unpaired, unpaired};
use crate::{Sink, answer};

/// For each so many members.
const REPORT_EVERY: (Duration, usize) = (Duration::from_millis(200), 64);
/// It slows down while members wait for their turns.
const OPENING_POLL: Range<Duration> = Duration::from_millis(3)..Duration::from_millis(100);
/// A join may list so many pairs on a node, and so many for each row of its share of the largest input, before a reduction is worth its cost.
const SPARE_PAIRS: (u64, u64) = (1 << 23, 8);

/// What all the attempts of a query share.
pub struct Shared<'a> {
    pub asker: Asker,
    pub peers: &'a Peers,
    pub plan: &'a ExactPlan,
    /// The coordinator's own, and what every node's is told if the rows are to be stored.
    pub sink: Arc<dyn Sink>,
    pub order: Option<Bytes>,
    pub network: Network,
    pub fractions: Arc<Fractions>,
    pub results: Arc<Results>,
}

pub struct Attempt<'a> {
    pub query: &'a Shared<'a>,
    pub pieces: Arc<Pieces>,
    pub members: &'a [String],
    pub manner: Manner,
    pub joins: Joins,
    /// No member can have a checkpoint yet.
    pub is_first: bool,
    pub was_crowded: bool,
}

/// What an attempt does about joins that list the pairs of a hot key.
#[derive(Clone, Copy, PartialEq)]
pub enum Joins {
    /// It ends if one lists very many.
    Watched,
    /// It first drops every row that any of them would, and sorts where an EXISTS would try every pair.
    Reduced(Moved),
    AsTheyAre,
}

impl Attempt<'_> {
    pub async fn run(&self, allowance: Allowance) -> Result<RecordBatch> {
        let (Shared { asker, peers, plan, .. }, was_crowded) = (self.query, self.was_crowded);
        let (Asker { query, user, since }, row_bytes) = (*asker, plan.row_bytes);
        let host = Host {
            query,
            attempt: Uuid::new_v4(),
            row_bytes,
            manner: self.manner,
            user,
            age: since.elapsed(),
            was_crowded,
        };
        tracing::info!(members = self.members.len(), "an exact attempt begins");
        let sandbox = Sandbox::open(allowance.in_manner(self.manner), *asker, was_crowded).await?;
        let host_on = async |member: &String| {
            let unheard = peers.run(member, &host).await?;
            Err(Error::transient(Code::Unreachable, format!("the worker at {member} cannot reach {unheard}")))
        };
        let members = Members {
            attempt: host.attempt,
            peers: (*peers).clone(),
            addresses: self.members.into(),
            fractions: self.query.fractions.clone(),
            soundness: sandbox.soundness(),
        };
        let answer = async {
            match self.answer(&members, &sandbox).await {
                Ok(rows) => Ok(rows),
                Err(error) => Err(members.explain(error).await),
            }
        };
        let mut hosted: FuturesUnordered<_> = self.members.iter().map(host_on).collect();
        tokio::select! {
            biased;
            Some(ended) = hosted.next() => ended,
            answer = answer => answer,
        }
    }

    async fn answer(&self, members: &Members, sandbox: &Sandbox) -> Result<RecordBatch> {
        let Shared { peers, plan, network, ref fractions, ref results, .. } = *self.query;
        let (attempt, reader) = (members.attempt, Reader::new(peers, None));
        let setting = Setting::new(
            plan.row_bytes,
            self.manner,
            peers.stage_channels(attempt),
            &reader,
            self.query.sink.clone(),
            sandbox,
        )?;
        let began = Instant::now();
        while !members.are_open().await? {
            sleep((began.elapsed() / 8).clamp(OPENING_POLL.start, OPENING_POLL.end)).await;
        }
        let known = try_join_all(self.members.iter().map(|member| self.member(member, attempt))).await?;
        let (pieces, plan, results, disk) =
            (self.pieces.clone(), plan.clone(), results.clone(), sandbox.spill.clone());
        let (vouching, order) = (members.clone(), self.query.order.clone());
        let schema = if order.is_some() { RECEIPTS.clone() } else { plan.schema.clone() };
        let share = fractions.largest_input() / network.workers.max(1) as u64;
        let joins = self.joins;
        let work = async move {
            let mut logical = plan.logical.clone();
            if let Joins::Reduced(moved) = joins {
                if may_drop_pairs(&logical) {
                    logical = fully_reduced(logical, moved).map_err(Error::bug)?;
                }
                logical = swept(logical, moved).and_then(|it| unpaired(it, moved)).map_err(Error::bug)?;
            }
            let is_watched = joins == Joins::Watched
                && (may_drop_pairs(&logical) || may_be_swept(&logical) || may_be_unpaired(&logical));
            let spare_pairs = is_watched.then_some(SPARE_PAIRS.0 + SPARE_PAIRS.1 * share);
            let logical = with_inputs(logical, &plan, &pieces)?;
            let planner = setting.into_planner(known, pieces, spare_pairs);
            let steps = Steps { planner, network, results, members: vouching, disk: disk.clone() };
            let rows = steps.start(logical, schema.clone(), order).await?;
            answer::whole(rows, schema, &disk).await
        };
        let mut work = AbortOnDropHandle::new(sandbox.handle.spawn(work));
        let pause = REPORT_EVERY.0 * self.members.len().div_ceil(REPORT_EVERY.1).max(1) as u32;
        loop {
            let ended = tokio::time::timeout(pause, &mut work).await;
            fractions.count(&reader.newly_read());
            // This comes before errors too: a stream cut short can cause one that looks like the user's.
            members.vouch().await?;
            if let Ok(ended) = ended {
                return ended.map_err(Error::bug)?;
            }
        }
    }

    async fn member(&self, address: &str, attempt: Uuid) -> Result<Member> {
        let checkpoints = match self.is_first {
            true => Vec::new(),
            false => self.query.peers.call(address, &ListCheckpoints { attempt }).await?,
        };
        Ok(Member { address: address.into(), checkpoints })
    }
}

//! One range's meeting: its blocks are pulled, behind filters where the coordinator has asked for those,
//! and joined.
//!
//! | Sifted | The owner pulls |
//! |---|---|
//! | Neither side | The right rows, and the left rows |
//! | The left | The right rows, and the left rows that pass their filter |
//! | The right | The left rows, and the right rows that pass their filter |
//! | Both | Only the right *keys*, the left rows that pass their filter, and the right rows that pass *theirs* |
//! | Both, while both are sampled | The keys of both, and the rows of either that pass a filter of the keys they share |
//!
//! The common range is never sifted, and its keys are in every filter.

use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_execute::Partial;
use ballpark_execute::shuffle::{Arrivals, Border, Encounter, KeyFilter, Shuffle, ShuffleBlock};
use ballpark_plan::Side;
use ballpark_plan::Side::{Left, Right};
use ballpark_scheduler::pool::thread_time;

use super::context::TaskContext;
use super::sender::Form;
use super::store::{KeptPartners, Topic};
use crate::protocol::{Findings, Meeting, Round, Traffic};

/// What a meeting takes besides its index: a few frames, and the totals.
const JOINING_BYTES: usize = 16 << 20;
/// What making a filter takes for each row.
const FILTER_BYTES_PER_ROW: usize = 32;
/// Leaving out old rows pays once they are this many times the new ones.
const OLD_ROWS_TO_REDUCE: u64 = 3;

type Blocks = Vec<(usize, ShuffleBlock)>;

/// What has been pulled for all the rounds of a meeting. Each block comes with the place of its receipt.
#[derive(Default)]
struct Collected {
    left: Blocks,
    common_left: Blocks,
    right: Blocks,
    /// As in a [`Border`]. They have the keys of the later rounds too, which can only widen an interval.
    keys: [Vec<ShuffleBlock>; 2],
}

impl Collected {
    /// Of one round, without the consignments before `from`.
    fn border(&self, meeting: &Meeting, round: Round, from: u32) -> Border {
        let Round { first_new, end, sampled, fractions, .. } = round;
        let is_first = first_new == meeting.rounds[0].first_new;
        let arrivals = |blocks: &Blocks, from: u32| {
            let [old, new] = [from..first_new, first_new..end].map(|wanted| {
                let wanted =
                    blocks.iter().filter(|(at, _)| wanted.contains(&meeting.receipts[*at].consignment));
                wanted.map(|(_, block)| block.clone()).collect()
            });
            Arrivals { old, new }
        };
        // A left row that has met the whole right side is done with.
        let left_from = if sampled[Right] || is_first { from } else { first_new };
        Border {
            left: arrivals(&self.left, left_from),
            common_left: arrivals(&self.common_left, left_from),
            right: arrivals(&self.right, from),
            keys: if is_first { self.keys.clone() } else { Default::default() },
            sampled,
            fractions,
        }
    }
}

/// Why a border could not be collected.
enum Setback {
    /// The blocks of these receipts.
    Missing(Vec<usize>),
    Failed(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl TaskContext {
    pub(super) async fn meet(&self, meeting: Meeting) -> Result<(Vec<Partial>, Findings)> {
        let all = meeting.as_one_round();
        // An index that an earlier attempt at this round has left cannot tell its new rows from the old.
        let has_old_left =
            meeting.receipts.iter().any(|it| it.side == Left && it.consignment < all.first_new);
        let mut partners = self.store.partners(meeting.range).filter(|_| !has_old_left);
        // Rows that reach further are from an earlier attempt too. Sifted ones lack what later rounds may need.
        let keeps_rows = all.sampled[Right] && !meeting.sift[Left];
        let mut kept = self.store.take_rows(meeting.range).filter(|it| keeps_rows && it.end <= all.first_new);
        let from = kept.as_ref().map_or(0, |kept| kept.end);
        let collected = match self.collect(&meeting, from, partners.is_some()).await {
            Ok(collected) => collected,
            Err(Setback::Missing(missing)) => {
                return Ok((Vec::new(), Findings { missing, ..Findings::default() }));
            }
            Err(Setback::Failed(error)) => return Err(error),
        };
        let working_bytes = collected.border(&meeting, all, from).working_bytes()
            + kept.as_ref().map_or(0, |kept| kept.rows.working_bytes());
        let needed = JOINING_BYTES + working_bytes.min(self.memory().portion());
        let join = move |task: &Self, shuffle: Shuffle| {
            let (mut partials, mut findings) = (Vec::new(), Findings::default());
            for (at, &round) in meeting.rounds.iter().enumerate() {
                let mut border = collected.border(&meeting, round, kept.as_ref().map_or(0, |kept| kept.end));
                if kept.is_some() || task.is_worth_reducing(&meeting, round) {
                    let kept = kept.get_or_insert_default();
                    let reduced =
                        kept.rows.advance(shuffle, &border, needed / 2, &|block| task.keep_one(block))?;
                    (border, kept.end) = (Border { keys: border.keys, ..reduced }, round.end);
                }
                let mut encounter =
                    Encounter::new(shuffle, &border, &meeting.routing, task.memory().portion())?;
                if let Some(verdicts) = &meeting.verdicts {
                    partials.push(encounter.settle(&verdicts[at])?);
                    continue;
                }
                match &partners {
                    Some(kept) => kept.iter().try_for_each(|(partners, _)| encounter.meet(partners))?,
                    None => partners = task.index_and_meet(&mut encounter, &meeting, round)?,
                }
                let (partial, verdicts) = encounter.finish()?;
                let new =
                    [&border.left, &border.common_left, &border.right].into_iter().flat_map(|side| &side.new);
                task.note(Traffic {
                    joined_rows: new.map(|it| it.rows() as u64).sum(),
                    ..Traffic::default()
                });
                partials.push(partial);
                findings.verdicts.push(verdicts);
            }
            if let Some(kept) = kept.filter(|_| keeps_rows) {
                task.store.keep_rows(meeting.range, kept);
            }
            Ok((partials, findings))
        };
        self.compute(needed, join).await
    }

    /// The indexes of a whole right side are kept for the rounds to come, if there is room for all of them.
    fn index_and_meet(
        &self,
        encounter: &mut Encounter,
        meeting: &Meeting,
        round: Round,
    ) -> Result<Option<KeptPartners>> {
        let mut kept = (!round.is_last && !round.sampled[Right] && !meeting.sift[Right]).then(Vec::new);
        let (mut portions, mut began) = (encounter.partners(), thread_time()?);
        while let Some(partners) = portions.next().transpose()? {
            self.note(Traffic { right_cpu: thread_time()? - began, ..Traffic::default() });
            encounter.meet(&partners)?;
            kept = kept.and_then(|mut kept| {
                let partners = partners.aged();
                let claim = self.memory().claim(partners.bytes())?;
                kept.push((partners, claim));
                Some(kept)
            });
            self.memory().sweep();
            began = thread_time()?;
        }
        Ok(kept.map(KeptPartners::new).inspect(|kept| self.store.keep_partners(meeting.range, kept.clone())))
    }

    /// Whether to leave out the old rows that have no new partner, as pays in small rounds of two samples.
    fn is_worth_reducing(&self, meeting: &Meeting, Round { first_new, end, sampled, .. }: Round) -> bool {
        let [old, new] = [0..first_new, first_new..end].map(|wanted| {
            meeting
                .receipts
                .iter()
                .filter(|it| wanted.contains(&it.consignment))
                .map(|it| it.rows)
                .sum::<u64>()
        });
        sampled[Right]
            && old > OLD_ROWS_TO_REDUCE * new
            && self.can_filter(new as usize / meeting.routing.ranges() as usize)
    }

    fn keep_one(&self, block: ShuffleBlock) -> Result<ShuffleBlock> {
        let mut blocks = [((), block)];
        self.note(Traffic { spilled_bytes: self.memory().keep(&mut blocks)?, ..Traffic::default() });
        let [((), block)] = blocks;
        Ok(block)
    }

    /// The blocks of the consignments from `from` on.
    async fn collect(&self, meeting: &Meeting, from: u32, is_indexed: bool) -> Result<Collected, Setback> {
        let &Meeting { range, ref routing, .. } = meeting;
        let Round { first_new, sampled, fractions, .. } = meeting.as_one_round();
        let pull = async |side, range, form| {
            self.pull(meeting, (side, range), from, form).await?.map_err(Setback::Missing)
        };
        let common = async |side| match routing.has_common(side) {
            true => pull(side, routing.ranges(), Form::Rows).await,
            false => Ok(Vec::new()),
        };
        let common_left = common(Left).await?;
        let mut collected = Collected { common_left: common_left.clone(), ..Collected::default() };
        if meeting.verdicts.is_some() {
            return Ok(collected);
        }

        // A range that is likely to be too large is not even asked for its keys.
        let likely = |side: Side| {
            let rows = meeting.receipts.iter().filter(|it| it.side == side).map(|it| it.rows);
            rows.sum::<u64>() as usize / routing.ranges() as usize
        };
        let of_sample = Topic { range, round: Some(first_new) };
        if sampled[Right] {
            let (mut right, mut wanted) = (common(Right).await?, Form::Rows);
            if meeting.sift[Left] && self.can_filter(likely(Left) + likely(Right)) {
                let keys = [
                    pull(Left, range, Form::Keys { fractions }).await?,
                    pull(Right, range, Form::Keys { fractions }).await?,
                ];
                let (rows, keys) = ([common_left, right.clone()].map(bare), keys.map(bare));
                let count = rows.iter().chain(&keys).flatten().map(ShuffleBlock::rows).sum();
                if self.can_filter(count) {
                    collected.keys.clone_from(&keys);
                }
                wanted = self.passing(of_sample, count, move |it| it.filter_of_matches(&rows, &keys)).await?;
            }
            right.extend(pull(Right, range, wanted.clone()).await?);
            (collected.left, collected.right) = (pull(Left, range, wanted).await?, right);
            return Ok(collected);
        }

        let of_right = Topic { range, round: None };
        let known = self.store.filter(of_right);
        let mut sift = meeting.sift.map(|sift| sift && self.can_filter(likely(Right)));
        let mut keys = Vec::new();
        if sift[Right] && (meeting.weigh || (sift[Left] && known.is_none())) {
            keys = pull(Right, range, Form::Keys { fractions }).await?;
            if !self.can_filter(keys.iter().map(|(_, keys)| keys.rows()).sum()) {
                (sift[Right], keys) = (false, Vec::new());
            }
        }
        let mut right = Vec::new();
        if !is_indexed || (sift[Left] && known.is_none()) {
            right = common(Right).await?;
            if !sift[Right] {
                right.extend(pull(Right, range, Form::Rows).await?);
            }
        }
        let wanted = match (sift[Left], known) {
            (false, _) => Form::Rows,
            (true, Some(known)) => Form::Passing(of_right, Some(known)),
            (true, None) => self.partners_of(Right, of_right, right.clone(), keys.clone()).await?,
        };
        collected.keys[Right] = if meeting.weigh { bare(keys) } else { Vec::new() };
        let left = pull(Left, range, wanted).await?;
        if sift[Right] && !is_indexed {
            let wanted =
                self.partners_of(Left, of_sample, [&left[..], &common_left].concat(), Vec::new()).await?;
            right.extend(pull(Right, range, wanted).await?);
        }
        (collected.left, collected.right) = (left, right);
        Ok(collected)
    }

    /// Keys are put in a filter and weighed all at once, and not in portions.
    fn can_filter(&self, rows: usize) -> bool {
        FILTER_BYTES_PER_ROW * rows <= self.memory().portion()
    }

    /// The request for the other side's rows that pass a filter of these.
    async fn partners_of(&self, side: Side, topic: Topic, rows: Blocks, keys: Blocks) -> Result<Form> {
        let (rows, keys) = (bare(rows), bare(keys));
        let count = rows.iter().chain(&keys).map(ShuffleBlock::rows).sum();
        self.passing(topic, count, move |shuffle| shuffle.filter_of(side, &rows, &keys)).await
    }

    /// Makes a filter from so many keys, and the request for the rows that pass it.
    async fn passing(
        &self,
        topic: Topic,
        count: usize,
        make: impl FnOnce(Shuffle) -> Result<KeyFilter> + Send + 'static,
    ) -> Result<Form> {
        if !self.can_filter(count) {
            return Ok(Form::Rows);
        }
        let filter = Arc::new(self.compute(FILTER_BYTES_PER_ROW * count, |_, it| make(it)).await?);
        // With no room even for that, rows had better come unsifted.
        let is_kept = self.store.keep_filter(self.memory(), topic, &filter);
        Ok(if is_kept { Form::Passing(topic, Some(filter)) } else { Form::Rows })
    }
}

fn bare(blocks: Blocks) -> Vec<ShuffleBlock> {
    blocks.into_iter().map(|(_, block)| block).collect()
}

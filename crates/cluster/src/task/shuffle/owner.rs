//! One range's meeting: its parcels are pulled, behind filters where the coordinator has asked for those,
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
use ballpark_execute::shuffle::{Arrivals, Border, Encounter, KeyFilter, Parcel, Shuffle};
use ballpark_plan::Side;
use ballpark_plan::Side::{Left, Right};

use super::sender::Form;
use super::shelf::{KeptPartners, KeptRows, Topic};
use super::{Findings, Meeting, Traffic, Workplace};
use crate::task::worker::thread_time;

/// What a meeting takes besides its index: a few frames, and the totals.
const JOINING_BYTES: usize = 16 << 20;
/// What making a filter takes for each row.
const FILTER_BYTES_PER_ROW: usize = 32;
/// Leaving out old rows pays once they are this many times the new ones.
const OLD_ROWS_TO_REDUCE: u64 = 3;

type Parcels = Vec<(usize, Parcel)>;

/// Why a border could not be collected.
enum Setback {
    /// The parcels of these receipts.
    Missing(Vec<usize>),
    Failed(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl Workplace {
    pub(super) async fn meet(&self, meeting: Meeting) -> Result<(Option<Partial>, Findings)> {
        let kept = self.shelf.partners(meeting.range);
        let border = match self.border(&meeting, kept.is_some()).await {
            Ok(border) => border,
            Err(Setback::Missing(missing)) => return Ok((None, Findings { missing, ..Findings::default() })),
            Err(Setback::Failed(error)) => return Err(error),
        };
        let desk = JOINING_BYTES + border.working_bytes().min(self.room().portion());
        let join = move |place: &Self, shuffle: Shuffle| {
            let mut encounter = Encounter::new(shuffle, &border, place.room().portion())?;
            if let Some(verdicts) = &meeting.verdicts {
                return Ok((Some(encounter.settle(verdicts)?), Findings::default()));
            }
            match kept {
                Some(kept) => kept.iter().try_for_each(|(partners, _)| encounter.meet(partners))?,
                None => place.index_and_meet(&mut encounter, &meeting)?,
            }
            let (partial, verdicts) = encounter.finish()?;
            let new =
                [&border.left, &border.common_left, &border.right].into_iter().flat_map(|side| &side.new);
            place.note(Traffic { joined_rows: new.map(|it| it.rows() as u64).sum(), ..Traffic::default() });
            Ok((Some(partial), Findings { verdicts, ..Findings::default() }))
        };
        self.compute(desk, join).await
    }

    /// The indexes of a whole right side are kept for the rounds to come, if there is room for all of them.
    fn index_and_meet(&self, encounter: &mut Encounter, meeting: &Meeting) -> Result<()> {
        let mut kept = (meeting.sampled == [true, false] && !meeting.sift[Right]).then(Vec::new);
        let (mut portions, mut began) = (encounter.partners(), thread_time()?);
        while let Some(partners) = portions.next().transpose()? {
            self.note(Traffic { right_cpu: thread_time()? - began, ..Traffic::default() });
            encounter.meet(&partners)?;
            kept = kept.and_then(|mut kept| {
                let claim = self.room().claim(partners.bytes())?;
                kept.push((partners, claim));
                Some(kept)
            });
            self.room().sweep();
            began = thread_time()?;
        }
        kept.into_iter().for_each(|kept| self.shelf.keep_partners(meeting.range, KeptPartners::new(kept)));
        Ok(())
    }

    /// In small rounds of two samples, it leaves out the old rows that have no new partner.
    async fn border(&self, meeting: &Meeting, is_indexed: bool) -> Result<Border, Setback> {
        let &Meeting { range, first_new, ref receipts, .. } = meeting;
        // Rows that reach further are from an earlier attempt at this round.
        let kept = self.shelf.take_rows(range).filter(|kept| kept.end <= first_new);
        let [old, new] = [false, true].map(|is_new| {
            receipts
                .iter()
                .filter(|it| (it.consignment >= first_new) == is_new)
                .map(|it| it.rows)
                .sum::<u64>()
        });
        let is_small = self.can_filter(new as usize / meeting.routing.ranges() as usize);
        let pays = kept.is_some() || (is_small && old > OLD_ROWS_TO_REDUCE * new);
        if !(pays && meeting.sampled[Right]) || meeting.sift[Left] {
            return self.collect(meeting, 0, is_indexed).await;
        }

        let KeptRows { mut rows, end: from } = kept.unwrap_or_default();
        let end = receipts.iter().map(|it| it.consignment + 1).fold(from, u32::max);
        let border = self.collect(meeting, from, is_indexed).await?;
        let desk = JOINING_BYTES + border.working_bytes().min(self.room().portion());
        let advance = move |place: &Self, shuffle: Shuffle| {
            let keep = |parcel: Parcel| {
                let mut parcels = [((), parcel)];
                place.note(Traffic { spilled_bytes: place.room().keep(&mut parcels)?, ..Traffic::default() });
                let [((), parcel)] = parcels;
                Ok(parcel)
            };
            let border = rows.advance(shuffle, &border, desk / 2, &keep)?;
            place.shelf.keep_rows(range, KeptRows { rows, end });
            Ok(border)
        };
        Ok(self.compute(desk, advance).await?)
    }

    /// The parcels of the consignments from `from` on.
    async fn collect(&self, meeting: &Meeting, from: u32, is_indexed: bool) -> Result<Border, Setback> {
        let &Meeting { range, sampled, left_fraction, first_new, ref routing, .. } = meeting;
        let pull = async |side, range, form| {
            self.pull(meeting, (side, range), from, form).await?.map_err(Setback::Missing)
        };
        let common = async |side| match routing.has_common(side) {
            true => pull(side, routing.ranges(), Form::Rows).await,
            false => Ok(Vec::new()),
        };
        let by_age = |parcels: Parcels| {
            let (old, new): (Parcels, _) =
                parcels.into_iter().partition(|&(at, _)| meeting.receipts[at].consignment < first_new);
            Arrivals { old: bare(old), new: bare(new) }
        };
        let common_left = common(Left).await?;
        let mut border =
            Border { common_left: by_age(common_left.clone()), sampled, left_fraction, ..Border::default() };
        if meeting.verdicts.is_some() {
            return Ok(border);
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
                    pull(Left, range, Form::Keys { left_fraction }).await?,
                    pull(Right, range, Form::Keys { left_fraction }).await?,
                ];
                let (rows, keys) = ([common_left, right.clone()].map(bare), keys.map(bare));
                let count = rows.iter().chain(&keys).flatten().map(Parcel::rows).sum();
                if self.can_filter(count) {
                    border.keys.clone_from(&keys);
                }
                wanted = self.passing(of_sample, count, move |it| it.filter_of_matches(&rows, &keys)).await?;
            }
            right.extend(pull(Right, range, wanted.clone()).await?);
            (border.left, border.right) = (by_age(pull(Left, range, wanted).await?), by_age(right));
            return Ok(border);
        }

        let of_right = Topic { range, round: None };
        let known = self.shelf.filter(of_right);
        let mut sift = meeting.sift.map(|sift| sift && self.can_filter(likely(Right)));
        let mut keys = Vec::new();
        if sift[Right] && (meeting.weigh || (sift[Left] && known.is_none())) {
            keys = pull(Right, range, Form::Keys { left_fraction }).await?;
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
        border.keys[Right] = if meeting.weigh { bare(keys) } else { Vec::new() };
        let left = pull(Left, range, wanted).await?;
        if sift[Right] && !is_indexed {
            let wanted =
                self.partners_of(Left, of_sample, [&left[..], &common_left].concat(), Vec::new()).await?;
            right.extend(pull(Right, range, wanted).await?);
        }
        (border.left, border.right) = (by_age(left), by_age(right));
        Ok(border)
    }

    /// Keys are put in a filter and weighed all at once, and not in portions.
    fn can_filter(&self, rows: usize) -> bool {
        FILTER_BYTES_PER_ROW * rows <= self.room().portion()
    }

    /// The request for the other side's rows that pass a filter of these.
    async fn partners_of(&self, side: Side, topic: Topic, rows: Parcels, keys: Parcels) -> Result<Form> {
        let (rows, keys) = (bare(rows), bare(keys));
        let count = rows.iter().chain(&keys).map(Parcel::rows).sum();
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
        let is_kept = self.shelf.keep_filter(self.room(), topic, &filter);
        Ok(if is_kept { Form::Passing(topic, Some(filter)) } else { Form::Rows })
    }
}

fn bare(parcels: Parcels) -> Vec<Parcel> {
    parcels.into_iter().map(|(_, parcel)| parcel).collect()
}

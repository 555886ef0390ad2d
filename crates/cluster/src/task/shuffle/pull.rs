//! Collecting one side's parcels of one range: from the owner's own shelf where they are, and else from their
//! senders. Whatever arrives is put on the room's account, or on disk, before the next page is asked for.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::shuffle::Parcel;
use ballpark_plan::Side;
use ballpark_scheduler::scatter::Address;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::sender::{Form, Page, Pull};
use super::shelf::Label;
use super::{Meeting, Traffic, Workplace};
use crate::copies::blocking;
use crate::task::{Effort, size};

pub(super) const SENDERS_AT_ONCE: usize = 32;
const PAGE_BYTES: RangeInclusive<usize> = 32 << 10..=1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Parcels, each with the place of its receipt; or else the receipts whose parcels could not be had.
pub(super) type Pulled = Result<Vec<(usize, Parcel)>, Vec<usize>>;

impl Workplace {
    /// The parcels of the consignments from `from` on, in the order of the receipts.
    pub(super) async fn pull(
        &self,
        meeting: &Meeting,
        (side, range): (Side, u32),
        from: u32,
        form: Form,
    ) -> Result<Pulled> {
        let wanted =
            meeting.receipts.iter().enumerate().filter(|(_, receipt)| {
                receipt.side == side && receipt.consignment >= from && receipt.rows > 0
            });
        let by_sender = wanted.into_group_map_by(|(_, receipt)| {
            Some(receipt.sender.clone()).filter(|_| self.shelf.stock(&receipt.label(range)).is_none())
        });
        let mut pulls = Vec::new();
        for (sender, receipts) in by_sender {
            let receipts = receipts.into_iter().map(|(at, _)| at).collect();
            pulls.push(self.pull_from(sender, meeting, receipts, range, &form));
        }
        let pulled: Vec<_> = stream::iter(pulls).buffer_unordered(SENDERS_AT_ONCE).try_collect().await?;
        let (parcels, missing): (Vec<_>, Vec<_>) = pulled.into_iter().partition_result();
        let parcels = parcels.into_iter().flatten().sorted_by_key(|&(receipt, _)| receipt).collect();
        Ok(if missing.is_empty() { Ok(parcels) } else { Err(missing.concat()) })
    }

    /// With no sender, from this worker's own shelf.
    async fn pull_from(
        &self,
        sender: Option<Address>,
        meeting: &Meeting,
        receipts: Vec<usize>,
        range: u32,
        form: &Form,
    ) -> Result<Pulled> {
        let label = |&at: &usize| meeting.receipts[at].label(range);
        // Small pages take small doors, so that many senders can be asked at once.
        let size = |&at: &usize| meeting.receipts[at].bytes.max(4 * meeting.receipts[at].rows) as usize;
        let likely = receipts.iter().map(size).sum::<usize>() / meeting.routing.ranges() as usize;
        let labels: Vec<_> = receipts.iter().map(label).collect();
        let Some(parcels) = self.pages(sender.as_ref(), &labels, likely, form).await? else {
            return Ok(Err(receipts));
        };
        let parcels: Vec<_> = parcels.into_iter().map(|(at, parcel)| (receipts[at], parcel)).collect();
        // Once the right side is whole, no left row is met twice.
        let is_needed_again = meeting.sampled[Side::Right]
            || (meeting.sampled[Side::Left] && label(&receipts[0]).side == Side::Right);
        if matches!(form, Form::Rows) && (is_needed_again || range == meeting.routing.ranges()) {
            let mut stocks = parcels.iter().cloned().into_group_map();
            receipts
                .iter()
                .for_each(|at| self.shelf.put(label(at), stocks.remove(at).unwrap_or_default(), false));
        }
        Ok(Ok(parcels))
    }

    /// All the parcels with these labels, each with its label's place, unless the sender cannot supply them.
    pub(super) async fn pages(
        &self,
        sender: Option<&Address>,
        labels: &[Label],
        likely_bytes: usize,
        form: &Form,
    ) -> Result<Option<Vec<(usize, Parcel)>>> {
        let page_bytes = (2 * likely_bytes).clamp(*PAGE_BYTES.start(), *PAGE_BYTES.end());
        let (mut parcels, mut first, mut from) = (Vec::new(), 0, None);
        while first < labels.len() {
            let (due, form) = (labels[first..].to_vec(), form.clone());
            let pull = Pull { run: self.run, priority: self.priority, labels: due, from, page_bytes, form };
            let Some(page) = self.receive(sender, pull).await? else { return Ok(None) };
            let placed = page.parcels.into_iter().map(|(at, parcel)| (first.saturating_add(at), parcel));
            parcels.extend(placed.filter(|&(at, _)| at < labels.len()));
            let Some((at, bookmark)) = page.next else { break };
            (first, from) = (first.saturating_add(at), Some(bookmark));
        }
        Ok(Some(parcels))
    }

    async fn receive(&self, sender: Option<&Address>, mut pull: Pull) -> Result<Option<Page>> {
        let Some(sender) = sender else {
            let page = self.page(&pull).await?;
            return if matches!(pull.form, Form::Rows) { Ok(page) } else { self.keep(page).await };
        };
        if let Form::Passing(topic, filter) = &mut pull.form {
            filter.take_if(|_| self.shelf.has_told(*topic, sender));
        }
        let _door = self.room().door(pull.page_bytes, self.priority).await?;
        let page = self.ask(sender, &pull).await?;
        if let Some(page) = &page {
            *self.effort.lock() += Effort { bytes_moved: size(&pull) + size(page), ..page.effort };
            if let Form::Passing(topic, _) = pull.form {
                self.shelf.set_told(topic, sender, page.keeps_filter);
            }
        }
        self.keep(page).await
    }

    async fn keep(&self, page: Option<Page>) -> Result<Option<Page>> {
        let (Some(mut page), room) = (page, self.room().clone()) else { return Ok(None) };
        if room.hold(&mut page.parcels) {
            return Ok(Some(page));
        }
        let (spilled_bytes, page) = blocking(move || Ok((room.keep(&mut page.parcels)?, page))).await?;
        self.note(Traffic { spilled_bytes, ..Traffic::default() });
        Ok(Some(page))
    }

    /// Gives up on a sender as soon as it falls silent, since its parcels are quickly made again.
    async fn ask(&self, sender: &Address, pull: &Pull) -> Result<Option<Page>> {
        let peers = &self.node.peers;
        let silence = async {
            tokio::time::sleep(LOOK_EVERY).await;
            while !peers.is_silent(sender) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            reply = peers.run(sender, pull) => match reply {
                Err(error) if error.is_transient() => Ok(None),
                reply => reply,
            },
            () = silence => Ok(None),
        }
    }
}

//! Collecting one side's blocks of one range: from the owner's own store where they are, and else from their
//! senders. Whatever arrives is accounted for, or spilled, before the next page is asked for.

use std::ops::RangeInclusive;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::shuffle::ShuffleBlock;
use ballpark_plan::Side;
use ballpark_scheduler::pool::blocking;
use ballpark_scheduler::scatter::Address;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::context::TaskContext;
use super::sender::{Form, Page, Pull};
use crate::protocol::{Label, Meeting, Round, Traffic, Usage};

pub(super) const SENDERS_AT_ONCE: usize = 32;
const PAGE_BYTES: RangeInclusive<usize> = 32 << 10..=1 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Blocks, each with the place of its receipt; or else the receipts whose blocks could not be had.
pub(super) type Pulled = Result<Vec<(usize, ShuffleBlock)>, Vec<usize>>;

impl TaskContext {
    /// The blocks of the consignments from `from` on, in the order of the receipts.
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
            Some(receipt.sender.clone()).filter(|_| self.store.stock(&receipt.label(range)).is_none())
        });
        let mut pulls = Vec::new();
        for (sender, receipts) in by_sender {
            let receipts = receipts.into_iter().map(|(at, _)| at).collect();
            pulls.push(self.pull_from(sender, meeting, receipts, range, &form));
        }
        let pulled: Vec<_> = stream::iter(pulls).buffer_unordered(SENDERS_AT_ONCE).try_collect().await?;
        let (blocks, missing): (Vec<_>, Vec<_>) = pulled.into_iter().partition_result();
        let blocks = blocks.into_iter().flatten().sorted_by_key(|&(receipt, _)| receipt).collect();
        Ok(if missing.is_empty() { Ok(blocks) } else { Err(missing.concat()) })
    }

    /// With no sender, from this worker's own store.
    async fn pull_from(
        &self,
        sender: Option<Address>,
        meeting: &Meeting,
        receipts: Vec<usize>,
        range: u32,
        form: &Form,
    ) -> Result<Pulled> {
        let label = |&at: &usize| meeting.receipts[at].label(range);
        // Small pages reserve little memory, so that many senders can be asked at once.
        let size = |&at: &usize| meeting.receipts[at].bytes.max(4 * meeting.receipts[at].rows) as usize;
        let likely = receipts.iter().map(size).sum::<usize>() / meeting.routing.ranges() as usize;
        let labels: Vec<_> = receipts.iter().map(label).collect();
        let Some(blocks) = self.pages(sender.as_ref(), &labels, likely, form).await? else {
            return Ok(Err(receipts));
        };
        let blocks: Vec<_> = blocks.into_iter().map(|(at, block)| (receipts[at], block)).collect();
        // Once the right side is whole, no left row is met twice.
        let Round { sampled, is_last, .. } = meeting.as_one_round();
        let is_needed_again = sampled[Side::Right] || (!is_last && label(&receipts[0]).side == Side::Right);
        if matches!(form, Form::Rows) && (is_needed_again || range == meeting.routing.ranges()) {
            let mut stocks = blocks.iter().cloned().into_group_map();
            receipts
                .iter()
                .for_each(|at| self.store.put(label(at), stocks.remove(at).unwrap_or_default(), false));
        }
        Ok(Ok(blocks))
    }

    /// All the blocks with these labels, each with its label's place, unless the sender cannot supply them.
    pub(super) async fn pages(
        &self,
        sender: Option<&Address>,
        labels: &[Label],
        likely_bytes: usize,
        form: &Form,
    ) -> Result<Option<Vec<(usize, ShuffleBlock)>>> {
        let page_bytes = (2 * likely_bytes).clamp(*PAGE_BYTES.start(), *PAGE_BYTES.end());
        let (mut blocks, mut first, mut from) = (Vec::new(), 0, None);
        while first < labels.len() {
            let (due, form) = (labels[first..].to_vec(), form.clone());
            let pull = Pull { run: self.run, priority: self.priority, labels: due, from, page_bytes, form };
            let Some(page) = self.receive(sender, pull).await? else { return Ok(None) };
            let placed = page.blocks.into_iter().map(|(at, block)| (first.saturating_add(at), block));
            blocks.extend(placed.filter(|&(at, _)| at < labels.len()));
            let Some((at, bookmark)) = page.next else { break };
            (first, from) = (first.saturating_add(at), Some(bookmark));
        }
        Ok(Some(blocks))
    }

    async fn receive(&self, sender: Option<&Address>, mut pull: Pull) -> Result<Option<Page>> {
        let Some(sender) = sender else {
            let page = self.page(&pull).await?;
            return if matches!(pull.form, Form::Rows) { Ok(page) } else { self.keep(page).await };
        };
        if let Form::Passing(topic, filter) = &mut pull.form {
            filter.take_if(|_| self.store.has_told(*topic, sender));
        }
        let _reserved = self.memory().reserve_for_page(pull.page_bytes, self.priority).await?;
        let page = self.ask(sender, &pull).await?;
        if let Some(page) = &page {
            let bytes_moved = postcard::experimental::serialized_size(&(&pull, page)).unwrap_or(0) as u64;
            *self.usage.lock() += Usage { bytes_moved, ..page.usage };
            if let Form::Passing(topic, _) = pull.form {
                self.store.set_told(topic, sender, page.keeps_filter);
            }
        }
        self.keep(page).await
    }

    async fn keep(&self, page: Option<Page>) -> Result<Option<Page>> {
        let (Some(mut page), memory) = (page, self.memory().clone()) else { return Ok(None) };
        if memory.hold(&mut page.blocks) {
            return Ok(Some(page));
        }
        let (spilled_bytes, page) = blocking(move || Ok((memory.keep(&mut page.blocks)?, page))).await?;
        self.note(Traffic { spilled_bytes, ..Traffic::default() });
        Ok(Some(page))
    }

    /// Gives up on a sender as soon as it falls silent, since its blocks are quickly made again.
    async fn ask(&self, sender: &Address, pull: &Pull) -> Result<Option<Page>> {
        let peers = self.node.peers();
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

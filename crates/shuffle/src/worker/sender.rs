//! Making blocks, and supplying them to their owners a page at a time.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{KeyFilter, Sent, Shuffle, ShuffleBlock};
use ballpark_plan::Side;
use ballpark_scheduler::pool::{Priority, thread_time};
use ballpark_transport::Request;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::context::TaskContext;
use super::store::Topic;
use crate::protocol::{Findings, Label, Receipt, Sending, Traffic, Usage};

/// Asks for the next page of the blocks with some labels. They are of one side, and if a filter is to sift them,
/// of one range.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub run: Uuid,
    pub priority: Priority,
    pub(super) labels: Vec<Label>,
    pub(super) from: Option<Bookmark>,
    /// The page ends with the block that takes it to this size.
    pub(super) page_bytes: usize,
    pub(super) form: Form,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Form {
    Rows,
    /// Each with its weight, which depends on how much has been read.
    Keys {
        fractions: [f64; 2],
    },
    /// The rows that pass a filter, which is sent once. A sender that has lost it lets every row through.
    Passing(Topic, Option<Arc<KeyFilter>>),
}

/// A place among the blocks of a label.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Bookmark {
    edition: u64,
    block: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Each with the place of its label in the pull.
    pub(super) blocks: Vec<(usize, ShuffleBlock)>,
    /// The label and the block at which the next page begins, if there is one.
    pub(super) next: Option<(usize, Bookmark)>,
    pub(super) keeps_filter: bool,
    pub(super) usage: Usage,
}

impl Request for Pull {
    const METHOD: &'static str = "pull";
    const WORKERS_MAY_ASK: bool = true;
    /// Nothing unless the sender has the blocks.
    type Reply = Option<Page>;
}

impl TaskContext {
    /// Answers an owner's pull.
    pub async fn supply(self, pull: &Pull) -> Result<Option<Page>> {
        Ok(self.page(pull).await?.map(|page| Page { usage: *self.usage.lock(), ..page }))
    }

    pub(super) async fn survey(&self, samplings: [Sampling; 2], partitions: Vec<u32>) -> Result<Findings> {
        let survey = move |_: &Self, shuffle: Shuffle| {
            let of = |side: Side| shuffle.survey(side, samplings[side], &partitions);
            Ok(Findings { surveys: [of(Side::Left)?, of(Side::Right)?], ..Findings::default() })
        };
        self.compute(Shuffle::SENDING_BYTES, survey).await
    }

    pub(super) async fn send(&self, sendings: Vec<Sending>, partitions: Vec<u32>) -> Result<Findings> {
        let send = move |task: &Self, shuffle: Shuffle| {
            let (mut findings, mut round) = (Findings::default(), 0);
            for sending in &sendings {
                let began = thread_time()?;
                let (receipts, sent) = task.make_blocks(shuffle, sending, &partitions)?;
                findings.receipts.extend(receipts);
                findings.keys[sending.consignment.side].merge(sent.keys);
                findings.bases.push(sent.basis);
                sent.counts.iter().for_each(|counts| findings.count(round, counts));
                if sending.consignment.side == Side::Left {
                    round += 1;
                } else {
                    task.note(Traffic { right_cpu: thread_time()? - began, ..Traffic::default() });
                }
            }
            Ok(findings)
        };
        self.compute(Shuffle::SENDING_BYTES, send).await
    }

    fn make_blocks(
        &self,
        shuffle: Shuffle,
        sending: &Sending,
        partitions: &[u32],
    ) -> Result<(Vec<Receipt>, Sent)> {
        let Sending { number, consignment, sift } = sending;
        let (side, ranges) = (consignment.side, consignment.routing.ranges());
        let filter = |range| self.store.filter(Topic { range, round: None }).filter(|_| *sift);
        let filters: Vec<_> = (0..=ranges).map(filter).collect();
        let (mut sent, mut receipts) = (Sent::default(), Vec::new());
        for &partition in partitions {
            let mut stocks = vec![Vec::new(); filters.len()];
            let dealt = shuffle.send(consignment, partition, &filters, &mut sent, &mut |mut blocks| {
                let spilled_bytes = self.memory().keep(&mut blocks)?;
                self.note(Traffic { spilled_bytes, ..Traffic::default() });
                blocks.into_iter().for_each(|(range, block)| stocks[range].push(block));
                Ok(())
            })?;
            let receipt = Receipt {
                side,
                consignment: *number,
                partition,
                dealt,
                sender: self.node.address().into(),
                rows: stocks.iter().flatten().map(|block| block.rows() as u64).sum(),
                bytes: stocks.iter().flatten().map(|block| block.bytes.len() as u64).sum(),
            };
            for (range, blocks) in (0..).zip(stocks) {
                self.store.put(receipt.label(range), blocks, filters[range as usize].is_some());
            }
            receipts.push(receipt);
        }
        self.note(Traffic::sifted(side, sent.sifted));
        Ok((receipts, sent))
    }

    pub(super) async fn page(&self, pull: &Pull) -> Result<Option<Page>> {
        let Some((mut page, is_sifted)) = self.next_blocks(pull) else { return Ok(None) };
        let (places, blocks): (Vec<_>, Vec<_>) = page.blocks.iter().cloned().unzip();
        let Some(&Label { side, .. }) = pull.labels.first() else { return Ok(Some(page)) };
        let needed = blocks.iter().map(ShuffleBlock::working_bytes).sum::<usize>() / 2;
        match &pull.form {
            &Form::Keys { fractions } if !blocks.is_empty() => {
                let keys =
                    self.compute(needed, move |_, shuffle| shuffle.keys_alone(side, &blocks, fractions));
                page.blocks = keys.await?.into_iter().map(|keys| (0, keys)).collect();
            }
            Form::Passing(topic, given) => {
                let kept = self.store.filter(*topic);
                page.keeps_filter = kept.is_some()
                    || given.as_ref().is_some_and(|it| self.store.keep_filter(self.memory(), *topic, it));
                if let Some(filter) = kept.or(given.clone()).filter(|_| !is_sifted) {
                    let rows = |blocks: &[ShuffleBlock]| blocks.iter().map(|block| block.rows() as u64).sum();
                    let asked = rows(&blocks);
                    let passed = self.compute(needed, move |_, it| it.sift(side, &blocks, &filter)).await?;
                    self.note(Traffic::sifted(side, [asked, rows(&passed)]));
                    page.blocks = places.into_iter().zip(passed).filter(|(_, it)| it.rows() > 0).collect();
                }
            }
            Form::Keys { .. } | Form::Rows => {}
        }
        Ok(Some(page))
    }

    /// The next page as it is in the store, and whether all of it was sifted when it was made.
    fn next_blocks(&self, Pull { labels, from, page_bytes, .. }: &Pull) -> Option<(Page, bool)> {
        let mut page = Page { blocks: Vec::new(), next: None, keeps_filter: false, usage: Usage::default() };
        let (mut bytes, mut is_sifted, mut from) = (0, true, *from);
        for (at, label) in labels.iter().enumerate() {
            let stock = self.store.stock(label)?;
            let Bookmark { edition, block: first } =
                from.take().unwrap_or(Bookmark { edition: stock.edition, block: 0 });
            (edition == stock.edition).then_some(())?;
            for (number, block) in stock.blocks.iter().enumerate().skip(first) {
                if bytes >= *page_bytes {
                    page.next = Some((at, Bookmark { edition, block: number }));
                    return Some((page, is_sifted));
                }
                // Rows that pack to nothing still take memory once they are opened.
                bytes += block.bytes.len().max(block.rows() * size_of::<u32>());
                is_sifted &= stock.is_sifted;
                page.blocks.push((at, block.clone()));
            }
        }
        Some((page, is_sifted))
    }
}

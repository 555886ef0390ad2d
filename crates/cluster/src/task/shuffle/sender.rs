//! Making parcels, and supplying them to their owners a page at a time.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_scheduler::pool::Priority;

use ballpark_execute::shuffle::{KeyFilter, Parcel, Sent, Shuffle};
use ballpark_plan::Side;
use ballpark_transport::{Lease, Request};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::shelf::{Label, Topic};
use super::{Findings, Receipt, Sending, Traffic, Workplace};
use crate::WorkerNode;
use crate::task::Effort;
use crate::task::worker::thread_time;

/// Asks for the next page of the parcels with some labels. They are of one side, and if a filter is to sift them,
/// of one range.
#[derive(Serialize, Deserialize)]
pub struct Pull {
    pub(super) run: Uuid,
    pub(super) priority: Priority,
    pub(super) labels: Vec<Label>,
    pub(super) from: Option<Bookmark>,
    /// The page ends with the parcel that takes it to this size.
    pub(super) page_bytes: usize,
    pub(super) form: Form,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Form {
    Rows,
    /// Each with its weight, which depends on how much has been read.
    Keys {
        left_fraction: f64,
    },
    /// The rows that pass a filter, which is sent once. A sender that has lost it lets every row through.
    Passing(Topic, Option<Arc<KeyFilter>>),
}

/// A place among the parcels of a label.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Bookmark {
    edition: u64,
    parcel: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    /// Each with the place of its label in the pull.
    pub(super) parcels: Vec<(usize, Parcel)>,
    /// The label and the parcel at which the next page begins, if there is one.
    pub(super) next: Option<(usize, Bookmark)>,
    pub(super) keeps_filter: bool,
    pub(super) effort: Effort,
}

impl Request for Pull {
    const METHOD: &'static str = "pull";
    const WORKERS_MAY_ASK: bool = true;
    /// Nothing unless the sender has the parcels.
    type Reply = Option<Page>;
}

pub async fn supply(node: Arc<WorkerNode>, pull: Pull, lease: Lease) -> Result<Option<Page>> {
    let run = node.tasks.run(pull.run);
    let Some(program) = run.program.get().cloned() else { return Ok(None) };
    let place =
        Workplace::new(&node, run.shelf.clone(), (program, Arc::default()), (pull.run, pull.priority), lease);
    Ok(place.page(&pull).await?.map(|page| Page { effort: *place.effort.lock(), ..page }))
}

impl Workplace {
    pub(super) async fn survey(&self, samplings: [Sampling; 2], partitions: Vec<u32>) -> Result<Findings> {
        let survey = move |_: &Self, shuffle: Shuffle| {
            let of = |side: Side| shuffle.survey(side, samplings[side], &partitions);
            Ok(Findings { surveys: [of(Side::Left)?, of(Side::Right)?], ..Findings::default() })
        };
        self.compute(Shuffle::SENDING_BYTES, survey).await
    }

    pub(super) async fn send(&self, sendings: Vec<Sending>, partitions: Vec<u32>) -> Result<Findings> {
        let send = move |place: &Self, shuffle: Shuffle| {
            let mut findings = Findings::default();
            for sending in &sendings {
                let began = thread_time()?;
                findings.merge(place.shelve(shuffle, sending, &partitions)?);
                if sending.consignment.side == Side::Right {
                    place.note(Traffic { right_cpu: thread_time()? - began, ..Traffic::default() });
                }
            }
            Ok(findings)
        };
        self.compute(Shuffle::SENDING_BYTES, send).await
    }

    fn shelve(&self, shuffle: Shuffle, sending: &Sending, partitions: &[u32]) -> Result<Findings> {
        let Sending { number, consignment, sift } = sending;
        let (side, ranges) = (consignment.side, consignment.routing.ranges());
        let filter = |range| self.shelf.filter(Topic { range, round: None }).filter(|_| *sift);
        let filters: Vec<_> = (0..=ranges).map(filter).collect();
        let (mut sent, mut findings) = (Sent::default(), Findings::default());
        for &partition in partitions {
            let mut stocks = vec![Vec::new(); filters.len()];
            let dealt = shuffle.send(consignment, partition, &filters, &mut sent, &mut |mut parcels| {
                let spilled_bytes = self.room().keep(&mut parcels)?;
                self.note(Traffic { spilled_bytes, ..Traffic::default() });
                parcels.into_iter().for_each(|(range, parcel)| stocks[range].push(parcel));
                Ok(())
            })?;
            let receipt = Receipt {
                side,
                consignment: *number,
                partition,
                dealt,
                sender: self.node.address.as_str().into(),
                rows: stocks.iter().flatten().map(|parcel| parcel.rows() as u64).sum(),
                bytes: stocks.iter().flatten().map(|parcel| parcel.bytes.len() as u64).sum(),
            };
            for (range, parcels) in (0..).zip(stocks) {
                self.shelf.put(receipt.label(range), parcels, filters[range as usize].is_some());
            }
            findings.receipts.push(receipt);
        }
        self.note(Traffic::sifted(side, sent.sifted));
        (findings.keys[side], findings.counts, findings.bases) = (sent.keys, sent.counts, vec![sent.basis]);
        Ok(findings)
    }

    pub(super) async fn page(&self, pull: &Pull) -> Result<Option<Page>> {
        let Some((mut page, is_sifted)) = self.next_parcels(pull) else { return Ok(None) };
        let (places, parcels): (Vec<_>, Vec<_>) = page.parcels.iter().cloned().unzip();
        let Some(&Label { side, .. }) = pull.labels.first() else { return Ok(Some(page)) };
        let desk = parcels.iter().map(Parcel::working_bytes).sum::<usize>() / 2;
        match &pull.form {
            &Form::Keys { left_fraction } if !parcels.is_empty() => {
                let keys =
                    self.compute(desk, move |_, shuffle| shuffle.keys_alone(side, &parcels, left_fraction));
                page.parcels = keys.await?.into_iter().map(|keys| (0, keys)).collect();
            }
            Form::Passing(topic, given) => {
                let kept = self.shelf.filter(*topic);
                page.keeps_filter = kept.is_some()
                    || given.as_ref().is_some_and(|it| self.shelf.keep_filter(self.room(), *topic, it));
                if let Some(filter) = kept.or(given.clone()).filter(|_| !is_sifted) {
                    let rows = |parcels: &[Parcel]| parcels.iter().map(|parcel| parcel.rows() as u64).sum();
                    let asked = rows(&parcels);
                    let passed = self.compute(desk, move |_, it| it.sift(side, &parcels, &filter)).await?;
                    self.note(Traffic::sifted(side, [asked, rows(&passed)]));
                    page.parcels = places.into_iter().zip(passed).filter(|(_, it)| it.rows() > 0).collect();
                }
            }
            Form::Keys { .. } | Form::Rows => {}
        }
        Ok(Some(page))
    }

    /// The next page as it is on the shelf, and whether all of it was sifted when it was made.
    fn next_parcels(&self, Pull { labels, from, page_bytes, .. }: &Pull) -> Option<(Page, bool)> {
        let mut page =
            Page { parcels: Vec::new(), next: None, keeps_filter: false, effort: Effort::default() };
        let (mut bytes, mut is_sifted, mut from) = (0, true, *from);
        for (at, label) in labels.iter().enumerate() {
            let stock = self.shelf.stock(label)?;
            let Bookmark { edition, parcel: first } =
                from.take().unwrap_or(Bookmark { edition: stock.edition, parcel: 0 });
            (edition == stock.edition).then_some(())?;
            for (number, parcel) in stock.parcels.iter().enumerate().skip(first) {
                if bytes >= *page_bytes {
                    page.next = Some((at, Bookmark { edition, parcel: number }));
                    return Some((page, is_sifted));
                }
                // Rows that pack to nothing still take memory once they are opened.
                bytes += parcel.bytes.len().max(parcel.rows() * size_of::<u32>());
                is_sifted &= stock.is_sifted;
                page.parcels.push((at, parcel.clone()));
            }
        }
        Some((page, is_sifted))
    }
}

//! Small parcels ride up the merge tree.
//!
//! Every owner pulls from every sender. With 32 owners and 512 senders that is 16,384 calls for each side of each
//! round, and in the early rounds, for which an analyst waits, each brings a few kilobytes. So a merging node
//! fetches its children's small parcels, all ranges in one call, and becomes their sender: 512 calls, and then
//! 1,024. Large parcels stay where they were made, since copying them would cost more than the calls.

use ballpark_error::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::pull::SENDERS_AT_ONCE;
use super::sender::Form;
use super::{Duty, Errand, Receipt, Workplace};
use crate::task::Effort;

/// A call costs about as much as moving this many bytes.
const SMALL_BYTES: u64 = 64 << 10;

impl Workplace {
    /// Takes over the parcels of those receipts that are small, and puts this worker's name on them.
    pub async fn relay(self, errand: &Errand, receipts: &mut [Receipt]) -> Result<Effort> {
        errand.ended.iter().for_each(|run| self.node.tasks.forget(run));
        if let Duty::Send { sendings, keep_left_from } = &errand.duty
            && let Some(sending) = sendings.first()
        {
            self.shelf.clear_left_before(*keep_left_from);
            let ranges = sending.consignment.routing.ranges();
            let small = receipts.iter_mut().filter(|receipt| {
                let is_elsewhere = *receipt.sender != self.node.address;
                is_elsewhere && receipt.rows > 0 && receipt.bytes <= SMALL_BYTES * u64::from(ranges)
            });
            let taking: Vec<_> = small.map(|receipt| self.take_over(receipt, ranges)).collect();
            stream::iter(taking).buffer_unordered(SENDERS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(*self.effort.lock())
    }

    /// A sender that does not answer keeps its receipt, and the owners find it out.
    async fn take_over(&self, receipt: &mut Receipt, ranges: u32) -> Result<()> {
        // The last is the common range.
        let labels: Vec<_> = (0..=ranges).map(|range| receipt.label(range)).collect();
        let pages = self.pages(Some(&receipt.sender), &labels, receipt.bytes as usize, &Form::Rows);
        if let Some(parcels) = pages.await? {
            let mut stocks = parcels.into_iter().into_group_map();
            for (at, label) in labels.into_iter().enumerate() {
                self.shelf.put(label, stocks.remove(&at).unwrap_or_default(), false);
            }
            receipt.sender = self.node.address.as_str().into();
        }
        Ok(())
    }
}

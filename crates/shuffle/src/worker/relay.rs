//! Small blocks ride up the merge tree.
//!
//! Every owner pulls from every sender. With 32 owners and 512 senders that is 16,384 calls for each side of each
//! round, and in the early rounds, for which an analyst waits, each brings a few kilobytes. So a merging node
//! fetches its children's small blocks, all ranges in one call, and becomes their sender: 512 calls, and then
//! 1,024. Large blocks stay where they were made, since copying them would cost more than the calls.

use ballpark_error::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::context::TaskContext;
use super::pull::SENDERS_AT_ONCE;
use super::sender::Form;
use crate::protocol::{Duty, Receipt, ShuffleTask, Usage};

/// A call costs about as much as moving this many bytes.
const SMALL_BYTES: u64 = 64 << 10;
/// The most that one task takes over. Every query's rounds pass through a merging node, and a run to exact would
/// otherwise send it hundreds of megabytes in blocks that are each small.
const MOST_BYTES: u64 = 16 << 20;

impl TaskContext {
    /// Takes over the blocks of those receipts that are small, and puts this worker's name on them.
    pub async fn relay(self, task: &ShuffleTask, receipts: &mut [Receipt]) -> Result<Usage> {
        task.ended.iter().for_each(|run| self.node.forget(run));
        if let Duty::Send { sendings, keep_left_from } = &task.duty
            && let Some(sending) = sendings.first()
        {
            self.store.clear_left_before(*keep_left_from);
            let ranges = sending.consignment.routing.ranges();
            let small = receipts.iter_mut().filter(|receipt| {
                let is_elsewhere = &*receipt.sender != self.node.address();
                is_elsewhere && receipt.rows > 0 && receipt.bytes <= SMALL_BYTES * u64::from(ranges)
            });
            let mut bytes = 0;
            let smallest = small.sorted_by_key(|receipt| receipt.bytes).take_while(|receipt| {
                bytes += receipt.bytes;
                bytes <= MOST_BYTES
            });
            let taking: Vec<_> = smallest.map(|receipt| self.take_over(receipt, ranges)).collect();
            stream::iter(taking).buffer_unordered(SENDERS_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(*self.usage.lock())
    }

    /// A sender that does not answer keeps its receipt, and the owners find it out.
    async fn take_over(&self, receipt: &mut Receipt, ranges: u32) -> Result<()> {
        // The last is the common range.
        let labels: Vec<_> = (0..=ranges).map(|range| receipt.label(range)).collect();
        let pages = self.pages(Some(&receipt.sender), &labels, receipt.bytes as usize, &Form::Rows);
        if let Some(blocks) = pages.await? {
            let mut stocks = blocks.into_iter().into_group_map();
            for (at, label) in labels.into_iter().enumerate() {
                self.store.put(label, stocks.remove(&at).unwrap_or_default(), false);
            }
            receipt.sender = self.node.address().into();
        }
        Ok(())
    }
}

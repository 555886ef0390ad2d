//! Opening blocks at their owner.
//!
//! A row's *mark* names the slice that it came from, which the margins of a sampled side need, and its class.

use ballpark_error::Result;
use ballpark_estimate::Mark;
use ballpark_plan::Side;

use super::block::portions;
use super::{Shuffle, ShuffleBlock};
use crate::frame::Frame;

/// Small blocks are opened together until they take this much to index, since every frame has a cost of its own.
const FRAME_BYTES: usize = 1 << 20;

/// What a row adds to the weight of its key, as a whole number. That weight will be scaled up as if all rows were ordinary,
/// though one that is `n` times as large was up to `n` times as likely to be read. See [`Border::fractions`](super::Border).
#[inline]
pub(super) fn weight_of_row(side: Side, mark: u32, fractions: [f64; 2]) -> f64 {
    let weight = Mark(mark).class(side as usize).size() * fractions[side];
    if weight > 1.0 { weight.ceil() } else { 1.0 }
}

impl<'a> Shuffle<'a> {
    /// The rows of some blocks, in order.
    pub(super) fn frames<'b>(
        self,
        side: Side,
        blocks: &'b [ShuffleBlock],
    ) -> impl Iterator<Item = Result<Frame>> + use<'a, 'b> {
        portions(blocks, FRAME_BYTES).map(move |blocks| self.open_together(side, blocks))
    }

    pub(super) fn open_together(self, side: Side, blocks: &[ShuffleBlock]) -> Result<Frame> {
        match blocks {
            [only] => self.open(only),
            _ => self.joined_up(side, blocks.iter().map(|block| self.open(block)).collect::<Result<_>>()?),
        }
    }
}

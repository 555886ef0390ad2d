//! The row at which each slice of a segment begins, kept in the footer.
//!
//! Slices are the halves, quarters, eighths and so on of a partition's positions. Seeking their ends in the index would
//! take a request for each, before a query even knew which rows to ask the disk for.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::Position;

const CELLS: RangeInclusive<u32> = 32..=1024;
const CELL_ROWS: u32 = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct Grid {
    /// The least position and the greatest.
    span: (Position, Position),
    /// A cell is the positions that differ only in so many low bits.
    bits: u8,
    /// The first row of each cell after the one with the least position.
    starts: Vec<u32>,
}

impl Grid {
    /// Of runs, given the first row and the position of each.
    pub fn of(rows: u32, starts: &[u32], positions: &[Position]) -> Self {
        let [least, greatest] = [positions.first(), positions.last()].map(|end| end.copied().unwrap_or(0));
        let cells = (rows / CELL_ROWS).next_power_of_two().clamp(*CELLS.start(), *CELLS.end());
        let bits = (Position::BITS - (least ^ greatest).leading_zeros()).saturating_sub(cells.ilog2());
        let start_of = |cell: u32| starts[positions.partition_point(|&position| position >> bits < cell)];
        let starts = (least >> bits..greatest >> bits).map(|before| start_of(before + 1)).collect();
        Self { span: (least, greatest), bits: bits as u8, starts }
    }

    /// One that knows only the least position and the greatest.
    pub fn of_one_cell(span: (Position, Position)) -> Self {
        Self { span, bits: Position::BITS as u8, starts: Vec::new() }
    }

    pub fn span(&self) -> RangeInclusive<Position> {
        self.span.0..=self.span.1
    }

    /// Of a segment with so many rows. `None` if an end of the positions lies inside a cell.
    pub fn rows_at(&self, positions: &RangeInclusive<Position>, rows: u32) -> Option<Range<u32>> {
        let (least, greatest, bits) = (u64::from(self.span.0), u64::from(self.span.1), self.bits.min(32));
        let rows_below = |position: u64| match position {
            _ if position <= least => Some(0),
            _ if position > greatest => Some(rows),
            _ if position.trailing_zeros() < bits.into() => None,
            _ => self.starts.get(((position >> bits) - (least >> bits) - 1) as usize).copied(),
        };
        let found = rows_below((*positions.start()).into())?..rows_below(u64::from(*positions.end()) + 1)?;
        (found.start <= found.end && found.end <= rows).then_some(found)
    }
}

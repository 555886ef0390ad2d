//! What a column whose values lie beside a segment needs of the rows that it is asked for.

use std::sync::Arc;

use bytemuck::Pod;

use super::Rows;
use super::piece::Piece;
use crate::format::{SPARE_VALUES, Selection};
use crate::{Segment, ask_for, vectorized};

/// Listed rows are taken so many at a time, with one copy if none between them is left out.
const COPIED_TOGETHER: usize = 16;
/// The processor stops fetching ahead at the end of each page, so a dense read asks for its values so many bytes ahead.
const BYTES_AHEAD: usize = 2048;
/// With fewer than one row in so many listed, all their values are asked for before the first is loaded.
const SPARSE: usize = 32;

impl Rows {
    /// The same rows of other files. `file_of` gives each segment's side file.
    pub fn beside<'a>(&self, file_of: impl Fn(&Segment) -> &'a Arc<Segment>) -> Rows {
        let mut beside = Rows::new();
        for Piece { segment, rows, places, bits, .. } in &self.pieces {
            beside.push_piece(Piece {
                segment: file_of(segment).clone(),
                rows: rows.clone(),
                runs: None,
                labels: None,
                places: places.clone(),
                bits: bits.clone(),
            });
        }
        beside
    }

    /// Whether a page that has one of them is likely to have several, going by the first few.
    pub fn lie_close(&self) -> bool {
        match self.pieces.first().map(|piece| &piece.rows) {
            Some(Selection::List(rows)) => {
                rows.get(SPARSE).is_some_and(|row| row - rows[0] <= (SPARSE * SPARSE) as u32)
            }
            _ => true,
        }
    }

    /// Each row's value, given an array for each of the [segments](Self::segments) that has one for every row of its file.
    pub fn pick_from<'a, T: Pod>(&self, arrays: impl Iterator<Item = &'a [T]>) -> Vec<T> {
        let mut picked = Vec::with_capacity(self.len + SPARE_VALUES);
        for (piece, values) in self.pieces.iter().zip(arrays) {
            match &piece.rows {
                _ if let Some(bits) = &piece.bits => bits.pick(values, &mut picked),
                Selection::Ranges(ranges) => {
                    ranges.iter().for_each(|rows| ask_for(values.as_ptr().wrapping_add(rows.start as usize)));
                    for rows in ranges {
                        picked.extend_from_slice(&values[rows.start as usize..rows.end as usize]);
                    }
                }
                Selection::List(rows) => vectorized(
                    #[inline(always)]
                    || pick_listed(values, rows, &mut picked),
                ),
            }
        }
        picked
    }

    /// The offsets of the rows that are listed, given a few ascending rows for each of the [segments](Self::segments).
    pub fn offsets_of<'a>(&self, lists: impl Iterator<Item = &'a [u32]>) -> Vec<u32> {
        let (mut offsets, mut start) = (Vec::new(), 0);
        for (piece, list) in self.pieces.iter().zip(lists) {
            piece.rows.find(list, |offset| offsets.push(start + offset));
            start += piece.rows.len() as u32;
        }
        offsets
    }

    /// The rows at a few ascending offsets.
    pub fn picked(&self, mut offsets: &[u32]) -> Rows {
        let (mut picked, mut start) = (Rows::new(), 0);
        for piece in &self.pieces {
            let end = start + piece.rows.len() as u32;
            let (here, later) = offsets.split_at(offsets.partition_point(|&offset| offset < end));
            picked.push_piece(piece.pick(&Vec::from_iter(here.iter().map(|offset| offset - start))));
            (offsets, start) = (later, end);
        }
        picked
    }
}

#[inline(always)]
fn pick_listed<T: Copy>(values: &[T], rows: &[u32], picked: &mut Vec<T>) {
    let (whole, rest) = rows.as_chunks::<COPIED_TOGETHER>();
    let place = |row: u32| values.as_ptr().wrapping_add(row as usize);
    if rows
        .first()
        .zip(rows.last())
        .is_some_and(|(first, last)| (last - first) as usize > SPARSE * rows.len())
    {
        rows.iter().for_each(|&row| ask_for(place(row)));
    }
    for some in whole {
        // A row may be listed twice, so the first and the last do not tell.
        if *some == std::array::from_fn(|at| some[0].wrapping_add(at as u32)) {
            ask_for(place(some[0]).wrapping_byte_add(BYTES_AHEAD));
            picked.extend_from_slice(&values[some[0] as usize..][..COPIED_TOGETHER]);
        } else {
            picked.extend(some.iter().map(|&row| values[row as usize]));
        }
    }
    picked.extend(rest.iter().map(|&row| values[row as usize]));
}

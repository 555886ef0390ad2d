//! What an exact query has to read, where that can be had, and how much of it has been read.
//!
//! A *piece* is a run of rows of one segment, few enough to travel in one message. Pieces are numbered
//! the same way in every attempt; only their holders are looked up afresh.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};

use ballpark_catalog::{Snapshot, Stored};
use ballpark_plan::ExactPlan;
use ballpark_transport::Peers;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Progress;
use crate::copies::Located;

/// Fewer than the most only where a segment has long texts, and never less than one of its pages.
const PIECE_ROWS: RangeInclusive<u64> = 256..=1 << 17;
const PIECE_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub number: u32,
    /// Its holders are the best that there were when the attempt began.
    pub segment: Located,
    /// Its other holders, which may be well again by the time that those are not.
    pub spares: Vec<String>,
    pub partition: Option<u32>,
    pub rows: Range<u32>,
}

/// Every piece's input, segment and rows, in the order of their numbers.
fn cut(plan: &ExactPlan) -> impl Iterator<Item = (usize, &Stored, Range<u32>)> {
    let segments = plan.segments.iter().enumerate();
    segments
        .flat_map(|(input, segments)| segments.iter().map(move |stored| (input, stored.as_ref())))
        .flat_map(|(input, stored)| {
            let rows = stored.info.rows as u32;
            let text_bytes: u64 = stored.info.columns.iter().map(|stats| u64::from(stats.longest_text)).sum();
            let most = (PIECE_BYTES / text_bytes.max(1)).clamp(*PIECE_ROWS.start(), *PIECE_ROWS.end()) as u32;
            let starts = (0..rows).step_by(most as usize);
            starts.map(move |start| (input, stored, start..rows.min(start.saturating_add(most))))
        })
}

#[derive(Debug)]
pub struct Pieces {
    pub by_input: Vec<Vec<Piece>>,
}

impl Pieces {
    /// Copies may have moved since the plan was made, so `latest` is asked too.
    pub fn locate(
        plan: &ExactPlan,
        latest: &Snapshot,
        peers: &Peers,
        is_suspect: impl Fn(&String) -> bool,
    ) -> Self {
        let current: HashMap<_, _> =
            latest.segments().map(|stored| (stored.info.id, stored.as_ref())).collect();
        let mut by_input = vec![Vec::new(); plan.segments.len()];
        for (number, (input, stored, rows)) in (0..).zip(cut(plan)) {
            let mut segment = Located::of(current.get(&stored.info.id).unwrap_or(&stored), latest);
            let mut spares: Vec<_> =
                segment.holders.extract_if(.., |holder| peers.is_silent(holder)).collect();
            if !segment.holders.iter().all(&is_suspect) {
                spares.extend(segment.holders.extract_if(.., |holder| is_suspect(holder)));
            }
            by_input[input].push(Piece { number, segment, spares, partition: stored.info.partition, rows });
        }
        Self { by_input }
    }

    fn all(&self) -> impl Iterator<Item = &Piece> {
        self.by_input.iter().flatten()
    }

    pub fn holders(&self) -> BTreeSet<&String> {
        self.all().flat_map(|piece| &piece.segment.holders).collect()
    }

    /// The partitions that have a piece with no live holder. An unpartitioned piece has rows of them all.
    pub fn unreachable(&self, partitions: u32) -> Vec<u32> {
        let lost = self.all().filter(|piece| piece.segment.holders.is_empty());
        let lost: Option<BTreeSet<u32>> = lost.map(|piece| piece.partition).collect();
        lost.map_or_else(|| (0..partitions).collect(), Vec::from_iter)
    }

    /// Up to `limit` holders. Each in turn is the one with the most rows that those before it lack.
    pub fn members(&self, limit: usize) -> Vec<String> {
        let mut members: Vec<String> = Vec::new();
        while members.len() < limit {
            let mut offers: BTreeMap<&String, usize> = BTreeMap::new();
            for Piece { segment, rows, .. } in self.all() {
                let lacking = !segment.holders.iter().any(|holder| members.contains(holder));
                for holder in segment.holders.iter().filter(|holder| !members.contains(holder)) {
                    *offers.entry(holder).or_default() += if lacking { rows.len() } else { 0 };
                }
            }
            let Some((best, _)) = offers.into_iter().max_by_key(|&(_, rows)| rows) else { break };
            members.push(best.clone());
        }
        members
    }
}

/// Deals pieces to members, each to the least burdened of those that hold it, or else of them all.
pub fn deal(pieces: &[Piece], members: &[String]) -> Vec<Vec<Piece>> {
    let mut hands = vec![(0, Vec::new()); members.len()];
    for piece in pieces {
        let cost = |&member: &usize| (!piece.segment.holders.contains(&members[member]), hands[member].0);
        let member = (0..members.len()).min_by_key(cost).expect("a stage has a task");
        hands[member].0 += piece.rows.len();
        hands[member].1.push(piece.clone());
    }
    hands.into_iter().map(|(_, hand)| hand).collect()
}

/// Publishes each input's fraction, counting a piece once however often it is read.
pub struct Fractions<'a> {
    rows: Vec<u64>,
    unread: Mutex<Unread>,
    progress: &'a watch::Sender<Progress>,
}

struct Unread {
    /// Each piece's input and rows, by its number.
    pieces: Vec<Option<(usize, u64)>>,
    rows: Vec<u64>,
}

impl<'a> Fractions<'a> {
    pub fn new(plan: &ExactPlan, progress: &'a watch::Sender<Progress>) -> Self {
        let rows = plan.segments.iter().map(|segments| segments.iter().map(|stored| stored.info.rows).sum());
        let rows: Vec<u64> = rows.collect();
        let pieces = cut(plan).map(|(input, _, rows)| Some((input, rows.len() as u64))).collect();
        let fractions = Self { unread: Mutex::new(Unread { pieces, rows: rows.clone() }), rows, progress };
        fractions.count(&[]);
        fractions
    }

    pub fn largest_input(&self) -> u64 {
        self.rows.iter().copied().max().unwrap_or(0)
    }

    pub fn count(&self, read: &[u32]) {
        let mut unread = self.unread.lock();
        for &number in read {
            if let Some((input, rows)) = unread.pieces.get_mut(number as usize).and_then(Option::take) {
                unread.rows[input] -= rows;
            }
        }
        let fraction = |(&left, &all): (&u64, &u64)| 1.0 - left as f64 / all.max(1) as f64;
        let fractions = unread.rows.iter().zip(&self.rows).map(fraction).collect();
        self.progress.send_modify(|progress| progress.fractions = fractions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces(held: &[(Option<u32>, &str)]) -> Pieces {
        let piece = |(number, &(partition, holders)): (u32, &(Option<u32>, &str))| {
            let segment = Located { id: 0.into(), holders: holders.chars().map(String::from).collect() };
            Piece { number, segment, spares: Vec::new(), partition, rows: 0..10 }
        };
        Pieces { by_input: vec![(0..).zip(held).map(piece).collect()] }
    }

    #[test]
    fn few_members_cover_what_they_can_and_read_what_they_hold() {
        let pieces = pieces(&["ab", "ab", "ab", "a", "cd", "c", "e"].map(|holders| (Some(0), holders)));
        let members = pieces.members(2);
        assert_eq!(members, ["a", "c"]);
        let numbers = |hand: &Vec<Piece>| hand.iter().map(|piece| piece.number).collect::<Vec<_>>();
        let hands: Vec<_> = deal(&pieces.by_input[0], &members).iter().map(numbers).collect();
        assert_eq!(hands, [vec![0, 1, 2, 3], vec![4, 5, 6]]);
        assert_eq!(pieces.members(16).len(), 5);
    }

    #[test]
    fn a_lost_unpartitioned_segment_holds_up_every_partition() {
        assert_eq!(pieces(&[(Some(0), "a"), (Some(2), ""), (None, "a")]).unreachable(4), [2]);
        assert_eq!(pieces(&[(Some(0), "a"), (None, "")]).unreachable(4), [0, 1, 2, 3]);
    }
}

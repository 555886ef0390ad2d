//! What an exact query has to read, where that can be had, and how much of it has been read.
//!
//! A *piece* is a run of rows of one segment, few enough to travel in one message. Pieces are numbered
//! the same way in every attempt; only their holders are looked up afresh. So are *units*, the pieces that a
//! fragment takes together.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use ballpark_catalog::{Located, LocatedSegment, SegmentSpec, Stored};
use ballpark_plan::ExactPlan;
use ballpark_storage::{Position, SegmentId, positions_of_partition};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Cluster, Progress};

/// Fewer than the most only where a segment has long texts, and never less than one of its pages.
const PIECE_ROWS: RangeInclusive<u64> = 256..=1 << 17;
const PIECE_BYTES: u64 = 32 << 20;
/// A piece is read in parts. A holder has several copies of one for each stream that asks, however little memory it has.
const PART_BYTES: u64 = 8 << 20;
/// Under a small limit, a long run of deleted rows would otherwise take very many reads.
const LEAST_LIMITED_PART: u64 = 2048;
/// Small pieces are taken together up to this many rows, since starting a fragment's steps has a price.
const UNIT_ROWS: usize = 1 << 17;
/// In an aligned fragment, every partition's unit reads its part of each piece that has no partition.
const MOST_UNPARTITIONED: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub number: u32,
    pub input: usize,
    pub segment: SegmentSpec,
    pub mask_files: Vec<Located>,
    /// The addresses of the best holders that there were when the attempt began.
    pub holders: Vec<String>,
    /// Its other holders, which may be well again by the time that those are not.
    pub spares: Vec<String>,
    pub partition: Option<u32>,
    pub rows: Range<u32>,
    /// How many of them are read at once.
    pub part_rows: u32,
    /// Of those rows, just the ones at these positions.
    pub only: Option<RangeInclusive<Position>>,
}

impl Piece {
    pub(super) fn located(&self) -> LocatedSegment {
        let Self { segment, holders, mask_files, .. } = self.clone();
        LocatedSegment { spec: segment, holders, mask_files }
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Self> {
        let part =
            |start: u32| Self { rows: start..self.rows.end.min(start + self.part_rows), ..self.clone() };
        self.rows.clone().step_by(self.part_rows as usize).map(part)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Unit {
    pub number: u32,
    pub pieces: Vec<Piece>,
}

impl Unit {
    pub fn rows(&self) -> usize {
        self.pieces.iter().filter(|piece| piece.only.is_none()).map(|piece| piece.rows.len()).sum()
    }
}

/// As many of a segment's rows as can have no more than so many bytes of text.
fn rows_within(bytes: u64, stored: &Stored) -> u32 {
    let text_bytes: u64 = stored.info.columns.each().map(|stats| u64::from(stats.longest_text)).sum();
    (bytes / text_bytes.max(1)).clamp(*PIECE_ROWS.start(), *PIECE_ROWS.end()) as u32
}

/// Less than a page only if its average rows are that long, since each part checks the whole page.
fn part_rows(stored: &Stored) -> u32 {
    let on_average = PART_BYTES * stored.info.stored_rows / stored.info.bytes.max(1);
    on_average.clamp(1, rows_within(PART_BYTES, stored).into()) as u32
}

/// Every piece's input, segment and rows, in the order of their numbers.
fn cut(plan: &ExactPlan) -> impl Iterator<Item = (usize, &Arc<Stored>, Range<u32>)> {
    let segments = plan.segments.iter().enumerate();
    segments.flat_map(|(input, segments)| segments.iter().map(move |stored| (input, stored))).flat_map(
        |(input, stored)| {
            let rows = stored.info.stored_rows as u32;
            let most = rows_within(PIECE_BYTES, stored);
            let starts = (0..rows).step_by(most as usize);
            starts.map(move |start| (input, stored, start..rows.min(start.saturating_add(most))))
        },
    )
}

#[derive(Debug)]
pub struct Pieces {
    by_input: Vec<Vec<Piece>>,
    partitions: u32,
}

impl Pieces {
    /// Copies may have moved since the plan was made.
    pub fn locate(plan: &ExactPlan, cluster: &dyn Cluster, is_suspect: impl Fn(&String) -> bool) -> Self {
        let (latest, peers) = (cluster.latest(), cluster.peers());
        // While some segments have yet to be split, the partitions are still theirs.
        let selected = plan.segments.iter().flat_map(|segments| segments.iter());
        let partitions = selected.filter_map(|stored| Some(stored.info.partition?.of)).min();
        let partitions = partitions.unwrap_or(latest.partitions);
        let mut by_input = vec![Vec::new(); plan.segments.len()];
        for (number, (input, stored, rows)) in (0..).zip(cut(plan)) {
            let stored = cluster.locate(stored, &latest);
            let names = stored.holders.iter();
            let mut holders =
                names.filter_map(|name| Some(latest.workers.get(name)?.address.clone())).collect_vec();
            let mut spares = holders.extract_if(.., |holder| peers.is_silent(holder)).collect_vec();
            if !holders.iter().all(&is_suspect) {
                spares.extend(holders.extract_if(.., |holder| is_suspect(holder)));
            }
            let (segment, partition) =
                (SegmentSpec::of(&stored), stored.info.partition.map(|own| own.among(partitions).start));
            by_input[input].push(Piece {
                number,
                input,
                segment,
                mask_files: Located::masks_of([&*stored], &latest),
                holders,
                spares,
                partition,
                rows,
                part_rows: part_rows(&stored),
                only: None,
            });
        }
        Self { by_input, partitions }
    }

    /// For a query that ends once it has so many rows, and so should not read many more at once.
    pub fn in_parts_of(mut self, enough_rows: Option<u64>) -> Self {
        let most = enough_rows.map_or(u64::MAX, |rows| rows.max(LEAST_LIMITED_PART));
        for piece in self.by_input.iter_mut().flatten() {
            piece.part_rows = most.min(piece.part_rows.into()) as u32;
        }
        self
    }

    /// Each segment of an input, with all its holders. They are the same in every attempt, unless a copy has moved.
    pub fn segments_of(&self, input: usize) -> Vec<LocatedSegment> {
        let firsts = self.by_input[input].iter().filter(|piece| piece.rows.start == 0);
        let holders = |piece: &Piece| piece.holders.iter().chain(&piece.spares).cloned().sorted().collect();
        firsts.map(|piece| LocatedSegment { holders: holders(piece), ..piece.located() }).collect()
    }

    fn all(&self) -> impl Iterator<Item = &Piece> {
        self.by_input.iter().flatten()
    }

    pub fn holders(&self) -> BTreeSet<&String> {
        self.all().flat_map(|piece| &piece.holders).collect()
    }

    /// Each file with all its holders, once for each piece that needs it.
    pub fn copies(&self) -> impl Iterator<Item = (SegmentId, impl Iterator<Item = &String>)> {
        self.all().flat_map(|piece| {
            let masks = piece.mask_files.iter().map(|file| (file.id, file.holders.iter().chain(&[])));
            masks.chain([(piece.segment.id(), piece.holders.iter().chain(&piece.spares[..]))])
        })
    }

    /// The partitions that have a piece with no live holder, or of a segment that is `lost`. An unpartitioned piece has
    /// rows of them all.
    pub fn unreachable(&self, lost: &HashSet<SegmentId>) -> Vec<u32> {
        let lost = self.all().filter(|piece| {
            piece.holders.is_empty() || piece.segment.files().any(|file| lost.contains(&file))
        });
        let lost: Option<BTreeSet<u32>> = lost.map(|piece| piece.partition).collect();
        lost.map_or_else(|| self.partitions(), Vec::from_iter)
    }

    pub fn partitions(&self) -> Vec<u32> {
        (0..self.partitions).collect()
    }

    /// Those that are silent or suspect too.
    pub fn all_holders(&self) -> BTreeSet<&String> {
        self.copies().flat_map(|(_, holders)| holders).collect()
    }

    /// Up to `limit` holders. Each in turn is the one with the most rows that those before it lack.
    pub fn members(&self, limit: usize) -> Vec<String> {
        let mut lacking: HashMap<&[String], usize> = HashMap::new();
        self.all().for_each(|piece| *lacking.entry(&piece.holders).or_default() += piece.rows.len());
        let (mut others, mut members) = (self.holders(), Vec::new());
        while members.len() < limit {
            let mut offers: BTreeMap<&String, usize> = others.iter().map(|&holder| (holder, 0)).collect();
            for (&holders, rows) in &lacking {
                holders.iter().for_each(|holder| *offers.entry(holder).or_default() += rows);
            }
            let Some((best, _)) = offers.into_iter().max_by_key(|&(_, rows)| rows) else { break };
            lacking.retain(|holders, _| !holders.contains(best));
            others.remove(best);
            members.push(best.clone());
        }
        members
    }

    /// The units of an input whose rows can be taken in any way.
    pub fn in_runs(&self, input: usize) -> Vec<Arc<Unit>> {
        let mut runs: Vec<Unit> = Vec::new();
        for piece in self.by_input[input].iter().sorted_by_key(|piece| piece.partition) {
            let is_alike =
                |run: &Unit| piece.partition.is_some() && run.pieces[0].partition == piece.partition;
            match runs.last_mut().filter(|run| is_alike(run) && run.rows() + piece.rows.len() <= UNIT_ROWS) {
                Some(run) => run.pieces.push(piece.clone()),
                None => runs.push(Unit { number: runs.len() as u32, pieces: vec![piece.clone()] }),
            }
        }
        runs.into_iter().map(Arc::new).collect()
    }

    /// Whether [`Self::by_partition`] would read an input at about its usual cost.
    pub fn is_partitioned(&self, input: usize) -> bool {
        let unpartitioned = self.by_input[input].iter().filter(|piece| piece.partition.is_none()).count();
        unpartitioned <= MOST_UNPARTITIONED && unpartitioned < self.by_input[input].len()
    }

    /// A unit for each partition, with all the rows that these inputs have in it.
    pub fn by_partition(&self, inputs: &BTreeSet<usize>) -> Vec<Arc<Unit>> {
        let mut units = (0..self.partitions).map(|number| Unit { number, pieces: Vec::new() }).collect_vec();
        for piece in inputs.iter().flat_map(|&input| &self.by_input[input]) {
            let Some(partition) = piece.partition else {
                for unit in &mut units {
                    let only = Some(positions_of_partition(unit.number, self.partitions));
                    unit.pieces.push(Piece { only, ..piece.clone() });
                }
                continue;
            };
            units[partition as usize].pieces.push(piece.clone());
        }
        units.into_iter().map(Arc::new).collect()
    }
}

/// Deals units to members, each to the least burdened of those that hold its largest piece, or else of them all.
pub fn deal<'a>(units: impl Iterator<Item = &'a Arc<Unit>>, members: &[String]) -> Vec<Vec<Arc<Unit>>> {
    let places: HashMap<&String, usize> = members.iter().zip(0..).collect();
    let mut hands = vec![(0, Vec::new()); members.len()];
    for unit in units {
        let largest = unit.pieces.iter().max_by_key(|piece| (piece.only.is_none(), piece.rows.len()));
        let holders =
            largest.iter().flat_map(|piece| &piece.holders).filter_map(|holder| places.get(holder).copied());
        let burden = |&member: &usize| (hands[member].0, member);
        let member = holders.min_by_key(burden).or_else(|| (0..members.len()).min_by_key(burden));
        let (rows, hand) = &mut hands[member.expect("a stage has a task")];
        *rows += unit.rows();
        hand.push(unit.clone());
    }
    hands.into_iter().map(|(_, hand)| hand).collect()
}

/// Publishes each input's fraction, counting a piece once however often it is read.
pub struct Fractions {
    rows: Vec<u64>,
    unread: Mutex<Unread>,
    progress: watch::Sender<Progress>,
}

struct Unread {
    /// Each piece's input and rows, by its number.
    pieces: Vec<Option<(usize, u64)>>,
    rows: Vec<u64>,
}

impl Fractions {
    pub fn new(plan: &ExactPlan, progress: watch::Sender<Progress>) -> Self {
        let rows =
            plan.segments.iter().map(|segments| segments.iter().map(|stored| stored.info.stored_rows).sum());
        let rows: Vec<u64> = rows.collect();
        let pieces = cut(plan).map(|(input, _, rows)| Some((input, rows.len() as u64))).collect();
        let fractions = Self { unread: Mutex::new(Unread { pieces, rows: rows.clone() }), rows, progress };
        fractions.count(&[]);
        fractions
    }

    pub fn largest_input(&self) -> u64 {
        self.rows.iter().copied().max().unwrap_or(0)
    }

    pub fn count_all_of(&self, inputs: &[usize]) {
        let is_theirs =
            |piece: &Option<(usize, u64)>| piece.is_some_and(|(input, _)| inputs.contains(&input));
        let numbers = self.unread.lock().pieces.iter().positions(is_theirs).map(|at| at as u32).collect_vec();
        self.count(&numbers);
    }

    pub fn note_cost(&self, attempt: uuid::Uuid, node: &str, cost: ballpark_scheduler::cost::Cost) {
        // The next count wakes whoever watches.
        self.progress.send_if_modified(|progress| {
            progress.spent.insert((attempt, node.into()), cost);
            false
        });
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
            let (holders, spares) = (holders.chars().map(String::from).collect(), Vec::new());
            Piece {
                number,
                input: 0,
                segment: SegmentSpec::whole(0.into()),
                mask_files: Vec::new(),
                holders,
                spares,
                partition,
                rows: 0..1 << 17,
                part_rows: 1 << 17,
                only: None,
            }
        };
        Pieces { by_input: vec![(0..).zip(held).map(piece).collect()], partitions: 4 }
    }

    #[test]
    fn few_members_cover_what_they_can_and_read_what_they_hold() {
        let pieces = pieces(&["ab", "ab", "ab", "a", "cd", "c", "e"].map(|holders| (Some(0), holders)));
        let members = pieces.members(2);
        assert_eq!(members, ["a", "c"]);
        let numbers = |hand: &Vec<Arc<Unit>>| hand.iter().map(|unit| unit.number).collect::<Vec<_>>();
        let hands: Vec<_> = deal(pieces.in_runs(0).iter(), &members).iter().map(numbers).collect();
        assert_eq!(hands, [vec![0, 1, 2, 3], vec![4, 5, 6]]);
        assert_eq!(pieces.members(16).len(), 5);
    }

    #[test]
    fn a_lost_unpartitioned_segment_holds_up_every_partition() {
        assert_eq!(pieces(&[(Some(0), "a"), (Some(2), ""), (None, "a")]).unreachable(&HashSet::new()), [2]);
        assert_eq!(pieces(&[(Some(0), "a"), (None, "")]).unreachable(&HashSet::new()), [0, 1, 2, 3]);
    }
}

//! Hash joins: an index of the right side, probed by one frame of the left after another.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_plan::{Join, JoinKind, Side};
use ballpark_sql::Scalar;

use crate::dictionary::{ABSENT, Dictionary, key_hashes, nulls_of};
use crate::frame::{Frame, key_of, pick, take_all, truths};
use crate::numbers::Numbers;
use crate::steps::Sink;
use crate::waste::{note_failures, note_tries};

/// Indexing tens of millions of rows takes seconds, and a cancel must not wait for that.
const ROWS_BETWEEN_STOPS: usize = 256 << 10;
const FIRST_TRIES: usize = 8;
/// A prime above any number of partners, so that its multiples reach each of them once.
const STRIDE: usize = 6_949_403_093;
/// A join that fans out yields so many pairs at a time, which stay in a core's own cache.
const PAIRS_AT_A_TIME: usize = 8 << 10;
/// A row's partners are listed so many at a time, however few it has. A loop over them would mispredict its end.
const PARTNERS_AT_A_TIME: usize = 8;

/// The rows of a join's right side, by key.
#[derive(Debug)]
pub struct Index {
    columns: Vec<ArrayRef>,
    /// In a shuffled join, each row's mark, which its matches inherit.
    marks: Option<Vec<u32>>,
    /// In a shuffled join the left side may be indexed too, and is then probed by the right.
    side: Side,
    dictionary: Arc<Dictionary>,
    /// Absent where no key repeats, since a key's id is then its row.
    repeats: Option<Repeats>,
    /// The rows with no NULL in their key.
    joinable: Option<NullBuffer>,
}

/// The rows of key `k` are `rows[starts[k]..starts[k + 1]]`.
#[derive(Debug)]
struct Repeats {
    starts: Vec<u32>,
    rows: Vec<u32>,
    /// Whether `rows` counts up from zero, and so need not be read.
    are_in_order: bool,
}

/// How many rows each key has, of some that are sorted by key.
pub struct Runs(Repeats);

impl Runs {
    /// For rows with these ids, all below `keys`. With it comes the order that sorts them.
    pub fn of(ids: &[u32], keys: usize) -> (Self, Vec<u32>) {
        let Repeats { starts, rows, .. } = Repeats::new(ids, keys);
        (Self(Repeats::in_order(starts)), rows)
    }
}

/// The partners of a frame's rows, of which none has more than one.
pub struct Matches {
    /// The rows that have one, in order.
    pub found: Vec<u32>,
    /// Their partners, in the same order.
    pub columns: Vec<ArrayRef>,
}

impl Matches {
    /// `returned` says which of the right side's columns ours are.
    pub fn join(self, join: &Join, left: &Frame, returned: &[usize], sink: Sink) -> Result<()> {
        let (found, right) = (UInt32Array::from(self.found), in_place(self.columns, returned));
        if join.kind != JoinKind::Inner || join.condition.is_some() {
            let mut ids = vec![ABSENT; left.rows()];
            (0..).zip(found.values()).for_each(|(id, &row)| ids[row as usize] = id);
            return Index::of_runs(right, &[]).probe(join, left, ids, sink);
        }
        let is_whole = found.len() == left.rows();
        let column = |&at: &usize| match at.checked_sub(left.columns.len()) {
            None if is_whole => Ok(left.columns[at].clone()),
            None => Ok(take(&left.columns[at], &found, None)?),
            Some(at) => Ok(right[at].clone()),
        };
        let columns = join.columns.iter().map(column).collect::<Result<_>>()?;
        sink(if is_whole { Frame { columns, ..left.clone() } } else { left.derive(found.values(), columns) })
    }
}

/// Puts some columns at these places. Those between them are never read.
pub fn in_place(columns: Vec<ArrayRef>, places: &[usize]) -> Vec<ArrayRef> {
    let mut all = vec![new_null_array(&DataType::Null, 0); places.last().map_or(0, |last| last + 1)];
    places.iter().zip(columns).for_each(|(&at, column)| all[at] = column);
    all
}

impl Index {
    pub fn new(columns: Vec<ArrayRef>, rows: usize, keys: &[Scalar], stop: Stop) -> Result<Self> {
        let key = |scalar| key_of(&columns, rows, scalar);
        let mut dictionary = Dictionary::new(keys.len(), rows);
        let keys = keys.iter().map(key).collect::<Result<Vec<_>>>()?;
        let (mut ids, joinable) = (Vec::with_capacity(rows), nulls_of(&keys));
        for first in (0..rows).step_by(ROWS_BETWEEN_STOPS) {
            let rows = ROWS_BETWEEN_STOPS.min(rows - first);
            let keys: Vec<_> = keys.iter().map(|key| key.slice(first, rows)).collect();
            ids.extend(dictionary.intern(&keys, rows)?);
            stop()?;
        }
        let repeats = (dictionary.len() < rows).then(|| Repeats::new(&ids, dictionary.len()));
        Ok(Self { columns, marks: None, side: Side::Right, dictionary: dictionary.into(), repeats, joinable })
    }

    pub fn marked(Frame { columns, draws, .. }: Frame, keys: &[Scalar], stop: Stop) -> Result<Self> {
        let index = Self::new(columns, draws.len(), keys, stop)?;
        Ok(Self { marks: Some(draws), ..index })
    }

    /// Of marked rows that are sorted by their keys' ids in `dictionary`. Only an inner join can index its left side, or
    /// have keys with no rows.
    pub fn of_side(side: Side, rows: Frame, dictionary: Arc<Dictionary>, Runs(runs): Runs) -> Self {
        let Frame { columns, draws, .. } = rows;
        Self { columns, marks: Some(draws), side, dictionary, repeats: Some(runs), joinable: None }
    }

    /// Of rows that come key by key, so many for each. A key's id is its place, and it cannot be found by value.
    pub fn of_runs(columns: Vec<ArrayRef>, lengths: &[u32]) -> Self {
        let repeats = lengths.iter().any(|&rows| rows > 1).then(|| {
            let mut starts = vec![0];
            lengths.iter().for_each(|rows| starts.push(starts[starts.len() - 1] + rows));
            Repeats::in_order(starts)
        });
        Self {
            columns,
            marks: None,
            side: Side::Right,
            dictionary: Dictionary::new(0, 0).into(),
            repeats,
            joinable: None,
        }
    }

    /// With only these of its columns.
    pub fn project(self, columns: &[usize]) -> Self {
        Self { columns: columns.iter().map(|&at| self.columns[at].clone()).collect(), ..self }
    }

    /// Its ids are below this.
    pub fn keys(&self) -> usize {
        self.dictionary.len()
    }

    pub fn most_rows_of_a_key(&self) -> u32 {
        let lengths = self.repeats.iter().flat_map(|it| it.starts.windows(2)).map(|run| run[1] - run[0]);
        lengths.max().unwrap_or(1)
    }

    /// How many rows each of some keys has, and those rows.
    pub fn partners(&self, keys: &[ArrayRef], count: usize) -> Result<(Vec<u32>, Frame)> {
        let mut ids = self.dictionary.find(keys, count)?;
        let lengths: Vec<u32> = match &self.repeats {
            None => ids.iter().map(|&id| u32::from(id != ABSENT)).collect(),
            Some(repeats) => {
                ids.iter().map(|&id| if id == ABSENT { 0 } else { repeats.of(id).len() as u32 }).collect()
            }
        };
        ids.retain(|&id| id != ABSENT);
        if let Some(repeats) = &self.repeats {
            let rows: usize = lengths.iter().map(|&rows| rows as usize).sum();
            ballpark_memory::afford(rows * size_of::<i64>() * (1 + self.columns.len()))?;
            ids = ids.iter().flat_map(|&id| repeats.of(id)).copied().collect();
        }
        let draws = vec![0; ids.len()];
        Ok((lengths, Frame::new(take_all(&self.columns, &ids.into())?, draws)))
    }

    pub fn bytes(&self) -> usize {
        let repeats =
            self.repeats.as_ref().map_or(0, |repeats| 4 * (repeats.starts.len() + repeats.rows.len()));
        self.columns.iter().map(|column| column.get_array_memory_size()).sum::<usize>()
            + self.dictionary.bytes()
            + repeats
            + self.marks.as_ref().map_or(0, |marks| 4 * marks.len())
    }

    /// For each key, what its rows weigh together. A row weighs the product of the columns that count the rows folded
    /// into it, times what `of_mark` makes of its mark. A key that nothing can join weighs nothing.
    pub fn weights(&self, counts: &[usize], of_mark: impl Fn(u32) -> f64) -> Result<Vec<f32>> {
        let counts = counts.iter().map(|&at| Ok(Numbers::of(&self.columns[at])?.floats().into_owned()));
        let counts = counts.collect::<Result<Vec<_>>>()?;
        let of_row = |row: usize| {
            let is_joinable = self.joinable.as_ref().is_none_or(|rows| rows.is_valid(row));
            let size = self.marks.as_ref().map_or(1.0, |marks| of_mark(marks[row]));
            if is_joinable { size * counts.iter().map(|counts| counts[row]).product::<f64>() } else { 0.0 }
        };
        let of_key = |id: u32| match &self.repeats {
            Some(repeats) => repeats.of(id).iter().map(|&row| of_row(row as usize)).sum(),
            None => of_row(id as usize),
        };
        Ok((0..self.dictionary.len() as u32).map(|id| of_key(id) as f32).collect())
    }

    /// The hashes of the keys with these ids.
    pub fn hashes(&self, ids: &[u32], keys: &[Scalar]) -> Result<Vec<Option<u64>>> {
        let rows = ids.iter().map(|&id| self.repeats.as_ref().map_or(id, |repeats| repeats.of(id)[0]));
        let columns = take_all(&self.columns, &UInt32Array::from_iter_values(rows))?;
        key_hashes(
            &keys.iter().map(|key| key_of(&columns, ids.len(), key)).collect::<Result<Vec<_>>>()?,
            ids.len(),
        )
    }

    /// The id of each row's key, or [`ABSENT`].
    pub fn find(&self, frame: &Frame, keys: &[Scalar]) -> Result<Vec<u32>> {
        self.find_keys(&frame.keys(keys)?, frame.rows())
    }

    pub fn find_keys(&self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        self.dictionary.find(keys, rows)
    }

    /// Joins one frame of the left side, whose keys have these ids. However far it fans out, `sink` gets
    /// frames of bounded size.
    pub fn probe(&self, join: &Join, left: &Frame, ids: Vec<u32>, sink: Sink) -> Result<()> {
        let matched = self.pair_up(join, left, ids, 0, sink)?;
        self.lone_rows(join, left, &matched, sink)
    }

    /// Yields the pairs of an inner or left join with our rows from `from_row` on. For every join but an inner
    /// one, it returns which left rows have a partner.
    pub fn pair_up(
        &self,
        join: &Join,
        left: &Frame,
        ids: Vec<u32>,
        from_row: u32,
        sink: Sink,
    ) -> Result<BooleanBuffer> {
        let yields_pairs = matches!(join.kind, JoinKind::Inner | JoinKind::Left);
        let mut matched = BooleanBufferBuilder::new(left.rows());
        if join.condition.is_none() && join.kind != JoinKind::Inner {
            ids.iter().for_each(|&id| matched.append(id != ABSENT));
        } else {
            matched.append_n(left.rows(), false);
        }
        if let (false, Some(condition), Some(repeats)) = (yields_pairs, &join.condition, &self.repeats) {
            let mut tried = 0;
            repeats.search(&ids, from_row, &mut matched, &mut |pairs| {
                tried += pairs.left.len();
                note_tries(join, tried)?;
                sink(Frame::EMPTY).and_then(|()| self.satisfying(condition, left, pairs))
            })?;
        } else if yields_pairs || join.condition.is_some() {
            let (mut tried, mut kept) = (0, 0);
            self.pairs(ids, &mut |mut pairs| {
                if from_row > 0 {
                    let right = pairs.right.values();
                    pairs = pairs.kept(&BooleanBuffer::collect_bool(right.len(), |at| right[at] >= from_row));
                }
                if let Some(condition) = &join.condition {
                    tried += pairs.left.len();
                    pairs = self.satisfying(condition, left, pairs)?;
                    kept += pairs.left.len();
                    note_failures(join, tried, kept)?;
                    pairs.left.values().iter().for_each(|&row| matched.set_bit(row as usize, true));
                }
                if yields_pairs {
                    sink(self.joined(&join.columns, left, &pairs)?)
                } else {
                    sink(Frame::EMPTY)
                }
            })?;
        }
        Ok(matched.finish())
    }

    /// Yields the left rows that a semi, anti or left join keeps without a partner beside them.
    pub fn lone_rows(&self, join: &Join, left: &Frame, matched: &BooleanBuffer, sink: Sink) -> Result<()> {
        let alone: UInt32Array = match join.kind {
            JoinKind::Inner => return Ok(()),
            JoinKind::Semi => matched.set_indices_u32().collect(),
            JoinKind::Left | JoinKind::Anti => (!matched).set_indices_u32().collect(),
        };
        let column = |&at: &usize| match at.checked_sub(left.columns.len()) {
            None => Ok(take(&left.columns[at], &alone, None)?),
            Some(at) => Ok(new_null_array(self.columns[at].data_type(), alone.len())),
        };
        let columns = join.columns.iter().map(column).collect::<Result<_>>()?;
        sink(left.derive(alone.values(), columns))
    }

    /// Lists every pair of rows with equal keys, a frame's worth at a time.
    fn pairs(&self, ids: Vec<u32>, each: &mut dyn FnMut(Pairs) -> Result<()>) -> Result<()> {
        if let Some(repeats) = &self.repeats {
            return repeats.pairs(&ids, each);
        }
        // Written without a branch, since whether a row matches is hard to predict.
        let (mut found, mut count) = (vec![0; ids.len()], 0);
        for (row, &id) in ids.iter().enumerate() {
            found[count] = row as u32;
            count += usize::from(id != ABSENT);
        }
        found.truncate(count);
        let whole = count == ids.len();
        let right = if whole { ids } else { pick(&ids, &found) };
        each(Pairs { left: found.into(), right: right.into(), whole })
    }

    fn satisfying(&self, condition: &Scalar, left: &Frame, pairs: Pairs) -> Result<Pairs> {
        let arguments = self.joined(condition.columns(), left, &pairs)?.columns;
        Ok(pairs.kept(&truths(&condition.evaluate(arguments, pairs.left.len())?)?))
    }

    fn joined(&self, columns: &[usize], left: &Frame, pairs: &Pairs) -> Result<Frame> {
        let (ours, theirs) = (self.columns.len(), left.columns.len());
        let column = |&at: &usize| {
            // The join numbers its left side's columns first, and here the probing side's come first.
            let at = if self.side == Side::Left { (at + theirs) % (ours + theirs) } else { at };
            match at.checked_sub(theirs) {
                None if pairs.whole => Ok(left.columns[at].clone()),
                None => Ok(take(&left.columns[at], &pairs.left, None)?),
                Some(at) => Ok(take(&self.columns[at], &pairs.right, None)?),
            }
        };
        let columns = columns.iter().map(column).collect::<Result<_>>()?;
        let mut joined = left.derive(pairs.left.values(), columns);
        if let Some(marks) = &self.marks {
            joined
                .draws
                .iter_mut()
                .zip(pairs.right.values())
                .for_each(|(mark, &row)| *mark |= marks[row as usize]);
        }
        Ok(joined)
    }
}

/// The rows, in the order of their ids, which are all below `keys`.
pub fn rows_by_id(ids: &[u32], keys: usize) -> Vec<u32> {
    Repeats::new(ids, keys).rows
}

struct Pairs {
    left: UInt32Array,
    right: UInt32Array,
    /// Every left row appears once, in order.
    whole: bool,
}

impl Pairs {
    fn kept(&self, keep: &BooleanBuffer) -> Self {
        let kept: Vec<u32> = keep.set_indices_u32().collect();
        let keep = |rows: &UInt32Array| pick(rows.values(), &kept).into();
        Self { left: keep(&self.left), right: keep(&self.right), whole: false }
    }
}

impl Repeats {
    fn new(ids: &[u32], keys: usize) -> Self {
        let mut starts = vec![0; keys + 1];
        ids.iter().for_each(|&id| starts[id as usize] += 1);
        (1..=keys).for_each(|key| starts[key] += starts[key - 1]);
        let mut rows = vec![0; ids.len()];
        for (row, &id) in ids.iter().enumerate().rev() {
            starts[id as usize] -= 1;
            rows[starts[id as usize] as usize] = row as u32;
        }
        Self { starts, rows, are_in_order: false }
    }

    fn in_order(starts: Vec<u32>) -> Self {
        Self { rows: (0..starts[starts.len() - 1]).collect(), starts, are_in_order: true }
    }

    fn pairs(&self, ids: &[u32], each: &mut dyn FnMut(Pairs) -> Result<()>) -> Result<()> {
        // An absent key gets the empty run at the end. With no branch, the cache misses overlap.
        let start = |id: usize| self.starts[id.min(self.starts.len() - 1)];
        let runs = Vec::from_iter(ids.iter().map(|&id| (start(id as usize), start(id as usize + 1))));
        let pairs: usize = runs.iter().map(|&(first, end)| (end - first) as usize).sum();
        let room = pairs.min(PAIRS_AT_A_TIME) + PARTNERS_AT_A_TIME;
        let (mut left, mut right, mut count) = (vec![0; room], vec![0; room], 0);
        let mut flush = |left: &[u32], right: &[u32]| {
            let right = if self.are_in_order { right.to_vec() } else { pick(&self.rows, right) };
            each(Pairs { left: left.to_vec().into(), right: right.into(), whole: false })
        };
        for (row, (mut first, end)) in (0..).zip(runs) {
            loop {
                let partners: [u32; PARTNERS_AT_A_TIME] = std::array::from_fn(|at| first + at as u32);
                left[count..][..PARTNERS_AT_A_TIME].fill(row);
                right[count..][..PARTNERS_AT_A_TIME].copy_from_slice(&partners);
                let listed = (end - first).min(PARTNERS_AT_A_TIME as u32);
                (first, count) = (first + listed, count + listed as usize);
                if count >= PAIRS_AT_A_TIME {
                    flush(&left[..count], &right[..count])?;
                    count = 0;
                }
                if first == end {
                    break;
                }
            }
        }
        flush(&left[..count], &right[..count])
    }

    /// Marks each left row that has a partner, from `from_row` on, which `test` keeps. One is enough, so a row tries a few, and
    /// then twice as many for as long as it finds none. They are taken in strides, since those that pass may all lie together.
    fn search(
        &self,
        ids: &[u32],
        from_row: u32,
        matched: &mut BooleanBufferBuilder,
        test: &mut dyn FnMut(Pairs) -> Result<Pairs>,
    ) -> Result<()> {
        let mut open = Vec::from_iter((0..ids.len()).filter(|&row| ids[row] != ABSENT));
        let (mut tries, mut left, mut right) = (0..FIRST_TRIES, Vec::new(), Vec::new());
        while let Some(&last) = open.last() {
            for &row in &open {
                let partners = self.of(ids[row]);
                let place = |at| if partners.len() > FIRST_TRIES { at * STRIDE % partners.len() } else { at };
                let tried = (tries.start..tries.end.min(partners.len())).map(|at| partners[place(at)]);
                right.extend(tried.filter(|&partner| partner >= from_row));
                left.resize(right.len(), row as u32);
                if left.len() >= PAIRS_AT_A_TIME || row == last {
                    let [left, right] = [&mut left, &mut right].map(|rows| std::mem::take(rows).into());
                    let kept = test(Pairs { left, right, whole: false })?;
                    kept.left.values().iter().for_each(|&row| matched.set_bit(row as usize, true));
                }
            }
            open.retain(|&row| !matched.get_bit(row) && self.of(ids[row]).len() > tries.end);
            tries = tries.end..tries.end + tries.end.min(PAIRS_AT_A_TIME);
        }
        Ok(())
    }

    fn of(&self, id: u32) -> &[u32] {
        &self.rows[self.starts[id as usize] as usize..self.starts[id as usize + 1] as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use arrow::array::Int64Array;
    use ballpark_error::Error;

    use super::*;

    #[test]
    fn a_large_index_can_be_stopped_on_the_way_and_is_whole_if_it_is_not() {
        let rows = 3 * ROWS_BETWEEN_STOPS + 1;
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values((0..rows as i64).map(|row| row % 1000)));
        let index =
            |stop| Index::new(vec![column.clone()], rows, &[Scalar::column(0, DataType::Int64)], stop);
        let asked = Cell::new(false);
        let the_second_time = || if asked.replace(true) { Err(Error::bug("stopped")) } else { Ok(()) };
        assert!(index(&the_second_time).is_err());
        let repeats = index(&|| Ok(())).unwrap().repeats.unwrap();
        assert_eq!(repeats.of(7), Vec::from_iter((7..rows as u32).step_by(1000)));
    }
}

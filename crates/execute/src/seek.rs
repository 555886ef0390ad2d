//! Finding rows' partners in a table that is sharded by a key of the join, with no index but its segments' own.
//!
//! The asker sorts its keys by position, and sends each holder those of its partitions. The holder seeks them, and
//! keeps nothing. So a frequent key is sought once, any other holder will do, and a load or a mask costs nothing.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use ballpark_memory::afford;
use ballpark_sql::widen;
use ballpark_storage::{EncodedColumns, PartitionId, Position, Rows, Segment, positions, stored_integers};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::dictionary::{ABSENT, Dictionary, nulls_of};
use crate::frame::{concatenate, pick, take_all};

/// What is wanted of a table. Each column is given by its number and its type.
#[derive(Clone, Hash, Serialize, Deserialize)]
pub struct Wanted {
    /// The first is the shard key.
    pub keys: Vec<(usize, DataType)>,
    pub columns: Vec<(usize, DataType)>,
}

/// Some rows' keys, each about once, in order of position.
pub struct Sought {
    keys: Vec<ArrayRef>,
    positions: Vec<Position>,
    /// Where each row's key is among them. It is NULL if the key has a NULL.
    places: UInt32Array,
}

/// Some stretches of the keys that are sought.
pub struct Sent(Vec<Range<usize>>);

/// What one holder has found.
#[derive(Clone, Serialize, Deserialize)]
pub struct Found {
    /// For each of the keys, how many rows have it: none, one, or [`SEVERAL`].
    counts: Bytes,
    /// One for each key that has any.
    rows: EncodedColumns,
}

const SEVERAL: u8 = 2;
/// What a key takes while it is sorted or looked up, besides the copies that [`afford`] allows for.
const BYTES_A_KEY: usize = 16;

/// The keys that several askers have sent to one relay, which seeks each of them once.
pub struct Merged {
    pub sought: Sought,
    /// How many each asker has sent.
    lengths: Vec<usize>,
}

/// What all the holders have found, for each key that was sought.
struct Gathered {
    counts: Vec<u8>,
    /// Of the columns. It means nothing for a key that has none.
    rows: Vec<u32>,
    columns: Vec<ArrayRef>,
}

/// Each row's partner.
pub struct Partners {
    pub is_found: BooleanBuffer,
    /// As [`Rows::read`] gives them. They are NULL where there is no partner.
    pub columns: Vec<ArrayRef>,
    /// Some row has several partners, and was given one of them.
    pub repeats: bool,
}

impl Sought {
    /// `outer` has a column for each of the wanted keys.
    pub fn new(outer: &[ArrayRef], wanted: &Wanted) -> Result<Self> {
        afford(BYTES_A_KEY * outer[0].len())?;
        // A value that does not fit the table's type becomes NULL, and has no partner.
        let keys: Vec<_> =
            outer.iter().zip(&wanted.keys).map(|(key, (_, to))| cast(key, to)).try_collect()?;
        let (rows, nulls) = (keys[0].len(), nulls_of(&keys));
        let each = positions(Some(&keys[0]), rows, 0).into_iter().zip(0_u32..);
        let valid = each.filter(|&(_, row)| nulls.as_ref().is_none_or(|it| it.is_valid(row as usize)));
        let mut order = valid.map(|(position, row)| u64::from(position) << 32 | u64::from(row)).collect_vec();
        order.sort_unstable();

        // Keys that share a position may lie between each other, and are then sought more than once.
        let sorted = take_all(&keys, &UInt32Array::from_iter_values(order.iter().map(|&it| it as u32)))?;
        let pairs = order.len().saturating_sub(1);
        let mut changes = BooleanBuffer::new_unset(pairs);
        for key in sorted.iter().filter(|_| pairs > 0) {
            changes = &changes | distinct(&key.slice(1, pairs), &key.slice(0, pairs))?.values();
        }
        let (mut firsts, mut places) = (Vec::new(), vec![0; rows]);
        for (at, &entry) in order.iter().enumerate() {
            if at == 0 || changes.value(at - 1) {
                firsts.push(at as u32);
            }
            places[entry as u32 as usize] = firsts.len() as u32 - 1;
        }
        let positions = firsts.iter().map(|&at| (order[at as usize] >> 32) as Position).collect();
        let places = UInt32Array::new(places.into(), nulls);
        Ok(Self { keys: take_all(&sorted, &firsts.into())?, positions, places })
    }

    /// The keys that lie in these partitions. `None` stands for all of them.
    pub fn within(&self, partitions: impl Iterator<Item = Option<PartitionId>>) -> Sent {
        let spans = partitions.map(|partition| among(&self.positions, partition));
        // While partitions are being split, one may lie within another.
        let merge = |a: Range<usize>, b: Range<usize>| match b.start < a.end {
            true => Ok(a.start..a.end.max(b.end)),
            false => Err((a, b)),
        };
        Sent(spans.filter(|span| !span.is_empty()).sorted_by_key(|span| span.start).coalesce(merge).collect())
    }

    /// For [`seek`].
    pub fn pack(&self, sent: &Sent) -> Result<EncodedColumns> {
        EncodedColumns::new(&take_all(&self.keys, &sent.places().into())?, sent.keys())
    }

    /// The replies must have come from every segment once.
    pub fn partners(&self, replies: &[(Sent, Found)], wanted: &Wanted) -> Result<Partners> {
        let (Gathered { counts, rows, columns }, places) =
            (self.gather(replies, wanted)?, self.places.values());
        let is_found = BooleanBuffer::collect_bool(places.len(), |row| {
            self.places.is_valid(row) && counts[places[row] as usize] > 0
        });
        let columns = if is_found.count_set_bits() == 0 {
            columns.iter().map(|column| new_null_array(column.data_type(), places.len())).collect()
        } else {
            let nulls = Some(NullBuffer::new(is_found.clone())).filter(|it| it.null_count() > 0);
            take_all(&columns, &UInt32Array::new(pick(&rows, places).into(), nulls))?
        };
        Ok(Partners { is_found, columns, repeats: counts.contains(&SEVERAL) })
    }

    fn gather(&self, replies: &[(Sent, Found)], wanted: &Wanted) -> Result<Gathered> {
        afford(replies.iter().map(|(_, found)| found.rows.decoded_bytes()).sum())?;
        let (mut counts, mut rows) = (vec![0; self.positions.len()], vec![0; self.positions.len()]);
        let (mut next, mut runs) = (0, Vec::new());
        for (sent, found) in replies {
            let (columns, first) = (found.rows.decode(&types_of(&wanted.columns))?, next);
            let places = sent.0.iter().cloned().flatten();
            for (place, &count) in places.zip(&found.counts[..]).filter(|&(_, &count)| count > 0) {
                counts[place] = SEVERAL.min(count.saturating_add(counts[place]));
                rows[place] = next;
                next += 1;
            }
            if found.counts.len() != sent.keys() || found.rows.rows() != (next - first) as usize {
                return Err(Error::bug("a holder answered another question"));
            }
            runs.push(columns);
        }
        let columns = match next {
            0 => read_all(&Rows::new(), &wanted.columns)?,
            _ => concatenate(&runs, &types_of(&wanted.columns))?,
        };
        Ok(Gathered { counts, rows, columns })
    }
}

impl Merged {
    /// Each of `packed` is what [`Sought::pack`] gave one asker.
    pub fn new(packed: &[EncodedColumns], wanted: &Wanted) -> Result<Self> {
        let runs: Vec<_> = packed.iter().map(|keys| decode_keys(keys, wanted)).try_collect()?;
        let lengths = packed.iter().map(EncodedColumns::rows).collect();
        Ok(Self { sought: Sought::new(&concatenate(&runs, &types_of(&wanted.keys))?, wanted)?, lengths })
    }

    /// For each asker, what one holder of all the segments would have answered it.
    pub fn answers(&self, replies: &[(Sent, Found)], wanted: &Wanted) -> Result<Vec<Found>> {
        let Gathered { counts, rows, columns } = self.sought.gather(replies, wanted)?;
        let mut rest = &self.sought.places.values()[..];
        let answer = |&length: &usize| {
            let places;
            (places, rest) = rest.split_at(length);
            let found = places.iter().map(|&place| place as usize).filter(|&place| counts[place] > 0);
            Found::new(pick(&counts, places), &columns, found.map(|place| rows[place]).collect())
        };
        self.lengths.iter().map(answer).collect()
    }
}

impl Found {
    fn new(counts: Vec<u8>, columns: &[ArrayRef], rows: Vec<u32>) -> Result<Self> {
        let length = rows.len();
        Ok(Self {
            counts: counts.into(),
            rows: EncodedColumns::new(&take_all(columns, &rows.into())?, length)?,
        })
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes() + self.counts.len()
    }
}

impl Sent {
    pub fn keys(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    fn places(&self) -> Vec<u32> {
        self.0.iter().flat_map(|span| span.start as u32..span.end as u32).collect()
    }
}

/// The rows of these segments that have one of the keys.
pub fn seek(segments: &[Arc<Segment>], keys: &EncodedColumns, wanted: &Wanted) -> Result<Found> {
    afford(BYTES_A_KEY * keys.rows())?;
    let (keys, count) = (decode_keys(keys, wanted)?, keys.rows());
    let (all, values) = (positions(Some(&keys[0]), count, 0), stored_integers(&keys[0]));
    let (mut rows, mut value_bytes) = (Rows::new(), 0);
    for segment in segments {
        ballpark_memory::carry_on()?;
        let bounds = values.as_ref().zip(segment.stats(wanted.keys[0].0).range);
        let may_have =
            |&at: &usize| bounds.is_none_or(|(values, (low, high))| (low..=high).contains(&values[at]));
        let here = among(&all, segment.info().partition).filter(may_have).map(|at| all[at]).dedup();
        let before = rows.len();
        push_at(&mut rows, segment, &here.collect_vec())?;
        let width: f32 = wanted.columns.iter().map(|&(column, _)| segment.stats(column).value_bytes).sum();
        value_bytes += ((rows.len() - before) as f32 * width) as usize;
    }
    afford(value_bytes)?;

    // Many keys share a position by chance, and any number do if the shard key is only a part of them.
    let mut stored = Dictionary::new(keys.len(), rows.len());
    let ids = stored.intern(&read_keys(&rows, wanted)?, rows.len())?;
    let mut by_id = vec![(0, 0); stored.len()];
    for (row, id) in (0..).zip(ids) {
        by_id[id as usize] = (SEVERAL.min(by_id[id as usize].0 + 1), row);
    }
    let ids = stored.find(&keys, count)?;
    let counts = ids.iter().map(|&id| if id == ABSENT { 0 } else { by_id[id as usize].0 }).collect();
    let matches = ids.iter().filter(|&&id| id != ABSENT).map(|&id| by_id[id as usize].1).collect();
    Found::new(counts, &read_all(&rows, &wanted.columns)?, matches)
}

/// Whether two rows at these positions have the same key. No two of the `proved` segments' rows do.
pub fn has_repeated_key(
    (proved, others): (&[Arc<Segment>], &[Arc<Segment>]),
    positions: &RangeInclusive<Position>,
    wanted: &Wanted,
) -> Result<bool> {
    let mut rows = Rows::new();
    for segment in others {
        rows.push(segment, segment.rows_of_slice(positions)?);
    }
    // Each segment's positions ascend, and a stable sort merges such runs.
    let mut suspects = rows.positions()?;
    suspects.sort();
    let mut shared =
        suspects.iter().copied().tuple_windows().filter(|(a, b)| a == b).map(|it| it.0).collect_vec();
    suspects.dedup();
    for segment in proved {
        let found = suspects.iter().zip(segment.rows_of_each(&suspects)?);
        shared.extend(found.filter(|(_, rows)| !rows.is_empty()).map(|(&position, _)| position));
    }
    shared.sort_unstable();
    shared.dedup();

    let mut rows = Rows::new();
    for segment in proved.iter().chain(others) {
        push_at(&mut rows, segment, &shared)?;
    }
    let keys = read_keys(&rows, wanted)?;
    let (ids, nulls) = (Dictionary::new(keys.len(), rows.len()).intern(&keys, rows.len())?, nulls_of(&keys));
    let is_valid = |&(row, _): &(usize, u32)| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    Ok(!ids.into_iter().enumerate().filter(is_valid).map(|(_, id)| id).all_unique())
}

/// Adds a segment's rows at these ascending positions.
fn push_at(rows: &mut Rows, segment: &Arc<Segment>, positions: &[Position]) -> Result<()> {
    if !positions.is_empty() {
        let found = segment.rows_of_each(positions)?.into_iter().filter(|rows| !rows.is_empty());
        rows.push_labelled(segment, &found.map(|rows| (rows, 0)).collect_vec());
    }
    Ok(())
}

fn read_keys(rows: &Rows, wanted: &Wanted) -> Result<Vec<ArrayRef>> {
    wanted.keys.iter().map(|(key, of)| widen(&rows.read(*key, of)?, of)).collect()
}

fn decode_keys(keys: &EncodedColumns, wanted: &Wanted) -> Result<Vec<ArrayRef>> {
    let types = types_of(&wanted.keys);
    keys.decode(&types)?.iter().zip(&types).map(|(key, of)| widen(key, of)).collect()
}

fn types_of(columns: &[(usize, DataType)]) -> Vec<DataType> {
    columns.iter().map(|(_, of)| of.clone()).collect()
}

fn read_all(rows: &Rows, columns: &[(usize, DataType)]) -> Result<Vec<ArrayRef>> {
    columns.iter().map(|(column, of)| rows.read(*column, of)).collect()
}

/// Which of these ascending positions lie in the partition.
fn among(positions: &[Position], partition: Option<PartitionId>) -> Range<usize> {
    let within = partition.map_or(0..=Position::MAX, PartitionId::positions);
    positions.partition_point(|it| it < within.start())..positions.partition_point(|it| it <= within.end())
}

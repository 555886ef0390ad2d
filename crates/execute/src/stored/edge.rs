//! How one task comes by a stored edge's values where no side file has them.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{
    Array, ArrayRef, AsArray, Int8Array, NullBufferBuilder, PrimitiveArray, UInt32Array, downcast_primitive,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{interleave, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType};
use arrow::row::{RowConverter, SortField};
use ballpark_error::{Error, Result};
use ballpark_sql::widen;
use ballpark_storage::{Rows, positions, test_each};
use itertools::Itertools;
use parking_lot::Mutex;

use super::changes::{ChangeLog, Mark};
use super::recall::{Recalled, Value};
use crate::dictionary::{ABSENT, Dictionary, nulls_of};
use crate::frame::take_all;
use crate::seek::{Partners, Wanted};

/// A task may stop its scan so many times to seek changed keys. If it must more often, later tasks look ahead.
const FEW_LATE: u32 = 3;

/// How a task reaches the holders of a partner, as it is in the task's snapshot.
pub trait Holders: Send + Sync {
    /// Fails if a key has several partners.
    fn find(&self, keys: &[ArrayRef], wanted: &Wanted) -> Result<Partners>;
}

/// A column that is taken from a partner.
#[derive(Clone, Debug, PartialEq)]
pub struct Taken {
    /// Of the partner's table. With none it is the edge's flag.
    pub column: Option<usize>,
    pub data_type: DataType,
    /// Equal only for the same column of the same table by the same keys.
    pub identity: u128,
}

pub struct StoredEdge {
    /// Random. Rows remember under this which of their keys have changed.
    pub(super) id: u64,
    /// Of the widened table, in the order of the partner's keys.
    pub(super) keys: Vec<(usize, DataType)>,
    pub(super) taken: Vec<Taken>,
    pub(super) mark: Mark,
    pub(super) log: Arc<ChangeLog>,
    /// The log's last step when the task began, and the last of those that had keys which it did not list.
    known: u32,
    last_unlisted: u32,
    /// When the task began, tasks had lately met many changed keys that were not remembered.
    pub(super) is_cold: bool,
    /// How often this one has had to seek such keys in the middle of a scan.
    late: AtomicU32,
    /// What it has sought itself. The log's values are of no use for a key that has changed again since the task's snapshot.
    recalled: Recalled,
    pub(super) wanted: Wanted,
    holders: Box<dyn Holders>,
    window: Mutex<Option<Arc<Window>>>,
}

/// The partners of the rows that are being read.
pub(super) struct Window {
    keys: Dictionary,
    /// For each taken column, a value for each key.
    columns: Vec<ArrayRef>,
}

impl StoredEdge {
    /// Each key is a column of the widened table and one of the partner. The partner's shard key comes first.
    pub fn new(
        keys: Vec<[(usize, DataType); 2]>,
        taken: Vec<Taken>,
        (mark, log): (Mark, Arc<ChangeLog>),
        holders: Box<dyn Holders>,
    ) -> Arc<Self> {
        let (keys, theirs) = keys.into_iter().map(|[ours, theirs]| (ours, theirs)).unzip();
        let columns = taken.iter().filter_map(|it| Some((it.column?, it.data_type.clone()))).collect();
        let wanted = Wanted { keys: theirs, columns };
        let (id, (known, last_unlisted), window) = (rand::random(), log.last_steps(), Mutex::default());
        let (is_cold, late) = (log.recalled.is_cold.load(Relaxed), AtomicU32::new(0));
        Arc::new(Self {
            is_cold,
            late,
            recalled: Recalled::default(),
            id,
            keys,
            taken,
            mark,
            log,
            known,
            last_unlisted,
            wanted,
            holders,
            window,
        })
    }

    /// Seeks those of many rows' keys that have changed after a step, unless their values are remembered.
    pub(super) fn foresee_changed(&self, keys: &[ArrayRef], taken: usize, since: u32) -> Result<()> {
        let listed = self.log.last_listed(&positions(Some(&keys[0]), keys[0].len(), 0), keys[0].nulls());
        let (changed, steps) = self.changed(&listed, since);
        let (_, sought) = self.current(&take_all(keys, &changed.into())?, &steps, taken)?;
        if sought < FEW_LATE as usize {
            self.log.recalled.is_cold.store(false, Relaxed);
        }
        Ok(())
    }

    /// One taken column of rows that have no side file.
    pub(super) fn sought(&self, rows: &Rows, taken: usize) -> Result<ArrayRef> {
        let keys = self.read_keys(rows)?;
        let nulls = nulls_of(&keys);
        let places_in = |window: &Window| -> Result<Option<UInt32Array>> {
            let ids = window.keys.find(&keys, rows.len())?;
            let absent = ids.iter().filter(|&&id| id == ABSENT).count();
            let has_all = absent == nulls.as_ref().map_or(0, NullBuffer::null_count);
            Ok(has_all.then(|| UInt32Array::new(ids.into(), nulls.clone())))
        };
        let known = self.window.lock().clone();
        if let Some(window) = known
            && let Some(places) = places_in(&window)?
        {
            return Ok(take(&window.columns[taken], &places, None)?);
        }
        let window = self.open_window(&keys)?;
        let places = places_in(&window)?.ok_or_else(|| Error::bug("a key that was sought is not known"))?;
        Ok(take(&window.columns[taken], &places, None)?)
    }

    /// The places of the rows whose keys have changed after a step, each with a step after which its key has not.
    pub(super) fn changed_among(&self, rows: &Rows, since: u32) -> Result<(Vec<u32>, Vec<u32>)> {
        let (shard_key, of) = &self.keys[0];
        let listed = rows.memo(self.id, || {
            let (positions, nulls) = rows.positions_by(*shard_key, of)?;
            Ok(self.log.last_listed(&positions, nulls.as_ref()))
        })?;
        Ok(self.changed(&listed, since))
    }

    /// One taken column, given what the rows' side files have and which of the rows have [changed](Self::changed_among).
    pub(super) fn patched(
        &self,
        rows: &Rows,
        taken: usize,
        stored: ArrayRef,
        (changed, steps): (&[u32], &[u32]),
    ) -> Result<ArrayRef> {
        if changed.is_empty() {
            return Ok(stored);
        }
        let (values, sought) = self.current(&self.read_keys(&rows.picked(changed))?, steps, taken)?;
        if sought > 0 && self.late.fetch_add(1, Relaxed) + 1 >= FEW_LATE {
            self.log.recalled.is_cold.store(true, Relaxed);
        }
        overwritten(stored, changed, &values)
    }

    /// The rows whose keys were listed after a step. Each comes with a step after which its key has not changed.
    fn changed(&self, listed: &[u32], since: u32) -> (Vec<u32>, Vec<u32>) {
        let changed = test_each(listed, move |step| step > since);
        changed.set_indices_u32().map(|row| (row, listed[row as usize].max(self.last_unlisted))).unzip()
    }

    /// What one column has for some changed keys, none of which has changed after its step, and how many were sought.
    fn current(&self, keys: &[ArrayRef], steps: &[u32], taken: usize) -> Result<(Vec<Value>, usize)> {
        let now = self.log.step_of(self.mark).ok_or_else(|| Error::bug("a patch has no end"))?;
        let fields = keys.iter().map(|key| SortField::new(key.data_type().clone()));
        let encoded = RowConverter::new(fields.collect())?.convert_columns(keys)?;
        let each = encoded.iter().map(|key| key.data()).zip(steps.iter().copied());
        let mut values = self.log.recalled.get(self.taken[taken].identity, each, (now, self.known));
        if values.iter().any(Option::is_none) {
            let each = encoded.iter().map(|key| (key.data(), now));
            let own = self.recalled.get(self.taken[taken].identity, each, (now, now));
            values = values.into_iter().zip(own).map(|(shared, own)| shared.or(own)).collect();
        }
        let lacking =
            UInt32Array::from_iter_values(values.iter().positions(Option::is_none).map(|at| at as u32));
        if !lacking.is_empty() {
            let columns = self.find(&take_all(keys, &lacking)?)?;
            let lacking = || lacking.values().iter().map(|&at| at as usize);
            for (of, column) in self.taken.iter().zip(&columns) {
                let column = ballpark_memory::compact(column);
                for recalled in [&self.log.recalled, &self.recalled] {
                    recalled.put(of.identity, lacking().map(|at| encoded.row(at).data()), &column, now);
                }
            }
            lacking().enumerate().for_each(|(row, at)| values[at] = Some((columns[taken].clone(), row)));
        }
        Ok((values.into_iter().flatten().collect(), lacking.len()))
    }

    /// Seeks the keys of many rows in one exchange, and forgets those that were sought before.
    pub(super) fn open_window(&self, keys: &[ArrayRef]) -> Result<Arc<Window>> {
        self.set_window(keys, |firsts| self.find(&take_all(keys, firsts)?))
    }

    /// `columns` gives the values of the first row that has each key.
    pub(super) fn set_window(
        &self,
        keys: &[ArrayRef],
        columns: impl FnOnce(&UInt32Array) -> Result<Vec<ArrayRef>>,
    ) -> Result<Arc<Window>> {
        let (mut dictionary, mut firsts) = (Dictionary::new(keys.len(), keys[0].len()), Vec::new());
        dictionary.intern_noting(keys, keys[0].len(), |row| firsts.push(row))?;
        let window = Arc::new(Window { keys: dictionary, columns: columns(&firsts.into())? });
        Ok(self.window.lock().insert(window).clone())
    }

    /// Each taken column, with a value for each key.
    pub(super) fn find(&self, keys: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let Partners { is_found, columns, .. } = self.holders.find(keys, &self.wanted)?;
        let flag = || Int8Array::new(vec![1; is_found.len()].into(), Some(is_found.clone().into()));
        let mut columns = columns.into_iter();
        let column = |taken: &Taken| match taken.column {
            Some(_) => columns.next().ok_or_else(|| Error::bug("a holder left out a column")),
            None => Ok(Arc::new(flag()) as ArrayRef),
        };
        self.taken.iter().map(column).collect()
    }

    pub(super) fn read_keys(&self, rows: &Rows) -> Result<Vec<ArrayRef>> {
        self.keys.iter().map(|(key, of)| widen(&rows.read(*key, of)?, of)).collect()
    }
}

/// A column with other values in a few ascending rows.
fn overwritten(column: ArrayRef, rows: &[u32], values: &[Value]) -> Result<ArrayRef> {
    fn numbers<T: ArrowPrimitiveType>(column: ArrayRef, rows: &[u32], values: &[Value]) -> Result<ArrayRef> {
        let (data_type, numbers, nulls) = column.as_primitive::<T>().clone().into_parts();
        // The buffer can then be written in place.
        drop(column);
        let (mut valid, mut numbers) = (NullBufferBuilder::new(numbers.len()), Vec::from(numbers));
        match nulls {
            Some(nulls) => valid.append_buffer(&nulls),
            None => valid.append_n_non_nulls(numbers.len()),
        }
        for (&row, (array, at)) in rows.iter().zip(values) {
            numbers[row as usize] = array.as_primitive::<T>().value(*at);
            valid.set_bit(row as usize, array.is_valid(*at));
        }
        Ok(Arc::new(PrimitiveArray::<T>::new(numbers.into(), valid.finish()).with_data_type(data_type)))
    }
    macro_rules! of_type {
        ($of:ty) => {
            numbers::<$of>(column, rows, values)
        };
    }
    downcast_primitive! {
        column.data_type().clone() => (of_type),
        _ => {
            let mut sources = vec![column.as_ref()];
            let mut picks = Vec::from_iter((0..column.len()).map(|row| (0, row)));
            for (&row, (array, at)) in rows.iter().zip(values) {
                if !std::ptr::addr_eq(sources[sources.len() - 1], array.as_ref()) {
                    sources.push(array.as_ref());
                }
                picks[row as usize] = (sources.len() - 1, *at);
            }
            Ok(interleave(&sources, &picks)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::buffer::BooleanBuffer;

    use super::*;
    use crate::stored::{Change, KeyRange};

    /// Every key has a partner. It counts the exchanges.
    struct Counting(Arc<AtomicU32>);

    impl Holders for Counting {
        fn find(&self, keys: &[ArrayRef], _: &Wanted) -> Result<Partners> {
            self.0.fetch_add(1, Relaxed);
            Ok(Partners {
                is_found: BooleanBuffer::new_set(keys[0].len()),
                columns: Vec::new(),
                repeats: false,
            })
        }
    }

    #[test]
    fn a_key_that_has_changed_since_the_snapshot_is_sought_once_by_a_task() {
        let keys: [ArrayRef; 1] = [Arc::new(Int64Array::from(vec![7]))];
        let log = Arc::new(ChangeLog::after(&Change::between(0, 0, 0)));
        for from in 0..2 {
            let (positions, listed) = (positions(Some(&keys[0]), 1, 0), KeyRange(7, 7));
            assert!(log.append(Change { positions, listed, ..Change::between(from, from + 1, 0) }));
        }
        let (exchanges, key) = (Arc::new(AtomicU32::new(0)), (0, DataType::Int64));
        let flag = Taken { column: None, data_type: DataType::Int8, identity: 0 };
        let holders = Box::new(Counting(exchanges.clone()));
        let edge = StoredEdge::new(vec![[key.clone(), key]], vec![flag], (1, log), holders);
        (0..5).for_each(|_| edge.foresee_changed(&keys, 0, 0).unwrap());
        assert_eq!(exchanges.load(Relaxed), 1);
    }
}

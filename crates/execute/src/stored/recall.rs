//! The values that have been sought for a partner's changed keys, so that a patch costs one exchange for each key.

use std::sync::atomic::AtomicBool;

use arrow::array::ArrayRef;
use hashbrown::HashMap;
use parking_lot::Mutex;

/// They may take one part in so many of the memory. Then all are forgotten.
const SHARE_OF_MEMORY: usize = 64;
const BYTES_AN_ENTRY: usize = 96;

/// An array, and a row of it.
pub(super) type Value = (ArrayRef, usize);

/// For each encoded key: the step at which it was sought, and what it had then.
type ByKey = HashMap<Box<[u8]>, (u32, Value)>;

#[derive(Default)]
pub(super) struct Recalled {
    columns: Mutex<Columns>,
    /// Tasks have lately met many changed keys that it did not have.
    pub is_cold: AtomicBool,
}

#[derive(Default)]
struct Columns {
    values: HashMap<u128, ByKey>,
    bytes: usize,
}

impl Recalled {
    /// For a query at step `now`. Each key comes with a step after which it has not changed, as far as step `known`.
    pub fn get<'a>(
        &self,
        column: u128,
        keys: impl Iterator<Item = (&'a [u8], u32)>,
        (now, known): (u32, u32),
    ) -> Vec<Option<Value>> {
        let columns = self.columns.lock();
        let values = columns.values.get(&column);
        let recall = |(key, changed): (&[u8], u32)| {
            let (sought, value) = values?.get(key)?;
            (changed <= now.min(*sought) && *sought <= known).then(|| value.clone())
        };
        keys.map(recall).collect()
    }

    /// `values` has a row for each key, as of step `now`.
    pub fn put<'a>(&self, column: u128, keys: impl Iterator<Item = &'a [u8]>, values: &ArrayRef, now: u32) {
        let mut columns = self.columns.lock();
        if columns.bytes > ballpark_memory::total() / SHARE_OF_MEMORY {
            *columns = Columns::default();
        }
        columns.bytes += values.get_array_memory_size() + BYTES_AN_ENTRY * values.len();
        let known = columns.values.entry(column).or_default();
        for (row, key) in keys.enumerate() {
            if known.get(key).is_none_or(|(sought, _)| *sought < now) {
                known.insert(key.into(), (now, (values.clone(), row)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int8Array;

    use super::*;

    #[test]
    fn a_value_is_recalled_only_if_its_key_is_known_not_to_have_changed_in_between() {
        let (recalled, key) = (Recalled::default(), &b"key"[..]);
        recalled.put(0, [key].into_iter(), &(Arc::new(Int8Array::from(vec![1])) as ArrayRef), 5);
        let has = |changed, steps| recalled.get(0, [(key, changed)].into_iter(), steps)[0].is_some();
        assert!(has(5, (5, 5)) && has(2, (3, 9)) && has(2, (9, 9)));
        assert!(!has(6, (9, 9)), "it has changed since it was sought");
        assert!(!has(4, (3, 9)), "it has changed since the query's snapshot");
        assert!(!has(2, (3, 4)), "it may have changed in a step that the query has not seen");
    }
}

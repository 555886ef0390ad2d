//! Numbers that were worked out for some rows, kept with those rows and with what filters leave of them.
//!
//! The columns of one partner all go through the slots of one key, which is dearer to decode than any of them is to
//! gather. A filter only notes what it kept, since nothing may ask for the numbers again.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use ballpark_error::Result;
use parking_lot::Mutex;

use super::Rows;
use crate::offsets::kept;

#[derive(Default)]
pub(super) struct Memos(Mutex<Vec<Memo>>);

#[derive(Clone)]
struct Memo {
    name: u64,
    /// How many rows it is for. It is of no use once more have been pushed.
    rows: usize,
    numbers: Arc<Vec<u32>>,
    /// Those that have yet to be applied to the numbers, in order.
    filters: Vec<BooleanBuffer>,
}

impl Clone for Memos {
    fn clone(&self) -> Self {
        Self(self.0.lock().clone().into())
    }
}

impl Memos {
    /// For the rows that a filter has kept, which are so many.
    pub fn filtered(&self, keep: &BooleanBuffer, kept: usize) -> Self {
        let mut memos = self.0.lock().clone();
        memos.retain(|memo| memo.rows == keep.len());
        for memo in memos.iter_mut().filter(|_| kept < keep.len()) {
            memo.rows = kept;
            memo.filters.push(keep.clone());
        }
        Self(memos.into())
    }

    fn get(&self, name: u64, rows: usize) -> Option<Arc<Vec<u32>>> {
        let mut memos = self.0.lock();
        let Memo { numbers, filters, .. } =
            memos.iter_mut().find(|memo| (memo.name, memo.rows) == (name, rows))?;
        for keep in filters.drain(..) {
            *numbers = Arc::new(kept(numbers, &Vec::from_iter(keep.bit_chunks().iter_padded())));
        }
        Some(numbers.clone())
    }
}

impl Rows {
    /// What `make` gives, which is one number for each row. All calls with one name must give a row the same number.
    pub fn memo(&self, name: u64, make: impl FnOnce() -> Result<Vec<u32>>) -> Result<Arc<Vec<u32>>> {
        if let Some(numbers) = self.memos.get(name, self.len) {
            return Ok(numbers);
        }
        let (numbers, mut memos) = (Arc::new(make()?), self.memos.0.lock());
        memos.push(Memo { name, rows: self.len, numbers: numbers.clone(), filters: Vec::new() });
        Ok(numbers)
    }
}

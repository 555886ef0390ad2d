//! Folds over ranges of rows that overlap, as a window's frames do.
//!
//! A range is cut into runs whose lengths are powers of two, as in a segment tree, so that a running aggregate costs the
//! logarithm of its length.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

/// Runs of at least so many rows are kept, for the frames that overlap them.
pub const LEAST_RUN: usize = 32;

/// What some rows come to. The default is that of none.
pub trait Fold: Default {
    fn merge(&mut self, other: &Self);
}

#[derive(Default)]
pub struct Runs<T> {
    /// By first row and length.
    known: RefCell<HashMap<(usize, usize), Rc<T>>>,
}

impl<T: Fold> Runs<T> {
    /// `add_row` must be the same in every call.
    pub fn fold(&self, rows: &Range<usize>, add_row: impl Fn(&mut T, usize)) -> T {
        let mut all = T::default();
        self.add(rows.clone(), &mut all, &add_row);
        all
    }

    fn add(&self, mut rows: Range<usize>, all: &mut T, add_row: &dyn Fn(&mut T, usize)) {
        while !rows.is_empty() {
            let length = 1 << rows.start.trailing_zeros().min(rows.len().ilog2());
            if length >= LEAST_RUN {
                all.merge(&self.run(rows.start, length, add_row));
                rows.start += length;
            } else {
                add_row(all, rows.start);
                rows.start += 1;
            }
        }
    }

    fn run(&self, first: usize, length: usize, add_row: &dyn Fn(&mut T, usize)) -> Rc<T> {
        if let Some(known) = self.known.borrow().get(&(first, length)) {
            return known.clone();
        }
        let (mut run, middle) = (T::default(), first + length / 2);
        self.add(first..middle, &mut run, add_row);
        self.add(middle..first + length, &mut run, add_row);
        self.known.borrow_mut().entry((first, length)).or_insert(Rc::new(run)).clone()
    }
}

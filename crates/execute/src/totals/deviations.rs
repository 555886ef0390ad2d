//! Each group's squared deviations from its mean, for the exact variance of floats. A sum of their squares would lose digits.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, FixedSizeListArray, Float64Array};
use arrow::datatypes::{DataType, Field, Float64Type};
use ballpark_sql::dialect::Spread;
use itertools::izip;

const PARTS: usize = 4;

#[derive(Default)]
pub struct Deviations {
    groups: Vec<Spread>,
}

impl Deviations {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.groups)
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups.resize(groups, Spread::default());
    }

    /// Adds value `i` to the group `groups[i]`, `times[i]` times.
    pub fn add(&mut self, values: &ArrayRef, times: &[i64], groups: &[u32]) {
        for (&value, &times, &group) in izip!(values.as_primitive::<Float64Type>().values(), times, groups) {
            self.groups[group as usize].merge(Spread { count: times as f64, ..Spread::of(value) });
        }
    }

    /// Adds what [`Self::encoded`] gave on another node.
    pub fn merge(&mut self, encoded: &ArrayRef, groups: &[u32]) {
        let parts = encoded.as_fixed_size_list().values().as_primitive::<Float64Type>().values();
        for (&[count, origin, mean, squares], &group) in parts.as_chunks::<PARTS>().0.iter().zip(groups) {
            self.groups[group as usize].merge(Spread { count, origin, mean, squares });
        }
    }

    pub fn encoded(&self) -> ArrayRef {
        let parts = self.groups.iter().flat_map(|it| [it.count, it.origin, it.mean, it.squares]);
        let (field, parts) =
            (Field::new_list_field(DataType::Float64, false), Float64Array::from(Vec::from_iter(parts)));
        Arc::new(FixedSizeListArray::new(field.into(), PARTS as i32, Arc::new(parts), None))
    }

    pub fn squares(&self) -> ArrayRef {
        Arc::new(Float64Array::from_iter_values(self.groups.iter().map(|it| it.squares)))
    }
}

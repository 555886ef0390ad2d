//! Gives each row a small number by its keys, with no hashing, whatever those keys are made of.
//!
//! Each key column is an *axis*, on which a row has a place: the code of a text, or a number's distance from the least.
//! Together the places name a *cell*. Rows of one cell have equal keys.

use std::slice;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int32Type, UInt32Type};
use ballpark_error::Result;
use ballpark_storage::{mapped, test_each, vectorized};

use super::{Keys, spell_out};
use crate::numbers::zero_unless;

/// Keys that have outgrown so many layouts will outgrow the next.
const MOST_LAYOUTS: usize = 16;

pub struct Axes {
    /// For each key, about how many values it has.
    expected: Vec<u64>,
    axes: Vec<Axis>,
    /// How many rows its owner has had, which pay for the cells.
    pub rows: usize,
    /// No new layout is tried before so many rows have come.
    next_try: usize,
    layouts: usize,
}

/// Place zero is NULL's.
struct Axis {
    places: u32,
    kind: Kind,
}

enum Kind {
    /// The codes of this Arrow dictionary.
    Codes(ArrayRef),
    /// Integers of 32 bits, from this one on.
    From(u32),
    /// Any values, in the order in which they were met.
    Met(Box<Keys>),
}

impl Axes {
    pub fn new(expected: Vec<u64>) -> Self {
        Self { expected, axes: Vec::new(), rows: 0, next_try: 0, layouts: 0 }
    }

    /// Each row's cell, unless there is no layout or some row lies outside it.
    pub fn places(&mut self, keys: &[ArrayRef]) -> Result<Option<Vec<u32>>> {
        let (mut cells, mut stride): (Option<Vec<u32>>, u32) = (None, 1);
        for (axis, key) in self.axes.iter_mut().zip(keys) {
            let Some(places) = axis.places(key)? else { return Ok(None) };
            match &mut cells {
                None => cells = Some(places),
                Some(cells) => vectorized(
                    #[inline(always)]
                    || add_times(cells, &places, stride),
                ),
            }
            stride *= axis.places;
        }
        Ok(cells)
    }

    /// Gives up its layout for one that suits these keys. Returns how many cells that has, or `None` if it is left with no layout.
    pub fn lay_out(&mut self, keys: &[ArrayRef], most_cells: usize) -> Result<Option<usize>> {
        let before = std::mem::take(&mut self.axes);
        if keys.is_empty() || self.rows < self.next_try || self.layouts == MOST_LAYOUTS {
            return Ok(None);
        }
        let (mut before, mut axes) = (before.into_iter(), Vec::new());
        for (at, key) in keys.iter().enumerate() {
            axes.push(Axis::suiting(key, self.expected.get(at).copied().unwrap_or(0), before.next())?);
        }
        let cells = axes.iter().fold(1_usize, |cells, axis| cells.saturating_mul(axis.places as usize));
        // The dictionary is as quick as an axis that only asks another.
        let gains = !matches!(axes[..], [Axis { kind: Kind::Met(_), .. }]);
        if !gains || cells > most_cells {
            self.next_try = 2 * self.rows;
            return Ok(None);
        }
        (self.axes, self.layouts) = (axes, self.layouts + 1);
        Ok(Some(cells))
    }

    /// The keys of some cells, which are of these types.
    pub fn keys_of(&self, cells: &[u32], types: &[DataType]) -> Result<Vec<ArrayRef>> {
        let (mut keys, mut stride) = (Vec::new(), 1);
        for (axis, of) in self.axes.iter().zip(types) {
            let places = mapped(cells, |cell| cell / stride % axis.places);
            let nulls = NullBuffer::new(test_each(&places, |place| place > 0));
            let numbers = UInt32Array::new(
                mapped(&places, |place| place.saturating_sub(1)).into(),
                Some(nulls).filter(|it| it.null_count() > 0),
            );
            keys.push(match &axis.kind {
                Kind::Codes(texts) => spell_out(texts, &numbers)?,
                Kind::From(first) => {
                    cast(&numbers.unary::<_, Int32Type>(|it| it.wrapping_add(*first) as i32), of)?
                }
                Kind::Met(met) => spell_out(&met.columns()?[0], &numbers)?,
            });
            stride *= axis.places;
        }
        Ok(keys)
    }
}

impl Axis {
    /// One that has room for these values, and for those of the axis before it.
    fn suiting(key: &ArrayRef, expected: u64, before: Option<Self>) -> Result<Self> {
        let axis = |places: u64, kind| Self {
            places: places.saturating_add(1).try_into().unwrap_or(u32::MAX),
            kind,
        };
        if let Some(coded) = key.as_dictionary_opt::<UInt32Type>() {
            return Ok(axis(coded.values().len() as u64, Kind::Codes(coded.values().clone())));
        }
        let mut met = match before {
            Some(Self { kind: Kind::Met(met), .. }) => met,
            _ => {
                let ends = before.iter().flat_map(|before| match before.kind {
                    Kind::From(first) => vec![first, first.wrapping_add(before.places - 2)],
                    _ => Vec::new(),
                });
                let values = integers(key).unwrap_or_default();
                let valid = (0..values.len()).filter(|&row| key.is_valid(row)).map(|row| values[row]);
                let all = valid.chain(ends).map(|value| i64::from(value as i32));
                if let (Some(least), Some(greatest)) = (all.clone().min(), all.max())
                    && greatest.abs_diff(least) <= expected.saturating_mul(2).max(16)
                {
                    let margin = greatest.abs_diff(least) / 16 + 1;
                    let first = (least - margin as i64) as u32;
                    return Ok(axis(greatest.abs_diff(least) + 2 * margin + 1, Kind::From(first)));
                }
                Box::new(Keys::new(vec![key.data_type().clone()]))
            }
        };
        met.intern(slice::from_ref(key), key.len())?;
        let count = met.len() as u64;
        Ok(axis(if count <= expected { expected.min(16 * count) + 1 } else { 2 * count }, Kind::Met(met)))
    }

    /// Each row's place, unless one of them has none.
    fn places(&mut self, key: &ArrayRef) -> Result<Option<Vec<u32>>> {
        let (numbers, first) = match (&mut self.kind, key.as_dictionary_opt::<UInt32Type>()) {
            (Kind::Codes(texts), Some(coded)) if Arc::ptr_eq(texts, coded.values()) => {
                (coded.keys().values().clone(), 0)
            }
            (Kind::From(first), None) if let Some(values) = integers(key) => (values, *first),
            (Kind::Met(met), _) => (met.intern(slice::from_ref(key), key.len())?.0.into(), 0),
            _ => return Ok(None),
        };
        // A number that lies before the first wraps round, and must not land on NULL's place.
        let mut places = mapped(&numbers, move |number| number.wrapping_sub(first).saturating_add(1));
        if let Some(nulls) = key.nulls() {
            places = zero_unless(places, nulls.inner());
        }
        let greatest = vectorized(
            #[inline(always)]
            || places.iter().fold(0, |most, &place| place.max(most)),
        );
        Ok((greatest < self.places).then_some(places))
    }
}

#[inline(always)]
fn add_times(cells: &mut [u32], places: &[u32], stride: u32) {
    for (cell, place) in cells.iter_mut().zip(places) {
        *cell += place * stride;
    }
}

/// The bits of integers, dates or booleans that fit in 32.
fn integers(key: &ArrayRef) -> Option<ScalarBuffer<u32>> {
    use arrow::datatypes::{Date32Type, Int8Type, Int16Type};
    let bits = |values: &ScalarBuffer<i32>| ScalarBuffer::from(values.inner().clone());
    Some(match key.data_type() {
        DataType::Int32 => bits(key.as_primitive::<Int32Type>().values()),
        DataType::Date32 => bits(key.as_primitive::<Date32Type>().values()),
        DataType::Int16 => mapped(key.as_primitive::<Int16Type>().values(), |value| value as u32).into(),
        DataType::Int8 => mapped(key.as_primitive::<Int8Type>().values(), |value| value as u32).into(),
        DataType::Boolean => zero_unless(vec![1; key.len()], key.as_boolean().values()).into(),
        _ => return None,
    })
}

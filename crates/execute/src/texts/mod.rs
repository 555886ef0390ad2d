//! Filters and groups texts by their codes, so that each distinct text is compared or hashed once in a task.
//!
//! ```text
//! shared      one set of codes for all of a worker's segments of a column
//! computed    codes for a text that is computed from one column, such as the name of a band
//! ```
//!
//! A coded column travels through the steps as an Arrow dictionary, which is [narrower](ballpark_sql::widen) than its
//! declared type. Rows whose segment has no shared codes come as plain texts, in the same task.

mod computed;
mod shared;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{Filter, Step};
use ballpark_storage::{Rows, mapped};
use hashbrown::HashMap;
use parking_lot::Mutex;

pub use self::computed::ComputedText;
use self::shared::Codes;
use crate::lineage::stored_column;
use crate::{Program, Segments, Stop};

/// A test of a column with no more entries than this is put to each segment's own dictionary.
const FEW_ENTRIES: usize = 32;

/// The shared codes of those of the driver's columns that one task groups or filters by.
pub struct Texts {
    pub input: usize,
    columns: HashMap<usize, Codes>,
    /// For each filter of the driver's scan.
    pub verdicts: Vec<Verdicts>,
}

/// What one test has said so far of each of a column's shared codes, and last of NULL.
#[derive(Default)]
pub struct Verdicts(Mutex<Vec<Option<bool>>>);

impl Texts {
    /// For a task that will read this share of the rows of its segments.
    pub fn new(program: &Program, segments: &Segments, share: f64, stop: Stop) -> Result<Self> {
        let recipe = program.recipe();
        let (input, filters) = (recipe.rows.driver(), driver_filters(&recipe.rows));
        let has_many =
            |column| segments[input].iter().any(|it| it.dictionary_len(column) > Some(FEW_ENTRIES));
        let tested = filters.iter().filter_map(|filter| match filter {
            Filter::Predicate(test) if let &[column] = test.columns() => has_many(column).then_some(column),
            _ => None,
        });
        let (table, mut columns) = (&recipe.inputs[input], HashMap::new());
        for column in
            recipe.groups.iter().filter_map(|key| stored_column(recipe, &recipe.rows, key)).chain(tested)
        {
            if table.types[column] == DataType::Utf8View && !columns.contains_key(&column) {
                let name = (table.edition.table, column);
                columns
                    .insert(column, Codes::of(&program.remembered, name, (&segments[input], share), stop)?);
            }
        }
        Ok(Self { input, columns, verdicts: filters.iter().map(|_| Verdicts::default()).collect() })
    }

    /// A column as an Arrow dictionary, if all these rows have shared codes.
    pub fn read(&self, rows: &Rows, column: usize) -> Result<Option<ArrayRef>> {
        self.columns.get(&column).map_or(Ok(None), |codes| codes.array(rows))
    }
}

/// The rows whose text passes a test that depends on nothing else. The verdicts must be those of this test.
pub fn matching(
    rows: &Rows,
    column: usize,
    known: Option<(&Texts, &Verdicts)>,
    test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
) -> Result<Rows> {
    if let Some((texts, verdicts)) = known
        && let Some(shared) = texts.columns.get(&column).filter(|it| it.texts.len() > FEW_ENTRIES)
        && let Some(codes) = shared.read(rows)?
    {
        return Ok(rows.filter(&verdicts.of(&codes, &shared.texts, test)?));
    }
    rows.matching(column, test)
}

impl Verdicts {
    /// Only texts that some row has are tested, since the test may fail on others.
    fn of(
        &self,
        codes: &UInt32Array,
        texts: &ArrayRef,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<BooleanBuffer> {
        let (mut known, null) = (self.0.lock(), texts.len() as u32);
        known.resize(texts.len() + 1, None);
        let codes = match codes.nulls() {
            Some(_) => codes.iter().map(|code| code.unwrap_or(null)).collect(),
            None => codes.values().clone(),
        };
        let so_far = &known[..];
        let mut passes = mapped(&codes, move |code| so_far[code as usize]);
        if passes.iter().fold(false, |any, verdict| any | verdict.is_none()) {
            let untested = Vec::from_iter((0..codes.len()).filter(|&row| passes[row].is_none()));
            let theirs: UInt32Array =
                untested.iter().map(|&row| Some(codes[row]).filter(|&code| code != null)).collect();
            for (row, verdict) in untested.into_iter().zip(&test(take(texts, &theirs, None)?)?) {
                (passes[row], known[codes[row] as usize]) = (Some(verdict), Some(verdict));
            }
        }
        Ok(BooleanBuffer::collect_bool(passes.len(), |row| passes[row] == Some(true)))
    }
}

fn driver_filters(step: &Step) -> &[Filter] {
    match step {
        Step::Scan { filters, .. } => filters,
        Step::Filter { input, .. } | Step::Fold { input, .. } => driver_filters(input),
        Step::Join(join) => driver_filters(&join.left),
    }
}

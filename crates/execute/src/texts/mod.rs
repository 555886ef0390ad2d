//! Filters and groups texts by their codes, so that each distinct text is compared or hashed once in a task.
//!
//! ```text
//! shared      one set of codes for all of a worker's segments of a column
//! computed    codes for a text that is computed from one column, such as the name of a band
//! located     the codes of the few texts that a focus names
//! ```
//!
//! A coded column travels through the steps as an Arrow dictionary, which is [narrower](ballpark_sql::widen) than its
//! declared type. Rows whose segment has no shared codes come as plain texts, in the same task.

mod computed;
mod located;
mod shared;

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::Filter;
use ballpark_sql::Scalar;
use ballpark_storage::{Rows, Segment, mapped, test_each};
use hashbrown::HashMap;

pub use self::computed::ComputedText;
pub use self::located::Located;
use self::shared::{Codes, derived_texts};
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

/// What one test has said so far.
#[derive(Default)]
pub struct Verdicts {
    of_task: VerdictTable,
    /// A partner may have more texts than one task reads rows, so the tasks of a query test each of those once between them.
    of_query: Option<Arc<VerdictTable>>,
}

/// The texts that it was first asked about, with a verdict for each, and last one for NULL.
#[derive(Default)]
pub struct VerdictTable(OnceLock<(Weak<dyn Array>, Vec<AtomicU8>)>);

const UNTESTED: u8 = 0;
const FAILS: u8 = 1;
const PASSES: u8 = 2;

impl Texts {
    /// For a task that will read this share of the rows of its segments.
    pub fn new(program: &Program, segments: &Segments, share: f64, stop: Stop) -> Result<Self> {
        let worker_plan = program.worker_plan();
        let (input, filters) = (worker_plan.rows.driver(), worker_plan.rows.driver_filters());
        let has_many = |column| {
            let mut each = segments[input].iter();
            each.any(|it| {
                it.dictionary_len(column) > Some(FEW_ENTRIES) || derived_texts(it, column).is_some()
            })
        };
        let tested = filters.iter().filter_map(|filter| match filter {
            Filter::Predicate(test) if let &[column] = test.columns() => has_many(column).then_some(column),
            _ => None,
        });
        let (table, mut columns) = (&worker_plan.inputs[input], HashMap::new());
        // A text that is computed from one other is looked up by that one's codes.
        let grouped = worker_plan.groups.iter().filter_map(|key| match *key.columns() {
            [at] if key.data_type().is_string() => {
                stored_column(worker_plan, &worker_plan.rows, &Scalar::column(at, DataType::Utf8View))
            }
            _ => None,
        });
        for column in grouped.chain(tested) {
            if table.types[column] == DataType::Utf8View && !columns.contains_key(&column) {
                let name = (table.edition.table, column);
                let ordered = segments[input].iter().filter_map(|it| Some(&it.by_value()?.rows));
                let all = Vec::from_iter(segments[input].iter().chain(ordered).cloned());
                columns.insert(column, Codes::of(&program.remembered, name, (&all, share), stop)?);
            }
        }
        let verdicts = program
            .verdicts
            .iter()
            .map(|it| Verdicts { of_task: VerdictTable::default(), of_query: Some(it.clone()) });
        Ok(Self { input, columns, verdicts: verdicts.collect() })
    }

    /// What the shared codes of a column stand for, if it has any.
    pub fn of(&self, column: usize) -> Option<&ArrayRef> {
        self.columns.get(&column).map(|codes| &codes.texts)
    }

    /// Whether a segment's codes are the shared ones, or have a [translation](Self::translation).
    pub fn are_coded_in(&self, column: usize, segment: &Segment) -> bool {
        match segment.derived(column) {
            Some(derived) => {
                derived.texts().zip(self.of(column)).is_some_and(|(own, shared)| Arc::ptr_eq(own, shared))
            }
            None => self.translation(column, segment).is_some(),
        }
    }

    /// The shared code of each entry of a segment's own dictionary.
    pub fn translation(&self, column: usize, segment: &Segment) -> Option<&[u32]> {
        self.columns.get(&column)?.translation(segment).filter(|_| segment.derived(column).is_none())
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
        && let Some(shared) =
            texts.columns.get(&column).filter(|it| it.texts.len() > FEW_ENTRIES || it.is_derived)
        && let Some(codes) = shared.read(rows)?
        && let Some(passes) = verdicts.of_task.of(&codes, &shared.texts, &test)?
    {
        return Ok(rows.filter(&passes));
    }
    if let Some((_, Verdicts { of_query: Some(verdicts), .. })) = known
        && let Some(texts) = rows.segments().next().and_then(|(segment, _)| segment.derived(column)?.texts())
        && let Some(codes) = rows.derived_codes(column, texts)?
        && let Some(passes) = verdicts.of(&codes, texts, &test)?
    {
        return Ok(rows.filter(&passes));
    }
    rows.matching(column, test)
}

impl VerdictTable {
    /// Only texts that some row has are tested, since the test may fail on others. It gives `None` if it is of other texts.
    fn of(
        &self,
        codes: &UInt32Array,
        texts: &ArrayRef,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<Option<BooleanBuffer>> {
        let null = texts.len() as u32;
        let (own, known) =
            self.0.get_or_init(|| (Arc::downgrade(texts), (0..=null).map(|_| UNTESTED.into()).collect()));
        if !std::ptr::addr_eq(own.as_ptr(), Arc::as_ptr(texts)) {
            return Ok(None);
        }
        let codes = match codes.nulls() {
            Some(nulls) => {
                let mut codes = codes.values().to_vec();
                (!nulls.inner()).set_indices().for_each(|row| codes[row] = null);
                codes.into()
            }
            None => codes.values().clone(),
        };
        let so_far = &known[..];
        let mut passes = mapped(&codes, move |code| so_far[code as usize].load(Relaxed));
        if passes.iter().fold(false, |any, verdict| any | (*verdict == UNTESTED)) {
            let untested = Vec::from_iter((0..codes.len()).filter(|&row| passes[row] == UNTESTED));
            let theirs: UInt32Array =
                untested.iter().map(|&row| Some(codes[row]).filter(|&code| code != null)).collect();
            for (row, verdict) in untested.into_iter().zip(&test(take(texts, &theirs, None)?)?) {
                passes[row] = if verdict { PASSES } else { FAILS };
                known[codes[row] as usize].store(passes[row], Relaxed);
            }
        }
        Ok(Some(test_each(&passes, |verdict| verdict == PASSES)))
    }
}

//! The partners that one worker holds, and the widening of a task's segments by them.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use ballpark_execute::{Remembered, Segments, digest};
use ballpark_plan::{JoinedColumn, Widening};
use ballpark_scheduler::interest::Interest;
use ballpark_scheduler::pool::blocking;
use ballpark_sql::Input;
use ballpark_storage::{Bulk, ColumnSource, ColumnStats, Segment};
use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::arrivals::ColumnContent;
use crate::by_row::ByRow;
use crate::joined::Joined;
use crate::keys::KeyColumns;
use crate::outliers::Watch;
use crate::partner::Partner;
use crate::route::{Root, Route};

/// What a row's key takes at least, if it is an integer and if it has to be hashed.
const SLOT_BYTES: f64 = 4.0;
const HASHED_KEY_BYTES: f64 = 32.0;
/// Arrays of so many bytes are soon built again.
const ALWAYS_TRIED: usize = 16 << 20;

/// All that it holds can be made again, and what was used longest ago goes first. Its clones share it.
#[derive(Clone)]
pub struct Partners {
    arrays: Remembered,
    /// What belongs to the joining segments. It grows with those, and must not crowd out the arrays.
    indexes: Remembered,
    /// Codes in the order of those segments' rows. They only save time, so they crowd out nothing else.
    by_row: Arc<ByRow>,
    array_bytes: usize,
    /// A build outlives the task that began it, since the query's next task, or another query's, would only begin it again.
    interest: Interest,
}

/// The joined columns of one query, which its later tasks find here whatever has been evicted meanwhile.
///
/// No budget counts what is only pinned, and a worker is not told when a query ends. So it has to release them.
#[derive(Default)]
pub struct Pinned {
    columns: Mutex<HashMap<u128, Arc<[Joined]>>>,
    was_asked_for: AtomicBool,
}

/// The joined columns of one task.
pub struct TaskColumns(Vec<Arc<Joined>>);

impl TaskColumns {
    pub fn sources(&self) -> impl Iterator<Item = ColumnSource> {
        self.0.iter().map(|joined| ColumnSource::Derived(joined.clone()))
    }
}

impl Pinned {
    pub fn is_empty(&self) -> bool {
        self.columns.lock().is_empty()
    }

    /// Returns whether it had any. A task that is reading keeps its own, and a later one has them made again.
    pub fn release(&self) -> bool {
        let released = std::mem::take(&mut *self.columns.lock());
        !released.is_empty()
    }

    /// Releases them unless a task has asked for them since the last such call.
    pub fn release_if_idle(&self) {
        if !self.was_asked_for.swap(false, Relaxed) {
            self.release();
        }
    }
}

impl Partners {
    /// The codes that are kept by row take a quarter as much again, and then go to nameless files in this folder.
    pub fn within(bytes: usize, folder: &Path) -> Self {
        Self::with_codes_within(bytes, bytes / 4, folder)
    }

    pub fn with_codes_within(bytes: usize, code_bytes: usize, folder: &Path) -> Self {
        let (array_bytes, interest) = (bytes / 3 * 2, Interest::default());
        Self {
            arrays: Remembered::within(array_bytes),
            indexes: Remembered::within(bytes / 3),
            by_row: ByRow::within(code_bytes, folder.into()).into(),
            array_bytes,
            interest,
        }
    }

    pub fn clear(&self) {
        self.arrays.clear();
        self.indexes.clear();
        self.by_row.clear();
    }

    pub fn tidy(&self) {
        self.arrays.tidy();
        self.indexes.tidy();
        self.by_row.tidy();
    }

    /// The segments of a widening's input, with its joined columns after their own. `segments` has all those of each
    /// partner. What is lacking is made on other threads, and is kept even if the caller does not wait for it.
    pub async fn widen(
        &self,
        inputs: &[Input],
        widening: &Widening,
        segments: &Segments,
        pinned: &Pinned,
        wishes_last: Duration,
    ) -> Result<Vec<Arc<Segment>>> {
        let columns = self.columns(inputs, widening, segments, pinned).await?;
        let widened =
            segments[widening.input].iter().map(|it| Arc::new(it.widened(columns.sources()))).collect_vec();
        self.find_codes(&columns, &widened, wishes_last);
        Ok(widened)
    }

    /// Gives a task's columns the codes that are kept for its widened segments, and wishes for those that should be.
    pub fn find_codes(&self, columns: &TaskColumns, widened: &[Arc<Segment>], wishes_last: Duration) {
        for joined in &columns.0 {
            joined.kept.get_or_init(|| self.by_row.find(&joined.by_row, widened, wishes_last));
        }
    }

    pub fn has_wishes(&self) -> bool {
        self.by_row.has_wishes()
    }

    /// The work of making the codes of one segment, unless no wish is left. If it is told to stop, the wish stays.
    pub fn next_wish(&self) -> Option<impl FnOnce() -> Result<()> + use<>> {
        let (by_row, wish) = (self.by_row.clone(), self.by_row.next_wish()?);
        Some(move || by_row.grant(wish))
    }

    /// A widening's joined columns by themselves.
    pub async fn columns(
        &self,
        inputs: &[Input],
        widening: &Widening,
        segments: &Segments,
        pinned: &Pinned,
    ) -> Result<TaskColumns> {
        let request = Request::new(inputs, widening);
        let name = request.digest(segments);
        let known = pinned.columns.lock().get(&name).cloned();
        let columns = match known {
            Some(columns) => columns,
            None => {
                let (partners, of_partners) = (self.clone(), request.segments(segments));
                request.require_room(&of_partners, self.array_bytes)?;
                let made =
                    self.interest.adopt(blocking(move || request.columns(&partners, &of_partners))).await?;
                pinned.columns.lock().entry(name).or_insert(made).clone()
            }
        };
        pinned.was_asked_for.store(true, Relaxed);
        Ok(TaskColumns(columns.iter().cloned().map(Arc::new).collect()))
    }
}

/// All that a widening's columns depend on.
struct Request {
    joins: Vec<Join>,
    columns: Vec<(JoinedColumn, DataType)>,
}

struct Join {
    parent: Option<usize>,
    parent_key: KeyColumns,
    input: usize,
    table: u64,
    key: KeyColumns,
    repeated: Error,
}

/// A partner, and the way to it.
struct Reached {
    partner: Partner,
    route: Arc<Route>,
    /// Of the route, for all its versions, on this worker.
    name: u128,
    /// Of the route, on any worker.
    version: u128,
}

impl Request {
    fn new(inputs: &[Input], widening: &Widening) -> Self {
        let typed = |input: usize, columns: &[usize]| {
            KeyColumns(columns.iter().map(|&at| (at, inputs[input].types[at].clone())).collect())
        };
        let mut joins: Vec<Join> = Vec::new();
        for edge in &widening.edges {
            let parent = edge.parent.map(|parent| &joins[parent]);
            let parent_key = typed(parent.map_or(widening.input, |parent| parent.input), &edge.parent_keys);
            let (input, key) = (edge.partner, typed(edge.partner, &edge.partner_keys));
            let (table, repeated) = (inputs[input].edition.table, edge.repeated_key(inputs));
            joins.push(Join { parent: edge.parent, parent_key, input, table, key, repeated });
        }
        let typed = |joined: &JoinedColumn| {
            let types = &inputs[joins[joined.edge].input].types;
            (joined.clone(), joined.column.map_or(DataType::Int8, |at| types[at].clone()))
        };
        Self { columns: widening.columns.iter().map(typed).collect(), joins }
    }

    /// Tells apart the requests of one query, in which a table's columns do not change.
    fn digest(&self, segments: &Segments) -> u128 {
        let join = |Join { parent, parent_key, input, key, table: _, repeated: _ }: &Join| {
            let versions = segments[*input].iter().map(|segment| digest(segment.version()));
            digest((parent, parent_key, key, versions.fold(0, u128::wrapping_add)))
        };
        let column = |(JoinedColumn { edge, column, bulk }, of): &(JoinedColumn, DataType)| {
            digest((edge, column, of, ends(*bulk)))
        };
        digest((self.joins.iter().map(join).collect_vec(), self.columns.iter().map(column).collect_vec()))
    }

    /// Arrays that the cache could not keep together would be built again by every query.
    fn require_room(&self, segments: &Segments, room: usize) -> Result<()> {
        let bytes = |(at, join): (usize, &Join)| {
            let stored = self.columns.iter().filter(|(it, _)| it.edge == at).filter_map(|(it, _)| it.column);
            let links = self.joins.iter().filter(|it| it.parent == Some(at)).count() as f64;
            let key = if join.key.integer().is_some() { SLOT_BYTES } else { HASHED_KEY_BYTES };
            let of_segment = |segment: &Arc<Segment>| {
                let codes = stored.clone().map(|at| f64::from(segment.stats(at).value_bytes).max(1.0));
                segment.info().stored_rows as f64 * (key + links * SLOT_BYTES + codes.sum::<f64>())
            };
            segments[at].iter().map(of_segment).sum::<f64>()
        };
        match self.joins.iter().enumerate().map(bytes).sum::<f64>() <= room.max(ALWAYS_TRIED) as f64 {
            true => Ok(()),
            false => {
                Err(Error::user(Code::TooLarge, "a query's joined columns are too large for this worker"))
            }
        }
    }

    /// Those of each join's partner.
    fn segments(&self, all: &Segments) -> Segments {
        self.joins.iter().map(|join| all[join.input].clone()).collect()
    }

    fn columns(
        &self,
        Partners { arrays, indexes, by_row, .. }: &Partners,
        segments: &Segments,
    ) -> Result<Arc<[Joined]>> {
        ballpark_memory::begin_work();
        let mut reached: Vec<Reached> = Vec::new();
        for (join, segments) in self.joins.iter().zip(segments) {
            let partner = Partner::open(arrays, (join.table, &join.key), segments, join.repeated.clone())?;
            let (key, space) = (join.parent_key.clone(), partner.space.clone());
            reached.push(match join.parent.map(|parent| &reached[parent]) {
                Some(parent) => {
                    let link = ColumnContent::Link(key, space);
                    Reached {
                        route: parent.route.through(parent.partner.column(arrays, &link)?),
                        name: digest((parent.name, parent.partner.name_of(&link))),
                        version: digest((parent.version, parent.partner.version_of(&link))),
                        partner,
                    }
                }
                None => {
                    let (name, version) = (space.id, digest(&key));
                    Reached {
                        route: Route::from(Root::new(key, space, indexes.clone())),
                        name,
                        version,
                        partner,
                    }
                }
            });
        }
        let column = |(joined, of): &(JoinedColumn, DataType)| {
            let Reached { partner, route, name, version } = &reached[joined.edge];
            let source =
                joined.column.map_or(ColumnContent::Flag, |at| ColumnContent::Stored(at, of.clone()));
            let column = partner.column(arrays, &source)?;
            let watch = |ordinary| -> Result<_> {
                let name = ("watch", name, partner.name_of(&source));
                let watch = arrays.get_or_share(&name, || Ok(Watch::default()))?;
                let sought = watch.sought(route, (&column, of), ordinary);
                arrays.put(name, watch.clone(), watch.bytes());
                Ok(sought)
            };
            let ordinary =
                joined.bulk.filter(|bulk| !bulk.ordinary.covers(bulk.all)).map(|bulk| bulk.ordinary);
            Ok(Joined {
                by_row: by_row.version(
                    digest((name, partner.name_of(&source))),
                    route.clone(),
                    column.clone(),
                ),
                kept: OnceLock::new(),
                sought: ordinary.map(watch).transpose()?.map(Arc::new),
                stats: stats_of(joined, &segments[joined.edge]),
                version: digest((version, partner.version_of(&source), ends(joined.bulk))),
                route: route.clone(),
                data_type: of.clone(),
                column,
            })
        };
        self.columns.iter().map(column).collect()
    }
}

fn ends(bulk: Option<Bulk>) -> Option<[[u64; 3]; 2]> {
    bulk.map(|it| {
        [it.ordinary, it.all].map(|span| [span.low, span.high, span.nearest_zero].map(f64::to_bits))
    })
}

/// Any row may lack its partner, so there may always be NULLs.
fn stats_of(joined: &JoinedColumn, partner: &[Arc<Segment>]) -> ColumnStats {
    let unknown = ColumnStats { nulls: 1, bulk: joined.bulk, ..ColumnStats::default() };
    let Some(column) = joined.column else {
        return ColumnStats { range: Some((1, 1)), distinct: 1, ..unknown };
    };
    let each = || partner.iter().map(|segment| segment.stats(column));
    ColumnStats {
        range: each().filter_map(|stats| stats.range).flat_map(<[i64; 2]>::from).minmax().into_option(),
        distinct: each().map(|stats| stats.distinct).max().unwrap_or(0),
        longest_text: each().map(|stats| stats.longest_text).max().unwrap_or(0),
        value_bytes: each().map(|stats| stats.value_bytes).fold(0.0, f32::max),
        ..unknown
    }
}

//! The way from one state of a table back to an earlier one.
//!
//! Two deltas in a row make one, in which a segment that came and went between them has no place. So the files that
//! compaction passes through are not kept, and forgetting a version frees those that only it had.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_storage::{DistinctSketch, SegmentId};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::{Definition, MaskFiles, Provenance, Stored, Table};

/// What a record that has no statistics weighs in a checkpoint, as a share of a segment.
const LIGHT: f64 = 0.125;
/// A segment has statistics for each column, and weighs as more than one if they take more than this.
pub(super) const USUAL_BYTES: f64 = 8192.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Delta {
    segments: OrdMap<SegmentId, Was>,
    /// The version that each loaded file had, or `None` if it had not been loaded.
    files: OrdMap<String, Option<String>>,
    digest: u128,
    mark: u64,
    /// Absent if the later state has the same columns, and sketches that cover these rows too.
    shape: Option<Arc<Shape>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Shape {
    definition: Definition,
    distinct: Vec<DistinctSketch>,
}

/// What a segment was in the earlier state. The later one has it, unless it is `Gone`.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Was {
    Absent,
    Masked(MaskFiles),
    /// It had other columns, or has been away meanwhile.
    Other(Arc<Stored>),
    Gone(Arc<Stored>),
}

#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    /// In the catalog, counted in segments.
    pub weight: f64,
    /// On the disks, in one copy.
    pub bytes: f64,
}

impl Was {
    /// `None` if it is in neither end.
    fn before(&self, later: &Self) -> Option<Self> {
        let masked =
            |stored: &Stored, mask: &MaskFiles| Stored { mask: mask.clone(), ..stored.clone() }.into();
        Some(match (self, later) {
            (Self::Absent, Self::Gone(_)) => return None,
            (Self::Masked(mask), Self::Gone(stored)) => Self::Gone(masked(stored, mask)),
            (Self::Masked(mask), Self::Other(stored)) => Self::Other(masked(stored, mask)),
            (Self::Other(stored), Self::Gone(last)) => {
                Self::Gone(Stored { holders: last.holders.clone(), ..Stored::clone(stored) }.into())
            }
            (Self::Gone(stored), _) => Self::Other(stored.clone()),
            _ => self.clone(),
        })
    }

    fn mask(&self) -> Option<&MaskFiles> {
        match self {
            Self::Absent => None,
            Self::Masked(mask) => Some(mask),
            Self::Other(stored) | Self::Gone(stored) => Some(&stored.mask),
        }
    }
}

impl Delta {
    /// With the number of live rows that have left their segments, or have left with them. `None` is a table that has been dropped.
    pub fn between(earlier: Option<&Table>, later: Option<&Table>) -> (Self, u64) {
        let (mut segments, mut removed_rows) = (OrdMap::new(), 0);
        for old in unshared(earlier, later) {
            let new = later.and_then(|table| table.segments.get(old.info.id));
            removed_rows += old.live_rows().saturating_sub(new.map_or(0, |new| new.live_rows()));
            let was = match new {
                None => Was::Gone(old.clone()),
                Some(new) if new.info.columns != old.info.columns => Was::Other(old.clone()),
                Some(new) if new.version() != old.version() => Was::Masked(old.mask.clone()),
                Some(_) => continue,
            };
            segments.insert(old.info.id, was);
        }
        let is_new = |id: &SegmentId| earlier.is_none_or(|table| table.segments.get(*id).is_none());
        let new = unshared(later, earlier).map(|stored| stored.info.id).filter(is_new);
        segments.extend(new.map(|id| (id, Was::Absent)));

        let none = Provenance::default();
        let [old, new] = [earlier, later].map(|table| table.map_or(&none, |table| &table.provenance));
        let files = old.files.diff(&new.files).map(|item| match item {
            DiffItem::Add(name, _) => (name.clone(), None),
            DiffItem::Update { old: (name, version), .. } | DiffItem::Remove(name, version) => {
                (name.clone(), Some(version.clone()))
            }
        });
        let keeps_shape = |old: &Table, new: &Table| {
            old.definition() == new.definition() && (old.rows() == 0 || removed_rows < old.rows())
        };
        let shape = earlier.filter(|old| later.is_none_or(|new| !keeps_shape(old, new)));
        let shape =
            shape.map(|old| Shape { definition: old.definition(), distinct: old.distinct.clone() }.into());
        let mark = earlier.map_or(0, |table| table.last_loads[0]);
        (Self { segments, files: files.collect(), digest: old.digest, mark, shape }, removed_rows)
    }

    /// From now on it leads back from where `later` begins, which ends where this one began.
    pub fn begin_after(&mut self, later: &Self) {
        for (&id, was) in &later.segments {
            match self.segments.get(&id).map_or_else(|| Some(was.clone()), |own| own.before(was)) {
                Some(was) => self.segments.insert(id, was),
                None => self.segments.remove(&id),
            };
        }
        for (name, version) in &later.files {
            self.files.entry(name.clone()).or_insert_with(|| version.clone());
        }
        if self.shape.is_none() {
            self.shape.clone_from(&later.shape);
        }
    }

    /// The earlier state, under this id. A delta from a table that has been dropped has a shape.
    pub fn applied_to(&self, later: Option<&Table>, id: u64) -> Option<Table> {
        let mut table = match (later, &self.shape) {
            (Some(later), None) => Table { id, ..later.clone() },
            (_, Some(shape)) => {
                let empty = Table::new(id, shape.definition.clone());
                let Table { segments, provenance, .. } = later.unwrap_or(&empty).clone();
                Table { segments, provenance, distinct: shape.distinct.clone(), ..empty }
            }
            (None, None) => return None,
        };
        for (&id, was) in &self.segments {
            match was {
                Was::Masked(mask) => table.segments.set_mask(id, mask.clone()),
                _ => table.segments.remove(id),
            }
        }
        let mut returning = Vec::from_iter(self.segments.values().filter_map(|was| match was {
            Was::Other(stored) | Was::Gone(stored) => Some(stored.clone()),
            _ => None,
        }));
        // Neighbours in time are pruned together.
        returning.sort_by_cached_key(|stored| table.time_column.map(|at| stored.info.columns.of(at).range));
        table.segments.extend(returning);
        let provenance = Arc::make_mut(&mut table.provenance);
        provenance.digest = self.digest;
        for (name, version) in &self.files {
            match version {
                Some(version) => provenance.files.insert(name.clone(), version.clone()),
                None => provenance.files.remove(name),
            };
        }
        table.last_loads = Default::default();
        table.last_loads[0] = self.mark;
        Some(table)
    }

    pub fn definition(&self) -> Option<&Definition> {
        Some(&self.shape.as_ref()?.definition)
    }

    /// Those that the earlier state reads, and the later one may not.
    pub fn files(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.segments.values().flat_map(|was| {
            let own = if let Was::Gone(stored) = was { Some(stored) } else { None };
            own.into_iter().chain(was.mask().into_iter().flat_map(MaskFiles::files).map(|(file, _)| file))
        })
    }

    /// Given the segments of the later state that need such a file, leaves those of the earlier state that do.
    pub fn trace_need(&self, needy: &mut HashSet<SegmentId>, is_such: impl Fn(SegmentId) -> bool) {
        for (&id, was) in &self.segments {
            let needs =
                |mask: &MaskFiles| is_such(id) || mask.files().iter().any(|(it, _)| is_such(it.info.id));
            _ = if was.mask().is_some_and(needs) { needy.insert(id) } else { needy.remove(&id) };
        }
    }

    /// A mask file that several deltas list is counted in each.
    pub fn cost(&self) -> Cost {
        let weight = |was: &Was| {
            let own = match was {
                Was::Other(stored) | Was::Gone(stored) => {
                    let bytes = postcard::serialize_with_flavor(&stored.info.columns, Size::default());
                    (bytes.unwrap_or(0) as f64 / USUAL_BYTES).max(1.0)
                }
                _ => LIGHT,
            };
            own + LIGHT * was.mask().map_or(0, |mask| mask.files().len()) as f64
        };
        let own = LIGHT * (1 + self.files.len()) as f64 + f64::from(self.shape.is_some());
        let mut seen = HashSet::new();
        let files = self.files().filter(|file| seen.insert(file.info.id));
        Cost {
            weight: own + self.segments.values().map(weight).sum::<f64>(),
            bytes: files.map(|file| file.info.bytes as f64).sum(),
        }
    }
}

/// The segments of those of a table's lists that the other does not share with it. A change leaves most lists alone.
fn unshared<'a>(table: Option<&'a Table>, other: Option<&Table>) -> impl Iterator<Item = &'a Arc<Stored>> {
    let shared = other.iter().flat_map(|other| other.segments.lists()).map(|(_, list)| Arc::as_ptr(list));
    let shared: HashSet<_> = shared.collect();
    let lists = table.into_iter().flat_map(|table| table.segments.lists());
    lists.filter(move |(_, list)| !shared.contains(&Arc::as_ptr(list))).flat_map(|(_, list)| list.segments())
}

//! What is true at one version of the catalog. A snapshot never changes, and shares with its
//! neighbours whatever did not change between them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow_schema::{DataType, SchemaRef};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{ColumnStats, DistinctSketch, SegmentId, SegmentInfo, SegmentVersion};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::placement::Placement;
use crate::{
    Access, Definition, Holder, MaskFiles, Past, People, Projection, Provenance, Reckoning, Replicas,
    Retention, SearchPath, Segments, View, Viewpoint,
};

const MICROSECONDS_IN_DAY: i64 = 86_400_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub version: u64,
    /// A power of two, which can grow. Segments from before that span several, until compaction has split them.
    pub partitions: u32,
    /// How many copies of each segment to aim for.
    pub copies: u32,
    pub tables: OrdMap<String, Arc<Table>>,
    pub projections: OrdMap<String, Arc<Projection>>,
    pub views: Arc<BTreeMap<String, View>>,
    pub workers: Arc<BTreeMap<String, Worker>>,
    /// Each coordinator's name, and the address at which other nodes reach it.
    pub coordinators: Arc<BTreeMap<String, String>>,
    /// Changes begun before this version can no longer commit: their files may have been removed.
    pub horizon: u64,
    pub placement: Arc<Placement>,
    pub access: Arc<Access>,
    /// A checkpoint stores this at its end, since earlier formats lack it.
    #[serde(skip)]
    pub replicas: Arc<Replicas>,
    /// Files of the query history that stopped coordinators could not load, by id. They are stored like `replicas`.
    #[serde(skip)]
    pub stashed_history: OrdMap<u128, Arc<[u8]>>,
    /// By the id of each table that has had a retention. They are stored like `replicas`.
    #[serde(skip)]
    pub reckonings: OrdMap<u64, Reckoning>,
    /// This is stored like `replicas`.
    #[serde(skip)]
    pub people: People,
    /// The earlier versions of its tables. They are stored like `replicas`.
    #[serde(skip)]
    pub past: Past,
    /// Present while a user's statement is planned on it.
    #[serde(skip)]
    pub viewpoint: Option<Viewpoint>,
    /// That of the user whose statement is planned on it.
    #[serde(skip)]
    pub search_path: Arc<SearchPath>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    /// The version that created it. A table made again under the same name has another id.
    pub id: u64,
    pub name: String,
    pub schema: SchemaRef,
    pub shard_key: Option<usize>,
    pub time_column: Option<usize>,
    pub segments: Segments,
    /// A random mark of each of its last loads, newest first, and then zeros. A mark stands for all the rows up to
    /// that load. Unlike a version or a count, it never comes to mean other rows after a rollback of the catalog.
    pub last_loads: [u64; 32],
    /// For each column, the sketches of all its loads merged, so that no planner need walk the segments. Rows
    /// that have been deleted still count, unless every segment was rewritten.
    pub distinct: Vec<DistinctSketch>,
    pub provenance: Arc<Provenance>,
    pub retention: Option<Retention>,
}

/// Any change to a table makes another in its place, so only a table and itself are known to be the same.
impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

/// What a name stood for in an earlier snapshot, and what it does in a later one.
pub(crate) type TableChange<'a> = (Option<&'a Arc<Table>>, Option<&'a Arc<Table>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    pub info: SegmentInfo,
    /// The names of the workers that have it on disk.
    pub holders: Vec<String>,
    pub mask: MaskFiles,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    pub name: String,
    /// The machine. Copies on one host count as one.
    pub host: String,
    /// Hosts that may fail together share one. Earlier formats lack it: see [`with_zone`](crate::with_zone).
    #[serde(skip)]
    pub zone: Option<String>,
    pub address: String,
    pub disk: String,
    /// The version at which it last started. Set by the catalog.
    pub joined: u64,
    /// Set by the catalog.
    pub retiring: bool,
}

impl Snapshot {
    /// Growth cannot be undone, and every round visits every partition. This is enough for 2,000 workers.
    pub const MOST_PARTITIONS: u32 = 4096;

    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        self.tables.get(name).ok_or_else(|| {
            let bare = |name: &str| self.access.schemas.split(name).1.to_lowercase();
            let likeness = |known: &str| strsim::jaro_winkler(&bare(known), &bare(name));
            let alike = self.tables.keys().filter(|known| likeness(known) > 0.8 && self.may_mention(known));
            let advice = match alike.max_by(|a, b| likeness(a).total_cmp(&likeness(b))) {
                Some(known) => format!("did you mean {}?", self.name_in_sql(known)),
                None => "SHOW TABLES lists the tables".into(),
            };
            Error::user(Code::UnknownTable, format!("there is no table {}; {advice}", self.shown_name(name)))
        })
    }

    /// In the order of their names. It costs what has changed, however many tables there are.
    pub(crate) fn changed_tables<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = TableChange<'a>> {
        changes_between(&before.tables, &self.tables)
    }

    /// The same tables, with no rows.
    pub fn emptied(&self) -> Self {
        let emptied =
            |table: &Arc<Table>| (table.name.clone(), Arc::new(Table::new(table.id, table.definition())));
        Self { tables: self.tables.values().map(emptied).collect(), ..self.without_projections() }
    }

    pub fn without_projections(&self) -> Self {
        Self { projections: OrdMap::new(), ..self.clone() }
    }

    /// All that has segments: the tables, and the rows of the projections.
    pub fn stored_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tables.values().chain(self.projections.values().map(|projection| &projection.stored))
    }

    pub fn stored_table(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.get(name).or_else(|| self.stored_tables().find(|table| table.name == name))
    }

    /// Every file that the workers must keep, mask files too.
    pub fn segments(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.stored_tables().flat_map(|table| table.segments.files())
    }

    /// A segment or a mask file.
    pub fn segment(&self, id: SegmentId) -> Option<&Arc<Stored>> {
        self.stored_tables().find_map(|table| table.segments.file(id))
    }

    /// Where the partition's copies belong while only the `available` workers can take them: at most
    /// `copies` workers, on distinct hosts and spread over the zones that are available, best first.
    pub fn homes_among(&self, partition: u32, available: impl Fn(&Worker) -> bool) -> Vec<&Worker> {
        self.placement.homes_among(partition, self.copies as usize, &self.workers, available)
    }

    /// The partition's homes, and then those that would stand in for them.
    pub fn one_on_each_host(
        &self,
        partition: u32,
        available: impl Fn(&Worker) -> bool,
    ) -> impl Iterator<Item = &Worker> {
        let mut hosts = HashSet::new();
        let ranking = self.placement.ranking(partition, self.copies as usize, &self.workers);
        ranking.filter(move |worker| available(worker) && hosts.insert(&worker.host))
    }

    /// On how many hosts a segment must be before it is acknowledged: two, unless the cluster has only
    /// one host or was told to keep one copy. Hosts that are down count.
    pub fn hosts_needed(&self) -> usize {
        let first = self.workers.values().next().map(|worker| &worker.host);
        let several = self.workers.values().any(|worker| Some(&worker.host) != first);
        if several && self.copies > 1 { 2 } else { 1 }
    }

    /// The workers that still have the disks to which these copies were written.
    pub(crate) fn standing(&self, copies: &[Holder]) -> impl Iterator<Item = &Worker> {
        copies
            .iter()
            .filter_map(|copy| self.workers.get(&copy.worker).filter(|worker| worker.disk == copy.disk))
    }
}

/// As [`Snapshot::changed_tables`].
pub(crate) fn changes_between<'a>(
    before: &'a OrdMap<String, Arc<Table>>,
    after: &'a OrdMap<String, Arc<Table>>,
) -> impl Iterator<Item = TableChange<'a>> {
    before.diff(after).map(|item| match item {
        DiffItem::Add(_, new) => (None, Some(new)),
        DiffItem::Update { old, new } => (Some(old.1), Some(new.1)),
        DiffItem::Remove(_, old) => (Some(old), None),
    })
}

impl Table {
    /// Of one copy.
    pub fn bytes(&self) -> u64 {
        self.segments.bytes()
    }

    pub fn new(id: u64, Definition { name, schema, shard_key, time_column }: Definition) -> Self {
        let distinct = vec![DistinctSketch::default(); schema.fields().len()];
        let (segments, last_loads, provenance, retention) = Default::default();
        Self {
            id,
            name,
            schema,
            shard_key,
            time_column,
            segments,
            last_loads,
            distinct,
            provenance,
            retention,
        }
    }

    /// The projections that one correction has emptied share an id, so segments must tell them apart.
    pub(crate) fn is(&self, id: u64, segments: &[SegmentId]) -> bool {
        self.id == id && segments.iter().all(|&segment| self.segments.get(segment).is_some())
    }

    pub fn append(&mut self, segments: Vec<Arc<Stored>>) {
        if let Some(first) = segments.first() {
            self.last_loads.rotate_right(1);
            self.last_loads[0] = first.info.id.as_u128() as u64;
        }
        self.add(segments);
    }

    /// Takes over their sketches.
    pub(crate) fn add(&mut self, mut segments: Vec<Arc<Stored>>) {
        let has_sketch = |stats: ColumnStats| stats.sketch != DistinctSketch::default();
        for stored in segments.iter_mut().filter(|stored| stored.info.columns.each().any(has_sketch)) {
            let columns = &mut Arc::make_mut(stored).info.columns;
            self.distinct.iter_mut().zip(columns.each()).for_each(|(all, its)| all.merge(&its.sketch));
            *columns = columns.without_sketches();
        }
        self.segments.extend(segments);
    }

    /// For when it has been given segments of another table, which have left their sketches there.
    pub fn merge_distinct(&mut self, other: &Self) {
        self.distinct.iter_mut().zip(&other.distinct).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    pub fn definition(&self) -> Definition {
        let (name, schema) = (self.name.clone(), self.schema.clone());
        Definition { name, schema, shard_key: self.shard_key, time_column: self.time_column }
    }

    /// The first and the last day on which a segment of it has a row, deleted or not, counted from 1970.
    pub fn days_of(&self, stored: &Stored) -> Option<(i64, i64)> {
        let at = self.time_column?;
        let is_date = *self.schema.field(at).data_type() == DataType::Date32;
        let units = if is_date { 1 } else { MICROSECONDS_IN_DAY };
        let (first, last) = stored.info.columns.of(at).range?;
        Some((first.div_euclid(units), last.div_euclid(units)))
    }

    /// Its live rows.
    pub fn rows(&self) -> u64 {
        self.segments.rows()
    }
}

impl Stored {
    /// With no deleted rows.
    pub fn new(info: SegmentInfo, holders: Vec<String>) -> Self {
        Self { info, holders, mask: MaskFiles::default() }
    }

    pub fn version(&self) -> SegmentVersion {
        SegmentVersion { id: self.info.id, deleted: self.mask.deleted() }
    }

    pub fn live_rows(&self) -> u64 {
        self.info.stored_rows - self.mask.deleted().rows
    }

    /// All that reading it takes: its own file, and its mask files.
    pub fn files(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Self>> {
        std::iter::once(self).chain(self.mask.files().iter().map(|(file, _)| file))
    }

    pub fn has_holders_of(&self, other: &Self) -> bool {
        self.holders.len() == other.holders.len()
            && self.holders.iter().all(|name| other.holders.contains(name))
    }
}

impl Worker {
    pub fn holder(&self) -> Holder {
        Holder { worker: self.name.clone(), disk: self.disk.clone() }
    }
}

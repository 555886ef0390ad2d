//! A partner's codes, kept in the order of the rows of the segments that are read often.
//!
//! A gather decodes each row's key, and then waits for memory once for each array of its chain. Codes that are kept by
//! row need neither, and cost less than a stored column does. Tasks *wish* for them, and the worker makes them in the
//! background. They [serve](crate::kept) every version of the partners in which few of the segment's rows have another code.
//!
//! A large partner's codes that outgrow their memory are packed into files, and cost what a stored column does. The kernel may take
//! that memory back. Such a file is then passed over until it is forgotten, since a gather is quicker than a disk.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use ballpark_error::Result;
use ballpark_execute::digest;
use ballpark_storage::{Segment, SegmentId, build_scratch_file};
use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::changes::Changes;
use crate::codes::CodesByRow;
use crate::column::Column;
use crate::contents::batches;
use crate::kept::{At, KeptCodes, Store};
use crate::route::Route;

/// Nothing is kept of a column until so many queries have read it. A worker may have no task of one asking in five.
const LEAST_QUERIES: u32 = 4;
/// A sample of a large array costs so many times more for each row than a pass over a whole segment does.
const SAMPLED_COST: u64 = 4;
/// A partner with more rows than this does not stay in a core's own cache during a scan.
const FEW_ROWS: u64 = 100_000;
const UNUSED_FOR: Duration = Duration::from_secs(3600);
/// The same where others may be waiting for room. Codes that are in use never give way, or scans would evict each other's.
const GIVE_WAY_AFTER: Duration = Duration::from_secs(300);
/// Files may take so many times what the codes in memory do. More would not stay in memory beside the columns that are read with them.
const FILED_BYTES_PER_BYTE: usize = 4;

/// All that one worker keeps.
pub struct ByRow {
    columns: Mutex<HashMap<u128, Arc<KeptColumn>>>,
    most_bytes: usize,
    /// These may be too high until the next tidying.
    bytes: AtomicUsize,
    filed_bytes: AtomicUsize,
    folder: PathBuf,
    wishes: Mutex<BTreeMap<Place, Wish>>,
}

/// The greatest key of a segment, since neighbours gather from the same memory, and the key's columns and version.
type Place = (Option<i64>, u128);

/// One column by one route, in all their versions.
#[derive(Default)]
struct KeptColumn {
    queries: AtomicU32,
    changes: Changes,
    /// By the version of the route's key in the segment.
    segments: Mutex<HashMap<u128, Entry>>,
}

struct Entry {
    kept: Kept,
    has_had_codes: bool,
    used: Instant,
}

#[derive(Clone)]
pub enum Kept {
    /// So many of the segment's rows have been gathered, for want of codes.
    Counted(Arc<AtomicU64>),
    Codes(Arc<KeptCodes>),
}

/// One version of a column, and the route to it.
pub struct Version {
    pub route: Arc<Route>,
    pub column: Arc<Column>,
    kept: Arc<KeptColumn>,
    step: u64,
    is_large: bool,
}

/// For some columns that one key of one segment leads to.
pub struct Wish {
    place: Place,
    segment: Arc<Segment>,
    versions: Vec<Arc<Version>>,
    lapses: Instant,
}

impl ByRow {
    /// Its files have no names, and are made in this folder.
    pub fn within(most_bytes: usize, folder: PathBuf) -> Self {
        let (columns, bytes, filed_bytes, wishes) = Default::default();
        Self { columns, most_bytes, bytes, filed_bytes, folder, wishes }
    }

    /// For one query. Routes that have the same `name` must give a key the same slot in their first partner.
    pub fn version(&self, name: u128, route: Arc<Route>, column: Arc<Column>) -> Arc<Version> {
        let kept = self.columns.lock().entry(name).or_default().clone();
        _ = kept.queries.fetch_update(Relaxed, Relaxed, |queries| queries.checked_add(1));
        let arrays = [route.links(), vec![column.clone()]].concat();
        let is_large = arrays.iter().any(|it| it.codes.filled() > FEW_ROWS);
        Arc::new(Version { step: kept.changes.step_of(&arrays), route, column, kept, is_large })
    }

    /// What a task's segments have. It wishes for the codes that are worth making, if that begins `within` so long.
    pub fn find(
        &self,
        version: &Arc<Version>,
        segments: &[Arc<Segment>],
        within: Duration,
    ) -> HashMap<SegmentId, Kept> {
        let (key, now, mut found) = (&version.route.root().key, Instant::now(), HashMap::new());
        let is_popular = version.kept.queries.load(Relaxed) >= LEAST_QUERIES;
        // A derived key may cost a call for each row, so it is never read whole.
        for segment in segments.iter().filter(|it| key.columns().all(|at| it.derived(at).is_none())) {
            let (name, rows) = (key.version_in(segment), segment.info().stored_rows);
            let (kept, has_had_codes) = version.look_up(name, segment, now);
            let is_due = match &kept {
                Kept::Codes(codes) if !codes.is_at_hand() => continue,
                Kept::Codes(_) => false,
                // Codes that a change has outdated may soon be outdated again, so they wait until they would have paid.
                Kept::Counted(gathered) if version.is_large => {
                    !has_had_codes || SAMPLED_COST * gathered.load(Relaxed) >= rows
                }
                Kept::Counted(gathered) => gathered.load(Relaxed) >= rows,
            };
            if is_due && is_popular && !within.is_zero() && self.has_room(version, rows) {
                let greatest = key.integer().and_then(|at| segment.stats(at).range).map(|range| range.1);
                // A wish keeps one query's view of the segment, and another query may have the same key in other columns.
                self.wish((greatest, digest((key, name))), segment, version, now + within);
            }
            found.insert(segment.info().id, kept);
        }
        found
    }

    pub fn has_wishes(&self) -> bool {
        !self.wishes.lock().is_empty()
    }

    pub fn next_wish(&self) -> Option<Wish> {
        let wishes = std::iter::from_fn(|| self.wishes.lock().pop_last());
        wishes.map(|(_, wish)| wish).find(|wish| Instant::now() < wish.lapses)
    }

    pub fn grant(&self, wish: Wish) -> Result<()> {
        let outcome = self.make(&wish.segment, wish.versions.clone());
        if outcome.is_err() && ballpark_memory::carry_on().is_err() {
            self.wishes.lock().entry(wish.place).or_insert(wish);
        }
        outcome
    }

    fn make(&self, segment: &Arc<Segment>, mut versions: Vec<Arc<Version>>) -> Result<()> {
        let (route, rows) = (versions[0].route.clone(), segment.info().stored_rows);
        let (root, now) = (route.root(), Instant::now());
        let name = root.key.version_in(segment);
        versions.retain(|it| {
            self.has_room(it, rows) && matches!(it.look_up(name, segment, now).0, Kept::Counted(_))
        });
        versions.retain(|it| it.is_large || ballpark_memory::is_plentiful());
        if versions.is_empty() || ballpark_memory::is_nearly_full() {
            return Ok(());
        }
        let mut made = versions.iter().map(|it| it.column.codes.room_for(rows as usize)).collect_vec();
        let mut zones = root.lacking_zones(segment);
        for batch in batches(&segment.unmasked()) {
            ballpark_memory::carry_on()?;
            for (version, made) in versions.iter().zip(&mut made) {
                version.column.codes.append(&version.route.slots(&batch)?, made);
            }
            if let Some(zones) = &mut zones {
                zones.add(&route.first_slots(&batch)?);
            }
        }
        zones.into_iter().for_each(|zones| root.keep_zones(segment, zones));
        for (version, made) in versions.iter().zip(made) {
            ballpark_memory::carry_on()?;
            let codes = KeptCodes::new(self.store(version, made, rows)?, version.step);
            let entry = Entry { kept: Kept::Codes(codes.into()), has_had_codes: true, used: now };
            version.kept.segments.lock().insert(name, entry);
        }
        Ok(())
    }

    fn store(&self, version: &Version, codes: CodesByRow, rows: u64) -> Result<Store> {
        if !version.is_large || self.has_memory(version, rows) {
            let codes = codes.into_buffer();
            self.bytes.fetch_add(codes.len(), Relaxed);
            return Ok(Store::Memory(codes));
        }
        let file = build_scratch_file(&self.folder, &version.column.codes.to_be_packed(&codes));
        // A full disk would refuse the next as well, so there is taken to be no room until the next tidying.
        let file = file.inspect_err(|_| self.filed_bytes.store(self.most_filed_bytes(), Relaxed))?;
        self.filed_bytes.fetch_add(file.info().bytes as usize, Relaxed);
        Ok(Store::File(file.into()))
    }

    pub fn clear(&self) {
        self.wishes.lock().clear();
        self.forget_unused(Duration::ZERO);
    }

    pub fn tidy(&self) {
        self.wishes.lock().retain(|_, wish| Instant::now() < wish.lapses);
        let is_crowded = 2 * self.bytes.load(Relaxed) > self.most_bytes;
        self.forget_unused(if is_crowded { GIVE_WAY_AFTER } else { UNUSED_FOR });
    }

    fn forget_unused(&self, unused_for: Duration) {
        let (now, mut bytes, mut filed_bytes) = (Instant::now(), 0, 0);
        self.columns.lock().retain(|_, column| {
            let mut segments = column.segments.lock();
            segments.retain(|_, entry| now < entry.used + unused_for);
            for entry in segments.values() {
                let Kept::Codes(codes) = &entry.kept else { continue };
                match &codes.store {
                    Store::Memory(codes) => bytes += codes.len(),
                    Store::File(file) => filed_bytes += file.info().bytes as usize,
                }
            }
            !segments.is_empty() || Arc::strong_count(column) > 1
        });
        self.bytes.store(bytes, Relaxed);
        self.filed_bytes.store(filed_bytes, Relaxed);
    }

    fn most_filed_bytes(&self) -> usize {
        FILED_BYTES_PER_BYTE * self.most_bytes
    }

    fn has_room(&self, version: &Version, rows: u64) -> bool {
        self.has_memory(version, rows)
            || version.is_large && self.filed_bytes.load(Relaxed) < self.most_filed_bytes()
    }

    /// A small partner's codes gain less, so half of the room is kept for the others.
    fn has_memory(&self, version: &Version, rows: u64) -> bool {
        let bytes = self.bytes.load(Relaxed) + rows as usize * version.column.codes.width() as usize;
        bytes <= if version.is_large { self.most_bytes } else { self.most_bytes / 2 }
    }

    fn wish(&self, place: Place, segment: &Arc<Segment>, version: &Arc<Version>, lapses: Instant) {
        let mut wishes = self.wishes.lock();
        let wish = wishes.entry(place).or_insert_with(|| Wish {
            place,
            segment: segment.clone(),
            versions: Vec::new(),
            lapses,
        });
        wish.lapses = wish.lapses.max(lapses);
        match wish.versions.iter_mut().find(|other| Arc::ptr_eq(&other.kept, &version.kept)) {
            Some(other) if other.step <= version.step => *other = version.clone(),
            Some(_) => {}
            None => wish.versions.push(version.clone()),
        }
    }
}

impl Version {
    pub fn at(&self) -> At<'_> {
        At { changes: &self.kept.changes, step: self.step, root: self.route.root() }
    }

    /// What a segment has that may be of use to this version, and whether it has ever had codes. `name` is its key's version.
    fn look_up(&self, name: u128, segment: &Segment, now: Instant) -> (Kept, bool) {
        let (mut segments, uncounted) = (self.kept.segments.lock(), || Kept::Counted(Arc::default()));
        let entry = segments.entry(name).or_insert_with(|| Entry {
            kept: uncounted(),
            has_had_codes: false,
            used: now,
        });
        if !matches!(&entry.kept, Kept::Codes(codes) if !codes.is_at_hand()) {
            entry.used = now;
        }
        if matches!(&entry.kept, Kept::Codes(codes) if !codes.follow(self.at(), segment)) {
            entry.kept = uncounted();
        }
        (entry.kept.clone(), entry.has_had_codes)
    }
}

//! Rows of which no copy can be reached: saying which they are, reading around them, and going on without them.
//!
//! A segment is *damaged* if its own file is out of reach, or one of its mask files. In the second case its rows are all
//! there, but nobody can tell which of them were deleted. To drop it loses live rows, and to keep it brings deleted ones
//! back, so an admin has to choose.
//!
//! Nothing here happens by itself. Until an admin gives the rows up, the queries that need them wait.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::array_value_to_string;
use ballpark_catalog::{
    Change, History, HolderChange, Located, LocatedSegment, Snapshot, Stored, Table, Write,
};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, primary_key};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Steward;
use super::repair::{View, by_receiver};
use crate::Replication;
use crate::copies::{Fleet, Keep, Verify};
use crate::ingest::{Delivery, Source};

/// What to do with a segment whose rows are there, but not the record of which were deleted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LostDeletions {
    /// Its live rows are lost too.
    DropSegments,
    /// Its deleted rows come back, and so do the old versions of its updated rows.
    RestoreRows,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DamagedSegment {
    pub table: String,
    pub segment: String,
    /// Absent for a small load, which has rows of every partition.
    pub partition: Option<u32>,
    /// Its live rows.
    pub rows: u64,
    /// Present if its rows can be read, but so many among them were deleted and cannot be told from the rest.
    pub lost_deletions: Option<u64>,
    /// Of its table's time column, shard key and primary key, where those are numbers, dates or times.
    pub ranges: Vec<ColumnRange>,
    /// The workers that may have what it lacks, and that do not answer, or whose disks do not give it.
    pub silent_holders: BTreeSet<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnRange {
    pub column: String,
    pub least: String,
    pub greatest: String,
}

/// How what is left of a table differs from what was acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shortfall {
    pub lost_rows: u64,
    /// These had been deleted or updated.
    pub restored_rows: u64,
}

impl std::fmt::Display for Shortfall {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} rows are lost", self.lost_rows)?;
        match self.restored_rows {
            0 => Ok(()),
            rows => write!(f, ", and {rows} rows that had been deleted or updated are back"),
        }
    }
}

/// What is left of a table.
#[derive(Default)]
pub struct Remains {
    pub sound: Vec<Arc<Stored>>,
    /// Each without the mask files that are lost.
    pub unmasked: Vec<Arc<Stored>>,
    pub shortfall: Shortfall,
}

/// The files of a snapshot that no worker had when they were all asked.
pub struct Damage {
    pub snapshot: Arc<Snapshot>,
    lost: HashSet<SegmentId>,
    /// Those that only earlier versions need, if every worker that did not answer has been retired.
    lost_earlier: HashSet<SegmentId>,
    /// The workers that did not answer.
    silent: BTreeSet<String>,
    /// By file, the workers whose disks refuse to give it. Such a fault may pass.
    unreadable: HashMap<SegmentId, Vec<String>>,
    /// The lost files that a worker does have, with why no proper copy could be made of each.
    unsaved: HashMap<SegmentId, Error>,
}

/// A file that no listed holder can send, and that other workers have unlisted or in their caches.
struct Stray {
    id: SegmentId,
    sources: Vec<String>,
}

impl Damage {
    /// A file that some worker has unlisted, or only in its cache, is made a proper copy on the way.
    pub async fn assess(replication: &Replication) -> Result<Self> {
        let steward = Steward::new(replication, &replication.uncommitted, replication.upkeep.options);
        steward.assess().await
    }

    fn is_damaged(&self, stored: &Arc<Stored>) -> bool {
        stored.files().any(|file| self.lost.contains(&file.info.id))
    }

    fn of<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Arc<Stored>> {
        table.segments.iter().filter(|stored| self.is_damaged(stored))
    }

    fn silent_holders<'a>(&'a self, stored: &'a Arc<Stored>) -> impl Iterator<Item = &'a String> {
        let lost = stored.files().filter(|file| self.lost.contains(&file.info.id));
        lost.flat_map(|file| {
            let silent = file.holders.iter().filter(|name| self.silent.contains(*name));
            silent.chain(self.unreadable.get(&file.info.id).into_iter().flatten())
        })
    }

    /// `None` if its own file is lost.
    fn lost_deletions(&self, stored: &Stored) -> Option<u64> {
        let lost = stored.mask.filtered(|file| self.lost.contains(&file));
        (!self.lost.contains(&stored.info.id)).then(|| lost.deleted().rows)
    }

    pub fn segments(&self) -> Vec<DamagedSegment> {
        let describe = |table: &Table, stored: &Arc<Stored>| DamagedSegment {
            table: table.name.clone(),
            segment: stored.info.id.to_string(),
            partition: stored.info.partition.map(|it| it.among(self.snapshot.partitions).start),
            rows: stored.live_rows(),
            lost_deletions: self.lost_deletions(stored),
            ranges: key_ranges(table, stored),
            silent_holders: self.silent_holders(stored).cloned().collect(),
        };
        let tables = self.snapshot.tables.values();
        tables.flat_map(|table| self.of(table).map(move |stored| describe(table, stored))).collect()
    }

    /// Fails if deletions have been lost and there is no `choice`.
    pub fn remains(&self, table: &Table, choice: Option<LostDeletions>) -> Result<Remains> {
        let mut left = Remains::default();
        for stored in table.segments.iter() {
            match (self.lost_deletions(stored), choice) {
                _ if !self.is_damaged(stored) => left.sound.push(stored.clone()),
                (Some(_), None) => return Err(self.choice_needed(table)),
                (Some(rows), Some(LostDeletions::RestoreRows)) => {
                    let mask = stored.mask.filtered(|file| !self.lost.contains(&file));
                    left.unmasked.push(Arc::new(Stored { mask, ..Stored::clone(stored) }));
                    left.shortfall.restored_rows += rows;
                }
                _ => left.shortfall.lost_rows += stored.live_rows(),
            }
        }
        Ok(left)
    }

    fn choice_needed(&self, table: &Table) -> Error {
        let unsure = self.of(table).filter_map(|it| Some((self.lost_deletions(it)?, it.live_rows())));
        let (deleted, live) = unsure.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        let message = format!(
            "the record of {deleted} deleted rows of {} is lost, and they cannot be told from {live} live rows; choose \
             --lost-deletions drop-segments to lose those too, or restore-rows to have the deleted rows back",
            table.name
        );
        Error::user(Code::LostDeletions, message)
    }

    /// Makes the table what is left of it, for good, and forgets its earlier versions that cannot be read. Every silent holder
    /// of a lost file must have been retired, which is how an admin says that it will not return.
    pub async fn give_up<F: Future<Output = Result<()>>>(
        &self,
        replication: &Replication,
        table: &str,
        choice: Option<LostDeletions>,
        require_unique: impl FnOnce(Arc<Table>) -> F,
    ) -> Result<Shortfall> {
        let (snapshot, table) = (&self.snapshot, self.snapshot.table(table)?);
        self.require_none_unsaved(table)?;
        self.require_retired(table)?;
        let Remains { unmasked, shortfall, .. } = self.remains(table, choice)?;
        let expected = self.of(table).map(|stored| stored.version()).collect_vec();
        let dropped = expected.iter().map(|version| version.id).collect_vec();
        if dropped.is_empty() {
            self.forget_lost_versions(replication, table).await?;
            return replication.witness_nothing().await.map(|()| shortfall);
        }

        // Writers count on a segment's mask only ever growing, so deleted rows come back in new segments.
        let delivery = Delivery::new(replication, &replication.uncommitted, table.definition());
        let rebuild = |stored: &Arc<Stored>| {
            let source = Source::Segments(vec![LocatedSegment::of(stored, snapshot)]);
            delivery.order(stored.info.partition, source, &dropped)
        };
        delivery.build_all(unmasked.iter().map(rebuild).collect()).await?;
        let (begun, added) = delivery.confirm_patiently().await?;
        let may_repeat_keys = !added.is_empty();
        // The empty `rewrite` tells a later undo that this cannot be done again.
        let write = Write { expected, dropped, added, rewrite: Some(Vec::new()), ..Write::of(table, begun) };
        let (change, checked) = (Change::Write(write.into()), replication.catalog.known());
        if may_repeat_keys {
            let advice = "the old versions of updated rows can come back only after DROP PRIMARY KEY";
            let after = checked.after(&change).table(&table.name)?.clone();
            require_unique(after).await.map_err(|error| error.during(advice))?;
        }
        let has_no_new_keys = |history: &History| {
            let has_changed = history.latest().mark_of(&table.name) != checked.mark_of(&table.name);
            match may_repeat_keys && has_changed && !primary_key(&table.schema).is_empty() {
                true => Err(Error::transient(Code::Conflict, "the table was changed meanwhile; try again")),
                false => Ok(()),
            }
        };
        let version = delivery.commit_by(replication.catalog.commit_if(change, has_no_new_keys)).await?;
        tracing::warn!(table = table.name, version, "an admin has given up: {shortfall}");
        replication.witness_load(version).await.map_err(|error| error.during(shortfall))?;
        self.forget_lost_versions(replication, table).await.map_err(|error| error.during(shortfall))?;
        Ok(shortfall)
    }

    /// Until then, a retired worker that may have their files stays in the cluster.
    async fn forget_lost_versions(&self, replication: &Replication, table: &Table) -> Result<()> {
        let is_lost = |id| self.lost.contains(&id) || self.lost_earlier.contains(&id);
        let forgetting = replication.catalog.known().versions_that_need(table.id, is_lost);
        if !forgetting.is_empty() {
            tracing::warn!(table = table.name, versions = forgetting.len(), "an admin has given up versions");
            replication.catalog.commit(Change::ForgetVersions(forgetting)).await?;
        }
        Ok(())
    }

    fn require_none_unsaved(&self, table: &Table) -> Result<()> {
        let mut files = self.of(table).flat_map(Stored::files);
        let Some(error) = files.find_map(|file| self.unsaved.get(&file.info.id)) else { return Ok(()) };
        let message = format!(
            "a worker still has some of those rows, but no copy could be made of them ({error}); free some space or \
             add a worker, and try again"
        );
        Err(Error::user(Code::RowsNotLost, message))
    }

    fn require_retired(&self, table: &Table) -> Result<()> {
        let may_return = |name: &&String| self.snapshot.workers.get(*name).is_some_and(|it| !it.retiring);
        let holders = self.of(table).flat_map(|stored| self.silent_holders(stored));
        let names = holders.filter(may_return).sorted().dedup().join(", ");
        if names.is_empty() {
            return Ok(());
        }
        let message = format!(
            "{names} may still have those rows; start them or mend their disks, or retire them if they are gone for good"
        );
        Err(Error::user(Code::HoldersMayReturn, message))
    }
}

impl<F: Fleet> Steward<'_, F> {
    async fn assess(&self) -> Result<Damage> {
        let mut snapshot = self.fleet.latest().await?;
        self.survey_of(&snapshot).await;
        let (mut lost, strays, silent) = self.out_of_reach(&snapshot);
        let (mut changes, mut unsaved) = (Vec::new(), HashMap::new());
        let keeping =
            strays.iter().map(|it| (it.sources[0].clone(), self.keep_stray(it, &snapshot))).collect();
        for (id, kept) in by_receiver(keeping).await {
            match kept {
                Ok(change) => changes.extend(change),
                Err(error) => _ = unsaved.insert(id, error),
            }
        }
        if !changes.is_empty() {
            changes.iter().for_each(|change| _ = lost.remove(&change.segment));
            snapshot = self.fleet.commit(Change::Holders { begun: snapshot.version, changes }).await?;
        }
        let survey = self.survey.lock();
        let unreadable =
            survey.workers.iter().flat_map(|(name, it)| it.unreadable.iter().map(|&id| (id, name.clone())));
        let (unreadable, spares) = (unreadable.into_group_map(), survey.spares());
        let may_any_return =
            silent.iter().any(|name| snapshot.workers.get(name).is_some_and(|it| !it.retiring));
        let mut earlier = if may_any_return { HashMap::new() } else { snapshot.past.files() };
        earlier
            .retain(|id, file| survey.holders_of(file, &spares).is_empty() && !unreadable.contains_key(id));
        let lost_earlier = earlier.into_keys().collect();
        Ok(Damage { snapshot, lost, lost_earlier, silent, unreadable, unsaved })
    }

    /// The files that no listed holder can send, who else has one of those, and who is silent.
    fn out_of_reach(&self, snapshot: &Snapshot) -> (HashSet<SegmentId>, Vec<Stray>, BTreeSet<String>) {
        let survey = self.survey.lock();
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let files = snapshot.tables.values().flat_map(|table| table.segments.files());
        let lost: HashSet<_> =
            files.filter(|file| !view.is_reachable(file)).map(|file| file.info.id).collect();
        let (mut strays, mut silent) = (Vec::new(), BTreeSet::new());
        for (name, seen) in &survey.workers {
            let found = seen.unlisted.keys().chain(&seen.cached).filter(|id| lost.contains(id));
            strays.extend(found.map(|&id| (id, name.clone())));
            silent.extend(seen.is_silent().then(|| name.clone()));
        }
        let strays = strays.into_iter().into_group_map().into_iter();
        (lost, strays.map(|(id, sources)| Stray { id, sources }).collect(), silent)
    }

    /// Asks the workers that have it, and then the one with most room. `None` means that none had a sound copy after all.
    async fn keep_stray(
        &self,
        stray: &Stray,
        snapshot: &Snapshot,
    ) -> (SegmentId, Result<Option<HolderChange>>) {
        let (Stray { id, sources }, mut outcome) = (stray, Ok(None));
        // To keep a file that is not optional, a full worker would clear its cache, and so lose this one and perhaps others.
        let keep = Keep {
            segments: vec![Located::on(*id, sources, snapshot)],
            verify: Verify::All,
            is_optional: true,
        };
        let keepers = sources.iter().cloned().chain(self.roomiest(snapshot)).unique().collect_vec();
        for name in keepers {
            match self.fleet.call(&snapshot.workers[&name], &keep).await {
                Ok(holder) if holder == snapshot.workers[&name].holder() => {
                    outcome = Ok(Some(HolderChange { segment: *id, gained: vec![holder], lost: Vec::new() }));
                    break;
                }
                Err(error) if error.code != Code::NoCopy => outcome = Err(error.during(name)),
                _ => {}
            }
        }
        (*id, outcome)
    }

    fn roomiest(&self, snapshot: &Snapshot) -> Option<String> {
        let survey = self.survey.lock();
        let answering = survey.workers.iter().filter(|(_, seen)| !seen.is_silent());
        let best =
            answering.min_by_key(|(name, seen)| (snapshot.workers[*name].retiring, Reverse(seen.room)));
        best.map(|(name, _)| name.clone())
    }
}

fn key_ranges(table: &Table, stored: &Stored) -> Vec<ColumnRange> {
    let range = |column: usize| {
        let (field, (least, greatest)) = (table.schema.field(column), stored.info.columns.of(column).range?);
        let ends: ArrayRef = match field.data_type() {
            decimal @ DataType::Decimal128(..) => Arc::new(
                Decimal128Array::from(vec![i128::from(least), greatest.into()])
                    .with_data_type(decimal.clone()),
            ),
            DataType::Timestamp(unit, zone) => {
                let in_utc = DataType::Timestamp(*unit, zone.as_ref().map(|_| "+00:00".into()));
                cast(&Int64Array::from(vec![least, greatest]), &in_utc).ok()?
            }
            other => cast(&Int64Array::from(vec![least, greatest]), other).ok()?,
        };
        let text = |at| array_value_to_string(&ends, at).ok();
        Some(ColumnRange { column: field.name().clone(), least: text(0)?, greatest: text(1)? })
    };
    let columns = table.time_column.into_iter().chain(table.shard_key).chain(primary_key(&table.schema));
    columns.unique().filter_map(range).collect()
}

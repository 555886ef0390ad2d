//! The cluster's side of a backup: a list of one snapshot's segments, and the file of each.

use std::collections::{BTreeMap, BTreeSet};

use ballpark_catalog::{
    AccessChange, BackedUpAccess, Change, Definition, PUBLIC, QUERY_HISTORY, RestoredReceipt, Snapshot,
    Table, is_staged_by_a_load,
};
use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Coordinator;

/// Every table, at one snapshot.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub format: u32,
    pub cluster: uuid::Uuid,
    pub snapshot: u64,
    pub tables: Vec<BackedUpTable>,
    pub views: BTreeMap<String, String>,
    /// Those of them that an admin is known to have made. Older backups do not say.
    pub admins_views: Option<BTreeSet<String>>,
    /// Those that an admin created, each as what follows its name in CREATE PROJECTION. They are built again.
    pub projections: BTreeMap<String, String>,
    /// The readers of each table and view that not everybody may read.
    pub closed: BTreeMap<String, BTreeSet<String>>,
    /// All the grants, and everybody's settings and saved queries.
    pub access: BackedUpAccess,
}

#[derive(Serialize, Deserialize)]
pub struct BackedUpTable {
    #[serde(flatten)]
    pub definition: Definition,
    pub rows: u64,
    /// Without these, `ballpark sync` would load them all again after a restore.
    pub files: BTreeMap<String, String>,
    /// One for each load, which would otherwise count again if it were sent again. Older backups have none.
    #[serde(default)]
    pub receipts: Vec<String>,
    pub retention: Option<String>,
    /// Their ids, oldest rows first, so that loading them in this order makes narrow time bands again.
    pub segments: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ViewsToRestore {
    /// As in a [`Backup`].
    pub views: BTreeMap<String, String>,
    /// The names that it has closed to everybody, as it does a view that had stopped lending.
    pub unread: BTreeSet<String>,
}

impl Backup {
    /// How the id begins of a load that restores a table.
    pub const LOAD_ID: &str = "restored from a backup";
    pub const FORMAT: u32 = 9;
}

impl BackedUpTable {
    fn of(table: &Table, receipts: impl Iterator<Item = RestoredReceipt>) -> Self {
        let receipts = receipts
            .map(|RestoredReceipt { id, rows, digest }| format!("{id:x} {rows:x} {digest:x}"))
            .collect();
        let mut segments: Vec<_> = table.segments.iter().map(|stored| &stored.info).collect();
        segments
            .sort_by_cached_key(|info| table.time_column.and_then(|column| info.columns.of(column).range));
        let segments = segments.iter().map(|info| info.id.to_string()).collect();
        let (files, retention) =
            (table.provenance.files.clone().into_iter().collect(), table.retention.clone());
        Self { definition: table.definition(), rows: table.rows(), files, receipts, retention, segments }
    }
}

/// The views that come to name something closed which they do not lend. A restored view is made of that, and would.
fn unsound_views(snapshot: &Snapshot) -> BTreeSet<&String> {
    let views = snapshot.views.iter().map(|(name, view)| (name, view, ballpark_plan::names_in(&view.sql)));
    let (views, mut unsound) = (Vec::from_iter(views), BTreeSet::new());
    let is_closed = |name: &String| {
        (snapshot.tables.contains_key(name) || snapshot.views.contains_key(name))
            && !snapshot.access.readers_of(name).contains(PUBLIC)
    };
    while let Some((name, ..)) = views.iter().find(|(name, view, names)| {
        !unsound.contains(name)
            && names.iter().any(|it| unsound.contains(it) || is_closed(it) && !view.lends(it, snapshot))
    }) {
        unsound.insert(*name);
    }
    unsound
}

impl Coordinator {
    pub async fn backup(&self) -> Result<Backup> {
        self.snapshot_to_read(false).await?;
        // The tables must be of the very version that the receipts are of.
        let history = self.catalog.referenced();
        let snapshot = history.latest();
        let tables = snapshot
            .tables
            .values()
            .filter(|table| !is_staged_by_a_load(&table.name))
            .map(|table| BackedUpTable::of(table, history.receipts_of(table.id, snapshot.version)))
            .collect();
        let cluster = uuid::Uuid::from_u128(self.catalog.cluster());
        let names =
            snapshot.tables.keys().chain(snapshot.views.keys()).filter(|name| !is_staged_by_a_load(name));
        let unsound = unsound_views(snapshot);
        let readers = names.map(|name| match unsound.contains(name) {
            true => (name.clone(), BTreeSet::new()),
            false => (name.clone(), snapshot.access.readers_of(name).clone()),
        });
        let created = snapshot.projections.values().filter(|it| it.reason.is_none());
        let admins_views = snapshot.views.iter().filter(|(_, view)| view.is_an_admins());
        Ok(Backup {
            admins_views: Some(admins_views.map(|(name, _)| name.clone()).collect()),
            projections: created
                .map(|it| (it.name.clone(), ballpark_plan::spelled(&it.definition)))
                .collect(),
            closed: readers.filter(|(_, readers)| !readers.contains(PUBLIC)).collect(),
            format: Backup::FORMAT,
            cluster,
            snapshot: snapshot.version,
            tables,
            views: snapshot.views.iter().map(|(name, view)| (name.clone(), view.sql.clone())).collect(),
            access: snapshot.access.backed_up(),
        })
    }

    pub async fn restore_access(&self, access: BackedUpAccess) -> Result<()> {
        self.define(Change::Access(AccessChange::Restore(access))).await
    }

    /// Takes some of a backup's `closed`.
    pub async fn restore_readers(&self, mut closed: BTreeMap<String, BTreeSet<String>>) -> Result<()> {
        let access = &self.catalog.latest().await?.access;
        // A name that no grant has named may be closed here too, and gets no reader that it has not.
        for (name, readers) in &mut closed {
            let own = access.readers_of(name);
            readers.retain(|reader| own.contains(PUBLIC) || own.contains(reader));
        }
        self.define(Change::Access(AccessChange::RestoreReaders(closed))).await
    }

    /// Comes after the grants, and before any table or view of the backup is made. Whatever the grants say, it closes the views
    /// that nobody could read, and those that would lend something of this cluster's own. It returns the latter.
    pub async fn close_views(
        &self,
        ViewsToRestore { mut views, unread }: ViewsToRestore,
    ) -> Result<Vec<String>> {
        let now = self.catalog.latest().await?;
        views.retain(|name, _| now.require_unused(name).is_ok());
        let is_closed = |name: &String| {
            name != QUERY_HISTORY
                && now.require_unused(name).is_err()
                && !now.access.readers_of(name).contains(PUBLIC)
        };
        let named = views.iter().map(|(name, sql)| (name, ballpark_plan::names_in(sql))).collect_vec();
        let mut lending = BTreeSet::new();
        while let Some((name, _)) = named.iter().find(|(name, names)| {
            !lending.contains(name) && names.iter().any(|it| lending.contains(it) || is_closed(it))
        }) {
            lending.insert(*name);
        }
        let relations = views.keys().filter(|name| unread.contains(*name) || lending.contains(name));
        let relations = relations.cloned().collect_vec();
        if !relations.is_empty() {
            let grantees =
                relations.iter().flat_map(|name| now.access.readers_of(name)).unique().cloned().collect();
            self.define(Change::Access(AccessChange::Grant { relations, grantees, may_read: false })).await?;
        }
        Ok(lending.into_iter().cloned().collect())
    }

    /// Takes some of the `receipts` of a backup's table, for the load that is to restore it.
    pub async fn restore_receipts(&self, load_id: String, receipts: Vec<String>) -> Result<()> {
        let read = |text: &String| {
            let (id, rows, digest) =
                text.split(' ').map(|it| u128::from_str_radix(it, 16).ok()).collect_tuple()?;
            Some(RestoredReceipt { id: id?, rows: rows?.try_into().ok()?, digest: digest? })
        };
        let receipts = receipts.iter().map(read).collect::<Option<_>>();
        let receipts =
            receipts.ok_or_else(|| Error::user("bad_backup", "the receipt of a load is damaged"))?;
        self.define(Change::Receipts { load_id, receipts }).await
    }

    /// The file of a segment that the snapshot has, or that the latest one still does.
    pub async fn segment_file(&self, snapshot: u64, id: SegmentId) -> Result<Bytes> {
        let latest = self.catalog.latest().await?;
        let listing = if latest.segment(id).is_some() { latest } else { self.catalog.at(snapshot).await? };
        let unknown = || Error::user("not_found", format!("snapshot {snapshot} has no segment {id}"));
        self.file_of(listing.segment(id).ok_or_else(unknown)?).await
    }
}

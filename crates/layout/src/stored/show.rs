//! What the workers have laid out, for SHOW PROJECTIONS.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Snapshot, Table};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_sql::Edition;
use ballpark_transport::{Peers, Request, Router};
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::folder::{About, Extent};
use super::join::Join;
use crate::LayoutStore;

const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ListSideFiles;

impl Request for ListSideFiles {
    const METHOD: &'static str = "list_side_files";
    /// With the joins come the bytes that have each [mark](ballpark_storage::SideName::mark).
    type Reply = (Vec<(About, Extent)>, HashMap<u64, u64>);
}

#[derive(Default)]
pub struct SideFileReport {
    pub joins: Vec<LaidOut>,
    bytes_by_mark: HashMap<u64, u64>,
}

impl SideFileReport {
    /// What its dealt columns take, for each copy of the table.
    pub fn dealt_bytes(&self, table: &Table) -> u64 {
        let (all, (stored_rows, copies)) =
            (self.bytes_by_mark.get(&Edition::of(table).table), rows_of(table));
        all.map_or(0, |&bytes| (bytes as f64 * stored_rows as f64 / copies.max(1) as f64) as u64)
    }
}

/// Its stored rows, once and in all their copies.
fn rows_of(table: &Table) -> (u64, u64) {
    let each = table.segments.iter().map(|it| (it.info.stored_rows, it.holders.len() as u64));
    each.fold((0, 0), |(once, all), (rows, copies)| (once + rows, all + rows * copies))
}

/// One join, on all the workers that answered.
pub struct LaidOut {
    pub name: String,
    /// Of all the copies of the table's rows, the share that has its columns, on average.
    pub share: f64,
    /// That share of the table's rows.
    pub rows: u64,
    /// Of one copy.
    pub bytes: u64,
    /// How often a task has read one of its side files, since the workers started.
    pub reads: u64,
    pub definition: String,
}

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    router.call(with(node, |node, ListSideFiles| async move {
        let disk = node.disk.clone();
        let listing = blocking(move || {
            let bytes = node.stored.files.list().into_iter().map(|file| (file.name.mark, file.bytes));
            Ok((node.stored.extents(&node.store), bytes.into_grouping_map().sum()))
        });
        disk.unless_stuck(listing).await
    }))
}

/// The joins whose tables the snapshot's viewer may both read.
pub async fn laid_out(peers: &Peers, snapshot: &Snapshot) -> SideFileReport {
    let asked = snapshot.workers.values().filter(|worker| !peers.is_silent(&worker.address));
    let replies =
        join_all(asked.map(|it| timeout(ANSWER_WITHIN, peers.call(&it.address, &ListSideFiles)))).await;
    let mut joins = HashMap::<Join, BTreeMap<Option<usize>, Extent>>::new();
    let (extents, bytes): (Vec<_>, Vec<_>) = replies.into_iter().flatten().flatten().unzip();
    for (About { join, column }, extent) in extents.into_iter().flatten() {
        let all = joins.entry(join).or_default().entry(column).or_default();
        *all = Extent {
            rows: all.rows + extent.rows,
            bytes: all.bytes + extent.bytes,
            reads: all.reads + extent.reads,
        };
    }
    let described = joins.iter().filter_map(|(join, columns)| describe(join, columns, snapshot));
    SideFileReport {
        joins: described.sorted_by(|a, b| a.definition.cmp(&b.definition)).collect(),
        bytes_by_mark: bytes.into_iter().flatten().into_grouping_map().sum(),
    }
}

fn describe(join: &Join, columns: &BTreeMap<Option<usize>, Extent>, snapshot: &Snapshot) -> Option<LaidOut> {
    let [table, partner] = join.tables.each_ref().map(|(name, identity)| {
        let may_read = match snapshot.projections.values().find(|it| it.stored.name == *name) {
            Some(projection) => projection.definition.sources().all(|table| snapshot.may_read(table)),
            None => snapshot.may_read(name),
        };
        snapshot.stored_table(name).filter(|it| may_read && Edition::of(it).table == *identity)
    });
    let (table, partner) = (table?, partner?);
    let spelled =
        |alias: &str, of: &Table, at: usize| Some(format!("{alias}.{}", of.schema.fields().get(at)?.name()));
    let key = |[(ours, _), (theirs, _)]: &[(usize, _); 2]| {
        Some(format!("{} = {}", spelled("p", partner, *theirs)?, spelled("t", table, *ours)?))
    };
    let keys = join.keys.iter().map(key).collect::<Option<Vec<_>>>()?.join(" AND ");
    let listed = columns.keys().filter_map(|column| match column {
        Some(at) => spelled("p", partner, *at),
        None => Some(format!("{} IS NOT NULL", spelled("p", partner, join.keys[0][1].0)?)),
    });
    let (stored_rows, copies) = rows_of(table);
    let (rows, bytes) = columns.values().fold((0, 0), |(rows, bytes), it| (rows + it.rows, bytes + it.bytes));
    let share = (rows as f64 / (copies * columns.len() as u64).max(1) as f64).min(1.0);
    Some(LaidOut {
        name: format!("{} with {}", table.name, partner.name),
        share,
        rows: (share * table.rows() as f64) as u64,
        bytes: (bytes as f64 * stored_rows as f64 / copies.max(1) as f64) as u64,
        reads: columns.values().map(|extent| extent.reads).sum(),
        definition: format!(
            "AS SELECT {} FROM {} t LEFT JOIN {} p ON {keys}",
            listed.format(", "),
            table.name,
            partner.name
        ),
    })
}

//! The cluster as an operator sees it. It is most wanted when something is wrong, so it never waits long for
//! a node, and without the catalog it says so and describes the last snapshot that it knew.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use arrow::temporal_conversions::date32_to_datetime;
use ballpark_catalog::{Snapshot, Table};
use ballpark_cluster::{Caller, Coordinator, Health, RunningQuery, UpkeepStatus};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub snapshot: u64,
    pub catalog_answers: bool,
    pub partitions: u32,
    /// The segments from before that number grew, which compaction has yet to split.
    pub segments_to_split: usize,
    /// How many copies each segment should have, given the hosts that there are.
    pub copies: usize,
    pub coordinators: Vec<NodeStatus>,
    pub workers: Vec<NodeStatus>,
    pub tables: Vec<TableStatus>,
    /// What the leader of upkeep has seen on the disks. `None` while no leader answers.
    pub upkeep: Option<UpkeepStatus>,
    /// Those that the caller may see, on every coordinator.
    pub queries: Vec<RunningQuery>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub host: String,
    pub address: String,
    pub up: bool,
    /// Why its disk is of no use, though the node answers.
    pub disk_fault: Option<String>,
    pub retiring: bool,
    pub segments: usize,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub columns: Vec<ColumnStatus>,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    pub rows: u64,
    /// Of one copy.
    pub bytes: u64,
    pub segments: usize,
    /// Segments that repair has yet to bring up to the wanted copies.
    pub short_of_copies: usize,
    /// Those among them with no copy that answers.
    pub unreachable: usize,
    /// Present while its retention holds rows back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jump: Option<Jump>,
}

/// A jump of a table's newest day, which no admin has confirmed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Jump {
    pub from: String,
    pub to: String,
}

impl Jump {
    fn of(table: &Table, snapshot: &Snapshot) -> Option<Self> {
        let reckoning = table
            .retention
            .as_ref()
            .and(snapshot.reckonings.get(&table.id))
            .filter(|it| !it.is_just_confirmed())?;
        let date = |day: i64| Some(date32_to_datetime(day.try_into().ok()?)?.date().to_string());
        Some(Self { from: date(reckoning.day)?, to: date(reckoning.jumped_to?)? })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnStatus {
    pub name: String,
    #[serde(rename = "type")]
    pub sql_type: String,
}

impl Status {
    pub(crate) async fn gather(coordinator: &Coordinator, caller: &Caller) -> Self {
        let (answers, latest, upkeep, queries) = tokio::join!(
            roll_call(coordinator),
            timeout(PATIENCE, coordinator.catalog.latest()),
            timeout(PATIENCE, coordinator.upkeep_status()),
            coordinator.running(caller)
        );
        let latest = latest.ok().and_then(Result::ok);
        let snapshot = latest.clone().unwrap_or_else(|| coordinator.catalog.known());
        let node = |name: &String, address: &String| {
            // One that was not asked has joined this very moment.
            let answer = answers.get(&(name.clone(), address.clone()));
            NodeStatus {
                name: name.clone(),
                address: address.clone(),
                up: answer.is_none_or(Option::is_some),
                disk_fault: answer.and_then(|it| Some(it.as_ref()?.disk_fault.as_ref()?.message.clone())),
                ..NodeStatus::default()
            }
        };
        let mut held = HashMap::<&str, (usize, u64)>::new();
        for stored in snapshot.segments() {
            for holder in &stored.holders {
                let (segments, bytes) = held.entry(holder).or_default();
                *segments += 1;
                *bytes += stored.info.bytes;
            }
        }
        let workers = snapshot.workers.values().map(|worker| {
            let (segments, bytes) = held.get(worker.name.as_str()).copied().unwrap_or_default();
            let (host, retiring) = (worker.host.clone(), worker.retiring);
            NodeStatus { host, retiring, segments, bytes, ..node(&worker.name, &worker.address) }
        });
        let workers: Vec<_> = workers.collect();
        let copies = wanted_copies(&snapshot);
        let gives_copies = |worker: &&NodeStatus| {
            let answer = answers.get(&(worker.name.clone(), worker.address.clone()));
            answer.is_none_or(|it| it.as_ref().is_some_and(Health::gives_copies))
        };
        let up = workers.iter().filter(gives_copies).map(|worker| worker.name.as_str()).collect();
        Self {
            snapshot: snapshot.version,
            catalog_answers: latest.is_some(),
            partitions: snapshot.partitions,
            segments_to_split: snapshot
                .stored_tables()
                .flat_map(|it| it.segments.wider_than(snapshot.partitions))
                .count(),
            copies,
            coordinators: snapshot.coordinators.iter().map(|(name, address)| node(name, address)).collect(),
            tables: snapshot
                .tables
                .values()
                .map(|table| TableStatus::new(table, &snapshot, &up, copies))
                .collect(),
            workers,
            upkeep: upkeep.ok().flatten(),
            queries,
        }
    }
}

/// The answer of each node, by its name and address. Nodes send no heartbeats, so the only way to know is to ask.
async fn roll_call(coordinator: &Coordinator) -> HashMap<(String, String), Option<Health>> {
    let snapshot = coordinator.catalog.known();
    let workers = snapshot.workers.values().map(|worker| (&worker.name, &worker.address));
    let asked = workers.chain(snapshot.coordinators.iter()).map(|(name, at)| (name.clone(), at.clone()));
    let ask = |(name, address): (String, String)| async move {
        let answer = timeout(PATIENCE, coordinator.health_of(&name, &address)).await;
        ((name, address), answer.ok().and_then(Result::ok))
    };
    join_all(Vec::from_iter(asked.map(ask))).await.into_iter().collect()
}

fn wanted_copies(snapshot: &Snapshot) -> usize {
    let staying = snapshot.workers.values().filter(|worker| !worker.retiring);
    staying.map(|worker| &worker.host).collect::<HashSet<_>>().len().min(snapshot.copies as usize).max(1)
}

impl TableStatus {
    fn new(table: &Table, snapshot: &Snapshot, up: &HashSet<&str>, wanted: usize) -> Self {
        let name_of = |column| table.schema.field(column).name().clone();
        let columns = table.schema.fields().iter().map(|field| ColumnStatus {
            name: field.name().clone(),
            sql_type: ballpark_sql::column_type_name(field),
        });
        let mut status = Self {
            name: table.name.clone(),
            columns: columns.collect(),
            shard_key: table.shard_key.map(name_of),
            time_column: table.time_column.map(name_of),
            rows: table.rows(),
            bytes: table.bytes(),
            segments: table.segments.len(),
            short_of_copies: 0,
            unreachable: 0,
            jump: Jump::of(table, snapshot),
        };
        for stored in table.segments.iter() {
            let copies = stored.holders.iter().filter(|holder| up.contains(holder.as_str())).count();
            status.short_of_copies += usize::from(copies < wanted);
            status.unreachable += usize::from(copies == 0);
        }
        status
    }
}

//! The cluster as an operator sees it. It is most wanted when something is wrong, so it never waits long for
//! a node, and without the catalog it says so and describes the last snapshot that it knew.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::temporal_conversions::date32_to_datetime;
use ballpark_catalog::{Event, LogSize, Snapshot, Table, Timeline, agreed_time, count_zones};
use ballpark_cluster::{
    Caller, Coordinator, Health, LayoutStatus, RunningQuery, UpkeepStatus, Usage, layouts,
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(1);
/// For a node that goes on answering pulses. One that does not is given up sooner.
const BUSY_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub snapshot: u64,
    pub catalog_answers: bool,
    #[serde(default)]
    pub catalog_size: Option<LogSize>,
    pub partitions: u32,
    /// The segments from before that number grew, which compaction has yet to split.
    pub segments_to_split: usize,
    /// How many copies each segment should have, given the hosts that there are.
    pub copies: usize,
    pub coordinators: Vec<NodeStatus>,
    pub workers: Vec<NodeStatus>,
    pub tables: Vec<TableStatus>,
    #[serde(default)]
    pub layouts: Vec<LayoutStatus>,
    /// Of one copy of the files that only the earlier versions of tables have.
    #[serde(default)]
    pub earlier_versions_bytes: u64,
    /// Whether the figures of `upkeep` go by the files that each worker has had since its last start.
    pub is_surveyed: bool,
    /// What the leader of upkeep has seen on the disks. `None` while no leader answers.
    pub upkeep: Option<UpkeepStatus>,
    /// Those that the caller may see, on every coordinator.
    pub queries: Vec<RunningQuery>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub host: String,
    #[serde(default)]
    pub zone: Option<String>,
    pub address: String,
    pub up: bool,
    /// Why its disk is of no use, though the node answers.
    pub disk_fault: Option<String>,
    pub retiring: bool,
    pub segments: usize,
    pub bytes: u64,
    /// `None` if it did not tell in time.
    #[serde(default)]
    pub usage: Option<Usage>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub columns: Vec<ColumnStatus>,
    #[serde(default)]
    pub primary_key: Vec<String>,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    pub rows: u64,
    /// Of one copy.
    pub bytes: u64,
    pub segments: usize,
    #[serde(default)]
    pub mask_files: usize,
    /// Segments and mask files that repair has yet to bring up to the wanted copies.
    pub short_of_copies: usize,
    /// Those among them with no copy that answers.
    pub unreachable: usize,
    /// Those whose copies that answer are all in one zone, though the cluster has several.
    #[serde(default)]
    pub in_one_zone: usize,
    /// Present while its retention holds rows back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jump: Option<Jump>,
    /// Absent for the kinds of table that keep no earlier versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub versions: Option<Versions>,
}

/// How far back a table can be read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Reach,
    /// The oldest after which none is missing.
    pub all_from: Reach,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Reach {
    pub version: u64,
    pub seconds_ago: u64,
}

impl Versions {
    fn of(timeline: &Timeline) -> Self {
        let now = agreed_time(SystemTime::now()).duration_since(UNIX_EPOCH).unwrap_or_default();
        let reach = |made: &Event| Reach {
            version: made.version,
            seconds_ago: now.saturating_sub(made.stamp.time).as_secs(),
        };
        Self { oldest: reach(timeline.oldest()), all_from: reach(timeline.oldest_of_all()) }
    }
}

/// A retention is held at the day before a long gap, which no admin has confirmed. `to` is its table's newest day.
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
        let known = coordinator.catalog.known();
        let (answers, catalog_size, layouts, latest, upkeep, queries) = tokio::join!(
            roll_call(coordinator, &known),
            coordinator.catalog.size(PATIENCE),
            async { layouts(&coordinator.peers, &caller.sight_of(&known, &known)).await },
            timeout(PATIENCE, coordinator.catalog.latest()),
            timeout(PATIENCE, coordinator.upkeep_status()),
            coordinator.running(caller)
        );
        let latest = latest.ok().and_then(Result::ok);
        let snapshot = latest.clone().unwrap_or_else(|| coordinator.catalog.known());
        let node = |name: &String, address: &String| {
            // One that has no entry is busy, or has joined this very moment.
            let answer = answers.get(&(name.clone(), address.clone()));
            NodeStatus {
                name: name.clone(),
                address: address.clone(),
                up: answer.is_none_or(|it| it.health.is_some()),
                disk_fault: answer
                    .and_then(|it| Some(it.health.as_ref()?.disk_fault.as_ref()?.message.clone())),
                usage: answer.and_then(|it| it.usage),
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
            let (host, zone, retiring) = (worker.host.clone(), worker.zone.clone(), worker.retiring);
            NodeStatus { host, zone, retiring, segments, bytes, ..node(&worker.name, &worker.address) }
        });
        let workers: Vec<_> = workers.collect();
        let copies = wanted_copies(&snapshot);
        let gives_copies = |worker: &&NodeStatus| {
            let answer = answers.get(&(worker.name.clone(), worker.address.clone()));
            answer.is_none_or(|it| it.health.as_ref().is_some_and(Health::gives_copies))
        };
        let up = workers.iter().filter(gives_copies).map(|worker| worker.name.as_str()).collect();
        let upkeep = upkeep.ok().flatten();
        Self {
            is_surveyed: upkeep
                .as_ref()
                .is_some_and(|it| snapshot.workers.values().all(|worker| worker.joined <= it.surveyed)),
            earlier_versions_bytes: snapshot.past.files().values().map(|it| it.stored.info.bytes).sum(),
            snapshot: snapshot.version,
            catalog_answers: latest.is_some(),
            catalog_size,
            layouts,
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
                .map(|table| TableStatus::new(table, &snapshot, &up, copies, upkeep.as_ref()))
                .collect(),
            workers,
            upkeep,
            queries,
        }
    }
}

struct Answer {
    health: Option<Health>,
    usage: Option<Usage>,
}

/// The answer of each node, by its name and address. Nodes send no heartbeats, so the only way to know is to ask.
/// One that is late with its answer, and has not fallen silent, is left out.
async fn roll_call(coordinator: &Coordinator, snapshot: &Snapshot) -> HashMap<(String, String), Answer> {
    let workers = snapshot.workers.values().map(|worker| (&worker.name, &worker.address));
    let asked = workers.chain(snapshot.coordinators.iter()).map(|(name, at)| (name.clone(), at.clone()));
    let ask = |(name, address): (String, String)| async move {
        let peers = &coordinator.peers;
        let usage =
            async { if peers.is_silent(&address) { None } else { Usage::of(peers, &address).await.ok() } };
        let (health, usage) = tokio::join!(
            timeout(BUSY_PATIENCE, coordinator.health_of(&name, &address)),
            timeout(PATIENCE, usage)
        );
        Some(((name, address), Answer { health: health.ok()?.ok(), usage: usage.ok().flatten() }))
    };
    join_all(Vec::from_iter(asked.map(ask))).await.into_iter().flatten().collect()
}

fn wanted_copies(snapshot: &Snapshot) -> usize {
    let staying = snapshot.workers.values().filter(|worker| !worker.retiring);
    staying.map(|worker| &worker.host).collect::<HashSet<_>>().len().min(snapshot.copies as usize).max(1)
}

impl TableStatus {
    fn new(
        table: &Table,
        snapshot: &Snapshot,
        up: &HashSet<&str>,
        wanted: usize,
        upkeep: Option<&UpkeepStatus>,
    ) -> Self {
        let name_of = |column| table.schema.field(column).name().clone();
        let columns = table.schema.fields().iter().map(|field| ColumnStatus {
            name: field.name().clone(),
            sql_type: ballpark_sql::column_type_name(field),
        });
        let mut status = Self {
            name: table.name.clone(),
            columns: columns.collect(),
            primary_key: ballpark_storage::key_names(&table.schema),
            shard_key: table.shard_key.map(name_of),
            time_column: table.time_column.map(name_of),
            rows: table.rows(),
            bytes: table.bytes(),
            segments: table.segments.len(),
            mask_files: table.segments.mask_files().count(),
            short_of_copies: 0,
            unreachable: 0,
            in_one_zone: 0,
            jump: Jump::of(table, snapshot),
            versions: snapshot.past.of(table.id).map(Versions::of),
        };
        let has_zones =
            count_zones(snapshot.workers.values().filter(|it| it.zone.is_some() && !it.retiring)) > 1;
        for alike in table.segments.by_holders() {
            let holders = || alike[0].holders.iter().filter(|holder| up.contains(holder.as_str()));
            let zones = || count_zones(holders().filter_map(|name| snapshot.workers.get(name)));
            let count_if = |condition: bool| usize::from(condition) * alike.len();
            status.short_of_copies += count_if(holders().count() < wanted);
            status.unreachable += count_if(holders().count() == 0);
            status.in_one_zone += count_if(has_zones && wanted > 1 && zones() == 1);
        }
        if let Some(&(short, unreachable)) = upkeep.and_then(|it| it.missing.get(&table.id)) {
            status.short_of_copies = status.short_of_copies.max(short);
            status.unreachable = status.unreachable.max(unreachable);
        }
        status
    }
}

//! What `/metrics` shows: the coordinator's own figures on queries, the gateway's on loads and refusals, and
//! the state of the copies, the nodes and the catalog at the moment of asking.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use ballpark_cluster::{Coordinator, LayoutStatus, Loaded, Usage};
use ballpark_error::Error;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::status::Status;

type Label = [(&'static str, String); 1];

pub struct Metrics {
    registry: Registry,
    refusals: Family<Label, Counter>,
    loaded_rows: Counter,
    load_seconds: Histogram,
    catalog_answers: Gauge,
    retentions_held: Gauge,
    workers: Family<Label, Gauge>,
    segments: Family<Label, Gauge>,
}

impl Metrics {
    pub fn new(coordinator: &Coordinator) -> Self {
        let mut metrics = Self {
            registry: Registry::with_prefix("ballpark"),
            refusals: Family::default(),
            loaded_rows: Counter::default(),
            load_seconds: Histogram::new(exponential_buckets(0.01, 4.0, 10)),
            catalog_answers: Gauge::default(),
            retentions_held: Gauge::default(),
            workers: Family::default(),
            segments: Family::default(),
        };
        let registry = &mut metrics.registry;
        coordinator.register_query_metrics(registry);
        registry.register("refusals", "Requests refused, by error code", metrics.refusals.clone());
        registry.register("loaded_rows", "Rows in acknowledged loads", metrics.loaded_rows.clone());
        registry.register(
            "load_seconds",
            "From a load's start to its acknowledgment",
            metrics.load_seconds.clone(),
        );
        registry.register("catalog_answers", "1 while the catalog does", metrics.catalog_answers.clone());
        registry.register(
            "retentions_held",
            "Tables whose retention is held at a gap",
            metrics.retentions_held.clone(),
        );
        registry.register("workers", "Workers, by whether they answer", metrics.workers.clone());
        registry.register(
            "segments",
            "Segments, by the copies that can be reached",
            metrics.segments.clone(),
        );
        metrics
    }

    pub fn refused(&self, error: &Error) {
        self.refusals.get_or_create(&[("code", error.code.to_string())]).inc();
    }

    pub fn loaded(&self, loaded: &Loaded, took: Duration) {
        if !loaded.repeated {
            self.loaded_rows.inc_by(loaded.rows);
            self.load_seconds.observe(took.as_secs_f64());
        }
    }

    pub fn encode(&self, status: &Status) -> String {
        let set = |family: &Family<Label, Gauge>, state: &str, count: usize| {
            family.get_or_create(&[("state", state.into())]).set(count as i64);
        };
        self.catalog_answers.set(status.catalog_answers.into());
        self.retentions_held.set(status.tables.iter().filter(|table| table.jump.is_some()).count() as i64);
        let up = status.workers.iter().filter(|worker| worker.up).count();
        set(&self.workers, "up", up);
        set(&self.workers, "down", status.workers.len() - up);
        let (mut all, mut short, mut unreachable) = (0, 0, 0);
        for table in &status.tables {
            all += table.segments + table.mask_files;
            short += table.short_of_copies;
            unreachable += table.unreachable;
        }
        // Only upkeep knows of copies that a worker has lost, or has found damaged.
        if let Some(upkeep) = &status.upkeep {
            unreachable = unreachable.max(upkeep.unreachable_segments as usize).min(all);
            short = short.max(upkeep.short_segments as usize).clamp(unreachable, all);
        }
        set(&self.segments, "safe", all - short);
        set(&self.segments, "short_of_copies", short - unreachable);
        set(&self.segments, "unreachable", unreachable);

        let mut text = String::new();
        encode_registry(&mut text, &self.registry)
            .and_then(|()| encode(&mut text, &resources(status)))
            .expect("a string takes any text");
        text
    }
}

type Labels = Vec<(&'static str, String)>;
type Reading = fn(&Usage) -> Option<f64>;

const NODE_GAUGES: [(&str, &str, Reading); 5] = [
    ("node_cores", "The cores that a node may run on", |it| Some(it.cores as f64)),
    ("node_memory_bytes", "What a node holds, mapped files aside", |it| Some(it.memory_bytes as f64)),
    ("node_memory_capacity_bytes", "What a node could hold", |it| Some(it.memory_capacity_bytes as f64)),
    ("node_disk_free_bytes", "Free on a node's disk", |it| Some(it.disk?.free_bytes as f64)),
    ("node_disk_bytes", "The size of a node's disk", |it| Some(it.disk?.total_bytes as f64)),
];

/// These are made afresh for each scrape, so that a node or a layout that is gone leaves no series behind.
fn resources(status: &Status) -> Registry {
    let mut registry = Registry::with_prefix("ballpark");
    let (cpu, mut nodes) = (Family::<Labels, Counter<f64, AtomicU64>>::default(), Vec::new());
    for (role, of_role) in [("coordinator", &status.coordinators), ("worker", &status.workers)] {
        for (node, usage) in of_role.iter().filter_map(|node| Some((node, node.usage?))) {
            let zone = node.zone.as_deref().unwrap_or_default();
            let labels = vec![label("node", &node.name), label("role", role), label("zone", zone)];
            cpu.get_or_create(&labels).inc_by(usage.cpu_seconds);
            nodes.push((labels, usage));
        }
    }
    registry.register("node_cpu_seconds", "The CPU time of a node's process", cpu);

    let mut gauge = |name: &str, help: &str, series: Vec<(Labels, Option<f64>)>| {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in series {
            value.inspect(|&value| _ = family.get_or_create(&labels).set(value));
        }
        registry.register(name, help, family);
    };
    for (name, help, read) in NODE_GAUGES {
        gauge(name, help, nodes.iter().map(|(labels, usage)| (labels.clone(), read(usage))).collect());
    }
    let one = |value: Option<u64>| vec![(Labels::new(), value.map(|value| value as f64))];
    gauge("catalog_bytes", "What the catalog takes", one(status.catalog_size.map(|size| size.bytes)));
    let quota = status.catalog_size.and_then(|size| size.quota_bytes);
    gauge("catalog_quota_bytes", "What it may take, where etcd tells that", one(quota));
    let in_one_zone = status.tables.iter().map(|table| table.in_one_zone as u64).sum();
    gauge("segments_in_one_zone", "Segments whose copies that answer share a zone", one(Some(in_one_zone)));
    let layouts = |read: fn(&LayoutStatus) -> f64| {
        status.layouts.iter().map(|it| (vec![label("layout", &it.name)], Some(read(it)))).collect()
    };
    gauge(
        "layout_bytes",
        "One copy of a projection, or of a join in side files",
        layouts(|it| it.bytes as f64),
    );
    gauge("layout_built_ratio", "How much of it has been built", layouts(|it| it.share));
    registry
}

/// The library writes a label's value as it is, and a table's name may hold anything.
fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

//! What `/metrics` shows: the coordinator's own figures on queries, the gateway's on loads and refusals, and
//! the state of the copies at the moment of asking.

use std::time::Duration;

use ballpark_cluster::{Coordinator, Loaded};
use ballpark_error::Error;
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
        registry.register("workers", "Workers, by whether they answer", metrics.workers.clone());
        registry.register(
            "segments",
            "Segments, by the copies that can be reached",
            metrics.segments.clone(),
        );
        metrics
    }

    pub fn refused(&self, error: &Error) {
        self.refusals.get_or_create(&[("code", error.code.clone())]).inc();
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
        let up = status.workers.iter().filter(|worker| worker.up).count();
        set(&self.workers, "up", up);
        set(&self.workers, "down", status.workers.len() - up);
        let (mut all, mut short, mut unreachable) = (0, 0, 0);
        for table in &status.tables {
            all += table.segments;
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
        prometheus_client::encoding::text::encode(&mut text, &self.registry)
            .expect("a string takes any text");
        text
    }
}

//! What operators see of queries, time to usable above all.

use std::sync::Arc;
use std::time::Duration;

use ballpark_scheduler::pool::Priority;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

use super::registry::Registry;
use super::{State, Update};
use crate::QueryEngine;

pub(super) struct Metrics {
    to_usable: Histogram,
    to_exact: Histogram,
    queries: Family<[(&'static str, &'static str); 1], Counter>,
    rounds: Counter,
    urgent_rounds: Counter,
    pub rounds_read_ahead: Counter,
    rows_read: Counter,
    bytes_moved: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 10 ms to 11 minutes, with a bound at 5 s.
        let seconds = || Histogram::new(exponential_buckets(5.0 / 512.0, 2.0, 17));
        let [rounds, urgent_rounds, rounds_read_ahead, rows_read, bytes_moved] = Default::default();
        Self {
            to_usable: seconds(),
            to_exact: seconds(),
            queries: Family::default(),
            rounds,
            urgent_rounds,
            rounds_read_ahead,
            rows_read,
            bytes_moved,
        }
    }
}

impl Metrics {
    pub fn refused(&self) {
        self.queries.get_or_create(&[("end", "refused")]).inc();
    }

    pub fn round(&self, priority: Priority) {
        self.rounds.inc();
        self.urgent_rounds.inc_by(u64::from(priority != Priority::Background));
    }

    pub fn usable(&self, after: Duration) {
        self.to_usable.observe(after.as_secs_f64());
    }

    pub fn ended(&self, state: State, after: Duration, last: &Update) {
        self.queries.get_or_create(&[("end", state.name())]).inc();
        self.rows_read.inc_by(last.rows_read);
        self.bytes_moved.inc_by(last.bytes_moved);
        if state == State::Exact && !last.inputs.is_empty() {
            self.to_exact.observe(after.as_secs_f64());
        }
    }
}

impl QueryEngine {
    pub fn register_query_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        let Metrics {
            to_usable,
            to_exact,
            queries,
            rounds,
            urgent_rounds,
            rounds_read_ahead,
            rows_read,
            bytes_moved,
        } = &self.queries.metrics;
        let scheduler = &self.queries.dispatcher.scheduler;
        registry.register(
            "time_to_usable_seconds",
            "Until the largest groups are within 1%",
            to_usable.clone(),
        );
        registry.register("time_to_exact_seconds", "Until the exact answer", to_exact.clone());
        registry.register("queries", "Queries, by how they ended", queries.clone());
        for (name, help, counter) in [
            ("rounds", "Rounds committed", rounds),
            ("urgent_rounds", "Rounds that an analyst was waiting for", urgent_rounds),
            ("rounds_read_ahead", "Small rounds that were read with the one before", rounds_read_ahead),
            ("rows_read", "Rows read by queries that have ended", rows_read),
            ("query_bytes_moved", "Bytes sent between nodes by queries that have ended", bytes_moved),
            ("seeking_stages", "Stages that sought keys across the cluster", &self.queries.seeking.stages),
            ("tasks", "Tasks sent", &scheduler.tasks),
            ("tasks_hedged", "Tasks sent because another was late", &scheduler.hedges),
            ("tasks_failed", "Tasks that failed and were tried again", &scheduler.failures),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register_collector(Box::new(Running(self.queries.registry.clone())));
    }
}

struct Running(Arc<Registry>);

impl std::fmt::Debug for Running {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Running")
    }
}

impl Collector for Running {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let gauge = ConstGauge::new(self.0.len() as i64);
        gauge.encode(encoder.encode_descriptor(
            "queries_running",
            "Queries now",
            None,
            gauge.metric_type(),
        )?)
    }
}

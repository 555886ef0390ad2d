//! How the two sides of a join come together, and what that costs. Costs are roughly nanoseconds of CPU.

const BUILD_A_ROW: f64 = 25.0;
const PROBE_A_ROW: f64 = 8.0;
/// A key filter drops a row before it is decoded.
const FILTER_A_ROW: f64 = 2.0;
const SEND_A_ROW: f64 = 10.0;
const SEND_A_BYTE: f64 = 1.0;
const COPY_A_BYTE: f64 = 0.3;
/// Setting up a stage on one worker.
const STAGE: f64 = 2e6;

/// What the planner knows of the cluster. It stays the same when a worker is lost, so that the plan does too.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    pub workers: usize,
    /// The most that one materialized result may take.
    pub most_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exchange {
    /// Both sides are sharded by a key of the join, so nothing moves.
    Aligned,
    /// The build side is materialized, and goes to every worker.
    Broadcast,
    Shuffle,
}

#[derive(Clone, Copy)]
pub struct Side {
    pub rows: f64,
    pub row_bytes: f64,
    /// The stored rows that go into making it, which may be many more than it has.
    pub decoded: f64,
    /// It reads no stored table, so its rows are on the coordinator.
    pub is_local: bool,
}

impl Side {
    pub fn bytes(self) -> f64 {
        self.rows * self.row_bytes
    }

    fn sending(self) -> f64 {
        self.rows * SEND_A_ROW + self.bytes() * SEND_A_BYTE
    }
}

impl Network {
    /// The cheapest way to make `matches` rows, and its cost.
    pub fn choose(self, build: Side, probe: Side, matches: f64, is_aligned: bool) -> (Exchange, f64) {
        let workers = if probe.is_local { 0.0 } else { self.workers as f64 };
        let probing = |rows: f64| rows * (PROBE_A_ROW + probe.row_bytes * COPY_A_BYTE);
        let giving = matches * (PROBE_A_ROW + (build.row_bytes + probe.row_bytes) * COPY_A_BYTE);
        let in_place = build.rows * BUILD_A_ROW + probing(probe.rows);
        let otherwise = match is_aligned {
            true => (Exchange::Aligned, in_place),
            false => {
                (Exchange::Shuffle, in_place + build.sending() + probe.sending() + 2.0 * STAGE * workers)
            }
        };
        let broadcast = (workers + 1.0) * (build.sending() + build.rows * BUILD_A_ROW)
            + probe.rows * FILTER_A_ROW
            + probing(probe.rows.min(matches));
        // A key filter also spares the work on the rows that the probe side would have summed or dropped.
        let spared =
            (probe.decoded - probe.rows).max(0.0) * (1.0 - matches / probe.rows).max(0.0) * BUILD_A_ROW;
        let is_best = broadcast - spared < otherwise.1 || build.is_local || probe.is_local;
        let fits = build.bytes() <= self.most_bytes as f64;
        let (exchange, cost) = if is_best && fits { (Exchange::Broadcast, broadcast) } else { otherwise };
        (exchange, cost + giving)
    }
}

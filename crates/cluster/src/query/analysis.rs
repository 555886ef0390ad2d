//! What a query really cost, in the words of EXPLAIN ANALYZE.

use std::time::Duration;

use ballpark_execute::Counts;
use ballpark_execute::shuffle::Routing;
use ballpark_plan::{ExactPlan, OnlinePlan};

use super::run::Ending;
use crate::task::Effort;
use crate::task::shuffle::{Owners, Traffic};

#[derive(Default)]
pub(super) struct Analysis {
    details: Vec<String>,
    shuffle: Vec<String>,
    rounds: u32,
    effort: Effort,
    /// When, and after how many rows.
    usable: Option<(Duration, u64)>,
}

impl Analysis {
    pub fn exact_only(&mut self, plan: &ExactPlan) {
        self.details.push(format!("no estimates, because {}", plan.reason));
        for (input, segments) in plan.inputs.iter().zip(&plan.segments) {
            let rows: u64 = segments.iter().map(|stored| stored.info.rows).sum();
            self.details.push(format!("{}: {rows} rows in {} segments", input.alias, segments.len()));
        }
    }

    pub fn gathered(&mut self, plan: &OnlinePlan, lookup: usize, effort: Effort) {
        let alias = &plan.recipe.inputs[plan.recipe.lookups[lookup].rows.driver()].alias;
        self.details.push(format!("gathering {alias}: {}", describe(effort)));
    }

    /// Replaces what was said after the round before.
    pub fn shuffled(&mut self, routing: &Routing, traffic: Traffic, owners: &Owners) {
        let ((most, mean), (fullest, usual)) = (owners.received(), owners.joined());
        let (ranges, hot, spilled) = (routing.ranges(), routing.hot_keys(), traffic.spilled_bytes);
        self.shuffle = vec![
            format!("shuffle: {ranges} key ranges, {hot} hot keys split, {spilled} bytes spilled"),
            format!("key ranges: the fullest joined {fullest} rows, a range averages {usual}"),
            format!(
                "owners: the busiest received {most} bytes, the mean is {mean} and ranges moved {} times",
                owners.moves
            ),
        ];
        for (name, [asked, passed]) in ["key summaries", "summaries of the sample"].iter().zip(traffic.sifted)
        {
            if asked > 0 {
                let rate = 100.0 * passed as f64 / asked as f64;
                self.shuffle.push(format!("{name}: {passed} of {asked} rows passed ({rate:.2}%)"));
            }
        }
    }

    pub fn round(&mut self, effort: Effort) {
        self.rounds += 1;
        self.effort += effort;
    }

    /// Whether this is the first time.
    pub fn usable(&mut self, after: Duration, rows: u64) -> bool {
        let is_first = self.usable.is_none();
        self.usable.get_or_insert((after, rows));
        is_first
    }

    pub fn inputs(&mut self, plan: &OnlinePlan, read: &[u64], counts: &[Counts]) {
        self.details.push(format!("{} rounds: {}", self.rounds, describe(self.effort)));
        self.details.append(&mut self.shuffle);
        for (index, input) in plan.recipe.inputs.iter().enumerate() {
            let segments = plan.segments[index].len();
            let mut line = format!("{}: {} rows read from {segments} segments", input.alias, read[index]);
            if let Some(counts) = counts.get(index).filter(|counts| counts.read > 0) {
                let rate = 100.0 * counts.passed as f64 / counts.read as f64;
                line += &format!(", {} passed its filters ({rate:.2}%)", counts.passed);
            }
            self.details.push(line);
        }
    }

    pub fn lines(self, ending: &Ending, elapsed: Duration) -> Vec<String> {
        let mut lines = self.details;
        lines.extend(self.usable.map(|(after, rows)| format!("usable after {after:.1?} and {rows} rows")));
        lines.push(match ending {
            Ending::Exact(rows) => format!("exact after {elapsed:.1?}, with {} rows", rows.num_rows()),
            Ending::Stopped => format!("stopped after {elapsed:.1?}"),
        });
        lines
    }
}

fn describe(Effort { tasks, cpu, bytes_moved, .. }: Effort) -> String {
    format!("{tasks} tasks, {cpu:.1?} of workers' CPU, {bytes_moved} bytes moved")
}

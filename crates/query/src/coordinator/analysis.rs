//! What a query really cost, in the words of EXPLAIN ANALYZE.

use std::time::Duration;

use ballpark_estimate::Width;
use ballpark_execute::Counts;
use ballpark_execute::shuffle::Routing;
use ballpark_plan::{ExactPlan, OnlinePlan};
use ballpark_shuffle::protocol::Traffic;
use ballpark_shuffle::ripple::Owners;
use ballpark_sql::Input;

use super::run::Ending;
use crate::task::Effort;

#[derive(Default)]
pub(super) struct Analysis {
    details: Vec<String>,
    shuffle: Vec<String>,
    /// A view keeps some rows from the reader, and their cost would tell how many.
    hides_rows: bool,
    rounds: u32,
    effort: Effort,
    gathering: Duration,
    /// When, and after how many rows.
    usable: Option<(Duration, u64)>,
    /// The worst relative half-width of the largest groups, and the share read: once usable, or else at the last estimate.
    width: Option<(Option<Width>, f64)>,
}

impl Analysis {
    pub fn exact_only(&mut self, plan: &ExactPlan) {
        self.details.push(format!("no estimates, because {}", plan.reason));
        self.hides_rows = plan.hides_rows();
        for (input, segments) in plan.inputs.iter().zip(&plan.segments).filter(|_| !plan.hides_rows()) {
            let rows: u64 = segments.iter().map(|stored| stored.live_rows()).sum();
            self.details.push(format!("{}: {rows} rows in {} segments", input.alias, segments.len()));
        }
    }

    /// Its blocks have taken so much in all.
    pub fn blocks_took(&mut self, cpu: Duration) {
        self.effort.cpu = cpu;
    }

    pub fn block(&mut self, number: usize, block: Self) {
        self.details.push(format!("block {number}:"));
        let costs = block.details.into_iter().take_while(|line| !line.starts_with("with "));
        self.details.extend(costs.map(|line| format!("  {line}")));
    }

    pub fn piloted(&mut self, effort: Effort) {
        self.details.push(format!("measuring filters: {}", describe(effort)));
    }

    pub fn gathered(&mut self, plan: &OnlinePlan, lookup: usize, effort: Effort) {
        let alias = &plan.worker_plan.inputs[plan.worker_plan.lookups[lookup].rows.driver()].alias;
        self.gathering += effort.cpu;
        let what = if plan.worker_plan.lookups[lookup].is_of_outliers { "the outliers of " } else { "" };
        self.details.push(format!("gathering {what}{alias}: {}", describe(effort)));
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
        for (name, [asked, passed]) in ["key filters", "filters of the sample"].iter().zip(traffic.sifted) {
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

    /// Of the workers, so far.
    pub fn cpu(&self) -> Duration {
        self.gathering + self.effort.cpu
    }

    pub fn estimated(&mut self, error: Option<Width>, fraction: f64) {
        if self.usable.is_none() {
            self.width = Some((error, fraction));
        }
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
        for (index, input) in plan.worker_plan.inputs.iter().enumerate() {
            let segments = plan.segments[index].len();
            if plan.absorbed.iter().any(|&(partner, _)| partner == index) {
                continue;
            }
            let mut line = format!("{}: {} rows read from {segments} segments", input.alias, read[index]);
            if let Some(counts) = counts.get(index).filter(|counts| counts.read > 0) {
                let rate = 100.0 * counts.passed as f64 / counts.read as f64;
                line += &format!(", {} passed its filters ({rate:.2}%)", counts.passed);
                line.extend((counts.fused > 0).then(|| format!(", {} summed by the page", counts.fused)));
                line.extend((counts.by_value > 0).then(|| format!(", {} found by value", counts.by_value)));
            }
            self.details.push(line);
        }
        self.details.extend(
            self.width.into_iter().flat_map(|(error, fraction)| explain_width(plan, counts, error, fraction)),
        );
    }

    pub fn lines(&self, costs: Vec<String>, ending: &Ending, elapsed: Duration) -> Vec<String> {
        let mut lines = self.details.clone();
        lines.extend(costs.into_iter().filter(|_| !self.hides_rows));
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

/// What made the widest of the largest groups' intervals as wide as it was, and what would help.
fn explain_width(plan: &OnlinePlan, counts: &[Counts], error: Option<Width>, fraction: f64) -> Vec<String> {
    let at = format!("with {:.2}% read", 100.0 * fraction);
    let Some(error) = error.map(|error| error.map(|share| 100.0 * share)) else {
        let advice =
            "a sum of unbounded values needs LEAST and GREATEST, and a divisor must be clear of zero";
        return vec![format!("{at}, one of the largest groups had no interval: {advice}")];
    };
    let (stated, variance, unseen) = (error.stated, error.measured, error.unseen());
    let mut lines = vec![format!(
        "{at}, the widest interval of the largest groups was ±{stated:.2}%: \
         ±{variance:.2}% for the variance, and ±{unseen:.2}% for the bound on unread rows"
    )];
    if unseen <= variance {
        lines.push("  the values vary that much, so only more rows help: four times as many halve it".into());
        return lines;
    }
    let driver = plan.worker_plan.rows.driver();
    for (input, (Input { alias, .. }, counts)) in plan.worker_plan.inputs.iter().zip(counts).enumerate() {
        if counts.unit_rows > 1.0 {
            let advice = "sharding it by a unique column would make that 1";
            lines.push(format!("  up to {} rows of {alias} are drawn together; {advice}", counts.unit_rows));
        }
        if input != driver && counts.key_weight(false) > 1.0 {
            let advice = "a join on plain columns of one table lets the rows with most be read sooner";
            lines
                .push(format!("  a row may have {} partners in {alias}; {advice}", counts.key_weight(false)));
        }
    }
    let advice = "a filter on the summed columns, or LEAST and GREATEST, would narrow that";
    lines.push(format!("  an unread row may have any values that are ordinary for its table; {advice}"));
    lines
}

//! The coverage table: a line for each case, column and size of group.

use anyhow::{Result, ensure};
use ballpark_referee::{Coverage, Question};

const MOMENTS: [&str; 4] = ["early", "first", "stopping", "last"];

#[derive(Default)]
pub struct Report {
    lines: Vec<String>,
    judged: usize,
    short: Vec<String>,
}

impl Report {
    pub fn of(case: &str, columns: &[Question], coverage: &Coverage) -> Self {
        let mut report = Self::default();
        for (column, size) in columns.iter().flat_map(|column| [(column, "large"), (column, "small")]) {
            let is_shown = MOMENTS.iter().any(|moment| coverage.stated(column, moment, size).is_some());
            if !is_shown && size == "small" {
                continue;
            }
            let cells = MOMENTS.map(|moment| {
                let stated = 100.0 * coverage.stated(column, moment, size).unwrap_or(0.0);
                let Some(verdict) = coverage.verdict(column, moment, size) else {
                    return if stated > 0.0 { format!("too few ({stated:.1})") } else { "none".into() };
                };
                report.judged += 1;
                report.short.extend(verdict.short.then(|| format!("{case}: {verdict}")));
                let (covered, width) = (100.0 * verdict.covered, 100.0 * verdict.median_error);
                let digits = (1.0 - width.log10().floor()).clamp(0.0, 4.0) as usize;
                let mark = if verdict.short { " **short**" } else { "" };
                let slack = match verdict.slack {
                    Some(slack @ ..100.0) => format!(" {slack:.1}×"),
                    Some(_) => " >99×".into(),
                    None => String::new(),
                };
                format!("{covered:.1} ±{width:.digits$}{slack} ({stated:.0}){mark}")
            });
            let case = if report.lines.is_empty() { case } else { "" };
            report.lines.push(format!("| {case} | {} | {size} | {} |", column.name, cells.join(" | ")));
        }
        println!("{}", report.lines.join("\n"));
        report
    }

    pub fn falls_short(&self) -> bool {
        !self.short.is_empty()
    }

    /// `how` says how the runs were made.
    pub fn page(&self, how: &str) -> String {
        let (judged, short) = (self.judged, self.short.len());
        format!(
            "{}\n{how} Of the {judged} entries with intervals, {short} fall short.\n\n{}",
            include_str!("preface.md"),
            self.table(),
        )
    }

    fn table(&self) -> String {
        let heading =
            "| Case | Column | Groups | Early | First | Stopping | Last |\n|---|---|---|---|---|---|---|";
        format!("{heading}\n{}\n", self.lines.join("\n"))
    }

    pub fn must_be_honest(&self) -> Result<()> {
        ensure!(self.judged >= self.lines.len(), "too few intervals were stated to judge them");
        ensure!(self.short.is_empty(), "dishonest intervals:\n{}", self.short.join("\n"));
        Ok(())
    }
}

impl FromIterator<Self> for Report {
    fn from_iter<I: IntoIterator<Item = Self>>(reports: I) -> Self {
        let mut all = Self::default();
        for report in reports {
            all.lines.extend(report.lines);
            all.short.extend(report.short);
            all.judged += report.judged;
        }
        all
    }
}

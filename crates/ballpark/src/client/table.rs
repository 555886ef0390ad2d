//! An update as a person sees it: a table, a bar for each input, and a line that says how far to trust it.

use ballpark_finalize::Until;
use console::{Alignment, Style, Term, measure_text_width, pad_str, style, truncate_str};
use serde_json::Value;

use super::digits::{self, thousands};
use super::update::{Cell, Column, State, Update};

const BAR_WIDTH: usize = 32;

/// The foot of a terminal, where each frame is drawn over the last.
pub struct Screen {
    term: Term,
    drawn: usize,
}

impl Screen {
    pub fn new() -> Self {
        Self { term: Term::buffered_stdout(), drawn: 0 }
    }

    /// The rows that a frame can have, since one taller than the terminal could not be drawn over.
    pub fn room(&self, update: &Update) -> usize {
        let notice = update.notice.as_ref().map_or(0, |notice| notice.lines().count());
        (self.most_room() + 1).saturating_sub(update.inputs.len() + notice).max(1)
    }

    /// The same for an update of one input, with no notice.
    pub fn most_room(&self) -> usize {
        usize::from(self.term.size().0).saturating_sub(9).max(1)
    }

    /// The last frame is never drawn over, so its long lines may wrap.
    pub fn draw(&mut self, lines: &[String], last: bool) -> std::io::Result<()> {
        let width = if last { usize::MAX } else { usize::from(self.term.size().1) };
        let mut text = if self.drawn > 0 { format!("\r\x1b[{}A", self.drawn) } else { String::new() };
        for line in lines {
            text += &format!("\x1b[2K{}\n", truncate_str(line, width, "…"));
        }
        self.drawn = lines.len();
        self.term.write_str(&(text + "\x1b[J"))?;
        self.term.flush()
    }
}

pub fn frame(update: &Update, room: usize, until: Option<Until>, confidence: f64) -> Vec<String> {
    let rows = &update.rows[..update.rows.len().min(room)];
    let columns = update.columns.iter().enumerate();
    let columns = columns.map(|(at, column)| {
        let mut cells = cells(column, rows.iter().map(|row| &row[at]));
        if update.is_provisional(at) {
            cells.texts[0] += " (so far)";
        }
        cells
    });
    let mut lines = grid(columns.collect());
    let total = update.groups.max(update.rows.len());
    if total > rows.len() {
        let more = format!("… and {} more", thousands(total - rows.len()));
        lines.push(style(more).dim().to_string());
    }
    if !lines.is_empty() && !update.inputs.is_empty() {
        lines.push(String::new());
    }
    let width = update.inputs.iter().map(|(alias, _)| measure_text_width(alias)).max().unwrap_or(0);
    lines.extend(update.inputs.iter().map(|(alias, fraction)| {
        let filled = (fraction * BAR_WIDTH as f64) as usize;
        let (done, left) = ("━".repeat(filled), "─".repeat(BAR_WIDTH.saturating_sub(filled)));
        let percent = (fraction * 1000.0).floor() / 10.0;
        format!("{:width$} {}{} {percent:5.1}%", printable(alias), style(done).cyan(), style(left).dim())
    }));
    lines.extend(update.notice.iter().flat_map(|notice| notice.lines()).map(printable));
    if !update.columns.is_empty() {
        lines.push(verdict(update, total, until, confidence));
    }
    lines
}

fn verdict(update: &Update, rows: usize, until: Option<Until>, confidence: f64) -> String {
    let level = digits::plain(confidence * 100.0);
    let rule = until.filter(|_| update.state == State::Stopped).and_then(Until::unless_a_share);
    let bounds = match (rule, update.relative_error) {
        (Some(rule), _) => format!("largest groups {rule}, at {level}% confidence"),
        (None, Some(error)) => {
            format!("largest groups within ±{:.2}%, at {level}% confidence", (error * 1e4).ceil() / 100.0)
        }
        (None, None) => "not enough data for bounds yet".into(),
    };
    let (word, colour, detail) = match update.state {
        State::Exact => (
            "exact",
            Style::new().green(),
            format!("{} row{}", thousands(rows), if rows == 1 { "" } else { "s" }),
        ),
        State::Running if update.notice.is_some() && rows == 0 => {
            ("running", Style::new(), "no rows until it is exact".into())
        }
        State::Running => ("estimating", Style::new().yellow(), bounds),
        State::Stopped => ("estimate", Style::new().yellow(), bounds),
        State::Waiting => (
            "waiting",
            Style::new().magenta(),
            format!("no copy of {} partitions answers", update.unreachable.len()),
        ),
        State::Cancelled | State::Failed => ("cancelled", Style::new().red(), bounds),
    };
    format!("{} · {detail} · {:.2} s", colour.bold().apply_to(word), update.elapsed_ms as f64 / 1000.0)
}

/// A column to be laid out: its heading, then its cells.
pub struct Cells {
    pub texts: Vec<String>,
    pub alignment: Alignment,
}

pub fn grid(columns: Vec<Cells>) -> Vec<String> {
    let Some(height) = columns.first().map(|column| column.texts.len()) else { return Vec::new() };
    let widths: Vec<_> = columns.iter().map(|column| widest(&column.texts)).collect();
    let line = |row: usize| {
        let cells = columns.iter().zip(&widths);
        let cells: Vec<_> = cells
            .map(|(column, &width)| pad_str(&column.texts[row], width, column.alignment, None))
            .collect();
        cells.join("   ").trim_end().to_owned()
    };
    let rule: Vec<_> = widths.iter().map(|&width| "─".repeat(width)).collect();
    let head = [style(line(0)).bold().to_string(), style(rule.join("   ")).dim().to_string()];
    head.into_iter().chain((1..height).map(line)).collect()
}

fn cells<'a>(column: &Column, cells: impl Iterator<Item = &'a Cell>) -> Cells {
    let is_number =
        ["INT", "DOUBLE", "FLOAT", "REAL", "DECIMAL"].iter().any(|kind| column.sql_type.contains(kind));
    let (values, spreads): (Vec<_>, Vec<_>) = cells
        .map(|cell| match cell {
            Cell::Estimate { value: Some(value), low, high } => digits::estimate(*value, *low, *high),
            Cell::Estimate { value: None, .. } => ("?".into(), String::new()),
            Cell::Plain(Value::Null) => (style("NULL").dim().to_string(), String::new()),
            Cell::Plain(Value::String(text)) => (printable(text), String::new()),
            Cell::Plain(value) if value.is_f64() => {
                (digits::plain(value.as_f64().unwrap_or_default()), String::new())
            }
            Cell::Plain(value) => (value.to_string(), String::new()),
        })
        .unzip();
    let width = widest(&spreads);
    let texts = values.into_iter().zip(spreads).map(|(value, spread)| match width {
        0 => value,
        _ => format!("{value} {}", style(pad_str(&spread, width, Alignment::Left, None)).yellow()),
    });
    let alignment = if is_number { Alignment::Right } else { Alignment::Left };
    Cells { texts: [printable(&column.name)].into_iter().chain(texts).collect(), alignment }
}

fn widest(texts: &[String]) -> usize {
    texts.iter().map(|text| measure_text_width(text)).max().unwrap_or(0)
}

/// Data must not be able to steer the terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}

/// The same for a message, which may quote data, and has lines of its own.
pub fn printable_lines(message: impl std::fmt::Display) -> String {
    message.to_string().split('\n').map(printable).collect::<Vec<_>>().join("\n")
}

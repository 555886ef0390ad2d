//! `ballpark query`: a live table for a person, and plain text for a pipe.

use std::io::{self, BufWriter, IsTerminal, Write, stdout};
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_finalize::{InView, Largest, Until, parse_share};
use futures::TryStreamExt;
use serde_json::Value;

use super::connection::Client;
use super::interrupt::CtrlC;
use super::table::{Screen, frame};
use super::update::{Cell, Query, State, Update};
use super::{files, interrupt};

const FRAME: Duration = Duration::from_millis(50);
const ROWS_LOGGED: usize = 3;

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Stop once the largest groups are this close: 1% of each value, ±5 (or +-5), sign, or any of several with commas [default: run to exact]
    #[arg(long)]
    pub until: Option<Until>,
    /// How many of the largest groups that is about: a number, or all [default: 20, or all with --share]
    #[arg(long)]
    pub largest: Option<Largest>,
    /// The share of those groups that is enough, such as 95%
    #[arg(long, value_parser = parse_share)]
    pub share: Option<f64>,
    /// Only these columns must be that close
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    pub columns: Vec<String>,
    /// ndjson prints every update, csv the last [default: table on a terminal, otherwise ndjson]
    #[arg(long)]
    pub format: Option<Format>,
    /// How often each interval should hold the exact answer
    #[arg(long, value_parser = parse_share, default_value = "95%")]
    pub confidence: f64,
    /// Fix the random order
    #[arg(long)]
    pub seed: Option<u64>,
    /// How many groups an estimate carries, and how many rows the last table shows. An estimate as CSV has them all
    #[arg(long)]
    pub max_rows: Option<usize>,
    /// Read at most this share of an input between updates, for demonstrations
    #[arg(long, value_parser = parse_share)]
    pub max_step: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Table,
    Ndjson,
    Csv,
}

/// Shows a query until it ends, or until Ctrl-C cancels it.
pub async fn show(client: &Client, sql: &str, options: &Options, ctrl_c: &CtrlC) -> Result<()> {
    let sql = ctrl_c.unless_pressed(files::load_named(client, sql)).await??;
    let on_terminal = stdout().is_terminal();
    let format = options.format.unwrap_or(if on_terminal { Format::Table } else { Format::Ndjson });
    let mut screen = (on_terminal && format == Format::Table).then(Screen::new);
    let only_reads = ballpark_server::only_reads(&sql);
    // That nobody reads the output is no failure of a query. Nor may a change that has happened seem to have failed.
    let unless_unread = |written: io::Result<()>| {
        written.or_else(|error| (is_unread(&error) || !only_reads).then_some(()).ok_or(error))
    };
    let Options { until, largest, share, confidence, seed, max_rows, max_step, .. } = *options;
    let largest = largest.or(share.map(|_| Largest::ALL)).unwrap_or_default();
    let (share, columns) = (share.unwrap_or(1.0), options.columns.clone());
    let in_view = match (format, &screen) {
        (_, Some(screen)) => InView::First(screen.most_room()),
        (Format::Table, None) => InView::First(ROWS_LOGGED),
        _ => InView::All,
    };
    let query =
        Query { until, largest, share, columns, confidence, seed, max_step, in_view, ..Query::new(sql) };
    // A file that silently lacked groups would mislead.
    let wants_every_group = format == Format::Csv && until.is_some();
    let usual_rows = if wants_every_group { usize::MAX } else { query.max_rows.max(largest.count()) };
    let query = Query { max_rows: max_rows.unwrap_or(usual_rows), ..query };

    let mut last = None;
    let following = async {
        let mut updates = client.query(query);
        if !only_reads {
            updates = interrupt::cancel_on_ctrl_c(client.clone(), updates, ctrl_c.clone());
        }
        let (mut drawn_at, mut logged_error) = (None::<Instant>, f64::INFINITY);
        while let Some(update) = updates.try_next().await? {
            if format == Format::Ndjson {
                let written = stdout().write_all(&update.line);
                // The reader, `head` for one, has all that it wants. But a change goes on to its end.
                if only_reads && written.as_ref().is_err_and(is_unread) {
                    return Ok(false);
                }
                unless_unread(written)?;
            }
            if let Some(screen) = &mut screen
                && (update.state == State::Waiting || drawn_at.is_none_or(|at| at.elapsed() >= FRAME))
            {
                screen.draw(&frame(&update, screen.room(&update), until, confidence), false)?;
                drawn_at = Some(Instant::now());
            }
            // Where a table cannot be drawn over, a short one is logged each time that the error has halved.
            if let (Format::Table, None, State::Running) = (format, &screen, update.state)
                && let Some(error) = update.relative_error.filter(|error| *error < logged_error / 2.0)
            {
                eprintln!("{}\n", frame(&update, ROWS_LOGGED, until, confidence).join("\n"));
                logged_error = error;
            }
            last = Some(update);
        }
        Ok::<_, Error>(true)
    };
    tokio::select! {
        is_wanted = following => if !is_wanted? { return Ok(()) },
        () = ctrl_c.pressed(1), if only_reads => last.iter_mut().for_each(|update| update.state = State::Cancelled),
    }

    let cancelled = || Error::user(Code::Cancelled, "the query was cancelled");
    let last = last.ok_or_else(cancelled)?;
    match (format, &mut screen) {
        (_, Some(screen)) => {
            screen.draw(&frame(&last, max_rows.unwrap_or(screen.room(&last)), until, confidence), true)?
        }
        (Format::Table, None) => {
            let table = frame(&last, max_rows.unwrap_or(usize::MAX), until, confidence).join("\n");
            unless_unread(stdout().write_all(format!("{table}\n").as_bytes()))?
        }
        (Format::Csv, None) if last.state != State::Cancelled => {
            unless_unread(write_csv(&last, until.is_some()))?
        }
        _ => {}
    }
    if last.state == State::Cancelled { Err(cancelled()) } else { Ok(()) }
}

fn is_unread(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}

/// An estimated column is followed by its bounds. If the query `may_stop`, that is so even when it has ended exact. What a file cannot say goes to the standard error.
fn write_csv(update: &Update, may_stop: bool) -> io::Result<()> {
    let mut out = BufWriter::new(stdout().lock());
    let mut write = |fields: Vec<Option<String>>| {
        out.write_all(&ballpark_server::csv_line(
            fields.iter().map(|field| field.as_deref().map(str::as_bytes)),
        ))
    };
    let has_bounds = |at: usize| may_stop && update.estimated.get(at) == Some(&true);
    let mut names = Vec::new();
    for (at, column) in update.columns.iter().enumerate() {
        names.push(Some(column.name.clone()));
        if has_bounds(at) {
            let own = update.columns.iter().map(|it| it.name.as_str());
            names.extend(ballpark_server::names_of_bounds(&column.name, own).map(Some));
        }
    }
    if !names.is_empty() {
        write(names)?;
    }
    for row in &update.rows {
        write(Vec::from_iter(row.iter().enumerate().flat_map(|(at, cell)| {
            let text = match cell {
                Cell::Plain(Value::Null) => None,
                Cell::Plain(Value::String(text)) => Some(text.clone()),
                Cell::Plain(value) => Some(value.to_string()),
                Cell::Estimate { value, low, high } => {
                    return [value, low, high].map(|part| part.map(|part| part.to_string())).into();
                }
            };
            vec![text; if has_bounds(at) { 3 } else { 1 }]
        })))?;
    }
    if let Some(notice) = &update.notice {
        eprintln!("{}", super::printable_lines(notice));
    }
    if update.state == State::Stopped {
        let (shown, seen) = (update.rows.len(), update.groups);
        eprintln!(
            "This is an estimate, of {shown} of the {seen} groups seen. Groups that the sample has not met are missing."
        );
    }
    out.flush()
}

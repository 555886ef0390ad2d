//! `ballpark query` with no SQL: statements end in a semicolon, and history outlives the shell.

use std::io::IsTerminal;

use ballpark_error::{Code, Error, Result};
use clap::ValueEnum;
use console::style;
use rustyline::error::ReadlineError;
use rustyline::history::DefaultHistory;
use rustyline::{CompletionType, Config, Editor};
use tokio::task::spawn_blocking;

use super::completion::Names;
use super::connection::Client;
use super::interrupt::CtrlC;
use super::query::{Format, Options, show};

const HELP: &str = r"End a statement with a semicolon. Ctrl-C cancels it. Tab completes names.
  \d [TABLE]      list the tables, or one table's columns
  \until 1%|off   stop each query once it is this close; also ±5, or sign
  \largest N|all  how many of the largest groups must be that close
  \format NAME    table, ndjson or csv
  \q              leave";

/// Ctrl-C ends all of a script, but only one entry of a person's.
pub async fn run(client: &Client, options: Options) -> Result<()> {
    if std::io::stdin().is_terminal() {
        return read_entries(client, options, None).await;
    }
    let ctrl_c = CtrlC::listen()?;
    ctrl_c.pass_on(read_entries(client, options, Some(ctrl_c.clone())).await)
}

pub fn complain(error: &Error) {
    eprintln!("{} {}", style("error:").for_stderr().red().bold(), super::printable_lines(error));
}

async fn read_entries(client: &Client, mut options: Options, of_script: Option<CtrlC>) -> Result<()> {
    let interactive = of_script.is_none();
    let config = Config::builder().completion_type(CompletionType::List).build();
    let mut editor = Editor::<Names, DefaultHistory>::with_config(config).map_err(Error::bug)?;
    let names = Names::default();
    editor.set_helper(interactive.then(|| names.clone()));
    let history = std::env::home_dir().filter(|_| interactive).map(|home| home.join(".ballpark_history"));
    if let Some(history) = &history {
        // A missing or read-only history is no reason to refuse a shell.
        let _ = editor.load_history(history);
        println!(r"Ballpark {}. \? for help.", env!("CARGO_PKG_VERSION"));
    }
    let mut pending = String::new();
    loop {
        if interactive && pending.is_empty() {
            names.refresh(client).await;
        }
        let prompt = if pending.is_empty() { "ballpark> " } else { "       -> " };
        let line = match &of_script {
            Some(ctrl_c) => ctrl_c.unless_pressed(spawn_blocking(piped_line)).await?.map_err(Error::bug)?,
            None => editor.readline(prompt),
        };
        let (line, ended) = match line {
            Ok(line) => (line, false),
            Err(ReadlineError::Interrupted) => {
                pending.clear();
                continue;
            }
            Err(ReadlineError::Eof) if interactive || pending.is_empty() => return Ok(()),
            Err(ReadlineError::Eof) => (String::new(), true),
            Err(error) => return Err(Error::bug(error)),
        };
        pending = format!("{pending}{line}\n").trim_start().into();
        if !(ended || pending.starts_with('\\') || is_complete(&pending)) {
            continue;
        }
        let entry = std::mem::take(&mut pending);
        if let Some(history) = &history {
            let _ = editor.add_history_entry(entry.trim_end()).and_then(|_| editor.append_history(history));
        }
        if entry.trim_end() == r"\q" {
            return Ok(());
        }
        let ctrl_c = of_script.clone().map_or_else(CtrlC::listen, Ok)?;
        match obey(client, &entry, &mut options, &ctrl_c).await {
            Err(error) if !interactive => return Err(error),
            Err(error) if error.code != Code::Cancelled => complain(&error),
            _ => {}
        }
    }
}

/// The editor would drop a carriage return, and obey a backspace, even inside a text.
fn piped_line() -> Result<String, ReadlineError> {
    let mut line = String::new();
    match std::io::stdin().read_line(&mut line)? {
        0 => Err(ReadlineError::Eof),
        _ => Ok(line.strip_suffix('\n').unwrap_or(&line).into()),
    }
}

async fn obey(client: &Client, entry: &str, options: &mut Options, ctrl_c: &CtrlC) -> Result<()> {
    if !entry.starts_with('\\') {
        for statement in ballpark_server::statements(entry) {
            show(client, statement, options, ctrl_c).await?;
        }
        return Ok(());
    }
    match entry.trim_end().trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
        [r"\d" | r"\dt"] => show(client, "SHOW TABLES", options, ctrl_c).await?,
        [r"\d", table] => show(client, &format!("DESCRIBE {table}"), options, ctrl_c).await?,
        [r"\until", "off"] => options.until = None,
        [r"\until", ref rules @ ..] if !rules.is_empty() => options.until = Some(rules.concat().parse()?),
        [r"\largest", count] => options.largest = Some(count.parse()?),
        [r"\format", name] => {
            options.format =
                Some(Format::from_str(name, true).map_err(|why| Error::user(Code::BadRequest, why))?);
        }
        [r"\?" | r"\h" | r"\help"] => println!("{HELP}"),
        _ => {
            let message =
                format!(r"the shell has no command {}; \? lists those that it has", entry.trim_end());
            return Err(Error::user(Code::BadRequest, message));
        }
    }
    Ok(())
}

/// Whether the text ends in a semicolon that is outside any string or comment.
fn is_complete(text: &str) -> bool {
    let count = |text: &str| ballpark_server::statements(text).len();
    text.contains(';') && count(&format!("{text} more")) > count(text)
}

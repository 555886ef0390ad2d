//! The single-machine reference: DuckDB, in a Python subprocess, which spares every build its C++.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::{env, fmt};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::{Oracle, Table};

const MISSING: &str =
    "DuckDB did not answer; run `make tools`, or set BALLPARK_PYTHON to a Python that can import duckdb";

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Cost {
    pub seconds: f64,
    pub cpu_seconds: f64,
}

/// DuckDB's own refusal of a statement.
#[derive(Debug)]
pub struct DuckDbError(String);

impl fmt::Display for DuckDbError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "DuckDB: {}", self.0)
    }
}

impl std::error::Error for DuckDbError {}

pub struct DuckDb {
    process: Child,
    pipes: Mutex<(ChildStdin, BufReader<ChildStdout>)>,
}

impl DuckDb {
    pub fn in_memory() -> Result<Self> {
        Self::open(":memory:")
    }

    pub fn open(database: impl AsRef<OsStr>) -> Result<Self> {
        let installed = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/venv/bin/python");
        let default = if Path::new(installed).exists() { installed } else { "python3" };
        let mut process = Command::new(env::var_os("BALLPARK_PYTHON").unwrap_or(default.into()))
            .args(["-c", include_str!("duckdb_pipe.py")])
            .arg(database)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context(MISSING)?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Self { process, pipes: Mutex::new((input, BufReader::new(output))) })
    }

    /// Runs statements, and returns the result of the last with the cost of them all.
    pub fn timed(&self, sql: &str) -> Result<(Table, Cost)> {
        let (input, output) = &mut *self.pipes.lock();
        writeln!(input, "{}", serde_json::to_string(sql)?).context(MISSING)?;
        let mut line = String::new();
        output.read_line(&mut line)?;
        let reply: Result<(Table, Cost), String> = serde_json::from_str(&line).context(MISSING)?;
        reply.map_err(|message| DuckDbError(message).into())
    }

    pub fn execute(&self, sql: &str) -> Result<()> {
        self.timed(sql).map(drop)
    }
}

impl Oracle for DuckDb {
    fn answer(&self, sql: &str) -> Result<Table> {
        Ok(self.timed(sql)?.0)
    }
}

impl Drop for DuckDb {
    fn drop(&mut self) {
        // Either fails only if the process has already gone.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

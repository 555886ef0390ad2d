//! The log in a SQLite file: nothing to install, a single copy, and for one machine only.
//!
//! Several coordinators can share the file. Readers never wait for a writer, so a coordinator that is
//! paused in the middle of a commit holds up the others' loads but not their queries.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::{Log, PAGE, Tail};

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS entries (version INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS checkpoint (version INTEGER PRIMARY KEY, record BLOB NOT NULL);";

pub struct Embedded {
    reader: Arc<Mutex<Connection>>,
    writer: Arc<Mutex<Connection>>,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        fs::create_dir_all(path.parent().unwrap_or(&path))?;
        let connect = || {
            let connection = Connection::open(&path)?;
            connection.busy_timeout(Duration::from_secs(5))?;
            connection.execute_batch(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON",
            )?;
            connection.execute_batch(SCHEMA)?;
            Ok(Arc::new(Mutex::new(connection)))
        };
        let log = Self { writer: connect().map_err(failure)?, reader: connect().map_err(failure)? };
        for folder in path.ancestors().skip(1).take(2) {
            File::open(folder)?.sync_all()?;
        }
        Ok(log)
    }
}

#[async_trait]
impl Log for Embedded {
    async fn read(&self, after: u64) -> Result<Tail> {
        transact(&self.reader, TransactionBehavior::Deferred, move |db| {
            let (oldest, end) = bounds(db)?;
            let read_checkpoint = || db.query_row("SELECT record FROM checkpoint", [], |row| row.get(0));
            let checkpoint = (after < oldest).then(read_checkpoint).transpose()?;
            let entries = db
                .prepare_cached(
                    "SELECT version, record FROM entries WHERE version > ? ORDER BY version LIMIT ?",
                )?
                .query_map([after as i64, PAGE as i64], |row| {
                    Ok((row.get::<_, i64>(0)? as u64, row.get(1)?))
                })?
                .collect::<rusqlite::Result<_>>()?;
            Ok(Tail { oldest, end, checkpoint, entries })
        })
        .await
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        let record = record.to_vec();
        transact(&self.writer, TransactionBehavior::Immediate, move |db| {
            if bounds(db)?.1 + 1 == version {
                db.execute("INSERT INTO entries VALUES (?, ?)", (version as i64, record))?;
            }
            Ok(())
        })
        .await
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        let record = record.to_vec();
        transact(&self.writer, TransactionBehavior::Immediate, move |db| {
            if bounds(db)?.0 < version {
                db.execute("DELETE FROM checkpoint", [])?;
                db.execute("INSERT INTO checkpoint VALUES (?, ?)", (version as i64, record))?;
                db.execute("DELETE FROM entries WHERE version <= ?", [version as i64])?;
            }
            Ok(())
        })
        .await
    }
}

/// The versions of the checkpoint and of the end of the log.
fn bounds(db: &Transaction) -> rusqlite::Result<(u64, u64)> {
    let sql = "SELECT (SELECT max(version) FROM checkpoint), (SELECT max(version) FROM entries)";
    db.prepare_cached(sql)?.query_row([], |row| {
        let oldest = row.get::<_, Option<i64>>(0)?.unwrap_or(0);
        Ok((oldest as u64, row.get::<_, Option<i64>>(1)?.unwrap_or(oldest) as u64))
    })
}

async fn transact<T: Send + 'static>(
    connection: &Arc<Mutex<Connection>>,
    behavior: TransactionBehavior,
    work: impl FnOnce(&Transaction) -> rusqlite::Result<T> + Send + 'static,
) -> Result<T> {
    let connection = connection.clone();
    let outcome = tokio::task::spawn_blocking(move || {
        let mut connection = connection.lock();
        let transaction = connection.transaction_with_behavior(behavior)?;
        let value = work(&transaction)?;
        transaction.commit().map(|()| value)
    });
    outcome.await.map_err(Error::bug)?.map_err(failure)
}

fn failure(error: rusqlite::Error) -> Error {
    Error::transient("catalog_unavailable", format!("the embedded catalog failed: {error}"))
}

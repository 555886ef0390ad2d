//! `ballpark export`: a table or an answer, as a Parquet file here or in an object store. It appears whole or not at all.

use std::fs::Permissions;
use std::io::{Cursor, Read, Seek, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_server::{Export, Seal};
use reqwest::Method;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::connection::{Client, send};
use super::digits::thousands;

const CHUNKS_AHEAD: usize = 16;
/// A coordinator drops a client that reads nothing for 30 s, and a busy store can hold up the writer for longer than that.
const MOST_WAIT_FOR_WRITER: Duration = Duration::from_secs(15);
const ACCESS_LIST: &str = "system.posix_acl_access";
const NOT_PARQUET: [&str; 8] = ["csv", "tsv", "txt", "json", "jsonl", "ndjson", "xlsx", "gz"];

pub async fn export(client: &Client, what: String, destination: String) -> Result<()> {
    if destination.contains("://") && !ballpark_lake::is_remote(&destination) {
        return Err(Error::user("bad_request", "export to a file, or to s3://, gs:// or az://"));
    }
    if Path::new(&destination)
        .extension()
        .is_some_and(|it| NOT_PARQUET.iter().any(|other| it.eq_ignore_ascii_case(other)))
    {
        let advice = "name it .parquet, or for text use `ballpark query --format csv`";
        return Err(Error::user("bad_request", format!("an export is Parquet; {advice}")));
    }
    // The finished file is renamed to its place, which would put an end to a pipe or a device.
    if std::fs::metadata(&destination).is_ok_and(|it| !it.is_file()) {
        return Err(Error::user("bad_file", format!("{destination} is not an ordinary file; name one")));
    }
    let what = match what.trim().contains(char::is_whitespace) {
        true => Export::Sql(super::files::load_named(client, &what).await?),
        false => Export::Table(what),
    };
    let mut failures = 0;
    let (coordinator, mut reply) = loop {
        let coordinator = client.choose_alive(super::upload::SILENCE).await;
        let request = client.request(coordinator, Method::POST, &["export"]).json(&what);
        failures += 1;
        match client.while_alive(coordinator, send(coordinator, request)).await {
            Err(error) if error.is_transient() && failures < client.first_attempts() => {
                coordinator.note_failure()
            }
            reply => break (coordinator, reply?),
        }
    };
    if let Some(notice) = reply.headers().get(Export::NOTICE).and_then(|it| it.to_str().ok()) {
        eprintln!("warning: {notice}");
    }
    let exporting = async {
        let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
        let place = destination.clone();
        let writing = spawn_blocking(move || {
            write(Download { chunks, unread: Some(Box::new(std::io::empty())) }, &place)
        });
        let mut relay = Relay { sender, overflow: None };
        let (mut bytes, mut seal) = (0, Seal::default());
        let downloading = async {
            loop {
                let chunk = match reply.chunk().await {
                    Ok(Some(chunk)) => chunk,
                    Ok(None) if seal.is_whole() => return relay.finish().await,
                    Ok(None) => return Err(coordinator.silent()),
                    Err(error) => return Err(coordinator.broken(error)),
                };
                bytes += chunk.len();
                seal.take_in(&chunk);
                relay.pass_on(chunk.into()).await?;
                if relay.sender.is_closed() {
                    return Ok(());
                }
            }
        };
        let downloaded = downloading.await.map_err(|error| error.during("the export broke off"));
        // After a download that broke off, the writer removes its unfinished file.
        downloaded.and(writing.await.map_err(Error::bug)?).map(|()| bytes)
    };
    println!(
        "Wrote {} bytes to {destination}.",
        thousands(client.while_alive(coordinator, exporting).await?)
    );
    Ok(())
}

fn write(mut file: Download, destination: &str) -> Result<()> {
    if ballpark_lake::is_remote(destination) {
        return ballpark_lake::upload(destination, file);
    }
    let unwritable = |error: std::io::Error| Error::user("bad_file", error).during(destination);
    replace(Path::new(destination), &mut file).map_err(unwritable)
}

/// Like a shell's `>`, it writes through a link, and leaves who may read the file as it was.
fn replace(path: &Path, content: &mut impl Read) -> std::io::Result<()> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let (folder, old) = (path.parent().unwrap_or(&path), path.metadata().ok());
    let mode = Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 });
    let mut unfinished = tempfile::Builder::new().permissions(mode).tempfile_in(folder)?;
    std::io::copy(content, &mut unfinished)?;
    if let Some(old) = old {
        // Only root can give a file away. The rights of a group that we cannot give it to must not pass to another.
        _ = fchown(&unfinished, Some(old.uid()), None);
        let kept = if fchown(&unfinished, None, Some(old.gid())).is_ok() { 0o777 } else { 0o707 };
        unfinished.as_file().set_permissions(Permissions::from_mode(old.mode() & kept))?;
        // With an access list, the mode's bits for the group are only the most that the list may give.
        let mut list = vec![0; 64 << 10];
        if let Ok(length) = rustix::fs::getxattr(&path, ACCESS_LIST, &mut list[..]) {
            rustix::fs::fsetxattr(
                &unfinished,
                ACCESS_LIST,
                &list[..length],
                rustix::fs::XattrFlags::empty(),
            )?;
        }
    }
    unfinished.as_file().sync_all()?;
    unfinished.persist(&path)?;
    ballpark_storage::sync_name(&path)
}

type Piece = Box<dyn Read + Send>;

/// Passes the download to its writer. Once the writer has been held up for too long, the rest goes through a temporary file.
struct Relay {
    sender: mpsc::Sender<Option<Piece>>,
    overflow: Option<std::fs::File>,
}

impl Relay {
    async fn pass_on(&mut self, chunk: Vec<u8>) -> Result<()> {
        let no_room = |error| Error::from(error).during("keeping it in a temporary file (see TMPDIR)");
        let overflow = match &mut self.overflow {
            Some(overflow) => overflow,
            None => match timeout(MOST_WAIT_FOR_WRITER, self.sender.reserve()).await {
                Ok(Ok(room)) => {
                    room.send(Some(Box::new(Cursor::new(chunk))));
                    return Ok(());
                }
                // The writer has failed, and reports that itself.
                Ok(Err(_)) => return Ok(()),
                Err(_) => self.overflow.insert(tempfile::tempfile().map_err(no_room)?),
            },
        };
        overflow.write_all(&chunk).map_err(no_room)
    }

    async fn finish(self) -> Result<()> {
        if let Some(mut overflow) = self.overflow {
            overflow.rewind()?;
            _ = self.sender.send(Some(Box::new(overflow))).await;
        }
        _ = self.sender.send(None).await;
        Ok(())
    }
}

/// The file ends at `None`. If the chunks merely stop, that is an error.
struct Download {
    chunks: mpsc::Receiver<Option<Piece>>,
    /// `None` after the end.
    unread: Option<Piece>,
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        while let Some(unread) = &mut self.unread {
            let read = unread.read(buffer)?;
            if read > 0 || buffer.is_empty() {
                return Ok(read);
            }
            self.unread = self.chunks.blocking_recv().ok_or(std::io::ErrorKind::UnexpectedEof)?;
        }
        Ok(0)
    }
}

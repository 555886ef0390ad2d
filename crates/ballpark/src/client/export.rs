//! `ballpark export`: a table or an answer, as a Parquet file here or in an object store. It appears whole or not at all.

use std::fs::{File, Permissions};
use std::io::{Cursor, Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_server::{Export, Seal};
use futures::TryStreamExt;
use reqwest::Method;
use rustix::fs::{AtFlags, CWD, linkat};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::connection::{Client, send};
use super::digits::thousands;
use super::update::Query;

const CHUNKS_AHEAD: usize = 16;
/// A coordinator drops a client that reads nothing for 30 s, and a busy store can hold up the writer for longer than that.
const MOST_WAIT_FOR_WRITER: Duration = Duration::from_secs(15);
const ACCESS_LIST: &str = "system.posix_acl_access";
const NOT_PARQUET: [&str; 8] = ["csv", "tsv", "txt", "json", "jsonl", "ndjson", "xlsx", "gz"];

pub async fn export(client: &Client, what: String, destination: String) -> Result<()> {
    require_fit(&destination)?;
    let what = match is_sql(client, &what).await {
        true => Export::Sql(super::files::load_named(client, &what).await?),
        false => Export::Table(what),
    };
    download(client, what, destination).await
}

fn require_fit(destination: &str) -> Result<()> {
    if destination.contains("://") && !ballpark_lake::is_remote(destination) {
        return Err(Error::user(Code::BadRequest, "export to a file, or to s3://, gs:// or az://"));
    }
    if Path::new(destination)
        .extension()
        .is_some_and(|it| NOT_PARQUET.iter().any(|other| it.eq_ignore_ascii_case(other)))
    {
        let advice = "name it .parquet, or for text use `ballpark query --format csv`";
        return Err(Error::user(Code::BadRequest, format!("an export is Parquet; {advice}")));
    }
    // The finished file is renamed to its place, which would put an end to a pipe or a device.
    if std::fs::metadata(destination).is_ok_and(|it| !it.is_file()) {
        return Err(Error::user(Code::BadFile, format!("{destination} is not an ordinary file; name one")));
    }
    Ok(())
}

pub(super) async fn download(client: &Client, what: Export, destination: String) -> Result<()> {
    require_fit(&destination)?;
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

/// A table or a view may have spaces in its name too.
async fn is_sql(client: &Client, what: &str) -> bool {
    what.trim().contains(char::is_whitespace)
        && (ballpark_sql::as_written(what).is_ok() || {
            let name = client.stored_name(what).await.unwrap_or_else(|_| what.into());
            let query = Query::new(format!("DESCRIBE {}", ballpark_sql::quoted(&name)));
            client.query(query).try_for_each(async |_| Ok(())).await.is_err()
        })
}

fn write(mut file: Download, destination: &str) -> Result<()> {
    if ballpark_lake::is_remote(destination) {
        return ballpark_lake::upload(destination, file);
    }
    let unwritable = |error: std::io::Error| Error::user(Code::BadFile, error).during(destination);
    replace(Path::new(destination), &mut file).map_err(unwritable)
}

/// Like a shell's `>`, it writes through a link, and leaves who may read the file as it was.
fn replace(path: &Path, content: &mut impl Read) -> std::io::Result<()> {
    let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let (folder, old) = (path.parent().unwrap_or(&path), path.metadata().ok());
    let mode = Permissions::from_mode(if old.is_some() { 0o600 } else { 0o666 });
    let (mut unfinished, name) = match nameless_in(folder, mode.mode()) {
        Some(file) => (file, None),
        None => {
            let (file, name) = tempfile::Builder::new().permissions(mode).tempfile_in(folder)?.into_parts();
            (file, Some(name))
        }
    };
    std::io::copy(content, &mut unfinished)?;
    if let Some(old) = old {
        // Only root can give a file away. The rights of a group that we cannot give it to must not pass to another.
        _ = fchown(&unfinished, Some(old.uid()), None);
        let kept = if fchown(&unfinished, None, Some(old.gid())).is_ok() { 0o777 } else { 0o707 };
        unfinished.set_permissions(Permissions::from_mode(old.mode() & kept))?;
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
    unfinished.sync_all()?;
    let link = |name: &Path| Ok(linkat(CWD, path_of(&unfinished), CWD, name, AtFlags::SYMLINK_FOLLOW)?);
    let name = match name {
        Some(name) => name,
        None => tempfile::Builder::new().make_in(folder, link)?.into_temp_path(),
    };
    name.persist(&path)?;
    ballpark_storage::sync_name(&path)
}

/// A file that goes when the process does, however that ends, unless it has been given a name. Not every system has them.
fn nameless_in(folder: &Path, mode: u32) -> Option<File> {
    #[cfg(target_os = "linux")]
    let flags = rustix::fs::OFlags::TMPFILE;
    // A folder cannot be opened for writing, so this fails.
    #[cfg(not(target_os = "linux"))]
    let flags = rustix::fs::OFlags::DIRECTORY;
    let file = File::options().write(true).mode(mode).custom_flags(flags.bits() as i32).open(folder).ok()?;
    path_of(&file).exists().then_some(file)
}

fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

type Piece = Box<dyn Read + Send>;

/// Passes the download to its writer. Once the writer has been held up for too long, the rest goes through a temporary file.
struct Relay {
    sender: mpsc::Sender<Option<Piece>>,
    overflow: Option<File>,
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

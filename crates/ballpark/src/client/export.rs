//! `ballpark export`: a table or an answer, as a Parquet file here or in an object store. It appears whole or not at all.

use std::io::{Cursor, Read, Write};
use std::path::Path;

use ballpark_error::{Error, Result};
use ballpark_server::{Export, Seal};
use reqwest::Method;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::connection::{Client, send};
use super::digits::thousands;

const CHUNKS_AHEAD: usize = 16;
const NOT_PARQUET: [&str; 8] = ["csv", "tsv", "txt", "json", "jsonl", "ndjson", "xlsx", "gz"];

pub async fn export(client: &Client, what: String, destination: String) -> Result<()> {
    let what =
        if what.trim().contains(char::is_whitespace) { Export::Sql(what) } else { Export::Table(what) };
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
        let writing =
            spawn_blocking(move || write(Download { chunks, unread: Some(Cursor::default()) }, &place));
        let (mut bytes, mut seal) = (0, Seal::default());
        loop {
            let chunk = match reply.chunk().await {
                Ok(Some(chunk)) => chunk,
                Ok(None) if seal.is_whole() => break,
                broken => {
                    // The writer removes its unfinished file.
                    drop(sender);
                    _ = writing.await;
                    let error =
                        broken.map_or_else(|error| coordinator.broken(error), |_| coordinator.silent());
                    return Err(error.during("the export broke off"));
                }
            };
            bytes += chunk.len();
            seal.take_in(&chunk);
            if sender.send(Some(chunk.into())).await.is_err() {
                break;
            }
        }
        _ = sender.send(None).await;
        writing.await.map_err(Error::bug)?.map(|()| bytes)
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
    let folder =
        Path::new(destination).parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let readable = std::os::unix::fs::PermissionsExt::from_mode(0o666);
    let mut unfinished =
        tempfile::Builder::new().permissions(readable).tempfile_in(folder).map_err(unwritable)?;
    std::io::copy(&mut file, &mut unfinished).and_then(|_| unfinished.flush()).map_err(unwritable)?;
    unfinished.as_file().sync_all().map_err(unwritable)?;
    unfinished.persist(destination).map(drop).map_err(|error| unwritable(error.error))
}

/// The file ends at `None`. If the chunks merely stop, that is an error.
struct Download {
    chunks: mpsc::Receiver<Option<Vec<u8>>>,
    /// `None` after the end.
    unread: Option<Cursor<Vec<u8>>>,
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        while self.unread.as_ref().is_some_and(|it| it.position() == it.get_ref().len() as u64) {
            self.unread =
                self.chunks.blocking_recv().ok_or(std::io::ErrorKind::UnexpectedEof)?.map(Cursor::new);
        }
        self.unread.as_mut().map_or(Ok(0), |unread| unread.read(buffer))
    }
}

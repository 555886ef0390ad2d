//! Sources that can be read only once: standard input, pipes and downloads. A load reads its files more than once, to
//! choose types and to try again, so these are copied to a temporary file first.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::time::Duration;

use ballpark_error::{Error, Result};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{File, Listing, name_constants};
use crate::object::CHECKED_BLOCK;
use crate::store::{causes, without_secrets};
use crate::{Options, bad_file};

/// For how long a server may send nothing.
const SILENCE: Duration = Duration::from_secs(60);

impl Listing {
    pub(super) fn download(&mut self, url: &str, options: &Options) -> Result<()> {
        let failed = |error: reqwest::Error| {
            let error = error.without_url();
            let cause = causes(&error).last();
            bad_file(format!("it could not be downloaded: {}", cause.unwrap_or(&error)))
        };
        let client = reqwest::blocking::Client::builder().timeout(SILENCE).build().map_err(Error::bug)?;
        let reply = client.get(url).send().and_then(|reply| reply.error_for_status()).map_err(failed)?;
        if reply.status() != reqwest::StatusCode::OK {
            return Err(bad_file(format!(
                "it could not be downloaded: the server answered {}",
                reply.status()
            )));
        }
        self.add_copy(&without_secrets(url), reply)?;
        self.files.last_mut().filter(|_| !options.ignore_folders).map_or(Ok(()), name_constants)
    }

    pub(super) fn add_copy(&mut self, name: &str, mut source: impl Read) -> Result<()> {
        let no_room = |error| Error::from(error).during("copying it to a temporary file (see TMPDIR)");
        let mut copy = tempfile::tempfile().map_err(no_room)?;
        let (mut hash, mut bytes, mut chunk, mut checksums) = (Xxh3::new(), 0, Vec::new(), Vec::new());
        let broken = |error| bad_file(format!("it broke off: {}", without_secrets(error)));
        while source.by_ref().take(64 * CHECKED_BLOCK as u64).read_to_end(&mut chunk).map_err(broken)? > 0 {
            copy.write_all(&chunk).map_err(no_room)?;
            hash.update(&chunk);
            checksums.extend(chunk.chunks(CHECKED_BLOCK).map(xxh3_64));
            bytes += chunk.len() as u64;
            chunk.clear();
        }
        let (place, version) = (format!("/dev/fd/{}", copy.as_raw_fd()), format!("{:x}", hash.digest128()));
        let (copy_of, checksums) = (Some(name.into()), checksums.into());
        self.files.push(File { place, copy_of, checksums, bytes, version, ..File::default() });
        self.copies.push(copy);
        Ok(())
    }
}

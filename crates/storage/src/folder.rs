//! What the folders of segments have in common, and the steps that make a name survive a loss of power.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use ballpark_error::{Code, Error, Result};

use crate::{Segment, SegmentId};

/// Makes a folder and its parents, and syncs the name of each. Those that exist are synced too: whoever made
/// them may not have.
pub fn create_synced_folder(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    sync_folder(dir)?;
    std::path::absolute(dir)?.ancestors().try_for_each(sync_name)
}

/// Syncs the folder that a path is in, if it can be. One that we may not read, or whose file system cannot sync, is not
/// one that a node made.
pub fn sync_name(path: &Path) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    match std::path::absolute(path)?.parent().map_or(Ok(()), sync_folder) {
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => Ok(()),
        synced => synced,
    }
}

pub fn sync_folder(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Puts a small file in place, for its owner's eyes only. A crash leaves the old file or the new, never a part.
pub fn replace_file(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    synced_draft(dir, bytes)?.persist(dir.join(name))?;
    sync_folder(dir)
}

/// The same, for contents that depend on which file they are in.
pub fn replace_file_with(dir: &Path, name: &str, contents: impl FnOnce(&File) -> Vec<u8>) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(&contents(file.as_file()))?;
    file.as_file().sync_all()?;
    file.persist(dir.join(name))?;
    sync_folder(dir)
}

pub(crate) fn synced_draft(dir: &Path, bytes: &[u8]) -> io::Result<tempfile::NamedTempFile> {
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Removes the files that are named as drafts are, and no others: the folder may have been somebody's before it was ours.
pub(crate) fn remove_drafts(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name();
        let random = name.to_str().and_then(|name| name.strip_prefix(".tmp"));
        if random.is_some_and(|it| it.len() == 6 && it.bytes().all(|byte| byte.is_ascii_alphanumeric()))
            && entry.file_type()?.is_file()
        {
            unless_missing(fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

/// Refuses a sound file under the wrong name, which no checksum would notice.
pub(crate) fn named(id: SegmentId, segment: Result<Segment>) -> Result<Segment> {
    let segment = segment.map_err(|error| error.during(format_args!("segment {id}")))?;
    match segment.info().id {
        found if found == id => Ok(segment),
        found => {
            Err(Error::transient(Code::Corrupt, format!("segment {id}: its file holds segment {found}")))
        }
    }
}

pub(crate) fn unless_missing<T>(outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => Ok(Some(other?)),
    }
}

/// A file's inode, and when it was made if the file system says. No copy has both.
pub type Birth = (u64, Option<SystemTime>);

pub fn birth(file: &File) -> Option<Birth> {
    file.metadata().ok().map(|it| (it.ino(), it.created().ok()))
}

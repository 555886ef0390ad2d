//! Room on a disk that is set aside for the small writes without which it could never be freed.
//!
//! Loads, logs and other programs may take a disk's last byte, and dropping a table then still takes a few entries in the
//! catalog. So a file of filler holds some room, and gives up as much of it as one write needs. It means nothing, is never
//! synced, and may be lost or shared by several processes. A disk can also run out of inodes, so a folder of empty files holds some of those.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

const PAGE: u64 = 4096;
/// A draft, and its lasting name, for which some file systems charge too.
const INODES_FOR_A_WRITE: usize = 2;

#[derive(Clone)]
pub struct Spare(pub PathBuf);

impl Spare {
    /// Holds so many bytes, or as many as the disk has. Says whether that is all of them.
    pub fn hold(&self, bytes: u64) -> bool {
        let resize = || {
            let mut file = File::options().append(true).create(true).open(&self.0)?;
            let held = file.metadata()?.len();
            if held > bytes {
                return file.set_len(bytes);
            }
            // Zeros would take no room on a file system that compresses.
            let mut filler = vec![0; (bytes - held).min(64 * PAGE) as usize];
            let mut lacking = (bytes - held) as usize;
            while lacking > 0 {
                rand::fill(&mut filler[..]);
                let piece = lacking.min(filler.len());
                file.write_all(&filler[..piece])?;
                lacking -= piece;
            }
            Ok(())
        };
        resize().is_ok()
    }

    /// Holds so many inodes, or as many as the disk has. Says whether that is all of them.
    pub fn hold_inodes(&self, inodes: usize) -> bool {
        let folder = self.inode_folder();
        let hold = |n| File::create(folder.join(format!("spare-{n}"))).is_ok();
        self.inodes() >= inodes || fs::create_dir_all(&folder).is_ok() && (0..inodes).all(hold)
    }

    pub fn inodes(&self) -> usize {
        self.inode_files().count()
    }

    fn inode_folder(&self) -> PathBuf {
        self.0.with_extension("inodes")
    }

    fn inode_files(&self) -> impl Iterator<Item = fs::DirEntry> {
        fs::read_dir(self.inode_folder()).into_iter().flatten().flatten()
    }

    /// Makes a write of about so many bytes, and repeats it with more room for as long as the disk is full.
    pub fn lend(&self, bytes: usize, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            match write() {
                Err(error)
                    if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
                        && self.release(bytes as u64) => {}
                outcome => return outcome,
            }
        }
    }

    /// Gives up the room for one write of so many bytes, if it has that much.
    pub fn release(&self, bytes: u64) -> bool {
        let release = || {
            let file = File::options().write(true).open(&self.0).ok()?;
            let left = file.metadata().ok()?.len().checked_sub(bytes.max(1).next_multiple_of(PAGE))?;
            self.inode_files().take(INODES_FOR_A_WRITE).for_each(|it| _ = fs::remove_file(it.path()));
            file.set_len(left).ok()
        };
        release().is_some()
    }
}

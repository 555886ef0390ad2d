//! A coordinator's own files of the history.
//!
//! An action that has ended is appended to the *open* file, which is *sealed* when it is to be loaded. An action that begins is
//! appended to a file beside the folder. After a crash, those in that file whose ends are nowhere become rows too.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write as _};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use super::copies::Copies;
use super::entry::{HistoryEntry, entries};
use super::recovery::Recovery;

/// Beyond this many that neither a full disk nor anybody else has taken, the log has to do.
const MOST_UNWRITTEN: usize = 20_000;
const OPEN_FILE: &str = "open";
/// These two lie beside the folder, since all that is in there gets loaded. A file that is handed over is a draft at first.
const DRAFT: &str = "history.draft";
const BEGUN: &str = "history.begun";

pub struct History {
    dir: PathBuf,
    unwritten: Mutex<Unwritten>,
    pub(super) news: Notify,
    pub(super) written: watch::Sender<()>,
    /// Held by whoever writes or renames a file.
    files: Mutex<Files>,
    pub(super) loading: tokio::sync::Mutex<()>,
    /// It then takes no other's files. Two that passed one to and fro could both remove it.
    pub(super) is_stopping: AtomicBool,
    pub(super) copies: Mutex<Copies>,
    pub(super) recovery: Mutex<Recovery>,
}

#[derive(Default)]
struct Unwritten {
    ended: Vec<HistoryEntry>,
    /// All that have not ended, by their marks.
    under_way: HashMap<u64, HistoryEntry>,
    /// The marks of those whose beginning is yet to be written.
    begun: HashSet<u64>,
    /// Ends that the disk has refused, as the name and the lines of a file, until they are kept elsewhere.
    refused: Option<(Uuid, Bytes)>,
}

#[derive(Default)]
struct Files {
    /// Whether what the last process left has been dealt with.
    are_recovered: bool,
    /// The name that the open file will have.
    open_id: Option<Uuid>,
}

impl History {
    pub fn new(dir: &Path) -> Arc<Self> {
        let (unwritten, news, written, files, loading, is_stopping, copies) = Default::default();
        let (dir, recovery) = (dir.join("history"), Recovery::open(dir).into());
        Arc::new(Self { dir, unwritten, news, written, files, loading, is_stopping, copies, recovery })
    }

    pub(super) fn begin(&self, entry: HistoryEntry) {
        let mut unwritten = self.unwritten.lock();
        unwritten.begun.insert(entry.mark);
        unwritten.under_way.insert(entry.mark, entry);
        self.news.notify_one();
    }

    pub(super) fn end(&self, entry: HistoryEntry) {
        let mut unwritten = self.unwritten.lock();
        unwritten.begun.remove(&entry.mark);
        unwritten.under_way.remove(&entry.mark);
        if unwritten.ended.len() >= MOST_UNWRITTEN {
            let HistoryEntry { user_name, action, statement, outcome, .. } = entry;
            return tracing::error!(user_name, action, statement, outcome, "left out of the history");
        }
        unwritten.ended.push(entry.shortened());
        self.news.notify_one();
    }

    /// Blocks. The ends that cannot be written are kept for the next time.
    pub fn write(&self) -> io::Result<()> {
        self.write_to(&mut self.files.lock())
    }

    /// Blocks. What the disk does not take, as a file in memory. It stays the same until [`Self::forget_refused`].
    pub(super) fn refused(&self) -> io::Result<Option<(Uuid, Bytes)>> {
        let is_refused = self.write().is_err();
        let Unwritten { ended, refused, .. } = &mut *self.unwritten.lock();
        if is_refused && refused.is_none() && !ended.is_empty() {
            let lines: String = ended.iter().map(HistoryEntry::line).try_collect()?;
            *refused = Some((Uuid::from_u128(rand::random()), lines.into()));
            ended.clear();
        }
        Ok(refused.clone())
    }

    /// Blocks. Its actions must not be taken for interrupted, though their ends are in no file here.
    pub(super) fn forget_refused(&self) {
        self.unwritten.lock().refused = None;
        let files = self.files.lock();
        if files.are_recovered {
            _ = self.forget_beginnings();
        }
    }

    fn write_to(&self, files: &mut Files) -> io::Result<()> {
        if !files.are_recovered {
            self.recover(files)?;
            files.are_recovered = true;
        }
        let (ended, begun) = {
            let Unwritten { ended, under_way, begun, .. } = &mut *self.unwritten.lock();
            (std::mem::take(ended), begun.drain().map(|mark| under_way[&mark].clone()).collect_vec())
        };
        if let Err(error) = self.append(&self.dir.join(OPEN_FILE), &ended) {
            self.unwritten.lock().ended.splice(..0, ended);
            return Err(error);
        }
        // On a full disk, the rows that there are must still be loaded.
        _ = self.append(&self.dir.with_file_name(BEGUN), &begun);
        Ok(())
    }

    fn append(&self, path: &Path, entries: &[HistoryEntry]) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let lines: String = entries.iter().map(HistoryEntry::line).try_collect()?;
        make_closed_folder(&self.dir)?;
        let mut file = open_to_append(path)?;
        let before = file.metadata()?.len();
        file.write_all(lines.as_bytes()).inspect_err(|_| drop(file.set_len(before)))
    }

    /// Blocks. Makes what has been written outlast a loss of power, as far as the disk allows.
    pub fn sync(&self) {
        for path in [self.dir.join(OPEN_FILE), self.dir.with_file_name(BEGUN), self.dir.clone()] {
            _ = File::open(path).and_then(|file| file.sync_all());
        }
    }

    /// Can be broken off and repeated, since the rows that it adds have their marks.
    fn recover(&self, files: &mut Files) -> io::Result<()> {
        // After a loss of power, its copies may be longer than it. So nothing more may be added to it.
        self.close(files)?;
        let begun = self.dir.with_file_name(BEGUN);
        if !begun.exists() {
            return Ok(());
        }
        let read = |path| File::open(path).map(|file| entries(BufReader::new(file)));
        let mut ended = HashSet::new();
        for path in self.list()? {
            read(path)?.process_results(|all| ended.extend(all.map(|entry| entry.mark)))?;
        }
        let unended = read(begun)?.filter_ok(|entry| ended.insert(entry.mark));
        let interrupted: Vec<_> = unended.map_ok(HistoryEntry::interrupted).try_collect()?;
        self.append(&self.dir.join(OPEN_FILE), &interrupted)?;
        self.sync();
        self.forget_beginnings()
    }

    /// Those of the actions under way are to be written again.
    fn forget_beginnings(&self) -> io::Result<()> {
        let path = self.dir.with_file_name(BEGUN);
        if path.exists() {
            File::create(path)?.sync_all()?;
        }
        let Unwritten { under_way, begun, .. } = &mut *self.unwritten.lock();
        begun.extend(under_way.keys());
        self.news.notify_one();
        Ok(())
    }

    /// Blocks. The id and the length of each file that is yet to be loaded.
    pub(super) fn lengths(&self) -> io::Result<Vec<(Uuid, u64)>> {
        let mut files = self.files.lock();
        if !files.are_recovered {
            self.news.notify_one();
        }
        let open = self.open_file_of(&mut files)?.map(|(id, _)| id);
        let length_of = |file: fs::DirEntry| {
            let id = if file.file_name() == OPEN_FILE { open } else { id_of(&file.path()) };
            id.zip(file.metadata().ok().map(|it| it.len()))
        };
        fs::read_dir(&self.dir)?.filter_map_ok(length_of).collect()
    }

    /// Blocks. Up to `most` bytes of a file, be it open or sealed.
    pub(super) fn read(&self, id: Uuid, from: u64, most: u64) -> io::Result<Vec<u8>> {
        let mut files = self.files.lock();
        let (mut file, mut bytes) = (File::open(self.path_of(id, &mut files)?)?, Vec::new());
        file.seek(SeekFrom::Start(from))?;
        file.take(most).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn path_of(&self, id: Uuid, files: &mut Files) -> io::Result<PathBuf> {
        let is_open = self.open_file_of(files)?.is_some_and(|(open, _)| open == id);
        Ok(self.dir.join(if is_open { OPEN_FILE.into() } else { id.to_string() }))
    }

    /// With the name that it will have. That comes from its first line, so that the next process gives it the same.
    fn open_file_of(&self, files: &mut Files) -> io::Result<Option<(Uuid, File)>> {
        let path = self.dir.join(OPEN_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let file = File::open(path)?;
        if files.open_id.is_none() {
            let first = BufReader::new(&file).split(b'\n').nth(1).transpose()?;
            files.open_id = first.map(|line| Uuid::from_u128(xxh3_128(&line)));
        }
        Ok(files.open_id.map(|id| (id, file)))
    }

    fn close(&self, files: &mut Files) -> io::Result<()> {
        let Some((id, file)) = self.open_file_of(files)? else { return Ok(()) };
        file.sync_all()?;
        fs::rename(self.dir.join(OPEN_FILE), self.dir.join(id.to_string()))?;
        files.open_id = None;
        File::open(&self.dir)?.sync_all()
    }

    /// Blocks. Takes another coordinator's sealed file, or a copy, unless as much of it is here.
    pub(super) fn adopt(&self, id: Uuid, lines: &[u8]) -> Result<()> {
        let mut files = self.files.lock();
        if self.is_stopping.load(SeqCst) {
            return Err(Error::transient(Code::Unreachable, "it is stopping too"));
        }
        let own = self.path_of(id, &mut files)?;
        if fs::metadata(&own).map_or(0, |own| own.len()) >= lines.len() as u64 {
            return Ok(());
        } else if own.ends_with(OPEN_FILE) {
            self.close(&mut files)?;
        }
        make_closed_folder(&self.dir)?;
        let draft = self.dir.with_file_name(DRAFT);
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(lines).and_then(|()| file.sync_all())?;
        fs::rename(draft, self.dir.join(id.to_string()))?;
        Ok(File::open(&self.dir)?.sync_all()?)
    }

    /// Blocks. Closes the open file, and returns all that are yet to be loaded.
    pub(super) fn seal(&self) -> io::Result<Vec<PathBuf>> {
        let mut files = self.files.lock();
        self.write_to(&mut files)?;
        self.close(&mut files)?;
        self.forget_beginnings()?;
        self.list()
    }

    /// Blocks. Removes a sealed file of which so many bytes are in the table, unless a longer one has taken its place.
    pub(super) fn remove_loaded(&self, path: &Path, loaded: u64) -> io::Result<()> {
        let _files = self.files.lock();
        if fs::metadata(path)?.len() <= loaded {
            fs::remove_file(path)?;
        }
        id_of(path).into_iter().for_each(|id| self.copies.lock().note_loaded(id, loaded));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<PathBuf>> {
        make_closed_folder(&self.dir)?;
        fs::read_dir(&self.dir)?.map(|file| Ok(file?.path())).collect()
    }
}

/// It holds everybody's SQL, so it is closed to the machine's other users, even if it was made open.
pub(super) fn make_closed_folder(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    fs::set_permissions(dir, Permissions::from_mode(0o700))
}

pub(super) fn open_to_append(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(0o600).open(path)
}

pub(super) fn id_of(file: &Path) -> Option<Uuid> {
    file.file_name()?.to_str()?.parse().ok()
}

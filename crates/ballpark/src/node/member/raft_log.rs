//! Where a stopped etcd member's Raft log ends, read from its write-ahead files.
//!
//! etcd tells this only once it runs with a quorum, and by then it has voted. The files are a series of
//! frames: eight bytes that give a length and a padding, then a protobuf record.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use ballpark_error::Result;
use prost::Message;
use serde::{Deserialize, Serialize};

/// Ordered as Raft orders logs: the greatest of any majority holds every committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

const ENTRY: i64 = 2;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = 1)]
    kind: i64,
    #[prost(bytes, tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct Entry {
    #[prost(uint64, tag = 2)]
    term: u64,
    #[prost(uint64, tag = 3)]
    index: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = 1)]
    index: u64,
    #[prost(uint64, tag = 2)]
    term: u64,
}

/// `None` for a folder with no log.
pub fn log_end(etcd_dir: &Path) -> Result<Option<LogEnd>> {
    let listing = match fs::read_dir(etcd_dir.join("member/wal")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        listing => listing?,
    };
    let mut files = listing.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "wal"));
    files.sort();

    // A later entry overwrites those at and after its index. A snapshot may be behind the entries or ahead.
    let (mut entry, mut snapshot) = (None, None);
    for file in files {
        let bytes = fs::read(file)?;
        let mut rest = bytes.as_slice();
        while let Some(Record { kind, data }) = next_record(&mut rest) {
            if let (ENTRY, Ok(Entry { term, index })) = (kind, Entry::decode(data.as_slice())) {
                entry = Some(LogEnd { term, index });
            } else if let (SNAPSHOT, Ok(Snapshot { term, index })) = (kind, Snapshot::decode(data.as_slice()))
            {
                snapshot = Some(LogEnd { term, index });
            }
        }
    }
    Ok(entry.max(snapshot))
}

/// `None` at the zeros that follow the last record, or at one that a crash tore.
fn next_record(bytes: &mut &[u8]) -> Option<Record> {
    let (frame, rest) = bytes.split_first_chunk()?;
    let frame = u64::from_le_bytes(*frame);
    let (length, padding) = ((frame & ((1 << 56) - 1)) as usize, (frame >> 56 & 7) as usize);
    *bytes = rest.get(length + padding..).filter(|_| length > 0)?;
    Record::decode(&rest[..length]).ok()
}

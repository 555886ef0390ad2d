//! Getting a segment's bytes from its holders, any of which may be slow, gone, empty or corrupt.
//!
//! All copies of a segment are identical, so it is read in pieces and each piece from whoever answers
//! first. A holder that stalls half way costs one hedging delay, and nothing that was read is read again.

use std::io::Write;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::Located;
use ballpark_error::{Code, Error, Result};
use ballpark_node::disk::Disk;
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::{Peers, Request, Router};
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::SegmentStore;

const PIECE_BYTES: usize = 2 << 20;
/// A file is large if it takes more than one part in so many of the memory.
const SHARE_OF_MEMORY: usize = 128;
/// A holder that is slow but alive is most likely busy, and asking twice would make all of them busier.
pub(super) const HEDGE_AFTER: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ReadPiece {
    id: SegmentId,
    offset: usize,
    /// Check the whole copy first, and quarantine it if it is bad.
    distrust: bool,
    /// How long to wait for a copy that is still on its way, as it may be in a `crowd`.
    patience: Duration,
}

#[derive(Serialize, Deserialize)]
struct Piece {
    bytes: Bytes,
    of: usize,
}

impl Request for ReadPiece {
    const METHOD: &'static str = "read_piece";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Piece;
}

pub(super) fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    router.call(with(node, |node, request| async move {
        node.disk.unless_reads_stick(read_piece(node.clone(), request)).await
    }))
}

async fn read_piece(
    node: Arc<SegmentStore>,
    ReadPiece { id, offset, distrust, patience }: ReadPiece,
) -> Result<Piece> {
    // A worker with no copy may hold the segment's turn while it asks this very question. So it must never wait
    // for that turn without a limit.
    if node.opened(id).is_none() {
        _ = timeout(patience, node.copies.turn(id)).await;
    } else if distrust {
        node.distrust(&[id]).await;
    }
    node.on_disk(move |node| {
        let segment = node.open_copy(id).ok_or_else(|| Error::transient(Code::Missing, "it has no copy"))?;
        let bytes = segment.bytes_at(offset..offset.saturating_add(PIECE_BYTES))?;
        Ok(Piece { bytes, of: segment.info().bytes as usize })
    })
    .await
}

/// The holders in the order in which to ask them.
pub(super) fn ranked<'a>(peers: &Peers, located: &'a Located) -> Vec<&'a str> {
    let mut holders: Vec<&str> = located.holders.iter().map(String::as_str).collect();
    holders.shuffle(&mut rand::rng());
    holders.sort_by_key(|holder| peers.is_silent(holder));
    holders
}

/// The segment's file, with every byte checked.
pub(crate) async fn download(peers: &Peers, located: &Located) -> Result<Bytes> {
    download_from(peers, located.id, ranked(peers, located), Duration::ZERO, None).await
}

/// The same for a node that may have less memory than a few segments take. A large file lies on its disk, with no name.
pub(crate) async fn download_through(disk: &Arc<Disk>, peers: &Peers, located: &Located) -> Result<Bytes> {
    download_from(peers, located.id, ranked(peers, located), Duration::ZERO, Some(disk)).await
}

pub(super) fn is_large(file_bytes: usize) -> bool {
    file_bytes > ballpark_memory::total() / SHARE_OF_MEMORY
}

/// Each holder has `patience` for a copy that is on its way to it.
pub(super) async fn download_from(
    peers: &Peers,
    id: SegmentId,
    mut holders: Vec<&str>,
    patience: Duration,
    spill: Option<&Arc<Disk>>,
) -> Result<Bytes> {
    // Nothing says which holder sent the bad piece, so the second attempt has each one check its own copy.
    match attempt(peers, id, &mut holders, false, patience, spill).await {
        Err(error) if error.code == Code::Corrupt => {
            attempt(peers, id, &mut holders, true, patience, spill).await
        }
        outcome => outcome,
    }
}

async fn attempt(
    peers: &Peers,
    id: SegmentId,
    holders: &mut [&str],
    distrust: bool,
    patience: Duration,
    spill: Option<&Arc<Disk>>,
) -> Result<Bytes> {
    let (mut held, mut file, mut offset) = (BytesMut::new(), None, 0);
    loop {
        let request = ReadPiece { id, offset, distrust, patience };
        let piece = first_reply(peers, holders, &request, patience.max(HEDGE_AFTER)).await;
        let piece = piece.map_err(|error| error.during(format_args!("segment {id}")))?;
        if let Some(disk) = spill.filter(|_| offset == 0 && is_large(piece.of)) {
            let dir = disk.dir.clone();
            let made = disk.unless_stuck(blocking(move || Ok(tempfile::tempfile_in(dir)?))).await?;
            file = Some(Arc::new(made));
        }
        offset += piece.bytes.len();
        let is_last = piece.bytes.is_empty() || offset >= piece.of;
        if let Some((file, disk)) = file.clone().zip(spill) {
            disk.unless_stuck(blocking(move || Ok((&*file).write_all(&piece.bytes)?))).await?;
        } else {
            held.reserve(piece.of.saturating_sub(held.len()));
            held.extend_from_slice(&piece.bytes);
        }
        if is_last {
            let whole = file.map_or(Ok(held.freeze()), |file| ballpark_storage::map_file(&file))?;
            return blocking(move || Segment::from_bytes(whole.clone())?.verify().map(|()| whole)).await;
        }
    }
}

/// Asks one more holder whenever the last one asked fails, falls silent or takes too long. The winner moves
/// to the front.
pub async fn first_reply<R: Request>(
    peers: &Peers,
    holders: &mut [&str],
    request: &R,
    patience: Duration,
) -> Result<R::Reply> {
    let mut asked = FuturesUnordered::new();
    let mut troubles = Vec::new();
    for index in 0..holders.len() {
        let (holder, is_last) = (holders[index], index + 1 == holders.len());
        let mut hedge = pin!(peers.until_hedge(holder, patience));
        asked.push(async move { (index, peers.call(holder, request).await) });
        loop {
            let ended = tokio::select! {
                biased;
                ended = asked.next() => ended,
                () = &mut hedge, if !is_last => break,
            };
            match ended {
                Some((winner, Ok(reply))) => {
                    holders.swap(0, winner);
                    return Ok(reply);
                }
                Some((loser, Err(error))) => {
                    troubles.push(error.message);
                    if loser == index && !is_last {
                        break;
                    }
                }
                None => break,
            }
        }
    }
    Err(Error::transient(Code::NoCopy, format!("no holder could send it: {}", troubles.join("; "))))
}

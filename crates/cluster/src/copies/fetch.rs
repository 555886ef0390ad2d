//! Getting a segment's bytes from its holders, any of which may be slow, gone, empty or corrupt.
//!
//! All copies of a segment are identical, so it is read in pieces and each piece from whoever answers
//! first. A holder that stalls half way costs one hedging delay, and nothing that was read is read again.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Error, Result};
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::{Peers, Request, Router};
use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Located, blocking, with};
use crate::WorkerNode;

const PIECE_BYTES: usize = 2 << 20;
const HEDGE_AFTER: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
struct ReadPiece {
    id: SegmentId,
    offset: usize,
    /// Check the whole copy first, and drop it if it is bad.
    distrust: bool,
}

#[derive(Serialize, Deserialize)]
struct Piece {
    bytes: Bytes,
    of: usize,
}

impl Request for ReadPiece {
    const METHOD: &'static str = "read_piece";
    type Reply = Piece;
}

pub(super) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    router.call(with(node, read_piece))
}

async fn read_piece(node: Arc<WorkerNode>, ReadPiece { id, offset, distrust }: ReadPiece) -> Result<Piece> {
    if distrust {
        node.distrust(&[id]).await;
    }
    node.on_disk(move |node| {
        let segment = node.open_or_drop(id)?.ok_or_else(|| Error::transient("missing", "it has no copy"))?;
        let whole = segment.bytes();
        let rest = whole.get(offset..).unwrap_or_default();
        // Copied here, so that it is not a network thread that waits for the disk.
        Ok(Piece { bytes: Bytes::copy_from_slice(&rest[..rest.len().min(PIECE_BYTES)]), of: whole.len() })
    })
    .await
}

/// The segment's file, with every byte checked.
pub(crate) async fn download(peers: &Peers, located: &Located) -> Result<Bytes> {
    let mut holders: Vec<&str> = located.holders.iter().map(String::as_str).collect();
    holders.shuffle(&mut rand::rng());
    holders.sort_by_key(|holder| peers.is_silent(holder));

    // Nothing says which holder sent the bad piece, so the second attempt has each one check its own copy.
    match attempt(peers, located.id, &mut holders, false).await {
        Err(error) if error.code == "corrupt" => attempt(peers, located.id, &mut holders, true).await,
        outcome => outcome,
    }
}

async fn attempt(peers: &Peers, id: SegmentId, holders: &mut [&str], distrust: bool) -> Result<Bytes> {
    let mut whole = BytesMut::new();
    loop {
        let piece = first_reply(peers, holders, &ReadPiece { id, offset: whole.len(), distrust }).await?;
        whole.reserve(piece.of.saturating_sub(whole.len()));
        whole.extend_from_slice(&piece.bytes);
        if piece.bytes.is_empty() || whole.len() >= piece.of {
            let whole = whole.freeze();
            return blocking(move || Segment::from_bytes(whole.clone())?.verify().map(|()| whole)).await;
        }
    }
}

/// Asks one more holder whenever one fails or the delay passes. The winner moves to the front.
async fn first_reply(peers: &Peers, holders: &mut [&str], request: &ReadPiece) -> Result<Piece> {
    let mut unasked = 0..holders.len();
    let mut asked = FuturesUnordered::new();
    let mut troubles = Vec::new();
    loop {
        if let Some(index) = unasked.next() {
            let holder = holders[index];
            asked.push(async move { (index, peers.call(holder, request).await) });
        }
        match timeout(HEDGE_AFTER, asked.next()).await {
            Ok(Some((index, Ok(piece)))) => {
                holders.swap(0, index);
                return Ok(piece);
            }
            Ok(Some((_, Err(error)))) => troubles.push(error.message),
            Ok(None) => {
                let message = format!("no holder could send segment {}: {}", request.id, troubles.join("; "));
                return Err(Error::transient("no_copy", message));
            }
            Err(_slow) => {}
        }
    }
}

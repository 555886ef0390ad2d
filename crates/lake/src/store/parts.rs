//! Writing an object of any size, which appears whole or not at all. Every call blocks.

use std::sync::Arc;

use ballpark_error::{Error, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::Xxh3;

use super::{failure, wait};

/// Every piece but the last must have this size.
pub const PIECE_BYTES: usize = 10 << 20;
const PARTS_AT_ONCE: usize = 8;

type Sending = JoinSet<object_store::Result<()>>;

pub fn write(
    store: &Arc<dyn ObjectStore>,
    key: &Path,
    pieces: impl Iterator<Item = Result<Bytes>>,
) -> Result<()> {
    let mut pieces = pieces.peekable();
    let first = pieces.next().transpose()?.unwrap_or_default();
    if pieces.peek().is_none() {
        return wait(store.put(key, first.into())).map(drop).map_err(failure);
    }
    let (mut upload, mut sending) = (wait(store.put_multipart(key)).map_err(failure)?, Sending::new());
    let outcome =
        send([Ok(first)].into_iter().chain(pieces), &mut *upload, &mut sending).and_then(|digest| {
            match wait(upload.complete()) {
                // A request that is sent again finds no upload, if the first has completed it.
                Err(error) if wait(digest_of(store, key)).ok() != Some(digest) => Err(failure(error)),
                _ => Ok(()),
            }
        });
    if outcome.is_err() {
        // Parts that are left stay in the bucket, unseen and charged for.
        wait(sending.shutdown());
        _ = wait(upload.abort());
    }
    outcome
}

/// Returns the digest of the whole.
fn send(
    pieces: impl Iterator<Item = Result<Bytes>>,
    upload: &mut dyn MultipartUpload,
    sending: &mut Sending,
) -> Result<u128> {
    let mut digest = Xxh3::new();
    for piece in pieces {
        let piece = piece?;
        digest.update(&piece);
        wait(until_at_most(PARTS_AT_ONCE - 1, sending))?;
        wait(async { drop(sending.spawn(upload.put_part(piece.into()))) });
    }
    wait(until_at_most(0, sending)).map(|()| digest.digest128())
}

async fn until_at_most(parts: usize, sending: &mut Sending) -> Result<()> {
    while sending.len() > parts
        && let Some(sent) = sending.join_next().await
    {
        sent.map_err(Error::bug)?.map_err(failure)?;
    }
    Ok(())
}

async fn digest_of(store: &Arc<dyn ObjectStore>, key: &Path) -> object_store::Result<u128> {
    let (mut digest, mut content) = (Xxh3::new(), store.get(key).await?.into_stream());
    while let Some(bytes) = content.try_next().await? {
        digest.update(&bytes);
    }
    Ok(digest.digest128())
}

//! A folder in an object store whose objects are read and written whole, as a backup's are. Every call blocks.

use ballpark_error::{Code, Error, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{GetOptions, GetRange, ObjectMeta, PutMode, UpdateVersion};

use super::http::unanswered_removals;
use super::{canonical, failure, parts, split, store_of, wait};

/// Each request has a time limit, so a large object is read in pieces.
const PIECE_BYTES: u64 = 8 << 20;
const PIECES_AT_ONCE: usize = 4;

#[derive(Clone, Debug)]
pub struct Bucket(String);

/// An object as it was read, with what its store knows that content by.
pub struct Found {
    pub bytes: Bytes,
    tag: UpdateVersion,
}

/// An object as a listing has it.
pub struct Listed {
    /// Within the bucket's place, with its folder.
    pub name: String,
    pub bytes: u64,
    /// It changes when the object is written with another content.
    pub tag: String,
}

impl From<Bytes> for Found {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, tag: UpdateVersion { e_tag: None, version: None } }
    }
}

impl Bucket {
    pub fn new(place: &str) -> Result<Self> {
        let place = canonical(place).trim_end_matches('/').to_owned();
        split(&place)?;
        Ok(Self(place))
    }

    pub fn place(&self) -> &str {
        &self.0
    }

    pub fn place_of(&self, name: &str) -> String {
        format!("{}/{name}", self.0)
    }

    fn failure(&self, name: &str) -> impl Fn(object_store::Error) -> Error + use<> {
        let place = self.place_of(name);
        move |error| failure(error).during(&place)
    }

    /// The objects in one of its folders.
    pub fn list(&self, folder: &str) -> Result<Vec<Listed>> {
        let (store, key) = store_of(&self.place_of(folder))?;
        let objects = wait(store.list_with_delimiter(Some(&key))).map_err(self.failure(folder))?.objects;
        let listed = |it: ObjectMeta| {
            let name = format!("{folder}/{}", it.location.filename()?);
            Some(Listed {
                name,
                bytes: it.size,
                tag: it.e_tag.unwrap_or_else(|| it.last_modified.to_string()),
            })
        };
        Ok(objects.into_iter().filter_map(listed).collect())
    }

    /// `None` if there is no such object.
    pub fn get(&self, name: &str) -> Result<Option<Found>> {
        let (store, key) = store_of(&self.place_of(name))?;
        let read = async |options: GetOptions| {
            let reply = store.get_opts(&key, options).await?;
            let about = reply.meta.clone();
            reply.bytes().await.map(|bytes| (bytes, about))
        };
        let piece = |start: u64, if_match: Option<String>| {
            let range = Some(GetRange::Bounded(start..start + PIECE_BYTES));
            read(GetOptions { range, if_match, ..GetOptions::default() })
        };
        let whole = async {
            let (first, about) = match piece(0, None).await {
                // An empty object has no range.
                Err(error) if error.to_string().contains("416 Range") => read(GetOptions::default()).await?,
                first => first?,
            };
            let starts = (first.len() as u64..about.size).step_by(PIECE_BYTES as usize);
            let rest =
                stream::iter(starts).map(|start| piece(start, about.e_tag.clone())).buffered(PIECES_AT_ONCE);
            let append = async |mut all: Vec<u8>, (bytes, _): (Bytes, _)| {
                all.extend_from_slice(&bytes);
                Ok(all)
            };
            let bytes = rest.try_fold(first.into(), append).await?.into();
            let tag = UpdateVersion { e_tag: about.e_tag.clone(), version: about.version.clone() };
            Ok::<_, object_store::Error>(Found { bytes, tag })
        };
        match wait(whole) {
            Ok(found) => Ok(Some(found)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.failure(name)(error)),
        }
    }

    /// For an object that ought to be there. A gateway can answer 404 for any, so `None` comes only once the store has proved the
    /// name free, by creating `filler` under it. The caller removes that.
    pub fn get_or_fill(&self, name: &str, filler: &'static [u8]) -> Result<Option<Found>> {
        if let Some(found) = self.get(name)? {
            return Ok(Some(found).filter(|found| found.bytes != filler));
        }
        if self.replace(name, None, filler.into())? {
            return Ok(None);
        }
        let why = || format!("the store has {}, and does not give it", self.place_of(name));
        self.get(name)?.map(Some).ok_or_else(|| Error::transient(Code::StoreUnreachable, why()))
    }

    /// The object appears whole or not at all.
    pub fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let (store, key) = store_of(&self.place_of(name))?;
        let pieces = bytes.chunks(parts::PIECE_BYTES).map(|piece| Ok(bytes.slice_ref(piece)));
        parts::write(&store, &key, pieces).map_err(|error| error.during(self.place_of(name)))
    }

    /// Returns false, and writes nothing, unless the object is still as it was `found`, or still absent. The store decides that
    /// as the request arrives, so it holds however late that is.
    pub fn replace(&self, name: &str, found: Option<&Found>, bytes: Bytes) -> Result<bool> {
        use object_store::Error::{AlreadyExists, NotImplemented, Precondition};
        let (store, key) = store_of(&self.place_of(name))?;
        let mode = found.map_or(PutMode::Create, |found| PutMode::Update(found.tag.clone()));
        match wait(store.put_opts(&key, bytes.clone().into(), mode.into())) {
            Ok(_) => Ok(true),
            // A request that is sent again may meet its own object.
            Err(AlreadyExists { .. } | Precondition { .. }) => {
                Ok(self.get(name)?.is_some_and(|now| now.bytes == bytes))
            }
            Err(NotImplemented { .. }) => Err(self.lacks_conditions()),
            // The stores' client gives a reply's status only in its message.
            Err(error) if error.to_string().contains("501 Not Implemented") => Err(self.lacks_conditions()),
            Err(error) => Err(self.failure(name)(error)),
        }
    }

    pub fn lacks_conditions(&self) -> Error {
        let what = "has no conditional writes (If-Match and If-None-Match), which keep two backups from spoiling each other";
        let advice = "turn them on, or back up into a folder and copy that to the store";
        Error::user(Code::BadStore, format!("the store of {} {what}; {advice}", self.0))
    }

    /// Returns whether the store answered every request. One that it did not, and that was sent again, may arrive at any later time.
    pub fn delete(&self, names: &[String]) -> Result<bool> {
        let ((store, _), before) = (store_of(&self.0)?, unanswered_removals());
        let keys: Result<Vec<_>> = names.iter().map(|name| Ok(split(&self.place_of(name))?.1)).collect();
        let mut outcomes = store.delete_stream(stream::iter(keys?).map(Ok).boxed());
        while let Some(outcome) = wait(outcomes.next()) {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failure("")(error)),
            }
        }
        Ok(unanswered_removals() == before)
    }
}

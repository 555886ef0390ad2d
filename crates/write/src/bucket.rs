//! A backup's files go from their holders straight to a bucket, with the workers' own credentials. No byte passes through a coordinator.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ballpark_catalog::{Located, Snapshot, Stored, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{BackedUpSegment, Bucket};
use ballpark_node::with;
use ballpark_replication::SegmentStore;
use ballpark_replication::copies::Fleet;
use ballpark_replication::upkeep::by_receiver;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::SegmentId;
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};

use crate::Writes;

/// Check this file, and put it in the backup at this place.
#[derive(Serialize, Deserialize)]
struct SaveFile {
    place: String,
    file: Located,
}

impl Request for SaveFile {
    const METHOD: &'static str = "save_file";
    type Reply = ();
}

/// Some files of one snapshot, for a backup in a bucket.
#[derive(Serialize, Deserialize)]
pub struct FilesToSave {
    pub place: String,
    pub ids: Vec<String>,
}

pub fn worker_routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    router.call(with(node, |node, SaveFile { place, file }| async move {
        let (bucket, id, segment) = (Bucket::new(&place)?, file.id, node.file(&file).await?);
        let checked =
            node.read_checked(vec![segment], move |_, files| files[&id].verify().and(files[&id].bytes()));
        let bytes = node.disk.unless_reads_stick(checked).await?;
        blocking(move || bucket.put(&BackedUpSegment::name_of(id), bytes)).await
    }))
}

impl Writes {
    /// Fails unless an admin has let the workers keep backups there.
    pub(crate) fn require_backup_place(&self, place: &str) -> Result<()> {
        if self.backup_places.allow(place) {
            return Ok(());
        }
        let advice = "an admin names such places with the coordinators' --allow-backup";
        Err(Error::user(Code::Forbidden, format!("the workers may not use {place} for backups; {advice}")))
    }

    /// Returns why, for each file that no holder could give.
    pub async fn save_files(
        &self,
        snapshot: u64,
        FilesToSave { place, ids }: FilesToSave,
    ) -> Result<BTreeMap<String, Error>> {
        self.require_backup_place(&place)?;
        let (latest, mut files) = (self.catalog.latest().await?, Vec::new());
        for id in ids {
            files.push(self.listed_file(snapshot, id.parse()?).await?);
        }
        let (mut loads, mut work) = (HashMap::<&str, u64>::new(), Vec::new());
        for file in self.locate(files, &latest).await {
            let mut holders = Vec::from_iter(file.holders.iter().filter_map(|name| latest.workers.get(name)));
            holders.sort_by_key(|it| (self.is_silent(it), loads.get(it.name.as_str()).copied()));
            let first = holders.first().map(|it| it.name.as_str());
            first.inspect(|name| *loads.entry(name).or_default() += file.info.bytes);
            work.push((first, self.save_file(&place, file, holders, &latest)));
        }
        let mut unread = BTreeMap::new();
        for (id, outcome) in by_receiver(work).await {
            match outcome {
                Err(error) if error.code == Code::NoCopy => drop(unread.insert(id.to_string(), error)),
                outcome => outcome?,
            }
        }
        Ok(unread)
    }

    async fn save_file(
        &self,
        place: &str,
        file: Arc<Stored>,
        holders: Vec<&Worker>,
        latest: &Snapshot,
    ) -> (SegmentId, Result<()>) {
        let (id, order) =
            (file.info.id, SaveFile { place: place.into(), file: Located::file_of(&file, latest) });
        let mut failure = Error::transient(Code::NoCopy, format!("no worker gives segment {id}"));
        for holder in holders {
            match self.call(holder, &order).await {
                Ok(()) => return (id, Ok(())),
                Err(error)
                    if [Code::BadStore, Code::StoreUnreachable, Code::BadFile].contains(&error.code) =>
                {
                    failure = error.during(&holder.name)
                }
                Err(error) => tracing::warn!(worker = holder.name, %error, "could not back a file up"),
            }
        }
        (id, Err(failure))
    }
}

//! A worker's part in delivering a mask file. From there on the file goes the way of any segment.

use std::collections::HashMap;
use std::sync::Arc;

use ballpark_catalog::{Located, SegmentSpec};
use ballpark_error::{Error, Result};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{Deleted, DeletedRows, PartitionId, Segment, SegmentId, SegmentInfo, read_mask_file};
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};

use super::build::Built;
use crate::SegmentStore;

/// Each row is a pair of 20 bytes, which is sorted and encoded.
const MEMORY_FOR_A_ROW: u64 = 80;

/// Build one mask file, and keep it.
#[derive(Clone, Serialize, Deserialize)]
pub struct BuildMask {
    pub source: MaskSource,
    /// The partition whose homes are to keep it. It decides nothing about the file.
    pub partition: Option<PartitionId>,
    /// As for [`Keep`](crate::copies::Keep).
    pub is_optional: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum MaskSource {
    Rows(DeletedRows),
    /// What these files have of these segments. Each spec has just the deleted rows of the files that it names.
    Files {
        segments: Vec<SegmentSpec>,
        files: Vec<Located>,
    },
}

impl MaskSource {
    fn rows(&self) -> u64 {
        match self {
            Self::Rows(rows) => rows.len() as u64,
            Self::Files { segments, .. } => segments.iter().map(|it| it.version.deleted.rows).sum(),
        }
    }

    /// What the file will have of each segment.
    pub fn segments(&self) -> Vec<(SegmentId, Deleted)> {
        match self {
            Self::Rows(rows) => rows.iter().map(|(segment, rows)| (segment, Deleted::of_set(rows))).collect(),
            Self::Files { segments, .. } => segments.iter().map(|it| (it.id(), it.version.deleted)).collect(),
        }
    }
}

impl Request for BuildMask {
    const METHOD: &'static str = "build_mask";
    type Reply = Built;
}

pub fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    router.call(with(node, |node, order: BuildMask| async move {
        node.disk.unless_stuck(build(&node, order)).await
    }))
}

async fn build(
    node: &Arc<SegmentStore>,
    BuildMask { source, partition, is_optional }: BuildMask,
) -> Result<Built> {
    let turn = node.builds.turn((source.rows() * MEMORY_FOR_A_ROW) >> 20).await;
    // The work goes on when its request is dropped, and so must its turn.
    let build = move |rows: DeletedRows| {
        let _turn = turn;
        rows.build_file()
    };
    let (info, bytes) = match source {
        MaskSource::Rows(rows) => blocking(move || build(rows)).await?,
        MaskSource::Files { segments, files } => {
            let files = node.files(files.iter().map(|file| (file.id, &file.holders[..])).collect()).await?;
            node.read_checked(files, move |_, files| build(merged(&segments, files)?)).await?
        }
    };
    node.keep_new(info.id, bytes, is_optional).await?;
    Ok(Built { segments: vec![SegmentInfo { partition, ..info }], apart: Vec::new(), holder: node.holder() })
}

/// The catalog takes the coordinator's word for what the new file has, so that is checked here.
fn merged(segments: &[SegmentSpec], files: &HashMap<SegmentId, Arc<Segment>>) -> Result<DeletedRows> {
    let mut merged = DeletedRows::default();
    for spec in segments {
        let each = spec.mask_files.iter().map(|file| read_mask_file(&files[file], spec.id()));
        merged.add(spec.id(), each.collect::<Result<Vec<_>>>()?.concat());
        if Deleted::of_set(merged.of(spec.id())) != spec.version.deleted {
            return Err(Error::bug(format!(
                "the masks of segment {} are not as the catalog says",
                spec.id()
            )));
        }
    }
    Ok(merged)
}

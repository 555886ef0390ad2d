//! Who may use the log's spare room once its disk is full.
//!
//! Each kind of change leaves a share for those that matter more. So however often one is repeated, a table can still be dropped.

use crate::{AccessChange, Change, ProjectionChange, SchemaChange, WriteGrant};

/// The share that a load leaves.
pub const ONLY_ADDS: f64 = 0.75;
const MAY_FREE_SOME: f64 = 0.5;
const KEEPS_ROWS_SAFE: f64 = 0.25;
const FREES_OR_KEEPS_GOING: f64 = 0.0;

impl Change {
    /// It is refused once less than this share of the spare room is left.
    pub(crate) fn spare_room_to_leave(&self) -> f64 {
        match self {
            Self::Together(parts) => {
                let changes = parts.iter().filter(|part| !matches!(part, Self::Statement(_)));
                changes.map(Self::spare_room_to_leave).fold(0.0, f64::max)
            }
            // By itself it is of a statement that found nothing to do.
            Self::Statement(_) => ONLY_ADDS,
            Self::Stamped(_, change) => change.spare_room_to_leave(),
            Self::Found { .. }
            | Self::ForgetVersions(_)
            | Self::DropTable { .. }
            | Self::DropView { .. }
            | Self::Schema(SchemaChange::Drop { .. })
            | Self::DropStashedHistory { .. }
            | Self::Projection(ProjectionChange::Drop { .. })
            // With no horizon it only reserves a table's id.
            | Self::Sweep { horizon: 1.. }
            | Self::Join(_)
            | Self::FormerJoin(_)
            | Self::Retire { .. }
            | Self::Remove { .. }
            | Self::Coordinator { .. }
            | Self::CoordinatorGone { .. }
            | Self::ProposeReplicas(_)
            | Self::AdoptReplicas { .. }
            | Self::People(_) => FREES_OR_KEEPS_GOING,
            Self::Holders { .. }
            | Self::Access(
                AccessChange::Grant { may_read: false, .. }
                | AccessChange::GrantWrites(WriteGrant { gives: false, .. })
                | AccessChange::GrantCreate { gives: false, .. },
            )
            | Self::Projection(ProjectionChange::Restart { .. })
            | Self::SetCopies { .. }
            | Self::Retain { .. } => KEEPS_ROWS_SAFE,
            // An upsert deletes rows too, but it is a load.
            Self::Write(write) if write.rewrite.is_none() && !write.added.is_empty() => ONLY_ADDS,
            Self::Write(_)
            | Self::Correct { .. }
            | Self::RestoreTombstones { .. }
            | Self::PassOver { .. }
            | Self::Revert(_)
            | Self::Alter(_)
            | Self::Precedence { .. }
            | Self::Reckon { .. }
            | Self::Replace(_)
            | Self::MergeMasks(_)
            | Self::FormerCorrect { .. }
            | Self::FormerReplace { .. } => MAY_FREE_SOME,
            Self::CreateTable(_)
            | Self::CreateReserved { .. }
            | Self::CreateTombstones(_)
            | Self::ReplaceTable(_)
            | Self::CreateView { .. }
            | Self::SetPrimaryKey { .. }
            | Self::Load { .. }
            | Self::Publish(_)
            | Self::Receipts { .. }
            | Self::RestoreStatements(_)
            | Self::StashHistory { .. }
            | Self::Sweep { .. }
            | Self::Grow { .. }
            | Self::Access(_)
            | Self::Schema(_)
            | Self::Projection(_) => ONLY_ADDS,
        }
    }
}

//! Who may use the log's spare room once its disk is full.
//!
//! Each kind of change leaves a share for those that matter more. So however often one is repeated, a table can still be dropped.

use crate::{AccessChange, Change, ProjectionChange};

/// The share that a load leaves.
pub const ONLY_ADDS: f64 = 0.75;
const MAY_FREE_SOME: f64 = 0.5;
const KEEPS_ROWS_SAFE: f64 = 0.25;
const FREES_OR_KEEPS_GOING: f64 = 0.0;

impl Change {
    /// It is refused once less than this share of the spare room is left.
    pub(crate) fn spare_room_to_leave(&self) -> f64 {
        match self {
            Self::Together(parts) => parts.iter().map(Self::spare_room_to_leave).fold(0.0, f64::max),
            Self::Found { .. }
            | Self::DropTable { .. }
            | Self::DropView { .. }
            | Self::DropStashedHistory { .. }
            | Self::Projection(ProjectionChange::Drop { .. })
            // With no horizon it only reserves a table's id.
            | Self::Sweep { horizon: 1.. }
            | Self::Join(_)
            | Self::Retire { .. }
            | Self::Remove { .. }
            | Self::Coordinator { .. }
            | Self::CoordinatorGone { .. }
            | Self::ProposeReplicas(_)
            | Self::AdoptReplicas { .. }
            | Self::People(_) => FREES_OR_KEEPS_GOING,
            Self::Holders { .. }
            | Self::Access(AccessChange::Grant { may_read: false, .. })
            | Self::Projection(ProjectionChange::Restart { .. })
            | Self::Retain { .. } => KEEPS_ROWS_SAFE,
            Self::Correct { .. } | Self::Precedence { .. } | Self::Reckon { .. } | Self::Replace { .. } => {
                MAY_FREE_SOME
            }
            _ => ONLY_ADDS,
        }
    }
}

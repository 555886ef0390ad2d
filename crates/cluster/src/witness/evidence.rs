//! Telling a worker's true word against the catalog from one that it has made up.
//!
//! Either stops every answer. So `marks` are signed by the coordinator that makes them, and a fork must show in a signed record.
//! What was written before an upgrade or a change of keys cannot be checked. So until a coordinator knows of a change that was
//! acknowledged under its own key, it believes everybody.

use ballpark_catalog::Worker;
use ballpark_error::{Error, Result};

use super::ReadMirror;
use super::marks::Marks;
use crate::Coordinator;

impl Coordinator {
    /// Each half has its own signature, since nodes keep the latest of each.
    pub(super) fn signed_marks(&self, marks: Marks) -> Marks {
        let sign = |purpose, half: postcard::Result<Vec<u8>>| {
            let signature = self.catalog.signer().sign(purpose, &half.unwrap_or_default());
            signature.first_chunk().copied().unwrap_or_default()
        };
        let acknowledged = postcard::to_stdvec(&(marks.cluster, marks.acknowledged, marks.fingerprint));
        let shown = postcard::to_stdvec(&(marks.cluster, marks.shown));
        Marks { signatures: [sign("acknowledged", acknowledged), sign("shown", shown)], ..marks }
    }

    fn signed_part(&self, mut marks: Marks) -> Marks {
        let [acknowledged, shown] = self.signed_marks(marks).signatures;
        if marks.signatures[0] != acknowledged {
            (marks.acknowledged, marks.fingerprint, marks.signatures[0]) = Default::default();
        }
        if marks.signatures[1] != shown {
            (marks.shown, marks.signatures[1]) = Default::default();
        }
        marks
    }

    fn asks_for_proof(&self) -> bool {
        self.signed_part(self.marks.get()).acknowledged > 0
    }

    /// What is to be believed of a worker's.
    pub(super) fn credible(&self, marks: Marks) -> Marks {
        if marks != self.marks.get() && self.asks_for_proof() { self.signed_part(marks) } else { marks }
    }

    /// For a worker whose mirror seems to be of another history.
    pub(super) async fn require_proof_of_fork(&self, worker: &Worker) -> Result<()> {
        let mut after = 0;
        while self.asks_for_proof() {
            let (page, ..) = self.order(worker, ReadMirror { after }).await?;
            if self.catalog.is_disproved_by(&page)? {
                break;
            }
            after = page.last().filter(|last| *last > after).ok_or_else(|| {
                let message =
                    format!("{}'s mirror is of a history that no coordinator has signed", worker.name);
                Error::transient("forged_mirror", message)
            })?;
        }
        Ok(())
    }
}

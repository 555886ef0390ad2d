//! Carries out what a coordinator has asked for.

use ballpark_error::Result;
use ballpark_execute::Partial;

use super::context::TaskContext;
use crate::protocol::{Duty, Findings, ShuffleTask, Usage};

impl TaskContext {
    /// Only a meeting has totals, for each of its rounds, and only if it could get all of its blocks.
    pub async fn run(
        self,
        task: ShuffleTask,
        partitions: Vec<u32>,
    ) -> Result<(Vec<Partial>, Findings, Usage)> {
        task.ended.iter().for_each(|run| self.node.forget(run));
        let (partials, findings) = match task.duty {
            Duty::Survey(samplings) => (Vec::new(), self.survey(samplings, partitions).await?),
            Duty::Send { sendings, keep_left_from } => {
                self.store.clear_left_before(keep_left_from);
                (Vec::new(), self.send(sendings, partitions).await?)
            }
            Duty::Meet(meeting) => self.meet(meeting).await?,
        };
        Ok((partials, findings, *self.usage.lock()))
    }
}

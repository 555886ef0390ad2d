//! How our own steps travel to workers.

use std::sync::Arc;

use ballpark_error::Error;
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err, internal_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::bytes::physical_plan_from_bytes_with_extension_codec;
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use serde::{Deserialize, Serialize};

use super::drained::Drained;
use super::fragment::{Fragment, FragmentExec, Steps};
use super::groups::Groups;
use super::opaque::{BARRIER, OPAQUE, Opaque};
use super::pairs::Pairs;
use super::partitions::ByPartition;
use super::peers::Peers;
use super::sink::Sunk;
use super::through::{Through, kind_of};
use super::{Batches, BatchesExec};
use crate::scan::{Scan, ScanExec, Unit};

#[derive(Serialize, Deserialize)]
enum Step {
    Opaque,
    Sink(Bytes),
    Scan(Arc<Scan>),
    Batches(Bytes),
    Fragment { steps: Bytes, id: u128, units: Vec<Arc<Unit>>, replayed: Vec<usize>, streams: usize },
    Barrier,
    Peers,
    Pairs(u64),
    Drained,
    ByPartition,
    Groups,
}

#[derive(Debug)]
pub struct Codec;

impl PhysicalExtensionCodec for Codec {
    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        context: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(match (postcard::from_bytes(bytes).map_err(Error::bug)?, inputs) {
            (Step::Opaque, [input]) => OPAQUE.over(input.clone()),
            (Step::Barrier, [input]) => BARRIER.over(input.clone()),
            (Step::Peers, [input]) => Peers.over(input.clone()),
            (Step::Pairs(spare), [input]) => Pairs { spare }.over(input.clone()),
            (Step::Drained, [input]) => Drained.over(input.clone()),
            (Step::ByPartition, [input]) => ByPartition.over(input.clone()),
            (Step::Groups, [input]) => Groups.over(input.clone()),
            (Step::Sink(order), [input]) => Sunk(order).over(input.clone()),
            (Step::Scan(scan), []) => ScanExec::of(scan)?,
            (Step::Batches(rows), []) => BatchesExec::of(Arc::new(Batches::decode(&rows)?)),
            (Step::Fragment { steps, id, units, replayed, streams }, []) => {
                let plan = physical_plan_from_bytes_with_extension_codec(&steps, context, self)?;
                Fragment { steps: Arc::new(Steps::decoded(plan, id)), units, replayed, streams }.into_plan()
            }
            _ => return internal_err!("a step has the wrong number of inputs"),
        })
    }

    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let step = if let Some(Opaque { is_barrier }) = kind_of(&node) {
            if *is_barrier { Step::Barrier } else { Step::Opaque }
        } else if let Some(Peers) = kind_of(&node) {
            Step::Peers
        } else if let Some(Pairs { spare }) = kind_of(&node) {
            Step::Pairs(*spare)
        } else if let Some(Drained) = kind_of(&node) {
            Step::Drained
        } else if let Some(ByPartition) = kind_of(&node) {
            Step::ByPartition
        } else if let Some(Groups) = kind_of(&node) {
            Step::Groups
        } else if let Some(Sunk(order)) = kind_of(&node) {
            Step::Sink(order.clone())
        } else if let Some(ScanExec { leaf, .. }) = node.downcast_ref() {
            Step::Scan(leaf.clone())
        } else if let Some(BatchesExec { leaf, .. }) = node.downcast_ref() {
            Step::Batches(leaf.encode()?)
        } else if let Some(FragmentExec { leaf, .. }) = node.downcast_ref() {
            let Fragment { steps, units, replayed, streams } = leaf.clone();
            let (steps, id) = steps
                .encoded()
                .cloned()
                .ok_or_else(|| internal_datafusion_err!("a fragment cannot travel"))?;
            Step::Fragment { steps, id, units, replayed, streams }
        } else {
            return internal_err!("{} cannot travel", node.name());
        };
        postcard::to_io(&step, bytes).map_err(Error::bug)?;
        Ok(())
    }
}

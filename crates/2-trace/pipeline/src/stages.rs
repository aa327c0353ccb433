//! Starts the stages that every lane has.

use std::sync::Arc;

use anyhow::Result;
use reqpath_platform::owned;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::lane::{Input, Lane};
use crate::{assemble_stage, link_stage};

/// Takes what [`Lane::new`] returned.
pub(crate) fn start(
    (lane, inputs): (Arc<Lane>, mpsc::UnboundedReceiver<Input>),
    stages: &mut JoinSet<Result<()>>,
) -> Arc<Lane> {
    stages.spawn(owned(link_stage::run(lane.clone())));
    stages.spawn(owned(assemble_stage::run(lane.clone(), inputs)));
    lane
}

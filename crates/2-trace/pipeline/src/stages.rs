//! Starts the stages that every pipeline has.

use std::sync::Arc;

use anyhow::Result;
use reqpath_platform::owned;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::pipeline::{Input, Pipeline};
use crate::{assemble_stage, link_stage};

/// Takes what [`Pipeline::new`] returned.
pub(crate) fn start(
    (pipeline, inputs): (Arc<Pipeline>, mpsc::UnboundedReceiver<Input>),
    stages: &mut JoinSet<Result<()>>,
) -> Arc<Pipeline> {
    stages.spawn(owned(link_stage::run(pipeline.clone())));
    stages.spawn(owned(assemble_stage::run(pipeline.clone(), inputs)));
    pipeline
}

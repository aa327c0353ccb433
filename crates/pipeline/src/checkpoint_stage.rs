//! Commits checkpoints without holding linking up. One that fails costs nothing but a longer feed.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use reqpath_catalog::{Checkpoint, Command, HostCheckpoint};
use tokio::sync::mpsc;

use crate::Context;

pub(crate) struct Draft {
    pub view: u64,
    pub parts: Vec<Bytes>,
    pub hosts: Vec<HostCheckpoint>,
}

pub(crate) async fn run(context: Arc<Context>, mut drafts: mpsc::Receiver<Draft>) {
    while let Some(draft) = drafts.recv().await {
        if let Err(cause) = commit(&context, draft).await {
            tracing::debug!(%cause, "a checkpoint was not committed");
        }
    }
}

async fn commit(context: &Context, Draft { view, parts, hosts }: Draft) -> Result<()> {
    let blob = context.blobs.put(parts).await?;
    context.catalog.propose(Command::Checkpoint(Checkpoint { node: context.node, view, blob, hosts })).await?;
    Ok(())
}

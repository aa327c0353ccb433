//! The faults that are an operator's doing.

use std::time::Duration;

use anyhow::Result;
use reqpath_node::operator::Order;
use tokio::time::sleep;

use super::faults::during;
use super::{Fault, Rig, SECOND, Server};

impl Rig {
    pub(super) async fn operate(&self, fault: Fault, target: &Server, lasting: Duration) -> Result<()> {
        target.wait_until_ready().await?;
        let (cluster, node) = (&self.cluster, target.catalog().map(|catalog| catalog.id()).unwrap_or_default());
        let add_spare = async || {
            let spare = &cluster.servers[cluster.servers.len() - 1];
            spare.release();
            spare.wait_until_ready().await
        };
        match fault {
            Fault::RollingRestart => {
                for server in cluster.in_service() {
                    during(SECOND, || server.kill(), || server.release()).await;
                    server.wait_until_ready().await?;
                }
            }
            Fault::Drain => {
                cluster.order(Order::Drain { node }).await?;
                sleep(lasting).await;
                cluster.order(Order::Resume { node }).await?;
            }
            Fault::Replace => {
                add_spare().await?;
                cluster.order(Order::Remove { node, force: false }).await?;
                target.dismantle();
            }
            Fault::LostAndReplaced => {
                target.lose_power();
                sleep(lasting).await;
                cluster.order(Order::Remove { node, force: true }).await?;
                add_spare().await?;
            }
            _ => add_spare().await?,
        }
        Ok(())
    }
}

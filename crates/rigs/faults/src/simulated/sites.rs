//! Two sites and a witness: a link between any two of the three fails, and then a site is lost.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqpath_platform::simulation::SimNetwork;
use tokio::time::sleep;

use super::{Fault, Rig, SECOND, Server};

/// By then one site must have taken over all work.
const GOES_ON_WITHIN: Duration = Duration::from_secs(12);
/// Neither site can have been given up yet.
const BRIEF: Duration = SECOND;

type Site<'a> = Vec<&'a Server>;

impl Rig {
    /// The link fails for `lasting`. What the site that goes on takes meanwhile is nowhere else, so that site is lost only
    /// once the link is back and the status is sound. The other is lost while the link is still down.
    pub(super) async fn cut_and_lose_site(&self, fault: Fault, target: &Server, lasting: Duration) -> Result<()> {
        let (near, far, witness) = self.sites_seen_from(target);
        let parts_sites = matches!(fault, Fault::SitesDrop | Fault::SitesRefuse | Fault::SitesFlap);
        let cut = match parts_sites {
            true => self.cut_between(fault, &near, &far),
            false => self.cut_between(fault, [&near, &far][self.world.rng.below(2)], &witness),
        };
        let waits_for_repair = self.world.rng.chance(0.4);
        let look = async {
            sleep(lasting).await;
            if lasting > GOES_ON_WITHIN {
                self.check_going_on().await?;
            }
            let leads = |site: &Site| self.cluster.leader().is_some_and(|leader| leader.zone() == site[0].zone());
            let lost = if parts_sites && lasting > BRIEF && leads(&near) { &far } else { &near };
            if !waits_for_repair {
                lost.iter().for_each(|server| server.lose_power());
            }
            Result::<()>::Ok(())
        };
        futures::join!(self.cluster.harm_network(lasting + SECOND, cut), look).1?;
        if waits_for_repair {
            self.wait_until_whole().await?;
            near.iter().for_each(|server| server.lose_power());
        }
        sleep(GOES_ON_WITHIN).await;
        self.check_going_on().await
    }

    /// The target's site, the other, and the witness.
    fn sites_seen_from(&self, target: &Server) -> (Site<'_>, Site<'_>, Site<'_>) {
        let (witness, holders): (Site, Site) = self.cluster.servers.iter().partition(|server| server.config.witness);
        let zone = target.zone().or(holders[0].zone());
        let (near, far) = holders.into_iter().partition(|server| server.zone() == zone);
        (near, far, witness)
    }

    fn cut_between(&self, fault: Fault, one: &Site, other: &Site) -> impl Fn(&SimNetwork) + Send + use<> {
        let ends = |near: &Server, far: &Server| (near.host.address.clone(), far.host.address.clone());
        let links = Vec::from_iter(one.iter().flat_map(|near| other.iter().map(move |far| ends(near, far))));
        let (period, resets) = (self.world.rng.duration(SECOND / 5..=6 * SECOND), self.world.rng.chance(0.5));
        move |network| {
            for (near, far) in &links {
                network.flap(near, far, if fault == Fault::SitesFlap { period } else { Duration::MAX });
                if matches!(fault, Fault::SitesRefuse | Fault::WitnessRefuses) || fault == Fault::SitesFlap && resets {
                    network.refuse_while_cut(near, far);
                }
            }
        }
    }

    async fn check_going_on(&self) -> Result<()> {
        let status = self.cluster.leader().context("no node leads")?.partial_status().await?;
        let unreachable = status.storage.blobs_unreachable;
        let lag_ms = status.nodes.iter().map(|node| node.lag_ms).max().unwrap_or(0);
        ensure!(unreachable == 0, "the site that goes on lacks {unreachable} blobs");
        ensure!(lag_ms < 10_000, "the site that goes on is {lag_ms} ms behind");
        Ok(())
    }
}

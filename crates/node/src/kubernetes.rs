//! What a node that runs in a pod learns from the API server.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join;
use reqpath_catalog::{AlertingCommand, Catalog, Command};
use reqpath_kubernetes::{Api, Service};
use reqpath_platform::{Disk, tagged};
use tokio::sync::watch;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const CHANGES_AT_ONCE: usize = 1_000;
const ZONE_FILE: &str = "zone";

/// Without its zone, a node might hold copies that should be in another. But it must start again while the API server is
/// down, which is when its traces are wanted.
pub(crate) async fn remember_zone(
    disk: &dyn Disk,
    machine: &str,
    answer: Result<Option<String>>,
) -> Result<Option<String>> {
    if let Ok(zone) = &answer {
        // A full disk does not stop a node.
        _ = disk.write(ZONE_FILE, vec![tagged::encode(&(machine, zone)).into()]).await;
        return answer;
    }
    match disk.read(ZONE_FILE).await.map(|file| tagged::decode::<(String, _)>(&file)) {
        Ok(Ok((last, zone))) if last == machine => Ok(zone),
        _ => answer.context("cannot learn this node's zone"),
    }
}

/// Only the leader follows the Services, and the others learn their addresses from the catalog.
pub(crate) async fn keep_naming_addresses(api: Api, catalog: Catalog) -> Infallible {
    loop {
        let services = watch::Sender::new(None);
        catalog.while_leading(join(api.follow_services(&services), record(&catalog, &services))).await;
    }
}

async fn record(catalog: &Catalog, services: &watch::Sender<Option<BTreeMap<String, Service>>>) -> Infallible {
    let addresses = |service: &Service| Vec::from_iter(service.addresses.iter().map(|&it| (it, service.name.clone())));
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let wanted = services.borrow().as_ref().map(|services| services.values().flat_map(addresses).collect());
        let changes = wanted.map(|wanted| catalog.read(|state| changes(&state.alerting.address_names, &wanted)));
        if let Some(changes) = changes.filter(|changes| !changes.is_empty()) {
            // The next review tries again if this fails.
            _ = catalog.propose(Command::Alerting(AlertingCommand::NameAddresses(changes))).await;
        }
    }
}

fn changes(known: &BTreeMap<IpAddr, String>, wanted: &BTreeMap<IpAddr, String>) -> Vec<(IpAddr, Option<String>)> {
    let new = wanted.iter().filter(|(address, name)| known.get(address) != Some(name));
    let gone = known.keys().filter(|address| !wanted.contains_key(address)).map(|&address| (address, None));
    new.map(|(&address, name)| (address, Some(name.clone()))).chain(gone).take(CHANGES_AT_ONCE).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_zone_is_remembered_only_for_the_same_machine() {
        let (folder, refused) = (tempfile::tempdir().unwrap(), || Err(anyhow::anyhow!("refused")));
        let disk = reqpath_platform::LocalDisk::open(folder.path()).unwrap();
        remember_zone(&disk, "one", Ok(Some("a".into()))).await.unwrap();
        assert_eq!(remember_zone(&disk, "one", refused()).await.unwrap().unwrap(), "a");
        assert!(remember_zone(&disk, "other", refused()).await.is_err());
    }
}

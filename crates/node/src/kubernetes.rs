//! What a node that runs in a pod learns from the API server.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use futures::future::join;
use reqpath_catalog::{Catalog, Command, OversightCommand};
use reqpath_kubernetes::{Api, Service};
use tokio::sync::watch;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const CHANGES_AT_ONCE: usize = 1_000;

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
        let changes = wanted.map(|wanted| catalog.read(|state| changes(&state.oversight.address_names, &wanted)));
        if let Some(changes) = changes.filter(|changes| !changes.is_empty()) {
            // The next review tries again if this fails.
            _ = catalog.propose(Command::Oversight(OversightCommand::NameAddresses(changes))).await;
        }
    }
}

fn changes(known: &BTreeMap<IpAddr, String>, wanted: &BTreeMap<IpAddr, String>) -> Vec<(IpAddr, Option<String>)> {
    let new = wanted.iter().filter(|(address, name)| known.get(address) != Some(name));
    let gone = known.keys().filter(|address| !wanted.contains_key(address)).map(|&address| (address, None));
    new.map(|(&address, name)| (address, Some(name.clone()))).chain(gone).take(CHANGES_AT_ONCE).collect()
}

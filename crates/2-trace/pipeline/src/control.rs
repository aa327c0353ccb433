//! Runs the controller while this node leads, and commits its decisions.

use std::time::Duration;

use reqpath_catalog::{Catalog, Command, Controller};

const INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn run(catalog: Catalog) {
    let mut controller = Controller::default();
    loop {
        tokio::time::sleep(INTERVAL).await;
        if catalog.leader() != Some(catalog.id()) {
            controller = Controller::default();
        } else if let Some(decision) = catalog.read(|state| controller.decide(state)) {
            // If it fails, the next look finds the same need.
            let _ = catalog.propose(Command::Decide(decision)).await;
        }
    }
}
